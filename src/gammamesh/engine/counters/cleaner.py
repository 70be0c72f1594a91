"""Applies the cleaning stage and the quarantines to a region's stored readings."""

from typing import NamedTuple

import numpy as np

from gammamesh.engine.arrays import NEVER_S, Counts
from gammamesh.engine.background.readings import PAGE_S, ReadingStore
from gammamesh.engine.background.smoother import REFERENCE
from gammamesh.engine.counters.codes import WITHHELD, Codes, mask_faults
from gammamesh.engine.counters.stage import find_faults
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.state.structures import EngineState
from gammamesh.model.reading import NO_READING
from gammamesh.model.signature import CODES
from gammamesh.model.status import DetectorFault

LOOKBACK_S, LOOKAHEAD_S = 32, 12
"""[tuned] The context of a read: a baseline for a rise, and enough readings to name a fault."""

RUN_FAULTS = DetectorFault.STUCK, DetectorFault.OFFLINE_ZEROS
"""These end with the first different reading, without waiting for the page's end."""
_CONTINUED_FAULTS = *RUN_FAULTS, DetectorFault.COPIED_READINGS


class Window(NamedTuple):
    """Raw `counts` [seconds, slots], their `codes` and the `kept` counts, as of `known_end_s`."""

    known_end_s: int
    counts: Counts
    codes: Codes
    kept: Counts


class Cleaner:
    """Judges each page by itself, and keeps the result until a reading in its context arrives.

    With `is_bypassed`, the stored readings have already been cleaned.
    """

    def __init__(self, geometry: Geometry, state: EngineState, store: ReadingStore) -> None:
        self._geometry = geometry
        self._state = state
        self._store = store
        self._pages: dict[int, Window] = {}
        self._known_end_s = 0
        self._known_codes = np.zeros(geometry.slot_count, np.uint8)
        self.is_bypassed = False
        self.update_known_faults()

    def update_known_faults(self) -> None:
        """Take the faults that a page's judgement depends on from the state."""
        state, known_codes = self._state, np.zeros_like(self._known_codes)
        for slot, (fault, _) in state.counter_faults.items():
            if fault is DetectorFault.MOVING_AVERAGE:
                known_codes[slot] = CODES[fault]
        for slot, quarantine in state.quarantines.items():
            if quarantine.end_s == NEVER_S and quarantine.fault in _CONTINUED_FAULTS:
                known_codes[slot] = CODES[quarantine.fault]
        if known_codes.tobytes() != self._known_codes.tobytes():
            self._known_codes, self._pages = known_codes, {}

    def check_pages(self, first_s: int, end_s: int) -> Window:
        """Judge the whole pages from `first_s` up to `end_s` together, as known then."""
        for number in self._pages.keys() - self._store.pages.keys():
            del self._pages[number]
        if end_s - first_s == PAGE_S:
            return self._judge_page(first_s // PAGE_S, end_s)
        return self._judge_seconds(first_s, end_s, end_s, is_growing=False)

    def is_withholding(self, end_s: int) -> bool:
        """Return whether a reading of the second before `end_s` awaits the following ones."""
        return bool((self._judge_page((end_s - 1) // PAGE_S, end_s).codes[-1] == WITHHELD).any())

    def read_counts(
        self,
        first_s: int,
        end_s: int,
        known_end_s: int,
        used_faults: tuple[DetectorFault, ...] = (),
    ) -> Counts:
        """Return the usable counts [seconds, slots], as known before `known_end_s`.

        They include the slots that are quarantined for `used_faults`.
        """
        if self.is_bypassed:
            return self._store.read(first_s + 1, end_s - 1, known_end_s)
        counts = np.empty((end_s - first_s, self._geometry.slot_count), np.int32)
        counts.fill(NO_READING)  # np.full takes twice as long
        for number in range(first_s // PAGE_S, (min(end_s, known_end_s) - 1) // PAGE_S + 1):
            if number in self._store.pages:
                offset = number * PAGE_S - first_s
                rows = self._judge_page(number, known_end_s).kept[max(-offset, 0) :]
                target = counts[max(offset, 0) :][: len(rows)]
                target[:] = rows[: len(target)]
        checked_s = (self._state.time_s + 1) // PAGE_S * PAGE_S
        for slot, quarantine in self._state.quarantines.items():
            last_s = quarantine.end_s
            if last_s == NEVER_S and quarantine.fault in RUN_FAULTS:
                last_s = checked_s
            if last_s > first_s and quarantine.fault not in used_faults:
                counts[max(quarantine.first_s - first_s, 0) : last_s - first_s, slot] = NO_READING
        return counts

    def _judge_page(self, number: int, known_end_s: int) -> Window:
        if (written_s := self._store.oldest_write_s) != NEVER_S:
            if written_s < self._known_end_s:
                self._pages = {n: w for n, w in self._pages.items() if w.known_end_s <= written_s}
            self._store.oldest_write_s = NEVER_S
        end_s = (number + 1) * PAGE_S
        known_end_s = min(known_end_s, end_s + LOOKAHEAD_S)
        window = self._pages.get(number)
        if window is None or window.known_end_s != known_end_s:
            is_growing = known_end_s < end_s + LOOKAHEAD_S
            span = end_s - PAGE_S, min(end_s, known_end_s)
            window = self._judge_seconds(*span, known_end_s, is_growing=is_growing)
            self._pages[number], self._known_end_s = window, max(self._known_end_s, known_end_s)
        return window

    def _judge_seconds(
        self, first_s: int, end_s: int, known_end_s: int, *, is_growing: bool
    ) -> Window:
        raw = self._store.read(first_s - LOOKBACK_S + 1, known_end_s - 1, known_end_s)
        levels_cps, positions = self._state.prior[REFERENCE], self._geometry.positions
        codes = find_faults(raw, levels_cps, self._known_codes, positions, 1, 1, is_growing)
        rows = slice(LOOKBACK_S, LOOKBACK_S + end_s - first_s)
        return Window(known_end_s, raw[rows], codes[rows], mask_faults(raw[rows], codes[rows]))
