"""One source is one incident: on a corner, across restarts, and while readings are late."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from gammamesh.evaluation.detection.history import History
from gammamesh.evaluation.detection.replay import Replay
from gammamesh.model.decision import Reason, Verdict
from gammamesh.model.reading import NO_READING
from gammamesh.simulator.ground_truth.scenario import Shower
from tests.engine.builders.tracking import (
    CALIBRATION,
    CITY,
    CORNER_M,
    START_S,
    build_source,
    start_replay,
)


def test_a_source_on_a_corner_keeps_its_incident_across_a_restart() -> None:
    replay = start_replay(build_source(*CORNER_M, 20))
    replay.advance(START_S + 600)
    (before,) = replay.history.list_open_sources(replay.end_s)
    replay.restart()
    replay.advance(START_S + 700)
    (after,) = replay.history.list_open_sources(replay.end_s)
    assert after.incident == before.incident
    assert math.dist((after.x_m, after.y_m), CORNER_M) < 10


def test_a_source_that_crosses_a_border_is_handed_over() -> None:
    replay = start_replay(build_source(CORNER_M[0] - 150, 150, 20, velocity_m_s=(4, 0)))
    replay.advance(START_S + 80)
    assert len(replay.history.list_incidents()) == 1
    standing = replay.history.get_standing(replay.end_s).values()
    (owner,) = (decision for decision in standing if decision.verdict == Verdict.ALARM)
    assert owner.region == CITY.find_region((CORNER_M[0] + 170, 150)).region
    assert abs(owner.sources[0].x_m - (CORNER_M[0] + 170)) < 30


def test_a_removed_source_is_reported_as_lost_and_its_position_stays() -> None:
    replay = start_replay(build_source(200, 200, 20, end_s=START_S + 100))
    replay.advance(START_S + 200)
    assert Reason.SIGNAL_LOST in {decision.reason for decision in replay.history.decisions}
    assert replay.history.list_open_sources(replay.end_s) == []
    _, last = list(replay.history.iterate_sources())[-1]
    assert math.dist((last.x_m, last.y_m), (200, 200)) < 15


def test_an_earlier_source_is_not_merged_into_a_later_hotspot() -> None:
    hotspot = build_source(350, 200, 2000, start_s=START_S + 300)
    replay = start_replay(build_source(200, 200, 10), hotspot)
    replay.advance(START_S + 400)
    assert len(replay.history.list_open_sources(replay.end_s)) == 2


def test_a_hotspot_whose_nearest_readings_are_missing_at_first_leaves_no_ghost() -> None:
    replay = start_replay(build_source(250, 250, 100_000))
    counts = replay.world.draw_counts(START_S, 90)
    counts[:12, np.hypot(CITY.site.x_m - 250, CITY.site.y_m - 250) < 180] = NO_READING
    history = History(replay.network.process_counts(START_S, counts))
    (source,) = history.list_open_sources(START_S + 90)
    assert math.dist((source.x_m, source.y_m), (250, 250)) < 25


def test_a_second_hotspot_is_not_taken_for_a_change_of_a_neighbors() -> None:
    second = build_source(93, 250, 2000, start_s=START_S + 23)
    replay = start_replay(build_source(26, 610, 2000), second)
    replay.advance(START_S + 40)
    assert replay.history.measure_delay(second) <= 5


def test_a_shower_that_grazes_a_corner_of_the_site_is_no_source() -> None:
    for offset_m in range(20, 101, 20):
        shower = Shower(
            x_m=-1000 + offset_m,
            y_m=-1000 + offset_m,
            start_s=START_S,
            kind="front",
            heading_rad=-math.pi / 4,
            width_m=2000 * math.sqrt(2),
            edge_m=150,
            peak_fraction=0.5,
        )
        scenario = replace(CALIBRATION.scenario, showers=(shower,))
        replay = Replay(CALIBRATION, [CITY.find_region((0, 0))], scenario)
        replay.advance(START_S + 600)
        assert replay.history.list_incidents() == []


@pytest.mark.parametrize("depth_m", [40, 70, 130])
@pytest.mark.parametrize("lost_s", [0, 100])
def test_a_hotspot_in_a_region_without_a_leader_becomes_one_located_incident(depth_m, lost_s):
    """The neighbor alarms on the fringe. The owner returns without its first `lost_s` seconds."""
    point, healed_s = (CORNER_M[0] - depth_m, 150), START_S + 200
    replay = start_replay(build_source(*point, 4000))
    owner, monitors = CITY.find_region(point).region, replay.network.monitors
    counts, decisions = replay.world.draw_counts(START_S, 300), []
    for time_s in range(START_S, START_S + 300):
        for layout in replay.layouts:
            columns, monitor = [spec.index for spec in layout.detectors], monitors[layout.region]
            row = counts[[time_s - START_S]][:, columns]
            if time_s < healed_s:
                row[:, [spec.region == owner for spec in layout.detectors]] = NO_READING
                if layout.region == owner:
                    continue
            elif time_s == healed_s and layout.region == owner:
                monitor.add_counts(START_S + lost_s, counts[lost_s:200, columns])
                monitor.advance_as_follower(time_s - 1)
            monitor.add_counts(time_s, row)
            for decision in monitor.advance(time_s):
                decisions.append(decision)
                for neighbor in layout.neighbors:
                    monitors[neighbor].observe_neighbor(layout.region, decision.sources)
    history = History(decisions)
    assert history.list_open_sources(healed_s - 1)
    (source,) = history.list_open_sources(healed_s + 60)
    assert math.dist((source.x_m, source.y_m), point) < 25


@pytest.mark.parametrize("delay_s", [0, 1, 21])
def test_a_past_source_on_a_border_is_one_incident(delay_s):
    """Regions get the late readings `delay_s` apart, and hear only each other's newest decision."""
    replay = start_replay(build_source(CORNER_M[0], 150, 20, end_s=START_S + 60))
    counts, monitors = replay.world.draw_counts(START_S, 420), replay.network.monitors
    decisions = []
    for time_s in range(START_S + 300, START_S + 420):
        for layout in replay.layouts:
            columns, monitor = [spec.index for spec in layout.detectors], monitors[layout.region]
            monitor.add_counts(time_s, counts[[time_s - START_S]][:, columns])
            if time_s == START_S + 320 + delay_s * (layout.region > 0):
                monitor.add_counts(START_S, counts[:300, columns])
            decisions += monitor.advance(time_s)
        for decision in History(decisions).get_standing(time_s).values() if time_s % 3 == 0 else ():
            for neighbor in CITY.regions[decision.region].neighbors:
                monitors[neighbor].observe_neighbor(decision.region, decision.sources)
    history = History(decisions)
    assert len(history.list_incidents()) == 1
    assert history.list_open_sources(START_S + 420) == []
