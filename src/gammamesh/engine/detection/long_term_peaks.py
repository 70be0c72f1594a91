"""Compares a source with what else can raise detectors above their long-term baseline.

No time course is known, so the shape is the only evidence. Each shape gets its highest likelihood,
which favors the rivals: they have more parameters than a source.
"""

from typing import NamedTuple

import numpy as np

from gammamesh.engine.arrays import Floats, Indexes, Point
from gammamesh.engine.background.long_term_baseline import Residual
from gammamesh.engine.detection.classifier import PATCH_SIZE
from gammamesh.engine.detection.contrast import Contrast
from gammamesh.engine.detection.hypotheses import integrate_faults, project_templates, sum_logs
from gammamesh.engine.detection.long_term_mixtures import Mixture, MixtureFit
from gammamesh.engine.detection.obstruction_removal import ObstructionRemovalTest
from gammamesh.engine.geometry import Geometry

DEPARTURE_RISE, GROUND_RISE = (0.25, 0.13), (0.15, 0.06)
"""[physics] Of the background, mean and deviation: what a departed obstruction adds, and what
drying ground, a tide or melting snow adds locally."""

SOURCE_BIAS_NATS, SHADOW_BIAS_NATS = 4.0, 3.0
"""[tuned] By which each part of a mixture favors the source, because it was fitted with that."""

_OFFSETS = np.outer(np.geomspace(0.03, 1.5, 24), np.exp(2j * np.pi * np.arange(24) / 24))
_OFFSETS = _OFFSETS.reshape(-1, 1).view(float)
"""In spacings: the centers of all round shapes around the peak's detector."""

_GROUND_RADII, _GROUP_RADII = np.geomspace(0.5, 4, 10), np.geomspace(0.7, 2.5, 8)
"""In spacings: the Gaussian radii of the ground's rises, and those of groups that step alike."""


class Peak(NamedTuple):
    """The likeliest source around `slot`, its excess `template` [slots], and what overlaps it.

    The log likelihood ratios are those of that source, of single faulty detectors, and of the best
    other shape: a rise of the ground, a departed obstruction, or a faulty group.
    """

    slot: int
    point: Point
    strength_cps: float
    template: Floats
    mixture: Mixture
    source_nats: float
    fault_nats: float
    shape_nats: float


def list_peak_points(geometry: Geometry, slot: int) -> Floats:
    """Return the positions [points, 2] of a source whose excess is highest around `slot`."""
    points: Floats = geometry.positions[slot, :2] + geometry.spacing_m * _OFFSETS
    return points


def classify_peak(
    geometry: Geometry, residual: Residual, contrast: Contrast, slot: int, min_strength_cps: float
) -> Peak:
    """Test a source of at least `min_strength_cps` around `slot`, and its rivals.

    Each may use the likeliest field without a source, and that with one. Each may also use the
    further sources and the shadow that were fitted with the source.
    """
    order = geometry.nearest_slots[slot]
    slots = order[residual.reading_counts[order] > 0][:PATCH_SIZE]
    points = list_peak_points(geometry, slot)
    responses, weights = geometry.compute_responses(points), contrast.weights[slots]
    shapes = _build_shapes(geometry, points, slot, slots)
    shapes = [item * residual.backgrounds_cps[slots] for item in shapes]

    def fit_source(scores: Floats, information: Floats) -> tuple[int, float, float]:
        projections = project_templates(responses[:, slots], scores, information)
        strengths_cps = projections[0] / projections[1]
        nats = _compute_nats(projections, np.maximum(strengths_cps, min_strength_cps))
        return int(nats.argmax()), strengths_cps.item(nats.argmax()), nats.max()

    best, strength_cps, _ = fit_source(weights * contrast.steps[slots], np.diag(weights))
    empty = Mixture([], 0 * contrast.steps, 0 * contrast.steps, 0.0)
    models = [(item, empty) for item in contrast.marginalize_each(strength_cps * responses[best])]
    common = contrast.marginalize_common()
    fit = MixtureFit(geometry, common, residual.backgrounds_cps, slot, points)
    if fitted := fit.fit_mixture(min_strength_cps):
        mixture, own_cps = fitted
        others_cps = mixture.sources_cps + mixture.shadow_cps
        marginals = contrast.marginalize_each(own_cps + others_cps)
        models += [(item.subtract_steps(others_cps), mixture) for item in marginals]
    null_nats = max(0, *(item.log_weight - mixture.prior_nats for item, mixture in models))
    peaks = []
    for marginal, mixture in models:
        scores, information = marginal.select(slots)
        best, strength_cps, source_nats = fit_source(scores, information)
        shadows, rises, groups = (project_templates(item, scores, information) for item in shapes)
        shape_nats = max(
            _fit_rises(shadows, *DEPARTURE_RISE),
            _fit_rises(rises, *GROUND_RISE),
            _fit_rises(groups, np.inf, 1.0),
        )
        fault_nats = sum_logs(integrate_faults(scores, information, geometry.groups[slots]))
        nats = marginal.log_weight + np.array([source_nats, fault_nats, shape_nats])
        nats -= mixture.prior_nats + null_nats
        nats[0] -= SOURCE_BIAS_NATS * len(mixture.points)
        nats[0] -= SHADOW_BIAS_NATS * mixture.shadow_cps.any()
        point = points.item(best, 0), points.item(best, 1)
        template = strength_cps * responses[best]
        peaks.append(Peak(slot, point, strength_cps, template, mixture, *nats.tolist()))
    return max(peaks, key=lambda peak: peak.source_nats)._replace(
        fault_nats=max(peak.fault_nats for peak in peaks),
        shape_nats=max(peak.shape_nats for peak in peaks),
    )


def _build_shapes(geometry: Geometry, points: Floats, slot: int, slots: Indexes) -> list[Floats]:
    """Return the relative rises [shapes, slots] of departures, of the ground, and of groups."""
    squares = geometry.compute_squared_distances_m2(points)[:, slots] / geometry.spacing_m**2
    return [
        ObstructionRemovalTest(geometry).build_shadows(slot, slots),
        np.vstack([np.exp(-0.5 * squares / radius**2) for radius in _GROUND_RADII]),
        np.vstack([1.0 * (squares < radius**2) for radius in _GROUP_RADII]),
    ]


def _compute_nats(projections: Floats, amplitudes: Floats) -> Floats:
    nats: Floats = amplitudes * (projections[0] - amplitudes * projections[1] / 2)
    return nats


def _fit_rises(projections: Floats, mean: float, sd: float) -> float:
    """Return the highest nats of any shape. An amplitude above `mean` pays for its deviations."""
    scores, informations = projections
    amplitudes = np.maximum(scores / informations, 0)
    surpluses = np.maximum(amplitudes - mean, 0)
    kept = surpluses * informations / (informations + sd**-2)
    nats = _compute_nats(projections, amplitudes - surpluses + kept) - (kept / sd) ** 2 / 2
    return float(nats.max())
