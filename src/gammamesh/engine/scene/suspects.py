"""Makes an `unverified` item of each likely source that a known source's scatter leaves open."""

import math

from gammamesh.engine.arrays import Point
from gammamesh.engine.detection.thresholds import DEADLINE_S
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.scene.components import Component
from gammamesh.engine.scene.proposals import PEAK_SIGMAS
from gammamesh.engine.state.site_memory import LongTermExcess
from gammamesh.engine.state.structures import EngineState
from gammamesh.engine.tracking.track import TrackState
from gammamesh.engine.tracking.tracker import SIMULTANEOUS_S
from gammamesh.engine.verdict.unverified import ITEM_REACH


def is_near_region(geometry: Geometry, point: Point) -> bool:
    return geometry.get_distance_outside_m(point) < geometry.spacing_m / 2


def is_overdue(state: EngineState, source: Component) -> bool:
    return state.time_s >= source.changed_s + DEADLINE_S


def update_items(geometry: Geometry, state: EngineState, suspects: list[Component] | None) -> None:
    """List those of `suspects` whose alarm is overdue.

    An item ends once it has a track, or its peak is gone. Once the scene rests, and `suspects` is
    None, it ends when the sources that stood with it have all left or changed.
    """
    items, reach_m = state.scene.items, ITEM_REACH * geometry.spacing_m
    for source in suspects or ():
        is_new = all(math.dist(item.point, source.point) >= reach_m for item in items)
        if is_new and is_overdue(state, source) and is_near_region(geometry, source.point):
            strength_cps = math.exp(source.log_levels[-1])
            items.append(LongTermExcess(source.point, strength_cps, source.changed_s))
    standing = [track for track in state.tracks if track.state is TrackState.STANDING]
    points = [peak.point for peak in state.scene.rejections if peak.sigmas > PEAK_SIGMAS]
    points += [source.point for source in suspects or ()]
    for item in list(items):
        is_open = any(math.dist(point, item.point) < reach_m for point in points)
        if suspects is None:
            is_open = any(track.changed_s <= item.since_s + SIMULTANEOUS_S for track in standing)
        is_tracked = any(math.dist(t.estimate.point, item.point) < reach_m / 2 for t in standing)
        is_suspect = any(math.dist(c.point, item.point) < reach_m / 2 for c in suspects or ())
        if not is_open or (is_tracked and not is_suspect):
            items.remove(item)
