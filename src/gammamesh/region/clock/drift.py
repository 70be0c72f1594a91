"""Measures a replica's monotonic clock against its peers', which no step of a wall clock moves."""

from typing import NamedTuple

MIN_SAMPLE_INTERVAL_S, MAX_SAMPLE_INTERVAL_S = 2.0, 20.0
INTERVAL_GROWTH = 1.25
"""The interval restarts at its minimum when a sample shows drift, and grows after any other.

So it settles at about the time in which the two clocks move apart by a sample's error.
"""

MAX_UNCONFIRMED_DRIFT_S = 2.0
"""The errors of two samples can leave this much of a common drift uncorrected."""


class _PeerDrift(NamedTuple):
    """`drift_s` is what the peer's clock has gained on this one's, and no correction covers yet."""

    offset_s: float
    error_s: float
    taken_at: float
    drift_s: float = 0.0
    deadband_s: float = 0.0
    interval_s: float = MIN_SAMPLE_INTERVAL_S


class DriftEstimator:
    def __init__(self, replica_count: int) -> None:
        self._quorum_size = replica_count // 2 + 1
        self._peers: dict[int, _PeerDrift] = {}

    def forget_peer(self, rank: int) -> None:
        """Call at a new session: the peer's clock may have another origin."""
        self._peers.pop(rank, None)

    def observe_offset(self, rank: int, offset_s: float, error_s: float, now: float) -> None:
        """Take in a peer's monotonic time less this replica's, to within `error_s`."""
        previous = self._peers.get(rank, _PeerDrift(offset_s, error_s, now))
        drift_s, gained_s = previous.drift_s, offset_s - previous.offset_s
        later_count = sum(peer.taken_at >= previous.taken_at for peer in self._peers.values())
        if later_count >= self._quorum_size:
            # A majority would have shown the earlier drift by now, so it was the peer's own.
            drift_s = min(max(drift_s, -MAX_UNCONFIRMED_DRIFT_S), MAX_UNCONFIRMED_DRIFT_S)
        interval_s = min(INTERVAL_GROWTH * previous.interval_s, MAX_SAMPLE_INTERVAL_S)
        deadband_s = max(error_s, previous.error_s)
        if abs(gained_s) > deadband_s:
            # If the drift is this clock's own, its correction needs the other peers' samples too.
            interval_s = MIN_SAMPLE_INTERVAL_S
            for other_rank, peer in self._peers.items():
                self._peers[other_rank] = peer._replace(interval_s=interval_s)
        self._peers[rank] = _PeerDrift(
            offset_s, error_s, now, drift_s + gained_s, deadband_s, interval_s
        )

    def get_sample_interval_s(self, rank: int) -> float:
        peer = self._peers.get(rank)
        return MIN_SAMPLE_INTERVAL_S if peer is None else peer.interval_s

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
