"""Sends committed readings of border detectors, and open incidents, to adjacent regions.

One replica of the region is the *sender*. It transmits each second's counts once, for all replicas
of all neighbors, and does not repeat a lost frame. It also broadcasts each change of its
`HaloState`. The counts carry a digest of that, so a replica that has missed a change requests it.
Every replica answers direct requests, in idle air time.

Each region has its own log time, so the messages are in site time.
"""

import math
from collections import deque
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gammamesh.model.address import get_replica_address, split_replica_address
from gammamesh.model.decision import Decision
from gammamesh.model.errors import ProtocolError
from gammamesh.model.intervals import Interval
from gammamesh.model.neighbor_context import NeighborContext
from gammamesh.model.plan import ReplicaPlan
from gammamesh.model.site import RegionLayout
from gammamesh.protocol.codec.halo_messages import (
    HALO_HEADER,
    HaloLayout,
    HaloRequest,
    HaloUpdate,
    compute_digest,
    encode_halo_message,
    encode_slots,
)
from gammamesh.protocol.codec.packed import (
    NO_READINGS,
    TIME_BITS,
    TIME_MASK,
    PackedReadings,
    drop_duplicates,
    join_readings,
    map_slots,
)
from gammamesh.protocol.link.port import MAX_UNRELIABLE_BYTES, Priority, Radio
from gammamesh.region import messages
from gammamesh.region.clock.timeline import shift_sources
from gammamesh.region.halo.state import HaloState
from gammamesh.region.halo.updates import PinNotices, UpdateScheduler, build_whole_step
from gammamesh.region.ingest.recent_codec import RecentBlock, encode_recent
from gammamesh.region.log.pins import build_pin_update
from gammamesh.region.log.state import AppliedState
from gammamesh.region.log.store import RegionStore
from gammamesh.region.scoring.queue import ScoringQueue

HISTORY_ENTRY_COUNT = 64
HISTORY_MARGIN_S = 2.0
"""Replicas apply an entry at slightly different times."""
TAKEOVER_HISTORY_S = 8.0
"""A new sender repeats the counts of this long, which the previous one may not have sent."""
TAKEOVER_SESSION_TIMEOUT_S = 15.0
"""It first waits this long for its sessions, and then also repeats what it has sent before them."""
MEMBERSHIP_DELAY_S = 2.5
"""Broadcasts reach a peer about this long after its session has started."""
ACK_LEAD_S = 0.1
"""The counts leave this long after their entry is applied, so that a follower's ack goes first."""
MAX_IDLE_S = 5.0
"""A replica that has applied nothing for this long answers no request: its state may be old."""
MAX_BACKLOG_BYTES = 100
MAX_ANSWER_BACKLOG_BYTES, MAX_HISTORY_BACKLOG_BYTES = 200, 600
"""Many neighbors can send direct requests at once, and those beyond these backlogs do without."""
MAX_FRESH_SECOND_COUNT = 2.5
"""Of the readings that wait, this many seconds' worth are urgent. The rest take idle air time."""
LOADED_FRACTION, LOADED_DURATION_S, BATCH_INTERVAL_S = 0.75, 60.0, 1.5
"""For this long after the radio was this full, two seconds share one message and its tags."""
RECENT_S, INNER_SPACING_COUNT = 8, 1.5
"""Of the recent readings, those of the detectors this near to a neighbor's are sent first."""
MAX_MESSAGE_READING_COUNT, MAX_MESSAGE_BYTES = 250, 200
"""A longer broadcast would take two frames, and be lost twice as often."""
MAX_UNSENT_READING_COUNT = 20_000
SESSION_DELAY_S, SESSION_INTERVAL_S = 75.0, 6.0
"""A replica opens its sessions with the neighbors this late and slowly, before it has to send."""


class _AppliedEntry(NamedTuple):
    """`readings` are the exported ones, in log time. Their slots are those of the `HaloLayout`."""

    applied_at: float
    readings: PackedReadings


class HaloPublisher:
    """A neighbor that is more than `HISTORY_ENTRY_COUNT` entries behind misses the older ones."""

    def __init__(
        self,
        plan: ReplicaPlan,
        radio: Radio,
        scorer: ScoringQueue,
        store: RegionStore,
        state: AppliedState,
        now: float,
    ) -> None:
        self._region = plan.layout.region
        self._store = store
        self._scorer = scorer
        self._state = state
        self._radio = radio
        self._halo_slots = {
            region: frozenset(plan.layout.list_owned_slots(region)) for region in plan.halo_exports
        }
        self._peers = [
            address
            for region in plan.halo_exports
            for rank in range(plan.replica_count)
            if (address := get_replica_address(region, rank)) in plan.link_keys
        ]
        exported = sorted({slot for slots in plan.halo_exports.values() for slot in slots})
        self._exported_count = len(exported)
        self._positions = np.full(len(plan.layout.detectors), -1, np.int64)
        self._positions[exported] = np.arange(len(exported))
        self._layout_digest = compute_digest(sorted(plan.halo_exports.items()))
        self._block_slots = {
            region: self._positions[list(slots)].tolist()
            for region, slots in plan.halo_exports.items()
        }
        self._encoded_slots = {key: encode_slots(slots) for key, slots in self._block_slots.items()}
        self._is_inner = _find_inner_slots(plan.layout, exported)
        self._history: deque[_AppliedEntry] = deque(maxlen=HISTORY_ENTRY_COUNT)
        self._unsent = NO_READINGS
        self._updates = UpdateScheduler(
            self._region,
            HaloLayout(self._layout_digest, tuple(self._encoded_slots.items())),
            PinNotices(self._halo_slots, state.last_decision, now),
        )
        self._context = NeighborContext()
        self._exact_state = self._rounded_state = HaloState()
        self._is_sender = False
        self._took_over_at, self._last_session_at = math.inf, -math.inf
        self._loaded_at = self._counts_sent_at = -math.inf
        self.deadline = math.inf
        self._session_at = now + SESSION_DELAY_S
        self._session_index = 0

    @property
    def has_peers(self) -> bool:
        return bool(self._peers)

    def handle_session(self, now: float) -> None:
        """The neighbor may have restarted, so the sender repeats its whole state soon."""
        self._last_session_at = now
        self._updates.request_all(now + MEMBERSHIP_DELAY_S)

    def record_readings(self, readings: PackedReadings, now: float) -> None:
        if self._peers:
            exported = map_slots(readings, self._positions, TIME_MASK)
            self._history.append(_AppliedEntry(now, exported))
            self.deadline = min(self.deadline, now + ACK_LEAD_S)
            if self._is_sender:
                self._unsent = join_readings([self._unsent, exported])[
                    :, -MAX_UNSENT_READING_COUNT:
                ]

    def record_decision(self, decision: Decision, now: float) -> None:
        if self._peers:
            self._updates.notices.record_decision(decision, now)
            self.deadline = min(self.deadline, now + ACK_LEAD_S)

    def discard_history(self) -> None:
        """Call when a snapshot replaces the log, whose entries may have been lost."""
        self._history.clear()
        self._unsent = NO_READINGS
        self._updates.notices.restart(self._state.last_decision)

    def publish(self, is_sender: bool, log_time: float | None, now: float) -> None:
        """Call at `deadline`. Transmit what has been applied, if this replica `is_sender`."""
        self.deadline = math.inf
        self._open_next_session(now)
        is_sender &= log_time is not None
        if is_sender and not self._is_sender:
            self._unsent, self._took_over_at = NO_READINGS, now
            self._updates.request_all(now)
        self._is_sender = is_sender
        if log_time is not None and is_sender:
            self._repeat_takeover_history(now)
            self._broadcast_entries(self._get_site_s(log_time), now)

    def answer_request(self, peer: int, request: HaloRequest, log_time: float, now: float) -> None:
        radio, region = self._radio, split_replica_address(peer)[0]
        if region not in self._block_slots:
            raise ProtocolError(f"region {region} is not a neighbor")
        if not request.is_direct:
            if self._is_sender:
                self._updates.receive_request(request, now)
            return
        is_current = bool(self._history) and now - self._history[-1].applied_at < MAX_IDLE_S
        urgent_bytes, answer_bytes, all_bytes = (
            radio.get_transmitter_backlog_bytes(peer, priority)
            for priority in (Priority.FRESH, Priority.BACKFILL, Priority.REPAIR)
        )
        if not is_current or answer_bytes - urgent_bytes > MAX_ANSWER_BACKLOG_BYTES:
            return
        update = self._build_answer(region, request, self._get_site_s(log_time))
        has_room = all_bytes <= MAX_HISTORY_BACKLOG_BYTES and not radio.is_saturated(now)
        update.lacks_history = request.missing_s is not None and not has_room
        radio.send(peer, self._encode_update([peer], update), Priority.BACKFILL, now, reliable=True)
        if request.missing_s is not None and has_room:
            self._send_history(peer, request.missing_s, update.sent_s, now)

    def _build_answer(self, region: int, request: HaloRequest, site_s: int) -> HaloUpdate:
        """The sender answers with the state that its counts name."""
        update = HaloUpdate(site_s, is_answer=True)
        if request.state_digest is not None:
            state = self._updates.state if self._is_sender else self._read_state()
            if (digest := compute_digest(state)) != request.state_digest:
                update.steps = (build_whole_step(state, self._region, site_s),)
                update.state_digest = digest
        if request.needs_layout:
            slots = ((region, self._encoded_slots[region]),)
            update.layout = HaloLayout(self._layout_digest, slots)
        if request.pinned is not None:
            last, halo_slots = self._state.last_decision, self._halo_slots[region]
            update.pins = build_pin_update(self._store, last, request.pinned, halo_slots)
        return update

    def _repeat_takeover_history(self, now: float) -> None:
        if self._took_over_at == math.inf:
            return
        last_at = max(self._took_over_at, self._last_session_at + MEMBERSHIP_DELAY_S)
        is_connected = now >= last_at and all(map(self._radio.has_session, self._peers))
        if is_connected or now > self._took_over_at + TAKEOVER_SESSION_TIMEOUT_S:
            history = self._join_history(self._took_over_at - TAKEOVER_HISTORY_S, last_at)
            self._unsent, self._took_over_at = join_readings([history, self._unsent]), math.inf

    def _send_history(self, peer: int, span_s: Interval, site_s: int, now: float) -> None:
        first_at, last_at = (now - site_s + time_s for time_s in span_s)
        readings = self._join_history(first_at - HISTORY_MARGIN_S, last_at + HISTORY_MARGIN_S)
        slots = self._block_slots[split_replica_address(peer)[0]]
        readings = readings[:, np.isin(readings[0] >> TIME_BITS, slots)]
        for start in range(0, readings.shape[1], MAX_MESSAGE_READING_COUNT):
            counts = self._encode_counts(
                site_s, readings[:, start : start + MAX_MESSAGE_READING_COUNT]
            )
            self._radio.send(
                peer, messages.HALO_HISTORY + counts, Priority.REPAIR, now, reliable=True
            )

    def _broadcast_update(self, site_s: int, now: float) -> None:
        peers = list(filter(self._radio.has_session, self._peers))
        if peers and (update := self._updates.take_update(self._read_state(), site_s, now)):
            payload = self._encode_update(peers, update)
            self._updates.charge_bytes(len(payload), now)
            # A receiver's direct request gets a state that is too long for a broadcast.
            if len(payload) <= MAX_UNRELIABLE_BYTES:
                self._radio.multicast(peers, payload, Priority.FRESH, now)

    def _encode_update(self, peers: list[int], update: HaloUpdate) -> bytes:
        """The tags keep one neighbor from forging it for another."""
        return messages.HALO_UPDATE + self._radio.append_tags(peers, encode_halo_message(update))

    def _broadcast_entries(self, site_s: int, now: float) -> None:
        """Send any update and the newest readings at once, and others if the radio is idle."""
        radio, peer = self._radio, self._peers[0]
        fresh_backlog_bytes = radio.get_transmitter_backlog_bytes(peer, Priority.FRESH)
        has_backlog = radio.get_transmitter_backlog_bytes(peer, Priority.BACKFILL) > 0
        self._broadcast_update(site_s, now)
        if radio.get_busiest_link_bytes_per_s(now) > LOADED_FRACTION * radio.bytes_per_s:
            self._loaded_at = now
        is_loaded = now < self._loaded_at + LOADED_DURATION_S
        if is_loaded and now < self._counts_sent_at + BATCH_INTERVAL_S:
            return
        fresh_count = int(MAX_FRESH_SECOND_COUNT * self._exported_count)
        fresh_count = min(fresh_count, MAX_MESSAGE_READING_COUNT)
        if self._unsent.shape[1] > fresh_count:
            times_s = self._unsent[0] & TIME_MASK
            is_first = self._is_inner[self._unsent[0] >> TIME_BITS]
            is_first &= times_s > times_s.max() - RECENT_S
            self._unsent = self._unsent[:, np.lexsort((times_s, is_first))]
        if fresh_backlog_bytes <= MAX_BACKLOG_BYTES:
            self._counts_sent_at = now
            self._broadcast_newest(site_s, fresh_count, Priority.FRESH, now)
        if self._unsent.size and not (has_backlog or radio.is_saturated(now)):
            self._broadcast_newest(site_s, MAX_MESSAGE_READING_COUNT // 2, Priority.BACKFILL, now)

    def _broadcast_newest(self, site_s: int, count: int, priority: Priority, now: float) -> None:
        count = min(count, self._unsent.shape[1])
        while (
            len(counts := self._encode_counts(site_s, self._get_newest(count))) > MAX_MESSAGE_BYTES
        ):
            count = count * MAX_MESSAGE_BYTES // len(counts)
        self._unsent = self._unsent[:, : self._unsent.shape[1] - count]
        payload = messages.HALO_COUNTS + counts
        self._radio.multicast(self._peers, payload, priority, now)

    def _get_newest(self, count: int) -> PackedReadings:
        return self._unsent[:, self._unsent.shape[1] - count :]

    def _open_next_session(self, now: float) -> None:
        if now >= self._session_at and (
            peers := [peer for peer in self._peers if not self._radio.has_session(peer)]
        ):
            self._session_at, self._session_index = (
                now + SESSION_INTERVAL_S,
                self._session_index + 1,
            )
            self._radio.open_session(peers[self._session_index % len(peers)], now)

    def _read_state(self) -> HaloState:
        """Return the state in site time. While the engine is rebuilt, keep its last context."""
        decision, context = self._state.last_decision, self._scorer.build_context()
        self._context = self._context if context is None else context
        sources = shift_sources(decision.sources, decision.time_correction_s) if decision else ()
        correction_s = self._state.ledger.timeline.correction_s
        state = HaloState(sources, self._context).shift_times(-correction_s)
        if state != self._exact_state:
            self._exact_state, self._rounded_state = state, state.round_sources()
        return self._rounded_state

    def _get_site_s(self, log_time: float) -> int:
        return max(int(log_time) - self._state.ledger.timeline.correction_s, 0)

    def _join_history(self, first_at: float, last_at: float) -> PackedReadings:
        return join_readings(
            [item.readings for item in self._history if first_at <= item.applied_at <= last_at]
        )

    def _encode_counts(self, site_s: int, readings: PackedReadings) -> bytes:
        readings = self._state.ledger.timeline.convert_to_site_readings(readings[:, ::-1].copy())
        header = HALO_HEADER.pack(self._layout_digest, self._updates.state_digest)
        # After a correction, two readings can have one site second. The newer counts.
        block = encode_recent(RecentBlock(site_s, drop_duplicates(readings)))
        return header + block


def _find_inner_slots(layout: RegionLayout, slots: list[int]) -> NDArray[np.bool_]:
    """Return which of `slots` are in the first row at a border."""
    foreign = [(item.x_m, item.y_m) for item in layout.detectors if item.region != layout.region]
    points = [(layout.detectors[slot].x_m, layout.detectors[slot].y_m) for slot in slots]
    max_distance_m = INNER_SPACING_COUNT * layout.spacing_m
    return np.array([any(math.dist(a, b) < max_distance_m for b in foreign) for a in points], bool)
