"""A source that one or two detectors dominate alarms, although it first looks like their fault."""

import math

import numpy as np
from msgspec.structs import replace

from tests.engine.synthetic import START_S, SyntheticSite, build_layout

ONSET_S, DURATION_S = START_S + 120, 210


def measure_delay_s(site, point):
    """Add a target source at `point`. Return its delay, which is infinite beyond 90 s."""
    site.add_source(point, 3.5, ONSET_S)
    monitor, decisions = site.replay()
    assert monitor.get_health().quarantined_slots == ()
    times_s = (
        decision.time_s
        for decision in decisions
        for source in decision.sources
        if math.dist(point, (source.x_m, source.y_m)) < 25
    )
    return next(times_s, math.inf) - ONSET_S


def test_a_distant_listed_source_does_not_turn_an_alarm_into_a_quarantine():
    for seed in range(4):
        site = SyntheticSite(DURATION_S, seed)
        site.add_source((60, 60), 10, START_S + 10)
        assert measure_delay_s(site, site.points[66] + (12, 0)) <= 90


def test_a_source_that_doubles_one_detector_is_tested_from_its_own_onset():
    sites = [SyntheticSite(DURATION_S, seed) for seed in range(10)]
    delays_s = [measure_delay_s(site, site.points[55] + (5, 0)) for site in sites]
    assert sum(delay_s <= 45 for delay_s in delays_s) >= 7


def test_a_source_between_two_detectors_9_m_apart_alarms_as_soon_as_others_corroborate_it():
    delays_s = []
    for seed in range(10):
        layout = build_layout(seed=seed)
        specs = list(layout.detectors)
        specs[56] = replace(specs[56], x_m=specs[55].x_m + 7, y_m=specs[55].y_m + 6)
        site = SyntheticSite(DURATION_S, seed, replace(layout, detectors=tuple(specs)))
        delays_s.append(measure_delay_s(site, site.points[55] + (3.5, 3)))
    assert np.mean(delays_s) < 18
