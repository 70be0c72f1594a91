"""A station's only access to the air. It enforces the radio budget below all protocol code."""

import math
from collections.abc import Callable
from enum import IntEnum
from typing import Protocol

from gammamesh.model.address import describe_address, is_detector
from gammamesh.model.config.radio import RadioConfig
from gammamesh.model.errors import ProtocolError
from gammamesh.model.plan import LinkKeys
from gammamesh.model.version import PeerVersionError, describe_version_mismatch
from gammamesh.protocol.codec.frame import FRAME_OVERHEAD_BYTES, MAX_FRAME_PAYLOAD_BYTES
from gammamesh.protocol.link.handshake import Handshake
from gammamesh.protocol.link.joining import JoinFilter
from gammamesh.protocol.link.link import SESSION_TIMEOUT_S, Link
from gammamesh.protocol.link.streams import MAX_MESSAGE_BYTES

__all__ = [
    "FRAME_OVERHEAD_BYTES",
    "MAX_FRAME_PAYLOAD_BYTES",
    "MAX_MESSAGE_BYTES",
    "Priority",
    "Radio",
    "Station",
]

INFINITY = math.inf
MAX_RELIABLE_BACKLOG_BYTES = 20 * 1024
MAX_UNRELIABLE_BACKLOG_BYTES = 2 * 1024
MAX_DETECTOR_LINK_COUNT = 8
LOAD_WINDOW_S = 10.0
PROPAGATION_DELAY_S = 0.035
REFUSAL_LIFETIME_S = 60.0
"""A refused peer is reported for this long after its last handshake frame."""


class Priority(IntEnum):
    CONTROL = 0
    FRESH = 1
    BACKFILL = 2
    REPAIR = 3


class Radio:
    """The links of one station. Each has its own transmitter, but a detector's links share one."""

    def __init__(
        self,
        address: int,
        link_keys: LinkKeys,
        config: RadioConfig,
        nonce_source: Callable[[int], bytes],
        retired_addresses: tuple[int, ...] = (),
    ) -> None:
        """Each of `retired_addresses` is a second address of a linked detector."""
        self._is_shared = is_detector(address)
        detector_link_count = sum(map(is_detector, link_keys.keys() - retired_addresses))
        if not self._is_shared and detector_link_count > MAX_DETECTOR_LINK_COUNT:
            raise ValueError(
                f"station {address} has {detector_link_count} detector links; "
                f"the limit is {MAX_DETECTOR_LINK_COUNT}"
            )
        self.address = address
        self.rejected_frame_count = 0
        self.deadline = INFINITY
        """When `take_frames` next has work, as of its last call."""
        self.active_links: dict[int, Link] = {}
        """The links that have a deadline."""
        self.link_keys = dict(link_keys)
        self.join_filter: JoinFilter | None = None
        """Without one, the station has no links but those of its plan."""
        self.bytes_per_s = config.bytes_per_s
        self.nonce_source = nonce_source
        self._links: dict[int, Link] = {}
        self._refusals: dict[int, tuple[int | None, float]] = {}
        """Each peer's other protocol version, and when it last sent that."""
        self._busy_until = -INFINITY
        self._load_measured_at = -INFINITY
        self._load_marks: dict[int, float] = {}
        self._busiest_bytes_per_s = 0.0

    def send(
        self, peer: int, payload: bytes, priority: Priority, now: float, *, reliable: bool = False
    ) -> bool:
        """Queue `payload`. Return False if the queue for `peer` and `priority` is full.

        An unreliable message is sent once. It may be lost or reordered, but is never duplicated.
        Reliable messages arrive in order per `priority`, or the session ends: after 10 s without
        an acknowledgement everything queued is dropped, and `Station.handle_session` is called at
        both ends once the link works again.
        """
        if reliable:
            max_size, max_backlog = MAX_MESSAGE_BYTES, MAX_RELIABLE_BACKLOG_BYTES
        else:
            max_size, max_backlog = MAX_FRAME_PAYLOAD_BYTES, MAX_UNRELIABLE_BACKLOG_BYTES
        if not 0 < len(payload) <= max_size:
            raise ValueError(f"payload of {len(payload)} bytes is outside 1 to {max_size}")
        link = self._links.get(peer) or self._create_link(peer)
        if link.queue.backlog_bytes[priority] + len(payload) > max_backlog:
            return False
        link.add_message(payload, priority, reliable, now)
        self.active_links[peer] = link
        return True

    def replace_keys(self, link_keys: LinkKeys) -> None:
        """End each link whose key changes, with all that it has queued."""
        for peer, key in link_keys.items():
            if key != self.link_keys[peer]:
                self.link_keys[peer] = key
                for table in (self._links, self.active_links, self._load_marks):
                    table.pop(peer, None)

    def get_backlog_bytes(self, peer: int, priority: Priority = Priority.REPAIR) -> int:
        """Return the bytes that await transmission at `priority` or a more urgent one."""
        link = self._links.get(peer)
        if link is None or not link.queue.items:
            return 0
        return sum(link.queue.backlog_bytes[: priority + 1])

    def get_busy_until(self, peer: int) -> float:
        """Return when the frame now on the transmitter for `peer` ends; it may be in the past."""
        link = self._links.get(peer)
        return self._busy_until if link is None or self._is_shared else link.busy_until

    def get_last_heard(self, peer: int) -> float:
        """Return when the last authentic frame from `peer` arrived, or -inf."""
        link = self._links.get(peer)
        return -INFINITY if link is None else link.last_heard

    def describe_refusals(self, now: float) -> list[str]:
        """Return a message for each peer that has no session because of its protocol version."""
        return [
            describe_version_mismatch(
                describe_address(peer), version, describe_address(self.address)
            )
            for peer, (version, refused_at) in sorted(self._refusals.items())
            if now - refused_at < REFUSAL_LIFETIME_S and self.get_last_heard(peer) < refused_at
        ]

    def estimate_transit_s(self, payload_size: int) -> float:
        """Return the usual time from the start of a frame with one message to its arrival."""
        return (payload_size + FRAME_OVERHEAD_BYTES) / self.bytes_per_s + PROPAGATION_DELAY_S

    def get_max_transit_s(self, peer: int) -> float:
        """Return a bound on the delay of the frame from `peer` that is being received, or inf."""
        link = self._links.get(peer)
        return INFINITY if link is None else link.get_max_transit_s()

    def get_busiest_link_bytes_per_s(self, now: float) -> float:
        """Return the highest transmit rate of a link, over the last window of 10 s or more."""
        elapsed_s = now - self._load_measured_at
        if elapsed_s >= LOAD_WINDOW_S:
            marks = {
                peer: link.sent_bytes - max(link.busy_until - now, 0) * self.bytes_per_s
                for peer, link in self._links.items()
            }
            sizes = [size - self._load_marks.get(peer, 0) for peer, size in marks.items()]
            self._busiest_bytes_per_s = max(sizes, default=0) / elapsed_s
            self._load_marks, self._load_measured_at = marks, now
        return self._busiest_bytes_per_s

    def receive_frame(self, peer: int, frame: bytes, now: float) -> tuple[bool, list[bytes]]:
        """For the host: return whether `frame` starts a session, and the messages it completes."""
        link = self._links.get(peer)
        if link is None:
            if peer not in self.link_keys and not self._admit_candidate(peer, now):
                self.rejected_frame_count += 1
                return False, []
            link = self._create_link(peer)
        session_count = link.session_count
        try:
            messages = link.receive_frame(frame, now)
        except ProtocolError as error:
            self.rejected_frame_count += 1
            messages = []
            # A recorded frame of an earlier release says nothing about a peer that is heard.
            if isinstance(error, PeerVersionError) and now - link.last_heard > SESSION_TIMEOUT_S:
                self._refusals[peer] = error.version, now
        if link.deadline < INFINITY:
            self.active_links[peer] = link
        if link.session_count == session_count:
            return False, messages
        if self.join_filter is not None:
            self.join_filter.confirm_peer(peer)
        return True, messages

    def take_frames(self, now: float) -> list[tuple[float, int, bytes]]:
        """For the host: start transmissions, and return (end time, peer, frame) for each."""
        frames = []
        deadline = INFINITY
        active_links = self.active_links
        links = list(active_links.values())
        if self._is_shared and len(links) > 1:
            links.sort(key=Link.get_priority)
        for link in links:
            if link.deadline <= now and link.busy_until <= now and self._busy_until <= now:
                frame = link.build_frame(now)
                if frame:
                    frames.append((link.busy_until, link.peer, frame))
                    if self._is_shared:
                        self._busy_until = link.busy_until
                        # Moving the link to the end makes equal priorities take turns.
                        active_links[link.peer] = active_links.pop(link.peer)
            if link.deadline == INFINITY:
                del active_links[link.peer]
            elif link.deadline < deadline and link.busy_until < deadline:
                deadline = max(link.deadline, link.busy_until)
        self.deadline = max(deadline, self._busy_until)
        return frames

    def _admit_candidate(self, peer: int, now: float) -> bool:
        if self.join_filter is None:
            return False
        for expired in self.join_filter.take_expired_candidates(now):
            del self._links[expired], self.link_keys[expired]
            self.active_links.pop(expired, None)
        if key := self.join_filter.admit_candidate(peer, now):
            self.link_keys[peer] = key
        return key is not None

    def _create_link(self, peer: int) -> Link:
        if peer not in self.link_keys:
            raise ValueError(f"station {self.address} has no link to {peer}")
        handshake = Handshake(self.address, peer, self.link_keys[peer], self.nonce_source)
        link = self._links[peer] = Link(self.address, peer, handshake, self.bytes_per_s)
        return link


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
