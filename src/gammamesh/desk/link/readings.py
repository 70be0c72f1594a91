"""Fetches archived readings page by page, over the followers' idle links where possible."""

import itertools
import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

from msgspec.structs import replace

from gammamesh.model.intervals import Interval
from gammamesh.model.reading import LogPosition, Reading
from gammamesh.protocol.codec.desk_messages import (
    MAX_PAGE_DURATION_S,
    MAX_PAGE_READING_COUNT,
    ReadingReply,
    ReadingRequest,
)
from gammamesh.protocol.codec.reading_codec import decode_readings
from gammamesh.region.clock.timeline import TimeMapping

MAX_QUEUED_PAGE_COUNT = 256
"""Per region: about half an hour of radio time."""

SILENCE_TIMEOUT_S, STALL_TIMEOUT_S = 8.0, 20.0
"""Before a replica's first frame after the request, and after its last one."""
PAGE_TIMEOUT_S = 300.0
"""A page takes up to 4 minutes of a full radio. Asking another replica sooner doubles the load."""
BACKOFF_S = 30.0

ReadingCallback = Callable[[list[Reading] | None], None]
"""Takes readings sorted by slot and second. Those of a second that passed twice are in order."""


@dataclass(eq=False, slots=True)
class ReadingQuery:
    """One caller's request, which may span the pages of several regions."""

    callback: ReadingCallback
    page_count: int = 0
    readings: list[Reading] = field(default_factory=list)
    has_failed: bool = False

    def fail(self) -> None:
        if not self.has_failed:
            self.has_failed = True
            self.callback(None)

    def complete_page(self) -> None:
        self.page_count -= 1
        if not self.page_count and not self.has_failed:
            self.callback(sorted(self.readings, key=lambda reading: reading[:2]))


@dataclass(eq=False, slots=True)
class Page:
    """`slots` maps the owning region's slots to the caller's. `request` lacks its id.

    `is_complete` once some replica has said that it lacks none but expired readings.
    """

    query: ReadingQuery
    slots: dict[int, int]
    request: ReadingRequest
    tried_ranks: set[int] = field(default_factory=set)
    readings: set[Reading] = field(default_factory=set)
    earlier_readings: list[Reading] = field(default_factory=list)
    is_complete: bool = False

    def complete(self) -> None:
        self.query.readings += [*self.earlier_readings, *self.readings]
        self.query.complete_page()


class ReadingFetcher:
    """The pages of one region. A page goes to further replicas until it is complete.

    A reading counts as absent only on the word of a replica whose archive has no gap there, and
    that has applied a position confirmed after the query began. Otherwise the query fails.
    Replicas expire readings independently, so each is asked for those that one has expired.
    """

    def __init__(self, replica_count: int) -> None:
        self._pages: list[Page] = []
        self._requests: dict[int, tuple[int, Page, float]] = {}
        self._request_ids = itertools.count()
        self._failure_times = [-math.inf] * replica_count

    @property
    def is_busy(self) -> bool:
        return bool(self._pages or self._requests)

    def add_query(
        self,
        query: ReadingQuery,
        slots: dict[int, int],
        span_s: Interval,
        position: LogPosition | None,
        time_mapping: TimeMapping,
    ) -> None:
        """Replace one pending page of `query` with the pages of this region."""
        first_s, last_s = span_s
        step_s = min(MAX_PAGE_READING_COUNT // len(slots), MAX_PAGE_DURATION_S)
        starts_s = range(first_s, last_s + 1, step_s)
        if len(self._pages) + len(starts_s) > MAX_QUEUED_PAGE_COUNT:
            query.fail()
            return
        query.page_count += len(starts_s)
        for start_s in starts_s:
            second_count = min(step_s, last_s + 1 - start_s)
            request = ReadingRequest(
                position,
                0,
                start_s,
                second_count,
                tuple(slots),
                time_mapping.correction_s,
                time_mapping.is_original,
            )
            self._pages.append(Page(query, slots, request))
        query.complete_page()

    def receive_reply(self, rank: int, reply: ReadingReply) -> None:
        if rank not in self._requests or self._requests[rank][0] != reply.request_id:
            return
        page = self._requests[rank][1]
        *earlier_blocks, latest = (
            [(page.slots[slot], s, count) for slot, s, count in readings if slot in page.slots]
            for readings in map(decode_readings, reversed(reply.blocks))
        )
        del self._requests[rank]
        page.readings.update(latest)
        earlier_readings = list(itertools.chain(*earlier_blocks))
        page.earlier_readings = max(earlier_readings, page.earlier_readings, key=len)
        page.is_complete |= reply.is_complete
        is_full = len(page.readings) == len(page.slots) * page.request.second_count
        if is_full or (reply.is_complete and not reply.has_expired):
            page.complete()
        else:
            self._retry_page(page, rank)

    def handle_session(self, rank: int) -> None:
        self._failure_times[rank] = -math.inf
        if rank in self._requests:
            self._pages.append(self._requests.pop(rank)[1])

    def take_requests(
        self, leader_rank: int | None, heard_times: list[float], now: float
    ) -> Iterator[tuple[int, ReadingRequest]]:
        for rank, (_, page, sent_at) in list(self._requests.items()):
            heard_at = heard_times[rank] if heard_times[rank] > sent_at else -math.inf
            is_silent = now > max(sent_at + SILENCE_TIMEOUT_S, heard_at + STALL_TIMEOUT_S)
            if is_silent or now - sent_at > PAGE_TIMEOUT_S:
                del self._requests[rank]
                self._failure_times[rank] = now
                self._retry_page(page, rank)
        # Short queries, such as plots, overtake long ones.
        self._pages = [page for page in self._pages if not page.query.has_failed]
        self._pages.sort(key=lambda page: page.query.page_count)
        # A full frame on the leader's link would delay an alarm by more than a second.
        costs = [
            (now - failed_at < BACKOFF_S, rank == leader_rank)
            for rank, failed_at in enumerate(self._failure_times)
        ]
        for page in list(self._pages):
            ranks = [rank for rank in range(len(costs)) if rank not in page.tried_ranks]
            cost = min(costs[rank] for rank in ranks)
            if idle := [r for r in ranks if costs[r] == cost and r not in self._requests]:
                self._pages.remove(page)
                request_id = next(self._request_ids)
                self._requests[idle[0]] = request_id, page, now
                yield idle[0], replace(page.request, request_id=request_id)

    def _retry_page(self, page: Page, rank: int) -> None:
        page.tried_ranks.add(rank)
        if len(page.tried_ranks) < len(self._failure_times):
            self._pages.insert(0, page)
        elif page.is_complete:
            page.complete()
        else:
            page.query.fail()
