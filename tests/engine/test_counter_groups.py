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


def test_five_adjacent_counters_that_step_up_by_15_percent_alarm_no_more_often_than_an_oracle():
    """At the time of a source's alarm, an oracle that knows the group passes 9% of them."""
    alarm_count = 0
    for seed in range(40):
        site = SyntheticSite(290, seed)
        site.rates[START_S + 200 :, find_nearest(site, CENTER, 5)] *= 1.15
        alarm_count += bool(list_incidents(site.replay()[1]))
    assert alarm_count <= 0.09 * 40


@pytest.mark.parametrize("seed", range(3))
def test_the_alarm_of_eight_doubled_counters_says_that_a_fault_fits_better(seed):
    site = SyntheticSite(400, seed)
    site.rates[ONSET_S:, find_nearest(site, CENTER, 8)] *= 2
    decisions = site.replay()[1]
    assert len(list_incidents(decisions)) == 1
    for decision in get_standing_decision(decisions, ONSET_S + 30), decisions[-1]:
        assert [source.may_be_fault for source in decision.sources] == [True]


@pytest.mark.parametrize("strength_cps", [3.5, 20, 150])
def test_the_alarm_of_a_source_names_no_fault(strength_cps):
    site = SyntheticSite(300)
    site.add_source(CENTER, strength_cps, ONSET_S)
    assert {source.may_be_fault for d in site.replay()[1] for source in d.sources} == {False}


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("first_s", [300, ONSET_S], ids=["calibration", "after"])
@pytest.mark.parametrize("factor", [0.45, 0.52], ids=["low", "obstructed"])
def test_a_large_group_that_returns_from_a_drop_raises_no_alarm(factor, first_s, seed):
    site = SyntheticSite(500, seed=seed)
    site.rates[first_s : ONSET_S + 250, find_nearest(site, CENTER, 20)] *= factor
    assert list_incidents(site.replay()[1]) == []
