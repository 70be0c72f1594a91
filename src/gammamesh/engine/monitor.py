"""Everything that a replica or `replay` needs to score one region."""

import numpy as np
from msgspec.structs import replace

from gammamesh.engine import assessment, baseline
from gammamesh.engine.arrays import Counts, Indexes
from gammamesh.engine.assessment import Assessment, Assessor
from gammamesh.engine.background import SETTLE_S
from gammamesh.engine.baseline import Baseline
from gammamesh.engine.coverage import CellTable, Coverage
from gammamesh.engine.exclusions import Exclusions
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.history import BLOCK_S, LEARNED_S, LEVEL, RAIN
from gammamesh.engine.hot_spots import find_hot_spots
from gammamesh.engine.incidents import Incidents
from gammamesh.engine.intake import Intake
from gammamesh.engine.investigator import Investigator
from gammamesh.engine.publisher import Publisher
from gammamesh.engine.quarantine import Quarantine
from gammamesh.engine.scanner import Scanner, ScanResult, calibrate_background
from gammamesh.engine.state import build_empty_state, decode_state, encode_state, select_slots
from gammamesh.engine.thresholds import compute_thresholds
from gammamesh.engine.tracker import Tracker
from gammamesh.engine.verdict import Condition
from gammamesh.model.config.detection import DetectionConfig
from gammamesh.model.decision import Acceptance, Decision, Reason, Source
from gammamesh.model.site import DetectorSpec, RegionLayout
from gammamesh.model.status import EngineHealth

REPLAY_WINDOW_S = 300
"""An exported state is this old, so that a restart retests the readings that followed it."""

COMPACT_STATE_AGE_S = 16
"""A snapshot's receiver lacks the earlier readings, so it gets a recent state."""

CALIBRATION_S = 180
"""Of readings that a region without a calibration learns from before it tests any."""

MAX_STEP_S = 256
LOOKAHEAD_S = 32
MAX_BACKFILL_S = 1000
"""After a longer gap, readings older than this are not awaited."""

RESCAN_PERIOD_S, RESCAN_TAIL_S = 8, 120
FOLLOWER_HOLD_S = 60
"""A follower keeps a source that it found this long, in case the leader died before its alarm."""


def calibrate_region(
    layout: RegionLayout, config: DetectionConfig, counts: Counts, first_s: int = 0
) -> bytes:
    """Return the state learned from source-free `counts` [seconds, slots] from `first_s` on."""
    state = calibrate_background(Geometry(layout, config), counts, first_s)
    if state.scalars[LEARNED_S] > 0:
        state.scalars[LEARNED_S] = max(state.scalars[LEARNED_S], CALIBRATION_S)
    return encode_state(state)


def transfer_state(state: bytes, old_layout: RegionLayout, new_layout: RegionLayout) -> bytes:
    """Return the first state of `new_layout`, a region split from that of `old_layout`.

    A detector with the same id and position keeps what `state` has learned; others are unlearned.
    """
    slots = {
        (spec.id, spec.x_m, spec.y_m, spec.height_m): slot
        for slot, spec in enumerate(old_layout.detectors)
        if not spec.retired
    }
    old_slots = [slots.get((s.id, s.x_m, s.y_m, s.height_m), -1) for s in new_layout.detectors]
    return encode_state(select_slots(decode_state(state, len(old_layout.detectors)), old_slots))


class RegionMonitor:
    """Scores one region's readings. `time_s` is the last second scored, or None before the first.

    Readings may be added in any order. `state` comes from `calibrate_region` or `export_state`,
    possibly of an earlier plan revision; without one the region calibrates on its first readings.
    After loading one, add the readings from `resume_s` on, and those that arrived after its export.
    """

    def __init__(self, layout: RegionLayout, config: DetectionConfig, state: bytes | None) -> None:
        self._geometry = geometry = Geometry(layout, config)
        thresholds = compute_thresholds(layout, config)
        self._scanner = scanner = Scanner(geometry, thresholds.trigger_sigmas, config.dense_scan)
        self._history = scanner.history
        self._intake = Intake(scanner.history)
        self._exclusions = exclusions = Exclusions(scanner.history)
        self._quarantine = quarantine = Quarantine(scanner, exclusions)
        self._tracker = tracker = Tracker(scanner, config, exclusions, quarantine)
        self._incidents = incidents = Incidents(layout, geometry, tracker)
        cells = CellTable(geometry, config, thresholds)
        self._baseline = Baseline(scanner, cells)
        self._investigator = Investigator(
            scanner, config, thresholds, exclusions, quarantine, tracker, incidents, self._baseline
        )
        self._assessor = Assessor(scanner, cells)
        self._publisher = Publisher(layout, incidents)
        self._initial_state = build_empty_state(geometry.slot_count)
        if state is not None:
            self._initial_state = decode_state(state, geometry.slot_count)
        scanner.restart(self._initial_state, self._initial_state.time_s)
        self._is_calibrating = bool(self._initial_state.scalars[LEARNED_S] < CALIBRATION_S)
        self._assessment = Assessment()
        self._assessment_due_s = self._rescan_due_s = self._stuck_due_s = 0
        self._hot_spots: tuple[int, tuple[int, ...]] | None = None
        self.time_s: int | None = None
        self.resume_s = self._initial_state.time_s

    def add_readings(self, slots: Indexes, times_s: Indexes, counts: Indexes) -> None:
        """Duplicates and NO_READING are ignored."""
        self._intake.add_readings(slots, times_s, counts)

    def add_counts(self, first_s: int, counts: Counts) -> None:
        """Add `counts` [seconds, slots], which follow all earlier calls' counts in time."""
        self._intake.add_counts(first_s, counts)

    def advance(self, time_s: int) -> list[Decision]:
        """Score each second through `time_s`, and return the decisions that follow."""
        return self._run(time_s, is_leader=True)

    def advance_alone(self, time_s: int) -> list[Decision]:
        """Like `advance`, but stop before a second whose outcome may depend on a neighbor."""
        return self._run(time_s, is_leader=True, is_alone=True)

    def follow(self, time_s: int) -> None:
        """Learn as `advance` does, but screen only once a block and decide nothing."""
        self._run(time_s, is_leader=False)

    def adopt(self, decision: Decision) -> None:
        """Continue from the log's newest `decision`: its sequence and its incidents."""
        self._publisher.last = decision
        self._incidents.adopt(decision)
        for track in list(self._tracker.tracks):
            if self.time_s is not None and track.due_s < self.time_s - 2 * BLOCK_S:
                self._intake.store(self.time_s)
                self._investigator.catch_up_track(track, self._get_current_s())

    def declare_gap(self, first_s: int, last_s: int) -> Decision:
        """Return the decision that records an interval without a quorum. An alarm stays one."""
        self._assessment_due_s = 0
        return self._publisher.publish_gap(self._assessment, first_s, last_s)

    def accept_background(self, acceptance: Acceptance) -> Decision | None:
        """Return the decision that logs `acceptance`."""
        time_s = self._get_current_s()
        decision = self._publisher.publish_gap(self._assessment, time_s, time_s)
        reason = Reason.ACCEPTANCE_REVOKED if acceptance.is_revoked else Reason.BACKGROUND_ACCEPTED
        self._publisher.last = replace(decision, reason=reason, gap_s=None, acceptance=acceptance)
        return self._publisher.last

    def observe_neighbor(self, region: int, sources: tuple[Source, ...]) -> None:
        """Take the open incidents of the adjacent `region`, in place of its earlier ones."""
        self._incidents.observe_neighbor(region, sources)

    def export_state(self, age_s: int = REPLAY_WINDOW_S) -> bytes:
        """Return the state of `age_s` ago. Its user should have the readings since then."""
        if self.time_s is None:
            return encode_state(self._initial_state)
        self._exclusions.write()
        self._scanner.learn(self.time_s)
        state = self._scanner.get_state(self.time_s + 1 - age_s)
        return encode_state(state._replace(quarantine=self._quarantine.export_directions()))

    def export_compact_state(self) -> bytes:
        """Return a state of a few kB, for a replica that lacks the earlier readings."""
        return self.export_state(COMPACT_STATE_AGE_S)

    def get_coverage(self) -> Coverage:
        return self._assessor.build_coverage(self._get_current_s())

    def get_health(self) -> EngineHealth:
        time_s, own = self._get_current_s(), self._geometry.own
        scalars = self._history.get_scalars(self._history.learned_block)
        levels_cps = self._history.get_block(self._history.learned_block)[LEVEL].astype(np.float64)
        if self._hot_spots is None or abs(time_s - self._hot_spots[0]) >= 600:
            hot_spot_slots = (
                () if self._is_calibrating else find_hot_spots(self._geometry, levels_cps)
            )
            self._hot_spots = time_s, hot_spot_slots
        own_levels_cps = levels_cps[own & (levels_cps > 0)]
        return EngineHealth(
            calibration_fraction=min(float(scalars[LEARNED_S]) / CALIBRATION_S, 1.0),
            covered_fraction=self._assessment.covered_fraction,
            slow_fraction=self._assessment.slow_fraction,
            blind_fraction=self._assessment.blind_fraction,
            background_cps=float(own_levels_cps.mean()) if len(own_levels_cps) else 0.0,
            rain_fraction=float(scalars[RAIN]),
            silent_slots=tuple(np.flatnonzero(self._assessor.find_silent_slots(time_s)).tolist()),
            quarantined_slots=tuple(
                slot for slot in self._quarantine.list_reported_slots(time_s) if own[slot]
            ),
            hot_spot_slots=self._hot_spots[1],
        )

    def _get_current_s(self) -> int:
        """Return the last second scored, with the rings brought up to date for reading."""
        time_s = self._initial_state.time_s if self.time_s is None else self.time_s
        self._exclusions.write()
        self._scanner.learn(time_s)
        return time_s

    def _run(self, last_s: int, *, is_leader: bool, is_alone: bool = False) -> list[Decision]:
        decisions: list[Decision] = []
        stride_s = 1 if is_leader else BLOCK_S
        while (first_s := self._find_next_s(last_s)) <= last_s:
            due_s = min(
                first_s if self._incidents.has_new_reports else last_s + 1,
                self._incidents.get_due_s(),
                self._investigator.get_due_s(),
            )
            if is_alone and due_s <= first_s:
                break
            stop_s = min(due_s - is_alone, self._quarantine.due_s)
            if is_leader or self._is_calibrating:
                stop_s = min(stop_s, self._assessment_due_s)
            stop_s = min(max(stop_s, first_s + stride_s - 1), first_s + MAX_STEP_S, last_s)
            self._intake.store(stop_s + LOOKAHEAD_S)
            self._exclusions.write()
            if self._is_calibrating:
                self._scanner.learn(stop_s)
                result = ScanResult(stop_s, None, None)
            else:
                result = self._scanner.scan(min(first_s + stride_s - 1, stop_s), stop_s, stride_s)
            is_triggered = result.trigger is not None or result.drop is not None
            if is_alone and is_triggered:
                self.time_s = result.time_s - 1
                break
            self.time_s = result.time_s
            is_changed = self._rescan_late_readings(result.time_s)
            if is_triggered or due_s <= result.time_s:
                self._investigate(result, 0 if is_leader else FOLLOWER_HOLD_S)
                is_changed = True
            self._maintain(result.time_s)
            if is_leader and (is_changed or self._assessment_due_s <= result.time_s):
                decisions += self._decide(result.time_s)
        return decisions

    def _find_next_s(self, last_s: int) -> int:
        """Return the next second to score, skipping a long interval without readings."""
        if self.time_s is not None and (
            last_s - self.time_s < MAX_STEP_S or self._history.head_block > self.time_s // BLOCK_S
        ):
            return self.time_s + 1
        state = self._initial_state
        floor_s = state.time_s if state.time_s <= last_s else 0
        if self.time_s is not None:
            state, floor_s = self._scanner.get_state(self.time_s + 1), self.time_s + 1
        first_s = min(self._intake.find_oldest_s(floor_s), last_s)
        if self.time_s is None or first_s - self.time_s > MAX_BACKFILL_S:
            is_continued = state.scalars[LEARNED_S] > 0 and state.time_s <= first_s
            start_s = max(state.time_s, first_s - MAX_BACKFILL_S) if is_continued else first_s
            self._scanner.restart(state, start_s)
            self._baseline.forget()
            self._exclusions.invalidate(start_s)
            self._exclusions.write()
            for slot in np.flatnonzero(state.quarantine).tolist():
                self._quarantine.add(slot, int(state.quarantine[slot]), start_s, first_s)
        self.time_s = first_s - 1
        return first_s

    def _rescan_late_readings(self, time_s: int) -> bool:
        if self._intake.late_span_s is None or time_s < self._rescan_due_s:
            return False
        (oldest_s, newest_s), self._intake.late_span_s = self._intake.late_span_s, None
        self._rescan_due_s = time_s + RESCAN_PERIOD_S
        self._history.rewind(oldest_s)
        if oldest_s < time_s - 3 * BLOCK_S and not self._is_calibrating:
            first_s = max(oldest_s, self._history.floor_s)
            self._investigator.rescan(
                first_s, min(newest_s + RESCAN_TAIL_S, time_s - BLOCK_S), time_s
            )
        self._scanner.learn(time_s)
        return True

    def _investigate(self, result: ScanResult, hold_s: int) -> None:
        time_s, tracker, incidents = result.time_s, self._tracker, self._incidents
        if incidents.has_new_reports:
            incidents.apply_reports(time_s)
        is_triggered = result.trigger is not None or result.drop is not None
        for track in list(tracker.tracks):
            if track.due_s <= time_s or (is_triggered and track.updated_s < time_s):
                tracker.update(track, time_s)
        if not self._is_calibrating:
            self._investigator.investigate(result, hold_s)
        if incidents.has_new_reports:
            incidents.apply_reports(time_s)
        incidents.merge_tracks()
        self._exclusions.write()

    def _maintain(self, time_s: int) -> None:
        if self._is_calibrating:
            history = self._history
            self._assessment_due_s = min(self._assessment_due_s, time_s + BLOCK_S)
            if history.get_scalars(history.learned_block)[LEARNED_S] >= CALIBRATION_S:
                self._is_calibrating, self._hot_spots = False, None
                history.raise_floor(history.learned_block + 1)
        if not self._is_calibrating and self._stuck_due_s <= time_s:
            self._stuck_due_s = time_s + assessment.MAX_PERIOD_S
            self._quarantine.add_stuck_slots(time_s)
        if time_s % BLOCK_S == SETTLE_S and self._assessor.is_stale(time_s):
            self._assessment_due_s = time_s
        if self._quarantine.due_s <= time_s:
            self._quarantine.review(time_s)

    def _decide(self, time_s: int) -> list[Decision]:
        publisher, investigator = self._publisher, self._investigator
        publication = self._incidents.review(time_s)
        is_ending = publisher.is_alarm and not publication.tracks
        if is_ending:
            self._assessor.forget_evidence()
        if self._assessment_due_s <= time_s or is_ending:
            self._assess(time_s, is_alarm=bool(publication.tracks))
        if is_ending:
            self._assessment_due_s = time_s + BLOCK_S
        if publication.tracks:
            if publication.reason is None and publisher.is_alarm:
                return []
            for track in publication.tracks:
                if track.citation is None and track.fading_s is None:
                    self._tracker.refit(track, time_s)
            decisions = [publisher.publish_alarm(publication, self._assessment, time_s)]
            if publication.reason is not None and any(s.merged_into for s in decisions[0].sources):
                decisions += self._decide(time_s)
            return decisions
        border_track = self._incidents.find_border_source()
        suspect = investigator.get_suspect()
        if border_track is not None and border_track.incident is None:
            suspect = border_track.estimate.point
        condition = Condition(
            self._assessment,
            is_calibrating=self._is_calibrating,
            has_lost_signal=is_ending and self._incidents.has_lost_signal(),
            has_suspect=suspect is not None,
            has_border_source=border_track is not None or is_ending,
            has_neighbor_source=bool(self._tracker.tracks),
            is_disturbed=investigator.is_disturbed(time_s),
        )
        decision = publisher.publish_condition(condition, suspect, time_s)
        return [] if decision is None else [decision]

    def _assess(self, time_s: int, *, is_alarm: bool) -> None:
        period_s = BLOCK_S
        if not self._is_calibrating:
            self._exclusions.write()
            self._scanner.learn(time_s)
            result = self._assessor.assess(time_s)
            self._baseline.review(time_s, self._assessor.classes, result.is_excluded)
            self._assessment = (
                result._replace(is_excluded=False) if self._baseline.is_clear_withheld else result
            )
            is_waiting = not (result.is_excluded or result.is_coverage_lost or is_alarm)
            period_s = BLOCK_S if is_waiting else assessment.MAX_PERIOD_S
        self._assessment_due_s = time_s + period_s


def compile_kernels() -> None:
    """Fill Numba's disk cache, by scoring a source on a small synthetic region."""
    detectors = tuple(
        DetectorSpec(slot, str(slot), 20.0 * (slot % 4), 20.0 * (slot // 4), 4.0, 0)
        for slot in range(16)
    )
    layout, config = RegionLayout(0, (0, 0, 60, 60), detectors, (), 20.0, 1.0), DetectionConfig()
    counts = np.random.default_rng(0).poisson(30, (140, len(detectors))).astype(np.int32)
    counts[130:, [5, 6, 9, 10]] += 100
    monitor = RegionMonitor(layout, config, calibrate_region(layout, config, counts[:100]))
    monitor.add_counts(100, counts[100:])
    monitor.add_readings(*np.array([[0], [100], [30]]))
    monitor.advance(len(counts) - 1)
    baseline.compile_kernels(Scanner(Geometry(layout, config), 5.0, is_dense=False))
