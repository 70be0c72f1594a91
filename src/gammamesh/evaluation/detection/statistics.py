"""Estimates with 95% confidence bounds. A missed source is an infinite delay."""

import math
from collections.abc import Iterable
from typing import NamedTuple

from scipy import stats

_TAIL = 0.025


class Share(NamedTuple):
    success_count: int
    trial_count: int

    @property
    def value(self) -> float:
        return self.success_count / self.trial_count if self.trial_count else math.nan

    def compute_bounds(self) -> tuple[float, float]:
        """Return the Clopper-Pearson interval."""
        interval = stats.binomtest(self.success_count, self.trial_count).proportion_ci()
        return interval.low, interval.high

    def __str__(self) -> str:
        if not self.trial_count:
            return "no trials"
        low, high = self.compute_bounds()
        return f"{100 * self.value:.1f}% ({100 * low:.1f} to {100 * high:.1f})"

    def format_count(self) -> str:
        if not self.trial_count:
            return "no trials"
        high = self.compute_bounds()[1]
        return f"{self.success_count} of {self.trial_count} (under {100 * high:.2g}%)"


def measure_share(outcomes: Iterable[object]) -> Share:
    successes = [bool(outcome) for outcome in outcomes]
    return Share(sum(successes), len(successes))


def measure_share_within(values: Iterable[float | None], limit: float) -> Share:
    """Return the share of `values` at or below `limit`. None is above every limit."""
    return measure_share(value is not None and value <= limit for value in values)


def _sort_values(values: Iterable[float | None]) -> list[float]:
    return sorted(math.inf if value is None else value for value in values)


def compute_quantile(values: Iterable[float | None], probability: float) -> float:
    """Return the nearest-rank quantile. None counts as infinite."""
    ordered = _sort_values(values)
    return ordered[math.ceil(probability * len(ordered)) - 1] if ordered else math.nan


def format_quantile(values: Iterable[float | None], probability: float, digits: int = 0) -> str:
    """Return the quantile with its distribution-free interval from order statistics."""
    ordered = _sort_values(values)
    if not ordered:
        return "no trials"
    low_rank, high_rank = stats.binom.ppf([_TAIL, 1 - _TAIL], len(ordered), probability)
    low, high = ordered[max(int(low_rank) - 1, 0)], [*ordered, math.inf][int(high_rank)]
    value = compute_quantile(ordered, probability)
    return f"{value:.{digits}f} ({low:.{digits}f} to {high:.{digits}f})"


def format_quantiles(values: Iterable[float | None], *probabilities: float) -> str:
    ordered = _sort_values(values)
    return " / ".join(f"{compute_quantile(ordered, level):.0f}" for level in probabilities)


def format_rate(event_count: int, exposure: float) -> str:
    """Return events per unit of `exposure`, with the exact Poisson (Garwood) interval."""
    if not exposure:
        return "no trials"
    low = stats.gamma.ppf(_TAIL, event_count) if event_count else 0.0
    high = stats.gamma.ppf(1 - _TAIL, event_count + 1)
    value, low, high = (float(f"{count / exposure:.3g}") for count in (event_count, low, high))
    return f"{value:g} ({low:g} to {high:g})"
