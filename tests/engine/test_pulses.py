"""A source whose pulses pass for bursts of the nearest detector, and bursts without a source."""

import numpy as np
import pytest

from gammamesh.engine.long_term_reviewer import PERIOD_S
from gammamesh.model.decision import Verdict
from tests.engine.misreporting import find_nearest
from tests.engine.synthetic import START_S, SyntheticSite, get_standing_decision
from tests.engine.test_false_clears import assert_located

ONSET_S, END_S = START_S + 200, START_S + 2000


@pytest.mark.parametrize("seed", [3, 10, 11])
def test_a_pulsed_source_beside_a_detector_is_located_until_it_stops(seed):
    site = SyntheticSite(4000, seed)
    point = site.generator.uniform(100, 290, 2)
    for first_s in range(ONSET_S, END_S, 60):
        site.add_source(point, 5.0, first_s, first_s + 10)
    _, decisions = site.replay()
    for time_s in range(ONSET_S + 2 * PERIOD_S, END_S, 100):
        assert_located(get_standing_decision(decisions, time_s), point)
    assert decisions[-1].verdict is Verdict.CLEAR


@pytest.mark.parametrize("detector_count", [1, 3])
def test_bursts_without_a_source_make_no_item(detector_count):
    site = SyntheticSite(2000)
    slots = find_nearest(site, (180, 200), detector_count)
    site.rates[np.ix_(np.arange(site.end_s) % 60 < 4, slots)] += 60
    site.rates[:ONSET_S] = site.background_cps
    monitor, decisions = site.replay()
    assert monitor.get_health().quarantined_slots
    assert not any(decision.unverified for decision in decisions)
