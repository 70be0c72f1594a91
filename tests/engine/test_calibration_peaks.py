"""A source that stands during the calibration is a located item, and ordinary siting is not."""

import math

import numpy as np
import pytest

from gammamesh.engine import Geometry, RegionMonitor, find_calibration_peaks
from gammamesh.model.decision import Cause, Verdict
from gammamesh.model.reading import NO_READING
from tests.engine.builders.calibration_peaks import POINT, assert_listed
from tests.engine.synthetic import CONFIG, START_S, SyntheticSite, build_layout


@pytest.mark.parametrize("strength_cps", [35, 350, 5000])
@pytest.mark.parametrize("has_calibration", [True, False])
def test_a_source_in_the_first_counts_is_never_under_clear(strength_cps, has_calibration):
    site = SyntheticSite(300)
    site.add_source(POINT, strength_cps, 0)
    if has_calibration:
        _, decisions = site.replay()
    else:
        monitor = RegionMonitor(site.layout, CONFIG, None)
        monitor.add_counts(0, site.draw_counts())
        decisions = monitor.advance(site.end_s - 1)
    assert Verdict.CLEAR not in {decision.verdict for decision in decisions}
    (item,) = decisions[-1].unverified
    assert item.cause is Cause.POSSIBLE_SOURCE
    assert math.dist((item.x_m, item.y_m), POINT) < item.radius_m < 40


def test_detectors_that_are_added_around_a_source_reveal_it():
    site = SyntheticSite(1200)
    site.add_source(POINT, 35, 0)
    counts, added_s = site.draw_counts(), START_S + 300
    counts[:added_s, np.hypot(*(site.points - POINT).T) < 110] = NO_READING
    _, decisions = site.replay(counts)
    assert not any(decision.unverified for decision in decisions if decision.time_s < added_s)
    assert Verdict.CLEAR not in {d.verdict for d in decisions if d.time_s > added_s}
    assert_listed(decisions[-1])


def draw_siting(name, generator, points):
    """Return factors on the levels that are no source."""
    x_m, y_m = (points - generator.uniform(100, 290, 2)).T
    return {
        "plain": 1.0,
        "sizes": generator.choice([0.5, 1, 2, 4], len(points), p=[0.25, 0.55, 0.15, 0.05]),
        "one large detector": np.where(np.arange(len(points)) == 44, 6, 1),
        "row of large detectors": np.where(np.abs(x_m) < 20, 3, 1),
        "district": np.where((x_m > 0) & (y_m > 0), 1.8, 1),
        "pier": np.where(np.abs(x_m) < 45, 1, 0.6),
    }[name]


@pytest.mark.parametrize(
    "name", ["plain", "sizes", "one large detector", "row of large detectors", "district", "pier"]
)
def test_siting_is_no_peak(name):
    for seed in range(8):
        generator, geometry = np.random.default_rng(seed), Geometry(build_layout(seed=seed), CONFIG)
        levels_cps = generator.lognormal(np.log(30), 0.15, geometry.slot_count)
        levels_cps *= draw_siting(name, generator, geometry.positions[:, :2])
        assert find_calibration_peaks(geometry, levels_cps, 3.5) == [], seed


def test_two_sources_are_two_peaks_with_their_strengths():
    site = SyntheticSite(0)
    sources = [((90.0, 100.0), 400), ((300.0, 280.0), 80)]
    for point, strength_cps in sources:
        site.add_source(point, strength_cps, 0)
    peaks = find_calibration_peaks(Geometry(site.layout, CONFIG), site.rates[0], 3.5)
    for peak, (point, strength_cps) in zip(peaks, sources, strict=True):
        assert math.dist(peak.point, point) < 15
        assert peak.strength_cps == pytest.approx(strength_cps, rel=0.35)


@pytest.mark.parametrize("side_count", [3, 4])
def test_a_strong_source_is_a_peak_on_a_small_site(side_count):
    site = SyntheticSite(0, layout=build_layout(side_count))
    site.add_source((45.0, 50.0), 350, 0)
    (peak,) = find_calibration_peaks(Geometry(site.layout, CONFIG), site.rates[0], 3.5)
    assert math.dist(peak.point, (45, 50)) < peak.radius_m
