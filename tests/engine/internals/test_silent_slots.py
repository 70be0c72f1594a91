"""Which silent detectors a late page waits for."""

import numpy as np
import pytest

from gammamesh.engine.background.readings import PAGE_S, ReadingStore
from gammamesh.model.reading import NO_READING

NOW_S, PAGE_NUMBER = 38 * PAGE_S, 36


@pytest.mark.parametrize(
    ("silent_s", "silent_count", "is_awaited"), [(100, 2, True), (900, 2, False), (900, 5, True)]
)
def test_silent_detectors_are_awaited_unless_a_few_are_dead(silent_s, silent_count, is_awaited):
    slots = np.arange(10)
    store = ReadingStore(np.argsort(abs(slots - slots[:, None]), axis=1))
    counts = np.ones((NOW_S, len(slots)), np.int32)
    counts[-silent_s:, :silent_count] = NO_READING
    store.add_counts(0, counts, NOW_S)
    assert (PAGE_NUMBER in store.list_filling_pages(slots >= 0, NOW_S)) == is_awaited
