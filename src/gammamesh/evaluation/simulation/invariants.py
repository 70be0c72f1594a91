"""The safety invariants, checked at every step of a run."""

import itertools
from collections.abc import Sequence
from weakref import WeakKeyDictionary

from gammamesh.consensus.limits import LOG_GAP_TERM_JUMP, WITNESS_TERM_JUMP
from gammamesh.consensus.types import Entry
from gammamesh.desk.link.status import RegionStatus
from gammamesh.evaluation.simulation.process import Environment
from gammamesh.evaluation.simulation.records import DetectorRecord, InvariantError, RegionRecord
from gammamesh.model.decision import Decision, Verdict
from gammamesh.model.plan import DetectorPlan
from gammamesh.model.site import RegionLayout
from gammamesh.protocol.codec.frame import MAX_FRAME_BYTES
from gammamesh.region.replica import Replica

STATUS_LIFETIME_S = 10.0
MAX_TIME_ERROR_S = 2.0
MAX_BURST_BYTES = 2 * MAX_FRAME_BYTES
"""Frames are counted on arrival, and a pause or restart can delay one that is on the air."""


class InvariantChecker:
    """Every check raises `InvariantError`. `regions` is indexed by region."""

    def __init__(self, layouts: Sequence[RegionLayout], environment: Environment) -> None:
        self.regions = [RegionRecord(layout.region) for layout in layouts]
        self.discarded_entry_count = 0
        self._layouts = layouts
        self._environment = environment
        self._checked_indexes: WeakKeyDictionary[Replica, int] = WeakKeyDictionary()
        self._discarded_entries: set[Entry] = set()
        self._link_times_s: dict[object, float] = {}

    def create_detector_record(self, plan: DetectorPlan) -> DetectorRecord:
        return DetectorRecord(
            self.regions[plan.region], plan.slot, lambda: self._environment.time_s
        )

    def handle_disk_loss(self, region: int, is_detected: bool) -> None:
        self.regions[region].has_hidden_rollback |= not is_detected

    def check_replica(self, region: int, replica: Replica) -> None:
        """All replicas apply the same entry at each index."""
        log, record = replica.raft.log, self.regions[region]
        checked_index = self._checked_indexes.get(replica, 0)
        if checked_index == log.applied_index:
            return
        self._checked_indexes[replica] = log.applied_index
        for log_index in range(max(checked_index, log.base.log_index) + 1, log.applied_index + 1):
            entry = log.read_entries(log_index, 0)[0]
            if entry in self._discarded_entries:
                continue
            if log_index <= len(record.entries) and record.entries[log_index - 1] != entry:
                self._discard_lost_entries(record, entry, replica.raft.term)
            if log_index > len(record.entries):
                record.append_entry(entry, self._environment.time_s)

    def check_time(self, region: int, name: str, error_s: float) -> None:
        """While a majority of a region's clocks has always been right, so is its time."""
        if abs(error_s) > MAX_TIME_ERROR_S and not self.regions[region].may_have_wrong_time:
            raise InvariantError(f"time: a minority of clocks has put {name} {error_s:.2f} s off")

    def check_published_decision(self, decision: Decision, previous_sequence: int) -> None:
        """A desk receives exactly the committed decisions, in order, citing only real readings."""
        record = self.regions[decision.region]
        if record.decisions[previous_sequence : previous_sequence + 1] != [decision]:
            raise InvariantError(f"P2: after sequence {previous_sequence}, a desk got {decision}")
        record.exposed_index = max(record.exposed_index, record.decision_indexes[previous_sequence])
        if decision.verdict is Verdict.ALARM and not (decision.sources and decision.batches):
            raise InvariantError(f"P2: an alarm lacks its sources or batches: {decision}")
        specs = self._layouts[decision.region].detectors
        for batch in decision.batches:
            spec = specs[batch.slot]
            owner_slot = self._layouts[spec.region].detectors.index(spec)
            owner, shifts_s = self.regions[spec.region], {decision.time_correction_s}
            if owner is not record:  # The halo crossed in site time, under the corrections of then.
                pairs = itertools.product(record.corrections_s, owner.corrections_s)
                shifts_s = {
                    decision.time_correction_s - own_s + other_s for own_s, other_s in pairs
                }
            for second in range(batch.first_s, batch.last_s + 1):
                if not any((owner_slot, second + s) in owner.readings for s in shifts_s):
                    raise InvariantError(
                        f"P2: decision {decision.sequence} of region {decision.region} cites "
                        f"second {second} of {spec.id}, which no log holds"
                    )

    def check_status(self, region: int, status: RegionStatus, mirrored_sequence: int) -> None:
        """A verdict rests on a commit of the last 10 s, and misses no decision older than that."""
        if status.sequence != mirrored_sequence:
            raise InvariantError(f"P2: {status} of a desk at sequence {mirrored_sequence}")
        self.check_confirmed_status(region, status, self._environment.time_s - STATUS_LIFETIME_S)

    def check_confirmed_status(self, region: int, status: RegionStatus, since_s: float) -> None:
        """Unless it is undecided, `status` was the region's verdict at a time after `since_s`."""
        if status.verdict is Verdict.UNDECIDED:
            return
        record = self.regions[region]
        if not record.entries or record.commit_times_s[-1] < since_s:
            raise InvariantError(f"P4: {status} without a quorum since {since_s:.2f} s")
        if status.sequence < record.count_decisions_before(since_s):
            raise InvariantError(f"P2: {status} was already superseded at {since_s:.2f} s")
        if status.verdict is not record.decisions[status.sequence - 1].verdict:
            raise InvariantError(f"P3: {status} differs from the logged decision")

    def check_frame(self, transmitter: object, byte_count: int) -> None:
        """In no interval does a transmitter exceed its rate by more than `MAX_BURST_BYTES`."""
        time_s, bytes_per_s = self._environment.time_s, self._environment.config.radio.bytes_per_s
        busy_until_s = (
            max(self._link_times_s.get(transmitter, 0), time_s) + byte_count / bytes_per_s
        )
        self._link_times_s[transmitter] = busy_until_s
        if (excess_bytes := (busy_until_s - time_s) * bytes_per_s) > MAX_BURST_BYTES:
            raise InvariantError(
                f"radio budget: {transmitter} is {excess_bytes:.0f} B over its rate"
            )

    def _discard_lost_entries(self, record: RegionRecord, entry: Entry, term: int) -> None:
        """Allow the two documented losses, each shown by its jump of `term`.

        An operator has accepted a log gap, or a recovery through the witnesses has met a rollback
        that its node could not detect, and no detector or desk has heard of the entries.
        """
        replaced = record.entries[entry.log_index - 1]
        term_jump = term - replaced.term
        is_accepted = record.has_accepted_gap and term_jump >= LOG_GAP_TERM_JUMP
        is_hidden = record.has_hidden_rollback and term_jump >= WITNESS_TERM_JUMP
        if not (is_accepted or (is_hidden and entry.log_index > record.exposed_index)):
            raise InvariantError(
                f"P1: entry {entry.log_index} of region {record.region} was committed in term "
                f"{replaced.term} and again in term {entry.term}; "
                f"{record.exposed_index} entries were acknowledged or published"
            )
        self._discarded_entries.update(record.entries[entry.log_index - 1 :])
        self.discarded_entry_count = len(self._discarded_entries)
        record.truncate(entry.log_index)
        record.exposed_index = min(record.exposed_index, entry.log_index - 1)
