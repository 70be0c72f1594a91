"""Finds counters that misreport, and keeps faulty detectors' readings out until they recover."""

import numpy as np

from gammamesh.engine import smoother
from gammamesh.engine.arrays import NEVER_S, Counts, Floats, compile_kernel
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.history import MIN_LEVEL_CPS, Fit, History
from gammamesh.engine.readings import PAGE_S, SPIKE_SQUARES, drop_spikes, sum_rows
from gammamesh.engine.state import EngineState, Quarantine
from gammamesh.model.status import DetectorFault

# Rows of the statistics of pairs of consecutive readings.
_PAIRS, _TOTAL, _RATIOS, _WILD, _RISES, _REPEATS, _SPIKES, _ROW_COUNT = range(8)
MEMORY = 0.6
MIN_PAIR_COUNT = 45
HOLD_S, MAX_HOLD_S = 128, 86_400
"""A detector returns after reading normally for HOLD_S, times four for each repeated failure."""

NOMINAL_CPS = 30.0
SPIKE_REPORT_S = 3600
_COUNTER_FAULTS = {
    DetectorFault.STUCK,
    DetectorFault.NOISY,
    DetectorFault.RUNNING_TOTAL,
    DetectorFault.COUNTS_PER_MINUTE,
}


@compile_kernel
def _add_pairs(counts: Counts, kept: Counts, statistics: Floats) -> None:
    """(a - b)^2 / (a + b) of two Poisson counts has the mean 1, whatever their rate."""
    sums = np.zeros((_ROW_COUNT, counts.shape[1]), np.float32)
    for row in range(len(kept)):
        for slot in range(counts.shape[1]):
            before, value = np.float32(counts[row, slot]), np.float32(counts[row + 1, slot])
            is_pair = np.float32((before >= 0) & (value >= 0))
            square = (value - before) * (value - before)
            ratio = square / max(value + before, np.float32(1))
            sums[_PAIRS, slot] += is_pair
            sums[_TOTAL, slot] += is_pair * value
            sums[_RATIOS, slot] += is_pair * min(ratio, np.float32(9))
            sums[_WILD, slot] += is_pair * np.float32(ratio > 9)
            sums[_RISES, slot] += is_pair * np.float32(value > before)
            sums[_REPEATS, slot] += is_pair * np.float32(value == before)
            is_far = (kept[row, slot] < 0) & (ratio > 2 * SPIKE_SQUARES) & (row < len(kept) - 1)
            sums[_SPIKES, slot] += is_pair * np.float32(is_far)
    for row in range(_ROW_COUNT):
        for slot in range(counts.shape[1]):
            memory = 0.0 if row == _SPIKES else MEMORY if sums[_PAIRS, slot] > 0 else 1.0
            statistics[row, slot] = memory * statistics[row, slot] + sums[row, slot]


class Quarantines:
    def __init__(self, geometry: Geometry, state: EngineState, history: History) -> None:
        self._geometry = geometry
        self._state = state
        self._history = history
        self._statistics = np.zeros((_ROW_COUNT, geometry.slot_count))
        self._spike_times_s = np.full(geometry.slot_count, -NEVER_S)
        self.counter_faults: dict[int, DetectorFault] = {}
        self._recoveries: dict[int, Floats] = {}

    def add(self, slot: int, fault: DetectorFault, first_s: int, step_cps: float = 0.0) -> None:
        """Stop using the readings of `slot` from `first_s` on."""
        quarantine = self._state.quarantines.get(slot)
        if quarantine is None or quarantine.end_s < first_s - MAX_HOLD_S:
            quarantine = Quarantine(fault=fault, first_s=first_s, end_s=first_s, count=0)
        quarantine.count += quarantine.end_s != NEVER_S
        is_continued = quarantine.end_s >= first_s - 4 * PAGE_S
        quarantine.first_s = min(quarantine.first_s, first_s) if is_continued else first_s
        quarantine.fault, quarantine.end_s, quarantine.step_cps = fault, NEVER_S, float(step_cps)
        self._state.quarantines[slot] = quarantine
        self._recoveries.pop(slot, None)
        self._history.discard_readings(slot, first_s)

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
        self._recoveries.pop(slot, None)
        store.changed_pages |= {number for number in store.pages if number >= first_s // PAGE_S}
        self._history.reopen((first_s, state.time_s + 1))

    def is_quarantined(self, slot: int) -> bool:
        return slot in self._state.quarantines and self._state.quarantines[slot].end_s == NEVER_S

    def list_faults(self) -> dict[int, DetectorFault]:
        spiking = np.flatnonzero(self._spike_times_s > self._state.time_s - SPIKE_REPORT_S).tolist()
        faults = dict.fromkeys(spiking, DetectorFault.CORRUPT_READINGS) | self.counter_faults
        return faults | {
            s: q.fault for s, q in self._state.quarantines.items() if q.end_s == NEVER_S
        }

    def check_counters(self, end_s: int, excess_cps: Floats) -> None:
        """Examine the page that ends at `end_s`. Sources may add up to `excess_cps` in it."""
        state, statistics = self._state, self._statistics
        counts = self._history.store.read(end_s - PAGE_S, end_s, end_s)
        _add_pairs(counts, drop_spikes(counts), statistics)
        levels_cps = state.prior[smoother.REFERENCE]
        is_quiet = excess_cps <= levels_cps / 2
        self._spike_times_s[(statistics[_SPIKES] > 0) & is_quiet] = end_s
        pair_counts = statistics[_PAIRS] + 1e-9
        means_cps, ratios, wild, rises, repeats = statistics[_TOTAL:_SPIKES] / pair_counts
        is_measured = (pair_counts > MIN_PAIR_COUNT) & self._geometry.active & is_quiet
        has_counts = np.maximum(means_cps, levels_cps) * pair_counts > 60
        is_abnormal = is_measured & ((wild > 0.25) | (rises > 0.9) | ((ratios < 0.2) & has_counts))
        is_normal = is_measured & ~is_abnormal & (means_cps > 5)
        if is_normal.any():  # the cap at 9 lowers the mean of a ratio by 0.5%
            dispersion = max(ratios[is_normal].mean() - 0.01, 1.0)
            weight = is_normal.sum() * PAGE_S
            state.dispersion += (dispersion - state.dispersion) * weight / (weight + 1e5)
        is_abnormal |= is_measured & (levels_cps == 0) & (means_cps < MIN_LEVEL_CPS)
        self.counter_faults = {}
        for slot in np.flatnonzero(is_abnormal).tolist():
            expected_cps = NOMINAL_CPS * self._geometry.efficiency[slot]
            is_sixtyfold = (
                20 < means_cps[slot] / min(levels_cps[slot] or np.inf, expected_cps) < 200
            )
            if repeats[slot] > 0.97:
                fault = DetectorFault.STUCK
            elif rises[slot] + repeats[slot] > 0.97 and means_cps[slot] > 100:
                fault = DetectorFault.RUNNING_TOTAL
            elif is_sixtyfold or (wild[slot] > 0.25 and self._are_multiples(counts[:, slot])):
                fault = DetectorFault.COUNTS_PER_MINUTE
            else:
                fault = DetectorFault.NOISY if wild[slot] > 0.25 else DetectorFault.MOVING_AVERAGE
            self.counter_faults[slot] = fault
            if fault in _COUNTER_FAULTS:
                self.add(slot, fault, end_s - 4 * PAGE_S)
                if state.learned_s < 4 * PAGE_S:
                    state.prior[smoother.REFERENCE, slot] = 0

    def release_recovered(self, fit: Fit) -> None:
        """Compare the page at the end of `fit` with each quarantined slot's remembered rate."""
        slots = [slot for slot, q in self._state.quarantines.items() if q.end_s == NEVER_S]
        if not slots:
            return
        counts = self._history.store.read(fit.end_s - PAGE_S, fit.end_s, fit.end_s)
        totals, exposures = sum_rows(drop_spikes(counts), np.array([0, PAGE_S]))[:, 0]
        rates_cps, variances = fit.predict_rates()[:2]
        for slot in slots:
            recovery = self._recoveries.setdefault(slot, np.zeros(2))
            page = np.array([totals[slot] - exposures[slot] * rates_cps[slot], exposures[slot]])
            recovery += page
            is_learned = fit.states[-1, smoother.REFERENCE, slot] > 0
            for excess, exposure in (page, recovery) if is_learned else ():
                variance = (
                    fit.dispersion * rates_cps[slot] * exposure + variances[slot] * exposure**2
                )
                if excess**2 > 9 * variance:
                    recovery[:] = 0
            quarantine = self._state.quarantines[slot]
            excess_cps = sum(c.excess[slot] for c in self._state.changes.values() if c.end is None)
            is_overloaded = (
                quarantine.fault is DetectorFault.OVERLOADED and excess_cps > rates_cps[slot] / 2
            )
            if is_overloaded or self.counter_faults.get(slot) in _COUNTER_FAULTS:
                recovery[:] = 0
            is_bursting = quarantine.fault is DetectorFault.BURSTING
            is_still_high = (
                quarantine.step_cps > 0 and recovery[0] > quarantine.step_cps / 3 * recovery[1]
            )
            if is_still_high and recovery[1] < MAX_HOLD_S:
                continue
            if recovery[1] >= min(
                HOLD_S * 4.0 ** min(quarantine.count - 1 + is_bursting, 9), MAX_HOLD_S
            ):
                quarantine.end_s = fit.end_s
                del self._recoveries[slot]

    @staticmethod
    def _are_multiples(counts: Counts) -> bool:
        return bool(np.gcd.reduce(counts[counts > 0], initial=0) == 60)
