"""Sends committed readings of border detectors, and open incidents, to adjacent regions.

One replica of the region is the *sender*. It transmits each second's counts once, for all replicas
of all neighbors, and does not repeat a lost frame. It transmits each change of the incidents and
the context once too. The counts carry a digest of those, so a replica that has missed a change
requests it. Every replica answers requests.

Each region has its own log time, so the messages are in site time.
"""

import math
from collections import deque
from typing import NamedTuple

import msgspec
import numpy as np

from gammamesh.model.address import get_replica_address, split_replica_address
from gammamesh.model.decision import Decision
from gammamesh.model.errors import ProtocolError
from gammamesh.model.intervals import Interval
from gammamesh.model.neighbor_context import NeighborContext
from gammamesh.model.plan import ReplicaPlan
from gammamesh.protocol.codec.decision_codec import encode_sources
from gammamesh.protocol.codec.halo_messages import (
    HALO_HEADER,
    HaloLayout,
    HaloRequest,
    HaloUpdate,
    compute_digest,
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
from gammamesh.region.clock.timeline import correct_decision
from gammamesh.region.halo.context import EMPTY_CONTEXT, encode_context
from gammamesh.region.ingest.recent_codec import RecentBlock, encode_recent
from gammamesh.region.log.pins import build_pin_update, get_cursor, list_pinned_intervals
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
MAX_HISTORY_BACKLOG_BYTES = 600
"""Many neighbors can request counts at once, and those beyond this backlog do without."""
MAX_FRESH_SECOND_COUNT = 2
"""Of the readings that wait, this many seconds' worth are urgent. The rest take idle air time."""
MAX_MESSAGE_READING_COUNT = 250
MAX_UNSENT_READING_COUNT = 20_000
PIN_NOTICE_INTERVAL_S = 120.0
"""The neighbors learn this often that no decision cites their readings, which then can expire."""
STATE_INTERVAL_S = 7.0
"""The whole state is broadcast at most this often, while the neighbors' sessions start."""
CONTEXT_BYTES_PER_S = 25
"""A context that keeps changing takes at most this much of the radio."""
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
        self._history: deque[_AppliedEntry] = deque(maxlen=HISTORY_ENTRY_COUNT)
        self._unsent = NO_READINGS
        self._unsent_decisions: list[Decision] = []
        self._sent_decision = get_cursor(state.last_decision)
        self._context, self._encoded_context = NeighborContext(), EMPTY_CONTEXT
        self._context_digest = self._sent_context_digest = compute_digest(EMPTY_CONTEXT)
        self._is_sender = False
        self._took_over_at, self._last_session_at = math.inf, -math.inf
        self.deadline = self._state_due_at = math.inf
        self._state_allowed_at = self._pins_due_at = now
        self._context_allowed_at, self._session_at = now, now + SESSION_DELAY_S
        self._session_index = 0

    @property
    def has_peers(self) -> bool:
        return bool(self._peers)

    def handle_session(self, now: float) -> None:
        """The neighbor may have restarted, so the sender repeats its whole state soon."""
        self._last_session_at = now
        self._state_due_at = min(
            self._state_due_at, max(now + MEMBERSHIP_DELAY_S, self._state_allowed_at)
        )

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
            self._unsent_decisions.append(decision)
            self.deadline = min(self.deadline, now + ACK_LEAD_S)

    def discard_history(self) -> None:
        """Call when a snapshot replaces the log, whose entries may have been lost."""
        self._history.clear()
        self._unsent, self._unsent_decisions = NO_READINGS, []

    def publish(self, is_sender: bool, log_time: float | None, now: float) -> None:
        """Call at `deadline`. Transmit what has been applied, if this replica `is_sender`."""
        self.deadline = math.inf
        self._open_next_session(now)
        is_sender &= log_time is not None
        if is_sender and not self._is_sender:
            self._unsent, self._took_over_at = NO_READINGS, now
        self._is_sender = is_sender
        if is_sender:
            self._repeat_takeover_history(now)
        if not is_sender:
            self._state_due_at = math.inf
        if log_time is not None and is_sender:
            self._broadcast_entries(self._get_site_s(log_time), now)
        self._sent_decision, self._unsent_decisions = get_cursor(self._state.last_decision), []

    def answer_request(self, peer: int, request: HaloRequest, log_time: float, now: float) -> None:
        region, last = split_replica_address(peer)[0], self._state.last_decision
        if region not in self._block_slots:
            raise ProtocolError(f"region {region} is not a neighbor")
        is_current = bool(self._history) and now - self._history[-1].applied_at < MAX_IDLE_S
        if not is_current or self._radio.get_backlog_bytes(peer, Priority.BACKFILL):
            return
        has_backlog = self._radio.get_transmitter_backlog_bytes(peer) > MAX_HISTORY_BACKLOG_BYTES
        if not self._is_sender:
            self._read_context()
        update = HaloUpdate(self._get_site_s(log_time), get_cursor(last))
        if request.decision != update.decision:
            update.sources = self._encode_sources()
        if request.context_digest != self._context_digest:
            update.context = self._encoded_context
        if request.layout_digest != self._layout_digest:
            update.layout = HaloLayout(self._layout_digest, {region: self._block_slots[region]})
        update.pins = build_pin_update(self._store, last, request.pinned, self._halo_slots[region])
        payload = self._encode_update([peer], update)
        self._radio.send(peer, payload, Priority.BACKFILL, now, reliable=True)
        if request.missing_s is not None and not (has_backlog or self._radio.is_saturated(now)):
            self._send_history(peer, request.missing_s, update.sent_s, now)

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
        update = HaloUpdate(site_s, get_cursor(self._state.last_decision))
        if is_whole := now >= self._state_due_at:
            self._state_due_at, self._state_allowed_at = math.inf, now + STATE_INTERVAL_S
            update.layout = HaloLayout(self._layout_digest, self._block_slots)
        if is_whole or update.decision != self._sent_decision:
            update.sources = self._encode_sources()
        has_pins = is_whole or self._unsent_decisions or now >= self._pins_due_at
        if has_pins and self._sent_decision.epoch == update.decision.epoch:
            self._pins_due_at = now + PIN_NOTICE_INTERVAL_S
            cited = {
                region: intervals
                for region, slots in self._halo_slots.items()
                if (intervals := list_pinned_intervals(self._unsent_decisions, slots))
            }
            update.cited = self._sent_decision.sequence, cited
        if now >= self._context_allowed_at:
            self._read_context()
        if is_whole or self._context_digest != self._sent_context_digest:
            update.context, self._sent_context_digest = self._encoded_context, self._context_digest
            byte_count = len(msgspec.msgpack.encode(update.context))
            self._context_allowed_at = now + byte_count / CONTEXT_BYTES_PER_S
        if update.sources is not None or update.context is not None or update.cited is not None:
            peers = list(filter(self._radio.has_session, self._peers))
            payload = self._encode_update(peers, update)
            # A receiver requests an update that is too long for a broadcast.
            if peers and len(payload) <= MAX_UNRELIABLE_BYTES:
                self._radio.multicast(peers, payload, Priority.FRESH, now)

    def _encode_update(self, peers: list[int], update: HaloUpdate) -> bytes:
        """The tags keep one neighbor from forging it for another."""
        return messages.HALO_UPDATE + self._radio.append_tags(peers, msgspec.msgpack.encode(update))

    def _broadcast_entries(self, site_s: int, now: float) -> None:
        """Send any update and the newest readings at once, and others if the radio is idle."""
        radio, peer = self._radio, self._peers[0]
        fresh_backlog_bytes = radio.get_transmitter_backlog_bytes(peer, Priority.FRESH)
        has_backlog = radio.get_transmitter_backlog_bytes(peer, Priority.BACKFILL) > 0
        self._broadcast_update(site_s, now)
        fresh_count = min(MAX_FRESH_SECOND_COUNT * self._exported_count, MAX_MESSAGE_READING_COUNT)
        if self._unsent.shape[1] > fresh_count:
            self._unsent = self._unsent[:, (self._unsent[0] & TIME_MASK).argsort(kind="stable")]
        if fresh_backlog_bytes <= MAX_BACKLOG_BYTES:
            self._broadcast_newest(site_s, fresh_count, Priority.FRESH, now)
        if self._unsent.size and not (has_backlog or radio.is_saturated(now)):
            self._broadcast_newest(site_s, MAX_MESSAGE_READING_COUNT // 2, Priority.BACKFILL, now)

    def _broadcast_newest(self, site_s: int, count: int, priority: Priority, now: float) -> None:
        start = max(self._unsent.shape[1] - count, 0)
        self._unsent, readings = self._unsent[:, :start], self._unsent[:, start:]
        payload = messages.HALO_COUNTS + self._encode_counts(site_s, readings)
        self._radio.multicast(self._peers, payload, priority, now)

    def _open_next_session(self, now: float) -> None:
        if now >= self._session_at and (
            peers := [peer for peer in self._peers if not self._radio.has_session(peer)]
        ):
            self._session_at, self._session_index = (
                now + SESSION_INTERVAL_S,
                self._session_index + 1,
            )
            self._radio.open_session(peers[self._session_index % len(peers)], now)

    def _read_context(self) -> None:
        """While the engine is being rebuilt, keep the last one."""
        context = self._scorer.build_context()
        if context is not None and context != self._context:
            correction_s = self._state.ledger.timeline.correction_s
            self._context, self._encoded_context = context, encode_context(context, correction_s)
            self._context_digest = compute_digest(self._encoded_context)

    def _get_site_s(self, log_time: float) -> int:
        return max(int(log_time) - self._state.ledger.timeline.correction_s, 0)

    def _join_history(self, first_at: float, last_at: float) -> PackedReadings:
        return join_readings(
            [item.readings for item in self._history if first_at <= item.applied_at <= last_at]
        )

    def _encode_sources(self) -> bytes:
        decision, correction_s = self._state.last_decision, self._state.ledger.timeline.correction_s
        return encode_sources(correct_decision(decision, correction_s).sources if decision else ())

    def _encode_counts(self, site_s: int, readings: PackedReadings) -> bytes:
        readings = self._state.ledger.timeline.convert_to_site_readings(readings[:, ::-1].copy())
        state_digest = compute_digest((get_cursor(self._state.last_decision), self._context_digest))
        header = HALO_HEADER.pack(self._layout_digest, state_digest)
        # After a correction, two readings can have one site second. The newer counts.
        block = encode_recent(RecentBlock(site_s, drop_duplicates(readings)))
        return header + block
