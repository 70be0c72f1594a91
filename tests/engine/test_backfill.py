"""Sources that are only in the late readings of an outage."""

import math

import numpy as np
import pytest

from gammamesh.engine import PAGE_S
from tests.engine.builders.backfill import add_passing_source, replay_with_outage
from tests.engine.synthetic import START_S, SyntheticSite, build_layout, list_incidents


def test_a_past_source_beside_a_known_one_alarms():
    site = SyntheticSite(800)
    site.add_source((88, 190), 5.0, START_S + 10)
    site.add_source((178, 190), 20.0, START_S + 340, START_S + 380)
    assert len(list_incidents(replay_with_outage(site, START_S + 330, START_S + 405))) == 2


def test_a_source_that_drives_past_in_an_outage_alarms():
    for seed in range(4):
        site = SyntheticSite(500, seed)
        for step in range(30):
            time_s = START_S + 105 + step
            site.add_source((50 + 10 * step, 190), 5.0, time_s, time_s + 1)
        assert list_incidents(replay_with_outage(site, START_S + 100, START_S + 150))


@pytest.mark.parametrize("lead_s", [81, 173])
def test_a_high_detector_does_not_alarm_when_a_source_arrives_during_a_backfill(lead_s):
    site, onset_s = SyntheticSite(500, seed=8), START_S + 260
    site.rates[START_S + 97 :, 44] *= 3
    site.add_source(site.points[44] + (80, 77), 35, onset_s)
    assert len(list_incidents(replay_with_outage(site, onset_s - lead_s, onset_s - 13))) == 1


def test_successive_distant_sources_of_an_outage_have_distinct_incidents():
    site = SyntheticSite(700)
    for index, point in enumerate([(80, 80), (310, 80)]):
        site.add_source(point, 20.0, START_S + 110 + 80 * index, START_S + 170 + 80 * index)
    assert len(list_incidents(replay_with_outage(site, START_S + 100, START_S + 280))) == 2


@pytest.mark.parametrize(
    ("strength_cps", "duration_s", "offset_s"),
    [
        *((*source, offset_s) for source in [(40.0, 5), (300.0, 12)] for offset_s in (1, 4, 20)),
        (40.0, 25, 1),
        (40.0, 25, 4),
        (40.0, 25, 20),
    ],
)
def test_a_brief_source_in_an_outage_is_located_at_any_phase(strength_cps, duration_s, offset_s):
    site, point, first_s = SyntheticSite(330, offset_s), (195, 190), 30 * PAGE_S + offset_s
    site.add_source(point, strength_cps, first_s, first_s + duration_s)
    decisions = replay_with_outage(site, START_S + 56, START_S + 131)
    assert len(list_incidents(decisions)) == 1
    for source in (source for decision in decisions for source in decision.sources):
        assert math.dist(point, (source.x_m, source.y_m)) < 15
        assert source.strength_cps == pytest.approx(strength_cps, rel=0.4)


@pytest.mark.parametrize("seed", [0, 1, 2, 8])
def test_each_source_of_an_outage_has_its_own_incident_and_strength(seed):
    site, points = SyntheticSite(1100, seed), [(80, 80), (310, 80), (80, 310), (310, 310)]
    for index, point in enumerate(points):
        site.add_source(point, 20.0, START_S + 110 + 80 * index, START_S + 170 + 80 * index)
    decisions = replay_with_outage(site, START_S + 100, START_S + 430)
    sources = {source.incident: source for item in decisions for source in item.sources}.values()
    for point in points:
        (source,) = (item for item in sources if math.dist(point, (item.x_m, item.y_m)) < 25)
        assert source.strength_cps == pytest.approx(20, rel=0.3)


def list_sources_in_last_readings(seed, point):
    """35 cps stand at `point` for the last minute of readings, which arrive 10 minutes late."""
    site = SyntheticSite(270, seed, build_layout(5, seed=seed))
    site.add_source(point, 35.0, START_S + 210)
    counts, times_s = site.draw_counts(), np.arange(START_S + 150, site.end_s)
    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, counts[START_S : times_s[0]])
    decisions = monitor.advance(START_S + 890)
    for index, slot in enumerate(np.random.default_rng(seed).permutation(len(site.points))):
        monitor.add_readings(
            np.full(len(times_s), slot), times_s, counts[times_s, slot].astype(int)
        )
        decisions += monitor.advance(START_S + 891 + index // 3)
    return (decisions + monitor.advance(START_S + 1150))[-1].sources


@pytest.mark.parametrize("seed", range(4))
def test_a_source_in_the_last_readings_of_stopped_counters_alarms(seed):
    point = (95, 95)
    (source,) = list_sources_in_last_readings(seed, point)
    assert math.dist(point, (source.x_m, source.y_m)) < 25


def test_a_source_in_the_last_readings_of_stopped_counters_has_its_strength():
    strengths_cps = [
        list_sources_in_last_readings(seed, (95, 95))[0].strength_cps for seed in range(4)
    ]
    assert strengths_cps == pytest.approx([35] * 4, rel=0.4)


def test_a_source_that_drives_slowly_past_in_an_outage_has_one_incident():
    for seed in (3, 4):
        site, first_s = SyntheticSite(400, seed), START_S + 100 + 4 * seed
        for step in range(60):
            time_s = first_s + 5 + step
            site.add_source((50 + 5 * step, 150 + 9 * seed), 20.0, time_s, time_s + 1)
        assert len(list_incidents(replay_with_outage(site, first_s, first_s + 80))) == 1


@pytest.mark.parametrize("seed", [5, 12])
def test_a_faint_source_that_alarms_on_time_also_does_from_a_backfill(seed):
    site = SyntheticSite(300, seed)
    for step in range(30):
        time_s = START_S + 105 + step
        site.add_source((50 + 10 * step, 190), 5.0, time_s, time_s + 1)
    assert list_incidents(replay_with_outage(site, START_S + 100, START_S + 150))


@pytest.mark.parametrize("seed", range(6))
def test_a_source_that_has_driven_off_the_site_alarms_from_a_fast_backfill(seed):
    site = SyntheticSite(300, seed)
    add_passing_source(site, (33, 177), (10, 0), 6.0, 1024, 30)
    assert len(list_incidents(replay_with_outage(site, 1012, 1061, runs_per_s=10))) == 1


def test_a_brief_source_alarms_from_late_readings_of_the_newest_page():
    site = SyntheticSite(250)
    site.add_source((158, 197), 139.0, 32 * PAGE_S + 1, 32 * PAGE_S + 6)
    assert list_incidents(replay_with_outage(site, 1007, 1041, runs_per_s=10))


@pytest.mark.parametrize("seed", range(6))
def test_a_source_that_crosses_the_site_in_an_outage_has_one_incident_that_ends(seed):
    site, first_s = SyntheticSite(500, seed), 1000 + 5 * seed
    add_passing_source(site, (-60, 100 + 20 * seed), (6, 1), 40.0, first_s + 5, 85)
    decisions = replay_with_outage(site, first_s, first_s + 100, runs_per_s=4)
    assert len(list_incidents(decisions)) == 1
    assert not decisions[-1].sources


def test_a_slow_passage_in_a_long_outage_has_one_incident():
    for seed in range(4):
        site = SyntheticSite(520, seed)
        add_passing_source(site, (-65, 16), (3.5, 2.5), 25.0, 1040, 140)
        assert len(list_incidents(replay_with_outage(site, 1022, 1197))) == 1


@pytest.mark.parametrize("seed", range(3))
def test_a_source_that_stood_where_another_had_passed_in_an_outage_is_located(seed):
    site, point = SyntheticSite(500, seed), (208, 303)
    add_passing_source(site, (24, 233), (8.3, 1), 50.0, 1044, 30)
    site.add_source(point, 50.0, 1097, 1154)
    decisions = replay_with_outage(site, 1028, 1158)
    assert any(math.dist(point, (s.x_m, s.y_m)) < 20 for item in decisions for s in item.sources)


@pytest.mark.parametrize(
    ("passage", "stay", "outage"),
    [
        pytest.param(
            ((50, 62), (3.1, 6.2), 11.0, 1012, 60),
            ((255, 237), 22.0, 1022, 1044),
            (1002, 1140, 10),
            id="near a later position of the moving source",
        ),
        pytest.param(
            ((372, 264), (-4.8, -1.7), 35.0, 1016, 82),
            ((159, 233), 14.0, 1102, 1122),
            (1006, 1135, 4),
            id="near its assumed stay",
        ),
    ],
)
@pytest.mark.parametrize("seed", range(2))
def test_a_standing_source_in_the_outage_of_a_moving_one_is_located(passage, stay, outage, seed):
    site = SyntheticSite(400, seed)
    add_passing_source(site, *passage)
    site.add_source(*stay)
    sources = [source for item in replay_with_outage(site, *outage) for source in item.sources]
    assert any(math.dist(stay[0], (s.x_m, s.y_m)) < 25 and not s.is_moving for s in sources)


def test_a_brief_source_whose_first_second_is_withheld_alarms_in_a_replay():
    site = SyntheticSite(330, 4)
    site.add_source((195, 190), 40.0, 964, 969)
    assert len(list_incidents(site.replay()[1])) == 1
