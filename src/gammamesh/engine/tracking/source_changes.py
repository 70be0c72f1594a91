"""Has a standing source ended, moved or changed? It must beat what a new source must beat.

A recent change is a step in the contrast of an onset (`step_evidence`), or a path (`motion`). An
end that rain obscures is tested on the whole time course (`absence`). The statistics are
log posterior odds against no change: a Bayes factor, summed over onsets, times the rate of such
events. A source of age T changes at the rate 1 / T, so that each doubling of its age bears
the same risk of a wrong ending.
"""

import math
from enum import StrEnum
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from gammamesh.engine.arrays import Point, Span
from gammamesh.engine.background import baselines, smoother
from gammamesh.engine.background.changes import Change
from gammamesh.engine.background.field import FieldModel
from gammamesh.engine.background.history import Fit
from gammamesh.engine.background.readings import PAGE_S
from gammamesh.engine.detection.classifier import (
    Candidate,
    Classifier,
    Hypothesis,
)
from gammamesh.engine.detection.fit import NEARBY_REACH
from gammamesh.engine.detection.hypotheses import IMPOSSIBLE
from gammamesh.engine.detection.motion import Continuation, MotionTest
from gammamesh.engine.detection.screen import Screen
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.state.structures import EngineState
from gammamesh.engine.tracking.absence import (
    CHANGE_ODDS,
    MIN_AGE_S,
    MIN_ENDING_AGE_S,
    Absence,
    compute_absence,
)
from gammamesh.engine.tracking.course import Course
from gammamesh.engine.tracking.source_meter import SourceMeter, compute_absence_nats
from gammamesh.engine.tracking.step_evidence import (
    MAX_PATH_S,
    SHARP_SQUARES,
    StepEvidence,
    StepTest,
)
from gammamesh.engine.tracking.track import Track

RIVAL_ODDS = 3.5
"""[tuned] Decides between two explanations of a change that is certain."""

POSSIBLE_ODDS = 0.0
"""From here on, the newest readings may not be those of the source as it was."""

OBSTRUCTIONS_PER_S = 1 / 3600
"""[physics] Arrivals in a region that is a container yard."""

NEIGHBORS_PER_S = 1e-4
"""[tuned] Second sources that arrive beside a known one."""

DECISION_S = 180
"""[spec] After this long, the likelier of two explanations of a certain change is accepted."""

OPEN_LEVEL_SD = 0.04
"""[physics] Of a dry rate about its open-ground level, over the days that a source may stand."""

DEPARTURE_S = 8
"""[physics] A source that drives off has moved for about this long when its excess has halved."""

MIN_SPEED_M_S = 1.0
"""[tuned] A slower source is better tested as one that stands nearby."""


class Outcome(StrEnum):
    UNCHANGED = "unchanged"
    PENDING = "pending"
    ENDED = "ended"
    MOVED = "moved"
    CHANGED = "changed"
    """It stands nearby, or with another strength."""
    REMEASURED = "remeasured"
    """Its excess has changed, and the counts give no better estimate."""
    OBSTRUCTED = "obstructed"


UNDECIDED = Outcome.UNCHANGED, Outcome.PENDING


class SourceChange(NamedTuple):
    """What happened in `span`, at the log `odds`. The other fields go with their outcome.

    `fallback` is the outcome if a changed source cannot be located at `point`.
    """

    outcome: Outcome
    odds: float = IMPOSSIBLE
    span: Span = (0, 0)
    point: Point = (0.0, 0.0)
    fallback: Outcome = Outcome.PENDING
    course: Course | None = None
    obstruction: Candidate | None = None


def _is_overloading(track: Track, fit: Fit) -> bool:
    """Return whether no counter located `track`, and their sum is still doubled.

    Wrapped counts jump at random, so they show no end, move or change of that source.
    """
    if not track.estimate.saturated or track.estimate.mode or track.citation is None:
        return False
    first = fit.find_bin(max(fit.end_s - DEPARTURE_S, track.found_s))
    totals, exposures_s = fit.sums[:, first:].sum(axis=1)
    return bool(totals.sum() > 2 * exposures_s @ fit.states[-1, smoother.REFERENCE])


class ChangeTest:
    def __init__(
        self,
        geometry: Geometry,
        field: FieldModel,
        state: EngineState,
        screen: Screen,
        classifier: Classifier,
        meter: SourceMeter,
        motion: MotionTest,
    ) -> None:
        self._geometry = geometry
        self._steps = StepTest(geometry, field, state, meter)
        self._state = state
        self._screen = screen
        self._classifier = classifier
        self._meter = meter
        self._motion = motion

    def classify_change(
        self, track: Track, fit: Fit, min_odds: float = CHANGE_ODDS
    ) -> SourceChange:
        """Return what has happened to the standing source of `track`, at `min_odds` or more."""
        if _is_overloading(track, fit):
            return SourceChange(Outcome.UNCHANGED)
        change = self._state.changes[track.change_id]
        evidence = self._steps.gather_evidence(track, change, fit)
        if evidence is None:
            result = SourceChange(Outcome.UNCHANGED)
        else:
            result = self._classify_step(track, change, fit, evidence, min_odds)
        is_wet = fit.weathers[:, smoother.PEAK].max() > PARAMETERS.dry_field
        if result.outcome is Outcome.ENDED:
            if result.span[0] < change.start[1] and self._has_peak(track, change, result.span, fit):
                return SourceChange(Outcome.UNCHANGED)
            # In rain, sheltered detectors feign an old step, which the time course refutes.
            is_old = result.span[0] < fit.end_s - DECISION_S
            if not (is_wet and is_old and result.odds < SHARP_SQUARES / 2):
                return result
            is_refuted = self._compute_absence(track, change, fit, 0).odds < POSSIBLE_ODDS
            return result._replace(outcome=Outcome.UNCHANGED) if is_refuted else result
        is_open = result.odds < CHANGE_ODDS and result.outcome in UNDECIDED
        if not (is_open and fit.end_s % PAGE_S == 0 and (is_wet or result.odds > -CHANGE_ODDS)):
            return result
        if evidence and evidence.fault > max(evidence.ended, 0):
            return result
        absence = self._compute_absence(track, change, fit)
        if absence.margin < 0 and absence.odds < min_odds:
            return result
        return SourceChange(Outcome.ENDED, absence.odds, absence.span)

    def _has_peak(self, track: Track, change: Change, span: Span, fit: Fit) -> bool:
        """Return whether the detectors that `track` doubles show it in the counts since `span`.

        An end within its arrival has no readings before it, so the contrast omits those detectors.
        """
        first_s = min(max(span[1], fit.end_s - DEPARTURE_S), fit.end_s - 1)
        window = self._meter.measure_mean(track, fit, first_s, fit.end_s, change.start[0])
        window = window.restrict(np.flatnonzero(track.signal > window.background))
        return compute_absence_nats(window, track.signal) < -RIVAL_ODDS

    def _compute_absence(
        self, track: Track, change: Change, fit: Fit, min_age_s: int = MIN_ENDING_AGE_S
    ) -> Absence:
        """Test the ends of `change` that are open and `min_age_s` old, and close the excluded."""
        span = max(track.present_s, track.compared_s), fit.end_s - min_age_s
        absence = compute_absence(change, list(self._state.changes.values()), fit, span)
        track.present_s = max(track.present_s, absence.present_s)
        return absence

    def _classify_step(
        self, track: Track, change: Change, fit: Fit, evidence: StepEvidence, min_odds: float
    ) -> SourceChange:
        span, elapsed_s = evidence.span, fit.end_s - evidence.span[1]
        log_rate = -math.log(max(span[0] - change.start[0], MIN_AGE_S))
        ended, changed = evidence.ended + log_rate, evidence.changed + log_rate
        harmless = float(np.logaddexp(0, evidence.vehicle))
        other = float(np.logaddexp(evidence.added + log_rate, evidence.fault))

        path_nats, departed = IMPOSSIBLE, evidence.onset_nats + log_rate
        has_stayed = changed > ended + CHANGE_ODDS and (
            math.dist(evidence.point, track.estimate.point) < self._geometry.spacing_m / 2
        )
        may_have_left = departed - math.log(NEIGHBORS_PER_S) > RIVAL_ODDS and not has_stayed
        if may_have_left and (path := self._follow_departure(track, fit, evidence.onset_s)):
            path_nats, odds = path.nats, departed + path.nats - harmless
            # It must beat a source that stands: itself, unless its drop is certain, or another one.
            margin = RIVAL_ODDS * (departed < max(harmless, other) + RIVAL_ODDS)
            is_moving = path.nats >= path.standing_nats + margin
            if min(path_nats, odds) >= PARAMETERS.support_nats and is_moving:
                span = evidence.onset_s - DEPARTURE_S, evidence.onset_s + 1
                return SourceChange(Outcome.MOVED, odds, span, course=path.course)

        total = float(np.logaddexp(ended, changed))
        pending = SourceChange(Outcome.PENDING, total - harmless, span)
        if pending.odds < POSSIBLE_ODDS or total < other:
            return pending._replace(outcome=Outcome.UNCHANGED)
        if pending.odds < min_odds:
            return pending
        slot = int(track.signal.argmax())
        drop = self._classifier.classify_drop(
            fit, slot, self._screen.score_onsets(fit, -1.0)[:, slot]
        )
        obstructed = drop.nats[Hypothesis.OBSTRUCTION] + math.log(OBSTRUCTIONS_PER_S)
        margin = RIVAL_ODDS * (elapsed_s < DECISION_S)
        if obstructed > total - margin:
            # The test of a sharp change leaves a bin out, so both are compared at the same edge.
            rows = self._steps.compute_onset_nats(track, fit, drop.bin_index, is_inside=False)
            obstructed -= max(max(row[0] for row, _ in rows) + log_rate - total, 0)
        if obstructed > total + margin:
            return pending._replace(outcome=Outcome.OBSTRUCTED, obstruction=drop)
        if total < max(obstructed + margin, other + RIVAL_ODDS):
            return pending
        if changed > ended + (CHANGE_ODDS if margin else -RIVAL_ODDS / 2):
            # The model misfits the readings after a sharp change, which can feign a remnant.
            fallback = Outcome.PENDING if margin else Outcome.REMEASURED
            fallback = Outcome.ENDED if ended > SHARP_SQUARES / 2 else fallback
            may_have_ended = ended > max(harmless + min_odds, changed - CHANGE_ODDS)
            is_dry = fit.get_wetness() < PARAMETERS.dry_field
            if fallback is Outcome.REMEASURED and may_have_ended and is_dry:
                # A new change would absorb the drop, and no later test could find that end.
                fallback, pending = Outcome.ENDED, pending._replace(odds=ended - changed)
            return pending._replace(
                outcome=Outcome.CHANGED, point=evidence.point, fallback=fallback
            )
        is_absent = changed < ended and path_nats < RIVAL_ODDS * (elapsed_s / MAX_PATH_S - 1)
        return pending._replace(outcome=Outcome.ENDED) if is_absent or not margin else pending

    def confirm_ending(self, track: Track, fit: Fit, *, is_foreign: bool) -> SourceChange:
        """Test a source whose incident has ended. That stands unless the counts refute it.

        The end of a neighbor's source also stands if it is too faint here to tell.
        """
        result = self.classify_change(track, fit, POSSIBLE_ODDS)
        if result.outcome not in UNDECIDED:
            return result
        absence = self._compute_absence(track, self._state.changes[track.change_id], fit)
        if absence.odds > -CHANGE_ODDS:
            return SourceChange(Outcome.ENDED, absence.odds, absence.span)
        informations = fit.outputs[fit.find_bin(fit.end_s - MIN_AGE_S), smoother.INFORMATION]
        if is_foreign and informations @ track.signal**2 < 2 * CHANGE_ODDS:
            first_s = fit.end_s - DECISION_S if result.odds == IMPOSSIBLE else result.span[0]
            return SourceChange(Outcome.ENDED, POSSIBLE_ODDS, (first_s, fit.end_s))
        return result

    def exceeds_open_ground(self, track: Track, span: Span, fit: Fit) -> bool:
        """Return whether the newest rates refute an old end of `track` in `span`.

        Wide changes near a source let the fitted levels absorb it. The open-ground levels do not,
        so the rates are compared with those, without the detector that shows the source most.
        """
        totals, exposures_s = fit.sums[:, fit.find_bin(fit.end_s - PAGE_S) :].sum(axis=1)
        references_cps = fit.states[-1, smoother.REFERENCE]
        slots = np.flatnonzero(exposures_s * references_cps)
        if span[1] > fit.end_s - DECISION_S or not len(slots):
            return False
        standing = [t for t in self._state.tracks if t is not track and t.ended_s is None]
        others_cps = sum((other.signal for other in standing), 0 * totals)[slots]
        rates_cps, levels_cps = totals[slots] / exposures_s[slots], references_cps[slots]
        ratio, signal = np.median((rates_cps - others_cps) / levels_cps), track.signal[slots]
        level_sd = OPEN_LEVEL_SD + PARAMETERS.response_sd * max(fit.get_wetness(), abs(ratio - 1))
        variances = rates_cps / exposures_s[slots] + (level_sd * levels_cps) ** 2
        variances += PARAMETERS.source_scatter_sd**2 * others_cps**2
        nats = signal * (rates_cps - others_cps - ratio * levels_cps - signal / 2) / variances
        return bool(nats.sum() - nats.max() > PARAMETERS.change_nats)

    def is_present(self, track: Track, change: Change, fit: Fit) -> bool:
        """Return whether the counts since the end of `change` show that its source never left."""
        end = change.end
        if end is None or end == change.start or end[0] < fit.edges_s[0] or end[1] > fit.end_s:
            return False
        scores, informations = fit.outputs[fit.find_bin(end[1] - 1), : smoother.INFORMATION + 1]
        if scores @ track.signal - informations @ track.signal**2 / 2 < -RIVAL_ODDS:
            return False
        change.end = None
        absence = self._compute_absence(track, change, self._meter.repeat_fit(fit))
        change.end = end
        return absence.odds < -CHANGE_ODDS and end[0] < fit.end_s - DECISION_S

    def compare_dry_times(self, track: Track, fit: Fit) -> SourceChange:
        """Test whether a standing source left during the latest rain, once it is dry again."""
        state, first = self._state, baselines.find_window(fit)
        change, unchanged = state.changes[track.change_id], SourceChange(Outcome.UNCHANGED)
        is_wet = fit.weathers[:first, smoother.PEAK] >= PARAMETERS.dry_field
        if first is None or not is_wet.any() or change.start[1] >= fit.edges_s[first]:
            return unchanged
        baseline = baselines.find_baseline(state, fit, int(fit.edges_s[:first][is_wet][-1]))
        if baseline is None:
            return unchanged
        variance = (PARAMETERS.source_scatter_sd * track.signal) ** 2
        measured = {track.change_id: replace(change, excess=track.signal, variance=variance)}
        comparison = baselines.compare_baseline(state.changes | measured, fit, baseline, first)
        span = max(baseline.time_s, change.start[1]), comparison.first_s
        odds = self._classifier.test_absence(comparison, track.estimate.point, track.signal)
        odds += math.log(max(span[1] - span[0], 1) / (fit.end_s - change.start[0]))
        return SourceChange(Outcome.ENDED, odds, span) if odds >= RIVAL_ODDS else unchanged

    def _follow_departure(self, track: Track, fit: Fit, start_s: int) -> Continuation | None:
        """Test the paths from its position, if detectors are near and the drop is recent."""
        estimate, geometry = track.estimate, self._geometry
        nearest_m = geometry.compute_distances_m(estimate.point)[geometry.active].min()
        if start_s < fit.end_s - MAX_PATH_S or nearest_m > NEARBY_REACH * geometry.spacing_m:
            return None
        course = Course(
            estimate.point,
            geometry.spacing_m / 2,
            (0.0, 0.0),
            estimate.strength_cps,
            start_s,
            start_s,
        )
        return self._motion.continue_course(track, course, fit, fit.end_s, MIN_SPEED_M_S)
