"""Distinguishes a passing source from bursts, in counts that include quarantined detectors.

Whatever stands still, such as a faulty cable, is one pattern times one time course. So two adjacent
detectors of which each is low while the other one peaks have seen something move.
"""

from typing import NamedTuple

import numpy as np

from gammamesh.engine.arrays import Counts, Flags, Floats, Indexes
from gammamesh.engine.detection.pulse_search import compute_moving_means
from gammamesh.engine.geometry import Geometry
from gammamesh.model.reading import NO_READING

PEAK_S, MAX_GAP_S, REACH_SPACINGS = 3, 20, 2.5
"""[physics] The duration of a vehicle's peak, and the most time and distance to its next one."""

PEAK_SIGMAS, LOW_SHARE = 4.0, 0.5
"""[tuned] The minimum z of a peak, and the share of its height below which a detector is low."""


class Peaks(NamedTuple):
    """Runs of high counts at `slots`, in the rows from `firsts` up to `ends`.

    A peak `is_lagged` if an adjacent mast has one just before or after it.
    """

    slots: Indexes
    firsts: Indexes
    ends: Indexes
    is_lagged: Flags


def find_peaks(geometry: Geometry, counts: Counts, dispersion: float) -> Peaks:
    """Return the peaks of `counts` [seconds, slots] above each slot's median."""
    excess_cps, sigmas = _smooth_excess(counts, dispersion)
    slots, edges = np.diff(sigmas > PEAK_SIGMAS, axis=1, prepend=False, append=False).nonzero()
    slots, firsts, ends = slots[::2], edges[::2], edges[1::2]
    spans = zip(slots.tolist(), firsts.tolist(), ends.tolist(), strict=True)
    tops = firsts + np.array([excess_cps[slot, a:b].argmax() for slot, a, b in spans], np.int64)
    is_adjacent = _find_adjacent(geometry) & (geometry.groups[:, None] != geometry.groups)
    is_pair = np.maximum.outer(firsts, firsts) <= np.minimum.outer(ends, ends) + MAX_GAP_S
    own, other = (is_pair & is_adjacent[np.ix_(slots, slots)]).nonzero()
    is_lag = np.ones(len(own), bool)
    for low, high in (own, other), (other, own):
        is_lag &= counts[tops[high], slots[low]] >= 0
        limits_cps = LOW_SHARE * excess_cps[slots[low], tops[low]]
        is_lag &= excess_cps[slots[low], tops[high]] < limits_cps
    return Peaks(slots, firsts, ends, np.isin(np.arange(len(slots)), own[is_lag]))


def may_be_passage(peaks: Peaks, slots: tuple[int, ...], first_row: int, row_count: int) -> bool:
    """Return whether most peaks of `slots` after `first_row` are lagged, or all may still be."""
    is_own = np.isin(peaks.slots, slots) & (peaks.ends > first_row)
    is_decided = is_own & (peaks.is_lagged | (peaks.firsts + MAX_GAP_S < row_count))
    lagged_count = (is_own & peaks.is_lagged).sum()
    return bool(is_own.any() and 2 * lagged_count >= is_decided.sum())


def mask_passages(geometry: Geometry, counts: Counts, peaks: Peaks) -> Counts:
    """Return `counts` [seconds, slots] without the readings around the lagged ones of `peaks`."""
    masked, is_adjacent = counts.copy(), _find_adjacent(geometry)
    for slot, first, end in np.array(peaks[:3]).T[peaks.is_lagged].tolist():
        masked[max(first - PEAK_S, 0) : end + PEAK_S, is_adjacent[slot]] = NO_READING
    return masked


def select_settled_counts(counts: Counts, peaks: Peaks, slot: int, row_count: int) -> Counts:
    """Return the readings of `slot` in the last `row_count` rows of `counts` [seconds, slots].

    A peak that may still get a lagged one is deferred, and returned `row_count` rows later.
    """
    is_selected = np.arange(len(counts)) >= len(counts) - row_count
    is_own = (peaks.slots == slot) & ~peaks.is_lagged
    for first, end in np.array(peaks[1:3]).T[is_own].tolist():
        age_s = len(counts) - first
        if age_s <= MAX_GAP_S or row_count < age_s <= row_count + MAX_GAP_S:
            is_selected[first:end] = age_s > MAX_GAP_S
    selected: Counts = counts[is_selected & (counts[:, slot] >= 0), slot]
    return selected


def _find_adjacent(geometry: Geometry) -> Flags:
    squares_m2 = geometry.compute_squared_distances_m2(geometry.positions)
    return squares_m2 < (REACH_SPACINGS * geometry.spacing_m) ** 2


def _smooth_excess(counts: Counts, dispersion: float) -> tuple[Floats, Floats]:
    """Return the mean excess [slots, seconds] over PEAK_S and its z, less the common rise."""
    values = np.ascontiguousarray(counts.T)
    is_read = values >= 0
    middles = len(counts) - 1 - is_read.sum(axis=1, keepdims=True) // 2
    levels_cps = np.take_along_axis(np.sort(values, axis=1), middles, axis=1).clip(1)
    rises = (values / levels_cps - 1) * is_read
    common = rises.clip(max=1).sum(axis=0) / is_read.sum(axis=0).clip(1)
    excess_cps = compute_moving_means((rises - common) * levels_cps * is_read, PEAK_S)
    # The square root gives Poisson counts a normal tail.
    roots = np.sqrt((levels_cps + excess_cps).clip(0)) - np.sqrt(levels_cps)
    return excess_cps, 2 * roots * np.sqrt(PEAK_S / dispersion)
