"""Preallocated disk space for the operator records that the desk's database cannot take."""

import os
import struct
from collections.abc import Iterable
from pathlib import Path

from gammamesh.storage.sqlite_file import sync_directory

RESERVE_BYTES = 1 << 20
ROW_HEADER = struct.Struct("<I")


class ReserveFile:
    """Length-prefixed rows, followed by zeros. Writes are in place, so they need no free block.

    A crash can truncate the last row, so each needs its own checksum. All calls raise OSError.
    """

    def __init__(self, path: Path) -> None:
        self.path = path
        self._end_offset = 0
        self.rows: list[bytes] = []

    def load_rows(self) -> None:
        """Read `rows`, and allocate whatever the file lacks of RESERVE_BYTES."""
        self.path.touch(mode=0o600)
        size = self.read_rows()
        if size < RESERVE_BYTES:
            self._write_bytes(size, bytes(RESERVE_BYTES - size))
            sync_directory(self.path.parent)

    def read_rows(self) -> int:
        """Read `rows` without changing the file, and return its size."""
        data = self.path.read_bytes()
        while (start := self._end_offset + ROW_HEADER.size) < len(data):
            (size,) = ROW_HEADER.unpack_from(data, self._end_offset)
            if not 0 < size <= len(data) - start:
                break
            self._end_offset = start + size
            self.rows.append(data[start : self._end_offset])
        return len(data)

    def append_rows(self, rows: Iterable[bytes]) -> None:
        """Durably add those of `rows` that the file lacks."""
        stored_rows = set(self.rows)
        if new_rows := [row for row in rows if row not in stored_rows]:
            data = b"".join(ROW_HEADER.pack(len(row)) + row for row in new_rows)
            self._write_bytes(self._end_offset, data + ROW_HEADER.pack(0))
            self._end_offset += len(data)
            self.rows += new_rows

    def clear_rows(self) -> None:
        size, self._end_offset, self.rows = self._end_offset, 0, []
        self._write_bytes(0, bytes(size))

    def _write_bytes(self, offset: int, data: bytes) -> None:
        with self.path.open("r+b") as file:
            file.seek(offset)
            file.write(data)
            file.flush()
            os.fsync(file.fileno())


def reconcile_reserve(restored: Path, present: Path) -> bool:
    """Each file can hold the only copy of a record, so `restored` takes the rows of both."""
    merged, other = ReserveFile(restored), ReserveFile(present)
    merged.read_rows()
    other.read_rows()
    merged.append_rows(other.rows)
    return True
