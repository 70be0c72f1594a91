"""The incident state machine: its table, and a leader and a follower under random events."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from hypothesis.stateful import RuleBasedStateMachine, invariant, precondition, rule
from msgspec.structs import replace

from gammamesh.engine import mark_outage, restate_decision
from gammamesh.engine.incidents.evidence import CitedReadings, convert_to_source
from gammamesh.engine.incidents.lifecycle import (
    END_EVENTS,
    END_REASONS,
    LISTED_STATES,
    TRANSITIONS,
    Event,
    Incident,
    State,
    apply_event,
)
from gammamesh.engine.state.codec import decode_state, encode_state
from gammamesh.engine.state.structures import build_empty_state
from gammamesh.engine.tracking.track import TrackState
from gammamesh.model.decision import Acceptance, EndReason, Reason, Verdict
from gammamesh.model.neighbor_context import NeighborContext
from gammamesh.protocol.codec.decision_codec import decode_decision, encode_decision
from tests.engine.builders.lifecycle import (
    BORDER_LAYOUT,
    GEOMETRY,
    LAYOUT,
    add_cited_track,
    list_open_ids,
)
from tests.engine.internals.lifecycle_builders import ScriptedReplica, build_estimate, run_reviews

POINTS = [(60.0, 60.0), (70.0, 75.0), (120.0, 60.0), (300.0, 300.0), (385.0, 150.0), (420.0, 150.0)]


def test_every_state_has_a_row_and_is_reachable_from_a_suspect():
    assert TRANSITIONS.keys() == set(State)
    assert {event for row in TRANSITIONS.values() for event in row} == set(Event)
    reached = {State.SUSPECT}
    for _ in State:
        reached |= {target for state in reached for target in TRANSITIONS[state].values()}
    assert reached == set(State)


def test_a_follower_reaches_the_state_for_which_its_leader_omitted_an_incident():
    for listed in LISTED_STATES:
        for reason, event in END_EVENTS.items():
            assert END_REASONS.get(TRANSITIONS[listed][event], EndReason.SIGNAL_LOST) is reason


@given(st.lists(st.sampled_from(Event), max_size=12))
def test_the_log_can_list_an_incident_after_any_events(events):
    incident = Incident(since_s=0, id="1-2")
    for time_s, event in enumerate([*events, Event.CONFIRMED], 1):
        before = incident.state, incident.since_s
        apply_event(incident, event, time_s)
        assert incident.since_s == (before[1] if incident.state is before[0] else time_s)
    assert (incident.state in LISTED_STATES, incident.id) == (True, "1-2")


class ReplicatedIncidents(RuleBasedStateMachine):
    """Each replica's tracker errs on its own. Whatever they do, the log stays consistent."""

    replica_indexes = st.sampled_from([(0,), (1,), (0, 1)])

    def __init__(self):
        super().__init__()
        states = [build_empty_state(GEOMETRY.slot_count, 1000) for _ in range(2)]
        self.replicas = [ScriptedReplica(state) for state in states]
        self.log, self.reports = [], {}

    def list_live_tracks(self, indexes, number):
        for replica in (self.replicas[index] for index in indexes):
            if live := [t for t in replica.state.tracks if t.state is not TrackState.ENDED]:
                yield replica, live[number % len(live)]

    def append(self, reason=None):
        leader, follower = self.replicas
        while decision := leader.publish(reason):
            self.log.append(decision)
            follower.apply_decision(decode_decision(encode_decision(decision), LAYOUT.region))
            if not any(source.merged_into for source in decision.sources):
                return
            reason = None

    def review(self, duration_s=1):
        for replica in self.replicas:
            replica.state.time_s += duration_s
            replica.review()
        self.append()

    @rule(duration_s=st.sampled_from([1, 7, 30, 50, 2000]))
    def wait(self, duration_s):
        self.review(duration_s)

    @rule(indexes=replica_indexes, point=st.sampled_from(POINTS))
    def find_source(self, indexes, point):
        for replica in (self.replicas[index] for index in indexes):
            time_s = replica.state.time_s
            replica.support(replica.add_track(build_estimate(point), None, None, time_s, time_s))
        self.review()

    @rule(
        indexes=replica_indexes,
        number=st.integers(0, 3),
        change=st.sampled_from(["support", "fade", "move", "grow", "end", "discard"]),
        point=st.sampled_from(POINTS),
    )
    def change_source(self, indexes, number, change, point):
        for replica, track in self.list_live_tracks(indexes, number):
            replica.fading.discard(track)
            if change in ("move", "grow"):
                track.changed_s = replica.state.time_s
            if change == "move":
                track.state, track.estimate = TrackState.MOVING, build_estimate(point)
            if change == "fade":
                replica.fading.add(track)
            elif change == "end":
                track.state, track.ended_s = TrackState.ENDED, replica.state.time_s
            elif change == "discard":
                replica.discard(track)
            else:
                replica.support(track)
        self.review()

    @rule(region=st.sampled_from([0, 2]), points=st.sets(st.sampled_from(POINTS[3:]), max_size=2))
    def report_sources(self, region, points):
        time_s, listed = self.replicas[0].state.time_s, self.log[-1].sources if self.log else ()
        names = {(source.x_m, source.y_m): source.incident for source in listed if region}
        self.reports[region] = sources = tuple(
            convert_to_source(
                build_estimate(point),
                names.get(point, f"{region}-{POINTS.index(point)}"),
                time_s,
                time_s,
            )
            for point in sorted(points)
        )
        for replica in self.replicas:
            replica.incidents.neighbors.queue_report(region, sources, time_s)
        self.review()

    @rule(key=st.integers(0, 3), is_revoked=st.booleans())
    def accept_background(self, key, is_revoked):
        (x_m, y_m), time_s = POINTS[key], self.replicas[0].state.time_s
        acceptance = Acceptance(key=key, x_m=x_m, y_m=y_m, radius_m=9, time_s=time_s)
        accepted = {
            incident.id
            for incident in self.replicas[0].state.incidents
            if incident.state is State.ACCEPTED and incident.acceptance_key == key
        }
        for replica in self.replicas:
            known = replica.state.acceptances.get(key, acceptance)
            replica.state.acceptances[key] = replace(
                known, is_revoked=is_revoked or known.is_revoked
            )
        self.append(Reason.BACKGROUND_ACCEPTED)
        for incident in self.replicas[0].state.incidents if is_revoked else ():
            if incident.id in accepted and incident.live_track:
                assert incident.state is not State.ENDED

    @precondition(lambda self: self.log)
    @rule()
    def log_gap(self):
        time_s = self.replicas[0].state.time_s
        decision = mark_outage(restate_decision(self.log[-1], 1, Reason.LOG_GAP, time_s))
        assert decision.sources == self.log[-1].sources
        self.log.append(decision)
        for replica in self.replicas:
            replica.apply_decision(decision)

    @rule()
    def change_leader(self):
        self.replicas.reverse()

    @precondition(lambda self: self.log)
    @rule(index=st.integers(0, 1))
    def restart(self, index):
        state = decode_state(encode_state(self.replicas[index].state))
        self.replicas[index] = replica = ScriptedReplica(state)
        replica.apply_decision(self.log[-1])
        for region, sources in self.reports.items():
            replica.incidents.neighbors.queue_report(region, sources, 0)

    @invariant()
    def the_log_accounts_for_every_incident(self):
        previous, known = [], {f"{region}-{index}" for region in (0, 2) for index in range(6)}
        for sequence, decision in enumerate(self.log, 1):
            listed = [source.incident for source in decision.sources]
            assert (decision.sequence, len(listed)) == (sequence, len(set(listed)))
            assert bool(listed) == bool(decision.batches) == (decision.verdict is Verdict.ALARM)
            assert sorted(item.incident for item in decision.ended) == sorted(
                set(previous) - set(listed)
            )
            for item in decision.ended:
                assert (item.acceptance_key is not None) == (item.reason is EndReason.ACCEPTED)
            assert all(item.split(".")[0] == f"1-{sequence}" for item in set(listed) - known)
            known |= set(listed)
            assert all(
                s.merged_into in known - {s.incident} for s in decision.sources if s.merged_into
            )
            previous = listed

    @invariant()
    def each_replica_has_the_records_of_the_log_and_one_incident_for_an_id_or_track(self):
        listed = sorted(source.incident for source in self.log[-1].sources) if self.log else []
        for replica in self.replicas:
            incidents = replica.state.incidents
            assert sorted(incident.id for incident in incidents if incident.record) == listed
            for values in (
                [i.id for i in incidents if i.id],
                [i.track for i in incidents if i.track],
            ):
                assert len(values) == len(set(values))


TestReplicatedIncidents = ReplicatedIncidents.TestCase
TestReplicatedIncidents.settings = settings(
    max_examples=60, stateful_step_count=40, derandomize=True, deadline=None
)


@pytest.mark.parametrize("last_s", [2020, 2200])
def test_a_past_source_takes_the_id_of_a_neighbors_report_of_the_same_stay(last_s):
    replica = ScriptedReplica(build_empty_state(GEOMETRY.slot_count, 3000))
    estimate = build_estimate((430.0, 150.0))._replace(radius_m=30.0)
    for sources in ((convert_to_source(estimate, "2-9", 1960, 2020),), ()):
        replica.incidents.neighbors.queue_report(2, sources, 0)
        replica.review()
    replica.state.tracks[0].state, replica.state.tracks[0].ended_s = TrackState.ENDED, 3000
    replica.state.time_s += 700
    track = replica.add_track(build_estimate((350.0, 170.0)), None, None, 1950, last_s)
    track.state, track.ended_s = TrackState.ENDED, replica.state.time_s
    track.citation = CitedReadings(np.arange(3), 1950, np.full((last_s - 1949, 3), 30, np.int32))
    replica.review()
    alarm = replica.publish(None)
    assert (alarm.reason, alarm.sources[0].incident) == (Reason.PAST_SOURCE, "2-9")


@pytest.mark.parametrize("delay_s", [0, 14, 40])
@pytest.mark.parametrize("is_withdrawn", [False, True])
def test_a_standing_source_does_not_continue_a_distant_new_one(delay_s, is_withdrawn):
    replica = ScriptedReplica(build_empty_state(GEOMETRY.slot_count, 1020))
    report = convert_to_source(build_estimate((680.0, 200.0)), "2-9", 1000, 1015)
    for sources in [(report,), ()][: 1 + is_withdrawn]:
        replica.incidents.neighbors.queue_report(2, sources, 0)
        replica.review()
    track = replica.add_track(build_estimate((330.0, 200.0)), None, None, 1000 + delay_s, 1000)
    for _ in range(20):
        replica.state.time_s += 10
        replica.support(track)
        replica.review()
        replica.publish(None)
    assert [source.incident for source in replica.publisher.last.sources] == ["1-1"]


def end_track(replica, track):
    track.state, track.ended_s = TrackState.ENDED, replica.state.time_s
    run_reviews(replica, 20)
    assert list_open_ids(replica) == []


@pytest.mark.parametrize(("onset_s", "is_continued"), [(1000, True), (9000, False)])
def test_a_source_that_is_found_again_after_hours_keeps_its_id_if_it_never_left(
    onset_s, is_continued
):
    replica = ScriptedReplica(build_empty_state(GEOMETRY.slot_count, 1020))
    track = add_cited_track(replica, build_estimate((200.0, 200.0)), 1000)
    run_reviews(replica, 100)
    end_track(replica, track)
    replica.state.time_s += 10_000
    run_reviews(replica, 4)
    assert replica.state.tracks == []
    add_cited_track(replica, build_estimate((210.0, 195.0)), onset_s)
    run_reviews(replica, 4)
    (incident_id,) = list_open_ids(replica)
    assert (incident_id == "1-1") is is_continued


def test_a_standing_source_does_not_continue_a_brief_one_that_left_minutes_before():
    replica = ScriptedReplica(build_empty_state(GEOMETRY.slot_count, 1028))
    track = add_cited_track(replica, build_estimate((60.0, 60.0)), 1000)
    replica.publish(None)
    replica.state.time_s = 1196
    end_track(replica, track)
    add_cited_track(replica, build_estimate((300.0, 300.0)), 1195)
    run_reviews(replica, 4)
    assert list_open_ids(replica) == ["1-3"]


def test_a_region_that_was_down_lists_a_past_source_under_its_neighbors_ended_id():
    replica = ScriptedReplica(build_empty_state(GEOMETRY.slot_count, 2300))
    ended = convert_to_source(build_estimate((410.0, 150.0)), "2-9", 1960, 2020)
    replica.incidents.neighbors.queue_context(2, NeighborContext(ended=(ended,)), 0)
    track = replica.add_track(build_estimate((350.0, 170.0)), None, None, 1958, 2020)
    track.citation = CitedReadings(np.arange(3), 1958, np.full((63, 3), 30, np.int32))
    replica.review()
    assert replica.publish(None).sources[0].incident == "2-9"


@pytest.mark.parametrize(("x_m", "expected"), [(395.0, []), (300.0, ["1-1"])])
def test_a_source_that_a_neighbor_has_accepted_alarms_only_after_the_revocation(x_m, expected):
    replica = ScriptedReplica(build_empty_state(GEOMETRY.slot_count, 3000))
    acceptance = Acceptance(key=1, x_m=400.0, y_m=150.0, radius_m=15.0, time_s=2000)
    replica.incidents.neighbors.queue_context(2, NeighborContext((acceptance,)), 0)
    add_cited_track(replica, build_estimate((x_m, 150.0)), 2900)
    run_reviews(replica, 60)
    assert list_open_ids(replica) == expected
    replica.incidents.neighbors.queue_context(2, NeighborContext(), 0)
    run_reviews(replica, 4)
    assert len(list_open_ids(replica)) == 1


def test_a_one_sided_incident_is_merged_if_the_neighbor_keeps_its_higher_id():
    replica = ScriptedReplica(build_empty_state(GEOMETRY.slot_count, 1020), BORDER_LAYOUT)
    add_cited_track(replica, build_estimate((380.0, 150.0)), 1000)
    run_reviews(replica, 10)
    (own_id,) = list_open_ids(replica)
    report = convert_to_source(build_estimate((430.0, 150.0)), "2-9", 1000, 1030)
    replica.incidents.neighbors.queue_report(2, (report,), 0)
    sources = [source for decision in run_reviews(replica, 30) for source in decision.sources]
    assert [(s.incident, s.merged_into) for s in sources if s.merged_into] == [(own_id, "2-9")]
    assert list_open_ids(replica) == []


def test_the_owner_takes_the_id_of_a_neighbors_one_sided_estimate():
    replica = ScriptedReplica(build_empty_state(GEOMETRY.slot_count, 1020), BORDER_LAYOUT)
    add_cited_track(replica, build_estimate((200.0, 200.0)), 1000)
    estimate = build_estimate((280.0, 200.0))._replace(strength_cps=60.0)
    replica.incidents.neighbors.queue_report(
        2, (convert_to_source(estimate, "2-9", 1000, 1015),), 0
    )
    run_reviews(replica, 10)
    assert [(s.incident, s.x_m) for s in replica.publisher.last.sources] == [("2-9", 200.0)]


def test_a_region_releases_a_fringe_whose_id_the_owner_has_given_to_the_source():
    replica = ScriptedReplica(build_empty_state(GEOMETRY.slot_count, 1020), BORDER_LAYOUT)
    add_cited_track(replica, build_estimate((340.0, 150.0)), 1000)
    replica.state.tracks[0].signal = np.full(GEOMETRY.slot_count, 0.5)
    run_reviews(replica, 4)
    estimate = build_estimate((520.0, 150.0))._replace(strength_cps=20_000.0)
    replica.incidents.neighbors.queue_report(
        2, (convert_to_source(estimate, "1-1", 1000, 1024),), 0
    )
    (ended,) = run_reviews(replica, 4)[0].ended
    assert (ended.incident, ended.reason) == ("1-1", EndReason.HANDED_OVER)


@pytest.mark.parametrize(
    ("velocity_m_s", "is_continued"), [((8.0, 0.0), True), ((0.0, 8.0), False)]
)
def test_a_moving_source_continues_a_brief_stay_on_its_course(velocity_m_s, is_continued):
    replica = ScriptedReplica(build_empty_state(GEOMETRY.slot_count, 1020))
    track = add_cited_track(replica, build_estimate((60.0, 200.0)), 1000)
    replica.publish(None)
    end_track(replica, track)
    replica.state.time_s = 1050
    track = add_cited_track(replica, build_estimate((310.0, 200.0)), 1040)
    track.state, track.velocity_m_s = TrackState.MOVING, velocity_m_s
    run_reviews(replica, 2)
    assert (list_open_ids(replica) == ["1-1"]) is is_continued


@pytest.mark.parametrize(("radius_m", "report_radius_m"), [(4.0, 45.0), (45.0, 4.0)])
def test_the_region_with_the_far_smaller_circle_lists_a_source_near_a_border(
    radius_m, report_radius_m
):
    replica = ScriptedReplica(build_empty_state(GEOMETRY.slot_count, 1020), BORDER_LAYOUT)
    is_better = radius_m < report_radius_m
    estimate = build_estimate((335.0 if is_better else 320.0, 150.0))._replace(radius_m=radius_m)
    add_cited_track(replica, estimate, 1000)
    reported = build_estimate((368.0, 150.0))._replace(radius_m=report_radius_m)
    report = convert_to_source(reported, "0-9", 1000, 1015)
    replica.incidents.neighbors.queue_report(2, (report,), 0)
    run_reviews(replica, 10)
    assert list_open_ids(replica) == ["0-9"] * is_better


def test_a_far_sharper_estimate_of_the_same_seconds_is_published():
    replica = ScriptedReplica(build_empty_state(GEOMETRY.slot_count, 1020))
    track = add_cited_track(replica, build_estimate((200.0, 200.0))._replace(radius_m=45.0), 1000)
    replica.publish(None)
    replica.state.time_s += 10
    track.estimate = build_estimate((260.0, 230.0))
    (source,) = replica.publish(None).sources
    assert (source.incident, source.x_m, source.last_s) == ("1-1", 260.0, track.citation.last_s)
    replica.state.time_s += 10
    assert replica.publish(None) is None
