import math

import numpy as np
import pytest

from gammamesh.evaluation.detection.statistics import (
    Share,
    compute_quantile,
    format_quantile,
    format_rate,
    measure_share_within,
)
from gammamesh.evaluation.detection.suites.comparison import estimate_exceedance
from gammamesh.evaluation.detection.suites.false_alarms import fit_exponential_rate


def test_a_missed_source_is_an_infinite_delay() -> None:
    delays_s = [10, None, 30, 20]
    assert compute_quantile(delays_s, 0.5) == 20
    assert compute_quantile(delays_s, 0.95) == math.inf
    assert measure_share_within(delays_s, 30) == Share(3, 4)


def test_bounds_match_published_tables() -> None:
    assert str(Share(5, 20)) == "25.0% (8.7 to 49.1)"
    assert format_rate(0, 1) == "0 (0 to 3.69)"
    assert format_rate(10, 10) == "1 (0.48 to 1.84)"
    assert format_quantile(range(1, 101), 0.5) == "50 (40 to 61)"


def test_the_fit_recovers_an_exponential_rate_despite_zero_counts() -> None:
    offsets = [-12.0, -9.0, -6.0, -3.0]
    counts = [round(0.1 * math.exp(-0.9 * offset) * 0.3) for offset in offsets]
    intercept, error, slope = fit_exponential_rate(offsets, counts, [0.3] * 4)
    assert counts[-1] == 0
    assert abs(intercept - math.log(0.1)) < error
    assert slope == pytest.approx(-0.9, abs=0.03)


def test_exceedance_is_extrapolated_beyond_the_highest_peak() -> None:
    peaks = -np.log(np.linspace(0.0005, 1, 1000))
    thresholds = np.array([2.0, 10.0])
    estimate = estimate_exceedance(peaks, thresholds, is_extrapolated=True)
    np.testing.assert_allclose(np.log(estimate), -thresholds, rtol=0.05)
    assert estimate_exceedance(peaks, thresholds, is_extrapolated=False)[1] == 0
