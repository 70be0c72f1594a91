"""A region withholds `clear` while its detectors hold the readings of an outage."""

import pytest

from gammamesh.engine.readings import PAGE_S
from gammamesh.evaluation.simulation.measurements import is_acknowledged_through, start_cluster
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
    middle_s = cluster.time_s - OUTAGE_S / 2
    for _ in range(600):
        cluster.run_for(1)
        if is_clear():
            break
    assert is_clear()
    assert is_acknowledged_through(cluster, middle_s)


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
