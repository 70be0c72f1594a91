"""Counts from physics that is drawn anew for each scenario. docs/campaigns.md gives the ranges."""

import math

import numpy as np
from numpy.random import Generator
from numpy.typing import NDArray

from gammamesh.simulator.composed.events import (
    DAY_S,
    REFERENCE_DISTANCE_M,
    Counts,
    Emitter,
    Floats,
    Obstruction,
    Scenario,
    Shower,
    Traveler,
)
from gammamesh.simulator.composed.fields import draw_factors, draw_field, draw_log_uniform
from gammamesh.simulator.composed.poisson import draw_poisson
from gammamesh.simulator.composed.rain import RainClimate, RainDeposit
from gammamesh.simulator.composed.sites import measure_water_distances

HOLD_S = 5
"""Backgrounds, rain and obstructions are constant for this long."""
MAX_PASSAGE_S = 8
SECTOR_EDGE_RAD = 0.12
SCATTER_LENGTH_M = 30.0
"""The part of a traveler's scatter that varies decorrelates over this much travel."""
SCATTER_WAVE_COUNT = 4


def compute_efficiency_error(efficiency_sd: float, siting_sd: float) -> float:
    """Return the spread of an efficiency, given its product with a siting factor."""
    return efficiency_sd * siting_sd / math.hypot(efficiency_sd, siting_sd)


class Drift:
    """Slow relative changes: daily radon and temperature cycles, weather, and each gain's own."""

    def __init__(self, generator: Generator, points_m: Floats) -> None:
        count = len(points_m)
        radon = generator.uniform(0.005, 0.04) * draw_field(generator, points_m, 0.2, 600)
        temperature = generator.normal(0, generator.uniform(0.002, 0.01), count)
        weather = generator.uniform(0.005, 0.02) * draw_field(generator, points_m, 0.2, 600)
        gains = generator.normal(0, generator.uniform(0.001, 0.004), (6, count))
        self._amplitudes = np.vstack([radon, temperature, weather, gains])
        periods_s = [DAY_S, DAY_S, generator.uniform(2, 6) * DAY_S]
        periods_s += [draw_log_uniform(generator, 2 * 3600, 4 * DAY_S) for _ in gains]
        self._frequencies = 2 * np.pi / np.array(periods_s)
        self._phases = generator.uniform(0, 2 * np.pi, len(periods_s))

    def compute_factors(self, times_s: Floats) -> Floats:
        waves = np.sin(times_s[:, None] * self._frequencies + self._phases)
        return np.asarray(1 + waves @ self._amplitudes)


class Radiator:
    """An emitter with a photon energy, a beam direction and clutter on each path."""

    def __init__(self, generator: Generator, emitter: Emitter, detectors_m: Floats) -> None:
        self.emitter = emitter
        self._offsets_m = detectors_m - [0, 0, generator.uniform(0.5, 2.0)]
        self._mean_free_path_m = generator.uniform(80, 150)
        self._buildup = generator.uniform(0.4, 1.1)
        self._beam_bearing = generator.uniform(0, 2 * np.pi)
        self._beam_concentration = draw_log_uniform(generator, 1, 12)
        self.clutter_sd = generator.uniform(0, 0.12)
        self._clutter = draw_factors(generator, self.clutter_sd, len(detectors_m))
        if emitter.scatter_sd:
            self._clutter *= draw_factors(generator, emitter.scatter_sd, len(detectors_m))

    def compute_rates(self, times_s: NDArray[np.int64]) -> Floats:
        """Return the excess cps of nominal detectors, broadcastable to [times, detectors]."""
        emitter = self.emitter
        positions_m = emitter.compute_positions(
            times_s[: 1 if times_s[0] >= emitter.rest_s else None]
        )
        east_m = self._offsets_m[:, 0] - positions_m[:, :1]
        north_m = self._offsets_m[:, 1] - positions_m[:, 1:]
        distances_m = np.sqrt(east_m**2 + north_m**2 + self._offsets_m[:, 2] ** 2)
        gains = self._compute_gains(times_s, positions_m, np.arctan2(north_m, east_m))
        flux = self._compute_flux(distances_m) / self._compute_flux(np.array(REFERENCE_DISTANCE_M))
        strengths_cps = emitter.compute_strengths(times_s)[:, None]
        return np.asarray(strengths_cps * flux * gains * self._clutter)

    def _compute_gains(
        self, times_s: NDArray[np.int64], positions_m: Floats, bearings: Floats
    ) -> Floats:
        """Return the shielding's factor on the flux toward each of `bearings`."""
        beam = np.exp(self._beam_concentration * (np.cos(bearings - self._beam_bearing) - 1))
        return np.asarray(1 + (self.emitter.beam_gain - 1) * beam)

    def _compute_flux(self, distances_m: Floats) -> Floats:
        """Return (1 + b r/L) exp(-r/L) / r^2: attenuation in air with linear scatter buildup."""
        depths = distances_m / self._mean_free_path_m
        return np.asarray((1 + self._buildup * depths) * np.exp(-depths) / distances_m**2)


class TravelingRadiator(Radiator):
    """A traveler's shielded sector is 90 to 180 degrees wide.

    For half of the travelers, scatter of another `scatter_sd` changes as they move.
    """

    def __init__(self, generator: Generator, traveler: Traveler, detectors_m: Floats) -> None:
        super().__init__(generator, traveler, detectors_m)
        self._traveler = traveler
        self._sector_cosine = np.cos(generator.uniform(np.pi / 4, np.pi / 2))
        shape = SCATTER_WAVE_COUNT, len(detectors_m)
        self._wave_vectors = generator.normal(0, 1 / SCATTER_LENGTH_M, (2, *shape))
        self._wave_phases = generator.uniform(0, 2 * np.pi, shape)
        self._varying_sd = traveler.scatter_sd * generator.integers(2)

    def _compute_gains(
        self, times_s: NDArray[np.int64], positions_m: Floats, bearings: Floats
    ) -> Floats:
        headings = self._traveler.compute_headings(times_s)[:, None]
        alignment = np.cos(bearings - headings - self._beam_bearing)
        sector = 1 / (1 + np.exp((self._sector_cosine - alignment) / SECTOR_EDGE_RAD))
        gains = 1 - (1 - 1 / self._traveler.shielding_ratio) * sector
        if self._varying_sd:
            phases = np.tensordot(positions_m, self._wave_vectors, 1) + self._wave_phases
            field = np.cos(phases.astype(np.float32)).sum(axis=1) * np.sqrt(2 / SCATTER_WAVE_COUNT)
            gains *= np.exp(self._varying_sd * field - self._varying_sd**2 / 2)
        return np.asarray(gains)


class RandomPhysics:
    """A `GroundTruth` whose parameters depend only on the scenario's site and seed."""

    def __init__(self, scenario: Scenario) -> None:
        site = scenario.site
        generator = self._generator = np.random.default_rng(scenario.seed)
        points_m = np.column_stack([site.x_m, site.y_m])
        count = len(points_m)
        declared = 1.0 if site.efficiency is None else site.efficiency
        efficiency_sd = generator.uniform(0.02, 0.12)
        self._efficiency = declared * draw_factors(generator, efficiency_sd, count)
        self._mean_cps = generator.uniform(25, 36)
        self._cosmic_cps = self._mean_cps * generator.uniform(0.12, 0.25)
        districts = draw_field(
            generator, points_m, generator.uniform(0.08, 0.2), generator.uniform(150, 600)
        )
        surface_sd = generator.uniform(0.04, 0.15)
        surfaces = draw_factors(generator, surface_sd, count)
        self._efficiency_error = compute_efficiency_error(efficiency_sd, surface_sd)
        land = 1 - 0.5 * np.exp(-measure_water_distances(points_m, scenario.water) / 12)
        self._terrestrial_cps = (self._mean_cps - self._cosmic_cps) * districts * surfaces * land
        self._dead_time_s = draw_log_uniform(generator, 2e-6, 3e-5)
        is_roadside = generator.random(count) < generator.uniform(0.1, 0.4)
        self._passages_per_s = is_roadside * generator.uniform(1 / 900, 1 / 60, count)
        self._drift = Drift(generator, points_m)
        climate = RainClimate(generator, points_m)
        climate.responses *= land
        self.response_variation = climate.response_variation
        self._deposits = [
            RainDeposit(generator, climate, shower) for shower in scenario.list_events(Shower)
        ]
        self._shadows = [
            (obstruction, obstruction.compute_shadow(points_m))
            for obstruction in scenario.list_events(Obstruction)
        ]
        detectors_m = np.column_stack([points_m, site.height_m])
        self._radiators = [
            TravelingRadiator(generator, emitter, detectors_m)
            if isinstance(emitter, Traveler)
            else Radiator(generator, emitter, detectors_m)
            for emitter in scenario.list_events(Emitter)
            if not emitter.is_cancelled
        ]

    def generate_counts(self, first_s: int, end_s: int) -> Counts:
        rates_cps = self.compute_rates(first_s, end_s)
        self._add_vehicles(rates_cps)
        return draw_poisson(self._generator, self._apply_dead_time(rates_cps))

    def compute_mean_counts(self, first_s: int, end_s: int) -> Floats:
        """Vehicles, which change a mean by under 0.5%, are left out."""
        return self._apply_dead_time(self.compute_rates(first_s, end_s))

    def get_scatter_sd(self, emitter: Emitter) -> float:
        clutter_sd = next(r.clutter_sd for r in self._radiators if r.emitter == emitter)
        return math.hypot(self._efficiency_error, clutter_sd, emitter.scatter_sd)

    def compute_rates(self, first_s: int, end_s: int) -> Floats:
        """Return the mean cps [seconds, detectors] without vehicles and dead time."""
        held_cps = self._compute_background(
            np.arange(first_s, end_s, HOLD_S, dtype=float) + HOLD_S / 2
        )
        rates_cps = np.repeat(held_cps * self._efficiency, HOLD_S, axis=0)[: end_s - first_s]
        for radiator in self._radiators:
            emitter = radiator.emitter
            times_s = np.arange(max(first_s, emitter.first_s), min(end_s, emitter.end_s))
            if len(times_s):
                rates_cps[times_s - first_s] += radiator.compute_rates(times_s) * self._efficiency
        return rates_cps

    def _apply_dead_time(self, rates_cps: Floats) -> Floats:
        return rates_cps / (1 + self._dead_time_s * rates_cps)

    def _compute_background(self, times_s: Floats) -> Floats:
        ground_cps = self._terrestrial_cps * self._drift.compute_factors(times_s)
        for deposit in self._deposits:
            if deposit.first_s <= times_s[-1] and times_s[0] < deposit.end_s:
                ground_cps += self._mean_cps * deposit.compute_rise(times_s)
        for obstruction, shadow in self._shadows:
            presence = obstruction.compute_presence(times_s)
            if presence.any():
                ground_cps *= 1 - presence[:, None] * shadow
        return ground_cps + self._cosmic_cps

    def _add_vehicles(self, rates_cps: Floats) -> None:
        """Scale `rates_cps` for passing vehicles. Most shield; 1 in 20 carries mineral cargo."""
        generator, second_count = self._generator, len(rates_cps)
        passage_counts = generator.poisson(self._passages_per_s * second_count)
        columns = np.repeat(np.arange(len(passage_counts)), passage_counts)
        count = len(columns)
        rows = generator.integers(0, second_count, count)
        end_rows = np.minimum(rows + generator.integers(2, MAX_PASSAGE_S + 1, count), second_count)
        signs = np.where(generator.random(count) < 0.05, 1.5, -1)
        factors = 1 + signs * generator.uniform(0.02, 0.1, count)
        for offset in range(MAX_PASSAGE_S):
            is_passing = rows + offset < end_rows
            rates_cps[rows[is_passing] + offset, columns[is_passing]] *= factors[is_passing]
