"""A source does not take the id of a moving one that it cannot be."""

import pytest
from msgspec.structs import replace

from tests.engine.builders.backfill import add_passing_source, replay_with_outage
from tests.engine.synthetic import START_S, SyntheticSite, build_layout, list_incidents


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


def test_a_faint_source_that_arrives_where_a_strong_moving_one_vanished_gets_a_new_id():
    new_id_count = 0
    for seed in range(10):
        site = SyntheticSite(260, seed)
        add_passing_source(site, (100, 195), (2, 0), 35, START_S + 10, 50)
        site.add_source((215, 200), 3.5, START_S + 120)
        new_id_count += len(list_incidents(site.replay()[1])) == 2
    assert new_id_count >= 8


def test_a_standing_source_is_not_merged_into_a_moving_one_that_a_neighbor_reports_beside_it():
    layout = build_layout()
    specs = tuple(replace(spec, region=1) for spec in layout.detectors)
    site = SyntheticSite(240, 0, replace(layout, region=1, neighbors=(0,), detectors=specs))
    site.add_source((40, 195), 10, START_S + 20)
    counts, report_s = site.draw_counts(), START_S + 200
    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, counts[START_S:])
    (standing,) = monitor.advance(report_s)[-1].sources
    moving = replace(
        standing, incident="0-1", x_m=-10, y_m=170, radius_m=30, is_moving=True, last_s=report_s
    )
    monitor.observe_neighbor(0, (moving,), report_s)
    sources = [source for item in monitor.advance(site.end_s - 1) for source in item.sources]
    assert not any(source.merged_into for source in sources)
    assert monitor.review.publisher.last.sources[0].incident == standing.incident
