"""Selects the rows of a log's first seconds, for a caller that needs no others."""

import numpy as np

from gammamesh.importers.counts.format import MAX_INTERVAL_S
from gammamesh.importers.counts.schema import Batch
from gammamesh.model.reading import NO_READING

MIN_READING_COUNT = 32
"""Of each detector, from which the importer infers its interval and its unit."""
MAX_HEAD_S = MIN_READING_COUNT * MAX_INTERVAL_S


class HeadFilter:
    """Keeps the rows up to `head_s` after the earliest so far.

    While a batch leaves one of its detectors with too few readings, that time doubles, up to
    MAX_HEAD_S.
    """

    def __init__(self, head_s: int, detector_count: int, first_s: float = np.inf) -> None:
        self._head_s, self.first_s = head_s, first_s
        self._reading_counts = np.zeros(detector_count, np.int64)

    def select_rows(self, batch: Batch) -> Batch:
        self.first_s, head_s = min(self.first_s, batch.times_s.min()), self._head_s
        while True:
            head = batch.select_rows(batch.times_s <= self.first_s + head_s)
            counts, is_present = self._reading_counts.copy(), head.values != NO_READING
            if head.values.ndim == 2:
                counts[head.detectors] += np.count_nonzero(is_present, axis=1)
            else:
                counts += np.bincount(head.detectors[is_present], minlength=len(counts))
            if head_s >= MAX_HEAD_S or counts[batch.detectors].min() >= MIN_READING_COUNT:
                self._reading_counts = counts
                return head
            head_s *= 2


def is_sorted_by_detector(batch: Batch) -> bool:
    """Return whether the file of a long `batch` may go on with another detector's first rows."""
    change_count = np.count_nonzero(np.diff(batch.detectors))
    return bool(change_count < len(np.unique(batch.detectors)))
