"""Measures the peers' clocks by request and reply, so that the round trip bounds each error.

A message reads the clocks when its frame starts, and a reply states how long the request was held.
So both can wait for a frame that leaves anyway, and no queue adds to the error.
"""

import math
from collections.abc import Callable
from typing import Annotated, NamedTuple

from msgspec import Meta

from gammamesh.protocol.codec.bit_struct import build_codec, read_whole_message
from gammamesh.protocol.codec.bits import BitReader, BitWriter
from gammamesh.protocol.link.port import FrameBuilder, Priority, Radio
from gammamesh.region import messages
from gammamesh.region.clock.drift import MIN_SAMPLE_INTERVAL_S
from gammamesh.region.clock.log_clock import ClockSample, ReplicaClock

DISPUTE_INTERVAL_S = 10.0
RETRY_INTERVAL_S = 5.0
START_INTERVAL_S = 1.5
MAX_ROUND_TRIP_S = 2.0
POLL_MARGIN_S = 0.7
"""Polls are up to 1.9 s apart, so a request that is due this soon does not wait for the next."""
RIDE_WAIT_S, URGENT_RIDE_WAIT_S = 1.0, 0.1

Milliseconds = Annotated[int, Meta(ge=-(2**45), le=2**45)]


class ClockReply(NamedTuple):
    """`log_lead_ms` is log time less the wall clock, or None without a committed log time.

    `echoes` has, for each requesting rank, its `monotonic_ms` plus the time since that arrived.
    """

    wall_time_ms: Milliseconds
    log_lead_ms: Milliseconds | None
    echoes: tuple[tuple[int, Milliseconds], ...]


class ClockMessage(NamedTuple):
    """Each of `requested_ranks` has to reply: at once if `is_urgent`."""

    monotonic_ms: Milliseconds
    requested_ranks: tuple[int, ...]
    is_urgent: bool
    reply: ClockReply | None


CLOCK_CODEC = build_codec(ClockMessage)


class ClockExchange:
    def __init__(
        self,
        own_rank: int,
        peer_addresses: dict[int, int],
        radio: Radio,
        clock: ReplicaClock,
        read_clock: Callable[[float], float],
    ) -> None:
        self.retry_deadline = math.inf
        """When `poll` next has to repeat an unanswered request."""
        self._own_rank = own_rank
        self._peer_addresses = peer_addresses
        self._radio = radio
        self._clock = clock
        self._read_clock = read_clock
        self._requested_at = dict.fromkeys(peer_addresses, -math.inf)
        self._sampled_at = dict.fromkeys(peer_addresses, -math.inf)
        self._due_ranks: set[int] = set()
        self._request_offsets_s: dict[int, float] = {}
        """For each rank that awaits a reply, its request's monotonic time less that of arrival."""
        self._frame_due_at, self._is_urgent = math.inf, False

    def request_sample(self, rank: int) -> None:
        """Make the next `poll` measure the clocks of `rank`, if that is a peer."""
        if rank in self._peer_addresses:
            self._requested_at[rank] = self._sampled_at[rank] = -math.inf

    def receive(self, rank: int, payload: bytes, leader_rank: int | None, now: float) -> None:
        message: ClockMessage = read_whole_message(CLOCK_CODEC, BitReader(payload))
        monotonic_s = message.monotonic_ms / 1000
        received_at = now - self._radio.get_frame_duration_s()
        if self._own_rank in message.requested_ranks:
            self._request_offsets_s[rank] = monotonic_s - received_at
            self._request_frame(rank, message.is_urgent, now)
        reply = message.reply
        if reply is None or (echo_ms := dict(reply.echoes).get(self._own_rank)) is None:
            return
        # It is negative if the peer's oscillator is fast.
        round_trip_s = received_at - echo_ms / 1000
        if abs(round_trip_s) > MAX_ROUND_TRIP_S:
            return
        answered_at, lead_ms = received_at - round_trip_s / 2, reply.log_lead_ms
        wall_offset_s = reply.wall_time_ms / 1000 - answered_at
        log_offset_s = None if lead_ms is None else wall_offset_s + lead_ms / 1000
        error_s = abs(round_trip_s) / 2
        sample = ClockSample(wall_offset_s, log_offset_s, error_s, now, monotonic_s - answered_at)
        if self._clock.observe_sample(rank, sample, leader_rank):
            self._sampled_at[rank] = now
        else:
            self.request_sample(rank)

    def poll(self, leader_rank: int | None, now: float) -> None:
        clock, lacks_time = self._clock, self._clock.offset_s is None
        self.retry_deadline = math.inf
        for rank, address in self._peer_addresses.items():
            interval_s = clock.drift.get_sample_interval_s(rank)
            if lacks_time and leader_rank in (rank, self._own_rank):
                interval_s = START_INTERVAL_S
            elif clock.is_disputed:
                interval_s = min(interval_s, DISPUTE_INTERVAL_S)
            retry_s = min(interval_s, RETRY_INTERVAL_S)
            due_at = max(self._sampled_at[rank] + interval_s, self._requested_at[rank] + retry_s)
            if now + POLL_MARGIN_S >= due_at and self._radio.has_session(address):
                self._due_ranks.add(rank)
                is_unsettled = interval_s <= MIN_SAMPLE_INTERVAL_S or due_at == -math.inf
                self._is_urgent |= is_unsettled and leader_rank is not None
                self._request_frame(rank, self._is_urgent, now)
            elif self._sampled_at[rank] < self._requested_at[rank] and now < due_at:
                self.retry_deadline = min(self.retry_deadline, due_at)

    def _request_frame(self, rank: int, is_urgent: bool, now: float) -> None:
        wait_s = URGENT_RIDE_WAIT_S if is_urgent else RIDE_WAIT_S
        self._frame_due_at = min(self._frame_due_at, now + wait_s)
        self._radio.request_frame(
            self._peer_addresses[rank], self._fill_frame, Priority.CONTROL, self._frame_due_at, now
        )

    def _fill_frame(self, frame: FrameBuilder, now: float) -> None:
        ranks = sorted(self._due_ranks | self._request_offsets_s.keys())
        peers = list(filter(self._radio.has_session, map(self._peer_addresses.__getitem__, ranks)))
        writer, requested_ranks = BitWriter(), sorted(self._due_ranks)
        CLOCK_CODEC.write(
            writer, (round(now * 1000), requested_ranks, self._is_urgent, self._build_reply(now))
        )
        if peers and not frame.add(peers, messages.CLOCK + writer.to_bytes()):
            self._request_frame(ranks[0], True, now)
            return
        self._requested_at |= dict.fromkeys(self._due_ranks, now)
        self._due_ranks, self._request_offsets_s = set(), {}
        self._frame_due_at, self._is_urgent = math.inf, False

    def _build_reply(self, now: float) -> ClockReply | None:
        if not self._request_offsets_s:
            return None
        wall_time, log_time = self._read_clock(now), self._clock.get_committed_time(now)
        return ClockReply(
            round(wall_time * 1000),
            None if log_time is None else round((log_time - wall_time) * 1000),
            tuple(
                (rank, round((now + offset_s) * 1000))
                for rank, offset_s in self._request_offsets_s.items()
            ),
        )
