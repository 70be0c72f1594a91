"""A source does not take the id of a moving one that it cannot be."""

import pytest
from msgspec.structs import replace

from gammamesh.engine.incidents.evidence import convert_to_source
from gammamesh.engine.state.structures import build_empty_state
from tests.engine.builders.lifecycle import GEOMETRY, add_cited_track
from tests.engine.internals.lifecycle_builders import ScriptedReplica, build_estimate, run_reviews


def test_a_new_source_does_not_take_an_id_that_two_neighbors_have_merged():
    replica = ScriptedReplica(build_empty_state(GEOMETRY.slot_count, 1020))
    estimate = build_estimate((590.0, 200.0))
    for region in (0, 2):
        report = convert_to_source(estimate, f"{region}-4", 1000, 1015)
        report = replace(report, is_moving=True, velocity_m_s=(-6.0, 0.0))
        replica.incidents.neighbors.queue_report(region, (report,), 0)
    run_reviews(replica, 4)
    replica.incidents.neighbors.queue_report(2, (), 0)
    run_reviews(replica, 30)
    add_cited_track(replica, build_estimate((300.0, 200.0)), replica.state.time_s)
    replica.incidents.neighbors.queue_report(
        0, (convert_to_source(estimate, "0-4", 1000, 1050),), 0
    )
    (source,) = run_reviews(replica, 10)[-1].sources
    assert source.incident.startswith("1-")


@pytest.mark.parametrize("speed_m_s", [0.0, 3.0])
def test_a_new_source_does_not_take_the_id_of_a_distant_one_that_has_just_parked(speed_m_s):
    replica = ScriptedReplica(build_empty_state(GEOMETRY.slot_count, 1020))
    report = convert_to_source(build_estimate((590.0, 200.0)), "0-4", 1000, 1015)
    report = replace(report, is_moving=True, velocity_m_s=(-speed_m_s, 0.0))
    replica.incidents.neighbors.queue_report(0, (report,), 0)
    run_reviews(replica, 50)
    add_cited_track(replica, build_estimate((300.0, 200.0)), replica.state.time_s)
    (source,) = run_reviews(replica, 10)[-1].sources
    assert source.incident.startswith("1-")
