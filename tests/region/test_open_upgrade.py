"""Known issue: a leader of release 2287582 ignores citations, and restates an alarm without any."""

import pytest
from msgspec.structs import replace

from gammamesh.model.citations import attach_citations, resolve_citations
from gammamesh.model.decision import BatchReference, Citation, Reason
from tests.desk.scripted_desk import build_decision, build_source


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-earlier-leader-omits-batches.md"
)
def test_an_alarm_that_an_earlier_release_restates_keeps_its_batches():
    citation = Citation(1, 7, (BatchReference(0, 3700, 3800),), (25.0, 200.0))
    alarm = attach_citations(build_decision(0, 1, build_source("0-1")), [citation])
    restated = attach_citations(replace(alarm, sequence=2, reason=Reason.EVIDENCE_GAP), [])
    assert resolve_citations(restated, lambda _: alarm).batches == alarm.batches
