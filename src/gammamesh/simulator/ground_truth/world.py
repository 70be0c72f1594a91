"""Draws the counts of a scenario."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from gammamesh.model.reading import NO_READING
from gammamesh.model.site import Site
from gammamesh.simulator.ground_truth import sampling
from gammamesh.simulator.ground_truth.detectors import Detectors, Floats
from gammamesh.simulator.ground_truth.sampling import Rates
from gammamesh.simulator.ground_truth.scenario import Fault, Scenario, Shower, SourceTruth
from gammamesh.simulator.ground_truth.sources import compute_excess
from gammamesh.simulator.ground_truth.weather import ShowerFootprint, compute_series_rise

KNOT_INTERVAL_S = 12
"""Weather and drift are computed at multiples of this interval and interpolated between."""

_BLOCK_READING_COUNT = 250_000


def _select_rows(start_s: int, end_s: int | None, first_s: int, second_count: int) -> slice:
    """Return the rows of a block from `first_s` that lie in [start_s, end_s)."""
    end = second_count if end_s is None else min(end_s - first_s, second_count)
    start = max(start_s - first_s, 0)
    return slice(start, max(start, end))


class World:
    """The detectors in the site rows `detector_indexes` (default: all), in that column order.

    A count depends only on the scenario, the detector and the second.
    """

    def __init__(
        self,
        site: Site,
        scenario: Scenario,
        detector_indexes: Sequence[int] | NDArray[np.int64] | None = None,
    ) -> None:
        selection = range(len(site.ids)) if detector_indexes is None else detector_indexes
        indexes = np.asarray(selection, np.int64)
        self.detectors = Detectors(site, scenario, indexes)
        self._realism = scenario.realism
        self._rain_series = scenario.rain_series
        self._obstructions = scenario.obstructions
        self._count_keys, self._vehicle_keys, self._outage_keys = (
            sampling.derive_keys(self.detectors.keys, label, scenario.noise_seed)
            for label in ("count", "vehicle", "outage")
        )
        self._sources: list[tuple[SourceTruth, Rates]] = []
        self._footprints: list[ShowerFootprint] = []
        self._knot_cache: tuple[range, Rates] | None = None
        columns = {int(index): column for column, index in enumerate(indexes)}
        self._faults = [
            (fault, columns[fault.detector])
            for fault in scenario.faults
            if fault.detector in columns
        ]
        for source in scenario.sources:
            self.add_source(source)
        for shower in scenario.showers:
            self.add_shower(shower)

    def add_source(self, source: SourceTruth) -> None:
        initial_excess = compute_excess(source, self.detectors, np.zeros(1))
        self._sources.append((source, initial_excess.astype(np.float32)))

    def add_shower(self, shower: Shower) -> None:
        self._footprints.append(ShowerFootprint(shower, self.detectors.x_m, self.detectors.y_m))
        self._knot_cache = None

    def draw_counts(self, first_s: int, second_count: int) -> NDArray[np.int32]:
        """Return counts [seconds, detectors], with NO_READING where one is missing."""
        detector_count = len(self._count_keys)
        block_s = max(_BLOCK_READING_COUNT // max(detector_count, 1), 4 * KNOT_INTERVAL_S)
        counts = np.empty((second_count, detector_count), np.int32)
        for row in range(0, second_count, block_s):
            block = counts[row : row + block_s]
            block[:] = self._draw_block(first_s + row, len(block))
        return counts

    def compute_background(self, first_s: int, second_count: int) -> Rates:
        """Return the expected counts without sources and faults, [seconds, detectors]."""
        rates = self._interpolate_background(first_s, second_count)
        self._apply_shadows(rates, first_s)
        return rates

    def compute_rates(self, first_s: int, second_count: int) -> Rates:
        """Return the rates without faults and dead time, [seconds, detectors]."""
        rates = self._interpolate_background(first_s, second_count)
        self._add_source_rates(rates, first_s)
        self._apply_shadows(rates, first_s)
        return rates

    def compute_rain(self, times_s: Floats) -> Floats:
        """Return the rise (0.3 = +30%) at rain response 1 at ascending times, per detector."""
        detectors = self.detectors
        rise = np.zeros((len(times_s), len(detectors.keys)))
        if self._rain_series is not None:
            rise += compute_series_rise(self._rain_series, detectors.x_m, detectors.y_m, times_s)
        for footprint in self._footprints:
            footprint.add_rise(rise, times_s)
        return rise

    def _interpolate_background(self, first_s: int, second_count: int) -> Rates:
        first_knot, offset_s = divmod(first_s, KNOT_INTERVAL_S)
        knot_range = range(first_knot, (first_s + second_count - 1) // KNOT_INTERVAL_S + 2)
        if self._knot_cache is None or self._knot_cache[0] != knot_range:
            times_s = np.array(knot_range, np.float64) * KNOT_INTERVAL_S
            scale = 1 + self.detectors.compute_drift(times_s)
            scale += self.detectors.rain_response * self.compute_rain(times_s)
            knots = (scale * self.detectors.baseline_cps).astype(np.float32)
            self._knot_cache = knot_range, knots
        knots = self._knot_cache[1]
        return sampling.interpolate_rows(knots, offset_s, second_count, KNOT_INTERVAL_S)

    def _apply_shadows(self, rates: Rates, first_s: int) -> None:
        per_hour = float(self._realism.vehicles_per_hour)
        sampling.apply_vehicle_shadows(rates, self._vehicle_keys, first_s, per_hour)
        for obstruction in self._obstructions:
            rows = _select_rows(obstruction.start_s, obstruction.end_s, first_s, len(rates))
            x_m, y_m = self.detectors.x_m - obstruction.x_m, self.detectors.y_m - obstruction.y_m
            overlap = np.maximum(1 - (x_m**2 + y_m**2) / obstruction.radius_m**2, 0)
            rates[rows] *= 1 - obstruction.fraction * overlap

    def _draw_block(self, first_s: int, second_count: int) -> NDArray[np.int32]:
        rates = self.compute_rates(first_s, second_count)
        faults = [
            (fault, _select_rows(fault.start_s, fault.end_s, first_s, second_count), column)
            for fault, column in self._faults
        ]
        for fault, rows, column in faults:
            elapsed_s = np.arange(rows.start, rows.stop) + float(first_s - fault.start_s)
            rates[rows, column] += _compute_fault_excess(fault, elapsed_s)
        realism = self._realism
        counts = sampling.draw_poisson(
            rates,
            self._count_keys,
            first_s,
            sampling.build_alias_table(),
            float(realism.dead_time_s),
            realism.saturation_cps,
        )
        for fault, rows, column in faults:
            if fault.kind == "stuck":
                counts[rows, column] = round(self.detectors.baseline_cps[column] + fault.excess_cps)
            elif fault.kind == "dead":
                counts[rows, column] = NO_READING
        if realism.missing_fraction > 0:
            sampling.remove_readings(counts, self._outage_keys, first_s, realism.missing_fraction)
        return counts

    def _add_source_rates(self, rates: Rates, first_s: int) -> None:
        for source, initial_excess in self._sources:
            rows = _select_rows(source.start_s, source.end_s, first_s, len(rates))
            if rows.start == rows.stop:
                continue
            if source.velocity_m_s == (0, 0):
                rates[rows] += initial_excess
            else:
                elapsed_s = np.arange(rows.start, rows.stop) + (first_s - source.start_s + 0.5)
                rates[rows] += compute_excess(source, self.detectors, elapsed_s)


def _compute_fault_excess(fault: Fault, elapsed_s: Floats) -> Floats:
    if fault.kind == "drifting":
        return fault.excess_cps * np.minimum(elapsed_s / fault.period_s, 1)
    if fault.kind == "bursting":
        return np.where(elapsed_s % fault.period_s < fault.period_s / 10, fault.excess_cps, 0.0)
    return np.full_like(elapsed_s, fault.excess_cps)
