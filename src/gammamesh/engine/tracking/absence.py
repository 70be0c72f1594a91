"""The likelihood of a standing source's end at every bin edge, from the counts since.

A contrast reduces each detector to one step. In rain that discards most of the evidence, because
the excess, the response and the step are correlated, and only the whole time course separates
them. So the background filter is run again for the nearest detectors, once for each edge, with the
source's excess removed there. The ratio of its innovations' densities is the exact Bayes factor in
that model (Willsky and Jones, IEEE Trans. Automatic Control 21, 1976).

The field is taken from the fit. Two errors of the responses are marginalized under every
hypothesis: a factor that the detectors share, and a wide error of any one of them.
"""

import math
from typing import NamedTuple

import numpy as np

from gammamesh.engine.arrays import Floats, Indexes, Span, compile_kernel
from gammamesh.engine.background import smoother
from gammamesh.engine.background.changes import Change, split_excess
from gammamesh.engine.background.history import Fit
from gammamesh.engine.background.smoother import (
    _GAIN,
    _INNOVATION,
    _LOADING,
    _PRECISION,
    DEPARTURE,
    EXCESS,
    FIELD,
    INPUT_COUNT,
    JUMP_VARIANCE,
    KEPT,
    LEVEL,
    P_LL,
    REFERENCE,
    RESPONSE,
    SHIFT,
    TRANSIENT_VARIANCE,
    _absorb_bin,
    _apply_inputs,
    renew_departures,
)
from gammamesh.engine.detection.hypotheses import IMPOSSIBLE, integrate_normal, sum_logs
from gammamesh.engine.parameters import PARAMETERS

CHANGE_ODDS = 7.6
"""[spec] Accepts a change of a source: one in two thousand is wrong in each doubling of its age."""

MIN_AGE_S = 30
"""[spec] A source of age T changes at the rate 1 / T, and a younger one as if it were this old."""

MIN_ENDING_AGE_S = 60
"""[physics] A younger drop may be a vehicle, or a source that drives off."""

STALLED_AGES_S, STALLED_ODDS = (MIN_ENDING_AGE_S, 600), (CHANGE_ODDS, 2.5)
"""[tuned] The odds that end a source, by the age of its end: the sequential test is truncated.
The region stays undecided there until a source is excluded."""

CONFOUNDED_AGES_S = MIN_ENDING_AGE_S, 180
"""[tuned] The same for an end in rising rain, whose evidence grows again only as that decays."""

CONFOUNDED_STAYS_S, CONFOUNDED_ODDS = (450, 1000), (1.0, CHANGE_ODDS)
"""[tuned] The odds to which that threshold falls, by how long the source had stood. A new alarm
needs more than even odds, because the test is repeated in each page. An established one needs the
full odds."""

EXCLUSION_NATS = 12.0
"""[tuned] Excludes an end for good, before the bins that show it are merged."""

CONFOUNDING_S, CONFOUNDING_RISE = 150, 2 * PARAMETERS.dry_field
"""[tuned] The rain is rising if the field gains this much within this time of an end."""

SPAN_NATS = 3.5
"""[tuned] The span of an end holds the times whose odds are within this of the highest."""

SLOT_COUNT = 12
"""[tuned] The detectors with the highest excess. Twice as many give the same odds."""

FIELD_ERROR_SDS, FIELD_ERROR_SHARES = np.array([0.08, 0.4]), np.array([0.9, 0.1])
"""[tuned] The relative error of the fitted field that the detectors around a source share. It is
the larger one at the side of a shower."""

SHELTERED_SHARE, SHELTERED_SD = 0.1, 0.8
"""[physics] Of the detectors, those that a shower misses or floods, and their relative error."""

RESOLUTION_S, MAX_ENDS_PER_BIN = 32, 4
"""[tuned] A wider bin is tested for an end in each of its equal parts."""

_FIELD_ERRORS = np.linspace(-0.9, 0.6, 11)
_FIELD_LOG_PRIORS = np.log(
    np.exp(-((_FIELD_ERRORS[:, None] / FIELD_ERROR_SDS) ** 2) / 2)
    @ (FIELD_ERROR_SHARES / FIELD_ERROR_SDS)
)
_LOG_LIKELIHOOD, _SCORE, _INFORMATION, _ABSORBED, _SUM_COUNT = 0, 1, 2, 3, 7


class Absence(NamedTuple):
    """The log `odds` that a source has left, in `span`. From a `margin` of 0 on, that ends it.

    Every end before `present_s` is excluded.
    """

    odds: float = IMPOSSIBLE
    margin: float = IMPOSSIBLE
    span: Span = (0, 0)
    present_s: int = 0


class Endings(NamedTuple):
    """The Bayes factor `nats` of an end in `widths_s` around `times_s`, in the bins `indexes`."""

    indexes: Indexes
    times_s: Floats
    widths_s: Floats
    nats: Floats


@compile_kernel
def _filter_bin(
    state: Floats,
    sums: Floats,
    scratch: Floats,
    counts: Floats,
    inputs: Floats,
    rises: Floats,
    drift_variance: float,
    width_s: float,
    remaining: float,
    dispersion: float,
) -> None:
    """Advance `state` by one bin, as `smoother.run_filter` does, and add that bin to `sums`.

    `sums` has the log likelihood, the score and information of a response error, and the part of
    that error which each state has absorbed.
    """
    _apply_inputs(state, inputs, drift_variance, width_s)
    renew_departures(state, remaining)
    _absorb_bin(state, scratch, counts[0], counts[1], inputs[TRANSIENT_VARIANCE], dispersion)
    absorbed = sums[_ABSORBED:]
    for slot in range(state.shape[1]):
        state[P_LL, slot] += drift_variance * state[REFERENCE, slot] ** 2
        absorbed[DEPARTURE, slot] *= remaining
        absorbed[EXCESS, slot] *= inputs[KEPT, slot]
        precision, innovation = scratch[_PRECISION, slot], scratch[_INNOVATION, slot]
        if precision > 0:
            error = rises[slot] - absorbed[LEVEL, slot] - absorbed[EXCESS, slot]
            error -= state[FIELD, slot] * absorbed[RESPONSE, slot]
            error -= scratch[_LOADING, slot] * absorbed[DEPARTURE, slot]
            sums[_LOG_LIKELIHOOD, slot] += (math.log(precision) - innovation**2 / precision) / 2
            sums[_SCORE, slot] += error * innovation
            sums[_INFORMATION, slot] += error * error * precision
            for row in range(EXCESS + 1):
                absorbed[row, slot] += scratch[_GAIN + row, slot] * error


@compile_kernel
def _filter_endings(
    states: Floats,
    scratches: Floats,
    counts: Floats,
    inputs: Floats,
    rises: Floats,
    widths_s: Floats,
    remaining: Floats,
    indexes: Indexes,
    endings: Floats,
    drift_variance_per_s: float,
    dispersion: float,
) -> Floats:
    """Return `sums` [branches, rows, slots] of filters that branch from the first.

    Branch b starts in bin `indexes[b]`, which is ascending. It takes the inputs `endings[b, 0]`
    before that bin, and `endings[b, 1]` after it. The first has the index -1 and takes neither.
    """
    out = np.zeros((len(indexes), _SUM_COUNT, states.shape[2]))
    branches = np.empty((len(out), *states.shape[1:]))
    branches[0] = states[0]
    for index in range(len(widths_s)):
        for branch in range(np.searchsorted(indexes, index + 1) - 1, -1, -1):
            state, sums, stage = branches[branch], out[branch], index - indexes[branch]
            if stage == 0:
                state[:], sums[:] = branches[0], out[0]
            if stage < 2 and branch > 0:
                _apply_inputs(state, endings[branch, stage], 0.0, 0.0)
                sums[_ABSORBED + EXCESS] *= endings[branch, stage, KEPT]
            for slot in range(states.shape[2]):
                state[FIELD, slot] = states[index + 1, FIELD, slot]
            _filter_bin(
                state,
                sums,
                scratches[index],
                counts[index],
                inputs[index],
                rises[index],
                drift_variance_per_s * widths_s[index] / 2,
                widths_s[index],
                remaining[index],
                dispersion,
            )
    return out


def _select_slots(change: Change, fit: Fit) -> Indexes:
    return np.argsort(-change.excess * fit.sums[1].any(axis=0))[:SLOT_COUNT]


def _compute_excess_variances(change: Change, changes: list[Change], fit: Fit) -> Floats:
    """Return the variance of the excess of `change`, as measured before a later change began."""
    starts_s = [other.start[0] for other in changes if other.start[0] > change.start[1]]
    index = fit.find_bin(min(starts_s, default=fit.end_s))
    if fit.edges_s[index] <= change.start[1]:
        return change.variance
    variances: Floats = np.minimum(change.variance, fit.states[index, smoother.P_EE])
    return variances


def _build_endings(
    change: Change, changes: list[Change], fit: Fit, slots: Indexes, stays: Floats
) -> Floats:
    """Return the inputs [ends, 2, INPUT_COUNT, slots] that end `change` after `stays` of a bin."""
    standing = [other for other in changes if other.end is None]
    shares, parts = np.array(split_excess(change, standing, 0 * change.excess))[:, slots]
    endings = np.zeros((len(stays), 2, INPUT_COUNT, len(slots)))
    before, after = endings.transpose(1, 2, 0, 3)
    before[KEPT], before[SHIFT] = 1 - np.outer(1 - stays, shares), np.outer(stays - 1, parts)
    after[KEPT] = (1 - shares) / before[KEPT]
    after[SHIFT] = -parts - after[KEPT] * before[SHIFT]
    after[JUMP_VARIANCE] = _compute_excess_variances(change, changes, fit)[slots] * (1 - shares)
    return endings


def compute_endings(change: Change, changes: list[Change], fit: Fit, span: Span) -> Endings:
    """Test the ends of the standing `change` in the bins of `span`."""
    widths_s = np.diff(fit.edges_s)
    is_tested = (fit.edges_s[:-1] >= change.start[1]) & (fit.edges_s[1:] <= span[1])
    is_tested &= fit.edges_s[1:] > span[0]
    end_counts = np.ceil(widths_s / RESOLUTION_S).clip(max=MAX_ENDS_PER_BIN).astype(int) * is_tested
    indexes = np.arange(len(widths_s)).repeat(end_counts)
    stays = (np.arange(len(indexes)) - indexes.searchsorted(indexes) + 1 / 2) / end_counts[indexes]
    slots = _select_slots(change, fit)
    states = fit.states.take(slots, axis=2)
    # Each shower has its own errors, which earlier ones share as far as the departures last.
    rises = states[:, FIELD] - fit.weathers[:, smoother.DRY_FIELD, None]
    rises *= np.append(fit.remaining[::-1].cumprod()[::-1], 1)[:, None]
    sums = _filter_endings(
        states,
        fit.scratches.take(slots, axis=2),
        fit.sums.swapaxes(0, 1).take(slots, axis=2),
        fit.inputs.take(slots, axis=2),
        rises[1:] - rises[0],
        widths_s.clip(max=smoother.MAX_DRIFT_S).astype(float),
        fit.remaining,
        np.append(-1, indexes),
        _build_endings(change, changes, fit, slots, np.append(1, stays)),
        float(fit.variances[0]),
        fit.dispersion,
    )
    responses, scores, informations = states[0, RESPONSE], sums[:, _SCORE], sums[:, _INFORMATION]
    errors = _FIELD_ERRORS[:, None, None] * responses
    wide_sds = SHELTERED_SD * states[0, REFERENCE]
    nats = np.logaddexp(
        integrate_normal(scores, informations, errors, 0.0) + math.log(1 - SHELTERED_SHARE),
        integrate_normal(scores, informations, errors, wide_sds) + math.log(SHELTERED_SHARE),
    )
    nats = (nats + sums[:, _LOG_LIKELIHOOD]).sum(axis=2) + _FIELD_LOG_PRIORS[:, None]
    totals = np.logaddexp.reduce(nats)
    times_s = fit.edges_s[indexes] + stays * widths_s[indexes]
    return Endings(
        indexes, times_s, widths_s[indexes] / end_counts[indexes], totals[1:] - totals[0]
    )


def compute_absence(change: Change, changes: list[Change], fit: Fit, span: Span) -> Absence:
    """Test whether the source of the standing `change` left within `span`.

    The margin is the log of the sum of each end's odds over its threshold. Only readings lower a
    threshold, so an alarm does not lapse because the source may have left in a gap.
    """
    indexes, times_s, widths_s, nats = compute_endings(change, changes, fit, span)
    if len(indexes) == 0:
        return Absence()
    odds = nats + np.log(widths_s / np.maximum(times_s - change.start[0], MIN_AGE_S))
    is_read = fit.sums[1][:, _select_slots(change, fit)].any(axis=1)
    rises = np.diff(fit.states[:, FIELD, change.excess.argmax()]) * np.append(True, is_read[:-1])
    before, after = np.interp(
        times_s + np.array([[-CONFOUNDING_S], [CONFOUNDING_S]]), fit.edges_s[1:], rises.cumsum()
    )
    ages_s = (fit.end_s - times_s) * is_read[indexes]
    floors = np.interp(times_s - change.start[0], CONFOUNDED_STAYS_S, CONFOUNDED_ODDS)
    thresholds = np.where(
        after - before > CONFOUNDING_RISE,
        floors + (CHANGE_ODDS - floors) * np.interp(ages_s, CONFOUNDED_AGES_S, (1, 0)),
        np.interp(ages_s, STALLED_AGES_S, STALLED_ODDS),
    )
    likely = indexes[odds >= odds.max() - SPAN_NATS]
    span = int(fit.edges_s[likely[0]]), int(fit.edges_s[likely[-1] + 1])
    present_s = int(fit.edges_s[indexes[nats > -EXCLUSION_NATS].min(initial=indexes[-1] + 1)])
    return Absence(sum_logs(odds), sum_logs(odds - thresholds), span, present_s)
