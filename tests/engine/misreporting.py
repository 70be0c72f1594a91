"""The ways in which counters misreport. Each takes and returns rows [rows, counters]."""

import numpy as np

from gammamesh.model.status import DetectorFault


def sum_window(rows, length):
    """Return the moving sums of `length` rows. The first rows stand in for earlier ones."""
    totals = np.vstack([np.resize(rows[length::-1], (length, rows.shape[1])), rows]).cumsum(axis=0)
    return totals[length:] - totals[:-length]


def stall(rows, filler):
    """Every 12 rows, report `filler` for 3 rows and then the sum of all 4."""
    rows = rows.copy()
    for first in range(0, len(rows) - 4, 12):
        rows[first + 3] = rows[first : first + 4].sum(axis=0)
        rows[first : first + 3] = filler
    return rows


def stall_once(rows, filler):
    reported = np.full_like(rows, filler)
    reported[-1] = rows.sum(axis=0)
    return reported


def corrupt(rows, distort):
    is_corrupt = (np.arange(len(rows)) % 17 == 0)[:, None]
    return np.where(is_corrupt, distort(rows), rows)


def add_noise(rows, generator, dispersion=10):
    shapes = rows.mean(axis=0) / (dispersion - 1)
    return generator.poisson(generator.gamma(shapes, rows.mean(axis=0) / shapes, rows.shape))


MISREPORTS = {
    "zeros": (DetectorFault.OFFLINE_ZEROS, lambda rows, *_: 0 * rows),
    "frozen": (DetectorFault.STUCK, lambda rows, *_: 0 * rows + rows[0]),
    "sentinel": (DetectorFault.STUCK, lambda rows, *_: 0 * rows + 65_535),
    "stalls": (DetectorFault.CATCH_UP_SUMS, lambda rows, *_: stall(rows, -1)),
    "zero_stalls": (DetectorFault.CATCH_UP_SUMS, lambda rows, *_: stall(rows, 0)),
    "long_stall": (DetectorFault.CATCH_UP_SUMS, lambda rows, *_: stall_once(rows, -1)),
    "long_zero_stall": (DetectorFault.CATCH_UP_SUMS, lambda rows, *_: stall_once(rows, 0)),
    "bit_flips": (
        DetectorFault.CORRUPT_READINGS,
        lambda rows, *_: corrupt(rows, lambda values: values ^ 1 << 15),
    ),
    "all_ones": (
        DetectorFault.CORRUPT_READINGS,
        lambda rows, *_: corrupt(rows, lambda values: 0 * values + 65_535),
    ),
    "times_60": (DetectorFault.COUNTS_PER_MINUTE, lambda rows, *_: 60 * rows),
    "scaled_to_minute": (
        DetectorFault.COUNTS_PER_MINUTE,
        lambda rows, interval_s, _: 60 // interval_s * rows,
    ),
    "last_minute": (
        DetectorFault.COUNTS_PER_MINUTE,
        lambda rows, interval_s, _: sum_window(rows, 60 // interval_s),
    ),
    "running_total": (DetectorFault.RUNNING_TOTAL, lambda rows, *_: rows.cumsum(axis=0)),
    "wrapping_total": (DetectorFault.RUNNING_TOTAL, lambda rows, *_: rows.cumsum(axis=0) % 2**16),
    "moving_average": (
        DetectorFault.MOVING_AVERAGE,
        lambda rows, *_: (sum_window(rows, 10) + 5) // 10,
    ),
    "noisy": (DetectorFault.NOISY, lambda rows, _, generator: add_noise(rows, generator)),
}
"""Name: (the fault to be reported, a function of the rows, their interval and a generator)."""


def copy_rows(rows, first_row, slots, originals, lag):
    """From `first_row` on, make `slots` repeat what `originals` reported `lag` rows earlier."""
    rows = rows.copy()
    for row in range(first_row, len(rows)):
        rows[row, slots] = rows[row - lag, originals]
    return rows


def find_nearest(site, point, count):
    return np.argsort(np.linalg.norm(site.points - point, axis=1))[:count]


OVERLOADS = {
    "zero": lambda rates, generator: np.where(rates > 8000, 0, generator.poisson(rates)),
    "clip": lambda rates, generator: np.minimum(generator.poisson(rates), 4000),
    "wrap": lambda rates, generator: generator.poisson(rates) % 4096,
    "fold_back": lambda rates, generator: generator.poisson(rates * np.exp(-rates / 20_000)),
}
"""What counters read at true `rates` [seconds, counters] that overload them."""
