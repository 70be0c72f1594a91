"""The threats of a scenario, what is near each, and the measurements that all observers share."""

from typing import NamedTuple

import numpy as np

from gammamesh.evaluation.composed.results import Findings
from gammamesh.evaluation.detection.methods.geometry import compute_responses
from gammamesh.simulator.composed.events import (
    DRYING_S,
    Emitter,
    Floats,
    Gap,
    Obstruction,
    Scenario,
    Shower,
)
from gammamesh.simulator.composed.scenarios import DELAY_WATCH_S

ALARM_DEADLINE_S = 90
ALARM_ERROR_M = 25.0
LISTED_ERROR_M = 40.0
"""An incident that is farther than this from a standing source does not list it."""
FAINT_CPS = (2.0, 5.0)
"""The excess at the nearest detector of a faint threat."""
NEIGHBOR_CPS = 0.5
"""A source is near a threat if it adds this much at the threat's position."""
STACK_DISTANCE_M = 60.0
LEAD_S = 120
"""An event is near a threat from this long before its arrival until its deadline."""
LINGER_S = 180
"""An incident can describe a source for this long after the source has left."""
GHOST_REACH_M = 300.0
"""An incident that lists no source is a ghost of one within this distance."""
SOURCE_HEIGHT_M = 1.0

TIMELY = "alarm in 90 s and 25 m"
MISSED = "missed"


class Threat(NamedTuple):
    """Its delay counts from `start_s`, and it must be listed in the second `due_s`.

    `labels` are the groups that it counts in, the campaign's own first.
    """

    emitter: Emitter
    start_s: int
    due_s: int
    labels: tuple[str, ...]


def list_threats(scenario: Scenario, group: str) -> list[Threat]:
    """A threat starts when it is at rest, and no gap holds its nearest detector."""
    threats = []
    for emitter in scenario.list_events(Emitter):
        if emitter.is_neighbor:
            continue
        excess_cps = emitter.strength_cps * compute_responses(
            np.array([emitter.position_m]), get_detector_points(scenario)
        )
        start_s = emitter.rest_s
        for gap in scenario.list_events(Gap):
            if gap.first_s <= start_s < gap.end_s and excess_cps.argmax() in gap.columns:
                start_s = gap.end_s
        due_s = min(start_s + DELAY_WATCH_S, emitter.end_s, scenario.end_s) - 1
        cases = [scenario.variant] if scenario.variant else _list_neighbors(scenario, emitter)
        if FAINT_CPS[0] <= excess_cps.max() <= FAINT_CPS[1]:
            cases.append("faint")
        labels = (group, *(f"{group}, {case}" for case in cases))
        threats.append(Threat(emitter, start_s, due_s, labels))
    return threats


def get_detector_points(scenario: Scenario) -> Floats:
    """Return each detector's (x_m, y_m, height above a source in meters)."""
    site = scenario.site
    return np.column_stack([site.x_m, site.y_m, site.height_m - SOURCE_HEIGHT_M])


def record_delay(
    findings: Findings, threat: Threat, delay_s: int | None, located_delay_s: int | None
) -> None:
    """Add the delays until `threat` is listed, and until it is within `ALARM_ERROR_M`."""
    for label in threat.labels:
        findings.add_tally(f"{TIMELY}: {label}", is_timely(located_delay_s))
        if label == threat.labels[0] or label.endswith("faint"):
            findings.add_sample(f"delay (s): {label}", delay_s)


def is_timely(delay_s: int | None) -> bool:
    return delay_s is not None and delay_s <= ALARM_DEADLINE_S


def _list_neighbors(scenario: Scenario, threat: Emitter) -> list[str]:
    """Return the kinds of event that are near `threat`, or "near nothing"."""
    first_s, end_s = threat.rest_s - LEAD_S, threat.rest_s + ALARM_DEADLINE_S
    points_m = get_detector_points(scenario)
    point_m = np.array([[*threat.position_m, points_m[:, 2].mean()]])
    kinds = set()
    for emitter in scenario.list_events(Emitter):
        times_s = np.arange(max(first_s, emitter.first_s), min(end_s, emitter.end_s))
        positions_m = emitter.compute_positions(times_s)
        is_near = emitter.strength_cps * compute_responses(positions_m, point_m) >= NEIGHBOR_CPS
        if emitter is not threat and is_near.any():
            is_moving = np.ptp(positions_m, axis=0).any()
            kinds.add(("moving " if is_moving else "standing ") + emitter.kind)
    for stack in scenario.list_events(Obstruction):
        is_moved = any(first_s - stack.ramp_s <= t < end_s for t in (stack.first_s, stack.end_s))
        if is_moved and stack.measure_distances(point_m[:, :2])[0] <= STACK_DISTANCE_M:
            kinds.add("stack")
    nearest = np.linalg.norm(points_m[:, :2] - threat.position_m, axis=1).argmin()
    for gap in scenario.list_events(Gap):
        if gap.first_s < end_s and first_s < gap.end_s and nearest in gap.columns:
            kinds.add("gap")
    for shower in scenario.list_events(Shower):
        if shower.first_s < end_s and first_s < shower.end_s + DRYING_S:
            kinds.add("rain")
    return [f"near {kind}" for kind in sorted(kinds) or ["nothing"]]
