"""A backfill that holds the onset of an accepted source does not list that source again."""

import math

import pytest

from gammamesh.model.decision import Acceptance
from gammamesh.model.reading import NO_READING
from tests.engine.synthetic import START_S, SyntheticSite, build_layout

SEED, POINT, ONSET_S = 5_800_227, (140.0, 130.0), START_S + 100
OUTAGE_S = range(ONSET_S - 30, ONSET_S + 5)
ACCEPTANCE_S, FAILOVER_S, BACKFILL_S = ONSET_S + 100, ONSET_S + 160, ONSET_S + 180
STEP_S = 2


def accept_source(monitor, source):
    acceptance = Acceptance(
        key=7,
        x_m=source.x_m,
        y_m=source.y_m,
        radius_m=15.0,
        time_s=ACCEPTANCE_S - 10,
        incidents=(source.incident,),
        max_strength_cps=1.3 * source.strength_cps,
    )
    return monitor.accept_background(acceptance)


def list_sources_after_acceptance(has_backfill):
    """The outage also holds a brief source 45 m away. Its seconds arrive newest first."""
    site = SyntheticSite(450, SEED, build_layout(7, seed=SEED))
    site.add_source(POINT, 30, ONSET_S)
    site.add_source((160.0, 90.0), 8, ONSET_S - 20, ONSET_S - 8)
    counts = site.draw_counts()
    timely_counts, late_seconds = counts.copy(), list(OUTAGE_S) * has_backfill
    timely_counts[OUTAGE_S] = NO_READING
    monitors, log = [site.create_monitor(counts) for _ in range(2)], []
    for time_s in range(START_S, site.end_s, STEP_S):
        late_s = late_seconds.pop() if time_s >= BACKFILL_S and late_seconds else None
        for monitor in monitors:
            monitor.add_counts(time_s, timely_counts[time_s : time_s + STEP_S])
            if late_s is not None:
                monitor.add_counts(late_s, counts[late_s : late_s + 1])
        decisions = monitors[0].advance(time_s + STEP_S - 1)
        if time_s == ACCEPTANCE_S:
            decisions.append(accept_source(monitors[0], (log + decisions)[-1].sources[0]))
        for follower in monitors[1:]:
            for decision in decisions:
                follower.advance_as_follower(decision.time_s)
                follower.apply_decision(decision)
            follower.advance_as_follower(time_s + STEP_S - 1)
        log += decisions
        if time_s == FAILOVER_S:
            del monitors[0]
    sources = (source for item in log if item.time_s > FAILOVER_S for source in item.sources)
    return [source for source in sources if math.dist((source.x_m, source.y_m), POINT) < 20]


def test_a_backfill_does_not_list_an_accepted_source_again():
    if list_sources_after_acceptance(has_backfill=False):
        pytest.fail("the control, without the backfill, lists the accepted source again")
    assert not list_sources_after_acceptance(has_backfill=True)
