"""Links to detectors that a later plan revision added, which a relay's own plan does not list.

The relay holds a join key. The added detector holds only the link key that derives from that key
and its own address, so it cannot act under another address. See journal/plan-revisions.md.
"""

from collections.abc import Iterable
from hashlib import blake2s

from gammamesh.model.address import is_detector

KEY_BYTES = 16
MAX_CANDIDATE_COUNT = 8
CANDIDATE_TIMEOUT_S = 10.0


def derive_joined_key(join_key: bytes, address: int) -> bytes:
    """Return the key of the link from the added detector `address` to the holder of `join_key`."""
    return blake2s(
        address.to_bytes(4), key=join_key, person=b"gmshjoin", digest_size=KEY_BYTES
    ).digest()


class JoinFilter:
    """Admits unlisted addresses. A candidate is one that has not yet established a session.

    Any sender can claim an address, so candidates are few and expire.
    """

    def __init__(self, address: int, join_key: bytes, revoked_addresses: Iterable[int]) -> None:
        self._address = address
        self._join_key = join_key
        self._revoked_addresses = frozenset(revoked_addresses)
        self._timeouts: dict[int, float] = {}

    def admit_candidate(self, peer: int, now: float) -> bytes | None:
        """Return the link key of `peer`, or None if it may not join now."""
        if (
            not (is_detector(peer) and peer > self._address)
            or peer in self._revoked_addresses
            or len(self._timeouts) >= MAX_CANDIDATE_COUNT
        ):
            return None
        self._timeouts[peer] = now + CANDIDATE_TIMEOUT_S
        return derive_joined_key(self._join_key, peer)

    def confirm_peer(self, peer: int) -> None:
        """Note a session with `peer`, which then never expires."""
        self._timeouts.pop(peer, None)

    def take_expired_candidates(self, now: float) -> list[int]:
        expired = [peer for peer, timeout in self._timeouts.items() if now >= timeout]
        for peer in expired:
            del self._timeouts[peer]
        return expired
