"""Quorum confirmation on a follower, for a desk that cannot reach the leader.

The follower asks the leader for the position of its next entry. Once the follower has applied an
entry of that term at or after that index, its state includes all that was committed before it
asked: the entry was created later, and a deposed leader could not have committed it.
"""

import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass

from gammamesh.model.reading import LogPosition
from gammamesh.protocol.codec.desk_messages import (
    READ_INDEX_DECODER,
    ReadIndexReply,
    ReadIndexRequest,
    encode_message,
)
from gammamesh.protocol.codec.msgpack import decode_message
from gammamesh.protocol.link.port import Priority, Radio
from gammamesh.region.messages import READ_INDEX

MIN_REQUEST_INTERVAL_S = 1.1
MAX_PENDING_COUNT = 8


@dataclass(slots=True)
class PendingRead:
    request_id: int
    callback: Callable[[float], None]
    position: LogPosition | None = None


class FollowerReads:
    """Its messages use only the spare capacity of the link, and are not repeated."""

    def __init__(self, radio: Radio, start_round: Callable[[float], LogPosition | None]) -> None:
        """`start_round` returns the position of the next entry, or None if not the leader."""
        self._radio = radio
        self._start_round = start_round
        self._pending: deque[PendingRead] = deque(maxlen=MAX_PENDING_COUNT)
        self._request_id = 0
        self._requested_at = -math.inf

    def request_confirmation(
        self, leader: int, callback: Callable[[float], None], now: float
    ) -> None:
        """Call back with the time once the applied state is confirmed, which may be never."""
        if now >= self._requested_at + MIN_REQUEST_INTERVAL_S:
            self._request_id, self._requested_at = self._request_id + 1, now
            self._pending.append(PendingRead(self._request_id, callback))
            self._send(leader, ReadIndexRequest(self._request_id), now)

    def receive(self, peer: int, payload: bytes, now: float) -> None:
        message = decode_message(READ_INDEX_DECODER, payload)
        if isinstance(message, ReadIndexReply):
            for read in self._pending:
                if read.request_id == message.request_id:
                    read.position = LogPosition(*message.position)
        elif position := self._start_round(now):
            self._send(peer, ReadIndexReply(message.request_id, position), now)

    def poll(self, applied: LogPosition, now: float) -> None:
        for index in reversed(range(len(self._pending))):
            read = self._pending[index]
            if read.position and read.position.term == applied.term and read.position <= applied:
                for _ in range(index + 1):
                    self._pending.popleft()
                read.callback(now)
                return

    def _send(self, peer: int, message: ReadIndexRequest | ReadIndexReply, now: float) -> None:
        if not self._radio.get_backlog_bytes(peer, Priority.FRESH):
            self._radio.send(peer, READ_INDEX + encode_message(message), Priority.FRESH, now)
