"""Cleans source-free counts, in which a change that one counter makes alone is no background."""

from typing import NamedTuple

import numpy as np

from gammamesh.engine.arrays import Counts, Flags, Floats
from gammamesh.engine.background.readings import sum_rows
from gammamesh.engine.counters.blocks import classify_readings
from gammamesh.engine.counters.codes import COPIED, Codes, mask_faults
from gammamesh.engine.counters.copies import find_cycles
from gammamesh.engine.counters.diagnosis import Finding, list_findings, measure_dispersion
from gammamesh.engine.counters.runs import DRIFT_FRACTION, LIFETIME_S, MIN_RATE_FRACTION, SIGMAS
from gammamesh.engine.counters.surroundings import LIFTED_RATIO
from gammamesh.engine.geometry import Geometry
from gammamesh.model.reading import NO_READING
from gammamesh.model.status import DetectorFault

PERIOD_S, MIN_PERIOD_COUNT = 64, 5
"""[tuned] Mean rates are compared over periods in which 30 cps are known to 2.3%."""
NEIGHBOR_COUNT = 24
"""[tuned] Their median shows the weather, as long as fewer than half of them share a fault."""
MAX_LOCAL_DROP = 0.1
"""[physics] Of a level, by which weather leaves a neighborhood below its region."""
MAX_DECAY_PER_PERIOD = PERIOD_S / LIFETIME_S
"""[physics] Of a level, by which a shower that has doubled it decays. A faster drop is no rain."""


class CleanCalibration(NamedTuple):
    counts: Counts
    dispersion: float
    findings: list[Finding]


def clean_calibration(geometry: Geometry, counts: Counts) -> CleanCalibration:
    """Return `counts` [seconds, slots] without the readings that must not be learned."""
    values = np.ascontiguousarray(counts, np.int32)
    codes: Codes = np.empty(values.shape, np.uint8)
    blocks = classify_readings(
        lambda first, end: values[first:end], len(values), geometry.positions
    )
    for block in blocks:
        codes[block.first_row :][: len(block.codes)] = block.codes
    for slot in range(values.shape[1]):
        codes[find_cycles(values[:, slot], 1, 1), slot] = COPIED
    kept, findings = mask_faults(values, codes), []
    if len(kept) >= MIN_PERIOD_COUNT * PERIOD_S:
        edges = np.linspace(0, len(kept), len(kept) // PERIOD_S + 1).astype(np.int64)
        is_outlying, ratios = _find_outlying_periods(geometry, *sum_rows(kept, edges))
        for slot in np.flatnonzero(is_outlying.any(axis=0)).tolist():
            # The periods on both sides may hold a part of the change.
            is_masked = np.convolve(is_outlying[:, slot], np.ones(3), "same") > 0
            kept[is_masked.repeat(np.diff(edges)), slot] = NO_READING
            for fault, is_fault in (
                (DetectorFault.LOW, ratios[:, slot] < MIN_RATE_FRACTION),
                (DetectorFault.HIGH, ratios[:, slot] > LIFTED_RATIO),
            ):
                if len(periods := np.flatnonzero(is_fault & is_outlying[:, slot])):
                    span = int(edges[periods[0]]), int(edges[periods[-1] + 1])
                    findings.append(Finding(slot, fault, *span, is_current=False, is_used=False))
    findings += list_findings(values, codes)
    return CleanCalibration(kept, max(measure_dispersion(values, codes)[0], 1.0), findings)


def _find_outlying_periods(
    geometry: Geometry, totals: Floats, exposures: Floats
) -> tuple[Flags, Floats]:
    """Return the periods [periods, slots] that weather does not explain, and rate / level.

    Weather explains a rise between none and twice the neighbors'. The level is the median rate, or
    the first or last one if that differs and is more typical of the site, or the first one if the
    rate has dropped since, as under an obstruction.
    A moderate rise that lasts to the end stays in: it may be the side of a shower.
    """
    is_read = (exposures >= PERIOD_S / SIGMAS) & geometry.active
    rates_cps = np.where(is_read, totals / np.maximum(exposures, 1), np.nan)
    levels_cps = _find_medians(rates_cps.T)
    is_read &= levels_cps > 0
    if not is_read.any():
        return is_read, np.ones(totals.shape)
    levels_cps = np.where(levels_cps > 0, levels_cps, np.nan)
    squares_m2 = geometry.compute_squared_distances_m2(geometry.positions)
    neighbors = np.argsort(squares_m2 + 1e30 * ~is_read.any(axis=0))[:, : NEIGHBOR_COUNT + 1]

    def compare_rates(levels_cps: Floats) -> tuple[Flags, Floats]:
        ratios = rates_cps / levels_cps
        lowest = _find_medians(ratios)[:, None] - MAX_LOCAL_DROP
        rises = np.clip(_find_medians(ratios[:, neighbors]), lowest, LIFTED_RATIO) - 1
        decays = MAX_DECAY_PER_PERIOD * np.arange(len(rises))[:, None]
        limits = np.fmin.accumulate((rises + decays)[::-1])[::-1] - decays
        rises = np.minimum(rises, limits + DRIFT_FRACTION)
        margins = SIGMAS / np.sqrt(levels_cps * np.maximum(exposures, 1)) + DRIFT_FRACTION
        return np.abs(ratios - 1 - rises) > margins + np.abs(rises), rises

    slots = np.arange(geometry.slot_count)
    first, last = (is_read.argmax(0), slots), (len(totals) - 1 - is_read[::-1].argmax(0), slots)
    typical_cps = _find_medians(levels_cps / geometry.efficiency) * geometry.efficiency
    is_outlying, rises = compare_rates(levels_cps)
    for period in (first, last):
        other_cps = rates_cps[period] / (1 + rises[period])
        is_typical = np.abs(other_cps - typical_cps) < np.abs(levels_cps - typical_cps)
        is_open = (
            (period is first) & (levels_cps < other_cps) & (other_cps < LIFTED_RATIO * levels_cps)
        )
        is_better = is_outlying[period] & (is_typical | is_open) & (other_cps > 0)
        # Against a large group's former levels, this period has passed for rain.
        corrected = compare_rates(np.where(is_better, other_cps, levels_cps))[1]
        levels_cps = np.where(is_better, rates_cps[period] / (1 + corrected[period]), levels_cps)
    (is_outlying, rises), ratios = compare_rates(levels_cps), rates_cps / levels_cps
    is_rising = is_outlying[last] & (ratios[last] > 1) & (ratios[last] < LIFTED_RATIO + rises[last])
    return is_outlying & ~(is_rising & (ratios > 1)), ratios


def _find_medians(values: Floats) -> Floats:
    """Return the medians along the last axis without NaN, or NaN where all are."""
    ordered = np.sort(values)
    counts = np.count_nonzero(~np.isnan(values), axis=-1, keepdims=True)
    middle = np.concatenate([np.maximum(counts - 1, 0) // 2, counts // 2], axis=-1)
    medians: Floats = np.take_along_axis(ordered, middle, axis=-1).mean(axis=-1)
    return medians
