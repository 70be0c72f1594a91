"""Keeps each replica's disk mark in memory that outlasts the process, but not the machine.

Neither a backup nor a disk snapshot restores it. See `consensus.recovery`.
"""

import os
import time
from pathlib import Path

import msgspec

from gammamesh.storage.errors import StorageError

MAX_MARK_AGE_S = 300.0
"""An older mark is ignored, because a copy of the disk may have run on another machine since."""


class DiskMarks:
    """Uses the directory that systemd provides in /run. Without one, there are no marks."""

    def __init__(self, identity: str) -> None:
        directory = os.environ.get("RUNTIME_DIRECTORY")
        self.is_enabled = bool(directory)
        self._directory, self._identity = Path(directory or ""), identity

    def read_mark(self, address: int) -> bytes | None:
        if not self.is_enabled:
            return None
        try:
            data = self._get_path(address).read_bytes()
            identity, written_at, mark = msgspec.msgpack.decode(data, type=tuple[str, float, bytes])
        except (OSError, msgspec.DecodeError):
            return None
        is_valid = identity == self._identity and 0 <= _read_uptime() - written_at < MAX_MARK_AGE_S
        return mark if is_valid else None

    def write_mark(self, address: int, mark: bytes | None) -> None:
        """Raise `StorageError` if the previous mark may remain."""
        path = self._get_path(address)
        try:
            path.write_bytes(msgspec.msgpack.encode((self._identity, _read_uptime(), mark)))
        except OSError as error:
            raise StorageError(f"{path}: {error.strerror}") from error

    def _get_path(self, address: int) -> Path:
        return self._directory / f"{address}.mark"


def _read_uptime() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)
