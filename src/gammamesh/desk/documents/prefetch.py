"""Fetches the readings of a new incident's evidence package before anyone requests it."""

import asyncio
import contextlib
import math
from collections.abc import Iterator

from gammamesh.desk.documents.cited_readings import BACKGROUND_S, fetch_cited_readings
from gammamesh.desk.service import Desk
from gammamesh.model.decision import Decision
from gammamesh.model.status import ReplicaState
from gammamesh.runtime.logs import log_event

TURN_S, MAX_START_COUNT = 5.0, 8
"""The first wait lets an incident's plot go first. A turn starts at most this many fetches."""
READINGS_PER_S = 12.0
"""From one region, on average: about 10 B/s of its three radios."""
MAX_AGE_S, TIMEOUT_S = 1800.0, 600.0
MAX_READING_COUNT = 20_000


class EvidencePrefetcher:
    """Takes each region's strongest new incident first, and none while a region has a fault."""

    def __init__(self, desk: Desk) -> None:
        self._desk = desk
        self._fetched_ids: set[str] = set()
        self._allowed_at: dict[int, float] = {}
        """By region."""

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            while True:
                await asyncio.sleep(TURN_S / self._desk.clock.speed)
                with _log_failure():
                    for alarm in await self.take_due_alarms():
                        tasks.create_task(self._fetch_evidence(*alarm))

    async def _fetch_evidence(self, decision: Decision, onset_s: int) -> None:
        """The desk's `ReadingCache` keeps the result."""
        with _log_failure():
            timeout_s = TIMEOUT_S / self._desk.clock.speed
            await fetch_cited_readings(self._desk, [decision], [], onset_s, timeout_s)

    async def take_due_alarms(self) -> list[tuple[Decision, int]]:
        """Return the first decision and the onset of each incident whose turn it is."""
        desk, now = self._desk, self._desk.clock.get_now()
        open_ids = set(desk.incidents.open_incidents)
        self._fetched_ids &= open_ids
        entries = filter(None, map(desk.incidents.entries.get, open_ids - self._fetched_ids))
        alarms: list[tuple[Decision, int]] = []
        for entry in sorted(entries, key=lambda item: -item.incident.strength_cps):
            history = min(entry.evidence.histories, key=lambda item: item.opening.received_at)
            region, opening = history.region, history.opening
            if opening.time_s < desk.clock.read_site_time() - MAX_AGE_S:
                self._fetched_ids.add(entry.incident.incident)
            elif len(alarms) < MAX_START_COUNT and self._has_room(region, now):
                self._fetched_ids.add(entry.incident.incident)
                key = region, opening.sequence, opening.sequence
                for received in await desk.mirror.read_decisions([key]):
                    if (count := _count_readings(received.decision)) <= MAX_READING_COUNT:
                        self._allowed_at[region] = now + count / READINGS_PER_S
                        alarms.append((received.decision, entry.incident.first_s))
        return alarms

    def _has_room(self, region: int, now: float) -> bool:
        if now < self._allowed_at.get(region, -math.inf):
            return False
        status = self._desk.link.get_status(region, now)
        states = status.current_health.replica_states if status.current_health else ()
        has_fault = ReplicaState.DOWN in states or ReplicaState.CATCHING_UP in states
        return status.is_current and not has_fault


@contextlib.contextmanager
def _log_failure() -> Iterator[None]:
    """A package can still fetch its readings, so no failure here may stop a desk."""
    try:
        yield
    except Exception as error:
        log_event("prefetch_failed", error=repr(error))


def _count_readings(decision: Decision) -> int:
    cited_count = sum(batch.last_s + 1 - batch.first_s for batch in decision.batches)
    return cited_count + BACKGROUND_S * len({batch.slot for batch in decision.batches})
