"""The rain field across gaps and beside sources, and what the detectors learn from it."""

import numpy as np
import pytest

from gammamesh.engine.background import smoother
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.model.reading import NO_READING
from tests.engine.builders.weather import POINT, add_uniform_shower
from tests.engine.synthetic import CONFIG, START_S, SyntheticSite, list_incidents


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
