"""Recognizes seconds that repeat older ones than the cleaning stage's window holds."""

import math

import numpy as np
from numpy.typing import NDArray

from gammamesh.engine.arrays import Counts, Floats, Indexes, compile_kernel
from gammamesh.engine.background.readings import LATE_S, PAGE_S, ReadingStore
from gammamesh.engine.counters.copies import find_bucket, hash_rows, weigh_match
from gammamesh.engine.counters.signatures import compute_repeat_nats

REPLAY_NATS = 38.0
"""[spec] Odds that a repeated sequence needs: chance gives a city fewer than one in a year."""
LENGTH_MARGIN = 1.3
"""[tuned] A sequence has this multiple of the odds at the mean level."""
PROBED_S = 8
"""[tuned] The highest hash of each such time is looked up. One is the highest of its own page."""
ENTRIES_PER_SLOT = 256
"""[spec] A hash survives for this many pages on average: the two hours that detectors buffer."""
_KEY_BITS = 64


@compile_kernel
def _choose_shift(levels_cps: Floats) -> int:
    """Return the `shift` of `hash_rows` at which a hash covers enough seconds."""
    nats = compute_repeat_nats(levels_cps.sum() / max((levels_cps > 0).sum(), 1) + 1, 1)
    return max(int(_KEY_BITS * nats / (LENGTH_MARGIN * REPLAY_NATS)), 1)


@compile_kernel
def _match_page(values: Counts, shift: int, keys: NDArray[np.uint64]) -> Indexes:
    """Return the slots of which a sequence that ends in the last page of `values` is in `keys`.

    Then add each slot's highest hash to `keys`, a hash table in which a collision overwrites.
    The highest one is the same wherever the pages of a copy begin.
    """
    hashes, slot_count = np.empty(values.shape, np.uint64), values.shape[1]
    hash_rows(values, shift, hashes)
    bit_count = round(math.log2(len(keys)))
    is_replay, page_keys = np.zeros(slot_count, np.bool_), np.zeros(slot_count, np.uint64)
    for first in range(len(values) - PAGE_S, len(values), PROBED_S):
        highest = hashes[first].copy()
        for row in range(first + 1, first + PROBED_S):
            for slot in range(slot_count):
                highest[slot] = max(highest[slot], hashes[row, slot])
        for slot, key in enumerate(highest):
            page_keys[slot] = max(page_keys[slot], key)
            if keys[find_bucket(key, bit_count)] == key:
                end = first + hashes[first:, slot][:PROBED_S].argmax() + 1
                sequence = values[end - _KEY_BITS // shift : end, slot]
                nats, change_count = weigh_match(sequence, sequence, 1)
                is_replay[slot] |= nats * change_count >= REPLAY_NATS
    for key in page_keys:
        keys[find_bucket(key, bit_count)] = key
    return np.flatnonzero(is_replay)


class ReplayMemory:
    """Keeps one hash for each page and slot. It is a cache: a restarted engine fills it again."""

    def __init__(self, store: ReadingStore, slot_count: int) -> None:
        self._store = store
        self._keys = np.zeros(1 << (ENTRIES_PER_SLOT * slot_count - 1).bit_length(), np.uint64)

    def find_replays(self, end_s: int, levels_cps: Floats) -> tuple[Indexes, int]:
        """Return the slots that repeat old seconds before `end_s`, and when they may have begun.

        Call it once a page. The hashes of an old page may be spread over two of its copy.
        """
        shift, last_s = _choose_shift(levels_cps), end_s - LATE_S
        first_s = last_s - PAGE_S - math.ceil(_KEY_BITS / shift)
        values = self._store.read(first_s + 1, last_s - 1, last_s)
        return _match_page(values, shift, self._keys), first_s - 2 * PAGE_S
