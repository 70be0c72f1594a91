"""Counter-based random numbers: each value is a function of a key and a second only.

Any process therefore draws the same count for a detector and a second, in any order.
"""

import functools
import math

import numpy as np
from numpy.typing import NDArray

from gammamesh.model.kernel import compile_cached
from gammamesh.model.reading import NO_READING

Keys = NDArray[np.uint64]
Rates = NDArray[np.float32]

EVENT_CELL_S = 64
"""Each detector has at most one vehicle and one outage in each interval of this length."""

_GOLDEN_RATIO = np.uint64(0x9E3779B97F4A7C15)
_TABLE_ROWS_PER_CPS = 8
_TABLE_LIMIT_CPS = 128
_TABLE_WIDTH = 256
_MAX_OUTAGE_S = 30


@functools.partial(compile_cached, inline="always")
def _mix(value: np.uint64) -> np.uint64:
    """The SplitMix64 output function (Steele, Lea and Flood, 2014)."""
    value = (value ^ (value >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    value = (value ^ (value >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return value ^ (value >> np.uint64(31))


@functools.partial(compile_cached, inline="always")
def _hash(key: np.uint64, counter: int) -> np.uint64:
    return _mix(key + np.uint64(counter) * _GOLDEN_RATIO)


@functools.partial(compile_cached, inline="always")
def _convert_to_unit(bits: np.uint64) -> float:
    return (np.int64(bits >> np.uint64(11)) + 0.5) * 2.0**-53


@compile_cached
def _derive_keys(keys: Keys, salt: np.uint64) -> Keys:
    derived = np.empty_like(keys)
    for index in range(len(keys)):
        derived[index] = _mix(_mix(keys[index] + _GOLDEN_RATIO) ^ salt)
    return derived


def derive_keys(keys: Keys, label: str, seed: int = 0) -> Keys:
    """Return one independent key for each of `keys`, for the purpose `label`."""
    salt = np.random.SeedSequence([seed, *label.encode()]).generate_state(1, np.uint64)[0]
    return _derive_keys(keys, salt)


def draw_uniform(keys: Keys, label: str) -> NDArray[np.float64]:
    """Return one value in (0, 1) for each key."""
    return ((derive_keys(keys, label) >> np.uint64(12)) + 0.5) * 2.0**-52


def draw_normal(keys: Keys, label: str) -> NDArray[np.float64]:
    """Return one standard normal value for each key (Box-Muller)."""
    radius = np.sqrt(-2 * np.log(draw_uniform(keys, f"{label} radius")))
    return np.asarray(radius * np.cos(2 * np.pi * draw_uniform(keys, f"{label} angle")))


@compile_cached
def _fill_alias_row(row: Keys, mean: float) -> None:
    """Vose's alias table of Poisson(mean): 56 bits of threshold above 8 bits of alias."""
    weights = np.empty(_TABLE_WIDTH)
    weights[0] = math.exp(-mean) * _TABLE_WIDTH
    for count in range(1, _TABLE_WIDTH):
        weights[count] = weights[count - 1] * mean / count
    small = [count for count in range(_TABLE_WIDTH) if weights[count] < 1]
    large = [count for count in range(_TABLE_WIDTH) if weights[count] >= 1]
    row[:] = np.arange(_TABLE_WIDTH)
    while small and large:
        count, alias = small.pop(), large[-1]
        row[count] = (np.uint64(weights[count] * 2.0**56) << np.uint64(8)) | np.uint64(alias)
        weights[alias] -= 1 - weights[count]
        if weights[alias] < 1:
            small.append(large.pop())


@functools.cache
def build_alias_table() -> Keys:
    """Return the alias tables of every mean that is a multiple of 1/8 below 128."""
    table = np.empty((_TABLE_LIMIT_CPS * _TABLE_ROWS_PER_CPS, _TABLE_WIDTH), np.uint64)
    for row_index, row in enumerate(table):
        _fill_alias_row(row, row_index / _TABLE_ROWS_PER_CPS)
    return table


@compile_cached
def _draw_large_poisson(mean: float, key: np.uint64) -> int:
    """Transformed rejection with squeeze (Hoermann, 1993), for a mean of 10 or more."""
    b = 0.931 + 2.53 * math.sqrt(mean)
    a = -0.059 + 0.02483 * b
    attempt = 0
    while True:
        attempt += 2
        u = _convert_to_unit(_hash(key, attempt)) - 0.5
        v = _convert_to_unit(_hash(key, attempt + 1))
        margin = 0.5 - abs(u)
        count = math.floor(min(max((2 * a / margin + b) * u + mean + 0.43, -1.0), 1e18))
        if margin >= 0.07 and v <= 0.9277 - 3.6224 / (b - 2):
            return count
        if count >= 0:
            envelope = v * (1.1239 + 1.1328 / (b - 3.4)) / (a / margin**2 + b)
            if math.log(envelope) <= count * math.log(mean) - mean - math.lgamma(count + 1):
                return count


@compile_cached
def _invert_poisson(mean: float, tail: float) -> int:
    """Return the Poisson(mean) value whose upper tail probability is `tail`, for a small mean."""
    term = math.exp(-mean)
    remainder = 1 - term
    count = 0
    while tail < remainder and count < 20:
        count += 1
        term *= mean / count
        remainder -= term
    return count


@compile_cached
def draw_poisson(
    rates: Rates, keys: Keys, first_s: int, table: Keys, dead_time_s: float, limit: int
) -> NDArray[np.int32]:
    """Return exact Poisson counts for `rates` [seconds, detectors], clipped at `limit`.

    A count is the sum of one from the alias table and one for the rate's remainder. Dead time
    and `limit` apply from 128 cps, below which 2 us of dead time removes under 0.03%.
    """
    counts = np.empty(rates.shape, np.int32)
    pending = np.empty(rates.shape[1], np.int64)
    for row in range(rates.shape[0]):
        # The first loop has no unpredictable branch; it lists the few readings that need more.
        pending_count = 0
        for column in range(rates.shape[1]):
            rate = max(np.float64(rates[row, column]), 0.0)
            bits = _hash(keys[column], first_s + row)
            table_row = int(min(rate * _TABLE_ROWS_PER_CPS, len(table) - 1))
            bucket = bits & np.uint64(255)
            entry = table[table_row, bucket]
            is_direct = np.uint64((bits >> np.uint64(8)) < (entry >> np.uint64(8)))
            alias = entry & np.uint64(255)
            counts[row, column] = alias + is_direct * (bucket - alias)
            remainder = rate - table_row / _TABLE_ROWS_PER_CPS
            pending[pending_count] = column
            pending_count += (_convert_to_unit(_hash(bits, 1)) < remainder) | (
                rate >= _TABLE_LIMIT_CPS
            )
        for column in pending[:pending_count]:
            rate = np.float64(rates[row, column])
            bits = _hash(keys[column], first_s + row)
            if rate >= _TABLE_LIMIT_CPS:
                count = _draw_large_poisson(rate, bits)
                counts[row, column] = min(round(count / (1 + count * dead_time_s)), limit)
            else:
                remainder = rate - int(rate * _TABLE_ROWS_PER_CPS) / _TABLE_ROWS_PER_CPS
                counts[row, column] += _invert_poisson(remainder, _convert_to_unit(_hash(bits, 1)))
    return counts


@functools.partial(compile_cached, inline="always")
def _draw_event_rows(
    bits: np.uint64, cell: int, first_s: int, shortest_s: int, longest_s: int
) -> tuple[int, int]:
    """Return the (start, end) rows, clipped at 0, of an event inside the interval `cell`."""
    length_s = shortest_s + int(_convert_to_unit(_hash(bits, 1)) * (longest_s - shortest_s + 1))
    offset_s = int(_convert_to_unit(_hash(bits, 2)) * (EVENT_CELL_S - length_s + 1))
    start = cell * EVENT_CELL_S + offset_s - first_s
    return max(start, 0), max(start + length_s, 0)


@compile_cached
def apply_vehicle_shadows(rates: Rates, keys: Keys, first_s: int, per_hour: float) -> None:
    """Scale `rates` down in place while a vehicle passes."""
    probability = per_hour * EVENT_CELL_S / 3600
    for cell in range(first_s // EVENT_CELL_S, (first_s + len(rates) - 1) // EVENT_CELL_S + 1):
        for column in range(len(keys)):
            bits = _hash(keys[column], cell)
            if _convert_to_unit(bits) < probability:
                start, end = _draw_event_rows(bits, cell, first_s, 3, 20)
                rates[start:end, column] *= 0.7 + 0.25 * _convert_to_unit(_hash(bits, 3))


@compile_cached
def remove_readings(counts: NDArray[np.int32], keys: Keys, first_s: int, fraction: float) -> None:
    """Replace about `fraction` of `counts` by NO_READING in place: half singly, half in runs."""
    run_probability = fraction * EVENT_CELL_S / (_MAX_OUTAGE_S + 1)
    log_survival = math.log1p(-fraction / 2)
    for cell in range(first_s // EVENT_CELL_S, (first_s + len(counts) - 1) // EVENT_CELL_S + 1):
        for column in range(len(keys)):
            bits = _hash(keys[column], cell)
            if _convert_to_unit(bits) < run_probability:
                start, end = _draw_event_rows(bits, cell, first_s, 1, _MAX_OUTAGE_S)
                counts[start:end, column] = NO_READING
            offset_s = -1
            while True:
                gap_s = math.log(_convert_to_unit(_hash(bits, offset_s + 4))) / log_survival
                offset_s += 1 + int(min(gap_s, EVENT_CELL_S))
                row = cell * EVENT_CELL_S + offset_s - first_s
                if offset_s >= EVENT_CELL_S or row >= len(counts):
                    break
                if row >= 0:
                    counts[row, column] = NO_READING


@compile_cached
def interpolate_rows(knots: Rates, offset_s: int, second_count: int, interval_s: int) -> Rates:
    """Return `second_count` rows, from `offset_s` after the first of `knots`, linearly."""
    rates = np.empty((second_count, knots.shape[1]), np.float32)
    for row in range(second_count):
        knot, phase_s = divmod(offset_s + row, interval_s)
        weight = np.float32(phase_s / interval_s)
        for column in range(knots.shape[1]):
            lower = knots[knot, column]
            rates[row, column] = lower + weight * (knots[knot + 1, column] - lower)
    return rates
