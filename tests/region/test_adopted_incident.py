"""A region returns from an outage, and takes over the id that its neighbor gave to its source."""

import pytest

from gammamesh.evaluation.simulation.cluster import Cluster
from gammamesh.evaluation.simulation.site import SiteSpec
from gammamesh.model.config.radio import RadioConfig
from gammamesh.simulator.ground_truth.scenario import SourceTruth


def run_outage(seed):
    """Return the cluster and the region's decisions, 25 s after the source has left."""
    cluster = Cluster(SiteSpec(48, 24, node_link_count=3), seed, RadioConfig(loss_fraction=0.02))
    start_s, decisions = int(cluster.time_s) + 86, cluster.checker.regions[1].decisions
    source = SourceTruth(x_m=173, y_m=186, strength_cps=40, start_s=start_s, end_s=start_s + 79)
    cluster.world.add_source(source)
    for node in cluster.nodes[1]:
        cluster.schedule(60, node.kill)
        cluster.schedule(122, node.start)
    cluster.run_for(190)
    assert any(decision.sources for decision in decisions)
    return cluster, decisions


@pytest.mark.parametrize("seed", [0, 1, 2, 3, 30])
def test_the_source_ends_soon_after_it_has_left(seed):
    _, decisions = run_outage(seed)
    assert not decisions[-1].sources


@pytest.mark.parametrize("seed", [0, 1, 3])
def test_no_later_leader_lists_the_source_again_after_it_has_left(seed):
    cluster, decisions = run_outage(seed)
    assert not decisions[-1].sources
    decision_count = len(decisions)
    for _ in range(2):
        cluster.find_leader(1).start()
        cluster.run_for(15)
    assert not [decision for decision in decisions[decision_count:] if decision.sources]
