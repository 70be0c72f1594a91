"""Raw counts fetched from a region's archive. These are the only bulk reads that use the radio."""

import asyncio
from collections.abc import Callable, Sequence

from gammamesh.desk.link.station import DeskLink
from gammamesh.desk.mirror.statuses import resolve_future
from gammamesh.desk.types.schema import DetectorReadings
from gammamesh.model.reading import NO_READING, Reading
from gammamesh.model.site import RegionLayout
from gammamesh.region.clock.timeline import CURRENT_TIME_MAPPING, TimeMapping
from gammamesh.runtime.clock import SiteClock

MAX_SHARED_RESULT_COUNT = 64

Query = tuple[int, tuple[int, ...], int, int, TimeMapping]
"""(region, slots, first_s, last_s, dating)."""


class ReadingCache:
    """Equal concurrent queries share transfers, and results that lack no second are kept."""

    def __init__(
        self,
        layouts: Sequence[RegionLayout],
        link: DeskLink,
        clock: SiteClock,
        wake_link: Callable[[], None],
    ) -> None:
        self._layouts = layouts
        self._link = link
        self._clock = clock
        self._wake_link = wake_link
        self._results: dict[Query, asyncio.Future[list[Reading] | None]] = {}

    async def fetch_readings(
        self,
        region: int,
        slots: Sequence[int],
        first_s: int,
        last_s: int,
        keep_result: bool,
        time_mapping: TimeMapping = CURRENT_TIME_MAPPING,
    ) -> list[DetectorReadings] | None:
        """Return None if the region does not answer."""
        query = (region, tuple(sorted(set(slots))), first_s, last_s, time_mapping)
        readings = await self._fetch_result(query, keep_result)
        if readings is None:
            return None
        counts = {slot: [NO_READING] * (last_s - first_s + 1) for slot in slots}
        earlier_counts: dict[int, list[tuple[int, int]]] = {slot: [] for slot in slots}
        for slot, time_s, count in readings:
            if slot in counts and first_s <= time_s <= last_s and count != NO_READING:
                if (earlier_count := counts[slot][time_s - first_s]) != NO_READING:
                    earlier_counts[slot].append((time_s, earlier_count))
                counts[slot][time_s - first_s] = count
        detectors = self._layouts[region].detectors
        return [
            DetectorReadings(
                detectors[slot].id,
                detectors[slot].x_m,
                detectors[slot].y_m,
                first_s,
                series,
                earlier_counts[slot],
            )
            for slot, series in counts.items()
        ]

    async def _fetch_result(self, query: Query, keep_result: bool) -> list[Reading] | None:
        """A transfer that began before this call lacks any backfill that has committed since."""
        _, slots, first_s, last_s, _ = query
        earlier = self._results.get(query)
        if earlier is not None and (keep_result or not earlier.done()):
            readings = await asyncio.shield(earlier)
            key_count = len({reading[:2] for reading in readings or ()})
            if key_count == len(slots) * (last_s + 1 - first_s):
                return readings
        future = self._results.get(query)
        if future is None or future is earlier:
            future = self._start_transfer(query)
        return await asyncio.shield(future)

    def _start_transfer(self, query: Query) -> "asyncio.Future[list[Reading] | None]":
        if len(self._results) >= MAX_SHARED_RESULT_COUNT:
            del self._results[next(iter(self._results))]
        future = self._results[query] = asyncio.get_running_loop().create_future()
        self._link.request_readings(
            *query[:4],
            self._clock.get_now(),
            lambda readings: resolve_future(future, readings),
            query[4],
        )
        self._wake_link()
        return future
