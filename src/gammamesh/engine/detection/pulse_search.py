"""Finds and times the pulses of a source that lifts no single detector enough to stand out.

Each cell's detectors are summed into one series. A two-state hidden Markov model finds irregular
pulses in it. Periodic ones are found at a lower strength, by a harmonic sum and epoch folding.
"""

import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from scipy import sparse

from gammamesh.engine.arrays import Counts, Flags, Floats, Point, compile_kernel
from gammamesh.engine.detection.classifier import PEAK_REACH
from gammamesh.engine.detection.thresholds import Thresholds
from gammamesh.engine.geometry import Geometry, build_grid
from gammamesh.engine.parameters import PARAMETERS

ON_S, OFF_S, PULSE_SIGMAS = 10.0, 50.0, 1.3
"""[tuned] The model's mean durations, and the z of each second of a pulse."""
MAX_ON_S = 32
"""[tuned] A longer pulse is what the moving mean leaves of a step."""
BLOCK_S, MAX_BLOCK_SHARE = 128, 0.4
"""[spec] One block gives at most this share of the evidence, so no single event gives it all."""
CELL_SPACINGS, TAP_COUNT = 0.5, 12
"""[tuned] The distance between the tested positions, and the detectors that each one uses."""
MIN_PERIOD_S, MAX_PERIOD_S, HARMONIC_COUNT, PADDING_FACTOR = 12, 170, 3, 4
"""[tuned] The periods that are searched, the harmonics of each, and the transform's padding."""
PERIODIC_NATS = 23.0
"""[spec] The harmonic sum that noise reaches about once in a thousand searches of a region."""
RECURRENT_SIGMAS = 3.5
"""[tuned] The z of periodic pulses without their two best blocks, which one event can fill."""

_PHASES, _DUTIES = np.arange(24) / 24, np.array([1 / 16, 1 / 9, 1 / 6, 1 / 4, 1 / 2])
_FOLDING_NATS = math.log(len(_PHASES) * len(_DUTIES) * 128)
"""The cost of the choice of a phase, a duty cycle, and one of the resolved periods."""


class Pulses(NamedTuple):
    """The seconds `is_on` at `point`, and the log of the number of such choices."""

    point: Point
    is_on: Flags
    timing_nats: float


def count_timing_nats(is_on: Flags) -> float:
    """Return the cost of the start and the duration of each irregular pulse of `is_on`."""
    return np.count_nonzero(is_on[1:] & ~is_on[:-1]) * math.log(ON_S * OFF_S)


def compute_moving_means(values: Floats | Counts | Flags, width: int) -> Floats:
    """Return `scipy.ndimage.uniform_filter1d`, whose import costs a node 0.15 s and 11 MB."""
    padding = [(0, 0)] * (values.ndim - 1) + [(width // 2 + 1, (width - 1) // 2)]
    totals: Floats = np.pad(values, padding, "symmetric").cumsum(axis=-1)
    return (totals[..., width:] - totals[..., :-width]) / width


class PulseSearch:
    def __init__(self, geometry: Geometry, thresholds: Thresholds) -> None:
        self._geometry, self._min_nats = geometry, thresholds.suspicion
        step_m = max(CELL_SPACINGS * geometry.spacing_m, geometry.cell_m)
        self._points = build_grid(*geometry.build_axes(step_m))
        self._slots, self._responses = geometry.compute_nearest_responses(self._points, TAP_COUNT)

    def find_pulses(self, counts: Counts) -> Iterator[Pulses]:
        """Yield the pulses in `counts` [seconds, slots]: the periodic ones, then irregular ones."""
        series = self._sum_cells(counts)
        frequencies_hz, powers = _sum_harmonics(series)
        nats = powers.max(axis=1)
        for cell, point in self._list_peaks(nats, nats >= PERIODIC_NATS):
            is_on = _fold_pulses(series[cell], frequencies_hz[powers[cell].argmax()])
            if _is_recurrent(series[cell], is_on) and not _has_step(series[cell]):
                yield Pulses(point, is_on, _FOLDING_NATS)
        block_nats = _score_blocks(_compute_ratios(series))
        capped_nats = block_nats.clip(max=MAX_BLOCK_SHARE * self._min_nats).sum(axis=1)
        for cell, point in self._list_peaks(block_nats.sum(axis=1), capped_nats >= self._min_nats):
            if not _has_step(series[cell]):
                is_on = _decode_pulses(series[cell])
                yield Pulses(point, is_on, count_timing_nats(is_on))

    def _sum_cells(self, counts: Counts) -> Floats:
        """Return the z [cells, seconds] of a source in each cell."""
        sigmas, sds_cps = _standardize_counts(counts)
        taps = self._responses / sds_cps[self._slots]
        taps /= np.linalg.norm(taps, axis=1, keepdims=True) + 1e-30
        parts = taps.ravel(), self._slots.ravel(), np.arange(0, taps.size + 1, TAP_COUNT)
        series: Floats = sparse.csr_array(parts, shape=(len(taps), len(sigmas))) @ sigmas
        return series

    def _list_peaks(self, nats: Floats, is_found: Flags) -> Iterator[tuple[int, Point]]:
        """Yield the separate cells of `is_found` with their points, the highest `nats` first."""
        while is_found.any():
            cell = int(np.where(is_found, nats, -np.inf).argmax())
            x_m, y_m = self._points[cell].tolist()
            distances_m = np.hypot(*(self._points - (x_m, y_m)).T)
            is_found = is_found & (distances_m > PEAK_REACH * self._geometry.spacing_m)
            yield cell, (x_m, y_m)


def _standardize_counts(counts: Counts) -> tuple[Floats, Floats]:
    """Return the z [slots, seconds] against a moving mean, and each slot's standard deviation."""
    by_slot = np.ascontiguousarray(counts.T)
    values, is_read = by_slot.clip(0), by_slot >= 0
    means_cps, has_gaps = compute_moving_means(values, BLOCK_S), ~is_read.all(axis=1)
    shares = compute_moving_means(is_read[has_gaps], BLOCK_S)
    means_cps[has_gaps] /= shares.clip(1 / BLOCK_S)
    errors = np.where(is_read, values - means_cps, 0.0)
    squares = np.maximum(np.vecdot(errors, errors), values.sum(axis=1))
    sds_cps = np.where(squares > 0, np.sqrt(squares / is_read.sum(axis=1).clip(1)), np.inf)
    sigmas = errors / sds_cps[:, None]
    means = sigmas.sum(axis=0) / is_read.sum(axis=0).clip(1)
    return np.subtract(sigmas, means, out=sigmas, where=is_read), sds_cps


def _compute_ratios(sigmas: Floats) -> Floats:
    """Return the likelihood ratio of each of `sigmas` within a pulse."""
    exponents = PULSE_SIGMAS * sigmas
    exponents -= PULSE_SIGMAS**2 / 2
    return np.exp(exponents, out=exponents)


@compile_kernel
def _filter_states(ratios: Floats, priors: Floats) -> float:
    """Return the nats of pulses in `ratios`. `priors` gets P(on), given the earlier seconds."""
    on, off, nats = ON_S / (ON_S + OFF_S), OFF_S / (ON_S + OFF_S), 0.0
    for second in range(len(ratios)):
        priors[second], joint = on / (on + off), on * ratios[second]
        on, off = joint * (1 - 1 / ON_S) + off / OFF_S, joint / ON_S + off * (1 - 1 / OFF_S)
        total = on + off
        if total > 1e100:
            nats, on, off = nats + math.log(total), on / total, off / total
    return nats + math.log(on + off)


@compile_kernel
def _score_blocks(ratios: Floats) -> Floats:
    """Return the nats [cells, blocks] of pulses in `ratios` [cells, seconds]."""
    nats, priors = np.zeros((len(ratios), ratios.shape[1] // BLOCK_S)), np.empty(BLOCK_S)
    for cell in range(len(ratios)):
        for block in range(nats.shape[1]):
            nats[cell, block] = _filter_states(ratios[cell][block * BLOCK_S :][:BLOCK_S], priors)
    return nats


def _decode_pulses(sigmas: Floats) -> Flags:
    """Return the seconds of `sigmas` that are more likely on than off. The chain is reversible."""
    forward, backward = np.empty((2, len(sigmas)))
    _filter_states(_compute_ratios(sigmas), forward)
    _filter_states(_compute_ratios(sigmas[::-1]), backward)
    odds = forward / (1 - forward) * (backward / (1 - backward))[::-1]
    log_odds = np.log(odds * (OFF_S / ON_S))
    is_on: Flags = log_odds + PULSE_SIGMAS * (sigmas - PULSE_SIGMAS / 2) > 0
    return is_on


def _has_step(sigmas: Floats) -> bool:
    return bool(np.convolve(_decode_pulses(sigmas), np.ones(MAX_ON_S)).max() == MAX_ON_S)


def _sum_harmonics(series: Floats) -> tuple[Floats, Floats]:
    """Return the frequencies, and the power [cells, frequencies] of their harmonics in nats."""
    length_s = PADDING_FACTOR * series.shape[1]
    # NumPy vectorizes over the rows in single precision only with a norm and without padding.
    pairs = np.zeros((len(series), length_s // 2), np.float32)
    pairs[:, : series.shape[1] // 2] = series[:, :-1:2] + series[:, 1::2]
    spectra = np.fft.rfft(pairs, norm="ortho")
    powers = (spectra.real**2 + spectra.imag**2) * (pairs.shape[1] / series.shape[1])
    first, end = length_s // MAX_PERIOD_S, length_s // MIN_PERIOD_S
    orders = range(1, HARMONIC_COUNT + 1)
    harmonics = [powers[:, order * first : order * end : order] for order in orders]
    return np.arange(first, end) / length_s, np.sum(harmonics, axis=0)


def _fold_pulses(sigmas: Floats, frequency_hz: float) -> Flags:
    """Return the likeliest pulses of `frequency_hz` in `sigmas`, or none if dips fit better."""
    phases = (np.arange(len(sigmas)) * frequency_hz - _PHASES[:, None]) % 1
    masks = (phases < _DUTIES[:, None, None]).reshape(-1, len(sigmas))
    scores = masks @ (sigmas - sigmas.mean()) / (masks.std(axis=1) + 1e-9) / math.sqrt(len(sigmas))
    is_dip = (scores.min() ** 2 - scores.max() ** 2) / 2 > PARAMETERS.exclusion_nats
    is_on: Flags = masks[scores.argmax()] & ~is_dip
    return is_on


def _is_recurrent(sigmas: Floats, is_on: Flags) -> bool:
    """Return whether the pulses `is_on` have RECURRENT_SIGMAS in `sigmas`."""
    template, starts = is_on - is_on.mean(), np.arange(0, len(sigmas), BLOCK_S)
    scores, informations = np.add.reduceat([template * sigmas, template**2], starts, axis=1)
    blocks = scores.argsort()[:-2]
    return bool(scores[blocks].sum() > RECURRENT_SIGMAS * math.sqrt(informations[blocks].sum()))
