"""Recomputes an alarm's sources from archived readings, without the engine's learned state.

Each detector's background is its mean count before the source appeared, combined with the
plan's calibration if there is one. A plane fitted to the cited readings takes up the weather.
"""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from scipy.optimize import lsq_linear

from gammamesh.engine.arrays import Flags, Floats, Indexes
from gammamesh.engine.background.sizes import infer_sizes
from gammamesh.engine.background.smoother import FIELD, MAX_DRIFT_S, REFERENCE, predict_rates
from gammamesh.engine.counters.calibration import clean_calibration
from gammamesh.engine.detection.fit import SLOT_COUNT, Measurement, SourceFit, predict_excess
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.incidents.evidence import (
    ESTIMATE_WINDOW_S,
    TIME_BITS,
    convert_to_estimate,
    convert_to_source,
)
from gammamesh.engine.logged_paths import LoggedPath, predict_path_excess
from gammamesh.engine.monitor import load_state
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.state.structures import EngineState
from gammamesh.model.citations import list_citations
from gammamesh.model.config.detection import MAX_ATTENUATION_LENGTH_COUNT, DetectionConfig
from gammamesh.model.decision import BatchReference, Citation, Decision, Source
from gammamesh.model.reading import NO_READING, Reading
from gammamesh.model.site import RegionLayout

HOUR_S = 3600
LEAD_S = 600
"""Backgrounds are learned from this long before an onset."""
ROUNDING_RATIO = 1.001
TRANSIENT_BLOCK_S, TRANSIENT_RATIO, TRANSIENT_CHI_SQUARE = 16, 2.0, 25.0
"""A rate has changed if the chi-square of its blocks exceeds this many a block, plus this."""
ONSET_MARGIN_S = 10
MIN_DETECTOR_COUNT = 3
MIN_INFORMATION_SHARE = 0.5
"""Of the source's squared excess in its cited readings: the least that must have backgrounds."""
MODEL_SCATTER = 0.3
"""Of a detector's excess about the inverse-square law, and of its response to rain."""

PATH_SCATTER = 0.5
"""Of a moving source's mean excess at a detector. It includes the error of the logged path."""
MAX_PATH_CPS = 10.0
"""[tuned] A reading is omitted if a moving source adds more than this and the audited one."""

WEATHER_CHI_SQUARE = 14.0
CALIBRATION_SIGMAS = 3.0


class Background(NamedTuple):
    """Per slot. The variance is infinite where the background is unknown."""

    level_cps: Floats
    variance: Floats


class Step(NamedTuple):
    """The mean rates of `slots`. A rate times `variance_factors` is their difference's variance."""

    time_s: int
    slots: Indexes
    before_cps: Floats
    after_cps: Floats
    variance_factors: Floats


class Recomputation(NamedTuple):
    """The statistic `is_lower_bound` after rain, a transient or motion, which the engine models."""

    source: Source
    is_lower_bound: bool


def recompute_sources(
    layout: RegionLayout,
    config: DetectionConfig,
    decision: Decision,
    readings: Sequence[Reading],
    calibration: bytes | None,
    unlisted_sources: Sequence[Source] = (),
    paths: Sequence[LoggedPath] = (),
) -> list[Recomputation | None]:
    """Return a fit for each of `decision.sources`, or None where backgrounds or readings lack.

    `readings` hold the batches, and the cited slots' counts from before each `find_group_onset_s`.
    `unlisted_sources` are subtracted like the decision's other sources, until their `last_s`.
    A source that moves along one of `paths` is subtracted where it was in each second.
    """
    state = None if calibration is None else load_state(layout, calibration)
    table = np.array([item for item in readings if item[2] != NO_READING], np.int64).reshape(-1, 3)
    times_s, is_any_cited = table[:, 1], select_cited(table, decision.batches)
    fits = []
    for source, citation in zip(decision.sources, list_citations(decision), strict=True):
        source_config = apply_strength_model(config, citation)
        sized = layout if state is None else infer_sizes(layout, config, state.prior[REFERENCE])
        geometry = Geometry(sized, source_config)
        onset_s = find_group_onset_s(source, decision.sources, unlisted_sources)
        is_before = (onset_s - LEAD_S <= times_s) & (times_s < onset_s - ONSET_MARGIN_S)
        listed = [replace(item, last_s=source.last_s) for item in decision.sources]
        own_ids = source.incident, source.merged_into
        other_paths = [path for path in paths if path.estimates[0].incident not in own_ids]
        moving_ids = {path.estimates[0].incident for path in other_paths}
        others = [
            other
            for other in (*listed, *unlisted_sources)
            if other.merged_into is None
            and other.incident not in own_ids
            and not (other.is_moving and other.incident in moving_ids)
        ]
        # What stood there already is in the background, which the calibration then lacks.
        earlier = [item for item in others if item.onset_s < onset_s and not item.is_moving]
        standing = [item for item in earlier if item.last_s >= source.last_s]
        departed = [item for item in earlier if onset_s - LEAD_S <= item.last_s < source.last_s]
        arrived = [item for item in (source, *others) if item.onset_s >= onset_s]
        is_before &= bool(standing) | ~is_any_cited
        rows, variance = subtract_paths(geometry, other_paths, table[is_before], source)
        background = estimate_background(
            geometry, rows, None if standing else state, onset_s, departed, arrived
        )
        background = background._replace(variance=background.variance + variance)
        first_s = max(source.first_s, source.last_s + 1 - ESTIMATE_WINDOW_S)
        is_fitted = (times_s >= first_s) & (times_s <= source.last_s)
        rows = table[select_cited(table, citation.batches) & is_fitted]
        others = [item for item in others if item not in standing]
        rows, variance = subtract_paths(geometry, other_paths, rows, source)
        fits.append(fit_source(geometry, source_config, source, others, rows, background, variance))
    return fits


def subtract_paths(
    geometry: Geometry, paths: Sequence[LoggedPath], rows: Indexes, source: Source
) -> tuple[Indexes, Floats]:
    """Return the usable `rows` less the excess of `paths`, and its variance in each slot's mean."""
    excess_cps = predict_path_excess(geometry, paths, rows)
    limits_cps = np.maximum(predict_source_excess(geometry, source)[rows[:, 0]], MAX_PATH_CPS)
    order = np.lexsort((rows[:, 1], rows[:, 0]))
    order = order[excess_cps[order] <= limits_cps[order]]
    kept = rows[order]
    # Rounding the running sum keeps the counts whole, and each slot's mean unbiased.
    subtracted = np.diff(np.rint(excess_cps[order].cumsum()), prepend=0).astype(np.int64)
    means_cps = compute_means(np.column_stack([kept[:, :2], subtracted]), geometry.slot_count)[0]
    kept[:, 2] = np.maximum(kept[:, 2] - subtracted, 0)
    return kept, (PATH_SCATTER * means_cps) ** 2


def find_group_onset_s(
    source: Source, listed: Sequence[Source], unlisted: Sequence[Source] = ()
) -> int:
    """Return the latest onset, up to that of `source`, with none in the LEAD_S before it.

    Those of the `unlisted` sources that left before `source` arrived do not count.
    """
    onset_s = source.onset_s
    sources = [*listed, *(item for item in unlisted if item.last_s >= onset_s)]
    for other_s in sorted((item.onset_s for item in sources), reverse=True):
        if onset_s - LEAD_S <= other_s < onset_s:
            onset_s = other_s
    return onset_s


def apply_strength_model(config: DetectionConfig, citation: Citation) -> DetectionConfig:
    """Return `config` as it was at `citation`, as far as a strength depends on it."""
    if citation.strength_model_m is None:
        return config
    reference_m, attenuation_m = citation.strength_model_m
    attenuation_m = max(attenuation_m, reference_m / MAX_ATTENUATION_LENGTH_COUNT * ROUNDING_RATIO)
    return replace(config, reference_distance_m=reference_m, attenuation_length_m=attenuation_m)


def select_cited(rows: Indexes, batches: Sequence[BatchReference]) -> Flags:
    """Return which of `rows` [readings, 3] are in `batches`."""
    keys = [b.slot << TIME_BITS | np.arange(b.first_s, b.last_s + 1) for b in batches]
    return np.isin(rows[:, 0] << TIME_BITS | rows[:, 1], np.concatenate([[-1], *keys]))


def measure_transients(rows: Indexes, slot_count: int) -> Floats:
    """Return the variance of each slot's rate between blocks of `rows`, where noise cannot give it.

    A source that came and went in the cited interval is in no entry of the alarm, but shows here.
    """
    means_cps, reading_counts = compute_means(rows, slot_count)
    squares, noise = np.zeros((2, slot_count))
    for block in np.unique(rows[:, 1] // TRANSIENT_BLOCK_S):
        block_rows = rows[rows[:, 1] // TRANSIENT_BLOCK_S == block]
        block_cps, block_counts = compute_means(block_rows, slot_count)
        squares += block_counts * (block_cps - means_cps) ** 2
        noise += (block_counts > 0) * np.maximum(means_cps, 1)
    variances: Floats = squares / np.maximum(reading_counts, 1)
    return variances * (squares > TRANSIENT_RATIO * noise + TRANSIENT_CHI_SQUARE * means_cps)


def compute_means(rows: Indexes, slot_count: int) -> tuple[Floats, Floats]:
    """Return each slot's mean count and number of readings in `rows` [readings, 3]."""
    reading_counts = np.bincount(rows[:, 0], minlength=slot_count).astype(np.float64)
    totals = np.bincount(rows[:, 0], rows[:, 2], slot_count)
    return totals / np.maximum(reading_counts, 1), reading_counts


def remove_misreports(geometry: Geometry, rows: Indexes) -> Indexes:
    """Return the `rows` [readings, 3] that a calibration would learn from."""
    if not len(rows):
        return rows
    cells = rows[:, 1] - rows[:, 1].min(), rows[:, 0]
    counts = np.full((cells[0].max() + 1, geometry.slot_count), NO_READING, np.int32)
    counts[cells] = rows[:, 2]
    kept: Indexes = rows[clean_calibration(geometry, counts).counts[cells] != NO_READING]
    return kept


def predict_source_excess(geometry: Geometry, source: Source) -> Floats:
    return predict_excess(geometry, convert_to_estimate(source, geometry.attenuation_per_m))


def select_stay(rows: Indexes, source: Source) -> Flags:
    return (source.onset_s <= rows[:, 1]) & (rows[:, 1] <= source.last_s)


def list_steps(rows: Indexes, slot_count: int) -> Iterator[Step]:
    """Yield the means of `rows` on both sides of each boundary between their blocks."""
    for time_s in np.unique(rows[:, 1] // TRANSIENT_BLOCK_S)[1:] * TRANSIENT_BLOCK_S:
        before_cps, before_counts = compute_means(rows[rows[:, 1] < time_s], slot_count)
        after_cps, after_counts = compute_means(rows[rows[:, 1] >= time_s], slot_count)
        if len(slots := np.flatnonzero(before_cps * after_cps)):
            factors = 1 / before_counts[slots] + 1 / after_counts[slots]
            yield Step(int(time_s), slots, before_cps[slots], after_cps[slots], factors)


def select_after_drop(rows: Indexes, slot_count: int) -> Indexes:
    """Return the `rows` after the clearest local drop of the rates, or all if noise can give it.

    No log has the departure of an accepted source. Decaying rain lowers the median slot, and is no
    such drop. Nor is a rise that is below the median one.
    """
    selected, max_excess = rows, TRANSIENT_CHI_SQUARE
    for time_s, slots, before_cps, after_cps, factors in list_steps(rows, slot_count):
        expected_cps = before_cps * min(np.median(after_cps / before_cps), 1)
        squares = np.sort(np.maximum(expected_cps - after_cps, 0) ** 2 / (expected_cps * factors))
        # The highest few may be faulty counters.
        excess = squares[:-MIN_DETECTOR_COUNT].sum() - TRANSIENT_RATIO * len(slots) / 2
        if excess > max_excess:
            selected, max_excess = rows[rows[:, 1] >= time_s + ONSET_MARGIN_S], excess
    return selected


def select_before_arrival(rows: Indexes, signal_cps: Floats) -> Indexes:
    """Return the `rows` before the rates rose by `signal_cps`, or all if they did not.

    The logged onset of a source that arrived in an outage can be minutes late.
    """
    selected, max_gain = rows, TRANSIENT_CHI_SQUARE
    for time_s, slots, before_cps, after_cps, factors in list_steps(rows, len(signal_cps)):
        weights = 1 / (before_cps * factors)
        # Rain scales all levels, so only the rest of the signal's shape counts.
        common = (weights * before_cps) @ signal_cps[slots] / (weights @ before_cps**2)
        shape_cps = signal_cps[slots] - common * before_cps
        gain = np.sum(weights * shape_cps * (2 * (after_cps - before_cps) - shape_cps))
        if gain > max_gain:
            selected, max_gain = rows[rows[:, 1] < time_s - TRANSIENT_BLOCK_S], gain
    return selected


def measure_levels(
    geometry: Geometry, rows: Indexes, departed: Sequence[Source], arrived: Sequence[Source]
) -> tuple[Floats, Floats]:
    """Return each slot's mean of `rows` less the excess of `departed`, and its inverse variance.

    The last rows are left out if they hold one of `arrived`, whose logged onsets follow `rows`.
    """
    edges_s = np.sort([time_s for item in departed for time_s in (item.onset_s, item.last_s)])
    rows = rows[(np.abs(rows[:, 1:2] - edges_s) > ONSET_MARGIN_S).all(axis=1)]
    periods = edges_s.searchsorted(rows[:, 1])
    weights, weighted_sums = np.zeros((2, geometry.slot_count))
    for period in np.unique(periods):
        period_rows = select_after_drop(rows[periods == period], geometry.slot_count)
        for item in arrived if period == periods.max() else ():
            period_rows = select_before_arrival(period_rows, predict_source_excess(geometry, item))
        period_rows = remove_misreports(geometry, period_rows)
        means_cps, reading_counts = compute_means(period_rows, geometry.slot_count)
        present = [item for item in departed if select_stay(period_rows, item).any()]
        excess_cps = sum(predict_source_excess(geometry, item) for item in present)
        variances = np.maximum(means_cps, 1) + reading_counts * (MODEL_SCATTER * excess_cps) ** 2
        weights += reading_counts / variances
        weighted_sums += reading_counts / variances * (means_cps - excess_cps)
    return weighted_sums / np.maximum(weights, 1e-30), weights


def estimate_background(
    geometry: Geometry,
    rows: Indexes,
    calibration: EngineState | None,
    onset_s: int,
    departed: Sequence[Source],
    arrived: Sequence[Source],
) -> Background:
    means_cps, weights = measure_levels(geometry, rows, departed, arrived)
    weighted_sums = weights * means_cps
    if calibration is not None:
        prior = calibration.prior
        rates_cps, variances = predict_rates(prior, calibration.weather, prior[FIELD], 0.0)[:2]
        age_h = min(abs(onset_s - calibration.time_s), MAX_DRIFT_S) / HOUR_S
        variances += (PARAMETERS.drift_sd_per_root_hour * rates_cps) ** 2 * age_h + 1e-9
        # After rain or a fault, the calibration no longer describes a detector.
        is_consistent = (rates_cps - means_cps) ** 2 * weights <= CALIBRATION_SIGMAS**2 * (
            1 + variances * weights
        )
        calibration_weights = ((prior[REFERENCE] > 0) & is_consistent) / variances
        weights = weights + calibration_weights
        weighted_sums = weighted_sums + calibration_weights * rates_cps
    variance = np.divide(1, weights, out=np.full(len(weights), np.inf), where=weights > 0)
    return Background(weighted_sums / np.maximum(weights, 1e-30), variance)


def fit_source(
    geometry: Geometry,
    config: DetectionConfig,
    source: Source,
    others: Sequence[Source],
    rows: Indexes,
    background: Background,
    path_variance: Floats,
) -> Recomputation | None:
    """Fit `rows` near the logged position, less what `others` add during their logged stays."""
    point = source.x_m, source.y_m
    means_cps, reading_counts = compute_means(rows, geometry.slot_count)
    slots = np.argsort(geometry.compute_distances_m(point))
    is_usable = (reading_counts > 0) & np.isfinite(background.variance)
    slots = slots[is_usable[slots]][:SLOT_COUNT]
    excesses_cps = [predict_source_excess(geometry, item) for item in (source, *others)]
    information = reading_counts * excesses_cps[0] ** 2
    has_evidence = information[is_usable].sum() >= MIN_INFORMATION_SHARE * information.sum()
    if len(slots) < MIN_DETECTOR_COUNT or not has_evidence:
        return None
    # A background that is less certain than the cited counts cannot confirm or refute them.
    if np.median(background.variance[slots] * reading_counts[slots] - means_cps[slots]) > 0:
        return None
    signal_cps, *others_cps = (excess_cps[slots] for excess_cps in excesses_cps)
    for other, excess_cps in zip(others, others_cps, strict=True):
        present_counts = compute_means(rows[select_stay(rows, other)], geometry.slot_count)[1]
        excess_cps *= present_counts[slots] / reading_counts[slots]
    other_cps = sum_present_sources(
        others,
        others_cps,
        np.column_stack([signal_cps, background.level_cps[slots]]),
        means_cps[slots] - background.level_cps[slots],
        np.maximum(means_cps[slots], 1) / reading_counts[slots] + background.variance[slots],
    )
    expected_cps = background.level_cps[slots] + other_cps
    variance = np.maximum(expected_cps, 1) / reading_counts[slots] + background.variance[slots]
    transients = measure_transients(rows, geometry.slot_count)[slots] * (not source.is_moving)
    transients *= transients > signal_cps**2  # The source's own arrival explains less.
    variance += (MODEL_SCATTER * other_cps) ** 2 + transients + path_variance[slots]
    weather_cps = fit_weather(
        (geometry.positions[slots, :2] - point) / geometry.spacing_m,
        background.level_cps[slots],
        signal_cps,
        means_cps[slots] - expected_cps,
        variance + (MODEL_SCATTER * signal_cps) ** 2,
    )
    expected_cps += weather_cps
    variance += (MODEL_SCATTER * weather_cps) ** 2
    # The engine fits a moving source together with those around it, which takes less from it.
    is_shared = path_variance.any() or (source.is_moving and other_cps.any())
    if is_shared:
        variance *= measure_overdispersion((means_cps[slots] - expected_cps) / np.sqrt(variance))
    window = Measurement(
        means_cps[slots] - expected_cps, variance, reading_counts[slots], expected_cps
    )
    estimate = SourceFit(
        geometry, config, slots, window, point, geometry.attenuation_per_m
    ).locate()
    fitted = convert_to_source(estimate, source.incident, source.first_s, source.last_s)
    return Recomputation(fitted, bool(weather_cps.any() or transients.any() or is_shared))


def measure_overdispersion(scores: Floats) -> float:
    """Return the factor, at least 1, by which the negative z-`scores` exceed their unit variance.

    The audited source only adds counts, so deficits measure the error of all that was subtracted.
    """
    deficits = scores[scores < 0]
    return max(float(deficits @ deficits) / max(len(deficits), 1), 1.0)


def sum_present_sources(
    others: Sequence[Source],
    others_cps: Sequence[Floats],
    free_shapes: Floats,
    excess_cps: Floats,
    variance: Floats,
) -> Floats:
    """Return the sum of `others_cps`, with each accepted source scaled to its part of `excess_cps`.

    No log shows when an accepted source, whose `strength_low_cps` is 0, left. `free_shapes`
    [slots, 2] are the audited source's and the weather's, so the logged strength has no effect.
    """
    shapes = np.reshape(others_cps, (len(others), len(excess_cps))).T
    is_accepted = np.array([item.strength_low_cps == 0 for item in others], bool)
    total_cps: Floats = shapes[:, ~is_accepted].sum(axis=1)
    if is_accepted.any():
        scales = 1 / np.sqrt(variance + (MODEL_SCATTER * excess_cps) ** 2)
        design = np.column_stack([free_shapes, shapes[:, is_accepted]]) * scales[:, None]
        bounds = np.array([(-np.inf, np.inf)] * 2 + [(0, 1)] * int(is_accepted.sum())).T
        shares = lsq_linear(design, (excess_cps - total_cps) * scales, tuple(bounds)).x[2:]
        total_cps += shapes[:, is_accepted] @ shares
    return total_cps


def fit_weather(
    offsets: Floats, levels_cps: Floats, signal_cps: Floats, excess_cps: Floats, variance: Floats
) -> Floats:
    """Return the part of `excess_cps` that is `levels_cps` times a plane, if it is significant."""
    scales = 1 / np.sqrt(variance)
    design = np.column_stack([signal_cps, levels_cps, levels_cps[:, None] * offsets])
    chi_squares = []
    for columns in (design[:, :1], design):
        coefficients = np.linalg.lstsq(columns * scales[:, None], excess_cps * scales)[0]
        chi_squares.append(np.sum(((excess_cps - columns @ coefficients) * scales) ** 2))
    weather_cps: Floats = design[:, 1:] @ coefficients[1:]
    return weather_cps if chi_squares[0] - chi_squares[1] > WEATHER_CHI_SQUARE else 0 * weather_cps
