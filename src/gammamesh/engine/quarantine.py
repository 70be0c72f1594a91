"""Sets aside detectors that disagree with their neighbors, until they read normally again."""

from dataclasses import dataclass

import numpy as np

from gammamesh.engine.arrays import Flags, Singles
from gammamesh.engine.exclusions import OPEN_END_S, Exclusion, Exclusions
from gammamesh.engine.history import BLOCK_S, LEVEL, OFFSET, RESPONSE
from gammamesh.engine.scanner import Learner

HIGH, LOW = 1, -1
HIGH_HOLD_S, LOW_HOLD_S = 240, 16
"""How long a detector must read normally. The first grows fourfold with each repeat."""

MAX_HOLD_S = 86_400
MAX_REVIEW_WINDOW_S = 600
RELEASE_SIGMAS = 2.5
REPORT_LOW_AFTER_S = 300
"""A low detector is usually behind a vehicle, so it becomes an inspection item only after this."""

STUCK_S = 20
MIN_LIVE_CPS = 0.1
"""A lower background means a dead detector, whose zeros would exclude every source near it."""


def _find_dead_slots(levels_cps: Singles) -> Flags:
    """A level of 0 has not been learned yet."""
    return (levels_cps > 0) & (levels_cps < MIN_LIVE_CPS)


@dataclass(slots=True)
class _Entry:
    direction: int
    first_s: int
    abnormal_s: int
    hold_s: int
    exclusion: Exclusion


class Quarantine:
    """`mask` marks the quarantined slots. `due_s` is the second of the next review."""

    def __init__(self, learner: Learner, exclusions: Exclusions) -> None:
        self._learner = learner
        self._exclusions = exclusions
        self._entries: dict[int, _Entry] = {}
        self._repeat_counts: dict[int, int] = {}
        self.mask: Flags = np.zeros(learner.geometry.slot_count, np.bool_)
        self.due_s = OPEN_END_S

    def add(self, slot: int, direction: int, first_s: int, time_s: int) -> None:
        """Quarantine `slot` from `first_s`, for reading too HIGH or too LOW."""
        if slot in self._entries:
            return
        hold_s = LOW_HOLD_S
        if direction == HIGH:
            repeat_count = self._repeat_counts[slot] = self._repeat_counts.get(slot, -1) + 1
            hold_s = min(HIGH_HOLD_S * 4 ** min(repeat_count, 8), MAX_HOLD_S)
        exclusion = Exclusion(first_s, mask=np.arange(len(self.mask)) == slot)
        self._entries[slot] = _Entry(direction, time_s, time_s, hold_s, exclusion)
        self._exclusions.add(exclusion)
        self.mask[slot] = True
        self.due_s = min(self.due_s, time_s + LOW_HOLD_S)

    def add_stuck_slots(self, time_s: int) -> None:
        """Quarantine detectors that repeat one count, which a Poisson count of 2 cps never does."""
        for slot in np.flatnonzero(self._find_stuck(time_s)).tolist():
            self.add(slot, LOW, time_s - STUCK_S - 32, time_s)

    def review(self, time_s: int) -> None:
        """Release the detectors that have read normally for their hold time."""
        is_stuck = self._find_stuck(time_s)
        offsets = self._learner.history.get_block(time_s // BLOCK_S)[OFFSET]
        period_s = 128
        for slot, entry in list(self._entries.items()):
            age_s = time_s - entry.first_s
            length_s = min(max(entry.hold_s, age_s // 4), MAX_REVIEW_WINDOW_S, max(age_s, 1))
            window = self._learner.measure_window(time_s + 1 - length_s, time_s, is_net=False)
            excess = window.excess[slot] - offsets[slot]
            sigmas = excess / np.sqrt(window.variance[slot] + (0.3 * offsets[slot]) ** 2)
            is_abnormal = entry.direction * sigmas > RELEASE_SIGMAS or abs(sigmas) > 4
            if is_abnormal or is_stuck[slot] or window.reading_count[slot] == 0:
                entry.abnormal_s = time_s - length_s // 2
            elif age_s >= entry.hold_s and time_s - entry.abnormal_s >= entry.hold_s:
                self._exclusions.end(entry.exclusion, time_s - length_s // 2)
                self.mask[slot] = False
                del self._entries[slot]
                continue
            period_s = min(period_s, max(entry.hold_s // 4, age_s // 4, LOW_HOLD_S))
        self.due_s = time_s + period_s if self._entries else OPEN_END_S

    def list_reported_slots(self, time_s: int) -> tuple[int, ...]:
        return tuple(
            slot
            for slot, entry in sorted(self._entries.items())
            if entry.direction == HIGH or time_s - entry.first_s >= REPORT_LOW_AFTER_S
        )

    def export_directions(self) -> np.ndarray[tuple[int], np.dtype[np.int8]]:
        directions = np.zeros(len(self.mask), np.int8)
        for slot, entry in self._entries.items():
            directions[slot] = entry.direction
        return directions

    def _find_stuck(self, time_s: int) -> Flags:
        history = self._learner.history
        rows = history.get_block(history.learned_block)
        if time_s - STUCK_S < history.floor_s:
            return _find_dead_slots(rows[LEVEL])
        counts = history.get_counts(time_s + 1 - STUCK_S, time_s)
        is_stuck: Flags = (counts == counts[0]).all(axis=0) & (counts[0] >= 0)
        if is_stuck.any():
            is_zero_implausible = (rows[[LEVEL, RESPONSE]].max(axis=0) > 2) | _find_dead_slots(
                rows[LEVEL]
            )
            # A strong source may pin a healthy detector at its highest count.
            is_stuck &= (is_zero_implausible | (counts[0] > 0)) & (rows[OFFSET] < 10 * rows[LEVEL])
        return is_stuck
