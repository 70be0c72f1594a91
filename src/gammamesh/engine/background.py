"""Learns each detector's background, one block at a time.

A detector's rate is

    level + offset * (1 + error)        d level = response * d field + drift

`field` is the weather's relative rise at that position, and `offset` the excess that accepted
sources add. A Kalman filter per detector estimates (level, response, error). Alpha-beta
filters estimate the field from the innovations. The gain of a quadratic fit follows `activity`,
which is 0 in dry weather, and that of a local average follows `roughness`, which is 0 except under
a shower's edge. So the field absorbs as little of a source as the weather allows.
"""

import math

import numpy as np

from gammamesh.engine.arrays import Counts, Indexes, Singles, compile_kernel
from gammamesh.engine.field_model import POLYNOMIAL_COUNT
from gammamesh.engine.history import (
    ACTIVITY,
    BLOCK_COUNT,
    BLOCK_S,
    COMMON_TREND,
    DISPERSION,
    ERROR,
    EXPOSURE,
    FIELD,
    LEARNED,
    LEARNED_S,
    LEVEL,
    OFFSET,
    P_EE,
    P_LE,
    P_LL,
    P_LR,
    P_RE,
    P_RR,
    RAIN,
    RESPONSE,
    ROUGHNESS,
    ROW_COUNT,
    SLOPE,
    TOTAL,
    TREND,
    USABLE,
    open_blocks,
)

SETTLE_S = 4
"""A block is learned this long after its end, when nearly all of its readings have arrived."""

MIN_LEVEL_CPS = 0.02
DRIFT_VARIANCE_PER_S = 0.007**2 / 3600
"""Of a level's random walk, relative to the squared level."""

RAIN_DRIFT_VARIANCE_PER_S = 0.015**2 / 900
"""Added to it at full activity, for the part of the weather that the field does not resolve."""

RESPONSE_VARIANCE = 0.24**2
"""Of an unlearned rain response, relative to the squared level."""

RESPONSE_MEMORY_S = 60 * 86_400
RESPONSE_VARIANCE_PER_RISE = 0.035**2 / 0.3
"""A response differs from shower to shower: by 3.5% for each 30% that the field moves."""

ERROR_VARIANCE = 0.15**2
"""Of one detector's excess about the source model, relative to the squared offset."""

ERROR_MEMORY_S = 7200
POLYNOMIAL_RIDGE = 1 / 0.02**2
MAX_FIELD_OFFSET = 0.4
CLIP_SIGMAS = 4.0
"""Innovations are clipped here, so that a faulty detector barely moves the field."""

MAX_SLOPE = 0.05
"""No weather changes the background by more in one block."""

FULL_ACTIVITY_SLOPE = 0.006
"""The field's change per block at which the gains are highest."""

WET_ACTIVITY = 0.12
"""The lowest activity while the background is well above its dry level."""

ROUGH_ENERGY = 2.0
TREND_MEMORY = 0.75
TREND_INPUT = math.sqrt(1 - TREND_MEMORY**2)
SCRATCH_ROW_COUNT = 5
_WEIGHT, _SCORE, _BROAD, _LOCAL, _CORRECTION = range(SCRATCH_ROW_COUNT)


@compile_kernel
def get_drift_variance(activity: float) -> float:
    return DRIFT_VARIANCE_PER_S + RAIN_DRIFT_VARIANCE_PER_S * activity


@compile_kernel
def move_field(block: Singles, changes: Singles) -> None:
    for slot in range(len(changes)):
        change = changes[slot]
        block[FIELD, slot] += change
        level = block[LEVEL, slot]
        block[LEVEL, slot] = max(level + block[RESPONSE, slot] * change, min(level, MIN_LEVEL_CPS))
        block[P_LL, slot] += change * (block[P_LR, slot] * 2 + change * block[P_RR, slot])
        block[P_LR, slot] += change * block[P_RR, slot]
        block[P_LE, slot] += change * block[P_RE, slot]


@compile_kernel
def _predict(previous: Singles, block: Singles, activity: float) -> None:
    for row in range(FIELD, ROW_COUNT):
        source, destination = previous[row], block[row]
        for slot in range(len(source)):
            destination[slot] = source[slot]
    move_field(block, block[SLOPE])
    for slot in range(block.shape[1]):
        squared_cps = block[LEVEL, slot] ** 2
        block[P_LL, slot] += squared_cps * (get_drift_variance(activity) * BLOCK_S)
        block[P_RR, slot] += squared_cps * (RESPONSE_VARIANCE * BLOCK_S / RESPONSE_MEMORY_S)
        block[P_RR, slot] += squared_cps * RESPONSE_VARIANCE_PER_RISE * abs(block[SLOPE, slot])
        offset = block[OFFSET, slot]
        if offset > 0 or previous[OFFSET, slot] > 0:
            if offset != previous[OFFSET, slot]:
                block[ERROR, slot] = block[P_LE, slot] = block[P_RE, slot] = 0
                block[P_EE, slot] = ERROR_VARIANCE
            elif block[P_EE, slot] < ERROR_VARIANCE:
                block[P_EE, slot] += ERROR_VARIANCE * BLOCK_S / ERROR_MEMORY_S


@compile_kernel
def _compute_innovation(block: Singles, slot: int, dispersion: float) -> tuple[float, float]:
    """Return the block's mean count minus its prediction, and the variance of that difference."""
    offset, exposure = block[OFFSET, slot], block[EXPOSURE, slot]
    expected = max(block[LEVEL, slot] + offset * (1 + block[ERROR, slot]), MIN_LEVEL_CPS)
    variance = block[P_LL, slot] + offset * (2 * block[P_LE, slot] + offset * block[P_EE, slot])
    variance = max(variance, 0.0) + dispersion * expected / exposure
    return block[TOTAL, slot] / exposure - expected, variance


@compile_kernel
def _score_field(block: Singles, dispersion: float, scratch: Singles) -> float:
    """Fill in each detector's information and score on the field. Return the former's sum."""
    weight_sum = 0.0
    for slot in range(block.shape[1]):
        weight = score = 0.0
        # Beside a strong source, an error in its model would pass for weather.
        is_clean = block[OFFSET, slot] < MAX_FIELD_OFFSET * block[LEVEL, slot]
        if block[EXPOSURE, slot] * block[USABLE, slot] > 0 and is_clean:
            innovation, variance = _compute_innovation(block, slot, dispersion)
            # An offset's error persists, so it must not be averaged down over blocks.
            variance += 4 * ERROR_VARIANCE * block[OFFSET, slot] ** 2
            limit = CLIP_SIGMAS * math.sqrt(variance)
            response = max(block[RESPONSE, slot], 0.0)
            weight = response * response / variance
            score = response * min(max(innovation, -limit), limit) / variance
        scratch[_WEIGHT, slot], scratch[_SCORE, slot] = weight, score
        weight_sum += weight
    return weight_sum


@compile_kernel
def _fit_polynomial(polynomials: Singles, scratch: Singles) -> float:
    """Fit the terms to the scores one after another, and return the constant term.

    The scores become the residuals'. The terms after the constant are summed in `_BROAD`.
    """
    weights, scores, broad = scratch[_WEIGHT], scratch[_SCORE], scratch[_BROAD]
    common = 0.0
    for term in range(POLYNOMIAL_COUNT):
        values = polynomials[term]
        score, information = np.float32(0), np.float32(POLYNOMIAL_RIDGE if term else 1e-9)
        for slot in range(len(weights)):
            score += values[slot] * scores[slot]
            information += values[slot] * values[slot] * weights[slot]
        coefficient = score / information
        for slot in range(len(weights)):
            scores[slot] -= coefficient * values[slot] * weights[slot]
            broad[slot] = broad[slot] + coefficient * values[slot] if term else 0
        if term == 0:
            common = float(coefficient)
    return common


@compile_kernel
def _smooth_scores(block: Singles, smoother: Singles, min_weight: float, scratch: Singles) -> float:
    """Average the residuals locally, and return the mean square of their running z values."""
    weights, scores = scratch[_WEIGHT], scratch[_SCORE]
    energy = 0.0
    for slot in range(len(weights)):
        row = smoother[POLYNOMIAL_COUNT + slot]
        weight = score = np.float32(0)
        for other in range(len(weights)):
            weight += row[other] * weights[other]
            score += row[other] * scores[other]
        # The squared Gaussian weights sum to half of the weights, except for the detector's own.
        z_value = score / math.sqrt(0.5 * (weight + weights[slot]) + 1e-9)
        block[TREND, slot] = TREND_MEMORY * block[TREND, slot] + TREND_INPUT * z_value
        energy += block[TREND, slot] ** 2
        scratch[_LOCAL, slot] = score / max(float(weight), min_weight)
    return energy / len(weights)


@compile_kernel
def _adapt_gains(block: Singles, scalars: Singles, common_z: float, energy: float) -> None:
    """Raise `activity` and `roughness` at once where the field lags, and lower them slowly."""
    trend = TREND_MEMORY * scalars[COMMON_TREND] + TREND_INPUT * common_z
    slope_square_sum = 0.0
    for slot in range(block.shape[1]):
        slope_square_sum += block[SLOPE, slot] ** 2
    activity = math.sqrt(slope_square_sum / block.shape[1]) / FULL_ACTIVITY_SLOPE
    activity = max(activity, 0.92 * scalars[ACTIVITY], (abs(trend) - 3) / 5, (energy - 5) / 12)
    activity = min(max(activity, min(scalars[RAIN] - 0.04, WET_ACTIVITY)), 1.0)
    roughness = max(0.97 * scalars[ROUGHNESS], min((energy - ROUGH_ENERGY) / 6, 2 * activity, 1.0))
    scalars[ACTIVITY], scalars[ROUGHNESS], scalars[COMMON_TREND] = activity, roughness, trend


@compile_kernel
def _update_field(block: Singles, scalars: Singles, smoother: Singles, scratch: Singles) -> None:
    slot_count = block.shape[1]
    weight_sum = _score_field(block, scalars[DISPERSION], scratch)
    common = _fit_polynomial(smoother, scratch)
    # The minimum keeps an isolated detector from determining its own field.
    energy = _smooth_scores(block, smoother, 7 * weight_sum / slot_count + 1e-9, scratch)
    damping = 0.995
    if weight_sum > 0:
        _adapt_gains(block, scalars, common * math.sqrt(weight_sum), energy)
    else:
        # The weather may have changed unseen.
        scalars[ACTIVITY], damping = min(scalars[ACTIVITY] + 0.02, 1.0), 0.8
    common_gain, broad_gain = 0.02 + 0.6 * scalars[ACTIVITY], 0.003 + 0.5 * scalars[ACTIVITY]
    local_gain = 0.002 + 0.05 * scalars[ACTIVITY] + 0.5 * scalars[ROUGHNESS]
    mean_slope = 0.0
    for slot in range(slot_count):
        mean_slope += block[SLOPE, slot] / slot_count
    mean_change = mean_slope
    for slot in range(slot_count):
        broad, local, slope = scratch[_BROAD, slot], scratch[_LOCAL, slot], block[SLOPE, slot]
        correction = common_gain * common + broad_gain * broad + local_gain * local
        scratch[_CORRECTION, slot] = min(max(correction, -2 * MAX_SLOPE), 2 * MAX_SLOPE)
        mean_change += scratch[_CORRECTION, slot] / slot_count
        change = common_gain**2 * common + broad_gain**2 * broad + 0.7 * local_gain**2 * local
        # Fine structure in the slopes is barely observed, and would ring without the last term.
        block[SLOPE, slot] = (
            damping * slope + 0.45 * change - (0.01 + 0.1 * local_gain) * (slope - mean_slope)
        )
        block[SLOPE, slot] = min(max(block[SLOPE, slot], -MAX_SLOPE), MAX_SLOPE)
    move_field(block, scratch[_CORRECTION])
    scalars[RAIN] = max(scalars[RAIN] * (1 - BLOCK_S / 14_400) + mean_change, 0.0)


@compile_kernel
def _start_detector(block: Singles, slot: int) -> None:
    exposure = block[EXPOSURE, slot]
    rate_cps = (block[TOTAL, slot] + 0.5) / exposure
    block[LEVEL, slot] = block[RESPONSE, slot] = max(rate_cps - block[OFFSET, slot], 0.1 * rate_cps)
    block[P_LL, slot] = 2 * (rate_cps + 1) / exposure + ERROR_VARIANCE * block[OFFSET, slot] ** 2
    block[P_RR, slot] = RESPONSE_VARIANCE * block[LEVEL, slot] ** 2
    block[P_LR, slot] = block[P_LE, slot] = block[P_RE, slot] = 0


@compile_kernel
def _repair_covariance(block: Singles, slot: int) -> None:
    """Undo rounding that makes the covariance indefinite, as extreme counts can cause."""
    floor = 1e-9 * block[LEVEL, slot] ** 2
    block[P_LL, slot], block[P_RR, slot] = (
        max(block[P_LL, slot], floor),
        max(block[P_RR, slot], floor),
    )
    limit = math.sqrt(float(block[P_LL, slot]) * float(block[P_RR, slot]))
    block[P_LR, slot] = min(max(block[P_LR, slot], -limit), limit)


@compile_kernel
def _update_detectors(block: Singles, scalars: Singles) -> None:
    # In dry weather the field's changes are estimation noise, which says nothing about responses.
    response_gate = min(max(10 * scalars[ACTIVITY] - 0.5, 0.0), 1.0)
    square_sum, sample_count = 0.0, 0
    for slot in range(block.shape[1]):
        if block[EXPOSURE, slot] * block[USABLE, slot] == 0:
            continue
        if block[LEVEL, slot] == 0:
            _start_detector(block, slot)
            continue
        innovation, variance = _compute_innovation(block, slot, scalars[DISPERSION])
        limit = CLIP_SIGMAS * math.sqrt(variance)
        innovation = min(max(innovation, -limit), limit)
        square_sum += innovation * innovation / variance
        sample_count += 1
        offset, weight = block[OFFSET, slot], 1 / variance
        level = block[P_LL, slot] + offset * block[P_LE, slot]
        response = block[P_LR, slot] + offset * block[P_RE, slot]
        error = block[P_LE, slot] + offset * block[P_EE, slot]
        step = level * weight * innovation
        block[LEVEL, slot] = max(block[LEVEL, slot] + step, MIN_LEVEL_CPS)
        block[ERROR, slot] += error * weight * innovation
        block[RESPONSE, slot] += response_gate * response * weight * innovation
        if scalars[LEARNED_S] < 600 and response_gate == 0:
            block[RESPONSE, slot] += step  # the prior follows the level while that is imprecise
        block[P_LL, slot] -= level * level * weight
        block[P_LR, slot] -= level * response * weight
        block[P_LE, slot] -= level * error * weight
        block[P_RR, slot] -= response_gate * (2 - response_gate) * response * response * weight
        block[P_RE, slot] -= response * error * weight
        block[P_EE, slot] = max(block[P_EE, slot] - error * error * weight, 1e-6)
        _repair_covariance(block, slot)
    if sample_count > 0:
        scalars[LEARNED_S] = min(scalars[LEARNED_S] + BLOCK_S, 86_400)
        memory_count = min(sample_count * scalars[LEARNED_S] / BLOCK_S + 400, 20_000)
        change = (square_sum - sample_count) / memory_count
        scalars[DISPERSION] = min(max(scalars[DISPERSION] * (1 + change), 1.0), 100.0)


@compile_kernel
def learn_blocks(
    counts: Counts,
    blocks: Singles,
    scalars: Singles,
    cursors: Indexes,
    smoother: Singles,
    scratch: Singles,
    time_s: int,
) -> None:
    """Learn every block that has settled at the second `time_s`."""
    open_blocks(counts, blocks, cursors, time_s // BLOCK_S)
    while (cursors[LEARNED] + 2) * BLOCK_S - 1 + SETTLE_S <= time_s:
        previous, index = cursors[LEARNED] % BLOCK_COUNT, (cursors[LEARNED] + 1) % BLOCK_COUNT
        for column in range(scalars.shape[1]):
            scalars[index, column] = scalars[previous, column]
        _predict(blocks[previous], blocks[index], scalars[index, ACTIVITY])
        _update_field(blocks[index], scalars[index], smoother, scratch)
        _update_detectors(blocks[index], scalars[index])
        cursors[LEARNED] += 1
