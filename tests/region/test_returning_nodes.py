"""A region with a majority stays confirmed while its other nodes return, and they catch up."""

from random import Random

import numpy as np

from gammamesh.evaluation.simulation.cluster import Cluster
from gammamesh.evaluation.simulation.measurements import (
    plant_source,
    start_cluster,
    wait_for_leader,
)
from gammamesh.evaluation.simulation.site import SiteSpec
from gammamesh.model.decision import Reason


def list_followers(cluster, region=0):
    leader = wait_for_leader(cluster, region)
    return [node for node in cluster.nodes[region] if node is not leader]


def stop_nodes(cluster, nodes, duration_s):
    for node in nodes:
        node.kill()
    cluster.run_for(duration_s)
    for node in nodes:
        node.start()


def sample_unconfirmed_statuses(cluster, duration_s):
    """Return whether region 0 reads `no_quorum`, for each of the next `duration_s` seconds."""
    samples = []
    for _ in range(duration_s):
        cluster.run_for(1)
        samples.append(cluster.desks[0].read_status(0).reason is Reason.NO_QUORUM)
    return samples


def test_restarts_in_turn_leave_a_quorum_for_three_quarters_of_the_time():
    cluster, samples = start_cluster(seed=0), []
    for index in range(6):
        node = cluster.nodes[0][index % 3]
        node.kill()
        cluster.schedule(11.5, node.start)  # A process needs 1.5 s to start.
        samples += sample_unconfirmed_statuses(cluster, 20)
    assert np.mean(samples) < 0.25


def test_the_return_of_three_of_seven_nodes_keeps_a_region_confirmed():
    cluster = Cluster(SiteSpec(100, replica_count=7), 0)
    cluster.run_for(30)
    stop_nodes(cluster, list_followers(cluster)[:3], 60)
    assert np.mean(sample_unconfirmed_statuses(cluster, 60)) <= 0.1


def test_a_region_does_not_stop_again_after_its_followers_have_returned():
    cluster, random = start_cluster(seed=0), Random(0)
    for _ in range(3):
        plant_source(cluster, random, strength_cps=20)
        cluster.run_for(10)
    stop_nodes(cluster, list_followers(cluster), 70)
    restart_s = cluster.time_s
    cluster.run_for(50)
    times_s = [time_s for time_s in cluster.checker.regions[0].commit_times_s if time_s > restart_s]
    assert np.diff(times_s).max() < 5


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
