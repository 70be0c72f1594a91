"""The prior probability of the time of one change of a component."""

import math

import numpy as np

from gammamesh.engine.arrays import NEVER_S, Floats, Span
from gammamesh.engine.detection.hypotheses import IMPOSSIBLE
from gammamesh.engine.scene.priors import ABSENT, Kind
from gammamesh.engine.scene.window import Window

NEAR_S, CROWD_EXPONENT, MAX_CROWD_COUNT = 60, 4, 3
"""[tuned] The odds of an arrival grow with this power of the number of changes within NEAR_S."""

_CROWD_OFFSETS_S = np.array([[NEAR_S + 1, 1], [-NEAR_S, 0]])[..., None]
"""The ends, and then the starts, of the seconds near a change and of its own second."""

MIN_RAIN_RISE_S, BRIEF_RAIN_NATS = 100, 12.0
"""[physics] The cost of a shower that stops rising sooner."""


def get_timing_priors(
    window: Window,
    kind: Kind,
    changes: tuple[Span, ...],
    index: int,
    anchors_s: tuple[int, ...] | None,
) -> Floats:
    """Return the log prior of each of `window.axis.timings` as the time of `changes[index]`.

    The result is shared by the window's fits. It is IMPOSSIBLE where the order would change.
    """
    after_s = changes[index - 1][0] if index else None
    before_s = changes[index + 1][0] if index + 1 < len(changes) else NEVER_S
    key = kind, after_s, before_s, anchors_s
    if (priors := window.timing_priors.get(key)) is None:
        priors = window.timing_priors[key] = np.maximum(_compute_priors(window, *key), IMPOSSIBLE)
    return priors


def _compute_priors(
    window: Window,
    kind: Kind,
    after_s: int | None,
    before_s: int,
    anchors_s: tuple[int, ...] | None,
) -> Floats:
    """A change begins between `after_s`, unless it is the first, and `before_s`.

    An arrival has `anchors_s`, the sorted times of the other changes that make it likelier. With n
    of them within NEAR_S and m in its second, its rate is multiplied by
    1 + (exp(relief[0]) - 1) n^CROWD_EXPONENT + exp(relief[1]) m^CROWD_EXPONENT / its seconds.
    """
    prior, (spans_s, log_masses, step_count, *_) = window.priors[kind], window.axis.timings
    starts_s, ends_s = spans_s.T
    priors: Floats = log_masses - np.where(starts_s == ends_s, prior.step_nats, prior.ramp_nats)
    if kind is Kind.RAIN:
        is_brief = ends_s < np.minimum(starts_s + MIN_RAIN_RISE_S, window.axis.end_s)
        priors -= BRIEF_RAIN_NATS * is_brief
    priors[starts_s >= before_s] = ABSENT
    if after_s is not None:
        return np.where(starts_s > after_s, priors - prior.change_nats, ABSENT)
    if anchors_s is None:
        return priors - prior.removal_nats
    if anchors_s:
        max_count = MAX_CROWD_COUNT if kind is Kind.SOURCE else 1
        ends = np.array(anchors_s).searchsorted(starts_s[:step_count] + _CROWD_OFFSETS_S)
        near, same = np.minimum(ends[0] - ends[1], max_count) ** CROWD_EXPONENT
        ratios = math.expm1(prior.relief_nats[0]) * near
        ratios += np.exp(prior.relief_nats[1] - log_masses[:step_count]) * same
        priors[:step_count] += np.log1p(ratios)
    priors -= prior.arrival_nats + prior.wet_nats * (starts_s >= window.rain_start_s)
    return priors
