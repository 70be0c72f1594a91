"""The table from a region's condition to its verdict."""

from collections.abc import Callable
from typing import NamedTuple

from gammamesh.engine.assessment import Assessment
from gammamesh.model.decision import Reason, Verdict


class Condition(NamedTuple):
    """What a region without an incident knows."""

    assessment: Assessment
    is_calibrating: bool = False
    has_lost_signal: bool = False
    has_suspect: bool = False
    has_border_source: bool = False
    has_neighbor_source: bool = False
    is_disturbed: bool = False


_RULES: tuple[tuple[Callable[[Condition], bool], Verdict, Reason], ...] = (
    (lambda c: c.has_lost_signal, Verdict.UNDECIDED, Reason.SIGNAL_LOST),
    (lambda c: c.is_calibrating, Verdict.UNDECIDED, Reason.CALIBRATING),
    (lambda c: c.has_suspect, Verdict.UNDECIDED, Reason.SUSPECT),
    (lambda c: c.has_border_source, Verdict.UNDECIDED, Reason.NEIGHBOR_SOURCE),
    (lambda c: c.assessment.is_half_silent, Verdict.UNDECIDED, Reason.DETECTORS_SILENT),
    (lambda c: c.is_disturbed, Verdict.UNDECIDED, Reason.GATHERING_EVIDENCE),
    (lambda c: c.assessment.is_excluded, Verdict.CLEAR, Reason.SOURCE_EXCLUDED),
    (lambda c: c.has_neighbor_source, Verdict.UNDECIDED, Reason.NEIGHBOR_SOURCE),
    (lambda c: c.assessment.is_coverage_lost, Verdict.UNDECIDED, Reason.COVERAGE_LOST),
)
"""The first rule that holds gives the verdict. An open incident, which is `alarm`, precedes all."""


def choose_verdict(condition: Condition) -> tuple[Verdict, Reason]:
    for is_met, verdict, reason in _RULES:
        if is_met(condition):
            return verdict, reason
    return Verdict.UNDECIDED, Reason.GATHERING_EVIDENCE
