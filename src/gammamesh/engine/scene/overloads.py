"""Decides whether the scene can trust the high counters beside strong sources.

One source among counters that wrap or fold back makes a ring of high readings, as several sources
do. The scene has no model of such counters, so it acts only where its fit shows none.
"""

import math

import numpy as np

from gammamesh.engine.background.history import History
from gammamesh.engine.background.readings import PAGE_S
from gammamesh.engine.background.smoother import REFERENCE
from gammamesh.engine.counters.diagnosis import OVERLOAD_CPS
from gammamesh.engine.counters.overload import (
    FIT_ERROR_RATIO,
    MAX_MISREAD_COUNT,
    MIN_LINEAR_S,
    find_misreading_counters,
)
from gammamesh.engine.scene.fit import SceneFit
from gammamesh.engine.scene.priors import Kind
from gammamesh.model.status import DetectorFault

MAX_MISFIT_RATIO = 1.5 * FIT_ERROR_RATIO
"""[physics] The scatter of a source leaves every linear counter within this factor of the model."""


def count_misreading_counters(history: History, risen_s: int, *, has_core: bool) -> float:
    """Return by how many the doubled counters that wrap or clip since `risen_s` exceed chance.

    It is NaN while high counters have too few readings to tell. With `has_core`, those that are
    quarantined as `overloaded` count too.
    """
    end_s, faults = history.state.time_s + 1, (DetectorFault.OVERLOADED,) * has_core
    first_s = min(max((risen_s + end_s) // 2, end_s - PAGE_S), end_s - MIN_LINEAR_S - 1)
    counts = history.cleaner.read_counts(first_s, end_s, end_s, faults)
    if counts.max() < OVERLOAD_CPS:
        return 0.0
    if first_s <= risen_s:
        return math.nan
    raw = history.store.read(first_s + 1, end_s - 1, end_s)
    is_known = np.zeros(raw.shape[1], bool)
    is_known[[] if has_core else list_overloaded_slots(history)] = True
    is_known[list(history.state.counter_faults.keys() - list_overloaded_slots(history))] = True
    is_lifted = raw.max(axis=0) > 2 * history.state.prior[REFERENCE]
    is_misread = find_misreading_counters(raw) & is_lifted & ~is_known
    return float(max(int(is_misread.sum()) - MAX_MISREAD_COUNT, 0))


def list_overloaded_slots(history: History) -> list[int]:
    return [
        slot
        for slot, item in history.state.quarantines.items()
        if item.fault is DetectorFault.OVERLOADED and item.end_s > history.state.time_s
    ]


def fits_high_counters(fit: SceneFit) -> bool:
    """Return whether the sources of `fit` alone give each high counter about its newest rate."""
    window = fit.window
    first = int(window.axis.edges_s.searchsorted(window.axis.end_s - MIN_LINEAR_S, "right")) - 1
    totals, exposures_s = (values[max(first, 1) :] for values in window.readings[:2])
    model_cps = np.zeros(totals.shape) + window.detectors.dry_cps
    for source in (c for c in fit.scene if c.kind in (Kind.SOURCE, Kind.BEAM)):
        excess_cps = source.predict_excess(window.detectors, window.axis)
        model_cps += excess_cps[max(first, 1) :] - excess_cps[0]
    shares = exposures_s / np.maximum(exposures_s.sum(axis=0), 1)
    model_cps = (shares * model_cps).sum(axis=0)
    rates_cps = totals.sum(axis=0) / np.maximum(exposures_s.sum(axis=0), 1)
    is_high = (np.maximum(model_cps, rates_cps) > OVERLOAD_CPS) & exposures_s.any(axis=0)
    ratios = rates_cps[is_high] / model_cps[is_high]
    return bool(((ratios < MAX_MISFIT_RATIO) & (ratios > 1 / MAX_MISFIT_RATIO)).all())
