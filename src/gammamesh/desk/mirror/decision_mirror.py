"""The desk's copy of every decision log. Readers see a decision only after its fsync.

If the disk fails, they see it all the same: its region has committed it, and sends it again to a
desk that restarts without it.

After a resume, the log's own decisions replace any that it has lost. Those stay stored, and are
shown in the records that replace them.

While a region's backlog is fetched, its newest decision is published as a preview. That changes the
histories and the status, but never the ordered log that readers follow.
"""

import asyncio
import contextlib
import time
from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Iterator
from typing import Any
from weakref import WeakValueDictionary

import msgspec
import numpy as np

from gammamesh.desk.change_signal import ChangeSignal
from gammamesh.desk.geography import Geography
from gammamesh.desk.link.reconciler import Replacement
from gammamesh.desk.store.database import DeskStore
from gammamesh.desk.types.cursor import Cursor, RegionNumbers, create_cursor
from gammamesh.desk.types.histories import (
    MAX_ARRIVAL_DELAY_S,
    ReceivedDecision,
    RegionIncidentHistory,
    compute_min_ahead_start_s,
    link_concurrent_histories,
    update_histories,
)
from gammamesh.desk.types.preview import Preview, advance_preview
from gammamesh.model.decision import Acceptance, Decision
from gammamesh.model.record import build_decision_record
from gammamesh.protocol.codec.desk_messages import WitnessedCommits
from gammamesh.region.log.forks import MAX_UNCOMMITTED_COUNT
from gammamesh.runtime.clock import SiteClock

RECENT_DECISION_COUNT = 4
PAGE_SIZE = 8
"""A client that stops reading holds one page, and an alarm's record may have 20 kB."""
MAX_STORED_READ_COUNT = 8
WITNESS_FLUSH_INTERVAL_S = 1.0


class Mirror:
    """The DeskLink's listener. `handle_histories` runs as decisions are published.

    `acceptances` holds the last logged state of each (region, key). `position` is the cursor of a
    reader who has seen everything, and `sequences` are its sequences. `previews` are by region, and
    each follows `position`.
    """

    def __init__(
        self,
        store: DeskStore,
        geography: Geography,
        clock: SiteClock,
        handle_histories: Callable[[Iterable[RegionIncidentHistory]], None],
    ) -> None:
        self._store = store
        self._geography = geography
        self._clock = clock
        self._handle_histories = handle_histories
        regions = range(len(geography.layouts))
        self._simulated_slots = [
            {slot for slot, spec in enumerate(layout.detectors) if spec.is_simulated}
            for layout in geography.layouts
        ]
        self.position = create_cursor(len(regions))
        self.sequences = self.position.sequences
        self.previous_position = store.published.initial
        """What this desk had published before its start. Its database may lack some of that."""
        self.changed = ChangeSignal()
        self.stream_cursors = WeakValueDictionary[int, RegionNumbers]()
        """The sequences of each open event stream."""
        self.acceptances = dict(store.initial.acceptances)
        self.previews = dict(store.initial.previews)
        self._pending_previews: list[ReceivedDecision] = []
        self._recent = [deque[ReceivedDecision](maxlen=RECENT_DECISION_COUNT) for _ in regions]
        self._recent_json: list[dict[int, bytes]] = [{} for _ in regions]
        self._histories: list[dict[str, RegionIncidentHistory]] = [{} for _ in regions]
        self._latest_starts_s = np.full(len(regions), -np.inf)
        """By region, a time that none of its histories starts after."""
        self._pending_decisions: list[ReceivedDecision] = []
        self._pending_by_key: dict[tuple[int, int], ReceivedDecision] = {}
        """The last of `_pending_decisions` with each (region, sequence)."""
        self._lost: list[defaultdict[int, list[ReceivedDecision]]] = [
            defaultdict(list) for _ in regions
        ]
        self._lost_ids: set[tuple[int, str]] = set()
        self._searched_sequences: dict[tuple[str, int], int] = {}
        self._pending_lost: list[ReceivedDecision] = []
        self._new_keys: set[tuple[int, int]] = set()
        self._pending_witnesses: dict[int, WitnessedCommits] = {}
        self._has_decisions = asyncio.Event()
        self._stored_reads = asyncio.Semaphore(MAX_STORED_READ_COUNT)
        self._received_count = 0
        self._published_count = 0
        self._index(
            store.initial.latest_decisions, store.initial.lost_decisions, store.initial.histories
        )

    def handle_decision(self, decision: Decision, now: float, is_new: bool = False) -> None:
        if is_new:
            self._new_keys.add((decision.region, decision.sequence))
        received = self._date_arrival(decision)
        self._pending_decisions.append(received)
        self._pending_by_key[decision.region, decision.sequence] = received
        self._received_count += 1
        self._has_decisions.set()

    def handle_preview(self, decision: Decision) -> None:
        self._pending_previews.append(self._date_arrival(decision))
        self._has_decisions.set()

    def _date_arrival(self, decision: Decision) -> ReceivedDecision:
        received_at, received_s = time.time(), round(self._clock.read_site_time(), 3)
        decided_at = min(received_at, self._clock.convert_site_time(decision.time_s + 1))
        return ReceivedDecision(decision, received_s, received_at, decided_at)

    def handle_replacements(self, replacements: list[Replacement], now: float) -> None:
        for lost, logged in replacements:
            self._pending_lost.append(self._read_received_decision(lost.region, lost.sequence))
            self.handle_decision(logged, now)

    def read_decision(self, region: int, sequence: int) -> Decision:
        return self._read_received_decision(region, sequence).decision

    def is_cited_simulated(self, history: RegionIncidentHistory) -> bool:
        """Return whether the last estimate of `history` is known to cite only simulated slots."""
        region, sequence = history.region, history.last_sequence
        if not (simulated_slots := self._simulated_slots[region]):
            return False
        if sequence <= self.sequences[region]:
            decision = self.read_decision(region, sequence)
        elif (preview := self.previews.get(region)) is not None:
            decision = preview.received.decision
        else:
            return False
        ids = [source.incident for source in decision.sources]
        if history.source.incident not in ids:
            return False
        cited = (
            decision.citations[ids.index(history.source.incident)] if decision.citations else None
        )
        slots = {batch.slot for batch in (cited or decision).batches}
        return bool(slots) and slots <= simulated_slots

    def _read_received_decision(self, region: int, sequence: int) -> ReceivedDecision:
        if (pending := self._pending_by_key.get((region, sequence))) is not None:
            return pending
        for received in self._recent[region]:
            if received.decision.sequence == sequence:
                return received
        return self._store.read_received_decision(region, sequence)

    def handle_witness(self, region: int, witness: WitnessedCommits) -> None:
        self._pending_witnesses[region] = witness

    async def run_writer(self) -> None:
        """Commit in groups: all that arrives during one fsync shares the next."""
        while True:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(WITNESS_FLUSH_INTERVAL_S):
                    await self._has_decisions.wait()
            self._has_decisions.clear()
            await self._commit_pending()

    async def _commit_pending(self) -> None:
        received_decisions, witnesses = list(self._pending_decisions), dict(self._pending_witnesses)
        if not (received_decisions or witnesses or self._pending_previews):
            return
        new_keys, self._new_keys = self._new_keys, set()
        changes: dict[int, dict[str, RegionIncidentHistory]] = {}
        previews: dict[int, Preview | None] = {}
        lost_previews: list[ReceivedDecision] = []
        for received in map(self._restore_arrival_time, received_decisions):
            region = received.decision.region
            changed = changes.setdefault(region, {})
            preview = previews.get(region, self.previews.get(region))
            if preview is not None and received.position >= preview.received.position:
                previews[region] = None
                changed |= preview.resolve_histories(self._histories[region] | changed, received)
                if received.position != preview.received.position:
                    lost_previews.append(preview.received)
            updated = list(update_histories(self._histories[region] | changed, received))
            changed.update((item.source.incident, item) for item in updated)
            self._index_starts(updated)
            is_new = (region, received.decision.sequence) in new_keys
            if updated and (is_new or received.delay_s <= MAX_ARRIVAL_DELAY_S):
                min_start_s = compute_min_ahead_start_s(received.decision)
                listed = self._iterate_listed_histories(changes, min_start_s)
                for item in link_concurrent_histories(updated, listed, received.decision):
                    changes.setdefault(item.region, {})[item.source.incident] = item
        histories = [history for changed in changes.values() for history in changed.values()]
        lost = list(self._pending_lost)
        acceptances = _list_acceptance_changes(received_decisions, lost)
        self._advance_previews(previews, changes)
        await self._store.append_decisions(
            received_decisions, lost + lost_previews, histories, acceptances, witnesses, previews
        )
        del self._pending_decisions[: len(received_decisions)], self._pending_lost[: len(lost)]
        self._pending_by_key = {
            (item.decision.region, item.decision.sequence): item for item in self._pending_decisions
        }
        self._pending_witnesses = dict(self._pending_witnesses.items() - witnesses.items())
        for key, acceptance in acceptances.items():
            if acceptance is None:
                self.acceptances.pop(key, None)
            else:
                self.acceptances[key] = acceptance
        if received_decisions or previews:
            self._published_count += len(received_decisions)
            self._index(received_decisions, lost + lost_previews, histories)
            self.previews = {key: item for key, item in (self.previews | previews).items() if item}
            shown = [
                *map(self._select_history, histories),
                *self.list_previewed_histories(previews),
            ]
            self._handle_histories(shown)
            self.changed.notify()

    def _advance_previews(
        self,
        previews: dict[int, Preview | None],
        changes: dict[int, dict[str, RegionIncidentHistory]],
    ) -> None:
        """Move the pending previews into `previews`, which holds those that this commit changes.

        Readers of the log wait during a preview, so one begins only for a located suspicion,
        or to end the incidents that the desk still shows as present.
        """
        pending, self._pending_previews = self._pending_previews, []
        positions = {item.decision.region: item.position for item in self._pending_decisions}
        for received in map(self._restore_arrival_time, pending):
            decision, region = received.decision, received.decision.region
            previous = previews.get(region, self.previews.get(region))
            logged = self._histories[region] | changes.get(region, {})
            is_due = bool(decision.sources or decision.unverified)
            is_due = is_due or any(item.is_active for item in logged.values())
            if previous is not None:
                is_due = received.position > previous.received.position
            if is_due and received.position > positions.get(region, (0, 0)):
                previews[region] = advance_preview(previous, logged, received)

    def _select_history(self, logged: RegionIncidentHistory) -> RegionIncidentHistory:
        preview = self.previews.get(logged.region)
        return logged if preview is None else preview.select_history(logged)

    def list_previewed_histories(self, regions: Iterable[int]) -> list[RegionIncidentHistory]:
        """Return the histories that the previews of `regions` show in place of the logged ones."""
        histories: dict[str, RegionIncidentHistory] = {}
        for region in self.previews.keys() & regions:
            active = (item for item in self._histories[region].values() if item.is_active)
            shown = *map(self._select_history, active), *self.previews[region].histories.values()
            histories.update((item.key, item) for item in shown)
        return list(histories.values())

    def _index_starts(self, histories: Iterable[RegionIncidentHistory]) -> None:
        starts_s = self._latest_starts_s
        for item in histories:
            starts_s[item.region] = max(starts_s[item.region], item.intervals[0].start_s)

    def _iterate_listed_histories(
        self, changes: dict[int, dict[str, RegionIncidentHistory]], min_start_s: float
    ) -> Iterator[RegionIncidentHistory]:
        """Yield the histories of each region's newest published decision, after `changes`.

        It skips the regions in which none starts after `min_start_s`, which are usually all.
        """
        for region in np.flatnonzero(self._latest_starts_s > min_start_s).tolist():
            recent = self._recent[region]
            for source in recent[-1].decision.sources if recent else ():
                key = source.incident
                if history := changes.get(region, {}).get(key) or self._histories[region].get(key):
                    yield history

    def _restore_arrival_time(self, received: ReceivedDecision) -> ReceivedDecision:
        """Date a decision that was published before this start by its earliest possible arrival.

        Its first receipt is lost, and its alarm must not get a new escalation timeout.
        """
        published = self.previous_position.get_position(received.decision.region)
        if received.position > published or received.decided_at is None:
            return received
        return msgspec.structs.replace(received, received_at=received.decided_at)

    def _index(
        self,
        received_decisions: list[ReceivedDecision],
        lost: list[ReceivedDecision],
        histories: list[RegionIncidentHistory],
    ) -> None:
        for received in received_decisions:
            region, sequence = received.decision.region, received.decision.sequence
            recent, recent_json = self._recent[region], self._recent_json[region]
            if sequence <= self.sequences[region]:
                recent.clear()
                recent_json.clear()
            self.sequences[region], self.position.epochs[region] = sequence, received.decision.epoch
            recent.append(received)
            recent_json.pop(sequence - RECENT_DECISION_COUNT, None)
        for received in lost:
            self._lost[received.decision.region][received.decision.sequence].append(received)
            decision = received.decision
            self._lost_ids.update((decision.region, item.incident) for item in decision.sources)
        for history in histories:
            self._histories[history.region][history.source.incident] = history
        self._index_starts(histories)

    async def wait_for_commit(self, timeout_s: float = 0.5) -> None:
        """Return once every decision received so far is published, or after `timeout_s`."""
        received_count = self._received_count
        await self.changed.wait_until(lambda: self._published_count >= received_count, timeout_s)

    def has_pending_replacements(self, region: int) -> bool:
        return any(received.decision.region == region for received in self._pending_lost)

    def get_latest_decision(self, region: int) -> Decision | None:
        recent = self._recent[region]
        return recent[-1].decision if recent else None

    def get_current_decision(self, region: int) -> Decision | None:
        """Return the previewed decision of `region`, or else its latest."""
        preview = self.previews.get(region)
        return self.get_latest_decision(region) if preview is None else preview.received.decision

    async def read_decisions(self, ranges: list[tuple[int, int, int]]) -> list[ReceivedDecision]:
        """Return each inclusive (region, first_sequence, last_sequence) of published decisions.

        The ranges come in any order.
        """
        received_decisions, stored_ranges = [], []
        for region, first, last in ranges:
            recent = self._recent[region]
            if recent and recent[0].decision.sequence <= first:
                received_decisions += [
                    item for item in recent if first <= item.decision.sequence <= last
                ]
            elif first <= last:
                stored_ranges.append((region, first, last))
        if stored_ranges:
            async with self._stored_reads:
                received_decisions += await self._store.read_decisions(stored_ranges)
        return received_decisions

    def list_lost_decisions(self, region: int, first: int, last: int) -> list[ReceivedDecision]:
        """Return the decisions with those sequences that this desk published and a resume lost."""
        lost = self._lost[region]
        return [item for key in sorted(lost) if first <= key <= last for item in lost[key]]

    def list_lost_histories(self, *, is_active: bool = False) -> list[RegionIncidentHistory]:
        """Return the ended or active histories that a lost decision listed, and no later epoch."""
        histories = (self._histories[region][key] for region, key in sorted(self._lost_ids))
        return [
            item
            for item in histories
            if item.is_active == is_active and item.epoch < self.position.epochs[item.region]
        ]

    async def find_ending(self, history: RegionIncidentHistory) -> RegionIncidentHistory | None:
        """Return another desk's lost `history` as this log's later epochs end it, if they do."""
        region, incident_id = history.region, history.source.incident
        key, searched = (history.key, int(self.position.epochs[region])), self._searched_sequences
        if key not in searched:
            last = await self._find_last_decision(region, lambda item: item.epoch <= history.epoch)
            searched[key] = last.sequence if last else 0
        while searched[key] < self.sequences[region]:
            last_sequence = min(searched[key] + PAGE_SIZE, int(self.sequences[region]))
            for received in await self.read_decisions([(region, searched[key] + 1, last_sequence)]):
                if received.decision.epoch <= history.epoch:
                    continue  # It was fetched after the search had begun.
                for item in update_histories({incident_id: history}, received):
                    if not item.is_active:
                        return item
            searched[key] = last_sequence
        return None

    async def find_first_replacement(self, region: int, epoch: int) -> int:
        """Return the first sequence at which a log of the earlier `epoch` may differ from this.

        If this log has no decision of `epoch`, the other one branched off in the epoch before. The
        last entries before a resume may not have been committed, so the other log may lack them.
        """
        last = await self._find_last_decision(region, lambda item: item.epoch <= epoch)
        if last is not None and (earlier_epoch := last.epoch) < epoch:
            last = await self._find_last_decision(region, lambda item: item.epoch < earlier_epoch)
        sequence = last.sequence if last else 0
        if following := await self.read_decisions([(region, sequence + 1, sequence + 1)]):
            end_index = following[0].decision.log_index - MAX_UNCOMMITTED_COUNT
            last = await self._find_last_decision(region, lambda item: item.log_index < end_index)
            sequence = last.sequence if last else 0
        lost = self.list_lost_decisions(region, 1, sequence)
        sequences = [item.decision.sequence for item in lost if item.decision.epoch == epoch]
        return min([sequence + 1, *sequences])

    async def _find_last_decision(
        self, region: int, is_in_prefix: Callable[[Decision], bool]
    ) -> Decision | None:
        """Bisect for the end of the prefix of `region`'s log in which `is_in_prefix` holds."""
        last, low, high = None, 0, int(self.sequences[region])
        while low < high:
            middle = (low + high + 1) // 2
            (received,) = await self.read_decisions([(region, middle, middle)])
            if is_in_prefix(received.decision):
                last, low = received.decision, middle
            else:
                high = middle - 1
        return last

    async def read_page_after(self, cursor: Cursor) -> list[ReceivedDecision]:
        """Return about PAGE_SIZE decisions that follow `cursor`, each region's in order."""
        regions = self.position.find_regions_after(cursor)[:PAGE_SIZE]
        count = PAGE_SIZE // max(1, len(regions))
        ranges = []
        for region in regions:
            seen, newest = int(cursor.sequences[region]), int(self.sequences[region])
            ranges.append((region, seen + 1, min(seen + count, newest)))
        return await self.read_decisions(ranges)

    def encode_received_decision(self, received: ReceivedDecision) -> bytes:
        """Return the public JSON record. Recent ones are encoded once for all readers."""
        decision = received.decision
        cache = self._recent_json[decision.region]
        if (data := cache.get(decision.sequence)) is not None:
            return data
        record = self._build_record(received)
        if lost := self._lost[decision.region].get(decision.sequence):
            record["replaces"] = [self._build_record(item) for item in lost]
        data = msgspec.json.encode(record)
        if decision.sequence + RECENT_DECISION_COUNT > self.sequences[decision.region]:
            cache[decision.sequence] = data
        return data

    def _build_record(self, received: ReceivedDecision) -> dict[str, Any]:
        decision = received.decision
        record = build_decision_record(decision, self._geography.layouts[decision.region])
        record["received_s"], record["received_at"] = received.received_s, received.received_at
        if self._geography.transformer is not None:
            for source in record["sources"]:
                degrees = self._geography.convert_to_degrees(source["x_m"], source["y_m"])
                source["latitude"], source["longitude"] = degrees
        return record


def _list_acceptance_changes(
    received_decisions: list[ReceivedDecision], lost: list[ReceivedDecision]
) -> dict[tuple[int, int], Acceptance | None]:
    """Return the new state of each (region, key). None if the log has lost its acceptance."""
    changes: dict[tuple[int, int], Acceptance | None] = {}
    for decision in (received.decision for received in reversed(lost)):
        if (acceptance := decision.acceptance) is not None:
            restored = msgspec.structs.replace(acceptance, is_revoked=False)
            changes[decision.region, acceptance.key] = restored if acceptance.is_revoked else None
    for received in received_decisions:
        if (acceptance := received.decision.acceptance) is not None and received not in lost:
            changes[received.decision.region, acceptance.key] = acceptance
    return changes
