"""The rain field across gaps and beside sources, and what the detectors learn from it."""

import numpy as np
import pytest

from gammamesh.engine import smoother
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.model.reading import NO_READING
from tests.engine.synthetic import (
    CONFIG,
    START_S,
    SyntheticSite,
    build_layout,
    find_first_alarm,
    list_incidents,
)

POINT = (190.0, 200.0)


def add_uniform_shower(site, first_s, responses, peak_fraction=0.35):
    ages_s = np.arange(site.end_s)[:, None] - first_s
    rise = np.clip(ages_s / 240, 0, 1) * np.exp(-np.maximum(ages_s - 240, 0) / 2800)
    site.rates += site.background_cps * peak_fraction * rise * responses


def get_response_ratios(monitor):
    history = monitor._review.history
    history.commit_bins(history.fit_bins(), len(history.state.limits))
    prior = history.state.prior
    return prior[smoother.RESPONSE] / prior[smoother.REFERENCE]


@pytest.mark.parametrize("seed", range(3))
def test_the_field_follows_rain_that_rose_in_a_gap(seed):
    site = SyntheticSite(520, seed)
    add_uniform_shower(site, START_S + 150, 1.0)
    counts = site.draw_counts()
    counts[START_S + 100 : START_S + 516] = NO_READING
    monitor, decisions = site.replay(counts)
    expected = site.rates[-1].sum() / site.background_cps.sum() - 1
    fit = monitor._review.history.fit(site.end_s, is_fine=True)
    assert fit.states[-1, smoother.FIELD].mean() == pytest.approx(expected, abs=0.04)
    assert not list_incidents(decisions)


def test_predicted_rates_admit_any_rain_during_a_gap():
    site = SyntheticSite(500)
    counts = site.draw_counts()
    counts[START_S + 100 :] = NO_READING
    monitor, _ = site.replay(counts)
    variances = monitor._review.history.fit(site.end_s, is_fine=True).predict_rates()[1]
    assert (np.sqrt(variances) > 0.25 * site.background_cps).all()


@pytest.mark.parametrize("seed", range(3))
def test_a_single_detector_in_a_gap_makes_no_rain(seed):
    site = SyntheticSite(500, seed)
    counts = site.draw_counts()
    counts[START_S + 100 :, 1:] = NO_READING
    monitor, _ = site.replay(counts)
    assert (
        monitor._review.history.fit(site.end_s, is_fine=True).get_wetness() < PARAMETERS.dry_field
    )


@pytest.mark.parametrize("seed", range(3))
def test_a_source_keeps_its_strength_when_rain_rises_in_a_gap(seed):
    site = SyntheticSite(1500, seed)
    site.add_source(POINT, 4.0, START_S + 60)
    add_uniform_shower(site, START_S + 240, site.generator.lognormal(0, 0.18, 100))
    counts = site.draw_counts()
    counts[START_S + 200 : START_S + 620] = NO_READING
    _, decisions = site.replay(counts)
    later = decisions[decisions.index(find_first_alarm(decisions)) :]
    assert len(list_incidents(decisions)) == 1
    assert all(decision.sources for decision in later)
    assert max(decision.sources[0].strength_cps for decision in later) < 8


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("point", [(78.0, 39.0), (92.0, 39.0)])
def test_a_source_that_arrives_in_a_gap_of_a_small_site_is_not_taken_for_rain(seed, point):
    site = SyntheticSite(400, seed, build_layout(3, seed=seed))
    site.add_source(point, 30.0, START_S + 205)
    counts = site.draw_counts()
    counts[START_S + 200 : START_S + 250] = NO_READING
    assert len(list_incidents(site.replay(counts)[1])) == 1


def test_a_uniform_shower_teaches_the_responses_except_under_a_source():
    site = SyntheticSite(12_000)
    responses = site.generator.lognormal(0, 0.2, 100)
    site.add_source(POINT, 10.0, START_S + 60)
    add_uniform_shower(site, START_S + 600, responses)
    ratios = get_response_ratios(site.replay()[0])
    distances_m = np.hypot(*(site.points - POINT).T)
    assert np.std((ratios - responses)[distances_m > 130]) < 0.1
    assert ratios[distances_m < 50] == pytest.approx(1, abs=0.05)


def test_dry_drift_teaches_no_responses():
    site = SyntheticSite(12_000)
    drift = 0.015 * np.sin(np.arange(site.end_s) / 3000)
    site.rates *= 1 + np.outer(drift, site.generator.uniform(0, 2, 100))
    assert get_response_ratios(site.replay()[0]) == pytest.approx(1, abs=0.03)


@pytest.mark.parametrize("seed", range(4))
def test_the_side_of_a_shower_raises_no_alarm(seed):
    site = SyntheticSite(2400, seed)
    ages_s = np.arange(site.end_s)[:, None] - START_S - 200
    exposure = np.clip((site.points.sum(axis=1) - 620) / 150, 0, 1)
    responses = exposure * site.generator.lognormal(0, 0.2, 100)
    site.rates += site.background_cps * 0.4 * np.clip(ages_s / 240, 0, 1) * responses
    assert not list_incidents(site.replay()[1])


def test_a_state_with_fewer_weather_rows_is_padded():
    site = SyntheticSite(0)
    monitor = site.create_monitor(site.draw_counts())
    monitor._state.weather = monitor._state.weather[: smoother.UNOBSERVED_RISE]
    restored = type(monitor)(site.layout, CONFIG, monitor.export_state())
    assert restored._state.weather[smoother.UNOBSERVED_RISE :].tolist() == [0]


@pytest.mark.parametrize("seed", range(2))
def test_responses_that_change_between_showers_are_learned_as_unrepeatable(seed):
    site = SyntheticSite(15_000, seed)
    usual = site.generator.lognormal(0, 0.18, 100)
    for first_s in range(START_S + 200, site.end_s, 3600):
        add_uniform_shower(site, first_s, usual * site.generator.lognormal(0, 0.2, 100), 0.3)
    monitor, decisions = site.replay()
    assert monitor._review.history.get_variances()[1] ** 0.5 > PARAMETERS.repeat_sd
    assert not list_incidents(decisions)


def test_sources_that_arrive_as_a_first_shower_rises_are_found_by_its_end():
    delays_s = []
    for seed in range(6):
        site, onset_s = SyntheticSite(14_400, seed), START_S + 300
        add_uniform_shower(site, onset_s - 60, site.generator.lognormal(0, 0.2, 100), 0.5)
        site.add_source(site.generator.uniform(100, 290, 2), 3.0, onset_s)
        counts = site.draw_counts()
        monitor = site.create_monitor(counts)
        monitor.add_counts(START_S, counts[START_S:])
        times_s = range(onset_s + 90, site.end_s, 300)
        delays_s.append(next(s for s in times_s if list_incidents(monitor.advance(s))) - onset_s)
        assert monitor.get_health().quarantined_slots == ()
    assert max(delays_s) > 900, "no trial needed the rain to decay"
