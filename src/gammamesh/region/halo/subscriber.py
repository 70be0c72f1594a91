"""Receives each adjacent region's broadcast, and requests what this replica has missed of it.

A lost state is always requested, and the sender's next broadcast has it. Pins, and the counts of a
longer silence, need a direct answer. They can wait, so only a replica that has caught up and has
air time requests them.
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
from gammamesh.protocol.codec.halo_messages import (
    HALO_HEADER,
    HaloLayout,
    HaloRequest,
    HaloUpdate,
    PinUpdate,
    decode_halo_message,
    decode_slots,
    encode_halo_message,
)
from gammamesh.protocol.codec.packed import NO_KEYS, TIME_MASK, Integers, PackedReadings, map_slots
from gammamesh.protocol.link.port import Priority, Radio
from gammamesh.region import messages
from gammamesh.region.clock.timeline import Timeline
from gammamesh.region.halo.journal import HaloJournal
from gammamesh.region.halo.publisher import HISTORY_ENTRY_COUNT
from gammamesh.region.halo.state import HaloState, decode_state
from gammamesh.region.halo.updates import NOTICE_HISTORY_S
from gammamesh.region.ingest.recent_codec import decode_recent
from gammamesh.region.log.pins import PinTracker
from gammamesh.region.scoring.queue import ScoringQueue

SILENCE_TIMEOUT_S = 12.0
"""Longer than a neighbor's failover. After it, the neighbor's replicas are asked in turn."""
DROP_TIMEOUT_S = 25.0
"""A halo counts as dropped once no message has been accepted for this long."""
REQUEST_INTERVAL_S, MAX_REQUEST_INTERVAL_S = 4.0, 24.0
"""The interval grows by the first value with each request that is not answered."""
MAX_BROADCAST_REQUEST_COUNT = 4
"""After this many, the state is requested directly. It may be too long for a lossy broadcast."""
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

    `missing_s` is set while the counts of those site seconds have to be requested. `update_s`
    orders the updates, because an answer can arrive after a later broadcast. `state` is in site
    time, and `context` is what the scorer has.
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
    state: HaloState = field(default_factory=HaloState)
    state_digest: bytes = b""
    context: NeighborContext | None = None
    update_s: int = 0
    has_sources: bool = False
    is_outdated: bool = True
    needs_layout: bool = True
    pins_complete_at: float = -math.inf
    """When the pins last reached the end of the neighbor's log, unless a gap has shown since."""
    request_at: float = -math.inf
    """No request is sent before this time."""
    pin_request_at: float = -math.inf
    requested_s: Interval | None = None
    request_count: int = 0

    def is_dropped(self, now: float) -> bool:
        return now - self.accepted_at > DROP_TIMEOUT_S


class HaloSubscriber:
    """The replica keeps `is_caught_up` current."""

    def __init__(
        self,
        plan: ReplicaPlan,
        radio: Radio,
        scorer: ScoringQueue,
        journal: HaloJournal,
        pins: PinTracker,
        now: float,
    ) -> None:
        self.is_caught_up = False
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
            neighbor.needs_layout = layout_digest != neighbor.layout_digest
            neighbor.is_outdated = state_digest != neighbor.state_digest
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
        update = decode_halo_message(HaloUpdate, self._radio.remove_tags(peer, payload or b"\0"))
        state = _decode_steps(update, neighbor, region)
        self._apply_pins(region, update, log_time, timeline, now)
        if update.layout is not None:
            self._apply_layout(neighbor, update.layout, log_time, timeline)
        if not _is_timely(update.sent_s, log_time, timeline):
            if now - neighbor.accepted_at > SILENCE_TIMEOUT_S:
                neighbor.accepted_at = -math.inf
            return
        if update.is_answer:
            self._finish_request(neighbor, update)
        is_dropped, neighbor.accepted_at = neighbor.is_dropped(now), now
        is_superseded = update.sent_s < neighbor.update_s and not (
            is_dropped or _is_future(neighbor.update_s, log_time, timeline)
        )
        if state is not None and not is_superseded:
            neighbor.state, neighbor.state_digest = state, update.state_digest
            neighbor.update_s, neighbor.is_outdated = update.sent_s, False
            neighbor.request_count *= neighbor.missing_s is not None
            self._pass_state(region, state.shift_times(timeline.correction_s))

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
                neighbor.state_digest, neighbor.has_sources = b"", False
            if neighbor.context and neighbor.context.relayed and neighbor.is_dropped(now):
                neighbor.context = msgspec.structs.replace(neighbor.context, relayed=())
                neighbor.state_digest = b""
                self._scorer.observe_context(region, neighbor.context)
            self._request_if_due(region, neighbor, now)

    def _find_neighbor(self, peer: int) -> tuple[int, _Neighbor]:
        region = split_replica_address(peer)[0]
        if region not in self._neighbors:
            raise ProtocolError(f"region {region} is not a neighbor")
        return region, self._neighbors[region]

    def _pass_state(self, region: int, state: HaloState) -> None:
        neighbor = self._neighbors[region]
        self._journal.add_report(region, state.sources)
        neighbor.has_sources = bool(state.sources)
        relayed = tuple(item for item in state.context.relayed if item[0] != self._region)
        context = msgspec.structs.replace(state.context, relayed=relayed)
        if context != neighbor.context:
            neighbor.context = context
            self._scorer.observe_context(region, context)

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
        encoded = dict(layout.slots).get(self._region)
        block_slots = () if encoded is None else decode_slots(encoded)
        if not neighbor.layout_digest:
            neighbor.request_at = -math.inf
        neighbor.layout_digest, neighbor.needs_layout = layout.digest, False
        neighbor.slots = np.full(max(block_slots, default=0) + 1, -1, np.int64)
        for block_slot, own_slot in zip(block_slots, neighbor.own_slots, strict=False):
            neighbor.slots[block_slot] = own_slot
        while neighbor.unmapped:
            digest, readings = neighbor.unmapped.popleft()
            if digest == layout.digest:
                self._add_readings(neighbor, digest, readings, log_time, timeline)

    def _apply_pins(
        self, region: int, update: HaloUpdate, log_time: float, timeline: Timeline, now: float
    ) -> None:
        neighbor, pins = self._neighbors[region], update.pins
        if update.notice is not None:
            after, sequence, cited = update.notice
            pins = PinUpdate(after, sequence, True, dict(cited).get(self._region, ()))
        if pins is None:
            return
        complete_s = min(log_time, update.sent_s + timeline.correction_s)
        self._pins.apply_update(region, pins, complete_s, timeline)
        has_all = self._pins.get_cursor(region) == (pins.after.epoch, pins.sequence)
        neighbor.pins_complete_at = now if has_all and pins.is_complete else -math.inf
        if not pins.is_complete:
            neighbor.pin_request_at = -math.inf

    def _finish_request(self, neighbor: _Neighbor, answer: HaloUpdate) -> None:
        """Requested counts follow the answer reliably, or else are requested again later."""
        if not answer.lacks_history:
            neighbor.request_count = 0
            if neighbor.requested_s is not None:
                neighbor.missing_s = neighbor.requested_s = None
        neighbor.sent_s, neighbor.is_outdated = max(neighbor.sent_s, answer.sent_s - 1), False

    def _request_if_due(self, region: int, neighbor: _Neighbor, now: float) -> None:
        if neighbor.missing_s and neighbor.missing_s[1] < neighbor.sent_s - HISTORY_ENTRY_COUNT:
            neighbor.missing_s = None
        is_outdated = neighbor.is_outdated or neighbor.needs_layout
        needs_pins = now >= max(
            neighbor.pin_request_at, neighbor.pins_complete_at + NOTICE_HISTORY_S
        )
        needs_answer = needs_pins or neighbor.missing_s is not None
        neighbor.request_count *= is_outdated or needs_answer
        if now < neighbor.request_at or not (is_outdated or needs_answer):
            return
        has_room = self.is_caught_up and not self._radio.is_saturated(now)
        if has_room and needs_answer:
            self._request_directly(region, neighbor, needs_pins, now)
        elif is_outdated:
            is_direct = neighbor.request_count >= MAX_BROADCAST_REQUEST_COUNT
            request = HaloRequest(neighbor.state_digest, neighbor.needs_layout, is_direct)
            self._send_request(get_replica_address(region, neighbor.rank), request, now)

    def _request_directly(
        self, region: int, neighbor: _Neighbor, needs_pins: bool, now: float
    ) -> None:
        """Spread the answers over the replicas, first over those that have a session.

        A replica other than the sender has another context, so it is asked for the state only while
        the sender is silent. That sender is then asked last.
        """
        sender, missing_s = get_replica_address(region, neighbor.rank), neighbor.missing_s
        is_silent = not neighbor.sent_s or (missing_s is not None and missing_s[1] == TIME_MASK)
        ranks = [(self._rank + step) % self._replica_count for step in range(self._replica_count)]
        peers = sorted(
            (get_replica_address(region, rank) for rank in ranks),
            key=lambda peer: (is_silent and peer == sender, not self._radio.has_session(peer)),
        )
        peer = (
            sender
            if neighbor.is_outdated and not is_silent
            else peers[neighbor.request_count % len(peers)]
        )
        request = HaloRequest(
            neighbor.state_digest if is_silent or neighbor.is_outdated else None,
            neighbor.needs_layout,
            True,
            self._pins.get_cursor(region) if needs_pins else None,
            neighbor.missing_s,
        )
        if needs_pins:
            neighbor.pin_request_at = now + PIN_INTERVAL_S
        self._send_request(peer, request, now)

    def _send_request(self, peer: int, request: HaloRequest, now: float) -> None:
        neighbor = self._find_neighbor(peer)[1]
        neighbor.request_count += 1
        interval_s = min(REQUEST_INTERVAL_S * neighbor.request_count, MAX_REQUEST_INTERVAL_S)
        neighbor.request_at = now + interval_s
        if request.is_direct:
            neighbor.requested_s = request.missing_s
        if not self._radio.get_backlog_bytes(peer, Priority.FRESH):
            payload = messages.HALO_REQUEST + encode_halo_message(request)
            self._radio.send(peer, payload, Priority.FRESH, now, delay_s=REQUEST_DELAY_S)


def _decode_steps(update: HaloUpdate, neighbor: _Neighbor, region: int) -> HaloState | None:
    """Return the state that `update` leads to, unless it has no step from the held one."""
    state = None
    for base_digest, data in update.steps:
        if base_digest is None or base_digest == neighbor.state_digest:
            state = HaloState() if base_digest is None else neighbor.state
        if state is not None:
            state = decode_state(data, state, region, update.sent_s)
    return state


def _is_future(sent_s: int, log_time: float, timeline: Timeline) -> bool:
    """An accepted `sent_s` is in the future only after a step back, and then orders nothing."""
    return sent_s > log_time - timeline.correction_s + MAX_FUTURE_S


def _is_timely(
    sent_s: int, log_time: float, timeline: Timeline, max_lag_s: int = MAX_LAG_S
) -> bool:
    return -MAX_FUTURE_S <= log_time - timeline.correction_s - sent_s <= max_lag_s
