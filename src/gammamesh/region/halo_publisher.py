"""Sends committed readings of border detectors, and open incidents, to adjacent regions.

Each region has its own log time, so the messages are in site time.
"""

from collections import deque
from dataclasses import dataclass
from typing import NamedTuple

import msgspec
import numpy as np

from gammamesh.model.address import split_replica_address
from gammamesh.model.decision import Decision, Source
from gammamesh.model.neighbor_context import NeighborContext
from gammamesh.model.plan import ReplicaPlan
from gammamesh.protocol.codec.decision_codec import encode_sources
from gammamesh.protocol.codec.halo_messages import HaloData, PinCursor, PinUpdate, Subscription
from gammamesh.protocol.codec.packed import (
    TIME_MASK,
    Integers,
    PackedReadings,
    drop_duplicates,
    join_readings,
    map_slots,
)
from gammamesh.protocol.codec.reading_codec import encode_block
from gammamesh.protocol.link.port import Priority, Radio
from gammamesh.region import messages
from gammamesh.region.halo_context import encode_context
from gammamesh.region.pins import build_pin_update
from gammamesh.region.scoring_queue import ScoringQueue
from gammamesh.region.store import RegionStore
from gammamesh.region.timeline import Timeline, correct_decision

HISTORY_ENTRY_COUNT = 64
MAX_BACKLOG_BYTES = 300
LEASE_S = 150.0
MAX_MESSAGE_READING_COUNT = 600
"""A message ends with the entry that reaches this count, so that it arrives within seconds."""


class _AppliedEntry(NamedTuple):
    log_index: int
    readings: PackedReadings


@dataclass(slots=True)
class _Subscriber:
    region: int
    period_s: int
    after_index: int
    expires_at: float
    due_at: float
    pinned: PinCursor
    is_pin_update_due: bool = True
    sent_sequence: int = -1
    sent_sources: tuple[Source, ...] = ()
    sent_context: NeighborContext | None = None


class HaloPublisher:
    """A subscriber that is more than `HISTORY_ENTRY_COUNT` entries behind misses the older ones."""

    def __init__(
        self, plan: ReplicaPlan, radio: Radio, scorer: ScoringQueue, store: RegionStore
    ) -> None:
        self._store = store
        self._scorer = scorer
        self._halo_slots = {
            region: frozenset(plan.layout.list_owned_slots(region)) for region in plan.halo_exports
        }
        self._radio = radio
        self._history: deque[_AppliedEntry] = deque(maxlen=HISTORY_ENTRY_COUNT)
        self._subscribers: dict[int, _Subscriber] = {}
        # Slot to export position, or -1.
        self._positions: dict[int, Integers] = {}
        for region, slots in plan.halo_exports.items():
            positions = np.full(len(plan.layout.detectors), -1, np.int64)
            positions[list(slots)] = np.arange(len(slots))
            self._positions[region] = positions

    def subscribe(self, peer: int, subscription: Subscription, now: float) -> None:
        region = split_replica_address(peer)[0]
        previous = self._subscribers.pop(peer, None)
        if subscription.period_s and region in self._positions:
            subscriber = _Subscriber(
                region,
                subscription.period_s,
                subscription.after_index,
                now + LEASE_S,
                now,
                subscription.pinned,
            )
            # A renewal crosses data in flight, which need not be sent twice.
            if previous is not None and subscription.after_index:
                subscriber.after_index = max(subscriber.after_index, previous.after_index)
            self._subscribers[peer] = subscriber

    def handle_session(self, peer: int) -> None:
        """Repeat the incidents, because the message that carried them may have been lost."""
        if peer in self._subscribers:
            self._subscribers[peer].sent_sequence = -1
            self._subscribers[peer].sent_context = None

    def record_entry(self, log_index: int, readings: PackedReadings) -> None:
        while self._history and self._history[-1].log_index >= log_index:  # of a lost log
            self._history.pop()
        self._history.append(_AppliedEntry(log_index, readings))

    def publish(
        self,
        decision: Decision | None,
        leader_rank: int | None,
        log_time: float,
        timeline: Timeline,
        now: float,
    ) -> None:
        """Send new entries to each subscriber that is due. `decision` is the log's last."""
        if not self._history:
            return
        log_index, sources = self._history[-1].log_index, decision.sources if decision else ()
        for peer, subscriber in list(self._subscribers.items()):
            if now > subscriber.expires_at:
                del self._subscribers[peer]
            elif (
                (now >= subscriber.due_at or sources != subscriber.sent_sources)
                and log_index > subscriber.after_index
                and self._radio.get_backlog_bytes(peer) <= MAX_BACKLOG_BYTES
            ):
                halo = self._build_message(subscriber, decision, leader_rank, log_time, timeline)
                payload = messages.HALO_DATA + msgspec.msgpack.encode(halo)
                self._radio.send(peer, payload, Priority.FRESH, now, reliable=True)
                subscriber.sent_sources = sources
                if subscriber.after_index == log_index:
                    subscriber.due_at = now + subscriber.period_s - 1

    def _build_message(
        self,
        subscriber: _Subscriber,
        decision: Decision | None,
        leader_rank: int | None,
        log_time: float,
        timeline: Timeline,
    ) -> HaloData:
        readings = self._take_readings(subscriber)
        readings = timeline.convert_to_site_readings(readings)
        # After a log gap, the lost log and its successor may both hold a reading. The newer counts.
        block = encode_block(drop_duplicates(readings))
        sent_s = max(int(log_time) - timeline.correction_s, 0)
        halo = HaloData(subscriber.after_index, sent_s, leader_rank, block)
        sequence = decision.sequence if decision else 0
        if sequence != subscriber.sent_sequence:
            subscriber.sent_sequence = sequence
            decision = decision and correct_decision(decision, timeline.correction_s)
            halo.sources = encode_sources(decision.sources if decision else ())
        halo.pins = self._build_pin_update(subscriber, decision)
        if (context := self._scorer.build_context()) is not None:
            relayed = tuple(item for item in context.relayed if item[0] != subscriber.region)
            context = msgspec.structs.replace(context, relayed=relayed)
            if context != subscriber.sent_context:
                subscriber.sent_context = context
                halo.context = encode_context(context, timeline.correction_s)
        return halo

    def _take_readings(self, subscriber: _Subscriber) -> PackedReadings:
        """Return the exported readings of the next entries, newest entry first."""
        blocks: list[PackedReadings] = []
        reading_count = 0
        for log_index, readings in self._history:
            if log_index > subscriber.after_index and reading_count < MAX_MESSAGE_READING_COUNT:
                blocks.append(map_slots(readings, self._positions[subscriber.region], TIME_MASK))
                subscriber.after_index = log_index
                reading_count += blocks[-1].shape[1]
        return join_readings(blocks[::-1])

    def _build_pin_update(self, subscriber: _Subscriber, last: Decision | None) -> PinUpdate | None:
        """Return the next update, if it has further decisions or answers a subscription."""
        slots = self._halo_slots[subscriber.region]
        update = build_pin_update(self._store, last, subscriber.pinned, slots)
        pinned = PinCursor(update.after.epoch, update.sequence)
        is_due = subscriber.is_pin_update_due or pinned != subscriber.pinned
        subscriber.pinned, subscriber.is_pin_update_due = pinned, False
        return update if is_due else None
