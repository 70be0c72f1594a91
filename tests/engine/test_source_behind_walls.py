"""A source behind walls alarms or is located, and shared faults stay within their budget."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from gammamesh.model.decision import Acceptance
from gammamesh.model.reading import NO_READING
from tests.engine.builders.walls import (
    ONSET_S,
    SLOT,
    add_walled_source,
    assert_located_and_never_clear,
)
from tests.engine.misreporting import find_nearest
from tests.engine.synthetic import (
    CONFIG,
    START_S,
    SyntheticSite,
    find_first_alarm,
    list_incidents,
)

WEEKLY_SHARED_FAULTS = 20_000 * CONFIG.detector_fault_fraction_per_year / 52.18 / 10
"""In the city. The engine assumes that one fault in ten is shared with an adjacent mast."""


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize(
    ("strength_cps", "visible_count", "transmission"),
    [(20, 2, 0.0), (20, 2, 0.02), (20, 2, 0.1), (60, 3, 0.02), (20, 4, 0.02)],
)
def test_a_source_that_a_few_detectors_see_alarms(strength_cps, visible_count, transmission, seed):
    site = SyntheticSite(400, seed)
    point = add_walled_source(site, strength_cps, visible_count, transmission)
    decisions = site.replay()[1]
    assert find_first_alarm(decisions).time_s <= ONSET_S + 60
    (source,) = decisions[-1].sources
    assert math.dist((source.x_m, source.y_m), point) < 25


@pytest.mark.parametrize("bearing", range(6))
def test_a_source_beside_a_walled_one_gets_its_own_incident(bearing):
    site = SyntheticSite(450, seed=bearing)
    point = add_walled_source(site, 60, 3)
    further = point + 35 * np.array([math.cos(bearing), math.sin(bearing)])
    site.add_source(further, 10, ONSET_S + 200)
    decisions = site.replay()[1]
    first, second = decisions[-1].sources
    assert first.incident == find_first_alarm(decisions).sources[0].incident
    assert math.dist((first.x_m, first.y_m), point) <= first.radius_m
    assert math.dist((second.x_m, second.y_m), further) < 25


def test_an_outage_of_the_doubled_detector_alone_does_not_prevent_that_alarm():
    site = SyntheticSite(200, seed=1)
    add_walled_source(site, 20, 2, transmission=0.0)
    counts = site.draw_counts()
    counts[ONSET_S - 30 : ONSET_S - 5, SLOT] = NO_READING
    assert find_first_alarm(site.replay(counts)[1]).time_s <= ONSET_S + 60


def test_a_budget_too_small_for_that_alarm_gives_a_located_undecided():
    site = SyntheticSite(900, seed=1)
    point = add_walled_source(site, 20, 2, transmission=0.0)
    decisions = site.replay(config=replace(CONFIG, false_alarms_per_week=1e-4))[1]
    assert list_incidents(decisions) == []
    assert_located_and_never_clear(decisions, point)


@pytest.mark.parametrize("seed", range(3))
def test_two_adjacent_detectors_with_similar_steps_are_located_and_never_clear(seed):
    site = SyntheticSite(1500, seed)
    slots = find_nearest(site, site.points[SLOT], 2)
    site.rates[ONSET_S:, slots] += 20
    decisions = site.replay()[1]
    assert list_incidents(decisions) == []
    assert_located_and_never_clear(decisions, site.points[slots].mean(axis=0))


@pytest.mark.parametrize(("strength_cps", "was_bursting"), [(20, False), (20, True), (2, True)])
def test_a_source_that_one_detector_sees_is_located_and_never_clear(strength_cps, was_bursting):
    site, onset_s = SyntheticSite(1200), ONSET_S + 200
    for time_s in range(START_S + 30, onset_s, 40) if was_bursting else ():
        site.rates[time_s : time_s + 3, SLOT] += 100
    point = add_walled_source(site, strength_cps, 1, transmission=0.0, span_s=(onset_s, None))
    decisions = site.replay()[1]
    assert list_incidents(decisions) == []
    assert_located_and_never_clear(decisions, point, onset_s + 180)


@pytest.mark.parametrize(("strength_cps", "visible_count"), [(2, 1), (0.7, 1), (1, 2), (2, 2)])
def test_a_source_that_doubles_no_detector_is_located_and_never_clear(strength_cps, visible_count):
    site = SyntheticSite(1500)
    point = add_walled_source(site, strength_cps, visible_count, transmission=0.0)
    assert_located_and_never_clear(site.replay()[1], point)


def test_the_acceptance_of_a_later_incident_nearby_does_not_end_that_circle():
    site, accepted_s = SyntheticSite(1100), ONSET_S + 500
    point = add_walled_source(site, 20, 1, transmission=0.0)
    site.add_source(site.points[SLOT] - (35, 35), 10, ONSET_S + 300)
    counts = site.draw_counts()
    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, counts[START_S:])
    decisions = monitor.advance(accepted_s)
    (source,) = decisions[-1].sources
    acceptance = Acceptance(
        key=1,
        x_m=source.x_m,
        y_m=source.y_m,
        radius_m=source.radius_m,
        time_s=accepted_s,
        incidents=(source.incident,),
        max_strength_cps=2 * source.strength_cps,
    )
    decisions += [monitor.accept_background(acceptance), *monitor.advance(site.end_s - 1)]
    assert decisions[-1].sources == ()
    assert_located_and_never_clear(decisions, point)


def measure_alarm_share(draw_steps_cps, site_count=24):
    """Return the share of the sites on which adjacent detectors with those steps alarm."""
    alarm_count = 0
    for seed in range(site_count):
        site = SyntheticSite(220, seed)
        steps_cps = draw_steps_cps(site.generator)
        site.rates[ONSET_S:, find_nearest(site, site.points[SLOT], len(steps_cps))] += steps_cps
        alarm_count += bool(list_incidents(site.replay()[1]))
    return alarm_count / site_count


def draw_cable_steps_cps(generator, log_sd, detector_count):
    """The common step has the engine's prior for a fault: log-uniform from 2 to 100 cps."""
    return 2 * 50 ** generator.random() * generator.lognormal(0, log_sd, detector_count)


def test_one_detector_that_steps_up_raises_no_alarm():
    assert measure_alarm_share(lambda generator: 30 * 15 ** generator.random(1)) == 0


def test_shared_faults_spend_at_most_a_fifth_of_one_false_alarm_a_week():
    """Cables with similar and with unequal steps, and unrelated steps, are equally likely."""
    shares = [
        measure_alarm_share(lambda g: draw_cable_steps_cps(g, 0.25, g.integers(2, 4))),
        measure_alarm_share(lambda g: draw_cable_steps_cps(g, 0.6, g.integers(2, 4))),
        measure_alarm_share(lambda g: 2 * 50 ** g.random(2)),
    ]
    assert WEEKLY_SHARED_FAULTS * np.mean(shares) <= 0.2


def test_large_similar_steps_on_a_cable_seldom_alarm():
    assert measure_alarm_share(lambda g: 100 * g.lognormal(0, 0.25, g.integers(2, 4))) <= 0.15
