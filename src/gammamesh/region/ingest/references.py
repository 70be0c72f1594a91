"""Entries by reference: the leader omits the counts, which its followers have heard themselves.

A reference is a length byte, that much parity, and the start of the entry, through its keys. A
follower codes the entry again, and consensus compares its digest with the leader's. So nothing here
can put a wrong entry in a log. A follower requests the counts that the parity cannot supply.
"""

import math
from dataclasses import dataclass, field

import numpy as np

from gammamesh.consensus.leader import Leadership
from gammamesh.consensus.limits import MAX_BUFFERED_ENTRY_COUNT
from gammamesh.consensus.messages import compute_entry_digest, expand_index_tag, get_index_tag
from gammamesh.consensus.node import RaftNode
from gammamesh.model.errors import ProtocolError
from gammamesh.protocol.codec import parity
from gammamesh.protocol.codec.count_requests import (
    CountReply,
    CountRequest,
    decode_reply,
    decode_request,
    encode_reply,
    encode_request,
)
from gammamesh.protocol.codec.packed import (
    NO_KEYS,
    NO_READINGS,
    TIME_BITS,
    PackedReadings,
    sort_readings,
    unpack_floors,
)
from gammamesh.protocol.link.port import FRAME_OVERHEAD_BYTES, Priority, Radio
from gammamesh.region import messages
from gammamesh.region.ingest.pending import PendingReadings
from gammamesh.region.ingest.shortfall import REPAIR_COST_FACTOR, ShortfallEstimator
from gammamesh.region.log.entries import is_reading_entry
from gammamesh.region.log.raft_radio import IDLE_S, CatchUpPacer
from gammamesh.region.log.received_ranges import EntryKeys, ReceivedRangeIndex
from gammamesh.region.log.tail import LogTail

MAX_DATAGRAM_BYTES = 200
MIN_KEPT_ENTRY_COUNT = 64
CATCH_UP_LAG_COUNT = 6
"""A request this far behind the commit says nothing about new entries, and is for a catch-up."""
DIGEST_BYTES = 7
SHARE_DECAY = 1 / 8
"""Of the running mean of the share of counts that followers request.

It also decays while entries go whole, so that a reference is tried again.
"""
REPLY_SHARE = 0.15
"""Of an entry's size, about what the replies to its reference take."""
MIN_PARITY_BYTES = 8
"""Less would not replace one relay's counts, and is not sent."""
COMMIT_WAIT_S, REPLY_DELAY_S = 0.1, 0.9
"""If another follower commits the entry this soon, the reply waits for the next entry's frame."""

REQUEST_INTERVALS_S = (1.3, 1.3, 1.3, 2.6, 5.0, 8.0)
"""How long each request for the counts of one entry awaits its reply.

After the last, or if the leader lacks the counts, the follower has it send the whole entry.
"""
CATCH_UP_REQUEST_COUNT = 3
"""A follower that is catching up counts no further ones, since their replies wait for a turn."""
MAX_PENDING_REQUEST_COUNT = 6
MAX_SILENCE_S = 0.3
"""A request is repeated only if the leader has been heard since this long before its deadline."""


def estimate_cost_bytes(data: bytes, reference: bytes | None) -> float:
    """Return what the leader transmits for the entry `data`."""
    if reference is None:
        return len(data)
    return len(reference) + DIGEST_BYTES + REPLY_SHARE * len(data)


class ReferenceSender:
    """The leader's half. It sends a reference where that, with its repairs, is the shorter form."""

    def __init__(
        self,
        peer_addresses: dict[int, int],
        radio: Radio,
        raft: RaftNode,
        pacer: CatchUpPacer,
        shortfall: ShortfallEstimator,
    ) -> None:
        self.are_heads_shared = False
        """Whether the followers hear the detectors that this replica hears."""
        self._peer_addresses = peer_addresses
        self._radio = radio
        self._raft = raft
        self._pacer = pacer
        self._readings: dict[int, PackedReadings] = {}
        """By log index, for the references that a follower may still have to rebuild."""
        self._replies: dict[tuple[int, int], bytes] = {}
        """By rank and log index."""
        self.deadline = math.inf
        self._requested_share = 0.0
        self._shortfall = shortfall
        self._parity_bytes = 0
        self._replied_at: dict[tuple[int, int], float] = {}
        """By rank and log index: when the last reply is expected to arrive."""

    def record_entry(self, log_index: int, readings: PackedReadings) -> None:
        """Call on every replica for each entry, since the next leader may be asked for counts."""
        self._readings[log_index] = readings
        first_index, leadership = log_index - MIN_KEPT_ENTRY_COUNT, self._raft.leadership
        for stream in leadership.streams.values() if leadership else ():
            first_index = first_index if stream.is_silent else min(first_index, stream.match_index)
        first_index = max(first_index, log_index - MAX_BUFFERED_ENTRY_COUNT)
        while (oldest_index := next(iter(self._readings))) <= first_index:
            del self._readings[oldest_index]
            for rank in self._peer_addresses:
                self._replied_at.pop((rank, oldest_index), None)

    def build_reference(
        self, data: bytes, key_bytes: int, readings: PackedReadings, unshared_count: int
    ) -> bytes | None:
        """Return any reference to send for the next entry, whose keys take `key_bytes`.

        The followers are known to lack `unshared_count` of its readings.
        """
        if not self.are_heads_shared or self._raft.leadership is None:
            return None
        self._requested_share *= 1 - SHARE_DECAY
        self._shortfall.record_entry()
        has_spare = self._raft.leadership.has_spare_follower()
        share = self._shortfall.get_share(has_spare_follower=has_spare)
        count_bytes = len(data) - key_bytes
        repair_bytes = REPAIR_COST_FACTOR * count_bytes
        unshared_bytes = repair_bytes * unshared_count / max(readings.shape[1], 1)
        if unshared_bytes > parity.MAX_PARITY_BYTES / 2:
            return None
        byte_count = min(int(share * count_bytes + unshared_bytes), parity.MAX_PARITY_BYTES)
        byte_count = self._parity_bytes = byte_count * (byte_count >= MIN_PARITY_BYTES)
        reply_bytes = self._requested_share * repair_bytes
        if 1 + DIGEST_BYTES + byte_count + reply_bytes >= count_bytes:
            return None
        counts = sort_readings(readings)[1].tolist() if byte_count else []
        return bytes([byte_count]) + parity.compute_parity(counts, byte_count) + data[:key_bytes]

    def receive_request(self, rank: int, payload: bytes, now: float) -> None:
        index_tag, flags = decode_request(payload)
        if not self._raft.is_leader:
            return
        log_index = expand_index_tag(index_tag, self._raft.last_position.log_index)
        if (replied_at := self._replied_at.get((rank, log_index))) is None:
            if not self._is_for_catch_up(log_index):
                self._requested_share += SHARE_DECAY * flags.sum() / max(len(flags), 1)
                # A request omits one count for each byte of parity.
                self._shortfall.record_shortfall(flags.sum() + self._parity_bytes, len(flags))
        elif now - self._radio.get_frame_transit_s() < replied_at:
            return  # The request left before the reply arrived.
        counts = sort_readings(self._readings.get(log_index, NO_READINGS))[1]
        counts = counts[flags > 0] if len(counts) == len(flags) else NO_KEYS
        reply = encode_reply(CountReply(index_tag, rank, counts))
        self._replies[rank, log_index] = messages.COUNT_REPLY + reply
        self.deadline = min(self.deadline, now + COMMIT_WAIT_S)

    def send_replies(self, now: float) -> None:
        """Call at `deadline`. Those of a catch-up wait for their turn, and share a frame."""
        self.deadline, leadership = math.inf, self._raft.leadership
        if leadership is None:
            self._replies.clear()
            return
        paced_bytes = 0
        for rank, log_index in sorted(self._replies):
            if self._is_for_catch_up(log_index) and not leadership.is_needed(rank, now):
                due_at = self._pacer.get_due_time(self._peer_addresses[rank])
                byte_count = paced_bytes + len(self._replies[rank, log_index])
                if now < due_at or (paced_bytes and byte_count > MAX_DATAGRAM_BYTES):
                    self.deadline = min(max(due_at, now + IDLE_S), now + REPLY_DELAY_S)
                    continue
                paced_bytes = byte_count
            self._send_reply(leadership, rank, log_index, now)
        if paced_bytes:
            self._pacer.sent_at = now

    def _send_reply(self, leadership: Leadership, rank: int, log_index: int, now: float) -> None:
        """One for a recent entry goes to all followers, so that it shares the next entry's tags."""
        radio, peer = self._radio, self._peer_addresses[rank]
        reply = self._replies.pop((rank, log_index))
        is_for_catch_up = self._is_for_catch_up(log_index)
        priority = Priority.FRESH if is_for_catch_up else Priority.CONTROL
        can_wait = not is_for_catch_up and log_index <= self._raft.log.commit_index
        delay_s = REPLY_DELAY_S * can_wait
        if is_for_catch_up or len(reply) > MAX_DATAGRAM_BYTES:
            radio.send(peer, reply, priority, now, reliable=len(reply) > MAX_DATAGRAM_BYTES)
        else:
            addresses = map(self._peer_addresses.__getitem__, {rank, *leadership.list_live_ranks()})
            peers = list(filter(radio.has_session, addresses))
            radio.multicast(peers, reply, priority, now, delay_s=delay_s)
        byte_count = radio.get_transmitter_backlog_bytes(peer, priority)
        start_at = max(radio.get_busy_until(peer), now + delay_s)
        frame_s = (byte_count + FRAME_OVERHEAD_BYTES) / radio.bytes_per_s
        if log_index in self._readings:
            self._replied_at[rank, log_index] = start_at + frame_s

    def _is_for_catch_up(self, log_index: int) -> bool:
        return log_index < self._raft.log.commit_index - CATCH_UP_LAG_COUNT


@dataclass(slots=True)
class _Reference:
    """`counts` holds the known ones, by key. Requests are for `requested_keys`, until a reply."""

    entry: EntryKeys
    parity: bytes
    counts: dict[int, int] = field(default_factory=dict)
    requested_keys: list[int] = field(default_factory=list)
    request_count: int = 0
    request_deadline: float = -math.inf
    has_failed: bool = False
    tried_count: int = -1
    """The parity did not suffice when this many counts were known."""

    @property
    def is_complete(self) -> bool:
        return len(self.counts) == len(self.entry.keys)

    @property
    def needs_request(self) -> bool:
        """The parity is tried once the earlier entries are rebuilt, unless it is surely short."""
        missing_bits = parity.TYPICAL_COUNT_BITS * (len(self.entry.keys) - len(self.counts))
        is_short = self.tried_count == len(self.counts) or missing_bits > 8 * len(self.parity)
        return is_short and not (self.is_complete or self.has_failed)

    def collect_counts(self, pending: PendingReadings) -> None:
        self.counts |= pending.get_counts(self.list_missing_keys())

    def recover_counts(self, ledger: ReceivedRangeIndex) -> list[int] | None:
        """Return all counts, unless there is no new way to. Those from the parity may be wrong."""
        keys, counts = self.entry.keys.tolist(), self.counts
        if self.is_complete:
            return [counts[key] for key in keys]
        if self.tried_count == len(counts):
            return None
        self.tried_count = len(counts)
        partial = [
            counts[key] if key in counts else ledger.predict_count(key >> TIME_BITS) for key in keys
        ]
        return parity.recover_counts(partial, self.parity)

    def list_missing_keys(self) -> list[int]:
        keys = self.entry.keys.tolist()
        return [key for key in keys if key not in self.counts] if self.counts else keys

    def list_needed_keys(self) -> list[int]:
        """Return enough of the missing keys for the parity to supply the rest, if it can."""
        keys = self.list_missing_keys()
        return keys[len(self.parity) :] or keys


class EntryRebuilder:
    """The follower's half. It reads the keys of later entries while one waits for its counts."""

    raft: RaftNode

    def __init__(
        self, radio: Radio, pending: PendingReadings, tail: LogTail, shortfall: ShortfallEstimator
    ) -> None:
        self._shortfall = shortfall
        self._radio = radio
        self._pending = pending
        self._tail = tail
        self._references: dict[int, _Reference] = {}
        """By log index."""
        self._key_ledger, self._key_index, self._term = ReceivedRangeIndex(), -1, -1
        """It has the keys through that index of that term's leader, and no counts."""

    def rebuild_entry(self, log_index: int, data: bytes) -> bytes | None:
        """The `RebuildEntry` of consensus. An empty result never matches a digest."""
        if (ledger := self._tail.get_received_ranges(self.raft.log, log_index - 1)) is None:
            return None
        if self._term != self.raft.term or log_index not in self._references:
            self._key_ledger, self._key_index = ledger.copy(), log_index - 1
            self._references, self._term = {}, self.raft.term
            self._read_keys(data, is_reference=True)
        reference = self._references[log_index]
        if reference.has_failed:
            del self._references[log_index]
            return b""
        if not reference.is_complete:
            reference.collect_counts(self._pending)
        if (counts := reference.recover_counts(ledger)) is None:
            return None
        time_s, keys, floors = reference.entry
        ledger = ledger.copy()
        data = ledger.append_packed(
            time_s, np.array([keys, counts], np.int64), unpack_floors(floors)
        )
        payload = self.raft.receiver.get_payload(log_index)
        if not reference.is_complete and payload and payload.digest != compute_entry_digest(data):
            return None
        del self._references[log_index]
        self._tail.record_rebuilt_entry(data, ledger)
        return data

    def receive_reply(self, payload: bytes) -> None:
        index_tag, rank, counts = decode_reply(payload)
        reference = self._references.get(expand_index_tag(index_tag, self._key_index))
        if rank == self.raft.rank and reference is not None and not reference.is_complete:
            if len(counts) == len(reference.requested_keys):
                reference.counts |= zip(reference.requested_keys, counts.tolist(), strict=True)
                reference.requested_keys, reference.request_deadline = [], -math.inf
                reference.collect_counts(self._pending)
            reference.has_failed |= not len(counts)

    def poll(self, leader: int | None, now: float) -> float:
        """Retry the waiting references, and request their missing counts. Return a deadline."""
        receiver = self.raft.receiver
        if receiver.is_waiting:
            self.raft.retry_references()
        if not receiver.is_waiting or leader is None or self._term != self.raft.term:
            return math.inf
        while (payload := receiver.get_payload(self._key_index + 1)) is not None:
            self._read_keys(payload.data, is_reference=payload.digest is not None)
        self._references = {
            log_index: reference
            for log_index, reference in self._references.items()
            if receiver.get_payload(log_index) is not None
        }
        incomplete = [item for item in self._references.items() if item[1].needs_request]
        return min(
            (
                self._request_counts(leader, *item, now)
                for item in incomplete[:MAX_PENDING_REQUEST_COUNT]
            ),
            default=math.inf,
        )

    def _read_keys(self, data: bytes, *, is_reference: bool) -> None:
        self._key_index += 1
        start = 1 + data[0] if is_reference and data else 0
        parity_bytes, data = data[1:start], data[start:]
        try:
            entry = self._key_ledger.apply_keys(data) if is_reading_entry(data) else None
        except ProtocolError:
            entry = None
        if is_reference:
            reference = _Reference(
                entry or EntryKeys(0, NO_KEYS, NO_KEYS), parity_bytes, has_failed=not entry
            )
            reference.collect_counts(self._pending)
            self._references[self._key_index] = reference
            if self.raft.is_caught_up:
                reading_count = len(reference.entry.keys)
                self._shortfall.record_entry()
                self._shortfall.record_shortfall(
                    reading_count - len(reference.counts), reading_count
                )

    def _request_counts(
        self, leader: int, log_index: int, reference: _Reference, now: float
    ) -> float:
        if now < reference.request_deadline:
            return reference.request_deadline
        last_heard = self._radio.get_last_heard(leader)
        if last_heard < reference.request_deadline - MAX_SILENCE_S:
            return math.inf  # Another reply would be lost in the same burst.
        if now < (free_at := self._radio.get_busy_until(leader)):
            return free_at  # The counts may arrive meanwhile.
        if reference.request_count == len(REQUEST_INTERVALS_S):
            reference.has_failed = True
            return now
        keys = reference.requested_keys = reference.requested_keys or reference.list_needed_keys()
        flags = np.zeros(len(reference.entry.keys), np.int64)
        flags[reference.entry.keys.searchsorted(keys)] = 1
        request = encode_request(CountRequest(get_index_tag(log_index), flags))
        self._radio.send(leader, messages.COUNT_REQUEST + request, Priority.CONTROL, now)
        reply_s = len(keys) / self._radio.bytes_per_s  # It takes about a byte for each count.
        reference.request_deadline = now + reply_s + REQUEST_INTERVALS_S[reference.request_count]
        if self.raft.is_caught_up or reference.request_count < CATCH_UP_REQUEST_COUNT:
            reference.request_count += 1
        return reference.request_deadline
