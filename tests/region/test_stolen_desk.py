"""A desk's claim of a commit or a decision counts only with a replica's tag."""

import pytest
from msgspec.structs import replace

from gammamesh.model.reading import LogPosition
from gammamesh.protocol.codec.desk_messages import Commit, WitnessedCommits
from gammamesh.region.reports.commit_tags import CommitTagger
from tests.region.test_log_gap import (
    LOG_GAP,
    has_leader,
    list_gap_decisions,
    read_condition,
    start_cluster,
)


def get_link(desk):
    return desk.link._regions[0]


@pytest.mark.parametrize("changes", [{"term": 1000}, {"log_index": 10**6}, {"sequence": 10**6}])
def test_a_false_claim_does_not_stop_a_region(changes):
    cluster = start_cluster()
    honest, stolen = cluster.desks
    link = get_link(stolen)
    link._witness = link._witness._replace(**changes)
    link.tracker.newest_sequence = link._witness.sequence
    link.receive = lambda *_: None
    cluster.run_for(15)
    cluster.find_leader(0).kill()
    cluster.run_for(30)
    statuses = []
    for _ in range(100):  # The age rises by 2.8 s between two reports.
        statuses.append(honest.read_status(0))
        cluster.run_for(0.1)
    assert all(status.leader_rank is not None for status in statuses)
    assert statuses[0].evidence_age_s < 5
    assert sum(status.evidence_age_s for status in statuses) / len(statuses) < 4.5
    assert not list_gap_decisions(honest)


def test_an_untagged_witness_keeps_a_wiped_region_from_starting_as_a_new_one():
    cluster = start_cluster()
    cluster.cut_links(cluster.detectors.plans, [node.address for node in cluster.nodes[0]])
    for node in cluster.nodes[0]:
        node.replace_disk(None)
    cluster.run_for(2)
    for desk in cluster.desks:
        get_link(desk)._witness = WitnessedCommits(*get_link(desk)._witness[:2])
    sequence = cluster.desks[0].read_status(0).sequence
    for node in cluster.nodes[0]:
        node.start()
    cluster.run_for(40)
    assert read_condition(cluster) == LOG_GAP
    assert cluster.desks[0].resume_region(0)
    assert cluster.run_until(
        lambda: has_leader(cluster) and list_gap_decisions(cluster.desks[0]), 60
    )
    assert list_gap_decisions(cluster.desks[0])[-1].sequence > sequence


def test_neighboring_steps_of_a_key_rotation_verify_each_others_tags():
    plan = start_cluster().nodes[0][0].plan
    rotating = replace(plan, earlier_region_keys=(plan.region_key,), region_key=bytes(16))
    before, during, after = map(
        CommitTagger, (plan, rotating, replace(rotating, earlier_region_keys=()))
    )
    position = LogPosition(4, 90)
    for first, second in [(before, during), (during, after)]:
        assert first.verify_commit(second.create_commit(position, 7))
        assert second.verify_commit(first.create_commit(position, 7))
    assert not after.verify_commit(before.create_commit(position, 7))


def test_a_witness_keeps_the_tag_of_a_lost_sequence_until_the_log_has_passed_it():
    lost, resumed, passed = Commit(1, 90, 8, b"a"), Commit(9, 5, 2, b"b"), Commit(9, 6, 9, b"c")
    witness = WitnessedCommits().add_commit(lost).add_commit(resumed)
    assert witness.list_commits() == [resumed, lost]
    assert witness.add_commit(passed).list_commits() == [passed]
