"""The unit that each detector's files state, and whether its other rows can share it."""

import numpy as np

from gammamesh.importers.counts.format import CountUnit
from gammamesh.importers.counts.schema import Batch
from gammamesh.importers.counts.timing import is_scaled


class StatedUnits:
    """Sums each detector's positive values by the unit that their rows state, or None."""

    def __init__(self, detector_count: int) -> None:
        units = (None, *CountUnit)
        self._is_stated = {unit: np.zeros(detector_count, bool) for unit in units}
        self._totals = {unit: np.zeros((2, detector_count)) for unit in units}

    def add_batch(self, batch: Batch) -> None:
        values = batch.values.reshape(len(batch.detectors), -1)
        self._is_stated[batch.unit][batch.detectors] = True
        for totals, parts in zip(
            self._totals[batch.unit], (values.clip(0), values > 0), strict=True
        ):
            totals += np.bincount(batch.detectors, parts.sum(axis=1, dtype=float), len(totals))

    def list_units(self, detector: int) -> list[CountUnit]:
        return [unit for unit in CountUnit if self._is_stated[unit][detector]]

    def has_other_unit(self, detector: int, unit: CountUnit, interval_s: int) -> bool:
        """Return whether the mean of the rows that state no unit fits another one than `unit`."""
        total, count = self._totals[None][:, detector]
        stated_total, stated_count = self._totals[unit][:, detector]
        if not (count and stated_count):
            return False
        ratio, scale = total / count / (stated_total / stated_count), unit.compute_scale(interval_s)
        return any(is_scaled(ratio, scale / other.compute_scale(interval_s)) for other in CountUnit)
