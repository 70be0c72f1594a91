"""The mapping from log time, which identifies readings, to site time, which people see.

Log time never steps back, so no (slot, second) is used twice. Detectors, the ledger, the engine
and the archive use it. Site time is log time less a correction, which the log records and which
is 0 unless a majority of the clocks was once ahead. journal/region-time.md has the reasons.
"""

from collections.abc import Callable, Iterator
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from gammamesh.model.citations import attach_citations, list_uniform_batches, shift_batches
from gammamesh.model.decision import Decision, Source
from gammamesh.model.intervals import Interval, merge_intervals
from gammamesh.model.reading import NO_READING
from gammamesh.protocol.codec.packed import NO_READINGS, TIME_MASK, PackedReadings, join_readings

TOLERANCE_S = 2.0
"""Clocks that are this close agree."""

MAX_SLEW_RATE = 0.005
"""Seconds a second. Detectors follow beacons that fall at up to 0.0067."""

MAX_GAP_COUNT = 4


class Correction(NamedTuple):
    """From `first_log_s` on, site time is log time less `correction_s`, not `replaced_s`."""

    first_log_s: int
    correction_s: int
    replaced_s: int


NO_CORRECTION = Correction(0, 0, 0)


class TimeMapping(NamedTuple):
    """Selects one reading for each slot and site second.

    Where site time passed twice, `pass_index` 0 selects the latest count, 1 the one before it, and
    so on. A `correction_s` replaces the timeline's corrections, as in a decision that states it.
    Otherwise `is_original` selects the seconds that readings had before they were re-dated.
    """

    pass_index: int = 0
    correction_s: int | None = None
    is_original: bool = False

    def get_halo_time_mapping(self) -> "TimeMapping":
        """`correction_s` is one region's, and says nothing of its neighbors' log times."""
        return self._replace(correction_s=None)


CURRENT_TIME_MAPPING = TimeMapping()


class Timeline(Struct, frozen=True, array_like=True):
    """`corrections` ascend by `first_log_s`.

    `gaps` holds the recent intervals without a reading entry, each shorter than the one before.
    """

    corrections: tuple[Correction, ...] = (NO_CORRECTION,)
    gaps: tuple[Interval, ...] = ()

    @property
    def correction_s(self) -> int:
        return self.corrections[-1].correction_s

    def add_correction(self, correction: Correction) -> "Timeline":
        kept = [item for item in self.corrections if item.first_log_s < correction.first_log_s]
        return replace(self, corrections=(*kept, correction))

    def add_gap(self, first_s: int, last_s: int) -> "Timeline":
        longer = [gap for gap in self.gaps if gap[1] - gap[0] > last_s - first_s]
        return replace(self, gaps=(*longer, (first_s, last_s))[-MAX_GAP_COUNT:])

    def plan_step(self, step_s: float, next_log_s: int) -> tuple[Correction | None, float]:
        """Return the correction and the jump of log time that move site time by `step_s`.

        A step that undoes an earlier one also corrects the readings in between. `next_log_s` is
        the first second without an entry.
        """
        first_log_s, current_s, replaced_s = self.corrections[-1]
        reversal = Correction(first_log_s, replaced_s, current_s)
        reversal_step_s = current_s - replaced_s
        if reversal_step_s and abs(step_s - reversal_step_s) <= TOLERANCE_S:
            return reversal, 0.0
        if step_s > 0:
            if MAX_SLEW_RATE * (next_log_s - first_log_s) < reversal_step_s < step_s:
                return reversal, step_s - reversal_step_s
            return None, step_s
        # An error that slewing cannot have accumulated since a gap of its size began in that gap.
        starts_s = [
            end_s + 1
            for start_s, end_s in self.gaps
            if start_s > first_log_s
            and MAX_SLEW_RATE * (next_log_s - end_s) < -step_s <= end_s - start_s + 2 * TOLERANCE_S
        ]
        start_s = max(starts_s, default=next_log_s)
        return Correction(start_s, current_s - round(step_s), current_s), 0.0

    def get_correction_s(self, log_s: int) -> int:
        """Return the correction that now applies to the second `log_s`."""
        earlier = (item for item in reversed(self.corrections) if item.first_log_s <= log_s)
        return next(earlier, NO_CORRECTION).correction_s

    def date_decision(self, decision: Decision, correction_s: int) -> Decision:
        """Return `decision` under `correction_s`, with the corrections of its earlier evidence."""
        decision = correct_decision(decision, correction_s)
        if not decision.citations:
            return decision
        onset_log_s = min(source.onset_s for source in decision.sources) + correction_s
        earlier = tuple(
            (following.first_log_s, item.correction_s)
            for item, following in pairwise(self.corrections)
            if onset_log_s < following.first_log_s
        )
        if all(earlier_s == correction_s for _, earlier_s in earlier):
            return decision
        return attach_citations(replace(decision, earlier_corrections=earlier), decision.citations)

    def read_site_readings(
        self,
        read_readings: Callable[[int, int], PackedReadings],
        first_s: int,
        last_s: int,
        time_mapping: TimeMapping = CURRENT_TIME_MAPPING,
    ) -> PackedReadings:
        """Return the readings of those site seconds. `read_readings` works in log time."""
        intervals = list(self._split_interval(first_s, last_s, time_mapping.is_original))
        if time_mapping.correction_s is not None:
            intervals = [(first_s, last_s, time_mapping.correction_s)]
        if time_mapping.pass_index >= len(intervals):
            return NO_READINGS
        blocks = [
            _shift_readings(read_readings(start_s + shift_s, end_s + shift_s), -shift_s, 0)
            for start_s, end_s, shift_s in intervals
        ]
        return blocks[0] if len(blocks) == 1 else _select_pass(blocks, time_mapping.pass_index)

    def list_site_intervals(self, first_log_s: int, last_log_s: int) -> list[Interval]:
        """Return the site seconds of those log seconds."""
        intervals = [
            (max(first_s, first_log_s - shift_s), min(last_s, last_log_s - shift_s))
            for first_s, last_s, shift_s in self._split_interval(0, TIME_MASK)
        ]
        return [(first_s, last_s) for first_s, last_s in intervals if first_s <= last_s]

    def list_log_intervals(self, first_s: int, last_s: int) -> list[Interval]:
        """Return the log seconds that have, or have had, those site seconds."""
        return merge_intervals(
            (start_s + shift_s, end_s + shift_s)
            for is_original in (False, True)
            for start_s, end_s, shift_s in self._split_interval(first_s, last_s, is_original)
        )

    def convert_to_site_readings(self, readings: PackedReadings) -> PackedReadings:
        """Convert the readings that follow the last correction, and drop the others."""
        first_log_s, correction_s, _ = self.corrections[-1]
        return _shift_readings(readings, -correction_s, max(first_log_s, correction_s))

    def convert_to_log_readings(self, readings: PackedReadings) -> PackedReadings:
        """The inverse of `convert_to_site_readings`."""
        first_log_s, correction_s, _ = self.corrections[-1]
        return _shift_readings(readings, correction_s, first_log_s - correction_s)

    def _split_interval(
        self, first_s: int, last_s: int, is_original: bool = False
    ) -> Iterator[tuple[int, int, int]]:
        """Yield (first_s, last_s, correction_s) for each correction in those site seconds."""
        ends_s = [*(item.first_log_s - 1 for item in self.corrections[1:]), TIME_MASK]
        for (start_s, current_s, replaced_s), end_s in zip(self.corrections, ends_s, strict=True):
            shift_s = replaced_s if is_original else current_s
            start_s, end_s = max(start_s - shift_s, first_s, 0), min(end_s - shift_s, last_s)
            if start_s <= end_s:
                yield start_s, end_s, shift_s


def _select_pass(blocks: list[PackedReadings], pass_index: int) -> PackedReadings:
    """Return each key's count from the `pass_index`th last of the `blocks` that have one.

    A jump of log time fills the seconds that it skips with NO_READING, which must hide no count.
    """
    distinct = [block[:, np.unique(block[0], return_index=True)[1]] for block in reversed(blocks)]
    readings = join_readings([block[:, block[1] != NO_READING] for block in distinct])
    readings = readings[:, np.argsort(readings[0], kind="stable")]
    pass_indexes = np.arange(readings.shape[1]) - np.searchsorted(readings[0], readings[0])
    return np.ascontiguousarray(readings[:, pass_indexes == pass_index])


def _shift_readings(readings: PackedReadings, shift_s: int, first_s: int) -> PackedReadings:
    if not (shift_s or first_s):
        return readings
    kept = readings[:, readings[0] & TIME_MASK >= first_s]
    return np.ascontiguousarray(kept + np.array([[shift_s], [0]]))


def shift_sources(sources: tuple[Source, ...], shift_s: int) -> tuple[Source, ...]:
    return tuple(
        replace(source, first_s=source.first_s + shift_s, last_s=source.last_s + shift_s)
        for source in sources
    )


def correct_decision(decision: Decision, correction_s: int) -> Decision:
    """Return `decision` with all its times under `correction_s`. Under 0 they are log time."""
    shift_s = decision.time_correction_s - correction_s
    if not (shift_s or decision.earlier_corrections):
        return decision
    gap_s, acceptance = decision.gap_s, decision.acceptance
    return replace(
        decision,
        time_correction_s=correction_s,
        time_s=decision.time_s + shift_s,
        sources=shift_sources(decision.sources, shift_s),
        batches=shift_batches(list_uniform_batches(decision), shift_s),
        earlier_corrections=(),
        citations=tuple(
            replace(item, batches=shift_batches(item.batches, shift_s))
            for item in decision.citations
        ),
        gap_s=gap_s and (gap_s[0] + shift_s, gap_s[1] + shift_s),
        unverified=tuple(
            replace(item, since_s=item.since_s + shift_s) for item in decision.unverified
        ),
        acceptance=acceptance and replace(acceptance, time_s=acceptance.time_s + shift_s),
    )
