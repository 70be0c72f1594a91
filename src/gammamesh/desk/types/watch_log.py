"""What a desk has shown as each region's status. No decision records an outage while it lasts."""

import math
from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from gammamesh.desk.types.schema import RegionStatusRecord
from gammamesh.model.decision import Cause, Verdict

HOUR_S = 3600
UNWATCHED = "unwatched"
STATES = (
    Verdict.CLEAR.value,
    Verdict.ALARM.value,
    *(f"undecided_{cause.value}" for cause in Cause),
    UNWATCHED,
)
OUTAGE_STATES = (UNWATCHED, f"undecided_{Cause.OUTAGE.value}")
CHANGE_TYPE = np.dtype([("region", "<u4"), ("state", "u1"), ("offset_s", "<f4")])


class WatchSegment(Struct, frozen=True, kw_only=True):
    """One desk's uninterrupted view of all regions, within one UTC hour.

    `changes` is an array of CHANGE_TYPE in order of time, whose `state` is an index into `states`.
    It starts with every region's state at offset 0.
    """

    desk: int
    start_at: float
    end_at: float
    states: tuple[str, ...]
    changes: bytes


class SegmentKey(NamedTuple):
    desk: int
    start_at: float


def get_state(status: RegionStatusRecord) -> str:
    if status.is_unwatched:
        return UNWATCHED
    return f"undecided_{status.cause}" if status.cause else status.verdict.value


def sum_durations(
    segments: Iterable[WatchSegment], region_count: int, from_at: float, to_at: float
) -> NDArray[np.float64]:
    """Return the seconds of the period by [region, index into STATES].

    A region was watched if any desk watched it. So each of its hours comes from the desk that saw
    it outside an outage for longest, and then from the one that recorded most.
    """
    hours: defaultdict[int, defaultdict[int, list[WatchSegment]]] = defaultdict(
        lambda: defaultdict(list)
    )
    for segment in segments:
        hours[math.floor(segment.start_at / HOUR_S)][segment.desk].append(segment)
    is_watched = np.array([state not in OUTAGE_STATES for state in STATES])
    totals_s = np.zeros((region_count, len(STATES)))
    for by_desk in hours.values():
        durations_s = np.stack(
            [_sum_segments(by_desk[desk], region_count, from_at, to_at) for desk in sorted(by_desk)]
        )
        ranks = np.lexsort((durations_s.sum(2).T, durations_s[:, :, is_watched].sum(2).T))
        totals_s += durations_s[ranks[:, -1], np.arange(region_count)]
    return totals_s


def _sum_segments(
    segments: Sequence[WatchSegment], region_count: int, from_at: float, to_at: float
) -> NDArray[np.float64]:
    """Where a clock has stepped back, the earlier segment's seconds count."""
    durations_s = np.zeros((region_count, len(STATES)))
    for segment in sorted(segments, key=lambda item: item.start_at):
        changes = np.frombuffer(segment.changes, CHANGE_TYPE)
        changes = changes[changes["region"] < region_count]
        changes = changes[np.argsort(changes["region"], kind="stable")]
        starts_at = segment.start_at + changes["offset_s"].astype(np.float64)
        is_last = np.diff(changes["region"], append=region_count) != 0
        ends_at = np.where(is_last, segment.end_at, np.roll(starts_at, -1))
        lengths_s = (np.minimum(ends_at, to_at) - np.maximum(starts_at, from_at)).clip(0)
        columns = np.array([STATES.index(state) for state in segment.states])[changes["state"]]
        np.add.at(durations_s, (changes["region"], columns), lengths_s)
        from_at = max(from_at, segment.end_at)
    return durations_s
