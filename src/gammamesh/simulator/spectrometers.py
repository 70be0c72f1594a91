"""Simulated spectrometers. They draw a spectrum from the ground truth only when they are asked."""

from collections.abc import Callable

import numpy as np

from gammamesh.model.site import Site
from gammamesh.simulator.ground_truth.scenario import Scenario
from gammamesh.simulator.ground_truth.sources import compute_excess
from gammamesh.simulator.ground_truth.spectra import compute_shares
from gammamesh.simulator.ground_truth.world import World
from gammamesh.spectra.history import MINUTE_S, Period, answer_query
from gammamesh.spectra.messages import SpectrumQuery
from gammamesh.spectra.spectrum import BIN_EDGES_KEV

GAIN_SIGMA = 0.015
BLOCK_S = 10
"""Each block of seconds has its own seed, so overlapping queries see the same counts."""


class SimulatedSpectrometers:
    """`get_scenario` returns the present scenario, which also holds the past."""

    def __init__(self, site: Site, get_scenario: Callable[[], Scenario]) -> None:
        self._site = site
        self._get_scenario = get_scenario
        rows = np.flatnonzero(site.spectrometers or ())
        self._rows = {site.ids[row]: int(row) for row in rows}

    def answer_query(self, detector_id: str, payload: bytes) -> bytes | None:
        if (row := self._rows.get(detector_id)) is None:
            return None
        return answer_query(payload, lambda query: self._list_periods(row, query))

    def _list_periods(self, row: int, query: SpectrumQuery) -> list[Period]:
        scenario = self._get_scenario()
        first_s = query.first_s // BLOCK_S * BLOCK_S
        block_count = -(-(query.first_s + query.duration_s - first_s) // BLOCK_S)
        rates = self._compute_rates(scenario, row, first_s, max(block_count, 1) * BLOCK_S)
        seeds = (
            [scenario.seed, scenario.noise_seed, row, first_s + i]
            for i in range(0, len(rates), BLOCK_S)
        )
        blocks = zip(
            map(np.random.default_rng, seeds), np.split(rates, len(rates) // BLOCK_S), strict=True
        )
        counts = np.concatenate([generator.poisson(block) for generator, block in blocks])
        counts = counts[query.first_s - first_s :][: query.duration_s].astype(np.float64)
        minutes = (counts[start : start + MINUTE_S] for start in range(0, len(counts), MINUTE_S))
        return [(len(minute), minute.sum(axis=0)) for minute in minutes]

    def _compute_rates(
        self, scenario: Scenario, row: int, first_s: int, second_count: int
    ) -> np.typing.NDArray[np.float64]:
        """Return the expected counts, [seconds, bins]."""
        world = World(self._site, scenario, [row])
        gain = np.random.default_rng([scenario.seed, row]).normal(1, GAIN_SIGMA)
        times_s = np.arange(first_s, first_s + second_count, dtype=np.float64)
        background = world.compute_background(first_s, second_count).astype(np.float64)
        rise = world.detectors.rain_response * world.compute_rain(times_s)
        parts = [
            (background / (1 + rise), "soil", "cargo"),
            (background * rise / (1 + rise), "rain", "none"),
        ]
        for source in scenario.sources:
            is_present = (source.start_s <= times_s) & (times_s < (source.end_s or np.inf))
            excess = compute_excess(source, world.detectors, times_s + 0.5 - source.start_s)
            parts.append((excess * is_present[:, None], source.nuclide, source.shield))
        rates = np.zeros((second_count, len(BIN_EDGES_KEV) - 1))
        for cps, nuclide, shield in parts:
            if cps.max() > 1e-3:
                rates += cps * compute_shares(nuclide, shield, BIN_EDGES_KEV, gain)
        return np.minimum(rates, scenario.realism.saturation_cps)
