"""A region stays clear beside an accepted source."""

from gammamesh.model.decision import Acceptance, Verdict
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
