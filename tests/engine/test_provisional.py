"""Explanations that were accepted while readings were missing."""

import numpy as np
import pytest

from tests.engine.builders.provisional import ONSET_S, SLOT, replay_partial_readings
from tests.engine.synthetic import SyntheticSite, list_incidents


@pytest.mark.parametrize("seed", range(3))
def test_late_neighbors_turn_a_quarantine_into_an_alarm(seed):
    site = SyntheticSite(1500, seed)
    site.add_source(site.points[SLOT] + (3, 0), 2.0, ONSET_S)
    monitor = replay_partial_readings(site, 1, 130)
    decisions = monitor.advance(site.end_s - 1)
    assert monitor.get_health().quarantined_slots == ()
    assert len(list_incidents(decisions)) == 1
    (source,) = decisions[-1].sources
    assert np.hypot(*(site.points[SLOT] - (source.x_m, source.y_m))) < 10


def test_a_faulty_detector_is_quarantined_again_after_the_backfill():
    site = SyntheticSite(1500)
    site.rates[ONSET_S:, SLOT] += 50
    monitor = replay_partial_readings(site, 1, 130)
    assert not list_incidents(monitor.advance(site.end_s - 1))
    assert monitor.get_health().quarantined_slots == (SLOT,)
