import math

import numpy as np
import pytest

from gammamesh.engine import Geometry
from gammamesh.engine.detection.fit import Estimate, Measurement, SourceFit
from gammamesh.model.config import Config
from gammamesh.planning.topology.regions import plan_regions
from gammamesh.simulator.ground_truth.layouts import generate_site
from gammamesh.simulator.ground_truth.sources import compute_falloff

CONFIG = Config()
GEOMETRY = Geometry(
    plan_regions(generate_site("grid", 100, 1), CONFIG.planner)[0], CONFIG.detection
)


def draw_window(
    generator: np.random.Generator, point: tuple[float, float], strength_cps: float, length_s: int
) -> Measurement:
    distances_m = np.hypot(GEOMETRY.compute_distances_m(point), 4)
    rates_cps = 30 + strength_cps * compute_falloff(distances_m)
    means_cps = np.minimum(generator.poisson(rates_cps * length_s) / length_s, 100_000)
    ones = np.ones(GEOMETRY.slot_count)
    return Measurement(means_cps - 30, ones * 30 / length_s, ones * length_s, ones * 30)


def locate_source(window: Measurement) -> Estimate:
    anchor = GEOMETRY.get_point(int(window.excess.argmax()))
    slots = np.argsort(GEOMETRY.compute_distances_m(anchor))[:48]
    attenuation_per_m = GEOMETRY.attenuation_per_m
    fit = SourceFit(
        GEOMETRY, CONFIG.detection, slots, window.select(slots), anchor, attenuation_per_m
    )
    return fit.locate()


def test_the_radius_holds_and_the_strength_is_unbiased() -> None:
    generator = np.random.default_rng(0)
    points = [tuple(point) for point in generator.uniform(60, 330, (100, 2))]
    estimates = [locate_source(draw_window(generator, point, 5, 90)) for point in points]
    errors_m = np.array([math.dist(e.point, p) for e, p in zip(estimates, points, strict=True)])
    assert (errors_m <= [estimate.radius_m for estimate in estimates]).mean() >= 0.93
    assert np.median(errors_m) < 5
    assert np.median([estimate.strength_cps for estimate in estimates]) == pytest.approx(5, rel=0.1)


def test_saturated_detectors_are_flagged_and_left_out() -> None:
    estimate = locate_source(draw_window(np.random.default_rng(0), (200, 180), 100_000, 5))
    assert estimate.saturated
    assert math.dist(estimate.point, (200, 180)) < 5
    assert estimate.strength_cps == pytest.approx(100_000, rel=0.15)


def test_linear_counters_get_no_ceiling() -> None:
    generator = np.random.default_rng(0)
    for point in generator.uniform(60, 330, (60, 2)):
        window = draw_window(generator, tuple(point), 1500, 40)
        excess = window.excess * generator.lognormal(0, 0.15, GEOMETRY.slot_count)
        estimate = locate_source(window._replace(excess=excess))
        assert estimate.saturated == (excess.max() + 30 >= CONFIG.detection.saturation_cps)
