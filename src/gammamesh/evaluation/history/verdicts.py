"""P4: sources raise alarms, and nothing is clear without evidence. P5: no false alarms."""

import math
from bisect import bisect
from collections import defaultdict
from itertools import combinations

from gammamesh.evaluation.history.events import (
    CellClass,
    CoverageRead,
    Decision,
    Fault,
    Manifest,
    Source,
)
from gammamesh.evaluation.history.files import History
from gammamesh.evaluation.history.ordering import STATUS_LIFETIME_S
from gammamesh.evaluation.history.outages import find_interval, has_overlap
from gammamesh.evaluation.history.report import Report
from gammamesh.evaluation.history.scoring import check_explanations, check_scored
from gammamesh.evaluation.history.views import RegionView, list_events
from gammamesh.evaluation.matching import (
    MAX_MATCH_DISTANCE_M,
    compute_match_distance,
    find_nearest_source,
)
from gammamesh.model.address import is_detector
from gammamesh.simulator.ground_truth.scenario import SourceTruth

ALARM_DEADLINE_S = 90.0
ALARM_PROBABILITY = 0.99
CLEAR_DEADLINES_S: dict[CellClass, float] = {"covered": 180.0, "slow": 900.0, "blind": math.inf}
"""`clear` excludes a target source that appeared this long ago, by the class of its cell."""
SILENCE_DEADLINE_S = 30.0
"""The documents give no deadline for noticing silent detectors; this is three status lifetimes."""
EVIDENCE_AGE_ERROR_S = 3.0
"""The desk adds no transport time to a reported age, and readings may be 2 s early."""
KEPT_COVERAGE_FRACTION = 0.5
"""The promise is 0.8 of the planned area, which readers cannot see; they see the largest so far."""
STRONG_FACTOR = 2.5
"""At this multiple of the target strength, a miss in a covered cell is not left to chance."""
RESTART_ALLOWANCE_S = 30.0
TRANSPORT_DEADLINE_S = 15.0

Match = tuple[Decision, Source]


def check_verdicts(history: History, views: list[RegionView], report: Report) -> None:
    for view in views:
        _check_outages(view, report)
        _check_coverage(view, report)
        check_explanations(history.manifest, view, report)
    matches = _match_incidents(history, report)
    _check_takeovers(history.manifest, matches, report)
    surveys: dict[int, list[CoverageRead]] = defaultdict(list)
    for read in sorted(list_events(history, CoverageRead), key=lambda read: read.start_s):
        surveys[read.source_index].append(read)
    for index, source_matches in enumerate(matches):
        _check_source(history, views, index, source_matches, surveys[index], report)


def _check_outages(view: RegionView, report: Report) -> None:
    for seen in view.statuses:
        read, status = seen
        if find_interval(view.outages.silent, read.start_s - SILENCE_DEADLINE_S, read.end_s):
            report.counts["statuses while half of the detectors were silent"] += 1
            if status.verdict == "clear":
                report.add_violation("P4 clear without detectors", str(seen))
        since_s = read.start_s if read.is_confirmed else read.start_s - STATUS_LIFETIME_S
        outage = find_interval(view.outages.unconfirmable[read.desk], since_s, read.end_s)
        if outage is None:
            continue
        report.counts["statuses without a reachable majority"] += 1
        evidence = f"{seen}; the outage began at {outage[0]:.2f} s"
        if status.verdict != "undecided":
            report.add_violation(f"P4 {status.verdict} without a majority", evidence)
        age_s = status.evidence_age_s
        if status.sequence and (age_s or 0) < read.start_s - outage[0] - EVIDENCE_AGE_ERROR_S:
            report.add_violation("P4 evidence age understated", f"{evidence}; age {age_s}")


def _check_coverage(view: RegionView, report: Report) -> None:
    """A fall of the covered area must end `clear`. A history cannot tell a learned yard from it."""
    earlier_fraction = 0.0
    for seen in view.statuses:
        if seen.status.verdict == "clear":
            fraction = seen.status.covered_fraction
            if fraction < KEPT_COVERAGE_FRACTION * earlier_fraction:
                evidence = f"{seen}; {fraction} after {earlier_fraction} covered"
                report.add_violation("P4 clear after losing coverage", evidence)
                return
            earlier_fraction = max(earlier_fraction, fraction)


def _match_incidents(history: History, report: Report) -> list[list[Match]]:
    """Return each true source's reports. An incident that never matches one is a false alarm.

    The hotspots, cargo and patients of the traffic are true sources too, and its stacks are not.
    """
    truths, traffic = history.manifest.sources, history.manifest.traffic
    candidates: list[tuple[Match, int, float, float]] = []
    unmatched: list[tuple[Decision, Source, float]] = []
    traffic_incidents: set[str] = set()
    for decision in list_events(history, Decision):
        for source in decision.sources:
            position_m = source.x_m, source.y_m
            index, error_m = find_nearest_source(position_m, decision.time_s, truths)
            route_error_m = traffic.measure_distance(position_m, source.last_s)
            limit_m = compute_match_distance(source.radius_m)
            if error_m <= limit_m:
                candidates.append(((decision, source), index, error_m, route_error_m))
            elif route_error_m <= limit_m:
                traffic_incidents.add(source.incident)
            else:
                unmatched.append((decision, source, min(error_m, route_error_m)))
    matches: list[list[Match]] = [[] for _ in truths]
    for (decision, source), index, error_m, route_error_m in candidates:
        # A source on a road is near every vehicle's route, so the route alone does not decide.
        if source.incident not in traffic_incidents or error_m <= route_error_m:
            matches[index].append((decision, source))
    if traffic_incidents:
        report.counts["incidents of the traffic"] = len(traffic_incidents)
    matched = traffic_incidents | {source.incident for pairs in matches for _, source in pairs}
    reported: set[str] = set()
    for decision, source, error_m in unmatched:
        evidence = (
            f"decision {decision.region}/{decision.sequence} at {decision.time_s} s puts "
            f"{source.incident}, {source.strength_cps:.1f} cps, at ({source.x_m:.0f}, "
            f"{source.y_m:.0f}), {error_m:.0f} m from a source"
        )
        is_false = source.incident not in matched
        if source.incident not in reported and (is_false or error_m > 2 * source.radius_m):
            reported.add(source.incident)
            report.add_violation("P5 false alarm" if is_false else "P2 wrong location", evidence)
    return matches


def _check_takeovers(manifest: Manifest, matches: list[list[Match]], report: Report) -> None:
    """No incident describes two sources that are too far apart for one report to match both."""
    incidents = [{source.incident for _, source in pairs} for pairs in matches]
    for pair in combinations(range(len(matches)), 2):
        shared = incidents[pair[0]] & incidents[pair[1]]
        first, second = (manifest.sources[index] for index in pair)
        distance_m = math.dist((first.x_m, first.y_m), (second.x_m, second.y_m))
        if shared and distance_m > 2 * MAX_MATCH_DISTANCE_M:
            names = " and ".join(map(manifest.describe_source, pair))
            report.add_violation("one incident has several sources", f"{sorted(shared)}: {names}")


def _has_detector_fault(history: History, region: int, start_s: float, end_s: float) -> bool:
    owners = history.manifest.detector_regions
    return any(
        has_overlap([(fault.requested_s, fault.end_s)], start_s, end_s)
        and not {"reroute", "restart", "backfill"}.isdisjoint(fault.recoveries)
        and any(is_detector(address) and owners[address] == region for address in fault.affected)
        for fault in list_events(history, Fault)
    )


def _check_source(
    history: History,
    views: list[RegionView],
    source_index: int,
    matches: list[Match],
    surveys: list[CoverageRead],
    report: Report,
) -> None:
    manifest, truth = history.manifest, history.manifest.sources[source_index]
    view = views[manifest.find_region(truth.x_m, truth.y_m)]
    name = manifest.describe_source(source_index)
    onset_class = surveys[0].cell_class if surveys else "blind"
    is_covered = onset_class == "covered"
    report.counts["sources"] += 1
    is_strong = truth.strength_cps >= STRONG_FACTOR * manifest.target_strength_cps
    arrivals = [
        (views[decision.region].arrivals_s.get(decision.sequence, math.inf), decision.time_s)
        for decision, _ in matches
    ]
    arrival_s, scored_s = min(arrivals, default=(math.inf, 0))
    check_scored(manifest, view, source_index, arrival_s, report)
    deadline_s = truth.start_s + ALARM_DEADLINE_S
    is_served = not (
        has_overlap(view.outages.unreachable, truth.start_s - RESTART_ALLOWANCE_S, deadline_s)
        or _has_detector_fault(history, view.region, truth.start_s, deadline_s)
    )
    delay_s = arrival_s - truth.start_s
    if not is_covered or not is_served:
        kind = "after an outage" if is_covered else "outside covered cells"
        report.add_sample(f"time to alarm {kind} (s)", delay_s, name)
    elif is_strong:
        report.add_sample("P4 time to alarm, strong source (s)", delay_s, name, ALARM_DEADLINE_S)
    else:
        label = "P4 time to alarm, target strength (s)"
        report.add_sample(label, delay_s, name, ALARM_DEADLINE_S, ALARM_PROBABILITY)
    if is_served and matches and not has_overlap(view.outages.unreachable, scored_s, arrival_s):
        label, transport_s = "P4 transport of the first alarm (s)", arrival_s - scored_s - 1
        report.add_sample(label, transport_s, name, TRANSPORT_DEADLINE_S, ALARM_PROBABILITY)
    if is_covered and is_strong and not matches:
        report.add_violation("P4 strong source never raises an alarm", name)
    if truth.strength_cps >= manifest.target_strength_cps:
        allowance_s = (
            ALARM_DEADLINE_S if is_covered and is_strong else CLEAR_DEADLINES_S[onset_class]
        )
        _check_clear(view, truth, allowance_s, surveys, name, report)
    merged = {source.incident for _, source in matches if source.merged_into}
    incidents = {source.incident for _, source in matches} - merged
    if len(incidents) > 1:
        report.add_violation("one source has several incidents", f"{name}: {sorted(incidents)}")


def _check_clear(
    view: RegionView,
    truth: SourceTruth,
    onset_allowance_s: float,
    surveys: list[CoverageRead],
    name: str,
    report: Report,
) -> None:
    """A cell that was blind at the onset, as in an outage, has a deadline once it recovers."""
    last_s = math.inf if truth.end_s is None else truth.end_s
    for seen in view.statuses:
        index = bisect(surveys, seen.read.start_s, key=lambda survey: survey.start_s)
        adjacent = surveys[max(index - 1, 0) : index + 1]
        current_s = max((CLEAR_DEADLINES_S[item.cell_class] for item in adjacent), default=math.inf)
        first_s = truth.start_s + min(onset_allowance_s, current_s) + STATUS_LIFETIME_S
        is_due = first_s < seen.read.start_s < last_s
        report.counts["statuses over a source past its deadline"] += is_due
        if is_due and seen.status.verdict == "clear":
            report.add_violation("P4 clear with a source present", f"{name}; {seen}")
            return
