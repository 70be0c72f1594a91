"""What competes with a source: gradual rises, bursts on a cable, and passing vehicles."""

import itertools

import numpy as np
import pytest
from scipy import integrate, stats

from gammamesh.engine.background import smoother
from gammamesh.engine.detection import hypotheses
from gammamesh.engine.detection.time_courses import compare_time_courses
from gammamesh.engine.detection.vehicles import drop_shadows
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.model.reading import NO_READING
from tests.engine.synthetic import START_S, SyntheticSite, list_incidents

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
