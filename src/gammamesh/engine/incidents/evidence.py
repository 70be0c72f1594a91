"""What an alarm says about a source, and the readings that it cites."""

import math
from typing import NamedTuple

import numpy as np

from gammamesh.engine.arrays import Counts, Indexes
from gammamesh.engine.detection.fit import Estimate
from gammamesh.engine.geometry import Geometry
from gammamesh.model.checksum import compute_evidence_checksum
from gammamesh.model.decision import BatchReference, Citation, Source
from gammamesh.model.reading import NO_READING

NORMAL_95 = 1.96
MIN_STRENGTH_CPS = 1e-6
MIN_STRENGTH_RATIO = 1.1
"""[physics] Of a strength's upper bound to its estimate, from the detectors' efficiencies."""
ESTIMATE_WINDOW_S = 256
"""An estimate is fitted to at most this many of the newest cited seconds."""
TIME_BITS = 40


class CitedReadings(NamedTuple):
    """The `counts` [seconds, slots] that one estimate used, as they stood at the time."""

    slots: Indexes
    first_s: int
    counts: Counts

    @property
    def last_s(self) -> int:
        return self.first_s + len(self.counts) - 1

    def count_gaps(self) -> int:
        """Return how many batches end before `last_s`. Each takes about 5 bits on the radio."""
        return int(self._count_gaps_by_row().sum())

    def limit_gaps(self, max_gap_count: int, kept_s: int) -> "CitedReadings":
        """Drop the oldest seconds before `kept_s` until at most `max_gap_count` gaps are left."""
        later_counts = np.cumsum(self._count_gaps_by_row()[::-1])
        row = min(int((later_counts > max_gap_count).sum()), kept_s - self.first_s)
        return CitedReadings(self.slots, self.first_s + row, self.counts[row:])

    def _count_gaps_by_row(self) -> Indexes:
        is_read = self.counts != NO_READING
        gap_counts: Indexes = (is_read[:-1] & ~is_read[1:]).sum(axis=1)
        return gap_counts

    def trim(self) -> "CitedReadings | None":
        """Return these from the first reading through the last, or None if there is none."""
        rows = np.flatnonzero((self.counts != NO_READING).any(axis=1)).tolist()
        if not rows:
            return None
        counts = self.counts[rows[0] : rows[-1] + 1]
        return CitedReadings(self.slots, int(self.first_s) + rows[0], counts)


def convert_to_source(estimate: Estimate, incident: str, first_s: int, last_s: int) -> Source:
    factor = math.exp(NORMAL_95 * estimate.log_sd)
    strength_cps, low_cps, high_cps = (
        float(f"{estimate.strength_cps * scale:.4g}") for scale in (1, 1 / factor, factor)
    )
    return Source(
        incident=incident,
        x_m=round(estimate.point[0], 2),
        y_m=round(estimate.point[1], 2),
        radius_m=round(estimate.radius_m, 2),
        strength_cps=strength_cps,
        strength_low_cps=low_cps,
        strength_high_cps=high_cps,
        first_s=first_s,
        last_s=last_s,
        statistic=round(estimate.statistic, 1),
        saturated=estimate.saturated,
    )


def convert_to_estimate(source: Source, attenuation_per_m: float) -> Estimate:
    strength_cps = max(source.strength_cps, MIN_STRENGTH_CPS)
    return Estimate(
        point=(source.x_m, source.y_m),
        radius_m=source.radius_m,
        strength_cps=strength_cps,
        log_sd=math.log(max(source.strength_high_cps / strength_cps, MIN_STRENGTH_RATIO))
        / NORMAL_95,
        statistic=source.statistic,
        attenuation_per_m=attenuation_per_m,
        saturated=source.saturated,
    )


def build_citation(readings: CitedReadings, sequence: int, geometry: Geometry) -> Citation:
    """Return `readings` as runs of consecutive seconds, for the decision `sequence`."""
    columns, rows = np.nonzero(readings.counts.T != NO_READING)
    keys = readings.slots[columns] << TIME_BITS | rows + readings.first_s
    keys, indexes = np.unique(keys, return_index=True)
    slots, times_s = np.divmod(keys, 1 << TIME_BITS)
    checksum = compute_evidence_checksum(slots, times_s, readings.counts[rows, columns][indexes])
    starts = np.flatnonzero(np.diff(keys, prepend=-2) != 1)
    ends = np.flatnonzero(np.diff(keys, append=-2) != 1)
    fields = slots[starts].tolist(), times_s[starts].tolist(), times_s[ends].tolist()
    model_m = geometry.reference_m, 1 / geometry.attenuation_per_m
    return Citation(sequence, checksum, tuple(map(BatchReference, *fields)), model_m)
