"""The size of a snapshot is not bounded."""

from random import Random

import numpy as np
import pytest

from gammamesh.evaluation.simulation.measurements import (
    plant_source,
    start_cluster,
    wait_for_leader,
)
from tests.engine.builders.compact_state import MAX_STATE_BYTES
from tests.engine.synthetic import START_S, SyntheticSite


@pytest.mark.xfail(raises=AssertionError, reason="each source of the last 30 minutes adds to it")
def test_the_state_after_ninety_visits_is_small():
    site = SyntheticSite(1800)
    points = [(39 * x, 39 * y) for x in (1, 5, 9) for y in (1, 9, 5)]
    for index, onset_s in enumerate(np.linspace(START_S + 50, START_S + 1700, 90).astype(int)):
        site.add_source(points[index % len(points)], 20, onset_s, onset_s + 60)
    assert len(site.replay()[0].export_compact_state()) < MAX_STATE_BYTES


@pytest.mark.xfail(raises=AssertionError, reason="journal/bug-large-snapshot-in-backfill.md")
def test_an_empty_node_catches_up_in_300_s_after_twelve_outages_on_lossy_links():
    cluster, random = start_cluster(seed=2, loss_fraction=0.1), Random(2)
    for _ in range(3):
        plant_source(cluster, random, strength_cps=10)
    addresses = [node.address for node in cluster.nodes[0]]
    for _ in range(12):
        links = cluster.cut_links(addresses, addresses)
        cluster.run_for(60)
        cluster.environment.cut_links -= links
        cluster.run_for(15)
    cluster.run_for(10)
    leader = wait_for_leader(cluster)
    follower = next(node for node in cluster.nodes[0] if node is not leader)
    follower.replace_disk(None)
    follower.start()
    assert cluster.run_until(lambda: follower.replica.is_caught_up, 300)
