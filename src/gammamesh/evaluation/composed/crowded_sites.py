"""Measures an engine where sources meet: its alarms, its wrong incidents and its `clear`."""

from collections import Counter, defaultdict
from enum import StrEnum

import numpy as np

from gammamesh.evaluation.composed.assignment import (
    Listing,
    assign_incidents,
    find_predecessor,
)
from gammamesh.evaluation.composed.invariants import (
    COVERED_DEADLINE_S,
    HANDOVER_S,
    describe_emitter,
    find_false_clear,
)
from gammamesh.evaluation.composed.results import Findings, Violation
from gammamesh.evaluation.composed.threats import (
    ALARM_ERROR_M,
    GHOST_REACH_M,
    LINGER_S,
    LISTED_ERROR_M,
    MISSED,
    TIMELY,
    Threat,
    is_timely,
    list_threats,
    record_delay,
)
from gammamesh.evaluation.composed.timeline import Timeline, measure_error
from gammamesh.simulator.composed.events import CALIBRATION_S, Emitter

GHOST_S = 30
"""An incident is wrong once it has listed no source for this long in total."""
STARTUP_S = 300
"""A region needs this long after the calibration for its first `clear`."""
SOURCE_REACH_M = 100.0
"""A region need not be `clear` while a source is this near to its rectangle."""
WRONG_INCIDENT = "trials with a wrong incident"


class Mistake(StrEnum):
    """Why an incident lists no source."""

    MISPLACED = "misplaced"
    DUPLICATE = "duplicate"
    STALE = "stale"
    GHOST = "ghost"
    FALSE_ALARM = "false alarm"


def measure_crowded_site(group: str, timeline: Timeline, findings: Findings) -> None:
    """Add the measurements of the campaign `group`. docs/campaigns.md defines each."""
    listings = assign_incidents(timeline)
    for threat in list_threats(timeline.scenario, group):
        own = [item for item in listings if item.emitter is threat.emitter]
        findings.violations += _measure_alarm(threat, own, findings)
        _measure_location(threat, own, findings)
        emitter = threat.emitter
        if emitter.rest_s + COVERED_DEADLINE_S < threat.due_s:
            time_s, detail = find_false_clear(timeline, emitter), describe_emitter(emitter)
            findings.add_trial(f"false clear: {group}", time_s, emitter.position_m, detail)
    _measure_wrong_incidents(group, timeline, listings, findings)
    _measure_ids(group, timeline, listings, findings)
    _measure_clear_time(group, timeline, findings)


def measure_located_alarms(group: str, timeline: Timeline, findings: Findings) -> None:
    """Add only the measurements that the oracle has too. A late alarm is no violation."""
    listings = assign_incidents(timeline)
    for threat in list_threats(timeline.scenario, group):
        _measure_alarm(threat, [i for i in listings if i.emitter is threat.emitter], findings)


def _measure_alarm(threat: Threat, listings: list[Listing], findings: Findings) -> list[Violation]:
    """Return a violation if `threat` is missed or late."""
    emitter, start_s, due_s, labels = threat

    def find_times(max_error_m: float) -> list[tuple[int, int]]:
        return [
            (max(item.first_s, start_s), item.end_s)
            for item in listings
            if item.first_s <= due_s
            and item.end_s > start_s
            and measure_error(item.source, emitter) <= max_error_m
        ]

    listed_times_s = find_times(LISTED_ERROR_M)
    delay_s, located_delay_s = (
        times_s[0][0] - start_s + 1 if times_s else None
        for times_s in (listed_times_s, find_times(ALARM_ERROR_M))
    )
    record_delay(findings, threat, delay_s, located_delay_s)
    is_missed = not any(due_s < end_s for _, end_s in listed_times_s)
    for label in labels:
        findings.add_tally(f"{MISSED}: {label}", is_missed)
    cases = "; ".join(label.partition(", ")[2] for label in labels[1:])
    detail = f"{describe_emitter(emitter)} ({cases}), "
    detail += "never listed" if delay_s is None else f"listed after {delay_s} s"
    if not is_missed and is_timely(located_delay_s):
        return []
    metric, time_s = (MISSED, due_s) if is_missed else (f"no {TIMELY}", start_s)
    return [Violation(f"{metric}: {labels[0]}", time_s, emitter.position_m, detail)]


def _measure_location(threat: Threat, listings: list[Listing], findings: Findings) -> None:
    """Measure the first estimate after `threat.start_s`, and the one at `threat.due_s`."""
    listings = [item for item in listings if threat.start_s < item.end_s]
    last = [item for item in listings if item.first_s <= threat.due_s < item.end_s]
    for name, selected in (("first", listings[:1]), ("last", last)):
        for item in selected:
            error_m = measure_error(item.source, threat.emitter)
            findings.add_sample(f"{name} location error (m): {threat.labels[0]}", error_m)
            for label in threat.labels if name == "last" else threat.labels[:1]:
                is_inside = error_m <= item.source.radius_m
                findings.add_tally(f"{name} 95% circle holds: {label}", is_inside)


def _measure_wrong_incidents(
    group: str, timeline: Timeline, listings: list[Listing], findings: Findings
) -> None:
    """Without any source, an incident is wrong at once."""
    scenario = timeline.scenario
    durations_s: dict[str, Counter[Mistake]] = defaultdict(Counter)
    firsts: dict[tuple[str, Mistake], Listing] = {}
    owners: dict[str, Emitter] = {}
    for item in listings:
        incident_id = item.source.incident
        if item.emitter:
            owners[incident_id] = item.emitter
        if mistake := _classify_listing(item, owners.get(incident_id), timeline.emitters):
            durations_s[incident_id][mistake] += item.end_s - item.first_s
            firsts.setdefault((incident_id, mistake), item)
    mistakes: Counter[Mistake] = Counter()
    for incident_id, durations in durations_s.items():
        if durations.total() >= GHOST_S or not timeline.emitters:
            ((mistake, _),) = durations.most_common(1)
            mistakes[mistake] += 1
            time_s, _, source, *_ = firsts[incident_id, mistake]
            detail = f"{incident_id} of {source.strength_cps:.1f} cps for {durations.total()} s"
            detail += f" ({scenario.variant})" * bool(scenario.variant)
            position_m = source.x_m, source.y_m
            findings.violations.append(Violation(f"{mistake}: {group}", time_s, position_m, detail))
    if scenario.variant:
        for label in (group, f"{group}, {scenario.variant}"):
            findings.add_tally(f"{WRONG_INCIDENT}: {label}", bool(mistakes))
    region_hours = len(scenario.layouts) * (scenario.end_s - CALIBRATION_S) / 3600
    for mistake in Mistake if timeline.emitters else [Mistake.FALSE_ALARM]:
        metric = f"wrong incidents a region-hour: {group}, {mistake}"
        findings.add_tally(metric, mistakes[mistake], region_hours)


def _classify_listing(
    item: Listing, owner: Emitter | None, emitters: list[Emitter]
) -> Mistake | None:
    """`owner` is the last emitter that the incident had. A moving one has no limit on its error."""
    if item.emitter:
        is_moving = item.emitter.travel_s and item.first_s < item.emitter.rest_s + LINGER_S
        return None if is_moving or item.error_m <= LISTED_ERROR_M else Mistake.MISPLACED
    if owner and owner.end_s <= item.first_s:
        return Mistake.STALE
    if item.rival:
        return Mistake.DUPLICATE
    for emitter in emitters:
        times_s = np.arange(
            max(emitter.first_s, item.first_s - LINGER_S), min(emitter.end_s, item.first_s + 1)
        )
        offsets_m = emitter.compute_positions(times_s) - (item.source.x_m, item.source.y_m)
        if (np.linalg.norm(offsets_m, axis=1) <= GHOST_REACH_M).any():
            return Mistake.GHOST
    return Mistake.FALSE_ALARM


def _measure_ids(
    group: str, timeline: Timeline, listings: list[Listing], findings: Findings
) -> None:
    """An id belongs to each source that it describes, or duplicates, for over `HANDOVER_S`."""
    emitters = timeline.emitters
    durations_s: Counter[tuple[str, int]] = Counter()
    first_times_s: dict[tuple[str, int], int] = {}
    indexes = {id(e): emitters.index(find_predecessor(e, emitters) or e) for e in emitters}
    for item in listings:
        if emitter := item.emitter or item.rival:
            key = item.source.incident, indexes[id(emitter)]
            durations_s[key] += item.end_s - item.first_s
            first_times_s.setdefault(key, item.first_s)
    keys = [key for key, duration_s in durations_s.items() if duration_s > HANDOVER_S]
    for emitter in emitters:
        own = [key for key in keys if key[1] == indexes[id(emitter)]]
        if not own:
            continue
        detail = f"{describe_emitter(emitter)}, ids {' '.join(key[0] for key in own)}"
        extra = (key for key in own if not timeline.are_merged(key[0], own[0][0]))
        time_s = next((first_times_s[key] for key in extra), None)
        findings.add_trial(f"extra id: {group}, {emitter.kind}", time_s, emitter.position_m, detail)
        if not emitter.is_neighbor:
            shared_times_s = (
                max(first_times_s[key], first_times_s[other])
                for key in own
                for other in keys
                if other[0] == key[0] and other != key
            )
            metric = f"id shared with another source: {group}"
            findings.add_trial(
                metric, min(shared_times_s, default=None), emitter.position_m, detail
            )


def _measure_clear_time(group: str, timeline: Timeline, findings: Findings) -> None:
    """Measure each region's time without `clear`, `LINGER_S` after any source was near it."""
    scenario = timeline.scenario
    is_free = np.ones_like(timeline.is_clear)
    is_free[:, : CALIBRATION_S + STARTUP_S] = False
    for emitter in timeline.emitters:
        times_s = np.arange(emitter.first_s, min(emitter.end_s + LINGER_S, scenario.end_s))
        positions_m = emitter.compute_positions(times_s)
        for layout in scenario.layouts:
            offsets_m = positions_m - positions_m.clip(layout.bounds_m[:2], layout.bounds_m[2:])
            for time_s in times_s[np.linalg.norm(offsets_m, axis=1) <= SOURCE_REACH_M][
                ::HANDOVER_S
            ]:
                is_free[layout.region, time_s : time_s + LINGER_S] = False
    labels = [group] if timeline.emitters else [group, f"{group}, {scenario.variant}"]
    for label in labels if is_free.any() else ():
        not_clear_count = (is_free & ~timeline.is_clear).sum()
        findings.add_tally(f"time not clear: {label}", not_clear_count, is_free.sum())
