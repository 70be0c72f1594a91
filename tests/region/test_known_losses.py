"""Faults beyond one lost disk or one wrong clock, which still lose data or misdate it."""

import pytest

from gammamesh.evaluation.simulation.records import InvariantError
from tests.region.test_log_gap import inject_triple_fault, start_cluster
from tests.region.test_region_time import allow_wrong_time, restart_nodes, set_clock_errors


def expect_failure(reason):
    return pytest.mark.xfail(raises=(AssertionError, InvariantError), reason=reason)


@expect_failure("nothing that is reachable distinguishes the old disk from an intact one")
def test_an_undetected_rollback_beside_a_dead_node_and_without_witnesses_loses_nothing():
    cluster = start_cluster()
    leader = cluster.find_leader(0)
    follower = next(node for node in cluster.nodes[0] if node is not leader)
    inject_triple_fault(cluster, follower.database.export_image())
    cluster.run_for(60)
    assert cluster.checker.discarded_entry_count == 0


@expect_failure("resume goes on without the only disk that holds the entries")
def test_a_resume_loses_nothing():
    cluster = start_cluster()
    inject_triple_fault(cluster)
    cluster.run_for(45)
    cluster.desks[0].resume_region(0)
    cluster.run_for(30)
    assert cluster.checker.discarded_entry_count == 0


SLOW_REPAIR = expect_failure("the archive repair needs longer than the time between the losses")


@pytest.mark.parametrize("duration_s", [580, pytest.param(1500, marks=SLOW_REPAIR)])
def test_disks_that_are_lost_in_turn_before_their_repair_lose_no_reading(duration_s):
    """The shorter log is sent as entries, and the longer one as a snapshot."""
    cluster = start_cluster()
    cluster.run_for(duration_s)
    record = cluster.checker.regions[0]
    expected = {(*key, reading.value) for key, reading in record.readings.items()}
    for node in cluster.nodes[0]:
        node.replace_disk(None)
        node.start()
        cluster.run_until(lambda node=node: node.replica.is_caught_up, 120)
    cluster.run_for(300)
    held = {
        item for node in cluster.nodes[0] for item in node.replica.state.read_readings(0, 2**31)
    }
    assert not expected - held


@expect_failure("the nodes' clocks define site time, and a decision is never rewritten")
def test_decisions_have_the_true_time_while_all_node_clocks_are_ahead():
    cluster = start_cluster()
    allow_wrong_time(cluster)
    set_clock_errors(cluster, cluster.nodes[0], 3600)
    restart_nodes(cluster)
    cluster.run_for(40)
    assert cluster.checker.regions[0].decisions[-1].time_s <= cluster.time_s
