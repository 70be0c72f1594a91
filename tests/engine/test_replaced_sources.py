"""A source takes neither the id nor the acceptance of an earlier one that late readings show."""

import math

import pytest

from gammamesh.engine import PAGE_S
from gammamesh.model.decision import EndReason
from tests.engine.builders import backfill
from tests.engine.builders.acceptances import accept_source
from tests.engine.builders.backfill import replay_with_outage
from tests.engine.synthetic import START_S, SyntheticSite, build_layout, list_incidents

POINT, NEARBY_POINT = (140.0, 130.0), (143.0, 132.0)
OUTAGE_S = range(START_S + 130, START_S + 230)
STEP_S = 2


def build_site(seed, duration_s):
    return SyntheticSite(duration_s, seed, build_layout(7, seed=seed))


def build_replaced_site(seed, *, end_s=None):
    """The first source leaves early in the outage, and the second arrives 70 s later."""
    site = build_site(seed, 520)
    site.add_source(POINT, 20, START_S + 25, OUTAGE_S.start + 8)
    site.add_source(NEARBY_POINT, 20, OUTAGE_S.start + 78, end_s)
    return site


def replay_with_backfill(site, backfill_s, *, is_accepted=False, failover_s=None):
    """Return the log. From `backfill_s` on, each step delivers 4 seconds of `OUTAGE_S`."""
    counts, log = site.draw_counts(), []
    monitors = [site.create_monitor(counts) for _ in range(1 + (failover_s is not None))]
    for time_s in range(START_S, site.end_s, STEP_S):
        late_s = OUTAGE_S.start + 2 * (time_s - backfill_s)
        for monitor in monitors:
            if time_s not in OUTAGE_S:
                monitor.add_counts(time_s, counts[time_s : time_s + STEP_S])
            if late_s in OUTAGE_S:
                monitor.add_counts(late_s, counts[late_s : late_s + 2 * STEP_S])
        decisions = monitors[0].advance(time_s + STEP_S - 1)
        if is_accepted and time_s == OUTAGE_S.start - 10:
            (source,) = (log + decisions)[-1].sources
            decisions.append(monitors[0].accept_background(accept_source(source, time_s)))
        for follower in monitors[1:]:
            for decision in decisions:
                follower.advance_as_follower(decision.time_s)
                follower.apply_decision(decision)
            follower.advance_as_follower(time_s + STEP_S - 1)
        log += decisions
        if time_s == failover_s:
            del monitors[0]
    return log


def list_end_reasons(decisions):
    return [(item.incident, item.reason) for decision in decisions for item in decision.ended]


@pytest.mark.parametrize("seed", range(3))
def test_a_live_source_does_not_continue_a_past_visit_that_is_still_listed(seed):
    site = build_site(seed, 620)
    site.add_source(POINT, 20, START_S + 55, START_S + 205)
    site.add_source(NEARBY_POINT, 20, arrival_s := START_S + 510)
    decisions = replay_with_outage(site, START_S + 50, START_S + 310, runs_per_s=1)
    past_ids = list_incidents([item for item in decisions if item.time_s < arrival_s])
    live_ids = {s.incident for item in decisions for s in item.sources if s.last_s > arrival_s}
    assert past_ids and len(live_ids) == 1 and live_ids.isdisjoint(past_ids)


def test_late_readings_of_a_past_visit_do_not_backdate_a_live_source(monkeypatch):
    """The live source has its own id when a further part of the visit arrives."""
    monkeypatch.setattr(backfill, "RUN_S", 60)
    site = SyntheticSite(560, 1)
    for index, (x_m, y_m) in enumerate([(80, 80), (310, 110), (170, 310)]):
        site.add_source((x_m, y_m), 20, START_S + 55 + 6 * index, START_S + 205 + 6 * index)
        site.add_source((x_m + 4, y_m + 3), 20, START_S + 510 + 6 * index)
    decisions = replay_with_outage(site, START_S + 50, START_S + 310, runs_per_s=1)
    assert len(list_incidents(decisions)) == 6
    assert not any(source.merged_into for item in decisions for source in item.sources)


@pytest.mark.parametrize("seed", range(3))
def test_separate_visits_in_one_backfill_have_separate_ids(seed):
    site = build_site(seed, 700)
    site.add_source(POINT, 20, START_S + 60, START_S + 130)
    site.add_source(NEARBY_POINT, 20, START_S + 250, START_S + 320)
    decisions = replay_with_outage(site, START_S + 50, START_S + 350, runs_per_s=4)
    assert len(list_incidents(decisions)) == 2


@pytest.mark.parametrize("failover_s", [None, OUTAGE_S.stop + 20, OUTAGE_S.stop + 180])
@pytest.mark.parametrize("seed", range(3))
def test_a_pause_in_late_readings_ends_the_incident_and_opens_another(seed, failover_s):
    decisions = replay_with_backfill(
        build_replaced_site(seed), OUTAGE_S.stop + 10, failover_s=failover_s
    )
    first_id, (source,) = get_first_id(decisions), decisions[-1].sources
    assert list_end_reasons(decisions) == [(first_id, EndReason.SIGNAL_LOST)]
    assert source.onset_s > OUTAGE_S.start + 8


def get_first_id(decisions):
    return next(source.incident for decision in decisions for source in decision.sources)


@pytest.mark.parametrize("failover_s", [None, OUTAGE_S.stop + 180])
@pytest.mark.parametrize("seed", range(3))
def test_a_source_that_replaces_an_accepted_one_in_an_outage_alarms(seed, failover_s):
    decisions = replay_with_backfill(
        build_replaced_site(seed), OUTAGE_S.stop + 10, is_accepted=True, failover_s=failover_s
    )
    (source,) = decisions[-1].sources
    assert source.incident != get_first_id(decisions)
    assert len(list_incidents(decisions)) == 2


@pytest.mark.parametrize("seed", range(3))
def test_a_replacement_that_has_left_before_the_backfill_alarms_as_a_past_source(seed):
    site = build_replaced_site(seed, end_s=OUTAGE_S.stop + 40)
    decisions = replay_with_backfill(site, OUTAGE_S.stop + 130)
    assert len(list_incidents(decisions)) == 2 and not decisions[-1].sources


@pytest.mark.parametrize("seed", range(3))
def test_a_source_that_stands_through_an_outage_keeps_its_id(seed):
    site = build_site(seed, 450)
    site.add_source(POINT, 6, START_S + 25)
    decisions = replay_with_backfill(site, OUTAGE_S.stop + 10)
    assert len(list_incidents(decisions)) == 1 and not list_end_reasons(decisions)


@pytest.mark.parametrize("seed", range(3))
def test_a_brief_source_in_an_outage_does_not_count_as_an_accepted_one_nearby(seed):
    site, point = build_site(seed, 450), (185.0, 85.0)
    site.add_source(POINT, 30, START_S + 25)
    site.add_source(point, 10, OUTAGE_S.start + 40, OUTAGE_S.start + 52)
    decisions = replay_with_backfill(site, OUTAGE_S.stop + 10, is_accepted=True)
    sources = [s for item in decisions if item.time_s > OUTAGE_S.start for s in item.sources]
    assert sources and all(math.dist((s.x_m, s.y_m), point) < 40 for s in sources)


def test_a_late_page_that_is_newer_than_the_tested_seconds_raises_no_exception():
    site = SyntheticSite(200, 0, build_layout(5))
    site.add_source((95, 95), 20.0, START_S + 10)
    counts, page_s = site.draw_counts(), 32 * PAGE_S
    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, counts[START_S:])
    monitor.advance(page_s + 1)
    monitor.mark_late_seconds(page_s, page_s)
    assert all(decision.sources for decision in monitor.advance(page_s + 40))
