"""One end of a link: session, replay window, acknowledgements and loss recovery.

Every frame of a transmitter has a new counter. A peer acknowledges the counters of frames with
reliable segments, and the segments of a lost frame are sent again in a new frame. A frame is lost
when the peer acknowledges a later one, when the peer starts a frame after this one must have
arrived and does not acknowledge it, or on a timeout. See journal/link-layer.md.

A session starts with each end's offer: the other's member index and the key of its audience. Once
the peer is known to have that, it is a member, and shares frames and sections with others.
"""

import math
import struct
from hmac import compare_digest

from cryptography.hazmat.primitives.ciphers.aead import AESCCM

from gammamesh.model.errors import ProtocolError
from gammamesh.model.version import PeerVersionError
from gammamesh.protocol.codec.frame import (
    ACK,
    ACK_REQUEST,
    AUDIENCE_SHIFT,
    BROADCAST_ADDRESS,
    CIPHER_KEY_BYTES,
    FRAGMENT,
    HANDSHAKE_KINDS,
    HEADER_BYTES,
    HELLO,
    LAST_FRAGMENT,
    LONG_MEMBER_TAG_BYTES,
    LONG_TAGS,
    MEMBERS_SHIFT,
    MESSAGE,
    NEIGHBOR_KEY_BYTES,
    NONCE_BYTES,
    OFFER,
    PLAIN,
    PREFIX_BYTES,
    PRIORITY_SHIFT,
    RELIABLE,
    SEGMENT_ID_MASK,
    SINGLE_BYTES,
    UNICAST,
    WELCOME,
    Audience,
    Chunk,
    SessionKeys,
    build_nonce,
    compute_member_tag,
    create_audience_cipher,
    decrypt_section,
    find_audience,
    get_pairwise_tag_bytes,
    get_short_tag_bytes,
    get_welcome_nonce,
    open_welcome,
    split_chunks,
    split_sections,
)
from gammamesh.protocol.link.handshake import Handshake
from gammamesh.protocol.link.queue import URGENT_PRIORITIES, Item, SendQueue
from gammamesh.protocol.link.streams import PRIORITY_COUNT, Reassembler, SegmentNumbers

INFINITY = math.inf
ACK_DELAY_S = 1.2
"""Longer than the one-second period of most reverse traffic, which carries acks cheaply."""
LONG_MESSAGE_BYTES = 150
"""A needless retransmission of this much would delay all else, so its ack does not wait."""
ACK_REPEAT_S, MIN_REPEATED_ACK_BYTES = 3.0, 80
"""The ack of such a segment also rides in later frames, since its loss would repeat the data."""
ACK_REQUEST_INTERVAL_S = 0.7
ROUND_TRIP_S = 0.25
"""Two propagation delays of at most 50 ms, and slack for scheduling."""
SESSION_TIMEOUT_S = 10.0
REPLAY_WINDOW_FRAMES = 32
REPLAY_WINDOW_MASK = (1 << REPLAY_WINDOW_FRAMES) - 1
ACK_DATA = struct.Struct(">HH")
"""Low bits of the highest counter received, and a bit for each of the 16 before it."""
OFFER_DATA = struct.Struct(f">H?{CIPHER_KEY_BYTES}s")
"""The receiver's member index, whether the sender requires long tags, and the audience key."""
NEIGHBOR_DATA = struct.Struct(f">B{NEIGHBOR_KEY_BYTES}s")
"""Ends an offer between regions: the index and the key of the member tag of the peer's region."""
BROADCAST_PREFIX = BROADCAST_ADDRESS.to_bytes(4)

NeighborTag = tuple[int, bytes]
"""(index, key)."""
OpenSection = tuple[int, int, int, bytes]
"""(selector, this end's position among the members, member count, content)."""


class Link:
    """The transmitter calls `handle_timers` from `get_deadline` on, and sends what is then due.

    `keys` is None without a session. `index` numbers the link within its `audience`. Between
    regions, a region's replicas share a member tag: `neighbor_tag` is that of the peer's region,
    and `own_neighbor_tag` the one that the peer has offered.
    """

    __slots__ = (
        "_audience_cipher",
        "_held_segments",
        "_in_flight",
        "_is_confirmed",
        "_is_silent",
        "_multicast_floor",
        "_offer_bytes",
        "_offer_counter",
        "_own_audience",
        "_own_bit",
        "_own_short_tag_bytes",
        "_queue",
        "_reassembler",
        "_received_counter",
        "_received_mask",
        "_requires_long_tags",
        "_seconds_per_byte",
        "_stalled_since",
        "_waiting",
        "_welcome_offer",
        "ack_due_at",
        "ack_repeated_until",
        "ack_request_at",
        "audience",
        "audience_key",
        "backlog_bytes",
        "handshake",
        "hello_until",
        "index",
        "is_hello_requested",
        "is_member",
        "is_neighbor",
        "is_offer_due",
        "is_own_replica",
        "keys",
        "last_heard",
        "needs_long_tags",
        "needs_pairwise_ack",
        "neighbor_tag",
        "numbers",
        "own_neighbor_tag",
        "peer",
        "peer_frame_s",
        "sent_counter",
        "sent_until",
        "session_count",
        "short_tag_bytes",
        "tag_bytes",
    )

    def __init__(
        self, address: int, peer: int, handshake: Handshake, queue: SendQueue, bytes_per_s: float
    ) -> None:
        self.peer = peer
        self.handshake = handshake
        self.audience = find_audience(address, peer)
        self._own_audience = find_audience(peer, address)
        self.tag_bytes = get_pairwise_tag_bytes(address, peer)
        self.short_tag_bytes = get_short_tag_bytes(address, peer)
        self._own_short_tag_bytes = get_short_tag_bytes(peer, address)
        self.is_own_replica = self.audience == self._own_audience == Audience.REGION
        self.is_neighbor = self.audience == self._own_audience == Audience.OTHER_REPLICAS
        self._offer_bytes = OFFER_DATA.size + NEIGHBOR_DATA.size * self.is_neighbor
        self.neighbor_tag: NeighborTag = 0, b""
        self.index = -1
        self.audience_key = b""
        self.backlog_bytes = [0] * PRIORITY_COUNT
        self.is_hello_requested = self._requires_long_tags = False
        self.session_count = self.sent_counter = 0
        self.sent_until = self.last_heard = self.hello_until = -INFINITY
        self.peer_frame_s = 0.0
        self._queue = queue
        self._seconds_per_byte = 1 / bytes_per_s
        self._waiting: list[tuple[Item, int]] = []
        """The messages, with their priorities, that await a session."""
        self._welcome_offer = b""
        """That of the first WELCOME since the last start of a session."""
        self._own_bit = 0
        self._reset_session(None)

    def _reset_session(self, keys: SessionKeys | None) -> None:
        self.keys = keys
        self.numbers = SegmentNumbers()
        self.is_offer_due = keys is not None
        self.is_member = self.needs_long_tags = self.needs_pairwise_ack = self._is_silent = False
        self._is_confirmed = False
        """Whether the peer has sent a pairwise section, and so has adopted this session."""
        self.ack_due_at = self.ack_request_at = self._stalled_since = INFINITY
        self.ack_repeated_until = INFINITY
        self._received_counter = self._received_mask = 0
        self._multicast_floor = self._offer_counter = 0
        self._in_flight: list[tuple[int, float, list[Chunk]]] = []
        self._held_segments: list[Chunk] = []
        self._reassembler: Reassembler | None = None
        self._audience_cipher: AESCCM | None = None
        self.own_neighbor_tag: NeighborTag | None = None

    # Sending

    def add_waiting_item(self, item: Item, priority: int, now: float) -> None:
        if not self._waiting:
            self._stalled_since = now
        self._waiting.append((item, priority))
        self.backlog_bytes[priority] += len(item.data)
        self.is_hello_requested = True

    def get_deadline(self) -> float:
        """Return when this link next has work beyond its queued messages, or inf."""
        if self.handshake.pending_welcome or self.is_offer_due:
            return -INFINITY
        if self.keys is None:
            return self.handshake.hello_allowed_at if self.is_hello_requested else INFINITY
        deadline = min(self.ack_due_at, self.ack_request_at, self.ack_repeated_until)
        return min(deadline, self._get_retransmission_time()) if self._in_flight else deadline

    def is_waiting_for_ack(self) -> bool:
        return bool(self._in_flight or self._held_segments)

    def handle_timers(self, now: float) -> None:
        """A peer that has been silent for two timeouts gets ack requests in place of data.

        A replica of the own region sends every second, so for it one timeout is enough.
        """
        if now >= self.ack_repeated_until:
            self.ack_repeated_until = INFINITY
        if self._in_flight and now >= self._get_retransmission_time():
            _, finished_at, segments = self._in_flight.pop(0)
            self._stalled_since = min(self._stalled_since, finished_at)
            is_unheard = self.last_heard < finished_at
            if self._is_silent or (is_unheard and self.is_own_replica):
                if not self._held_segments:
                    self.ack_request_at = now
                self._held_segments += segments
            else:
                self._retransmit(segments, now)
            self._is_silent = is_unheard
        if now > self._stalled_since + SESSION_TIMEOUT_S and (self._held_segments or self._waiting):
            self.end_session()

    def build_hello(self, now: float) -> bytes:
        # A station whose messages were dropped must learn when the link works again.
        self.is_hello_requested = (
            bool(self.session_count or self._waiting) or now < self.hello_until
        )
        return self.handshake.build_hello(now)

    def take_welcome(self, counter: int, now: float) -> bytes:
        offer = self._encode_offer()
        self._welcome_offer = self._welcome_offer or offer
        return self.handshake.take_welcome(counter, offer, now)

    def take_offer(self) -> Chunk:
        self.is_offer_due = False
        return OFFER, self._encode_offer()

    def take_ack(self, position: int, now: float) -> Chunk:
        """`position` is that of the peer among the members of the section."""
        descriptor, self.ack_due_at, self.needs_pairwise_ack = ACK + position, INFINITY, False
        if now >= self.ack_request_at:
            descriptor = ACK_REQUEST
            self.ack_request_at = now + ACK_REQUEST_INTERVAL_S if self._held_segments else INFINITY
        mask = self._received_mask >> 1 & 0xFFFF
        return descriptor, ACK_DATA.pack(self._received_counter & 0xFFFF, mask)

    def add_in_flight(self, segments: list[Chunk]) -> None:
        """Await the acknowledgement of `segments`, which the newest frame holds."""
        self._in_flight.append((self.sent_counter, self.sent_until, segments))

    def replace_audience_key(self, key: bytes) -> None:
        self.audience_key, self.is_member, self.is_offer_due = key, False, self.keys is not None

    def end_session(self) -> None:
        """Drop all that is queued, and start a handshake."""
        self._drop_messages()
        if self.keys is not None:
            self.handshake.end_session()
        self._reset_session(None)
        self.is_hello_requested = True

    # Receiving

    def receive_frame(self, frame: bytes, now: float) -> list[bytes]:
        """Return the messages that `frame` completes. A new session raises `session_count`."""
        selector = frame[PREFIX_BYTES]
        counter = int.from_bytes(frame[8:PREFIX_BYTES])
        if selector | PLAIN == UNICAST | PLAIN:
            sections = [(selector, 0, 1, self._open_unicast(frame, now))]
            if not self._is_confirmed:
                self._confirm_session(counter)
        elif selector == WELCOME:
            self._receive_welcome(frame, counter, now)
            return []
        elif not selector and (kind := HANDSHAKE_KINDS.get(frame[10:HEADER_BYTES])):
            self._receive_handshake(kind, frame, now)
            return []
        elif not (sections := self._open_broadcast(frame, counter)):
            return []
        distance = counter - self._received_counter
        if distance >= REPLAY_WINDOW_FRAMES:
            self._received_counter, self._received_mask = counter, 1
        elif distance > 0:
            self._received_counter = counter
            self._received_mask = (self._received_mask << distance | 1) & REPLAY_WINDOW_MASK
        elif distance <= -REPLAY_WINDOW_FRAMES or self._received_mask >> -distance & 1:
            raise ProtocolError(f"frame {counter} from {self.peer} is a replay")
        else:
            self._received_mask |= 1 << -distance
        self.last_heard = now
        self.peer_frame_s = len(frame) * self._seconds_per_byte
        messages: list[bytes] = []
        for section in sections:
            if section[0] & PLAIN:
                messages.append(section[3])
            else:
                self._receive_chunks(section, counter, messages, now)
        if (self._in_flight or self._is_silent) and distance > 0:
            self._detect_overdue_frames(now)
        return messages

    def _open_unicast(self, frame: bytes, now: float) -> bytes:
        """Return the content. Start the candidate session, if any, that authenticates `frame`."""
        nonce, data = build_nonce(frame, 0), frame[PREFIX_BYTES + 1 :]
        layout = SINGLE_BYTES[len(frame)] + SINGLE_BYTES[frame[PREFIX_BYTES]]
        if self.keys and (content := decrypt_section(self.keys.cipher, nonce, data, layout)):
            return content
        for peer_nonce in self.handshake.candidate_nonces:
            cipher = self.handshake.derive_candidate(peer_nonce).cipher
            if content := decrypt_section(cipher, nonce, data, layout):
                # The peer has this end's nonce from a WELCOME, and so has an offer too.
                has_offer = self._welcome_offer == self._encode_offer()
                self._start_session(peer_nonce, now)
                self.is_member, self.is_offer_due = has_offer, not has_offer
                return content
        raise self._reject_frame()

    def _open_broadcast(self, frame: bytes, counter: int) -> list[OpenSection]:
        """Return the sections for this end. All of them are authentic, or the frame is rejected."""
        keys, own_bit = self.keys, self._own_bit
        if keys is None or self._audience_cipher is None or counter <= self._multicast_floor:
            raise self._reject_frame()
        decrypted = []
        sections, layout = split_sections(frame)
        for index, (selector, data) in enumerate(sections):
            members = selector >> MEMBERS_SHIFT
            if not members & own_bit or selector >> AUDIENCE_SHIFT & 3 != self._own_audience:
                continue
            nonce = build_nonce(frame, index)
            cipher = keys.cipher if members == own_bit else self._audience_cipher
            if not (content := decrypt_section(cipher, nonce, data, layout)):
                raise self._reject_frame()
            if members == own_bit and not self._is_confirmed:
                self._confirm_session(counter)
            decrypted.append((selector, members, nonce, content))
        if not (self._is_confirmed if decrypted else frame.startswith(BROADCAST_PREFIX)):
            raise self._reject_frame()
        opened = []
        for selector, members, nonce, content in decrypted:
            position, count = (members & own_bit - 1).bit_count(), members.bit_count()
            if count > 1 and (size := self._own_short_tag_bytes):
                size = LONG_MEMBER_TAG_BYTES if selector & LONG_TAGS else size
                tag_index, key = self.own_neighbor_tag or (position, keys.member_key)
                content, tag_count = (
                    (content[:-1], content[-1]) if self.is_neighbor else (content, count)
                )
                content, tags = content[: -size * tag_count], content[-size * tag_count :]
                expected = compute_member_tag(key, nonce + layout + content, size)
                is_valid = compare_digest(tags[tag_index * size :][:size], expected)
                self._check_member_tag(selector, is_valid and bool(content))
            opened.append((selector, position, count, content))
        return opened

    def _check_member_tag(self, selector: int, is_valid: bool) -> None:
        """A wrong tag under the audience key is another member's guess, and gets no second try."""
        if not is_valid and not self._requires_long_tags:
            self._requires_long_tags = self.is_offer_due = True
        if not is_valid or (self._requires_long_tags and not selector & LONG_TAGS):
            raise ProtocolError(f"frame from {self.peer} lacks a valid member tag")

    def _reject_frame(self) -> ProtocolError:
        if self.keys is None:
            # The peer may still use a session that this end has lost.
            self.is_hello_requested = True
            self.handshake.unanswered_count = 0
        return ProtocolError(f"frame from {self.peer} is not authentic")

    def _receive_chunks(
        self, section: OpenSection, counter: int, messages: list[bytes], now: float
    ) -> None:
        _, position, member_count, content = section
        for descriptor, data in split_chunks(content):
            if self.keys is None:
                return  # An acknowledgement has shown a loss that ended the session.
            if descriptor == MESSAGE and data:
                messages.append(data)
            elif descriptor & RELIABLE:
                # The descriptors of the members after the first precede the data.
                if position:
                    descriptor = int.from_bytes(data[2 * position - 2 : 2 * position])
                data = data[2 * member_count - 2 :]
                is_next = self._get_reassembler().add_segment(descriptor, data, messages)
                is_urgent = descriptor >> PRIORITY_SHIFT & 3 in URGENT_PRIORITIES
                can_wait = is_next and not (is_urgent and len(data) >= LONG_MESSAGE_BYTES)
                self.ack_due_at = min(self.ack_due_at, now + ACK_DELAY_S * can_wait)
                if len(data) >= MIN_REPEATED_ACK_BYTES:
                    self.ack_repeated_until = now + ACK_REPEAT_S
            elif descriptor in (FRAGMENT, LAST_FRAGMENT):
                self._get_reassembler().add_fragment(counter, descriptor, data, messages)
            elif descriptor in (ACK + position, ACK_REQUEST) and len(data) == ACK_DATA.size:
                if descriptor == ACK_REQUEST:
                    self.ack_due_at, self.needs_pairwise_ack = now, True
                self._receive_ack(data, now)
            elif descriptor == OFFER and member_count == 1 and len(data) == self._offer_bytes:
                self.ack_due_at, self.needs_pairwise_ack = now, True
                self._receive_offer(counter, data)

    def _get_reassembler(self) -> Reassembler:
        if self._reassembler is None:
            self._reassembler = Reassembler()
        return self._reassembler

    def _receive_offer(self, counter: int, data: bytes) -> None:
        if counter > self._offer_counter:
            index, self.needs_long_tags, key = OFFER_DATA.unpack_from(data)
            if self.is_neighbor:
                self.own_neighbor_tag = NEIGHBOR_DATA.unpack_from(data, OFFER_DATA.size)
            self._audience_cipher = create_audience_cipher(key, self._own_audience)
            self._own_bit, self._offer_counter = 1 << index, counter
            self._multicast_floor = max(self._multicast_floor, counter)

    def _encode_offer(self) -> bytes:
        offer = OFFER_DATA.pack(self.index, self._requires_long_tags, self.audience_key)
        return offer + NEIGHBOR_DATA.pack(*self.neighbor_tag) if self.is_neighbor else offer

    # Loss recovery

    def _receive_ack(self, data: bytes, now: float) -> None:
        ack, ack_mask = ACK_DATA.unpack(data)
        acknowledged_counter = self.sent_counter - (self.sent_counter - ack & 0xFFFF)
        received_mask = ack_mask << 1 | 1
        lost_segments: list[Chunk] = []
        while self._in_flight and (age := acknowledged_counter - self._in_flight[0][0]) >= 0:
            _, finished_at, segments = self._in_flight.pop(0)
            if received_mask >> age & 1:
                self._stalled_since = INFINITY
                for descriptor, segment in segments:
                    if descriptor == OFFER:
                        self.is_member |= self.audience_key in segment
                    else:
                        self.numbers.unacknowledged_ids.remove(descriptor & SEGMENT_ID_MASK)
            else:
                lost_segments += segments
                self._stalled_since = min(self._stalled_since, finished_at)
        self._retransmit(lost_segments, now)

    def _detect_overdue_frames(self, now: float) -> None:
        """Retransmit what the frame that has just arrived should have acknowledged."""
        overdue_before = now - self.peer_frame_s - ROUND_TRIP_S
        lost_segments, self._held_segments, self._is_silent = self._held_segments, [], False
        self.ack_request_at = INFINITY
        while self._in_flight and self._in_flight[0][1] < overdue_before:
            _, finished_at, segments = self._in_flight.pop(0)
            lost_segments += segments
            self._stalled_since = min(self._stalled_since, finished_at)
        self._retransmit(lost_segments, now)

    def _get_retransmission_time(self) -> float:
        return self._in_flight[0][1] + ACK_DELAY_S + self.peer_frame_s + ROUND_TRIP_S

    def _retransmit(self, chunks: list[Chunk], now: float) -> None:
        if chunks and now > self._stalled_since + SESSION_TIMEOUT_S:
            self.end_session()
        elif chunks:
            segments = [chunk for chunk in chunks if chunk[0] != OFFER]
            self.is_offer_due |= len(segments) < len(chunks)
            self._queue.add_retransmissions(self, segments, now)

    # Sessions

    def _drop_messages(self) -> None:
        self._queue.remove_link(self)
        self._waiting = []

    def _start_session(self, peer_nonce: bytes, now: float) -> None:
        # What was queued may answer an earlier incarnation of the peer, unless none was ever heard.
        kept = [] if self.session_count else self._waiting
        self._drop_messages()
        for item, priority in kept:
            self._queue.add_item(item, priority)
        self._reset_session(self.handshake.derive_candidate(peer_nonce))
        self.handshake.accept_candidate(peer_nonce)
        self.is_hello_requested, self._welcome_offer = False, b""
        self.session_count += 1
        self.last_heard = now

    def _receive_handshake(self, kind: int, frame: bytes, now: float) -> None:
        self._reject_replayed_handshake(frame[HEADER_BYTES:][:NONCE_BYTES])
        try:
            self.handshake.receive(kind, frame, now)
        except PeerVersionError:
            # A HELLO shows the peer this end's version.
            self.is_hello_requested |= self.keys is None and kind == HELLO
            raise

    def _receive_welcome(self, frame: bytes, counter: int, now: float) -> None:
        peer_nonce = get_welcome_nonce(frame)
        self._reject_replayed_handshake(peer_nonce)
        is_repeated = self.handshake.is_session_nonce(peer_nonce)
        keys = self.keys if is_repeated else self.handshake.derive_candidate(peer_nonce)
        offer = keys and open_welcome(frame, keys)
        if not offer or len(offer) != self._offer_bytes:
            raise ProtocolError(f"WELCOME from {self.peer} is stale or not authentic")
        if not is_repeated:
            self._start_session(peer_nonce, now)
            self._receive_offer(counter, offer)

    def _reject_replayed_handshake(self, peer_nonce: bytes) -> None:
        """A peer that has adopted this session never sends its nonce again."""
        if self._is_confirmed and self.handshake.is_session_nonce(peer_nonce):
            raise ProtocolError(f"handshake frame from {self.peer} is a replay")

    def _confirm_session(self, counter: int) -> None:
        """Frames before `counter` may have the member tags of an earlier session."""
        self._is_confirmed, self._multicast_floor = True, max(self._multicast_floor, counter - 1)
