"""The ages in a desk's status, in whole simulated clusters."""

import pytest

from tests.region.test_log_gap import start_cluster


@pytest.mark.parametrize("phase_s", [0.4, 1.0, 1.6, 2.2, 2.8])
@pytest.mark.parametrize("is_starting", [False, True])
def test_a_paused_desk_does_not_understate_the_evidence_age(is_starting, phase_s):
    cluster = start_cluster()
    desk = cluster.desks[0]
    if is_starting:
        desk.start()
    cluster.run_for(phase_s)
    desk.pause()
    cluster.run_for(3)
    evidence_end_s = max(node.replica.evidence_time_s for node in cluster.nodes[0]) + 1
    for node in cluster.nodes[0]:
        node.kill()
    cluster.run_for(15)
    desk.resume()
    cluster.run_for(1)
    age_s = desk.read_status(0).evidence_age_s
    assert (is_starting and age_s is None) or age_s >= cluster.time_s - evidence_end_s


def test_the_evidence_age_is_within_half_a_second_when_a_confirmation_arrives():
    cluster = start_cluster()
    desk, leader = cluster.desks[0], cluster.find_leader(0)
    errors_s = []
    for _ in range(100):
        cluster.run_for(0.1)
        true_age_s = cluster.time_s - leader.replica.evidence_time_s - 1
        errors_s.append(desk.read_status(0).evidence_age_s - true_age_s)
    assert 0 <= min(errors_s) < 0.5
