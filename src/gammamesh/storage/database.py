"""A fusion node's file: the logs and archives of all its regions, with group commit.

The usual commit, new log entries of any number of regions, is one row appended to `journal`, so
it writes one page. A checkpoint rewrites the region's row in `regions`, which makes its earlier
journal records obsolete, and moves its committed entries into `segments`.
"""

from collections.abc import Sequence
from pathlib import Path

import msgspec

from gammamesh.consensus.types import Entry
from gammamesh.model.config.storage import StorageConfig
from gammamesh.protocol.codec.decision_codec import decode_decision
from gammamesh.region.log.store import SEGMENT_ENTRY_COUNT, RegionWrite
from gammamesh.storage import archive_writer
from gammamesh.storage.archive_writer import ArchiveWriter
from gammamesh.storage.errors import CorruptStorageError
from gammamesh.storage.region_log import RegionLog
from gammamesh.storage.region_store import SqliteRegionStore
from gammamesh.storage.sqlite_file import FileFormat, SqliteFile, compute_checksum

FILE_NAME = "node.sqlite"
HALO_TABLE = "CREATE TABLE IF NOT EXISTS halo (region, checksum, data);"
"""A file of an earlier release lacks it."""
FILE_FORMAT = FileFormat(
    version=2,
    schema="""
CREATE TABLE journal (id INTEGER PRIMARY KEY, checksum, data);
CREATE TABLE regions (region INTEGER PRIMARY KEY, checksum, data);
"""
    + archive_writer.SCHEMA
    + HALO_TABLE,
    migrations=(lambda _: None,),
)
"""Version 2 adds log entries that hold a decision as a difference, which version 1 would skip."""
MAX_JOURNAL_ROWS_PER_REGION = 2 * SEGMENT_ENTRY_COUNT

JournalRecord = tuple[int, int | None, list[Entry], int]
"""(region, term, entries, commit_index), as in a Raft write."""


class NodeDatabase:
    """One thread may `commit` while another uses the stores."""

    def __init__(
        self, file: SqliteFile, config: StorageConfig, *, is_read_only: bool = False
    ) -> None:
        self.file = file
        self._retention_s = config.retention_days * 86_400
        self._stores: dict[int, SqliteRegionStore] = {}
        self._next_journal_id = 0
        self._first_journal_ids: dict[int, int] = {}  # of records not yet in `regions`
        with file.close_on_error():
            self._load_logs()
            if not is_read_only:
                file.writer.execute(archive_writer.SPAN_INDEX)
                file.writer.execute(HALO_TABLE)
            if file.is_restored:
                self._mark_logs_incomplete()

    @classmethod
    def open(cls, directory: Path, identity: str, config: StorageConfig) -> "NodeDatabase":
        """Open or create the file. A corrupt one is set aside, and the node starts empty.

        Raises `InputError` if the file is in use, has another format version or was created
        under another `identity`, and `StorageError` if the disk fails.
        """
        try:
            return cls(SqliteFile.open(directory / FILE_NAME, FILE_FORMAT, identity), config)
        except CorruptStorageError:
            return cls(SqliteFile.open(directory / FILE_NAME, FILE_FORMAT, identity), config)

    @classmethod
    def open_read_only(cls, directory: Path) -> "NodeDatabase":
        return cls(
            SqliteFile.open_read_only(directory / FILE_NAME, FILE_FORMAT),
            StorageConfig(),
            is_read_only=True,
        )

    @classmethod
    def open_in_memory(cls, config: StorageConfig, image: bytes | None = None) -> "NodeDatabase":
        """Open an empty database, or a copy of one from `export_image`."""
        return cls(SqliteFile.open_in_memory(FILE_FORMAT, image), config)

    def export_image(self) -> bytes:
        return self.file.writer.serialize()

    def close(self) -> None:
        self.file.close()

    def list_regions(self) -> list[int]:
        return sorted(self._stores)

    def has_damaged_rows(self) -> bool:
        """Return whether a read has met an archived row that fails its checksum."""
        return any(store.has_damaged_rows() for store in self._stores.values())

    def get_store(self, region: int) -> SqliteRegionStore:
        if region not in self._stores:
            self._stores[region] = SqliteRegionStore(self.file, region, RegionLog())
        return self._stores[region]

    def commit(self, writes: Sequence[RegionWrite]) -> None:
        """Apply `writes` in order in one transaction, and return once it is synced.

        After a `StorageError`, also one that a read met, every commit raises it.
        """
        if self.file.failure:
            raise self.file.failure
        archiving = [w for w in writes if w.checkpoint or w.decisions or w.segments or w.pins]
        with self.file.convert_errors():
            if not archiving and not any(w.halo_block or self._changes_row(w) for w in writes):
                self._append_journal(writes)
                return
            with self.file.writer as connection:
                connection.execute("BEGIN IMMEDIATE")
                for write in writes:
                    if not write.checkpoint:
                        self._append_journal([write])
                    if write.raft and not write.checkpoint and self._changes_row(write):
                        log = self._stores[write.region].log
                        log.is_incomplete = write.raft.is_incomplete
                        log.generations = write.raft.generations
                        self._save_log(write.region)
                    self._write_archive(write)
                    self._write_halo(write)
                self._truncate_journal()
        for write in archiving:
            self.get_store(write.region).observe_commit(write)

    def _changes_row(self, write: RegionWrite) -> bool:
        """Return whether `write` changes a field of the region's row that journal records lack."""
        log, raft = self.get_store(write.region).log, write.raft
        return raft is not None and (
            raft.is_incomplete != log.is_incomplete or raft.generations != log.generations
        )

    def _mark_logs_incomplete(self) -> None:
        with self.file.writer as connection:
            connection.execute("BEGIN IMMEDIATE")
            for region, store in self._stores.items():
                store.log.is_incomplete = True
                self._save_log(region)
            self.file.clear_restore_mark()

    def _append_journal(self, writes: Sequence[RegionWrite]) -> None:
        records: list[JournalRecord] = []
        for write in writes:
            if write.keyframes or (write.raft and write.raft.snapshot):
                raise ValueError(
                    f"region {write.region}: a keyframe or snapshot lacks a checkpoint"
                )
            if write.raft:
                term, _, entries, commit_index, *_ = write.raft
                records.append((write.region, term, entries, commit_index))
        if records:
            self._apply_records(self._next_journal_id, records)
            self._replace_row("journal", self._next_journal_id, records)
            self._next_journal_id += 1

    def _apply_records(self, journal_id: int, records: list[JournalRecord]) -> None:
        for region, term, entries, commit_index in records:
            log = self.get_store(region).log
            if journal_id >= log.next_journal_id:
                log.append(term, entries, commit_index)
                self._first_journal_ids.setdefault(region, journal_id)

    def _write_archive(self, write: RegionWrite) -> None:
        store = self.get_store(write.region)
        archive = ArchiveWriter(self.file.writer, write.region)
        segments = list(write.segments)
        if write.checkpoint:
            segments += store.log.apply_checkpoint(write, write.checkpoint)
            self._save_log(write.region)
        for decision in write.decisions:
            archive.insert_decision(decision)
        for interval_s in write.pins:
            archive.insert_pin(interval_s)
        for segment in segments:
            archive.insert_segment(segment)
        if write.checkpoint and write.raft and write.raft.snapshot:
            data = write.checkpoint.decision
            last_decision = None if data is None else decode_decision(data, write.region)
            sequence = last_decision.sequence if last_decision else 0
            snapshot_end = write.checkpoint.position.log_index, sequence
            archive.delete_after(*write.shared_prefix or snapshot_end)
            if last_decision:
                archive.insert_decision(last_decision)
        if write.keyframes:
            # The log gains an entry a second, so the index limit keeps a clock that jumps ahead
            # from expiring the archive.
            log_index, time_s = write.keyframes[-1][:2]
            before_s = min(time_s, write.retention.known_s) - self._retention_s
            archive.expire_segments(log_index - self._retention_s, before_s, write.retention.pins)

    def _write_halo(self, write: RegionWrite) -> None:
        region, data = write.region, write.halo_block
        if write.checkpoint:
            self.file.writer.execute("DELETE FROM halo WHERE region = ?", (region,))
        if data:
            self.file.writer.execute(
                "INSERT INTO halo VALUES (?, ?, ?)", (region, compute_checksum(region, data), data)
            )

    def _save_log(self, region: int) -> None:
        log = self._stores[region].log
        log.next_journal_id = self._next_journal_id
        self._replace_row("regions", region, log)
        self._first_journal_ids.pop(region, None)

    def _truncate_journal(self) -> None:
        """Delete obsolete rows. A stalled region is saved, so that it holds none back."""
        oldest_id = self._next_journal_id - MAX_JOURNAL_ROWS_PER_REGION * len(self._stores)
        for region in [
            r for r, first_id in self._first_journal_ids.items() if first_id < oldest_id
        ]:
            self._save_log(region)
        first_id = min(self._first_journal_ids.values(), default=self._next_journal_id)
        self.file.writer.execute("DELETE FROM journal WHERE id < ?", (first_id,))

    def _replace_row(self, table: str, key: int, value: object) -> None:
        data = msgspec.msgpack.encode(value)
        self.file.writer.execute(
            f"REPLACE INTO {table} VALUES (?, ?, ?)", (key, compute_checksum(key, data), data)
        )

    def _read_rows(self, table: str) -> list[tuple[int, bytes]]:
        rows = self.file.writer.execute(f"SELECT rowid, checksum, data FROM {table}").fetchall()
        for key, checksum, data in rows:
            if checksum != compute_checksum(key, data):
                raise CorruptStorageError(f"{self.file.path}: {table} row {key} fails its checksum")
        return [(key, data) for key, _, data in rows]

    def _load_logs(self) -> None:
        with self.file.writer as connection:
            connection.execute("BEGIN")
            region_rows, journal_rows = self._read_rows("regions"), self._read_rows("journal")
        for region, data in region_rows:
            log = msgspec.msgpack.decode(data, type=RegionLog)
            self._stores[region] = SqliteRegionStore(self.file, region, log)
            self._next_journal_id = max(self._next_journal_id, log.next_journal_id)
        decoder = msgspec.msgpack.Decoder(list[JournalRecord])
        try:
            for offset, (journal_id, data) in enumerate(journal_rows):
                if journal_id != journal_rows[0][0] + offset:
                    raise ValueError(f"journal row {journal_id - 1} is missing")
                self._apply_records(journal_id, decoder.decode(data))
                self._next_journal_id = max(self._next_journal_id, journal_id + 1)
        except ValueError as error:
            raise CorruptStorageError(f"{self.file.path}: {error}") from error
