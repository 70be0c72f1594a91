"""A source does not take the id of a moving one that it cannot be."""

import pytest
from msgspec.structs import replace

from gammamesh.engine.evidence import convert_to_source
from gammamesh.engine.state import build_empty_state
from tests.engine.synthetic import SyntheticSite, list_incidents
from tests.engine.test_backfill import add_passing_source, replay_with_outage
from tests.engine.test_lifecycle import (
    GEOMETRY,
    ScriptedReplica,
    add_cited_track,
    build_estimate,
    run_reviews,
)


@pytest.mark.parametrize(("point", "expected_count"), [((320, 90), 1), ((110, 280), 2)])
def test_a_standing_source_continues_a_lost_one_only_along_its_course(point, expected_count):
    site = SyntheticSite(250)
    add_passing_source(site, (-20, 80), (6, 0), 25.0, 1000, 35)
    site.add_source(point, 25.0, 1080)
    decisions = site.replay()[1]
    assert len(decisions[-1].sources) == 1
    assert len(list_incidents(decisions)) == expected_count


def test_two_sources_on_parallel_roads_in_an_outage_have_separate_ids():
    site = SyntheticSite(400, 3574008)
    y_m, lag_s = site.generator.uniform(170, 280), int(site.generator.integers(-25, 25))
    add_passing_source(site, (-30, 60), (6, 0), 25.0, 1060, 75)
    add_passing_source(site, (-30, y_m), (6, 0), 25.0, 1060 + lag_s, 75)
    sources = [s for decision in replay_with_outage(site, 1025, 1165) for s in decision.sources]
    ids = [{s.incident for s in sources if abs(s.y_m - road_m) < 45} for road_m in (60, y_m)]
    assert all(ids) and ids[0].isdisjoint(ids[1])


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
