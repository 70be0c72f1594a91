"""Fills the frames of a detector's one transmitter.

The round goes first, once a second, with every queued reading and the NACKs for the children. A
frame on the air cannot be interrupted, so acknowledgements, many late readings and backfill go in
a frame that ends before the next round. Where the rounds leave no such gap, they join a round.
"""

import math
from collections import deque
from collections.abc import Callable, Sequence

from gammamesh.model.address import is_detector, split_replica_address
from gammamesh.protocol.codec.frame import MAX_FRAME_BYTES
from gammamesh.protocol.codec.mesh_uplink import (
    COUNT_HEADER_BYTES,
    SHORT_TIME_CODE_MASK,
    Addressees,
    Batch,
    Count,
    encode_batch,
    encode_count,
    subtract_time_codes,
)
from gammamesh.protocol.link.port import (
    FRAME_OVERHEAD_BYTES,
    FrameBuilder,
    Priority,
    Radio,
)
from gammamesh.protocol.mesh.downlink import Downlink
from gammamesh.protocol.mesh.merger import RoundMerger
from gammamesh.protocol.mesh.queues import (
    MAX_BATCH_COUNT,
    ReadingQueue,
    RecordQueue,
    SendHistory,
    SentBatch,
)
from gammamesh.protocol.mesh.router import Router

MIN_LATE_COUNT, MIN_LATE_SHARE, MAX_LATE_COUNT = 2, 0.4, 8
"""Late readings get a frame of their own from this share of a relay's slots on, within these
limits. Fewer take less than the frame's header, and wait for the next round."""
MIN_LATE_BYTES = 10
ROUND_COUNT_PER_SLOT, BACKFILL_COUNT_PER_SLOT = 4, 1
MIN_ROUND_BYTES = 40
MAX_BATCH_HEADER_BYTES = 10
MAX_ROUND_S = 0.95
ROUND_ACK_BYTES = 40
GAP_RETRY_S = 0.5
SESSION_TIMEOUT_S = 4.0
"""A solicitation waits this long for its link's handshake."""
MAX_SHORT_CODE_ERROR_S = 8
MAX_RESEND_AGE_S = 22.0
"""After a longer outage, the runs that the replica requests anyway take fewer bytes."""
MAX_QUERY_COUNT = 4
MIN_QUERY_GAP_S = 0.5
"""A query or answer that fits no gap may overrun one of this length, which delays one round."""


class Transmitter:
    """Callers add to the public queues, and then call `request_frame`.

    `build_solicits(peer, now)` returns the messages of a solicitation whose frame starts `now`.
    `parent_offset_s` is the time of the parent's last beacon less `now`.
    """

    __slots__ = (
        "_addressees",
        "_build_solicits",
        "_downlink",
        "_has_query_waited",
        "_is_round_due",
        "_is_starved",
        "_merger",
        "_radio",
        "_router",
        "_slot",
        "_solicited",
        "_time_code",
        "backfill",
        "history",
        "late_count",
        "parent_offset_s",
        "queries",
        "readings",
        "urgent",
    )

    def __init__(
        self,
        slot: int,
        radio: Radio,
        router: Router,
        merger: RoundMerger,
        downlink: Downlink,
        build_solicits: Callable[[int, float], list[bytes]],
    ) -> None:
        self.readings = ReadingQueue()
        self.urgent = RecordQueue()
        self.backfill = RecordQueue()
        self.queries: deque[tuple[Sequence[int], bytes]] = deque(maxlen=MAX_QUERY_COUNT)
        self.history = SendHistory()
        self.late_count = 0
        self.parent_offset_s = 0.0
        self._slot = slot
        self._radio = radio
        self._router = router
        self._merger = merger
        self._downlink = downlink
        self._build_solicits = build_solicits
        self._solicited: dict[int, float] = {}
        self._is_round_due = self._has_query_waited = False
        self._time_code: int | None = None
        self._is_starved = False
        """Other traffic has waited since the last round, and no frame has had room for it."""
        ranks = {peer: split_replica_address(peer)[1] for peer in router.replicas}
        rank_mask = sum(1 << rank for rank in ranks.values())
        self._addressees = {peer: Addressees(rank_mask, rank) for peer, rank in ranks.items()}

    def add_round(self, time_code: int | None) -> None:
        """Send all queued readings, as the round of `time_code` unless that is None."""
        self._is_round_due, self._time_code = True, time_code

    def add_solicitation(self, peer: int, now: float) -> None:
        self._solicited[peer] = now + SESSION_TIMEOUT_S
        self._radio.open_session(peer, now)

    def resend_batches(self, batches: Sequence[SentBatch]) -> None:
        for batch in batches:
            self.readings.add_readings(batch.readings)
            self.urgent.add_records(batch.urgent_records)
            self.backfill.add_records(batch.backfill_records)
            self.late_count += len(batch.readings)

    def resend_since(self, since: float, now: float) -> None:
        """Send the batches from `since` on again, because the route that they took has failed."""
        batches = self.history.take_since(since)
        if now - since <= MAX_RESEND_AGE_S:
            self.resend_batches(batches)

    def request_frame(self, now: float, gap_delay_s: float = 0.0) -> None:
        if self._is_round_due or any(map(self._radio.has_session, self._solicited)):
            due_at = now
        elif self._downlink.due_peers or self._has_batch_for_gap() or self.queries:
            due_at = now + gap_delay_s
        else:
            return
        self._radio.request_frame(self._router.parent, self._fill_frame, Priority.FRESH, due_at)

    def list_uplink_peers(self) -> Sequence[int]:
        """A head sends to all its replicas, so that the leader hears it and no election matters."""
        parent = self._router.parent
        return (parent,) if is_detector(parent) else self._router.replicas

    def _has_batch_for_gap(self) -> bool:
        return bool(self.backfill.records) or self._has_late_readings()

    def _has_late_readings(self) -> bool:
        if self.late_count < MIN_LATE_COUNT:
            return False
        slot_count = self._downlink.count_slots() + 1
        return self.late_count >= min(MIN_LATE_SHARE * slot_count, MAX_LATE_COUNT)

    def _fill_frame(self, frame: FrameBuilder, now: float) -> None:
        is_sent = True
        if self._is_round_due:
            self._add_round(frame, now)
        elif not (self._solicited and self._add_solicits(frame, now)):
            unused_size = self._get_unused_size(self._merger.get_free_s(now))
            is_sent = self._add_ack(frame, unused_size, now)
            if self._has_batch_for_gap():
                is_sent |= self._add_gap_batch(frame, unused_size, now)
            self._is_starved &= not is_sent
            if self.queries and not (is_sent or self._is_starved):
                is_sent = self._add_query(frame, unused_size, now)
        self.request_frame(now, 0.0 if is_sent else GAP_RETRY_S)

    def _get_unused_size(self, duration_s: float) -> float:
        """Return how much shorter than the longest a frame of `duration_s` is."""
        return max(MAX_FRAME_BYTES - duration_s * self._radio.bytes_per_s, 0)

    def _add_round(self, frame: FrameBuilder, now: float) -> None:
        downlink, peers = self._downlink, self.list_uplink_peers()
        has_ack = self._is_starved and bool(downlink.due_peers)
        if (count := self._take_own_count(now)) is not None:
            frame.add(peers, encode_count(count))
        else:
            max_size = frame.get_free_bytes(peers) - self._get_unused_size(MAX_ROUND_S)
            max_size = max(max_size - has_ack * ROUND_ACK_BYTES, MIN_ROUND_BYTES)
            self._add_batch(frame, max_size, self._time_code, self._is_starved, now)
        if downlink.children and (nacks := downlink.take_nacks(now))[0]:
            frame.add(*nacks)
        if has_ack:
            self._add_ack(frame, 0, now)
        self._is_round_due, self._has_query_waited = False, bool(self.queries)
        self._is_starved = bool(downlink.due_peers or self.backfill.records)

    def _take_own_count(self, now: float) -> Count | None:
        """Return the round in its short form, if the parent is sure to complete that rightly."""
        readings, router, history = self.readings.readings, self._router, self.history
        if len(readings) != 1 or self.urgent.records or history.repaired_mask or self._is_starved:
            return None
        ((slot, time_code, tagged_count),) = readings
        error_s = subtract_time_codes(time_code, math.floor(now + self.parent_offset_s))
        if (
            (slot, time_code) != (self._slot, self._time_code)
            or abs(error_s) > MAX_SHORT_CODE_ERROR_S
            or not router.has_relayed_route(now)
        ):
            return None
        short_time_code = time_code & SHORT_TIME_CODE_MASK
        count = Count(
            history.next_sequence, short_time_code, tagged_count, now > router.ack_overdue_at
        )
        history.add_batch(
            SentBatch(self._estimate_arrival(COUNT_HEADER_BYTES, now), list(readings))
        )
        readings.clear()
        return count

    def _add_gap_batch(self, frame: FrameBuilder, unused_size: float, now: float) -> bool:
        max_size = frame.get_free_bytes(self.list_uplink_peers()) - unused_size
        min_size = MIN_LATE_BYTES if self._has_late_readings() else len(self.backfill.records[0])
        if max_size < MAX_BATCH_HEADER_BYTES + min_size:
            return False
        self._add_batch(frame, max_size, None, True, now)
        return True

    def _add_batch(
        self,
        frame: FrameBuilder,
        max_size: float,
        time_code: int | None,
        has_backfill: bool,
        now: float,
    ) -> None:
        """Add what fits: statuses and witnesses in up to half of it, readings, then backfill."""
        history, router = self.history, self._router
        urgent = self.urgent.take_records(
            max_size / 2 if self.readings.readings else max_size - MAX_BATCH_HEADER_BYTES
        )
        header = Batch(
            history.next_sequence,
            time_code,
            (),
            b"".join(urgent),
            now > router.ack_overdue_at,
            history.repaired_mask,
            self._addressees.get(router.parent),
        )
        readings, message = self.readings.take_readings(
            lambda part: encode_batch(header._replace(readings=part)),
            max_size,
            self._get_max_count_per_slot(is_round=time_code is not None),
        )
        backfill = self.backfill.take_records(max_size - len(message)) if has_backfill else []
        message += b"".join(backfill)
        frame.add(self.list_uplink_peers(), message)
        history.add_batch(
            SentBatch(self._estimate_arrival(len(message), now), readings, urgent, backfill)
        )
        self.late_count = len(self.readings.readings)

    def _get_max_count_per_slot(self, *, is_round: bool) -> int:
        """One slot's backlog must neither lengthen the round nor starve the runs."""
        if self.backfill.records:
            return BACKFILL_COUNT_PER_SLOT
        return ROUND_COUNT_PER_SLOT if is_round else MAX_BATCH_COUNT

    def _estimate_arrival(self, message_size: int, now: float) -> float:
        return now + (FRAME_OVERHEAD_BYTES + message_size) / self._radio.bytes_per_s

    def _add_ack(self, frame: FrameBuilder, unused_size: float, now: float) -> bool:
        downlink = self._downlink
        downlink.due_peers = dict.fromkeys(filter(self._radio.has_session, downlink.due_peers))
        if not (peers := list(downlink.due_peers)):
            return False
        max_size = frame.get_free_bytes(peers) - unused_size
        if message := downlink.take_ack(max_size, now):
            frame.add(peers, message)
        return bool(message)

    def _add_query(self, frame: FrameBuilder, unused_size: float, now: float) -> bool:
        peers, message = self.queries[0]
        is_fitting = len(message) <= frame.get_free_bytes(peers) - unused_size
        can_overrun = self._has_query_waited and self._merger.get_free_s(now) >= MIN_QUERY_GAP_S
        if is_fitting or can_overrun:
            self._has_query_waited = False
            frame.add(*self.queries.popleft())
            return True
        return False

    def _add_solicits(self, frame: FrameBuilder, now: float) -> bool:
        """Solicit one peer. Return False if none has a session."""
        self._solicited = {peer: at for peer, at in self._solicited.items() if now < at}
        peer = next(filter(self._radio.has_session, self._solicited), None)
        if peer is None:
            return False
        del self._solicited[peer]
        for message in self._build_solicits(peer, now):
            frame.add((peer,), message)
        return True
