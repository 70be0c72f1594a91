"""The desk's SQLite file. Every call runs on a worker thread, so fsync never blocks the loop."""

import asyncio
import contextlib
import zlib
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import msgspec

from gammamesh.desk.incidents.records import Record
from gammamesh.desk.incidents.sightings import Receipt, Sighting
from gammamesh.model.reading import LogPosition
from gammamesh.runtime.logs import log_event
from gammamesh.storage.errors import CorruptStorageError, StorageError
from gammamesh.storage.sqlite_file import FileFormat, SqliteFile

FILE_NAME = "desk.sqlite"
SCHEMA = """
CREATE TABLE decisions (region INTEGER, sequence INTEGER, body BLOB, UNIQUE (region, sequence));
CREATE TABLE witnesses (region INTEGER PRIMARY KEY, body BLOB);
CREATE TABLE sightings (incident TEXT, region INTEGER, body BLOB, UNIQUE (incident, region));
CREATE TABLE records (id TEXT UNIQUE, body BLOB);
CREATE TABLE notices (key TEXT UNIQUE, is_pending INTEGER, body BLOB, payload BLOB);
"""
FILE_FORMAT = FileFormat(1, SCHEMA)
CHECKSUM_SIZE = 4

Value = TypeVar("Value")
Statement = tuple[str, list[tuple[Any, ...]]]


class Notice(msgspec.Struct, frozen=True, kw_only=True):
    """An outgoing message about an incident, with the state that it announced.

    `key` is the same on every desk that announces the same change.
    """

    key: str
    incident: str
    event: str
    created_at: float
    cap_reference: str
    state: str
    x_m: float
    y_m: float
    strength_cps: float
    merged_count: int


class StoredDesk(NamedTuple):
    """What the desk keeps in memory."""

    latest_receipts: list[Receipt]
    witnesses: dict[int, LogPosition]
    sightings: list[Sighting]
    records: list[Record]
    notices: list[Notice]
    pending_notice_keys: list[str]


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


class DeskStore:
    """Methods raise StorageError. `initial` is the content at opening."""

    def __init__(self, file: SqliteFile, region_count: int) -> None:
        self._file = file
        self._write_executor = ThreadPoolExecutor(1, "desk-write")
        self._read_executor = ThreadPoolExecutor(1, "desk-read")
        with file.close_on_error():
            if file.path is not None:
                self._commit([_build_record_insert(_salvage_records(file.path))])
            self.initial = self._load_state(region_count)

    def _load_state(self, region_count: int) -> StoredDesk:
        execute = self._file.reader.execute
        latest = "SELECT body FROM decisions WHERE region = ? ORDER BY sequence DESC LIMIT 1"
        return StoredDesk(
            latest_receipts=[
                receipt
                for region in range(region_count)
                for receipt in self._select(Receipt, latest, region)
            ],
            witnesses={
                region: _decode_row(body, LogPosition)
                for region, body in execute("SELECT region, body FROM witnesses")
            },
            sightings=self._select(Sighting, "SELECT body FROM sightings"),
            records=self._select(Record, "SELECT body FROM records ORDER BY rowid"),
            notices=self._select(Notice, "SELECT body FROM notices ORDER BY rowid"),
            pending_notice_keys=[
                key for (key,) in execute("SELECT key FROM notices WHERE is_pending ORDER BY rowid")
            ],
        )

    def close(self) -> None:
        self._write_executor.shutdown()
        self._read_executor.shutdown()
        self._file.close()

    def check_integrity(self) -> None:
        """Raise CorruptStorageError if any read or write has found the file corrupt."""
        if isinstance(self._file.failure, CorruptStorageError):
            raise self._file.failure

    async def append_decisions(
        self,
        receipts: Sequence[Receipt],
        sightings: Iterable[Sighting],
        witnesses: Mapping[int, LogPosition],
    ) -> None:
        decision_rows = [
            (receipt.decision.region, receipt.decision.sequence, _encode_row(receipt))
            for receipt in receipts
        ]
        sighting_rows = [
            (sighting.source.incident, sighting.region, _encode_row(sighting))
            for sighting in sightings
        ]
        witness_rows = [(region, _encode_row(position)) for region, position in witnesses.items()]
        await self._write(
            ("INSERT OR REPLACE INTO decisions VALUES (?, ?, ?)", decision_rows),
            ("INSERT OR REPLACE INTO sightings VALUES (?, ?, ?)", sighting_rows),
            ("INSERT OR REPLACE INTO witnesses VALUES (?, ?)", witness_rows),
        )

    async def append_records(self, records: Iterable[Record]) -> None:
        await self._write(_build_record_insert(records))

    async def append_notice(self, notice: Notice, payload: bytes, is_pending: bool) -> None:
        row = (notice.key, is_pending, _encode_row(notice), _encode_row(payload))
        await self._write(("INSERT OR IGNORE INTO notices VALUES (?, ?, ?, ?)", [row]))

    async def mark_delivered(self, key: str) -> None:
        await self._write(("UPDATE notices SET is_pending = 0 WHERE key = ?", [(key,)]))

    async def read_notice_payload(self, key: str) -> bytes | None:
        query = "SELECT payload FROM notices WHERE key = ?"
        return next(iter(await self._read(lambda: self._select(bytes, query, key))), None)

    async def read_receipts(self, ranges: Sequence[tuple[int, int, int]]) -> list[Receipt]:
        """Return the decisions of each inclusive (region, first_sequence, last_sequence)."""
        query = (
            "SELECT body FROM decisions WHERE region = ? AND sequence BETWEEN ? AND ? "
            "ORDER BY sequence"
        )
        return await self._read(
            lambda: [row for bounds in ranges for row in self._select(Receipt, query, *bounds)]
        )

    def _select(self, value_type: type[Value], query: str, *parameters: object) -> list[Value]:
        with self._file.convert_errors():
            rows = self._file.reader.execute(query, parameters).fetchall()
            return [_decode_row(body, value_type) for (body,) in rows]

    def _commit(self, statements: Iterable[Statement]) -> None:
        with self._file.convert_errors(), self._file.writer as writer:
            writer.execute("BEGIN")
            for query, rows in statements:
                writer.executemany(query, rows)

    async def _write(self, *statements: Statement) -> None:
        await asyncio.wrap_future(self._write_executor.submit(self._commit, statements))

    async def _read(self, function: Callable[[], Value]) -> Value:
        return await asyncio.wrap_future(self._read_executor.submit(function))


def _build_record_insert(records: Iterable[Record]) -> Statement:
    rows = [(record.id, _encode_row(record)) for record in records]
    return "INSERT OR IGNORE INTO records VALUES (?, ?)", rows


def _salvage_records(path: Path) -> list[Record]:
    """Return the intact operator records of corrupt predecessors; no region has a copy of them."""
    records = []
    for corrupt_path in sorted(path.parent.glob(f"{path.name}.corrupt-*[0-9]")):
        try:
            file = SqliteFile.open_read_only(corrupt_path, FILE_FORMAT)
            with contextlib.closing(file), file.convert_errors():
                for (body,) in file.reader.execute("SELECT body FROM records ORDER BY rowid"):
                    with contextlib.suppress(CorruptStorageError):
                        records.append(_decode_row(body, Record))
        except StorageError as error:
            log_event("salvage_incomplete", error=str(error))
    return records


def open_store(data_directory: Path, identity: str, region_count: int) -> DeskStore:
    """Open the desk's file. A corrupt one is set aside; regions and peers refill the new one."""
    path = data_directory / FILE_NAME
    try:
        return DeskStore(SqliteFile.open(path, FILE_FORMAT, identity), region_count)
    except CorruptStorageError:
        return DeskStore(SqliteFile.open(path, FILE_FORMAT, identity), region_count)
