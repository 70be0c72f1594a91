"""Downloads from a desk that never finish."""

import asyncio

import pytest

from gammamesh.desk.http.backpressure import BackpressureLimiter


@pytest.mark.xfail(raises=AssertionError, reason="the hard limit also drops clients that read")
def test_six_downloads_of_16_mb_that_read_steadily_are_not_cut_off():
    async def send_file(scope, receive, send):
        await send({"type": "http.response.body", "body": bytes(16_000_000)})

    async def download_files():
        scopes = [{"client": index, "path": "/file"} for index in range(6)]
        await asyncio.gather(
            *(limiter(scope, None, lambda _: asyncio.sleep(0)) for scope in scopes)
        )

    aborted_scopes = []
    limiter = BackpressureLimiter(send_file, aborted_scopes.append)
    asyncio.run(download_files())
    assert aborted_scopes == []
