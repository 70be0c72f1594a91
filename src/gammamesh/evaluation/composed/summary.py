"""Rates, quantiles and paired differences over many seeds, with 95% confidence bounds."""

import math
from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from scipy import stats

from gammamesh.evaluation.composed.results import SeedResult

QUANTILES = (0.5, 0.95, 0.99)
TAIL_PROBABILITY = 0.025
RESAMPLE_COUNT = 1000
POISSON_METRICS = ("false alarms a", "alarms a departure", "wrong incidents a")
TIME_METRICS = ("dry time not clear", "time clear:", "time not clear:")


class Estimate(NamedTuple):
    """`event_count` is None for a quantile or a difference. `style` formats the three values."""

    value: float
    low: float
    high: float
    exposure: float
    style: str
    event_count: float | None = None

    def format_value(self) -> str:
        return f"{self.value:{self.style}} ({self.low:{self.style}} to {self.high:{self.style}})"

    def format_trials(self) -> str:
        exposure = f"{self.exposure:.0f}" if self.exposure >= 100 else f"{self.exposure:.4g}"
        return exposure if self.event_count is None else f"{self.event_count:.0f} / {exposure}"


def estimate_metrics(results: Sequence[SeedResult]) -> dict[str, Estimate]:
    """Return each rate, and `QUANTILES` of each sample, pooled over `results`."""
    tallies: dict[str, list[tuple[float, float]]] = defaultdict(list)
    samples: dict[str, list[float]] = defaultdict(list)
    for result in results:
        for metric, tally in result.findings.tallies.items():
            tallies[metric].append(tally)
        for metric, values in result.findings.samples.items():
            samples[metric] += [math.inf if value is None else value for value in values]
    estimates = {
        metric: _estimate_rate(metric, tallies[metric])
        for metric in sorted(tallies)
        if any(exposure for _, exposure in tallies[metric])
    }
    for metric in sorted(samples):
        ordered = sorted(samples[metric])
        for quantile in QUANTILES:
            estimate = _estimate_quantile(ordered, quantile)
            style = ".1f" if "(m)" in metric else estimate.style
            estimates[f"{metric}, p{100 * quantile:.0f}"] = estimate._replace(style=style)
    return estimates


def estimate_differences(pairs: Sequence[tuple[SeedResult, SeedResult]]) -> dict[str, Estimate]:
    """Return each rate of the first results minus that of the second, which ran the same seeds."""
    metrics = {metric for pair in pairs for result in pair for metric in result.findings.tallies}
    differences = {}
    for metric in sorted(metrics):
        tallies = _collect_tallies(pairs, metric)
        counts, exposures = tallies.sum(axis=0).T
        if exposures.all():
            rates = _resample_rates(tallies)
            low, high = _compute_bounds(rates[:, 0] - rates[:, 1])
            value = counts[0] / exposures[0] - counts[1] / exposures[1]
            style = "+.3g" if metric.startswith(POISSON_METRICS) else "+.2%"
            differences[metric] = Estimate(value, low, high, exposures.min(), style)
    return differences


def estimate_ratio(pairs: Sequence[tuple[SeedResult, SeedResult]], metric: str) -> Estimate | None:
    """Return the first results' rate of `metric` divided by the second's, unless that is 0."""
    tallies = _collect_tallies(pairs, metric)
    if not len(tallies) or not tallies[:, 1, 0].any():
        return None
    counts, exposures = tallies.sum(axis=0).T
    rates = _resample_rates(tallies)
    with np.errstate(invalid="ignore", divide="ignore"):
        low, high = _compute_bounds(rates[:, 0] / rates[:, 1])
        value = counts[0] / exposures[0] / (counts[1] / exposures[1])
    return Estimate(value, low, high, exposures.min(), ".1%")


def _collect_tallies(pairs: Sequence[tuple[SeedResult, SeedResult]], metric: str) -> np.ndarray:
    """Return [seeds, 2, (count, exposure)] for the seeds that measure `metric`."""
    return np.array(
        [
            [result.findings.tallies.get(metric, (0, 0)) for result in pair]
            for pair in pairs
            if any(metric in result.findings.tallies for result in pair)
        ]
    )


def _estimate_rate(metric: str, tallies: list[tuple[float, float]]) -> Estimate:
    count, exposure = np.sum(tallies, axis=0).tolist()
    is_poisson = metric.startswith(POISSON_METRICS)
    if is_poisson:
        low = stats.gamma.ppf(TAIL_PROBABILITY, count) / exposure if count else 0
        high = stats.gamma.isf(TAIL_PROBABILITY, count + 1) / exposure
    elif metric.startswith(TIME_METRICS):
        low, high = _compute_bounds(_resample_rates(np.array(tallies)))
    else:
        low, high = stats.binomtest(round(count), round(exposure)).proportion_ci()
    return Estimate(count / exposure, low, high, exposure, ".3g" if is_poisson else ".2%", count)


def _resample_rates(tallies: np.ndarray) -> np.ndarray:
    """Bootstrap `tallies` [seeds, ..., (count, exposure)] by seed, as its trials are correlated."""
    generator = np.random.default_rng(0)
    totals = np.array(
        [generator.choice(tallies, len(tallies)).sum(axis=0) for _ in range(RESAMPLE_COUNT)]
    )
    with np.errstate(invalid="ignore", divide="ignore"):
        return np.asarray(totals[..., 0] / totals[..., 1])


def _compute_bounds(values: np.ndarray) -> list[float]:
    return list(np.quantile(values[np.isfinite(values)], [TAIL_PROBABILITY, 1 - TAIL_PROBABILITY]))


def _estimate_quantile(ordered: list[float], quantile: float) -> Estimate:
    """Bound the quantile by order statistics."""
    count = len(ordered)
    low_rank, high_rank = stats.binom.interval(1 - 2 * TAIL_PROBABILITY, count, quantile)
    padded = [0, *ordered, math.inf]
    low, high = padded[int(low_rank)], padded[int(high_rank) + 1]
    return Estimate(padded[math.ceil(quantile * count)], low, high, count, ".0f")
