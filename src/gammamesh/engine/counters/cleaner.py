"""Applies the cleaning stage and the quarantines to a region's stored readings."""

from typing import NamedTuple

import numpy as np

from gammamesh.engine.arrays import NEVER_S, Counts
from gammamesh.engine.counters.codes import Codes, mask_faults
from gammamesh.engine.counters.stage import find_faults
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.readings import PAGE_S, ReadingStore
from gammamesh.engine.smoother import REFERENCE
from gammamesh.engine.state import EngineState
from gammamesh.model.reading import NO_READING
from gammamesh.model.signature import CODES
from gammamesh.model.status import DetectorFault

LOOKBACK_S, LOOKAHEAD_S = 32, 12
"""[tuned] The context of a read: a baseline for a rise, and enough readings to name a fault."""

RUN_FAULTS = DetectorFault.STUCK, DetectorFault.OFFLINE_ZEROS
"""These end with the first different reading, without waiting for the page's end."""


class Window(NamedTuple):
    """The raw `counts` [seconds, slots] from `first_s` on, their `codes`, and the `kept` counts."""

    first_s: int
    counts: Counts
    codes: Codes
    kept: Counts


class Cleaner:
    """With `is_bypassed`, the stored readings have already been cleaned."""

    def __init__(self, geometry: Geometry, state: EngineState, store: ReadingStore) -> None:
        self._geometry = geometry
        self._state = state
        self._store = store
        self._checked: Window | None = None
        self._checked_key = 0, -1
        self.is_bypassed = False

    def check_pages(self, first_s: int, end_s: int) -> Window:
        """Judge the seconds before `end_s`. Reads within them reuse that until the next write."""
        window = self._judge_seconds(first_s, end_s, end_s)
        self._checked, self._checked_key = window, (end_s, self._store.revision)
        return window

    def _judge_seconds(self, first_s: int, end_s: int, known_end_s: int) -> Window:
        state, origin_s = self._state, first_s - LOOKBACK_S
        stop_s = max(min(end_s + LOOKAHEAD_S, known_end_s), end_s)
        raw = self._store.read(origin_s + 1, stop_s - 1, known_end_s)
        known_codes = np.zeros(self._geometry.slot_count, np.uint8)
        for slot, (fault, _) in state.counter_faults.items():
            if fault is DetectorFault.MOVING_AVERAGE:
                known_codes[slot] = CODES[fault]
        for slot, quarantine in state.quarantines.items():
            if quarantine.end_s == NEVER_S and quarantine.fault in RUN_FAULTS:
                known_codes[slot] = CODES[quarantine.fault]
        codes = find_faults(
            raw, state.prior[REFERENCE], known_codes, self._geometry.positions, 1, 1
        )
        rows = slice(LOOKBACK_S, end_s - origin_s)
        return Window(first_s, raw[rows], codes[rows], mask_faults(raw[rows], codes[rows]))

    def read_counts(self, first_s: int, end_s: int, known_end_s: int) -> Counts:
        """Return the usable counts [seconds, slots], as known before `known_end_s`."""
        if self.is_bypassed:
            return self._store.read(first_s + 1, end_s - 1, known_end_s)
        window = self._checked
        is_checked = self._checked_key == (known_end_s, self._store.revision)
        if window is not None and is_checked and window.first_s <= first_s <= end_s <= known_end_s:
            counts = window.kept[first_s - window.first_s : end_s - window.first_s].copy()
        else:
            counts = self._judge_seconds(first_s, end_s, known_end_s).kept
        checked_s = (self._state.time_s + 1) // PAGE_S * PAGE_S
        for slot, quarantine in self._state.quarantines.items():
            last_s = quarantine.end_s
            if last_s == NEVER_S and quarantine.fault in RUN_FAULTS:
                last_s = checked_s
            if last_s > first_s:
                counts[max(quarantine.first_s - first_s, 0) : last_s - first_s, slot] = NO_READING
        return counts
