"""Known issues that random sites show, and `SyntheticSite` does not.

Each seed selects one failing site, so the order of the generator's draws must not change.
"""

import math

import numpy as np
import pytest

from gammamesh.model.config import Config
from gammamesh.planning.topology.regions import plan_regions
from gammamesh.replay.network import OfflineNetwork, calibrate_regions
from tests.engine.synthetic import get_standing_decision, list_incidents
from tests.planning.sites import build_site

CALIBRATION_S, SIZE_M = 1200, 8 * 38.7


class RandomSite:
    """81 detectors whose responses to each source scatter. Rates are [seconds, detectors]."""

    def __init__(self, seed, end_s):
        self.generator = np.random.default_rng(seed)
        centers = np.stack(np.meshgrid(range(9), range(9)), -1).reshape(-1, 2) * 38.7
        self.points = (centers + self.generator.uniform(-7, 7, centers.shape)).round(1)
        self.times_s = np.arange(end_s)
        self.background_cps = np.tile(self.generator.lognormal(np.log(30), 0.12, 81), (end_s, 1))
        self.excess_cps = np.zeros_like(self.background_cps)

    def draw_nearby_point(self, center, min_distance_m, max_distance_m):
        while True:
            bearing = self.generator.uniform(0, 7)
            distance_m = self.generator.uniform(min_distance_m, max_distance_m)
            point = center + distance_m * np.array([np.cos(bearing), np.sin(bearing)])
            if (point > 15).all() and (point < SIZE_M - 15).all():
                return point

    def draw_strength_cps(self, min_cps, max_cps):
        return np.exp(self.generator.uniform(np.log(min_cps), np.log(max_cps)))

    def select_interval(self, first_s, end_s=math.inf):
        return (first_s <= self.times_s) & (self.times_s < end_s)

    def add_source(self, point, strengths_cps, scatter=0.1, anisotropy=0.0):
        """`strengths_cps` has one value per second. `anisotropy` is the amplitude over bearings."""
        offsets_m = point - self.points
        squares_m2 = (offsets_m**2).sum(axis=1) + 6.25
        responses = 625 / squares_m2 * np.exp((25 - np.sqrt(squares_m2)) / 200)
        responses *= self.generator.lognormal(-(scatter**2) / 2, scatter, 81)
        bearings = np.angle(offsets_m @ (1, 1j)) - self.generator.uniform(0, 7)
        self.excess_cps += np.outer(strengths_cps, responses * (1 + anisotropy * np.cos(bearings)))

    def add_stack(self, point, depth, first_s, end_s):
        squares_m2 = ((self.points - point) ** 2).sum(axis=1)
        self.background_cps[first_s:end_s] *= 1 - depth * np.exp(-squares_m2 / 2 / 22**2)

    def add_shower(self, first_s):
        ages_s = self.times_s[:, None] - first_s - self.points @ (0.08, 0.06)
        rise = np.sin(np.pi / 2 * np.clip(ages_s / 300, 0, 1)) ** 2
        decay = np.exp(-np.maximum(ages_s - 300, 0) / 2800)
        self.background_cps *= 1 + 0.3 * self.generator.lognormal(0, 0.15, 81) * rise * decay

    def score_counts(self, end_s):
        """Return the decisions before `end_s`."""
        counts = self.generator.poisson(self.background_cps + self.excess_cps).astype(np.int32)
        config = Config()
        layouts = plan_regions(build_site(self.points), config.planner)
        states = calibrate_regions(layouts, config.detection, counts[:CALIBRATION_S])
        network = OfflineNetwork(layouts, config.detection, states)
        return network.process_counts(CALIBRATION_S, counts[CALIBRATION_S:end_s])


def build_site_with_sources(seed):
    """Return a site with a source that changes, a visitor, and a shower or a third source."""
    site = RandomSite(seed, 3300)
    generator = site.generator
    point, strength_cps = generator.uniform(40, SIZE_M - 40, 2), site.draw_strength_cps(20, 5000)
    end_s = generator.choice([math.inf, math.inf, generator.integers(2000, 2600)])
    factor, change_s = generator.choice([1, 1, 0.5, 1.3, 2]), generator.integers(1700, 2600)
    factors = site.select_interval(1300, end_s) * np.where(site.times_s < change_s, 1, factor)
    site.add_source(point, strength_cps * factors, 0.15, generator.uniform(0, 0.5))
    point, first_s = site.draw_nearby_point(point, 50, 150), generator.integers(1350, 1900)
    end_s = first_s + generator.integers(40, 500)
    site.add_source(point, site.draw_strength_cps(8, 300) * site.select_interval(first_s, end_s))
    if generator.integers(6) == 1:
        site.add_shower(generator.integers(first_s - 100, end_s + 400))
    else:
        point = site.draw_nearby_point(point, 50, 100)
        is_present = site.select_interval(generator.integers(first_s, end_s + 400))
        strengths_cps = site.draw_strength_cps(8, 500) * is_present
        site.add_source(point, strengths_cps, 0.15, generator.uniform(0, 0.6))
    return site


def test_two_listed_sources_do_not_merge_when_one_doubles_in_rain():
    """175 cps double at 2,020 s. 163 cps stand 82 m away until 2,059 s."""
    decisions = build_site_with_sources(8023).score_counts(2050)
    before, after = (
        [(item.incident, item.is_moving) for item in decision.sources]
        for decision in (get_standing_decision(decisions, 2019), decisions[-1])
    )
    if len(before) != 2:
        pytest.fail(f"expected 2 sources before the change, got {before}")
    assert after == before


def test_an_unevenly_shielded_source_beside_a_listed_one_is_listed_once():
    """182 cps arrive at 1,980 s, 66 m from 29 cps. The visitor has left at 1,855 s."""
    sources = build_site_with_sources(8049).score_counts(2400)[-1].sources
    if len(sources) < 2:
        pytest.fail(f"expected both sources, got {sources}")
    assert len(sources) == 2


@pytest.mark.xfail(raises=AssertionError, reason="journal/bug-removal-forgets-stacks.md")
def test_a_stack_that_arrived_beside_a_strong_calibration_source_raises_no_alarm_as_it_leaves():
    """310 cps are removed at 2,909 s. A stack of 45% stands 52 m away from 1,630 to 5,437 s."""
    site = RandomSite(2000, 6000)
    generator = site.generator
    point, strength_cps = generator.uniform(40, SIZE_M - 40, 2), site.draw_strength_cps(20, 1000)
    site.add_source(point, strength_cps * site.select_interval(0, generator.integers(2200, 3000)))
    for _ in range(2):
        stack_point = site.draw_nearby_point(point, 50, 180)
        first_s, end_s = generator.integers(1400, 2100), generator.integers(4500, 5500)
        site.add_stack(stack_point, generator.uniform(0.25, 0.45), first_s, end_s)
    assert list_incidents(site.score_counts(6000)) == []
