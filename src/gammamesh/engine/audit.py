"""Recomputes an alarm's sources from archived readings, without the engine's learned state.

Each detector's background is its mean count before the first source appeared, combined with the
plan's calibration if there is one. A plane fitted to the cited readings takes up the weather.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from gammamesh.engine.arrays import Floats, Indexes
from gammamesh.engine.evidence import ESTIMATE_WINDOW_S, convert_to_estimate, convert_to_source
from gammamesh.engine.fit import SLOT_COUNT, Measurement, SourceFit, predict_excess
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.monitor import load_state
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.sizes import infer_sizes
from gammamesh.engine.smoother import FIELD, MAX_DRIFT_S, REFERENCE, predict_rates
from gammamesh.engine.state import EngineState
from gammamesh.model.config.detection import DetectionConfig
from gammamesh.model.decision import Decision, Source
from gammamesh.model.reading import NO_READING, Reading
from gammamesh.model.site import RegionLayout

HOUR_S = 3600
ONSET_MARGIN_S = 10
MIN_DETECTOR_COUNT = 3
MODEL_SCATTER = 0.3
"""Of a detector's excess about the inverse-square law, and of its response to rain."""

WEATHER_CHI_SQUARE = 14.0
CALIBRATION_SIGMAS = 3.0


class Background(NamedTuple):
    """Per slot. The variance is infinite where the background is unknown."""

    level_cps: Floats
    variance: Floats


class Recomputation(NamedTuple):
    """With `has_weather`, the statistic is a lower bound: rain responses are not known here."""

    source: Source
    has_weather: bool


def recompute_sources(
    layout: RegionLayout,
    config: DetectionConfig,
    decision: Decision,
    readings: Sequence[Reading],
    calibration: bytes | None,
) -> list[Recomputation | None]:
    """Return a fit for each of `decision.sources`, or None where backgrounds or readings lack.

    `readings` hold the batches, and the cited slots' counts from before the first source appeared.
    """
    state = None if calibration is None else load_state(layout, calibration)
    if state is not None:
        layout = infer_sizes(layout, config, state.prior[REFERENCE])
    geometry = Geometry(layout, config)
    table = np.array([item for item in readings if item[2] != NO_READING], np.int64).reshape(-1, 3)
    slots, times_s, _ = table.T
    is_cited = np.zeros(len(table), bool)
    for batch in decision.batches:
        is_cited |= (slots == batch.slot) & (times_s >= batch.first_s) & (times_s <= batch.last_s)
    onset_s = min(source.onset_s for source in decision.sources)
    background = estimate_background(
        geometry, table[~is_cited & (times_s < onset_s - ONSET_MARGIN_S)], state, onset_s
    )
    fits = []
    for source in decision.sources:
        first_s = max(source.first_s, source.last_s + 1 - ESTIMATE_WINDOW_S)
        rows = table[is_cited & (times_s >= first_s) & (times_s <= source.last_s)]
        others = [
            other
            for other in decision.sources
            if other.merged_into is None
            and other.incident not in (source.incident, source.merged_into)
        ]
        fits.append(fit_source(geometry, config, source, others, rows, background))
    return fits


def compute_means(rows: Indexes, slot_count: int) -> tuple[Floats, Floats]:
    """Return each slot's mean count and number of readings in `rows` [readings, 3]."""
    reading_counts = np.bincount(rows[:, 0], minlength=slot_count).astype(np.float64)
    totals = np.bincount(rows[:, 0], rows[:, 2], slot_count)
    return totals / np.maximum(reading_counts, 1), reading_counts


def estimate_background(
    geometry: Geometry, rows: Indexes, calibration: EngineState | None, onset_s: int
) -> Background:
    means_cps, reading_counts = compute_means(rows, geometry.slot_count)
    weights = reading_counts / np.maximum(means_cps, 1)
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
) -> Recomputation | None:
    """Fit `rows` near the logged position, less what `others` add according to the log."""
    point = source.x_m, source.y_m
    means_cps, reading_counts = compute_means(rows, geometry.slot_count)
    slots = np.argsort(geometry.compute_distances_m(point))
    slots = slots[(reading_counts > 0)[slots] & np.isfinite(background.variance)[slots]]
    slots = slots[:SLOT_COUNT]
    if len(slots) < MIN_DETECTOR_COUNT:
        return None
    # A background that is less certain than the cited counts cannot confirm or refute them.
    if np.median(background.variance[slots] * reading_counts[slots] - means_cps[slots]) > 0:
        return None
    signal_cps, *others_cps = (
        predict_excess(geometry, convert_to_estimate(item, geometry.attenuation_per_m))[slots]
        for item in (source, *others)
    )
    other_cps = np.sum([np.zeros(len(slots)), *others_cps], axis=0)
    expected_cps = background.level_cps[slots] + other_cps
    variance = np.maximum(expected_cps, 1) / reading_counts[slots] + background.variance[slots]
    variance += (MODEL_SCATTER * other_cps) ** 2
    weather_cps = fit_weather(
        (geometry.positions[slots, :2] - point) / geometry.spacing_m,
        background.level_cps[slots],
        signal_cps,
        means_cps[slots] - expected_cps,
        variance + (MODEL_SCATTER * signal_cps) ** 2,
    )
    expected_cps += weather_cps
    variance += (MODEL_SCATTER * weather_cps) ** 2
    window = Measurement(
        means_cps[slots] - expected_cps, variance, reading_counts[slots], expected_cps
    )
    estimate = SourceFit(
        geometry, config, slots, window, point, geometry.attenuation_per_m
    ).locate()
    fitted = convert_to_source(estimate, source.incident, source.first_s, source.last_s)
    return Recomputation(fitted, bool(weather_cps.any()))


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
