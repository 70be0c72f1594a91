"""Passes consensus messages to the radio, and keeps other traffic from delaying them."""

import math
import sys
from collections.abc import Callable, Iterable, Sequence
from functools import partial

from gammamesh.consensus.node import RaftNode
from gammamesh.consensus.types import Delivery
from gammamesh.protocol.link.port import FrameBuilder, Priority, Radio
from gammamesh.region import messages

IDLE_S, MAX_BULK_INTERVAL_S = 0.03, 2.5
"""A message of a catch-up starts once the transmitter has been idle this long, or this often.

It takes a whole frame. At a bulk priority the radio would cut it, and halve its rate. A follower
only adds to what the leader sends, so it uses nothing but idle time.
"""
MAX_UNCOMMITTED_COUNT, CONGESTED_BULK_INTERVAL_S = 3, 6.0
"""While more entries or a decision await their commit, it starts only this often."""
ROUND_OFFSETS_S = (0.95, 1.45)
"""After an entry, bulk frames end when the next one or its answer is due, and when that is late."""


class CatchUpPacer:
    """Gives the entries, snapshot chunks and counts of a catch-up their turns on the radio."""

    def __init__(self, raft: RaftNode, radio: Radio) -> None:
        self.sent_at = -math.inf
        self.size_fraction = 1.0
        """The last message's part of a full one, and so of the interval."""
        self.has_uncommitted_decision = False
        self._raft = raft
        self._radio = radio

    def get_due_time(self, peer: int) -> float:
        log, free_at = self._raft.log, self._radio.get_busy_until(peer)
        if not self._raft.is_leader:
            return free_at + IDLE_S
        is_congested = log.last.log_index - log.commit_index > MAX_UNCOMMITTED_COUNT
        if is_congested or self.has_uncommitted_decision:
            return max(self.sent_at + self.size_fraction * CONGESTED_BULK_INTERVAL_S, free_at)
        due_at = self.sent_at + self.size_fraction * MAX_BULK_INTERVAL_S
        return max(min(due_at, free_at + IDLE_S), free_at)


class RaftRadio:
    """`addresses` are indexed by rank."""

    def __init__(self, raft: RaftNode, radio: Radio, addresses: Sequence[int]) -> None:
        self.pacer = CatchUpPacer(raft, radio)
        self._raft = raft
        self._radio = radio
        self._addresses = addresses
        self._peers = [address for address in addresses if address != radio.address]
        self._reserved_position = raft.last_position

    def get_deadline(self, now: float) -> float:
        """Return when the messages that wait for a busy transmitter can be sent."""
        free_at = get_free_time(self._radio, self._peers)
        deadline = free_at if free_at > now else free_at + IDLE_S
        return deadline if deadline > now and self._raft.has_messages(now) else math.inf

    def send_messages(self, select_listeners: Callable[[bytes], list[int]], now: float) -> bool:
        """Return whether they include a new entry, or the answer to one.

        They stay in consensus while the transmitter is busy, where newer ones replace them.
        `select_listeners` returns the desks that should overhear a message.
        """
        raft, radio, has_new_entry = self._raft, self._radio, False
        if now < get_free_time(radio, self._peers):
            return False
        for ranks, payload, delivery in raft.take_messages(
            now, partial(self._get_backlog_bytes, now)
        ):
            peers = [self._addresses[rank] for rank in ranks]
            is_reliable = delivery is not Delivery.DATAGRAM
            if not is_reliable and not (peers := list_connected_peers(radio, peers, now)):
                continue
            desks = select_listeners(payload) if delivery is not Delivery.BULK else []
            payload = (messages.OVERHEARD_RAFT if desks else messages.RAFT) + payload
            radio.multicast(
                peers + desks, payload, get_priority(delivery), now, reliable=is_reliable
            )
            if delivery is Delivery.BULK:
                self.pacer.sent_at = now
                self.pacer.size_fraction = len(payload) / raft.size_limits.message_bytes
                continue
            if not raft.is_leader:
                radio.request_frame(peers[0], _close_frame, Priority.CONTROL, now)
            has_new_entry |= raft.last_position != self._reserved_position
            if raft.last_position != self._reserved_position or raft.receiver.is_waiting:
                self._reserved_position = raft.last_position
                for offset_s in ROUND_OFFSETS_S:
                    radio.reserve(peers[0], now + offset_s)
        return has_new_entry

    def _get_backlog_bytes(self, now: float, rank: int, delivery: Delivery) -> int:
        radio, peer = self._radio, self._addresses[rank]
        if delivery is Delivery.BULK and now < self.pacer.get_due_time(peer):
            return sys.maxsize
        return radio.get_backlog_bytes(peer, get_priority(delivery))


def get_priority(delivery: Delivery) -> Priority:
    """New entries and answers go ahead of a catch-up, and of its retransmissions."""
    return Priority.FRESH if delivery is Delivery.BULK else Priority.CONTROL


def get_free_time(radio: Radio, peers: Iterable[int]) -> float:
    """Return when a frame for any of `peers` can start. That may be in the past."""
    return min(map(radio.get_busy_until, peers), default=-math.inf)


def list_connected_peers(radio: Radio, peers: list[int], now: float) -> list[int]:
    """Open the missing sessions. A message that a timer repeats would pile up before them."""
    for peer in peers:
        radio.open_session(peer, now)
    return list(filter(radio.has_session, peers))


def _close_frame(frame: FrameBuilder, now: float) -> None:
    """A vote or an ack arrives only with the end of its frame, so less urgent data waits."""
    frame.close()
