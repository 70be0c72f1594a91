"""The desk's SQLite file. Every call runs on a worker thread, so fsync never blocks the loop."""

import asyncio
import contextlib
import itertools
import sqlite3
import zlib
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import msgspec

from gammamesh.desk.store.attachment_files import AttachmentFiles
from gammamesh.desk.store.position_file import PositionFile
from gammamesh.desk.store.reserve import ReserveFile
from gammamesh.desk.types.checkpoint import IncidentCheckpoint
from gammamesh.desk.types.cursor import RecordCursor
from gammamesh.desk.types.histories import ReceivedDecision, RegionIncidentHistory, update_histories
from gammamesh.desk.types.notification import Notification
from gammamesh.desk.types.preview import Preview
from gammamesh.desk.types.records import Record
from gammamesh.desk.types.released_logs import StoredHistory
from gammamesh.desk.types.watch_log import SegmentKey, WatchSegment
from gammamesh.model.decision import Acceptance
from gammamesh.model.errors import InputError
from gammamesh.protocol.codec.desk_messages import WitnessedCommits
from gammamesh.runtime.logs import log_event
from gammamesh.storage.backup import read_backup_time
from gammamesh.storage.errors import CorruptStorageError, StorageError
from gammamesh.storage.salvage import salvage_blobs
from gammamesh.storage.sqlite_file import FileFormat, SqliteFile, check_identity

FILE_NAME = "desk.sqlite"
VERSION_2_TABLES = (
    "CREATE TABLE acceptances (region INTEGER, key INTEGER, body BLOB, UNIQUE (region, key))",
    "CREATE TABLE counters (name TEXT PRIMARY KEY, value INTEGER)",
)
VERSION_3_TABLE = """CREATE TABLE lost_decisions (
    region INTEGER, sequence INTEGER, epoch INTEGER, body BLOB, UNIQUE (region, sequence, epoch))"""
VERSION_4_TABLE = """CREATE TABLE watch_log (
    desk INTEGER, start_at REAL, end_at REAL, body BLOB, UNIQUE (start_at, desk))"""
SCHEMA = f"""
CREATE TABLE decisions (region INTEGER, sequence INTEGER, body BLOB, UNIQUE (region, sequence));
CREATE TABLE witnesses (region INTEGER PRIMARY KEY, body BLOB);
CREATE TABLE sightings (incident TEXT, region INTEGER, body BLOB, UNIQUE (incident, region));
CREATE TABLE records (id TEXT UNIQUE, body BLOB);
CREATE TABLE notices (key TEXT UNIQUE, is_pending INTEGER, body BLOB, payload BLOB);
{";".join(VERSION_2_TABLES)};
{VERSION_3_TABLE};
{VERSION_4_TABLE};
"""
PUT_DECISION = "INSERT OR REPLACE INTO decisions VALUES (?, ?, ?)"
PUT_LOST_DECISION = "INSERT OR REPLACE INTO lost_decisions VALUES (?, ?, ?, ?)"
PUT_HISTORY = "INSERT OR REPLACE INTO sightings VALUES (?, ?, ?)"
PUT_WITNESS = "INSERT OR REPLACE INTO witnesses VALUES (?, ?)"
PUT_ACCEPTANCE = "INSERT OR REPLACE INTO acceptances VALUES (?, ?, ?)"
PUT_RECORD = "INSERT OR IGNORE INTO records VALUES (?, ?)"
REPLACE_RECORD = "UPDATE records SET body = ?2 WHERE id = ?1"
PUT_NOTIFICATION = (
    "INSERT OR IGNORE INTO notices (key, body, payload, is_pending) VALUES (?, ?, ?, ?)"
)
MARK_DELIVERED = "UPDATE notices SET is_pending = 0 WHERE key = ?"
PUT_COUNTER = "INSERT OR REPLACE INTO counters VALUES (?, ?)"
PUT_WATCH_SEGMENT = "INSERT OR REPLACE INTO watch_log VALUES (?, ?, ?, ?)"
EVIDENCE_PREFIX = "evidence."
ATTENTION_PREFIX = "attention."
UNWATCHED_PREFIX = "unwatched."
PEER_CURSOR_PREFIX = "peer."
UNKNOWN_PREFIX = "unknown."
PREVIEW_PREFIX = "preview."
CHECKPOINT_NAME = "incident_checkpoint"
WRITE_TIMEOUT_S = 5.0
RESERVE_TIMEOUT_S = 5.0
READ_TIMEOUT_S = 20.0
MAX_JOINED_ROW_COUNT = 240
"""A row has up to 4 parameters, and SQLite before 3.32 allows 999 in a statement."""
CHECKSUM_SIZE = 4
RECORD_MARKER = msgspec.msgpack.encode("id")
"""The first key of an encoded record, which is on its leaf page however long the record is."""

Value = TypeVar("Value")
Rows = dict[tuple[Any, ...], tuple[Any, ...]]
"""Maps (statement, *key columns) to the other columns, so a later write replaces an earlier one."""


class StoredDesk(NamedTuple):
    """What the desk keeps in memory."""

    latest_decisions: list[ReceivedDecision]
    lost_decisions: list[ReceivedDecision]
    previews: dict[int, Preview]
    witnesses: dict[int, WitnessedCommits]
    histories: list[RegionIncidentHistory]
    acceptances: dict[tuple[int, int], Acceptance]
    records: list[Record]
    replicated_count: int
    peer_cursors: dict[str, RecordCursor]
    evidence_times_s: dict[int, int]
    unwatched_regions: set[int]
    unknown_regions: set[int]
    attention_times: dict[str, float]
    notifications: list[Notification]
    pending_notification_keys: list[str]
    watch_end_times: dict[SegmentKey, float]
    incident_checkpoint: IncidentCheckpoint | None


def _encode_row(value: object) -> bytes:
    data = msgspec.msgpack.encode(value)
    return zlib.crc32(data).to_bytes(CHECKSUM_SIZE, "little") + data


def _decode_row(body: object, value_type: type[Value]) -> Value:
    if not isinstance(body, bytes):
        raise CorruptStorageError(f"a stored {value_type.__name__} is not a blob")
    data = memoryview(body)[CHECKSUM_SIZE:]
    if zlib.crc32(data) != int.from_bytes(body[:CHECKSUM_SIZE], "little"):
        raise CorruptStorageError(f"a stored {value_type.__name__} fails its checksum")
    return msgspec.msgpack.decode(data, type=value_type)


def _migrate_version_1(connection: sqlite3.Connection) -> None:
    """Rebuild the histories from the decisions, since version 1 kept no history of strengths."""
    for statement in (*VERSION_2_TABLES, "DELETE FROM sightings"):
        connection.execute(statement)
    histories: defaultdict[int, dict[str, RegionIncidentHistory]] = defaultdict(dict)
    for (body,) in connection.execute("SELECT body FROM decisions ORDER BY region, sequence"):
        received = _decode_row(body, ReceivedDecision)
        by_incident = histories[received.decision.region]
        for history in list(update_histories(by_incident, received)):
            by_incident[history.source.incident] = history
    for region, by_incident in histories.items():
        rows = [(incident, region, _encode_row(item)) for incident, item in by_incident.items()]
        connection.executemany(PUT_HISTORY, rows)


def _migrate_version_2(connection: sqlite3.Connection) -> None:
    """Mark the histories' sources as moving where version 2 had inferred that."""
    connection.execute(VERSION_3_TABLE)
    for row_id, body in connection.execute("SELECT rowid, body FROM sightings").fetchall():
        source = _decode_row(body, StoredHistory).restore_source()
        history = msgspec.structs.replace(_decode_row(body, RegionIncidentHistory), source=source)
        statement = "UPDATE sightings SET body = ? WHERE rowid = ?"
        connection.execute(statement, (_encode_row(history), row_id))


def _migrate_version_3(connection: sqlite3.Connection) -> None:
    connection.execute(VERSION_4_TABLE)


FILE_FORMAT = FileFormat(4, SCHEMA, (_migrate_version_1, _migrate_version_2, _migrate_version_3))


class DeskStore:
    """`initial` is the content at opening. Reads raise StorageError; writes only on corruption.

    A write that fails, as on a full disk, or that exceeds WRITE_TIMEOUT_S, sets `write_error` and
    waits in memory, where reads find it, for `retry_writes`. So the desk keeps alarming.
    Operator records, which no region can send again, also wait in the reserve file.
    """

    def __init__(
        self,
        file: SqliteFile,
        published: PositionFile,
        attachments: AttachmentFiles,
        region_count: int,
    ) -> None:
        self.published = published
        self.attachments = attachments
        self._file = file
        self._write_executor = ThreadPoolExecutor(1, "desk-write")
        self._read_executor = ThreadPoolExecutor(1, "desk-read")
        self._reserve_executor = ThreadPoolExecutor(1, "desk-reserve")
        self._reserve = ReserveFile(Path(f"{file.path}-reserve"))
        self._reserved_ids: set[str] = set()
        self._overdue_reserve_write: Future[None] | None = None
        self._unwritten: Rows = {}
        self._commits: set[asyncio.Task[str | None]] = set()
        """At most two: one that runs, and `_next_commit`."""
        self._next_commit: asyncio.Task[str | None] | None = None
        self._commit_lock = asyncio.Lock()
        self.write_error: str | None = None
        self.backup_time: float | None = None
        with file.close_on_error():
            if file.path is not None:
                records = _salvage_records(file.path, file.identity)
                self._commit(_build_record_rows(PUT_RECORD, records))
            self.initial = self._load_state(region_count)
            if file.is_restored:
                self._mark_restored_regions(region_count)
            self._restore_reserved_records()

    def _mark_restored_regions(self, region_count: int) -> None:
        """This desk may have published later decisions than its backup has, in every region."""
        regions = self.initial.unknown_regions
        regions.update(range(region_count))
        self._write_blocking(_build_flag_rows(UNKNOWN_PREFIX, dict.fromkeys(regions, True)))
        if self.write_error is None:
            with contextlib.suppress(StorageError), self._file.convert_errors():
                self._file.clear_restore_mark()  # If this fails, the next start marks them again.

    async def refresh_backup_time(self) -> None:
        """Read when the newest backup began. On a hung disk, `backup_time` stays as it is."""
        if self._file.path is not None:
            read = self._read_executor.submit(read_backup_time, self._file.path.parent)
            with contextlib.suppress(TimeoutError):
                self.backup_time = await asyncio.wait_for(asyncio.wrap_future(read), 1.0)

    def _restore_reserved_records(self) -> None:
        try:
            self._reserve.load_rows()
        except OSError as error:
            log_event("reserve_incomplete", error=str(error))
        if not self._reserve.rows:
            return
        for identity in _decode_intact_rows(self._reserve.rows[:1], str):
            check_identity(self._reserve.path, identity, self._file.identity)
        stored_ids = {record.id for record in self.initial.records}
        records = _decode_intact_rows(self._reserve.rows, Record)
        records = [record for record in records if record.id not in stored_ids]
        self.initial.records.extend(records)
        self._reserved_ids.update(record.id for record in records)
        self._write_blocking(_build_record_rows(PUT_RECORD, records))
        if self.write_error is None:
            self._clear_reserve()

    def _load_state(self, region_count: int) -> StoredDesk:
        execute = self._file.reader.execute
        latest = "SELECT body FROM decisions WHERE region = ? ORDER BY sequence DESC LIMIT 1"
        counter = "SELECT value FROM counters WHERE name = ?"
        checkpoints = self._select(IncidentCheckpoint, counter, CHECKPOINT_NAME)
        return StoredDesk(
            latest_decisions=[
                received
                for region in range(region_count)
                for received in self._select(ReceivedDecision, latest, region)
            ],
            lost_decisions=self._select(
                ReceivedDecision, "SELECT body FROM lost_decisions ORDER BY rowid"
            ),
            previews={
                int(name): _decode_row(body, Preview)
                for name, body in self._select_counters(PREVIEW_PREFIX).items()
            },
            witnesses={
                region: _decode_row(body, WitnessedCommits)
                for region, body in execute("SELECT region, body FROM witnesses")
            },
            histories=self._select(RegionIncidentHistory, "SELECT body FROM sightings"),
            acceptances={
                (region, key): _decode_row(body, Acceptance)
                for region, key, body in execute("SELECT region, key, body FROM acceptances")
                if body is not None
            },
            records=self._select(Record, "SELECT body FROM records ORDER BY rowid"),
            replicated_count=execute(
                "SELECT coalesce(max(value), 0) FROM counters WHERE name = 'replicated'"
            ).fetchone()[0],
            peer_cursors={
                url: _decode_row(body, RecordCursor)
                for url, body in self._select_counters(PEER_CURSOR_PREFIX).items()
            },
            evidence_times_s={
                int(name): time_s for name, time_s in self._select_counters(EVIDENCE_PREFIX).items()
            },
            unwatched_regions=set(map(int, self._select_counters(UNWATCHED_PREFIX))),
            unknown_regions=set(map(int, self._select_counters(UNKNOWN_PREFIX))),
            attention_times=self._select_counters(ATTENTION_PREFIX),
            notifications=self._select(Notification, "SELECT body FROM notices ORDER BY rowid"),
            pending_notification_keys=[
                key for (key,) in execute("SELECT key FROM notices WHERE is_pending ORDER BY rowid")
            ],
            watch_end_times={
                SegmentKey(desk, start_at): end_at
                for desk, start_at, end_at in execute(
                    "SELECT desk, start_at, end_at FROM watch_log"
                )
            },
            incident_checkpoint=next(iter(checkpoints), None),
        )

    def _select_counters(self, prefix: str) -> dict[str, Any]:
        rows = self._file.reader.execute("SELECT name, value FROM counters WHERE value NOT NULL")
        return {name.removeprefix(prefix): value for name, value in rows if name.startswith(prefix)}

    def close(self) -> None:
        self._write_executor.shutdown()
        self._read_executor.shutdown()
        self._reserve_executor.shutdown()
        self._file.close()
        self.published.close()
        self.attachments.close()

    def check_integrity(self) -> None:
        """Raise CorruptStorageError if any read or write has found the file corrupt."""
        if isinstance(self._file.failure, CorruptStorageError):
            raise self._file.failure

    async def append_decisions(
        self,
        received_decisions: Sequence[ReceivedDecision],
        lost_decisions: Sequence[ReceivedDecision],
        histories: Iterable[RegionIncidentHistory],
        acceptances: Mapping[tuple[int, int], Acceptance | None],
        witnesses: Mapping[int, WitnessedCommits],
        previews: Mapping[int, Preview | None] = {},
    ) -> None:
        """Store all in one transaction. An acceptance or a preview of None deletes that key."""
        values: dict[tuple[Any, ...], object] = {}
        for received in received_decisions:
            decision = received.decision
            values[PUT_DECISION, decision.region, decision.sequence] = received
        for received in lost_decisions:
            decision = received.decision
            values[PUT_LOST_DECISION, decision.region, decision.sequence, decision.epoch] = received
        values |= {(PUT_ACCEPTANCE, *key): item for key, item in acceptances.items()}
        values |= {(PUT_HISTORY, item.source.incident, item.region): item for item in histories}
        values |= {(PUT_WITNESS, region): witness for region, witness in witnesses.items()}
        values |= {(PUT_COUNTER, f"{PREVIEW_PREFIX}{key}"): item for key, item in previews.items()}
        await self._write(
            {key: (None if value is None else _encode_row(value),) for key, value in values.items()}
        )
        previewed = (preview.received for preview in previews.values() if preview is not None)
        if decisions := [received.decision for received in (*received_decisions, *previewed)]:
            positions = [(item.region, item.sequence, item.epoch) for item in decisions]
            await self.published.raise_positions(positions, self.write_error is not None)

    async def append_records(self, records: Iterable[Record]) -> None:
        await self._write(_build_record_rows(PUT_RECORD, records))
        if self.write_error is not None:
            await self._reserve_records()

    def is_record_on_disk(self, record_id: str) -> bool:
        return (PUT_RECORD, record_id) not in self._unwritten or record_id in self._reserved_ids

    async def overwrite_records(self, records: Iterable[Record]) -> None:
        await self._write(_build_record_rows(REPLACE_RECORD, records))

    def replace_records(self, records: Iterable[Record]) -> None:
        """Blocks, for use before the event loop starts."""
        self._write_blocking(_build_record_rows(REPLACE_RECORD, records))

    def _write_blocking(self, rows: Rows) -> None:
        if (error := self._try_commit(rows)) is not None:
            self._unwritten.update(rows)
            self._set_write_error(error)

    async def write_replicated_count(self, count: int) -> None:
        await self._write({(PUT_COUNTER, "replicated"): (count,)})

    async def write_peer_cursors(self, cursors: Mapping[str, RecordCursor]) -> None:
        """By the peer's URL. A commit takes all unwritten rows, so none precedes its records."""
        await self._write(
            {
                (PUT_COUNTER, PEER_CURSOR_PREFIX + url): (_encode_row(item),)
                for url, item in cursors.items()
            }
        )

    async def write_evidence_times(self, times_s: Mapping[int, int]) -> None:
        """Store, by region, a site time that its newest reading does not precede."""
        await self._write(
            {(PUT_COUNTER, f"{EVIDENCE_PREFIX}{key}"): (value,) for key, value in times_s.items()}
        )

    async def write_incident_checkpoint(self, checkpoint: IncidentCheckpoint) -> None:
        await self._write({(PUT_COUNTER, CHECKPOINT_NAME): (_encode_row(checkpoint),)})

    async def write_unwatched(self, changes: Mapping[int, bool]) -> None:
        """Store, by region, whether it is unwatched."""
        await self._write(_build_flag_rows(UNWATCHED_PREFIX, changes))

    async def mark_known_regions(self, regions: Iterable[int]) -> None:
        """Remove `regions` from the `unknown_regions` of the next start."""
        await self._write(_build_flag_rows(UNKNOWN_PREFIX, dict.fromkeys(regions, False)))

    async def write_attention_times(self, times: Mapping[str, float | None]) -> None:
        """Store each incident's `attention_at`."""
        await self._write(
            {(PUT_COUNTER, ATTENTION_PREFIX + key): (value,) for key, value in times.items()}
        )

    async def write_watch_segments(self, segments: Iterable[WatchSegment]) -> None:
        await self._write(
            {
                (PUT_WATCH_SEGMENT, item.desk, item.start_at): (item.end_at, _encode_row(item))
                for item in segments
            }
        )

    async def read_watch_segments(self, from_at: float, to_at: float) -> list[WatchSegment]:
        """Return those that start in the period. A later item replaces one with the same key."""
        unwritten = [
            _decode_row(columns[1], WatchSegment)
            for (statement, *key), columns in self._unwritten.items()
            if statement == PUT_WATCH_SEGMENT and from_at <= key[1] < to_at
        ]
        query = "SELECT body FROM watch_log WHERE start_at >= ? AND start_at < ?"
        return (
            await self._read(lambda: self._select(WatchSegment, query, from_at, to_at)) + unwritten
        )

    async def append_notifications(
        self, notifications: Iterable[tuple[Notification, bytes]]
    ) -> None:
        """Store (notification, payload) pairs in one transaction."""
        await self._write(
            {
                (PUT_NOTIFICATION, item.key): (
                    _encode_row(item),
                    _encode_row(payload),
                    item.is_sent,
                )
                for item, payload in notifications
            }
        )

    async def mark_delivered(self, key: str) -> None:
        await self._write({(MARK_DELIVERED, key): ()})

    async def retry_writes(self) -> None:
        while self.write_error is not None and not self._commits:
            if not await self._flush():
                return await self._reserve_records()
            if not self._unwritten:
                self.write_error = None
                self._clear_reserve()

    async def _reserve_records(self) -> None:
        """Write the records that are only in memory to the reserve, unless its disk hangs."""
        rows = {
            key[0]: columns[0]
            for (statement, *key), columns in self._unwritten.items()
            if statement == PUT_RECORD and key[0] not in self._reserved_ids
        }
        if not rows or (self._overdue_reserve_write and not self._overdue_reserve_write.done()):
            return
        bodies = [_encode_row(self._file.identity), *rows.values()]
        write = self._reserve_executor.submit(self._reserve.append_rows, bodies)
        try:
            await asyncio.wait_for(asyncio.wrap_future(write), RESERVE_TIMEOUT_S)
            self._reserved_ids.update(rows)
        except OSError:  # Includes TimeoutError.
            self._overdue_reserve_write = write

    def _clear_reserve(self) -> None:
        self._reserved_ids.clear()
        self._reserve_executor.submit(self._reserve.clear_rows)

    async def read_notification_payload(self, key: str) -> bytes | None:
        if row := self._unwritten.get((PUT_NOTIFICATION, key)):
            return _decode_row(row[1], bytes)
        query = "SELECT payload FROM notices WHERE key = ?"
        return next(iter(await self._read(lambda: self._select(bytes, query, key))), None)

    async def read_decisions(
        self, ranges: Sequence[tuple[int, int, int]]
    ) -> list[ReceivedDecision]:
        """Return the decisions of each inclusive (region, first_sequence, last_sequence)."""
        return await self._read(
            lambda: [received for bounds in ranges for received in self._select_decisions(*bounds)]
        )

    def read_received_decision(self, region: int, sequence: int) -> ReceivedDecision:
        """Blocks, for the link, which needs a few decisions after each resume."""
        future = self._read_executor.submit(self._select_decisions, region, sequence, sequence)
        return future.result()[0]

    def _select_decisions(self, region: int, first: int, last: int) -> list[ReceivedDecision]:
        """Memory is read first: a row leaves it only after its commit."""
        unwritten = self._unwritten
        rows = (unwritten.get((PUT_DECISION, region, item)) for item in range(first, last + 1))
        newer = [_decode_row(row[0], ReceivedDecision) for row in rows if row]
        query = "SELECT body FROM decisions WHERE region = ? AND sequence BETWEEN ? AND ?"
        stored = self._select(ReceivedDecision, query, region, first, last)
        received_decisions = {received.decision.sequence: received for received in stored + newer}
        return [received_decisions[sequence] for sequence in sorted(received_decisions)]

    def _select(self, value_type: type[Value], query: str, *parameters: object) -> list[Value]:
        with self._file.convert_errors():
            rows = self._file.reader.execute(query, parameters).fetchall()
            return [_decode_row(body, value_type) for (body,) in rows]

    def _commit(self, rows: Rows) -> None:
        with self._file.convert_errors(), self._file.writer as writer:
            writer.execute("BEGIN")
            for statement, parameters in _join_inserts(rows):
                writer.execute(statement, parameters)

    def _try_commit(self, rows: Rows) -> str | None:
        """Return the error, if there is one that a retry may overcome."""
        try:
            self._commit(rows)
        except CorruptStorageError as error:
            self._file.failure = error
            raise
        except StorageError as error:
            return str(error)
        return None

    def _set_write_error(self, error: str) -> None:
        if self.write_error is None:
            log_event("desk_write_failed", error=error)
        self.write_error = error

    async def _flush(self) -> bool:
        """Return whether the unwritten rows were committed within WRITE_TIMEOUT_S.

        All who call during one commit share the next, so nobody waits for more than two.
        """
        if (commit := self._next_commit) is None or commit.done():
            commit = self._next_commit = asyncio.create_task(self._commit_unwritten())
            self._commits.add(commit)
            commit.add_done_callback(self._commits.discard)
        await asyncio.wait([commit], timeout=WRITE_TIMEOUT_S)
        error = commit.result() if commit.done() else f"a write took over {WRITE_TIMEOUT_S:g} s"
        if error is not None:
            self._set_write_error(error)
        return error is None

    async def _commit_unwritten(self) -> str | None:
        async with self._commit_lock:
            self._next_commit, rows = None, dict(self._unwritten)
            error = await asyncio.wrap_future(self._write_executor.submit(self._try_commit, rows))
            if error is None:
                self._unwritten = {
                    key: row for key, row in self._unwritten.items() if row is not rows.get(key)
                }
        return error

    async def _write(self, rows: Rows) -> None:
        for key, row in rows.items():
            # As in the database, the first row with such a key stands.
            if not (key in self._unwritten and key[0].startswith("INSERT OR IGNORE")):
                self._unwritten[key] = row
        if self.write_error is None:
            await self._flush()

    async def _read(self, function: Callable[[], Value]) -> Value:
        try:
            async with asyncio.timeout(READ_TIMEOUT_S):
                return await asyncio.wrap_future(self._read_executor.submit(function))
        except TimeoutError:
            raise StorageError(f"a read took over {READ_TIMEOUT_S:g} s") from None


def _join_inserts(rows: Rows) -> Iterator[tuple[str, list[Any]]]:
    """Yield (statement, parameters), with consecutive rows of one INSERT in one statement.

    After each statement the thread waits for the GIL, which a busy event loop keeps for 5 ms.
    """
    for statement, group in itertools.groupby(rows.items(), lambda row: row[0][0]):
        values = [(*key[1:], *columns) for key, columns in group]
        placeholders = statement.partition(" VALUES ")[2]
        row_count = MAX_JOINED_ROW_COUNT if placeholders else 1
        for first in range(0, len(values), row_count):
            batch = values[first : first + row_count]
            yield statement + f", {placeholders}" * (len(batch) - 1), [*itertools.chain(*batch)]


def _build_flag_rows(prefix: str, flags: Mapping[int, bool]) -> Rows:
    return {(PUT_COUNTER, f"{prefix}{key}"): (value or None,) for key, value in flags.items()}


def _build_record_rows(statement: str, records: Iterable[Record]) -> Rows:
    return {(statement, record.id): (_encode_row(record),) for record in records}


def _salvage_records(path: Path, identity: str) -> list[Record]:
    """Return the intact operator records of set-aside files; no region has a copy of them."""
    records = []
    patterns = (f"{path.name}.{label}-*[0-9]" for label in ("corrupt", "replaced"))
    for old_path in sorted(found for pattern in patterns for found in path.parent.glob(pattern)):
        if _read_identity(old_path) not in (None, identity):
            continue
        try:
            rows = salvage_blobs(old_path, RECORD_MARKER)
        except OSError as error:
            log_event("salvage_incomplete", error=str(error))
            continue
        records += _decode_intact_rows((body for _, body in rows), Record)
    return records


def _read_identity(path: Path) -> str | None:
    """Return None if the file is too damaged to tell."""
    try:
        with contextlib.closing(SqliteFile.open_read_only(path, FILE_FORMAT)) as file:
            return file.identity
    except (StorageError, InputError):
        return None


def _decode_intact_rows(bodies: Iterable[bytes], value_type: type[Value]) -> list[Value]:
    values = []
    for body in bodies:
        with contextlib.suppress(CorruptStorageError, msgspec.DecodeError):
            values.append(_decode_row(body, value_type))
    return values


def open_store(data_directory: Path, identity: str, region_count: int) -> DeskStore:
    """Open the desk's file. A corrupt one is set aside; regions and peers refill the new one."""
    path = data_directory / FILE_NAME

    def open_files() -> DeskStore:
        file = SqliteFile.open(path, FILE_FORMAT, identity)
        published = PositionFile(data_directory, identity, region_count)
        return DeskStore(file, published, AttachmentFiles(data_directory), region_count)

    try:
        return open_files()
    except CorruptStorageError:
        return open_files()
