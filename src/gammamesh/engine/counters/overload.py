"""Finds the counters that a known source has driven past their range."""

import numpy as np

from gammamesh.engine.arrays import Counts, Flags, Floats, Indexes
from gammamesh.engine.counters.diagnosis import OVERLOAD_CPS, OVERLOAD_RATIO

LINEAR_FRACTION = 0.7
"""[physics] Of its highest reading, up to which a counter with dead time is within the scatter."""
MISREAD_RATIO, LOST_RATIO = 1.3, 4.0
"""[tuned] The model over an overloaded counter's reading: with a fitted ceiling, and without."""
FIT_ERROR_RATIO = 2.0
"""[physics] A source's scatter leaves a detector within this factor of the model."""
MIN_WRAPPED_COUNT, WRAPPED_PEAK_RATIO = 24, 3.0
"""[physics] The highest of wrapped counts is within this factor of their median."""
MIN_FITTING_COUNT, MIN_FITTING_SHARE = 2, 0.5
"""[physics] Of the counters in range, a source's scatter leaves this many near its model."""
MIN_FOLD_BACK_CPS = 1500.0
"""[physics] The lowest peak of a counter with dead time: that of a paralyzable one of 250 us."""
MIN_LINEAR_S = 8
"""[tuned] Fewer seconds of one counter may not show that it wraps."""
DISPERSION_RATIO, DISPERSION_NATS = 1.6, 7.0
"""[tuned] Wrapped and clipped counts differ from the Poisson dispersion by both limits."""
MAX_MISREAD_COUNT = 1
"""[spec] Of a region's counters, this many exceed those limits by chance in 1 test of 30."""


def find_overloaded(
    model_cps: Floats, excess_cps: Floats, background_cps: Floats, *, has_ceiling: bool = False
) -> Indexes:
    """Return the slots that wrap, clip or fold back. `model_cps` is 0 where there is no reading.

    A counter that reads far below a model which exceeds every reading shows a ceiling. Those near
    that ceiling may read right for now, and wrap at the next fluctuation. If all are overloaded,
    none is returned: their readings are the only evidence of the source.
    """
    ceiling_cps = excess_cps[model_cps > 0].max(initial=0)
    if ceiling_cps < OVERLOAD_CPS / 4:  # the source may have left
        return np.zeros(0, np.int64)
    is_high = model_cps > np.maximum(OVERLOAD_CPS, OVERLOAD_RATIO * background_cps)
    is_lost = is_high & (model_cps > LOST_RATIO * excess_cps)
    is_misread = is_lost | (has_ceiling & (model_cps > MISREAD_RATIO * excess_cps))
    if (is_misread & (model_cps > ceiling_cps)).any():
        rates_cps = np.clip(excess_cps, model_cps, FIT_ERROR_RATIO * model_cps)
        is_lost |= rates_cps > LINEAR_FRACTION * max(ceiling_cps, OVERLOAD_CPS)
    is_everywhere = is_lost[model_cps > 0].all()
    return np.flatnonzero(is_lost & ~is_everywhere)


def may_be_overloaded(counts: Counts, slots: Indexes) -> bool:
    """Return whether `counts` [seconds, slots] under a source allow that `slots` are overloaded.

    A ring of several sources also reads below one source's model, but as Poisson counts. Wrapped
    counts have the variance of a higher rate, and clipped ones none. Only a fold-back has neither.
    """
    ratios, is_pair = _measure_differences(counts[:, slots])
    if counts.max(initial=0) >= MIN_FOLD_BACK_CPS or is_pair.any(axis=1).sum() < MIN_LINEAR_S:
        return True
    return bool(_is_misdispersed(ratios.reshape(-1, 1), is_pair.reshape(-1, 1))[0])


def find_misreading_counters(counts: Counts) -> Flags:
    """Return the slots whose raw `counts` [seconds, slots] are not Poisson, as if they wrapped."""
    return _is_misdispersed(*_measure_differences(counts))


def _measure_differences(counts: Counts) -> tuple[Floats, Flags]:
    """Return each squared successive difference over its Poisson variance, and if it exists."""
    before, after = counts[:-1].astype(float), counts[1:].astype(float)
    is_pair = (before >= 0) & (after >= 0)
    return is_pair * (after - before) ** 2 / np.maximum(after + before, 1), is_pair


def _is_misdispersed(ratios: Floats, is_pair: Flags) -> Flags:
    """Return whether the mean of each column of `ratios` differs from 1 by both limits."""
    pair_counts = is_pair.sum(axis=0)
    dispersions = ratios.sum(axis=0) / pair_counts.clip(1) + 1e-9
    nats = pair_counts * (dispersions - 1 - np.log(dispersions)) / 2
    is_distant = np.maximum(dispersions, 1 / dispersions) > DISPERSION_RATIO
    is_misdispersed: Flags = (nats > DISPERSION_NATS) & is_distant
    return is_misdispersed


def is_wrapped_everywhere(model_cps: Floats, excess_cps: Floats, background_cps: Floats) -> bool:
    """Return whether all counters are lifted without a peak, and `model_cps` explains none.

    A count modulo a counter's range is unrelated to the distance, so it locates nothing. A source
    is located only by the counters for which its model is within their range.
    """
    ceiling_cps = excess_cps.max(initial=0)
    if len(excess_cps) < MIN_WRAPPED_COUNT or ceiling_cps < LINEAR_FRACTION * OVERLOAD_CPS:
        return False
    if np.median(excess_cps) < max(np.median(background_cps), ceiling_cps / WRAPPED_PEAK_RATIO):
        return False
    is_linear = (model_cps > 0) & (model_cps < LINEAR_FRACTION * ceiling_cps)
    ratios = excess_cps[is_linear] / model_cps[is_linear]
    fitting_count = np.count_nonzero((ratios < MISREAD_RATIO) & (ratios > 1 / MISREAD_RATIO))
    return bool(fitting_count < max(MIN_FITTING_COUNT, MIN_FITTING_SHARE * len(ratios)))
