"""Decides what a trigger of the screen is: a source, a suspect, a fault, or nothing."""

import math
from dataclasses import dataclass

import numpy as np

from gammamesh.engine.arrays import Flags, Point
from gammamesh.engine.baseline import Baseline
from gammamesh.engine.coverage import MISS_NATS
from gammamesh.engine.exclusions import OPEN_END_S, Exclusion, Exclusions
from gammamesh.engine.fit import predict_excess
from gammamesh.engine.history import BLOCK_S, LEVEL, OFFSET
from gammamesh.engine.incidents import Incidents
from gammamesh.engine.present_test import Evidence, PresentTest
from gammamesh.engine.quarantine import HIGH, LOW, Quarantine
from gammamesh.engine.scanner import Drop, Scanner, ScanResult, Trigger
from gammamesh.engine.thresholds import RESCAN_PENALTY_NATS, Thresholds
from gammamesh.engine.track import Track
from gammamesh.engine.tracker import MASK_SIGMAS, Tracker
from gammamesh.model.config.detection import DetectionConfig

WATCH_MARGIN_NATS = 3.0
"""A position is retested from this far below the suspicion threshold."""

REFUTATION_NATS = 6.0
MAX_SUSPECT_S = 840
RETRIGGER_SIGMAS = 0.35
MAX_TRIGGERS_PER_SECOND = 4
DOMINANCE = 0.7
"""A new source must add this fraction of the known sources' excess at its highest detector."""

FAR_FIELD_RATIO = 5
"""Above this multiple of the target strength, an error in the attenuation can make a ghost."""

DISTURBANCE_SIGMAS, DISTURBANCE_FRACTION = 4.5, 0.12
DISTURBANCE_HOLD_S = 16
"""How long a region-wide step may wait for a neighbor's report before it becomes background."""

PAST_HOLD_S = 20
BACKFILL_NEIGHBOR_COUNT, BACKFILL_FRACTION, BACKFILL_WAIT_S = 8, 0.6, 120
"""A past source waits this long for that share of its nearest live detectors' readings."""


@dataclass(slots=True)
class _Watch:
    evidence: Evidence
    cells: Flags
    due_s: int
    is_suspect: bool = False


@dataclass(slots=True)
class _Suppression:
    """Raises the trigger of `cells`, whose excess was just tested, until `end_s`."""

    cells: Flags
    sigmas: float
    end_s: int


class Investigator:
    def __init__(
        self,
        scanner: Scanner,
        config: DetectionConfig,
        thresholds: Thresholds,
        exclusions: Exclusions,
        quarantine: Quarantine,
        tracker: Tracker,
        incidents: Incidents,
        baseline: Baseline,
    ) -> None:
        self._scanner = scanner
        self._geometry = scanner.geometry
        self._test = PresentTest(scanner, config)
        self._thresholds = thresholds
        self._exclusions = exclusions
        self._quarantine = quarantine
        self._tracker = tracker
        self._incidents = incidents
        self._baseline = baseline
        self._target_cps = config.target_strength_cps
        self._watches: dict[int, _Watch] = {}
        self._suppressions: list[_Suppression] = []
        self._disturbance: tuple[int, int] | None = None
        self._deferred_span_s = (OPEN_END_S, 0)
        self._deferred_due_s = OPEN_END_S
        self._rescanned_s = -OPEN_END_S

    def get_due_s(self) -> int:
        seconds = [watch.due_s for watch in self._watches.values()]
        seconds += [suppression.end_s for suppression in self._suppressions]
        return min([*seconds, self._deferred_due_s])

    def get_suspect(self) -> Point | None:
        suspects = [watch.evidence for watch in self._watches.values() if watch.is_suspect]
        return max(suspects, key=lambda evidence: evidence.statistic).point if suspects else None

    def is_disturbed(self, time_s: int) -> bool:
        return self._disturbance is not None and time_s - self._disturbance[1] <= 2 * BLOCK_S

    def investigate(self, result: ScanResult, hold_s: int) -> None:
        """Retest the watched positions, and test new triggers. New tracks stay `hold_s` or more."""
        time_s = result.time_s
        if self._deferred_due_s <= time_s:
            first_s, last_s = self._deferred_span_s
            self.rescan(max(first_s, self._scanner.history.floor_s), last_s, time_s)
            self._deferred_span_s, self._deferred_due_s = (OPEN_END_S, 0), OPEN_END_S
        self._suppressions = [item for item in self._suppressions if item.end_s > time_s]
        for slot, watch in list(self._watches.items()):
            if watch.due_s <= time_s:
                point = self._geometry.get_point(slot)
                self._examine(Trigger(point, watch.evidence.first_s, 0.0), time_s, hold_s, slot)
        for _ in range(MAX_TRIGGERS_PER_SECOND):
            self._write_triggers()
            self._exclusions.write()
            if result.trigger is None and result.drop is None:
                return
            result = self._scanner.scan(time_s, time_s, BLOCK_S * 4)
            if result.trigger is not None:
                self._examine(result.trigger, time_s, hold_s)
            elif result.drop is not None:
                self._examine_drop(result.drop, time_s)
        self._write_triggers()

    def rescan(self, first_s: int, last_s: int, time_s: int) -> None:
        """Search the past seconds `first_s` to `last_s`, whose readings have arrived late."""
        self._rescanned_s = time_s
        self._scanner.reset_triggers()  # Watches and suppressions concern the present.
        self._search_past(first_s, last_s, time_s)
        self._write_triggers()

    def _search_past(self, first_s: int, last_s: int, time_s: int) -> None:
        self._exclusions.write()
        threshold = self._thresholds.alarm + RESCAN_PENALTY_NATS
        while first_s <= last_s:
            past_s, trigger, _ = self._scanner.scan(first_s, last_s, 4)
            first_s = past_s + BLOCK_S
            evidence = None if trigger is None else self._test.evaluate(trigger, past_s, threshold)
            if (
                evidence is not None
                and evidence.statistic >= threshold
                and evidence.corroboration >= self._thresholds.corroboration + RESCAN_PENALTY_NATS
                and not self._is_explained(evidence, past_s)
            ):
                if time_s < self._deferred_due_s and self._awaits_backfill(
                    evidence, past_s, time_s
                ):
                    oldest_s, newest_s = self._deferred_span_s
                    self._deferred_span_s = min(oldest_s, past_s), max(newest_s, last_s)
                    self._deferred_due_s = min(self._deferred_due_s, time_s + BACKFILL_WAIT_S)
                    return
                self._open_past_track(evidence, past_s, time_s)
                self._exclusions.write()

    def catch_up_track(self, track: Track, time_s: int) -> None:
        """Follow `track` from its last update through `time_s`.

        Its detectors are masked meanwhile. Its end is uncertain while readings are missing, and an
        offset that outlasts the source lowers their levels, which then imitate that source.
        """
        history = self._scanner.history
        past_s = max(track.updated_s, history.floor_s)
        noise_cps = np.sqrt(np.maximum(history.get_block(history.learned_block)[LEVEL], 1.0))
        flags = track.excess_cps > MASK_SIGMAS * noise_cps
        mask = self._exclusions.add(Exclusion(track.first_s - BLOCK_S, mask=flags, last_s=time_s))
        while track in self._tracker.tracks and past_s < time_s:
            past_s = min(max(track.due_s, past_s + (4 if track.fading_s is None else 64)), time_s)
            self._tracker.update(track, past_s)
        if track.fading_s is not None:
            self._exclusions.end(mask, track.fading_s + 2 * BLOCK_S)

    def _is_past(self, evidence: Evidence, time_s: int) -> bool:
        """Return whether a long window's excess has ended during a backfill: `rescan` takes it."""
        age_s = time_s - evidence.first_s
        if time_s - self._rescanned_s > BACKFILL_WAIT_S or age_s < 12 * BLOCK_S:
            return False
        geometry = self._geometry
        points = np.array([evidence.point])
        responses = geometry.compute_responses(points, None, geometry.attenuation_per_m)[0]
        strengths_cps = []
        for first_s in (evidence.first_s, time_s - age_s // 3):
            window = self._scanner.measure_window(first_s, time_s, is_net=True)
            weights = responses / window.variance
            strengths_cps.append(weights @ window.excess / (weights @ responses))
        return bool(strengths_cps[1] < strengths_cps[0] / 2)

    def _awaits_backfill(self, evidence: Evidence, past_s: int, time_s: int) -> bool:
        """Return whether nearby detectors that report now have not yet sent that interval."""
        history = self._scanner.history
        is_live = (history.get_counts(time_s - BLOCK_S, time_s) >= 0).any(axis=0)
        slots = np.argsort(self._geometry.compute_distances_m(evidence.point))
        slots = slots[:BACKFILL_NEIGHBOR_COUNT]
        slots = slots[(is_live & self._geometry.own)[slots]]
        fractions = (history.get_counts(evidence.first_s, past_s)[:, slots] >= 0).mean(axis=0)
        return bool((fractions < BACKFILL_FRACTION).any())

    def _open_past_track(self, evidence: Evidence, past_s: int, time_s: int) -> None:
        track = self._tracker.locate(evidence.point, evidence.first_s, past_s)
        if track is None or not self._incidents.is_in_range(track):
            return
        track.hold_s = time_s + PAST_HOLD_S
        self._incidents.open(track, past_s)
        if track in self._tracker.tracks:
            self.catch_up_track(track, time_s)

    def _examine(self, trigger: Trigger, time_s: int, hold_s: int, slot: int | None = None) -> None:
        thresholds = self._thresholds
        self._exclusions.write()
        watch_level = thresholds.suspicion - WATCH_MARGIN_NATS
        evidence = self._test.evaluate(trigger, time_s, watch_level)
        previous = self._watches.pop(slot, None) if slot is not None else None
        if (
            evidence is None
            or evidence.statistic < watch_level
            or self._is_explained(evidence, time_s)
        ):
            if previous is not None and previous.evidence.corroboration > 0:
                self._baseline.add_doubt(previous.evidence.point)
            self._dismiss(trigger, time_s)
            return
        previous = self._watches.pop(evidence.slot, previous)
        threshold = thresholds.get_alarm(self._scanner.get_activity(time_s, time_s))
        is_significant = evidence.statistic >= threshold and not self._is_past(evidence, time_s)
        if is_significant and self._is_corroborated(evidence, time_s):
            if not self._open_track(evidence, time_s, hold_s):
                self._dismiss(trigger, time_s)
        elif is_significant and self._is_fault(evidence, time_s):
            if not self._check_disturbance(evidence.first_s, time_s):
                margin_s = (time_s - evidence.first_s) // 4 + 2
                self._quarantine.add(evidence.slot, HIGH, evidence.first_s - margin_s, time_s)
        else:
            cells = self._find_cells(trigger.point, evidence.slot, evidence.slot_sigmas)
            age_s = time_s - evidence.first_s
            shortfall = max(-evidence.corroboration, (threshold - evidence.statistic) / 3)
            self._watches[evidence.slot] = _Watch(
                evidence,
                cells if previous is None else cells | previous.cells,
                due_s=time_s + max(1, age_s // 60, min(int(shortfall), age_s // 8, 8)),
                is_suspect=evidence.statistic >= thresholds.suspicion
                or (previous is not None and previous.is_suspect),
            )

    def _is_corroborated(self, evidence: Evidence, time_s: int) -> bool:
        activity = self._scanner.get_activity(evidence.first_s, evidence.first_s)
        needed = self._thresholds.get_corroboration(
            time_s + 1 - evidence.first_s, evidence.slot_excess_cps / self._target_cps, activity
        )
        return evidence.corroboration >= needed

    def _open_track(self, evidence: Evidence, time_s: int, hold_s: int) -> bool:
        track = self._tracker.locate(evidence.point, evidence.first_s, time_s)
        if track is None or not self._incidents.is_in_range(track):
            return False
        if self._incidents.is_satellite(track.estimate.point):
            return False
        track.hold_s = time_s + hold_s
        self._incidents.open(track, time_s)
        self._disturbance = None
        return True

    def _is_explained(self, evidence: Evidence, time_s: int) -> bool:
        """Return whether the excess is what a known source that misfits its model would leave."""
        known_cps = float(self._scanner.history.get_block(time_s // BLOCK_S)[OFFSET, evidence.slot])
        known_cps = max(known_cps, self._bound_far_field(evidence.slot))
        surrounding_cps = max(evidence.surrounding_cps, 0) if known_cps > 1 else 0
        peak_cps = evidence.slot_excess_cps - surrounding_cps
        is_minor = peak_cps < DOMINANCE * (known_cps + surrounding_cps)
        return is_minor or self._incidents.is_satellite(evidence.point)

    def _bound_far_field(self, slot: int) -> float:
        """Return what very strong sources would add at `slot` if the air attenuated nothing."""
        bound_cps = sum(
            float(
                predict_excess(self._geometry, track.estimate._replace(attenuation_per_m=0.0))[slot]
            )
            for track in self._tracker.tracks
        )
        return bound_cps if bound_cps > FAR_FIELD_RATIO * self._target_cps else 0.0

    def _is_fault(self, evidence: Evidence, time_s: int) -> bool:
        """Return whether the neighbors refute the suspect, or it has ended uncorroborated."""
        age_s = time_s + 1 - evidence.first_s
        if age_s >= MAX_SUSPECT_S:
            return True
        if evidence.corroboration < -REFUTATION_NATS and self._is_excluded(evidence, time_s):
            return True
        if age_s < 48:
            return False
        recent = self._scanner.measure_window(time_s - 23, time_s, is_net=True)
        shortfall = evidence.slot_excess_cps / 2 - recent.excess[evidence.slot]
        return bool(shortfall > 2.5 * math.sqrt(recent.variance[evidence.slot]))

    def _is_excluded(self, evidence: Evidence, time_s: int) -> bool:
        """Return whether the other detectors alone exclude a target source at the suspect."""
        window = self._scanner.measure_window(evidence.first_s, time_s, is_net=True)
        point = np.array([self._geometry.get_point(evidence.slot)])
        model = 0.85 * self._target_cps * self._geometry.compute_responses(point)[0]
        model[evidence.slot] = 0
        excess = np.minimum(window.excess, model + 2.5 * np.sqrt(window.variance))  # other faults
        return bool(model @ ((excess - 0.5 * model) / window.variance) < -MISS_NATS)

    def _examine_drop(self, drop: Drop, time_s: int) -> None:
        window = self._scanner.measure_window(drop.first_s, time_s, is_net=True)
        offsets = self._scanner.history.get_block(time_s // BLOCK_S)[OFFSET]
        is_explained = -window.excess[drop.slot] < 1.5 * offsets[drop.slot]
        if is_explained or self._check_disturbance(drop.first_s, time_s):
            self._suppressions.append(_Suppression(np.zeros(0, np.bool_), 0.0, time_s + 4))
        else:
            self._quarantine.add(drop.slot, LOW, drop.first_s, time_s)

    def _dismiss(self, trigger: Trigger, time_s: int) -> None:
        cells, sigmas = self._find_cells(trigger.point), trigger.z_value + RETRIGGER_SIGMAS
        pause_s = min(max((time_s - trigger.first_s) // 4, 4), 64)
        if trigger.z_value > 8:
            sigmas = 1.1 * trigger.z_value
            if self._check_disturbance(trigger.first_s, time_s):
                cells, pause_s = np.ones_like(cells), 4
        if trigger.z_value > 0:
            self._suppressions.append(_Suppression(cells, sigmas, time_s + pause_s))

    def _check_disturbance(self, first_s: int, time_s: int) -> bool:
        """Return whether many detectors have stepped. If that lasts, relearn their levels.

        A strong source beyond the neighboring regions does this, and nobody reports it here.
        """
        window = self._scanner.measure_window(max(first_s, time_s - 32), time_s, is_net=True)
        offsets = self._scanner.history.get_block(time_s // BLOCK_S)[OFFSET]
        is_stepped = window.excess**2 > np.maximum(
            DISTURBANCE_SIGMAS**2 * window.variance, 4 * offsets**2
        )
        limit = max(DISTURBANCE_FRACTION * np.count_nonzero(window.reading_count), 5)
        if np.count_nonzero(is_stepped) < limit:
            return False
        start_s = max(first_s, time_s - 32)
        if self._disturbance is not None and self.is_disturbed(time_s):
            start_s = self._disturbance[0]
        self._disturbance = start_s, time_s
        if time_s - start_s >= DISTURBANCE_HOLD_S and not self._watches:
            self._scanner.absorb_step(time_s)
            self._baseline.forget()
            self._suppressions.clear()
            self._disturbance = None
        return True

    def _find_cells(self, point: Point, slot: int = -1, slot_sigmas: float = 0.0) -> Flags:
        """Return the coarse cells that the same excess would trigger."""
        table = self._scanner.table
        radius_m = 1.3 * self._geometry.spacing_m
        cells: Flags = np.hypot(*(table.points - point).T) < radius_m
        cells |= (table.slots[:, : 12 if slot_sigmas > 12 else 3] == slot).any(axis=1)
        return cells

    def _write_triggers(self) -> None:
        self._scanner.reset_triggers()
        triggers = self._scanner.triggers
        for item in self._suppressions:
            if len(item.cells):
                triggers[:-1][item.cells] = np.maximum(triggers[:-1][item.cells], item.sigmas)
            else:
                triggers[-1] = 1e15
        for watch in self._watches.values():
            triggers[:-1][watch.cells] = 1e15
