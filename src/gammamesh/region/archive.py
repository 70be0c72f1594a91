"""Readings out of archived log entries."""

from collections.abc import Iterable, Sequence
from itertools import groupby
from operator import itemgetter

from gammamesh.model.reading import Reading
from gammamesh.model.site import RegionLayout
from gammamesh.protocol.codec.decision_codec import encode_decision
from gammamesh.region.ledger import Ledger
from gammamesh.region.store import RegionStore, decode_segment


def decode_entries(
    ledger_state: bytes | None, entries: Iterable[bytes], first_s: int, last_s: int
) -> list[Reading]:
    """Return the readings of those seconds in `entries`, which follow `ledger_state`."""
    ledger = Ledger.from_state(ledger_state)
    return [item for data in entries for item in ledger.apply(data) if first_s <= item[1] <= last_s]


def read_archived_readings(store: RegionStore, first_s: int, last_s: int) -> list[Reading]:
    """Return the readings of those seconds in the log through the checkpoint, sorted."""
    readings: list[Reading] = []
    for segment in store.read_segments(first_s, last_s):
        readings += decode_entries(*decode_segment(segment.data), first_s, last_s)
    return sort_distinct(readings)  # Segments overlap after a repair.


def sort_distinct(readings: list[Reading]) -> list[Reading]:
    """Return `sorted(set(readings))`, several times faster if they are in log order."""
    nearly_sorted = sorted(readings, key=itemgetter(0))
    return [reading for reading, _ in groupby(sorted(nearly_sorted))]


def is_archived_since(store: RegionStore, first_s: int) -> bool:
    """Return whether every gap in the archive is known to end before second `first_s`."""
    gaps = store.get_gaps().log_indexes
    if not gaps:
        return True
    following = store.find_segment((gaps[-1][1] + 1,) * 2)
    return following is not None and following.last_s < first_s


def read_encoded_decisions(
    store: RegionStore, after_sequence: int, count: int, max_bytes: int
) -> tuple[bytes, ...]:
    """Return up to `count` consecutive decisions, ending with the one that reaches `max_bytes`."""
    encoded: list[bytes] = []
    for decision in store.read_decisions(after_sequence, count):
        encoded.append(encode_decision(decision))
        max_bytes -= len(encoded[-1])
        if max_bytes <= 0:
            break
    return tuple(encoded)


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
