"""Copies missing or damaged decisions and archive segments from the region's other replicas.

The order is decisions, cited segments, then other segments, each newest first. One peer's idle air
time is less than the log's rate, so each peer sends another segment at the same time.
"""

import math
import zlib
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

from gammamesh.model.address import get_replica_address
from gammamesh.model.config import Config
from gammamesh.model.errors import ProtocolError
from gammamesh.model.intervals import Interval, subtract_intervals
from gammamesh.model.plan import ReplicaPlan
from gammamesh.protocol.codec.decision_codec import decode_decision, encode_decision
from gammamesh.protocol.codec.desk_messages import encode_message
from gammamesh.protocol.codec.msgpack import decode_message
from gammamesh.protocol.codec.repair_messages import (
    MAX_CHUNK_BYTES,
    REPAIR_DECODER,
    RepairKind,
    RepairReply,
    RepairRequest,
    SegmentHeader,
)
from gammamesh.protocol.link.port import MAX_MESSAGE_BYTES, Priority, Radio
from gammamesh.region.log.store import (
    ArchiveGaps,
    RegionStore,
    RegionWrite,
    Segment,
    create_expired_segment,
    decode_segment,
    encode_segment,
)
from gammamesh.region.messages import REPAIR
from gammamesh.region.scoring.log_prefix import LogPrefix, RecentSegment

CHUNK_DURATION_S = 8.0
MAX_SHORT_BYTES, FIRST_CHUNK_BYTES = 80, 16
DECISION_BATCH_COUNT = 32
CHECK_INTERVAL_S = 5.0
WRITE_CHECK_INTERVAL_S = 0.2
SILENCE_TIMEOUT_S = 15.0
REPLY_TIMEOUT_S = 180.0
"""A busy peer needs this long for a chunk. A reply is lost only with the session."""
BACKOFF_S = 60.0
ABSENCE_LIFETIMES_S = (60.0, 3600.0, 60.0)
"""By kind: how long a peer is not asked again for a range that it lacks."""

SCRUB_INTERVAL_S = 30.0
SCRUB_DECISION_COUNT = 4
LAST_INDEX = 2**60
NO_SEGMENT = SegmentHeader(0, 0, 0, 0, 0, 0)


@dataclass(slots=True)
class _Transfer:
    """With one peer. `data` is the start of the segment of `header`."""

    request: RepairRequest | None = None
    requested_at: float = -math.inf
    failed_at: float = -math.inf
    header: SegmentHeader = NO_SEGMENT
    data: bytes = b""

    def get_claim(self, kind: RepairKind) -> Interval | None:
        """Return the range of that `kind` for which no other peer is asked meanwhile."""
        request = self.request
        if kind is RepairKind.DECISIONS:
            return request.interval if request and request.kind is kind else None
        if self.data:
            return self.header.first_index, self.header.last_index
        return (0, LAST_INDEX) if request else None


class Absence(NamedTuple):
    peer: int
    kind: RepairKind
    interval: Interval
    replied_at: float


def find_prefix(
    store: RegionStore, recent_segments: Sequence[RecentSegment], request: RepairRequest
) -> Segment | None:
    """Return the newest requested segment, without the entries after the requested ones.

    It may still be open, so that a replica does not wait for entries that it has.
    """
    last_index, is_cited = request.interval[1], request.kind is RepairKind.CITED_SEGMENTS
    segment = store.find_segment(request.interval, is_cited)
    if segment is not None and segment.last_index > last_index and segment.data:
        ledger_state, entries = decode_segment(segment.data)
        data = encode_segment(ledger_state, entries[: last_index + 1 - segment.first_index])
        return segment._replace(last_index=last_index, data=data)
    if is_cited or (segment is not None and segment.last_index >= last_index):
        return segment
    for item in recent_segments:
        if item.span_s and 0 < last_index - item.after_index <= len(item.entries):
            data = encode_segment(item.ledger_state, item.entries[: last_index - item.after_index])
            return Segment(item.after_index + 1, last_index, *item.span_s, data)
    return segment


def build_reply(
    store: RegionStore,
    recent_segments: Sequence[RecentSegment],
    request: RepairRequest,
    applied_term: int,
) -> RepairReply:
    kind, (first, last) = request.kind, request.interval
    if applied_term < request.term:
        return RepairReply(kind, request.interval)
    if kind is RepairKind.DECISIONS:
        parts: list[bytes] = []
        for sequence in range(last, max(first - 1, last - DECISION_BATCH_COUNT), -1):
            if sum(map(len, parts)) < request.max_bytes:
                parts += map(encode_decision, store.read_decisions(sequence - 1, 1))
        return RepairReply(kind, request.interval, tuple(parts))
    segment = find_prefix(store, recent_segments, request)
    if segment is None:
        return RepairReply(kind, request.interval)
    first_index, last_index, first_s, last_s, data = segment
    checksum = zlib.crc32(data)
    header = SegmentHeader(first_index, last_index, first_s, max(last_s, 0), len(data), checksum)
    offset = request.resume_offset if request.resume_checksum == checksum else 0
    end = offset + request.max_bytes
    pins = tuple(store.list_pins(first_s, last_s)) if 0 < len(data) <= end else ()
    return RepairReply(kind, request.interval, (data[offset:end],), header, offset, pins)


class ArchiveRepair:
    """It also reads a little of the archive every SCRUB_INTERVAL_S, which finds damaged rows.

    The caller keeps `applied_term` at the term of the replica's applied position.
    """

    def __init__(
        self, plan: ReplicaPlan, config: Config, radio: Radio, store: RegionStore, log: LogPrefix
    ) -> None:
        self._log = log
        self._region = plan.layout.region
        self._rank = plan.rank
        self._radio = radio
        self._store = store
        self._chunk_bytes = min(
            math.ceil(CHUNK_DURATION_S * config.radio.bytes_per_s), MAX_CHUNK_BYTES
        )
        self._peer_ranks = {
            get_replica_address(self._region, rank): rank
            for rank in range(plan.replica_count)
            if rank != plan.rank
        }
        self.has_write = False
        self.applied_term = 0
        self._write = RegionWrite(self._region)
        self._transfers = {peer: _Transfer() for peer in self._peer_ranks}
        self._interrupted: tuple[SegmentHeader, bytes] | None = None
        """The start of a segment from a peer that has failed, for the next free one to continue."""
        self._absences: list[Absence] = []
        self._replied_at = self._scrub_deadline = -math.inf
        self._outdated_gaps: ArchiveGaps | None = None
        self._scrub_index, self._scrub_sequence = LAST_INDEX, 0

    def fill_write(self, write: RegionWrite) -> None:
        write.decisions += self._write.decisions
        write.segments += self._write.segments
        write.pins += self._write.pins
        self._write, self.has_write = RegionWrite(self._region), False

    def list_supplying_ranks(self) -> list[int]:
        """Return the peers that are sending a segment which this replica lacks."""
        return [self._peer_ranks[peer] for peer, item in self._transfers.items() if item.data]

    def handle_session(self, peer: int) -> None:
        self._transfers[peer].request = None

    def receive(self, peer: int, payload: bytes, now: float) -> None:
        message = decode_message(REPAIR_DECODER, payload[len(REPAIR) :])
        if isinstance(message, RepairRequest):
            reply = build_reply(self._store, self._log.recent_segments, message, self.applied_term)
            self._send(peer, reply, now)
            return
        transfer = self._transfers[peer]
        request = transfer.request
        if request is None or (message.kind, message.interval) != (request.kind, request.interval):
            return
        if not message.parts:
            self._absences.append(Absence(peer, message.kind, message.interval, now))
        elif message.header is not None:
            self._receive_chunk(transfer, message, message.header)
            self._expire_refuted_absences(message.kind, message.header, now)
        else:
            self._receive_decisions(message)
        transfer.request, self._replied_at = None, now

    def poll(self, now: float, is_caught_up: bool, leader_rank: int | None) -> float:
        """Repair waits for a leader, so that it does not slow an election or this catch-up."""
        if now >= self._scrub_deadline:
            self._scrub_deadline = now + SCRUB_INTERVAL_S
            self._scrub_archive()
        for peer, transfer in self._transfers.items():
            silence_s = now - max(transfer.requested_at, self._radio.get_last_heard(peer))
            is_overdue = now - transfer.requested_at > REPLY_TIMEOUT_S
            if transfer.request and (is_overdue or silence_s > SILENCE_TIMEOUT_S):
                self._transfers[peer] = _Transfer(failed_at=now)
                if transfer.data:
                    self._interrupted = transfer.header, transfer.data
        gaps = self._store.get_gaps()
        if not (is_caught_up and leader_rank is not None and any(gaps)):
            return now + CHECK_INTERVAL_S
        if gaps is self._outdated_gaps and now - self._replied_at < CHECK_INTERVAL_S:
            return now + WRITE_CHECK_INTERVAL_S
        self._absences = [
            item
            for item in self._absences
            if now < item.replied_at + ABSENCE_LIFETIMES_S[item.kind]
        ]
        for peer in sorted(self._transfers, key=lambda peer: self._peer_ranks[peer] == leader_rank):
            transfer = self._transfers[peer]
            if transfer.request is None and now >= transfer.failed_at + BACKOFF_S:
                if self._interrupted and not transfer.data:
                    (transfer.header, transfer.data), self._interrupted = self._interrupted, None
                transfer.request, transfer.requested_at = self._build_request(peer, gaps), now
                if transfer.request is None:
                    transfer.data = b""
                else:
                    self._send(peer, transfer.request, now)
        return now + CHECK_INTERVAL_S

    def _build_request(self, peer: int, gaps: ArchiveGaps) -> RepairRequest | None:
        """Continue the segment that is under way, or else choose the most urgent range."""
        transfer = self._transfers[peer]
        others = [item for item in self._transfers.values() if item is not transfer]
        for kind in RepairKind:
            missing = gaps.sequences if kind is RepairKind.DECISIONS else gaps.log_indexes
            excluded = [item.interval for item in self._absences if item[:2] == (peer, kind)]
            if transfer.data and kind is not RepairKind.DECISIONS:
                first, last = transfer.header[:2]
                excluded += [(0, first - 1), (last + 1, LAST_INDEX)]
            else:
                excluded += filter(None, (item.get_claim(kind) for item in others))
            if candidates := subtract_intervals(missing, excluded):
                first, last = candidates[-1]
                if kind is RepairKind.DECISIONS:
                    first = max(first, last - DECISION_BATCH_COUNT + 1)
                # A segment's first chunk only tells its range, for which the other peers wait.
                is_first = kind is not RepairKind.DECISIONS and not transfer.data
                max_bytes = FIRST_CHUNK_BYTES if is_first else self._chunk_bytes
                resumed = transfer.header.checksum, len(transfer.data)
                return RepairRequest(kind, (first, last), max_bytes, *resumed, self.applied_term)
        return None

    def _expire_refuted_absences(self, kind: RepairKind, header: SegmentHeader, now: float) -> None:
        """A peer that lacked a segment which exists was behind, so ask it again after BACKOFF_S."""
        self._absences = [
            item
            for item in self._absences
            if item.kind is not kind
            or now < item.replied_at + BACKOFF_S
            or not (
                item.interval[0] <= header.last_index and header.first_index <= item.interval[1]
            )
        ]

    def _receive_decisions(self, reply: RepairReply) -> None:
        decisions = [decode_decision(data, self._region) for data in reply.parts]
        first, last = reply.interval
        if not all(first <= decision.sequence <= last for decision in decisions):
            raise ProtocolError(f"repaired decisions are outside sequences {first} to {last}")
        self._write.decisions += decisions
        self.has_write, self._outdated_gaps = True, self._store.get_gaps()

    def _receive_chunk(
        self, transfer: _Transfer, reply: RepairReply, header: SegmentHeader
    ) -> None:
        first = max(reply.interval[0], header.first_index)
        last = min(reply.interval[1], header.last_index)
        # The archive would serve later entries before this replica has applied them.
        is_too_long = header.size > 0 and header.last_index > last
        if first > last or is_too_long or reply.offset not in (0, len(transfer.data)):
            raise ProtocolError(f"chunk at {reply.offset} of {header} does not match the request")
        transfer.header, transfer.data = header, transfer.data[: reply.offset] + reply.parts[0]
        if len(transfer.data) < header.size:
            return
        if zlib.crc32(transfer.data) == header.checksum:
            segment = Segment(*header[:4], transfer.data)
            self._write.segments.append(
                segment if header.size else create_expired_segment(first, last)
            )
            self._write.pins += reply.pins
            self.has_write, self._outdated_gaps = True, self._store.get_gaps()
        transfer.header, transfer.data = NO_SEGMENT, b""

    def _scrub_archive(self) -> None:
        segment = self._store.find_segment((1, self._scrub_index))
        self._scrub_index = segment.first_index - 1 if segment else LAST_INDEX
        decisions = self._store.read_decisions(self._scrub_sequence, SCRUB_DECISION_COUNT)
        self._scrub_sequence = decisions[-1].sequence if decisions else 0

    def _send(self, peer: int, message: RepairRequest | RepairReply, now: float) -> None:
        payload = REPAIR + encode_message(message)
        # A short message has a share of a busy transmitter, so that no range stays claimed.
        priority = Priority.BACKFILL if len(payload) <= MAX_SHORT_BYTES else Priority.REPAIR
        if len(payload) <= MAX_MESSAGE_BYTES:
            self._radio.send(peer, payload, priority, now, reliable=True)
