"""What competes with a source: gradual rises, bursts on a cable, and passing vehicles."""

import itertools

import numpy as np
import pytest
from scipy import integrate, stats

from gammamesh.engine import hypotheses, smoother
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.time_courses import compare_time_courses
from gammamesh.engine.vehicles import drop_shadows
from gammamesh.model.reading import NO_READING
from tests.engine.synthetic import START_S, SyntheticSite, find_first_alarm, list_incidents

POINT, ONSET_S = (190.0, 200.0), START_S + 300


def fit_without_review(site, counts):
    """Return the fit of `counts`, in which nothing has been accepted."""
    history = site.create_monitor(counts)._review.history
    history.store.add_counts(START_S, counts[START_S:], 0)
    history.state.time_s = site.end_s - 1
    history.update_bins()
    return history.fit(site.end_s, is_fine=True)


def test_whitened_steps_have_the_information_of_the_smoother():
    site = SyntheticSite(700)
    site.add_shower(START_S + 200)
    fit = fit_without_review(site, site.draw_counts())
    slots, template = np.array([88, 45, 7]), np.linspace(1, 2, 100)
    whitened = smoother.whiten_steps(
        fit.states, fit.scratches, fit.remaining, fit.inputs, slots, template
    )
    expected = fit.outputs[:, smoother.INFORMATION, slots] @ template[slots] ** 2
    np.testing.assert_allclose((whitened**2).sum(axis=1), expected, rtol=1e-6)


@pytest.mark.parametrize(("rise_s", "age_s", "sign"), [(1, 90, -1), (240, 240, 1)])
def test_a_step_and_a_ramp_each_win_their_own_counts(rise_s, age_s, sign):
    template, nats = np.zeros(100), []
    template[[44, 45]] = 10
    for seed in range(8):
        site = SyntheticSite(ONSET_S - START_S + age_s, seed)
        site.rates += np.outer(np.clip((np.arange(site.end_s) - ONSET_S) / rise_s, 0, 1), template)
        odds = compare_time_courses(fit_without_review(site, site.draw_counts()), template, 0)
        nats.append(sign * odds.rain_nats)
    assert min(nats) > 0
    assert np.mean(nats) > 3


def test_the_cable_statistic_equals_a_sum_over_subsets():
    steps, precision = np.array([9.0, 11.0, 0.5, 10.0]), 0.4
    share, noise_sd = PARAMETERS.cable_share, precision**-0.5

    def compute_ratio(log_size, sd):
        size = np.exp(log_size)
        ratios = stats.norm.pdf(steps, size, np.hypot(noise_sd, sd * size))
        ratios /= stats.norm.pdf(steps, 0, noise_sd)
        subsets = itertools.product([False, True], repeat=len(steps))
        return sum(np.where(subset, share * ratios, 1 - share).prod() for subset in subsets)

    priors = zip(PARAMETERS.cable_scatter_sds, PARAMETERS.cable_scatter_nats, strict=True)
    total = sum(
        np.exp(-nats) * integrate.quad(compute_ratio, 0, 5, (sd,))[0] for sd, nats in priors
    )
    expected = np.log(total / share) + PARAMETERS.fault_log_density
    nats = hypotheses.integrate_cable(precision * steps, precision * np.eye(4), np.ones(4))
    assert nats == pytest.approx(expected, abs=0.3)


@pytest.mark.parametrize("seed", range(8))
def test_bursts_along_a_row_raise_no_alarm(seed):
    site = SyntheticSite(900, seed)
    slots = 40 + np.arange(1, 4 + seed % 5)
    for first_s in range(START_S + 100, site.end_s, 190):
        site.rates[first_s : first_s + 2 + seed % 4, slots] += 30 * 1.5**seed
    assert not list_incidents(site.replay()[1])


def test_a_strong_source_beats_bursts_within_seconds():
    delays_s = []
    for seed in range(9):
        site = SyntheticSite(330, seed)
        site.add_source(site.generator.uniform(100, 290, 2), 20.0, ONSET_S)
        delays_s.append(find_first_alarm(site.replay()[1]).time_s + 1 - ONSET_S)
    assert np.median(delays_s) <= 5


@pytest.mark.parametrize("seed", range(4))
def test_a_drifting_detector_raises_no_alarm(seed):
    site = SyntheticSite(3000, seed)
    site.rates[START_S:, 44] += np.linspace(0, 15, 3000)
    assert not list_incidents(site.replay()[1])


def test_only_a_dip_that_has_ended_is_a_shadow():
    rates_cps = np.full((100, 5), 120.0)
    rates_cps[40:55, 0] = rates_cps[40:, 1] = rates_cps[:40, 2] = 85
    rates_cps[40:55, 3] = 160
    is_dropped = drop_shadows(rates_cps.astype(np.int32), 1.0) == NO_READING
    assert is_dropped[40:55, 0].all()
    assert not is_dropped[:, 1:].any()


def test_noise_is_rarely_taken_for_a_shadow():
    counts = np.random.default_rng(0).poisson(30, (2000, 100)).astype(np.int32)
    assert (drop_shadows(counts, 1.0) == NO_READING).mean() < 0.003


@pytest.mark.parametrize("seed", range(3))
def test_a_vehicle_in_rising_rain_leaves_no_step(seed):
    site = SyntheticSite(600, seed)
    site.rates[:, 48] *= 4
    site.add_shower(START_S + 200)
    site.rates[START_S + 300 : START_S + 320, 48] *= 0.7
    monitor, decisions = site.replay()
    outputs = monitor._review.history.fit(site.end_s, is_fine=True).outputs[:, :, 48]
    assert (outputs[:, smoother.SCORE] < 3.5 * np.sqrt(outputs[:, smoother.INFORMATION])).all()
    assert not list_incidents(decisions)


@pytest.mark.parametrize("duration_s", [4, 5])
def test_a_strong_burst_on_eight_detectors_is_not_taken_for_a_doubled_patch(duration_s):
    site = SyntheticSite(400, duration_s)
    site.rates[ONSET_S : ONSET_S + duration_s, 41:49] += 300
    assert not list_incidents(site.replay()[1])


@pytest.mark.parametrize("gap_s", [1, 2, 3])
def test_two_bursts_on_eight_detectors_are_not_taken_for_a_doubled_patch(gap_s):
    for seed in range(4):
        site = SyntheticSite(400, seed)
        for first_s in (ONSET_S, ONSET_S + 5 + gap_s):
            site.rates[first_s : first_s + 5, 41:49] += 250
        assert not list_incidents(site.replay()[1])


def test_nine_detectors_that_stay_doubled_alarm_without_a_source_shape():
    site = SyntheticSite(340)
    site.rates[ONSET_S:, [33, 34, 35, 43, 44, 45, 53, 54, 55]] *= 100
    assert find_first_alarm(site.replay()[1]).time_s < ONSET_S + 10
