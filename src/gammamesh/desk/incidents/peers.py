"""Copies another desk's operator records by long polling. Decisions never travel this way."""

import asyncio
import ssl

import msgspec

from gammamesh.desk.incidents.operator_log import OperatorLog
from gammamesh.desk.outbound import OutboundClient, RequestError
from gammamesh.desk.schema import RecordPage
from gammamesh.runtime.logs import log_event
from gammamesh.storage.errors import StorageError

WAIT_S = 5
RETRY_INTERVAL_S = 1.0


class PeerFollower:
    """Starts from the peer's first record after either desk restarts; merging is idempotent.

    Each request confirms that the records before its offset are on this desk's disk.
    """

    def __init__(
        self, url: str, token: str, tls_context: ssl.SSLContext | None, log: OperatorLog
    ) -> None:
        self.url = url
        self.last_error: str | None = None
        self._log = log
        self._headers = {"Authorization": f"Bearer {token}"}
        self._client = OutboundClient(tls_context, 2 * WAIT_S)

    async def run(self) -> None:
        page = RecordPage("", 0, [])
        async with self._client:
            while True:
                try:
                    page = await self._copy_next_page(page)
                    self.last_error = None
                except (
                    RequestError,
                    msgspec.DecodeError,
                    UnicodeDecodeError,
                    StorageError,
                ) as error:
                    if self.last_error is None:
                        log_event("peer_failed", url=self.url, error=str(error))
                    self.last_error = str(error)
                    page = RecordPage("", 0, [])
                    await asyncio.sleep(RETRY_INTERVAL_S)

    async def _copy_next_page(self, previous: RecordPage) -> RecordPage:
        parameters = {"epoch": previous.epoch, "offset": previous.offset, "wait_s": WAIT_S}
        if self._log.is_durable:
            parameters["stored_by"] = self._log.epoch
        body = await self._client.send_request(
            "GET",
            self.url.rstrip("/") + "/api/records",
            headers=self._headers,
            params=parameters,
        )
        page = msgspec.json.decode(body, type=RecordPage)
        await self._log.merge(page.records)
        return page
