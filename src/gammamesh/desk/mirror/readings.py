"""Raw counts fetched from a region's archive. These are the only bulk reads that use the radio."""

import itertools
from collections import defaultdict, deque
from collections.abc import Callable, Sequence

from gammamesh.desk.link.station import DeskLink
from gammamesh.desk.mirror.held_readings import ReadingBlock, Transfer, collect_readings
from gammamesh.desk.types.schema import DetectorReadings
from gammamesh.model.reading import NO_READING, Reading
from gammamesh.model.site import RegionLayout
from gammamesh.region.clock.timeline import CURRENT_TIME_MAPPING, TimeMapping
from gammamesh.runtime.clock import SiteClock

MAX_KEPT_READING_COUNT, MAX_KEPT_TRANSFER_COUNT = 1_000_000, 4096
RETRY_TIMEOUT_S = 300.0
"""A caller this soon after an abandoned transfer is taken for its retry, and accepts its gaps."""
MAX_AWAITED_SIZE_RATIO = 4
"""A caller does not wait for a transfer of this many times the size of its own request."""

Archive = tuple[int, TimeMapping]
"""A region, and the dating of its readings."""


class ReadingCache:
    """Transfers only the readings that no kept or running transfer has.

    A transfer that began before a call lacks any backfill that has committed since. So each call
    requests the absent readings again, unless it is a retry.
    """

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
        self._numbers = itertools.count()
        self._transfers: defaultdict[Archive, list[Transfer]] = defaultdict(list)
        self._kept: deque[tuple[Archive, Transfer]] = deque()
        self._kept_reading_count = 0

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
        block = ReadingBlock(tuple(sorted(set(slots))), first_s, last_s)
        readings = await self._fetch_block((region, time_mapping), block, keep_result)
        if readings is None:
            return None
        counts = {slot: [NO_READING] * (last_s - first_s + 1) for slot in slots}
        earlier_counts: dict[int, list[tuple[int, int]]] = {slot: [] for slot in slots}
        for slot, time_s, count in readings:
            if count != NO_READING:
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

    async def _fetch_block(
        self, archive: Archive, block: ReadingBlock, keep_result: bool
    ) -> list[Reading] | None:
        number, retry_at = next(self._numbers), self._clock.get_now() - RETRY_TIMEOUT_S
        transfers: list[Transfer] = []
        while True:
            transfers += [
                item
                for item in self._transfers[archive]
                if item.block.overlaps(block)
                and item not in transfers
                and (
                    keep_result
                    if item.done.is_set()
                    else item.block.size <= MAX_AWAITED_SIZE_RATIO * block.size
                )
            ]
            readings, is_settled = collect_readings(block, transfers)
            was_requested = block.create_mask()
            for item in (item for item in transfers if item.readings is not None):
                was_requested |= block.mark_block(item.block)
                is_retry = item.is_abandoned and item.finished_at > retry_at
                if item.number > number or is_retry:
                    is_settled |= block.mark_block(item.block)
            if is_settled.all():
                return readings
            if any(item.number > number and item.has_failed for item in transfers):
                return None
            running = [item for item in transfers if not item.done.is_set()]
            for item in running:
                is_settled |= block.mark_block(item.block)
            started = [
                self._start_transfer(archive, block.enclose(mask), keep_result)
                for mask in (~is_settled & ~was_requested, ~is_settled & was_requested)
                if mask.any()
            ]
            transfers += started
            for item in running + started:
                await item.done.wait()
            for item in running + started:
                item.is_abandoned = False

    def _start_transfer(self, archive: Archive, block: ReadingBlock, is_kept: bool) -> Transfer:
        transfer = Transfer(next(self._numbers), block)

        def finish_transfer(readings: list[Reading] | None) -> None:
            transfer.finish(readings, self._clock.get_now())
            if is_kept and readings is not None:
                self._keep_transfer(archive, transfer)
            else:
                self._transfers[archive].remove(transfer)

        self._transfers[archive].append(transfer)
        region, time_mapping = archive
        now = self._clock.get_now()
        self._link.request_readings(region, *block, now, finish_transfer, time_mapping)
        self._wake_link()
        return transfer

    def _keep_transfer(self, archive: Archive, transfer: Transfer) -> None:
        self._kept.append((archive, transfer))
        self._kept_reading_count += transfer.block.size
        while (
            self._kept_reading_count > MAX_KEPT_READING_COUNT
            or len(self._kept) > MAX_KEPT_TRANSFER_COUNT
        ):
            oldest_archive, oldest = self._kept.popleft()
            self._kept_reading_count -= oldest.block.size
            self._transfers[oldest_archive].remove(oldest)
