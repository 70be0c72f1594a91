import numpy as np
import pytest
from scipy import stats

from gammamesh.simulator.ground_truth import sampling


def draw_counts(rate: float, shape: tuple[int, int], dead_time_s: float = 0.0) -> np.ndarray:
    keys = sampling.derive_keys(np.arange(shape[1], dtype=np.uint64), "test")
    rates = np.full(shape, rate, np.float32)
    return sampling.draw_poisson(rates, keys, 0, sampling.build_alias_table(), dead_time_s, 10**9)


@pytest.mark.parametrize("rate", [0.06, 3.1, 30.0, 30.124, 127.99, 128.0, 5000.0])
def test_counts_follow_the_poisson_distribution(rate: float) -> None:
    counts = draw_counts(rate, (2000, 500)).ravel()
    edges = np.unique(stats.poisson.ppf(stats.norm.cdf(np.linspace(-4, 4, 33)), rate))
    observed = np.bincount(np.searchsorted(edges, counts), minlength=len(edges) + 1)
    expected = np.diff([0, *stats.poisson.cdf(edges, rate), 1]) * len(counts)
    assert stats.chisquare(observed, expected).pvalue > 0.001


def test_alias_table_is_exact_in_the_far_tail() -> None:
    row = sampling.build_alias_table()[30 * 8]
    direct = (row >> np.uint64(8)) / 2.0**56
    probabilities = (
        direct + np.bincount((row & np.uint64(255)).astype(int), 1 - direct, 256)
    ) / 256
    np.testing.assert_allclose(probabilities[:75], stats.poisson.pmf(np.arange(75), 30), rtol=1e-5)


def test_zero_rate_gives_zero_counts() -> None:
    assert not draw_counts(0.0, (100, 100)).any()


def test_counts_are_uncorrelated_across_seconds_and_detectors() -> None:
    residuals = draw_counts(30.0, (2000, 500)) - 30.0
    for product in (residuals[1:] * residuals[:-1], residuals[:, 1:] * residuals[:, :-1]):
        assert abs(product.mean() / 30) < 0.004


def test_dead_time_is_non_paralyzable() -> None:
    assert draw_counts(500_000.0, (20, 20), 2e-6).mean() == pytest.approx(250_000, rel=0.001)
