"""The limit of detection for a threat among other events. It shares no code with the engine.

The oracle knows every event other than the threat, but only up to the unknowns in `nuisances`.
Its model of the counts is the truth plus one draw from their prior, so it must learn them from
the counts. It integrates them out of a Gaussian likelihood, and runs the corroborated
Shiryaev-Roberts test of `gammamesh evaluate` over the cells and onsets around the threat.
"""

import dataclasses
import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from scipy.linalg import cholesky, solve_triangular
from scipy.special import logsumexp, softmax

from gammamesh.evaluation.composed.nuisances import Nuisances, Window
from gammamesh.evaluation.composed.results import Findings
from gammamesh.evaluation.composed.threats import (
    ALARM_ERROR_M,
    LISTED_ERROR_M,
    MISSED,
    Threat,
    get_detector_points,
    list_threats,
    record_delay,
)
from gammamesh.evaluation.detection.methods.geometry import compute_responses, list_cells
from gammamesh.evaluation.detection.methods.oracle import CORROBORATION_NATS, compute_threshold
from gammamesh.simulator.composed.counters import generate_blocks
from gammamesh.simulator.composed.events import (
    TARGET_STRENGTH_CPS,
    Counts,
    Floats,
    GroundTruthFactory,
    Scenario,
)
from gammamesh.simulator.composed.sites import CITY_DETECTOR_COUNT, SPACING_M

THRESHOLD_NATS = compute_threshold(CITY_DETECTOR_COUNT * SPACING_M**2, 0.1 / 2)
"""Counting noise has half of the city's 0.1 false alarms a week."""
STRENGTHS_CPS = TARGET_STRENGTH_CPS * np.array([0.25, 0.5, 1, 2, 4, 16, 64, 256])
STRENGTH_WEIGHTS = np.array([0.05, 0.15, 0.6, 0.1, 0.06, 0.02, 0.01, 0.01])
ONSET_OFFSETS_S = np.array([-32, -16, -8, -4, 0, 4, 8, 16, 32])
DETECTOR_COUNT = 56
"""The nearest detectors, which reach about 165 m on the lattice."""
CELL_REACH_M = 55.0
BIN_S, FINE_S, BIN_GROWTH = 2, 120, 1.1
"""Bins are `BIN_S` long within `FINE_S` of an arrival, and grow with their distance from it."""


class Step(NamedTuple):
    """The score and the information of a step in each detector's rate at one onset."""

    scores: Floats
    information: Floats


def measure_oracle(
    group: str, scenario: Scenario, build_ground_truth: GroundTruthFactory, findings: Findings
) -> None:
    """Add the oracle's delay for each threat of the campaign `group`."""
    threats = list_threats(scenario, group)
    if not threats:
        return
    blocks = generate_blocks(scenario, build_ground_truth(scenario))
    counts = np.concatenate([block for _, block in blocks])
    nuisances = Nuisances(scenario, build_ground_truth, max(t.due_s for t in threats) + 1)
    for threat in threats:
        delay_s = located_delay_s = None
        for time_s, error_m in _find_alarms(
            scenario, build_ground_truth, counts, nuisances, threat
        ):
            if error_m <= LISTED_ERROR_M and delay_s is None:
                delay_s = time_s - threat.start_s
            if error_m <= ALARM_ERROR_M:
                located_delay_s = time_s - threat.start_s
                break
        record_delay(findings, threat, delay_s, located_delay_s)
        for label in threat.labels:
            findings.add_tally(f"{MISSED}: {label}", delay_s is None)


def _find_alarms(
    scenario: Scenario,
    build_ground_truth: GroundTruthFactory,
    counts: Counts,
    nuisances: Nuisances,
    threat: Threat,
) -> Iterator[tuple[int, float]]:
    """Yield the end of each bin after which the test alarms, and its location error in meters."""
    emitter, points_m = threat.emitter, get_detector_points(scenario)
    distances_m = np.linalg.norm(points_m[:, :2] - emitter.position_m, axis=1)
    columns = distances_m.argsort()[:DETECTOR_COUNT]
    edges_s = _list_edges(threat)
    window = Window(edges_s, columns, points_m[columns], counts[: edges_s[-1], columns] >= 0)
    # The events keep their number and order, so the physics draws the same parameters.
    events = tuple(replace(e, end_s=emitter.rest_s) if e is emitter else e for e in scenario.events)
    others = dataclasses.replace(scenario, events=events)
    means = window.sum_bins(
        build_ground_truth(others).compute_mean_counts(0, edges_s[-1])[:, columns]
    )
    design, model_variances = nuisances.build_design(window, emitter)
    generator = np.random.default_rng([scenario.seed, emitter.first_s])
    residuals = window.sum_bins(counts[: edges_s[-1], columns]) - means
    residuals += design @ generator.normal(size=design.shape[2])
    residuals += generator.normal(0, np.sqrt(model_variances))
    # With a third of the signal in the variance, the Gaussian ratio has the Poisson ratio's mean.
    signal = emitter.strength_cps * compute_responses(
        np.array([emitter.position_m]), window.points_m
    )
    signal = signal * window.exposures_s * (edges_s[:-1, None] >= emitter.rest_s)
    variances = np.maximum(means + model_variances + signal / 3, 1)
    x_m, y_m = emitter.position_m
    cells_m = list_cells(np.add((x_m, y_m) * 2, np.repeat([-CELL_REACH_M, CELL_REACH_M], 2)))
    responses = compute_responses(cells_m, window.points_m)
    for time_s, steps, widths_s in _fit_steps(window, design, residuals, variances, threat):
        log_ratios = np.array(
            [
                _mix_strengths(responses @ scores, ((responses @ information) * responses).sum(1))
                for scores, information in steps
            ]
        )
        log_ratios += np.log(widths_s)[:, None]
        onset, cell = np.unravel_index(log_ratios.argmax(), log_ratios.shape)
        if (
            logsumexp(log_ratios) >= THRESHOLD_NATS
            and _compute_corroboration(steps[onset], responses[cell]) >= CORROBORATION_NATS
        ):
            estimate_m = _estimate_position(steps[onset], responses, cells_m)
            yield time_s, math.dist(estimate_m, emitter.position_m)


def _list_edges(threat: Threat) -> np.ndarray:
    """Return the edges of the bins from second 0 through `threat.due_s`."""
    coarse_count = math.ceil(math.log(threat.due_s / FINE_S, BIN_GROWTH)) + 1
    offsets_s = np.append(
        np.arange(0, FINE_S, BIN_S), FINE_S * BIN_GROWTH ** np.arange(coarse_count)
    )
    offsets_s, arrival_s = offsets_s.astype(int), threat.emitter.rest_s
    edges_s = [arrival_s - offsets_s, arrival_s + ONSET_OFFSETS_S, threat.start_s + offsets_s]
    edges_s.append((arrival_s + offsets_s).clip(max=threat.start_s))
    return np.unique(np.concatenate(edges_s).clip(0, threat.due_s + 1))


def _fit_steps(
    window: Window, design: Floats, residuals: Floats, variances: Floats, threat: Threat
) -> Iterator[tuple[int, list[Step], Floats]]:
    """Yield the end of each bin from `threat.start_s`, a step for each onset, and their widths.

    `design` [bins, detectors, nuisances] has a unit normal prior, and is integrated out.
    """
    onsets_s = threat.emitter.rest_s + ONSET_OFFSETS_S
    design, residuals = design / np.sqrt(variances)[..., None], residuals / np.sqrt(variances)
    exposures = window.exposures_s / np.sqrt(variances)
    precision, projection = np.eye(design.shape[2]), np.zeros(design.shape[2])
    scores, information = np.zeros((2, len(onsets_s), design.shape[1]))
    couplings = np.zeros((len(onsets_s), *design.shape[1:]))
    first = 0
    for index, end_s in enumerate(window.edges_s[1:].tolist()):
        is_open = onsets_s < end_s
        scores[is_open] += exposures[index] * residuals[index]
        information[is_open] += exposures[index] ** 2
        couplings[is_open] += exposures[index, :, None] * design[index]
        if end_s <= threat.start_s:
            continue
        rows = np.concatenate(design[first : index + 1])
        precision += rows.T @ rows
        projection += residuals[first : index + 1].ravel() @ rows
        first = index + 1
        factor = cholesky(precision, lower=True, check_finite=False)
        fitted = solve_triangular(factor, projection, lower=True, check_finite=False)
        steps = []
        for onset in np.flatnonzero(is_open):
            shared = solve_triangular(factor, couplings[onset].T, lower=True, check_finite=False)
            own_information = np.diag(information[onset]) - shared.T @ shared
            steps.append(Step(scores[onset] - fitted @ shared, own_information))
        yield end_s, steps, np.gradient(ONSET_OFFSETS_S)[is_open]


def _mix_strengths(scores: Floats, information: Floats) -> Floats:
    """Return the log likelihood ratio of each signature, averaged over `STRENGTHS_CPS`."""
    strengths_cps = STRENGTHS_CPS[:, None]
    log_ratios = strengths_cps * scores - strengths_cps**2 * information / 2
    return np.asarray(np.logaddexp.reduce(log_ratios + np.log(STRENGTH_WEIGHTS)[:, None]))


def _estimate_position(step: Step, responses: Floats, cells_m: Floats) -> Floats:
    """Return the mean of `cells_m`, each weighted by its likelihood at its best strength."""
    information = ((responses @ step.information) * responses).sum(axis=1)
    log_ratios = (responses @ step.scores).clip(min=0) ** 2 / (2 * information)
    return np.asarray(softmax(log_ratios) @ cells_m)


def _compute_corroboration(step: Step, response: Floats) -> float:
    """Return the least log likelihood ratio against a step of any size in any one detector."""
    overlaps = step.information @ response
    ratios = overlaps / np.maximum(step.information.diagonal(), 1e-9)
    scores = response @ step.scores - ratios * step.scores
    return float(_mix_strengths(scores, response @ overlaps - ratios * overlaps).min())
