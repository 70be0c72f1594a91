"""Shares a detector's one transmitter between its rounds and everything else.

A frame on the air cannot be interrupted, so the radio's priorities alone would let a backfill
frame delay a round by a second. Other traffic therefore goes one frame at a time, and only if the
frame ends before the next round. Its order: NACKs, resends and solicitations; one frame of late
readings and statuses; acknowledgements; further late readings; backfill.

The gaps carry only about 20 late readings a second. A relay that has a backlog of them therefore
sends no rounds: its own readings join the backlog, and full frames alternate with acknowledgements.
"""

import math
from collections import deque

from gammamesh.protocol.codec.frame import CHUNK_OVERHEAD_BYTES, MAX_FRAME_PAYLOAD_BYTES
from gammamesh.protocol.codec.mesh_control import Solicit, encode_solicit
from gammamesh.protocol.codec.mesh_uplink import (
    MAX_BODY_BYTES,
    MAX_RECORD_BODY_BYTES,
    RECORDS,
    ROUND,
    encode_block,
)
from gammamesh.protocol.link.port import FRAME_OVERHEAD_BYTES, Priority, Radio
from gammamesh.protocol.mesh.downlink import Downlink
from gammamesh.protocol.mesh.queues import MIN_BATCH_COUNT, LateReadings, RecordQueue, SendHistory

FRESH = Priority.FRESH
ROUND_COUNT = 12
MAX_PIGGYBACK_BYTES = 16
MAX_QUEUED_MESSAGES = 32
OVERRUN_WINDOW_S = 0.08
"""A frame that starts this soon after a round may overrun the gap. Otherwise a relay whose rounds
fill half of its budget could never send an acknowledgement."""


def _encode_message(message: bytes | Solicit, now: float) -> bytes:
    if isinstance(message, bytes):
        return message
    time_s = None if message.time_s is None else now + message.time_s
    return encode_solicit(message._replace(time_s=time_s))


class Transmitter:
    """Callers add to the public queues, and call `send_queued_frame` while `has_work` is true."""

    __slots__ = (
        "_downlink",
        "_has_backlog",
        "_has_sent_records",
        "_radio",
        "_round_sent_until",
        "_rounds",
        "backfill",
        "history",
        "late",
        "messages",
        "urgent",
    )

    def __init__(self, radio: Radio, downlink: Downlink) -> None:
        self.messages: deque[tuple[int, bytes | Solicit]] = deque(maxlen=MAX_QUEUED_MESSAGES)
        self.late = LateReadings()
        self.urgent = RecordQueue()
        self.backfill = RecordQueue()
        self.history = SendHistory()
        self._radio = radio
        self._downlink = downlink
        self._rounds: deque[tuple[float, int, dict[int, int]]] = deque(maxlen=ROUND_COUNT)
        self._round_sent_until = -math.inf
        self._has_backlog = self._has_sent_records = False

    def has_work(self) -> bool:
        return bool(
            self._downlink.due_peers
            or self.messages
            or self.late.readings
            or self.urgent.records
            or self.backfill.records
        )

    def add_message(self, peer: int, message: bytes | Solicit) -> None:
        """A solicitation's `time_s` is less `now`, so that its wait here does not make it early."""
        if (peer, message) not in self.messages:
            self.messages.append((peer, message))

    def send_round(self, parent: int, time_code: int, readings: dict[int, int], now: float) -> None:
        self._rounds.append((now, time_code, readings))
        body = encode_block(time_code, readings)
        self._has_backlog = len(self.late.readings) >= MIN_BATCH_COUNT
        if self._has_backlog or len(body) > MAX_BODY_BYTES:
            self.late.add_second(time_code, readings)
            return
        radio = self._radio
        radio.send(parent, self.history.add_message(ROUND, body), FRESH, now)
        size = FRAME_OVERHEAD_BYTES + 1 + len(body)
        if 0 < self.urgent.byte_count <= MAX_PIGGYBACK_BYTES:
            size += CHUNK_OVERHEAD_BYTES + 1 + self.urgent.byte_count
            body = self.urgent.take_records(MAX_PIGGYBACK_BYTES)
            radio.send(parent, self.history.add_message(RECORDS, body), FRESH, now)
        self._round_sent_until = max(now, radio.get_busy_until(parent)) + size / radio.bytes_per_s
        self._has_sent_records = False

    def resend_rounds(self, since: float) -> None:
        """Send the rounds from `since` on again, because the route that they took has failed."""
        for sent_at, time_code, readings in self._rounds:
            if sent_at >= since:
                self.late.add_second(time_code, readings)
        self._rounds.clear()

    def send_queued_frame(self, parent: int, free_s: float, now: float) -> float:
        """Send one frame if it takes at most `free_s`. Return when to call again.

        That is inf if nothing fits before the next round.
        """
        free_at = max(self._radio.get_busy_until(parent), self._round_sent_until)
        if now < free_at:
            return free_at
        gap_size = free_s * self._radio.bytes_per_s - FRAME_OVERHEAD_BYTES
        if self._has_backlog:
            gap_size = MAX_FRAME_PAYLOAD_BYTES
        is_first = now - self._round_sent_until < OVERRUN_WINDOW_S
        max_size = math.inf if is_first else gap_size
        has_urgent = (self.urgent.records or self.late.readings) and not self._has_sent_records
        if self.messages:
            if messages := self._take_messages(gap_size, max_size, now):
                messages += self._fill_frame(messages, parent, gap_size, now)
        elif self._downlink.due_peers and (is_first or not has_urgent):
            messages = self._downlink.take_ack(next(iter(self._downlink.due_peers)), max_size, now)
            self._has_sent_records &= not self._has_backlog
            for peer, _ in messages:
                self._radio.attach_ack(peer, now)
        else:
            messages = self._take_records(parent, gap_size, max_size)
        size = FRAME_OVERHEAD_BYTES
        for peer, message in messages:
            self._radio.send(peer, message, FRESH, now)
            size += len(message)
        return now + size / self._radio.bytes_per_s if messages and self.has_work() else math.inf

    def _fill_frame(
        self, messages: list[tuple[int, bytes]], parent: int, gap_size: float, now: float
    ) -> list[tuple[int, bytes]]:
        """Take what else waits for the peer of `messages`, which saves it a frame of its own."""
        peer = messages[0][0]
        free_size = gap_size - sum(len(message) + CHUNK_OVERHEAD_BYTES for _, message in messages)
        if peer in self._downlink.due_peers:
            return self._downlink.take_ack(peer, free_size, now)
        if peer == parent and (self.urgent.records or self.late.readings):
            return self._take_records(parent, free_size, free_size)
        return []

    def _take_messages(
        self, gap_size: float, max_size: float, now: float
    ) -> list[tuple[int, bytes]]:
        """Take the first queued message, and those behind it that can share its frame."""
        queued, taken = self.messages, []
        peer, size = queued[0][0], 0
        while queued and queued[0][0] == peer:
            message = _encode_message(queued[0][1], now)
            if size + len(message) > max_size:
                break
            queued.popleft()
            taken.append((peer, message))
            size, max_size = size + len(message) + CHUNK_OVERHEAD_BYTES, gap_size
        return taken

    def _take_records(
        self, parent: int, gap_size: float, max_size: float
    ) -> list[tuple[int, bytes]]:
        # A frame that may overrun the gap has room for the longest record.
        body_size = min(max(gap_size - 1, MAX_RECORD_BODY_BYTES + 1), max_size - 1, MAX_BODY_BYTES)
        body = self.urgent.take_records(body_size)
        body += self.late.take_records(body_size - len(body))
        if body or not (self.urgent.records or self.late.readings):
            body += self.backfill.take_records(body_size - len(body))
        if not body:
            return []
        self._has_sent_records = True
        return [(parent, self.history.add_message(RECORDS, body))]
