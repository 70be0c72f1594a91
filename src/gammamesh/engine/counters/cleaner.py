"""Applies the cleaning stage and the quarantines to a region's stored readings."""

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


class Cleaner:
    def __init__(self, geometry: Geometry, state: EngineState, store: ReadingStore) -> None:
        self._geometry = geometry
        self._state = state
        self._store = store

    def find_codes(self, first_s: int, end_s: int, known_end_s: int) -> tuple[Counts, Codes]:
        """Return the raw counts [seconds, slots] and their codes, as known before `known_end_s`."""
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
        return raw[rows], codes[rows]

    def read_counts(self, first_s: int, end_s: int, known_end_s: int) -> Counts:
        """Return the usable counts [seconds, slots], as known before `known_end_s`."""
        counts = mask_faults(*self.find_codes(first_s, end_s, known_end_s))
        checked_s = (self._state.time_s + 1) // PAGE_S * PAGE_S
        for slot, quarantine in self._state.quarantines.items():
            last_s = quarantine.end_s
            if last_s == NEVER_S and quarantine.fault in RUN_FAULTS:
                last_s = checked_s
            if last_s > first_s:
                counts[max(quarantine.first_s - first_s, 0) : last_s - first_s, slot] = NO_READING
        return counts
