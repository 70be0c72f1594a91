"""P2: each region has one ordered log. P3: what was published is never silently reversed."""

import math
from collections import defaultdict
from itertools import pairwise

from gammamesh.evaluation.history.events import Decision, DecisionRead, IncidentRead, StatusRead
from gammamesh.evaluation.history.files import History
from gammamesh.evaluation.history.report import Report
from gammamesh.evaluation.history.views import RegionView, RunningMaximum, list_events

STATUS_LIFETIME_S = 10.0

Sighting = tuple[float, int, int]
"""(time by which a reader had seen it, desk, sequence)."""


def check_ordering(history: History, views: list[RegionView], report: Report) -> None:
    sightings: list[list[Sighting]] = [
        [(read.end_s, read.desk, status.sequence) for read, status in view.statuses]
        for view in views
    ]
    for read in list_events(history, DecisionRead):
        for receipt in read.receipts:
            sightings[receipt.region].append((read.end_s, read.desk, receipt.sequence))
    _check_contents(history, views, report)
    _check_readers(history, report)
    for view in views:
        _check_log(view, report)
        _check_statuses(view, report)
        _check_freshness(history, view, sightings[view.region], report)
    _check_incidents(history, views, sightings, report)


def _check_contents(history: History, views: list[RegionView], report: Report) -> None:
    for decision in list_events(history, Decision):
        first = views[decision.region].decisions[decision.sequence]
        if decision.digest != first.digest:
            evidence = (
                f"decision {decision.region}/{decision.sequence} is both {first.verdict} at "
                f"{first.time_s} s and {decision.verdict} at {decision.time_s} s"
            )
            report.add_violation("P3 one sequence has two contents", evidence)


def _check_readers(history: History, report: Report) -> None:
    """No reader sees a sequence fall, or a decision list skip or repeat, whichever desk it asks."""
    cursors: dict[tuple[str, int], int] = defaultdict(int)
    desks: dict[str, int] = {}
    for read in history.events:
        if isinstance(read, StatusRead):
            steps = [(status.region, status.sequence, False) for status in read.statuses]
        elif isinstance(read, DecisionRead):
            steps = [(receipt.region, receipt.sequence, True) for receipt in read.receipts]
        else:
            continue
        report.counts["changes of desk by a reader"] += (
            desks.get(read.reader, read.desk) != read.desk
        )
        desks[read.reader] = read.desk
        for region, sequence, is_listed in steps:
            cursor = cursors[read.reader, region]
            if sequence != cursor + 1 if is_listed else sequence < cursor:
                evidence = (
                    f"region {region}: {read.reader} got sequence {sequence} after {cursor}, "
                    f"from desk {read.desk} at {read.end_s:.2f} s"
                )
                report.add_violation("P2 reader sees decisions out of order", evidence)
            cursors[read.reader, region] = sequence


def _check_log(view: RegionView, report: Report) -> None:
    log = [decision for _, decision in sorted(view.decisions.items())]
    last_sequence = max((status.sequence for _, status in view.statuses), default=0)
    if missing := set(range(1, last_sequence + 1)) - set(view.decisions):
        evidence = f"region {view.region}: no desk served sequence {min(missing)}"
        report.add_violation("P2 log has a gap", evidence)
    for earlier, later in pairwise(log):
        if later.log_index < earlier.log_index or later.reading_total < earlier.reading_total:
            evidence = f"decision {view.region}/{later.sequence}: log_index or reading_total falls"
            report.add_violation("P2 decision rests on an older log", evidence)
    report.counts["decisions"] += len(log)


def _check_statuses(view: RegionView, report: Report) -> None:
    """A status is its decision's verdict or undecided, and always lists its open incidents."""
    for seen in view.statuses:
        if (decision := view.decisions.get(seen.status.sequence)) is None:
            if seen.status.sequence == 0 and seen.status.verdict != "undecided":
                report.add_violation("P3 verdict without a decision", str(seen))
            continue
        if seen.status.verdict not in (decision.verdict, "undecided"):
            report.add_violation("P3 verdict without a decision", str(seen))
        incidents = {source.merged_into or source.incident for source in decision.sources}
        if not incidents.issubset(seen.status.open_incidents):
            report.add_violation("P3 status hides a standing alarm", str(seen))
    report.counts["statuses"] += len(view.statuses)


def _check_freshness(
    history: History, view: RegionView, sightings: list[Sighting], report: Report
) -> None:
    """No desk goes back. A verdict includes all that any reader saw before its confirmation."""
    anywhere = RunningMaximum((time_s, sequence) for time_s, _, sequence in sightings)
    by_desk = [
        RunningMaximum((time_s, sequence) for time_s, desk, sequence in sightings if desk == index)
        for index in range(history.manifest.desk_count)
    ]
    for seen in view.statuses:
        read, status = seen
        start_s = read.start_s - history.manifest.clock_error_s
        if status.sequence < by_desk[read.desk].get_maximum(start_s):
            report.add_violation("P2 desk goes back to an older decision", str(seen))
        if status.verdict == "undecided":
            continue
        report.counts["confirmed verdicts"] += read.is_confirmed
        age_s = math.inf if status.confirmed_age_s is None else status.confirmed_age_s
        if age_s > STATUS_LIFETIME_S:
            report.add_violation("P4 verdict with an expired confirmation", str(seen))
        confirmed_after_s = start_s if read.is_confirmed else start_s - STATUS_LIFETIME_S
        if status.sequence < (newest := anywhere.get_maximum(confirmed_after_s)):
            report.add_violation("P2 stale read", f"{seen}; a reader had seen {newest}")


def _check_incidents(
    history: History, views: list[RegionView], sightings: list[list[Sighting]], report: Report
) -> None:
    """Once a desk has served an alarm, it lists the incident until an operator closes it."""
    due_times_s: list[dict[str, float]] = [{} for _ in range(history.manifest.desk_count)]
    for view in views:
        for time_s, desk, sequence in sightings[view.region]:
            for source in view.decisions[sequence].sources if sequence in view.decisions else ():
                earlier_s = due_times_s[desk].get(source.incident, math.inf)
                due_times_s[desk][source.incident] = min(earlier_s, time_s)
    for read in list_events(history, IncidentRead):
        for incident, due_s in due_times_s[read.desk].items():
            is_due = due_s < read.start_s - history.manifest.clock_error_s
            if is_due and read.states.get(incident, "closed") == "closed":
                evidence = f"desk {read.desk} lacks {incident} at {read.start_s:.2f} s"
                report.add_violation("P3 incident vanishes without a disposition", evidence)
        report.counts["incident lists"] += 1
