"""Incident identity after a change of leader, and beside a region without a majority."""

import pytest

from gammamesh.engine.incidents.evidence import convert_to_source
from gammamesh.engine.state.structures import build_empty_state
from gammamesh.engine.tracking.track import TrackState
from tests.engine.builders.lifecycle import GEOMETRY, add_cited_track
from tests.engine.internals.lifecycle_builders import ScriptedReplica, build_estimate, run_reviews


class BackfilledReplica(ScriptedReplica):
    def is_awaiting_readings(self, track):
        return False


def replicate_reviews(leader, follower, duration_s):
    for _ in range(duration_s // 2):
        decisions = run_reviews(leader, 2)
        follower.state.time_s = leader.state.time_s
        follower.review()
        for decision in decisions:
            follower.apply_decision(decision)


def add_past_track(replica, estimate, first_s, last_s):
    track = add_cited_track(replica, estimate, first_s)
    track.citation = track.citation._replace(first_s=last_s)
    track.state, track.last_s, track.ended_s = TrackState.ENDED, last_s, replica.state.time_s


def replicate_first_visit(estimate):
    states = [build_empty_state(GEOMETRY.slot_count, 1020) for _ in range(2)]
    leader, follower = replicas = list(map(BackfilledReplica, states))
    tracks = [add_cited_track(replica, estimate, 1010) for replica in replicas]
    replicate_reviews(leader, follower, 10)
    for track in tracks:
        track.state, track.ended_s = TrackState.ENDED, leader.state.time_s
    replicate_reviews(leader, follower, 60)
    return leader, follower


def test_a_new_leader_lists_a_backfilled_visit_that_the_log_lacks():
    estimate = build_estimate((200.0, 200.0))
    leader, follower = replicate_first_visit(estimate)
    add_past_track(follower, estimate, 770, 800)
    for replica in (leader, follower):
        add_past_track(replica, estimate, 870, 900)
    replicate_reviews(leader, follower, 100)
    decisions = run_reviews(follower, 30)
    assert {source.last_s for decision in decisions for source in decision.sources} == {800}


@pytest.mark.parametrize(("has_failover", "follower_delay_s"), [(False, 0), (True, 0), (True, 6)])
def test_a_new_leader_does_not_list_a_backfilled_visit_again(has_failover, follower_delay_s):
    estimate = build_estimate((200.0, 200.0))
    leader, follower = replicate_first_visit(estimate)
    sequence = leader.publisher.last.sequence
    add_past_track(leader, estimate, 870, 900)
    replicate_reviews(leader, follower, follower_delay_s)
    add_past_track(follower, estimate, 870, 900)
    replicate_reviews(leader, follower, 100)
    assert leader.publisher.last.sequence > sequence
    decisions = run_reviews(follower if has_failover else leader, 30)
    assert [source.incident for decision in decisions for source in decision.sources] == []


def test_a_corrected_listing_of_a_past_source_is_not_repeated():
    """The neighbor's first estimate is 52 m off, and cites later seconds than its correction."""
    replica = BackfilledReplica(build_empty_state(GEOMETRY.slot_count, 1020))
    estimate = build_estimate((360.0, 200.0))
    misplaced = estimate._replace(point=(405.0, 174.0), statistic=12.0)
    for sources in (
        (convert_to_source(misplaced, "2-9", 850, 910),),
        (convert_to_source(estimate, "2-9", 870, 900),),
        (),
    ):
        replica.incidents.neighbors.queue_report(2, sources, 0)
        replica.review()
    for track in replica.state.tracks:
        track.state, track.ended_s = TrackState.ENDED, replica.state.time_s
    add_past_track(replica, estimate, 870, 900)
    assert not any(decision.sources for decision in run_reviews(replica, 30))


def test_a_neighbors_past_source_that_ended_between_two_reviews_is_not_repeated():
    replica = BackfilledReplica(build_empty_state(GEOMETRY.slot_count, 1020))
    estimate = build_estimate((380.0, 200.0))
    for sources in ((convert_to_source(estimate, "2-9", 870, 900),), ()):
        replica.incidents.neighbors.queue_report(2, sources, 0)
    add_past_track(replica, estimate, 870, 900)
    assert not any(decision.sources for decision in run_reviews(replica, 30))


@pytest.mark.parametrize(("first_s", "expected_count"), [(870, 0), (890, 1)])
def test_a_poorer_estimate_of_a_past_source_is_listed_only_for_another_onset(
    first_s, expected_count
):
    """It is 45 m from the neighbor's. A replay finds it again, and does not list it twice."""
    replica = BackfilledReplica(build_empty_state(GEOMETRY.slot_count, 1020))
    estimate = build_estimate((395.0, 200.0))._replace(strength_cps=40.0, statistic=6000.0)
    for sources in ((convert_to_source(estimate, "2-9", 870, 910),), ()):
        replica.incidents.neighbors.queue_report(2, sources, 0)
    fringe = estimate._replace(point=(350.0, 200.0), strength_cps=10.0, statistic=50.0)
    listed_count = 0
    for _ in range(2):
        add_past_track(replica, fringe, first_s, 900)
        listed_count += any(decision.sources for decision in run_reviews(replica, 30))
    assert listed_count == expected_count
