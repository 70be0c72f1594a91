"""Copies another desk's operator records by long polling. Decisions never travel this way."""

import asyncio
import ssl

import httpx
import msgspec

from gammamesh.desk.incidents.operator_log import OperatorLog
from gammamesh.desk.outputs.webhook import describe_http_error
from gammamesh.desk.schema import RecordPage
from gammamesh.runtime.logs import log_event
from gammamesh.storage.errors import StorageError

WAIT_S = 5
RETRY_INTERVAL_S = 1.0


class PeerFollower:
    """Starts from the peer's first record after either desk restarts; merging is idempotent."""

    def __init__(
        self, url: str, token: str, tls_context: ssl.SSLContext | None, log: OperatorLog
    ) -> None:
        self.url = url
        self.last_error: str | None = None
        self._log = log
        self._client = httpx.AsyncClient(
            base_url=url,
            headers={"Authorization": f"Bearer {token}"},
            timeout=2 * WAIT_S,
            verify=tls_context or True,
            trust_env=False,
        )

    async def run(self) -> None:
        page = RecordPage("", 0, [])
        async with self._client:
            while True:
                try:
                    page = await self._copy_next_page(page)
                    self.last_error = None
                except (httpx.HTTPError, msgspec.DecodeError, StorageError) as error:
                    if self.last_error is None:
                        log_event("peer_failed", url=self.url, error=describe_http_error(error))
                    self.last_error = describe_http_error(error)
                    page = RecordPage("", 0, [])
                    await asyncio.sleep(RETRY_INTERVAL_S)

    async def _copy_next_page(self, previous: RecordPage) -> RecordPage:
        response = await self._client.get(
            "/api/records",
            params={"epoch": previous.epoch, "offset": previous.offset, "wait_s": WAIT_S},
        )
        page = msgspec.json.decode(response.raise_for_status().content, type=RecordPage)
        await self._log.merge(page.records)
        return page
