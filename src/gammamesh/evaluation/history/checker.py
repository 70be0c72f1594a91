"""Runs every check on a history. docs/reliability.md lists the rules."""

from gammamesh.evaluation.history.events import Failure
from gammamesh.evaluation.history.files import History
from gammamesh.evaluation.history.ordering import check_ordering
from gammamesh.evaluation.history.readings import check_readings
from gammamesh.evaluation.history.recovery import check_recovery
from gammamesh.evaluation.history.report import Report
from gammamesh.evaluation.history.verdicts import check_verdicts
from gammamesh.evaluation.history.views import build_views, list_events


def check_history(history: History) -> Report:
    report, views = Report(), build_views(history)
    for check in (check_readings, check_ordering, check_verdicts, check_recovery):
        check(history, views, report)
    for failure in list_events(history, Failure):
        report.add_violation("crash", f"at {failure.time_s:.1f} s: {failure.description}")
    for view in views:
        if not (view.statuses and view.decisions and len(view.stamps.keys)):
            evidence = f"region {view.region} lacks statuses, decisions or readings"
            report.add_violation("history is incomplete", evidence)
    report.check_limits()
    return report
