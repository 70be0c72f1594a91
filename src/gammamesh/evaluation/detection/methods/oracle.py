"""The limit of detection: a Shiryaev-Roberts test that knows every true background rate.

For cell c and strength A, detector j's rate is its background b_j(t) times 1 + A g_cj / m_j,
where g is the nominal response and m_j the mean of b_j. With that likelihood ratio L(t),
R(t) = (1 + R(t - 1)) L(t), and the statistic is the log of the sum of R over cells, mixed over
strengths. It knows neither efficiencies, survey errors, shielding nor faults.
"""

import functools
import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gammamesh.evaluation.detection.city import WEEK_S, City, surround_position
from gammamesh.evaluation.detection.methods.geometry import (
    CELL_SIZE_M,
    compute_responses,
    list_cells,
)
from gammamesh.model.config.detection import DetectionConfig
from gammamesh.model.kernel import compile_cached
from gammamesh.simulator.ground_truth.detectors import Floats
from gammamesh.simulator.ground_truth.sampling import Rates
from gammamesh.simulator.ground_truth.scenario import Scenario
from gammamesh.simulator.ground_truth.world import World

CORROBORATION_NATS = 4.4
"""The log likelihood ratio that the best cell must keep without any one detector.
Of the 3.8 detectors a week that step upward in a city, e^-4.4 leaves 0.05."""

OVERSHOOT_NATS = 1.0
"""The sum of R gains 1 per cell and second, so the threshold log(cell-seconds / budget) is safe.
R overshoots it, which makes alarms rarer by this much (measured by the suite `oracle`)."""

_RELATIVE_STRENGTHS = np.array([0.25, 0.5, 1.0, 2.0])
_STRENGTH_WEIGHTS = np.array([0.05, 0.15, 0.7, 0.1])
_CELL_REACH_M = 45.0
_DETECTOR_REACH_M = 160.0
_LEAD_S = 30


class OracleDelays(NamedTuple):
    plain_s: int | None
    corroborated_s: int | None


def compute_threshold(area_m2: float, alarms_per_week: float) -> float:
    return math.log(area_m2 / CELL_SIZE_M**2 * WEEK_S / alarms_per_week) - OVERSHOOT_NATS


@functools.partial(compile_cached, fastmath=True)
def _run_recursion(
    log_ratios: Floats, priors: Floats
) -> tuple[Floats, NDArray[np.int64], NDArray[np.int64]]:
    """Return each second's statistic, most probable hypothesis and its most likely onset."""
    second_count, hypothesis_count = log_ratios.shape
    ratios, sums = np.zeros(hypothesis_count), np.zeros(hypothesis_count)
    starts = np.zeros(hypothesis_count, np.int64)
    statistic = np.empty(second_count)
    best, onsets = np.empty(second_count, np.int64), np.empty(second_count, np.int64)
    for second in range(second_count):
        for index in range(hypothesis_count):
            step = log_ratios[second, index]
            ratios[index] = min((ratios[index] + priors[index]) * math.exp(min(step, 50)), 1e250)
            if sums[index] <= 0:
                sums[index], starts[index] = 0, second
            sums[index] += step
        statistic[second] = math.log(ratios.sum() + 1e-300)
        best[second] = sums.argmax()
        onsets[second] = starts[best[second]]
    return statistic, best, onsets


class Oracle:
    """The test over `cells_m` for detectors at `points_m` whose typical rates are `mean_cps`."""

    def __init__(
        self, cells_m: Floats, points_m: Floats, mean_cps: Floats, target_cps: float
    ) -> None:
        responses = compute_responses(cells_m, points_m) * target_cps / mean_cps
        self._rises = np.vstack([responses * strength for strength in _RELATIVE_STRENGTHS])
        self._weights = np.log1p(self._rises)
        self._priors = np.repeat(_STRENGTH_WEIGHTS, len(cells_m))

    def compute_statistics(
        self, counts: NDArray[np.int32], background: Rates
    ) -> tuple[Floats, Floats]:
        """Return each second's statistic and corroboration, in nats."""
        observed = np.maximum(counts, 0).astype(np.float64)
        expected = np.where(counts >= 0, background, 0).astype(np.float64)
        log_ratios = observed @ self._weights.T - expected @ self._rises.T
        statistic, best, onsets = _run_recursion(log_ratios, self._priors)
        observed_totals, expected_totals = (
            (total := values.cumsum(axis=0)) - total[onsets] + values[onsets]
            for values in (observed, expected)
        )
        # [strengths, seconds, detectors] at the best cell, whatever strength fits it best.
        shape = (len(_RELATIVE_STRENGTHS), -1, counts.shape[1])
        weights, rises = self._weights.reshape(shape), self._rises.reshape(shape)
        cells = best % weights.shape[1]
        terms = observed_totals * weights[:, cells] - expected_totals * rises[:, cells]
        without_each = terms.sum(axis=2, keepdims=True) - terms
        mixtures = np.logaddexp.reduce(without_each + np.log(_STRENGTH_WEIGHTS)[:, None, None])
        return statistic, mixtures.min(axis=1)


class LocalOracle:
    """The oracle around the scenario's first source. Distant cells add nothing to its delay."""

    def __init__(self, city: City, config: DetectionConfig, scenario: Scenario) -> None:
        source = scenario.sources[0]
        position_m = (source.x_m, source.y_m)
        self._city = city
        self._budget = config.false_alarms_per_week
        self._indexes = city.find_detectors(surround_position(position_m, _DETECTOR_REACH_M))
        world = World(city.site, scenario, self._indexes)
        self._oracle = Oracle(
            list_cells(surround_position(position_m, _CELL_REACH_M)),
            city.get_points(self._indexes),
            world.compute_background(source.start_s, 60).mean(axis=0, dtype=np.float64),
            config.target_strength_cps,
        )

    def measure_delays(self, scenario: Scenario, horizon_s: int) -> OracleDelays:
        """The corroborated oracle spends half of the budget on faults, and half on noise."""
        world = World(self._city.site, scenario, self._indexes)
        first_s = scenario.sources[0].start_s - _LEAD_S
        plain_threshold = compute_threshold(self._city.area_m2, self._budget)
        for duration_s in sorted({min(100, horizon_s), min(400, horizon_s), horizon_s}):
            statistic, corroboration = self._oracle.compute_statistics(
                world.draw_counts(first_s, _LEAD_S + duration_s),
                world.compute_background(first_s, _LEAD_S + duration_s),
            )
            is_corroborated = (statistic >= plain_threshold + math.log(2)) & (
                corroboration >= CORROBORATION_NATS
            )
            delays = OracleDelays(
                find_delay(statistic[_LEAD_S:] >= plain_threshold),
                find_delay(is_corroborated[_LEAD_S:]),
            )
            if delays.corroborated_s is not None:
                break
        return delays


def find_delay(is_alarm: NDArray[np.bool_]) -> int | None:
    return int(is_alarm.argmax()) + 1 if is_alarm.any() else None
