"""A detector, which is also a relay for the detectors behind it.

It sends one round a second: its own reading merged with its children's. Everything else uses the
transmitter only in the gap before the next round, in this order: NACKs, resends and
solicitations, late readings and statuses, acknowledgements for children, backfill.
"""

import math
from collections import deque
from collections.abc import Callable

from gammamesh.mesh.child import ChildLink
from gammamesh.mesh.merger import RoundMerger
from gammamesh.mesh.outbox import RecordQueue, SendHistory
from gammamesh.mesh.recorder import DetectorObserver, Recorder
from gammamesh.mesh.router import MAX_ACK_PERIOD_S, Router
from gammamesh.model.address import is_detector
from gammamesh.model.errors import ProtocolError
from gammamesh.model.plan import DetectorPlan
from gammamesh.model.reading import LOG_START, MAX_COUNT, NO_READING, LogPosition
from gammamesh.radio.port import FRAME_OVERHEAD_BYTES, Priority, Radio
from gammamesh.wire.mesh_control import (
    NO_ROUTE,
    TICKS_PER_S,
    Ack,
    SlotAck,
    Solicit,
    decode_ack,
    decode_nack,
    decode_solicit,
    encode_ack,
    encode_solicit,
)
from gammamesh.wire.mesh_uplink import (
    ACK,
    KIND_MASK,
    MAX_BODY_BYTES,
    NACK,
    RECORDS,
    ROUND,
    SEQUENCE_MASK,
    SOLICIT,
    TIME_CODE_MASK,
    Block,
    Run,
    Status,
    decode_block,
    decode_records,
    encode_block,
    encode_block_records,
    encode_run_records,
    encode_status_record,
    encode_witness_record,
)

INFINITY = math.inf
PROPAGATION_DELAY_S = 0.035
MAX_FRESH_AGE_S = 2.0
HEARTBEAT_INTERVAL_S = MAX_ACK_PERIOD_S + 0.6
KEEPALIVE_DELAY_S = 2.2
KEEPALIVE_INTERVAL_S = 1.0
BAD_CLOCK_INTERVAL_S = 30.0
SOLICITATION_TIMEOUT_S = 4.0
MAX_STARTUP_PUSH_S = 10
MAX_PIGGYBACK_BYTES = 16
MAX_QUEUED_MESSAGES = 32
OVERRUN_WINDOW_S = 0.05
"""One frame may start this soon after a round even if it overruns the gap, or a relay whose
rounds fill half of its budget could never send an acknowledgement."""


class DetectorStation:
    """A `Station`. `observer` sees each reading when it is stamped and when it is acknowledged.

    It discards its first three counts, whose seconds an earlier incarnation may have stamped,
    unless `is_first_start` says that there has been none.
    """

    def __init__(
        self,
        plan: DetectorPlan,
        radio: Radio,
        read_clock: Callable[[], float],
        now: float,
        observer: DetectorObserver | None = None,
        *,
        is_first_start: bool = False,
    ) -> None:
        self.radio = radio
        self.recorder = Recorder(read_clock, observer, is_first_start, now)
        self.router = Router(plan, now)
        self._slot = plan.slot
        self._bytes_per_s = radio.bytes_per_s
        self._merger = RoundMerger()
        self._history = SendHistory()
        self._children: dict[int, ChildLink] = {}
        self._solicitors: dict[int, float] = {}
        self._slot_acks: dict[int, SlotAck] = {}
        self._witness = self._parent_witness = LOG_START
        self._beacon_offset_s = 0.0
        self._reported_correction_s = 0
        self._status_due_at = self._keepalive_at = self._acks_due_at = INFINITY
        self._round_sent_until = -INFINITY
        self._has_sent_records = False
        self._messages: deque[tuple[int, bytes]] = deque(maxlen=MAX_QUEUED_MESSAGES)
        self._urgent = RecordQueue()
        self._ack_peers: dict[int, None] = {}
        self._backfill = RecordQueue()

    @property
    def unacknowledged_count(self) -> int:
        return self.recorder.unacknowledged_count

    def record_count(self, count: int, now: float, age_s: float = 0.0) -> None:
        """Record the count of the second that ended `age_s` ago. Then wake the station."""
        if not NO_READING <= count <= MAX_COUNT:
            raise ValueError(f"count {count} is outside {NO_READING} to {MAX_COUNT}")
        recorder, merger = self.recorder, self._merger
        if not recorder.record_count(count, now - age_s, now) or age_s > MAX_FRESH_AGE_S:
            return
        if merger.readings:
            self._queue_late_block(merger.time_code, merger.close_round(now))
        if merger.early_readings and recorder.last_s - merger.time_code & TIME_CODE_MASK != 1:
            self._queue_early_readings()
        merger.open_round(recorder.last_s, self._slot, count, self._children.values(), now - age_s)
        self._keepalive_at = now + KEEPALIVE_DELAY_S
        if recorder.clock.correction_s != self._reported_correction_s or now > self._status_due_at:
            self._queue_status(None, now)

    def receive(self, peer: int, payload: bytes, now: float) -> None:
        kind = payload[0] & KIND_MASK if payload else None
        if kind == ACK:
            self._receive_ack(peer, decode_ack(payload), len(payload), now)
        elif kind == NACK:
            sequences = decode_nack(payload)
            if peer == self.router.parent:
                self._messages += [(peer, data) for data in self._history.list_messages(sequences)]
        elif not is_detector(peer) or kind not in (ROUND, RECORDS, SOLICIT):
            raise ProtocolError(f"message {payload[:1].hex()} from {peer} is not for a detector")
        elif kind == SOLICIT:
            self._receive_solicit(peer, decode_solicit(payload), now)
        else:
            self._receive_uplink(peer, payload, now)

    def handle_session(self, peer: int, now: float) -> None:
        self._children.pop(peer, None)
        if peer == self.router.parent:
            self.router.expire_route(now)

    def poll(self, now: float) -> float:
        merger, router = self._merger, self.router
        if now >= router.deadline:
            solicit = encode_solicit(Solicit(router.epoch, self._witness))
            for peer in router.list_solicitations(now):
                if (peer, solicit) not in self._messages:
                    self._messages.append((peer, solicit))
        if now >= self._keepalive_at:
            self._queue_keepalive(now)
        if now >= self._acks_due_at:
            self._schedule_child_acks(now)
        if now >= merger.deadline:
            self._send_round(now)
        deadline = min(merger.deadline, router.deadline, self._keepalive_at, self._acks_due_at)
        if self._messages or self._urgent.records or self._ack_peers or self._backfill.records:
            return min(deadline, self._use_gap(now))
        return deadline

    def _receive_uplink(self, peer: int, payload: bytes, now: float) -> None:
        child = self._children.get(peer) or ChildLink(now)
        if payload[0] & KIND_MASK == ROUND:
            block = decode_block(payload[1:])
            is_newest = child.record_sequence(payload[0] & SEQUENCE_MASK, now)
            child.add_slots(block.slots)
            if not self._merger.merge_block(child, block, is_newest, now):
                readings = list(zip(block.slots, block.counts, strict=True))
                self._queue_late_block(block.time_code, readings)
        else:
            records = decode_records(payload[1:])
            child.record_sequence(payload[0] & SEQUENCE_MASK, now)
            for record, data in records:
                if isinstance(record, LogPosition):
                    self._observe_witness(record)
                elif isinstance(record, Run):
                    self._backfill.add_records([data])
                else:
                    child.add_slots(record.slots if isinstance(record, Block) else [record.slot])
                    self._urgent.add_records([data])
        self._children[peer] = child
        if nack := child.take_nack(now):
            self._messages.append((peer, nack))

    def _receive_solicit(self, peer: int, solicit: Solicit, now: float) -> None:
        router = self.router
        self._observe_witness(solicit.witness)
        # A route that is less than a period newer may depend on the node that has just failed.
        is_newer = router.epoch > solicit.epoch + MAX_ACK_PERIOD_S * TICKS_PER_S
        if peer in self._children or (is_newer and router.has_route(now)):
            self._ack_peers[peer] = None
        else:
            self._solicitors[peer] = now + SOLICITATION_TIMEOUT_S

    def _receive_ack(self, peer: int, ack: Ack, size: int, now: float) -> None:
        router = self.router
        old_parent = router.parent
        if router.handle_ack(peer, ack, now):
            delay_s = (size + FRAME_OVERHEAD_BYTES) / self._bytes_per_s + PROPAGATION_DELAY_S
            self._beacon_offset_s = ack.beacon / TICKS_PER_S + delay_s - now
            self.recorder.clock.observe_beacon(self._beacon_offset_s, now)
            self._parent_witness = ack.witness
            if peer != old_parent:
                self._history.clear_messages()
                if not self.recorder.is_stamping:
                    self._keepalive_at = now
            if self._witness > ack.witness:
                self._urgent.add_records([encode_witness_record(self._witness)])
            for solicitor, timeout_at in self._solicitors.items():
                if now < timeout_at:
                    self._ack_peers[solicitor] = None
            self._solicitors.clear()
            self._schedule_child_acks(now)
        elif now < router.lost_at < self._acks_due_at:
            self._acks_due_at = router.lost_at
        self._observe_witness(ack.witness)
        for slot_ack in ack.slot_acks:
            if slot_ack.slot == self._slot:
                self._apply_slot_ack(slot_ack, now)
            else:
                self._slot_acks[slot_ack.slot] = slot_ack

    def _schedule_child_acks(self, now: float) -> None:
        """Children hear from a live relay every period, even if it has nothing to pass on."""
        for peer, child in list(self._children.items()):
            child.expire_slots(now)
            if child.roster:
                self._ack_peers[peer] = None
            else:
                del self._children[peer]
        self._acks_due_at = now + HEARTBEAT_INTERVAL_S if self._children else INFINITY
        if now < self.router.lost_at < self._acks_due_at:
            self._acks_due_at = self.router.lost_at

    def _observe_witness(self, witness: LogPosition) -> None:
        if witness > self._witness:
            self._witness = witness
            if witness > self._parent_witness:
                self._urgent.add_records([encode_witness_record(witness)])

    def _apply_slot_ack(self, slot_ack: SlotAck, now: float) -> None:
        recorder = self.recorder
        was_stamping = recorder.is_stamping
        recorder.apply_ack(slot_ack, now)
        if not recorder.is_stamping:
            return
        _, head_s, awaited, requests = slot_ack
        floor_s = recorder.get_floor()
        if floor_s > (head_s + 1 if awaited is None else awaited[0]):
            self._queue_status(floor_s, now)
        if not was_stamping:
            requests = [(recorder.last_s + 1 - MAX_STARTUP_PUSH_S, recorder.last_s)]
        for first_s, last_s in requests:
            first_s, last_s = max(first_s, floor_s), min(last_s, recorder.last_s)
            if first_s <= last_s:
                run = Run(self._slot, first_s, recorder.read_counts(first_s, last_s))
                self._backfill.add_records(encode_run_records(run))

    def _queue_status(self, floor_s: int | None, now: float) -> None:
        correction_s = self._reported_correction_s = self.recorder.clock.correction_s
        self._status_due_at = now + BAD_CLOCK_INTERVAL_S if correction_s else INFINITY
        status = Status(self._slot, correction_s != 0, floor_s)
        self._urgent.add_records([encode_status_record(status)])

    def _queue_late_block(self, time_code: int, readings: list[tuple[int, int]]) -> None:
        self._urgent.add_records(encode_block_records(time_code, readings))

    def _queue_early_readings(self) -> None:
        merger = self._merger
        readings, merger.early_readings = sorted(merger.early_readings.items()), {}
        self._queue_late_block(merger.time_code + 1 & TIME_CODE_MASK, readings)

    def _queue_keepalive(self, now: float) -> None:
        """Stay in the rosters without counts. The newest reading exposes any holes below it."""
        self._keepalive_at = now + KEEPALIVE_INTERVAL_S
        if self._merger.early_readings:
            self._queue_early_readings()
        recorder = self.recorder
        if recorder.times_s:
            time_code = recorder.times_s[-1] & TIME_CODE_MASK
            self._queue_late_block(time_code, [(self._slot, recorder.counts[-1])])
        else:
            self._queue_status(None, now)
        self._has_sent_records = False

    def _send_round(self, now: float) -> None:
        readings = self._merger.close_round(now)
        parent = self.router.parent
        assert parent is not None, "stamping starts with an acknowledgement from a parent"
        body = encode_block(self._merger.time_code, readings)
        if len(body) > MAX_BODY_BYTES:
            self._queue_late_block(self._merger.time_code, readings)
            return
        self.radio.send(parent, self._history.add_message(ROUND, body), Priority.FRESH, now)
        size = FRAME_OVERHEAD_BYTES + 1 + len(body)
        if 0 < self._urgent.byte_count <= MAX_PIGGYBACK_BYTES:
            size += self._send_records(parent, self._urgent.take_records(MAX_PIGGYBACK_BYTES), now)
        start = max(now, self.radio.get_busy_until(parent))
        self._round_sent_until = start + size / self._bytes_per_s
        self._has_sent_records = False

    def _send_records(self, parent: int, body: bytes, now: float) -> int:
        self.radio.send(parent, self._history.add_message(RECORDS, body), Priority.FRESH, now)
        return len(body)

    def _use_gap(self, now: float) -> float:
        """Send one frame if it ends before the next round. Return when to try again."""
        radio, parent = self.radio, self.router.parent
        free_at = max(radio.get_busy_until(self._slot), self._round_sent_until)
        if now < free_at:
            return free_at
        max_size = self._merger.get_free_time(now) * self._bytes_per_s - FRAME_OVERHEAD_BYTES
        may_overrun = now - self._round_sent_until < OVERRUN_WINDOW_S
        size_limit = INFINITY if may_overrun else max_size
        if self._messages:
            is_sent = self._send_messages(max_size, size_limit, now)
        elif parent is None:
            return INFINITY
        elif self._ack_peers and (self._has_sent_records or not self._urgent.records):
            is_sent = self._send_ack(size_limit, now)
        else:
            first_size = len((self._urgent.records or self._backfill.records)[0])
            is_sent = first_size < size_limit
            if is_sent:
                max_size = min(max(max_size - 1, first_size), MAX_BODY_BYTES)
                body = self._urgent.take_records(max_size)
                if not self._ack_peers:
                    body += self._backfill.take_records(max_size - len(body))
                self._send_records(parent, body, now)
                self._has_sent_records = True
        # A round, or the keepalive in its place, always follows.
        return now if is_sent else INFINITY

    def _send_messages(self, max_size: float, size_limit: float, now: float) -> bool:
        """Send the first queued message, and those behind it that can share its frame."""
        messages = self._messages
        peer = messages[0][0]
        size = 0
        while messages and messages[0][0] == peer and size + len(messages[0][1]) <= size_limit:
            _, message = messages.popleft()
            self.radio.send(peer, message, Priority.FRESH, now)
            size, size_limit = size + len(message) + 3, max_size
        return size > 0

    def _send_ack(self, size_limit: float, now: float) -> bool:
        router = self.router
        peer = next(iter(self._ack_peers))
        child = self._children.get(peer)
        slots = sorted(child.roster & self._slot_acks.keys()) if child else []
        beacon = round((now + self._beacon_offset_s) * TICKS_PER_S)
        slot_acks = [self._slot_acks[slot] for slot in slots]
        hop_count = router.hop_count if now < router.lost_at else NO_ROUTE
        ack = Ack(beacon, router.epoch, hop_count, router.is_serving, self._witness, slot_acks)
        messages = encode_ack(ack)
        if len(messages[0]) > size_limit:
            return False
        del self._ack_peers[peer]
        for slot in slots:
            del self._slot_acks[slot]
        for message in messages:
            self.radio.send(peer, message, Priority.FRESH, now)
        return True
