"""A follower's half of ingest: sends its detectors' readings to the leader.

It streams all of them if the leader cannot hear them. Otherwise it sends only what the log lacks.
"""

import math
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from gammamesh.protocol.codec.packed import (
    NO_READINGS,
    Integers,
    PackedReadings,
    drop_duplicates,
    join_readings,
    pack_floors,
)
from gammamesh.protocol.link.port import Priority, Radio
from gammamesh.region import messages
from gammamesh.region.ingest.budget import ReadingBudget
from gammamesh.region.ingest.forward_stream import Forward, ForwardEncoder
from gammamesh.region.ingest.pending import MAX_HELD_COUNT
from gammamesh.region.ingest.recent_codec import RecentBlock, encode_recent
from gammamesh.region.ingest.unlogged_codec import encode_unlogged
from gammamesh.region.log.received_ranges import ReceivedRangeIndex

FRESH_LINK_FRACTION = 0.7
BACKFILL_LINK_FRACTION = 0.45
STREAM_DURATION_S = 300.0
"""Starting a new stream bounds the holes that its ledgers collect."""
BACKFILL_TIMEOUT_S = 4.0
"""A leader that for this long has logged neither a block nor an earlier one lacks that block."""
MIN_PROGRESS_COUNT = 20
UNLOGGED_BACKFILL_COUNT, MAX_UNLOGGED_COUNT = 80, 160
BACKUP_DELAY_S = 3
ACK_DELAY_S = 0.1
"""Unlogged readings wait this long for the frame that acknowledges the entry."""
MAX_JOINING_BYTES = 40
"""A longer message of them would delay that acknowledgement, and follows it."""
ENTRY_DELAY_S = 1.4
"""From the start of a second until a message has to leave to be in time for that second's entry."""


@dataclass(slots=True)
class _BackfillBlock:
    """Old readings that were heard together, and since when the log has taken none of them."""

    readings: PackedReadings
    stalled_at: float


class _InFlightKeys(NamedTuple):
    """Forwarded readings, which are not repeated before the entry of `due_s` has lacked them."""

    keys: Integers
    due_s: int


class Forwarder:
    def __init__(self, radio: Radio, budget: ReadingBudget) -> None:
        self._radio = radio
        self._budget = budget
        self._encoder = ForwardEncoder()
        self._stream_ends_at = -math.inf
        self._reading_total = 0
        self._in_flight: list[_InFlightKeys] = []
        self._unlogged = NO_READINGS
        """The fresh readings that have been forwarded, and that the log still awaits."""
        self._waiting_backfill: list[_BackfillBlock] = []

    def end_stream(self) -> None:
        """Call when the leader or the session with it changes."""
        self._stream_ends_at = -math.inf
        self._waiting_backfill.clear()
        self._in_flight.clear()
        self._unlogged = NO_READINGS

    def forward(self, leader: int, time_s: int, now: float) -> None:
        radio, budget = self._radio, self._budget
        backlog_bytes = radio.get_backlog_bytes(leader, Priority.BACKFILL)
        if backlog_bytes > budget.link_bytes_per_s:
            return
        if now >= self._stream_ends_at:
            self._encoder, self._stream_ends_at = ForwardEncoder(), now + STREAM_DURATION_S
        fresh = budget.take_fresh(time_s, FRESH_LINK_FRACTION)
        data = self._encoder.encode(Forward(time_s, fresh, budget.pending.take_floors(time_s)))
        budget.record_size(len(data), fresh.shape[1])
        # The leader's entry waits for this, so it goes before the halo.
        radio.send(leader, messages.FORWARD + data, Priority.CONTROL, now, reliable=True)
        if budget.pending.has_backfill and backlog_bytes == 0:
            backfill = budget.take_backfill(time_s, BACKFILL_LINK_FRACTION, fresh)
            if backfill.size:
                self._send_backfill(leader, time_s, backfill, now)

    def forward_unlogged(
        self, leader: int, tail: ReceivedRangeIndex, is_backup: bool, log_time: float, now: float
    ) -> None:
        """Send the fresh readings that `tail`, the ledger at the end of the log, lacks.

        Call after each reading entry, which also repeats a lost message. A follower that
        `is_backup` leaves the first attempts to another.
        """
        radio, budget, pending = self._radio, self._budget, self._budget.pending
        is_entry_full = self._is_entry_full(tail)
        fresh = pending.list_unlogged(tail, tail.time_s - BACKUP_DELAY_S * is_backup)
        self._in_flight = [item for item in self._in_flight if item.due_s > tail.time_s]
        for item in self._in_flight:
            fresh = fresh[:, ~np.isin(fresh[0], item.keys)]
        # Many readings that a full entry lacks are waiting at the leader too.
        has_backlog = is_entry_full and fresh.shape[1] >= budget.detector_count
        if has_backlog or radio.get_backlog_bytes(leader, Priority.FRESH):
            return
        can_send_backfill = not radio.get_backlog_bytes(leader, Priority.BACKFILL)
        if fresh.size:
            self._send_fresh(leader, tail, fresh[:, :MAX_UNLOGGED_COUNT], log_time, now)
        if (floors := pack_floors(pending.take_floors(tail.time_s))).size:
            payload = messages.UNLOGGED + encode_recent(
                RecentBlock(tail.time_s, NO_READINGS, floors)
            )
            radio.send(leader, payload, Priority.FRESH, now, reliable=True, delay_s=ACK_DELAY_S)
        if pending.has_backfill:
            readings = pending.take_backfill(tail.time_s, MAX_HELD_COUNT)
            self._waiting_backfill.append(_BackfillBlock(readings, now))
        self._remove_logged_backfill(tail, now)
        if can_send_backfill:
            timeout_s = BACKFILL_TIMEOUT_S + 2 * BACKUP_DELAY_S * is_backup
            self._forward_stalled_backfill(leader, tail, now - timeout_s, now)

    def _send_fresh(
        self,
        leader: int,
        tail: ReceivedRangeIndex,
        readings: PackedReadings,
        log_time: float,
        now: float,
    ) -> None:
        radio, payload = self._radio, messages.FRESH_UNLOGGED + encode_unlogged(tail, readings)
        priority = Priority.CONTROL if len(payload) <= MAX_JOINING_BYTES else Priority.FRESH
        radio.send(leader, payload, priority, now, delay_s=ACK_DELAY_S)
        wait_s = max(radio.get_busy_until(leader) - now, 0)
        wait_s += radio.get_transmitter_backlog_bytes(leader, priority) / radio.bytes_per_s
        due_s = math.ceil(log_time + wait_s - ENTRY_DELAY_S)
        self._in_flight.append(_InFlightKeys(readings[0], due_s))
        self._unlogged = drop_duplicates(join_readings([self._unlogged, readings]))

    def _is_entry_full(self, tail: ReceivedRangeIndex) -> bool:
        """Return whether the log has grown by two seconds, and not only by what was forwarded."""
        logged_count = tail.reading_total - self._reading_total
        forwarded_count = self._unlogged.shape[1]
        if forwarded_count:
            self._unlogged = tail.select_awaited(self._unlogged)
            forwarded_count -= self._unlogged.shape[1]
        self._reading_total, detector_count = tail.reading_total, self._budget.detector_count
        return logged_count >= max(2 * detector_count, forwarded_count + detector_count / 2)

    def _remove_logged_backfill(self, tail: ReceivedRangeIndex, now: float) -> None:
        """The leader logs backfill in the order of arrival, so later blocks wait for their turn."""
        logged_count = 0
        for block in self._waiting_backfill:
            readings = tail.select_awaited(block.readings)
            logged_count += block.readings.shape[1] - readings.shape[1]
            block.readings = readings
            if logged_count >= MIN_PROGRESS_COUNT:
                block.stalled_at = now
        self._waiting_backfill = [block for block in self._waiting_backfill if block.readings.size]

    def _forward_stalled_backfill(
        self, leader: int, tail: ReceivedRangeIndex, stalled_before: float, now: float
    ) -> None:
        parts, free_count = [], UNLOGGED_BACKFILL_COUNT
        for block in self._waiting_backfill:
            if free_count and block.stalled_at <= stalled_before:
                parts.append(block.readings[:, :free_count])
                block.readings = block.readings[:, free_count:].copy()
                free_count -= parts[-1].shape[1]
        if parts:
            self._send_backfill(leader, tail.time_s, drop_duplicates(join_readings(parts)), now)

    def _send_backfill(
        self, leader: int, time_s: int, readings: PackedReadings, now: float
    ) -> None:
        payload = messages.UNLOGGED + encode_recent(RecentBlock(time_s, readings))
        self._radio.send(leader, payload, Priority.BACKFILL, now, reliable=True)
