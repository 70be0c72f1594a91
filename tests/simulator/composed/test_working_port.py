"""The traffic of the working port, and its counts in both ground truths."""

import dataclasses

import numpy as np
import pytest

from gammamesh.evaluation.composed.campaigns import GROUND_TRUTHS, compose_scenario
from gammamesh.simulator.composed.events import Emitter, Traveler
from gammamesh.simulator.composed.interactions import MOVER_CASES
from gammamesh.simulator.composed.sites import SiteLayout
from gammamesh.simulator.composed.traffic import DRIVING, WALKING


def compute_path(traveler):
    return traveler.compute_positions(np.arange(traveler.first_s, traveler.end_s))


@pytest.mark.parametrize("layout", SiteLayout)
@pytest.mark.parametrize("gait", [WALKING, DRIVING])
def test_travelers_turn_stop_and_keep_their_speed(gait, layout):
    scenarios = [compose_scenario("working-port", layout, seed) for seed in range(4)]
    travelers = [t for s in scenarios for t in s.list_events(Traveler) if t.kind == gait.kind]
    speeds_m_s = np.concatenate(
        [np.linalg.norm(np.diff(compute_path(t), axis=0), axis=1) for t in travelers]
    )
    low_m_s, high_m_s = gait.speed_range_m_s
    assert low_m_s <= speeds_m_s[speeds_m_s > 0].min() <= speeds_m_s.max() <= high_m_s
    assert (speeds_m_s == 0).mean() > 0.1
    assert max(np.ptp(t.compute_headings(np.arange(t.first_s, t.end_s))) for t in travelers) > 1


def test_few_districts_have_most_of_the_traffic():
    shares = []
    for seed in range(20):
        travelers = compose_scenario("working-port", SiteLayout.GRID, seed).list_events(Traveler)
        quadrants = np.array([t.position_m for t in travelers]) // 390 @ [1, 2]
        shares.append(np.unique(quadrants, return_counts=True)[1].max() / len(travelers))
    assert np.mean(shares) > 0.55


@pytest.mark.parametrize("seed", range(0, len(MOVER_CASES), 5))
def test_mover_passes_at_the_distance_of_its_case(seed):
    scenario = compose_scenario("beside-mover", SiteLayout.GRID, seed)
    mover, threat = scenario.list_events(Emitter)
    distance_m = np.linalg.norm(compute_path(mover) - threat.position_m, axis=1).min()
    assert distance_m == pytest.approx(MOVER_CASES[seed][2], abs=2)


@pytest.mark.parametrize("ground_truth", GROUND_TRUTHS.values())
def test_counts_follow_a_traveler_and_match_their_means(ground_truth):
    scenario = compose_scenario("beside-mover", SiteLayout.GRID, 9)
    (mover,) = scenario.list_events(Traveler)
    first_s, end_s = mover.first_s, mover.end_s
    means = ground_truth(scenario).compute_mean_counts(first_s, end_s)
    background = ground_truth(dataclasses.replace(scenario, events=()))
    brightest = (means - background.compute_mean_counts(first_s, end_s)).argmax(axis=1)
    points_m = np.column_stack([scenario.site.x_m, scenario.site.y_m])
    assert np.linalg.norm(points_m[brightest] - compute_path(mover), axis=1).max() < 45
    counts = ground_truth(scenario).generate_counts(first_s, end_s)
    residuals = ((counts - means) / np.sqrt(means))[counts >= 0]
    assert (residuals.mean(), residuals.std()) == pytest.approx((0, 1), abs=0.05)
