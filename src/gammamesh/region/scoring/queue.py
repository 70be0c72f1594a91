"""Lets the `Scorer` run behind the log, so that no call of the engine blocks consensus.

The replica submits each call as a job, and collects the results later. A leader's job decides only
if it has been given every reading in the log, and the leader appends no reading from then until
it has appended the decisions. So every decision counts all the readings before it (P1).
"""

import sys
from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import partial

from msgspec.structs import replace

from gammamesh.engine import LATE_S, LogGate
from gammamesh.model.decision import Acceptance, Decision, Source
from gammamesh.model.intervals import Interval
from gammamesh.model.neighbor_context import NeighborContext
from gammamesh.model.status import EngineHealth
from gammamesh.protocol.codec.packed import PackedReadings, join_readings
from gammamesh.region.halo.neighbor_reports import NeighborReport
from gammamesh.region.log.received_ranges import ReceivedRangeIndex
from gammamesh.region.scoring.engine_checkpoint import EngineCheckpoint
from gammamesh.region.scoring.jobs import Job, JobQueue
from gammamesh.region.scoring.log_prefix import LogPrefix
from gammamesh.region.scoring.scorer import MAX_BUFFERED_HALO_BLOCK_COUNT, Scorer


@dataclass(slots=True)
class _Batch:
    """Reading entries that one job scores. The other fields are as of the last of them."""

    gate: LogGate = field(default_factory=LogGate)
    entries: list[PackedReadings] = field(default_factory=list)
    unapplied: Sequence[PackedReadings] = ()
    applied_index: int = 0
    time_s: int = 0
    reading_total: int = 0
    first_lagging_s: int | None = None
    has_undelivered_readings: bool = False


class ScoringQueue:
    """The replica's only access to `scorer`. It keeps `applied_index` at its last applied entry.

    `unexported_halo` holds the halo readings that came after the last export of a checkpoint began.
    """

    _decisions: list[Decision]

    def __init__(self, scorer: Scorer, jobs: JobQueue, log: LogPrefix) -> None:
        self.applied_index = 0
        self.unexported_halo: deque[PackedReadings] = deque(maxlen=MAX_BUFFERED_HALO_BLOCK_COUNT)
        self._scorer = scorer
        self._jobs = jobs
        self._log = log
        self._inputs: deque[Job] = deque()
        """Quick calls that do not depend on the log. They wait only for a suspended job."""
        self._waiting_halo: list[PackedReadings] = []
        self._waiting_reports: list[NeighborReport] = []
        self._log_time_s = -1
        self._reading_total = 0
        """The number of counts that the leader's engine has been given."""
        self._health = EngineHealth()
        self._context: NeighborContext | None = None
        self._are_views_outdated = False
        self._exported_step_count = 0
        self._reset_leader_state()

    @property
    def fault(self) -> str | None:
        return self._scorer.fault

    @property
    def has_held_readings(self) -> bool:
        return self._scorer.has_held_readings

    @property
    def reports(self) -> list[NeighborReport]:
        """The neighbors' reports that a replay from the checkpoint needs."""
        return self._scorer.reports + self._waiting_reports

    @reports.setter
    def reports(self, stored: list[NeighborReport]) -> None:
        self._scorer.reports = stored

    @property
    def unexported_step_count(self) -> int:
        """The engine's work since the last export of a checkpoint, or 0 while one is awaited."""
        return max(self._jobs.step_count - self._exported_step_count, 0)

    @property
    def is_current(self) -> bool:
        """Whether the leader's jobs have ended, and `take_decisions` has returned their results."""
        return not (self._leader_job_count or self._decisions)

    @property
    def is_deciding(self) -> bool:
        """Whether a reading that is appended now would precede a decision that lacks it."""
        return bool(self._decisions or (self._leader_job_count and self._gate.is_held))

    # Any replica

    def restore(self, checkpoint: EngineCheckpoint, sequence: int, time_s: int) -> None:
        """Drop all jobs and results. Rebuild the engine for the applied log, from `checkpoint`."""
        self._jobs.cancel()
        self._reset_leader_state()
        self._log_time_s, self._exported_step_count = time_s, self._jobs.step_count
        self._pass_inputs()
        self._scorer.load(checkpoint, self._log)
        self._submit(partial(self._scorer.restore, sequence, time_s))

    def export_checkpoint(
        self, time_s: int, sequence: int, handle_result: Callable[[EngineCheckpoint], None]
    ) -> None:
        def export(log_index: int) -> None:
            self.unexported_halo.clear()
            handle_result(self._scorer.export_checkpoint(log_index, time_s, sequence))
            self._exported_step_count = self._jobs.step_count

        self._exported_step_count = sys.maxsize
        self._submit(partial(export, self.applied_index))

    def export_snapshot(
        self, time_s: int, sequence: int, handle_result: Callable[[EngineCheckpoint], None]
    ) -> None:
        export = partial(self._scorer.export_snapshot, self.applied_index, time_s, sequence)
        self._submit(lambda: handle_result(export()))

    def get_health(self) -> EngineHealth:
        """While a job is suspended, return the last one."""
        if self._can_read_engine():
            self._health = self._scorer.get_health()
        return self._health

    def build_context(self) -> NeighborContext | None:
        """While a job is suspended, return the last one."""
        if self._can_read_engine():
            self._context = self._scorer.build_context()
        return self._context

    def add_halo_readings(self, readings: PackedReadings) -> None:
        self._waiting_halo.append(readings)
        self.unexported_halo.append(readings)
        self._pass_inputs()

    def observe_neighbor(self, region: int, sources: tuple[Source, ...]) -> None:
        self._waiting_reports.append(NeighborReport(region, sources, self._log_time_s))
        self._pass_inputs()

    def observe_context(self, region: int, context: NeighborContext) -> None:
        self._add_input(partial(self._scorer.observe_context, region, context))

    def observe_lost_sources(self, sources: tuple[Source, ...]) -> None:
        self._add_input(partial(self._scorer.observe_lost_sources, sources))

    def follow_readings(self, readings: PackedReadings, time_s: int) -> None:
        self._log_time_s = time_s
        self._submit(partial(self._scorer.follow_readings, readings, time_s))

    def follow_decision(self, decision: Decision) -> None:
        self._submit(partial(self._scorer.follow_decision, decision))

    def follow_lag(self, first_s: int, last_s: int) -> None:
        """Note that another leader's scoring lagged during those seconds."""
        self._add_input(partial(self._scorer.mark_late_seconds, first_s, last_s - LATE_S))

    # The leader

    def take_over(self, unapplied: Sequence[PackedReadings], tail: ReceivedRangeIndex) -> None:
        """`tail` is the ledger after the `unapplied` entries."""
        self._log_time_s, self._gate = tail.time_s, LogGate()
        self._reading_total = tail.reading_total
        self.get_health()  # A follower has stored none for the time in which this job is suspended.
        self._submit_leader_job(partial(self._scorer.take_over, unapplied, tail.time_s))

    def score(
        self,
        unapplied: Sequence[PackedReadings],
        tail: ReceivedRangeIndex,
        *,
        has_undelivered_readings: bool,
    ) -> None:
        """Score the last of the `unapplied` entries. Requires that not `is_deciding`."""
        batch, self._log_time_s = self._open_batch or _Batch(), tail.time_s
        batch.entries.append(unapplied[-1])
        batch.unapplied, batch.applied_index = unapplied, self.applied_index
        batch.time_s, batch.reading_total = tail.time_s, tail.reading_total
        batch.first_lagging_s = None if tail.scoring_lag is None else tail.scoring_lag.time_s + 1
        batch.has_undelivered_readings |= has_undelivered_readings
        if batch is not self._open_batch:
            self._gate.is_overtaken, self._gate = True, batch.gate
            self._submit_leader_job(partial(self._score_batch, batch), batch)

    def declare_gap(self, first_s: int, last_s: int) -> None:
        """Unless `is_current`, its decision waits until the engine reaches the end of the log."""
        if self.is_current:
            self._submit_decision(partial(self._scorer.declare_gap, first_s, last_s))
        else:
            self._waiting_gaps.append((first_s, last_s))

    def declare_log_gap(self, first_s: int, last_s: int, sequence: int, epoch: int) -> None:
        """Requires `is_current`."""
        declare = partial(self._scorer.declare_log_gap, first_s, last_s, sequence, epoch)
        self._submit_decision(declare)

    def accept_background(self, acceptance: Acceptance) -> None:
        """Requires `is_current`."""
        self._submit_decision(partial(self._scorer.accept_background, acceptance))

    def take_decisions(self) -> list[Decision]:
        decisions, self._decisions = self._decisions, []
        return decisions

    # Submitting

    def _reset_leader_state(self) -> None:
        self._decisions = []
        self._waiting_gaps: list[Interval] = []
        self._open_batch: _Batch | None = None
        """The last job, if it scores entries and has not started. Later entries join it."""
        self._gate = LogGate()
        self._leader_job_count, self._jobs.is_urgent = 0, False

    def _submit(self, job: Job, batch: _Batch | None = None) -> None:
        self._open_batch = batch
        self._jobs.submit(partial(self._run_job, job, self.applied_index))

    def _submit_leader_job(self, job: Job, batch: _Batch | None = None) -> None:
        def run_and_count() -> None:
            job()
            self._leader_job_count -= 1
            self._jobs.is_urgent = self._leader_job_count > 0

        self._leader_job_count += 1
        self._jobs.is_urgent = True
        self._submit(run_and_count, batch)

    def _submit_decision(self, decide: Callable[[], Decision | None]) -> None:
        def store_decision() -> None:
            if (decision := decide()) is not None:
                self._store_decisions([decision])

        self._gate = LogGate(is_held=True)
        self._submit_leader_job(store_decision)

    def _add_input(self, call: Job) -> None:
        self._inputs.append(call)
        self._pass_inputs()

    def _pass_inputs(self) -> None:
        if not self._jobs.is_suspended:
            self._flush_inputs()

    def _can_read_engine(self) -> bool:
        self._are_views_outdated |= self._jobs.is_suspended
        return not self._jobs.is_suspended

    # Within a job

    def _run_job(self, job: Job, applied_index: int) -> None:
        self._log.last_index = applied_index
        self._flush_inputs()
        job()
        if self._are_views_outdated:
            self._are_views_outdated = False
            self._health, self._context = self._scorer.get_health(), self._scorer.build_context()

    def _flush_inputs(self) -> None:
        if self._waiting_halo:
            self._scorer.add_halo_readings(join_readings(self._waiting_halo))
            self._waiting_halo.clear()
        while self._waiting_reports:
            self._scorer.observe_neighbor(*self._waiting_reports.pop(0))
        while self._inputs:
            self._inputs.popleft()()

    def _score_batch(self, batch: _Batch) -> None:
        scorer, gate, readings = self._scorer, batch.gate, join_readings(batch.entries)
        self._log.last_index, self._reading_total = batch.applied_index, batch.reading_total
        if batch is self._open_batch:
            self._open_batch = None
        if batch.first_lagging_s is not None or gate.is_overtaken:
            scorer.catch_up(readings, batch.time_s)
            if gate.is_overtaken:
                return
            gate.is_held = True
        gate.is_held |= scorer.is_rebuilding
        if batch.first_lagging_s is not None:
            scorer.mark_late_seconds(batch.first_lagging_s, batch.time_s - LATE_S)
        while self._waiting_gaps:
            self._store_decisions([scorer.declare_gap(*self._waiting_gaps.pop(0))])
        if batch.has_undelivered_readings:
            scorer.mark_undelivered_readings()
        self._store_decisions(scorer.score([*batch.unapplied[:-1], readings], batch.time_s, gate))

    def _store_decisions(self, decisions: list[Decision]) -> None:
        self._decisions += [replace(item, reading_total=self._reading_total) for item in decisions]
