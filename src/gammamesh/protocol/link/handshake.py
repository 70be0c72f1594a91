"""Session establishment: replay protection that needs neither a disk nor a clock.

    initiator   HELLO(a)            under the link key
    responder   WELCOME(b, offer)   under the session key derived from (a, b), its candidate
    initiator   offer, data         under the session key

Each end uses its nonce in at most one session, and accepts a session only on proof that the peer
has seen that nonce: a WELCOME or a data frame under a key derived from it. Replayed frames
therefore never establish a session. Simultaneous handshakes derive the same key.

HELLO has the protocol version in place of a counter. Any other one is refused.

A replayed HELLO cannot be told from a new one. So that it cannot displace one either, each WELCOME
goes to the least recently answered nonce since the last one, and several candidates stay valid.
Of the unanswered nonces, the one that first arrived last has priority, so a replay is new once.
"""

import math
from collections.abc import Callable

from gammamesh.model.errors import ProtocolError
from gammamesh.model.version import PeerVersionError, get_link_version
from gammamesh.protocol.codec.frame import (
    HANDSHAKE_HEADER,
    HEADER_BYTES,
    HELLO,
    NONCE_BYTES,
    PREFIX,
    TAG_BYTES,
    SessionKeys,
    derive_session_keys,
    get_pairwise_tag_bytes,
    is_authentic_handshake,
    seal_handshake,
    seal_welcome,
)

MIN_RETRY_INTERVAL_S = 0.6
MAX_RETRY_INTERVAL_S = 2.5
RETRY_GROWTH = 1.5
WELCOME_INTERVAL_S = 0.5
MAX_NONCE_COUNT = 16
MAX_SEEN_COUNT = 65_536
"""Bounds the memory that a holder of the link key can fill. Further nonces always count as new."""
RETAINED_SEEN_COUNT = 256
"""Kept at the start of a session, so that memory does not grow without replays."""
UNSEEN_SORT_KEY = (-math.inf, -math.inf)


class Handshake:
    """The handshake state of one end of a link."""

    __slots__ = (
        "_address",
        "_link_key",
        "_nonce",
        "_nonce_source",
        "_peer",
        "_retry_interval_s",
        "_session_nonces",
        "_sort_keys",
        "_waiting_nonce",
        "_welcome_allowed_at",
        "candidate_nonces",
        "hello_allowed_at",
        "pending_welcome",
        "unanswered_count",
    )

    def __init__(
        self, address: int, peer: int, link_key: bytes, nonce_source: Callable[[int], bytes]
    ) -> None:
        self._address = address
        self._peer = peer
        self._link_key = link_key
        self._nonce_source = nonce_source
        self._nonce = nonce_source(NONCE_BYTES)
        self._session_nonces = (b"", b"")
        self._retry_interval_s = MIN_RETRY_INTERVAL_S
        self._welcome_allowed_at = -math.inf
        self.hello_allowed_at = -math.inf
        self._waiting_nonce = b""
        self._sort_keys: dict[bytes, tuple[float, float]] = {}
        """(time of the last answer, negated time of the first arrival) of each peer nonce."""
        self.candidate_nonces: tuple[bytes, ...] = ()
        self.pending_welcome: tuple[bytes, bytes] | None = None
        """This end's nonce and the peer's."""
        self.unanswered_count = 0
        """Of HELLOs, since the peer was last heard."""

    def build_hello(self, now: float) -> bytes:
        self.unanswered_count += 1
        self.hello_allowed_at = now + self._retry_interval_s
        self._retry_interval_s = min(self._retry_interval_s * RETRY_GROWTH, MAX_RETRY_INTERVAL_S)
        version = get_link_version(self._address, self._peer)
        header = HANDSHAKE_HEADER.pack(self._peer, self._address, version, 0, 0, HELLO)
        return seal_handshake(self._link_key, header + self._nonce)

    def take_welcome(self, counter: int, offer: bytes, now: float) -> bytes:
        assert self.pending_welcome is not None
        (own_nonce, peer_nonce), self.pending_welcome = self.pending_welcome, None
        self._welcome_allowed_at = now + WELCOME_INTERVAL_S
        prefix = PREFIX.pack(self._peer, self._address, counter)
        return seal_welcome(prefix, self._derive_keys(own_nonce, peer_nonce), own_nonce, offer)

    def receive(self, kind: int, frame: bytes, now: float) -> None:
        """Handle a HELLO, or refuse a handshake frame of another protocol version."""
        if not is_authentic_handshake(self._link_key, frame):
            raise ProtocolError(f"handshake frame from {self._peer} is not authentic")
        version = HANDSHAKE_HEADER.unpack_from(frame)[2]
        if version != get_link_version(self._address, self._peer):
            raise PeerVersionError(version or None)
        if kind != HELLO or len(peer_nonce := frame[HEADER_BYTES:-TAG_BYTES]) != NONCE_BYTES:
            raise ProtocolError(f"handshake frame from {self._peer} is not a HELLO")
        self._receive_hello(peer_nonce, now)

    def derive_candidate(self, peer_nonce: bytes) -> SessionKeys:
        """Return the keys of the session that `peer_nonce` would start."""
        return self._derive_keys(self._nonce, peer_nonce)

    def accept_candidate(self, peer_nonce: bytes) -> None:
        self._session_nonces = (self._nonce, peer_nonce)
        self.discard_candidates()
        self._sort_keys = dict(list(self._sort_keys.items())[-RETAINED_SEEN_COUNT:])
        self._waiting_nonce = b""
        self._retry_interval_s = MIN_RETRY_INTERVAL_S
        self.unanswered_count = 0

    def is_session_nonce(self, peer_nonce: bytes) -> bool:
        return peer_nonce == self._session_nonces[1]

    def end_session(self) -> None:
        """HELLOs then start at their longest interval, since a restarted peer sends its own."""
        self._session_nonces, self._retry_interval_s = (b"", b""), MAX_RETRY_INTERVAL_S

    def discard_candidates(self) -> None:
        """Never again use a key that a WELCOME has used."""
        self._nonce = self._nonce_source(NONCE_BYTES)
        self.candidate_nonces, self.pending_welcome = (), None

    def _receive_hello(self, peer_nonce: bytes, now: float) -> None:
        if len(self._sort_keys) < MAX_SEEN_COUNT:
            self._sort_keys.setdefault(peer_nonce, (-math.inf, -now))
        is_idle = now >= self._welcome_allowed_at + WELCOME_INTERVAL_S and not self.pending_welcome
        if self._waiting_nonce and not is_idle:
            peer_nonce = min(self._waiting_nonce, peer_nonce, key=self._get_sort_key)
        if now < self._welcome_allowed_at or self.pending_welcome:
            self._waiting_nonce = peer_nonce
            raise ProtocolError(f"HELLO from {self._peer} exceeds the rate limit")
        self._waiting_nonce = b""
        if sort_key := self._sort_keys.get(peer_nonce):
            self._sort_keys[peer_nonce] = now, sort_key[1]
        own_session_nonce, peer_session_nonce = self._session_nonces
        if peer_nonce == peer_session_nonce:
            self.pending_welcome = own_session_nonce, peer_nonce
            return
        self.pending_welcome = self._nonce, peer_nonce
        if is_idle and peer_nonce not in self.candidate_nonces:
            # The peer's first data frame normally makes an own HELLO unnecessary.
            self.hello_allowed_at = max(self.hello_allowed_at, now + MIN_RETRY_INTERVAL_S)
        candidates = dict.fromkeys((peer_nonce, *self.candidate_nonces))
        self.candidate_nonces = tuple(candidates)[:MAX_NONCE_COUNT]

    def _get_sort_key(self, peer_nonce: bytes) -> tuple[float, float]:
        return self._sort_keys.get(peer_nonce, UNSEEN_SORT_KEY)

    def _derive_keys(self, own_nonce: bytes, peer_nonce: bytes) -> SessionKeys:
        nonces = (own_nonce, peer_nonce)
        lower, higher = nonces if self._address < self._peer else nonces[::-1]
        tag_bytes = get_pairwise_tag_bytes(self._address, self._peer)
        return derive_session_keys(self._link_key, lower, higher, tag_bytes)
