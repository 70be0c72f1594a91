"""Counts the incidents that describe no source, per city-week, shower and stack departure."""

import numpy as np

from gammamesh.evaluation.composed.results import Findings, Violation
from gammamesh.evaluation.composed.timeline import Incident, Timeline
from gammamesh.simulator.composed.events import (
    CALIBRATION_S,
    DRYING_S,
    CounterFault,
    Obstruction,
    Point,
    Scenario,
    Shower,
)
from gammamesh.simulator.composed.scenarios import WEEK_S
from gammamesh.simulator.composed.sites import CITY_DETECTOR_COUNT

NEARBY_M = 100.0
BESIDE_M = 60.0
SEEING_S = 900
"""The time that an engine gets to notice a new obstruction: a slow cell's deadline."""
DEPARTURE_WINDOW_S = 1800
"""An alarm is attributed to a departure within this time in preference to an older one."""


def check_false_alarms(timeline: Timeline, findings: Findings) -> None:
    """Count the incidents without a source, per week of a city's detectors."""
    scenario = timeline.scenario
    city_fraction = len(scenario.site.ids) / CITY_DETECTOR_COUNT
    exposure = city_fraction * (scenario.end_s - CALIBRATION_S) / WEEK_S
    incidents = timeline.list_false_alarms()
    _add_false_alarms(timeline, findings, "false alarms a city-week", incidents, exposure)


def check_shower_alarms(timeline: Timeline, findings: Findings) -> None:
    """Count the incidents without a source, per shower over a whole city."""
    scenario = timeline.scenario
    exposure = len(scenario.site.ids) / CITY_DETECTOR_COUNT * len(scenario.list_events(Shower))
    incidents = timeline.list_false_alarms()
    _add_false_alarms(timeline, findings, "false alarms a city-shower", incidents, exposure)


def check_stack_departures(timeline: Timeline, findings: Findings) -> None:
    """Count every incident without a source against the stacks that left.

    A stack is seen if it arrived after the calibration. An incident that follows no nearby
    departure counts against the seen ones, which have the lower limit.
    """
    scenario = timeline.scenario
    departures = [e for e in scenario.list_events(Obstruction) if e.end_s < scenario.end_s]
    causes = [(item, _find_departure(departures, item)) for item in timeline.list_false_alarms()]
    yard = "declared yard" if scenario.is_yard else "undeclared yard"
    for name, is_seen in (("seen", True), ("unseen", False)):
        incidents = [item for item, cause in causes if (not cause or _is_seen(cause)) == is_seen]
        departure_count = sum(_is_seen(departure) == is_seen for departure in departures)
        metric = f"alarms a departure: {name}, {yard}"
        _add_false_alarms(timeline, findings, metric, incidents, departure_count)
    if not scenario.is_yard:
        findings.add_tally(f"alarms a departure: any, {yard}", len(causes), len(departures))
        warned = [e for e in departures if not _is_seen(e) and _follows_arrival(scenario, e)]
        metric = f"alarms a departure: unseen beside a seen stack, {yard}"
        findings.add_tally(metric, sum(cause in warned for _, cause in causes), len(warned))


def _follows_arrival(scenario: Scenario, departure: Obstruction) -> bool:
    """Return whether a stack arrived within `BESIDE_M`, `SEEING_S` or more before `departure`."""
    return any(
        _is_seen(item)
        and item.first_s + item.ramp_s + SEEING_S <= min(departure.end_s, item.end_s)
        and _measure_distance(item, departure.start_m) <= BESIDE_M
        for item in scenario.list_events(Obstruction)
    )


def _is_seen(obstruction: Obstruction) -> bool:
    return obstruction.first_s >= CALIBRATION_S


def _find_departure(departures: list[Obstruction], incident: Incident) -> Obstruction | None:
    """Return the nearest departure before `incident` within `NEARBY_M`, a recent one if any."""
    candidates = [
        (incident.first_s > item.end_s + item.ramp_s + DEPARTURE_WINDOW_S, distance_m, index)
        for index, item in enumerate(departures)
        if item.end_s <= incident.first_s
        and (distance_m := _measure_distance(item, incident.position_m)) < NEARBY_M
    ]
    return departures[min(candidates)[-1]] if candidates else None


def _measure_distance(obstruction: Obstruction, position_m: Point) -> float:
    return float(obstruction.measure_distances(np.array([position_m]))[0])


def _add_false_alarms(
    timeline: Timeline, findings: Findings, metric: str, incidents: list[Incident], exposure: float
) -> None:
    findings.add_tally(metric, len(incidents), exposure)
    for incident in incidents:
        causes = ", ".join(_list_nearby_events(timeline, incident.first_s, incident.position_m))
        detail = f"{incident.reports[0].source.strength_cps:.1f} cps near: {causes or 'no event'}"
        findings.violations.append(Violation(metric, incident.first_s, incident.position_m, detail))


def _list_nearby_events(timeline: Timeline, time_s: int, position_m: Point) -> list[str]:
    """Return the names of the events within `NEARBY_M` and `DRYING_S` that may explain an alarm."""
    site, names = timeline.scenario.site, set()
    distances_m = np.hypot(site.x_m - position_m[0], site.y_m - position_m[1])
    for event in timeline.scenario.events:
        if not event.first_s <= time_s < event.end_s + DRYING_S:
            continue
        match event:
            case Shower():
                names.add("shower")
            case CounterFault() if distances_m[list(event.columns)].min() < NEARBY_M:
                names.add(event.kind.value)
            case Obstruction() if _measure_distance(event, position_m) < NEARBY_M:
                names.add("stack" if time_s < event.end_s else "departed stack")
    return sorted(names)
