"""Downloads from a desk that never finish."""

import asyncio
from unittest import mock

import pytest

from gammamesh.desk.http.backpressure import BackpressureLimiter
from gammamesh.desk.mirror.readings import ReadingCache
from gammamesh.runtime.clock import SiteClock
from tests.desk.scripted_desk import build_plan


@pytest.mark.xfail(raises=AssertionError, reason="a result that lacks a second is fetched anew")
def test_a_retry_gets_the_readings_of_a_transfer_that_outlasted_its_request():
    """Each transfer ends just after its request's timeout, and no detector recorded second 1."""
    link = mock.Mock()
    cache = ReadingCache(build_plan().layouts, link, SiteClock(), lambda: None)

    async def is_request_answered():
        request = asyncio.create_task(cache.fetch_readings(0, [0], 1, 2, keep_result=True))
        for _ in range(10):
            await asyncio.sleep(0)
        is_answered = not request.cancel()
        link.request_readings.call_args.args[5]([(0, 2, 30)])
        return is_answered

    async def repeat_request():
        return [await is_request_answered() for _ in range(3)]

    assert any(asyncio.run(repeat_request()))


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
