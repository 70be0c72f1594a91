"""Readings out of archived log entries. Seconds are log time, unless stated."""

from bisect import bisect_left
from collections.abc import Iterable, Sequence
from itertools import groupby
from operator import itemgetter

from msgspec.structs import replace

from gammamesh.model.decision import Decision, Reason
from gammamesh.model.intervals import Interval
from gammamesh.model.reading import Reading
from gammamesh.model.site import RegionLayout
from gammamesh.protocol.codec.decision_differences import compute_decision_digest, encode_successor
from gammamesh.protocol.codec.desk_messages import MAX_REPEAT_COUNT, DecisionRequest
from gammamesh.protocol.codec.packed import (
    TIME_MASK,
    PackedReadings,
    extend_span,
    join_readings,
    unpack_readings,
)
from gammamesh.region.clock.timeline import CURRENT_TIME_MAPPING, Timeline, TimeMapping
from gammamesh.region.log.entries import is_correction_entry
from gammamesh.region.log.received_ranges import ReceivedRangeIndex
from gammamesh.region.log.store import RegionStore, decode_segment


def _decode_packed(
    ledger_state: bytes | None, entries: Iterable[bytes], first_s: int, last_s: int
) -> PackedReadings:
    ledger = ReceivedRangeIndex.from_state(ledger_state)
    readings = join_readings([ledger.apply_packed(data) for data in entries])
    times_s = readings[0] & TIME_MASK
    return readings.compress((first_s <= times_s) & (times_s <= last_s), axis=1)


def decode_entries(
    ledger_state: bytes | None, entries: Iterable[bytes], first_s: int, last_s: int
) -> list[Reading]:
    """Return the readings of those seconds in `entries`, which follow `ledger_state`."""
    return unpack_readings(_decode_packed(ledger_state, entries, first_s, last_s))


def read_stored_readings(
    store: RegionStore, first_s: int, last_s: int, time_mapping: TimeMapping = CURRENT_TIME_MAPPING
) -> PackedReadings:
    """Return the archived and logged readings of those site seconds, unsorted, maybe repeated."""

    def read_readings(first_log_s: int, last_log_s: int) -> PackedReadings:
        parts = [decode_segment(item.data) for item in store.read_segments(first_log_s, last_log_s)]
        parts.append(_read_log_tail(store))
        return join_readings([_decode_packed(*part, first_log_s, last_log_s) for part in parts])

    return read_timeline(store).read_site_readings(read_readings, first_s, last_s, time_mapping)


def list_stored_spans(store: RegionStore) -> list[Interval]:
    """Return intervals that hold the second of every reading of `read_stored_readings`."""
    tail = _decode_packed(*_read_log_tail(store), 0, TIME_MASK)
    spans = store.list_segment_spans() + ([extend_span(tail, TIME_MASK, 0)] if tail.size else [])
    timeline = read_timeline(store)
    return [interval for span in spans for interval in timeline.list_site_intervals(*span)]


def read_timeline(store: RegionStore) -> Timeline:
    ledger_state, entries = _read_log_tail(store)
    ledger = ReceivedRangeIndex.from_state(ledger_state)
    for data in filter(is_correction_entry, entries):
        ledger.apply_packed(data)
    return ledger.timeline


def read_last_time_s(store: RegionStore) -> int:
    """Return the site time of the last stored reading entry, or -1."""
    ledger_state, entries = _read_log_tail(store)
    ledger = ReceivedRangeIndex.from_state(ledger_state)
    for data in entries:
        ledger.apply_packed(data)
    return ledger.time_s - ledger.timeline.correction_s


def _read_log_tail(store: RegionStore) -> tuple[bytes | None, list[bytes]]:
    """Return the ledger at the checkpoint, and the data of the entries after it."""
    log, checkpoint = store.load()
    return checkpoint.ledger_state if checkpoint else None, [entry.data for entry in log.entries]


def read_archived_readings(store: RegionStore, first_s: int, last_s: int) -> list[Reading]:
    """Return the sorted readings of those seconds."""
    readings: list[Reading] = []
    for segment in store.read_segments(first_s, last_s):
        readings += decode_entries(*decode_segment(segment.data), first_s, last_s)
    return sort_distinct(readings)  # Segments overlap after a repair.


def sort_distinct(readings: list[Reading]) -> list[Reading]:
    """Return `sorted(set(readings))`, several times faster if they are in log order."""
    nearly_sorted = sorted(readings, key=itemgetter(0))
    return [reading for reading, _ in groupby(sorted(nearly_sorted))]


def is_archived_since(store: RegionStore, first_s: int) -> bool:
    """Return whether every gap in the archive is known to end before second `first_s`.

    Only a read finds a damaged segment, so call this after reading those seconds.
    """
    gaps = store.get_gaps().log_indexes
    return (not gaps or _ends_before(store, gaps[-1][1], first_s)) and not store.has_failed


def has_expired_since(store: RegionStore, first_s: int) -> bool:
    """Return whether readings from second `first_s` on may have expired in this copy."""
    log_index = store.find_last_expired_index()
    return log_index is not None and not _ends_before(store, log_index, first_s)


def _ends_before(store: RegionStore, log_index: int, first_s: int) -> bool:
    """Return whether the entries through `log_index` are known to end before second `first_s`."""
    following = store.find_segment((log_index + 1,) * 2)
    return following is not None and 0 <= following.last_s < first_s


def read_encoded_decisions(
    store: RegionStore, request: DecisionRequest, max_bytes: int
) -> tuple[tuple[bytes, ...], bytes, int]:
    """Return the first decisions of `request`, the last one's digest, and how many repeat it.

    They end with the one that reaches `max_bytes`, or with the first of a log gap's that repeats.
    """
    after_sequence, repeat_count = request.after_sequence, 0
    encoded: list[bytes] = []
    bases = store.read_decisions(after_sequence - 1, 1) if request.has_base else []
    last = bases[0] if bases else None
    while len(encoded) < request.count and max_bytes > 0 and not repeat_count:
        if not (following := store.read_decisions(after_sequence + len(encoded), 1)):
            break
        encoded.append(encode_successor(following[0], last))
        last, max_bytes = following[0], max_bytes - len(encoded[-1])
        repeat_count = _count_repeats(store, last) if last.reason is Reason.LOG_GAP else 0
    digest = compute_decision_digest(last) if last and encoded else b""
    return tuple(encoded), digest, repeat_count


def _count_repeats(store: RegionStore, decision: Decision) -> int:
    """The repeats are those of one log entry, so a bisection finds the last."""

    def is_other(count: int) -> bool:
        sequence = decision.sequence + count + 1
        return store.read_decisions(sequence - 1, 1) != [replace(decision, sequence=sequence)]

    return bisect_left(range(MAX_REPEAT_COUNT), True, key=is_other)


def map_owner_slots(
    layouts: Sequence[RegionLayout], region: int, slots: Iterable[int]
) -> dict[int, dict[int, int]]:
    """Return, for each region that archives some of `slots`, its slots mapped to `region`'s."""
    specs = layouts[region].detectors
    slots_by_index = {specs[slot].index: slot for slot in slots}
    return {
        owner: {
            owner_slot: slots_by_index[spec.index]
            for owner_slot, spec in enumerate(layouts[owner].detectors)
            if spec.region == owner and spec.index in slots_by_index
        }
        for owner in sorted({specs[slot].region for slot in slots_by_index.values()})
    }
