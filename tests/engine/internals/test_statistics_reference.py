"""The engine's statistics against direct computations."""

import numpy as np
import pytest
from msgspec.structs import replace
from scipy import stats

from gammamesh.engine import Geometry
from gammamesh.engine.background import smoother
from gammamesh.engine.background.field import FieldModel
from gammamesh.engine.detection import hypotheses
from gammamesh.engine.detection.apollonius import intersect_circles
from gammamesh.engine.detection.contrast import Marginal, _marginalize
from gammamesh.engine.detection.hypotheses import compute_log_density
from gammamesh.engine.detection.thresholds import compute_thresholds
from tests.engine.synthetic import CONFIG, build_layout

LAYOUT = build_layout()


@pytest.mark.parametrize("seed", range(10))
def test_one_apollonius_root_is_the_source(seed):
    generator = np.random.default_rng(seed)
    positions = np.array([[0, 0, 4], [40, 5, 2], [10, 35, 6.0]])
    source = generator.uniform(-30, 70, 2)
    excesses = 2000 / (((positions[:, :2] - source) ** 2).sum(axis=1) + positions[:, 2] ** 2)
    roots = intersect_circles(positions[None], excesses[None])
    assert np.hypot(*(roots - source).T).min() < 1e-6


def test_marginalizing_the_field_equals_the_multivariate_normal():
    generator = np.random.default_rng(0)
    steps, weights = generator.normal(0.5, 1, 100), generator.uniform(1, 10, 100)
    responses, template = generator.uniform(20, 40, 100), generator.uniform(0, 1, 100)
    modes = FieldModel(Geometry(LAYOUT, CONFIG)).modes
    variances = generator.uniform(0.001, 0.1, len(modes))
    scores, leakage, log_likelihood = _marginalize(steps, weights, responses, modes, variances)
    loadings = responses * modes
    normal = stats.multivariate_normal(cov=np.diag(1 / weights) + loadings.T * variances @ loadings)
    without_field = stats.norm(0, weights**-0.5).logpdf(steps).sum()
    assert log_likelihood == pytest.approx(normal.logpdf(steps) - without_field)
    scores, information = Marginal(scores, weights, leakage, 0).select(np.arange(100))
    assert template @ scores - template @ information @ template / 2 == pytest.approx(
        normal.logpdf(steps - template) - normal.logpdf(steps)
    )


def test_scatter_equals_a_wider_multivariate_normal():
    generator = np.random.default_rng(1)
    root, steps = generator.normal(size=(6, 6)), generator.normal(size=6)
    covariance, variances = root @ root.T + np.eye(6), generator.uniform(0, 2, 6)
    information = np.linalg.inv(covariance)
    ratio, scores, _ = hypotheses.add_scatter(information @ steps, information, variances)
    narrow, wide = (
        stats.multivariate_normal(cov=c) for c in (covariance, covariance + np.diag(variances))
    )
    assert ratio == pytest.approx(wide.logpdf(steps) - narrow.logpdf(steps))
    np.testing.assert_allclose(scores, np.linalg.solve(wide.cov, steps))


@pytest.mark.parametrize("seed", range(3))
def test_the_smoother_equals_generalized_least_squares(seed):
    """One detector's covariance is built term by term, for the field that the filter fitted."""
    generator = np.random.default_rng(seed)
    field, edges_s = FieldModel(Geometry(LAYOUT, CONFIG)), np.arange(0, 900, 60)
    count, drift = len(edges_s) - 1, 1e-8
    prior = np.zeros((smoother.ROW_COUNT, 100))
    prior[[smoother.LEVEL, smoother.RESPONSE, smoother.REFERENCE]] = 30
    prior[[smoother.P_LL, smoother.P_RR, smoother.P_DD]] = [[0.05], [50], [1]]
    exposures = generator.integers(0, 61, (count, 100)).astype(float)
    rates = 30 + 9 * np.clip(np.arange(count) / 4 - 1, 0, 1)[:, None]
    sums = np.array([generator.poisson(rates * exposures), exposures])
    inputs = np.zeros((count, smoother.INPUT_COUNT, 100))
    inputs[:, smoother.KEPT], inputs[3, smoother.JUMP_VARIANCE], inputs[9, smoother.KEPT] = (
        1,
        0.01,
        0,
    )
    states, _, scratches, remaining = smoother.run_filter(
        prior,
        np.zeros(smoother.WEATHER_COUNT),
        edges_s,
        sums,
        inputs,
        field.modes,
        field.bands,
        field.band_scales,
        drift,
        0.1,
        1.0,
    )
    variances = np.array([drift, 0.0])
    outputs, _ = smoother.run_smoother(states, scratches, remaining, edges_s, inputs, variances)

    slot = int((exposures.min(axis=0) > 0).argmax())
    fields, loadings, bins = (
        states[1:, smoother.FIELD, slot],
        scratches[:, -1, slot],
        np.arange(count),
    )
    decay = np.log(remaining).cumsum()
    has_excess = (bins >= 3) & (bins < 9)
    covariance = 0.05 + drift * 900 * 60 * (np.minimum.outer(bins, bins) + 0.5)
    covariance += 50 * np.outer(fields, fields) + 0.01 * np.outer(has_excess, has_excess)
    covariance += np.outer(loadings, loadings) * np.exp(-np.abs(decay - decay[:, None]))
    covariance += np.diag(30 * (1 + fields) / exposures[:, slot])
    residuals = sums[0, :, slot] / exposures[:, slot] - 30 * (1 + fields)
    for onset in range(count - 1):
        for row, used in ((smoother.SCORE, bins >= 0), (smoother.INSIDE_SCORE, bins != onset)):
            step = 1.0 * (bins >= onset)[used]
            weights = np.linalg.solve(covariance[np.ix_(used, used)], step)
            score, information = outputs[onset, row : row + 2, slot]
            # The filter takes each bin's Poisson variance from its own prediction.
            assert information == pytest.approx(weights @ step, rel=0.08)
            assert score == pytest.approx(weights @ residuals[used], abs=0.15 * information**0.5)


@pytest.mark.parametrize("sigmas", [4, 7, 12])
@pytest.mark.parametrize("strength_cps", [2, 3.5, 30])
def test_the_average_over_strengths_equals_quadrature(sigmas, strength_cps):
    information = (sigmas / strength_cps) ** 2
    log_ratios = np.linspace(-6, 6, 20_001)
    amplitudes = 3.5 * np.exp(log_ratios)
    exponents = information * amplitudes * (strength_cps - amplitudes / 2)
    expected = np.log(np.trapezoid(np.exp(exponents + compute_log_density(log_ratios)), log_ratios))
    projection = np.array([[information * strength_cps], [information]])
    assert hypotheses.integrate_strength(projection, 3.5)[0] == pytest.approx(expected, abs=0.4)


def test_the_strength_prior_is_normalized():
    log_ratios = np.linspace(-400, 400, 80_001)
    assert np.trapezoid(np.exp(compute_log_density(log_ratios)), log_ratios) == pytest.approx(
        1, 0.01
    )


def test_a_tenth_of_the_budget_raises_the_threshold_by_log_ten():
    small, large = (
        compute_thresholds(replace(LAYOUT, budget_share=share), CONFIG) for share in (0.005, 0.0005)
    )
    assert large.alarm - small.alarm == pytest.approx(np.log(10))
    assert large.corroboration - small.corroboration == pytest.approx(np.log(10), abs=0.1)
