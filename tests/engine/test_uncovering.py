"""The Bayes factors of an obstruction's departure, and the open-ground level behind them."""

import pytest

from tests.engine.builders.uncovering import compute_shadow
from tests.engine.synthetic import START_S, SyntheticSite, list_incidents


@pytest.mark.parametrize("seed", range(3))
def test_a_stack_that_returns_to_its_position_leaves_without_an_alarm_again(seed):
    site = SyntheticSite(9000, seed)
    for first_s in (START_S + 600, START_S + 5000):
        site.rates[first_s : first_s + 2600] *= 1 - compute_shadow(depth=0.35) / 30
    assert list_incidents(site.replay()[1]) == []
