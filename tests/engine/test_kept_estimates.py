"""An estimate states its errors, and only better readings replace it."""

import math

import numpy as np
import pytest

from tests.engine.synthetic import START_S, SyntheticSite, list_incidents


@pytest.mark.parametrize("seed", range(6))
def test_a_second_source_does_not_spoil_the_estimate_of_the_first(seed):
    site, point = SyntheticSite(400, seed), (60, 280)
    site.add_source(point, 27.0, START_S + 20)
    site.add_source((160, 280), 200.0, START_S + 91)
    sources = site.replay()[1][-1].sources
    (first,) = (item for item in sources if math.dist(point, (item.x_m, item.y_m)) < 10)
    assert first.strength_cps == pytest.approx(27, rel=0.3)


def add_attenuated_source(site, point, strength_cps, first_s, factors=1.0):
    distances_m = np.hypot(np.hypot(*(site.points - point).T), 3)
    factors = factors * site.generator.lognormal(0, 0.08, len(distances_m))
    excess_cps = strength_cps * (25 / distances_m) ** 2 * np.exp((25 - distances_m) / 200)
    site.rates[first_s:] += factors * excess_cps


@pytest.mark.parametrize("seed", range(24))
def test_an_unevenly_shielded_source_stays_one_incident(seed):
    site, point = SyntheticSite(400, seed), (250, 110)
    bearings = np.arctan2(*(site.points - point).T) + seed
    add_attenuated_source(site, point, 300.0, START_S + 100, 1 + 0.75 * np.cos(2 * bearings))
    assert len(list_incidents(site.replay()[1])) == 1


def test_the_strength_interval_of_a_source_beyond_the_site_holds():
    for seed in range(4):
        site = SyntheticSite(200, seed)
        add_attenuated_source(site, (540, 200), 15_000.0, START_S + 20)
        (source,) = site.replay()[1][-1].sources
        assert source.strength_low_cps < 15_000 < source.strength_high_cps
