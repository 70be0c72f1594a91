"""Finds the sources that the rain field has absorbed, from the last dry rates.

The smoother takes its fitted field as exact. A source lifts that field, loses its outer part to it,
and gets the errors of rain that never fell. This test uses no fitted field. For a mean rise A of
the field, the difference d between the newest rates and the last dry ones is

    d = t + r (A + g) + e,    var(e) = counting + drift + A^2 var(r),

with the template t, responses r and smooth pattern g of `contrast`. Every hypothesis is averaged
over a ladder of A, so each one has the errors of the rain that it needs. The difference has no time
course, so it is tested only where the smoother has none to offer: after the rain has decayed, and
when the field of a small site rose in a gap.
"""

import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from gammamesh.engine.arrays import Floats
from gammamesh.engine.background import smoother
from gammamesh.engine.background.baselines import MAX_WETNESS, MAX_WINDOW_S, find_window
from gammamesh.engine.background.changes import Change
from gammamesh.engine.background.field import MAX_RISE
from gammamesh.engine.background.history import Fit
from gammamesh.engine.detection.alarm_test import MISFIT_MARGIN, AlarmTest
from gammamesh.engine.detection.classifier import (
    PATCH_SIZE,
    PEAK_REACH,
    Candidate,
    Classifier,
    Hypothesis,
)
from gammamesh.engine.detection.contrast import Contrast, Marginal
from gammamesh.engine.detection.screen import Screen
from gammamesh.engine.detection.thresholds import OVERSHOOT_NATS, WET_RELIEF_NATS, Thresholds
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.parameters import PARAMETERS

RISES = np.r_[0, np.geomspace(PARAMETERS.dry_field, MAX_RISE, 11)]
"""The ladder of A. Rain is equally likely to reach each rung above the first."""

EFFICIENCY_SD = 0.08
"""[physics] Spread of the detectors' efficiencies about their declared sizes."""

SHOWERS_PER_S = 1 / 86_400
"""[physics] A shower a day."""

DECAYED_NATS = 6.0
"""[tuned] Added to the alarm threshold after rain: drift and runoff have heavy tails over hours."""

GAP_RELIEF_NATS = 2.0
"""[spec] Gaps fill under 1% of the time, so this spends under a tenth of the budget on them."""

MIN_WINDOW_S = 16
"""[physics] Several times a burst's length."""

RETEST_SHARE = 0.25
"""[tuned] The difference is tested again once this share of its window is new."""

MAX_PEAK_COUNT = 3

RISE_QUANTILE = 0.25
"""[tuned] Of the detectors' relative rises: the screen's A. A source may lift most of a site."""

CHANGE_SDS = 2.0
"""[tuned] In units of its excess: the error from a change that was accepted or ended since."""


class _Difference(NamedTuple):
    """d [slots] and its precisions without rain, then r and var(r)."""

    steps: Floats
    weights: Floats
    responses: Floats
    response_variances: Floats

    def compute_weights(self, rise: float) -> Floats:
        excess = np.maximum(self.steps - rise * self.responses, 0)
        variances = rise**2 * self.response_variances + (EFFICIENCY_SD * excess) ** 2
        weights: Floats = self.weights / (1 + self.weights * variances)
        return weights


def is_drying(fit: Fit, index: int) -> bool:
    """Return whether it has rained since edge `index`, and the dry window after it still grows."""
    first = max(index, fit.find_bin(fit.end_s - MAX_WINDOW_S) + 1)
    return bool(fit.weathers[first:, smoother.PEAK].max() >= PARAMETERS.dry_field)


def find_windows(fit: Fit) -> Iterator[tuple[int, int]]:
    """Yield the last dry edge before each rise of the field, and the first bin to compare."""
    is_wet = fit.weathers[:, smoother.PEAK] > PARAMETERS.dry_field
    if not is_wet.any():
        return
    dry_first = find_window(fit)
    is_unobserved = fit.weathers[:, smoother.UNOBSERVED_RISE] > PARAMETERS.dry_field
    is_small = np.count_nonzero(fit.sums[1, -1]) <= PATCH_SIZE
    for start in np.flatnonzero(is_wet[1:] & ~is_wet[:-1]).tolist():
        observed = np.flatnonzero(~is_unobserved[: start + 1])
        index = int(observed.max(initial=0))
        is_recent = fit.edges_s[start + 1] > fit.end_s - MAX_WINDOW_S
        if dry_first is not None and dry_first > start + 1:
            yield index, dry_first
        elif is_small and is_recent and is_unobserved[start : start + 2].any():
            yield index, start + int(is_unobserved[start + 1])


class DryComparison:
    def __init__(
        self,
        geometry: Geometry,
        thresholds: Thresholds,
        changes: dict[int, Change],
        screen: Screen,
        classifier: Classifier,
        alarm_test: AlarmTest,
    ) -> None:
        self._geometry = geometry
        self._thresholds = thresholds
        self._changes = changes
        self._screen = screen
        self._classifier = classifier
        self._alarm_test = alarm_test
        self._due_s = 0.0

    def find_sources(self, fit: Fit) -> Iterator[tuple[Candidate, Fit]]:
        """Yield each candidate that meets the thresholds, and `fit` with its steps at its onset."""
        if fit.end_s < self._due_s:
            return
        for index, first in find_windows(fit):
            window_s = fit.sums[1, first:].max(axis=1, initial=0).sum()
            if window_s < MIN_WINDOW_S:
                continue
            self._due_s = fit.end_s + RETEST_SHARE * window_s
            for candidate in self._classify_peaks(fit, index, first):
                if min(self.measure_alarm_margins(candidate, fit)) >= 0:
                    self._due_s = 0.0
                    contrast = candidate.contrast
                    yield candidate, fit.replace_steps(index, contrast.steps, contrast.weights)

    def measure_alarm_margins(self, candidate: Candidate, fit: Fit) -> tuple[float, float]:
        """Return the nats by which `candidate` exceeds the alarm and corroboration thresholds."""
        others, departure_shortfall = self._alarm_test.split_departures(candidate)
        nats, age_s = others.nats, candidate.count_seconds(fit)
        nats[Hypothesis.FAULT] = candidate.get_burst_pattern_nats() - WET_RELIEF_NATS
        nats[Hypothesis.SCATTER] += PARAMETERS.rain_edge_nats
        is_decayed = fit.get_wetness() <= MAX_WETNESS
        budget_nats = self._thresholds.alarm - GAP_RELIEF_NATS * (not is_decayed)
        # A shower's side is as frequent as a shower, so its margin follows from the alarm's budget.
        side_nats = budget_nats + math.log(SHOWERS_PER_S) - self._thresholds.corroboration
        nats[Hypothesis.RAIN_EDGE] += side_nats - PARAMETERS.rain_edge_nats
        inflation = max(candidate.misfit / MISFIT_MARGIN, 1.0)
        alarm = inflation * (budget_nats + OVERSHOOT_NATS + DECAYED_NATS * is_decayed)
        corroboration = inflation * self._thresholds.get_corroboration(age_s)
        excess = min(others.get_margin(Hypothesis.SOURCE) - corroboration, -departure_shortfall)
        return nats[Hypothesis.SOURCE] - alarm, excess

    def _classify_peaks(self, fit: Fit, index: int, first: int) -> Iterator[Candidate]:
        geometry, difference = self._geometry, self._measure_difference(fit, index, first)
        is_used = difference.weights > 0
        if not is_used.any():
            return
        ratios = (difference.steps / difference.responses)[is_used]
        rise = float(np.quantile(ratios, RISE_QUANTILE))
        steps = difference.steps - rise * difference.responses
        screened = fit.replace_steps(index, steps, difference.compute_weights(rise))
        onset = int(fit.edges_s[index]), int(fit.edges_s[first + 1])
        mixture: list[tuple[Contrast, Marginal]] = []
        for _ in range(MAX_PEAK_COUNT):
            squares = self._screen.score_onsets(screened, 1.0, is_used)[index]
            slot = int(squares.argmax())
            if squares[slot] < 2 * self._thresholds.alarm:
                return
            mixture = mixture or self._build_mixture(difference, onset[1] - onset[0])
            candidate = self._classifier.classify_difference(screened, slot, index, mixture)
            yield candidate._replace(onset=onset)
            distances_m = geometry.compute_distances_m(geometry.get_point(slot))
            is_used = is_used & (distances_m > PEAK_REACH * geometry.spacing_m)

    def _measure_difference(self, fit: Fit, index: int, first: int) -> _Difference:
        """Subtract the filter's rates at edge `index` from the mean rates since bin `first`."""
        before, time_s = fit.states[index], int(fit.edges_s[index])
        levels_cps = before[smoother.REFERENCE]
        rates_cps, variances = smoother.predict_rates(
            before, fit.weathers[index], before[smoother.FIELD], fit.repeat_sd
        )[:2]
        elapsed_s = (fit.edges_s[first] + fit.end_s) / 2 - time_s
        variances += fit.variances[0] * min(elapsed_s, smoother.MAX_DRIFT_S) * levels_cps**2
        variances += smoother.EXCESS_VARIANCE_PER_S * elapsed_s * before[smoother.EXCESS] ** 2
        for change in self._changes.values():
            if (change.end or change.start)[1] > time_s:
                variances += CHANGE_SDS**2 * (change.excess**2 + change.variance)
        totals, exposures_s = fit.sums[:, first:].sum(axis=1)
        is_read, exposures_s = (exposures_s > 0) & (levels_cps > 0), np.maximum(exposures_s, 1)
        means_cps = totals / exposures_s
        variances += fit.dispersion * np.maximum(means_cps, rates_cps) / exposures_s
        responses = np.maximum(before[smoother.RESPONSE], smoother.RESPONSE_FLOOR * levels_cps)
        return _Difference(
            (means_cps - rates_cps) * is_read,
            is_read / variances,
            responses + 1e-9,
            before[smoother.P_RR] + (fit.repeat_sd * responses) ** 2,
        )

    def _build_mixture(
        self, difference: _Difference, width_s: int
    ) -> list[tuple[Contrast, Marginal]]:
        """Weigh each of RISES by its posterior without a source, and by the onsets' `width_s`."""
        field, (steps, _, responses, _) = self._classifier.field, difference
        contrasts = [
            Contrast.from_rise(field, steps, difference.compute_weights(rise), responses, rise)
            for rise in RISES
        ]
        marginals = [contrast.marginalize_likeliest() for contrast in contrasts]
        log_weights = np.array([marginal.log_weight for marginal in marginals])
        log_weights[1:] += math.log(width_s * SHOWERS_PER_S / len(RISES[1:]))
        log_weights += math.log(width_s) - np.logaddexp.reduce(log_weights)
        return [
            (contrast, marginal._replace(log_weight=log_weight))
            for contrast, marginal, log_weight in zip(
                contrasts, marginals, log_weights, strict=True
            )
        ]
