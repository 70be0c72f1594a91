"""Combines two calibrations of a region, each of which may lack some of its detectors."""

import numpy as np
from msgspec.structs import replace

from gammamesh.engine.background.field import COMMON_VARIANCE_PER_S
from gammamesh.engine.background.smoother import (
    DRY_FIELD,
    FIELD,
    LEVEL,
    MAX_DRIFT_S,
    P_LL,
    REFERENCE,
    RESPONSE,
)
from gammamesh.engine.monitor import load_state
from gammamesh.engine.state.codec import encode_state
from gammamesh.model.site import RegionLayout


def merge_calibrations(layout: RegionLayout, earlier: bytes, later: bytes) -> bytes:
    """Return the levels of `later`, and those of `earlier` for the slots that it lacks.

    The time, weather and dispersion are those of the calibration that supplies more slots.
    """
    old, new = load_state(layout, earlier), load_state(layout, later)
    is_new = new.prior[REFERENCE] > 0
    is_old = (old.prior[REFERENCE] > 0) & ~is_new
    is_active = np.array([not spec.retired for spec in layout.detectors])
    if not (is_old & is_active).any():
        return later
    base, other, is_taken = (
        (new, old, is_old) if is_new.sum() > is_old.sum() else (old, new, is_new)
    )
    rows = other.prior[:, is_taken]
    rows[LEVEL] += rows[RESPONSE] * (other.weather[DRY_FIELD] - base.weather[DRY_FIELD])
    rows[FIELD] = base.prior[FIELD, is_taken]
    age_s = min(abs(base.time_s - other.time_s), MAX_DRIFT_S)
    rows[P_LL] += COMMON_VARIANCE_PER_S * age_s * rows[REFERENCE] ** 2
    base.prior[:, is_taken] = rows
    base.quarantines = {
        slot: replace(quarantine, first_s=base.time_s + 1)
        for state in (base, other)
        for slot, quarantine in state.quarantines.items()
        if is_taken[slot] == (state is other)
    }
    return encode_state(base)
