"""A suspicion lasts until the counts exclude a source, explain it, or raise the alarm."""

import math

import numpy as np
import pytest

from gammamesh.engine.background.changes import Change, ChangeKind, build_transient
from gammamesh.engine.detection.change_detector import ChangeDetector
from gammamesh.engine.incidents.lifecycle import Incident, State, Suspicion
from gammamesh.model.decision import Cause, Reason, Verdict
from gammamesh.model.status import DetectorFault
from tests.engine.builders.suspicions import (
    ONSET_S,
    POINT,
    build_site_with_lone_detector,
    list_reasons,
)
from tests.engine.synthetic import START_S, SyntheticSite


def test_repeated_suspicions_are_logged_as_one(monkeypatch):
    """Every 40 s, a review reports a suspect that the counts exclude at once."""
    review = ChangeDetector.review

    def review_with_suspect(reviewer, fit, **options):
        fit = review(reviewer, fit, **options)
        reviewer.due_s = min(reviewer.due_s, (fit.end_s // 10 + 1) * 10 - 1)
        if ONSET_S <= fit.end_s < ONSET_S + 2000 and fit.end_s % 40 == 0:
            reviewer.suspects = [(POINT, Cause.POSSIBLE_SOURCE)]
        return fit

    monkeypatch.setattr(ChangeDetector, "review", review_with_suspect)
    _, decisions = SyntheticSite(3400).replay()
    assert list_reasons(decisions) == [Reason.SUSPECT, Reason.SOURCE_EXCLUDED]


def test_a_source_that_is_wrongly_ended_is_an_item():
    """The end of its change is all that the verifier learns of a lost incident."""
    site, point = build_site_with_lone_detector(0)
    site.add_source(point, 3.5, ONSET_S)
    monitor = site.create_monitor(counts := site.draw_counts())
    monitor.add_counts(START_S, counts[START_S:])
    monitor.advance(ONSET_S - 1)
    excess = site.rates[-1] - site.rates[0]
    change = Change(
        kind=ChangeKind.SOURCE,
        point=point,
        excess=excess,
        variance=0.01 * excess**2,
        start=(ONSET_S, ONSET_S + 1),
    )
    monitor._state.add_change(change)
    monitor.advance(ONSET_S + 1000)
    change.end = ONSET_S + 700, ONSET_S + 701
    last = monitor.advance(ONSET_S + 1040)[-1]
    assert last.verdict is Verdict.UNDECIDED
    items = monitor.review.assessment.items
    assert [math.dist((item.x_m, item.y_m), point) < 1 for item in items] == [True]
    # A suspicion may have been published just before, and the next update waits for its interval.
    assert [last, *monitor.advance(ONSET_S + 1040 + 64)][-1].unverified == tuple(items)


def test_a_quarantine_does_not_move_the_suspicion_of_a_source():
    site = SyntheticSite(600)
    monitor, _ = site.replay()
    suspicions, fit = (
        monitor._review.suspicions,
        monitor._review.history.fit(site.end_s, is_fine=True),
    )
    point = tuple(site.points[44] + (30, 15))
    suspicions.update([(point, Cause.POSSIBLE_SOURCE)], fit)
    monitor._review.quarantines.add(44, DetectorFault.HIGH, site.end_s - 100, 2.0)
    suspicions.update([], fit)
    assert suspicions.get_newest()[:2] == (point, Cause.POSSIBLE_SOURCE)


@pytest.mark.parametrize(("strength_cps", "verdict"), [(0, Verdict.CLEAR), (3.5, Verdict.ALARM)])
def test_a_suspicion_is_tested_on_the_counts_after_a_past_source(strength_cps, verdict):
    """A backfill can give the past source a later end than the suspicion's onset has."""
    site = SyntheticSite(900)
    point = site.points[44] + (10, 8)
    site.add_source(point, strength_cps, START_S + 350)
    monitor = site.create_monitor(counts := site.draw_counts())
    monitor.add_counts(START_S, counts[START_S:])
    monitor.advance(START_S + 200)
    excess_cps = 15 * monitor.review.geometry.compute_responses(np.array([point]))[0]
    monitor._state.add_change(build_transient(tuple(point), excess_cps, (START_S, START_S + 370)))
    onset = START_S, START_S + 100
    suspicion = Suspicion(tuple(point), Cause.POSSIBLE_SOURCE, onset, START_S + 480)
    incident = Incident(state=State.SUSPECT, since_s=monitor.time_s, suspicion=suspicion)
    monitor._state.incidents.append(incident)
    verdicts = [decision.verdict for decision in monitor.advance(site.end_s - 1)]
    assert verdicts[:2] == [Verdict.UNDECIDED, verdict]
