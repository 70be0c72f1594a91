"""Measures a replica's monotonic clock against its peers', which no step of a wall clock moves."""

from typing import NamedTuple


class _PeerDrift(NamedTuple):
    """`drift_s` is what the peer's clock has gained on this one's, and no correction covers yet."""

    offset_s: float
    error_s: float
    drift_s: float = 0.0
    deadband_s: float = 0.0


class DriftEstimator:
    def __init__(self, replica_count: int) -> None:
        self._quorum_size = replica_count // 2 + 1
        self._peers: dict[int, _PeerDrift] = {}

    def forget_peer(self, rank: int) -> None:
        """Call at a new session: the peer's clock may have another origin."""
        self._peers.pop(rank, None)

    def observe_offset(self, rank: int, offset_s: float, error_s: float) -> None:
        """Take in a peer's monotonic time less this replica's, to within `error_s`."""
        previous = self._peers.get(rank, _PeerDrift(offset_s, error_s))
        # Earlier drift beyond the deadband was the peer's own, or a majority would have shown it.
        kept_s = min(max(previous.drift_s, -previous.deadband_s), previous.deadband_s)
        drift_s = kept_s + offset_s - previous.offset_s
        self._peers[rank] = _PeerDrift(offset_s, error_s, drift_s, max(error_s, previous.error_s))

    def take_correction_s(self) -> float:
        """Return what a majority of the clocks has gained on this one since the last call."""
        peers = self._peers.values()
        if len(peers) < self._quorum_size:
            return 0.0
        gained_s = sorted(peer.drift_s - peer.deadband_s for peer in peers)[-self._quorum_size]
        lost_s = sorted(peer.drift_s + peer.deadband_s for peer in peers)[self._quorum_size - 1]
        correction_s = max(gained_s, 0.0) + min(lost_s, 0.0)
        for rank, peer in self._peers.items():
            self._peers[rank] = peer._replace(drift_s=peer.drift_s - correction_s)
        return correction_s
