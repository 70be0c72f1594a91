"""Bayes factors, against no change, of what can step a patch of detectors.

All take the score s and the information Q of `contrast`, in which a step t has the log likelihood
ratio t' s - t' Q t / 2, and average that ratio over a prior on t. Results are in nats.
"""

import math

import numpy as np

from gammamesh.engine.arrays import Floats, Indexes, compile_kernel
from gammamesh.engine.parameters import PARAMETERS

TARGET_SHARE, TARGET_SD = PARAMETERS.target_share, PARAMETERS.target_sd
LOG_SCALE = PARAMETERS.strength_log_scale
FAULT_LOG_DENSITY = PARAMETERS.fault_log_density
FURTHER_FAULT_NATS = PARAMETERS.further_fault_nats
MAX_FAULT_COUNT = PARAMETERS.max_fault_count
CABLE_SHARE = PARAMETERS.cable_share
CABLE_SDS, CABLE_NATS = PARAMETERS.cable_scatter_sds, PARAMETERS.cable_scatter_nats
CABLE_SIZE_COUNT, CABLE_LOG_STEP = 8, 0.25
"""The grid of a burst's log size, from one step above the highest detector's downward."""

LOG_ROOT_TWO_PI = 0.5 * math.log(2 * math.pi)
IMPOSSIBLE = -1e9

NEGLIGIBLE_NATS = 25.0
MIN_REMAINING_SHARE = 1e-3
"""A unit with less of its information left has already been stepped by the set."""

SAME_MAST_NATS, PATH_END_NATS = 0.5, 2.0
"""[tuned] Odds against a further fault on a failed mast, and the loss at which a set stops."""

SUBSET_STEP, SUBSET_SD = 0.85, 0.25
"""[tuned] The part of a remembered deficit that ends at once: mean and deviation."""


@compile_kernel
def sum_logs(values: Floats) -> float:
    """Return log(sum(exp(`values`)))."""
    peak, total = IMPOSSIBLE, 1e-300
    for value in values:
        peak = max(peak, value)
    for value in values:
        if value > peak - NEGLIGIBLE_NATS:
            total += math.exp(value - peak)
    return peak + math.log(total)


def project_templates(templates: Floats, scores: Floats, information: Floats) -> Floats:
    """Return [2, templates]: the score and the information of each template's amplitude."""
    informations = np.vecdot(templates @ information, templates)
    return np.array([templates @ scores, np.maximum(informations, 1e-30)])


def integrate_normal(
    score: Floats, information: Floats, mean: float | Floats, sd: float | Floats
) -> Floats:
    """Return log E[exp(a score - a^2 information / 2)] for an amplitude a ~ N(mean, sd^2)."""
    ratio = 1 + information * sd**2
    exponent = (score * sd) ** 2 + 2 * score * mean - information * mean**2
    result: Floats = exponent / (2 * ratio) - 0.5 * np.log(ratio)
    return result


def compute_log_density(log_ratios: Floats) -> Floats:
    """Return the prior of log(strength / typical strength): a normal plus a Cauchy tail."""
    squares = log_ratios * log_ratios
    core = np.exp(squares * (-0.5 / TARGET_SD**2) - LOG_ROOT_TWO_PI) / TARGET_SD
    tail = LOG_SCALE / np.pi / (LOG_SCALE**2 + squares)
    densities: Floats = np.log(TARGET_SHARE * core + (1 - TARGET_SHARE) * tail)
    return densities


@compile_kernel
def integrate_strength(projections: Floats, typical_cps: float) -> Floats:
    """Average over the strength prior: its core in closed form, its tail by Laplace's method."""
    out = np.empty(projections.shape[1])
    sd = TARGET_SD * typical_cps
    for index in range(len(out)):
        score, information = projections[0, index], projections[1, index]
        ratio = 1 + information * sd * sd
        core = (
            ((score * sd) ** 2 + (2 * score - information * typical_cps) * typical_cps) / 2 / ratio
        )
        sigmas = score / math.sqrt(information)
        peak = 0.5 * max(sigmas, 0.0) ** 2
        total = TARGET_SHARE * math.exp(min(core - peak, 0.0)) / math.sqrt(ratio) + 1e-30
        if sigmas > 1:
            log_ratio = math.log(score / information / typical_cps)
            density = LOG_SCALE / math.pi / (LOG_SCALE**2 + log_ratio**2)
            total += (1 - TARGET_SHARE) * density * math.sqrt(2 * math.pi) / sigmas
        out[index] = peak + math.log(total)
    return out


@compile_kernel
def integrate_faults(scores: Floats, information: Floats, groups: Indexes) -> Floats:
    """Return each unit's Bayes factor as the first of a set of units that step up independently.

    A unit is a detector or a mast. Sets grow greedily from the likeliest unit, and each further
    one costs FURTHER_FAULT_NATS unless one of its `groups` has already failed.
    """
    scores, information = scores.copy(), information.copy()
    count = len(scores)
    firsts, ratios = np.empty(count), np.empty(count)
    costs, floors = np.zeros(count), np.empty(count)
    for unit in range(count):
        floors[unit] = MIN_REMAINING_SHARE * information[unit, unit] + 1e-30
    path, first = 0.0, 0
    for depth in range(MAX_FAULT_COUNT):
        best = 0
        for unit in range(count):
            ratios[unit] = IMPOSSIBLE
            if scores[unit] > 0 and information[unit, unit] > floors[unit]:
                sigmas = scores[unit] / math.sqrt(information[unit, unit])
                ratios[unit] = 0.5 * sigmas * sigmas + LOG_ROOT_TWO_PI + FAULT_LOG_DENSITY
                ratios[unit] += path - math.log(max(sigmas, 1.0)) - costs[unit]
            if ratios[unit] > ratios[best]:
                best = unit
        if depth == 0:
            first = best
            for unit in range(count):
                firsts[unit], costs[unit] = ratios[unit], FURTHER_FAULT_NATS
        else:
            firsts[first] = sum_logs(np.array([firsts[first], sum_logs(ratios)]))
        if ratios[best] < path - PATH_END_NATS:
            break
        path = ratios[best]
        pivot, score, column = information[best, best], scores[best], information[best].copy()
        for unit in range(count):
            scores[unit] -= column[unit] * score / pivot
            for other in range(count):
                information[unit, other] -= column[unit] * column[other] / pivot
            if groups[unit] == groups[best]:
                costs[unit] = SAME_MAST_NATS
    return firsts


@compile_kernel
def integrate_cable(scores: Floats, information: Floats, shape: Floats) -> float:
    """Average over steps a * `shape` * (1 + scatter) of any subset of the detectors.

    Each detector belongs to the subset with probability CABLE_SHARE, independently, and log(a) is
    uniform. Only the diagonal of `information` is used.
    """
    highest_cps, count = 1e-9, len(scores)
    for slot in range(count):
        variance = 1 / (information[slot, slot] + 1e-30)
        if scores[slot] ** 2 * variance > 1:
            highest_cps = max(highest_cps, scores[slot] * variance / shape[slot])
    nats = np.empty((len(CABLE_SDS), CABLE_SIZE_COUNT))
    for row in range(len(CABLE_SDS)):
        for column in range(CABLE_SIZE_COUNT):
            size_cps = highest_cps * math.exp((1 - column) * CABLE_LOG_STEP)
            total = FAULT_LOG_DENSITY + math.log(CABLE_LOG_STEP / CABLE_SHARE) - CABLE_NATS[row]
            for slot in range(count):
                mean, score, precision = (
                    size_cps * shape[slot],
                    scores[slot],
                    information[slot, slot],
                )
                variance = (CABLE_SDS[row] * mean) ** 2
                ratio = 1 + precision * variance
                member = (score * score * variance + (2 * score - precision * mean) * mean) / ratio
                member = (member - math.log(ratio)) / 2 + math.log(CABLE_SHARE)
                total += np.logaddexp(member, math.log1p(-CABLE_SHARE))
            nats[row, column] = total
    return sum_logs(nats.ravel())


@compile_kernel
def add_scatter(
    scores: Floats, information: Floats, variances: Floats
) -> tuple[float, Floats, Floats]:
    """Marginalize independent steps of `variances`. Return their Bayes factor, then s and Q.

    Each is a rank-one update. A variance may be negative, down to that of the slot's step.
    """
    scores, information = scores.copy(), information.copy()
    ratio, column = 0.0, np.empty(len(scores))
    for slot in range(len(scores)):
        if variances[slot] == 0:
            continue
        score, pivot = scores[slot], 1 + variances[slot] * information[slot, slot]
        gain = variances[slot] / pivot
        ratio += (gain * score * score - math.log(abs(pivot))) / 2
        for row in range(len(scores)):
            column[row] = information[slot, row]
            scores[row] -= gain * score * column[row]
        for row in range(len(scores)):
            factor = gain * column[row]
            for other in range(len(scores)):
                information[row, other] -= factor * column[other]
        scores[slot] = score / pivot  # the differences above cancel under a large variance
        for row in range(len(scores)):
            information[slot, row] = information[row, slot] = column[row] / pivot
    return ratio, scores, information


def integrate_scatter(scores: Floats, information: Floats, sds: Floats) -> float:
    """Average over independent steps of all detectors, with a standard deviation in `sds`."""
    values, vectors = np.linalg.eigh(information)
    terms = integrate_normal(scores @ vectors, np.maximum(values, 0), 0.0, sds[:, None])
    return sum_logs(terms.sum(axis=1)) - math.log(len(sds))


def integrate_subsets(scores: Floats, information: Floats, steps: Floats, share: float) -> float:
    """Average over the non-empty sets of detectors that each make about their entry in `steps`."""
    terms = integrate_normal(scores, information.diagonal(), SUBSET_STEP * steps, SUBSET_SD * steps)
    total = np.logaddexp(0, terms[steps > 0] + math.log(share)).sum()
    return float(total + np.log(1e-300 - np.expm1(-total)))
