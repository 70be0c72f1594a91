"""Sources that weaken, leave beside a strong one, or stand while others come and go."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from gammamesh.engine import RegionMonitor, calibrate_region, remnants
from gammamesh.model.config.detection import DetectionConfig
from gammamesh.model.site import DetectorSpec, RegionLayout

START_S = 1800


class AttenuatedSite:
    def __init__(self, seed, end_s):
        self.generator = np.random.default_rng(seed)
        centers = (np.indices((10, 10)).reshape(2, -1).T + 0.5) * 39
        self.points = np.round(centers + self.generator.uniform(-6, 6, (100, 2)), 1)
        self.rates = np.tile(30 * np.exp(self.generator.normal(0, 0.08, 100)), (end_s, 1))

    def add_source(self, point, strength_cps, first_s, end_s=None):
        distances_m = np.hypot(*(self.points - point).T)
        responses = 641 / (distances_m**2 + 16) * np.exp((25 - distances_m) / 200)
        self.rates[first_s:end_s] += strength_cps * responses

    def score_counts(self, *, is_yard=False):
        counts = self.generator.poisson(self.rates).astype(np.int32)
        points, config = self.points.tolist(), DetectionConfig()
        specs = tuple(DetectorSpec(i, f"d{i}", x, y, 4.0, 0) for i, (x, y) in enumerate(points))
        specs = tuple(replace(spec, is_yard=is_yard) for spec in specs)
        layout = RegionLayout(0, (0.0, 0.0, 390.0, 390.0), specs, (), 39.0, 1.0)
        monitor = RegionMonitor(layout, config, calibrate_region(layout, config, counts[:START_S]))
        monitor.add_counts(START_S, counts[START_S:])
        return monitor.advance(len(counts) - 1)


@pytest.mark.parametrize("seed", [2, 4])
def test_a_weakened_source_keeps_its_incident(seed):
    site = AttenuatedSite(seed, 2800)
    site.add_source(point := site.generator.uniform(70, 320, 2), 20_000, 2000, 2100)
    site.add_source(point, 400, 2100)
    assert not [item.ended for item in site.score_counts() if item.ended]


@pytest.mark.parametrize("seed", [1, 2])
def test_a_listed_source_is_not_merged_as_others_arrive(seed):
    site = AttenuatedSite(seed, 2900)
    site.add_source((225, 79), 20, 2298)
    site.add_source((98, 139), 1000, 2295, 2795)
    site.add_source((321, 223), 1000, 2741)
    site.add_source((200, 177), 1000, 2344, 2544)
    decisions = site.score_counts()
    assert not [source for item in decisions for source in item.sources if source.merged_into]


@pytest.mark.parametrize("seed", [3, 5])
def test_a_source_that_left_beside_a_strong_one_ends(seed):
    site = AttenuatedSite(seed, 3300)
    site.add_source((88, 318), 5000, 2257)
    site.add_source((168, 278), 20, 2705, 2905)
    source_counts = [len(decision.sources) for decision in site.score_counts()]
    assert (max(source_counts), source_counts[-1]) == (2, 1)


def test_a_source_that_replaces_another_nearby_has_one_incident():
    site = AttenuatedSite(4, 2500)
    site.add_source((201, 119), 12_000, 2007, 2107)
    site.add_source((226, 200), 12_000, 2107)
    assert len(site.score_counts()[-1].sources) == 1


def list_sources_beside_strong_one(seed, remnant_cps, *, has_fault=False, strong_first_s=1850):
    """Return the ids and the last sources, after 200 cps beside 1,000 cps fall to `remnant_cps`."""
    site, point = AttenuatedSite(seed, 2600), (230, 200)
    site.add_source((130, 180), 1000, strong_first_s)
    site.add_source(point, 200 - remnant_cps, 2100, 2300)
    site.add_source(point, remnant_cps, 2100)
    site.rates[2200:, np.hypot(*(site.points - point).T).argmin()] += 12 * has_fault
    decisions = site.score_counts()
    return {s.incident for item in decisions for s in item.sources}, decisions[-1].sources


@pytest.mark.parametrize("seed", range(2))
def test_a_source_that_weakens_beside_a_strong_one_is_listed_under_its_id(seed):
    incidents, sources = list_sources_beside_strong_one(seed, 15)
    assert len(incidents) == len(sources) == 2
    assert min(source.strength_cps for source in sources) == pytest.approx(15, rel=0.4)


@pytest.mark.parametrize("has_fault", [False, True])
def test_a_source_that_leaves_beside_a_strong_one_has_no_remnant(has_fault):
    assert len(list_sources_beside_strong_one(0, 0, has_fault=has_fault)[1]) == 1


@pytest.mark.parametrize("seed", range(3))
def test_an_old_stack_that_leaves_after_a_source_is_unverified_and_no_remnant(seed):
    site, point = AttenuatedSite(seed, 2900), (230, 200)
    site.rates[:2400] *= 1 - 0.35 * np.exp(-((site.points - point) ** 2).sum(axis=1) / 2 / 22**2)
    site.add_source((130, 180), 400, 1850)
    site.add_source(point, 40, 2100, 2300)
    decisions = site.score_counts(is_yard=True)
    assert all(len(item.sources) == 1 for item in decisions if item.time_s > 2400)
    (source,) = decisions[-1].sources
    assert source.strength_cps > 200
    assert any(math.dist((i.x_m, i.y_m), point) < i.radius_m for i in decisions[-1].unverified)


def test_a_remnant_that_ends_at_once_gives_its_position_no_second_id(monkeypatch):
    """Without the departure test, a stack's rise is accepted, and the change test ends it."""
    monkeypatch.setattr(remnants, "_compare_departures", lambda *_: math.inf)
    site, point = AttenuatedSite(34, 3100), (230, 200)
    site.rates[:2550] *= 1 - 0.28 * np.exp(-((site.points - point) ** 2).sum(axis=1) / 2 / 22**2)
    site.add_source((130, 150), 800, 1850)
    site.add_source(point, 10, 2100, 2260)
    assert len({s.incident for item in site.score_counts(is_yard=True) for s in item.sources}) == 2
