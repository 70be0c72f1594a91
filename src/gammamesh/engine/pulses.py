"""Compares the seconds in which a source may be on with the other seconds.

Each pulse of a source beside one detector can pass for a burst. But that detector times the
pulses, and their sum shows the source at its neighbors. Between the detectors no pulse may stand
out, so a two-state hidden Markov model sums them in each cell, and times them.
"""

import math
from collections.abc import Iterator

import numpy as np
from scipy.ndimage import binary_dilation, uniform_filter1d
from scipy.special import logit

from gammamesh.engine.arrays import Counts, Flags, Floats, Point, Slots, compile_kernel
from gammamesh.engine.bursts import BURST_S
from gammamesh.engine.classifier import PEAK_REACH
from gammamesh.engine.geometry import Geometry, build_grid
from gammamesh.engine.long_term_baseline import MIN_READING_COUNT, OUTLIER_SIGMAS, Residual
from gammamesh.engine.source_meter import MIN_NOISE_CPS, UNKNOWN_VARIANCE

ON_S, OFF_S, PULSE_SIGMAS = 10.0, 50.0, 1.3
"""[tuned] The model's mean durations, and the z of each second of a pulse."""
BLOCK_S, MAX_BLOCK_SHARE = 128, 0.4
"""[spec] One block gives at most this share of the evidence, so no single event gives it all."""
CELL_SPACINGS, TAP_COUNT = 0.5, 12
"""[tuned] The distance between the tested positions, and the detectors that each one uses."""


def time_bursts(residual: Residual, counts: Counts, slot: int, dispersion: float) -> Flags:
    """Return [2, seconds]: when `slot` is high in `counts` [seconds, slots], and when it is not."""
    rate_cps = residual.backgrounds_cps[slot]
    excess_cps = np.where(counts[:, slot] < 0, 0.0, counts[:, slot] - rate_cps)
    means_cps = uniform_filter1d(excess_cps, BURST_S)
    is_high = means_cps > OUTLIER_SIGMAS * np.sqrt(dispersion * rate_cps / BURST_S)
    return np.array([is_high & (excess_cps > means_cps / 2), ~binary_dilation(is_high)])


class PulseSearch:
    def __init__(self, geometry: Geometry, min_nats: float) -> None:
        self._geometry, self._min_nats = geometry, min_nats
        self._points = build_grid(*geometry.build_axes(CELL_SPACINGS * geometry.spacing_m))
        self._slots, self._responses = geometry.compute_nearest_responses(self._points, TAP_COUNT)

    def find_pulses(self, counts: Counts) -> Iterator[tuple[Point, Flags]]:
        """Yield each point whose pulses in `counts` have `min_nats`, timed as by `time_bursts`."""
        sigmas, sds_cps = _standardize_counts(counts)
        taps = self._responses / sds_cps[self._slots]
        taps /= np.linalg.norm(taps, axis=1, keepdims=True) + 1e-30
        block_nats = _score_blocks(sigmas, self._slots, taps)
        nats = block_nats.sum(axis=1)
        capped_nats = block_nats.clip(max=MAX_BLOCK_SHARE * self._min_nats).sum(axis=1)
        is_found = capped_nats >= self._min_nats
        while is_found.any():
            cell = int(np.where(is_found, nats, -np.inf).argmax())
            x_m, y_m = self._points[cell].tolist()
            distances_m = np.hypot(*(self._points - (x_m, y_m)).T)
            is_found &= distances_m > PEAK_REACH * self._geometry.spacing_m
            is_on = _decode_pulses(taps[cell] @ sigmas[self._slots[cell]])
            yield (x_m, y_m), np.array([is_on, ~binary_dilation(is_on)])


def compare_pulses(
    residual: Residual, counts: Counts, phases: Flags, dispersion: float
) -> Residual | None:
    """Return the steps of `counts` [seconds, slots] between the `phases` on and off, if read."""
    masks = phases.astype(float)
    totals, exposures_s = masks @ counts.clip(0), masks @ (counts >= 0)
    is_read = (exposures_s >= [[BURST_S], [MIN_READING_COUNT]]).all(axis=0)
    is_read &= residual.reading_counts > 0
    if not is_read.any():
        return None
    on_cps, off_cps = rates_cps = totals / exposures_s.clip(1)
    variances = dispersion * ((rates_cps + MIN_NOISE_CPS) / exposures_s.clip(1)).sum(axis=0)
    return residual._replace(
        steps=(on_cps - off_cps) * is_read,
        variances=np.where(is_read, variances, UNKNOWN_VARIANCE),
        reading_counts=exposures_s[0] * is_read,
    )


def _standardize_counts(counts: Counts) -> tuple[Floats, Floats]:
    """Return the z [slots, seconds] against a moving mean, and each slot's standard deviation."""
    values, is_read = counts.T.clip(0).astype(float), (counts.T >= 0).astype(float)
    shares = uniform_filter1d(is_read, BLOCK_S).clip(1 / BLOCK_S)
    errors = (values - uniform_filter1d(values, BLOCK_S) / shares) * is_read
    squares = np.maximum((errors**2).sum(axis=1), values.sum(axis=1))
    sds_cps = np.where(squares > 0, np.sqrt(squares / is_read.sum(axis=1).clip(1)), np.inf)
    sigmas = errors / sds_cps[:, None]
    sigmas -= is_read * sigmas.sum(axis=0) / is_read.sum(axis=0).clip(1)
    return np.ascontiguousarray(sigmas), sds_cps


@compile_kernel
def _filter_states(sigmas: Floats, priors: Floats) -> float:
    """Return the nats of pulses in `sigmas`. `priors` gets P(on), given the earlier seconds."""
    on, ratio, nats = ON_S / (ON_S + OFF_S), 1.0, 0.0
    for second in range(len(sigmas)):
        priors[second] = on
        joint = on * math.exp(PULSE_SIGMAS * (sigmas[second] - PULSE_SIGMAS / 2))
        total = joint + 1 - on
        on, ratio = 1 / OFF_S + joint / total * (1 - 1 / ON_S - 1 / OFF_S), ratio * total
        if ratio > 1e100:
            nats, ratio = nats + math.log(ratio), 1.0
    return nats + math.log(ratio)


@compile_kernel
def _score_blocks(sigmas: Floats, slots: Slots, taps: Floats) -> Floats:
    """Return the nats [cells, blocks] of pulses in each cell's weighted sum of `sigmas`."""
    nats = np.zeros((len(slots), sigmas.shape[1] // BLOCK_S))
    series, priors = np.empty(sigmas.shape[1]), np.empty(BLOCK_S)
    for cell in range(len(slots)):
        series[:] = 0
        for tap in range(slots.shape[1]):
            weight, row = taps[cell, tap], sigmas[slots[cell, tap]]
            for second in range(len(series)):
                series[second] += weight * row[second]
        for block in range(nats.shape[1]):
            nats[cell, block] = _filter_states(series[block * BLOCK_S :][:BLOCK_S], priors)
    return nats


def _decode_pulses(sigmas: Floats) -> Flags:
    """Return the seconds of `sigmas` that are more likely on than off. The chain is reversible."""
    forward, backward = np.empty((2, len(sigmas)))
    _filter_states(sigmas, forward)
    _filter_states(sigmas[::-1].copy(), backward)
    log_odds = logit(forward) + logit(backward[::-1]) - math.log(ON_S / OFF_S)
    is_on: Flags = log_odds + PULSE_SIGMAS * (sigmas - PULSE_SIGMAS / 2) > 0
    return is_on
