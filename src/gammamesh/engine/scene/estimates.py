"""Turns the posterior of a scene's source into a position, a strength and their error bars."""

import math

import numpy as np
from msgspec.structs import replace

from gammamesh.engine.arrays import Floats
from gammamesh.engine.detection.fit import (
    POSITION_FLOOR,
    RADIUS_FACTOR,
    STRENGTH_FLOOR,
    Estimate,
    JointEstimate,
    compute_radius_m,
)
from gammamesh.engine.detection.hypotheses import IMPOSSIBLE, sum_logs
from gammamesh.engine.geometry import build_grid
from gammamesh.engine.scene.components import Component
from gammamesh.engine.scene.fit import CONVERGED_NATS, SceneFit
from gammamesh.engine.scene.kernels import NEGLIGIBLE_NATS
from gammamesh.engine.scene.priors import Kind
from gammamesh.engine.scene.signatures import DIPOLE_INDEXES, RADIAL_SPACINGS
from gammamesh.engine.tracking.absence import MIN_AGE_S

LINE_SIGMAS, CIRCLE_SIGMAS, AXIS_EXPONENT = 1.96, 2.448, 2.6
"""The radius that holds 95% of a normal, in its largest standard deviation: if the other is 0, if
both are equal, and the power of their ratio that interpolates between those to within 2%."""

NORMAL_NATS, UNIMODAL_NATS = 150.0, 50.0
"""[tuned] The posterior of a source with less evidence is far from normal. Two detectors cannot
tell a position from its mirror image, so the others must give the second."""

DIPOLE_SD = 0.1
"""[physics] Of each first harmonic, over all sources: cargo shields one side by up to a third."""

SAME_MODE_SHARE = 0.25
"""[spec] Of its 95% bounds: an estimate that has moved by less is not integrated again."""

GRID_SLOT_COUNT = 48
"""[physics] A source's nearest detectors hold all that the counts say of its position."""

_OFFSETS = build_grid(*[np.linspace(-1, 1, 33)] * 2)
_LOG_RATIOS, _ONES = np.linspace(-1.5, 1.5, 41), np.ones(len(_OFFSETS))


def estimate_source(fit: SceneFit, component: Component) -> JointEstimate:
    """Return the Laplace posterior of the active source `component`.

    The other components, the shielding and the detectors' scatter are marginalized.
    """
    posterior, detectors = fit.posteriors[fit.scene.index(component)], fit.window.detectors
    linearization, spacing_m = posterior.linearization, detectors.spacing_m
    whitener = posterior.whitener[:, [0, 1, -1]]
    precision = np.linalg.inv(whitener.T @ whitener)
    # The fit bounds the position with a precision that its flat prior does not have.
    precision[:2, :2] -= (1 - 1e-3) * np.diag(linearization.precisions[:2])
    covariance = np.linalg.inv(precision)
    # The counts hardly tell a dipole from a shift, so its learned scale stays near the typical one.
    dipoles = posterior.whitener[:, list(DIPOLE_INDEXES)] / component.beam_sd**2
    shifts_m = whitener[:, :2].T @ dipoles
    covariance[:2, :2] += max(DIPOLE_SD**2 - component.beam_sd**2, 0) * shifts_m @ shifts_m.T
    minor_m, major_m = np.sqrt(np.linalg.eigvalsh(covariance[:2, :2]).clip(1e-12))
    sigmas = LINE_SIGMAS + (CIRCLE_SIGMAS - LINE_SIGMAS) * (minor_m / major_m) ** AXIS_EXPONENT
    strength_cps, rates_cps = math.exp(component.log_levels[-1]), linearization.rates_cps
    totals = linearization.profiles[0] @ posterior.scores
    factors = 1 + linearization.scatter_variances * rates_cps * totals
    step = posterior.step * (fit.pending_nats < CONVERGED_NATS)  # the fit has left that one out
    attenuation_per_m = detectors.geometry.attenuation_per_m
    attenuation_per_m -= component.shape.item(2) / (RADIAL_SPACINGS * spacing_m)
    estimate = Estimate(
        point=(component.point[0] + step.item(0), component.point[1] + step.item(1)),
        radius_m=math.hypot(sigmas * major_m, POSITION_FLOOR * spacing_m),
        strength_cps=strength_cps * math.exp(step.item(-1)),
        log_sd=math.sqrt(abs(covariance[2, 2]) + STRENGTH_FLOOR**2),
        statistic=0.0,
        attenuation_per_m=max(attenuation_per_m, 0.0),
    )
    return JointEstimate(estimate, strength_cps * rates_cps * factors.clip(0.3, 3))


def integrate_source(fit: SceneFit, source: Component) -> JointEstimate:
    """Return the posterior of `source`. That of a faint one is summed on a grid.

    Near a detector it is a ring or has several modes. A position's likelihood is that of its
    template as a step in the scene without `source`, with the other components marginalized. The
    templates are even, so the source's shielding counts as further scatter.
    """
    joint, window = estimate_source(fit, source), fit.window
    (start_s, end_s), *later = source.changes
    geometry, index = window.detectors.geometry, int(window.axis.edges_s[:-2].searchsorted(start_s))
    nats = np.sort(fit.precisions[index] * joint.signal**2 / 2)
    is_normal = measure_presence(fit, source, 0) > NORMAL_NATS and nats[:-2].sum() > UNIMODAL_NATS
    if later or start_s != end_s or is_normal:
        return joint
    points_m = source.point + geometry.spacing_m * _OFFSETS
    local_window, scene = fit.freeze_distant_components(source.point)
    shielded = replace(source, scatter_sd=math.hypot(source.scatter_sd, DIPOLE_SD))
    others = SceneFit(local_window, [other for other in scene if other is not source], [shielded])
    slots = geometry.compute_distances_m(source.point).argsort()[:GRID_SLOT_COUNT]
    templates = geometry.compute_responses(points_m, slots).astype(np.float32)
    scores, precisions = others.project_templates(templates, index, slots)
    log_levels = source.log_levels[-1] + _LOG_RATIOS
    levels, prior = np.exp(log_levels), window.priors[Kind.SOURCE]
    priors = prior.evaluate_levels(log_levels)[:, 0]
    nats = np.column_stack([levels, -(levels**2) / 2, priors]) @ (scores, precisions, _ONES)
    nats -= nats.max()
    weights = np.exp(np.maximum(nats, -NEGLIGIBLE_NATS, out=nats), out=nats)
    weights /= weights.sum()
    center_m, log_level = weights.sum(axis=0) @ points_m, float(weights.sum(axis=1) @ log_levels)
    radius_m = compute_radius_m(points_m - center_m, weights.sum(axis=0))
    log_variance = weights.sum(axis=1) @ (log_levels - log_level) ** 2
    estimate = joint.estimate._replace(
        point=(center_m.item(0), center_m.item(1)),
        radius_m=math.hypot(RADIUS_FACTOR * radius_m, POSITION_FLOOR * geometry.spacing_m),
        strength_cps=math.exp(log_level),
        log_sd=max(math.sqrt(log_variance + STRENGTH_FLOOR**2), joint.estimate.log_sd),
        mode=(joint.estimate.point, joint.estimate.strength_cps),
    )
    radius_m = max(estimate.radius_m, joint.estimate.radius_m)
    return joint._replace(estimate=estimate._replace(radius_m=radius_m))


def has_same_mode(integral: JointEstimate, laplace: JointEstimate) -> bool:
    """Return whether `integral` was summed on a grid around about the point of `laplace`."""
    if (mode := integral.estimate.mode) is None:
        return False
    (point, strength_cps), estimate = mode, laplace.estimate
    is_near = math.dist(point, estimate.point) < SAME_MODE_SHARE * integral.estimate.radius_m
    log_ratio = abs(math.log(estimate.strength_cps / strength_cps))
    is_near &= estimate.radius_m < (1 + SAME_MODE_SHARE) * integral.estimate.radius_m
    return is_near and log_ratio < SAME_MODE_SHARE * LINE_SIGMAS * integral.estimate.log_sd


def join_estimates(parts: list[JointEstimate]) -> JointEstimate:
    """Return one source at the centroid of `parts`, whose circle holds the circles of all."""
    if len(parts) == 1:
        return parts[0]
    estimates = [part.estimate for part in parts]
    strengths_cps = [estimate.strength_cps for estimate in estimates]
    x_m, y_m = np.average([e.point for e in estimates], axis=0, weights=strengths_cps).tolist()
    estimate = estimates[0]._replace(
        point=(x_m, y_m),
        radius_m=max(math.dist(e.point, (x_m, y_m)) + e.radius_m for e in estimates),
        strength_cps=sum(strengths_cps),
        mode=None,
        log_sd=float(np.average([e.log_sd for e in estimates], weights=strengths_cps)),
    )
    return JointEstimate(estimate, np.sum([part.signal for part in parts], axis=0))


def measure_end_odds(fit: SceneFit, source: Component, last_s: int) -> float:
    """Return the log posterior odds that the active `source` has left by `last_s`.

    The rain field and the source itself are marginalized for each time. A source of age T ends at
    the rate 1 / T.
    """
    edges_s, first_s = fit.window.axis.edges_s, source.changes[-1][1]
    rates_cps = fit.posteriors[fit.scene.index(source)].linearization.rates_cps
    rates_cps, terms = math.exp(source.log_levels[-1]) * rates_cps, [IMPOSSIBLE]
    for index in np.flatnonzero((edges_s[:-1] > first_s) & (edges_s[:-1] <= last_s)).tolist():
        (score,), (precision,) = fit.project_templates(rates_cps[None], index)
        width_s, age_s = (edges_s[index + 1] - edges_s[index - 1]) / 2, edges_s[index] - first_s
        terms.append(math.log(width_s / max(age_s, MIN_AGE_S)) - score - precision / 2)
    return sum_logs(np.array(terms))


def measure_change(fit: SceneFit, source: Component, first_s: int) -> float:
    """Return the most nats that a change of the position and level of `source` gains.

    It is a step from `first_s` on that is linear in those three. All parameters are marginalized.
    """
    linearization = fit.posteriors[fit.scene.index(source)].linearization
    templates, edges_s, nats = linearization.columns[[0, 1, -1]], fit.window.axis.edges_s, 0.0
    for index in np.flatnonzero(edges_s[1:] > max(first_s, source.changes[-1][1])).tolist():
        nats = max(nats, _measure_gain(fit, templates, fit.window.profiles[index]))
    return nats


def measure_drift_lead(fit: SceneFit, source: Component, neighbor: Component) -> float:
    """Return the nats by which a steady drift of `neighbor` beats `source`, in a linear fit."""
    others = SceneFit(fit.window, [other for other in fit.scene if other is not source])
    axis, own = fit.window.axis, fit.posteriors[fit.scene.index(source)].linearization
    columns = others.posteriors[others.scene.index(neighbor)].linearization.columns
    ramp = axis.get_profiles(((neighbor.changed_s, axis.end_s),))[1]
    drift_nats = _measure_gain(others, columns[:2], ramp)
    return drift_nats - _measure_gain(others, own.rates_cps[None], own.profiles[0])


def _measure_gain(fit: SceneFit, templates: Floats, profile: Floats) -> float:
    """Return the nats of the best sum of `templates` with the steps `profile`."""
    scores, gram = fit.compute_gram(templates, profile)
    return float(scores @ np.linalg.lstsq(gram, scores)[0]) / 2


def measure_presence(fit: SceneFit, source: Component, last_s: int) -> float:
    """Return the least nats of the active `source` against its end at any time up to `last_s`.

    An end at a bin is the step -level x signature, which gains -level s - level^2 I / 2.
    """
    edges_s = fit.window.axis.edges_s[:-1]
    first, last = (int(edges_s.searchsorted(s)) for s in (source.changes[-1][1], last_s))
    bins = np.arange(min(first, len(edges_s) - 1), min(max(first, last) + 1, len(edges_s)))
    rates_cps = fit.posteriors[fit.scene.index(source)].linearization.rates_cps
    rates_cps = math.exp(source.log_levels[-1]) * rates_cps
    return float((fit.scores[bins] @ rates_cps + fit.precisions[bins] @ rates_cps**2 / 2).min())
