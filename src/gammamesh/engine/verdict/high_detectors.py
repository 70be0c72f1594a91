"""Locates the quarantined detectors whose high counts may be those of a source behind walls.

Walls can leave a source's ring as quiet as a fault does, so the ring excludes nothing there.
"""

import math

import numpy as np

from gammamesh.engine.arrays import NEVER_S
from gammamesh.engine.background.changes import ChangeKind
from gammamesh.engine.detection.classifier import PEAK_REACH
from gammamesh.engine.detection.quarantine import HOLD_S
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.state.structures import EngineState
from gammamesh.engine.tracking.tracker import SETTLING_S
from gammamesh.engine.verdict.unverified import HIGH_REACH, ITEM_REACH, build_item, find_accepted
from gammamesh.model.decision import Cause, UnverifiedItem


def list_high_items(geometry: Geometry, state: EngineState) -> list[UnverifiedItem]:
    """Return an unaccepted circle for each high detector, or each set of adjacent ones."""
    remaining, items = _list_stepped_slots(geometry, state), []
    reach_m = PEAK_REACH * geometry.spacing_m
    # An operator who accepts an incident has not surveyed an unrelated step beside it.
    surveys = [item for item in state.acceptances.values() if not item.incidents]
    while remaining:
        distances_m = geometry.compute_distances_m(geometry.get_point(remaining[0]))
        slots = [slot for slot in remaining if distances_m[slot] < reach_m]
        remaining = [slot for slot in remaining if slot not in slots]
        steps_cps = np.array([state.quarantines[slot].step_cps for slot in slots])
        points = geometry.positions[slots, :2]
        x_m, y_m = center = steps_cps @ points / steps_cps.sum()
        is_near = geometry.get_distance_outside_m((x_m, y_m)) < HIGH_REACH * geometry.spacing_m
        if is_near:
            radius_m = max(np.hypot(*(points - center).T).max(), HIGH_REACH * geometry.spacing_m)
            since_s = max(state.quarantines[slot].first_s for slot in slots)
            if not find_accepted(geometry, surveys, center[None], since_s)[0]:
                items.append(build_item((x_m, y_m), radius_m, since_s, Cause.POSSIBLE_SOURCE))
    return items


def _list_stepped_slots(geometry: Geometry, state: EngineState) -> list[int]:
    """Return the slots that are quarantined with a step that lasts, the highest step first.

    A step that came with a known source nearby is that source's misfit.
    """
    sources = [c for c in state.changes.values() if c.kind is ChangeKind.SOURCE and c.end is None]
    slots = [
        slot
        for slot, item in state.quarantines.items()
        if item.end_s == NEVER_S
        and item.step_cps > 0
        and item.normal_s < HOLD_S
        and geometry.active[slot]
        and not any(
            math.dist(source.point, geometry.get_point(slot)) < ITEM_REACH * geometry.spacing_m
            and source.start[0] - SETTLING_S < item.first_s < source.start[1] + SETTLING_S
            for source in sources
        )
    ]
    return sorted(slots, key=lambda slot: -state.quarantines[slot].step_cps)
