"""No `clear` over the excess that a container leaves of a source."""

import numpy as np

from gammamesh.engine import CellClass
from tests.engine.synthetic import START_S, SyntheticSite

ONSET_S = START_S + 400


def test_a_cell_that_is_covered_in_dry_weather_is_not_waived_in_rain():
    site = SyntheticSite(900)
    site.add_shower(ONSET_S, 0.5, edge_m=1e9)
    counts = site.draw_counts()
    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, counts[START_S:])
    monitor.advance(ONSET_S)
    classes = monitor._review.verifier.classes
    was_covered = monitor.get_coverage().weakest_strength_cps.ravel() < 3.3
    monitor.advance(site.end_s - 1)
    assert (classes.predicted[was_covered] == CellClass.SLOW).any()
    classes.demote(*np.ones((2, len(was_covered)), bool))
    assert classes.is_required[was_covered].all()
