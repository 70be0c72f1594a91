"""A source that was in the calibration is removed, and another one arrives."""

import math

import numpy as np
import pytest

from gammamesh.engine import RegionMonitor
from gammamesh.evaluation.composed.campaigns import run_seed
from gammamesh.model.config import Config
from gammamesh.model.decision import Verdict
from gammamesh.planning.topology.regions import plan_regions
from gammamesh.replay.network import OfflineNetwork, calibrate_regions
from gammamesh.simulator.composed.sites import SiteLayout
from tests.engine.builders.calibration_removal import (
    CALIBRATION_S,
    ONSET_S,
    REMOVAL_S,
    build_removal_site,
)
from tests.engine.builders.yards import add_stack
from tests.engine.synthetic import (
    CONFIG,
    START_S,
    SyntheticSite,
    find_first_alarm,
    get_standing_decision,
    list_incidents,
)
from tests.planning.sites import build_lattice, build_site

POINT = 120.0, 120.0
SAME_STRENGTH = pytest.mark.xfail(
    raises=AssertionError, reason="journal/bug-source-soon-after-removal.md"
)
OPEN_BUG = pytest.mark.xfail(
    raises=AssertionError, reason="journal/bug-removed-calibration-source.md"
)
EARLY_SOURCE = pytest.mark.xfail(
    raises=AssertionError, reason="journal/bug-source-soon-after-removal.md"
)
DOUBTFUL_REMOVAL = pytest.mark.xfail(
    raises=AssertionError, reason="journal/bug-stack-taken-for-removal.md"
)


@pytest.mark.parametrize("removed_cps", [0, 35])
def test_a_source_alarms_where_a_calibration_peak_was_removed(removed_cps):
    site, config = build_site(build_lattice(8, 8, 35.0)), Config()
    distances_m = np.sqrt((site.x_m - POINT[0]) ** 2 + (site.y_m - POINT[1]) ** 2 + 9)
    responses = (25 / distances_m) ** 2 * np.exp((25 - distances_m) / 200)
    strengths_cps = np.zeros((ONSET_S + 90, 1))
    strengths_cps[:REMOVAL_S], strengths_cps[ONSET_S:] = removed_cps, 10
    counts = np.random.default_rng(0).poisson(30 + strengths_cps * responses).astype(np.int32)
    layouts = plan_regions(site, config.planner)
    states = calibrate_regions(layouts, config.detection, counts[:CALIBRATION_S])
    network = OfflineNetwork(layouts, config.detection, states)
    decisions = network.process_counts(CALIBRATION_S, counts[CALIBRATION_S:])
    assert any(item.unverified for item in decisions) == bool(removed_cps)
    assert [math.dist((item.x_m, item.y_m), POINT) < 25 for item in decisions[-1].sources] == [True]


@pytest.mark.parametrize("removal_s", [START_S, REMOVAL_S])
@pytest.mark.parametrize("removed_cps", [pytest.param(10, marks=DOUBTFUL_REMOVAL), 150, 1000])
def test_a_faint_source_alarms_after_a_removal_of_any_strength(removed_cps, removal_s):
    monitor, decisions = build_removal_site(removed_cps, removal_s).replay()
    assert list_incidents(decisions) and find_first_alarm(decisions).time_s >= ONSET_S
    assert monitor.get_health().quarantined_slots == ()


@pytest.mark.parametrize(
    "strength_cps", [40, pytest.param(10, marks=DOUBTFUL_REMOVAL), pytest.param(4, marks=OPEN_BUG)]
)
def test_a_source_alarms_where_one_in_the_calibration_has_decayed(strength_cps):
    site = build_removal_site(0, 0, 20_000, strength_cps)
    for end_s in range(START_S, 15_000, 100):
        site.add_source((195, 195), 0.25, 0, end_s)
    decisions = site.replay()[1]
    assert list_incidents(decisions) and find_first_alarm(decisions).time_s >= 20_000


def test_a_source_alarms_after_a_removal_in_rain():
    site = build_removal_site(35, REMOVAL_S, 14_000)
    site.add_shower(REMOVAL_S - 400)
    decisions = site.replay()[1]
    assert list_incidents(decisions) and find_first_alarm(decisions).time_s >= 14_000


def replay_with_restart(site, restart_s):
    """Return all decisions of a region that restarts from its own state at `restart_s`."""
    counts = site.draw_counts()
    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, counts[START_S:restart_s])
    decisions = monitor.advance(restart_s - 1)
    monitor = RegionMonitor(site.layout, CONFIG, monitor.export_state())
    monitor.add_counts(restart_s, counts[restart_s:])
    return decisions + monitor.advance(site.end_s - 1)


@OPEN_BUG
def test_a_source_alarms_after_the_removal_of_a_faint_one():
    assert build_removal_site(4.0, REMOVAL_S).replay()[1][-1].sources


@pytest.mark.parametrize("seed", range(4))
def test_a_seen_stack_raises_no_alarm_as_it_leaves_after_a_restart(seed):
    site = SyntheticSite(ONSET_S + 300 - START_S, seed)
    add_stack(site, site.points[44] + (10, 10), REMOVAL_S, ONSET_S)
    assert list_incidents(replay_with_restart(site, 4800)) == []


@pytest.mark.parametrize("standing_cps", [0, 35])
def test_a_stack_is_no_removal(standing_cps):
    for seed in range(4):
        site = SyntheticSite(3600, seed)
        add_stack(site, site.points[44] + (10, 10), 1500, 3600, 0.3)
        site.add_source((195, 195), standing_cps, 0)
        assert list_incidents(site.replay()[1]) == [], f"seed {seed}"


@pytest.mark.parametrize("delay_s", [pytest.param(20, marks=EARLY_SOURCE), 120, 200, 400])
@pytest.mark.parametrize("removed_cps", [pytest.param(10, marks=DOUBTFUL_REMOVAL), 35, 150, 1000])
def test_a_faint_source_alarms_minutes_after_a_removal(removed_cps, delay_s):
    removal_s = 1400
    decisions = build_removal_site(removed_cps, removal_s, removal_s + delay_s).replay()[1]
    assert len(list_incidents(decisions)) == 1
    assert find_first_alarm(decisions).time_s >= removal_s + delay_s


@pytest.mark.parametrize(
    ("removed_cps", "duration_s", "seed"),
    [(35, 240, 3615005), (150, 60, 3615002), (150, 240, 3615003), (1000, 60, 3615001)],
)
def test_only_the_next_source_alarms_after_a_slow_removal(removed_cps, duration_s, seed):
    generator = np.random.default_rng(seed)
    first_s, point = int(generator.integers(1100, 1612)), generator.uniform(100, 290, 2)
    site, onset_s = SyntheticSite(first_s + 1300 - START_S, seed), first_s + 1200
    for end_s in range(first_s + 1, first_s + duration_s + 1):
        site.add_source(point, removed_cps / duration_s, 0, end_s)
    site.add_source(point, 4.0, onset_s)
    decisions = site.replay()[1]
    assert list_incidents(decisions) and find_first_alarm(decisions).time_s >= onset_s


def test_a_calibration_source_that_moves_by_a_spacing_gets_its_strength():
    for seed in range(4):
        site = SyntheticSite(1200, seed)
        site.add_source((170, 195), 150, 0, 1400)
        site.add_source((220, 195), 150, 1400)
        strengths_cps = [item.strength_cps for item in site.replay()[1][-1].sources]
        assert strengths_cps == [pytest.approx(150, rel=0.25)], f"seed {seed}"


def build_paved_site(seed, duration_s):
    """Return a site whose ground reads 30% more under a stack, which stands until REMOVAL_S."""
    site, generator = SyntheticSite(duration_s, seed), np.random.default_rng(seed)
    first_s, point = int(generator.integers(1000, 1200)), generator.uniform(100, 290, 2)
    squares_m2 = ((site.points - point) ** 2).sum(axis=1)
    site.rates *= 1 + 0.3 * (squares_m2 < 45**2)
    site.rates[first_s:REMOVAL_S] *= 1 - 0.4 / (1 + squares_m2 / 20**2)
    return site, point


@pytest.mark.parametrize("seed", [3611001, 3611005, 3611010, 3611011])
def test_a_stack_on_brighter_ground_raises_no_alarm_as_it_leaves(seed):
    assert list_incidents(replay_with_restart(build_paved_site(seed, 3000)[0], 2000)) == []


def assert_located_suspicion(decisions, point, first_s):
    """Check that each decision from `first_s` on is `undecided` with a position near `point`."""
    later = [item for item in decisions if item.time_s > first_s]
    for item in [get_standing_decision(decisions, first_s), *later]:
        assert item.verdict is Verdict.UNDECIDED
        points = [item.suspect_m, *[(area.x_m, area.y_m) for area in item.unverified]]
        assert any(other and math.dist(other, point) < 40 for other in points)


@pytest.mark.parametrize("seed", [3611001, 3611005, 3611010, 3611011])
def test_half_of_a_stack_on_brighter_ground_raises_no_alarm_as_it_leaves(seed):
    site = build_paved_site(seed, 3000)[0]
    site.rates[REMOVAL_S:] = (site.rates[0] + site.rates[REMOVAL_S - 1]) / 2
    assert list_incidents(site.replay()[1]) == []


@pytest.mark.parametrize("onset_s", [1520, 1800, ONSET_S])
def test_a_weaker_source_after_a_doubtful_removal_is_a_located_suspicion(onset_s):
    site = SyntheticSite(onset_s + 1200 - START_S)
    site.add_source((195, 195), 10, 0, 1400)
    site.add_source((195, 195), 4, onset_s)
    assert_located_suspicion(site.replay()[1], (195, 195), onset_s + 90)


def test_a_weaker_source_that_replaces_a_removed_one_is_not_cleared():
    for seed in range(5_502_000, 5_502_010):
        site = SyntheticSite(1400, seed)
        point = site.generator.uniform(70, 320, 2)
        site.add_source(point, 20, 0, 1400)
        site.add_source(point, 4, 1414)
        assert_located_suspicion(site.replay()[1], point, 1600)


@pytest.mark.parametrize("seed", [5_020_157, pytest.param(5_020_327, marks=SAME_STRENGTH)])
def test_a_source_within_seconds_of_a_faint_removal_is_not_cleared(seed):
    findings = run_seed("interacting", "composed", SiteLayout("grid"), seed)[0].findings
    assert findings.tallies["false clear: interacting"][0] == 0


def test_a_stronger_source_after_a_doubtful_removal_alarms():
    decisions = build_removal_site(10, REMOVAL_S, strength_cps=14).replay()[1]
    assert list_incidents(decisions) and find_first_alarm(decisions).time_s >= ONSET_S


@pytest.mark.parametrize("seed", [3611001, 3611005])
def test_a_source_that_such_a_stack_leaves_behind_alarms(seed):
    site, point = build_paved_site(seed, REMOVAL_S + 180 - START_S)
    site.add_source(point, 7.0, REMOVAL_S)
    assert find_first_alarm(site.replay()[1]).time_s >= REMOVAL_S


@DOUBTFUL_REMOVAL
def test_a_source_gets_its_strength_after_such_a_stack_has_left():
    for seed in 3611001, 3611005:
        site, point = build_paved_site(seed, 2700)
        site.add_source(point, 6.0, REMOVAL_S + 600)
        strengths_cps = [item.strength_cps for item in site.replay()[1][-1].sources]
        assert strengths_cps == [pytest.approx(6, rel=0.4)], f"seed {seed}"


@pytest.mark.parametrize("strength_cps", [7, 10, 35])
def test_a_removed_source_that_returns_is_never_clear(strength_cps):
    site = SyntheticSite(3600)
    site.add_source((195, 195), strength_cps, 0, 1400)
    site.add_source((195, 195), strength_cps, REMOVAL_S)
    decisions = site.replay()[1]
    later = [item for item in decisions if item.time_s > REMOVAL_S + 180]
    later.append(get_standing_decision(decisions, REMOVAL_S + 180))
    assert Verdict.CLEAR not in [item.verdict for item in later]
    assert strength_cps < 35 or decisions[-1].sources


@pytest.mark.parametrize("arrival_s", [1100, 1700])
@pytest.mark.parametrize("removed_cps", [20, 100, 1000])
def test_a_seen_stack_beside_a_removal_raises_no_alarm_as_it_leaves(removed_cps, arrival_s):
    site = SyntheticSite(3600, seed=1)
    squares_m2 = ((site.points - (195, 65)) ** 2).sum(axis=1)
    site.rates[arrival_s:4200] *= 1 - 0.35 * np.exp(-squares_m2 / 2 / 22**2)
    site.add_source((195, 195), removed_cps, 0, 2000)
    assert list_incidents(site.replay()[1]) == []


@pytest.mark.parametrize("seed", [5132004, 5132024])
def test_a_target_source_that_was_removed_and_returns_is_not_cleared(seed):
    site = SyntheticSite(2300, seed)
    point, strength_cps = site.generator.uniform(70, 320, 2), site.generator.uniform(3.5, 5.5)
    site.add_source(point, strength_cps, 0, 1000)
    site.add_source(point, strength_cps, 2200)
    assert_located_suspicion(site.replay()[1], point, 2400)


def test_a_strong_removal_beside_a_border_raises_no_alarm():
    """One region has a ghost track from the removal, and a detector that it takes for bursting."""
    site, config = build_site(build_lattice(20, 9, 38.0)), Config()
    layouts, generator = plan_regions(site, config.planner), np.random.default_rng(3562002)
    x_m, y_m = layouts[0].bounds_m[2] + generator.uniform(-100, 100), generator.uniform(0, 300)
    rates_cps = np.tile(30 * generator.lognormal(0, 0.12, len(site.x_m)), (4200, 1))
    distances_m = np.sqrt((site.x_m - x_m) ** 2 + (site.y_m - y_m) ** 2 + 9)
    responses = (25 / distances_m) ** 2 * np.exp((25 - distances_m) / generator.uniform(100, 400))
    responses *= generator.lognormal(0, 0.15, len(responses))
    rates_cps[:REMOVAL_S] += 1000 * responses
    counts = generator.poisson(rates_cps).astype(np.int32)
    states = calibrate_regions(layouts, config.detection, counts[:CALIBRATION_S])
    network = OfflineNetwork(layouts, config.detection, states)
    assert list_incidents(network.process_counts(CALIBRATION_S, counts[CALIBRATION_S:])) == []
