"""Delays, location errors and time spent `clear`. Each function adds them to `findings`."""

import math

import numpy as np

from gammamesh.evaluation.composed.results import Findings
from gammamesh.evaluation.composed.timeline import (
    Timeline,
    measure_error,
)
from gammamesh.evaluation.matching import MIN_MATCH_DISTANCE_M
from gammamesh.simulator.composed.conditions import Condition
from gammamesh.simulator.composed.events import DAY_S, DRYING_S, Gap, Shower
from gammamesh.simulator.composed.scenarios import FIRST_SHOWER_WATCH_S, READY_S

ALARM_DEADLINE_S = 90
RAIN_TAIL_S = 3600
RAIN_CONDITIONS = (Condition.FIRST_SHOWER, Condition.LEARNED_SHOWER, Condition.AFTER_SHOWER)


def measure_delays(timeline: Timeline, findings: Findings) -> None:
    """Time each first alarm from the source's arrival, or from the end of a gap. A miss is None."""
    gap_end_s = max((gap.end_s for gap in timeline.scenario.list_events(Gap)), default=0)
    for emitter in timeline.emitters:
        first_s = max(emitter.first_s, gap_end_s)
        reports = timeline.list_reports(emitter)
        delay_s = reports[0].first_s - first_s + 1 if reports else None
        is_in_time = delay_s is not None and delay_s <= ALARM_DEADLINE_S
        findings.add_sample(f"delay (s): {emitter.kind}", delay_s)
        findings.add_tally(f"alarm within 90 s: {emitter.kind}", is_in_time)
        if emitter.kind in RAIN_CONDITIONS:
            findings.add_tally("alarm within 90 s: rain", is_in_time)
        if emitter.kind == Condition.FIRST_SHOWER:
            is_found = delay_s is not None and delay_s <= FIRST_SHOWER_WATCH_S
            findings.add_tally("alarm within 4 hours: first_shower", is_found)
        is_suspected = any(
            first_s <= decision.time_s < first_s + ALARM_DEADLINE_S
            and decision.suspect_m is not None
            and math.dist(decision.suspect_m, emitter.position_m) <= MIN_MATCH_DISTANCE_M
            for decision in timeline.trace.decisions
        )
        metric = f"alarm or suspect within 90 s: {emitter.kind}"
        findings.add_tally(metric, is_in_time or is_suspected)


def measure_dry_clear_time(timeline: Timeline, findings: Findings) -> None:
    """Measure the dry time without `clear`, from the end of startup until the first source."""
    is_dry = np.ones(timeline.scenario.end_s, bool)
    is_dry[:READY_S] = False
    for emitter in timeline.emitters:
        is_dry[emitter.first_s :] = False
    for shower in timeline.scenario.list_events(Shower):
        is_dry[shower.first_s : shower.end_s + DRYING_S] = False
    is_clear = timeline.is_clear[:, is_dry]
    findings.add_tally("dry time not clear", (~is_clear).sum(), is_clear.size)
    is_dry[:DAY_S] = False
    if is_dry.any():
        is_clear = timeline.is_clear[:, is_dry]
        findings.add_tally("dry time not clear: after a day", (~is_clear).sum(), is_clear.size)


def measure_yard_clear_time(timeline: Timeline, findings: Findings) -> None:
    """Measure the time `clear` from the end of startup, while stacks come and go."""
    is_clear = timeline.is_clear[:, READY_S:]
    name = "declared" if timeline.scenario.is_yard else "undeclared"
    findings.add_tally(f"time clear: {name} yard", is_clear.sum(), is_clear.size)


def measure_rain_clear_time(timeline: Timeline, findings: Findings) -> None:
    """Measure the time `clear` during each shower and the hour after it."""
    for index, shower in enumerate(timeline.scenario.list_events(Shower)):
        is_clear = timeline.is_clear[:, shower.first_s : shower.end_s + RAIN_TAIL_S]
        condition = Condition.LEARNED_SHOWER if index else Condition.FIRST_SHOWER
        findings.add_tally(f"time clear: {condition}", is_clear.sum(), is_clear.size)


def measure_removals(timeline: Timeline, findings: Findings) -> None:
    """Measure when the alarm of a removed source ends, and the error of its last position."""
    for emitter in timeline.emitters:
        incidents = timeline.list_incidents(emitter)
        last = max(incidents, key=lambda incident: incident.end_s, default=None)
        if last is not None and last.end_s >= emitter.end_s:
            delay_s = last.end_s - emitter.end_s if last.end_s < timeline.scenario.end_s else None
            findings.add_sample(f"alarm end (s): {emitter.kind}", delay_s)
            error_m = measure_error(last.reports[-1].source, emitter)
            findings.add_sample("last position error (m)", error_m)


def measure_circles(timeline: Timeline, findings: Findings) -> None:
    """Count the 95% circles that hold their source 2 minutes after it is at rest and in alarm."""
    for emitter in timeline.emitters:
        reports = timeline.list_reports(emitter)
        if reports and emitter.kind in (Condition.DRY, Condition.BEAMED, Condition.MOVING):
            time_s = max(reports[0].first_s, emitter.rest_s) + 120
            source = [report for report in reports if report.first_s <= time_s][-1].source
            is_inside = measure_error(source, emitter) <= source.radius_m
            findings.add_tally(f"95% circle holds: {emitter.kind}", is_inside)
