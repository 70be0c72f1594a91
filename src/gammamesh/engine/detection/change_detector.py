"""Accepts the changes that a fit shows, one at a time, until nothing is left to explain."""

import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from gammamesh.engine.arrays import NEVER_S, Flags, Floats, Point
from gammamesh.engine.background import smoother
from gammamesh.engine.background.changes import ChangeKind
from gammamesh.engine.background.history import Fit, History
from gammamesh.engine.detection.alarm_test import AlarmTest
from gammamesh.engine.detection.classifier import (
    PEAK_REACH,
    Candidate,
    Classifier,
    Hypothesis,
    measure_excesses,
    select_onsets,
)
from gammamesh.engine.detection.competing_hypotheses import RivalChanges
from gammamesh.engine.detection.dry_comparison import DryComparison
from gammamesh.engine.detection.groups import find_restart
from gammamesh.engine.detection.motion import ONSET_AGES_S, MotionTest
from gammamesh.engine.detection.screen import MIN_INFORMATION, Screen
from gammamesh.engine.detection.thresholds import Thresholds
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.incidents.events import Incidents
from gammamesh.engine.incidents.identity import SAME_SOURCE_REACH
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.scene.reconciler import Reconciler
from gammamesh.engine.scene.seeding import list_tracks
from gammamesh.engine.scene.suspects import is_near_region
from gammamesh.engine.state.structures import EngineState
from gammamesh.engine.tracking.mover_tracker import MoverTracker
from gammamesh.engine.tracking.source_changes import (
    RIVAL_ODDS,
    ChangeTest,
)
from gammamesh.engine.tracking.track import Track, TrackState
from gammamesh.engine.tracking.track_reviewer import TrackReviewer
from gammamesh.engine.tracking.tracker import Tracker
from gammamesh.model.decision import Cause

MAX_CHANGE_COUNT = 12
MAX_PEAK_COUNT = 4

PENDING_NATS = 7.0
"""Evidence from which a peak is tested again before the next page ends."""

MIN_DROP_AGE_S = 40
"""[physics] A younger drop may be a vehicle."""

DRY_RELIEF_SIGMAS, WET_RELIEF_SIGMAS = 0.4, 0.9
"""[tuned] How much of a source's z the filter's field takes out of the screen's scores."""

RETEST_SHARE, MIN_RETEST_AGE_S, WEAK_RETEST_S = 1 / 120, 45, 8
"""[tuned] A peak is tested again after this share of its age for each nat that it lacks."""

MAX_RETEST_S, RETEST_GROWTH = 8, 1.3
"""[tuned] Reviews for moving sources retest a peak after this long at the latest, and at once if
its squared z has grown by this factor."""

JOINT_STEP_RETEST_S = 4
"""[spec] For the CPU: between the tests of a doubled detector's neighbors."""

MIN_PASSAGE_NATS, PASSAGE_NATS_PER_S = 3.0, 8.0
"""[tuned] The weakest peak whose paths are tested, and about the most that a faint one gains."""

MIN_LATE_NATS = 3.0
"""[spec] A peak below the alarm threshold needs a rerun only if late readings add this much."""

MIN_RISE_SQUARES_RATIO = 2.0
"""[tuned] A rise with this many times a drop's squared z is not that drop's end."""

FADING_SHARE = 0.1
"""Of a source's highest excess: a drop at a detector with more may be that source's end."""

SAME_RISE_CORRELATION = 0.5
"""[tuned] Two peaks whose templates correlate by this much are one rise."""

RIVAL_CAUSES = {
    Hypothesis.FAULT: Cause.DETECTOR,
    Hypothesis.UNCOVERING: Cause.OBSTRUCTION,
    Hypothesis.UNKNOWN_OBSTRUCTION: Cause.OBSTRUCTION,
    Hypothesis.WIDE_OBSTRUCTION: Cause.OBSTRUCTION,
    Hypothesis.RAIN_EDGE: Cause.RAIN,
}


class _OpenPeak(NamedTuple):
    """What the last test of an unexplained peak found, at the squared z `squares`."""

    squares: float
    tested_s: int
    due_s: int
    candidate: Candidate
    suspect: tuple[Point, Cause] | None


class ChangeDetector:
    """After a review, `suspects` are the unexplained rises near the region, strongest first.

    `examined` is 1 at the slots of unexplained peaks, which `due_s` schedules instead.
    """

    def __init__(
        self,
        geometry: Geometry,
        thresholds: Thresholds,
        state: EngineState,
        history: History,
        screen: Screen,
        classifier: Classifier,
        tracker: Tracker,
        movers: MoverTracker,
        incidents: Incidents,
        alarm_test: AlarmTest,
        rivals: RivalChanges,
        change_test: ChangeTest,
        motion: MotionTest,
        scene: Reconciler,
    ) -> None:
        self._geometry = geometry
        self._thresholds = thresholds
        self._state = state
        self._history = history
        self._screen = screen
        self._classifier = classifier
        self._tracker = tracker
        self._movers = movers
        self._incidents = incidents
        self._alarm_test = alarm_test
        self._rivals = rivals
        self._tracks = TrackReviewer(state, tracker, movers, incidents, rivals, change_test, scene)
        self._motion = motion
        self._scene = scene
        self._dry_comparison = DryComparison(
            geometry, thresholds, state.changes, screen, classifier, alarm_test
        )
        self.suspects: list[tuple[Point, Cause]] = []
        self._open_peaks: dict[int, _OpenPeak] = {}
        self.has_unresolved_drop = False
        self.examined = np.zeros(geometry.slot_count)
        self.due_s = NEVER_S

    def review(self, fit: Fit, *, is_fine: bool) -> Fit:
        """Return the fit that includes every change that `fit` shows."""
        state, end_s = self._state, fit.end_s
        self._forget_peaks()
        if not is_fine:
            self.has_unresolved_drop = False
            is_quiet = not (self._incidents.has_pending_reports or state.tracks or state.changes)
            if self._accept_difference(fit):
                is_quiet = False
            if is_quiet and not any(
                next(self._list_peaks(fit, sign), None) for sign in (1.0, -1.0)
            ):
                return fit
            fit = self._history.fit(end_s, is_fine=True)
        moving = [track for track in state.tracks if track.state is TrackState.MOVING]
        if not (moving and is_fine):
            self._open_peaks.clear()
        self._movers.follow_motion(moving, fit)
        has_pending_reports = self._incidents.has_pending_reports
        if has_pending_reports:
            self._incidents.apply_neighbor_reports(fit)
        if moving or has_pending_reports:
            fit = self._history.fit(end_s, is_fine=True)
        # A track from late readings may be a fringe, whose source would pass for its move.
        is_new = any(track.found_s == state.time_s for track in list_tracks(state).values())
        if is_new and self._scene.review(fit):
            fit = self._history.fit(end_s, is_fine=True)
        for _ in range(MAX_CHANGE_COUNT):
            self._forget_peaks()
            steps = [self._tracks.accept_change, self._accept_rise]
            steps += [self._accept_drop] * (not (is_fine or self._history.store.late_pages))
            is_changed = self._incidents.merge_tracks() or any(accept(fit) for accept in steps)
            if not (is_changed or self._scene.review(fit)):
                break
            self._open_peaks.clear()
            fit = self._history.fit(end_s, is_fine=True)
        else:
            self._schedule(1)
        for track in state.tracks:
            self._tracks.refine(track, fit)
        self._schedule(self._tracks.delay_s)
        self.due_s = min(self.due_s, self._scene.due_s)
        for source in self._scene.suspects:
            if is_near_region(self._geometry, source.point):
                self.suspects.append((source.point, Cause.POSSIBLE_SOURCE))
        if point := self._tracks.unsettled_point:
            self.suspects.insert(0, (point, Cause.POSSIBLE_SOURCE))
            self._tracks.unsettled_point = None
        return fit

    def has_late_rise(self, fit: Fit) -> bool:
        """Return whether untested readings add to a peak of `fit` that a review would test.

        Otherwise the reviews of that time, or a rerun, have had about the same evidence.
        """
        if not (peaks := list(self._list_peaks(fit, 1.0))):
            return False
        tested = self._history.fit(fit.end_s, is_fine=True, omits_untested=True)
        slot_gains = (_compute_slot_nats(fit) - _compute_slot_nats(tested)).clip(0)
        for slot, squares in peaks:
            bounds = slot_gains[select_onsets(squares)] @ self._find_near_slots(slot)
            if bounds.max() < MIN_PASSAGE_NATS / 2:
                continue
            if (nats := self._measure_source_nats(fit, slot, squares)) >= self._thresholds.alarm:
                return True  # a few nats of its neighbors may decide against a rival
            if nats >= MIN_PASSAGE_NATS:
                gain = nats - self._measure_source_nats(tested, slot, squares)
                if gain >= min(MIN_LATE_NATS, nats / 2):
                    return True
        return False

    def _find_near_slots(self, slot: int) -> Flags:
        geometry = self._geometry
        distances_m = geometry.compute_distances_m(geometry.get_point(slot))
        return distances_m <= PEAK_REACH * geometry.spacing_m

    def _measure_source_nats(self, fit: Fit, slot: int, squares: Floats) -> float:
        return self._classifier.classify_rise(fit, slot, squares, math.inf).nats[Hypothesis.SOURCE]

    def _forget_peaks(self) -> None:
        self.suspects, self.due_s, self._tracks.delay_s = [], NEVER_S, math.inf
        self.examined[:] = 0

    def _schedule(self, delay_s: float) -> None:
        self.due_s = min(self.due_s, self._state.time_s + int(min(max(delay_s, 1), NEVER_S)))

    def _list_peaks(self, fit: Fit, sign: float) -> Iterator[tuple[int, Floats]]:
        """Yield the slot of each peak of the screen, and its squared z at every onset."""
        geometry, sigmas = self._geometry, self._thresholds.trigger_sigmas
        if sign > 0:
            sigmas -= (
                WET_RELIEF_SIGMAS if fit.get_wetness() > PARAMETERS.dry_field else DRY_RELIEF_SIGMAS
            )
        is_used = np.ones(geometry.slot_count, bool)
        for _ in range(MAX_PEAK_COUNT):
            squares = self._screen.score_onsets(fit, sign, is_used)
            if sign < 0:
                squares[fit.edges_s[:-1] > fit.end_s - MIN_DROP_AGE_S] = 0
            slot = int(squares.argmax()) % geometry.slot_count
            if squares[:, slot].max() < sigmas**2:
                return
            is_near = self._find_near_slots(slot)
            is_used &= ~is_near
            if sign > 0:
                self.examined[is_near] = 1
            yield slot, self._skip_stays(fit, slot, squares[:, slot])

    def _skip_stays(self, fit: Fit, slot: int, squares: Floats) -> Floats:
        """Drop the onsets before a source left `slot`, if later ones explain about as much."""
        for change in self._state.changes.values():
            is_dominant = change.excess[slot] > fit.states[-1, smoother.REFERENCE, slot]
            if change.end is not None and is_dominant:
                later = squares * (fit.edges_s[:-1] >= change.end[0])
                squares = later if later.max() > squares.max() / 2 else squares
        return squares

    def _accept_rise(self, fit: Fit) -> bool:
        """A moving source needs a review every few seconds, in which a peak awaits its own turn."""
        known, self._open_peaks = self._open_peaks, {}
        for slot, squares in self._list_peaks(fit, 1.0):
            peak = known.get(slot)
            if peak is None or self._is_retest_due(peak, squares):
                peak = self._test_peak(fit, slot, squares)
            if peak is None:
                return True
            self._open_peaks[slot], self.due_s = peak, min(self.due_s, peak.due_s)
            self.suspects += filter(None, [peak.suspect])
        return False

    def _is_retest_due(self, peak: _OpenPeak, squares: Floats) -> bool:
        is_grown = bool(squares.max() > RETEST_GROWTH * peak.squares)
        return is_grown or self._state.time_s >= min(peak.due_s, peak.tested_s + MAX_RETEST_S)

    def _test_peak(self, fit: Fit, slot: int, squares: Floats) -> _OpenPeak | None:
        """Return None if the peak at `slot` is explained, which changes the model."""
        thresholds, suspect = self._thresholds, None
        others_due_s, self.due_s = self.due_s, NEVER_S
        candidate = self._classifier.classify_rise(fit, slot, squares, thresholds.suspicion)
        nats, age_s = candidate.nats[Hypothesis.SOURCE], candidate.count_seconds(fit)
        if candidate.get_highest() >= thresholds.suspicion:
            earlier = [peak.candidate for peak in self._open_peaks.values()]
            if self._explain_rise(candidate, _take_best_source(candidate, earlier), fit):
                return None
        elif self._accept_passage(candidate, fit):
            return None
        if candidate.get_margin(Hypothesis.SOURCE) > -PARAMETERS.exclusion_nats:
            others, departure_shortfall = self._alarm_test.split_departures(candidate)
            shortfall = max(
                thresholds.alarm - nats,
                2 * (thresholds.corroboration - others.get_margin(Hypothesis.SOURCE)),
                2 * departure_shortfall,
                0,
            )
            delay_s = max(age_s, MIN_RETEST_AGE_S) * RETEST_SHARE * (1 + shortfall)
            self._schedule(delay_s if nats > 0 else WEAK_RETEST_S)
            if nats >= thresholds.suspicion and is_near_region(self._geometry, candidate.point):
                suspect = candidate.point, _find_cause(candidate, fit)
        due_s, self.due_s = self.due_s, others_due_s
        return _OpenPeak(float(squares.max()), self._state.time_s, due_s, candidate, suspect)

    def _explain_rise(self, candidate: Candidate, contested: Candidate, fit: Fit) -> bool:
        """Accept what `candidate` is, if the counts tell. Return whether the model has changed.

        A rival must refute the source of `contested`, which is `_take_best_source` of `candidate`.
        """
        margin, tracker = candidate.get_margin(Hypothesis.SOURCE), self._tracker
        is_refuted = margin < -PARAMETERS.exclusion_nats
        track = None if is_refuted else self._find_neighboring_track(candidate)
        if track is None:
            if self._alarm_test.is_source(candidate, fit):
                if tracker.is_only_in_backfill(candidate.template, candidate.onset, fit):
                    return False
                self._accept_source(candidate, fit)
                return True
            if _is_regional(candidate, fit) and not is_refuted:
                return False
            return self._accept_passage(candidate, fit) or self._accept_rival(contested, fit)
        if track.state is TrackState.MOVING:
            return False
        if tracker.widen_arrival(track, candidate, fit):
            return True
        if self._tracks.is_foreign(track):
            tracker.remeasure(track, candidate.onset)
        elif not self._alarm_test.is_source(candidate, fit):
            return not tracker.is_fading(track) and self._accept_rival(contested, fit)
        elif self._scene.add_further_source(track, candidate.onset, fit):
            return True
        elif tracker.change(track, candidate.onset, track.estimate.point, fit):
            track.risen_s = max(track.risen_s, int(candidate.onset[1]) - 1)
        else:
            return False
        if (change := self._state.changes.get(track.change_id)) is not None:
            change.variance = change.variance + candidate.template**2
        return True

    def _accept_rival(self, candidate: Candidate, fit: Fit) -> bool:
        if self._alarm_test.may_have_many_doubled(candidate, fit):
            self._schedule(1)
            return False
        if self._alarm_test.may_have_joint_step(candidate, fit):
            self._schedule(JOINT_STEP_RETEST_S)
            return False
        is_growth = self._tracker.absorb_growth(candidate, fit)
        return is_growth or self._rivals.accept_rise(candidate, fit)

    def _accept_source(self, candidate: Candidate, fit: Fit) -> None:
        """Add a source. If a known one was there at its onset, first discount that stay.

        Late readings may show an ended source once more, and a moving one leaves a trail. What
        outlasts them is a source of its own.
        """
        for track in self._state.tracks:
            if (span := self._tracker.find_stay(track, candidate)) is not None:
                if self._tracker.discount_stay(track, candidate, span):
                    return
                onset = span[1] - 1, max(span[1], candidate.onset[1])
                candidate = candidate._replace(onset=onset)
        self._add_source(candidate, fit)

    def _accept_difference(self, fit: Fit) -> bool:
        """Add a source that the rain field has absorbed, and that the last dry rates show."""
        for candidate, difference in self._dry_comparison.find_sources(fit):
            if self._find_neighboring_track(candidate) is None:
                self._accept_source(candidate, difference)
                return True
        return False

    def _accept_passage(self, candidate: Candidate, fit: Fit) -> bool:
        """Add a moving source if its path meets the alarm's thresholds.

        The path's own likelihood ignores the field's errors, so only its gain over a standing
        source counts. That gain is added to the classifier's statistic.
        """
        source_nats, thresholds = candidate.nats[Hypothesis.SOURCE], self._thresholds
        is_old = candidate.onset[1] < fit.end_s - ONSET_AGES_S[0]
        if is_old or source_nats < MIN_PASSAGE_NATS or self._find_neighboring_track(candidate):
            return False
        passage = self._motion.find_passage(candidate, fit, thresholds.alarm)
        gain, age_s = passage.nats - passage.standing_nats, fit.end_s - passage.course.since_s
        is_wet = fit.get_wetness() > PARAMETERS.dry_field
        corroboration = thresholds.get_corroboration(age_s)
        shortfall = max(
            thresholds.get_alarm(age_s, is_wet=is_wet) - min(passage.nats, source_nats + gain),
            corroboration + passage.burst_nats - passage.nats,
            -gain,
        )
        if shortfall <= 0:
            if Hypothesis.FAULT not in candidate.nats:
                squares = self._screen.score_onsets(fit, 1.0)[:, candidate.slot]
                candidate = self._classifier.classify_rise(fit, candidate.slot, squares, -math.inf)
            others, departure_shortfall = self._alarm_test.split_departures(candidate)
            margin = others.get_margin(Hypothesis.SOURCE)
            shortfall = max(corroboration - margin, departure_shortfall) - gain
            if find_restart(fit, candidate.onset, candidate.bin_index, candidate.template):
                # Counters that settle after a restart have the time course of a source that leaves.
                group_margin = candidate.nats[Hypothesis.SOURCE] - candidate.group_nats
                shortfall = max(shortfall, corroboration - group_margin)
        if shortfall <= 0:
            self._movers.add_moving_track(passage.course, fit)
        elif passage.nats > PENDING_NATS and gain > -RIVAL_ODDS:
            self._schedule(1 + shortfall / PASSAGE_NATS_PER_S)
        return shortfall <= 0

    def _accept_drop(self, fit: Fit) -> bool:
        """Accept an obstruction, or the end of a change that no source can be mistaken for."""
        changes, self.has_unresolved_drop = self._state.changes, False
        for key, excess in measure_excesses(changes, fit, len(fit.outputs)).items():
            change = changes[key]
            if (
                change.kind is not ChangeKind.SOURCE
                and change.end is None
                and not self.examined[np.abs(change.excess).argmax()]
            ):
                ending = self._classifier.test_ending(
                    fit, change.point, (excess + change.excess) / 2, change.start[1]
                )
                if ending.get_odds() >= PARAMETERS.change_nats:
                    self._rivals.end_change(change, ending.span)
                    return True
        for slot, squares in self._list_peaks(fit, -1.0):
            if self._is_artifact_of_rise(fit, slot, squares):
                continue
            candidate = self._classifier.classify_drop(fit, slot, squares)
            nats, margin = (
                candidate.nats[Hypothesis.OBSTRUCTION],
                candidate.get_margin(Hypothesis.OBSTRUCTION),
            )
            is_fading = any(
                self._tracker.is_fading(track)
                and track.signal[slot] > FADING_SHARE * track.signal.max()
                for track in self._state.tracks
            )
            nats = min(nats, margin)  # against both no change and a vehicle
            if is_fading:
                continue
            nats -= self._rivals.get_rain_allowance(candidate, fit)
            if nats >= PARAMETERS.change_nats:
                self._rivals.add_obstruction(candidate, fit)
                return True
            is_near = (
                self._geometry.get_distance_outside_m(candidate.point) < self._geometry.spacing_m
            )
            self.has_unresolved_drop |= is_near and nats > PARAMETERS.support_nats
        return False

    def _is_artifact_of_rise(self, fit: Fit, slot: int, squares: Floats) -> bool:
        """Return whether a drop in rain is small beside an unexplained rise at the same `slot`.

        The filter takes such a rise for a high response, and then expects more than the counts.
        """
        if not self.examined[slot] or fit.get_wetness() < PARAMETERS.dry_field:
            return False
        rise_squares = self._screen.score_onsets(fit, 1.0)[:, slot]
        return bool(rise_squares.max() > MIN_RISE_SQUARES_RATIO * squares.max())

    def _find_neighboring_track(self, candidate: Candidate) -> Track | None:
        """Return the known source whose growth or move `candidate` is."""
        for track in self._state.tracks:
            if track.state is TrackState.ENDED or self._incidents.is_accepted(track):
                continue
            point = track.course.point if track.course else track.estimate.point
            distance = math.dist(point, candidate.point) / self._geometry.spacing_m
            if track.is_followed or self._tracker.has_parked_since(track, candidate.onset[1]):
                if distance < SAME_SOURCE_REACH:
                    return track
                continue
            is_leaving = track.state is TrackState.MOVING or self._tracker.is_fading(track)
            # An estimate that lacked the readings of the peak's detector may belong there.
            is_unread = track.citation is not None and candidate.slot not in track.citation.slots
            is_uncertain = is_leaving or is_unread
            if distance < (PEAK_REACH if is_uncertain else PARAMETERS.separation_spacings):
                return track
            if self._tracker.is_fringe(track, candidate.template, candidate.onset):
                return track
        return None

    def _add_source(self, candidate: Candidate, fit: Fit) -> Track:
        estimate, steps = self._tracker.locate_candidate(candidate, fit)
        for key, change in list(self._state.changes.items()):
            # A later drop at this position may be the source's own end, so it is classified again.
            if (
                change.kind is ChangeKind.OBSTRUCTION
                and change.start[0] >= max(candidate.onset[1], self._state.edges_s[0])
                and math.dist(change.point, estimate.point) < self._geometry.spacing_m
            ):
                del self._state.changes[key]
                self._history.reopen(change.start)
        is_read = fit.sums[1, candidate.bin_index :] @ candidate.template**2 > 0
        first_s = max(int(fit.edges_s[candidate.bin_index + is_read.argmax()]), candidate.onset[0])
        return self._tracker.add_track(estimate, steps, candidate.onset, first_s, fit.end_s - 1)


def _compute_slot_nats(fit: Fit) -> Floats:
    """Return the log likelihood ratio [onsets, slots] of each slot's likeliest rise."""
    scores, informations = fit.outputs[:, smoother.SCORE], fit.outputs[:, smoother.INFORMATION]
    nats: Floats = scores.clip(0) ** 2 / (2 * (np.abs(informations) + MIN_INFORMATION))
    return nats


def _take_best_source(candidate: Candidate, earlier: list[Candidate]) -> Candidate:
    """Return `candidate` with the highest source statistic of the `earlier` peaks of its rise.

    A second peak of one rise samples a source's position and onset coarsely, while its rivals
    explain the steps of the first peak too.
    """
    weighted = candidate.contrast.weights * candidate.template
    source_nats = max(
        other.nats[Hypothesis.SOURCE]
        for other in (candidate, *earlier)
        if (weighted @ other.template) ** 2
        >= SAME_RISE_CORRELATION**2
        * (weighted @ candidate.template)
        * (candidate.contrast.weights @ other.template**2)
    )
    return candidate._replace(nats=candidate.nats | {Hypothesis.SOURCE: source_nats})


def _is_regional(candidate: Candidate, fit: Fit) -> bool:
    """Return whether most detectors have doubled with `candidate`. Some may be overloaded."""
    is_doubled = candidate.measure_steps(fit) > fit.states[-1, smoother.REFERENCE]
    return 2 * int(is_doubled.sum()) > len(is_doubled)


def _find_cause(candidate: Candidate, fit: Fit) -> Cause:
    """Name a rival only if it clearly leads, and rain only if the region has seen any."""
    is_led = candidate.get_margin(Hypothesis.SOURCE) < -RIVAL_ODDS
    cause = RIVAL_CAUSES.get(candidate.find_rival()) if is_led else None
    is_dry = fit.get_wetness() < PARAMETERS.dry_field
    return Cause.POSSIBLE_SOURCE if cause is None or (cause is Cause.RAIN and is_dry) else cause
