"""The committed log as the engine reads it: through the entry that the engine has been given."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from gammamesh.engine import offer_pause
from gammamesh.model.intervals import Interval
from gammamesh.model.reading import MAX_FUTURE_S
from gammamesh.protocol.codec.packed import TIME_MASK, PackedReadings, join_readings
from gammamesh.region.log.received_ranges import ReceivedRangeIndex
from gammamesh.region.log.store import RegionStore, Segment, decode_segment
from gammamesh.region.scoring.scorer import LogSegment

ENTRIES_PER_STEP = 64


@dataclass(slots=True)
class RecentSegment:
    """The entries after `after_index`. `span_s` holds their oldest and newest second."""

    after_index: int
    ledger_state: bytes | None
    entries: list[bytes] = field(default_factory=list)
    span_s: Interval | None = None

    def may_hold(self, first_s: int, last_s: int) -> bool:
        return self.span_s is not None and self.span_s[0] <= last_s and first_s <= self.span_s[1]


class _Decoded(NamedTuple):
    readings: PackedReadings
    time_s: int


class LogPrefix:
    """A `CommittedLog` that ends at `last_index`, although the replica has applied later entries.

    The replica keeps `recent_segments` up to date: the open segment, and those before it whose
    move to the archive may not be durable yet.
    """

    def __init__(self, store: RegionStore) -> None:
        self.last_index = 0
        self.recent_segments: Sequence[RecentSegment] = ()
        self._store = store
        self._archived_index = 0
        """The last start of `recent_segments` that the archive was seen to reach."""
        self._gap_end = 0, 0
        """The last log index of the newest gap, and the first second that it cannot hold."""

    def read_segment(self, after_index: int) -> LogSegment:
        """Return the segment that holds the entry after `after_index`, or the open one."""
        if recent := [item for item in self.recent_segments if item.after_index <= after_index]:
            segment, last_index = recent[-1], recent[-1].after_index + len(recent[-1].entries)
        elif archived := self._store.find_segment((after_index + 1,) * 2):
            segment, last_index = _unpack_segment(archived), archived.last_index
        else:
            raise LookupError(f"the archive lacks log entry {after_index + 1}")
        last_index = min(last_index, self.last_index)
        readings, time_s = _decode_entries(segment, last_index)
        return LogSegment(readings, last_index, time_s, last_index == self.last_index)

    def find_complete_s(self, span_s: Interval | None = None) -> int:
        """Return the second from which no reading is in a gap of the archive, or 0 without a gap.

        Only a read finds a damaged segment, so those of `span_s` are read first.
        """
        if span_s is not None:
            self._store.read_segments(*span_s)
        first_recent = self.recent_segments[0]
        if first_recent.after_index not in (0, self._archived_index):
            if not self._store.find_segment((first_recent.after_index,) * 2):
                return _get_following_s(first_recent)  # The store may not have the snapshot yet.
            self._archived_index = first_recent.after_index
        if not (gaps := self._store.get_gaps().log_indexes):
            return 0
        if (last_index := gaps[-1][1]) != self._gap_end[0]:
            archived = self._store.find_segment((last_index + 1,) * 2)
            following = _unpack_segment(archived) if archived else first_recent
            self._gap_end = last_index, _get_following_s(following)
        return self._gap_end[1]

    def read_packed_readings(
        self, first_s: int, last_s: int, last_index: int | None = None
    ) -> PackedReadings:
        """Return the readings of those seconds through `last_index`. Some may be repeated."""
        last_index = self.last_index if last_index is None else last_index
        segments = [_unpack_segment(item) for item in self._store.read_segments(first_s, last_s)]
        archived = {(item.after_index, len(item.entries)) for item in segments}
        segments += [
            item
            for item in self.recent_segments
            if item.may_hold(first_s, last_s)
            and (item.after_index, len(item.entries)) not in archived
        ]
        readings = join_readings([_decode_entries(item, last_index).readings for item in segments])
        times_s = readings[0] & TIME_MASK
        return readings.compress((first_s <= times_s) & (times_s <= last_s), axis=1)


def _unpack_segment(segment: Segment) -> RecentSegment:
    ledger_state, entries = decode_segment(segment.data) if segment.data else (None, [])
    return RecentSegment(segment.first_index - 1, ledger_state, entries)


def _get_following_s(segment: RecentSegment) -> int:
    """Return a second that follows every reading of the entries before `segment`."""
    return ReceivedRangeIndex.from_state(segment.ledger_state).time_s + MAX_FUTURE_S + 1


def _decode_entries(segment: RecentSegment, last_index: int) -> _Decoded:
    ledger, blocks = ReceivedRangeIndex.from_state(segment.ledger_state), []
    for data in segment.entries[: max(last_index - segment.after_index, 0)]:
        blocks.append(ledger.apply_packed(data))
        if len(blocks) % ENTRIES_PER_STEP == 0:
            offer_pause()
    return _Decoded(join_readings(blocks), ledger.time_s)
