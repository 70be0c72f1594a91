"""One end of a link: session, replay window, acknowledgements and loss recovery.

Every frame has a new counter, and acknowledges the peer's counters. The reliable segments of a
lost frame are sent again in a new frame. A frame is lost when the peer acknowledges a later one,
when the peer starts a frame after this one must have arrived and does not acknowledge it, or on a
timeout. See journal/link-layer.md.
"""

import math
from hashlib import blake2s

from gammamesh.model.errors import ProtocolError
from gammamesh.model.version import PeerVersionError
from gammamesh.protocol.codec.frame import (
    ACK_ONLY,
    HEADER,
    HEADER_BYTES,
    HELLO,
    MAC_BYTES,
    RELIABLE,
    SEGMENT_ID_MASK,
    UNRELIABLE,
    WELCOME,
    Chunk,
    is_authentic,
    join_chunks,
    seal_frame,
    split_chunks,
)
from gammamesh.protocol.link.handshake import Handshake
from gammamesh.protocol.link.streams import Reassembler, SendQueue

INFINITY = math.inf
ACK_DELAY_S = 1.2
"""Longer than the one-second period of most reverse traffic, which carries acks for free."""
ROUND_TRIP_S = 0.25
"""Two propagation delays of at most 50 ms, and slack for scheduling."""
SESSION_TIMEOUT_S = 10.0
REPLAY_WINDOW_FRAMES = 32
REPLAY_WINDOW_MASK = (1 << REPLAY_WINDOW_FRAMES) - 1
PROBE_PERIOD_MASK = 0x1FFF
"""A probe every 8,192 frames ends a dead session before its 16-bit counters become ambiguous."""
HANDSHAKE_PRIORITY = 1


class Link:
    """`deadline` is the earliest time at which `build_frame` has work, given a free transmitter."""

    __slots__ = (
        "_ack_due_at",
        "_address",
        "_authenticator",
        "_counter",
        "_handshake",
        "_in_flight",
        "_is_hello_requested",
        "_peer_ack",
        "_peer_frame_s",
        "_reassembler",
        "_received_counter",
        "_received_mask",
        "_seconds_per_byte",
        "_stalled_since",
        "busy_until",
        "deadline",
        "last_heard",
        "peer",
        "queue",
        "sent_bytes",
        "session_count",
    )

    def __init__(self, address: int, peer: int, handshake: Handshake, bytes_per_s: float) -> None:
        self._address = address
        self.peer = peer
        self._handshake = handshake
        self._seconds_per_byte = 1 / bytes_per_s
        self._is_hello_requested = False
        self._peer_frame_s = 0.0
        self.queue = SendQueue()
        self.session_count = self.sent_bytes = 0
        self.busy_until = self.last_heard = -INFINITY
        self.deadline = INFINITY
        self._counter = self._received_counter = self._received_mask = self._peer_ack = 0
        self._reset_session(None)

    def add_message(self, payload: bytes, priority: int, reliable: bool, now: float) -> None:
        if self._authenticator is not None:
            self.deadline = -INFINITY
        else:
            if not self.queue.items:
                self._stalled_since = now
            self.deadline = min(self.deadline, self._handshake.hello_allowed_at)
        self.queue.add_message(payload, priority, reliable)

    def get_priority(self) -> int:
        """Return the priority of the next frame, for a transmitter that links share."""
        if self.queue.items and not self._handshake.pending_welcome:
            return self.queue.items[0][0]
        return HANDSHAKE_PRIORITY

    def get_max_transit_s(self) -> float:
        """Return a bound on how long the frame that was heard last has been under way, or inf.

        If it acknowledges the newest frame of this end, it was built after that one had ended.
        """
        is_answer = self._counter > 0 and self._peer_ack == self._counter & 0xFFFF
        return self.last_heard - self.busy_until if is_answer else INFINITY

    def build_frame(self, now: float) -> bytes:
        """Return the frame whose transmission starts at `now`, or b"" if none is due."""
        if self._in_flight and now >= self._get_retransmission_time():
            self._handle_timeout(now)
        frame = b""
        if self._handshake.pending_welcome:
            frame = self._handshake.take_welcome(now)
        elif self._authenticator is None:
            frame = self._build_hello(now)
        else:
            chunks = self.queue.take_chunks() if self.queue.items else []
            if chunks or now >= self._ack_due_at:
                frame = self._build_session_frame(self._authenticator, chunks, now)
        if frame:
            self.sent_bytes += len(frame)
            self.busy_until = now + len(frame) * self._seconds_per_byte
        self._update_deadline(may_send=bool(frame))
        return frame

    def receive_frame(self, frame: bytes, now: float) -> list[bytes]:
        """Return the messages that `frame` completes. A new session raises `session_count`."""
        _, _, counter, ack, ack_mask, descriptor = HEADER.unpack_from(frame)
        if descriptor in (HELLO, WELCOME):
            self._receive_handshake(descriptor, frame, now)
            return []
        distance = (counter - self._received_counter + 0x8000 & 0xFFFF) - 0x8000
        if (
            self._authenticator is None
            or self._received_counter + distance <= 0
            or not is_authentic(self._authenticator, self._received_counter + distance, frame)
        ):
            self._promote_candidate(counter, frame, now)
            distance = counter
        if distance > 0:
            self._received_counter += distance
            self._received_mask = (self._received_mask << distance | 1) & REPLAY_WINDOW_MASK
        elif distance <= -REPLAY_WINDOW_FRAMES or self._received_mask >> -distance & 1:
            raise ProtocolError(f"frame {counter} from {self.peer} is a replay")
        else:
            self._received_mask |= 1 << -distance
        self.last_heard, self._peer_ack = now, ack
        payload = frame[HEADER_BYTES:-MAC_BYTES]
        if descriptor == UNRELIABLE:
            messages = [payload]
        else:
            messages = self._receive_chunks(split_chunks(descriptor, payload), distance > 1, now)
        if self._in_flight and distance > 0:
            self._peer_frame_s = len(frame) * self._seconds_per_byte
            self._receive_ack(ack, ack_mask, now)
        elif descriptor == UNRELIABLE:
            return messages
        self._update_deadline(may_send=True)
        return messages

    def _reset_session(self, authenticator: blake2s | None) -> None:
        self._authenticator = authenticator
        self._counter = self._received_counter = self._received_mask = 0
        self._ack_due_at = self._stalled_since = INFINITY
        self._in_flight: list[tuple[int, float, list[Chunk]]] = []
        self._reassembler: Reassembler | None = None

    def _start_session(self, peer_nonce: bytes, now: float) -> None:
        # What was queued may answer an earlier incarnation of the peer, unless none was ever heard.
        if self.session_count:
            self.queue = SendQueue()
        self._reset_session(self._handshake.derive_candidate(peer_nonce))
        self._handshake.accept_candidate(peer_nonce)
        self._is_hello_requested = False
        self.session_count += 1
        self.last_heard = now
        self.deadline = -INFINITY

    def _receive_handshake(self, descriptor: int, frame: bytes, now: float) -> None:
        try:
            peer_nonce = self._handshake.receive(descriptor, frame, now)
        except PeerVersionError:
            if self._authenticator is None and descriptor == HELLO:
                self._is_hello_requested = True  # It shows the peer this end's version.
                self._update_deadline(may_send=True)
            raise
        if peer_nonce:
            self._start_session(peer_nonce, now)
            self._add_probe()
        self._update_deadline(may_send=True)

    def _add_probe(self) -> None:
        """Queue an empty reliable message, which the peer acknowledges and does not deliver."""
        self.queue.add_message(b"", 0, True)

    def _promote_candidate(self, counter: int, frame: bytes, now: float) -> None:
        """Start the candidate session that authenticates `frame`; otherwise reject `frame`."""
        for peer_nonce in self._handshake.candidate_nonces if counter else ():
            if is_authentic(self._handshake.derive_candidate(peer_nonce), counter, frame):
                self._start_session(peer_nonce, now)
                return
        if self._authenticator is None:
            # The peer may still use a session that this end has lost.
            self._is_hello_requested = True
            self._update_deadline(may_send=True)
        raise ProtocolError(f"frame from {self.peer} is not authentic")

    def _build_hello(self, now: float) -> bytes:
        if self.queue.items and now > self._stalled_since + SESSION_TIMEOUT_S:
            self.queue = SendQueue()
            self._is_hello_requested = True
        is_needed = self._is_hello_requested or self.queue.items
        if not is_needed or now < self._handshake.hello_allowed_at:
            return b""
        # A station whose messages were dropped must learn when the link works again.
        self._is_hello_requested = self.session_count > 0
        return self._handshake.build_hello(now)

    def _build_session_frame(
        self, authenticator: blake2s, chunks: list[Chunk], now: float
    ) -> bytes:
        counter = self._counter = self._counter + 1
        if len(chunks) == 1:
            descriptor, payload = chunks[0]
            segments = chunks if descriptor & RELIABLE else []
        else:
            descriptor, payload = join_chunks(chunks) if chunks else (ACK_ONLY, b"")
            segments = [chunk for chunk in chunks if chunk[0] & RELIABLE]
        header = HEADER.pack(
            self.peer,
            self._address,
            counter & 0xFFFF,
            self._received_counter & 0xFFFF,
            self._received_mask >> 1 & 0xFFFF,
            descriptor,
        )
        frame = seal_frame(authenticator, counter, header + payload)
        self._ack_due_at = INFINITY
        if segments:
            self._in_flight.append((counter, now + len(frame) * self._seconds_per_byte, segments))
        if not counter & PROBE_PERIOD_MASK:
            self._add_probe()
        return frame

    def _receive_chunks(self, chunks: list[Chunk], follows_gap: bool, now: float) -> list[bytes]:
        messages: list[bytes] = []
        for descriptor, data in chunks:
            if descriptor & RELIABLE:
                if self._reassembler is None:
                    self._reassembler = Reassembler()
                self._ack_due_at = now if follows_gap else min(self._ack_due_at, now + ACK_DELAY_S)
                self._reassembler.add_segment(descriptor, data, messages)
            elif descriptor == UNRELIABLE:
                messages.append(data)
        return messages

    def _receive_ack(self, ack: int, ack_mask: int, now: float) -> None:
        acknowledged_counter = self._counter - (self._counter - ack & 0xFFFF)
        received_mask = ack_mask << 1 | 1
        overdue_before = now - self._peer_frame_s - ROUND_TRIP_S
        in_flight = self._in_flight
        lost_segments: list[Chunk] = []
        while in_flight:
            counter, finished_at, segments = in_flight[0]
            age = acknowledged_counter - counter
            if age >= 0 and received_mask >> age & 1:
                for descriptor, _ in segments:
                    del self.queue.unacknowledged_ids[descriptor & SEGMENT_ID_MASK]
                self._stalled_since = INFINITY
            elif age > 0 or finished_at < overdue_before:
                lost_segments += segments
                self._stalled_since = min(self._stalled_since, finished_at)
            else:
                break
            del in_flight[0]
        if lost_segments:
            self._retransmit(lost_segments, now)

    def _get_retransmission_time(self) -> float:
        return self._in_flight[0][1] + ACK_DELAY_S + self._peer_frame_s + ROUND_TRIP_S

    def _handle_timeout(self, now: float) -> None:
        _, finished_at, segments = self._in_flight.pop(0)
        self._stalled_since = min(self._stalled_since, finished_at)
        self._retransmit(segments, now)

    def _retransmit(self, segments: list[Chunk], now: float) -> None:
        if now <= self._stalled_since + SESSION_TIMEOUT_S:
            self.queue.add_retransmissions(segments)
            return
        self.queue = SendQueue()
        self._handshake.forget_session()
        self._reset_session(None)
        self._is_hello_requested = True

    def _update_deadline(self, *, may_send: bool) -> None:
        """`may_send` is False when queued messages have just been found to await the window."""
        if self._handshake.pending_welcome:
            self.deadline = -INFINITY
        elif self._authenticator is None:
            is_needed = self._is_hello_requested or self.queue.items
            self.deadline = self._handshake.hello_allowed_at if is_needed else INFINITY
        elif may_send and self.queue.items:
            self.deadline = -INFINITY
        elif self._in_flight:
            self.deadline = min(self._ack_due_at, self._get_retransmission_time())
        else:
            self.deadline = self._ack_due_at
