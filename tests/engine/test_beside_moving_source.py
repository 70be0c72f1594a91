"""A standing source that arrives in the same second as a stronger moving one."""

import math

import pytest

from tests.engine.synthetic import START_S, SyntheticSite

ONSET_S = START_S + 200
POINT = (260.0, 310.0)
LATE = pytest.mark.xfail(reason="journal/bug-late-beside-moving-source.md", raises=AssertionError)
LATE_SEEDS = [pytest.param(seed, marks=LATE) for seed in (24, 43, 52, 53, 108)]


@pytest.mark.parametrize("seed", [0, *LATE_SEEDS])
def test_a_source_that_arrives_with_a_moving_one_alarms_within_90_s(seed):
    site = SyntheticSite(420, seed)
    site.add_source(POINT, 10.0, ONSET_S)
    for time_s in range(ONSET_S, ONSET_S + 200):
        site.add_source((164, 350 - 2 * (time_s - ONSET_S)), 30.0, time_s, time_s + 1)
    assert any(
        math.dist((source.x_m, source.y_m), POINT) < 35
        for decision in site.replay()[1]
        if decision.time_s <= ONSET_S + 90
        for source in decision.sources
    )
