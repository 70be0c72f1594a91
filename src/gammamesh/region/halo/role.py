"""Chooses the replica that transmits the halo, so that the leader's radio stays free for the log.

It is the follower of the lowest rank. Only the leader hears all followers, so while that one is
silent or lags, the leader names another, or itself, in notices that share its entries' frames.
After a long absence, that one keeps the role until the first has had time for its sessions.
"""

import math

from gammamesh.consensus.limits import MAX_LAG_ENTRY_COUNT, PEER_TIMEOUT_S
from gammamesh.consensus.node import RaftNode
from gammamesh.model.errors import ProtocolError
from gammamesh.protocol.link.port import Priority, Radio
from gammamesh.region import messages

MAX_SILENCE_S = 5.5
NOTICE_LIFETIME_S = 8.0
NOTICE_INTERVAL_S = 1.9
MIN_ABSENCE_S, RETURN_DELAY_S = 8.0, 120.0
"""After a shorter absence, the default sender has its sessions, and takes the role back at once.

The substitute is usually the heads' parent too, so it keeps the role no longer than needed.
"""


class HaloRole:
    def __init__(self, peer_addresses: dict[int, int], radio: Radio, raft: RaftNode) -> None:
        self._peer_addresses = peer_addresses
        self._radio = radio
        self._raft = raft
        self._named_rank, self._named_term, self._named_at = 0, -1, -math.inf
        self._follower_at = math.inf
        """When this leader last had a follower that could send, or first had none."""
        self._fit_term, self._fit_at, self._absent_at = -1, -math.inf, -math.inf
        """When this leader last found the default sender able to send, and absent for long."""

    def is_sender(self, now: float) -> bool:
        return self._raft.is_caught_up and self._raft.rank == self._get_sender_rank(now)

    def receive_notice(self, peer_rank: int, payload: bytes, now: float) -> None:
        if len(payload) != 1:
            raise ProtocolError(f"a notice of the halo's sender has {len(payload)} bytes")
        if peer_rank == self._raft.leader_rank:
            self._named_rank, self._named_term, self._named_at = payload[0], self._raft.term, now

    def send_notice(self, now: float) -> None:
        """Call on the leader when it sends an entry, whose frame the notice shares."""
        raft, leadership = self._raft, self._raft.leadership
        if leadership is None or not raft.is_caught_up:
            return
        min_index = max(raft.log.commit_index - MAX_LAG_ENTRY_COUNT, 1)
        ranks = [
            rank
            for rank, stream in leadership.streams.items()
            if stream.is_voter
            and stream.match_index >= min_index
            and now - self._radio.get_last_heard(self._peer_addresses[rank]) < MAX_SILENCE_S
        ]
        self._follower_at = now if ranks else min(self._follower_at, now)
        if not ranks and now < self._follower_at + PEER_TIMEOUT_S:
            return  # The leader's radio is the last resort.
        default_rank, sender_rank = self._get_default_rank(), self._get_sender_rank(now)
        if default_rank in ranks or self._fit_term != raft.term:
            self._fit_term, self._fit_at = raft.term, now
        elif now >= self._fit_at + MIN_ABSENCE_S:
            self._absent_at = now
        is_absent = default_rank not in ranks or now < self._absent_at + RETURN_DELAY_S
        is_kept = is_absent and sender_rank in ranks
        rank = sender_rank if is_kept else min(ranks, default=raft.rank)
        is_due = rank != default_rank and now >= self._named_at + NOTICE_INTERVAL_S
        if is_due or rank != sender_rank:
            self._named_rank, self._named_term, self._named_at = rank, raft.term, now
            addresses = map(self._peer_addresses.__getitem__, leadership.list_live_ranks())
            if peers := list(filter(self._radio.has_session, addresses)):
                self._radio.multicast(
                    peers, messages.HALO_ROLE + bytes([rank]), Priority.CONTROL, now
                )

    def _get_sender_rank(self, now: float) -> int:
        is_named = self._named_term == self._raft.term and now < self._named_at + NOTICE_LIFETIME_S
        return self._named_rank if is_named else self._get_default_rank()

    def _get_default_rank(self) -> int:
        return int(self._raft.leader_rank == 0 and bool(self._peer_addresses))
