"""The scene's solver, against dense linear algebra, finite differences and known sources."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from gammamesh.engine.scene.components import Component, build_source
from gammamesh.engine.scene.fit import SceneFit, fit_scene
from gammamesh.engine.scene.kernels import (
    absorb_steps,
    compute_step_information,
    multiply_steps,
    reserve_terms,
    score_timings,
    sum_information,
)
from gammamesh.engine.scene.priors import ABSENT, Kind
from gammamesh.engine.scene.time_axis import TimeAxis
from tests.engine.internals.scene.windows import build_window
from tests.engine.synthetic import START_S, SyntheticSite

ONSET_S = START_S + 60


def test_kernels_equal_the_dense_normal_likelihood():
    generator = np.random.default_rng(0)
    rates, steps = generator.normal(size=(2, 6, 1))
    weights, variances = generator.uniform(0.5, 2, (2, 6, 1))
    sums = np.tril(np.ones((6, 6)))
    covariance = sums * variances[:, 0] @ sums.T + np.diag(1 / weights[:, 0])

    def compute_log_density(residuals, covariance):
        squares = residuals @ np.linalg.solve(covariance, residuals)
        return -(squares + np.linalg.slogdet(covariance)[1]) / 2

    information, scores = compute_step_information(rates, weights, variances)
    information = reserve_terms(information, 1)
    nats = absorb_steps(information, scores, steps[:, 0].copy(), np.array([0.7]), np.array([0.3]))

    term = sums @ steps[:, 0]
    residuals, widened = rates[:, 0] - 0.7 * term, covariance + 0.3 * np.outer(term, term)
    expected = compute_log_density(residuals, widened) - compute_log_density(
        rates[:, 0], covariance
    )
    assert nats == pytest.approx(expected)
    dense = sums.T @ np.linalg.solve(widened, sums)
    assert sum_information(information, np.array([[4.0]]))[0] == pytest.approx(4 * dense)
    assert multiply_steps(information, np.ones(6), steps) == pytest.approx(dense @ steps)
    assert scores[:, 0] == pytest.approx(sums.T @ np.linalg.solve(widened, residuals))


@pytest.mark.parametrize("kind", [Kind.SOURCE, Kind.SHADOW, Kind.RAIN])
def test_slopes_are_the_derivatives_of_the_log_signature(kind):
    detectors = build_window(SyntheticSite(20)).detectors
    terms = np.random.default_rng(0).normal(
        0, 0.1, {Kind.SOURCE: 14, Kind.SHADOW: 4, Kind.RAIN: 3}[kind]
    )
    component = Component(
        kind=kind,
        shape=np.append((195.0, 195.0), terms),
        changes=((ONSET_S, ONSET_S),),
        log_levels=np.array([ABSENT, 0.0]),
        scatter_sd=0.1,
    )
    rates_cps, slopes, _ = component.compute_signature(detectors)
    for offsets, slope in zip(1e-6 * np.eye(len(slopes)), slopes, strict=True):
        moved = replace(component, shape=component.shape + offsets).compute_signature(detectors)
        assert np.log(moved.rates_cps / rates_cps) / 1e-6 == pytest.approx(slope, abs=1e-3)


def test_joint_fit_locates_and_dates_two_overlapping_sources():
    site, truths = SyntheticSite(300), [((150, 200), 200.0, ONSET_S), ((215, 215), 20.0, 1050)]
    for truth in truths:
        site.add_source(*truth)
    scene = [
        build_source((140, 190), 150.0, ONSET_S, 0.09),
        build_source((225, 205), 10.0, 1020, 0.09),
    ]
    fit = fit_scene(build_window(site, scene), scene, 20)
    for component, (point, strength_cps, onset_s) in zip(fit.scene, truths, strict=True):
        assert math.dist(component.point, point) < 4
        assert math.exp(component.log_levels[1]) == pytest.approx(strength_cps, rel=0.15)
        assert component.changes == ((onset_s, onset_s),)


def test_a_source_that_is_not_there_lowers_the_objective():
    scene = [build_source((150, 200), 3.5, ONSET_S, 0.09)]
    window = build_window(SyntheticSite(300))
    assert fit_scene(window, scene, 10).nats < SceneFit(window, []).nats - 15


def test_the_odds_of_all_timings_equal_their_quadratic_forms():
    axis = TimeAxis(np.array([-64, 0, 5000, 9000, 9500, 9600, 9608, 9610, 9611]), [9203])
    generator, (spans_s, _, _, basis, pairs, scales) = np.random.default_rng(0), axis.timings
    factor, scores = generator.normal(size=(axis.bin_count,) * 2), generator.normal(size=8)
    information, priors, present, jump = (
        factor @ factor.T,
        generator.normal(size=len(pairs)),
        2,
        0.7,
    )
    seconds = np.arange(axis.edges_s[0], axis.edges_s[-1]) + 0.5
    rates = np.clip((seconds - spans_s[:, :1]) / np.diff(spans_s).clip(1e-9), 0, 1)
    means = np.add.reduceat(rates, axis.edges_s[:-1] + 64, axis=1) / np.diff(axis.edges_s)
    steps = np.diff(means, prepend=0.0)
    for span_s, expected in zip(spans_s.tolist(), steps, strict=True):
        assert axis.get_profiles((tuple(span_s),))[1] == pytest.approx(expected, abs=1e-9)

    shifts = jump * (steps - steps[present])
    gains = priors + shifts @ scores - (shifts @ information * shifts).sum(axis=1) / 2
    best, nats, gain_nats = score_timings(
        basis @ information @ basis.T, basis @ scores, pairs, scales, priors, present, jump, 0.0
    )
    assert best == gains.argmax()
    assert gain_nats == pytest.approx(gains.max() - gains[present])
    assert nats == pytest.approx(np.log(np.exp(gains - gains.max()).sum()), rel=1e-6)
