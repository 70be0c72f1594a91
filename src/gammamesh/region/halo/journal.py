"""Stores the halo readings and reports since the last checkpoint, for a replay of the log.

They are local to one replica. The neighbors' history covers the readings that are not yet stored.
"""

from collections import deque

import msgspec

from gammamesh.model.decision import Source
from gammamesh.protocol.codec.packed import PackedReadings, drop_duplicates, join_readings
from gammamesh.protocol.codec.reading_codec import decode_block, encode_block
from gammamesh.region.halo.neighbor_reports import NeighborReport
from gammamesh.region.halo.publisher import HISTORY_ENTRY_COUNT
from gammamesh.region.log.store import SEGMENT_ENTRY_COUNT, RegionStore, RegionWrite
from gammamesh.region.scoring.queue import ScoringQueue
from gammamesh.region.scoring.scorer import MAX_BUFFERED_HALO_BLOCK_COUNT

FLUSH_ENTRY_COUNT = HISTORY_ENTRY_COUNT // 4
MAX_ENGINE_LAG_ENTRY_COUNT = 4 * SEGMENT_ENTRY_COUNT
"""Bounds the readings that a checkpoint stores again while its engine state does not advance."""


class _Record(msgspec.Struct, array_like=True):
    """The content of `RegionWrite.halo_block`."""

    block: bytes
    reports: list[NeighborReport]


class HaloJournal:
    """Passes the stored readings and reports to `scorer`, which must not be restored yet."""

    def __init__(self, store: RegionStore, scorer: ScoringQueue) -> None:
        self._scorer = scorer
        self._records = store.read_halo_blocks()
        """What the store holds once its queued writes are durable."""
        self._unstored_blocks: deque[PackedReadings] = deque(maxlen=MAX_BUFFERED_HALO_BLOCK_COUNT)
        self._unstored_reports: deque[NeighborReport] = deque(maxlen=MAX_BUFFERED_HALO_BLOCK_COUNT)
        self._flushed_index = 0
        scorer.reports = [report for record in self._decode_records() for report in record.reports]
        self.replay_readings()

    def add_readings(self, readings: PackedReadings) -> None:
        self._scorer.add_halo_readings(readings)
        self._unstored_blocks.append(readings)

    def add_report(self, region: int, sources: tuple[Source, ...]) -> None:
        earlier = (item.sources for item in reversed(self._scorer.reports) if item.region == region)
        if sources != next(earlier, ()):
            self._scorer.observe_neighbor(region, sources)
            self._unstored_reports.append(self._scorer.reports[-1])

    def replay_readings(self) -> None:
        """Pass all readings to the scorer again. Call before it restores its checkpoint."""
        self._scorer.add_halo_readings(self._join_all_readings())

    def fill_write(self, write: RegionWrite, log_index: int, engine_index: int) -> None:
        """Add what is not stored to `write` every `FLUSH_ENTRY_COUNT` entries, or with a report.

        A checkpoint deletes all records, so it needs the reports again. Its engine state, which is
        that of `engine_index`, includes the readings that came before its export.
        """
        reports = list(self._unstored_reports)
        if write.checkpoint is not None:
            lag = write.checkpoint.position.log_index - engine_index
            kept = [self._join_all_readings()] if 0 < lag <= MAX_ENGINE_LAG_ENTRY_COUNT else []
            kept = kept or list(self._scorer.unexported_halo)
            self._records.clear()
            self._unstored_blocks.clear()
            self._unstored_blocks.extend(kept)
            has_sources = any(report.sources for report in self._scorer.reports)
            reports = self._scorer.reports if has_sources else []
        elif not reports and log_index < self._flushed_index + FLUSH_ENTRY_COUNT:
            return
        if self._unstored_blocks or reports:
            block = encode_block(drop_duplicates(join_readings(list(self._unstored_blocks))))
            write.halo_block = msgspec.msgpack.encode(_Record(block, reports))
            self._records.append(write.halo_block)
        self._unstored_blocks.clear()
        self._unstored_reports.clear()
        self._flushed_index = log_index

    def _join_all_readings(self) -> PackedReadings:
        blocks = [decode_block(record.block) for record in self._decode_records()]
        return join_readings([*blocks, *self._unstored_blocks])

    def _decode_records(self) -> list[_Record]:
        return [msgspec.msgpack.decode(data, type=_Record) for data in self._records]
