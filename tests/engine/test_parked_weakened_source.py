"""A source drives into a stack's shadow, parks, and is partly shielded."""

import numpy as np
import pytest

from tests.engine.synthetic import START_S, SyntheticSite, build_layout

POINT = np.array([105.0, 110.0])
PARKED_S = START_S + 360


def list_last_sources(seed, remnant_cps):
    site = SyntheticSite(700, seed, build_layout(7, 35.0, seed))
    squares_m2 = ((site.points - POINT) ** 2).sum(axis=1)
    site.rates[START_S + 20 :] -= 0.3 * site.background_cps * np.exp(-squares_m2 / (2 * 30**2))
    for time_s in range(PARKED_S - 40, PARKED_S):
        site.add_source(POINT + np.array([3 * (PARKED_S - time_s), 0]), 20.0, time_s, time_s + 1)
    site.add_source(POINT, 20.0, PARKED_S, PARKED_S + 15)
    site.add_source(POINT, remnant_cps, PARKED_S + 15)
    return site.replay()[1][-1].sources


@pytest.mark.parametrize("seed", [0, 1, 4510014])
def test_a_source_that_parks_in_a_shadow_and_weakens_stays_listed(seed):
    (source,) = list_last_sources(seed, 4.0)
    assert source.strength_cps == pytest.approx(4.0, rel=0.4)


@pytest.mark.xfail(raises=AssertionError, reason="journal/bug-parked-weakened-source-ends.md")
def test_a_weakened_source_stays_listed_on_every_layout():
    assert all(list_last_sources(seed, 4.0) for seed in (5900002, 5900015, 5900040))


def test_a_source_that_parks_in_a_shadow_and_vanishes_ends():
    assert not list_last_sources(0, 0.0)
