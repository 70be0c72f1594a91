"""A follower's half of ingest: sends its detectors' readings to the leader."""

import math

from gammamesh.protocol.codec.reading_codec import encode_block
from gammamesh.protocol.link.port import Priority, Radio
from gammamesh.region import messages
from gammamesh.region.budget import ReadingBudget
from gammamesh.region.forward_stream import Forward, ForwardEncoder

FRESH_LINK_FRACTION = 0.7
BACKFILL_LINK_FRACTION = 0.45
STREAM_DURATION_S = 300.0
"""Starting a new stream bounds the holes that its ledgers collect."""


class Forwarder:
    def __init__(self, radio: Radio, budget: ReadingBudget) -> None:
        self._radio = radio
        self._budget = budget
        self._encoder = ForwardEncoder()
        self._stream_ends_at = -math.inf

    def end_stream(self) -> None:
        """Call when the leader or the session with it changes."""
        self._stream_ends_at = -math.inf

    def forward(self, leader: int, time_s: int, now: float) -> None:
        radio, budget = self._radio, self._budget
        backlog_bytes = radio.get_backlog_bytes(leader, Priority.BACKFILL)
        if backlog_bytes > budget.link_bytes_per_s:
            return
        if now >= self._stream_ends_at:
            self._encoder, self._stream_ends_at = ForwardEncoder(), now + STREAM_DURATION_S
        fresh = budget.take_fresh(time_s, FRESH_LINK_FRACTION)
        data = self._encoder.encode(Forward(time_s, fresh, budget.pending.take_floors(time_s)))
        budget.record_size(data, fresh)
        radio.send(leader, messages.FORWARD + data, Priority.FRESH, now, reliable=True)
        if budget.pending.has_backfill and backlog_bytes == 0:
            backfill = budget.take_backfill(time_s, BACKFILL_LINK_FRACTION, fresh)
            if backfill.size:
                payload = messages.BACKFILL + encode_block(backfill)
                radio.send(leader, payload, Priority.BACKFILL, now, reliable=True)
