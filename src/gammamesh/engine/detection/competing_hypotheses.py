"""Accepts the changes that are not sources: faulty detectors, obstructions and disturbances."""

import numpy as np

from gammamesh.engine.arrays import Floats, Span
from gammamesh.engine.background import smoother
from gammamesh.engine.background.changes import Change, ChangeKind
from gammamesh.engine.background.history import Fit, History
from gammamesh.engine.background.long_term_baseline import LongTermBaseline
from gammamesh.engine.background.readings import RETENTION_S
from gammamesh.engine.detection.alarm_test import AlarmTest
from gammamesh.engine.detection.classifier import (
    PEAK_REACH,
    Candidate,
    Hypothesis,
)
from gammamesh.engine.detection.dry_comparison import is_drying
from gammamesh.engine.detection.lagged_peaks import MAX_GAP_S, find_peaks, may_be_passage
from gammamesh.engine.detection.quarantine import CHECKED_S, Quarantines
from gammamesh.engine.detection.vehicles import compute_shadow_sd
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.state.structures import EngineState
from gammamesh.engine.tracking.tracker import SIMULTANEOUS_S
from gammamesh.model.status import DetectorFault

ENDING_SIGMAS = 3.5
MIN_QUIET_S = 10
"""[physics] A burst has ended after this long. By then a passing source is at the next detector."""

MIN_WIDE_AGE_S = 30
"""[physics] No ship leaves faster. A younger wide rise may be a distant source's fringe."""

OWN_STEP_SIGMAS, DEPARTURE_SDS = 2.0, 2.0
"""A step beyond this z gets a variance of its own. A departure frees this multiple of it."""

RECURRENCE_S = 3600
"""[physics] A detector that stands out three times within this long is bursting."""

SETTLED_SHARE, FULL_ALLOWANCE_RISE = 0.7, 0.1
"""[tuned] The part of earlier rain that the fit has learned, and the rise that doubles the odds."""

GRADUAL_NATS, MAX_RETURNED_SHARE = 1.0, 0.5
"""[tuned] The odds of a drift's time course, and the most of a shadow that such a rise has undone
after `slow_deadline_s`. A ship's departure takes 20 minutes, and has undone more by then."""

CORE_SHARE = 0.25
"""[tuned] An obstruction may be deeper than measured wherever it has this share of its depth."""


class RivalChanges:
    def __init__(
        self,
        geometry: Geometry,
        state: EngineState,
        history: History,
        quarantines: Quarantines,
        alarm_test: AlarmTest,
        long_term: LongTermBaseline,
    ) -> None:
        self._geometry = geometry
        self._state = state
        self._history = history
        self._quarantines = quarantines
        self._alarm_test = alarm_test
        self._long_term = long_term
        self._suspicions_s: dict[int, list[int]] = {}

    def accept_rise(self, candidate: Candidate, fit: Fit) -> bool:
        """Accept the best explanation of `candidate` other than a source, if it is certain.

        Late pages are tested first, because a source that has left is a step only as of its time.
        """
        if self._alarm_test.is_superseded(candidate) or self._history.store.late_pages:
            return False
        rival, margin = candidate.find_rival(), candidate.get_margin(Hypothesis.SOURCE)
        is_refuted = self._alarm_test.is_refuted(candidate, fit)
        departure_thresholds = self._alarm_test.get_departure_thresholds(candidate)
        is_overdue = (
            candidate.count_seconds(fit) > PARAMETERS.slow_deadline_s
            and margin < max(departure_thresholds.get(rival, 0), 0)
            and not is_drying(fit, candidate.bin_index)
        )
        is_fault = rival is Hypothesis.FAULT and candidate.slot in candidate.fault_slots
        is_fault = is_fault and (is_overdue or not self._may_be_remnant(candidate))
        if is_fault and self._may_be_passage(candidate, fit):
            return False
        # A passing source also ends at one detector, but it has a source's pattern until then.
        burst_margin = candidate.nats[Hypothesis.SOURCE] - candidate.get_burst_pattern_nats()
        is_bursting = (
            is_fault
            and burst_margin < PARAMETERS.exclusion_nats
            and (self._has_ended(candidate, fit) or self._has_recurred(candidate))
        )
        if is_bursting or (is_fault and (is_refuted or is_overdue)):
            fault = DetectorFault.BURSTING if is_bursting else DetectorFault.HIGH
            for slot in candidate.fault_slots:
                self._quarantines.add(
                    slot,
                    fault,
                    candidate.onset[0],
                    0.0 if is_bursting else candidate.contrast.steps[slot],
                )
            if not is_bursting:  # it may see a source in a container, so the verifier tests for one
                self._history.reopen(candidate.onset)
            return True
        if rival in (Hypothesis.FAULT, Hypothesis.RAIN_EDGE) or not (is_refuted or is_overdue):
            return False
        if rival is Hypothesis.WIDE_OBSTRUCTION and candidate.count_seconds(fit) < MIN_WIDE_AGE_S:
            return False
        if rival is Hypothesis.SCATTER and candidate.nats[
            rival
        ] < PARAMETERS.change_nats + 2 * self.get_rain_allowance(candidate, fit):
            return False
        if not is_refuted and self._may_grow_in_shadow(candidate, fit):
            excess = candidate.point, candidate.strength_cps, candidate.onset[0]
            if item := self._long_term.add_excess(*excess):
                item.is_shaded = True
        key = max(candidate.endings, key=candidate.endings.__getitem__, default=None)
        if (
            key is not None
            and candidate.endings[key] > candidate.nats[rival] - PARAMETERS.exclusion_nats
        ):
            change = self._state.changes[key]
            self.end_change(change, candidate.onset)
            if not is_refuted:  # a source may stand where the obstruction still does
                self.add_change(
                    ChangeKind.DISTURBANCE,
                    candidate,
                    0 * change.excess,
                    change.variance,
                    candidate.onset,
                )
            return True
        steps, variances = self._get_steps(candidate, fit)
        distances = self._geometry.compute_distances_m(candidate.point) / self._geometry.spacing_m
        reach = np.exp(-0.5 * (distances / (2 * PEAK_REACH)) ** 2) * (variances < 1e20)
        spread = max(
            reach @ (steps**2 - np.minimum(variances, 1e20) * (reach > 0)) / reach.sum(), 0.0
        )
        squares = reach * (spread + np.maximum(steps**2 - OWN_STEP_SIGMAS**2 * variances, 0))
        if not _absorbs_peak(squares, candidate.template, variances):
            # A wide, weak rise stands out at no detector, and would be accepted again for ever.
            squares = np.maximum(squares, (OWN_STEP_SIGMAS * candidate.template) ** 2)
        if not _absorbs_peak(squares, candidate.template, variances):
            return False
        if rival in departure_thresholds:
            self._alarm_test.yards.record_departure(candidate.point)
            if not is_refuted:  # the rise may be a source, which an earlier test has excluded
                self._history.reopen(candidate.onset)
            # A rise hides no source, but it may be one, so its mean stays in.
            self._state.add_change(
                Change(
                    kind=ChangeKind.DISTURBANCE,
                    point=candidate.point,
                    excess=0 * steps,
                    variance=DEPARTURE_SDS**2 * squares,
                    start=candidate.onset,
                )
            )
            return True
        self.add_change(
            ChangeKind.DISTURBANCE,
            candidate,
            steps * squares / (squares + variances),
            squares,
            candidate.onset,
        )
        return True

    def _may_be_passage(self, candidate: Candidate, fit: Fit) -> bool:
        """Return whether the detectors that stand out have peaked in turn with their neighbors.

        A fast vehicle's peak can pass for a corrupt reading, so a slot's spikes count while they
        are too rare to be within MAX_GAP_S of most bursts.
        """
        length_s = CHECKED_S + min(fit.end_s - candidate.onset[0], RETENTION_S)
        counts = self._long_term.read_counts(fit.end_s, length_s)
        raw = self._history.store.read(fit.end_s - length_s, fit.end_s, fit.end_s)[1:-1]
        is_spike = (counts < 0) & (raw > 2 * fit.states[-1, smoother.REFERENCE])
        is_rare = 4 * MAX_GAP_S * (is_spike.sum(axis=0) - 1) < length_s
        counts = np.where(is_spike & is_rare, raw, counts)
        peaks = find_peaks(self._geometry, counts, fit.dispersion)
        return may_be_passage(peaks, candidate.fault_slots, CHECKED_S, len(counts))

    def _may_be_remnant(self, candidate: Candidate) -> bool:
        """Return whether `candidate` began as a source that added more to its detector ended.

        A counter does not fail in those very seconds, and a source may only have weakened.
        """
        (first_s, last_s), slot = candidate.onset, candidate.slot
        return any(
            change.kind is ChangeKind.SOURCE
            and change.end is not None
            and change.end != change.start
            and change.excess[slot] > candidate.template[slot]
            and first_s - SIMULTANEOUS_S <= change.end[1]
            and change.end[0] <= last_s + SIMULTANEOUS_S
            for change in self._state.changes.values()
        )

    def _may_grow_in_shadow(self, candidate: Candidate, fit: Fit) -> bool:
        """Return whether `candidate` rises in a shadow too slowly for the obstruction's departure.

        A stack that is taken down over hours has the same counts, so only a survey can decide.
        A shadow that came gradually, as a tide's does, is expected to leave gradually.
        """
        weights, steps = candidate.contrast.weights, candidate.measure_steps(fit)
        return candidate.courses.drift_nats > GRADUAL_NATS and any(
            change.kind is ChangeKind.OBSTRUCTION
            and change.start[1] - change.start[0] <= PARAMETERS.covered_deadline_s
            and -change.excess @ (weights * steps) < MAX_RETURNED_SHARE * weights @ change.excess**2
            for change in (self._state.changes[key] for key in candidate.endings)
            if change.excess[candidate.slot] < CORE_SHARE * change.excess.min()
        )

    def _has_recurred(self, candidate: Candidate) -> bool:
        """Return whether this detector has stood out after several separate onsets of late."""
        time_s = self._state.time_s
        times_s = [
            s for s in self._suspicions_s.get(candidate.slot, []) if s > time_s - RECURRENCE_S
        ]
        if times_s and candidate.onset[0] <= times_s[-1]:
            times_s.pop()
        self._suspicions_s[candidate.slot] = [*times_s, time_s]
        return len(times_s) >= 2

    @staticmethod
    def get_rain_allowance(candidate: Candidate, fit: Fit) -> float:
        """Return the further nats that a harmless change needs in rain, most of all in a rise."""
        peaks = fit.weathers[candidate.bin_index :, smoother.PEAK]
        rise = float(peaks.max() - SETTLED_SHARE * peaks[0])
        return PARAMETERS.change_nats * min(rise / FULL_ALLOWANCE_RISE, 1.0)

    @staticmethod
    def _has_ended(candidate: Candidate, fit: Fit) -> bool:
        """Return whether the detector that stands out has dropped again, with others watching."""
        slot = candidate.fault_slots[0]
        exposures_s = fit.sums[1, candidate.bin_index :].sum(axis=0)
        is_watched = 2 * np.median(exposures_s) > exposures_s[slot]
        totals, seconds = fit.sums[:, candidate.bin_index :, slot]
        fields = fit.states[candidate.bin_index + 1 :, smoother.FIELD, slot]
        rain_cps = 2 * fit.states[0, smoother.REFERENCE, slot] * np.ptp(fields)
        totals, seconds = totals.cumsum(), seconds.cumsum()
        earlier_cps = totals[:-1] / (seconds[:-1] + 1e-9)
        later_s = seconds[-1] - seconds[:-1]
        drops_cps = earlier_cps - (totals[-1] - totals[:-1]) / (later_s + 1e-9)
        variances = earlier_cps * (1 / (seconds[:-1] + 1e-9) + 1 / (later_s + 1e-9))
        drops_cps -= rain_cps + compute_shadow_sd(earlier_cps, np.maximum(later_s, 1))
        is_drop = drops_cps > ENDING_SIGMAS * np.sqrt(variances)
        return bool(is_watched and (is_drop & (later_s >= MIN_QUIET_S)).any())

    @staticmethod
    def _get_steps(candidate: Candidate, fit: Fit) -> tuple[Floats, Floats]:
        informations = fit.outputs[candidate.bin_index, smoother.INFORMATION]
        variances = 1 / (informations * (candidate.contrast.weights > 0) + 1e-30)
        return candidate.measure_steps(fit), variances

    def add_obstruction(self, candidate: Candidate, fit: Fit) -> None:
        steps, variances = self._get_steps(candidate, fit)
        levels_cps, shadow = fit.states[-1, smoother.REFERENCE], -candidate.template
        rates_cps = levels_cps + np.maximum(fit.states[candidate.bin_index, smoother.EXCESS], 0)
        if steps[candidate.slot] < -rates_cps[candidate.slot] / 2:
            self._quarantines.add(candidate.slot, DetectorFault.LOW, candidate.onset[0])
            return
        footprint = np.minimum(shadow / (CORE_SHARE * shadow.max() + 1e-30), 1)
        footprint[candidate.slot] = 1
        squares = footprint**2 * (
            (PARAMETERS.obstruction_sd * levels_cps) ** 2 + (steps + shadow) ** 2
        )
        excess = -shadow + (steps + shadow) * squares / (squares + variances)
        self.add_change(ChangeKind.OBSTRUCTION, candidate, excess, squares, candidate.onset)

    def add_change(
        self, kind: ChangeKind, candidate: Candidate, excess: Floats, variance: Floats, start: Span
    ) -> None:
        self._state.add_change(
            Change(kind=kind, point=candidate.point, excess=excess, variance=variance, start=start)
        )
        self._history.reopen(start)

    def end_change(self, change: Change, span: Span) -> None:
        first_s = max(span[0], change.start[0] + 1)
        change.end = first_s, max(span[1], first_s + 1)
        self._history.reopen(change.end)


def _absorbs_peak(squares: Floats, template: Floats, variances: Floats) -> bool:
    """Return whether a change of the variance `squares` halves the information on `template`."""
    return bool(2 * template**2 @ (1 / (variances + squares)) < template**2 @ (1 / variances))
