"""A station's only access to the air. It enforces the radio budget below all protocol code."""

import math
from collections.abc import Callable, Sequence
from functools import partial
from hmac import compare_digest
from operator import attrgetter
from typing import Protocol

from gammamesh.model.address import describe_address, is_desk, is_detector, split_replica_address
from gammamesh.model.config.radio import RadioConfig
from gammamesh.model.errors import ProtocolError
from gammamesh.model.plan import LinkKeys
from gammamesh.model.version import PeerVersionError, describe_version_mismatch, get_link_version
from gammamesh.protocol.codec.frame import (
    ADDRESSES,
    BROADCAST_ADDRESS,
    FRAME_OVERHEAD_BYTES,
    LONG_MEMBER_TAG_BYTES,
    MAX_FRAME_PAYLOAD_BYTES,
    MESSAGE,
    compute_member_tag,
)
from gammamesh.protocol.link.contents import Links
from gammamesh.protocol.link.handshake import Handshake
from gammamesh.protocol.link.joining import JoinFilter
from gammamesh.protocol.link.link import SESSION_TIMEOUT_S, Link
from gammamesh.protocol.link.packer import FramePacker
from gammamesh.protocol.link.queue import UNNUMBERED, Item, Priority
from gammamesh.protocol.link.streams import MAX_MESSAGE_BYTES
from gammamesh.protocol.link.transmitter import (
    FrameBuilder,
    Request,
    Supplier,
    Transmission,
    Transmitter,
)

__all__ = [
    "FRAME_OVERHEAD_BYTES",
    "MAX_FRAME_PAYLOAD_BYTES",
    "MAX_MESSAGE_BYTES",
    "MAX_UNRELIABLE_BYTES",
    "FrameBuilder",
    "Priority",
    "Radio",
    "Station",
    "Supplier",
    "find_transmitter",
]

INFINITY = math.inf
MAX_RELIABLE_BACKLOG_BYTES = 20 * 1024
MAX_UNRELIABLE_BYTES = 2 * 1024
"""The limit of an unreliable message, and of the backlog behind which one is still queued."""
MAX_DETECTOR_LINK_COUNT = 16
MAX_MEMBER_COUNT = 24
"""Of one queued message, so that long member tags leave room for data."""
MAX_TAG_COUNT = 255
LOAD_WINDOW_S = 10.0
SATURATED_FRACTION = 0.85
PROPAGATION_DELAY_S = 0.035
REFUSAL_LIFETIME_S = 60.0
"""A refused peer is reported for this long after its last handshake frame."""

get_index = attrgetter("index")


def find_transmitter(address: int, peer: int) -> int:
    """Return which transmitter of the station `address` serves `peer`.

    A detector or a node has one, and a desk has one for each region.
    """
    return split_replica_address(peer)[0] if is_desk(address) else 0


class Radio:
    """The links and transmitters of one station."""

    def __init__(
        self,
        address: int,
        link_keys: LinkKeys,
        config: RadioConfig,
        nonce_source: Callable[[int], bytes],
        retired_addresses: tuple[int, ...] = (),
    ) -> None:
        """Each of `retired_addresses` is a second address of a linked detector."""
        detector_link_count = sum(map(is_detector, link_keys.keys() - retired_addresses))
        if not is_detector(address) and detector_link_count > MAX_DETECTOR_LINK_COUNT:
            raise ValueError(
                f"station {address} has {detector_link_count} detector links; "
                f"the limit is {MAX_DETECTOR_LINK_COUNT}"
            )
        self.address = address
        self._is_desk = is_desk(address)
        self.rejected_frame_count = 0
        self.deadline = INFINITY
        """When `take_frames` next has work, as of its last call."""
        self.active_transmitters: dict[Transmitter, None] = {}
        """Those that may have a deadline."""
        self.link_keys = dict(link_keys)
        self.join_filter: JoinFilter | None = None
        """Without one, the station has no links but those of its plan."""
        self.bytes_per_s = config.bytes_per_s
        self.nonce_source = nonce_source
        self._links: dict[int, Link] = {}
        self._transmitters: dict[int, Transmitter] = {}
        self._refusals: dict[int, tuple[int | None, float]] = {}
        """Each peer's other protocol version, and when it last sent that."""
        self._received_frame_s = 0.0
        self._load_measured_at = -INFINITY
        self._load_marks: dict[Transmitter, float] = {}
        self._busiest_bytes_per_s = 0.0

    # Sending

    def send(
        self,
        peer: int,
        payload: bytes,
        priority: Priority,
        now: float,
        *,
        reliable: bool = False,
        delay_s: float = 0.0,
    ) -> bool:
        """Queue `payload`. Return False if the queue for `peer` and `priority` is full.

        It rides in the next frame, and starts one after `delay_s`. An unreliable message is sent
        once, in fragments if need be. It may be lost or reordered, but is never duplicated.
        Reliable messages arrive in order per `priority`, or the session ends: after 10 s without
        an acknowledgement everything queued is dropped, and `Station.handle_session` is called at
        both ends once the link works again.
        """
        link = self._links.get(peer) or self._create_link(peer)
        if not _has_space(link, len(payload), priority, reliable):
            return False
        item = Item((link,), UNNUMBERED if reliable else MESSAGE, payload, now + delay_s)
        if link.keys is None:
            link.add_waiting_item(item, priority, now)
            self._activate_link(link)
        else:
            self._queue_item(item, priority)
        return True

    def multicast(
        self,
        peers: Sequence[int],
        payload: bytes,
        priority: Priority,
        now: float,
        *,
        reliable: bool = False,
        delay_s: float = 0.0,
    ) -> bool:
        """As `send` to each of `peers`, but transmitted once for each audience among them.

        Return False if any peer's queue is full; the others get the message. If there are several
        peers, an unreliable message skips those whose session is not yet complete.
        """
        groups: dict[tuple[Transmitter, int], list[Link]] = {}
        descriptor, is_queued = UNNUMBERED if reliable else MESSAGE, True
        for peer in peers:
            link = self._links.get(peer) or self._create_link(peer)
            if link.is_member and _has_space(link, len(payload), priority, reliable):
                groups.setdefault((self._get_transmitter(peer), link.audience), []).append(link)
            elif reliable or link.is_member or len(peers) == 1:
                is_queued &= self.send(
                    peer, payload, priority, now, reliable=reliable, delay_s=delay_s
                )
            else:
                self.open_session(peer, now)
        for links in groups.values():
            links.sort(key=get_index)
            for start in range(0, len(links), MAX_MEMBER_COUNT):
                members = tuple(links[start : start + MAX_MEMBER_COUNT])
                self._queue_item(Item(members, descriptor, payload, now + delay_s), priority)
        return is_queued

    def request_frame(
        self,
        peer: int,
        supplier: Supplier,
        priority: Priority,
        due_at: float,
        ready_at: float | None = None,
    ) -> None:
        """Call `supplier` once, at the start of a frame of the transmitter that serves `peer`.

        That is the first frame from `ready_at` on, and one starts at `due_at`, its default. This
        replaces an earlier request of `supplier`. Suppliers are called after `Station.poll`.
        """
        transmitter = self._get_transmitter(peer)
        ready_at = due_at if ready_at is None else min(ready_at, due_at)
        transmitter.requests[supplier] = Request(priority, due_at, ready_at)
        transmitter.deadline = min(transmitter.deadline, due_at)
        self.active_transmitters[transmitter] = None

    def cancel_request(self, peer: int, supplier: Supplier) -> None:
        self._get_transmitter(peer).requests.pop(supplier, None)

    def reserve(self, peer: int, start_at: float) -> None:
        """Have bulk frames of the transmitter that serves `peer` end before `start_at`."""
        self._get_transmitter(peer).reserve(start_at)

    def pause_bulk(self, peer: int, until: float) -> None:
        """Start no bulk frame before `until`, on the transmitter that serves `peer`."""
        transmitter = self._get_transmitter(peer)
        transmitter.bulk_paused_until, transmitter.deadline = (
            until,
            min(transmitter.deadline, until),
        )

    def keep_alive(self, peers: Sequence[int]) -> None:
        """Have long frames for other peers also address `peers`, which are of one audience."""
        for transmitter in self._transmitters.values():
            transmitter.keepalive_links = list(filter(None, map(self._links.get, peers)))

    def open_session(self, peer: int, now: float) -> None:
        """Start a handshake with `peer`, unless there is a session, and repeat it for 10 s."""
        link = self._links.get(peer) or self._create_link(peer)
        if link.keys is None:
            link.is_hello_requested, link.hello_until = True, now + SESSION_TIMEOUT_S
            self._activate_link(link)

    def replace_keys(self, link_keys: LinkKeys) -> None:
        """End each link whose key changes, with all that it has queued."""
        for peer, key in link_keys.items():
            if key != self.link_keys[peer]:
                self.link_keys[peer] = key
                self._remove_link(peer)

    # Long tags, for a message to neighbors that a guess of a short one must not forge

    def append_tags(self, peers: Sequence[int], payload: bytes) -> bytes:
        """Return `payload` with a 4-byte tag for each of `peers` that has a session.

        Where there are several, the replicas of a region share one.
        """
        keys = dict.fromkeys(
            link.neighbor_tag[1] if link.is_member and len(peers) > 1 else link.keys.member_key
            for link in map(self._links.get, peers[:MAX_TAG_COUNT])
            if link and link.keys and link.is_neighbor
        )
        tags = [_compute_tag(key, self.address, payload) for key in keys]
        return b"".join([payload, *tags, bytes([len(tags)])])

    def remove_tags(self, peer: int, message: bytes) -> bytes:
        """Invert `append_tags`. Raise `ProtocolError` unless `peer` has tagged it for this end."""
        end = len(message) - 1 - LONG_MEMBER_TAG_BYTES * message[-1]
        if end > 0 and (link := self._links.get(peer)) and link.keys:
            starts = range(end, len(message) - 1, LONG_MEMBER_TAG_BYTES)
            shared_keys = [link.own_neighbor_tag[1]] if link.own_neighbor_tag else []
            for key in (link.keys.member_key, *shared_keys):
                tag = _compute_tag(key, peer, message[:end])
                if any(compare_digest(tag, message[start : start + len(tag)]) for start in starts):
                    return message[:end]
        raise ProtocolError(f"message from {peer} lacks a valid tag")

    # State

    def has_session(self, peer: int) -> bool:
        link = self._links.get(peer)
        return link is not None and link.keys is not None

    def get_backlog_bytes(self, peer: int, priority: Priority = Priority.REPAIR) -> int:
        """Return the bytes that await transmission at `priority` or a more urgent one."""
        link = self._links.get(peer)
        return 0 if link is None else sum(link.backlog_bytes[: priority + 1])

    def get_transmitter_backlog_bytes(self, peer: int, priority: Priority = Priority.REPAIR) -> int:
        """As `get_backlog_bytes`, for all sessions of the transmitter that serves `peer`."""
        queues = self._get_transmitter(peer).queue.items[: priority + 1]
        return sum(len(item.data) for items in queues for item in items)

    def get_busy_until(self, peer: int) -> float:
        """Return when the frame now on the transmitter for `peer` ends; it may be in the past."""
        return self._get_transmitter(peer).busy_until

    def get_sent_bytes(self, peer: int) -> int:
        """Return the size of all frames that the transmitter for `peer` has started."""
        return self._get_transmitter(peer).sent_bytes

    def get_last_heard(self, peer: int) -> float:
        """Return when the last authentic frame from `peer` arrived, or -inf."""
        link = self._links.get(peer)
        return -INFINITY if link is None else link.last_heard

    def describe_refusals(self, now: float) -> list[str]:
        """Return a message for each peer that has no session because of its protocol version."""
        return [
            describe_version_mismatch(
                describe_address(peer),
                version,
                describe_address(self.address),
                get_link_version(self.address, peer),
            )
            for peer, (version, _) in sorted(self._refusals.items())
            if self.is_refused(peer, now)
        ]

    def is_refused(self, peer: int, now: float) -> bool:
        """Return whether `peer` has no session because of its protocol version."""
        _, refused_at = self._refusals.get(peer, (None, -INFINITY))
        return now - refused_at < REFUSAL_LIFETIME_S and self.get_last_heard(peer) < refused_at

    def get_frame_duration_s(self) -> float:
        """Return the serialization time of the frame being received."""
        return self._received_frame_s

    def get_frame_transit_s(self) -> float:
        """Return the usual time from the start of the frame being received to its arrival."""
        return self._received_frame_s + PROPAGATION_DELAY_S

    def get_busiest_link_bytes_per_s(self, now: float) -> float:
        """Return the highest rate of a transmitter, over the last window of 10 s or more."""
        elapsed_s = now - self._load_measured_at
        if elapsed_s >= LOAD_WINDOW_S:
            marks = {
                item: item.sent_bytes - max(item.busy_until - now, 0) * self.bytes_per_s
                for item in self._transmitters.values()
            }
            sizes = [size - self._load_marks.get(item, 0) for item, size in marks.items()]
            self._busiest_bytes_per_s = max(sizes, default=0) / elapsed_s
            self._load_marks, self._load_measured_at = marks, now
        return self._busiest_bytes_per_s

    def is_saturated(self, now: float) -> bool:
        """Return whether traffic that can wait should, since it would delay the log's answers."""
        return self.get_busiest_link_bytes_per_s(now) > SATURATED_FRACTION * self.bytes_per_s

    # For the host

    def receive_frame(self, peer: int, frame: bytes, now: float) -> tuple[bool, list[bytes]]:
        """Return whether `frame` starts a session, and the messages that it completes."""
        link = self._links.get(peer)
        if link is None:
            if peer not in self.link_keys and not self._admit_candidate(peer, now):
                self.rejected_frame_count += 1
                return False, []
            link = self._create_link(peer)
        session_count, is_waiting = link.session_count, link.is_waiting_for_ack()
        try:
            messages = link.receive_frame(frame, now)
        except ProtocolError as error:
            self.rejected_frame_count += 1
            messages = []
            # A recorded frame of an earlier release says nothing about a peer that is heard.
            if isinstance(error, PeerVersionError) and now - link.last_heard > SESSION_TIMEOUT_S:
                self._refusals[peer] = error.version, now
        self._received_frame_s = link.peer_frame_s
        if is_waiting or link.get_deadline() < INFINITY:
            self._activate_link(link)
        if link.session_count == session_count:
            return False, messages
        self._get_transmitter(peer).enroll_link(link)
        if self.join_filter is not None:
            self.join_filter.confirm_peer(peer)
        return True, messages

    def take_frames(self, now: float) -> list[Transmission]:
        """Start the transmissions that are due."""
        frames = []
        active_transmitters = self.active_transmitters
        for transmitter in list(active_transmitters):
            is_due = transmitter.deadline <= now and transmitter.busy_until <= now
            if is_due and (transmission := transmitter.take_frame(now)):
                frames.append(transmission)
            if transmitter.deadline == INFINITY:
                del active_transmitters[transmitter]
        self.deadline = INFINITY
        for transmitter in active_transmitters:
            self.deadline = min(self.deadline, max(transmitter.deadline, transmitter.busy_until))
        return frames

    def _queue_item(self, item: Item, priority: int) -> None:
        transmitter = self._get_transmitter(item.links[0].peer)
        transmitter.queue.add_item(item, priority)
        transmitter.deadline = min(transmitter.deadline, item.due_at)
        self.active_transmitters[transmitter] = None

    def _activate_link(self, link: Link) -> None:
        transmitter = self._get_transmitter(link.peer)
        transmitter.activate_link(link)
        self.active_transmitters[transmitter] = None

    def _get_transmitter(self, peer: int) -> Transmitter:
        key = find_transmitter(self.address, peer) if self._is_desk else 0
        if (transmitter := self._transmitters.get(key)) is None:
            transmitter = self._transmitters[key] = Transmitter(
                self.address, self.bytes_per_s, self.nonce_source, partial(_SuppliedFrame, self)
            )
        return transmitter

    def _admit_candidate(self, peer: int, now: float) -> bool:
        if self.join_filter is None:
            return False
        for expired in self.join_filter.take_expired_candidates(now):
            self._remove_link(expired)
            del self.link_keys[expired]
        if key := self.join_filter.admit_candidate(peer, now):
            self.link_keys[peer] = key
        return key is not None

    def _create_link(self, peer: int) -> Link:
        if peer not in self.link_keys:
            raise ValueError(f"station {self.address} has no link to {peer}")
        handshake = Handshake(self.address, peer, self.link_keys[peer], self.nonce_source)
        queue = self._get_transmitter(peer).queue
        link = self._links[peer] = Link(self.address, peer, handshake, queue, self.bytes_per_s)
        return link

    def _remove_link(self, peer: int) -> None:
        if link := self._links.pop(peer, None):
            transmitter = self._get_transmitter(peer)
            transmitter.remove_link(link)
            self.active_transmitters[transmitter] = None


def _compute_tag(key: bytes, sender: int, payload: bytes) -> bytes:
    """No section's nonce starts with the broadcast address, so this is never a member tag."""
    signed = ADDRESSES.pack(BROADCAST_ADDRESS, sender) + payload
    return compute_member_tag(key, signed, LONG_MEMBER_TAG_BYTES)


def _has_space(link: Link, size: int, priority: int, reliable: bool) -> bool:
    max_size = MAX_MESSAGE_BYTES if reliable else MAX_UNRELIABLE_BYTES
    if not 0 < size <= max_size:
        raise ValueError(f"payload of {size} bytes is outside 1 to {max_size}")
    max_backlog = MAX_RELIABLE_BACKLOG_BYTES if reliable else MAX_UNRELIABLE_BYTES
    return link.backlog_bytes[priority] + size <= max_backlog


class _SuppliedFrame:
    """Implements `FrameBuilder`."""

    __slots__ = ("_now", "_packer", "_radio")

    def __init__(self, radio: Radio, packer: FramePacker, now: float) -> None:
        self._radio = radio
        self._packer = packer
        self._now = now

    def get_free_bytes(self, peers: Sequence[int]) -> int:
        links = self._find_links(peers)
        return self._packer.get_free_bytes(links, MESSAGE) if links else 0

    def add(self, peers: Sequence[int], payload: bytes) -> bool:
        if not payload:
            raise ValueError("payload is empty")
        links = self._find_links(peers)
        if not links or len(payload) > self._packer.get_free_bytes(links, MESSAGE):
            return False
        self._packer.add_chunk(links, MESSAGE, payload)
        return True

    def close(self) -> None:
        self._packer.is_closed = True

    def _find_links(self, peers: Sequence[int]) -> Links:
        """Return the addressees of the section."""
        radio, links = self._radio, []
        for peer in peers:
            link = radio._links.get(peer)
            if link is None or link.keys is None:
                radio.open_session(peer, self._now)
            else:
                links.append(link)
        if len(links) > 1:
            if len({link.audience for link in links}) > 1:
                raise ValueError(f"peers {list(peers)} are of several audiences")
            links = sorted((link for link in links if link.is_member), key=get_index) or links[:1]
        return tuple(links)


class Station(Protocol):
    """A sans-IO protocol endpoint that a `StationHost` drives."""

    radio: Radio

    def receive(self, peer: int, payload: bytes, now: float) -> None:
        """Handle one message. Raise `ProtocolError` before any state change if it is malformed."""

    def handle_session(self, peer: int, now: float) -> None:
        """Handle a new session: the first, or one after a restart of `peer` or an outage.

        It precedes the session's first message. Nothing from an earlier session is delivered
        afterwards. Only the first session keeps the messages that were queued before it.
        """

    def poll(self, now: float) -> float:
        """Do due work and return the next deadline. Called after receives, and possibly early."""
