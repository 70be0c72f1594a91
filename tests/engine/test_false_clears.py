"""No `clear` over a target source whose container, or a distant hotspot, hides a part of it."""

import math

import numpy as np
import pytest

from gammamesh.engine import RegionMonitor
from gammamesh.model.config.planner import PlannerConfig
from gammamesh.model.decision import Cause, Verdict
from gammamesh.planning.topology.regions import plan_regions
from gammamesh.replay.network import OfflineNetwork, calibrate_regions
from tests.engine.builders.false_clears import assert_located
from tests.engine.builders.verified_history import assert_never_clear
from tests.engine.builders.walls import assert_located_and_never_clear
from tests.engine.synthetic import (
    CONFIG,
    START_S,
    SyntheticSite,
    build_layout,
    list_incidents,
)
from tests.planning.sites import build_site

ONSET_S = START_S + 600


def add_contained_source(site, point, share, first_s=ONSET_S):
    """Add a target source whose container takes away all but `share` of its excess."""
    site.add_source(point, 3.5 * share, first_s)


@pytest.mark.parametrize("seed", range(6))
def test_a_source_of_which_half_is_hidden_is_located_and_never_cleared(seed):
    site, point = SyntheticSite(3600, seed), (195.0, 234.0)
    add_contained_source(site, point, 0.5)
    _, decisions = site.replay()
    assert_never_clear(decisions, ONSET_S + 900)
    assert_located(decisions[-1], point)


@pytest.mark.parametrize("seed", range(4))
def test_a_contained_source_that_arrives_in_a_first_shower_is_never_cleared(seed):
    site, point = SyntheticSite(16_000, seed), (195.0, 234.0)
    site.add_shower(ONSET_S - 100)
    add_contained_source(site, point, 0.7)
    _, decisions = site.replay()
    assert_never_clear(decisions, ONSET_S + 180)
    assert_located(decisions[-1], point)


@pytest.mark.parametrize("seed", [1, 2])
def test_a_source_of_which_rain_and_its_container_hide_most_is_never_cleared(seed):
    """It stands midway between detectors, and the region restarts as the rain ends."""
    site, point = SyntheticSite(16_000, seed), (195.0, 234.0)
    site.add_shower(ONSET_S - 100)
    add_contained_source(site, point, 0.55)
    counts, restart_s = site.draw_counts(), ONSET_S + 8000
    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, counts[START_S:restart_s])
    decisions = monitor.advance(restart_s - 1)
    monitor = RegionMonitor(site.layout, CONFIG, monitor.export_compact_state())
    monitor.apply_decision(decisions[-1])
    monitor.add_counts(monitor.resume_s, counts[monitor.resume_s :])
    decisions += monitor.advance(site.end_s - 1)
    assert_never_clear(decisions, ONSET_S + 180)
    assert_located(decisions[-1], point)


@pytest.mark.parametrize("seed", range(4))
def test_a_source_whose_container_hides_its_fringe_is_no_detector_fault(seed):
    site = SyntheticSite(3600, seed)
    point = site.points[44] + (4, 3)
    add_contained_source(site, point, 0.4)
    site.rates[ONSET_S:, 44] += 30
    _, decisions = site.replay()
    assert_never_clear(decisions, ONSET_S + 90)
    assert_located(decisions[-1], point)
    assert decisions[-1].cause in (None, Cause.POSSIBLE_SOURCE)


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("step_cps", [20, 40])
def test_a_hot_detector_without_a_fringe_is_located_until_it_recovers(step_cps, seed):
    """A source of 2 or 4 cps in a garage has the same counts."""
    site, end_s = SyntheticSite(3000, seed), START_S + 2700
    site.rates[ONSET_S:end_s, 44] += step_cps
    counts = site.draw_counts()
    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, counts[START_S:])
    decisions = monitor.advance(end_s - 1)
    assert (monitor.get_health().quarantined_slots, list_incidents(decisions)) == ((44,), [])
    assert_located_and_never_clear(decisions, site.points[44], ONSET_S + 30)
    assert monitor.advance(site.end_s - 1)[-1].verdict is Verdict.CLEAR


@pytest.mark.parametrize("seed", range(2))
def test_the_scatter_of_a_distant_hotspot_hides_no_source_under_clear(seed):
    site = SyntheticSite(1000, seed, build_layout(30, seed=seed))
    hotspot = np.array([330.0, 350.0])
    distances_m = np.hypot(*(site.points - hotspot).T) + 3
    excess_cps = 12_000 * (25 / distances_m) ** 2 * np.exp((25 - distances_m) / 200)
    site.rates[ONSET_S:] += excess_cps * site.generator.lognormal(0, 0.2, len(excess_cps))
    points = []
    for bearing in (0.0, 0.5, 1.05, 1.55):
        offsets_m = site.points - hotspot - 490 * np.array([math.cos(bearing), math.sin(bearing)])
        points.append(site.points[np.hypot(*offsets_m.T).argmin()] + 9)
        site.add_source(points[-1], 3.5, ONSET_S)
    layouts, counts = plan_regions(build_site(site.points), PlannerConfig()), site.draw_counts()
    network = OfflineNetwork(layouts, CONFIG, calibrate_regions(layouts, CONFIG, counts[:START_S]))
    decisions = network.process_counts(START_S, counts[START_S:])
    for point in points:
        (region,) = (
            layout.region
            for layout in layouts
            if (point >= layout.bounds_m[:2]).all() and (point < layout.bounds_m[2:]).all()
        )
        assert_never_clear([d for d in decisions if d.region == region], ONSET_S + 90)
