"""The newest sequence and epoch that a desk has published of each region.

The file is overwritten in place, so that it needs no free space, and outlasts a corrupt database.
Each row has a checksum that also covers the file's identity and the row's region.
"""

import asyncio
import contextlib
import os
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from gammamesh.desk.types.cursor import SEQUENCE_TYPE, Cursor
from gammamesh.storage.sqlite_file import compute_checksum

FILE_NAME = "published.bin"
WRITE_TIMEOUT_S = 0.3


class PositionFile:
    """`initial` is the content at opening. An I/O error never keeps a desk from publishing."""

    def __init__(self, directory: Path, identity: str, region_count: int) -> None:
        self._path = directory / FILE_NAME
        self._identity = identity
        self._rows = np.zeros((region_count, 3), SEQUENCE_TYPE)
        self._executor = ThreadPoolExecutor(1, "desk-position")
        with contextlib.suppress(OSError), self._path.open("rb") as file:
            file.readinto(self._rows.data)
        for region, row in enumerate(self._rows.tolist()):
            if row != self._build_row(region, *row[:2]):
                self._rows[region] = 0
        self.initial = Cursor(*self._rows.T[:2].copy())
        self._write_rows(should_sync=True)

    async def raise_positions(
        self, positions: Iterable[tuple[int, int, int]], should_sync: bool
    ) -> None:
        """Store each (region, sequence, epoch) that is later than its region's row."""
        for region, sequence, epoch in positions:
            stored_sequence, stored_epoch, _ = self._rows[region].tolist()
            if (epoch, sequence) > (stored_epoch, stored_sequence):
                self._rows[region] = self._build_row(region, sequence, epoch)
        write = asyncio.wrap_future(self._executor.submit(self._write_rows, should_sync))
        await asyncio.wait([write], timeout=WRITE_TIMEOUT_S)

    def close(self) -> None:
        self._executor.shutdown()

    def _build_row(self, region: int, sequence: int, epoch: int) -> list[int]:
        return [sequence, epoch, compute_checksum(self._identity, region, sequence, epoch)]

    def _write_rows(self, should_sync: bool) -> None:
        with contextlib.suppress(OSError):
            self._path.touch(mode=0o600)
            with self._path.open("r+b", buffering=0) as file:
                file.write(self._rows.tobytes())
                if should_sync:
                    os.fsync(file)
