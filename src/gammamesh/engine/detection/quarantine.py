"""Keeps faulty detectors' readings out until they recover, and lists their faults."""

import math
from collections import defaultdict

import numpy as np

from gammamesh.engine.arrays import NEVER_S, Counts, Floats, Indexes, Span
from gammamesh.engine.background import smoother
from gammamesh.engine.background.changes import ChangeKind
from gammamesh.engine.background.history import FINE_PAGE_COUNT, Fit, History
from gammamesh.engine.background.long_term_baseline import RISING_FAULTS
from gammamesh.engine.background.readings import PAGE_S, sum_rows
from gammamesh.engine.counters.cleaner import LOOKBACK_S, RUN_FAULTS
from gammamesh.engine.counters.diagnosis import (
    OVERLOAD_CPS,
    Finding,
    find_low_slots,
    list_findings,
    measure_dispersion,
)
from gammamesh.engine.counters.overload import find_overloaded, may_be_overloaded
from gammamesh.engine.counters.replays import ReplayMemory
from gammamesh.engine.counters.runs import MIN_RATE_FRACTION
from gammamesh.engine.detection.lagged_peaks import find_peaks, mask_passages, select_settled_counts
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.state.structures import EngineState, Quarantine
from gammamesh.engine.verdict.unverified import ITEM_REACH
from gammamesh.model.reading import NO_READING
from gammamesh.model.status import DetectorFault

CHECKED_S = FINE_PAGE_COUNT * PAGE_S - LOOKBACK_S
"""With its context, the check reads the raw pages that a checkpoint holds, and no others.

Without a fault, that much is read once in this time, and otherwise only the newest page.
"""
HOLD_S, HOLD_FACTOR, MAX_HOLD_S = 120, 4.0, 86_400
"""[tuned] A detector returns after reading normally for HOLD_S, times HOLD_FACTOR per repeat."""
CONTINUATION_S = 120
"""A failure this soon after a quarantine's end continues that quarantine."""
NORMAL_SIGMAS = 3.0
RESIDUAL_STEP_FRACTION = 1 / 3
"""[tuned] A detector that keeps more of its upward step has not recovered."""
STEADY_QUANTILE = 0.25
"""[physics] A step raises this quantile of a page's counts, and bursts do not."""
MIN_BURST_COUNT = 6
"""[spec] Poisson counts have this many outliers of NORMAL_SIGMAS in CHECKED_S once in 10^6."""
SOURCE_LEVEL_FRACTION = 0.5
"""[physics] A known source that adds more than this to a level can make a counter misreport."""
LOW_START_FRACTION = (1 + MIN_RATE_FRACTION) / 2
"""Of a slot's level: the reference rate of the CUSUM that dates the start of a `low` fault."""
ARRIVAL_S = 4
"""[tuned] A source's counts may still rise for this long after its earliest onset."""
LISTED_S, SINGLE_LISTED_S = 600, 3600
"""How long a fault stays listed after it has ended, and after a single bad reading."""
DISPERSION_MEMORY = 1e5
"""[tuned] The pairs of readings that the learned dispersion averages."""

_SINGLE_FAULTS = DetectorFault.CORRUPT_READINGS, DetectorFault.CATCH_UP_SUMS


def list_fault(state: EngineState, finding: Finding, end_s: int) -> None:
    """Keep `finding`, which was last seen before `end_s`, in the health report."""
    is_single = finding.fault in _SINGLE_FAULTS
    fault, until_s = state.counter_faults.get(finding.slot, (finding.fault, 0))
    # The edges of a lasting fault can look like single bad readings. A stall's zeros are its own.
    is_stall = finding.fault is DetectorFault.CATCH_UP_SUMS and fault in RUN_FAULTS
    is_edge = is_single and fault not in _SINGLE_FAULTS and not is_stall
    if not (is_edge and until_s > end_s + LISTED_S - CONTINUATION_S):
        until_s = end_s + (SINGLE_LISTED_S if is_single else LISTED_S)
        state.counter_faults[finding.slot] = finding.fault, until_s


def adopt_findings(state: EngineState, findings: list[Finding]) -> None:
    """List the faults of a calibration in the `state` after it, and quarantine those that last."""
    end_s = state.time_s + 1
    for finding in findings:
        list_fault(state, finding, end_s)
        if finding.is_current and not finding.is_used:
            count = int(finding.fault not in RUN_FAULTS)
            state.quarantines[finding.slot] = Quarantine(
                fault=finding.fault, first_s=end_s, end_s=NEVER_S, count=count
            )


class Quarantines:
    def __init__(self, geometry: Geometry, state: EngineState, history: History) -> None:
        self._geometry = geometry
        self._state = state
        self._history = history
        self._replays = ReplayMemory(history.store, geometry.slot_count)
        self._misreporting: set[int] = set()
        self._smoothed: set[int] = set()
        self._page_sums = np.zeros((2, geometry.slot_count))
        self._checked_counts: Counts = np.full((PAGE_S, geometry.slot_count), NO_READING, np.int32)

    def add(self, slot: int, fault: DetectorFault, first_s: int, step_cps: float = 0.0) -> None:
        """Stop using the readings of `slot` from `first_s` on."""
        quarantine = self._state.quarantines.get(slot)
        if quarantine is None or quarantine.end_s < first_s - MAX_HOLD_S:
            quarantine = Quarantine(fault=fault, first_s=first_s, end_s=first_s, count=0)
        quarantine.count += quarantine.end_s != NEVER_S and fault not in RUN_FAULTS
        is_continued = quarantine.end_s >= first_s - CONTINUATION_S
        quarantine.first_s = min(quarantine.first_s, first_s) if is_continued else first_s
        quarantine.fault, quarantine.end_s, quarantine.step_cps = fault, NEVER_S, float(step_cps)
        quarantine.normal_excess = quarantine.normal_s = 0.0
        self._state.quarantines[slot] = quarantine
        self._history.discard_readings(slot, first_s)

    def add_overloaded(self, slots: Indexes, start: Span, end_s: int) -> None:
        """Quarantine `slots` for a source of `start`, if their counts before `end_s` allow it."""
        first_s = min(max(start[1], end_s - PAGE_S), end_s - 1)
        if len(slots) and may_be_overloaded(self._history.read_counts(first_s, end_s), slots):
            for slot in slots.tolist():
                self.add(slot, DetectorFault.OVERLOADED, start[0])

    def withdraw(self, slot: int) -> None:
        """Undo the newest quarantine of `slot`, which then does not count as a failure.

        Its readings return to the bins whose pages are still stored, at the next `update_bins`,
        and their onsets are verified again.
        """
        state, store = self._state, self._history.store
        quarantine = state.quarantines[slot]
        first_s = quarantine.end_s = quarantine.first_s
        quarantine.count -= 1
        if quarantine.count <= 0:
            del state.quarantines[slot]
        store.changed_pages |= {number for number in store.pages if number >= first_s // PAGE_S}
        self._history.reopen((first_s, state.time_s + 1))

    def has_low_readings(self, slot: int) -> bool:
        """Return whether `slot` is quarantined as `low`, and a stored page of it confirms that."""
        state, quarantine = self._state, self._state.quarantines[slot]
        levels_cps, efficiencies = state.prior[smoother.REFERENCE], self._geometry.efficiency
        rows = np.array([0, PAGE_S])
        return quarantine.fault is DetectorFault.LOW and any(
            slot in find_low_slots(sum_rows(page, rows)[:, 0], levels_cps, efficiencies)
            for number, page in self._history.store.pages.items()
            if quarantine.first_s < (number + 1) * PAGE_S <= state.time_s + 1
        )

    def backdate_low_faults(self) -> None:
        """Start each open `low` quarantine where its counts fell, which late readings may show."""
        state, store = self._state, self._history.store
        first_s = max(min(store.late_pages) * PAGE_S, int(state.edges_s[0]))
        for slot, quarantine in state.quarantines.items():
            is_low = quarantine.fault is DetectorFault.LOW and self.is_quarantined(slot)
            if is_low and first_s < (end_s := quarantine.first_s):
                counts = store.read(first_s + 1, end_s - 1, end_s)[::-1, slot]
                reference_cps = LOW_START_FRACTION * state.prior[smoother.REFERENCE, slot]
                deficits = np.append(0, (reference_cps - counts) * (counts >= 0)).cumsum()
                if duration_s := int(deficits.argmax()):
                    self.add(slot, DetectorFault.LOW, end_s - duration_s)

    def is_quarantined(self, slot: int) -> bool:
        return slot in self._state.quarantines and self._state.quarantines[slot].end_s == NEVER_S

    def list_faults(self) -> dict[int, DetectorFault]:
        state = self._state
        faults = {
            slot: quarantine.fault
            for slot, quarantine in state.quarantines.items()
            # A withdrawn quarantine ends where it starts.
            if quarantine.end_s > max(quarantine.first_s, state.time_s - LISTED_S)
            and not (quarantine.fault in RISING_FAULTS and self._sees_pulsed_source(slot))
        }
        for slot, (fault, _) in state.counter_faults.items():
            if not self.is_quarantined(slot):
                faults[slot] = fault
        return faults

    def _sees_pulsed_source(self, slot: int) -> bool:
        """Such a counter is healthy. Its quarantine only keeps the pulses out of the background."""
        point, reach_m = self._geometry.get_point(slot), ITEM_REACH * self._geometry.spacing_m
        items = self._state.site_memory.long_term_excesses
        return any(item.has_alarmed and math.dist(item.point, point) < reach_m for item in items)

    def check_counters(self, end_s: int, excess_cps: Floats) -> None:
        """Examine the pages before `end_s`. Known sources may add up to `excess_cps` in them."""
        state = self._state
        is_watching = any(q.end_s == NEVER_S for q in state.quarantines.values())
        is_long = is_watching or state.counter_faults or end_s % CHECKED_S == 0
        first_s = end_s - (CHECKED_S if is_long else PAGE_S)
        _, values, codes, kept = self._history.cleaner.check_pages(first_s, end_s)
        page, page_codes = values[-PAGE_S:], codes[-PAGE_S:]
        self._checked_counts = kept
        self._page_sums = sum_rows(kept[-PAGE_S:], np.array([0, PAGE_S]))[:, 0]
        is_lifted = excess_cps > SOURCE_LEVEL_FRACTION * state.prior[smoother.REFERENCE]
        dispersion, pair_count = measure_dispersion(page, page_codes | is_lifted)
        share = pair_count / (pair_count + DISPERSION_MEMORY)
        state.dispersion = max(state.dispersion + share * (dispersion - state.dispersion), 1.0)
        state.counter_faults = {s: f for s, f in state.counter_faults.items() if f[1] > end_s}
        self._misreporting, self._smoothed = set(), set()
        findings = list(list_findings(values, codes))
        replays, start_s = self._replays.find_replays(end_s, state.prior[smoother.REFERENCE])
        for slot in replays.tolist():
            rows = start_s - first_s, len(values)
            fault = DetectorFault.COPIED_READINGS
            findings.append(Finding(slot, fault, *rows, is_current=True, is_used=False))
        for finding in findings:
            if self._geometry.active[finding.slot]:
                slot = finding.slot
                self._apply_finding(finding, first_s, bool(is_lifted[slot]), excess_cps[slot])
        levels_cps, efficiencies = state.prior[smoother.REFERENCE], self._geometry.efficiency
        for slot in find_low_slots(self._page_sums, levels_cps, efficiencies).tolist():
            if not (is_lifted[slot] or self.is_quarantined(slot)):
                self.add(slot, DetectorFault.LOW, end_s - 2 * PAGE_S)
        self._withdraw_overloads(values, first_s)
        if excess_cps.max() > OVERLOAD_CPS:
            self._check_overloads(self._history.read_counts(end_s - PAGE_S, end_s), end_s)
        for slot, quarantine in state.quarantines.items():
            is_open_run = quarantine.end_s == NEVER_S and quarantine.fault in RUN_FAULTS
            if is_open_run and slot not in self._misreporting and self._page_sums[1, slot] > 0:
                resumed_s = end_s - int(self._page_sums[1, slot])
                quarantine.end_s = max(resumed_s, quarantine.first_s)
        self._history.cleaner.update_known_faults()

    def _withdraw_overloads(self, values: Counts, first_s: int) -> None:
        """Undo the overloads of a source that the raw `values` from `first_s` on refute.

        They are quarantined at its first estimate, before their dispersion can be measured.
        """
        slots_by_onset = defaultdict(list)
        for slot, quarantine in self._state.quarantines.items():
            if quarantine.fault is DetectorFault.OVERLOADED and quarantine.end_s == NEVER_S:
                slots_by_onset[quarantine.first_s].append(slot)
        for onset_s, slots in slots_by_onset.items():
            row = onset_s + ARRIVAL_S - first_s
            if row >= 0 and not may_be_overloaded(values[row:], np.array(slots)):
                for slot in slots:
                    self.withdraw(slot)

    def _check_overloads(self, counts: Counts, end_s: int) -> None:
        """Compare the page `counts` with the standing sources, those of neighbors too."""
        state = self._state
        sources = [
            change
            for change in state.changes.values()
            if change.kind is ChangeKind.SOURCE and change.end is None and change.start[1] < end_s
        ]
        if not sources:
            return
        row = max(max(change.start[1] for change in sources) - (end_s - PAGE_S), 0)
        totals, exposures = sum_rows(counts, np.array([row, PAGE_S]))[:, 0]
        model_cps = np.sum([change.excess for change in sources], axis=0) * (exposures > 0)
        levels_cps = state.prior[smoother.REFERENCE]
        excess_cps = totals / np.maximum(exposures, 1) - levels_cps
        slots = find_overloaded(model_cps, excess_cps, levels_cps)
        for slot in slots.tolist() if may_be_overloaded(counts[row:], slots) else ():
            first_s = max(sources, key=lambda change: change.excess[slot]).start[0]
            self.add(slot, DetectorFault.OVERLOADED, max(first_s, end_s - CHECKED_S))

    def _apply_finding(
        self, finding: Finding, first_s: int, is_lifted: bool, excess_cps: float
    ) -> None:
        """List `finding`, whose rows count from `first_s`, and quarantine a fault that lasts."""
        state, slot, fault = self._state, finding.slot, finding.fault
        if is_lifted and fault in _SINGLE_FAULTS:
            return
        is_copy = fault is DetectorFault.COPIED_READINGS
        if excess_cps > OVERLOAD_CPS and not is_copy:
            if finding.is_current and fault is not DetectorFault.MOVING_AVERAGE:
                # Its readings so far stay: they may be all the evidence of the source.
                self.add(slot, DetectorFault.OVERLOADED, first_s + finding.end_row)
            return
        if fault is DetectorFault.MOVING_AVERAGE:
            list_fault(state, finding, first_s + finding.end_row)
            self._smoothed.add(slot)
            return
        if finding.is_used and not (is_lifted or self.is_quarantined(slot)):
            return  # it may be saturated, which is for the classifier to judge
        list_fault(state, finding, first_s + finding.end_row)
        if finding.is_current:
            self._misreporting.add(slot)
            if not self.is_quarantined(slot) or state.quarantines[slot].fault is not fault:
                self.add(slot, fault, first_s + finding.first_row)
                if is_copy:  # its first readings were used, and may have excluded a source
                    self._history.reopen((first_s + finding.first_row, state.time_s + 1))

    def release_recovered(self, fit: Fit) -> None:
        """Compare the page of `check_counters` with each quarantined slot's remembered rate."""
        state = self._state
        quarantines = [
            (slot, quarantine)
            for slot, quarantine in state.quarantines.items()
            if quarantine.end_s == NEVER_S and quarantine.fault not in RUN_FAULTS
        ]
        if not quarantines:
            return
        predictions = fit.predict_rates()
        rising = [slot for slot, quarantine in quarantines if quarantine.fault in RISING_FAULTS]
        own_counts = self._select_own_counts(rising, fit.dispersion)
        for slot, quarantine in quarantines:
            # An overloaded counter can only be trusted once it reads the background alone.
            rows = slice(2, 4) if quarantine.fault is DetectorFault.OVERLOADED else slice(2)
            rate_cps, variance = predictions[rows, slot].tolist()
            total, page_s = self._page_sums[:, slot].tolist()
            if slot in own_counts:
                counts, checked_counts = own_counts[slot]
                total, page_s = float(counts.sum()), len(counts)
                if _has_only_bursts(checked_counts, rate_cps):
                    quarantine.step_cps = 0.0
                    self._misreporting.add(slot)
                _update_step(quarantine, counts, rate_cps, variance)
            page = total - page_s * rate_cps, page_s
            recovery = quarantine.normal_excess + page[0], quarantine.normal_s + page_s
            source_cps = predictions.item(0, slot) - predictions.item(2, slot)
            # A sum over a minute is smoothed at any rate, also one that rain has raised.
            is_summed = (
                quarantine.fault is DetectorFault.COUNTS_PER_MINUTE and slot in self._smoothed
            )
            max_excess = (
                math.inf if is_summed or _can_read_high(quarantine.fault, source_cps) else 0
            )
            # A longer hold has more tests, so that chance would otherwise keep restarting it.
            max_square = NORMAL_SIGMAS**2 + 2 * math.log(
                _compute_repeat_hold_s(quarantine) / HOLD_S
            )
            is_abnormal = fit.states[-1, smoother.REFERENCE, slot] > 0 and any(
                min(excess, max_excess) ** 2
                > max_square * length_s * (fit.dispersion * rate_cps + variance * length_s)
                for excess, length_s in (page, recovery)
            )
            if is_abnormal or slot in self._misreporting:
                recovery = 0.0, 0.0
            quarantine.normal_excess, quarantine.normal_s = recovery
            if quarantine.normal_s >= _compute_hold_s(quarantine):
                quarantine.end_s = fit.end_s

    def _select_own_counts(self, slots: list[int], dispersion: float) -> dict[int, list[Counts]]:
        """Return the newest PAGE_S and CHECKED_S of `slots`, less the seconds of passages."""
        if not slots:
            return {}
        peaks = find_peaks(self._geometry, self._checked_counts, dispersion)
        counts = mask_passages(self._geometry, self._checked_counts, peaks)
        return {
            slot: [select_settled_counts(counts, peaks, slot, s) for s in (PAGE_S, CHECKED_S)]
            for slot in slots
        }


def _has_only_bursts(counts: Counts, rate_cps: float) -> bool:
    """Return whether outliers make up most of the excess of `counts` [seconds] over `rate_cps`.

    Bursts that are too small to stand out singly can pass for a step. A source has no outliers.
    """
    if len(counts) < 2 * PAGE_S:
        return False
    median = float(np.median(counts))
    bursts = counts[counts > median + NORMAL_SIGMAS * math.sqrt(median + 1)] - median
    excess = counts.sum() - rate_cps * len(counts)
    return bool(len(bursts) >= MIN_BURST_COUNT and 2 * bursts.sum() > excess)


def _update_step(quarantine: Quarantine, counts: Counts, rate_cps: float, variance: float) -> None:
    """Update `quarantine.step_cps` where its `counts` begin or cease to be steadily high.

    A source may have stopped beside the detector, and no other test reads these counts.
    `variance` is that of the predicted `rate_cps`.
    """
    if len(counts) < PAGE_S / 2 or rate_cps <= 0:
        return
    excess_cps, error_cps = float(counts.mean()) - rate_cps, math.sqrt(rate_cps / len(counts))
    steady_cps = np.quantile(counts, STEADY_QUANTILE) - rate_cps
    if steady_cps > min(NORMAL_SIGMAS * math.sqrt(error_cps**2 + variance), rate_cps):
        quarantine.step_cps = excess_cps
    elif quarantine.fault is DetectorFault.BURSTING:
        quarantine.step_cps = 0.0
    elif NORMAL_SIGMAS * error_cps < excess_cps < rate_cps / 2 < quarantine.step_cps / 2:
        quarantine.step_cps = excess_cps


def _can_read_high(fault: DetectorFault, source_cps: float) -> bool:
    """Return whether `fault` explains high Poisson counts, where sources add `source_cps`.

    Otherwise they may be a new source's, so the detector must return for the classifier to judge.
    """
    is_overloaded = fault is DetectorFault.OVERLOADED and source_cps > OVERLOAD_CPS
    return is_overloaded or fault in RISING_FAULTS


def _compute_hold_s(quarantine: Quarantine) -> float:
    """Return for how long the detector must read normally."""
    residual = RESIDUAL_STEP_FRACTION * quarantine.step_cps * quarantine.normal_s
    if quarantine.step_cps > 0 and quarantine.normal_excess > residual:
        return MAX_HOLD_S
    return _compute_repeat_hold_s(quarantine)


def _compute_repeat_hold_s(quarantine: Quarantine) -> float:
    repeat_count = quarantine.count - 1 + (quarantine.fault is DetectorFault.BURSTING)
    max_repeat_count = math.log(MAX_HOLD_S / HOLD_S, HOLD_FACTOR)
    return float(HOLD_S * HOLD_FACTOR ** min(max(repeat_count, 0), max_repeat_count))
