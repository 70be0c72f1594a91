"""What the oracle does not know, as columns of a linear model with a unit normal prior.

It knows the times and the approximate positions of the events, and the shape of each shower.
"""

import dataclasses
import math
from collections.abc import Iterator
from functools import cached_property

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from gammamesh.evaluation.composed.threats import get_detector_points
from gammamesh.evaluation.detection.methods.geometry import compute_responses
from gammamesh.simulator.composed.events import (
    Emitter,
    Floats,
    GroundTruthFactory,
    Obstruction,
    Scenario,
    Shower,
    Traveler,
)

LEVEL_SD = 0.1
DRIFT_SD, DRIFT_S = 0.006, 7200
"""Each detector's level changes by `DRIFT_SD` in `DRIFT_S`."""
RAIN_RESPONSE_SD = 0.2
RAIN_FIELD_SD, RAIN_FIELD_M, RAIN_KNOT_BINS = 0.1, 160.0, 8
"""The rise varies by `RAIN_FIELD_SD` over `RAIN_FIELD_M`, and over `RAIN_KNOT_BINS` bins."""
DEPTH_SD, SHADOW_SD = 0.35, 0.2
"""The relative spread of a stack's whole shadow, and of that at each detector."""
SCATTER_S = 20.0
"""The scatter of a moving source decorrelates in this time."""
SHIELDING_SD, HARMONIC_COUNT = 0.25, 3
ATTENUATION_SD_PER_M = 0.001
POSITION_SD_M, PATH_KNOT_M = 10.0, 20.0
RECENT_S = 600
"""A source that left over this long before the threat is known exactly."""
MIN_INFORMATION = 0.05
"""A column is dropped if one standard deviation of it changes the chi-square by less."""


@dataclasses.dataclass(frozen=True)
class Window:
    """The bins between `edges_s`, at the site's `columns`. `is_read` is [seconds, columns]."""

    edges_s: NDArray[np.int64]
    columns: NDArray[np.int64]
    points_m: Floats
    is_read: NDArray[np.bool_]

    @cached_property
    def exposures_s(self) -> Floats:
        return self.sum_bins(np.ones(self.is_read.shape))

    @cached_property
    def times_s(self) -> NDArray[np.int64]:
        """The middle of each bin."""
        return (self.edges_s[:-1] + self.edges_s[1:]) // 2

    def sum_bins(self, values: np.ndarray, first_s: int = 0) -> Floats:
        """Return the sums [bins, columns] of `values` from `first_s` on, where a reading exists."""
        values = values[: len(self.is_read) - first_s]
        totals = np.zeros((len(values) + 1, values.shape[1]))
        np.cumsum(values * self.is_read[first_s : first_s + len(values)], axis=0, out=totals[1:])
        rows = (self.edges_s - first_s).clip(0, len(values))
        return np.asarray(np.diff(totals[rows], axis=0))


class Nuisances:
    """The unknowns of one scenario until `end_s`."""

    def __init__(
        self, scenario: Scenario, build_ground_truth: GroundTruthFactory, end_s: int
    ) -> None:
        def compute_background(shower: Shower | None) -> NDArray[np.float32]:
            """The other showers stay as events, so the physics draws the same parameters."""
            events = tuple(
                replace(e, peak_rise=0) if isinstance(e, Shower) and e is not shower else e
                for e in scenario.events
                if not isinstance(e, Emitter)
            )
            ground_truth = build_ground_truth(dataclasses.replace(scenario, events=events))
            return ground_truth.compute_mean_counts(0, end_s).astype(np.float32)

        self._dry_cps = compute_background(None)
        self._rises_cps = [
            compute_background(shower) - self._dry_cps for shower in scenario.list_events(Shower)
        ]
        self._ground_truth = build_ground_truth(scenario)
        self._scenario, self._build_ground_truth = scenario, build_ground_truth
        self._gains: dict[Emitter, Floats] = {}

    def build_design(self, window: Window, threat: Emitter) -> tuple[Floats, Floats]:
        """Return the columns [bins, detectors, unknowns], and the variances that have no column."""
        dry = window.sum_bins(self._dry_cps[:, window.columns])
        ages = (abs(window.times_s - threat.rest_s) / DRIFT_S).clip(max=1)[:, None]
        blocks = [_split_detectors(LEVEL_SD * dry), _split_detectors(DRIFT_SD * ages * dry)]
        blocks += self._list_rain_blocks(window, threat)
        for stack in self._scenario.list_events(Obstruction):
            presence = stack.compute_presence(window.times_s.astype(float))
            shadow = dry * presence[:, None] * stack.compute_shadow(window.points_m[:, :2])
            blocks += [DEPTH_SD * shadow[..., None], _split_detectors(SHADOW_SD * shadow)]
        variances = np.zeros_like(dry)
        for emitter in self._scenario.list_events(Emitter):
            end_s = min(emitter.rest_s if emitter is threat else emitter.end_s, window.edges_s[-1])
            if emitter.first_s < end_s and end_s > threat.rest_s - RECENT_S:
                gains = self._measure_gains(emitter)[window.columns]
                scatter_sd = self._ground_truth.get_scatter_sd(emitter)
                times_s = np.arange(emitter.first_s, end_s)
                blocks += _list_source_blocks(
                    window, emitter, times_s, gains, scatter_sd, variances
                )
        weights = 1 / np.maximum(dry, 1)
        kept = [
            block[..., np.einsum("bd,bdu,bdu->u", weights, block, block) > MIN_INFORMATION]
            for block in blocks
        ]
        return np.concatenate(kept, axis=2), variances

    def _measure_gains(self, emitter: Emitter) -> Floats:
        """Return each detector's true excess over the nominal one, which a beam changes."""
        points_m = get_detector_points(self._scenario)
        if emitter.beam_gain == 1:
            return np.ones(len(points_m))
        if emitter not in self._gains:
            events = [
                replace(e, end_s=e.first_s) if e is emitter else e for e in self._scenario.events
            ]
            without = self._build_ground_truth(
                dataclasses.replace(self._scenario, events=tuple(events))
            )
            time_s = 10 * math.ceil(emitter.rest_s / 10)
            excess_cps = self._ground_truth.compute_mean_counts(time_s, time_s + 1)
            excess_cps -= without.compute_mean_counts(time_s, time_s + 1)
            responses = compute_responses(np.array([emitter.position_m]), points_m)
            self._gains[emitter] = (excess_cps / (emitter.strength_cps * responses))[0]
        return self._gains[emitter]

    def _list_rain_blocks(self, window: Window, threat: Emitter) -> Iterator[Floats]:
        """Earlier showers teach each detector's response, up to its variation between showers."""
        rises = [window.sum_bins(rise_cps[:, window.columns]) for rise_cps in self._rises_cps]
        if not rises:
            return
        east, north = ((window.points_m[:, :2] - threat.position_m) / RAIN_FIELD_M).T
        plane = np.column_stack([np.ones_like(east), east, north])
        surface = np.column_stack([plane, east**2 / 2, east * north, north**2 / 2])
        for rise in rises:
            yield _split_detectors(self._ground_truth.response_variation * rise)
            yield RAIN_FIELD_SD * rise[..., None] * surface
        total = np.sum(rises, axis=0)
        yield _split_detectors(RAIN_RESPONSE_SD * total)
        hats = _compute_hats(np.arange(len(total)) / RAIN_KNOT_BINS)
        for term in plane.T:
            yield (RAIN_FIELD_SD * total * term)[..., None] * hats[:, None]


def _list_source_blocks(
    window: Window,
    emitter: Emitter,
    times_s: NDArray[np.int64],
    gains: Floats,
    scatter_sd: float,
    variances: Floats,
) -> Iterator[Floats]:
    """Yield its strength, scatter, attenuation, shielding and path. Add to `variances`."""
    path_m = emitter.compute_positions(times_s)
    steps_m = np.linalg.norm(np.diff(path_m, axis=0, prepend=path_m[:1]), axis=1)
    positions_m = path_m if steps_m.any() else path_m[:1]
    strengths_cps = emitter.compute_strengths(times_s)[:, None] * gains

    def sum_excess(responses: Floats) -> Floats:
        return window.sum_bins(strengths_cps * responses, int(times_s[0]))

    responses = compute_responses(positions_m, window.points_m)
    excess = sum_excess(responses)
    offsets = (window.points_m[:, :2] - positions_m[:, None]) @ [1, 1j]
    yield excess[..., None]
    yield _split_detectors(scatter_sd * excess)
    yield sum_excess(ATTENUATION_SD_PER_M * abs(offsets) * responses)[..., None]
    bearings = np.angle(offsets)
    if isinstance(emitter, Traveler) and steps_m.any():
        bearings -= emitter.compute_headings(times_s)[:, None]
        moving_excess = sum_excess(responses * (steps_m > 0)[:, None])
        correlations = SCATTER_S / np.maximum(window.exposures_s, 1)
        variances += (min(scatter_sd, emitter.scatter_sd) * moving_excess) ** 2 * correlations / 2
    for order in range(1, HARMONIC_COUNT + 1):
        for wave in (np.cos, np.sin):
            yield sum_excess(SHIELDING_SD / order * wave(order * bearings) * responses)[..., None]
    hats = _compute_hats(np.interp(window.times_s, times_s, steps_m.cumsum()) / PATH_KNOT_M)
    for shift_m in np.eye(2):
        gradient = compute_responses(positions_m + shift_m, window.points_m) - responses
        yield sum_excess(POSITION_SD_M * gradient)[..., None] * hats[:, None]


def _split_detectors(values: Floats) -> Floats:
    """Return a column for each detector of `values` [bins, detectors]."""
    return values[..., None] * np.eye(values.shape[1])


def _compute_hats(coordinates: Floats) -> Floats:
    """Return the weights [coordinates, knots] of linear interpolation between integer knots."""
    return np.maximum(1 - abs(coordinates[:, None] - np.arange(coordinates.max() + 1)), 0)
