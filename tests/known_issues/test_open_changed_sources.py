"""Open issues with a listed source that is moved within one second."""

import numpy as np
import pytest

from tests.engine.builders.companions import compute_excess
from tests.engine.synthetic import START_S, SyntheticSite, build_layout, get_standing_decision

ARRIVAL_S, CHANGE_S = START_S + 20, START_S + 220
SCATTER_SD = 0.1
MAX_OVERLAP_S = 30
OPEN_BUG = pytest.mark.xfail(raises=AssertionError, reason="journal/bug-abrupt-source-changes.md")


def replay_change(site):
    """Return the monitor and its decisions. One source must be listed before `CHANGE_S`."""
    monitor, decisions = site.replay()
    if len(get_standing_decision(decisions, CHANGE_S - 1).sources) != 1:
        pytest.fail("precondition not satisfied: one source is listed before the change")
    return monitor, decisions


@OPEN_BUG
def test_a_source_that_is_moved_in_one_second_is_not_listed_twice():
    """A source of 10 to 200 cps is moved by 50 to 100 m."""
    seed = 5_590_019
    site = SyntheticSite(400, seed, build_layout(8, seed=seed))
    origin = site.generator.uniform(110, 200, 2)
    angle, distance_m = site.generator.uniform(0, 6.28), site.generator.uniform(50, 100)
    destination = origin + distance_m * np.array([np.cos(angle), np.sin(angle)])
    strength_cps = np.exp(site.generator.uniform(np.log(10), np.log(200)))
    site.rates[ARRIVAL_S:CHANGE_S] += compute_excess(site, origin, strength_cps, SCATTER_SD)
    site.rates[CHANGE_S:] += compute_excess(site, destination, strength_cps, SCATTER_SD)
    _, decisions = replay_change(site)
    overlap_s = sum(
        len(get_standing_decision(decisions, time_s).sources) > 1
        for time_s in range(CHANGE_S, site.end_s)
    )
    assert overlap_s < MAX_OVERLAP_S
