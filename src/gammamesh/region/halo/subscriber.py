"""Receives each adjacent region's broadcast, and requests what this replica has missed of it.

Lost incidents, contexts and pins are always requested. Lost counts are requested only after a
longer silence, since single seconds of the halo hardly matter.
"""

import functools
import math
from collections import deque
from dataclasses import dataclass, field

import msgspec
import numpy as np

from gammamesh.model.address import get_replica_address, split_replica_address
from gammamesh.model.errors import ProtocolError
from gammamesh.model.intervals import Interval
from gammamesh.model.neighbor_context import NeighborContext
from gammamesh.model.plan import ReplicaPlan
from gammamesh.model.reading import MAX_FUTURE_S
from gammamesh.protocol.codec.decision_codec import decode_sources
from gammamesh.protocol.codec.halo_messages import (
    HALO_HEADER,
    UPDATE_DECODER,
    HaloLayout,
    HaloRequest,
    HaloUpdate,
    PinCursor,
    PinUpdate,
    compute_digest,
)
from gammamesh.protocol.codec.msgpack import decode_message
from gammamesh.protocol.codec.packed import NO_KEYS, TIME_MASK, Integers, PackedReadings, map_slots
from gammamesh.protocol.link.port import Priority, Radio
from gammamesh.region import messages
from gammamesh.region.clock.timeline import Timeline, shift_sources
from gammamesh.region.halo.context import EMPTY_CONTEXT, decode_context
from gammamesh.region.halo.journal import HaloJournal
from gammamesh.region.halo.publisher import HISTORY_ENTRY_COUNT
from gammamesh.region.ingest.recent_codec import decode_recent
from gammamesh.region.log.pins import PinTracker
from gammamesh.region.scoring.queue import ScoringQueue

SILENCE_TIMEOUT_S = 12.0
"""Longer than a neighbor's failover. After it, the neighbor's replicas are asked in turn."""
DROP_TIMEOUT_S = 25.0
"""A halo counts as dropped once no message has been accepted for this long."""
REQUEST_INTERVAL_S, MAX_REQUEST_INTERVAL_S = 3.5, 10.0
"""The interval grows by the first value with each request that is not answered."""
START_DELAY_S, LAYOUT_DELAY_S = 45.0, 9.0
"""The first request waits this long for the sender's session, and then for its whole state."""
PIN_INTERVAL_S = 40.0
"""Pins only hold back expiry, so a request for nothing else is rare, unless it continues one."""
REQUEST_DELAY_S = 1.0
"""A request waits this long for a frame that leaves anyway."""

MAX_LAG_S, MAX_HISTORY_LAG_S = 30, 600
"""A message that looks older is from a region with an earlier time, not merely delayed.

Requested counts wait for idle air time, and so may be much older.
"""

_decode_broadcast = functools.lru_cache(64)(decode_recent)
"""Several replicas of a process hear each broadcast. None of them modifies the result."""


@dataclass(slots=True)
class _Neighbor:
    """`rank` is the sender's. `slots` maps the slots of its blocks to this region's, or -1.

    `missing_s` is set while the counts of those site seconds have to be requested. `update_key`
    orders the updates, because an answer can arrive after a later broadcast.
    """

    own_slots: list[int]
    rank: int
    accepted_at: float
    layout_digest: bytes = b""
    slots: Integers = field(default_factory=lambda: NO_KEYS)
    unmapped: deque[tuple[bytes, PackedReadings]] = field(
        default_factory=lambda: deque(maxlen=HISTORY_ENTRY_COUNT)
    )
    sent_s: int = 0
    missing_s: Interval | None = None
    decision: PinCursor | None = None
    context: NeighborContext = field(default_factory=NeighborContext)
    context_digest: bytes = compute_digest(EMPTY_CONTEXT)
    update_key: tuple[int, PinCursor] = (0, PinCursor())
    has_sources: bool = False
    is_outdated: bool = True
    are_pins_outdated: bool = True
    request_at: float = -math.inf
    """No request is sent before this time."""
    pin_request_at: float = -math.inf
    requested_s: Interval | None = None
    request_count: int = 0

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
        self._region = plan.layout.region
        self._rank, self._replica_count = plan.rank, plan.replica_count
        self._radio = radio
        self._scorer = scorer
        self._neighbors = {
            region: _Neighbor(
                plan.layout.list_owned_slots(region),
                plan.rank,
                now,
                request_at=now + START_DELAY_S,
                pin_request_at=now + PIN_INTERVAL_S,
            )
            for region in plan.layout.neighbors
        }
        for report in scorer.reports:  # Stored ones also expire if their region stays silent.
            if report.region in self._neighbors:
                self._neighbors[report.region].has_sources = bool(report.sources)

    def request_history(self) -> None:
        """Request the neighbors' whole history, for an engine that has lost them."""
        for neighbor in self._neighbors.values():
            neighbor.missing_s, neighbor.requested_s = (0, TIME_MASK), None

    def list_dropped_regions(self, now: float) -> tuple[int, ...]:
        return tuple(sorted(r for r, item in self._neighbors.items() if item.is_dropped(now)))

    def receive_counts(
        self, peer: int, payload: bytes, log_time: float, timeline: Timeline, now: float
    ) -> None:
        region, neighbor = self._find_neighbor(peer)
        sent_s, readings, _ = _decode_broadcast(payload[HALO_HEADER.size :])
        layout_digest, state_digest = HALO_HEADER.unpack_from(payload)
        # Regions keep their own time. Readings of a region with another time would be misaligned.
        if not _is_timely(sent_s, log_time, timeline):
            neighbor.accepted_at = -math.inf
            return
        if not neighbor.sent_s:
            neighbor.request_at = now + LAYOUT_DELAY_S
        if neighbor.missing_s is not None and neighbor.missing_s[1] == TIME_MASK:
            neighbor.missing_s = neighbor.missing_s[0], sent_s
        elif neighbor.sent_s and sent_s - neighbor.sent_s > SILENCE_TIMEOUT_S:
            neighbor.missing_s = (neighbor.missing_s or [neighbor.sent_s])[0], sent_s
        is_newest = sent_s >= neighbor.sent_s or _is_future(neighbor.sent_s, log_time, timeline)
        if is_newest or neighbor.is_dropped(now):
            neighbor.rank, neighbor.sent_s = split_replica_address(peer)[1], sent_s
            own_digest = compute_digest((neighbor.decision, neighbor.context_digest))
            digests = neighbor.layout_digest, own_digest
            neighbor.is_outdated = (layout_digest, state_digest) != digests
            neighbor.are_pins_outdated = self._pins.get_cursor(region) != neighbor.decision
        neighbor.accepted_at = now
        self._add_readings(neighbor, layout_digest, readings, log_time, timeline)
        self._request_if_due(region, neighbor, now)

    def receive_history(
        self, peer: int, payload: bytes, log_time: float, timeline: Timeline
    ) -> None:
        neighbor = self._find_neighbor(peer)[1]
        sent_s, readings, _ = decode_recent(payload[HALO_HEADER.size :])
        is_dropped = neighbor.accepted_at == -math.inf
        if not is_dropped and _is_timely(sent_s, log_time, timeline, MAX_HISTORY_LAG_S):
            layout_digest = HALO_HEADER.unpack_from(payload)[0]
            self._add_readings(neighbor, layout_digest, readings, log_time, timeline)

    def receive_update(
        self, peer: int, payload: bytes, log_time: float, timeline: Timeline, now: float
    ) -> None:
        """Pass incidents and context to the scorer, and citations to the pin tracker."""
        region, neighbor = self._find_neighbor(peer)
        update = decode_message(UPDATE_DECODER, self._radio.remove_tags(peer, payload or b"\0"))
        shift_s = timeline.correction_s
        sources = None if update.sources is None else decode_sources(update.sources)
        context = None if update.context is None else decode_context(update.context, shift_s)
        self._apply_pins(region, update, log_time, timeline)
        if update.layout is not None:
            self._apply_layout(neighbor, update.layout, log_time, timeline)
        if not _is_timely(update.sent_s, log_time, timeline):
            if now - neighbor.accepted_at > SILENCE_TIMEOUT_S:
                neighbor.accepted_at = -math.inf
            return
        if update.pins is not None:
            self._finish_request(neighbor, update.sent_s, update.pins.is_complete)
        is_dropped, neighbor.accepted_at = neighbor.is_dropped(now), now
        is_superseded = (update.sent_s, update.decision) < neighbor.update_key
        if is_superseded and not (
            is_dropped or _is_future(neighbor.update_key[0], log_time, timeline)
        ):
            return
        neighbor.update_key = update.sent_s, update.decision
        if sources is not None:
            self._journal.add_report(region, shift_sources(sources, shift_s))
            neighbor.decision, neighbor.has_sources = update.decision, bool(sources)
            neighbor.is_outdated = False  # The next counts tell whether anything else is.
        if context is not None:
            relayed = tuple(item for item in context.relayed if item[0] != self._region)
            neighbor.context = msgspec.structs.replace(context, relayed=relayed)
            neighbor.context_digest = compute_digest(update.context)
            self._scorer.observe_context(region, neighbor.context)

    def poll(self, now: float) -> None:
        for region, neighbor in self._neighbors.items():
            if (
                now - neighbor.accepted_at > SILENCE_TIMEOUT_S
                and neighbor.missing_s is None
                and neighbor.sent_s
            ):
                neighbor.missing_s = neighbor.sent_s, TIME_MASK
            # A neighbor that cannot commit cannot keep its incidents up to date either.
            if neighbor.has_sources and neighbor.is_dropped(now):
                self._journal.add_report(region, ())
                neighbor.decision, neighbor.has_sources = None, False
            if neighbor.context.relayed and neighbor.is_dropped(now):
                neighbor.context = msgspec.structs.replace(neighbor.context, relayed=())
                neighbor.context_digest = b""
                self._scorer.observe_context(region, neighbor.context)
            self._request_if_due(region, neighbor, now)

    def _find_neighbor(self, peer: int) -> tuple[int, _Neighbor]:
        region = split_replica_address(peer)[0]
        if region not in self._neighbors:
            raise ProtocolError(f"region {region} is not a neighbor")
        return region, self._neighbors[region]

    def _add_readings(
        self,
        neighbor: _Neighbor,
        layout_digest: bytes,
        readings: PackedReadings,
        log_time: float,
        timeline: Timeline,
    ) -> None:
        if layout_digest != neighbor.layout_digest:
            neighbor.unmapped.append((layout_digest, readings))
            return
        readings, newest_s = (
            timeline.convert_to_log_readings(readings),
            int(log_time) + MAX_FUTURE_S,
        )
        self._journal.add_readings(map_slots(readings, neighbor.slots, newest_s))

    def _apply_layout(
        self, neighbor: _Neighbor, layout: HaloLayout, log_time: float, timeline: Timeline
    ) -> None:
        """While a revision is rolled out, one of the two plans can list further detectors."""
        if not neighbor.layout_digest:
            neighbor.request_at = -math.inf
        neighbor.layout_digest = layout.digest
        block_slots = layout.slots.get(self._region, [])
        neighbor.slots = np.full(max(block_slots, default=0) + 1, -1, np.int64)
        for block_slot, own_slot in zip(block_slots, neighbor.own_slots, strict=False):
            neighbor.slots[block_slot] = own_slot
        while neighbor.unmapped:
            digest, readings = neighbor.unmapped.popleft()
            if digest == layout.digest:
                self._add_readings(neighbor, digest, readings, log_time, timeline)

    def _apply_pins(
        self, region: int, update: HaloUpdate, log_time: float, timeline: Timeline
    ) -> None:
        pins = update.pins
        if update.cited is not None:
            (after_sequence, cited), (epoch, sequence) = update.cited, update.decision
            after = PinCursor(epoch, after_sequence)
            pins = PinUpdate(after, sequence, True, cited.get(self._region, []))
        if pins is not None:
            complete_s = min(log_time, update.sent_s + timeline.correction_s)
            self._pins.apply_update(region, pins, complete_s, timeline)

    def _finish_request(self, neighbor: _Neighbor, sent_s: int, are_pins_complete: bool) -> None:
        """Any requested counts follow the answer reliably."""
        if neighbor.requested_s is not None:
            neighbor.missing_s = neighbor.requested_s = None
        neighbor.sent_s = max(neighbor.sent_s, sent_s - 1)
        neighbor.request_count, neighbor.is_outdated = 0, False
        neighbor.are_pins_outdated = not are_pins_complete
        if not are_pins_complete:
            neighbor.pin_request_at = -math.inf

    def _request_if_due(self, region: int, neighbor: _Neighbor, now: float) -> None:
        needs_pins = neighbor.are_pins_outdated and now >= neighbor.pin_request_at
        is_needed = neighbor.is_outdated or neighbor.missing_s is not None or needs_pins
        neighbor.request_count *= is_needed
        if not is_needed or now < neighbor.request_at:
            return
        if not neighbor.is_outdated and self._radio.is_saturated(now):
            return
        # Only the sender has the context that its counts name. Long answers are spread over all.
        is_long = neighbor.missing_s is not None
        rank = (self._rank if is_long else neighbor.rank) + neighbor.request_count // 2
        peer = get_replica_address(region, rank % self._replica_count)
        neighbor.request_count += 1
        interval_s = min(REQUEST_INTERVAL_S * neighbor.request_count, MAX_REQUEST_INTERVAL_S)
        neighbor.request_at, neighbor.pin_request_at = now + interval_s, now + PIN_INTERVAL_S
        neighbor.requested_s = neighbor.missing_s
        if not self._radio.get_backlog_bytes(peer, Priority.FRESH):
            request = HaloRequest(
                neighbor.layout_digest,
                neighbor.context_digest,
                neighbor.decision,
                self._pins.get_cursor(region),
                neighbor.missing_s,
            )
            payload = messages.HALO_REQUEST + msgspec.msgpack.encode(request)
            self._radio.send(peer, payload, Priority.FRESH, now, delay_s=REQUEST_DELAY_S)


def _is_future(sent_s: int, log_time: float, timeline: Timeline) -> bool:
    """An accepted `sent_s` is in the future only after a step back, and then orders nothing."""
    return sent_s > log_time - timeline.correction_s + MAX_FUTURE_S


def _is_timely(
    sent_s: int, log_time: float, timeline: Timeline, max_lag_s: int = MAX_LAG_S
) -> bool:
    return -MAX_FUTURE_S <= log_time - timeline.correction_s - sent_s <= max_lag_s
