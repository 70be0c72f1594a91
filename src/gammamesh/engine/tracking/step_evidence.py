"""The Bayes factors of what can step the counts at a standing source, in an onset's contrast."""

import math
from typing import NamedTuple

import numpy as np

from gammamesh.engine.arrays import Floats, Point, Span
from gammamesh.engine.background import smoother
from gammamesh.engine.background.changes import Change
from gammamesh.engine.background.field import FieldModel
from gammamesh.engine.background.history import Fit
from gammamesh.engine.detection import hypotheses
from gammamesh.engine.detection.classifier import (
    PATCH_SIZE,
    find_onset_span,
)
from gammamesh.engine.detection.contrast import Contrast
from gammamesh.engine.detection.fit import NEARBY_REACH
from gammamesh.engine.detection.hypotheses import (
    IMPOSSIBLE,
    integrate_normal,
    project_templates,
    sum_logs,
)
from gammamesh.engine.detection.vehicles import compute_shadow_sd
from gammamesh.engine.geometry import Geometry, build_grid
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.state.structures import EngineState
from gammamesh.engine.tracking.source_meter import SourceMeter, predict_without
from gammamesh.engine.tracking.track import Track

FAULTS_PER_S = 1e-8
"""[physics] Of one detector, of any kind that lowers its counts."""

MAX_PATH_S = 48
"""[physics] A source that left earlier is beyond the reach of a straight path."""

SCREEN_SQUARES, PATTERN_SQUARES, PATTERN_SLOT_COUNT = 5.0, 22.0, 8
"""The test runs from this squared z of a drop, or this much more in the nearest detectors."""

SHARP_SQUARES = 100.0
"""A change this clear is not at a bin's edge, so the bin that holds it is left out."""

ONSET_COUNT = 3
"""[tuned] The onsets with the highest screen that are tested."""

ENDING_SD = 0.1
"""[tuned] Error of a source's measured excess that all its detectors share."""

WEAKENING = 0.45, 0.2
"""[tuned] The share that a source loses where it stands: mean and deviation."""

MIN_VARIANCE_SHARE = 0.02
"""[tuned] Of a step's variance: the least that an end leaves of it."""

REMNANT_SHARE = 0.03
"""[tuned] Of the changes that leave a source standing nearby, with another strength or position."""

_OFFSETS = build_grid(*[np.linspace(-1, 1, 13)] * 2)
_OFFSETS = NEARBY_REACH * _OFFSETS[np.hypot(*_OFFSETS.T) <= 1]


class StepEvidence(NamedTuple):
    """Bayes factors summed over onsets. `added` is a second source's.

    `point` is the likeliest remnant, and `onset_s` the likeliest ending, which has `onset_nats`.
    """

    ended: float
    changed: float
    added: float
    vehicle: float
    fault: float
    span: Span
    point: Point
    onset_s: int
    onset_nats: float


class StepTest:
    def __init__(
        self, geometry: Geometry, field: FieldModel, state: EngineState, meter: SourceMeter
    ) -> None:
        self._geometry = geometry
        self._field = field
        self._state = state
        self._meter = meter

    def gather_evidence(self, track: Track, change: Change, fit: Fit) -> StepEvidence | None:
        """Return the evidence at the likeliest onsets, or None if none shows a drop."""
        squares = _screen_onsets(fit, track.signal, smoother.SCORE)
        is_later = (fit.edges_s[:-1] >= change.start[1]) & (fit.edges_s[1:] > track.compared_s)
        if (squares * is_later).max() < SCREEN_SQUARES:
            return None
        inside_squares = _screen_onsets(fit, track.signal, smoother.INSIDE_SCORE) * is_later
        is_inside = inside_squares.max() > SHARP_SQUARES
        squares = inside_squares if is_inside else squares * is_later
        widths_s = np.diff(fit.edges_s)
        screened = np.where(is_later, squares / 2 + np.log(widths_s), IMPOSSIBLE)
        onsets = np.argsort(-screened)[: 1 if is_inside else min(ONSET_COUNT, is_later.sum())]
        rows, points, onsets_s = [], [], []
        for index in onsets.tolist():
            for row, point in self.compute_onset_nats(track, fit, index, is_inside=is_inside):
                rows.append(row + math.log(widths_s[index]))
                points.append(point)
                onsets_s.append(int(fit.edges_s[index + is_inside]))
        # The other onsets add to each hypothesis in the proportion that the screen gives.
        nats = np.array(rows) + sum_logs(screened) - sum_logs(screened[onsets])
        x_m, y_m = points[int(nats[:, 1].argmax())].tolist()
        span = find_onset_span(fit.edges_s, list(range(len(screened))), screened)
        ended, changed, added, vehicle, fault = np.logaddexp.reduce(nats).tolist()
        span = max(span[0], change.start[0] + 1), span[1]
        best = int(nats[:, 0].argmax())
        onset_s = onsets_s[best]
        if is_inside and onset_s > fit.end_s - MAX_PATH_S:
            onset_s = self._time_departure(track, fit, max(span[0], change.start[1]))
            span = min(span[0], onset_s - 1), onset_s + 1
        onset_s = min(onset_s, fit.end_s - 1)
        return StepEvidence(
            ended, changed, added, vehicle, fault, span, (x_m, y_m), onset_s, rows[best][0]
        )

    def _time_departure(self, track: Track, fit: Fit, first_s: int) -> int:
        """Return the second from which less than half of the signal is left, by its CUSUM.

        The smoother's fit to a sharp change is too poor to time it.
        """
        seconds = self._meter.measure_seconds(track, fit, first_s, fit.end_s)
        weights = track.signal / (seconds.variances + track.signal + _compute_scatter(track.signal))
        scores = (seconds.is_read * (seconds.excess - track.signal / 2)) @ weights
        return first_s + int(np.cumsum(np.append(0, scores)).argmax())

    def compute_onset_nats(
        self, track: Track, fit: Fit, index: int, *, is_inside: bool
    ) -> list[tuple[Floats, Floats]]:
        """Return, per component of the field, the nats of `StepEvidence` and the best remnant."""
        geometry, changes, onset_s = self._geometry, self._state.changes, int(fit.edges_s[index])
        distances_m = geometry.compute_distances_m(track.estimate.point)
        slots = np.argsort(np.where(fit.sums[1].any(axis=0), distances_m, np.inf))[:PATCH_SIZE]
        points = track.estimate.point + geometry.spacing_m * _OFFSETS
        templates = geometry.compute_responses(points, slots, track.estimate.attenuation_per_m)
        contrast = Contrast(self._field, fit, index, is_inside=is_inside)
        with_source, without = (
            predict_without(removed, list(changes.values()), fit, onset_s, onset_s)
            for removed in ([], [changes[track.change_id]])
        )
        excess, strength_cps = without.removed_cps[slots], track.estimate.strength_cps
        # After a short stay, the rates without the source are better known than those with it.
        variances = np.maximum(
            (without.variances - with_source.variances)[slots] + (ENDING_SD / 2 * excess) ** 2,
            (MIN_VARIANCE_SHARE - 1) / (contrast.weights[slots] + 1e-30),
        ) * (contrast.weights[slots] > 0)
        steps = contrast.steps[slots]
        remnant_variances = _compute_scatter(steps + excess)
        # A source's prior is wider than its true scatter, which must not count for its end.
        surplus = np.minimum(variances + _compute_scatter(excess), 0)
        drops = compute_shadow_sd(with_source.rates_cps[slots], fit.end_s - onset_s)
        results = []
        for marginal in contrast.marginalize_each(-without.removed_cps):
            unchanged = scores, information = marginal.select(slots)
            ended, rest_scores, rest_information = _add_step(*unchanged, -excess, variances)
            moved, cell = _integrate_sources(
                rest_scores, rest_information, templates, remnant_variances, strength_cps
            )
            score, precision = project_templates(-excess[None], *unchanged)
            weakened = (
                float(integrate_normal(score, precision, *WEAKENING)[0]) if score > 0 else 0.0
            )
            vehicles = integrate_normal(scores, information.diagonal(), -drops / 2, drops / 3)
            faults = hypotheses.integrate_faults(-scores, information, self._geometry.groups[slots])
            row = [
                ended,
                np.logaddexp(weakened, ended + moved) + math.log(REMNANT_SHARE),
                _integrate_sources(*unchanged, templates, _compute_scatter(steps), strength_cps)[0],
                sum_logs(vehicles) + math.log(PARAMETERS.shadows_per_s),
                sum_logs(faults) + math.log(FAULTS_PER_S),
            ]
            unchanged_nats = max(hypotheses.add_scatter(*unchanged, surplus)[0], 0)
            row[:2] = [nats - unchanged_nats for nats in row[:2]]
            cell = len(_OFFSETS) // 2 if weakened > ended + moved else cell
            results.append((marginal.log_weight + np.array(row), points[cell]))
        return results


def _screen_onsets(fit: Fit, signal: Floats, row: int) -> Floats:
    """Return each onset's squared z of a drop of `signal`, or of another pattern where it peaks."""
    scores, informations = fit.outputs[:, row], np.abs(fit.outputs[:, row + 1]) + 1e-12
    drops = np.minimum(scores @ signal, 0) ** 2 / (informations @ signal**2 + 1e-12)
    slots = np.argsort(-signal)[:PATTERN_SLOT_COUNT]
    patterns = (scores[:, slots] ** 2 / informations[:, slots]).sum(axis=1)
    squares: Floats = np.maximum(drops, patterns - PATTERN_SQUARES)
    return squares


def _add_step(
    scores: Floats, information: Floats, mean: Floats, variances: Floats
) -> tuple[float, Floats, Floats]:
    """Return the Bayes factor of a step of `mean` that adds `variances`, then the new s and Q."""
    residuals = scores - information @ mean
    ratio, remaining, information = hypotheses.add_scatter(residuals, information, variances)
    return ratio + float(mean @ (scores + residuals)) / 2, remaining, information


def _compute_scatter(rises: Floats) -> Floats:
    variances: Floats = (PARAMETERS.source_scatter_sd * rises.clip(0)) ** 2
    return variances


def _integrate_sources(
    scores: Floats, information: Floats, templates: Floats, variances: Floats, strength_cps: float
) -> tuple[float, int]:
    """Return the Bayes factor of a source at any of `templates`, and the likeliest of them."""
    ratio, *scattered = hypotheses.add_scatter(scores, information, variances)
    nats = hypotheses.integrate_strength(project_templates(templates, *scattered), strength_cps)
    return ratio + sum_logs(nats) - math.log(len(nats)), int(nats.argmax())
