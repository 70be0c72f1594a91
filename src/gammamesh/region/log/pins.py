"""Derives the intervals that must not expire from the decision logs that cite them.

A replica reads its own region's log and each neighbor's from the first decision after every start,
and then follows them. So a pin survives any outage, and damage to the table that stores it.
"""

import math
from collections.abc import Container, Iterable
from dataclasses import dataclass

from gammamesh.model.citations import list_cited_intervals
from gammamesh.model.decision import Decision
from gammamesh.model.intervals import Interval, merge_intervals
from gammamesh.model.site import RegionLayout
from gammamesh.protocol.codec.halo_messages import PinCursor, PinUpdate
from gammamesh.region.clock.timeline import Timeline
from gammamesh.region.log.store import CONTEXT_S, RegionStore, RegionWrite, Retention

MAX_DECISION_COUNT = 64
MAX_INTERVAL_COUNT = 8
"""An update ends with the decision that reaches either count."""


def get_cursor(last: Decision | None) -> PinCursor:
    return PinCursor(last.epoch, last.sequence) if last else PinCursor()


def list_pinned_intervals(decisions: Iterable[Decision], slots: Container[int]) -> list[Interval]:
    """Return the site seconds in which `decisions` cite `slots`."""
    batches = (batch for item in decisions for batch in item.batches if batch.slot in slots)
    cited = list_cited_intervals(batches, CONTEXT_S)
    return [(max(first_s, 0), max(last_s, 0)) for first_s, last_s in cited]


def build_pin_update(
    store: RegionStore, last: Decision | None, cursor: PinCursor, slots: Container[int]
) -> PinUpdate:
    """Return the site seconds in which the stored decisions after `cursor` cite `slots`.

    `last` is the log's last decision. Another epoch has other decisions, so it starts afresh.
    """
    end = get_cursor(last)
    after = min(cursor, end) if cursor.epoch == end.epoch else PinCursor(end.epoch)
    sequence, count = after.sequence, min(end.sequence - after.sequence, MAX_DECISION_COUNT)
    intervals: list[Interval] = []
    for decision in store.read_decisions(sequence, count) if count else ():
        intervals += list_pinned_intervals([decision], slots)
        sequence, intervals = decision.sequence, merge_intervals(intervals, CONTEXT_S)
        if len(intervals) >= MAX_INTERVAL_COUNT:
            break
    return PinUpdate(after, sequence, sequence == end.sequence, tuple(intervals))


@dataclass(slots=True)
class _CitingLog:
    """Its decisions are pinned through `cursor`, which was its end at log time `complete_s`."""

    cursor: PinCursor
    complete_s: float = -math.inf


class PinTracker:
    def __init__(self, layout: RegionLayout, store: RegionStore) -> None:
        self._region = layout.region
        self._own_slots = frozenset(layout.list_owned_slots(layout.region))
        self._store = store
        self._logs = {key: _CitingLog(PinCursor()) for key in (layout.region, *layout.neighbors)}
        self._pins: list[Interval] = []
        self._unwritten_pins: list[Interval] = []

    def get_cursor(self, region: int) -> PinCursor:
        return self._logs[region].cursor

    def fill_write(self, write: RegionWrite) -> None:
        write.pins += self._unwritten_pins
        self._unwritten_pins = []
        if write.keyframes:
            known_s = min(log.complete_s for log in self._logs.values())
            write.retention = Retention(known_s, self._pins)

    def read_own_decisions(self, last: Decision | None, time_s: float, timeline: Timeline) -> None:
        """Continue through the region's own log, which ends with `last` at log time `time_s`."""
        update = build_pin_update(self._store, last, self.get_cursor(self._region), self._own_slots)
        self.apply_update(self._region, update, time_s, timeline)

    def apply_update(
        self, region: int, update: PinUpdate, time_s: float, timeline: Timeline
    ) -> None:
        pins = [pin for item in update.intervals for pin in timeline.list_log_intervals(*item)]
        if pins:
            self._unwritten_pins += pins
            self._pins = merge_intervals(self._pins + pins, CONTEXT_S)
        log, after = self._logs[region], update.after
        pinned_sequence = log.cursor.sequence if log.cursor.epoch == after.epoch else 0
        if after.sequence <= pinned_sequence:
            log.cursor = PinCursor(after.epoch, update.sequence)
            log.complete_s = time_s if update.is_complete else log.complete_s
