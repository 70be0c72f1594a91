"""A moving source is subtracted, so it hides no standing one, and lends none its id."""

import math

import numpy as np
import pytest

from gammamesh.model.decision import Verdict
from tests.engine.builders.backfill import add_passing_source
from tests.engine.synthetic import START_S, SyntheticSite, list_incidents

ONSET_S = START_S + 200


def list_ids_near(decisions, point, end_s, radius_m=25):
    return {
        source.incident
        for decision in decisions
        if ONSET_S <= decision.time_s <= end_s
        for source in decision.sources
        if math.dist((source.x_m, source.y_m), point) < radius_m
    }


@pytest.mark.parametrize("seed", [0, 24, 43, 52, 53, 108])
def test_a_source_that_arrives_with_a_moving_one_alarms_within_90_s(seed):
    site, point = SyntheticSite(291, seed), (260.0, 310.0)
    site.add_source(point, 10.0, ONSET_S)
    add_passing_source(site, (164, 350), (0, -2), 30.0, ONSET_S, 91)
    assert list_ids_near(site.replay()[1], point, ONSET_S + 90, 35)


def build_site_with_walker(seed):
    """Return a site on which 20 cps pass at 70 m, 30 s after ONSET_S, and that position."""
    site = SyntheticSite(291, seed)
    point = site.generator.uniform(180, 220, 2)
    add_passing_source(site, np.add(point, (-70, -108)), (0, 1.2), 20.0, ONSET_S - 60, 151)
    return site, point


def test_a_target_source_alarms_within_90_s_while_a_patient_walks_past():
    timely_count = 0
    for seed in range(8):
        site, point = build_site_with_walker(seed)
        site.add_source(point, 3.5, ONSET_S)
        decisions = site.replay()[1]
        timely_count += bool(list_ids_near(decisions, point, ONSET_S + 90))
        assert len(list_incidents(decisions)) <= 2
    assert timely_count >= 7


def test_a_detector_that_steps_up_beside_a_patient_rarely_alarms():
    """The corroboration threshold lets about one fault in 50 through, also without a patient."""
    alarm_count = 0
    for seed in range(12):
        site, point = build_site_with_walker(seed)
        site.rates[ONSET_S:, np.hypot(*(site.points - point).T).argmin()] += 6 * (1 + seed % 4)
        alarm_count += len(list_incidents(site.replay()[1])) - 1
    assert alarm_count <= 1


@pytest.mark.parametrize("seed", range(4))
def test_a_source_off_the_lane_of_a_truck_that_has_left_gets_a_new_id(seed):
    site, point = SyntheticSite(300, seed), (220, 230)
    add_passing_source(site, (40, 116), (4, 0), 12.0, ONSET_S - 140, 70)
    site.add_source(point, 5.0, ONSET_S)
    decisions = site.replay()[1]
    (truck_id,) = list_incidents(item for item in decisions if item.time_s < ONSET_S)
    (source_id,) = list_ids_near(decisions, point, site.end_s, 30)
    assert source_id != truck_id


@pytest.mark.parametrize("seed", range(3))
def test_a_source_that_a_strong_one_outshines_is_never_clear_and_alarms_afterwards(seed):
    site = SyntheticSite(620, seed)
    point = site.generator.uniform(180, 220, 2)
    add_passing_source(site, np.add(point, (-30, -90)), (0, 1.2), 200.0, ONSET_S - 60, 160)
    site.add_source(point, 3.5, ONSET_S)
    decisions = site.replay()[1]
    assert all(item.verdict is not Verdict.CLEAR for item in decisions if item.time_s > ONSET_S)
    (source,) = decisions[-1].sources
    assert math.dist((source.x_m, source.y_m), point) < 25


@pytest.mark.parametrize("seed", range(3))
def test_a_walker_who_pauses_beside_a_detector_gets_none_quarantined(seed):
    site = SyntheticSite(320, seed)
    point = np.add(site.points[44], (6, 4))
    site.add_source(point, 20.0, START_S + 40, ONSET_S)
    add_passing_source(site, point, (0.9, 0.3), 20.0, ONSET_S, 120)
    monitor, decisions = site.replay()
    assert len(list_incidents(decisions)) == 1
    moving_s = next(item.time_s for item in decisions if any(s.is_moving for s in item.sources))
    assert ONSET_S < moving_s <= ONSET_S + 35
    assert monitor.get_health().quarantined_slots == ()


@pytest.mark.parametrize("seed", range(3))
def test_two_sources_whose_paths_cross_keep_their_ids(seed):
    site = SyntheticSite(291, seed)
    add_passing_source(site, (50, 190), (3.0, 0.0), 25.0, ONSET_S - 10, 101)
    add_passing_source(site, (200, 40), (0.0, 3.0), 10.0, ONSET_S - 10, 101)
    decisions = site.replay()[1]
    assert len(list_incidents(decisions)) == len(decisions[-1].sources) == 2
    (incident,) = list_ids_near(decisions, (90, 190), ONSET_S + 20, 40)
    assert [
        source.x_m > 300 for source in decisions[-1].sources if source.incident == incident
    ] == [True]
