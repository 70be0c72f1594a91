"""Keeps accepted sources and faulty detectors out of the background and out of the tests."""

from dataclasses import dataclass

from gammamesh.engine.arrays import Flags, Floats
from gammamesh.engine.history import BLOCK_S, OFFSET, USABLE, History
from gammamesh.model.reading import MAX_COUNT

OPEN_END_S = 2**62


@dataclass(eq=False, slots=True)
class Exclusion:
    """In the blocks that overlap an interval, `offset` cps is explained and `mask` is ignored."""

    first_s: int
    offset: Floats | None = None
    mask: Flags | None = None
    last_s: int = OPEN_END_S


class Exclusions:
    """Writes exclusions into a history. Each change unlearns the blocks that it touches."""

    def __init__(self, history: History) -> None:
        self._history = history
        self._items: list[Exclusion] = []
        self._changed_s = OPEN_END_S

    def add(self, exclusion: Exclusion) -> Exclusion:
        self._items.append(exclusion)
        self.invalidate(exclusion.first_s)
        return exclusion

    def end(self, exclusion: Exclusion | None, end_s: int) -> None:
        """Make `exclusion` stop before the block of `end_s`."""
        if exclusion is not None:
            exclusion.last_s = min(exclusion.last_s, end_s // BLOCK_S * BLOCK_S - 1)
            self.invalidate(max(end_s, exclusion.first_s))

    def remove(self, exclusion: Exclusion | None) -> None:
        if exclusion is not None:
            self.end(exclusion, exclusion.first_s)

    def invalidate(self, first_s: int) -> None:
        self._changed_s = min(self._changed_s, first_s)

    def write(self) -> None:
        """Apply the changes since the last call."""
        if self._changed_s == OPEN_END_S:
            return
        history = self._history
        # New blocks copy the head, so it is always rewritten, even just after a restart.
        head_s = history.head_block * BLOCK_S
        first_s = min(max(self._changed_s, history.floor_s) // BLOCK_S * BLOCK_S, head_s)
        self._changed_s = OPEN_END_S
        self._items = [
            item for item in self._items if item.last_s >= max(history.floor_s, item.first_s)
        ]
        indexes = history.list_ring_indexes(first_s, head_s)
        history.blocks[indexes, OFFSET], history.blocks[indexes, USABLE] = 0, 1
        for item in self._items:
            if item.last_s < first_s:
                continue
            indexes = history.list_ring_indexes(
                min(max(item.first_s, first_s), head_s), item.last_s
            )
            if item.offset is not None:
                history.blocks[indexes, OFFSET] += item.offset.clip(max=MAX_COUNT)
            if item.mask is not None:
                history.blocks[indexes, USABLE] *= ~item.mask
        history.rewind(first_s)
