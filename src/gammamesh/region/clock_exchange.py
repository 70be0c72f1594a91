"""Measures the peers' clocks by request and reply, so that the round trip bounds each error."""

import math
from collections.abc import Callable
from typing import Annotated

import msgspec

from gammamesh.protocol.codec.msgpack import decode_message
from gammamesh.protocol.link.port import Priority, Radio
from gammamesh.region import messages
from gammamesh.region.clock import ClockSample, ReplicaClock

DISPUTE_INTERVAL_S = 10.0
RETRY_INTERVAL_S = 5.0
START_INTERVAL_S = 1.5
MAX_ROUND_TRIP_S = 2.0
MAX_BACKLOG_BYTES = 100

Milliseconds = Annotated[int, msgspec.Meta(ge=-(2**45), le=2**45)]


class ClockRequest(msgspec.Struct, array_like=True, frozen=True, tag=0):
    """`sent_ms` is the sender's monotonic time."""

    sent_ms: Milliseconds


class ClockReply(msgspec.Struct, array_like=True, frozen=True, tag=1):
    """`log_lead_ms` is log time less the wall clock, or None without a committed log time."""

    sent_ms: Milliseconds
    wall_time_ms: Milliseconds
    log_lead_ms: Milliseconds | None
    monotonic_ms: Milliseconds


CLOCK_DECODER: "msgspec.msgpack.Decoder[ClockRequest | ClockReply]" = msgspec.msgpack.Decoder(
    ClockRequest | ClockReply
)


class ClockExchange:
    def __init__(
        self,
        peer_addresses: dict[int, int],
        radio: Radio,
        clock: ReplicaClock,
        read_clock: Callable[[float], float],
    ) -> None:
        self._peer_addresses = peer_addresses
        self._radio = radio
        self._clock = clock
        self._read_clock = read_clock
        self._requested_at = dict.fromkeys(peer_addresses, -math.inf)
        self._sampled_at = dict.fromkeys(peer_addresses, -math.inf)

    def request_sample(self, rank: int) -> None:
        """Make the next `poll` measure the clocks of `rank`, if that is a peer."""
        if rank in self._peer_addresses:
            self._requested_at[rank] = self._sampled_at[rank] = -math.inf

    def receive(self, rank: int, payload: bytes, leader_rank: int | None, now: float) -> None:
        message = decode_message(CLOCK_DECODER, payload)
        if isinstance(message, ClockRequest):
            wall_time, log_time = self._read_clock(now), self._clock.get_committed_time(now)
            lead_ms = None if log_time is None else round((log_time - wall_time) * 1000)
            reply = ClockReply(message.sent_ms, round(wall_time * 1000), lead_ms, round(now * 1000))
            self._send(rank, reply, now)
        elif 0 <= (round_trip_s := now - message.sent_ms / 1000) <= MAX_ROUND_TRIP_S:
            answered_at = now - round_trip_s / 2
            wall_offset_s = message.wall_time_ms / 1000 - answered_at
            lead_ms, monotonic_s = message.log_lead_ms, message.monotonic_ms / 1000 - answered_at
            log_offset_s = None if lead_ms is None else wall_offset_s + lead_ms / 1000
            sample = ClockSample(wall_offset_s, log_offset_s, round_trip_s / 2, now, monotonic_s)
            if self._clock.observe_sample(rank, sample, leader_rank):
                self._sampled_at[rank] = now
            else:
                self.request_sample(rank)

    def poll(self, now: float) -> None:
        max_interval_s = DISPUTE_INTERVAL_S if self._clock.is_disputed else math.inf
        if self._clock.offset_s is None:
            max_interval_s = START_INTERVAL_S
        for rank in self._peer_addresses:
            interval_s = min(self._clock.drift.get_sample_interval_s(rank), max_interval_s)
            retry_s = min(interval_s, RETRY_INTERVAL_S)
            due_at = max(self._sampled_at[rank] + interval_s, self._requested_at[rank] + retry_s)
            if now >= due_at and self._send(rank, ClockRequest(math.floor(now * 1000)), now):
                self._requested_at[rank] = now

    def _send(self, rank: int, message: ClockRequest | ClockReply, now: float) -> bool:
        address = self._peer_addresses[rank]
        backlog_bytes = self._radio.get_backlog_bytes(address, Priority.CONTROL)
        if backlog_bytes > MAX_BACKLOG_BYTES or not self._radio.has_session(address):
            return False
        payload = messages.CLOCK + msgspec.msgpack.encode(message)
        return self._radio.send(address, payload, Priority.CONTROL, now)
