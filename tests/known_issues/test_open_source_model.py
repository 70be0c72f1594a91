"""Sites that the source model does not describe: streets, and a straight fence."""

import math

import numpy as np
import pytest

from gammamesh.model.site import DetectorSpec, RegionLayout
from tests.engine.synthetic import START_S, SyntheticSite

ONSET_S = START_S + 30
BLOCK_M, STREET_WIDTH_M, WALL_TRANSMISSION = 90, 20, 0.03


def build_site(points, duration_s, seed):
    specs = tuple(DetectorSpec(i, f"d{i}", x, y, 4.0, 0) for i, (x, y) in enumerate(points))
    bounds_m = (*(np.min(points, axis=0) - 40), *(np.max(points, axis=0) + 40))
    return SyntheticSite(duration_s, seed, RegionLayout(0, bounds_m, specs, (), 30.0, 0.005))


def find_nearest_estimate(site, point):
    """Return the last decision's estimate that is nearest to `point`, and its error in meters."""
    sources = site.replay()[1][-1].sources
    if not sources:
        pytest.fail("the source has no incident, which is another defect")
    errors_m = [math.dist((source.x_m, source.y_m), point) for source in sources]
    return sources[np.argmin(errors_m)], min(errors_m)


def list_lamp_posts(generator):
    """Return positions that are 30 m apart along a grid of streets, each on either side."""
    points = []
    for street_m in range(0, 3 * BLOCK_M + 1, BLOCK_M):
        for along_m in range(0, 3 * BLOCK_M + 1, 30):
            points.append((street_m + generator.choice([-7.0, 7.0]), float(along_m)))
            if along_m % BLOCK_M:
                points.append((float(along_m), street_m + generator.choice([-7.0, 7.0])))
    return points


def compute_transmissions(points, source_point):
    fractions = np.linspace(0, 1, 200)[:, None, None]
    rays = np.array(source_point) * (1 - fractions) + points * fractions
    is_indoors = (np.abs(rays % BLOCK_M - BLOCK_M / 2) < (BLOCK_M - STREET_WIDTH_M) / 2).all(-1)
    indoors_m = is_indoors.mean(axis=0) * np.hypot(*(points - source_point).T)
    return WALL_TRANSMISSION + (1 - WALL_TRANSMISSION) * np.exp(-indoors_m / 5)


def test_a_source_in_a_street_reads_at_least_a_third_of_its_strength():
    site, point = build_site(list_lamp_posts(np.random.default_rng(0)), 150, seed=0), (92, 135)
    site.add_source(point, 300, ONSET_S)
    excess_cps = site.rates - site.background_cps
    site.rates = site.background_cps + excess_cps * compute_transmissions(site.points, point)
    assert find_nearest_estimate(site, point)[0].strength_high_cps >= 100


def test_the_circle_holds_a_source_on_either_side_of_a_straight_fence():
    """Both sides give the same counts, so one circle has to hold both."""
    site = build_site([(30.0 * index, 0.0) for index in range(30)], 150, seed=0)
    site.add_source((440, 30), 60, ONSET_S)
    source, _ = find_nearest_estimate(site, (440, 30))
    error_m = max(math.dist((source.x_m, source.y_m), (440, y_m)) for y_m in (-30, 30))
    assert error_m <= max(25, 2 * source.radius_m)
