"""Keeps each detector's dry rate for weeks, and measures the newest counts against it.

The smoother's levels follow any slow rise within minutes, so only steps stand out from them. This
baseline follows nothing that may be a source, and it includes the detectors that are quarantined
for a rise. Its error is the detectors' drift, which the scatter of the whole region measures.
"""

import math
from collections import deque
from typing import NamedTuple

import numpy as np

from gammamesh.engine.arrays import Counts, Flags, Floats, Indexes, Point
from gammamesh.engine.background import baselines, smoother
from gammamesh.engine.background.changes import Change, ChangeKind
from gammamesh.engine.background.field import FieldModel
from gammamesh.engine.background.history import Fit, History
from gammamesh.engine.background.readings import sum_rows
from gammamesh.engine.detection.contrast import Contrast
from gammamesh.engine.detection.fit import Measurement
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.state.site_memory import LongTermExcess
from gammamesh.engine.state.structures import EngineState, LongTermRates
from gammamesh.engine.tracking.source_meter import MIN_NOISE_CPS, UNKNOWN_VARIANCE
from gammamesh.engine.verdict.unverified import ITEM_REACH, MAX_ITEM_COUNT, find_accepted
from gammamesh.model.decision import Acceptance
from gammamesh.model.status import DetectorFault

WINDOW_S, MIN_READING_COUNT = 256, 32
"""The newest seconds that are compared, and the readings that a detector needs in them."""

RECENT_COUNT = 3
"""[tuned] The successive comparisons that refute a source. One in ten does so by chance."""

RISING_FAULTS = DetectorFault.HIGH, DetectorFault.BURSTING
"""A detector beside a growing source passes for these, by one step or by several."""

LOW_FAULTS = (DetectorFault.LOW,)
"""A detector beside a source in the calibration passes for this once that has left."""

MEMORY_S, COVER_MEMORY_S = 30 * 86_400, 86_400
"""[physics] The baseline follows the detectors' aging, and faster a cover of the whole region."""

MAX_COMMON_DRIFT = 0.08
"""[physics] A larger common change is snow or an earlier rain, which each detector sees its way."""

MIN_QUIET_COUNT, MIN_SCATTER_COUNT = 3, 20
"""The detectors away from known changes that measure the common change, and the drift."""

NEIGHBOR_COUNT = 4
FRINGE_REACH = 3.0
"""In spacings: the detectors that a faint excess reaches."""

OUTLIER_SIGMAS = 3.0
"""A detector this far from its baseline has changed by more than drift."""

MIN_RAIN_VARIANCE_SHARE = 0.15
"""[tuned] Of the modeled variance of the rain: the least that the measured scatter leaves."""

CEILING_SIGMAS = 2.0
"""An accepted excess is at most this far above each of its measurements in rain."""

EXCESS_SCATTER_SD = 0.15
"""[physics] Of a detector's excess about its model, from shielding and undeclared efficiency."""


class Residual(NamedTuple):
    """Per slot: the mean counts since `first_s`, less `backgrounds_cps` and the known sources.

    `variances` are those of the counts and the backgrounds, and `change_variances` those of the
    known changes. `is_quiet` marks the slots at which the former are the larger.
    """

    first_s: int
    steps: Floats
    variances: Floats
    change_variances: Floats
    backgrounds_cps: Floats
    reading_counts: Floats
    is_quiet: Flags
    is_dry: bool

    def build_contrast(self, field: FieldModel, excess_cps: Floats) -> Contrast:
        """Return the steps for the test of a template that scatters as `excess_cps` does."""
        variances = self.build_measurement().variance
        variances += (EXCESS_SCATTER_SD * excess_cps.clip(0)) ** 2
        return Contrast.from_steps(field, self.steps, 1 / variances, self.backgrounds_cps)

    def recenter(self, excess_cps: Floats) -> "Residual":
        """Measure the common change again, given that `excess_cps` of the steps is a source."""
        is_quiet = self.is_quiet & (excess_cps < self.backgrounds_cps * MAX_COMMON_DRIFT)
        shifts_cps = self.backgrounds_cps * _measure_common_change(
            self.steps - excess_cps, self.backgrounds_cps, is_quiet
        )
        return self.shift_backgrounds(shifts_cps)

    def shift_backgrounds(self, offsets_cps: Floats) -> "Residual":
        """Return the residual in which `offsets_cps` [slots] of the steps are background."""
        return self._replace(
            steps=self.steps - offsets_cps, backgrounds_cps=self.backgrounds_cps + offsets_cps
        )

    def build_measurement(self) -> Measurement:
        variances = self.variances + self.change_variances
        is_obstructed = self.steps < -OUTLIER_SIGMAS * np.sqrt(variances)
        variances += is_obstructed * baselines.OBSTRUCTED_VARIANCE_RATIO * self.steps**2
        return Measurement(self.steps, variances, self.reading_counts, self.backgrounds_cps)


def bound_variances(change: Change) -> Floats:
    """Return the variance [slots] that `change` adds to a residual that lacks its mean."""
    return baselines.UNCERTAIN_CHANGE_SDS**2 * change.excess**2 + change.variance


def _measure_common_change(steps: Floats, rates_cps: Floats, is_quiet: Flags) -> float:
    if np.count_nonzero(is_quiet) < MIN_QUIET_COUNT:
        return 0.0
    return float(np.median(steps[is_quiet] / rates_cps[is_quiet]))


class LongTermBaseline:
    """`recent` holds the residuals of the last RECENT_COUNT comparisons, the newest last."""

    def __init__(self, geometry: Geometry, state: EngineState, history: History) -> None:
        self._geometry, self._state, self._history = geometry, state, history
        self.recent: deque[Residual] = deque(maxlen=RECENT_COUNT)
        self._dry_state: Floats | None = None

    def update(self, fit: Fit) -> Residual | None:
        """Return the residual of the newest WINDOW_S, if they have readings, and learn from it."""
        state, first_s = self._state, fit.end_s - WINDOW_S
        if self._history.store.late_pages:  # they may hold a source that has left
            return None
        rates = self._ensure_rates(first_s)
        means_cps, reading_counts = self._average_counts(fit, self.read_counts(fit.end_s))
        is_read = reading_counts > 0
        if not (is_read & (rates.rates_cps > 0)).any():
            return None
        residual, common = self._compare_rates(rates, fit, means_cps, reading_counts)
        if residual.is_dry:
            is_new = is_read & (rates.rates_cps == 0) & (2 * reading_counts > WINDOW_S)
            is_new &= residual.change_variances < means_cps / WINDOW_S
            rates.rates_cps[is_new] = means_cps[is_new] / (1 + common)
        self._record_acceptances(rates, residual)
        steps = residual.steps - sum(rates.accepted_cps.values())
        for key, item in state.acceptances.items():
            if key in rates.ceilings_cps:
                steps -= np.minimum(steps, rates.ceilings_cps[key]) * self._find_near_slots(item)
        residual = residual._replace(steps=steps)
        if residual.is_dry:
            self._follow_rates(rates, residual, common)
        self.recent.append(residual)
        return residual

    def measure_drops(self, fit: Fit, first_s: int) -> Residual | None:
        """Return a residual whose steps are the drops below the rates, since `first_s`.

        They include obstructions, `low` detectors, and the common change. A new slot's rate may
        have been learned after a drop, so its first level is used.
        """
        if self._history.store.late_pages:
            return None
        rates = self._ensure_rates(first_s)
        counts = self.read_counts(fit.end_s, fit.end_s - first_s, LOW_FAULTS)
        means_cps, reading_counts = self._average_counts(fit, counts)
        is_new = fit.is_provisional | (rates.rates_cps == 0)
        levels_cps = np.where(is_new, fit.states[0, smoother.REFERENCE], rates.rates_cps) + 1e-9
        is_read = reading_counts > 0
        known_cps, change_variances = self._sum_changes(first_s, (ChangeKind.SOURCE,))
        steps = (levels_cps + known_cps - means_cps) * is_read
        variances = fit.dispersion * (means_cps + MIN_NOISE_CPS) / np.maximum(reading_counts, 1)
        is_quiet = is_read & (change_variances < (MAX_COMMON_DRIFT * levels_cps) ** 2)
        drift = self._measure_drift(fit, steps / levels_cps, variances / levels_cps**2, is_quiet)
        variances += max(drift, PARAMETERS.open_level_sd**2) * means_cps**2
        return Residual(
            first_s,
            steps,
            np.where(is_read, variances, UNKNOWN_VARIANCE),
            change_variances,
            levels_cps,
            reading_counts * is_read,
            is_quiet,
            fit.get_peak_wetness(fit.find_bin(first_s)) <= baselines.MAX_WETNESS,
        )

    def read_counts(
        self,
        end_s: int,
        length_s: int = WINDOW_S,
        faults: tuple[DetectorFault, ...] = RISING_FAULTS,
    ) -> Counts:
        """Return the `length_s` before `end_s`, with the detectors that have `faults`."""
        return self._history.cleaner.read_counts(end_s - length_s, end_s, end_s, faults)

    def list_open_excesses(self) -> list[LongTermExcess]:
        acceptances = self._state.acceptances.values()
        return [
            item
            for item in self._state.site_memory.long_term_excesses
            if not find_accepted(self._geometry, acceptances, np.array([item.point]), item.since_s)
        ]

    def add_excess(self, point: Point, strength_cps: float, since_s: int) -> LongTermExcess | None:
        """Return the open excess at `point`. Add one, if the region can list it."""
        geometry, items = self._geometry, self.list_open_excesses()
        for item in items:
            if math.dist(point, item.point) < ITEM_REACH * geometry.spacing_m:
                return item
        is_outside = geometry.get_distance_outside_m(point) >= geometry.spacing_m / 2
        if is_outside or len(items) >= MAX_ITEM_COUNT:
            return None
        item = LongTermExcess(point, float(strength_cps), since_s)
        self._state.site_memory.long_term_excesses.append(item)
        return item

    def find_rise_times(self, latest_s: int) -> Indexes:
        """Return since when each slot has exceeded its baseline, and at most `latest_s`."""
        rates = self._state.long_term_rates
        assert rates is not None
        return np.where(rates.rises_s > 0, rates.rises_s, latest_s).clip(max=latest_s)

    def _ensure_rates(self, time_s: int) -> LongTermRates:
        """Return the state's rates. Without any, they start from its REFERENCE at `time_s`."""
        state = self._state
        if not (state.long_term_rates and state.long_term_rates.rates_cps @ self._geometry.active):
            references_cps = state.prior[smoother.REFERENCE]
            rises_s = np.zeros(len(references_cps), np.int64)
            state.long_term_rates = LongTermRates(references_cps.copy(), rises_s, time_s)
        return state.long_term_rates

    def _average_counts(self, fit: Fit, counts: Counts) -> tuple[Floats, Floats]:
        """Return each slot's mean of `counts`, and its readings, or 0 if it cannot be compared."""
        totals, reading_counts = sum_rows(counts, np.array([0, len(counts)]))[:, 0]
        is_read = (reading_counts >= MIN_READING_COUNT) & self._geometry.active
        is_read &= fit.states[-1, smoother.REFERENCE] > 0
        return totals / np.maximum(reading_counts, 1), reading_counts * is_read

    def _compare_rates(
        self, rates: LongTermRates, fit: Fit, means_cps: Floats, reading_counts: Floats
    ) -> tuple[Residual, float]:
        """Return the residual of `means_cps`, and the relative change of all detectors."""
        first_s, levels_cps = fit.end_s - WINDOW_S, rates.rates_cps + 1e-9
        is_read, first = (reading_counts > 0) & (rates.rates_cps > 0), fit.find_bin(first_s)
        kinds = ChangeKind.SOURCE, ChangeKind.OBSTRUCTION
        known_cps, change_variances = self._sum_changes(first_s, kinds)
        is_dry = fit.get_peak_wetness(first) <= baselines.MAX_WETNESS
        if is_dry or self._dry_state is None:
            self._dry_state = fit.states[-1].copy()
        rain_cps, rain_variances = _predict_rain(fit, first, self._dry_state)
        variances = fit.dispersion * (means_cps + MIN_NOISE_CPS) / np.maximum(reading_counts, 1)
        variances += rain_variances
        drift_variances = (PARAMETERS.open_level_sd * levels_cps) ** 2
        is_quiet = is_read & (change_variances < variances + drift_variances)
        steps = means_cps - known_cps - rain_cps - levels_cps
        common = _measure_common_change(steps, levels_cps, is_quiet)
        steps = (steps - common * levels_cps) * is_read
        cover = max(abs(common) - MAX_COMMON_DRIFT, 0)
        variances += (PARAMETERS.response_sd * cover * levels_cps) ** 2
        if common < -MAX_COMMON_DRIFT:  # a sheltered detector has not fallen with the others
            variances += np.clip(steps, 0, -common * levels_cps) ** 2
        drift = self._measure_drift(fit, steps / levels_cps, variances / levels_cps**2, is_quiet)
        variances += np.maximum(drift * levels_cps**2, drift_variances)
        if not is_dry and is_quiet.any():  # the scatter also shows a smaller error of the rain
            surplus = max(PARAMETERS.open_level_sd**2 - drift, 0)
            share = surplus / (np.median((rain_variances / levels_cps**2)[is_quiet]) + 1e-30)
            variances -= min(share, 1 - MIN_RAIN_VARIANCE_SHARE) * rain_variances
        residual = Residual(
            first_s,
            steps,
            np.where(is_read, variances, UNKNOWN_VARIANCE),
            change_variances,
            np.maximum((1 + common) * levels_cps + rain_cps, 1e-9),
            reading_counts * is_read,
            is_quiet,
            is_dry,
        )
        return residual, common

    def _measure_drift(self, fit: Fit, ratios: Floats, variances: Floats, is_quiet: Flags) -> float:
        """Return the variance of the relative steps `ratios` [slots], beyond their `variances`.

        Neighbors are compared, because a source's fringe and the ground's changes are smooth.
        """
        slots = np.flatnonzero(is_quiet)
        if len(slots) < MIN_SCATTER_COUNT:
            common = MAX_COMMON_DRIFT**2 * (len(slots) < MIN_QUIET_COUNT)
            return fit.variances.item(0) * smoother.MAX_DRIFT_S + common
        neighbors = self._geometry.nearest_slots[slots, 1 : NEIGHBOR_COUNT + 1]
        squares = (ratios[slots, None] - ratios[neighbors])[is_quiet[neighbors]] ** 2 / 2
        scatter = np.median(squares) / baselines.MEDIAN_SQUARED_NORMAL if len(squares) else 0
        return float(scatter - np.median(variances[slots]))

    def _sum_changes(self, first_s: int, kinds: tuple[ChangeKind, ...]) -> Floats:
        """Return [2, slots]: the sources' excess since `first_s`, and the variance of all `kinds`.

        A disturbance may be a source, and an obstruction its decay, so neither has a mean here.
        """
        sums = np.zeros((2, self._geometry.slot_count))
        for change in self._state.changes.values():
            if change.kind not in kinds or (change.end and change.end[1] <= first_s):
                continue
            is_steady = change.end is None and change.start[1] <= first_s
            if change.kind is ChangeKind.SOURCE and is_steady:
                sums += change.excess, change.variance
            else:
                sums[1] += bound_variances(change)
        return sums

    def _record_acceptances(self, rates: LongTermRates, residual: Residual) -> None:
        """Keep the steps around each acceptance as they first were, until they fall again.

        Counts in rain only bound them, so that growth before the first dry ones is not accepted.
        """
        accepted_cps = rates.accepted_cps
        max_cps = residual.steps + OUTLIER_SIGMAS * np.sqrt(residual.variances)
        for key, item in self._state.acceptances.items():
            if item.is_revoked:
                accepted_cps.pop(key, None)
                rates.ceilings_cps.pop(key, None)
            elif residual.is_dry and key in accepted_cps:
                accepted_cps[key] = np.minimum(accepted_cps[key], max_cps.clip(0))
            elif residual.is_dry:
                steps = np.minimum(residual.steps, rates.ceilings_cps.pop(key, np.inf))
                steps -= sum(accepted_cps.values())
                accepted_cps[key] = steps * (self._find_near_slots(item) & residual.is_quiet)
            elif key not in accepted_cps:
                sds = np.sqrt(residual.variances + residual.change_variances)
                ceilings_cps = (residual.steps + CEILING_SIGMAS * sds).clip(0)
                rates.ceilings_cps[key] = np.minimum(
                    rates.ceilings_cps.get(key, np.inf), ceilings_cps
                )

    def _find_near_slots(self, acceptance: Acceptance) -> Flags:
        """Return the slots in the fringe of `acceptance` that no open excess is closer to."""
        geometry = self._geometry
        distances_m = geometry.compute_distances_m((acceptance.x_m, acceptance.y_m))
        is_near = distances_m < acceptance.radius_m + FRINGE_REACH * geometry.spacing_m
        for item in self.list_open_excesses():
            is_near &= distances_m < geometry.compute_distances_m(item.point)
        return is_near

    def _follow_rates(self, rates: LongTermRates, residual: Residual, common: float) -> None:
        """Move `rates` towards the dry counts, by no more than drift explains."""
        end_s, sds = residual.first_s + WINDOW_S, np.sqrt(residual.variances)
        is_read, sigmas = residual.reading_counts > 0, residual.steps / sds
        rates.rises_s[is_read & (sigmas < 1) & residual.is_quiet] = 0
        rates.rises_s[(sigmas > OUTLIER_SIGMAS - 1) & (rates.rises_s == 0)] = rates.time_s
        memory_s = COVER_MEMORY_S if abs(common) > MAX_COMMON_DRIFT else MEMORY_S
        share = min(max(end_s - rates.time_s, 0), PARAMETERS.history_s) / memory_s
        steps = np.clip(residual.steps, -OUTLIER_SIGMAS * sds, OUTLIER_SIGMAS * sds)
        for item in self.list_open_excesses():
            distances_m = self._geometry.compute_distances_m(item.point)
            steps[distances_m < FRINGE_REACH * self._geometry.spacing_m] = 0
        rates.rates_cps += share * (steps * residual.is_quiet + common * rates.rates_cps)
        rates.time_s = end_s
        # The smoother takes a source's growth for a higher open ground.
        is_lifted = sum(track.signal for track in self._state.tracks if not track.ended_s) > sds
        references_cps = self._state.prior[smoother.REFERENCE]
        np.minimum(references_cps, residual.backgrounds_cps, out=references_cps, where=is_lifted)


def _predict_rain(fit: Fit, first: int, dry_state: Floats) -> tuple[Floats, Floats]:
    """Return the rain's mean cps [slots] from bin `first` on, and its variance.

    The fitted field and responses hold a part of any source that has come in this rain. So only
    the field's median gives the mean, and the responses are those of the smoother's `dry_state`.
    """
    state = np.where(dry_state[smoother.REFERENCE] > 0, dry_state, fit.states[-1])
    levels_cps, responses = state[smoother.REFERENCE], state[smoother.RESPONSE]
    rises = fit.outputs[first, smoother.MEAN_FIELD] - fit.weathers[-1, smoother.DRY_FIELD]
    rise = max(float(np.median(rises)), 0.0)
    response_variances = state[smoother.P_RR] + (fit.repeat_sd * levels_cps) ** 2
    field_error = PARAMETERS.field_error_sd * fit.weathers[first:, smoother.SPREAD].mean()
    variances = np.maximum(rises, rise) ** 2 * response_variances + (field_error * levels_cps) ** 2
    return rise * responses, variances
