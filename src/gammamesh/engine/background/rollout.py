"""The layout that a region scores while a plan revision has reached only some of its detectors.

Nodes restart before detectors. Until a detector has the new plan it reports in its retired slot,
whose readings are acknowledged, so they must be scored.
"""

import numpy as np
from msgspec.structs import replace

from gammamesh.engine.arrays import Indexes
from gammamesh.model.site import Bounds, DetectorSpec, RegionLayout

RETIRE_AFTER_S = 60
"""[spec] A retired slot is scored until it is this far behind the region's newest reading."""
MIN_CHANGE_INTERVAL_S = 16
"""[spec] Each change of the layout rebuilds the region's tables."""


class Rollout:
    """`layout` is the plan's, with each retired slot that still reports in place of its successor.

    If a split has given such a detector away, the rectangle is the one before that split.
    """

    def __init__(self, planned: RegionLayout) -> None:
        self.layout = self._planned = planned
        self._slots_by_id: dict[str, list[int]] = {
            spec.id: [] for spec in planned.detectors if spec.retired
        }
        for slot, spec in enumerate(planned.detectors):
            self._slots_by_id.get(spec.id, []).append(slot)
        self._own_slots = planned.list_owned_slots(planned.region)
        self._last_times_s = np.full(len(planned.detectors), -1)
        self._reporting_slots: set[int] = set()
        self._due_s = 0

    def observe_readings(self, slots: Indexes, times_s: Indexes) -> bool:
        """Return whether `layout` has changed."""
        if not self._slots_by_id:
            return False
        last_times_s, specs = self._last_times_s, self._planned.detectors
        np.maximum.at(last_times_s, slots, times_s)
        newest_s = int(last_times_s[self._own_slots].max(initial=-1))
        if newest_s < self._due_s:
            return False
        reporting = {
            slot
            for group in self._slots_by_id.values()
            if specs[slot := max(reversed(group), key=last_times_s.item)].retired
            and last_times_s[slot] >= max(newest_s - RETIRE_AFTER_S, 0)
        }
        if reporting == self._reporting_slots:
            return False
        self._reporting_slots, self._due_s = reporting, newest_s + MIN_CHANGE_INTERVAL_S
        self.layout = self._build_layout()
        return True

    def _build_layout(self) -> RegionLayout:
        planned = self._planned
        reporting = {
            spec.id: spec for spec in map(planned.detectors.__getitem__, self._reporting_slots)
        }
        specs = tuple(
            replace(spec, retired=spec is not reporting[spec.id]) if spec.id in reporting else spec
            for spec in planned.detectors
        )
        rectangles = planned.bounds_m, *reversed(planned.earlier_bounds_m)
        indexes = [
            next((index for index, item in enumerate(rectangles) if _contains(item, spec)), 0)
            for spec in reporting.values()
            if spec.region == planned.region
        ]
        return replace(planned, detectors=specs, bounds_m=rectangles[max(indexes, default=0)])


def _contains(bounds_m: Bounds, spec: DetectorSpec) -> bool:
    return bounds_m[0] <= spec.x_m <= bounds_m[2] and bounds_m[1] <= spec.y_m <= bounds_m[3]
