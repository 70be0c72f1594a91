"""A region withholds `clear` while its detectors hold the readings of an outage."""

from random import Random

import pytest
from msgspec.structs import replace

from gammamesh.engine import PAGE_S
from gammamesh.evaluation.simulation.measurements import (
    draw_source,
    is_acknowledged_through,
    start_cluster,
)
from gammamesh.model.decision import Verdict

OUTAGE_S = 200


def test_clear_returns_only_after_the_backfill():
    cluster = start_cluster(0, detector_count=64)

    def is_clear():
        return cluster.desks[0].read_status(0).verdict is Verdict.CLEAR

    cluster.run_for(200)
    assert is_clear()
    addresses = [node.address for node in cluster.nodes[0]]
    links = cluster.cut_links(cluster.list_detector_addresses(0), addresses)
    cluster.run_for(OUTAGE_S)
    cluster.environment.cut_links -= links
    end_s = cluster.time_s
    for _ in range(600):
        cluster.run_for(1)
        if is_clear():
            break
    assert is_clear()
    assert is_acknowledged_through(cluster, end_s)


def test_no_clear_precedes_the_alarm_of_a_source_in_undelivered_readings():
    cluster = start_cluster(0, detector_count=64)
    desk = cluster.desks[0]
    assert cluster.run_until(lambda: desk.read_status(0).verdict is Verdict.CLEAR, 200)
    source = draw_source(cluster, Random(0), 0, 20.0)
    cut_s = source.start_s
    cluster.world.add_source(replace(source, start_s=cut_s + 100, end_s=cut_s + 160))
    addresses = [node.address for node in cluster.nodes[0]]
    links = cluster.cut_links(cluster.list_detector_addresses(0), addresses)
    cluster.run_for(500)
    cluster.environment.cut_links -= links

    def has_alarmed():
        return any(decision.sources for _, decision in desk.decisions[0])

    cluster.run_until(lambda: has_alarmed() or desk.read_status(0).verdict is Verdict.CLEAR, 600)
    assert has_alarmed()


@pytest.mark.parametrize("outage_s", [18, 22, 26])
def test_clear_returns_only_after_the_backfill_of_a_short_outage(outage_s):
    cluster = start_cluster(0, detector_count=64)

    def is_clear():
        return cluster.desks[0].read_status(0).verdict is Verdict.CLEAR

    assert cluster.run_until(is_clear, 200)
    cluster.run_for(-cluster.time_s % PAGE_S + PAGE_S - 8)  # No page ends after SILENCE_S.
    addresses = [node.address for node in cluster.nodes[0]]
    links = cluster.cut_links(cluster.list_detector_addresses(0), addresses)
    cluster.run_for(outage_s)
    cluster.environment.cut_links -= links
    end_s = cluster.time_s
    assert cluster.run_until(lambda: not is_clear(), 3)
    assert cluster.run_until(is_clear, 120)
    assert is_acknowledged_through(cluster, end_s)
