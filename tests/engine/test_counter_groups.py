"""Adjacent counters that step together are told from a source by their quiet surroundings."""

import pytest

from gammamesh.model.decision import Verdict
from tests.engine.misreporting import find_nearest
from tests.engine.synthetic import START_S, SyntheticSite, get_standing_decision, list_incidents

CENTER, ONSET_S = (180, 200), START_S + 110


@pytest.mark.parametrize(
    ("count", "factor"), [(3, 1.6), (5, 1.3), (5, 1.6), (7, 4.0), (20, 1.3), (20, 1.6)]
)
def test_a_group_that_steps_up_raises_no_alarm_and_is_not_cleared(count, factor):
    site = SyntheticSite(400, seed=count)
    site.rates[ONSET_S:, find_nearest(site, CENTER, count)] *= factor
    decisions = site.replay()[1]
    assert list_incidents(decisions) == []
    assert get_standing_decision(decisions, ONSET_S + 200).verdict is Verdict.UNDECIDED


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("first_s", [300, ONSET_S], ids=["calibration", "after"])
@pytest.mark.parametrize("factor", [0.45, 0.52], ids=["low", "obstructed"])
def test_a_large_group_that_returns_from_a_drop_raises_no_alarm(factor, first_s, seed):
    site = SyntheticSite(500, seed=seed)
    site.rates[first_s : ONSET_S + 250, find_nearest(site, CENTER, 20)] *= factor
    assert list_incidents(site.replay()[1]) == []
