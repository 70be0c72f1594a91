"""The likelihood of the newest counts, in bins that are short enough to resolve a path.

    rate[bin, slot] = background + sum(loading[term, bin, slot] * level[term, slot]) + excess

The background is what the smoother predicts from the counts before the window, with the rain
field, the accepted changes and the other moving sources. Each level is a standard normal error of
that prediction. The counts are compared on a scale of unit variance, the integral of 1 / sd.
"""

import copy
from collections.abc import Collection, Sequence

import numpy as np

from gammamesh.engine.arrays import Floats, Indexes
from gammamesh.engine.background import smoother
from gammamesh.engine.background.changes import Change, build_inputs
from gammamesh.engine.background.history import Fit, History
from gammamesh.engine.background.readings import sum_rows
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.scene.detectors import Background, Detectors
from gammamesh.engine.scene.path import KNOT_S, Path, build_basis

MAX_TRAVEL_SPACINGS, MAX_TRAVEL_RANGES = 0.25, 0.4
"""[tuned] Within a bin, a source moves by at most the larger of these shares of the spacing and of
its distance to the nearest detector."""

FIELD_DELAY_S = 4
"""[spec] The field of newer seconds was fitted before any source was subtracted from them."""

MAX_JUMP_COUNT, MIN_LOADING_CPS = 4, 0.01
"""[spec] Bounds on the levels of a slot. The errors of further changes count as noise."""

JUMP_BIN_COUNT = 4
"""[tuned] The bins that share such an error."""

COUNT_OFFSET, MEAN_OFFSET = 3 / 8, 1 / 8
"""The mean of sqrt(n + 3/8) is about sqrt(mean + 1/8) (Anscombe, Biometrika 35, 1948)."""

HUBER_SIGMAS = 3.0
"""[tuned] The cost of a larger residual grows linearly, so that no overloaded counter dominates."""


def build_detectors(geometry: Geometry, fit: Fit, index: int = -1) -> Detectors:
    """Return the detectors as known at edge `index` of `fit`."""
    state = fit.states[index]
    responses_cps = state[smoother.RESPONSE]
    sds_cps = np.sqrt(state[smoother.P_RR].clip(0) + (fit.repeat_sd * responses_cps) ** 2)
    drift_variance = fit.variances.item(0)
    background = Background(state[smoother.REFERENCE], responses_cps, sds_cps, drift_variance)
    return Detectors(geometry, background)


def choose_edges(geometry: Geometry, paths: Sequence[Path], first_s: int, end_s: int) -> Indexes:
    """Return bins of KNOT_S, or shorter ones where a source is fast, arrives or is newest."""
    starts_s = np.arange(first_s // KNOT_S * KNOT_S, end_s, KNOT_S)
    counts = np.where(starts_s + 2 * KNOT_S > end_s, 2.0, 1.0)
    for path in paths:
        points_m = path.locate(np.append(starts_s, starts_s[-1] + KNOT_S))
        ranges_m = np.sqrt(geometry.compute_squared_distances_m2(points_m[1:]).min(axis=1))
        limits_m = (MAX_TRAVEL_RANGES * ranges_m).clip(MAX_TRAVEL_SPACINGS * geometry.spacing_m)
        travels = np.hypot(*np.diff(points_m, axis=0).T) / limits_m
        travels[starts_s < path.first_s] = 0
        travels[np.abs(starts_s + KNOT_S / 2 - path.first_s) <= KNOT_S] = KNOT_S
        counts = np.maximum(counts, travels)
    times_s = np.arange(first_s + 1, end_s)
    widths_s = KNOT_S // 2 ** np.ceil(np.log2(counts.clip(max=KNOT_S))).astype(np.int64)
    is_edge = times_s % widths_s[(times_s - starts_s[0]) // KNOT_S] == 0
    return np.concatenate([[first_s], times_s[is_edge], [end_s]])


class PathWindow:
    """The counts between `edges_s`, beside `changes`: all that the paths do not replace.

    A bin's mean rate has the variance dispersion rate / readings + transient + (flicker excess)^2.
    """

    def __init__(
        self,
        geometry: Geometry,
        history: History,
        fit: Fit,
        edges_s: Indexes,
        changes: Collection[Change],
        flicker: float,
    ) -> None:
        self.edges_s, self.times_s = edges_s, (edges_s[1:] + edges_s[:-1]) / 2
        self.flicker, first_s, end_s = flicker, edges_s.item(0), edges_s.item(-1)
        index = min(fit.find_bin(first_s), len(fit.outputs) - 1)
        state = fit.states[index]
        references_cps, responses_cps = state[smoother.REFERENCE], state[smoother.RESPONSE]
        self.detectors, self._responses_cps = build_detectors(geometry, fit, index), responses_cps
        totals, exposures_s = sum_rows(history.read_counts(first_s, end_s), edges_s - first_s)
        self._is_read = (exposures_s > 0) & (references_cps > 0)
        self._is_wet = fit.get_peak_wetness(index) > PARAMETERS.dry_field

        rates = smoother.predict_rates(
            state, fit.weathers[index], state[smoother.FIELD], fit.repeat_sd
        )
        rises = self._interpolate_field(fit) - state[smoother.FIELD]
        excess_cps, transients, loadings = self._predict_changes(changes, fit, index, rates)
        loadings.append(rises * self.detectors.background.response_sds_cps)
        self.loadings = np.array(
            [loadings[0], *(item for item in loadings[1:] if np.abs(item).max() > MIN_LOADING_CPS)]
        )
        excluded = set(history.state.changes.values()).difference(changes)
        passing_cps, passing = history.passages.predict(edges_s, exposures_s, excluded)
        rates_cps = rates[2] + rises * responses_cps + excess_cps + passing_cps
        self._rates_cps = np.maximum(rates_cps, rates[2] / 2)
        shares = 1 / exposures_s.clip(1)
        transients += passing + smoother.EXCESS_NOISE_S * excess_cps**2 * shares
        self._scales = fit.dispersion * shares
        self._variances = self._scales * (self._rates_cps + MEAN_OFFSET * shares) + transients
        measured_cps = (totals + COUNT_OFFSET - MEAN_OFFSET) * shares - self._rates_cps
        self._observed = self._stabilize_variance(measured_cps)[0]

    def _interpolate_field(self, fit: Fit) -> Floats:
        """Return the rain field [bins, slots]."""
        centers_s = (fit.edges_s[1:] + fit.edges_s[:-1]) / 2
        times_s = self.times_s.clip(max=fit.end_s - FIELD_DELAY_S)
        offsets = np.interp(times_s, centers_s, np.arange(len(centers_s)))
        return build_basis(offsets, len(centers_s)) @ fit.states[1:, smoother.FIELD]

    def _predict_changes(
        self, changes: Collection[Change], fit: Fit, index: int, rates: Floats
    ) -> tuple[Floats, Floats, list[Floats]]:
        """Return the changes' excess [bins, slots], its transient variance, and the loadings.

        The first two loadings are the Cholesky factor of the background and the excess at edge
        `index` of `fit`, whose `smoother.predict_rates` are `rates`. Each jump adds another.
        """
        state, bin_count = fit.states[index], len(self.times_s)
        edges_s = np.union1d(min(fit.edges_s[index], self.edges_s[0]), self.edges_s)
        standing = [change for change in changes if change.passage is None]
        inputs = build_inputs(standing, edges_s, state.shape[1])
        kept, jumps = inputs[:, smoother.KEPT], inputs[:, smoother.JUMP_VARIANCE]
        excess_cps, previous_cps = inputs[:, smoother.SHIFT].copy(), state[smoother.EXCESS]
        for row, shares in zip(excess_cps, kept, strict=True):
            row += shares * previous_cps
            previous_cps = row
        level_sds = np.sqrt(rates[3]) + 1e-9
        shared_sds = (rates[1] - rates[3] - state[smoother.P_EE]) / (2 * level_sds)
        own_sds = np.sqrt((state[smoother.P_EE] - shared_sds**2).clip(0))
        remaining = kept.cumprod(axis=0)
        loadings = [level_sds + shared_sds * remaining, own_sds * remaining]
        transients, sizes = inputs[:, smoother.TRANSIENT_VARIANCE], jumps.sum(axis=1)
        for rank, first in enumerate(np.argsort(-sizes)[: np.count_nonzero(sizes)]):
            loading = np.zeros_like(kept)
            loading[first:] = np.vstack([np.sqrt(jumps[first]), kept[first + 1 :]]).cumprod(axis=0)
            if rank < MAX_JUMP_COUNT:
                loadings.append(loading)
            else:
                transients += JUMP_BIN_COUNT * loading**2
        rows = slice(-bin_count, None)
        return excess_cps[rows], transients[rows], [loading[rows] for loading in loadings]

    def _stabilize_variance(self, excess_cps: Floats) -> tuple[Floats, Floats]:
        """Return the integral of 1 / sd up to `excess_cps`, and that sd.

        With sd^2 = v + a x + (f x)^2, the integral is log(sd + f x + a / (2 f)) / f.
        """
        flickers = self.flicker * excess_cps
        sds = np.sqrt(self._variances + self._scales * excess_cps + flickers * flickers)
        return np.log(sds + flickers + self._scales / (2 * self.flicker)) / self.flicker, sds

    def compute_residuals(self, excess_cps: Floats) -> tuple[Floats, Floats]:
        """Return the standardized residuals [bins, slots] of `excess_cps`, and 1 / sd.

        In rain they exclude each bin's common rise. The field is fitted after the paths have been
        subtracted, so a path that gained from its error would absorb more rain with each fit.
        """
        expected, sds = self._stabilize_variance(np.maximum(excess_cps, -self._rates_cps / 2))
        residuals, weights = (self._observed - expected) * self._is_read, self._is_read / sds
        if self._is_wet:
            pattern = weights * self._responses_cps
            scores = np.vecdot(pattern, residuals.clip(-HUBER_SIGMAS, HUBER_SIGMAS))
            residuals -= pattern * (scores / (np.vecdot(pattern, pattern) + 1e-30))[:, None]
        return residuals, weights

    def add_step(self, first_s: int, steps_cps: Floats) -> "PathWindow":
        """Return a window with one more level, the last, whose loading steps at `first_s`."""
        window = copy.copy(self)
        window.loadings = np.array([*self.loadings, np.outer(self.times_s > first_s, steps_cps)])
        return window


def compute_costs(residuals: Floats) -> Floats:
    """Return Huber's negative log likelihood of each bin of `residuals`."""
    clipped = residuals.clip(-HUBER_SIGMAS, HUBER_SIGMAS)
    costs: Floats = (clipped * (residuals - clipped / 2)).sum(axis=1)
    return costs
