"""The table from a region's condition to its verdict."""

from collections.abc import Callable
from typing import NamedTuple

from gammamesh.engine.verdict.verification import Assessment
from gammamesh.model.decision import Cause, Reason, Verdict


class Condition(NamedTuple):
    """What a region without an incident knows. `suspect_cause` is None without a suspect."""

    assessment: Assessment
    is_calibrating: bool = False
    has_lost_signal: bool = False
    suspect_cause: Cause | None = None
    has_border_source: bool = False
    has_strong_source: bool = False
    has_unscored_readings: bool = False
    has_unresolved_drop: bool = False


_RULES: tuple[tuple[Callable[[Condition], bool], Reason, Cause | None], ...] = (
    (lambda c: c.has_lost_signal, Reason.SIGNAL_LOST, Cause.POSSIBLE_SOURCE),
    (lambda c: c.is_calibrating, Reason.CALIBRATING, Cause.STARTUP),
    (lambda c: c.suspect_cause is not None, Reason.SUSPECT, None),
    (lambda c: c.has_border_source, Reason.NEIGHBOR_SOURCE, Cause.STRONG_NEIGHBOR),
    (lambda c: c.assessment.is_half_silent, Reason.DETECTORS_SILENT, Cause.OUTAGE),
    (lambda c: c.has_unscored_readings, Reason.GATHERING_EVIDENCE, Cause.OUTAGE),
    (lambda c: c.has_unresolved_drop, Reason.GATHERING_EVIDENCE, Cause.OBSTRUCTION),
    (lambda c: c.assessment.is_excluded, Reason.SOURCE_EXCLUDED, None),
    (lambda c: c.assessment.cause is Cause.STRONG_NEIGHBOR, Reason.NEIGHBOR_SOURCE, None),
    (lambda c: c.assessment.is_coverage_lost, Reason.COVERAGE_LOST, None),
    (lambda c: bool(c.assessment.items), Reason.UNVERIFIED, None),
    (lambda c: True, Reason.GATHERING_EVIDENCE, None),
)
"""The first rule that holds applies. An open incident, which is `alarm`, precedes them all.

A rule without a cause takes the suspect's, or else the assessment's. A neighbor's source that is
not strong is a possible source.
"""


def choose_verdict(condition: Condition) -> tuple[Verdict, Reason, Cause | None]:
    _, reason, cause = next(rule for rule in _RULES if rule[0](condition))
    if reason is Reason.SOURCE_EXCLUDED:
        return Verdict.CLEAR, reason, None
    cause = cause or condition.suspect_cause or condition.assessment.cause
    if cause is Cause.STRONG_NEIGHBOR and not condition.has_strong_source:
        cause = Cause.POSSIBLE_SOURCE
    return Verdict.UNDECIDED, reason, cause
