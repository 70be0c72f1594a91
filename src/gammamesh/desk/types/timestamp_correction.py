"""Restores the times of evidence that precedes a jump of the clocks which was later undone.

A decision subtracts its one `time_correction_s` from all its times, also from those before the
jump. The jump itself was logged as an `evidence_gap` of that length.
"""

from itertools import combinations
from typing import NamedTuple

from msgspec import structs

from gammamesh.model.decision import Decision, Source
from gammamesh.region.clock.timeline import MAX_GAP_COUNT, TOLERANCE_S


class Gap(NamedTuple):
    """`correction_s` is that of the decision which logged it."""

    first_log_s: int
    duration_s: int
    correction_s: int


def add_gap(gaps: tuple[Gap, ...], decision: Decision) -> tuple[Gap, ...]:
    """Return the longest of `gaps` and the gap of `decision`, oldest first."""
    if decision.gap_s is None:
        return gaps
    (first_s, last_s), correction_s = decision.gap_s, decision.time_correction_s
    gaps += (Gap(first_s + correction_s, last_s - first_s, correction_s),)
    return tuple(sorted(sorted(gaps, key=lambda gap: gap.duration_s)[-MAX_GAP_COUNT:]))


def redate_source(source: Source, correction_s: int, gaps: tuple[Gap, ...]) -> Source:
    """Return `source`, whose times are under `correction_s`, with each under its own correction."""

    def redate_time(time_s: int) -> int:
        later_gaps = [gap for gap in gaps if gap.first_log_s > time_s + correction_s]
        if not later_gaps:
            return time_s
        shift_s = correction_s - later_gaps[0].correction_s
        is_undone = shift_s > 0 and any(
            abs(sum(gap.duration_s for gap in jumps) - shift_s) <= 2 * TOLERANCE_S * count
            for count in range(1, len(later_gaps) + 1)
            for jumps in combinations(later_gaps, count)
        )
        return time_s + shift_s * is_undone

    onset_s, first_s, last_s = map(redate_time, (source.onset_s, source.first_s, source.last_s))
    first_s = min(first_s, last_s)
    return structs.replace(
        source, first_s=first_s, last_s=last_s, prior_duration_s=max(0, first_s - onset_s)
    )
