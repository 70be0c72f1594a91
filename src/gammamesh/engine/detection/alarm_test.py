"""Decides whether a classified peak is a source, at the region's error budget."""

import math

import numpy as np

from gammamesh.engine.arrays import Flags, Floats, Point
from gammamesh.engine.background import smoother
from gammamesh.engine.background.changes import ChangeKind
from gammamesh.engine.background.history import Fit, History
from gammamesh.engine.counters.rises import MANY_COUNT
from gammamesh.engine.detection.bursts import BURST_S, compute_burst_nats
from gammamesh.engine.detection.classifier import (
    NEAR_REACH,
    PEAK_REACH,
    Candidate,
    Classifier,
    Hypothesis,
)
from gammamesh.engine.detection.groups import GROUP_NATS
from gammamesh.engine.detection.hypotheses import IMPOSSIBLE, sum_logs
from gammamesh.engine.detection.joint_steps import JOINT_STEP_NATS, STEP_SIGMAS, has_lower_steps
from gammamesh.engine.detection.lagged_peaks import MAX_GAP_S
from gammamesh.engine.detection.pairs import compute_pair_nats
from gammamesh.engine.detection.pulse_search import MAX_ON_S
from gammamesh.engine.detection.screen import Screen
from gammamesh.engine.detection.thresholds import (
    DEADLINE_S,
    RAIN_RELIEF_NATS,
    WET_RELIEF_NATS,
    Thresholds,
)
from gammamesh.engine.detection.yards import MARGIN_NATS, Yards
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.tracking.track import TrackState

MIN_MISFIT_AGE_S = 10
MISFIT_MARGIN, MISFIT_SD = 0.9, 0.2
"""The mean squared z of pure noise, without its largest term, and its standard deviation.

Before the deadline the model's errors are still small, so that much misfit counts as chance.
"""

RISE_WINDOW_S, MIN_RISE = 140, 1.5 * PARAMETERS.dry_field
"""[physics] Rain is rising while the field gains this much in this long."""

FULL_CHANGE_SHARE = 0.5
"""[tuned] Of the highest wetness: the change from which rain's alarm threshold applies in full."""

MAX_SPREAD_RATIO = 0.25
"""[tuned] Of a shower's peak. A field with a wider spread cannot be extrapolated."""

MAX_BEARING_GAP = math.pi / 3
"""In radians. Between detectors with no wider gap, any field can be interpolated."""

GRADUAL_NATS = 2.0
"""[tuned] Odds of rain's time course from which a candidate is left to the field."""

YARD_AGES_S, MAX_YARD_NATS = (DEADLINE_S, 250), (4.0, MARGIN_NATS)
"""[tuned] The highest margin over an unseen departure, by the onset's age. A source gains its lead
early and then levels off, whereas a departure's grows by chance with each test (journal/yards.md).
"""

DOUBLED_SHARE, DOUBLED_SIGMAS = 0.8, 5.0
"""[spec] The rise of a doubled detector, less its noise, and the z that it needs."""

DOUBLED_S = BURST_S + 3
"""One burst cannot reach both the oldest and the newest bin of this long."""

MIN_DOUBLED_COUNT = 3
"""[physics] Rain never doubles a rate, so a source that doubles this many has its own misfit."""

PATCH_REACH = 6.0
"""[tuned] In spacings: doubled detectors this close to a known source are its own misfit."""


class AlarmTest:
    def __init__(
        self,
        geometry: Geometry,
        thresholds: Thresholds,
        history: History,
        screen: Screen,
        classifier: Classifier,
    ) -> None:
        self._geometry = geometry
        self._thresholds = thresholds
        self._history = history
        self._screen = screen
        self._classifier = classifier
        self._superseded: Candidate | None = None
        self._group_rises_s: dict[int, int] = {}
        self.yards = Yards(geometry, history.state)

    def get_departure_thresholds(self, candidate: Candidate) -> dict[Hypothesis, float]:
        """Return the nats by which the source of `candidate` must beat each kind of departure.

        A distant source's fringe and a shower's side also lift a wide area, on any ground.
        """
        age_s = self._history.state.time_s - candidate.onset[1]
        max_nats = float(np.interp(age_s, YARD_AGES_S, MAX_YARD_NATS))
        margin = min(self.yards.get_margin(candidate.template), max_nats)
        return {
            Hypothesis.UNCOVERING: PARAMETERS.exclusion_nats,
            Hypothesis.UNKNOWN_OBSTRUCTION: margin,
            Hypothesis.WIDE_OBSTRUCTION: max(margin, 0.0),
        }

    def split_departures(self, candidate: Candidate) -> tuple[Candidate, float]:
        """Return `candidate` without the departures, and the nats that it lacks against them."""
        nats = dict(candidate.nats)
        limits = [
            nats.pop(hypothesis, IMPOSSIBLE) + threshold
            for hypothesis, threshold in self.get_departure_thresholds(candidate).items()
        ]
        shortfall = sum_logs(np.array(limits)) - nats[Hypothesis.SOURCE]
        return candidate._replace(nats=nats), shortfall

    def add_pairs(self, candidate: Candidate, fit: Fit) -> Candidate:
        """Return `candidate` with two simultaneous sources as a part of the source's statistic.

        In rain or in a yard, a second rise is far likelier to be the field's error or a departure.
        """
        is_yard = self.yards.get_margin(candidate.template) > 0
        if (
            _is_wet(candidate, fit)
            or is_yard
            or self.yards.list_doubtful_removals(candidate.template)
        ):
            return candidate
        pair_nats = compute_pair_nats(self._geometry, candidate, self._classifier.typical_cps)
        source_nats = float(np.logaddexp(candidate.nats[Hypothesis.SOURCE], pair_nats))
        return candidate._replace(nats=candidate.nats | {Hypothesis.SOURCE: source_nats})

    def is_refuted(self, candidate: Candidate, fit: Fit) -> bool:
        """Return whether the rivals exclude a source. Only odds against a departure count here."""
        if candidate.get_margin(Hypothesis.SOURCE) >= -PARAMETERS.exclusion_nats:
            return False
        nats = dict(self.add_pairs(candidate, fit).nats)
        if Hypothesis.UNKNOWN_OBSTRUCTION in nats:
            nats[Hypothesis.UNKNOWN_OBSTRUCTION] += min(
                self.yards.get_margin(candidate.template), 0
            )
        margin = candidate._replace(nats=nats).get_margin(Hypothesis.SOURCE)
        return margin < -PARAMETERS.exclusion_nats

    def is_source(self, candidate: Candidate, fit: Fit) -> bool:
        is_classified = Hypothesis.FAULT in candidate.nats
        return is_classified and min(self.measure_alarm_margins(candidate, fit)) >= 0

    def measure_alarm_margins(self, candidate: Candidate, fit: Fit) -> tuple[float, float]:
        """Return the nats by which `candidate` exceeds the alarm and corroboration thresholds."""
        if self._has_many_doubled(candidate, fit) or self._has_joint_step(candidate, fit):
            return math.inf, math.inf
        if (refit := self._update_mask(candidate, fit)) is not fit:
            self._superseded, fit = candidate, refit
            squares = self._screen.score_onsets(fit, 1.0)[:, candidate.slot]
            if not squares.any():
                return -math.inf, -math.inf
            candidate = self._classifier.classify_rise(fit, candidate.slot, squares, -math.inf)
        source_nats = candidate.nats[Hypothesis.SOURCE]
        if source_nats >= self._thresholds.alarm:
            candidate = self.add_pairs(candidate, fit)
        candidate, departure_shortfall = self.split_departures(candidate)
        thresholds, nats = self._thresholds, candidate.nats
        is_wet, age_s = _is_wet(candidate, fit), candidate.count_seconds(fit)
        alarm = self._compute_alarm_threshold(candidate, fit)
        corroboration = thresholds.get_corroboration(age_s)
        # Two sources fit a group better than one, so they must beat its whole statistic.
        group_nats = candidate.group_nats + GROUP_NATS * self._is_next_pulse(candidate, fit)
        nats[Hypothesis.FAULT] = max(nats[Hypothesis.FAULT], group_nats)
        # Faults are as frequent in rain as at other times, but rain is rare, and its rise short.
        earlier = float(fit.weathers[fit.find_bin(fit.end_s - RISE_WINDOW_S), smoother.PEAK])
        if fit.get_wetness() - earlier > MIN_RISE:
            nats[Hypothesis.FAULT] -= RAIN_RELIEF_NATS
        elif is_wet:
            nats[Hypothesis.FAULT] -= WET_RELIEF_NATS
        nats[Hypothesis.FAULT] -= thresholds.get_fault_relief(age_s)
        burst_nats = compute_burst_nats(candidate, fit)
        nats[Hypothesis.FAULT] = float(np.logaddexp(nats[Hypothesis.FAULT], burst_nats))
        inflation = 1.0
        if age_s >= (MIN_MISFIT_AGE_S if is_wet else PARAMETERS.covered_deadline_s):
            # The field's errors are the commonest rival, and the other detectors show their size.
            nats[Hypothesis.SCATTER] += PARAMETERS.rain_edge_nats
            levels_cps = fit.states[candidate.bin_index, smoother.REFERENCE]
            is_doubled = (candidate.contrast.steps > levels_cps) & (levels_cps > 0)
            if self._count_groups(is_doubled) < MIN_DOUBLED_COUNT:
                expected = MISFIT_MARGIN + MISFIT_SD * (age_s <= DEADLINE_S)
                inflation = max(candidate.misfit / expected, 1.0)
        margin = candidate._replace(nats=nats).get_margin(Hypothesis.SOURCE)
        excess = min(margin - inflation * corroboration, -departure_shortfall)
        if excess >= 0 and source_nats >= inflation * alarm:  # too slow for every review
            source_nats += min(candidate.contrast.measure_truncation(candidate.template), 0)
        return source_nats - inflation * alarm, excess

    def _compute_alarm_threshold(self, candidate: Candidate, fit: Fit) -> float:
        """Return the alarm threshold, which rises with age only as far as the rain has changed.

        An error in a response makes a step only while the rain rises or decays. A known source's
        errors grow in any rain.
        """
        thresholds, age_s = self._thresholds, candidate.count_seconds(fit)
        is_wet = _is_wet(candidate, fit)
        if not is_wet or self._is_beside_source(candidate):
            return thresholds.get_alarm(age_s, is_wet=is_wet)
        if age_s <= PARAMETERS.slow_deadline_s:  # a faint source's evidence levels off by then
            age_s = min(age_s, DEADLINE_S)
        peaks = fit.weathers[candidate.bin_index :, smoother.PEAK]
        share = min(float(np.ptp(peaks) / (FULL_CHANGE_SHARE * peaks.max() + 1e-9)), 1.0)
        wet_nats = share * (thresholds.get_alarm(age_s, is_wet=True) - thresholds.alarm)
        return max(thresholds.alarm + wet_nats, thresholds.get_alarm(0, is_wet=True))

    def _is_beside_source(self, candidate: Candidate) -> bool:
        """Return whether a known source stands within PATCH_REACH of `candidate`."""
        return any(
            change.kind is ChangeKind.SOURCE
            and change.end is None
            and math.dist(change.point, candidate.point) < PATCH_REACH * self._geometry.spacing_m
            for change in self._history.state.changes.values()
        )

    def _is_next_pulse(self, candidate: Candidate, fit: Fit) -> bool:
        """Record a group's rise. Return whether it is young, and repeats an earlier one there.

        Counters that have risen together before are as likely to do so again as one is alone.
        """
        first_s, spacing_m = fit.end_s - PARAMETERS.history_s, self._geometry.spacing_m
        self._group_rises_s = {slot: s for slot, s in self._group_rises_s.items() if s > first_s}
        if candidate.group_nats >= self._thresholds.suspicion:
            self._group_rises_s.setdefault(candidate.slot, fit.end_s)
        distances_m = self._geometry.compute_distances_m(candidate.point)
        return candidate.count_seconds(fit) <= MAX_ON_S and any(
            time_s < candidate.onset[0] and distances_m[slot] < NEAR_REACH * spacing_m
            for slot, time_s in self._group_rises_s.items()
        )

    def is_superseded(self, candidate: Candidate) -> bool:
        """Return whether `candidate`, or its original, is from a fit with another mask."""
        return self._superseded is not None and candidate.contrast is self._superseded.contrast

    def _update_mask(self, candidate: Candidate, fit: Fit) -> Fit:
        """Keep `candidate` out of the field where the other detectors determine it. Return the fit.

        A field that is fitted to a source's own detectors takes its outer part for rain. What is
        left looks like a faulty detector or a weaker source, so the mask is at least a target's.
        """
        history, point = self._history, candidate.point
        was_masked, masked = history.unmask_suspect(point), fit
        # Without its mask, a source is partly in the field, so it may trail rain until refuted.
        if self._is_local_step(candidate, 0.0 if was_masked else PARAMETERS.exclusion_nats):
            scale = max(self._classifier.typical_cps / candidate.strength_cps, 1.0)
            history.mask_suspect(point, scale * candidate.template, candidate.onset)
            if not was_masked and fit.weathers[candidate.bin_index :, smoother.PEAK].any():
                masked = history.repeat_fit(fit)
            if _is_uniform(masked.weathers[candidate.bin_index :]) or self._is_surrounded(point):
                return masked
            history.unmask_suspect(point)
        return history.repeat_fit(fit) if was_masked else fit

    def _is_surrounded(self, point: Point) -> bool:
        """Return whether detectors beyond a mask at `point` lie on all sides of it."""
        geometry = self._geometry
        distances = geometry.compute_distances_m(point) / geometry.spacing_m
        is_in_ring = geometry.active & (distances > PEAK_REACH) & (distances < 2 * PEAK_REACH)
        x_m, y_m = (geometry.positions[is_in_ring, :2] - point).T
        bearings = np.sort(np.arctan2(y_m, x_m))
        gaps = np.diff(bearings, append=bearings[:1] + 2 * np.pi)
        return bool(len(gaps) and gaps.max() < MAX_BEARING_GAP)

    def _is_local_step(self, candidate: Candidate, allowance_nats: float) -> bool:
        """Return whether `candidate` is near a detector, and unlike rain in shape and course.

        A source more than a spacing from every detector is as broad as the field's own errors.
        """
        nats = candidate.nats
        local_nats = max(nats[Hypothesis.SOURCE], nats[Hypothesis.FAULT]) + allowance_nats
        nearest_m = self._geometry.compute_distances_m(candidate.point).min()
        return bool(
            local_nats > max(nats[Hypothesis.RAIN_EDGE], nats[Hypothesis.SCATTER])
            and nearest_m <= self._geometry.spacing_m
            and candidate.courses.rain_nats <= GRADUAL_NATS
        )

    def _has_many_doubled(self, candidate: Candidate, fit: Fit) -> bool:
        """Return whether MANY_COUNT detectors have doubled for longer than a burst.

        No fault or weather does that, and overloaded counters need not have a source's shape.
        """
        if self._is_beside_source(candidate) or candidate.count_seconds(fit) <= BURST_S:
            return False
        rates_cps, variances = fit.predict_rates(known_s=candidate.onset[0])[:2]
        # A detector that returns from a drop to its own background has not doubled.
        rates_cps = np.maximum(rates_cps, fit.states[candidate.bin_index, smoother.REFERENCE])
        first = fit.find_bin(fit.end_s - DOUBLED_S)
        totals, exposures = fit.sums[:, first:].sum(axis=1)
        excess = totals - rates_cps * exposures
        noise = fit.dispersion * rates_cps * exposures + variances * exposures**2
        is_doubled = excess > np.maximum(
            DOUBLED_SHARE * rates_cps * exposures, DOUBLED_SIGMAS * np.sqrt(noise)
        )
        is_doubled &= (rates_cps > 0) & (candidate.contrast.steps > DOUBLED_SHARE * rates_cps)
        # Bursts double the mean too, but not each second. The fit lacks the seconds that the
        # cleaning stage withholds, which can include those between two bursts.
        first_s = fit.end_s - DOUBLED_S
        counts = self._history.store.read(first_s, fit.end_s, fit.end_s)[1:-1, is_doubled]
        limits = (1 + DOUBLED_SHARE / 2) * (counts > 0) @ rates_cps[is_doubled]
        is_steady = (counts.clip(0).sum(axis=1) >= limits).all()
        return (
            bool(is_steady and is_doubled[candidate.slot])
            and self._count_groups(is_doubled) >= MANY_COUNT
        )

    def may_have_many_doubled(self, candidate: Candidate, fit: Fit) -> bool:
        """Return whether MANY_COUNT detectors have doubled, too recently to rule out a burst.

        A faulty group of that size may have too: its first seconds do not measure its rise.
        """
        levels_cps = fit.states[candidate.bin_index, smoother.REFERENCE]
        is_doubled = (candidate.contrast.steps > DOUBLED_SHARE * levels_cps) & (levels_cps > 0)
        is_doubled[list(candidate.fault_slots)] = True
        is_young = candidate.count_seconds(fit) <= DOUBLED_S
        return is_young and self._count_groups(is_doubled) >= MANY_COUNT

    def _has_joint_step(self, candidate: Candidate, fit: Fit) -> bool:
        """Return whether a detector has doubled for longer than a burst, and others have risen."""
        return (
            DOUBLED_S < candidate.count_seconds(fit) <= PARAMETERS.covered_deadline_s
            and self._may_lead_joint_step(candidate, fit)
            and has_lower_steps(self._geometry, candidate, fit, STEP_SIGMAS)
        )

    def may_have_joint_step(self, candidate: Candidate, fit: Fit) -> bool:
        """Return whether the neighbors of a doubled detector may show a step by the deadline."""
        share = candidate.count_seconds(fit) / DEADLINE_S
        return (
            share < 1
            and self._may_lead_joint_step(candidate, fit)
            and (
                candidate.count_seconds(fit) < MAX_GAP_S
                or has_lower_steps(self._geometry, candidate, fit, STEP_SIGMAS * math.sqrt(share))
            )
        )

    def _may_lead_joint_step(self, candidate: Candidate, fit: Fit) -> bool:
        """Return whether `candidate.slot` is steadily doubled, and the budget allows that alarm.

        Beside a known source it may be a misfit.
        """
        slot, index, reach_m = (
            candidate.slot,
            candidate.bin_index,
            PATCH_REACH * self._geometry.spacing_m,
        )
        level_cps, step_cps = (
            fit.states[index, smoother.REFERENCE, slot],
            candidate.contrast.steps[slot],
        )
        is_allowed = self._thresholds.get_corroboration(DEADLINE_S) <= JOINT_STEP_NATS
        if not (is_allowed and step_cps > DOUBLED_SHARE * level_cps > 0):
            return False
        first_s = min(max(fit.end_s - DOUBLED_S, candidate.onset[1]), fit.end_s - 1)
        counts = self._history.store.read(first_s, fit.end_s, fit.end_s)[1:-1, slot]
        is_known = any(
            track.state is not TrackState.ENDED
            and math.dist(track.estimate.point, candidate.point) < reach_m
            for track in self._history.state.tracks
        )
        return bool((counts[counts >= 0] >= level_cps + step_cps / 4).all()) and not is_known

    def _count_groups(self, is_counted: Flags) -> int:
        return len(np.unique(self._geometry.groups[is_counted]))


def _is_wet(candidate: Candidate, fit: Fit) -> bool:
    """Return whether the field has shown rain since just before the onset of `candidate`."""
    peaks = fit.weathers[max(candidate.bin_index - 1, 0) :, smoother.PEAK]
    return bool(peaks.max() > PARAMETERS.dry_field)


def _is_uniform(weathers: Floats) -> bool:
    """Return whether the field was about the same everywhere at the wettest of `weathers`."""
    wettest = weathers[weathers[:, smoother.PEAK].argmax()]
    limit = MAX_SPREAD_RATIO * wettest[smoother.PEAK] + smoother.FIELD_NOISE
    return bool(wettest[smoother.SPREAD] < limit)
