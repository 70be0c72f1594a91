"""An acceptance covers the source that its author saw, as she saw it, and no other."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from gammamesh.engine.evidence import convert_to_source
from gammamesh.engine.state import build_empty_state
from gammamesh.model.decision import Acceptance, Verdict
from gammamesh.model.neighbor_context import NeighborContext
from gammamesh.model.reading import NO_READING
from tests.engine.synthetic import START_S, SyntheticSite
from tests.engine.test_lifecycle import (
    BORDER_LAYOUT,
    GEOMETRY,
    ScriptedReplica,
    add_cited_track,
    build_estimate,
    list_open_ids,
    run_reviews,
)

POINT, ONSET_S = (195.0, 234.0), START_S + 100
BORDER_POINT = (350.0, 150.0)


def accept_source(source, time_s, key=7):
    return Acceptance(
        key=key,
        x_m=source.x_m,
        y_m=source.y_m,
        radius_m=max(source.radius_m, 15.0),
        time_s=time_s,
        incidents=(source.incident,),
        max_strength_cps=max(source.strength_high_cps, 1.3 * source.strength_cps),
    )


def start_monitor(site, counts=None):
    counts = site.draw_counts() if counts is None else counts
    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, counts[START_S:])
    return monitor


@pytest.mark.parametrize("strength_cps", [5, 20])
def test_an_unchanged_source_is_background_until_the_revocation(strength_cps):
    site = SyntheticSite(1200)
    site.add_source(POINT, strength_cps, ONSET_S)
    monitor = start_monitor(site)
    (source,) = monitor.advance(ONSET_S + 300)[-1].sources
    acceptance = accept_source(source, monitor.time_s)
    decisions = [monitor.accept_background(acceptance), *monitor.advance(site.end_s - 1)]
    verdicts = {decision.verdict for decision in decisions}
    assert verdicts == {Verdict.UNDECIDED, Verdict.CLEAR}
    revocation = monitor.accept_background(replace(acceptance, is_revoked=True))
    assert [item.incident for item in revocation.sources] == [source.incident]


@pytest.mark.parametrize("seed", range(3))
def test_a_source_that_arrived_in_a_gap_alarms_although_its_onset_may_be_earlier(seed):
    site, gap_s = SyntheticSite(500, seed), ONSET_S + 100
    site.add_source(POINT, 8, ONSET_S)
    site.add_source(POINT, 40, gap_s + 45)
    counts = site.draw_counts()
    counts[gap_s : gap_s + 60] = NO_READING
    monitor = start_monitor(site, counts)
    (source,) = monitor.advance(gap_s + 35)[-1].sources
    assert monitor.accept_background(accept_source(source, monitor.time_s)).sources == ()
    assert max(item.strength_cps for item in monitor.advance(gap_s + 120)[-1].sources) > 20


def test_a_source_that_has_outgrown_the_seen_estimate_stays_listed_whatever_the_date():
    site = SyntheticSite(500)
    site.add_source(POINT, 8, ONSET_S)
    site.add_source(POINT, 24, ONSET_S + 100)
    monitor = start_monitor(site)
    (seen,) = monitor.advance(ONSET_S + 90)[-1].sources
    monitor.advance(ONSET_S + 200)
    (source,) = monitor.accept_background(accept_source(seen, monitor.time_s)).sources
    assert (source.incident, source.strength_cps > 20) == (seen.incident, True)


def test_a_further_rise_since_the_acceptances_evidence_keeps_the_incident_listed():
    site = SyntheticSite(500)
    site.add_source(POINT, 100, ONSET_S)
    site.add_source((POINT[0] + 5, POINT[1]), 15, ONSET_S + 220)
    monitor = start_monitor(site)
    acceptance = accept_source(*monitor.advance(ONSET_S + 200)[-1].sources, monitor.time_s)
    monitor.advance(ONSET_S + 280)
    (source,) = monitor.accept_background(acceptance).sources
    assert source.risen_s > acceptance.time_s


def test_the_acceptance_of_an_unverified_circle_ends_no_incident():
    site = SyntheticSite(300)
    site.add_source(POINT, 40, ONSET_S)
    monitor = start_monitor(site)
    (source,) = monitor.advance(ONSET_S + 100)[-1].sources
    acceptance = replace(accept_source(source, monitor.time_s), incidents=(), max_strength_cps=0.0)
    (listed,) = monitor.accept_background(acceptance).sources
    assert listed.incident == source.incident


def test_an_equal_incident_in_the_circle_stays_listed():
    site = SyntheticSite(500)
    site.add_source(POINT, 10, ONSET_S)
    site.add_source((100, 100), 10, ONSET_S + 100)
    monitor = start_monitor(site)
    sources = monitor.advance(ONSET_S + 300)[-1].sources
    first, second = sorted(sources, key=lambda item: math.dist(POINT, (item.x_m, item.y_m)))
    acceptance = replace(accept_source(first, monitor.time_s), radius_m=200.0)
    (listed,) = monitor.accept_background(acceptance).sources
    assert listed.incident == second.incident


def create_neighbor(is_watched=False, is_heard=True):
    """Return a region that has logged the acceptance of region 2's incident on its border."""
    replica = ScriptedReplica(build_empty_state(GEOMETRY.slot_count, 3000), BORDER_LAYOUT)
    source = convert_to_source(build_estimate(BORDER_POINT), "2-9", 1000, 1100)
    acceptance = replica.state.acceptances[7] = accept_source(source, 2000)
    context = NeighborContext((acceptance,) * is_watched)
    if is_heard:
        replica.incidents.neighbors.queue_context(2, context, 0)
    return replica


def test_a_neighbor_covers_one_track_whose_id_it_never_learned():
    replica = create_neighbor()
    add_cited_track(replica, build_estimate(BORDER_POINT), 1000)
    run_reviews(replica, 60)
    assert (list_open_ids(replica), replica.incidents.find_border_source()) == ([], None)
    add_cited_track(replica, build_estimate((340.0, 150.0)), 1990)
    run_reviews(replica, 60)
    assert [source.x_m for source in replica.publisher.last.sources] == [340.0]


@pytest.mark.parametrize(("onset_s", "strength_cps"), [(2001, 10.0), (1000, 30.0)])
def test_a_neighbor_alarms_on_a_later_or_stronger_source_in_the_circle(onset_s, strength_cps):
    replica = create_neighbor()
    estimate = build_estimate(BORDER_POINT)._replace(strength_cps=strength_cps)
    add_cited_track(replica, estimate, onset_s)
    run_reviews(replica, 60)
    assert len(list_open_ids(replica)) == 1
    assert replica.incidents.neighbors.build_context().acceptances == ()


@pytest.mark.parametrize("is_heard", [False, True])
def test_a_neighbor_leaves_the_circle_to_a_silent_owner_only_until_the_timeout(is_heard):
    replica = create_neighbor(is_watched=True, is_heard=is_heard)
    add_cited_track(replica, build_estimate(BORDER_POINT), 2990)
    run_reviews(replica, 40)
    assert list_open_ids(replica) == []
    run_reviews(replica, 10)
    assert len(list_open_ids(replica)) == 1


def test_a_neighbor_leaves_the_circle_to_a_live_owner_until_the_revocation():
    replica = create_neighbor(is_watched=True)
    state = replica.state
    state.edges_s, state.sums = np.array([3000, 3200]), np.ones((2, 1, GEOMETRY.slot_count))
    add_cited_track(replica, build_estimate(BORDER_POINT), 2990)
    run_reviews(replica, 120)
    assert list_open_ids(replica) == []
    state.acceptances[7] = replace(state.acceptances[7], is_revoked=True)
    run_reviews(replica, 2)
    assert len(list_open_ids(replica)) == 1


def test_a_neighbors_incident_is_not_withdrawn_by_its_acceptance():
    """A withdrawn track ends on weak evidence, and would be found again under another id."""
    replica = create_neighbor()
    source = convert_to_source(build_estimate((360.0, 150.0)), "2-9", 1000, 1100)
    for sources in ((source,), ()):
        replica.incidents.neighbors.queue_report(2, sources, 0)
        run_reviews(replica, 2)
    (track,) = replica.state.tracks
    assert not replica.incidents.is_withdrawn(track)
    replica.state.acceptances.clear()
    assert replica.incidents.is_withdrawn(track)


def test_two_regions_with_accepted_sources_at_one_border_leave_nothing_to_each_other():
    replica = create_neighbor(is_watched=True)
    add_cited_track(replica, build_estimate((335.0, 150.0)), 2990)
    run_reviews(replica, 50)
    state = replica.state
    state.edges_s, state.sums = np.array([3000, 3200]), np.ones((2, 1, GEOMETRY.slot_count))
    state.acceptances[8] = accept_source(*replica.publisher.last.sources, state.time_s, key=8)
    run_reviews(replica, 4)
    assert list_open_ids(replica) == []
    add_cited_track(replica, build_estimate((345.0, 150.0)), state.time_s)
    run_reviews(replica, 10)
    assert len(list_open_ids(replica)) == 1
