import numpy as np
import pytest
from scipy import stats

from gammamesh.evaluation.detection.methods.backgrounds import MOVING_AVERAGES, MovingAverage
from gammamesh.evaluation.detection.methods.geometry import compute_responses
from gammamesh.evaluation.detection.methods.oracle import Oracle
from gammamesh.evaluation.detection.methods.practical import PracticalMethods
from gammamesh.evaluation.detection.methods.rao_chin import solve_apollonius
from gammamesh.simulator.ground_truth.layouts import generate_site
from gammamesh.simulator.ground_truth.scenario import Fault, Scenario, Shower, SourceTruth
from gammamesh.simulator.ground_truth.world import World

SITE = generate_site("grid", 100, 1)
POINTS_M = np.column_stack([SITE.x_m, SITE.y_m, SITE.height_m])


def test_oracle_equals_the_sum_of_poisson_likelihood_ratios_over_onsets() -> None:
    cells_m, background = np.array([[50.0, 60.0], [200, 90]]), np.full((6, 100), 0.7, np.float32)
    counts = np.random.default_rng(0).poisson(background).astype(np.int32)
    oracle = Oracle(cells_m, POINTS_M, background[0].astype(float), 3.5)
    total = 0.0
    for strength, weight in zip([0.25, 0.5, 1, 2], [0.05, 0.15, 0.7, 0.1], strict=True):
        for excess in 3.5 * strength * compute_responses(cells_m, POINTS_M):
            present, absent = (stats.poisson.logpmf(counts, background + e) for e in (excess, 0))
            total += weight * np.exp((present - absent).sum(axis=1)[::-1].cumsum()).sum()
    assert oracle.compute_statistics(counts, background)[0][-1] == pytest.approx(np.log(total))


def test_apollonius_roots_include_the_source() -> None:
    points_m, source_m = np.array([[0.0, 0], [40, 5], [10, 35]]), np.array([12.0, 9])
    excess = 2000 / ((points_m - source_m) ** 2).sum(axis=1)
    roots = solve_apollonius(points_m[1], points_m[2], excess)
    assert min(np.hypot(*(root - source_m)) for root in roots) < 1e-6


@pytest.mark.parametrize("average", MOVING_AVERAGES.values())
def test_moving_averages_do_not_use_later_counts(average: MovingAverage) -> None:
    shower = Shower(x_m=0, y_m=0, start_s=700)
    counts = World(SITE, Scenario(showers=(shower,))).draw_counts(0, 1000)
    whole, prefix = (average.estimate(rows, POINTS_M) for rows in (counts, counts[:760]))
    np.testing.assert_allclose(whole[100:760], prefix[100:])
    assert np.isnan(whole[850]).all() == (average.inhibit_fraction is not None)


def test_practical_methods_corroborate_a_source_but_not_a_hot_detector() -> None:
    methods = PracticalMethods((100, 100, 300, 300), POINTS_M, 3.5)

    def measure_peaks(scenario: Scenario) -> np.ndarray:
        world = World(SITE, scenario)
        expected = world.compute_background(0, 150).astype(float)
        return methods.compute_traces(world.draw_counts(0, 150), expected).max(axis=1)

    quiet = measure_peaks(Scenario())
    source = measure_peaks(Scenario(sources=(SourceTruth(x_m=195, y_m=195, strength_cps=6),)))
    hot = measure_peaks(Scenario(faults=(Fault(detector=44, kind="hot", start_s=0),)))
    assert quiet.max() < 20
    assert source[:, 6].min() > 40
    assert hot[:, 0].min() > 40
    assert not hot[:, 6].any()
