"""The engine's statistics against direct computations."""

import numpy as np
import pytest
from msgspec.structs import replace
from scipy import stats

from gammamesh.engine.apollonius import intersect_circles
from gammamesh.engine.coverage import CellClass, compute_coverage
from gammamesh.engine.field_model import DRY_SD, FieldModel
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.strength_prior import compute_log_density
from gammamesh.engine.thresholds import compute_thresholds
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


def test_nearest_responses_equal_a_full_sort():
    geometry = Geometry(LAYOUT, CONFIG)
    points = np.random.default_rng(0).uniform(-50, 450, (200, 2))
    slots, responses = geometry.compute_nearest_responses(points, 12)
    expected = geometry.compute_responses(points)
    assert slots.tolist() == np.argsort(-expected, axis=1)[:, :12].tolist()
    np.testing.assert_allclose(responses, np.take_along_axis(expected, slots, 1), 1e-5)


def test_marginalizing_the_field_equals_the_multivariate_normal():
    generator = np.random.default_rng(0)
    excess, variances = generator.normal(0.5, 1, 100), generator.uniform(0.1, 1, 100)
    loadings, template = generator.uniform(200, 400, 100), generator.uniform(0, 1, 100)
    model = FieldModel(Geometry(LAYOUT, CONFIG))
    result = model.project(excess, variances, loadings, template[None], np.array([7]), None)
    covariance = np.diag(variances) + DRY_SD**2 * np.outer(loadings, loadings)
    normal = stats.multivariate_normal(cov=covariance)
    constant = 0.5 * np.log(2 * np.pi * variances).sum()
    assert result.nulls[0] == pytest.approx(normal.logpdf(excess) + constant)
    for index, signal in enumerate([template, np.eye(100)[7]]):
        expected = normal.logpdf(excess - signal) - normal.logpdf(excess)
        assert result.scores[0, index] - result.informations[0, index] / 2 == pytest.approx(
            expected, rel=1e-4
        )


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


def test_coverage_shrinks_with_rain_and_with_silent_detectors():
    dry, wet = (compute_coverage(LAYOUT, CONFIG, rain_fraction=rise) for rise in (0.0, 0.3))
    assert (wet.weakest_strength_cps > dry.weakest_strength_cps).all()
    is_covered = dry.classes == CellClass.COVERED
    assert (is_covered == (dry.weakest_strength_cps <= CONFIG.target_strength_cps)).all()
    half = compute_coverage(LAYOUT, CONFIG, live=np.arange(100) < 50)
    assert (half.classes[:, half.x_m > 280] == CellClass.BLIND).all()
    assert (half.classes == dry.classes)[:, half.x_m < 80].all()
