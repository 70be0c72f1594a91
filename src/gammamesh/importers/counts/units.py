"""Whether values are sums or rates, from their dispersion.

A Poisson sum has variance / mean = 1. A value that is the sum divided by `scale` has 1 / `scale`.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from gammamesh.importers.counts.cells import Times, Values, narrow_type
from gammamesh.importers.counts.format import CountUnit
from gammamesh.importers.counts.timing import ReadingError
from gammamesh.model.reading import MAX_COUNT, NO_READING

SAMPLE_VALUE_COUNT = 1024
MIN_PAIR_COUNT = 20
MIN_FRACTIONAL_SHARE = 0.05
"""Rarer fractions among whole counts are typing errors, not a dead-time correction."""
KEPT_FRACTION, KEPT_MEAN = 0.95, 0.7588
"""The mean of chi-squared with one degree of freedom below its 95th percentile."""
MIN_DISPERSION, MAX_DISPERSION = 0.7, 3.0
"""Of a sum. Dead time lowers it, and weather during a long interval raises it."""
CLIP_RATIO, CLIPPED_MEAN = 4.0, 0.7737
"""The mean of chi-squared with one degree of freedom below CLIP_RATIO."""
MIN_FLOOR_TERM_COUNT, MAX_ZERO_SHARE = 4, 1 / 3
"""Fewer terms are no measure of the noise. Nor are they if rounding makes more of them 0."""
DISTURBED_RATIO = 1.5
"""A dispersion of this many noise floors, beyond its error, shows a shower or a source."""
MIN_FLOOR_PAIR_COUNT = 30
"""A shower or a source can disturb every row of a shorter log."""
LATTICE_VALUE_COUNT, MAX_LATTICE_ERROR = 64, 0.1
"""The values that are tested for whole counts, and the error that their decimals may leave."""

MAX_LAG_RATIO = 1.5
"""Independent values have a lag ratio of 1, and moving averages or sums of 2."""
MIN_LAG_PAIR_COUNT = 200
MAX_SMOOTHED_SIGN_PRODUCT = -1 / 6
"""Independent values have a mean sign product of -1/3, and moving averages or sums of 0."""
MAX_STEP_RATIO = 3.0
"""A difference over so many times the median one, or 2 sigmas, may be a source or a shower."""
MAX_SITING_RATIO = 2.5
"""A detector's rate is within this factor of the site's typical one, unless its unit differs."""


class Sample(NamedTuple):
    """What the first values of one detector show.

    `lag_ratio` is the dispersion of values two rows apart, over that of consecutive ones.
    `floor` is the dispersion of the rows that no shower or source disturbs.
    """

    dispersion: float
    floor: float
    pair_count: int
    divisor: int
    is_cumulative: bool
    median: float
    lag_ratio: float
    sign_product: float
    first_values: Values


class Group(NamedTuple):
    """Detectors that share a unit. `named_unit` and `stated_s` are what their files state."""

    interval_s: int
    named_unit: CountUnit | None
    has_fractions: bool
    stated_s: int | None


class ValueKind(NamedTuple):
    """A value times `unit.compute_scale(exposure_s)` is the sum of `exposure_s` seconds."""

    unit: CountUnit
    exposure_s: int

    def compute_rate(self, value: float) -> float:
        """Return `value` in cps."""
        return value * self.unit.compute_scale(self.exposure_s) / self.exposure_s


def convert_to_sums(
    times_s: Times, values: Values, kind: ValueKind, durations_s: Times | None
) -> Values:
    """Return each reading's whole number of counts, or NO_READING."""
    scale = kind.unit.compute_scale(kind.exposure_s)
    if durations_s is not None and kind.unit is not CountUnit.SUM:
        values = np.where(values == NO_READING, values, values * (durations_s / kind.exposure_s))
    elif scale == 1 and values.dtype.kind == "i":
        return values
    errors = np.abs(values - np.rint(values))
    is_count = scale == 1 and (durations_s is None or kind.unit is CountUnit.SUM)
    if is_count and errors.max() > 0.2 and (errors > 0).mean() < MIN_FRACTIONAL_SHARE:
        index = errors.argmax()
        raise ReadingError(times_s[index], f"has the count {values[index]:g} among whole numbers")
    sums = np.where(values == NO_READING, NO_READING, np.rint(values * float(scale)))
    if sums.max() > MAX_COUNT:
        raise ReadingError(times_s[sums.argmax()], f"has more than {MAX_COUNT} counts in a reading")
    return narrow_type(sums)


def find_quantum(values: Values, kind: ValueKind) -> int:
    """Return the counts that the last decimal digit of `values` stands for, or 1 if less."""
    step, scale = 1.0, kind.unit.compute_scale(kind.exposure_s)
    while step * scale > 1 and not np.allclose(values / step, np.rint(values / step), rtol=1e-7):
        step /= 10
    return max(round(step * scale), 1)


def measure_sample(values: Values) -> Sample:
    """Estimate the dispersion by (a - b)^2 / (a + b) of consecutive values a and b.

    For Poisson counts of equal mean, its expectation is 1 given any a + b > 0. Slow changes
    cancel, and the largest terms, which hold steps and bursts, are trimmed.
    """
    values = values.astype(np.float64)
    steps, (dispersion, pair_count) = np.diff(values), _measure_dispersion(values, 1)
    return Sample(
        dispersion=dispersion,
        floor=_measure_floor(values) or dispersion,
        pair_count=pair_count,
        divisor=int(np.gcd.reduce(values.astype(np.int64))),
        is_cumulative=pair_count >= MIN_PAIR_COUNT
        and (steps >= 0).mean() > 0.98
        and (steps > 0).mean() > 0.5
        and steps.std() > 0,
        median=float(np.median(values)),
        lag_ratio=_measure_dispersion(values, 2)[0] / dispersion if dispersion else 1.0,
        sign_product=_measure_sign_product(steps),
        first_values=values[:LATTICE_VALUE_COUNT].copy(),
    )


def _measure_floor(values: Values) -> float:
    """Return the dispersion by (a - 2b + c)^2 / (a + 4b + c), in which slopes cancel, or 0.

    Changes of the rate only add to these terms, so the largest are clipped until the rest could
    be chi-squared.
    """
    totals = values[:-2] + 4 * values[1:-1] + values[2:]
    terms = np.sort(np.diff(values, 2)[totals > 0] ** 2 / totals[totals > 0])
    floors = terms.cumsum() / np.arange(1, len(terms) + 1) / CLIPPED_MEAN
    min_count = max(MIN_FLOOR_TERM_COUNT, math.ceil(np.count_nonzero(terms == 0) / MAX_ZERO_SHARE))
    is_clipped = terms <= CLIP_RATIO * floors
    counts = np.flatnonzero(is_clipped[min_count - 1 :]) + min_count
    return float(floors[counts[-1] - 1]) if len(counts) else 0.0


def _measure_sign_product(steps: Values) -> float:
    """Return the mean product of the signs of consecutive `steps`, without the largest."""
    is_small = np.abs(steps) <= MAX_STEP_RATIO * np.median(np.abs(steps) if len(steps) else 0)
    products = np.sign(steps[1:] * steps[:-1])[is_small[1:] & is_small[:-1]]
    return float(products.mean()) if len(products) else 0.0


def _measure_dispersion(values: Values, lag: int) -> tuple[float, int]:
    steps, totals = values[lag:] - values[:-lag], values[lag:] + values[:-lag]
    terms = np.sort(steps[totals > 0] ** 2 / totals[totals > 0])
    kept = terms[: math.ceil(KEPT_FRACTION * len(terms))]
    return float(kept.mean()) / KEPT_MEAN if len(kept) else 0.0, len(terms)


def find_own_unit(values: Values, kind: ValueKind, typical_sum: float) -> ValueKind:
    """Return `kind`, or the unit of a detector whose level and dispersion both point to another.

    `typical_sum` is what the detector would count in a row if it were like the others.
    """
    values = values[:SAMPLE_VALUE_COUNT]
    values = values[values > 0]

    if len(values) <= MIN_PAIR_COUNT or typical_sum <= 0:
        return kind
    ratio = float(values.mean()) / typical_sum

    def is_typical(unit: CountUnit) -> bool:
        return 1 / MAX_SITING_RATIO < ratio * unit.compute_scale(kind.exposure_s) < MAX_SITING_RATIO

    # A unit that changes within a log is a fault, which the cleaning stage finds.
    if is_typical(kind.unit) or np.divide(*np.percentile(values, [99, 1])) > MAX_SITING_RATIO:
        return kind
    sample = measure_sample(values)
    if not sample.dispersion or sample.lag_ratio >= MAX_LAG_RATIO:
        return kind

    def compute_misfit(unit: CountUnit) -> float:
        return abs(math.log(sample.dispersion * unit.compute_scale(kind.exposure_s)))

    # Three standard errors of the dispersion's logarithm.
    max_misfit = compute_misfit(kind.unit) - 3 * math.sqrt(4 / sample.pair_count)
    for unit in filter(is_typical, CountUnit):
        if compute_misfit(unit) < min(max_misfit, math.log(MAX_SITING_RATIO)):
            return ValueKind(unit, kind.exposure_s)
    return kind


def _are_whole_counts(samples: Sequence[Sample], kind: ValueKind) -> bool:
    """Return whether `kind` turns the values into whole numbers without a common factor."""
    values = np.concatenate([sample.first_values for sample in samples])
    sums = values * kind.unit.compute_scale(kind.exposure_s)
    is_whole = np.abs(sums - np.rint(sums)).max() <= MAX_LATTICE_ERROR
    return bool(is_whole and np.gcd.reduce(np.rint(sums).astype(np.int64)) == 1)


def _is_minute_rate_floor(floor: float, interval_s: int, slack: float) -> bool:
    """Return whether `floor` is that of counts per minute, and too high for sums."""
    ratio, min_ratio = floor * interval_s / 60, MIN_DISPERSION / slack
    return floor > DISTURBED_RATIO * slack and min_ratio <= ratio <= 1 / min_ratio


def _match_rate(
    samples: Sequence[Sample], interval_s: int, example_s: float, rates_cps: Sequence[float]
) -> ValueKind:
    """Return the only unit in which a few values are like the other detectors' `rates_cps`."""
    value = float(np.median([sample.median for sample in samples]))
    typical_cps = float(np.median(rates_cps)) if rates_cps else math.inf
    kinds = {
        kind.unit.compute_scale(interval_s): kind
        for kind in (ValueKind(unit, interval_s) for unit in reversed(CountUnit))
        if 1 / MAX_SITING_RATIO < kind.compute_rate(value) / typical_cps < MAX_SITING_RATIO
    }
    if len(kinds) != 1:
        raise ReadingError(
            example_s,
            f"has too few values to tell whether they are sums of {interval_s} s or rates; "
            "pass --count-unit, or name the column cps or cpm",
        )
    return kinds.popitem()[1]


def choose_unit(
    samples: Sequence[Sample], group: Group, example_s: float, rates_cps: Sequence[float]
) -> ValueKind:
    """Raise ReadingError at `example_s` if no unit explains the values of `group`.

    `rates_cps` are those of the detectors whose unit is known.
    """
    interval_s, named, has_fractions = group.stated_s or group.interval_s, *group[1:3]
    if sum(sample.is_cumulative for sample in samples) > len(samples) / 2:
        raise ReadingError(
            example_s, "has values that only rise, as a running total does; log its differences"
        )
    dispersion = float(np.median([item.dispersion for item in samples if item.pair_count] or 0))
    pair_count = sum(sample.pair_count for sample in samples)
    if pair_count < MIN_PAIR_COUNT or dispersion == 0:
        is_dead = not any(sample.first_values.any() for sample in samples)
        is_stated = named or (group.stated_s and not has_fractions)
        if pair_count < MIN_PAIR_COUNT and interval_s > 1 and not (is_stated or is_dead):
            return _match_rate(samples, interval_s, example_s, rates_cps)
        if named or not has_fractions or interval_s > 1:
            return ValueKind(
                named or (CountUnit.CPS if has_fractions else CountUnit.SUM), interval_s
            )
        raise ReadingError(
            example_s, "has a fractional count; pass --count-unit cps if these are rates"
        )
    # Three standard errors, and the bias of a median of short samples.
    slack = math.exp(3 * math.sqrt(4 / pair_count) + 2 * len(samples) / pair_count)

    floor = float(np.median([item.floor for item in samples if item.pair_count]))
    # Whole numbers without a unit are most likely sums, which a floor of few rows must not refute.
    divisor = math.gcd(*(sample.divisor for sample in samples))
    if (named or has_fractions or divisor > 1) and dispersion > DISTURBED_RATIO * slack * floor:
        dispersion = floor

    def is_consistent(kind: ValueKind) -> bool:
        ratio = dispersion * kind.unit.compute_scale(kind.exposure_s)
        return MIN_DISPERSION / slack <= ratio <= MAX_DISPERSION * slack

    sums, rates, minute_rates = (ValueKind(unit, interval_s) for unit in CountUnit)
    # Varying durations, live times and weather only add to the dispersion of a stated unit.
    if named and (group.stated_s or named is CountUnit.SUM):
        if dispersion * named.compute_scale(interval_s) < MIN_DISPERSION / slack and interval_s > 1:
            raise ReadingError(
                example_s,
                f"has values that vary too little for {named} over {interval_s} s, as its file "
                f"states: their variance is {dispersion:.2g} times their mean. Pass --count-unit "
                "if that is wrong; smoothed values cannot be used",
            )
        return ValueKind(named, interval_s)
    is_changing = np.median([sample.lag_ratio for sample in samples]) > MAX_LAG_RATIO
    has_floor = not is_changing or pair_count >= MIN_FLOOR_PAIR_COUNT * len(samples)
    if named:
        # A counter's rate can also be a sample of the last second or minute alone.
        sample_s = min(interval_s, 60 if named == CountUnit.CPM else 1)
        candidates = [ValueKind(named, interval_s), ValueKind(named, sample_s)]
        # A sample has fractions only after a correction, which leaves no whole counts.
        is_lattice = is_consistent(candidates[0]) and _are_whole_counts(samples, candidates[0])
        if has_fractions and (is_lattice or not has_floor):
            del candidates[1]
    elif has_fractions:
        # Over longer intervals, weather can raise the dispersion of cps to that of another unit.
        candidates = [rates, sums, minute_rates] if interval_s <= 60 else [rates]
        if interval_s > 60 and has_floor and _are_whole_counts(samples, minute_rates):
            candidates.append(minute_rates)
    elif divisor * interval_s == 60 != interval_s:
        candidates = [minute_rates]
    elif interval_s > 1 and has_floor and _is_minute_rate_floor(floor, interval_s, slack):
        raise ReadingError(
            example_s,
            f"has whole values every {interval_s} s of an unclear unit: they vary like counts per "
            "minute, or like the sums of a noisy counter. Pass --count-unit cpm or sum",
        )
    elif interval_s == 1 or dispersion >= MIN_DISPERSION / slack:
        return sums
    else:
        candidates = [rates]
    consistent = list(filter(is_consistent, candidates))
    # In a short log, a source's arrival or a shower raises the lag ratio too.
    sign_product = np.mean([sample.sign_product for sample in samples])
    is_smoothed = is_changing and sign_product > MAX_SMOOTHED_SIGN_PRODUCT
    # Smoothing never raises the dispersion of a stated unit.
    is_excessive = named and dispersion * named.compute_scale(interval_s) > MAX_DISPERSION * slack
    is_smoothed &= not (is_excessive and not has_floor)
    # Smoothing lowers the dispersion of a unit that is stated, or that a common factor shows.
    is_smoothed &= not ((named or candidates == [minute_rates]) and consistent)
    if is_smoothed and pair_count >= MIN_LAG_PAIR_COUNT and 1 < interval_s <= 60:
        raise ReadingError(
            example_s,
            "has values that overlap, as moving averages and sums of the last minute do; state "
            "their measuring time in a duration column, or log each interval's own counts",
        )
    if consistent:
        return min(
            consistent,
            key=lambda item: abs(math.log(dispersion * item.unit.compute_scale(item.exposure_s))),
        )
    if is_excessive and has_fractions and not has_floor:
        raise ReadingError(
            example_s,
            f"has too few rows at a steady rate to tell whether its {named} are means over "
            f"{interval_s} s or shorter samples. Pass --count-unit {named} if they are means, or "
            "state their measuring time in a duration column",
        )
    if named and interval_s > 60 and dispersion * named.compute_scale(interval_s) > 1:
        return ValueKind(named, interval_s)
    if interval_s == 1 and not has_fractions and named != CountUnit.CPM:
        return sums
    if not has_floor and not named:
        raise ReadingError(
            example_s,
            "has values of an unclear unit: no column names it, and too few rows are at a steady "
            "rate to show it. Pass --count-unit, unless they are smoothed values or dose rates, "
            "which cannot be used",
        )
    raise ReadingError(
        example_s,
        f"has {'fractional' if has_fractions else 'whole'} values every {interval_s} s of an "
        f"unclear unit: their variance is {dispersion:.2g} times their mean, where whole sums "
        f"have 1 and cps {1 / interval_s:.2g}. Pass --count-unit, unless they are smoothed "
        "values or dose rates, which cannot be used",
    )
