"""A region stays clear beside an accepted source."""

import pytest

from gammamesh.model.decision import Acceptance, Verdict
from tests.engine.builders.acceptances import accept_source, start_monitor
from tests.engine.synthetic import START_S, SyntheticSite


def test_the_verdict_does_not_alternate_after_an_acceptance():
    site = SyntheticSite(1500)
    site.add_source((180, 200), 8.0, START_S + 100)
    counts = site.draw_counts()
    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, counts[START_S:])
    (source,) = monitor.advance(START_S + 160)[-1].sources
    monitor.accept_background(
        Acceptance(key=1, x_m=source.x_m, y_m=source.y_m, radius_m=25, time_s=monitor.time_s)
    )
    verdicts = [decision.verdict for decision in monitor.advance(site.end_s - 1)]
    assert verdicts[-1] is Verdict.CLEAR and verdicts.count(Verdict.CLEAR) == 1


def accept_source_and_items(strength_cps):
    """Return the decisions of a minute after the acceptance, and those after that of its items."""
    site = SyntheticSite(700)
    site.add_source((180, 200), strength_cps, START_S + 100)
    monitor = start_monitor(site)
    (source,) = monitor.advance(START_S + 400)[-1].sources
    monitor.accept_background(accept_source(source, monitor.time_s))
    decisions = monitor.advance(START_S + 460)
    for key, item in enumerate(decisions[-1].unverified, 10):
        circle = {"x_m": item.x_m, "y_m": item.y_m, "radius_m": item.radius_m}
        monitor.accept_background(
            Acceptance(key=key, **circle, time_s=monitor.time_s, max_strength_cps=0.0)
        )
    return decisions, monitor.advance(site.end_s - 1)


def test_what_a_strong_accepted_source_hides_is_listed_at_once_and_can_be_accepted():
    before, after = accept_source_and_items(60.0)
    assert Verdict.CLEAR not in {item.verdict for item in before}
    assert before[-1].unverified
    assert Verdict.CLEAR in {item.verdict for item in after}


@pytest.mark.xfail(raises=AssertionError, reason="journal/bug-strong-accepted-source.md")
def test_a_region_is_clear_beside_an_accepted_source_of_300_cps():
    assert Verdict.CLEAR in {item.verdict for item in accept_source_and_items(300.0)[1]}
