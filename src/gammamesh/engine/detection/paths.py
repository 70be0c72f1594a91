"""The likelihood of a source on each straight path through a window of single seconds.

A second's counts give a log likelihood ratio against no source for every cell of a local grid and
every strength. A path's ratio is the sum of the cells that it visits, so all paths cost little
more than one (track-before-detect; Barniv, IEEE Trans. Aerospace and Electronic Systems 21, 1985).
Counts are compared as 2 sqrt(n + 3/8), whose variance is 1 at any rate (Anscombe, Biometrika 35,
1948). Positions and velocities are complex numbers, x + iy.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gammamesh.engine.arrays import Floats, Indexes, Point, Singles, compile_kernel
from gammamesh.engine.geometry import Geometry, build_grid
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.tracking.source_meter import Seconds

Vectors = NDArray[np.complex128]

SLOT_COUNT = 48
CELL_SPACINGS = 0.25
HALF_WIDTH_CELLS = 15
"""The grid is as wide as SLOT_COUNT detectors reach."""

OFFSET_CELLS = 3
"""A path passes within this many cells of its anchor."""

ANSCOMBE_COUNT = 3 / 8
SCATTER_VARIANCE = PARAMETERS.source_scatter_sd**2
SPEED_SHARES = np.array([0, 0.04, 0.1, 0.19, 0.32, 0.5, 0.73, 1.0])
"""Of the highest speed. Each ring of velocities is as finely spaced as the rings are."""

_WIDTH_CELLS = 2 * HALF_WIDTH_CELLS + 1
_AXIS = np.arange(-HALF_WIDTH_CELLS, HALF_WIDTH_CELLS + 1.0)
_CELLS = build_grid(_AXIS, _AXIS)
_OFFSETS = _CELLS[np.abs(_CELLS).max(axis=1) <= OFFSET_CELLS]
_SIDE = 2 * OFFSET_CELLS + 1


def _build_velocities() -> tuple[Vectors, Floats]:
    """Return velocities as shares of the highest, and a prior that gives each ring equal weight."""
    counts = np.ceil(2 * np.pi * SPEED_SHARES / np.gradient(SPEED_SHARES)).clip(1).astype(int)
    turns = np.concatenate([np.arange(count) / count for count in counts])
    log_priors = -np.log(len(counts) * counts.repeat(counts))
    return SPEED_SHARES.repeat(counts) * np.exp(2j * np.pi * turns), log_priors


_VELOCITY_SHARES, VELOCITY_LOG_PRIORS = _build_velocities()
"""The first velocity is zero."""


@compile_kernel
def _fill_terms(
    responses: Singles, blurs: Singles, rates_cps: Singles, variances: Singles, strength_cps: float
) -> Singles:
    """Return the coefficients [3, slots, cells] of 1, z and z^2 in the log likelihood ratio.

    `blurs` [slots] times a response is its relative variance within a cell.
    """
    terms = np.empty((3, *responses.shape), np.float32)
    one, half = np.float32(1), np.float32(0.5)
    for slot in range(len(responses)):
        rate, variance, row = rates_cps[slot], variances[slot], responses[slot]
        constants, linears, squares = terms[0, slot], terms[1, slot], terms[2, slot]
        rate_root, blur_scale = np.sqrt(rate), blurs[slot]
        for cell in range(len(row)):
            blur = min(blur_scale * row[cell], one)
            excess = np.float32(strength_cps) * row[cell]
            shift = np.float32(2) * (np.sqrt(rate + excess) - rate_root)
            extra = (np.float32(SCATTER_VARIANCE) + blur) * excess * excess / (rate + excess)
            precision = one / (variance + extra)
            # log(x) = 8 atanh((r - 1) / (r + 1)) for r = x^(1/4), whose series vectorizes.
            root = np.sqrt(np.sqrt(variance * precision))
            ratio = (root - one) / (root + one)
            log_ratio = np.float32(8) * ratio * (one + ratio * ratio * np.float32(1 / 3))
            constants[cell] = half * (log_ratio - shift * shift * precision)
            linears[cell] = shift * precision
            squares[cell] = half * (one / variance - precision)
    return terms


@compile_kernel
def _sum_paths(maps: Singles, travels: Indexes, rows: Indexes) -> Singles:
    """Return [rows, strengths, velocities, y, x]: the sums of `maps` from each of `rows` on.

    `maps` is [strengths, seconds, y, x], and `travels` [velocities, seconds, 2] holds the cell of
    the first offset. Outside the grid a path has no evidence.
    """
    out = np.zeros((len(rows), len(maps), len(travels), _SIDE, _SIDE), np.float32)
    sums = np.empty((_SIDE, _SIDE), np.float32)
    for index in range(len(maps)):
        for velocity in range(len(travels)):
            sums[:] = 0
            cut = len(rows) - 1
            for row in range(maps.shape[1] - 1, rows[0] - 1, -1):
                left, top = travels[velocity, row, 0], travels[velocity, row, 1]
                if min(left, top) >= 0 and max(left, top) <= _WIDTH_CELLS - _SIDE:
                    for y in range(_SIDE):
                        for x in range(_SIDE):
                            sums[y, x] += maps[index, row, np.uint64(top + y), np.uint64(left + x)]
                while cut >= 0 and rows[cut] == row:
                    for y in range(_SIDE):
                        for x in range(_SIDE):
                            out[cut, index, velocity, y, x] = sums[y, x]
                    cut -= 1
    return out


class PathSums(NamedTuple):
    """`nats` [rows, strengths, velocities, offsets] of the paths with `points_m` at the anchor."""

    nats: Singles
    velocities_m_s: Vectors
    points_m: Vectors


class PathGrid:
    """The log likelihood ratios of `seconds` for sources of `strengths_cps` around `center`.

    `scores` [seconds, slots] are the standardized residuals of the slots near it, 0 if unread.
    """

    def __init__(
        self,
        geometry: Geometry,
        seconds: Seconds,
        center: Point,
        strengths_cps: Floats,
        attenuation_per_m: float,
    ) -> None:
        self._center_m = complex(*center)
        self._cell_m = CELL_SPACINGS * geometry.spacing_m
        self._first_s = seconds.first_s
        slots = np.argsort(geometry.compute_distances_m(center))
        self.slots = slots = slots[seconds.is_read[:, slots].any(axis=0)][:SLOT_COUNT]
        is_read, rates_cps = seconds.is_read[:, slots], seconds.rates_cps[slots] + ANSCOMBE_COUNT
        roots = np.sqrt(np.maximum(rates_cps + seconds.excess[:, slots], 0))
        # The root of a Poisson count has the mean sqrt(rate - 1/4).
        residuals = 2 * (roots - np.sqrt(rates_cps - 1 / 4)) * is_read
        variances = seconds.variances[slots] / seconds.rates_cps[slots]
        self.scores: Floats = residuals / np.sqrt(variances)
        points = center + self._cell_m * _CELLS
        responses = geometry.compute_responses(points, slots, attenuation_per_m).T
        # d log(1 / r^2) = -2 dr / r, and the variance of dr within a cell of side c is c^2 / 12.
        blurs = (self._cell_m / geometry.reference_m) ** 2 / (3 * geometry.efficiency[slots])
        inputs = [
            np.ascontiguousarray(a, np.float32) for a in (responses, blurs, rates_cps, variances)
        ]
        # Scatter only adds counts, so it must not explain a drop.
        powers = np.hstack([is_read, residuals, residuals.clip(0) ** 2], dtype=np.float32)
        maps = [
            powers
            @ _fill_terms(inputs[0], inputs[1], inputs[2], inputs[3], strength_cps).reshape(
                -1, len(points)
            )
            for strength_cps in strengths_cps.tolist()
        ]
        self._maps = np.reshape(maps, (len(maps), -1, _WIDTH_CELLS, _WIDTH_CELLS))

    def sum_paths(self, anchor: Point, anchor_s: float, firsts_s: Indexes) -> PathSums:
        """Sum the paths near `anchor` at `anchor_s`, from each of the rising `firsts_s`."""
        velocities_m_s = PARAMETERS.max_speed_m_s * _VELOCITY_SHARES
        elapsed_s = self._first_s + np.arange(self._maps.shape[1]) + 0.5 - anchor_s
        positions_m = complex(*anchor) - self._center_m + np.outer(velocities_m_s, elapsed_s)
        travels = np.rint(positions_m[..., None].view(np.float64) / self._cell_m).astype(np.int64)
        travels += HALF_WIDTH_CELLS - OFFSET_CELLS
        nats = _sum_paths(self._maps, travels, firsts_s - self._first_s)
        points_m = complex(*anchor) + self._cell_m * (_OFFSETS @ [1, 1j])
        return PathSums(nats.reshape(*nats.shape[:3], -1), velocities_m_s, points_m)
