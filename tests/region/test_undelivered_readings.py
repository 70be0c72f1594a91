"""A region withholds `clear` while its detectors hold the readings of an outage."""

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
