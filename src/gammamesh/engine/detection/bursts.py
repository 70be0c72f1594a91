"""Bursts of counts on one cable, as a rival of a source."""

import numpy as np

from gammamesh.engine.background import smoother
from gammamesh.engine.background.history import Fit
from gammamesh.engine.detection.classifier import Candidate, Hypothesis
from gammamesh.engine.parameters import PARAMETERS

BURST_S = 5
"""[physics] The longest that one burst lasts."""


def compute_burst_nats(candidate: Candidate, fit: Fit) -> float:
    """Return the statistic of bursts on one cable, on the scale of `candidate.nats`.

    Bursts have the pattern of faulty detectors, or at best that of the source, in any subset of
    the bins. That subset's log likelihood ratio against a step is added.
    """
    first, template = max(candidate.bin_index - 1, 0), candidate.template
    before, (totals, exposures) = fit.states[first], fit.sums[:, first:]
    field = before[smoother.FIELD]
    rates_cps = smoother.predict_rates(before, fit.weathers[first], field, fit.repeat_sd)[0]
    rises = np.median(fit.states[first + 1 :, smoother.FIELD] - field, axis=1, keepdims=True)
    # Accepted changes since then are no bursts.
    known_cps = fit.states[first + 1 :, smoother.EXCESS] - before[smoother.EXCESS]
    variances = fit.dispersion * (rates_cps + np.maximum(known_cps, 0) + template / 2)
    weights = template / (variances + exposures * fit.inputs[first:, smoother.TRANSIENT_VARIANCE])
    expected_cps = rates_cps + known_cps + rises * before[smoother.RESPONSE]
    scores = ((totals - exposures * expected_cps) * weights).sum(axis=1)
    informations = (exposures * weights) @ template + 1e-9
    by_rate, by_age = np.argsort(-scores / informations), np.arange(len(scores))[::-1]
    subset_nats, step_nats = (
        np.maximum(scores[order].cumsum(), 0) ** 2 / (2 * informations[order].cumsum())
        for order in (by_rate, by_age)
    )
    durations_s = np.minimum(np.diff(fit.edges_s[first:]), BURST_S)[by_rate].cumsum()
    subset_nats -= PARAMETERS.burst_nats_per_s * durations_s
    pattern_nats = min(candidate.get_burst_pattern_nats(), candidate.nats[Hypothesis.SOURCE])
    return pattern_nats + PARAMETERS.burst_rate_nats + float(subset_nats.max() - step_nats.max())
