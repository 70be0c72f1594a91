"""What an alarm says about a source, and the readings that it cites."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import astuple

from gammamesh.engine.arrays import Counts, Indexes
from gammamesh.engine.fit import Estimate
from gammamesh.model.checksum import MODULUS, compute_evidence_checksum
from gammamesh.model.decision import BatchReference, Decision, Source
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


def build_batches(
    citations: Sequence[CitedReadings], carried: Decision | None = None
) -> tuple[tuple[BatchReference, ...], int]:
    """Return the union of `citations` as runs of consecutive seconds, and its checksum.

    The union includes the batches of `carried`. The checksum is a sum, so it needs no count of
    theirs.
    """
    parts = [np.empty((2, 0), np.int64)]
    for slot, first_s, last_s in map(astuple, carried.batches if carried else ()):
        keys = slot << TIME_BITS | np.arange(first_s, last_s + 1)
        parts.append(np.stack([keys, np.full(len(keys), NO_READING)]))
    for slots, first_s, counts in citations:
        columns, rows = np.nonzero(counts.T != NO_READING)
        parts.append(
            np.stack([slots[columns] << TIME_BITS | rows + first_s, counts[rows, columns]])
        )
    all_keys, all_counts = np.concatenate(parts, axis=1)
    keys, indexes = np.unique(all_keys, return_index=True)
    slots, times_s = np.divmod(keys, 1 << TIME_BITS)
    # NO_READING adds nothing to the checksum.
    checksum = compute_evidence_checksum(slots, times_s, all_counts[indexes])
    checksum += carried.evidence_checksum if carried else 0
    starts = np.flatnonzero(np.diff(keys, prepend=-2) != 1)
    ends = np.flatnonzero(np.diff(keys, append=-2) != 1)
    fields = slots[starts].tolist(), times_s[starts].tolist(), times_s[ends].tolist()
    return tuple(map(BatchReference, *fields)), checksum % MODULUS
