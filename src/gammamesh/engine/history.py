"""Ring buffers of a region's recent counts and of the background that was learned from them.

Time is divided into blocks. Each block holds its sums of counts, the excess that accepted sources
explain, and the background filter's state after that block. Every test is a function of these
rings, so a late reading is scored at its own second, and moving the filter's cursor back to an
earlier block unlearns whatever followed.
"""

import numpy as np

from gammamesh.engine.arrays import Counts, Indexes, Singles, compile_kernel
from gammamesh.model.reading import NO_READING

BLOCK_S = 8
BLOCK_COUNT = 192
HISTORY_S = BLOCK_S * BLOCK_COUNT

# Rows of `History.blocks`. Inputs come first. USABLE is 0 where readings are masked.
TOTAL, EXPOSURE, OFFSET, USABLE = range(4)
# The filter's state. LEVEL is 0 until a slot's first reading. The P rows are the covariance of
# (L)evel, rain (R)esponse and offset (E)rror.
FIELD, SLOPE, TREND, LEVEL, RESPONSE, ERROR, P_LL, P_LR, P_LE, P_RR, P_RE, P_EE = range(4, 16)
ROW_COUNT = 16

# Columns of `History.scalars`: the filter's region-wide state.
ACTIVITY, ROUGHNESS, COMMON_TREND, DISPERSION, RAIN, LEARNED_S = range(6)
SCALAR_COUNT = 6

# Indexes of `History.cursors`, which hold block numbers: the newest in the rings, the newest with
# a filter state, and the oldest that a window may contain.
HEAD, LEARNED, FLOOR = range(3)


@compile_kernel
def open_blocks(counts: Counts, blocks: Singles, cursors: Indexes, last_block: int) -> None:
    """Recycle the oldest blocks until `last_block` is the head. Offsets and masks carry over."""
    while cursors[HEAD] < last_block:
        previous = blocks[cursors[HEAD] % BLOCK_COUNT]
        cursors[HEAD] += 1
        index = cursors[HEAD] % BLOCK_COUNT
        block = blocks[index]
        for slot in range(counts.shape[1]):
            block[TOTAL, slot] = 0
            block[EXPOSURE, slot] = 0
            block[OFFSET, slot] = previous[OFFSET, slot]
            block[USABLE, slot] = previous[USABLE, slot]
        for second in range(index * BLOCK_S, (index + 1) * BLOCK_S):
            row = counts[second]
            for slot in range(len(row)):
                row[slot] = NO_READING
    cursors[FLOOR] = max(cursors[FLOOR], cursors[HEAD] - BLOCK_COUNT + 2)


@compile_kernel
def _store_readings(
    counts: Counts,
    blocks: Singles,
    cursors: Indexes,
    slots: Indexes,
    times_s: Indexes,
    values: Indexes,
    horizon_s: int,
) -> tuple[int, int, int]:
    """Return the oldest and newest late second stored, and the count beyond `horizon_s`."""
    oldest_s, newest_s, future_count = horizon_s, -1, 0
    for index in range(len(slots)):
        slot, time_s, value = slots[index], times_s[index], values[index]
        block = time_s // BLOCK_S
        if time_s > horizon_s:
            future_count += 1
        elif value >= 0 and block >= cursors[FLOOR] and 0 <= slot < counts.shape[1]:
            if block > cursors[HEAD]:
                open_blocks(counts, blocks, cursors, block)
            if counts[time_s % HISTORY_S, slot] == NO_READING:
                counts[time_s % HISTORY_S, slot] = value
                blocks[block % BLOCK_COUNT, TOTAL, slot] += value
                blocks[block % BLOCK_COUNT, EXPOSURE, slot] += 1
                if block <= cursors[LEARNED]:
                    oldest_s, newest_s = min(oldest_s, time_s), max(newest_s, time_s)
    return oldest_s, newest_s, future_count


@compile_kernel
def _store_rows(
    counts: Counts, blocks: Singles, cursors: Indexes, first_s: int, values: Counts
) -> None:
    open_blocks(counts, blocks, cursors, (first_s + len(values) - 1) // BLOCK_S)
    for time_s in range(max(first_s, cursors[FLOOR] * BLOCK_S), first_s + len(values)):
        source, row = values[time_s - first_s], counts[time_s % HISTORY_S]
        block = blocks[time_s // BLOCK_S % BLOCK_COUNT]
        totals, exposures = block[TOTAL], block[EXPOSURE]
        for slot in range(len(row)):
            is_new = (source[slot] >= 0) & (row[slot] < 0)
            totals[slot] += np.float32(source[slot]) * np.float32(is_new)
            exposures[slot] += np.float32(is_new)
            row[slot] = source[slot] if is_new else row[slot]


class History:
    """The rings, indexed by second or block number modulo their length."""

    def __init__(self, slot_count: int) -> None:
        self.counts = np.empty((HISTORY_S, slot_count), np.int32)
        self.blocks = np.empty((BLOCK_COUNT, ROW_COUNT, slot_count), np.float32)
        self.scalars = np.zeros((BLOCK_COUNT, SCALAR_COUNT), np.float32)
        self.cursors = np.zeros(3, np.int64)

    def restart(self, first_s: int, state: Singles, scalars: Singles) -> None:
        """Forget all readings, and continue from the filter `state` just before `first_s`."""
        previous = first_s // BLOCK_S - 1
        self.cursors[:] = previous, previous, previous + 1
        block = self.get_block(previous)
        block[:FIELD] = 0
        block[USABLE] = 1
        block[FIELD:] = state[FIELD:]
        self.get_scalars(previous)[:] = scalars

    @property
    def head_block(self) -> int:
        return int(self.cursors[HEAD])

    @property
    def learned_block(self) -> int:
        return int(self.cursors[LEARNED])

    @property
    def floor_s(self) -> int:
        return int(self.cursors[FLOOR]) * BLOCK_S

    def get_block(self, block: int) -> Singles:
        rows: Singles = self.blocks[block % BLOCK_COUNT]
        return rows

    def get_scalars(self, block: int) -> Singles:
        scalars: Singles = self.scalars[block % BLOCK_COUNT]
        return scalars

    def get_counts(self, first_s: int, last_s: int) -> Counts:
        """Return a copy of the counts [seconds, slots] from `first_s` through `last_s`."""
        return self.counts.take(np.arange(first_s, last_s + 1) % len(self.counts), axis=0)

    def list_ring_indexes(self, first_s: int, last_s: int) -> Indexes:
        """Return the indexes in `blocks` of the retained blocks that overlap the interval."""
        first_block = max(first_s // BLOCK_S, min(self.floor_s // BLOCK_S, self.head_block))
        return np.arange(first_block, min(last_s // BLOCK_S, self.head_block) + 1) % BLOCK_COUNT

    def rewind(self, time_s: int) -> None:
        """Unlearn the block of `time_s` and all later ones."""
        block = max(time_s, self.floor_s) // BLOCK_S
        self.cursors[LEARNED] = min(self.learned_block, block - 1)

    def raise_floor(self, block: int) -> None:
        """Keep windows and rewinds from reaching before `block`."""
        self.cursors[FLOOR] = block

    def store_readings(
        self, slots: Indexes, times_s: Indexes, counts: Indexes, horizon_s: int
    ) -> tuple[int, int, int]:
        return _store_readings(
            self.counts, self.blocks, self.cursors, slots, times_s, counts, horizon_s
        )

    def store_rows(self, first_s: int, counts: Counts) -> None:
        _store_rows(self.counts, self.blocks, self.cursors, first_s, counts)
