"""Did a rise come at once, as a source's does, or gradually, as rain's and drift's do?

A time course c, the fraction of a spatial template in each bin, is a sum of steps a = diff(c). With
the scores s of those steps and their information matrix I, its amplitude has the z value
a's / sqrt(a' I a). Under a log-uniform prior its Bayes factor is proportional to exp(z^2 / 2) / z
(Laplace's method). Each family of courses is summed over its start, with one unit of weight a
second, as the classifier sums a step.
"""

import math
from typing import NamedTuple

import numpy as np

from gammamesh.engine.arrays import NEVER_S, Floats, Indexes, compile_kernel
from gammamesh.engine.background import smoother
from gammamesh.engine.background.field import MAX_RISE
from gammamesh.engine.background.history import Fit
from gammamesh.engine.detection.hypotheses import IMPOSSIBLE, sum_logs
from gammamesh.engine.parameters import PARAMETERS

SLOT_COUNT = 12
"""The highest entries of a template. They hold nearly all of a source's information."""

COURSE_ERROR_SD = 0.07
"""[tuned] Of a real course about the nearest of these. It outgrows the noise at z = 1 / this."""

DIP_DURATIONS_S = 4.0, 86_400.0
"""[physics] How long a vehicle or a stack shades a detector. Its logarithm is uniform."""

_NO_DECAY_S = 1e12

# A course is a row of its rise time, its lifetime after that, and its greatest size relative to
# the level. Rain may go on after the rise, or stop.
_STEP_COURSES = np.array([(1.0, _NO_DECAY_S, 1e30)])
_RAIN_COURSES = np.array(
    [
        (rise_s, lifetime_s, min(PARAMETERS.max_rise_per_s * rise_s, MAX_RISE))
        for rise_s in PARAMETERS.rain_rises_s
        for lifetime_s in (PARAMETERS.progeny_lifetime_s, _NO_DECAY_S)
    ]
)
_DRIFT_COURSES = np.array(
    [(rise_s, _NO_DECAY_S, PARAMETERS.max_drift_ratio) for rise_s in PARAMETERS.drift_rises_s]
)


class CourseOdds(NamedTuple):
    """The log Bayes factors, against a step, of rain's rise and decay and of a detector's drift.

    `dip_nats` is that of the end of a drop that the fit has taken for a lower level or response.
    """

    rain_nats: float = 0.0
    drift_nats: float = 0.0
    dip_nats: float = IMPOSSIBLE


@compile_kernel
def _integrate_courses(
    edges_s: Floats, scores: Floats, information: Floats, courses: Floats
) -> float:
    """Average over `courses`, and sum over their starts at each edge and bin center."""
    count = len(scores)
    nats, steps = np.empty(2 * count * len(courses)), np.empty(count)
    for number in range(len(nats)):
        start, row = divmod(number, len(courses))
        first, (rise_s, lifetime_s, max_size) = start // 2, courses[row]
        half_s = (edges_s[first + 1] - edges_s[first]) / 2
        start_s = edges_s[first] + half_s * (start % 2)
        level = area_s = score = 0.0
        precision = 1e-30
        for index in range(first, count):
            age_s, width_s = edges_s[index + 1] - start_s, edges_s[index + 1] - edges_s[index]
            rising_s, decaying_s = min(age_s, rise_s), max(age_s - rise_s, 0.0)
            total_s = rising_s**2 / (2 * rise_s) - lifetime_s * math.expm1(-decaying_s / lifetime_s)
            steps[index] = step = (total_s - area_s) / width_s - level
            level, area_s = level + step, total_s
            cross = 0.0
            for other in range(first, index):
                cross += information[index, other] * steps[other]
            score += step * scores[index]
            precision += step * (2 * cross + step * information[index, index])
        root = math.sqrt(max(precision, 1e-30))
        sigmas = max(score / root, 1.0)
        excess_sigmas = max(sigmas - max_size * root, 0.0)
        nats[number] = (sigmas**2 - excess_sigmas**2) / 2 + math.log(half_s / sigmas / len(courses))
    return sum_logs(nats)


def measure_steps(fit: Fit, slots: Indexes, template: Floats) -> tuple[Floats, Floats]:
    """Return s [bins] and I [bins, bins] of a step of `template` at `slots`, from each bin on."""
    whitened = smoother.whiten_steps(
        fit.states, fit.scratches, fit.remaining, fit.inputs, slots, template
    )
    return fit.outputs[:, smoother.SCORE, slots] @ template[slots], whitened @ whitened.T


def _compare_dips(
    edges_s: Floats, scores: Floats, information: Floats, rates: Floats, index: int, first_s: int
) -> float:
    """Return the odds that the step at edge `index` only ends a drop at an edge from `first_s` on.

    A shadow hides a fraction of the background, so the drop follows the relative `rates` [bins].
    A source may also arrive as a drop ends, so a step beyond that drop still counts for it.
    """
    if index == 0:
        return IMPOSSIBLE
    score, precision = scores[index], information[index, index] + 1e-30
    depths = np.triu(np.tile(rates[:index] / rates[index], (index, 1)))
    drops = np.diff(depths, prepend=0, append=1)  # [start, edge], less the step at `index`
    weighted = drops @ information[: index + 1, : index + 1]
    crosses = weighted[:, index]
    dip_scores = score - drops @ scores[: index + 1]
    dip_precisions = np.maximum(precision - 2 * crosses + (weighted * drops).sum(axis=1), 1e-30)
    dip_nats = np.maximum(dip_scores, 0) ** 2 / (2 * dip_precisions)
    slopes = (precision - crosses) / dip_precisions
    rest_precisions = np.maximum(precision - slopes**2 * dip_precisions, 1e-9 * precision)
    rest_nats = np.maximum(score - slopes * dip_scores, 0) ** 2 / (2 * rest_precisions)
    durations_s = np.clip(edges_s[index] - edges_s[: index + 1], *DIP_DURATIONS_S)
    shares = -np.diff(np.log(durations_s)) / math.log(DIP_DURATIONS_S[1] / DIP_DURATIONS_S[0])
    dip_nats += np.log(shares + 1e-300) + IMPOSSIBLE * (edges_s[:index] < first_s)
    both_nats = sum_logs(dip_nats + rest_nats) - PARAMETERS.further_source_nats
    return sum_logs(dip_nats) - float(np.logaddexp(score**2 / (2 * precision), both_nats))


def measure_fall(fit: Fit, template: Floats, index: int) -> float:
    """Return the nats of a later fall of `template` [slots], given its step at edge `index`."""
    scores, information = measure_steps(fit, np.argsort(-template)[:SLOT_COUNT], template)
    slopes = information[index] / (information[index, index] + 1e-30)
    falls = np.maximum(slopes * scores[index] - scores, 0)[index + 1 :]
    precisions = (information.diagonal() - slopes * information[index])[index + 1 :]
    nats = falls**2 / (2 * np.maximum(precisions, 1e-6 * information[index, index] + 1e-30))
    return sum_logs(nats) - math.log(max(len(nats), 1))


def compare_time_courses(
    fit: Fit, template: Floats, index: int, first_dip_s: int = -NEVER_S
) -> CourseOdds:
    """Return the odds of other courses of `template` [slots] than a step at edge `index` of `fit`.

    A source, too, may approach gradually, which bounds those of rain and drift.
    """
    slots = np.argsort(-template)[:SLOT_COUNT]
    template = (
        template * fit.states[-1, smoother.REFERENCE, slots].mean() / (template.max() + 1e-30)
    )
    arguments = fit.edges_s.astype(float), *measure_steps(fit, slots, template)
    step_nats = _integrate_courses(*arguments, _STEP_COURSES)
    shortfalls = step_nats - np.array(
        [_integrate_courses(*arguments, courses) for courses in (_RAIN_COURSES, _DRIFT_COURSES)]
    )
    shortfalls /= 1 + 2 * max(step_nats, 0) * COURSE_ERROR_SD**2
    rain_nats, drift_nats = (-np.logaddexp(shortfalls, -PARAMETERS.gradual_arrival_nats)).tolist()
    rates = np.maximum(1 + fit.states[1:, smoother.FIELD, slots[0]], smoother.MIN_NOISE_RATIO)
    return CourseOdds(rain_nats, drift_nats, _compare_dips(*arguments, rates, index, first_dip_s))
