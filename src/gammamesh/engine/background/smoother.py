"""Each detector's background over the history, and the evidence for a step at every onset.

The mean count of a detector in a bin is

    y = level + response * field + departure * loading + excess + noise.

The level is a random walk. The response to rain is nearly constant. The departure, of unit
variance, is how this shower differs from it. It is renewed when a shower starts, and hardly
within one. Its loading is proportional to the response. The excess belongs to accepted changes,
which set its jumps. A Kalman filter runs forward over the bins, and the backward recursion of
de Jong and Penzer (Diagnosing shocks in time series, JASA 93, 1998) gives the score s and the
information I of a step of the level at every bin edge, with all four states marginalized. The log
likelihood ratio of a step a is a s - a^2 I / 2.

The filter's loops over the slots write few rows: the compiler checks each pair for an overlap.
"""

import math

import numpy as np

from gammamesh.engine.arrays import Floats, Indexes, compile_kernel
from gammamesh.engine.background.field import (
    BAND_COUNT,
    BAND_SIZES,
    MAX_RISE,
    MAX_RISE_PER_S,
    OUTLIER_SIGMAS,
    update_field,
)
from gammamesh.engine.parameters import PARAMETERS

# Rows of a state: the means, their covariance, the field, and the long-term dry level. A slot
# whose REFERENCE is 0 has not been learned.
LEVEL, RESPONSE, DEPARTURE, EXCESS = range(4)
P_LL, P_LR, P_LD, P_LE, P_RR, P_RD, P_RE, P_DD, P_DE, P_EE = range(4, 14)
FIELD, REFERENCE, ROW_COUNT = range(14, 17)
STATE_COUNT = EXCESS + 1
_COVARIANCE_ROWS = np.array(
    [
        [P_LL, P_LR, P_LD, P_LE],
        [P_LR, P_RR, P_RD, P_RE],
        [P_LD, P_RD, P_DD, P_DE],
        [P_LE, P_RE, P_DE, P_EE],
    ]
)

# The region's weather: the field's dry value, its decaying peak, its spread, its variances, and
# the most that it may have changed while it was not observed.
DRY_FIELD, PEAK, SPREAD, BAND_VARIANCES = range(4)
UNOBSERVED_RISE = BAND_VARIANCES + BAND_COUNT
WEATHER_COUNT = UNOBSERVED_RISE + 1

# Rows of a bin's inputs: excess = KEPT * excess + SHIFT, with further variances. The field is
# fitted to a slot with the weight 1 - MASKED. Before that, TRANSFER moves from the level to the
# excess, which changes no predicted rate.
KEPT, SHIFT, JUMP_VARIANCE, TRANSIENT_VARIANCE, MASKED = range(5)
TRANSFER, TRANSFER_VARIANCE, INPUT_COUNT = range(5, 8)
CORRECTED_INPUTS = [TRANSFER, TRANSFER_VARIANCE, SHIFT, JUMP_VARIANCE]

# Rows of a bin's outputs. The INSIDE rows are for an onset within the bin, which is left out.
# STEP_FIELD is the mean field after the onset, with the weights that its step estimate has.
SCORE, INFORMATION, STEP_FIELD = range(3)
INSIDE_SCORE, INSIDE_INFORMATION, INSIDE_STEP_FIELD, MEAN_FIELD, OUTPUT_COUNT = range(3, 8)

_GAIN, _PRECISION, _INNOVATION, _LOADING, _SCRATCH_COUNT = 0, 4, 5, 6, 7

DRY_FIELD_MARGIN = PARAMETERS.dry_field
START_FIELD = 2.25 * DRY_FIELD_MARGIN
"""A rise from below this is the start of a shower."""

DRY_MEMORY_S = PARAMETERS.dry_memory_s
LIFETIME_S = PARAMETERS.progeny_lifetime_s
FIELD_ERROR_SD = PARAMETERS.field_error_sd
RENEWAL_EXPONENT = PARAMETERS.renewal_exponent
MIN_RESPONSE_RATIO = 0.3
"""Relative to the level. Wind drives some rain under any shelter."""

RESPONSE_VARIANCE_PER_S = PARAMETERS.response_sd**2 / PARAMETERS.response_memory_s
REFERENCE_MEMORY_S = 7 * 86_400.0
MAX_DRIFT_S = 86_400.0
EXCESS_VARIANCE_PER_S = 0.05**2 / 3600
EXCESS_NOISE_S = 0.03**2 * PARAMETERS.shadow_s
"""Traffic modulates a source's excess, which matters once that is far above the background."""

MIN_READ_SHARE = 0.5
"""Fewer of the learned slots than this do not determine the field at the others."""

REACQUISITION_S = 8.0
"""[physics] Readings of this long measure a region's field to within a dry field."""

MAX_SQUARES = 12.0
"""[tuned] Bounds one slot's squared z in the moments, so that a step teaches no drift."""

FIELD_NOISE = DRY_FIELD_MARGIN / 4
"""[physics] The counting error of a region's fitted field."""

MAX_DRY_RISE, DRYING_S = 1.5 * DRY_FIELD_MARGIN, 100.0
"""[tuned] The dry value follows at most this much of a rise, and a fall within this time."""

RESPONSE_FLOOR = 0.1
"""Relative to the level. It keeps a sheltered detector from dividing its errors by nearly 0."""

MIN_RATE_RATIO, MIN_NOISE_RATIO, MIN_RATE_CPS = 0.05, 0.3, 1e-3
"""Floors, relative to the level and absolute, of a predicted rate and of its Poisson variance."""

RATE_ROW_COUNT = 4


@compile_kernel
def get_loading(state: Floats, slot: int, field: float, weather: Floats, sd: float) -> float:
    """Return the standard deviation, in cps, of what a known response leaves unexplained."""
    wetness = max(field - weather[DRY_FIELD] - DRY_FIELD_MARGIN, 0.0)
    square = state[RESPONSE, slot] ** 2 + max(state[P_RR, slot], 0.0)
    square += (MIN_RESPONSE_RATIO * state[REFERENCE, slot]) ** 2
    return math.sqrt(square * ((sd * wetness) ** 2 + (FIELD_ERROR_SD * weather[SPREAD]) ** 2))


@compile_kernel
def _predict_slot(state: Floats, slot: int, field: float, loading: float) -> tuple[float, ...]:
    """Return the mean, its variance, and its covariance with each of the four states."""
    s = state
    level = s[P_LL, slot] + field * s[P_LR, slot] + loading * s[P_LD, slot] + s[P_LE, slot]
    response = s[P_LR, slot] + field * s[P_RR, slot] + loading * s[P_RD, slot] + s[P_RE, slot]
    departure = s[P_LD, slot] + field * s[P_RD, slot] + loading * s[P_DD, slot] + s[P_DE, slot]
    excess = s[P_LE, slot] + field * s[P_RE, slot] + loading * s[P_DE, slot] + s[P_EE, slot]
    mean = s[LEVEL, slot] + field * s[RESPONSE, slot] + loading * s[DEPARTURE, slot]
    variance = max(level + field * response + loading * departure + excess, 0.0)
    return mean + s[EXCESS, slot], variance, level, response, departure, excess


@compile_kernel
def predict_rates(state: Floats, weather: Floats, field: Floats, repeat_sd: float) -> Floats:
    """Return [4, slots]: the mean rate and its variance, then both without the excess."""
    out = np.empty((RATE_ROW_COUNT, len(field)))
    for slot in range(len(field)):
        loading = get_loading(state, slot, field[slot], weather, repeat_sd)
        mean, variance, _, _, _, excess = _predict_slot(state, slot, field[slot], loading)
        floor = MIN_RATE_RATIO * state[REFERENCE, slot] + MIN_RATE_CPS
        out[0, slot], out[1, slot] = max(mean, floor), variance
        out[2, slot] = max(mean - state[EXCESS, slot], floor)
        out[3, slot] = max(variance - 2 * excess + state[P_EE, slot], 0.0)
    return out


@compile_kernel
def add_field_variance(rates: Floats, state: Floats, weather: Floats) -> None:
    """Add the variance of the field to both variances of `predict_rates`."""
    variance = (weather[UNOBSERVED_RISE] / OUTLIER_SIGMAS) ** 2
    for band in range(BAND_COUNT):
        variance += weather[BAND_VARIANCES + band] * BAND_SIZES[band] / state.shape[1]
    for row in range(1, RATE_ROW_COUNT, 2):
        for slot in range(state.shape[1]):
            rates[row, slot] += variance * state[RESPONSE, slot] ** 2


@compile_kernel
def _scale_state(state: Floats, index: int, factors: Floats) -> None:
    """Multiply the state `index` by `factors` [slots], in its mean and its covariances."""
    changed_count = 0
    for slot in range(len(factors)):
        changed_count += factors[slot] != 1
    if changed_count:
        for row in (index, _COVARIANCE_ROWS[index, index]):
            for slot in range(len(factors)):
                state[row, slot] *= factors[slot]
        for other in range(STATE_COUNT):
            row = _COVARIANCE_ROWS[index, other]
            for slot in range(len(factors)):
                state[row, slot] *= factors[slot]


@compile_kernel
def _apply_inputs(state: Floats, inputs: Floats, drift_variance: float, elapsed_s: float) -> None:
    for slot in range(state.shape[1]):
        square = state[REFERENCE, slot] ** 2
        state[P_LL, slot] += drift_variance * square
        state[P_RR, slot] += RESPONSE_VARIANCE_PER_S * elapsed_s * square
    if inputs[TRANSFER_VARIANCE].any():
        state[LEVEL] -= inputs[TRANSFER]
        state[EXCESS] += inputs[TRANSFER]
        state[P_LL] += inputs[TRANSFER_VARIANCE]
        state[P_LE] -= inputs[TRANSFER_VARIANCE]
        state[P_EE] += inputs[TRANSFER_VARIANCE]
    _scale_state(state, EXCESS, inputs[KEPT])
    for slot in range(state.shape[1]):
        excess = state[EXCESS, slot] = state[EXCESS, slot] + inputs[SHIFT, slot]
        state[P_EE, slot] += inputs[JUMP_VARIANCE, slot]
        state[P_EE, slot] += EXCESS_VARIANCE_PER_S * elapsed_s * excess * excess


@compile_kernel
def _update_weather(state: Floats, weather: Floats, elapsed_s: float) -> float:
    """Follow the field's dry value and peak. Return the share of the departures that remains."""
    count = total = squares = 1e-30
    highest = -1e30
    for slot in range(state.shape[1]):
        weight = 1.0 if state[REFERENCE, slot] > 0 else 0.0
        count += weight
        total += weight * state[FIELD, slot]
        squares += weight * state[FIELD, slot] ** 2
        highest = max(highest, state[FIELD, slot] if weight else -1e30)
    mean = total / count
    # A shower that only grazes the region hardly moves the mean or the standard deviation.
    spread = max(math.sqrt(max(squares / count - mean * mean, 0.0)), (highest - mean) / 2)
    rise = mean - weather[DRY_FIELD]
    weather[DRY_FIELD] += (
        min(rise, MAX_DRY_RISE) * elapsed_s / (elapsed_s + (DRY_MEMORY_S if rise > 0 else DRYING_S))
    )
    weather[SPREAD] = max(spread - FIELD_NOISE, 0.0)
    wetness = max(mean - weather[DRY_FIELD] - DRY_FIELD_MARGIN, 0.0) + weather[SPREAD]
    peak = weather[PEAK] * math.exp(-elapsed_s / LIFETIME_S)
    weather[PEAK] = max(peak, wetness)
    # Renewed throughout a rise, a departure would average out, and `repeat_sd` be learned too low.
    before, after = peak + FIELD_NOISE, weather[PEAK] + FIELD_NOISE
    start_share = min(before, START_FIELD) / min(after, START_FIELD)
    return float(start_share * (before / after / start_share) ** RENEWAL_EXPONENT)


@compile_kernel
def _update_unobserved_rise(weather: Floats, read_share: float, width_s: float) -> None:
    """Raise the bound while few slots are read, and lower it once most are."""
    if read_share < MIN_READ_SHARE:
        rise = min(weather[UNOBSERVED_RISE] + MAX_RISE_PER_S * width_s, MAX_RISE)
    else:
        rise = weather[UNOBSERVED_RISE] * math.exp(-width_s / REACQUISITION_S)
    weather[UNOBSERVED_RISE] = rise


@compile_kernel
def renew_departures(state: Floats, share: float) -> None:
    """Keep `share` of each departure, and add the noise that restores its unit variance."""
    for slot in range(state.shape[1]):
        state[DEPARTURE, slot] *= share
        state[P_LD, slot] *= share
        state[P_RD, slot] *= share
        state[P_DE, slot] *= share
        state[P_DD, slot] = 1 + share * share * (state[P_DD, slot] - 1)


@compile_kernel
def _get_noise(mean: float, excess: float, reference: float, dispersion: float) -> float:
    """Return the variance of one reading."""
    floor = MIN_NOISE_RATIO * reference + MIN_RATE_CPS
    return dispersion * max(mean, floor) + EXCESS_NOISE_S * excess * excess


@compile_kernel
def _absorb_bin(
    state: Floats,
    scratch: Floats,
    totals: Floats,
    exposures: Floats,
    transients: Floats,
    dispersion: float,
) -> None:
    for slot in range(len(totals)):
        field, loading = state[FIELD, slot], scratch[_LOADING, slot]
        mean, variance, level, response, departure, excess = _predict_slot(
            state, slot, field, loading
        )
        exposure = exposures[slot] if state[REFERENCE, slot] > 0 else 0.0
        noise = _get_noise(mean, state[EXCESS, slot], state[REFERENCE, slot], dispersion)
        scale = 1 / (noise + exposure * (variance + transients[slot]))
        scratch[_PRECISION, slot] = exposure * scale
        scratch[_INNOVATION, slot] = (totals[slot] - exposure * mean) * scale * (exposure > 0)
        scratch[_GAIN + LEVEL, slot], scratch[_GAIN + RESPONSE, slot] = level, response
        scratch[_GAIN + DEPARTURE, slot], scratch[_GAIN + EXCESS, slot] = departure, excess
    for one in range(STATE_COUNT):
        for slot in range(len(totals)):
            covariance = scratch[_GAIN + one, slot]
            scratch[_GAIN + one, slot] = gain = covariance * scratch[_PRECISION, slot]
            state[one, slot] += covariance * scratch[_INNOVATION, slot]
            state[_COVARIANCE_ROWS[one, one], slot] -= gain * covariance
        for other in range(one + 1, STATE_COUNT):  # their rows still hold the covariances
            row = _COVARIANCE_ROWS[one, other]
            for slot in range(len(totals)):
                state[row, slot] -= scratch[_GAIN + one, slot] * scratch[_GAIN + other, slot]


@compile_kernel
def run_filter(
    prior: Floats,
    prior_weather: Floats,
    edges_s: Indexes,
    sums: Floats,
    inputs: Floats,
    modes: Floats,
    bands: Indexes,
    band_scales: Floats,
    drift_variance_per_s: float,
    repeat_sd: float,
    dispersion: float,
) -> tuple[Floats, Floats, Floats, Floats]:
    """Return the states and weather at every edge, and what `run_smoother` needs of each bin."""
    bin_count, slot_count = len(edges_s) - 1, prior.shape[1]
    states = np.empty((bin_count + 1, ROW_COUNT, slot_count))
    weathers = np.empty((bin_count + 1, WEATHER_COUNT))
    scratches = np.empty((bin_count, _SCRATCH_COUNT, slot_count))
    remaining = np.empty(bin_count)
    errors, weights = np.empty(slot_count), np.empty(slot_count)
    previous_s, source, source_weather = 0.0, prior, prior_weather
    for index in range(bin_count + 1):
        state, weather = states[index], weathers[index]
        for row in range(ROW_COUNT):
            for slot in range(slot_count):
                state[row, slot] = source[row, slot]
        for column in range(WEATHER_COUNT):
            weather[column] = source_weather[column]
        source, source_weather = state, weather
        if index == 0:
            continue
        width_s = min(float(edges_s[index] - edges_s[index - 1]), MAX_DRIFT_S)
        elapsed_s, previous_s = (width_s + previous_s) / 2, width_s
        totals, exposures = sums[0, index - 1], sums[1, index - 1]
        transients, scratch = inputs[index - 1, TRANSIENT_VARIANCE], scratches[index - 1]
        _apply_inputs(state, inputs[index - 1], drift_variance_per_s * width_s / 2, width_s)
        learned_count = read_count = 1e-9
        for slot in range(slot_count):
            field, reference = state[FIELD, slot], state[REFERENCE, slot]
            learned_count += reference > 0
            read_count += (reference > 0) & (exposures[slot] > 0)
            loading = get_loading(state, slot, field, weather, repeat_sd)
            mean, variance, _, _, _, _ = _predict_slot(state, slot, field, loading)
            exposure = exposures[slot] if reference > 0 else 0.0
            noise = _get_noise(mean, state[EXCESS, slot], reference, dispersion)
            response = max(state[RESPONSE, slot], RESPONSE_FLOOR * reference + 1e-9)
            errors[slot] = (totals[slot] / max(exposure, 1.0) - mean) / response
            weights[slot] = (1 - inputs[index - 1, MASKED, slot]) * (
                response**2 * exposure / (noise + exposure * (variance + transients[slot]))
            )
        weather[UNOBSERVED_RISE] = update_field(
            state[FIELD],
            weather[BAND_VARIANCES:UNOBSERVED_RISE],
            errors,
            weights,
            modes,
            bands,
            band_scales,
            weather[PEAK],
            elapsed_s,
            weather[UNOBSERVED_RISE],
        )
        _update_unobserved_rise(weather, read_count / learned_count, width_s)
        share = remaining[index - 1] = _update_weather(state, weather, width_s)
        renew_departures(state, share)
        for slot in range(slot_count):
            field = state[FIELD, slot]
            scratch[_LOADING, slot] = get_loading(state, slot, field, weather, repeat_sd)
        _absorb_bin(state, scratch, totals, exposures, transients, dispersion)
        rate = min(width_s / REFERENCE_MEMORY_S, 1.0)
        for slot in range(slot_count):
            reference = state[REFERENCE, slot]
            state[P_LL, slot] += drift_variance_per_s * width_s / 2 * reference * reference
            dry_cps = state[LEVEL, slot] + state[RESPONSE, slot] * weather[DRY_FIELD]
            state[REFERENCE, slot] += rate * min(
                max(dry_cps - reference, -reference / 2), reference
            )
    return states, weathers, scratches, remaining


@compile_kernel
def run_smoother(
    states: Floats,
    scratches: Floats,
    remaining: Floats,
    edges_s: Indexes,
    inputs: Floats,
    variances: Floats,
) -> tuple[Floats, Floats]:
    """Return the outputs [bins, OUTPUT_COUNT, slots], and the moments [bins, 2, 2].

    The moments are the observed and expected squared scores of the level's and the departure's
    process noise. The observed ones are scaled by `variances`, those of the drift per second and of
    a departure, so their ratio is a new estimate of that variance (MacKay, Bayesian interpolation,
    Neural Computation 4, 1992).
    """
    bin_count, slot_count = len(scratches), states.shape[2]
    outputs = np.empty((bin_count, OUTPUT_COUNT, slot_count))
    moments = np.zeros((bin_count, 2, 2))
    b = np.zeros((P_EE + 1, slot_count))  # de Jong's r and N, in the rows of a state
    field_sums, shares, total_s = np.zeros(slot_count), np.empty(slot_count), 0.0
    for index in range(bin_count - 1, -1, -1):
        scratch, out, state = scratches[index], outputs[index], states[index + 1]
        width_s, share = float(edges_s[index + 1] - edges_s[index]), remaining[index]
        for slot in range(slot_count):
            k0, k1 = scratch[_GAIN + LEVEL, slot], scratch[_GAIN + RESPONSE, slot]
            k2, k3 = scratch[_GAIN + DEPARTURE, slot], scratch[_GAIN + EXCESS, slot]
            field, loading = state[FIELD, slot], scratch[_LOADING, slot]
            n0 = b[P_LL, slot] * k0 + b[P_LR, slot] * k1 + b[P_LD, slot] * k2 + b[P_LE, slot] * k3
            n1 = b[P_LR, slot] * k0 + b[P_RR, slot] * k1 + b[P_RD, slot] * k2 + b[P_RE, slot] * k3
            n2 = b[P_LD, slot] * k0 + b[P_RD, slot] * k1 + b[P_DD, slot] * k2 + b[P_DE, slot] * k3
            n3 = b[P_LE, slot] * k0 + b[P_RE, slot] * k1 + b[P_DE, slot] * k2 + b[P_EE, slot] * k3
            d = scratch[_PRECISION, slot] + k0 * n0 + k1 * n1 + k2 * n2 + k3 * n3
            u = scratch[_INNOVATION, slot] - k0 * b[LEVEL, slot] - k1 * b[RESPONSE, slot]
            u -= k2 * b[DEPARTURE, slot] + k3 * b[EXCESS, slot]
            leverage = n0 / (d + 1e-30)
            out[INSIDE_SCORE, slot] = b[LEVEL, slot] + leverage * u
            out[INSIDE_INFORMATION, slot] = b[P_LL, slot] - leverage * n0
            cross = b[P_LR, slot] - leverage * n1
            out[INSIDE_STEP_FIELD, slot] = cross / (abs(out[INSIDE_INFORMATION, slot]) + 1e-12)
            b[LEVEL, slot] += u
            b[RESPONSE, slot] += field * u
            b[DEPARTURE, slot] += loading * u
            b[EXCESS, slot] += u
            b[P_LL, slot] += d - 2 * n0
            b[P_LR, slot] += field * (d - n0) - n1
            b[P_LD, slot] += loading * (d - n0) - n2
            b[P_LE, slot] += d - n0 - n3
            b[P_RR, slot] += field * (field * d - 2 * n1)
            b[P_RD, slot] += loading * (field * d - n1) - field * n2
            b[P_RE, slot] += field * (d - n3) - n1
            b[P_DD, slot] += loading * (loading * d - 2 * n2)
            b[P_DE, slot] += loading * (d - n3) - n2
            b[P_EE, slot] += d - 2 * n3
            out[SCORE, slot], out[INFORMATION, slot] = b[LEVEL, slot], b[P_LL, slot]
            out[STEP_FIELD, slot] = b[P_LR, slot] / (abs(b[P_LL, slot]) + 1e-12)
        # A bin without readings says nothing about the field, so it has no weight in the mean.
        coverage = 0.0
        for slot in range(slot_count):
            coverage += scratch[_PRECISION, slot] > 0
        weight = width_s * coverage + 1e-9
        total_s += weight
        drift = variances[0] * min(width_s, MAX_DRIFT_S)
        observed = expected = departed = allowed = 0.0
        for slot in range(slot_count):
            field_sums[slot] += weight * state[FIELD, slot]
            out[MEAN_FIELD, slot] = field_sums[slot] / total_s
            square = state[REFERENCE, slot] ** 2
            observed += square * min(b[LEVEL, slot] ** 2, MAX_SQUARES * b[P_LL, slot])
            expected += square * b[P_LL, slot]
            departed += min(b[DEPARTURE, slot] ** 2, MAX_SQUARES * b[P_DD, slot])
            allowed += b[P_DD, slot]
        moments[index, 0, 0], moments[index, 0, 1] = (
            variances[0] * drift * observed,
            drift * expected,
        )
        moments[index, 1, 0] = variances[1] * (1 - share * share) * departed
        moments[index, 1, 1] = (1 - share * share) * allowed
        shares[:] = share
        _scale_state(b, DEPARTURE, shares)
        _scale_state(b, EXCESS, inputs[index, KEPT])
    return outputs, moments


@compile_kernel
def whiten_steps(
    states: Floats,
    scratches: Floats,
    remaining: Floats,
    inputs: Floats,
    slots: Indexes,
    template: Floats,
) -> Floats:
    """Return W [bins, slots x bins]: the standardized innovations of `template` from each bin on.

    The filter is linear for given gains, so W W' is the information matrix of those steps.
    """
    bin_count = len(scratches)
    out = np.zeros((bin_count, len(slots) * bin_count))
    absorbed = np.empty((STATE_COUNT, bin_count))
    for number, slot in enumerate(slots):
        absorbed[:] = 0
        for index in range(bin_count):
            scratch, field = scratches[index], states[index + 1, FIELD, slot]
            scale = template[slot] * math.sqrt(scratch[_PRECISION, slot])
            for onset in range(index + 1):
                absorbed[DEPARTURE, onset] *= remaining[index]
                absorbed[EXCESS, onset] *= inputs[index, KEPT, slot]
                error = 1 - absorbed[LEVEL, onset] - field * absorbed[RESPONSE, onset]
                error -= scratch[_LOADING, slot] * absorbed[DEPARTURE, onset]
                error -= absorbed[EXCESS, onset]
                out[onset, number * bin_count + index] = scale * error
                for row in range(STATE_COUNT):
                    absorbed[row, onset] += scratch[_GAIN + row, slot] * error
    return out
