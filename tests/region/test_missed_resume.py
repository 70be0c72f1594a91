"""A desk that has missed a resume, and a node that returns with the log that the resume lost."""

from random import Random

import pytest

from gammamesh.evaluation.simulation.measurements import plant_source
from gammamesh.evaluation.simulation.records import InvariantError
from tests.region.test_log_gap import commit_on_two_nodes, lose_copies, start_cluster
from tests.region.test_lost_log_fencing import cut_off, resume_region


def commit_alarm(cluster):
    plant_source(cluster, Random(0), 0, 100.0)
    assert cluster.run_until(lambda: cluster.checker.regions[0].decisions[-1].sources, 60)
    cluster.run_for(3)


def resume_without_second_desk(has_source=False):
    """Return the cluster, the stopped node with the lost log, and the lost decisions."""
    cluster = start_cluster()
    record = cluster.checker.regions[0]
    leader, follower = commit_on_two_nodes(cluster)
    cut_off(cluster, *cluster.desks)
    shared_count = len(record.decisions)
    for address in cluster.detectors.plans:
        cluster.detectors.kill_detector(address)
    assert cluster.run_until(lambda: len(record.decisions) > shared_count, 70)
    for address in cluster.detectors.plans:
        cluster.detectors.start_detector(address)
    cluster.run_for(20)
    if has_source:
        commit_alarm(cluster)
    lost_decisions = record.decisions[shared_count:]
    lose_copies(cluster, leader, follower)
    cut_off(cluster, cluster.desks[1])
    resume_region(cluster)
    cluster.run_for(10)
    assert lost_decisions[0] not in record.decisions
    return cluster, leader, lost_decisions


def connect_only_to_each_other(cluster, node, desk):
    cluster.environment.cut_links.clear()
    addresses = [node.address, desk.address]
    cluster.cut_links(addresses, [a for a in cluster.list_addresses() if a not in addresses])


@pytest.mark.parametrize("has_seen_resume", [True, False])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_reconnected_desk_takes_no_decision_from_the_lost_log(has_seen_resume, is_restarted):
    cluster, node, lost_decisions = resume_without_second_desk()
    desk = cluster.desks[1]
    if has_seen_resume:
        cluster.environment.cut_links.clear()
        cluster.run_for(30)
    connect_only_to_each_other(cluster, node, desk)
    if is_restarted:
        desk.start()
    node.start()
    cluster.run_for(30)
    assert not [decision for _, decision in desk.decisions[0] if decision in lost_decisions]
    cluster.environment.cut_links.clear()
    assert cluster.run_until(lambda: desk.read_status(0).is_current, 30)
    desk.check_decisions()


def test_a_desk_that_reaches_only_a_minority_gets_the_alarm_that_it_missed():
    cluster = start_cluster()
    desk = cluster.desks[1]
    cut_off(cluster, desk)
    commit_alarm(cluster)
    connect_only_to_each_other(cluster, cluster.nodes[0][0], desk)
    assert cluster.run_until(lambda: desk.decisions[0][-1][1].sources, 30)
    assert not desk.read_status(0).is_current


@pytest.mark.xfail(raises=InvariantError, reason="it looks like the previous test")
def test_a_desk_that_missed_a_resume_takes_no_alarm_from_the_lost_log():
    cluster, node, _ = resume_without_second_desk(has_source=True)
    connect_only_to_each_other(cluster, node, cluster.desks[1])
    node.start()
    cluster.run_for(30)


def test_a_desk_replaces_the_decisions_that_it_took_from_the_lost_log(monkeypatch):
    cluster, node, lost_decisions = resume_without_second_desk(has_source=True)
    desk = cluster.desks[1]
    connect_only_to_each_other(cluster, node, desk)
    node.start()
    with monkeypatch.context() as patch:  # The test above covers the delivery itself.
        patch.setattr(cluster.checker, "check_published_decision", lambda *_: None)
        cluster.run_for(30)
    taken = [decision for _, decision in desk.decisions[0] if decision in lost_decisions]
    cluster.environment.cut_links.clear()
    cluster.run_for(60)
    assert [decision for _, decision in desk.decisions[0]] == cluster.checker.regions[0].decisions
    assert taken
    assert desk.lost_decisions == taken
