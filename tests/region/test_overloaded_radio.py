"""What a desk still learns while a region's commits stall or its leader's radio is full."""

from random import Random

from gammamesh.evaluation.simulation.measurements import plant_source
from gammamesh.model.address import is_desk
from gammamesh.model.decision import Verdict
from gammamesh.model.status import ReplicaState
from gammamesh.protocol.link.port import Priority
from tests.region.test_shared_transmitter import ONE_REGION, split_roles, start_cluster


def delay_commits(cluster, delay_s):
    """Have followers rebuild each reference late, by a time that slowly grows to `delay_s`."""
    start_s = cluster.time_s
    for node in split_roles(cluster)[1]:
        receiver, arrivals_s = node.replica.raft.receiver, {}

        def rebuild_late(log_index, data, receiver=receiver, arrivals_s=arrivals_s, node=node):
            for key in receiver._buffer:
                arrivals_s.setdefault(key, cluster.time_s)
            arrival_s = arrivals_s[log_index]
            is_due = cluster.time_s >= arrival_s + min(arrival_s - start_s, delay_s)
            return node.replica._rebuilder.rebuild_entry(log_index, data) if is_due else None

        receiver._rebuild_entry = rebuild_late


def test_a_status_stays_confirmed_while_commits_lag_by_8_s():
    cluster = start_cluster(ONE_REGION)
    desk = cluster.desks[0]
    assert cluster.run_until(lambda: desk.read_status(0).verdict is Verdict.CLEAR, 200)
    delay_commits(cluster, 8)
    assert not cluster.run_until(lambda: desk.read_status(0).leader_rank is None, 35)


def test_a_status_stays_confirmed_while_the_first_decisions_commit_8_s_late():
    cluster = start_cluster(ONE_REGION)
    desk = cluster.desks[0]
    delay_commits(cluster, 8)
    assert not cluster.run_until(lambda: desk.read_status(0).leader_rank is None, 50)


def test_no_poll_is_confirmed_while_an_earlier_decision_awaits_its_commit():
    cluster = start_cluster(ONE_REGION)
    desk, appender = cluster.desks[0], cluster.find_leader(0).replica._appender
    delay_commits(cluster, 8)
    cluster.run_for(20)
    plant_source(cluster, Random(1), strength_cps=200)
    assert cluster.run_until(appender.find_blocking_index, 20)
    proposed_s = cluster.time_s
    cluster.run_for(7)
    assert appender.find_blocking_index()
    assert cluster.time_s - desk.read_status(0).confirmed_age_s <= proposed_s


def test_a_desk_learns_of_a_replicas_state_although_bulk_data_waits():
    cluster = start_cluster(ONE_REGION)
    leader, (dead, _) = split_roles(cluster)
    desk = cluster.desks[0]
    dead.kill()
    for peer in filter(is_desk, leader.plan.link_keys):
        leader.replica.radio.send(peer, bytes(4000), Priority.BACKFILL, leader.now, reliable=True)
    assert cluster.run_until(
        lambda: desk.read_status(0).health.replica_states[dead.plan.rank] is ReplicaState.DOWN, 15
    )


def test_desks_overhear_decisions_while_a_follower_has_a_gap():
    cluster = start_cluster(ONE_REGION)
    leader, (follower, _) = split_roles(cluster)
    follower.kill()
    cluster.run_for(120)
    follower.start()
    cluster.run_for(4)
    plant_source(cluster, Random(1), strength_cps=200)
    desk = cluster.desks[0]
    assert cluster.run_until(lambda: desk.read_status(0).verdict is Verdict.ALARM, 15)
    assert not follower.replica.is_caught_up
    assert all(proposal.offset >= 0 for proposal in leader.replica._reporter._proposals)
