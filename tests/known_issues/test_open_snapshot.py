"""The size of a snapshot is not bounded."""

import numpy as np
import pytest

from tests.engine.synthetic import START_S, SyntheticSite
from tests.engine.test_compact_state import MAX_STATE_BYTES


@pytest.mark.xfail(raises=AssertionError, reason="each source of the last 30 minutes adds to it")
def test_the_state_after_ninety_visits_is_small():
    site = SyntheticSite(1800)
    points = [(39 * x, 39 * y) for x in (1, 5, 9) for y in (1, 9, 5)]
    for index, onset_s in enumerate(np.linspace(START_S + 50, START_S + 1700, 90).astype(int)):
        site.add_source(points[index % len(points)], 20, onset_s, onset_s + 60)
    assert len(site.replay()[0].export_compact_state()) < MAX_STATE_BYTES
