"""The readings of count tables as arrays: what their readers give to the importer."""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gammamesh.importers.counts.cells import Times, Values
from gammamesh.importers.counts.format import CountUnit


class Batch(NamedTuple):
    """Rows of one file. `detectors` are site file rows, and `unit` is what the file states.

    In wide format, `values` is [detectors, times_s]. In long format the three are parallel.
    `locate_row` returns the file and line of an index of `times_s`, or of the header for None.
    `durations_s` is parallel to `times_s`: the stated measuring time, which is the live time if
    the file has one. It is NaN for an empty cell, and None if the file states none.
    """

    times_s: Times
    detectors: NDArray[np.int32]
    values: Values
    unit: CountUnit | None
    locate_row: Callable[[int | None], str]
    durations_s: Times | None = None

    def select_rows(self, is_selected: NDArray[np.bool_]) -> "Batch":
        if is_selected.all():
            return self
        rows = np.flatnonzero(is_selected)
        return Batch(
            self.times_s[rows],
            self.detectors if self.values.ndim == 2 else self.detectors[rows],
            self.values[..., rows],
            self.unit,
            lambda row: self.locate_row(None if row is None else int(rows[row])),
            None if self.durations_s is None else self.durations_s[rows],
        )
