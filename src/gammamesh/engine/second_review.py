"""The review of one second: the engine's parts, and the order in which they run."""

from collections.abc import Callable

import numpy as np

from gammamesh.engine.arrays import NEVER_S, Point, Span
from gammamesh.engine.background import smoother
from gammamesh.engine.background.calibration_removal import RemovalReviewer
from gammamesh.engine.background.history import FINE_PAGE_COUNT, Fit, History
from gammamesh.engine.background.learning import CALIBRATION_S, learn_bins
from gammamesh.engine.background.long_term_baseline import LongTermBaseline
from gammamesh.engine.background.readings import PAGE_S
from gammamesh.engine.background.sizes import infer_sizes
from gammamesh.engine.background.succession import reset_superseded_slots
from gammamesh.engine.detection.alarm_test import AlarmTest
from gammamesh.engine.detection.change_detector import ChangeDetector
from gammamesh.engine.detection.classifier import Classifier
from gammamesh.engine.detection.competing_hypotheses import RivalChanges
from gammamesh.engine.detection.fit import get_typical_strength
from gammamesh.engine.detection.long_term_reviewer import LongTermReviewer
from gammamesh.engine.detection.motion import MotionTest
from gammamesh.engine.detection.provisional import ProvisionalChanges
from gammamesh.engine.detection.pulses import PulseReviewer
from gammamesh.engine.detection.quarantine import Quarantines
from gammamesh.engine.detection.screen import Screen
from gammamesh.engine.detection.suspicions import Suspicions
from gammamesh.engine.incidents.acceptances import (
    adopt_acceptances,
    restore_estimates,
)
from gammamesh.engine.incidents.events import Incidents
from gammamesh.engine.incidents.identity import IncidentRegistry
from gammamesh.engine.incidents.publisher import Publisher
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.scene.reconciler import Reconciler
from gammamesh.engine.state.structures import EngineState
from gammamesh.engine.tables import get_tables
from gammamesh.engine.tracking.mover_tracker import MoverTracker
from gammamesh.engine.tracking.source_changes import ChangeTest
from gammamesh.engine.tracking.source_meter import SourceMeter
from gammamesh.engine.tracking.track import TrackState
from gammamesh.engine.tracking.tracker import Tracker
from gammamesh.engine.verdict.residual_rises import ResidualRiseTest
from gammamesh.engine.verdict.table import Condition
from gammamesh.engine.verdict.unverified import list_strong_starts
from gammamesh.engine.verdict.verification import Assessment, Verifier
from gammamesh.model.config.detection import DetectionConfig
from gammamesh.model.decision import Cause, EndReason, UnverifiedItem
from gammamesh.model.site import RegionLayout

MIN_SLOT_EXPOSURE_S = 56
"""[tuned] A detector that the calibration lacks learns its level from this many readings."""
WATCHED_SHARE = 0.2
"""[tuned] The screen watches for a drop where a source adds this share of its highest excess."""


class SecondReview:
    """Builds the engine's parts around `state`, and runs them for the second `state.time_s`.

    After `review_second`, `fit` and `assessment` are that second's, and `due_s` is the next second
    that needs a review. Before `backlog_end_s`, the region has readings that are not scored.
    """

    def __init__(self, layout: RegionLayout, config: DetectionConfig, own: EngineState) -> None:
        self._layout, self._config, self._state = layout, config, own
        sized_layout = infer_sizes(layout, config, own.prior[smoother.REFERENCE])
        self.tables = tables = get_tables(sized_layout, config)
        self.geometry = geometry = tables.geometry
        self.thresholds = thresholds = tables.thresholds
        field, locator = tables.field, tables.locator
        self.history = history = History(own, field, geometry.active)
        self.screen = screen = Screen(tables.screen_cells, geometry.slot_count)
        self.quarantines = quarantines = Quarantines(geometry, own, history)
        typical_cps = get_typical_strength(geometry, config)
        classifier = Classifier(geometry, field, own, typical_cps)
        meter = SourceMeter(geometry, own, history, locator)
        motion = MotionTest(geometry, meter, typical_cps)
        change_test = ChangeTest(geometry, field, own, screen, classifier, meter, motion)
        tracker = Tracker(geometry, own, history, locator, meter, quarantines)
        self._tracker = tracker
        registry = IncidentRegistry(geometry, own, tracker)
        self.incidents = incidents = Incidents(layout, geometry, own, tracker, registry)
        self.scene = scene = Reconciler(tables, history, tracker, registry, quarantines)
        alarm_test = AlarmTest(geometry, thresholds, history, screen, classifier)
        long_term = LongTermBaseline(geometry, own, history)
        rivals = RivalChanges(geometry, own, history, quarantines, alarm_test, long_term)
        self._provisional = ProvisionalChanges(geometry, history, quarantines)
        self.reviewer = ChangeDetector(
            geometry,
            thresholds,
            own,
            history,
            screen,
            classifier,
            tracker,
            MoverTracker(geometry, history, tracker, meter, motion, quarantines, tables.priors),
            incidents,
            alarm_test,
            rivals,
            change_test,
            motion,
            scene,
        )
        pulses = PulseReviewer(tables, own, long_term, classifier, tracker, quarantines)
        self._long_term_reviewer = LongTermReviewer(
            tables, own, long_term, meter, tracker, incidents, pulses
        )
        self._removals = RemovalReviewer(
            tables, history, long_term, quarantines, tracker, incidents
        )
        self.verifier = Verifier(geometry, field, tables.cells, own, history, long_term)
        self._residual_rises = ResidualRiseTest(geometry, screen)
        self.suspicions = Suspicions(geometry, own, tracker, self.verifier)
        self.publisher = Publisher(layout, geometry, own, history, incidents)
        self.assessment = Assessment()
        self.fit: Fit | None = None
        self.due_s, self.backlog_end_s = own.time_s + 1, 0

    @property
    def time_s(self) -> int:
        return self._state.time_s

    def is_calibrating(self) -> bool:
        return self._state.learned_s < CALIBRATION_S

    def count_unlearned_s(self) -> float:
        return float(self._state.sums[1].max(axis=1, initial=0).sum())

    def withhold_clear(self, cause: Cause) -> None:
        """Replace an exclusion with `cause`, until the next page is assessed."""
        if self.assessment.is_excluded:
            self.assessment = self.assessment._replace(
                is_excluded=False, limit_cps=None, cause=cause
            )

    def withdraw_explanations(self, span: Span) -> None:
        """Withdraw the faults and harmless changes that rest on `span`, whose tests were skipped.

        Without those tests, a brief source passes for a bursting counter.
        """
        history = self.history
        history.update_bins()
        history.late_exposures.append((span, np.full(self.geometry.slot_count, span[1] - span[0])))
        self._provisional.withdraw_outdated()

    def review_second(self, review_late_pages: Callable[[], None]) -> None:
        """Review the second `time_s`. At the end of a page, also verify onsets and merge bins."""
        state, history, end_s = self._state, self.history, self.time_s + 1
        is_page_end = end_s % PAGE_S == 0
        if is_page_end:
            excess_cps = sum(
                (
                    c.excess
                    for c in state.changes.values()
                    if c.end is None or c.end[1] > end_s - FINE_PAGE_COUNT * PAGE_S
                ),
                np.zeros(self.geometry.slot_count),
            )
            self.quarantines.check_counters(end_s, excess_cps)
        history.update_bins()
        if self.is_calibrating():
            history.store.late_pages.clear()
            self.incidents.dequeue_due_reports(None)
            self.incidents.has_pending_reports = False
            self.due_s = NEVER_S
            if state.learned_s + self.count_unlearned_s() < CALIBRATION_S or not is_page_end:
                return
            learn_bins(state, history)
            state.raw_first_s = end_s
            self.incidents.has_pending_reports = True
            return
        is_first = self.fit is None
        may_learn = is_page_end and not is_first
        if may_learn and history.initialize_slots(MIN_SLOT_EXPOSURE_S, self._tracker.end):
            self.verifier.skip_blind_cells()
        self.incidents.dequeue_due_reports(self.fit)
        self._provisional.withdraw_outdated()
        restore_estimates(state, self.geometry, self._tracker.assume_estimate)
        review_late_pages()
        if history.store.late_pages:  # a backfill comes in parts, so more is likely to follow
            self.backlog_end_s = end_s + PAGE_S
        coarse = fit = history.fit(end_s, is_fine=not is_page_end)
        fit = self.reviewer.review(fit, is_fine=not is_page_end)
        if self._removals.review_drops(fit):
            coarse = history.fit(end_s, is_fine=False)
            fit = self.reviewer.review(coarse, is_fine=False)
        if self._long_term_reviewer.review(fit):
            fit = history.fit(end_s, is_fine=True)
        adopt_acceptances(state, self.geometry, self.incidents.neighbors.list_watched_keys())
        restore_estimates(state, self.geometry, self._tracker.assume_estimate)
        self.suspicions.update(self.reviewer.suspects, fit)
        self.incidents.update()
        watched = sum(
            (
                t.signal > WATCHED_SHARE * t.signal.max()
                for t in state.tracks
                if t.state is TrackState.STANDING
            ),
            np.zeros(self.geometry.slot_count),
        )
        self.screen.restart(fit, self.reviewer.examined, np.minimum(watched, 1))
        self.fit, self.due_s = fit, min(self.reviewer.due_s, self.incidents.get_recheck_s())
        if is_page_end:
            if fit is not coarse:
                coarse = history.fit(end_s, is_fine=False)
            history.learn_variances(coarse)
            self.assessment = self.verifier.assess(coarse)
            self._residual_rises.update(coarse)
            if self._residual_rises.has_rise:
                self.withhold_clear(Cause.POSSIBLE_SOURCE)
            self.suspicions.end_excluded(coarse)
            self.quarantines.release_recovered(coarse)
            self.verifier.advance_verified_time(coarse)
            history.merge_bins(coarse, self._config.target_strength_cps)
            history.store.expire(self.time_s)
            reset_superseded_slots(state, self._layout)
        elif is_first:
            self.verifier.classes.update(fit)
            self.verifier.classes.demote(*np.zeros((2, len(self.tables.cells.points)), bool))
            self.assessment = self.verifier.summarize_classes()._replace(
                cause=self.assessment.cause, is_coverage_lost=False
            )
        else:
            self.assessment = self.verifier.revise_assessment(self.assessment, fit)

    def find_suspect(self) -> tuple[Point, Cause] | None:
        assessment = self.assessment
        if suspicion := self.suspicions.get_newest():
            if self.time_s <= suspicion.last_s + PARAMETERS.covered_deadline_s:
                return suspicion.point, suspicion.cause
            # Its evidence has faded, so the verdict names what keeps the counts from excluding it.
            if assessment.is_excluded or not (assessment.items or assessment.is_coverage_lost):
                is_masked = assessment.cause in (Cause.RAIN, Cause.OUTAGE)
                return suspicion.point, assessment.cause if is_masked else suspicion.cause
        border = self.incidents.find_border_source()
        if border and border.track and border.id is None:
            return border.track.estimate.point, Cause.POSSIBLE_SOURCE
        if assessment.suspect_point is not None:
            is_rain = assessment.cause is Cause.RAIN
            return assessment.suspect_point, Cause.RAIN if is_rain else Cause.POSSIBLE_SOURCE
        return None

    def build_alarm_assessment(self) -> Assessment:
        """Return the assessment with the position of all that is suspected beside the incidents."""
        items = self._list_items(None)
        point = self.suspicions.find_current(items) or self.assessment.suspect_point
        return self.assessment._replace(items=items, suspect_point=point)

    def _list_items(self, suspect: Point | None) -> tuple[UnverifiedItem, ...]:
        last = self.publisher.last
        logged = last.unverified if last else ()
        return self.suspicions.list_items(self.assessment.items, logged, suspect)

    def build_condition(self) -> Condition:
        suspect, border = self.find_suspect(), self.incidents.find_border_source()
        items = self._list_items(suspect[0] if suspect else None)
        assessment, ended = self.assessment._replace(items=items), self.publisher.list_ended()
        is_limit_contradicted = suspect is not None and assessment.is_excluded
        if is_limit_contradicted or border or self.time_s < self.backlog_end_s:
            assessment = assessment._replace(limit_cps=None)
        return Condition(
            assessment,
            is_calibrating=self.is_calibrating(),
            has_lost_signal=any(item.reason is EndReason.SIGNAL_LOST for item in ended),
            suspect_cause=suspect[1] if suspect else None,
            has_border_source=border is not None,
            has_strong_source=bool(
                list_strong_starts(self._state, self._config.target_strength_cps)
            ),
            has_unscored_readings=self.time_s < self.backlog_end_s,
            has_unresolved_drop=self.reviewer.has_unresolved_drop,
        )
