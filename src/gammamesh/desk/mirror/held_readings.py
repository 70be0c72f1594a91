"""Transfers of archived readings, and what they tell of the readings that a caller requests."""

import asyncio
import math
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gammamesh.model.reading import Reading

Mask = NDArray[np.bool_]
"""Of shape [slots, seconds], for one `ReadingBlock`."""


class ReadingBlock(NamedTuple):
    """The seconds from `first_s` through `last_s` of the ascending `slots`."""

    slots: tuple[int, ...]
    first_s: int
    last_s: int

    @property
    def size(self) -> int:
        return len(self.slots) * (self.last_s + 1 - self.first_s)

    def create_mask(self) -> Mask:
        return np.zeros((len(self.slots), max(self.last_s + 1 - self.first_s, 0)), np.bool_)

    def overlaps(self, other: "ReadingBlock") -> bool:
        is_concurrent = other.first_s <= self.last_s and self.first_s <= other.last_s
        return is_concurrent and not set(self.slots).isdisjoint(other.slots)

    def mark_block(self, other: "ReadingBlock") -> Mask:
        """Return the part of this block that is in `other`."""
        times_s = np.arange(self.first_s, self.last_s + 1)
        is_during = (other.first_s <= times_s) & (times_s <= other.last_s)
        return np.outer(np.isin(self.slots, other.slots), is_during)

    def enclose(self, mask: Mask) -> "ReadingBlock":
        """Return the smallest block that holds `mask`, which is not empty."""
        rows, columns = np.flatnonzero(mask.any(axis=1)), np.flatnonzero(mask.any(axis=0))
        first_s, last_s = (self.first_s + int(column) for column in columns[[0, -1]])
        return ReadingBlock(tuple(self.slots[row] for row in rows), first_s, last_s)


@dataclass(eq=False, slots=True)
class Transfer:
    """`number` orders it among the callers. `readings` has rows of (slot, second, count).

    They are None until it is `done`, and if it has failed. It `is_abandoned` unless a caller has
    waited for it to the end.
    """

    number: int
    block: ReadingBlock
    done: asyncio.Event = field(default_factory=asyncio.Event)
    readings: NDArray[np.int64] | None = None
    finished_at: float = math.inf
    is_abandoned: bool = True

    @property
    def has_failed(self) -> bool:
        return self.done.is_set() and self.readings is None

    def finish(self, readings: list[Reading] | None, now: float) -> None:
        if readings is not None:
            self.readings = np.array(readings, np.int64).reshape(-1, 3)
        self.finished_at = now
        self.done.set()


def collect_readings(block: ReadingBlock, transfers: list[Transfer]) -> tuple[list[Reading], Mask]:
    """Return the readings of `block`, each second's from the last of `transfers` that has it."""
    readings: list[Reading] = []
    is_held = block.create_mask()
    for transfer in reversed(transfers):
        if (rows := transfer.readings) is not None:
            is_during = (block.first_s <= rows[:, 1]) & (rows[:, 1] <= block.last_s)
            rows = rows[is_during & np.isin(rows[:, 0], block.slots)]
            indexes = np.searchsorted(block.slots, rows[:, 0]), rows[:, 1] - block.first_s
            readings += map(tuple, rows[~is_held[indexes]].tolist())
            is_held[indexes] = True
    return readings, is_held
