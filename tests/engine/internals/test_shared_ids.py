"""Sources in two regions do not both keep the id of a lost moving source."""

import pytest
from msgspec.structs import replace

from gammamesh.engine.incidents.evidence import convert_to_source
from gammamesh.engine.state.structures import build_empty_state
from gammamesh.model.decision import EndReason
from tests.engine.builders.lifecycle import BORDER_LAYOUT, GEOMETRY, add_cited_track, list_open_ids
from tests.engine.internals.lifecycle_builders import ScriptedReplica, build_estimate, run_reviews


def create_replica_with_lost_source():
    replica = ScriptedReplica(build_empty_state(GEOMETRY.slot_count, 1020), BORDER_LAYOUT)
    report = convert_to_source(build_estimate((560.0, 150.0)), "2-9", 1000, 1015)
    for sources in ((replace(report, is_moving=True, velocity_m_s=(0.0, 9.0)),), ()):
        replica.incidents.neighbors.queue_report(2, sources, 0)
        run_reviews(replica, 30)
    return replica


def report_standing_source(replica, region, radius_m=8.0):
    estimate = build_estimate((600.0, 380.0))._replace(radius_m=radius_m)
    report = convert_to_source(estimate, "2-9", 1070, 1080)
    replica.incidents.neighbors.queue_report(region, (report,), 0)
    return report


def test_an_id_that_a_neighbor_has_continued_is_not_continued_again():
    replica = create_replica_with_lost_source()
    report_standing_source(replica, 2)
    run_reviews(replica, 30)
    add_cited_track(replica, build_estimate((300.0, 200.0)), 1105)
    run_reviews(replica, 2)
    assert [incident_id[0] for incident_id in list_open_ids(replica)] == ["1"]


@pytest.mark.parametrize("radius_m", [8.0, 3.0])
@pytest.mark.parametrize(("region", "delay_s"), [(0, 2), (2, 20)])
def test_one_of_two_regions_that_continued_an_id_together_takes_another(region, delay_s, radius_m):
    leader, follower = replicas = [create_replica_with_lost_source() for _ in range(2)]
    for replica in replicas:
        add_cited_track(replica, build_estimate((300.0, 200.0)), 1075)
    decisions = run_reviews(leader, 2)
    for replica in replicas:
        report_standing_source(replica, region, radius_m)
    decisions += run_reviews(leader, delay_s - 2)
    assert list_open_ids(leader) == ["2-9"]
    (split,) = run_reviews(leader, 2)
    assert [(item.incident, item.reason) for item in split.ended] == [
        ("2-9", EndReason.HANDED_OVER)
    ]
    for decision in [*decisions, split]:
        follower.state.time_s = decision.time_s
        follower.apply_decision(decision)
        follower.review()
    for replica in replicas:
        run_reviews(replica, 100)
        assert list_open_ids(replica) == [f"1-{split.sequence}"]


def test_the_successor_of_a_lost_moving_source_is_relayed_while_its_id_can_be_continued():
    replica = create_replica_with_lost_source()
    report = report_standing_source(replica, 2)
    run_reviews(replica, 2)
    assert replica.incidents.neighbors.build_context().relayed == ((2, (report,)),)
    run_reviews(replica, 400)
    assert replica.incidents.neighbors.build_context().relayed == ()
