"""Asks the change test about each standing source, and has the tracker apply its answer."""

import math

from gammamesh.engine.arrays import Point
from gammamesh.engine.background import baselines
from gammamesh.engine.background.history import Fit
from gammamesh.engine.background.readings import PAGE_S
from gammamesh.engine.detection.competing_hypotheses import RivalChanges
from gammamesh.engine.incidents.events import REVISION_S, Incidents
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.scene.reconciler import Reconciler
from gammamesh.engine.state.structures import EngineState
from gammamesh.engine.tracking.absence import CHANGE_ODDS
from gammamesh.engine.tracking.mover_tracker import MoverTracker
from gammamesh.engine.tracking.source_changes import (
    POSSIBLE_ODDS,
    UNDECIDED,
    ChangeTest,
    Outcome,
)
from gammamesh.engine.tracking.step_evidence import MAX_PATH_S
from gammamesh.engine.tracking.track import Track, TrackState
from gammamesh.engine.tracking.tracker import STEP_S, WINDOW_S, Tracker, is_past

MIN_INTERVAL_S, MAX_INTERVAL_S = 4, 16
"""[spec] Between the reviews of an own standing source. The interval grows with its age."""

REFINE_SHARE, RETEST_SHARE = 1 / 3, 1 / 10
"""[tuned] Of the age of a source, or of its possible change: the time to its next fit or test."""

SCENE_ODDS = 1.5
"""[tuned] The odds that the scene must give an end in rain whose own are below CHANGE_ODDS
(journal/source-absence.md)."""

WATCHED_CPS = 3.0
"""[tuned] A neighbor's source that adds less to every detector is tested only at page ends."""


class TrackReviewer:
    """`delay_s` is how soon the tracks that were reviewed need another review.

    `unsettled_point` is where a source was ended although it may still be there. Its user holds a
    suspicion at that point, and resets it.
    """

    def __init__(
        self,
        state: EngineState,
        tracker: Tracker,
        movers: MoverTracker,
        incidents: Incidents,
        rivals: RivalChanges,
        change_test: ChangeTest,
        scene: Reconciler,
    ) -> None:
        self._scene = scene
        self._state = state
        self._tracker = tracker
        self._movers = movers
        self._incidents = incidents
        self._rivals = rivals
        self._change_test = change_test
        self._refined_s: dict[Track, int] = {}
        self.delay_s = math.inf
        self.unsettled_point: Point | None = None

    def accept_change(self, fit: Fit) -> bool:
        """Apply one change of a standing source, if there is one."""
        if self._movers.start_paths(fit):
            return True
        standing = [
            track
            for track in self._state.tracks
            if track.state is TrackState.STANDING
            and (
                fit.end_s % PAGE_S == 0
                or not self.is_foreign(track)
                or track.signal.max() > WATCHED_CPS
            )
        ]
        standing.sort(key=lambda track: -track.signal.max())
        if any(self._review_track(t, fit) for t in standing):
            return True
        return fit.end_s % PAGE_S == 0 and any(self._resume(t, fit) for t in self._state.tracks)

    def refine(self, track: Track, fit: Fit) -> None:
        if track.state is TrackState.MOVING:
            self._schedule(self._movers.get_interval_s(track))
        if track.state is TrackState.ENDED and self._incidents.is_revisable(track):
            self._tracker.include_late_readings(track, fit)
        if track.state is not TrackState.STANDING or self.is_foreign(track):
            return
        incidents, tracker = self._incidents, self._tracker
        age_s = self._state.time_s - max(track.found_s, track.changed_s)
        if incidents.get_report(track) is None or incidents.is_published(track):
            self._schedule(min(MIN_INTERVAL_S + age_s / 2, MAX_INTERVAL_S))
        refined_s = max(track.last_s, self._refined_s.get(track, 0))
        is_due = fit.end_s - refined_s > min(1 + age_s * REFINE_SHARE, WINDOW_S)
        is_due |= refined_s < track.found_s + REVISION_S < fit.end_s
        is_due |= tracker.has_newer_estimate(track)
        is_due &= not (incidents.is_frozen(track) or tracker.is_fading(track))
        is_withdrawn = incidents.is_withdrawn(track)
        # Late readings and the rain field revise the background while the onset is in the history.
        is_open = is_withdrawn or age_s < PARAMETERS.history_s or not tracker.is_final(track)
        is_open |= tracker.has_grown_in_scene(track)
        if track.citation is None or (is_due and is_open):
            tracker.refine(track, fit, is_confirmation=is_withdrawn)
            known = {item: self._refined_s.get(item, 0) for item in self._state.tracks}
            self._refined_s = known | {track: fit.end_s - 1}

    def is_foreign(self, track: Track) -> bool:
        return self._incidents.has_incident(track) and self._incidents.is_remote(track)

    def _resume(self, track: Track, fit: Fit) -> bool:
        """Return whether later counts refute the end of an own source, and track it again if so."""
        if track.state is not TrackState.ENDED or not track.earlier_change_ids:
            return False
        change = self._state.changes.get(track.earlier_change_ids[-1])
        if change is None or not self._incidents.is_withdrawn(track) or self.is_foreign(track):
            return False
        if is_present := self._change_test.is_present(track, change, fit):
            self._tracker.resume(track)
        return is_present

    def _review_track(self, track: Track, fit: Fit) -> bool:
        """Apply what has happened to a standing source. Return whether the model has changed."""
        tracker, report = self._tracker, self._incidents.get_report(track)
        is_withdrawn, is_foreign = self._incidents.is_withdrawn(track), self.is_foreign(track)
        # A log's replay lacks the halo, and the reports of the neighbor that took the source over.
        is_withdrawn = is_withdrawn and not tracker.is_in_unread_halo(track, fit)
        if not (is_foreign or is_past(track)) and self._movers.accept_departure(track, fit):
            return True
        # Another engine has ended it, or no reading since has shown it.
        is_unconfirmed = is_withdrawn or (report is None and is_past(track))
        if is_withdrawn:
            result = self._change_test.confirm_ending(track, fit, is_foreign=is_foreign)
        else:
            min_odds = POSSIBLE_ODDS if is_unconfirmed else CHANGE_ODDS
            result = self._change_test.classify_change(track, fit, min_odds)
        if result.outcome in UNDECIDED and fit.end_s % baselines.PERIOD_S == 0:
            absence = self._change_test.compare_dry_times(track, fit)
            result = absence if absence.outcome is Outcome.ENDED else result
        tracker.fading.discard(track)
        if result.outcome is Outcome.UNCHANGED:
            return False
        if is_foreign and report and not is_withdrawn and result.span[1] <= report.last_s:
            return False  # its owner has seen it since, so the fringe was overestimated
        outcome: Outcome = result.outcome
        # Until then, a path may still show that it has driven off.
        may_end = result.span[0] < fit.end_s - MAX_PATH_S
        if outcome is Outcome.CHANGED and not is_foreign and self._scene.has_left(track):
            outcome = Outcome.ENDED if may_end else Outcome.PENDING  # the rise is something else
        if outcome is Outcome.CHANGED:
            if not is_foreign and self._scene.refute_change(track, result.span, fit):
                return False
            if not is_foreign and tracker.change(
                track, result.span, result.point, fit, may_end=may_end
            ):
                return True
            is_reported = is_foreign and report and result.odds < CHANGE_ODDS
            outcome = Outcome.REMEASURED if is_reported else result.fallback
        if result.obstruction is not None:
            self._rivals.add_obstruction(result.obstruction, fit)
        elif result.course is not None:
            self._movers.move(track, result.span, result.course, fit)
        elif outcome is Outcome.ENDED:
            change_id = track.change_id
            if not is_withdrawn and self._change_test.exceeds_open_ground(track, result.span, fit):
                return False
            if not (is_unconfirmed or is_foreign) and self._may_be_rain(track, result.odds, fit):
                return False
            if not is_withdrawn and self._scene.refute_end(track, result.span, fit):
                return track.change_id != change_id
            tracker.end(track, result.span, fit)
            if result.odds < CHANGE_ODDS and not is_unconfirmed and not is_foreign:
                self.unsettled_point = track.estimate.point
        elif outcome is Outcome.REMEASURED or (is_foreign and result.outcome is Outcome.CHANGED):
            tracker.remeasure(track, result.span)
        else:
            tracker.fading.add(track)
            self._schedule(STEP_S + (fit.end_s - result.span[1]) * RETEST_SHARE)
            return False
        return True

    def _may_be_rain(self, track: Track, odds: float, fit: Fit) -> bool:
        """Return whether an error of the rain field may have given the `odds` of an end.

        The change test takes that field as exact, and the scene fits it together with the source.
        Without the scene's answer, no threshold is lowered.
        """
        if fit.get_wetness() <= baselines.MAX_WETNESS or odds >= PARAMETERS.removal_nats:
            return False
        scene_odds = self._scene.measure_end_odds(track, fit)
        if odds >= CHANGE_ODDS:
            return scene_odds is not None and scene_odds < POSSIBLE_ODDS
        return scene_odds is None or scene_odds < SCENE_ODDS

    def _schedule(self, delay_s: float) -> None:
        self.delay_s = min(self.delay_s, delay_s)
