"""Rates and quantiles over many seeds, with 95% confidence bounds, against their gates."""

import math
from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from scipy import stats

from gammamesh.evaluation.composed.results import SeedResult

QUANTILES = (0.5, 0.95, 0.99)
TAIL_PROBABILITY = 0.025


class Gate(NamedTuple):
    """A rate passes at `max_rate` or below. It is conclusive from `required_exposure`."""

    max_rate: float
    required_exposure: float = 0


GATES = {
    "exception": Gate(0),
    "invalid log": Gate(0),
    "false clear": Gate(0.001, 10_000),
    "false clear:": Gate(0.005, 200),
    "clear over lost coverage": Gate(0),
    "clear over unscored readings": Gate(0),
    "extra clear after a failover": Gate(0),
    "incident lost in a failover": Gate(0),
    "ghost incident": Gate(0, 100),
    "duplicate incident": Gate(0, 100),
    "hotspot not in alarm": Gate(0, 100),
    "incident takeover": Gate(0.001, 1000),
    "stale alarm": Gate(0),
    "standing source lost": Gate(0, 200),
    "false alarms a city-week": Gate(6 / 30, 30),
    "alarms a stack departure": Gate(0.01, 100),
    "dry time not clear": Gate(0.02),
}
"""A key that ends in a colon applies to each metric with that prefix."""

QUANTILE_LIMITS: dict[tuple[str, str, str], tuple[float | None, ...]] = {
    ("delay (s): dry", "composed", "grid"): (31, 87, 143),
    ("delay (s): dry", "composed", "harbor"): (42, None, None),
}
"""(metric, ground truth, layout) to release 0.1.0's values at `QUANTILES`; None if infinite."""

POISSON_METRICS = ("false alarms a city-week", "alarms a stack departure")
TIME_METRICS = ("dry time not clear", "time clear:")


class Row(NamedTuple):
    """`status` is `pass`, `FAIL`, `too few` for a pass on too few trials, or empty."""

    metric: str
    trials: str
    value: str
    bounds: str
    limit: str = ""
    status: str = ""


def summarize_results(results: Sequence[SeedResult]) -> list[Row]:
    """Return the rows for `results`, which share their campaign, ground truth and layout."""
    tallies: dict[str, list[tuple[float, float]]] = defaultdict(list)
    samples: dict[str, list[float]] = defaultdict(list)
    for result in results:
        for metric, tally in result.findings.tallies.items():
            tallies[metric].append(tally)
        for metric, values in result.findings.samples.items():
            samples[metric] += [math.inf if value is None else value for value in values]
    rows = [_summarize_rate(metric, tallies[metric]) for metric in sorted(tallies)]
    for metric in sorted(samples):
        limits = QUANTILE_LIMITS.get((metric, results[0].ground_truth, results[0].layout))
        for quantile, limit in zip(QUANTILES, limits or [None] * len(QUANTILES), strict=True):
            rows.append(_summarize_quantile(metric, sorted(samples[metric]), quantile, limit))
    return rows


def _summarize_rate(metric: str, tallies: list[tuple[float, float]]) -> Row:
    count, exposure = np.sum(tallies, axis=0).tolist()
    rate, is_poisson = count / exposure, metric in POISSON_METRICS
    if is_poisson:
        low = stats.gamma.ppf(TAIL_PROBABILITY, count) / exposure if count else 0
        high = stats.gamma.isf(TAIL_PROBABILITY, count + 1) / exposure
    elif metric.startswith(TIME_METRICS):
        low, high = _bootstrap_ratio(tallies)
    else:
        low, high = stats.binomtest(round(count), round(exposure)).proportion_ci()
    style = ".3g" if is_poisson else ".2%"
    trials = (
        f"{count:.0f} / {exposure:.10g}" if exposure >= 100 else f"{count:.0f} / {exposure:.4g}"
    )
    row = Row(metric, trials, f"{rate:{style}}", f"{low:{style}} to {high:{style}}")
    gate = GATES.get("".join(metric.partition(":")[:2]))
    if gate is None:
        return row
    status = "pass" if exposure >= gate.required_exposure else "too few"
    limit = f"{gate.max_rate:{style}}"
    return row._replace(limit=limit, status="FAIL" if rate > gate.max_rate else status)


def _bootstrap_ratio(tallies: list[tuple[float, float]]) -> list[float]:
    """Return bounds from resampling whole seeds, as the seconds of one seed are correlated."""
    generator = np.random.default_rng(0)
    values = np.array(tallies)
    totals = np.array([generator.choice(values, len(values)).sum(axis=0) for _ in range(1000)])
    return list(np.quantile(totals[:, 0] / totals[:, 1], [TAIL_PROBABILITY, 1 - TAIL_PROBABILITY]))


def _summarize_quantile(
    metric: str, ordered: list[float], quantile: float, limit: float | None
) -> Row:
    """Bound the quantile by order statistics. It fails if its lower bound is above `limit`."""
    count = len(ordered)
    low_rank, high_rank = stats.binom.interval(1 - 2 * TAIL_PROBABILITY, count, quantile)
    padded = [0, *ordered, math.inf]
    low, high = padded[int(low_rank)], padded[int(high_rank) + 1]
    value = padded[math.ceil(quantile * count)]
    row = Row(
        f"{metric}, p{100 * quantile:.0f}", str(count), f"{value:.0f}", f"{low:.0f} to {high:.0f}"
    )
    if limit is None:
        return row
    status = "pass" if high_rank < count else "too few"
    return row._replace(limit=f"{limit:.0f}", status="FAIL" if low > limit else status)
