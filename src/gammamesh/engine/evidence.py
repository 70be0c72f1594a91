"""The readings that an alarm cites."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from gammamesh.engine.arrays import Counts, Indexes
from gammamesh.model.checksum import compute_evidence_checksum
from gammamesh.model.decision import BatchReference
from gammamesh.model.reading import NO_READING


class CitedReadings(NamedTuple):
    """The `counts` [seconds, slots] that one estimate used, as they stood at the time."""

    slots: Indexes
    first_s: int
    counts: Counts


def build_batches(citations: Sequence[CitedReadings]) -> tuple[tuple[BatchReference, ...], int]:
    """Return the union of `citations` as runs of consecutive seconds, and its checksum."""
    parts = [np.empty((3, 0), np.int64)]
    for slots, first_s, counts in citations:
        columns, rows = np.nonzero(counts.T != NO_READING)
        parts.append(np.stack([slots[columns], rows + first_s, counts[rows, columns]]))
    readings = np.concatenate(parts, axis=1)
    if readings.shape[1] == 0:
        return (), 0
    keys = readings[0] << 40 | readings[1] - readings[1].min()
    keys, indexes = np.unique(keys, return_index=True)
    slots, times_s, values = readings[:, indexes]
    starts = np.flatnonzero(np.diff(keys, prepend=-2) != 1)
    ends = np.append(starts[1:], len(keys)) - 1
    fields = slots[starts].tolist(), times_s[starts].tolist(), times_s[ends].tolist()
    return tuple(map(BatchReference, *fields)), compute_evidence_checksum(slots, times_s, values)
