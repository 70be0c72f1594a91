"""The rain field: the relative rise of the background, as a sum of smooth spatial modes."""

import math

import numpy as np

from gammamesh.engine.arrays import Floats, Indexes, compile_kernel
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.parameters import PARAMETERS

LENGTHS_M = (1200.0, 450.0, 180.0, 85.0)
AMPLITUDES = np.geomspace(0.003, 0.3, 6)
"""A prior of the field's change is a Gaussian process with one of these lengths and amplitudes."""

BAND_EDGES = (0, 1, 3, 6, 12, 24, 48)
BAND_SIZES = np.diff(BAND_EDGES).astype(float)
BAND_COUNT = len(BAND_SIZES)
NEIGHBORHOOD_SPACINGS = 1.5
EDGE_WIDTH_M = 150.0
EDGE_DEPTHS = np.array([0.15, 0.3, 0.5, 0.75, 1.0])
EDGE_BEARINGS = np.linspace(0, 2 * np.pi, 72, endpoint=False)

MAX_RISE_PER_S = PARAMETERS.max_rise_per_s
COMMON_VARIANCE_PER_S = PARAMETERS.drift_sd_per_root_hour**2 / 3600
WET_VARIANCE_PER_S = 1 / 20_000
"""Of the field, relative to its square: it changes by a third in half an hour."""

DRY_FIELD, LIFETIME_S = PARAMETERS.dry_field, PARAMETERS.progeny_lifetime_s
OUTLIER_SIGMAS = 3.0
MAX_RISE = 1.0
"""[physics] Rain at most doubles the background."""

COARSE_RATIO = 3.0
"""[tuned] Variance at each of LENGTHS_M, relative to that at the next shorter one."""

SLOTS_PER_MODE, MIN_EIGENVALUE = 3, 0.05
"""[tuned] Limit the modes to those that the detectors resolve."""

TYPICAL_LENGTH_INDEX, TYPICAL_PATTERN_RATIO = 2, 45.0
"""[tuned] The filter's pattern has the spectrum of that length, divided by this, per unit mean."""

PATTERN_PER_CHANGE, MAX_PATTERN_PER_LIMIT = 2.0, 5.0
"""[tuned] In those units: its sd per change of the mean, and its greatest per possible change."""

WET_CHANGE_SHARE = 0.25
"""[tuned] Of the wetness: how far the fitted field may be off at a detector."""

SMOOTH_BAND_COUNT, IDLE_GAIN, COARSER_IDLE_GAIN = 3, 0.003, 0.05
"""A further band is skipped while its Kalman gain and the next coarser band's are below these."""

SURPRISE_SIGMAS = OUTLIER_SIGMAS + 0.5
CHI_SQUARE_SKEW = 2 * (OUTLIER_SIGMAS**2) / 3
"""The Cornish-Fisher term of a chi-square quantile at OUTLIER_SIGMAS, to leading order."""

HUBER_ITERATION_COUNT = 3


class FieldModel:
    """`modes` [modes, slots] are orthonormal, smoothest first. The first is constant.

    `spectra` [priors, modes] holds each prior's variances, without the constant mode's.
    `edges` [shapes, slots] are the sides of showers that reach only the outermost detectors.
    `neighborhoods` [slots, slots] are Gaussian weights of the detectors around each one.
    """

    def __init__(self, geometry: Geometry) -> None:
        self.geometry = geometry
        active = geometry.active.astype(np.float64)
        self.active_count = active_count = max(active.sum(), 1.0)
        centering = np.diag(active) - np.outer(active, active) / active_count
        squares_m2 = geometry.compute_squared_distances_m2(geometry.positions)
        kernels, kernel = [], np.zeros_like(squares_m2)
        for length_m in LENGTHS_M:  # a field with fine structure has more coarse structure
            kernel = (
                COARSE_RATIO * kernel
                + centering @ np.exp(squares_m2 / (-2 * length_m**2)) @ centering
            )
            kernels.append(kernel)
        values, vectors = np.linalg.eigh(kernel)
        count = min(
            BAND_EDGES[-1] - 1,
            int(active_count / SLOTS_PER_MODE),
            int((values > MIN_EIGENVALUE).sum()),
        )
        self.modes = np.array([active / math.sqrt(active_count), *vectors.T[::-1][:count]])
        shapes = np.array([((self.modes @ k) * self.modes).sum(axis=1) for k in kernels])
        shapes = np.maximum(shapes, 1e-12)
        self.spectra = (shapes[:, None] * AMPLITUDES[:, None] ** 2).reshape(-1, count + 1)
        self.amplitudes = np.outer(
            COARSE_RATIO ** (np.arange(len(LENGTHS_M)) / 2), AMPLITUDES
        ).ravel()
        self.roughness = np.repeat(np.arange(len(LENGTHS_M), dtype=float), len(AMPLITUDES))
        self.bands = np.unique(np.minimum(BAND_EDGES, count + 1))
        typical = shapes[TYPICAL_LENGTH_INDEX] / TYPICAL_PATTERN_RATIO
        typical[0] = active_count
        self.band_scales = np.add.reduceat(typical, self.bands[:-1]) / np.diff(self.bands)
        self.edges = build_edges(geometry)
        radius_m = NEIGHBORHOOD_SPACINGS * geometry.spacing_m
        self.neighborhoods = np.exp(squares_m2 / (-2 * radius_m**2))


def build_edges(geometry: Geometry) -> Floats:
    directions = np.column_stack([np.cos(EDGE_BEARINGS), np.sin(EDGE_BEARINGS)])
    along_m = directions @ geometry.positions[:, :2].T
    along_m -= along_m.max(axis=1, keepdims=True, where=geometry.active, initial=-1e30)
    depths = np.clip(along_m / EDGE_WIDTH_M + EDGE_DEPTHS[:, None, None], 0, 1)
    edges: Floats = (depths * depths * (3 - 2 * depths) * geometry.active).reshape(
        -1, geometry.slot_count
    )
    return edges


@compile_kernel
def update_field(
    field: Floats,
    variances: Floats,
    errors: Floats,
    weights: Floats,
    modes: Floats,
    bands: Indexes,
    band_scales: Floats,
    wetness: float,
    elapsed_s: float,
    unobserved_rise: float,
) -> float:
    """Move `field` [slots] towards `field + errors`, whose precisions are `weights`.

    Each band of modes is a scalar Kalman filter with `variances`. Its process noise follows the
    wetness and the change of the mean, and rises to the band's excess energy where that is
    significant, but never beyond what rain can do in `elapsed_s`, plus `unobserved_rise`.
    Return the part of `unobserved_rise` that the mean has not used.
    """
    slot_count, total_weight, live_count = len(field), 0.0, 0
    for slot in range(slot_count):
        total_weight += weights[slot]
        live_count += weights[slot] > 0
    limit = min(MAX_RISE_PER_S * (elapsed_s + 1) + unobserved_rise, MAX_RISE)
    wet_variance = wetness * wetness * min(WET_VARIANCE_PER_S * elapsed_s, 1.0)
    variances[0] += COMMON_VARIANCE_PER_S * elapsed_s * band_scales[0]
    for band in range(len(bands) - 1):
        variances[band] += wet_variance * band_scales[band]
    if live_count == 0:
        return unobserved_rise
    noise = live_count / total_weight
    # A Huber mean: neither one faulty detector nor a source may move the whole field.
    mean, reach = 0.0, limit + math.sqrt(variances[0] / band_scales[0])
    for _ in range(HUBER_ITERATION_COUNT):
        bound, score = OUTLIER_SIGMAS * math.sqrt(noise) + reach, 0.0
        for slot in range(slot_count):
            residual = min(max(errors[slot] - mean, -bound), bound)
            score += weights[slot] * residual
        mean += score / total_weight
        reach = min(reach, abs(mean) + math.sqrt(wet_variance))
    variance = variances[0] / band_scales[0]
    surprise = mean * mean - SURPRISE_SIGMAS**2 * (variance + 1 / total_weight)
    variance += min(max(surprise, 0.0), limit * limit)
    change = min(max(mean * variance / (variance + 1 / total_weight), -limit), limit)
    variances[0] = band_scales[0] / (1 / variance + total_weight)
    bound = OUTLIER_SIGMAS * math.sqrt(noise) + reach + WET_CHANGE_SHARE * wetness
    # Deposits decay everywhere alike, so the pattern fades with the mean, and is gone when dry.
    fading = min(max(-change, 0.0) / (wetness + DRY_FIELD), 1.0)
    fading += (
        (1 - fading)
        * max(1 - wetness / (2 * DRY_FIELD), 0.0)
        * elapsed_s
        / (elapsed_s + LIFETIME_S)
    )
    residuals, before, level = np.empty(slot_count), field.copy(), field.sum() / slot_count
    for slot in range(slot_count):
        faded = fading * (field[slot] - level)
        field[slot] += change - faded
        share = min(weights[slot] * noise, 1.0)
        residuals[slot] = share * min(max(errors[slot] + faded - mean, -bound), bound)
    coefficients = np.empty(len(modes))
    for band in range(1, len(bands) - 1):
        size, energy = bands[band + 1] - bands[band], 0.0
        variance = variances[band] + (PATTERN_PER_CHANGE * change) ** 2 * band_scales[band]
        is_smooth = variance < IDLE_GAIN * noise and variances[band - 1] < COARSER_IDLE_GAIN * noise
        if band >= SMOOTH_BAND_COUNT and is_smooth:
            variances[band] = variance
            continue  # a rough field is never without smooth structure
        for mode in range(bands[band], bands[band + 1]):
            coefficient = 0.0
            for slot in range(slot_count):
                coefficient += modes[mode, slot] * residuals[slot]
            coefficients[mode] = coefficient
            energy += coefficient * coefficient / size
        quantile = 1 + OUTLIER_SIGMAS * math.sqrt(2 / size) + CHI_SQUARE_SKEW / size
        expected = (variance + noise) * quantile
        if energy > expected:
            max_variance = (MAX_PATTERN_PER_LIMIT * limit) ** 2 * band_scales[band]
            variance += min(energy - variance - noise, max_variance)
        gain = variance / (variance + noise)
        variances[band] = gain * noise
        for mode in range(bands[band], bands[band + 1]):
            step = gain * coefficients[mode]
            for slot in range(slot_count):
                field[slot] += step * modes[mode, slot]
    for slot in range(slot_count):
        field[slot] = min(field[slot], before[slot] + limit)
    return max(unobserved_rise - max(change - MAX_RISE_PER_S * elapsed_s, 0.0), 0.0)
