"""Copies another desk's operator records by long polling. Decisions never travel this way."""

import asyncio
import math
import operator
import ssl
import time
from collections.abc import Iterable
from typing import Any

import msgspec

from gammamesh.desk.change_signal import ChangeSignal
from gammamesh.desk.incidents.operator_log import OperatorLog
from gammamesh.desk.outbound import OutboundClient, RequestError
from gammamesh.desk.types.cursor import RecordCursor
from gammamesh.desk.types.schema import RecordPage
from gammamesh.model.version import PROTOCOL_VERSION, describe_version_mismatch
from gammamesh.runtime.logs import log_event
from gammamesh.storage.errors import StorageError

WAIT_S = 5
TIMEOUT_S = 2 * WAIT_S
SEQUENCES_TIMEOUT_S = 2.0
RETRY_INTERVAL_S = 1.0
CHECK_LIFETIME_S = 2 * (TIMEOUT_S + RETRY_INTERVAL_S)
"""A running desk ends the next request within this time of starting the previous one."""


class _PageHeader(msgspec.Struct):
    """The fields that a `RecordPage` of any release decodes as."""

    epoch: str
    protocol_version: int | None = None


class VersionMismatchError(RequestError):
    """The peer uses another protocol version."""


class _IncidentRegions(msgspec.Struct):
    regions: list[int]


class PeerFollower:
    """Continues at `cursor`. The peer starts over if it has other records before that.

    Each request confirms that the records before its offset are on this desk's disk.
    A peer of another protocol version gets no records: `is_refused` is set, and `last_error` says
    why. If it `is_older`, its own are still copied, since they have a released stored format.
    """

    def __init__(
        self,
        url: str,
        token: str,
        tls_context: ssl.SSLContext | None,
        log: OperatorLog,
        cursor: RecordCursor | None,
    ) -> None:
        self.url = url
        self.last_error: str | None = None
        self.is_refused = self.is_older = False
        self.cursor = cursor or RecordCursor()
        self._log = log
        self._headers = {"Authorization": f"Bearer {token}"}
        self._client = OutboundClient(tls_context, TIMEOUT_S)
        self._checked_at = -math.inf
        self._checked = ChangeSignal()
        self._sequences: list[int] = []

    @property
    def is_checked(self) -> bool:
        """False after a start or a pause, until the peer has no further records or fails."""
        return time.monotonic() - self._checked_at < CHECK_LIFETIME_S

    async def wait_until_checked(self) -> None:
        """Return once `is_checked` or the last request has failed, or after TIMEOUT_S."""
        await self._checked.wait_until(
            lambda: self.is_checked or self.last_error is not None, TIMEOUT_S
        )

    def describe_error(self) -> str:
        state = "has another version" if self.is_refused else "does not answer"
        effect = "Its new records are missing here, and only this desk holds its own"
        if self.is_refused and self.is_older:
            effect = "It lacks the new records of this desk, so revoke anything at both desks"
        return f"The other desk, at {self.url}, {state}. {effect}: {self.last_error}"

    def may_be_ahead(self, sequences: list[int]) -> bool:
        """Return False only if the peer has just said that it has no decision after `sequences`."""
        is_known = self.last_error is None and len(self._sequences) == len(sequences)
        return not is_known or any(map(operator.gt, self._sequences, sequences))

    def is_ahead(self, sequences: list[int], regions: Iterable[int]) -> bool:
        """Return whether the peer's last answer exceeded `sequences` in one of `regions`."""
        known = self._sequences
        return any(known[region] > sequences[region] for region in regions if region < len(known))

    async def refresh_sequences(self) -> bool:
        """Return whether the peer answered. A long poll's sequences can be WAIT_S old."""
        try:
            async with asyncio.timeout(SEQUENCES_TIMEOUT_S):
                page, version = await self._fetch_page(wait_s=0)
            self._check_version(version)
        except (RequestError, msgspec.DecodeError, UnicodeDecodeError, TimeoutError):
            return False
        self._sequences = page.sequences or []
        return True

    async def fetch_incident_regions(self, incident_id: str) -> list[int] | None:
        """Return the regions of `incident_id` at the peer, or None if the request fails."""
        try:
            async with asyncio.timeout(SEQUENCES_TIMEOUT_S):
                body = await self.fetch_document(f"/api/incidents/{incident_id}")
            return msgspec.json.decode(body, type=_IncidentRegions).regions
        except (RequestError, msgspec.DecodeError, UnicodeDecodeError, TimeoutError):
            return None

    async def fetch_document(self, path: str, **parameters: Any) -> bytes:
        """Return the body of the peer's answer to a GET, or raise RequestError."""
        url = self.url.rstrip("/") + path
        return await self._client.send_request("GET", url, headers=self._headers, params=parameters)

    async def run(self) -> None:
        async with self._client:
            while True:
                started_at = time.monotonic()
                try:
                    if await self._copy_next_page():
                        self._checked_at = started_at
                        self._checked.notify()
                except (
                    RequestError,
                    msgspec.DecodeError,
                    UnicodeDecodeError,
                    StorageError,
                ) as error:
                    is_refused = isinstance(error, VersionMismatchError)
                    if self.last_error is None or is_refused != self.is_refused:
                        log_event("peer_failed", url=self.url, error=str(error))
                    self.is_refused = is_refused
                    self.last_error, self._checked_at = str(error), started_at
                    self._checked.notify()
                    await asyncio.sleep(RETRY_INTERVAL_S)

    async def _fetch_page(self, wait_s: int) -> tuple[RecordPage, int | None]:
        """Return the page after `cursor`, and the peer's protocol version."""
        parameters = {"epoch": self.cursor.epoch, "offset": self.cursor.offset, "wait_s": wait_s}
        if self._log.is_durable:
            parameters["stored_by"] = self._log.epoch
        parameters["protocol_version"] = PROTOCOL_VERSION
        body = await self.fetch_document("/api/records", **parameters)
        version = msgspec.json.decode(body, type=_PageHeader).protocol_version
        self.is_older = (version or 0) < PROTOCOL_VERSION
        if not self.is_older:
            self._check_version(version)
        return msgspec.json.decode(body, type=RecordPage), version

    def _check_version(self, version: int | None) -> None:
        if version != PROTOCOL_VERSION:
            peer_name = f"the desk at {self.url}"
            raise VersionMismatchError(describe_version_mismatch(peer_name, version, "this desk"))

    async def _copy_next_page(self) -> bool:
        """Return whether this desk now has all records that the peer had when it answered."""
        page, version = await self._fetch_page(WAIT_S if self.is_checked else 0)
        await self._log.merge(page.records)
        previous, self.cursor = self.cursor, RecordCursor(page.digest or page.epoch, page.offset)
        is_complete = page.is_last or self.cursor == previous
        if is_complete or not self.is_older:
            self._check_version(version)
            self.last_error, self._sequences = None, page.sequences or []
            self.is_refused = False
        return is_complete
