"""Shared transfers of readings never hide a backfill."""

import asyncio
from types import SimpleNamespace

import pytest

from gammamesh.desk.mirror.readings import ReadingCache
from gammamesh.model.reading import NO_READING


@pytest.mark.parametrize("is_concurrent", [False, True])
def test_a_reader_gets_what_was_committed_before_its_request(is_concurrent):
    archive, transfers = [(0, 10, 30)], []

    def request_readings(region, slots, first_s, last_s, now, callback, time_mapping):
        transfers.append(list(archive))
        asyncio.get_running_loop().call_later(0.01, callback, transfers[-1])

    layout = SimpleNamespace(detectors=[SimpleNamespace(id="d0", x_m=0, y_m=0)])
    link = SimpleNamespace(request_readings=request_readings)
    cache = ReadingCache([layout], link, SimpleNamespace(get_now=float), lambda: None)

    async def fetch_counts():
        (series,) = await cache.fetch_readings(0, [0], 10, 11, keep_result=True)
        return series.counts

    async def run_readers():
        first = asyncio.create_task(fetch_counts())
        await (asyncio.sleep(0) if is_concurrent else first)
        archive.append((0, 11, 31))
        return [*await asyncio.gather(first, fetch_counts(), fetch_counts()), await fetch_counts()]

    assert asyncio.run(run_readers()) == [[30, NO_READING], *[[30, 31]] * 3]
    assert len(transfers) == 2
