"""When each peer was last heard, and the messages that wait to be sent to it."""

import math
from collections.abc import Callable

from gammamesh.consensus import limits
from gammamesh.consensus.log import RaftLog
from gammamesh.consensus.messages import Ack, Message, Reject, ShortAck


class PeerContacts:
    """`times[rank]` is the last contact, by a consensus message or by any link-level frame.

    Counting frames keeps a link that is busy with a long entry or with retransmissions from
    looking like a dead peer.
    """

    def __init__(self, peer_ranks: list[int]) -> None:
        self.times = dict.fromkeys(peer_ranks, -math.inf)
        self.joined_at = -math.inf
        """When a peer last started a session."""
        self.loss_margin_s = 0.0
        self._message_times = dict(self.times)
        self._silence_count = 0.0
        self._silence_time = -math.inf

    def record_message(self, peer_rank: int, now: float) -> None:
        self.times[peer_rank] = self._message_times[peer_rank] = now

    def record_frames(self, get_last_heard: Callable[[int], float]) -> None:
        for peer, message_time in self._message_times.items():
            heard_time = min(get_last_heard(peer), message_time + limits.LINK_CREDIT_S)
            self.times[peer] = max(self.times[peer], heard_time)

    def record_leader_silence(self, now: float) -> None:
        """Update `loss_margin_s`, the extra time that a leader on a lossy link is given."""
        decay = math.exp((self._silence_time - now) / limits.SILENCE_MEMORY_S)
        self._silence_count, self._silence_time = self._silence_count * decay + 1, now
        excess_count = max(self._silence_count - limits.USUAL_SILENCE_COUNT, 0.0)
        self.loss_margin_s = min(
            excess_count * limits.MARGIN_PER_SILENCE_S, limits.MAX_LOSS_MARGIN_S
        )

    def is_silent(self, peer_rank: int, now: float) -> bool:
        return now - self.times[peer_rank] > limits.PEER_TIMEOUT_S


class Outbox:
    """Holds each message until the log writes that it depends on are durable.

    Of the messages of one kind for one peer, only the newest that is ready is sent.
    """

    def __init__(self, log: RaftLog) -> None:
        self._log = log
        self._items: list[tuple[int, int, Message]] = []
        """(write barrier, peer rank, message)."""

    @property
    def has_ready_messages(self) -> bool:
        return any(item[0] <= self._log.confirmed_write_count for item in self._items)

    def send_now(self, peer_rank: int, message: Message) -> None:
        self._items.append((0, peer_rank, message))

    def send_when_durable(self, peer_rank: int, message: Message) -> None:
        self.send_after_write(peer_rank, message, self._log.get_write_barrier())

    def send_after_write(self, peer_rank: int, message: Message, write_barrier: int) -> None:
        self._items.append((write_barrier, peer_rank, message))

    def discard(self, peer_rank: int) -> None:
        self._items = [item for item in self._items if item[1] != peer_rank]

    def take(self, peer_ranks: list[int]) -> list[tuple[tuple[int, ...], Message]]:
        """Return each message that is ready once, with those of `peer_ranks` that it is for."""
        if not self._items:
            return []
        confirmed_count, items = self._log.confirmed_write_count, self._items
        self._items = [item for item in items if item[0] > confirmed_count]
        newest: dict[tuple[int, type], Message] = {}
        for barrier, peer, message in items:
            if barrier <= confirmed_count and peer in peer_ranks:
                kind = Ack if isinstance(message, ShortAck) else type(message)
                for superseded in (Ack, Reject) if kind is Ack else (kind,):
                    newest.pop((peer, superseded), None)
                newest[peer, kind] = message
        recipients: dict[Message, list[int]] = {}
        for (peer, _), message in newest.items():
            recipients.setdefault(message, []).append(peer)
        return [(tuple(peers), message) for message, peers in recipients.items()]
