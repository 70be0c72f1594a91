"""Stores the halo readings since the last checkpoint, so that a replay of the log has them too.

They are local to one replica. The neighbors' history covers those that are not yet stored.
"""

from collections import deque

from gammamesh.protocol.codec.packed import PackedReadings, drop_duplicates, join_readings
from gammamesh.protocol.codec.reading_codec import decode_block, encode_block
from gammamesh.region.halo_publisher import HISTORY_ENTRY_COUNT
from gammamesh.region.scoring import MAX_BUFFERED_HALO_BLOCK_COUNT, Scorer
from gammamesh.region.store import RegionStore, RegionWrite

FLUSH_ENTRY_COUNT = HISTORY_ENTRY_COUNT // 4


class HaloJournal:
    def __init__(self, store: RegionStore, scorer: Scorer) -> None:
        self._store = store
        self._scorer = scorer
        self._unstored_blocks: deque[PackedReadings] = deque(maxlen=MAX_BUFFERED_HALO_BLOCK_COUNT)
        self._flushed_index = 0

    def add_readings(self, readings: PackedReadings) -> None:
        self._scorer.add_halo_readings(readings)
        self._unstored_blocks.append(readings)

    def replay_readings(self) -> None:
        """Pass all readings to the scorer again. Call before it restores its checkpoint."""
        blocks = [*map(decode_block, self._store.read_halo_blocks()), *self._unstored_blocks]
        self._scorer.add_halo_readings(join_readings(blocks))

    def fill_write(self, write: RegionWrite, log_index: int) -> None:
        """Add the unstored readings to `write` every `FLUSH_ENTRY_COUNT` applied entries."""
        if write.checkpoint is None:
            if not self._unstored_blocks or log_index < self._flushed_index + FLUSH_ENTRY_COUNT:
                return
            readings = join_readings(list(self._unstored_blocks))
            write.halo_block = encode_block(drop_duplicates(readings))
        self._unstored_blocks.clear()
        self._flushed_index = log_index
