"""Keeps the content of every attachment record on this desk's disk.

Contents travel apart from the records, so that a large file delays no acknowledgement. A desk
confirms each content that it has copied with a record of the kind `attachment_copy`.
"""

import asyncio
import contextlib
import ssl
from collections.abc import Iterable, Sequence

from gammamesh.desk.change_signal import ChangeSignal
from gammamesh.desk.incidents.operator_log import OperatorLog
from gammamesh.desk.outbound import OutboundClient, RequestError, StatusError
from gammamesh.desk.store.attachment_files import AttachmentFiles, compute_sha256
from gammamesh.desk.types.records import SYSTEM_OPERATOR, Attachment, Record
from gammamesh.storage.errors import StorageError

TRANSFER_TIMEOUT_S = 300.0
RETRY_INTERVAL_S = 2.0
MAX_RETRY_INTERVAL_S = 30.0
IDLE_TIMEOUT_S = 3600.0
ABSENT_CODES = (404, 503)


class AttachmentReplicator:
    """`missing_digests` are recorded but not on this disk.

    `last_error` is why a copy failed. A content that no desk has is no error: nothing can mend it.
    """

    def __init__(
        self,
        files: AttachmentFiles,
        log: OperatorLog,
        peer_urls: Sequence[str],
        token: str,
        tls_context: ssl.SSLContext | None,
    ) -> None:
        self._files = files
        self._log = log
        self._peer_urls = peer_urls
        self._headers = {"Authorization": f"Bearer {token}"}
        self._client = OutboundClient(tls_context, TRANSFER_TIMEOUT_S)
        self._requested = ChangeSignal()
        self._copied = ChangeSignal()
        self._stored_digests: set[str] = set()
        self.by_digest: dict[str, Attachment] = {}
        self.missing_digests: set[str] = set()
        self.last_error: str | None = None
        self._handle_records(log.by_kind["attachment"])
        log.listeners.append(self._handle_records)

    async def write_content(self, content: bytes, sha256: str) -> None:
        await self._files.write_content(content)
        self._stored_digests.add(sha256)
        self.missing_digests.discard(sha256)
        self._copied.notify()

    async def read_content(self, sha256: str, timeout_s: float = 0.0) -> bytes | None:
        """Return None unless this desk has the content, or copies it within `timeout_s`."""
        if (content := await self._files.read_content(sha256)) is not None:
            return content
        if sha256 not in self.missing_digests:
            self._stored_digests.discard(sha256)
            self.missing_digests.add(sha256)
            self._requested.notify()
        if self._peer_urls:
            await self._copied.wait_until(lambda: sha256 not in self.missing_digests, timeout_s)
        return await self._files.read_content(sha256)

    def is_replicated(self, record: Record) -> bool:
        """Return False if `record` has a content that no other desk has confirmed."""
        if record.attachment is None or record.desk != self._log.desk_index:
            return True
        copies = self._log.by_subject.get(record.attachment.sha256, ())
        return any(item.desk != record.desk for item in copies)

    def list_unreplicated_ids(self) -> list[str]:
        return [item.id for item in self._log.by_kind["attachment"] if not self.is_replicated(item)]

    async def run(self) -> None:
        with contextlib.suppress(StorageError):  # All are then copied again.
            self._stored_digests |= await self._files.list_digests()
        self.missing_digests -= self._stored_digests
        await self._confirm_copies(self._stored_digests)
        interval_s = RETRY_INTERVAL_S
        async with self._client:
            while True:
                revision, errors = self._requested.revision, []
                for sha256 in reversed([k for k in self.by_digest if k in self.missing_digests]):
                    if self._requested.revision != revision:
                        break  # A patrol waits for the newest, so it precedes a refill.
                    errors.append(await self._copy_content(sha256))
                await self._confirm_copies(self._stored_digests)
                self.last_error = next(filter(None, errors), None)
                await self._requested.wait_for_change(
                    revision, interval_s if self.missing_digests else IDLE_TIMEOUT_S
                )
                is_retry = self.missing_digests and self._requested.revision == revision
                interval_s = (
                    min(2 * interval_s, MAX_RETRY_INTERVAL_S) if is_retry else RETRY_INTERVAL_S
                )

    async def _copy_content(self, sha256: str) -> str | None:
        """Return the cause of a failure, unless it is that no peer has the content."""
        cause = None
        for url in self._peer_urls:
            try:
                content = await self._client.send_request(
                    "GET", f"{url.rstrip('/')}/api/attachments/{sha256}", headers=self._headers
                )
                if await asyncio.to_thread(compute_sha256, content) != sha256:
                    raise RequestError("the other desk sent another content")
                await self.write_content(content, sha256)
                await self._confirm_copies([sha256])
                return None
            except (RequestError, StorageError) as error:
                is_absent = isinstance(error, StatusError) and error.status_code in ABSENT_CODES
                cause = cause if is_absent else str(error)
        return cause

    async def _confirm_copies(self, digests: Iterable[str]) -> None:
        """Record those of `digests` that were attached at another desk."""
        log = self._log
        foreign_digests = {
            item.attachment.sha256
            for item in log.by_kind["attachment"]
            if item.attachment and item.desk != log.desk_index
        }
        ids = {key: f"copy.{key}.{log.desk_index}" for key in foreign_digests.intersection(digests)}
        await log.merge(
            log.build_record("attachment_copy", sha256, SYSTEM_OPERATOR, record_id)
            for sha256, record_id in sorted(ids.items())
            if record_id not in log.by_id
        )

    def _handle_records(self, records: Iterable[Record]) -> None:
        if attachments := {r.attachment.sha256: r.attachment for r in records if r.attachment}:
            self.by_digest |= attachments
            self.missing_digests |= attachments.keys() - self._stored_digests
            self._requested.notify()
