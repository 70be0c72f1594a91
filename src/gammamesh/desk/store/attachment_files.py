"""The contents of attachments, as immutable files that are named by their SHA-256."""

import asyncio
import hashlib
import os
import shutil
from collections.abc import AsyncIterator, Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from gammamesh.storage.errors import StorageError
from gammamesh.storage.sqlite_file import sync_directory

DIRECTORY_NAME = "attachments"
MIN_FREE_BYTES = 200_000_000
"""Attachments leave this much of the disk to the decisions and records."""
TIMEOUT_S = 30.0
CHUNK_BYTES = 256 << 10

Value = TypeVar("Value")


def compute_sha256(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()


def reconcile_attachment(restored: Path, present: Path) -> bool:
    """At most one of two different contents has the digest that names both."""
    return compute_sha256(restored.read_bytes()) == present.name


class AttachmentFiles:
    """All calls run on one worker thread, and raise StorageError."""

    def __init__(self, data_directory: Path) -> None:
        self._directory = data_directory / DIRECTORY_NAME
        self._executor = ThreadPoolExecutor(1, "desk-attachments")

    def close(self) -> None:
        self._executor.shutdown()

    async def list_digests(self) -> set[str]:
        return await self._run_call(lambda: {path.name for path in self._directory.glob("?" * 64)})

    async def write_content(self, content: bytes) -> None:
        """Return once `content` is durable."""
        await self._run_call(lambda: self._write_file(content))

    async def read_content(self, sha256: str) -> bytes | None:
        """Return None if the file is absent or unreadable, or no longer has that digest."""
        return await self._run_call(lambda: self._read_file(sha256))

    async def read_chunks(self, sha256: str) -> AsyncIterator[bytes]:
        """Yield the content. Raise StorageError in place of the last chunk if it is damaged."""
        digest, chunk = hashlib.sha256(), b""
        with await self._run_call(lambda: (self._directory / sha256).open("rb")) as file:
            while next_chunk := await self._run_call(lambda: file.read(CHUNK_BYTES)):
                if chunk:
                    yield chunk
                digest.update(chunk := next_chunk)
        if digest.hexdigest() != sha256:
            raise StorageError(f"attachment {sha256} was damaged while it was being sent")
        yield chunk

    def _write_file(self, content: bytes) -> None:
        self._directory.mkdir(mode=0o700, exist_ok=True)
        if shutil.disk_usage(self._directory).free < MIN_FREE_BYTES + len(content):
            raise StorageError(f"under {MIN_FREE_BYTES / 1e6:.0f} MB would be left on its disk")
        temporary_path = self._directory / ".tmp"
        with temporary_path.open("wb") as file:
            file.write(content)
            file.flush()
            os.fsync(file.fileno())
        temporary_path.replace(self._directory / compute_sha256(content))
        sync_directory(self._directory)
        sync_directory(self._directory.parent)

    def _read_file(self, sha256: str) -> bytes | None:
        try:
            content = (self._directory / sha256).read_bytes()
        except OSError:
            return None
        return content if compute_sha256(content) == sha256 else None

    async def _run_call(self, function: Callable[[], Value]) -> Value:
        try:
            async with asyncio.timeout(TIMEOUT_S):
                return await asyncio.wrap_future(self._executor.submit(function))
        except TimeoutError:
            raise StorageError(f"an attachment's file took over {TIMEOUT_S:g} s") from None
        except OSError as error:
            raise StorageError(f"{DIRECTORY_NAME}: {error.strerror}") from error
