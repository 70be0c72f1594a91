"""The desk's copy of every decision log. Readers see a decision only after its fsync.

If the disk fails, they see it all the same: its region has committed it, and sends it again to a
desk that restarts without it.
"""

import asyncio
import contextlib
import time
from collections import deque
from collections.abc import Callable, Iterable

import msgspec
import numpy as np

from gammamesh.desk.change_signal import ChangeSignal
from gammamesh.desk.geography import Geography
from gammamesh.desk.incidents.sightings import Receipt, Sighting, update_sightings
from gammamesh.desk.mirror.cursor import Cursor, create_cursor
from gammamesh.desk.mirror.store import DeskStore
from gammamesh.model.decision import Decision
from gammamesh.model.reading import LogPosition
from gammamesh.model.record import build_decision_record

RECENT_DECISION_COUNT = 4
PAGE_SIZE = 8
"""A client that stops reading holds one page, and an alarm's record may have 20 kB."""
MAX_STORED_READ_COUNT = 8
WITNESS_FLUSH_INTERVAL_S = 1.0


class Mirror:
    """The DeskLink's listener. `handle_sightings` runs as decisions are published.

    `acceptances` holds the last logged state of each (region, key).
    """

    def __init__(
        self,
        store: DeskStore,
        geography: Geography,
        read_clock: Callable[[], float],
        handle_sightings: Callable[[Iterable[Sighting]], None],
    ) -> None:
        self._store = store
        self._geography = geography
        self._read_clock = read_clock
        self._handle_sightings = handle_sightings
        regions = range(len(geography.layouts))
        self.sequences = create_cursor(len(regions))
        self.changed = ChangeSignal()
        self.acceptances = dict(store.initial.acceptances)
        self._recent = [deque[Receipt](maxlen=RECENT_DECISION_COUNT) for _ in regions]
        self._recent_json: list[dict[int, bytes]] = [{} for _ in regions]
        self._sightings: list[dict[str, Sighting]] = [{} for _ in regions]
        self._pending_receipts: list[Receipt] = []
        self._pending_witnesses: dict[int, LogPosition] = {}
        self._has_receipts = asyncio.Event()
        self._stored_reads = asyncio.Semaphore(MAX_STORED_READ_COUNT)
        self._received_count = 0
        self._published_count = 0
        self._index(store.initial.latest_receipts, store.initial.sightings)

    def handle_decision(self, decision: Decision, now: float) -> None:
        self._pending_receipts.append(Receipt(decision, round(self._read_clock(), 3), time.time()))
        self._received_count += 1
        self._has_receipts.set()

    def handle_witness(self, region: int, position: LogPosition) -> None:
        self._pending_witnesses[region] = position

    async def run_writer(self) -> None:
        """Commit in groups: all that arrives during one fsync shares the next."""
        while True:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(WITNESS_FLUSH_INTERVAL_S):
                    await self._has_receipts.wait()
            self._has_receipts.clear()
            await self._commit_pending()

    async def _commit_pending(self) -> None:
        receipts, witnesses = list(self._pending_receipts), dict(self._pending_witnesses)
        if not receipts and not witnesses:
            return
        changes: dict[int, dict[str, Sighting]] = {}
        for receipt in receipts:
            region = receipt.decision.region
            changed = changes.setdefault(region, {})
            for sighting in update_sightings(self._sightings[region] | changed, receipt):
                changed[sighting.source.incident] = sighting
        sightings = [sighting for changed in changes.values() for sighting in changed.values()]
        await self._store.append_decisions(receipts, sightings, witnesses)
        del self._pending_receipts[: len(receipts)]
        self._pending_witnesses = dict(self._pending_witnesses.items() - witnesses.items())
        if receipts:
            self._published_count += len(receipts)
            self._index(receipts, sightings)
            self._handle_sightings(sightings)
            self.changed.notify()

    def _index(self, receipts: list[Receipt], sightings: list[Sighting]) -> None:
        for receipt in receipts:
            region, sequence = receipt.decision.region, receipt.decision.sequence
            self.sequences[region] = sequence
            self._recent[region].append(receipt)
            if (acceptance := receipt.decision.acceptance) is not None:
                self.acceptances[region, acceptance.key] = acceptance
            self._recent_json[region].pop(sequence - RECENT_DECISION_COUNT, None)
        for sighting in sightings:
            self._sightings[sighting.region][sighting.source.incident] = sighting

    async def wait_for_commit(self, timeout_s: float = 0.5) -> None:
        """Return once every decision received so far is published, or after `timeout_s`."""
        received_count = self._received_count
        await self.changed.wait_until(lambda: self._published_count >= received_count, timeout_s)

    def get_latest_decision(self, region: int) -> Decision | None:
        recent = self._recent[region]
        return recent[-1].decision if recent else None

    async def read_receipts(self, ranges: list[tuple[int, int, int]]) -> list[Receipt]:
        """Return each inclusive (region, first_sequence, last_sequence) of published decisions."""
        receipts, stored_ranges = [], []
        for region, first, last in ranges:
            recent = self._recent[region]
            if recent and recent[0].decision.sequence <= first:
                receipts += [item for item in recent if first <= item.decision.sequence <= last]
            elif first <= last:
                stored_ranges.append((region, first, last))
        if stored_ranges:
            async with self._stored_reads:
                receipts += await self._store.read_receipts(stored_ranges)
        return receipts

    async def read_page_after(self, cursor: Cursor) -> list[Receipt]:
        """Return about PAGE_SIZE decisions that follow `cursor`, each region's in order."""
        regions = np.flatnonzero(self.sequences > cursor)[:PAGE_SIZE].tolist()
        count = PAGE_SIZE // max(1, len(regions))
        ranges = []
        for region in regions:
            seen, newest = int(cursor[region]), int(self.sequences[region])
            ranges.append((region, seen + 1, min(seen + count, newest)))
        return await self.read_receipts(ranges)

    def encode_receipt(self, receipt: Receipt) -> bytes:
        """Return the public JSON record. Recent ones are encoded once for all readers."""
        decision = receipt.decision
        cache = self._recent_json[decision.region]
        if (data := cache.get(decision.sequence)) is not None:
            return data
        record = build_decision_record(decision, self._geography.layouts[decision.region])
        record["received_s"], record["received_at"] = receipt.received_s, receipt.received_at
        if self._geography.transformer is not None:
            for source in record["sources"]:
                degrees = self._geography.convert_to_degrees(source["x_m"], source["y_m"])
                source["latitude"], source["longitude"] = degrees
        data = msgspec.json.encode(record)
        if decision.sequence + RECENT_DECISION_COUNT > self.sequences[decision.region]:
            cache[decision.sequence] = data
        return data
