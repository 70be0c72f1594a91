"""Keeps a subscription to one replica of each adjacent region.

A leader takes each entry as it commits, from the neighbor's leader. A follower needs the halo only
to learn backgrounds, so it takes blocks of `FOLLOWER_PERIOD_S`, which saves nine frames in ten.
Both get a change of the neighbor's incidents at once.
"""

import math
from dataclasses import dataclass, field

import msgspec
import numpy as np

from gammamesh.model.address import get_replica_address, split_replica_address
from gammamesh.model.errors import ProtocolError
from gammamesh.model.neighbor_context import NeighborContext
from gammamesh.model.plan import ReplicaPlan
from gammamesh.model.reading import MAX_FUTURE_S
from gammamesh.protocol.codec.decision_codec import decode_sources
from gammamesh.protocol.codec.halo_messages import HALO_DECODER, Subscription
from gammamesh.protocol.codec.msgpack import decode_message
from gammamesh.protocol.codec.packed import Integers, map_slots
from gammamesh.protocol.codec.reading_codec import decode_block
from gammamesh.protocol.link.port import Priority, Radio
from gammamesh.region import messages
from gammamesh.region.halo_context import decode_context
from gammamesh.region.halo_journal import HaloJournal
from gammamesh.region.pins import PinTracker
from gammamesh.region.scoring import FOLLOWER_PERIOD_S
from gammamesh.region.scoring_queue import ScoringQueue
from gammamesh.region.timeline import Timeline, shift_sources

RENEWAL_INTERVAL_S = 60.0
SILENCE_TIMEOUT_S = 5.0
DROP_TIMEOUT_S = 25.0
"""A halo counts as dropped once no message has been accepted for this long."""

MAX_LAG_S = 30
"""A message that looks older is from a region with an earlier time, not merely delayed."""


@dataclass(slots=True)
class _Neighbor:
    slots: Integers
    rank: int
    accepted_at: float
    after_index: int = 0
    subscribed_at: float = -math.inf
    heard_at: float = -math.inf
    has_sources: bool = False
    context: NeighborContext = field(default_factory=NeighborContext)

    def is_dropped(self, now: float) -> bool:
        return now - self.accepted_at > DROP_TIMEOUT_S


class HaloSubscriber:
    def __init__(
        self,
        plan: ReplicaPlan,
        radio: Radio,
        scorer: ScoringQueue,
        journal: HaloJournal,
        pins: PinTracker,
        now: float,
    ) -> None:
        self._journal = journal
        self._pins = pins
        self._replica_count = plan.replica_count
        self._radio = radio
        self._scorer = scorer
        self._period_s = FOLLOWER_PERIOD_S
        self._neighbors = {
            region: _Neighbor(
                np.array(plan.layout.list_owned_slots(region), np.int64), plan.rank, now
            )
            for region in plan.layout.neighbors
        }
        for report in scorer.reports:  # Stored ones also expire if their region stays silent.
            if report.region in self._neighbors:
                self._neighbors[report.region].has_sources = bool(report.sources)

    def restart(self) -> None:
        """Request the neighbors' whole history again, for an engine that has lost it."""
        for neighbor in self._neighbors.values():
            neighbor.after_index, neighbor.subscribed_at = 0, -math.inf

    def list_dropped_regions(self, now: float) -> tuple[int, ...]:
        return tuple(sorted(r for r, item in self._neighbors.items() if item.is_dropped(now)))

    def receive(
        self, peer: int, payload: bytes, log_time: float, timeline: Timeline, now: float
    ) -> None:
        """Pass halo data to the scorer, and the neighbor's citations to the pin tracker."""
        region, rank = split_replica_address(peer)
        neighbor = self._neighbors.get(region)
        if neighbor is None:
            raise ProtocolError(f"region {region} is not a neighbor")
        halo = decode_message(HALO_DECODER, payload)
        readings = decode_block(halo.block)
        sources = None if halo.sources is None else decode_sources(halo.sources)
        shift_s = timeline.correction_s
        context = None if halo.context is None else decode_context(halo.context, shift_s)
        if rank == neighbor.rank:
            neighbor.heard_at = now
        else:
            self._send(peer, Subscription(0, 0), now)
        if halo.pins is not None:
            self._pins.apply_update(region, halo.pins, log_time, timeline)
        # Regions keep their own time. Readings of a region with another time would be misaligned.
        if not -MAX_FUTURE_S <= log_time - shift_s - halo.sent_s <= MAX_LAG_S:
            neighbor.accepted_at = -math.inf
            return
        if neighbor.is_dropped(now):
            neighbor.subscribed_at = -math.inf  # A new subscription repeats the incidents.
        neighbor.accepted_at = now
        readings, newest_s = (
            timeline.convert_to_log_readings(readings),
            int(log_time) + MAX_FUTURE_S,
        )
        self._journal.add_readings(map_slots(readings, neighbor.slots, newest_s))
        if sources is not None and halo.log_index >= neighbor.after_index:
            self._journal.add_report(region, shift_sources(sources, shift_s))
            neighbor.has_sources = bool(sources)
        if context is not None and halo.log_index >= neighbor.after_index:
            self._scorer.observe_context(region, context)
            neighbor.context = context
        neighbor.after_index = max(neighbor.after_index, halo.log_index)
        leader_rank = halo.leader_rank
        if self._period_s == 1 and rank == neighbor.rank and leader_rank not in (None, rank):
            self._subscribe(region, (leader_rank or 0) % self._replica_count, now)

    def poll(self, is_leader: bool, now: float) -> None:
        period_s = 1 if is_leader else FOLLOWER_PERIOD_S
        has_new_period, self._period_s = period_s != self._period_s, period_s
        for region, neighbor in self._neighbors.items():
            silent_s = now - max(neighbor.heard_at, neighbor.subscribed_at)
            if has_new_period or now - neighbor.subscribed_at > RENEWAL_INTERVAL_S:
                self._subscribe(region, neighbor.rank, now)
            elif silent_s > period_s + SILENCE_TIMEOUT_S:
                self._subscribe(region, (neighbor.rank + 1) % self._replica_count, now)
            # A neighbor that cannot commit cannot keep its incidents up to date either.
            if neighbor.has_sources and neighbor.is_dropped(now):
                self._journal.add_report(region, ())
                neighbor.has_sources = False
            if neighbor.context.relayed and neighbor.is_dropped(now):
                neighbor.context = msgspec.structs.replace(neighbor.context, relayed=())
                self._scorer.observe_context(region, neighbor.context)

    def _subscribe(self, region: int, rank: int, now: float) -> None:
        neighbor = self._neighbors[region]
        neighbor.rank, neighbor.subscribed_at = rank, now
        if neighbor.is_dropped(now):
            neighbor.after_index = 0  # After a log gap, the neighbor's indexes start lower.
        subscription = Subscription(
            self._period_s, neighbor.after_index, self._pins.get_cursor(region)
        )
        self._send(get_replica_address(region, rank), subscription, now)

    def _send(self, peer: int, subscription: Subscription, now: float) -> None:
        payload = messages.HALO_SUBSCRIBE + msgspec.msgpack.encode(subscription)
        self._radio.send(peer, payload, Priority.CONTROL, now, reliable=True)
