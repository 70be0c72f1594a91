"""The true, hidden properties of each detector."""

import numpy as np
from numpy.typing import NDArray

from gammamesh.model.site import Site
from gammamesh.simulator.ground_truth.sampling import Keys, derive_keys, draw_normal, draw_uniform
from gammamesh.simulator.ground_truth.scenario import Scenario

Floats = NDArray[np.float64]

DAY_S = 86_400
_DISTRICT_SIZE_M = 550.0
_DRIFT_PERIODS_S = np.array([DAY_S, 3.3 * DAY_S, 0.37 * DAY_S, 0.13 * DAY_S])
_OWN_DRIFT_WEIGHTS = np.array([0.35, 0.2, 0.1, 0.05])
"""Each detector's own amplitude at each period, relative to the site's daily amplitude."""


def _draw_factor(keys: Keys, label: str, spread: float) -> Floats:
    """Return log-normal factors with mean 1, truncated at 3 standard deviations."""
    return np.exp(spread * np.clip(draw_normal(keys, label), -3, 3) - spread**2 / 2)


class Detectors:
    """Properties of the site rows `indexes`. A detector's do not depend on the selection."""

    def __init__(self, site: Site, scenario: Scenario, indexes: NDArray[np.int64]) -> None:
        realism = scenario.realism
        self.keys = keys = derive_keys(indexes.astype(np.uint64), "detector", scenario.seed)
        self.x_m: Floats = site.x_m[indexes] + realism.survey_error_m * draw_normal(keys, "x")
        self.y_m: Floats = site.y_m[indexes] + realism.survey_error_m * draw_normal(keys, "y")
        self.height_m: Floats = site.height_m[indexes]
        self.efficiency = _draw_factor(keys, "efficiency", realism.efficiency_spread)

        district_keys = derive_keys(self._find_districts(), "district", scenario.seed)
        self.baseline_cps: Floats = (
            realism.background_cps
            * _draw_factor(district_keys, "geology", realism.district_spread)
            * _draw_factor(keys, "siting", realism.siting_spread)
            * self.efficiency
        )
        self.rain_response: Floats = np.where(
            draw_uniform(keys, "shelter") < realism.sheltered_fraction,
            0.15 * draw_uniform(keys, "leak"),
            _draw_factor(keys, "rain response", realism.rain_response_spread),
        )

        amplitudes = np.array(
            [
                weight * (draw_normal(keys, f"cos {term}") + 1j * draw_normal(keys, f"sin {term}"))
                for term, weight in enumerate(_OWN_DRIFT_WEIGHTS)
            ]
        )
        amplitudes[0] += np.exp(2j * np.pi * np.random.default_rng(scenario.seed).random())
        amplitudes *= realism.daily_drift_fraction
        self._drift_amplitudes = np.vstack([amplitudes.real, amplitudes.imag])

    def _find_districts(self) -> Keys:
        """Number the cells of a skewed lattice, whose borders do not follow region borders."""
        column = np.floor((0.92 * self.x_m + 0.39 * self.y_m) / _DISTRICT_SIZE_M)
        row = np.floor((0.87 * self.y_m - 0.5 * self.x_m) / _DISTRICT_SIZE_M)
        districts: NDArray[np.int64] = (column.astype(np.int64) << 32) + row.astype(np.int64)
        return districts.view(np.uint64)

    def compute_drift(self, times_s: Floats) -> Floats:
        """Return the relative background drift, [times, detectors]."""
        phases = 2 * np.pi * times_s[:, None] / _DRIFT_PERIODS_S
        basis = np.hstack([np.cos(phases), np.sin(phases)])
        # Not BLAS, whose rounding depends on the shape: every selection must get the same bits.
        drift: Floats = np.einsum("tk,kd->td", basis, self._drift_amplitudes)
        return drift
