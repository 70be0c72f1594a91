"""The engine's statistics against direct computations."""

import numpy as np

from gammamesh.engine import CellClass, Geometry, compute_coverage
from tests.engine.synthetic import CONFIG, build_layout

LAYOUT = build_layout()


def test_nearest_responses_equal_a_full_sort():
    geometry = Geometry(LAYOUT, CONFIG)
    points = np.random.default_rng(0).uniform(-50, 450, (200, 2))
    slots, responses = geometry.compute_nearest_responses(points, 12)
    expected = geometry.compute_responses(points)
    assert slots.tolist() == np.argsort(-expected, axis=1)[:, :12].tolist()
    np.testing.assert_allclose(responses, np.take_along_axis(expected, slots, 1), 1e-5)


def test_coverage_shrinks_with_rain_and_with_silent_detectors():
    dry, wet = (compute_coverage(LAYOUT, CONFIG, rain_fraction=rise) for rise in (0.0, 0.3))
    assert (wet.weakest_strength_cps > dry.weakest_strength_cps).all()
    is_covered = dry.classes == CellClass.COVERED
    assert (is_covered == (dry.weakest_strength_cps <= CONFIG.target_strength_cps)).all()
    half = compute_coverage(LAYOUT, CONFIG, live=np.arange(100) < 50)
    assert (half.classes[:, half.x_m > 280] == CellClass.BLIND).all()
    assert (half.classes == dry.classes)[:, half.x_m < 80].all()
