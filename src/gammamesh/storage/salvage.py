"""Reads the rows of a damaged SQLite file from its pages (sqlite.org/fileformat2.html).

SQLite reaches a row only through the schema and every page above it, so one bad page hides many
intact ones. Python's sqlite3 does not expose the recovery extension.
"""

import mmap
import struct
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from pathlib import Path

PAGE_SIZE = 1024
TABLE_LEAF_TYPE, LEAF_HEADER_SIZE = 13, 8
MAX_LOCAL_SIZE, MIN_LOCAL_SIZE = PAGE_SIZE - 35, (PAGE_SIZE - 12) * 32 // 255 - 23
"""Of the part of a row that its leaf holds. The rest is in a list of overflow pages."""
PAGE_NUMBER = struct.Struct(">I")
WAL_HEADER_SIZE, FRAME_HEADER_SIZE = 32, 24
WAL_SALT, FRAME_SALT = slice(16, 24), slice(8, 16)


class _Pages:
    """The pages of a file by number, of which its write-ahead log holds the newest."""

    def __init__(self, data: mmap.mmap | bytes, wal: bytes) -> None:
        self._data, self._frames = data, {}
        frame_size = FRAME_HEADER_SIZE + PAGE_SIZE
        for offset in range(WAL_HEADER_SIZE, len(wal) - frame_size + 1, frame_size):
            frame = wal[offset : offset + frame_size]
            if frame[FRAME_SALT] == wal[WAL_SALT]:
                self._frames[PAGE_NUMBER.unpack_from(frame)[0]] = frame[FRAME_HEADER_SIZE:]

    def read_page(self, number: int) -> bytes:
        return self._frames.get(number) or self._data[(number - 1) * PAGE_SIZE : number * PAGE_SIZE]

    def list_numbers(self) -> set[int]:
        return {*range(2, len(self._data) // PAGE_SIZE + 1), *self._frames}


def salvage_blobs(path: Path, marker: bytes) -> list[tuple[int, bytes]]:
    """Return (rowid, last column) of the rows on each leaf that holds `marker`, by rowid.

    They may be of any table, damaged or replaced since, so the caller must verify each.
    """
    wal_path = Path(f"{path}-wal")
    rows: list[tuple[int, bytes]] = []
    with path.open("rb") as file, ExitStack() as stack:
        data: mmap.mmap | bytes = b""
        if path.stat().st_size:
            data = stack.enter_context(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))
        pages = _Pages(data, wal_path.read_bytes() if wal_path.exists() else b"")
        for page in map(pages.read_page, pages.list_numbers()):
            if page[0] == TABLE_LEAF_TYPE and marker in page:
                rows += _read_leaf(page, pages)
    return sorted(rows)


def _read_leaf(page: bytes, pages: _Pages) -> Iterator[tuple[int, bytes]]:
    cell_count = min(int.from_bytes(page[3:5]), (PAGE_SIZE - LEAF_HEADER_SIZE) // 2)
    for offset in struct.unpack_from(f">{cell_count}H", page, LEAF_HEADER_SIZE):
        with suppress(IndexError, struct.error):
            size, offset = _read_varint(page, offset)
            rowid, offset = _read_varint(page, offset)
            payload = _read_payload(page[offset:], size, pages)
            header_size, offset = _read_varint(payload, 0)
            serial_type = 0
            while offset < header_size:
                serial_type, offset = _read_varint(payload, offset)
            yield rowid, payload[len(payload) - (serial_type - 12) // 2 :]


def _read_payload(cell: bytes, size: int, pages: _Pages) -> bytes:
    if size <= MAX_LOCAL_SIZE:
        return cell[:size]
    local_size = MIN_LOCAL_SIZE + (size - MIN_LOCAL_SIZE) % (PAGE_SIZE - PAGE_NUMBER.size)
    local_size = local_size if local_size <= MAX_LOCAL_SIZE else MIN_LOCAL_SIZE
    payload, (number,) = cell[:local_size], PAGE_NUMBER.unpack_from(cell, local_size)
    visited = {0}
    while len(payload) < size and number not in visited:
        visited.add(number)
        page = pages.read_page(number)
        payload, (number,) = payload + page[PAGE_NUMBER.size :], PAGE_NUMBER.unpack_from(page)
    return payload[:size]


def _read_varint(data: bytes, offset: int) -> tuple[int, int]:
    """Return a value below 2^56, and the offset after it."""
    value = 0
    while data[offset] & 0x80:
        value, offset = value << 7 | data[offset] & 0x7F, offset + 1
    return value << 7 | data[offset], offset + 1
