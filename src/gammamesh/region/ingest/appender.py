"""The leader's half of ingest: appends each second's entry, scores it, and appends decisions.

An entry normally waits until the one before it is scored. If that takes long, the log records a
scoring lag, which withholds `clear` on every replica, and runs ahead of the engine.
"""

import math
import sys
from collections import deque
from typing import NamedTuple

import msgspec

from gammamesh.consensus.node import RaftNode
from gammamesh.consensus.types import Entry
from gammamesh.model.decision import Acceptance, Decision, Reason, Verdict
from gammamesh.model.reading import LOG_START, LogPosition
from gammamesh.model.site import RegionLayout
from gammamesh.model.status import ReplicaState
from gammamesh.protocol.codec.decision_differences import decode_successor, encode_successor
from gammamesh.protocol.codec.desk_messages import MAX_REPEAT_COUNT
from gammamesh.protocol.codec.packed import NO_READINGS, PackedReadings, join_readings
from gammamesh.protocol.link.port import Priority, Radio
from gammamesh.region.ingest.budget import ReadingBudget
from gammamesh.region.ingest.pending import FRESH_AGE_S
from gammamesh.region.ingest.references import ReferenceSender, estimate_cost_bytes
from gammamesh.region.log.entries import (
    ScoringLag,
    encode_correction_entry,
    encode_lag_entry,
    is_decision_entry,
    is_reading_entry,
    opens_incident,
)
from gammamesh.region.log.forks import get_epoch
from gammamesh.region.log.received_ranges import ReceivedRangeIndex
from gammamesh.region.log.state import AppliedState
from gammamesh.region.reports.reporter import DeskReporter
from gammamesh.region.scoring.queue import ScoringQueue

MIN_GAP_S = 10
MIN_BACKLOG_S = 30
"""A live detector that still has to deliver this many consecutive seconds withholds `clear`."""
FRESH_LINK_FRACTION = 0.85
BACKFILL_LINK_FRACTION = 0.7
MIN_BACKFILL_FRACTION, CATCH_UP_BACKFILL_FRACTION = 0.4, 0.25
"""Bulk data and a catch-up keep the transmitter busy, so backfill does not wait until it idles."""
CATCH_UP_LINK_FRACTION = 0.42
MAX_UNAPPLIED_LINK_FRACTION = 3.0
"""A confirmation round queues behind the unapplied entries, so they age the evidence twice."""
BACKFILL_UNAPPLIED_LINK_FRACTION = 2.0
REFERENCE_LINK_FRACTION = 1.5
"""Replaces `FRESH_LINK_FRACTION` where a large entry goes by reference, at a lower cost."""
MAX_BACKLOG_BYTES = 100
MAX_QUEUED_ACCEPTANCE_COUNT = 8
SCORING_WAIT_S, MAX_BACKFILL_LAG_S, MAX_SCORING_LAG_S = 1.5, 15.0, 120.0
"""Once the engine has been behind for this long, the log records a lag and runs ahead; takes no
backfill; takes no readings at all."""


class _ScoredEntry(NamedTuple):
    term: int
    byte_count: float
    readings: PackedReadings
    is_blocking: bool


class Appender:
    """`tail` is the ledger at the end of the log. It exists only while this replica leads.

    `first_scored_position` ends the first second that this replica scored in its last term, or
    records that its scoring lags.
    """

    def __init__(
        self,
        layout: RegionLayout,
        peer_addresses: dict[int, int],
        radio: Radio,
        raft: RaftNode,
        state: AppliedState,
        scorer: ScoringQueue,
        budget: ReadingBudget,
        reporter: DeskReporter,
        references: ReferenceSender,
    ) -> None:
        self.tail: ReceivedRangeIndex | None = None
        self.first_scored_position = LOG_START
        self.is_paused = False
        """Whether readings stay out of the log, so that a follower can reach its end."""
        self.references = references
        self._region = layout.region
        self._split_count = self._logged_split_count = len(layout.earlier_bounds_m)
        self._peer_addresses = peer_addresses
        self._radio = radio
        self._raft = raft
        self._state = state
        self._scorer = scorer
        self._budget = budget
        self._reporter = reporter
        self._has_log_gap = False
        self._outage_end_s = 0
        """Most detectors were last found to lack readings from before this second."""
        self._last_decision: Decision | None = None
        """The last in `tail`, as decoded from its entry."""
        self._unapplied: dict[int, _ScoredEntry] = {}
        self._acceptances: deque[Acceptance] = deque(maxlen=MAX_QUEUED_ACCEPTANCE_COUNT)
        self._acceptance_index = 0
        """No entry after this index logs an acceptance."""
        self._term = -1
        self._scored = ScoringLag(-1, -1)
        """The times of `tail` when the engine last had scored all of it."""
        self._behind_since = math.inf
        self._has_new_entry = False
        """A reading entry of this term awaits the end of its scoring."""
        self._declared_s = -1
        """No gap has to be declared through this second."""

    @property
    def last_unapplied_index(self) -> int:
        """That of the last entry which the engine has been given before its commit, or 0."""
        return next(reversed(self._unapplied), 0)

    @property
    def has_abandoned_scoring(self) -> bool:
        """Whether the engine may make decisions for a leadership that has ended."""
        return not (self._scorer.is_current or self._is_leading())

    @property
    def _sequence(self) -> int:
        return self._last_decision.sequence if self._last_decision else 0

    def take_over(self, now: float) -> ReceivedRangeIndex | None:
        """Bring `tail` and the engine to the end of the log, or return None if that must wait."""
        log = self._raft.log
        is_applying = (
            log.has_unapplied_snapshot or log.applied_index != self._state.position.log_index
        )
        if is_applying or log.has_applicable_entries or self._unapplied:
            return None
        tail = self.tail = self._state.ledger.copy()
        decision = self._state.last_decision
        for entry in log.read_entries(log.applied_index + 1, sys.maxsize):
            readings = tail.apply_packed(entry.data)
            is_blocking = bool(entry.data) and not is_reading_entry(entry.data)
            self._add_unapplied(entry, readings, None, is_blocking=is_blocking)
            if is_decision_entry(entry.data):
                decision = decode_successor(entry.data, self._region, decision)
                self._scorer.follow_decision(decision)
        self._logged_split_count = decision.split_count if decision else self._split_count
        self._last_decision = decision
        self._has_log_gap = log.is_past_gap(self._find_last_reading_position())
        self._acceptance_index = self._raft.last_position.log_index
        self._term, self._behind_since, self._has_new_entry = self._raft.term, now, False
        self._scored = ScoringLag(tail.time_s, tail.evidence_time_s)
        # A leader that lagged may not have declared the gap before its entries.
        self._declared_s = (tail.scoring_lag or tail).time_s
        self._scorer.take_over(self._list_unapplied_readings(), tail)
        return tail

    def poll(self, now: float) -> float:
        """Append what the engine has decided, and the start or end of a lag. Return a deadline."""
        tail = self.tail
        if tail is None or not self._is_leading():
            return math.inf
        self._propose_decisions(tail, now)
        if self._scorer.is_current and self._has_new_entry:
            self._has_new_entry = False
            if tail.scoring_lag is not None:
                self._propose_lag(None, tail, now)
            self._append_acceptance(tail, now)
            self._mark_established()
        if self._scorer.is_current:
            self._scored = ScoringLag(tail.time_s, tail.evidence_time_s)
            self._behind_since = math.inf
            return math.inf
        self._behind_since = min(self._behind_since, now)
        if tail.scoring_lag is None:
            if now < self._behind_since + SCORING_WAIT_S:
                return self._behind_since + SCORING_WAIT_S
            self._propose_lag(self._scored, tail, now)
        self._mark_established()
        return math.inf

    def can_append(self, tail: ReceivedRangeIndex, now: float) -> bool:
        """Return whether the engine lets the log take a reading entry. Call `poll` first."""
        return self._scorer.is_current or (
            tail.scoring_lag is not None
            and not self._scorer.is_deciding
            and now < self._behind_since + MAX_SCORING_LAG_S
        )

    def queue_acceptance(self, acceptance: Acceptance) -> None:
        """The queue may drop it: the desk repeats it until it is committed."""
        if acceptance not in self._acceptances:
            self._acceptances.append(acceptance)

    def append(self, tail: ReceivedRangeIndex, time_s: int, now: float) -> None:
        budget = self._budget
        if not self.references.are_heads_shared:
            budget.pending.mark_unshared()
        unapplied_bytes = sum(entry.byte_count for entry in self._unapplied.values())
        unapplied_fraction = unapplied_bytes / budget.link_bytes_per_s
        if unapplied_fraction > MAX_UNAPPLIED_LINK_FRACTION or time_s < tail.time_s:
            return
        if self.is_paused:
            return
        if self._has_congested_radio():
            return  # One entry for two seconds is shorter than two.
        if self._has_log_gap or self._reporter.desk_sequence > self._sequence:
            if self._scorer.is_current:
                self._append_log_gap(tail, time_s, now)
            return
        # A verdict for the rectangle before a split must not stand for the one after it.
        is_resized = self._logged_split_count != self._split_count
        if is_resized or (self._declared_s >= 0 and time_s - self._declared_s > MIN_GAP_S):
            self._scorer.declare_gap(min(self._declared_s + 1, time_s - 1), time_s - 1)
            self._logged_split_count, self._declared_s = self._split_count, time_s - 1
            self._propose_decisions(tail, now)
            if not self.can_append(tail, now):
                return
        # Desks and detectors wait for a term's first entry, so it is short and whole.
        is_first = self.first_scored_position.term != self._term
        self.references.are_heads_shared &= not is_first
        fresh_fraction = (
            REFERENCE_LINK_FRACTION if self.references.are_heads_shared else FRESH_LINK_FRACTION
        )
        if is_first:
            fresh = budget.pending.take_fresh(time_s, budget.detector_count)
        else:
            fresh = budget.take_fresh(time_s, fresh_fraction)
        readings = tail.select_awaited(fresh)
        fresh_count = readings.shape[1]
        if (
            budget.pending.has_backfill
            and not is_first
            and unapplied_fraction <= BACKFILL_UNAPPLIED_LINK_FRACTION
            and now < self._behind_since + MAX_BACKFILL_LAG_S
        ):
            backfill = tail.select_awaited(self._take_backfill(time_s, readings, now))
            readings = join_readings([readings, backfill])
        floors = [item for item in budget.pending.take_floors(time_s) if tail.is_floor_new(*item)]
        data = tail.append_packed(time_s, readings, floors)
        reference = self.references.build_reference(
            data, tail.last_key_bytes, readings, budget.pending.count_unshared(readings)
        )
        cost_bytes = estimate_cost_bytes(data, reference)
        budget.record_size(cost_bytes, fresh_count, readings.shape[1] - fresh_count)
        self._propose(data, now, readings, reference)
        self._has_new_entry, self._declared_s = True, time_s
        self._scorer.score(
            self._list_unapplied_readings(),
            tail,
            has_undelivered_readings=self._detect_backlog(tail, time_s),
        )

    def step_time(self, tail: ReceivedRangeIndex, step_s: float, now: float) -> float:
        """Log what a step of site time needs, and return how far log time has to jump."""
        correction, jump_s = tail.timeline.plan_step(step_s, tail.time_s + 1)
        if correction is not None:
            data = encode_correction_entry(correction)
            self._propose(data, now, tail.apply_packed(data), is_blocking=True)
        return jump_s

    def is_overwritten_by(self, entry: Entry) -> bool:
        """Return whether the committed `entry` replaces entries that the engine has scored."""
        return bool(self._unapplied) and entry.term != next(iter(self._unapplied.values())).term

    def mark_applied(self, entry: Entry) -> bool:
        """Return whether the engine has already scored the committed `entry`."""
        return self._unapplied.pop(entry.log_index, None) is not None

    def find_blocking_index(self) -> int | None:
        """Return the index of the first unapplied entry that no confirmation may pass, if any.

        Such an entry can end a `clear`, opens an incident, or corrects the time. A status that is
        confirmed before any other entry commits is still right, and hides no danger.
        """
        indexes = (key for key, entry in self._unapplied.items() if entry.is_blocking)
        return next(indexes, None)

    def discard_unapplied(self) -> None:
        """Call when the engine is rebuilt from the applied state."""
        self._unapplied.clear()

    def _is_leading(self) -> bool:
        return self._raft.is_leader and self._raft.term == self._term

    def _has_congested_radio(self) -> bool:
        get_backlog_bytes = self._radio.get_transmitter_backlog_bytes
        return any(
            get_backlog_bytes(peer, Priority.CONTROL) > MAX_BACKLOG_BYTES
            for peer in self._peer_addresses.values()
        )

    def _mark_established(self) -> None:
        if self.first_scored_position.term != self._term:
            self.first_scored_position = self._raft.last_position

    def _list_unapplied_readings(self) -> list[PackedReadings]:
        return [entry.readings for entry in self._unapplied.values()]

    def _detect_backlog(self, tail: ReceivedRangeIndex, time_s: int) -> bool:
        """Return whether a live detector has to deliver a long hole, or an outage of most of them.

        An outage counts before its end, so that no logged `clear` stands when fresh counts return.
        """
        oldest_s = tail.list_oldest_awaited(time_s - MIN_BACKLOG_S)
        if 2 * (oldest_s < time_s - FRESH_AGE_S).sum() > len(oldest_s):
            self._outage_end_s = time_s - FRESH_AGE_S
        is_outage_awaited = bool((oldest_s < self._outage_end_s).any())
        return is_outage_awaited or tail.has_backlog(MIN_BACKLOG_S, time_s - MIN_GAP_S)

    def _find_last_reading_position(self) -> LogPosition:
        log = self._raft.log
        log_index = log.last.log_index
        while log_index > log.base.log_index:
            if is_reading_entry(log.read_entries(log_index, 0)[0].data):
                break
            log_index -= 1
        return log.get_position(log_index)

    def _append_log_gap(self, tail: ReceivedRangeIndex, time_s: int, now: float) -> None:
        """Log the gap, first under each sequence that a desk knows and the log has lost."""
        sequence = min(self._reporter.desk_sequence + 1, self._sequence + MAX_REPEAT_COUNT)
        first_s, epoch = min(tail.time_s + 1, time_s), get_epoch(self._raft.term)
        self._scorer.declare_log_gap(first_s, time_s, sequence, epoch)
        self._propose_decisions(tail, now)

    def _append_acceptance(self, tail: ReceivedRangeIndex, now: float) -> None:
        """Append one at a time, so that the applied state shows every earlier one."""
        while (
            self._acceptances
            and self._scorer.is_current
            and self._acceptance_index <= self._state.position.log_index
        ):
            acceptance = self._acceptances.popleft()
            # A correction since the desk read `time_s` would move it into the future.
            log_s = min(acceptance.time_s + tail.timeline.correction_s, tail.time_s)
            acceptance = msgspec.structs.replace(acceptance, time_s=log_s)
            if not self._state.is_acceptance_logged(acceptance):
                self._scorer.accept_background(acceptance)
                self._propose_decisions(tail, now)

    def _take_backfill(self, time_s: int, fresh: PackedReadings, now: float) -> PackedReadings:
        """Take what fresh counts leave. During a follower's catch-up, share that with it."""
        states = self._raft.get_replica_states(now)
        is_catching_up = ReplicaState.CATCHING_UP in states
        backlog_bytes = max(
            (
                self._count_waiting_bytes(address, now)
                for rank, address in self._peer_addresses.items()
                if states[rank] == ReplicaState.FOLLOWER
            ),
            default=0,
        )
        fraction = CATCH_UP_LINK_FRACTION if is_catching_up else BACKFILL_LINK_FRACTION
        fraction -= backlog_bytes / self._budget.link_bytes_per_s
        min_fraction = CATCH_UP_BACKFILL_FRACTION if is_catching_up else MIN_BACKFILL_FRACTION
        has_priority = not self._budget.pending.count_fresh(time_s)
        min_bytes = has_priority * min_fraction * self._budget.link_bytes_per_s
        return self._budget.take_backfill(time_s, fraction, fresh, min_bytes)

    def _count_waiting_bytes(self, peer: int, now: float) -> float:
        """Return what the transmitter for `peer` has to send before a new entry."""
        radio = self._radio
        busy_bytes = max(radio.get_busy_until(peer) - now, 0) * radio.bytes_per_s
        return radio.get_transmitter_backlog_bytes(peer, Priority.CONTROL) + busy_bytes

    def _propose_lag(self, lag: ScoringLag | None, tail: ReceivedRangeIndex, now: float) -> None:
        data = encode_lag_entry(lag)
        self._propose(data, now, tail.apply_packed(data), is_blocking=self._is_clear())

    def _is_clear(self) -> bool:
        return self._last_decision is not None and self._last_decision.verdict is Verdict.CLEAR

    def _propose_decisions(self, tail: ReceivedRangeIndex, now: float) -> None:
        for decision in self._scorer.take_decisions():
            self._propose_decision(decision, tail, now)
            if decision.acceptance is not None:
                self._acceptance_index = self._raft.last_position.log_index
            if decision.reason is Reason.LOG_GAP:
                self._has_log_gap = decision.sequence <= self._reporter.desk_sequence

    def _propose_decision(self, decision: Decision, tail: ReceivedRangeIndex, now: float) -> None:
        decision = msgspec.structs.replace(
            decision,
            log_index=self._raft.last_position.log_index,
            split_count=self._split_count,
            epoch=get_epoch(self._raft.term),
        )
        self._logged_split_count = self._split_count
        decision = tail.timeline.date_decision(decision, tail.timeline.correction_s)
        data = encode_successor(decision, self._last_decision)
        is_blocking = self._is_clear() or opens_incident(decision, self._last_decision)
        self._last_decision = decode_successor(data, self._region, self._last_decision)
        self._propose(data, now, is_blocking=is_blocking)
        self._reporter.observe_proposal(self._last_decision, data, now)

    def _propose(
        self,
        data: bytes,
        now: float,
        readings: PackedReadings = NO_READINGS,
        reference: bytes | None = None,
        *,
        is_blocking: bool = False,
    ) -> None:
        log_index = self._raft.propose(data, now, reference)
        entry = Entry(log_index, self._raft.term, data)
        self._add_unapplied(entry, readings, reference, is_blocking=is_blocking)

    def _add_unapplied(
        self, entry: Entry, readings: PackedReadings, reference: bytes | None, *, is_blocking: bool
    ) -> None:
        """A decision counts as one second of the link at most, so that readings queue behind it."""
        log_index, term, data = entry
        self.references.record_entry(log_index, readings)
        cost_bytes = estimate_cost_bytes(data, reference)
        if is_decision_entry(data):
            cost_bytes = min(cost_bytes, self._budget.link_bytes_per_s)
        self._unapplied[log_index] = _ScoredEntry(term, cost_bytes, readings, is_blocking)
