"""Shared transfers of readings never hide a backfill."""

import asyncio
import itertools
from types import SimpleNamespace
from unittest import mock

import pytest

from gammamesh.desk.mirror import readings
from gammamesh.desk.mirror.readings import ReadingCache
from gammamesh.model.reading import NO_READING
from gammamesh.runtime.clock import SiteClock
from tests.desk.scripted_desk import build_plan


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


def create_cache(missing_keys=()):
    """Return a cache, and the list of its transfers as (slots, first_s, last_s, finish)."""
    transfers = []

    def request_readings(region, slots, first_s, last_s, now, callback, time_mapping):
        keys = itertools.product(slots, range(first_s, last_s + 1))
        result = [(slot, s, 100 * slot + s) for slot, s in keys if (slot, s) not in missing_keys]
        transfers.append((slots, first_s, last_s, lambda: callback(result)))

    detectors = [SimpleNamespace(id=f"d{slot}", x_m=0, y_m=0) for slot in range(4)]
    link = SimpleNamespace(request_readings=request_readings)
    clock = SimpleNamespace(get_now=float)
    return ReadingCache(
        [SimpleNamespace(detectors=detectors)], link, clock, lambda: None
    ), transfers


async def run_request(cache, transfers, *query):
    """Return the counts, after finishing each transfer that the request starts."""
    request, index = asyncio.create_task(cache.fetch_readings(0, *query, True)), len(transfers)
    await asyncio.sleep(0)
    for *_, finish in transfers[index:]:
        finish()
    return [series.counts for series in await asyncio.wait_for(request, 5)]


def test_only_the_readings_that_no_transfer_has_brought_are_requested():
    cache, transfers = create_cache(missing_keys={(1, 12)})

    async def run_requests():
        await run_request(cache, transfers, [0, 1], 10, 13)
        return await run_request(cache, transfers, [0, 1], 11, 15)

    counts = asyncio.run(run_requests())
    assert counts == [[11, 12, 13, 14, 15], [111, NO_READING, 113, 114, 115]]
    assert [item[:3] for item in transfers[1:]] == [((0, 1), 14, 15), ((1,), 12, 12)]


def test_a_short_request_does_not_wait_for_a_long_transfer():
    cache, transfers = create_cache()

    async def run_requests():
        package = asyncio.create_task(cache.fetch_readings(0, [0, 1, 2, 3], 0, 99, True))
        await asyncio.sleep(0)
        return await run_request(cache, transfers, [2], 5, 6), package.done()

    assert asyncio.run(run_requests()) == ([[205, 206]], False)


def test_the_oldest_transfers_are_dropped_at_the_limit(monkeypatch):
    monkeypatch.setattr(readings, "MAX_KEPT_READING_COUNT", 25)
    cache, transfers = create_cache()

    async def run_requests():
        for slot in 0, 1, 2, 1, 0:
            await run_request(cache, transfers, [slot], 0, 9)

    asyncio.run(run_requests())
    assert [item[0] for item in transfers] == [(0,), (1,), (2,), (0,)]
