"""A counter that reads high is no evidence against the source that stands beside it."""

import pytest

from tests.engine.synthetic import START_S, SyntheticSite

HIGH_SLOT = 44


@pytest.mark.parametrize(
    ("seed", "offset_m"),
    [(0, (55, 0)), (1, (0, 55)), (2, (-39, 39)), (3, (39, 39)), (4, (0, -55)), (5, (-55, 0))],
)
def test_a_standing_source_does_not_end_beside_a_high_counter(seed, offset_m):
    site = SyntheticSite(2400, seed)
    site.rates[START_S + 100 :, HIGH_SLOT] += 200
    site.add_source(site.points[HIGH_SLOT] + offset_m, 7, START_S + 600)
    _, decisions = site.replay()
    assert [ended for decision in decisions for ended in decision.ended] == []
    assert len(decisions[-1].sources) == 1


@pytest.mark.parametrize("seed", range(2))
def test_a_source_that_leaves_beside_a_high_counter_ends(seed):
    site = SyntheticSite(2400, seed)
    site.rates[START_S + 100 :, HIGH_SLOT] += 200
    site.add_source(site.points[HIGH_SLOT] + (55, 0), 7, START_S + 600, START_S + 1800)
    _, decisions = site.replay()
    (ending,) = (decision for decision in decisions if decision.ended)
    assert 1800 < ending.time_s - START_S < 2000
