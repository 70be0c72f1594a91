"""Answers the desks' requests for decisions, within the air time that a backlog may take."""

import math
from collections.abc import Callable, Sequence

from gammamesh.protocol.codec.desk_messages import (
    MAX_URGENT_DECISION_COUNT,
    Commit,
    DecisionReply,
    DecisionRequest,
    encode_message,
)
from gammamesh.protocol.link.port import MAX_MESSAGE_BYTES, Priority, Radio
from gammamesh.region.log.archive import read_encoded_decisions
from gammamesh.region.log.store import RegionStore

MAX_REPLY_BYTES, MAX_SHARE_BYTES = 600, 200
MIN_SHARE_FRACTION, MAX_LOAD_FRACTION = 0.2, 0.95
"""Of a follower's radio. Two such shares exceed a busy region's rate of decisions. A share is
larger where the other traffic leaves room below that load."""
MIN_LEADER_FRACTION = 0.04
CROSSING_S = 5.0
"""A request this soon after the reply to another desk's equal one has crossed that reply."""


def _get_start(request: DecisionRequest) -> tuple[int, bool]:
    """Requests with equal results can share a reply."""
    return request.after_sequence, request.has_base


class DecisionReplier:
    """One decision or the last few are urgent. A backlog gets each replica's spare air time.

    Its replies go to all `desks` at once, because they usually have an outage in common.
    """

    def __init__(
        self,
        radio: Radio,
        store: RegionStore,
        desks: Sequence[int],
        create_commit: Callable[[], Commit],
    ) -> None:
        self._radio = radio
        self._store = store
        self._desks = desks
        self._create_commit = create_commit
        self._waiting: dict[int, DecisionRequest] = {}
        self._share_at = -math.inf
        self._load_mark = -math.inf, 0
        """The time of the last share, and the transmitter's byte count with that share."""
        self._shared: dict[int, tuple[tuple[int, bool], float]] = {}
        """By desk, the `_get_start` and the time of the last reply to another's backlog."""

    def handle_session(self, peer: int) -> None:
        self._waiting.pop(peer, None)
        self._shared.pop(peer, None)

    def receive_request(self, peer: int, request: DecisionRequest, now: float) -> None:
        shared_start, shared_at = self._shared.pop(peer, (None, -math.inf))
        lag = self._create_commit().sequence - request.after_sequence
        if request.count == 1 or lag <= MAX_URGENT_DECISION_COUNT:
            self._send_reply([peer], request, MAX_REPLY_BYTES, Priority.FRESH, now)
        elif _get_start(request) != shared_start or now > shared_at + CROSSING_S:
            self._waiting[peer] = request

    def poll(self, is_leader: bool, now: float) -> float:
        """The leader uses idle air time and a small share, because its frames delay the log."""
        radio = self._radio
        while self._waiting and now >= self._share_at:
            peer, request = next(iter(self._waiting.items()))
            others = [desk for desk in self._desks if desk != peer and radio.has_session(desk)]
            self._shared = dict.fromkeys(others, (_get_start(request), now))
            self._waiting = {
                desk: item
                for desk, item in self._waiting.items()
                if desk != peer and _get_start(item) != _get_start(request)
            }
            priority = Priority.BACKFILL if is_leader else Priority.FRESH
            size = self._send_reply([peer, *others], request, MAX_SHARE_BYTES, priority, now)
            min_fraction = MIN_LEADER_FRACTION if is_leader else MIN_SHARE_FRACTION
            self._schedule_share(peer, size, min_fraction, now)
        return self._share_at if self._waiting else math.inf

    def _schedule_share(self, peer: int, size: int, min_fraction: float, now: float) -> None:
        """Set when the share after one of `size` bytes is due."""
        radio, (marked_at, marked_bytes) = self._radio, self._load_mark
        sent_bytes = radio.get_sent_bytes(peer)
        load_fraction = max(sent_bytes - marked_bytes, 0) / (now - marked_at) / radio.bytes_per_s
        fraction = max(MAX_LOAD_FRACTION - load_fraction, min_fraction)
        self._share_at = now + size / (fraction * radio.bytes_per_s)
        self._load_mark = now, sent_bytes + size

    def _send_reply(
        self,
        peers: list[int],
        request: DecisionRequest,
        max_bytes: int,
        priority: Priority,
        now: float,
    ) -> int:
        """Return the size of the reply."""
        decisions = read_encoded_decisions(self._store, request, max_bytes)
        reply = DecisionReply(request.after_sequence, self._create_commit(), *decisions)
        payload = encode_message(reply)
        if len(payload) <= MAX_MESSAGE_BYTES:
            self._radio.multicast(peers, payload, priority, now, reliable=True)
        return len(payload)
