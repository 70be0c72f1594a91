"""Feeds the log to the detection engine, and contains the engine's exceptions.

A leader scores each entry as it appends it. A follower feeds committed entries in blocks, so that
it holds the same learned background and evidence when it is elected.

An exception discards the engine. It is rebuilt from its last checkpoint and the log, a bounded
number of segments per entry. Until the leader's engine has reached the end of the log, the last
decision has the reason `scoring_fault`, and its `time_s` is the first second that is not scored.
No replica follows past that second, so that any later leader scores it.

If the checkpoint's state keeps failing to load, the rebuild starts from the one before. If the
rebuild keeps failing, it is tried without the entry or the second at which each fault began, and
then without all readings since the checkpoint, as after an outage. A leader logs the unscored
seconds as an `evidence_gap`.

Late readings whose context is in a gap of the archive wait for its repair, and withhold `clear`.
"""

from collections import deque
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from typing import NamedTuple, Protocol

import numpy as np
from msgspec.structs import replace

from gammamesh.engine import (
    LATE_CONTEXT_S,
    LATE_S,
    PAGE_S,
    LogGate,
    RegionMonitor,
    mark_outage,
    offer_pause,
    redate_state,
    restate_decision,
)
from gammamesh.model.config.detection import DetectionConfig
from gammamesh.model.decision import Acceptance, Cause, Decision, Reason, Source, Verdict
from gammamesh.model.intervals import Interval
from gammamesh.model.neighbor_context import NeighborContext
from gammamesh.model.reading import MAX_FUTURE_S
from gammamesh.model.site import RegionLayout
from gammamesh.model.status import EngineHealth, RegionHealth
from gammamesh.protocol.codec.decision_codec import decode_decision, encode_decision
from gammamesh.protocol.codec.health_codec import encode_health
from gammamesh.protocol.codec.packed import (
    NO_KEYS,
    TIME_BITS,
    TIME_MASK,
    Integers,
    PackedReadings,
    join_readings,
    map_slots,
)
from gammamesh.region.clock.timeline import correct_decision
from gammamesh.region.halo.neighbor_reports import (
    MAX_REPORT_COUNT,
    NeighborReport,
    drop_replaced_reports,
)
from gammamesh.region.scoring.engine_checkpoint import EngineCheckpoint
from gammamesh.region.scoring.held_readings import HeldReadings

FOLLOWER_PERIOD_S = 10
# A follower stays behind by one halo block, so that the halo does not reach it as late data.
FOLLOWER_LAG_S = FOLLOWER_PERIOD_S + 4
MAX_BUFFERED_HALO_BLOCK_COUNT = 500
MAX_REPLAY_SEGMENT_COUNT = 4
"""The most archive segments that one step of a rebuild decodes and feeds."""

MAX_STATE_LEAD_S = 30
"""The engine scores no second up to its state's time. A state that is further ahead of the log,
such as a calibration dated by a wrong clock or zone, is redated."""

MIN_RETRY_DELAY_S, MAX_RETRY_DELAY_S = 2, 128
RETRY_RESET_S = 600
"""The retry delay doubles with each fault, unless the previous one is this old."""
MIN_SKIP_DELAY_S = 8
"""From this retry delay on, a failed rebuild is followed by one that skips the readings."""

FaultHandler = Callable[[str, Exception], None]
"""Takes the description of an engine fault, and the exception."""


class LogSegment(NamedTuple):
    """Committed readings through `last_index`. `is_last` if no committed entry follows."""

    readings: PackedReadings
    last_index: int
    time_s: int
    is_last: bool


class CommittedLog(Protocol):
    def read_packed_readings(
        self, first_s: int, last_s: int, last_index: int | None = None
    ) -> PackedReadings: ...

    def find_complete_s(self, span_s: Interval | None = None) -> int:
        """Return the second from which no reading is in a gap, or 0. It checks `span_s` anew."""

    def read_segment(self, after_index: int) -> LogSegment:
        """Raise `LookupError` if the archive lacks the entry after `after_index`."""


def _compact_checkpoint(checkpoint: EngineCheckpoint) -> EngineCheckpoint:
    state = checkpoint.compact_state or checkpoint.state
    return replace(checkpoint, state=state, compact_state=None, previous=None)


class Scorer:
    """Call `load` first. `fault` describes the last exception, until the engine is rebuilt.

    `reports` are those that a replay from the checkpoint needs. Set stored ones before `restore`.
    """

    _checkpoint: EngineCheckpoint
    _log: CommittedLog

    def __init__(
        self, layout: RegionLayout, config: DetectionConfig, handle_fault: FaultHandler
    ) -> None:
        self.fault: str | None = None
        self.reports: list[NeighborReport] = []
        self._layout = layout
        self._config = config
        self._handle_fault = handle_fault
        self._monitor: RegionMonitor | None = None
        self._known_slots = np.arange(len(layout.detectors))
        self._own_slots = np.array(layout.list_owned_slots(layout.region), np.int64)
        self._held = HeldReadings(self._own_slots)
        self._halo_blocks: deque[PackedReadings] = deque(maxlen=MAX_BUFFERED_HALO_BLOCK_COUNT)
        self._blocks: list[PackedReadings] = []
        self._neighbor_contexts: dict[int, NeighborContext] = {}
        self._decisions: list[Decision] = []
        """The log's decisions from the checkpoint's `sequence` on, uncommitted ones included."""
        self._adopted_count = 0
        self._late_spans: list[Interval] = []
        """The seconds since the checkpoint that a lagging leader has passed without all tests."""
        self._marked_span_count = 0
        self._replayed_index: int | None = None
        """The log index that a rebuild has reached, or None if there is no rebuild."""
        self._excluded_keys = self._suspect_keys = NO_KEYS
        self._excluded_times_s: list[int] = []
        """The engine is not given those readings, nor any of those seconds."""
        self._has_readings = False
        self._may_inherit_backlog = False
        """The previous leader may have withheld `clear` for a backfill, whose end is not logged."""
        self._log_time_s = self._engine_time_s = -1
        self._first_unscored_s = self._fault_time_s = self._retry_delay_s = 0
        self._retry_time_s = -1

    @property
    def is_rebuilding(self) -> bool:
        """Whether the engine, or the log's last decision, is behind the log after a fault."""
        return self._get_current_monitor() is None or self._is_log_unscored()

    @property
    def has_held_readings(self) -> bool:
        """Whether late readings of this region await the repair of the archive."""
        return bool(self._held.spans_s)

    # Checkpoints

    def load(self, checkpoint: EngineCheckpoint, log: CommittedLog) -> None:
        """Replace the checkpoint and the decisions. Call `restore` next."""
        self._checkpoint, self._log, self._monitor = checkpoint, log, None
        region = self._layout.region
        self._decisions = [decode_decision(data, region) for data in checkpoint.decisions]

    def restore(self, sequence: int, time_s: int) -> None:
        """Rebuild the engine for a committed log that ends at decision `sequence` and `time_s`."""
        self._decisions = [item for item in self._decisions if item.sequence <= sequence]
        if time_s < self._log_time_s:  # Later reports would wait for those dated in a lost log.
            self.reports = [item._replace(time_s=min(item.time_s, time_s)) for item in self.reports]
        self._monitor, self._log_time_s, self._retry_time_s = None, time_s, time_s
        self._rebuild_as_follower()

    def export_checkpoint(self, log_index: int, time_s: int, sequence: int) -> EngineCheckpoint:
        """Return a checkpoint for the committed log, which ends at those three values.

        The previous state is kept if the engine is not current, or has made a decision that is
        not committed.
        """
        if self._get_sequence() == sequence and (monitor := self._get_current_monitor()):
            with self._catch_fault("export"):
                self._flush_readings(monitor)
                state = monitor.export_state()
                offer_pause()
                compact_state = monitor.export_compact_state()
                offer_pause()
                previous = self._extend_checkpoint(sequence)
                adopted = self._decisions[: self._adopted_count][-1:]
                self._decisions = adopted + self._decisions[self._adopted_count :]
                self._adopted_count = len(adopted)
                self._checkpoint = EngineCheckpoint(
                    state=state,
                    compact_state=compact_state,
                    log_index=log_index,
                    time_s=time_s,
                    sequence=adopted[0].sequence if adopted else 0,
                    decisions=tuple(map(encode_decision, self._decisions)),
                    previous=_compact_checkpoint(previous),
                    held_spans_s=tuple(self._held.spans_s),
                )
                self.reports = drop_replaced_reports(self.reports, monitor.time_s)
                del self._late_spans[: self._marked_span_count]
                self._marked_span_count = 0
                return self._checkpoint
        return self._extend_checkpoint(sequence)

    def export_snapshot(self, log_index: int, time_s: int, sequence: int) -> EngineCheckpoint:
        """Like `export_checkpoint`, but with the compact state alone."""
        if monitor := self._get_current_monitor():
            with self._catch_fault("export"):
                self._flush_readings(monitor)
                last_adopted = self._decisions[: self._adopted_count][-1:]
                first = min(sequence, last_adopted[0].sequence) if last_adopted else 0
                decisions = [item for item in self._decisions if first <= item.sequence <= sequence]
                return EngineCheckpoint(
                    state=monitor.export_compact_state(),
                    log_index=log_index,
                    time_s=time_s,
                    sequence=first,
                    decisions=tuple(map(encode_decision, decisions)),
                    held_spans_s=tuple(self._held.spans_s),
                )
        checkpoint = self._checkpoint
        required = tuple(  # All decisions since the checkpoint could outgrow the link.
            encode_decision(item)
            for item in self._decisions
            if item.sequence in (checkpoint.sequence, sequence)
            or (item.acceptance is not None and item.sequence < sequence)
        )
        return replace(_compact_checkpoint(checkpoint), decisions=required)

    # Any replica

    def get_health(self) -> EngineHealth:
        if monitor := self._get_current_monitor():
            with self._catch_fault("health"):
                health = monitor.get_health()
                encode_health(RegionHealth(engine=health))  # An invalid value raises here.
                return health
        return EngineHealth(calibration_fraction=1.0 if self._checkpoint.state else 0.0)

    def add_halo_readings(self, readings: PackedReadings) -> None:
        self._halo_blocks.append(readings)

    def observe_neighbor(
        self, region: int, sources: tuple[Source, ...], time_s: int | None = None
    ) -> None:
        """The engine meets `sources` at `time_s`, by default the end of the log, not earlier."""
        report = NeighborReport(region, sources, self._log_time_s if time_s is None else time_s)
        self.reports.append(report)
        if len(self.reports) > MAX_REPORT_COUNT:
            first_s = self.reports[MAX_REPORT_COUNT // 2].time_s + 1
            self.reports = drop_replaced_reports(self.reports, first_s)
        if self._monitor is not None:
            with self._catch_fault("observe_neighbor"):
                self._monitor.observe_neighbor(*report)

    def observe_context(self, region: int, context: NeighborContext) -> None:
        self._neighbor_contexts[region] = context
        if monitor := self._get_current_monitor():
            with self._catch_fault("observe_neighbor"):
                monitor.observe_context(region, context, self._log_time_s)

    def observe_lost_sources(self, sources: tuple[Source, ...]) -> None:
        """A desk repeats them, so an engine that is being rebuilt gets them later."""
        if monitor := self._get_current_monitor():
            with self._catch_fault("observe_lost_source"):
                for source in sources:
                    monitor.observe_lost_source(source)

    def build_context(self) -> NeighborContext | None:
        """Return the context for the neighbors, or None while the engine is being rebuilt."""
        monitor = self._get_current_monitor()
        return None if monitor is None else monitor.build_context()

    def follow_readings(self, readings: PackedReadings, time_s: int) -> None:
        """Take the readings of an applied entry that this replica did not score."""
        self._set_log_time(time_s)
        monitor = self._get_current_monitor()
        if monitor is None or self._is_log_unscored():
            self._rebuild_as_follower()
            return
        self._blocks.append(readings)
        self._held.take_expired_spans(time_s)
        if time_s - FOLLOWER_LAG_S >= self._engine_time_s + FOLLOWER_PERIOD_S:
            with self._catch_fault("follow"):
                self._catch_up(monitor, time_s - FOLLOWER_LAG_S)

    def follow_decision(self, decision: Decision) -> None:
        self._decisions.append(correct_decision(decision, 0))  # The engine works in log time.

    def mark_late_seconds(self, first_s: int, last_s: int) -> None:
        """Have the engine test those seconds like a backfill, once it has passed them."""
        if first_s <= last_s:
            self._late_spans.append((first_s, last_s))

    # The leader

    def take_over(self, unapplied: Sequence[PackedReadings], time_s: int) -> None:
        """Catch up with a log that ends at `time_s`, after `follow_decision` for its decisions."""
        self._log_time_s, self._first_unscored_s = time_s, time_s + 1
        self._may_inherit_backlog = any(item.cause is Cause.OUTAGE for item in self._decisions[-1:])
        if self._is_log_unscored():
            self._monitor, self._first_unscored_s = None, self._decisions[-1].time_s
        elif monitor := self._get_current_monitor():
            self._blocks += unapplied
            with self._catch_fault("follow"):
                self._catch_up(monitor, time_s)
                self._adopt_remaining(monitor)

    def catch_up(self, readings: PackedReadings, time_s: int) -> None:
        """Take new `readings`, and reach `time_s` at the least cost. `score` then decides."""
        self._set_log_time(time_s)
        if monitor := self._get_current_monitor():
            self._blocks.append(readings)
            with self._catch_fault("advance"):
                self._flush_readings(monitor)
                self._adopt_remaining(monitor)
                monitor.catch_up(time_s)
                self._engine_time_s = time_s

    def score(
        self, unapplied: Sequence[PackedReadings], time_s: int, gate: LogGate | None = None
    ) -> list[Decision]:
        """Score the last of the `unapplied` reading entries, which is new."""
        self._set_log_time(time_s)
        sequence = self._get_sequence()
        if self._get_current_monitor() and (spans_s := self._held.take_expired_spans(time_s)):
            self.declare_gap(spans_s[0][0], spans_s[-1][1])
        if monitor := self._get_current_monitor():
            self._blocks.append(unapplied[-1])
            with self._catch_fault("advance"):
                self._advance(monitor, time_s, gate=gate)
            self._suspect_keys = unapplied[-1][0] if self._monitor is None else NO_KEYS
            if gate is not None and gate.is_overtaken:
                return []
        elif time_s >= self._retry_time_s:
            with self._catch_fault("restore"):
                self._rebuild_as_leader(unapplied, time_s)
            self._skip_suspect_readings(unapplied, time_s)
            self._skip_failing_readings(self._log_skipped_seconds)
        if self._get_current_monitor() is None:
            if not self._is_log_unscored():
                self._decisions.append(self._build_fault_decision(time_s))
        elif self._is_log_unscored() and self._decisions[-1].verdict is Verdict.ALARM:
            # The engine repeats no alarm whose incidents are unchanged.
            self._decisions.append(self._restate(Reason.INCIDENT_UPDATED, time_s))
        return [item for item in self._decisions if item.sequence > sequence]

    def mark_undelivered_readings(self) -> None:
        """Withhold `clear`, because the detectors hold readings that the log still awaits."""
        if monitor := self._get_current_monitor():
            monitor.mark_unscored_readings()

    def declare_gap(self, first_s: int, last_s: int) -> Decision:
        """Return the decision that records an interval without a quorum."""
        if monitor := self._get_current_monitor():
            with self._catch_fault("declare_gap"):
                self._adopt_remaining(monitor)
                self._record_adopted([monitor.declare_gap(first_s, last_s)])
                return self._decisions[-1]
        decision = replace(self._build_fault_decision(first_s), gap_s=(first_s, last_s))
        self._decisions.append(decision)
        return decision

    def declare_log_gap(self, first_s: int, last_s: int, sequence: int, epoch: int) -> Decision:
        """Return the decision that records an interval whose commits may have been lost.

        It stands for each sequence through `sequence`, unless it ends an incident. The engine takes
        `epoch` from it, for the ids of new incidents.
        """
        decision = self._restate(Reason.LOG_GAP, 0 if self._is_log_unscored() else last_s)
        if not decision.ended:
            decision = replace(decision, sequence=max(decision.sequence, sequence))
        self._decisions.append(replace(mark_outage(decision), gap_s=(first_s, last_s), epoch=epoch))
        return self._decisions[-1]

    def accept_background(self, acceptance: Acceptance) -> Decision | None:
        """Return the decision that logs `acceptance`, which the log lacks, or None in a fault."""
        monitor = self._get_current_monitor()
        if monitor is None or self._is_log_unscored():
            return None
        with self._catch_fault("accept_background"):
            self._adopt_remaining(monitor)
            decision = monitor.accept_background(acceptance)
            if decision is not None:
                self._record_adopted([decision])
            else:  # The engine's state came from a leader whose decision was overwritten.
                is_revoked = acceptance.is_revoked
                reason = Reason.ACCEPTANCE_REVOKED if is_revoked else Reason.BACKGROUND_ACCEPTED
                decision = self._restate(reason, self._log_time_s)
                self._decisions.append(replace(decision, acceptance=acceptance))
            return self._decisions[-1]
        return None

    # Faults

    @contextmanager
    def _catch_fault(self, operation: str) -> Iterator[None]:
        try:
            yield
        except Exception as error:
            is_repeated = self._log_time_s - self._fault_time_s < RETRY_RESET_S
            delay_s = 2 * self._retry_delay_s if is_repeated else 0
            self._retry_delay_s = min(max(delay_s, MIN_RETRY_DELAY_S), MAX_RETRY_DELAY_S)
            self._fault_time_s = self._log_time_s
            self._retry_time_s = self._log_time_s + self._retry_delay_s
            self._monitor = None
            self.fault = f"{type(error).__name__} in {operation}: {error}"
            self._handle_fault(self.fault, error)

    def _get_current_monitor(self) -> RegionMonitor | None:
        """Return the engine, if it has been given the whole log."""
        return self._monitor if self._replayed_index is None else None

    def _set_log_time(self, time_s: int) -> None:
        self._log_time_s = time_s
        if self._monitor is not None and self._is_ahead_of_log(self._monitor):
            self._monitor = None

    def _is_ahead_of_log(self, monitor: RegionMonitor) -> bool:
        return 0 <= self._log_time_s < monitor.time_s - MAX_STATE_LEAD_S

    def _get_sequence(self) -> int:
        return self._decisions[-1].sequence if self._decisions else 0

    def _is_log_unscored(self) -> bool:
        return bool(self._decisions) and self._decisions[-1].reason is Reason.SCORING_FAULT

    def _restate(self, reason: Reason, time_s: int) -> Decision:
        last = self._decisions[-1] if self._decisions else None
        return restate_decision(last, self._layout.region, reason, time_s)

    def _build_fault_decision(self, time_s: int) -> Decision:
        """`time_s` is used if the log has no earlier second."""
        return mark_outage(self._restate(Reason.SCORING_FAULT, self._first_unscored_s or time_s))

    def _extend_checkpoint(self, sequence: int) -> EngineCheckpoint:
        """Return the previous checkpoint with every decision through `sequence`.

        A replay that lacked one would take the sources that it lists for new ones.
        """
        decisions = [encode_decision(item) for item in self._decisions if item.sequence <= sequence]
        return replace(self._checkpoint, decisions=tuple(decisions))

    # Rebuilding

    def _rebuild_as_follower(self) -> None:
        if self._is_log_unscored():
            self._monitor = None
        elif self._log_time_s >= self._retry_time_s:
            with self._catch_fault("restore"):
                for monitor, segment in self._replay_segments():
                    if self._has_readings:
                        self._catch_up(monitor, segment.time_s)
            self._skip_failing_readings(lambda monitor: self._catch_up(monitor, self._log_time_s))

    def _rebuild_as_leader(
        self, unapplied: Sequence[PackedReadings], time_s: int, gap_s: Interval | None = None
    ) -> None:
        """`gap_s` is logged before the first unscored second, if it holds that."""
        sequence = self._get_sequence()
        for monitor, segment in self._replay_segments():
            if segment.is_last:
                self._blocks += unapplied
            last_s = time_s if segment.is_last else segment.time_s
            if self._has_readings:
                self._catch_up(monitor, min(last_s, self._first_unscored_s - 1))
            if last_s >= self._first_unscored_s or segment.is_last:
                if gap_s is not None and self._first_unscored_s <= gap_s[1]:
                    self._adopt_remaining(monitor)
                    self._record_adopted([monitor.declare_gap(*gap_s)])
                self._advance(monitor, last_s, is_last=segment.is_last)
            if self._get_sequence() > sequence and not segment.is_last:
                break  # Decisions share the radio with the readings.

    def _replay_segments(self) -> Iterator[tuple[RegionMonitor, LogSegment]]:
        """Start or continue a rebuild. Yield each segment once its readings are buffered."""
        monitor = self._monitor or self._load_monitor()
        for _ in range(MAX_REPLAY_SEGMENT_COUNT):
            assert self._replayed_index is not None
            segment = self._log.read_segment(self._replayed_index)
            self._blocks.append(segment.readings)
            self._has_readings |= segment.readings.size > 0
            self._replayed_index = segment.last_index
            yield monitor, segment
            if segment.is_last:
                self._finish_rebuild(monitor)
                return

    def _finish_rebuild(self, monitor: RegionMonitor) -> None:
        for region, context in self._neighbor_contexts.items():
            monitor.observe_context(region, context)
        self._replayed_index = self.fault = None

    def _skip_suspect_readings(self, unapplied: Sequence[PackedReadings], time_s: int) -> None:
        """Score all other seconds since the fault, if the engine can."""
        if self._monitor is not None or self._retry_delay_s < MIN_SKIP_DELAY_S:
            return
        saved = self.fault, self._first_unscored_s, self._excluded_keys, self._excluded_times_s
        first_s, sequence = min(self._first_unscored_s or time_s, time_s), self._get_sequence()
        times_s = {first_s, *(self._suspect_keys & TIME_MASK).tolist()}
        self._excluded_keys = np.union1d(self._excluded_keys, self._suspect_keys)
        self._excluded_times_s = [
            *range(first_s, max(times_s) + 1),
            *(item.time_s for item in self._decisions if item.reason is Reason.SCORING_FAULT),
        ]
        try:
            while self._get_current_monitor() is None:
                self._rebuild_as_leader(unapplied, time_s, (min(times_s), max(times_s)))
        except Exception:
            self.fault, self._first_unscored_s, self._excluded_keys, self._excluded_times_s = saved
            self._monitor = None
            self._decisions = [item for item in self._decisions if item.sequence <= sequence]

    def _skip_failing_readings(self, resume_engine: Callable[[RegionMonitor], None]) -> None:
        """Go on from the checkpoint's compact state alone, unless `resume_engine` fails too."""
        if self._monitor is not None or self._retry_delay_s < MIN_SKIP_DELAY_S:
            return
        fault, decision_count = self.fault, len(self._decisions)
        self.reports = drop_replaced_reports(self.reports, self._log_time_s + 1)
        try:
            monitor = self._create_monitor(self._checkpoint.compact_state or self._checkpoint.state)
            self._halo_blocks.clear()
            self._finish_rebuild(monitor)
            resume_engine(monitor)
        except Exception:  # The readings are not the cause, so a later rebuild must score them.
            self._monitor, self.fault = None, fault
            del self._decisions[decision_count:]

    def _log_skipped_seconds(self, monitor: RegionMonitor) -> None:
        time_s = self._log_time_s
        self._catch_up(monitor, time_s - 1)
        self._adopt_remaining(monitor)
        first_s = min(self._first_unscored_s or time_s, time_s)
        self._record_adopted([monitor.declare_gap(first_s, time_s)])
        self._advance(monitor, time_s)

    def _load_monitor(self) -> RegionMonitor:
        checkpoint = self._checkpoint
        try:
            monitor = self._create_monitor(checkpoint.state)
        except Exception:
            if checkpoint.previous is None or self._retry_delay_s < MIN_SKIP_DELAY_S:
                raise
            checkpoint = self._revert_checkpoint(checkpoint.previous)
            monitor = self._create_monitor(checkpoint.state)
        readings = self._log.read_packed_readings(
            monitor.resume_s, checkpoint.time_s + MAX_FUTURE_S
        )
        self._blocks, self._has_readings = [readings], readings.size > 0
        return monitor

    def _revert_checkpoint(self, previous: EngineCheckpoint) -> EngineCheckpoint:
        """Go back to `previous`, or raise if it or the entries after it cannot be loaded either."""
        self._log.read_segment(previous.log_index)
        RegionMonitor(self._layout, self._config, previous.state or None)
        earlier = [decode_decision(data, self._layout.region) for data in previous.decisions]
        sequence = self._checkpoint.sequence
        self._decisions[:0] = [item for item in earlier if item.sequence < sequence]
        self._checkpoint = previous
        return previous

    def _create_monitor(self, state: bytes) -> RegionMonitor:
        """Start a rebuild from `state`, which is one of the checkpoint's."""
        checkpoint = self._checkpoint
        monitor = RegionMonitor(self._layout, self._config, state or None)
        if self._is_ahead_of_log(monitor):
            state = redate_state(state, self._log_time_s)
            monitor = RegionMonitor(self._layout, self._config, state)
        self._monitor, self._replayed_index, self._engine_time_s = monitor, checkpoint.log_index, -1
        self._blocks, self._adopted_count, self._marked_span_count = [], 0, 0
        self._held = HeldReadings(self._own_slots, checkpoint.held_spans_s)
        if self._decisions and self._decisions[0].sequence <= checkpoint.sequence:
            self._adopt_next(monitor)
        for report in self.reports:
            if report.region in self._layout.neighbors:  # A stored one may be of an earlier plan.
                monitor.observe_neighbor(*report)
        return monitor

    # Engine calls

    def _advance(
        self,
        monitor: RegionMonitor,
        time_s: int,
        *,
        is_last: bool = True,
        gate: LogGate | None = None,
    ) -> None:
        """Score through `time_s`. `is_last` if that is the end of the log."""
        self._flush_readings(monitor)
        self._adopt_remaining(monitor)
        if self._may_inherit_backlog:
            self._may_inherit_backlog = False
            monitor.mark_unscored_readings()
        decisions = monitor.advance(time_s, gate)
        if gate is not None and gate.is_overtaken:
            return
        self._engine_time_s, self._first_unscored_s = time_s, time_s + 1
        if self._replayed_index is None:
            self._record_adopted(decisions)
            return
        # During a rebuild, a `clear` for an earlier second would stand over later readings.
        marked = [
            replace(mark_outage(item), reason=Reason.SCORING_FAULT)
            if item.verdict is Verdict.CLEAR and (item.time_s < time_s or not is_last)
            else item
            for item in decisions
        ]
        self._record_adopted(marked)
        self._adopted_count -= marked[-1:] != decisions[-1:]

    def _catch_up(self, monitor: RegionMonitor, time_s: int) -> None:
        """Learn from all readings through `time_s`, adopting each decision at its time."""
        self._flush_readings(monitor)
        for decision in self._decisions[self._adopted_count :]:
            if decision.time_s > time_s:
                break
            self._follow(monitor, decision.time_s)
            self._adopt_next(monitor)
        self._follow(monitor, time_s)

    def _follow(self, monitor: RegionMonitor, time_s: int) -> None:
        if time_s > self._engine_time_s:
            self._engine_time_s = time_s
            monitor.advance_as_follower(time_s)

    def _adopt_next(self, monitor: RegionMonitor) -> None:
        monitor.apply_decision(self._decisions[self._adopted_count])
        self._adopted_count += 1

    def _adopt_remaining(self, monitor: RegionMonitor) -> None:
        while self._adopted_count < len(self._decisions):
            self._adopt_next(monitor)

    def _record_adopted(self, decisions: list[Decision]) -> None:
        for decision in decisions:  # A value that the log cannot hold is the engine's fault.
            decode_decision(encode_decision(decision), decision.region)
        self._decisions += decisions
        self._adopted_count = len(self._decisions)

    def _flush_readings(self, monitor: RegionMonitor) -> None:
        readings = join_readings([*self._blocks, *self._halo_blocks])
        self._blocks.clear()
        self._halo_blocks.clear()
        complete_s = self._find_complete_s(readings, monitor.time_s)
        readings = self._held.hold_readings(readings, complete_s, monitor.time_s)
        repaired_spans_s, released = self._held.take_testable(complete_s)
        readings = self._drop_excluded(join_readings([readings, released]))
        slots, times_s, counts = self._split_readings(readings)
        monitor.add_readings(slots, times_s, counts)
        for span_s in repaired_spans_s:  # After a restart, only the log has their readings.
            monitor.add_readings(*self._read_fed_readings(*span_s))
            monitor.mark_late_seconds(*span_s)
        if len(slots) < readings.shape[1] or self._held.spans_s:
            monitor.mark_unscored_readings()
        for span_s in self._late_spans[self._marked_span_count :]:
            if span_s[1] > monitor.time_s:
                break
            monitor.mark_late_seconds(*span_s)
            self._marked_span_count += 1
        monitor.restore_context(self._read_fed_readings, complete_s)

    def _find_complete_s(self, readings: PackedReadings, time_s: int) -> int:
        """Return the start of the first page from which the archive is whole for `readings`."""
        times_s, span_s = readings[0] & TIME_MASK, None
        if (late_s := times_s[times_s < time_s - LATE_S]).size:
            span_s = int(late_s.min()) - LATE_CONTEXT_S, int(late_s.max()) + LATE_CONTEXT_S
        return -(-self._log.find_complete_s(span_s) // PAGE_S) * PAGE_S

    def _read_fed_readings(self, first_s: int, last_s: int) -> tuple[Integers, Integers, Integers]:
        """A rebuild must meet the log's later readings as new ones, so that it tests them."""
        readings = self._log.read_packed_readings(first_s, last_s, self._replayed_index)
        return self._split_readings(self._drop_excluded(readings))

    def _drop_excluded(self, readings: PackedReadings) -> PackedReadings:
        if not self._excluded_times_s:
            return readings
        is_excluded = np.isin(readings[0] & TIME_MASK, self._excluded_times_s)
        return readings.compress(~(is_excluded | np.isin(readings[0], self._excluded_keys)), axis=1)

    def _split_readings(self, readings: PackedReadings) -> tuple[Integers, Integers, Integers]:
        # During a plan revision, the log may hold slots that this replica's plan lacks.
        keys, counts = map_slots(readings, self._known_slots, TIME_MASK)
        return keys >> TIME_BITS, keys & TIME_MASK, counts
