"""Applies the cleaning stage to a region's stored readings."""

from gammamesh.engine.arrays import Counts
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.readings import ReadingStore, drop_spikes
from gammamesh.engine.state import EngineState
from gammamesh.model.reading import NO_READING


class Cleaner:
    def __init__(self, geometry: Geometry, state: EngineState, store: ReadingStore) -> None:
        self._geometry = geometry
        self._state = state
        self._store = store

    def read_counts(self, first_s: int, end_s: int, known_end_s: int) -> Counts:
        """Return the usable counts [seconds, slots], as known before `known_end_s`."""
        counts = drop_spikes(self._store.read(first_s, end_s, known_end_s))
        for slot, quarantine in self._state.quarantines.items():
            if quarantine.end_s > first_s:
                rows = slice(max(quarantine.first_s - first_s, 0), quarantine.end_s - first_s)
                counts[rows, slot] = NO_READING
        return counts
