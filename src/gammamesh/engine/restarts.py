"""Counters that read high after a restart and then settle, as a rival of a source.

Adjacent counters that share a supply restart together. Each then has an excess of its own size
that decays, whereas a source's excess stays, and also lifts the counters that did not restart.
"""

import math

import numpy as np

from gammamesh.engine import smoother
from gammamesh.engine.arrays import Floats
from gammamesh.engine.classifier import PATCH_SIZE, Candidate
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.history import Fit
from gammamesh.engine.hypotheses import IMPOSSIBLE, add_scatter, integrate_faults, sum_logs
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.time_courses import measure_steps

MIN_OUTAGE_S = PARAMETERS.shadow_s
"""[physics] Fewer missing seconds may be a vehicle's shadow, or readings that were withheld."""

SETTLING_TIMES_S = np.array([8.0, 20.0, 50.0, 120.0])
"""[physics] Time constants of a counter's excess after a restart. Each is equally likely."""

MAX_EXCESS_RATIO = 10.0
"""[physics] The highest such excess, relative to the counter's level."""

MIN_MEMBER_SIGMAS = 1.5
"""[tuned] A restarted counter whose step has a lower z has no excess."""

RESTART_NATS = 7.0
"""[tuned] Odds of such an excess against a faulty detector's step within the same outage."""


def compute_restart_nats(geometry: Geometry, candidate: Candidate, fit: Fit) -> float:
    """Return the statistic of settling counters, on the scale of `candidate.nats`.

    The share of the restarted counters that have an excess is uniform. After a gap of the whole
    patch, an excess of only a few adjacent ones thus has long odds.
    """
    slots, contrast = geometry.nearest_slots[candidate.slot, :PATCH_SIZE], candidate.contrast
    restart_bins = np.array([_find_restart_bin(fit, slot) for slot in slots.tolist()])
    earliest_s = candidate.onset[0] - SETTLING_TIMES_S[-1]
    is_restarted = (restart_bins >= 0) & (fit.edges_s[restart_bins] >= earliest_s)
    steps, levels_cps = contrast.steps[slots], fit.states[-1, smoother.REFERENCE, slots]
    is_member = is_restarted & (steps * np.sqrt(contrast.weights[slots]) > MIN_MEMBER_SIGMAS)
    is_member &= steps < MAX_EXCESS_RATIO * levels_cps
    if not is_member.any():
        return IMPOSSIBLE
    gains = sum(
        _compare_decays(candidate, fit, slot, first)
        for slot, first in zip(slots[is_member], restart_bins[is_member], strict=True)
    )
    patterns, faults = [], []
    for marginal in contrast.marginalize_each(candidate.template):
        scores, information = marginal.select(slots)
        ratio = add_scatter(scores, information, is_member * steps**2)[0]
        ratios = integrate_faults(scores, information, geometry.groups[slots])
        patterns.append(marginal.log_weight + ratio)
        faults.append(marginal.log_weight + sum_logs(ratios))
    count, member_count = int(is_restarted.sum()), int(is_member.sum())
    nats = RESTART_NATS - math.log((count + 1) * math.comb(count, member_count))
    nats += sum_logs(np.array(patterns)) - sum_logs(np.array(faults))
    nats += sum_logs(np.array(gains)) - math.log(len(SETTLING_TIMES_S))
    return candidate.get_stepped_fault_nats() + nats


def _find_restart_bin(fit: Fit, slot: int) -> int:
    """Return the first bin with readings after the last outage of `slot`, or -1."""
    restart_bin, missing_s = -1, 0.0
    widths_s, exposures_s = np.diff(fit.edges_s).tolist(), fit.sums[1, :, slot].tolist()
    for index, (width_s, exposure_s) in enumerate(zip(widths_s, exposures_s, strict=True)):
        missing_s += width_s - exposure_s
        if exposure_s > 0:
            restart_bin = index if missing_s > MIN_OUTAGE_S else restart_bin
            missing_s = width_s - exposure_s if missing_s <= MIN_OUTAGE_S else 0.0
    return restart_bin


def _compare_decays(candidate: Candidate, fit: Fit, slot: int, first: int) -> Floats:
    """Return the nats [settling times] of a decay from bin `first`, against the step of `slot`."""
    scores, information = measure_steps(fit, np.array([slot]), np.ones(fit.sums.shape[2]))
    ages_s = fit.edges_s[first + 1 :] - fit.edges_s[first + 1] + fit.sums[1, first, slot]
    ages_s = np.append(0.0, ages_s)
    areas_s = -SETTLING_TIMES_S[:, None] * np.exp(-ages_s / SETTLING_TIMES_S[:, None])
    courses = np.diff(np.diff(areas_s) / np.diff(ages_s), prepend=0)
    precisions = ((courses @ information[first:, first:]) * courses).sum(axis=1)
    decay_squares = np.maximum(courses @ scores[first:], 0) ** 2 / (precisions + 1e-30)
    index = candidate.bin_index
    precision = information[index, index] + 1e-30
    # The contrast's variance includes that of the step's own counts.
    share = min(candidate.contrast.weights[slot] / precision, 1.0)
    gains: Floats = share * (decay_squares - scores[index] ** 2 / precision) / 2
    return gains
