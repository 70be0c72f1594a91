"""Elections, replication and recovery of a Raft group."""

import itertools

import pytest

from gammamesh.consensus import limits
from gammamesh.consensus.limits import SizeLimits
from gammamesh.consensus.messages import (
    Probe,
    Reject,
    SnapshotChunk,
    Status,
    VoteRequest,
    decode_message,
    encode_message,
)
from gammamesh.consensus.node import Role
from gammamesh.consensus.types import Delivery, Entry, StoredState, create_empty_state
from gammamesh.model.reading import LOG_START, LogPosition
from gammamesh.model.status import ReplicaState
from tests.consensus.group import Group

SMALL_LIMITS = SizeLimits(message_bytes=60, log_catch_up_bytes=200, tail_bytes=300)


def start_group(replica_count: int = 3) -> tuple[Group, int, list[int]]:
    """Return a group in steady state, its leader's rank and its followers' ranks."""
    group = Group(replica_count)
    group.run_for(10.9)
    leader = group.get_leader()
    assert leader is not None
    return group, leader.rank, [rank for rank in group.ranks if rank != leader.rank]


@pytest.mark.parametrize("replica_count", [1, 3, 5])
def test_first_boot_commits_without_witnesses(replica_count):
    group = Group(replica_count)
    group.has_witnesses = False
    for rank in group.ranks:
        group.start(rank)
    assert group.run_until_commit(5)
    group.run_for(3)
    assert all(node.is_caught_up for node in group.nodes.values())


def test_steady_state_costs_three_bytes_each_way():
    group, leader, _ = start_group()
    group.sent.clear()
    group.run_for(10)
    sizes = sorted((sender == leader, len(payload)) for sender, _, payload in group.sent)
    assert sizes == [(False, 3)] * 20 + [(True, 70 + 3)] * 20


def count_leader_bytes(group: Group, leader: int) -> int:
    return sum(len(payload) for sender, payload in group.transmitted if sender == leader)


@pytest.mark.parametrize("replica_count", [3, 5])
def test_an_entry_is_transmitted_once_for_all_followers(replica_count):
    group, leader, _ = start_group(replica_count)
    group.transmitted.clear()
    group.run_for(10)
    assert count_leader_bytes(group, leader) == 10 * (70 + 3)


def test_a_returning_follower_is_sent_only_the_entries_that_it_missed():
    group, leader, (follower, _) = start_group()
    group.kill(follower)
    group.run_for(40)
    group.transmitted.clear()
    group.start(follower)
    group.run_for(60)
    assert group.nodes[follower].is_caught_up
    assert count_leader_bytes(group, leader) < 1.15 * (40 + 60) * 70


@pytest.mark.parametrize(
    ("rebuild_probabilities", "max_bytes"), [((1, 0, 0), 14), ((1, 0, 1), 20), ((0, 1, 0), 190)]
)
def test_a_reference_replaces_the_data_unless_the_digest_differs(rebuild_probabilities, max_bytes):
    group, leader, _ = start_group()
    group.rebuild_probabilities = rebuild_probabilities
    group.transmitted.clear()
    group.run_for(30)
    assert min(group.applied).log_index >= group.nodes[leader].last_position.log_index - 4
    assert count_leader_bytes(group, leader) <= 30 * max_bytes


def test_a_reference_is_not_acknowledged_before_it_is_rebuilt():
    group, _, _ = start_group()
    group.rebuild_probabilities = (0, 0, 1)
    assert not group.run_until_commit(5)
    group.rebuild_probabilities = (1, 0, 0)
    assert group.run_until_commit(2)


def test_leader_sends_before_its_fsync_and_follower_acknowledges_after():
    group, leader, _ = start_group()
    group.fsync_s, group.entry_bytes = 5, None
    group.sent.clear()
    log_index = group.nodes[leader].propose(b"entry", group.now)
    group.poll(leader)
    assert [payload[-5:] for _, _, payload in group.sent] == [b"entry"] * 2
    group.run_for(4.9)
    assert all(sender == leader for sender, _, _ in group.sent)
    assert group.nodes[leader].commit_position.log_index < log_index
    assert group.run_until(lambda: log_index in group.committed, 1)


@pytest.mark.parametrize("replica_count", [3, 5])
def test_commits_resume_after_the_leader_dies(replica_count):
    group, leader, _ = start_group(replica_count)
    group.kill(leader)
    assert group.run_until_commit(5)


def test_a_request_for_a_pre_vote_grants_one_to_a_better_log():
    group, leader, (first, second) = start_group()
    group.kill(leader)
    group.isolate(first)
    group.run_for(4)
    probe = Probe(0, LOG_START, is_pre_vote=True)
    group.nodes[first].receive(second, encode_message(probe), group.now)
    assert group.nodes[first].role is Role.CANDIDATE


@pytest.mark.parametrize(("campaign_s", "would_vote"), [(1, False), (10, True)])
def test_only_an_old_candidate_grants_a_pre_vote_to_an_equal_log(campaign_s, would_vote):
    group, leader, (first, second) = start_group()
    group.kill(leader)
    group.isolate(first)
    group.run_for(4)
    node = group.nodes[first]
    node.receive(second, encode_message(Probe(0, LOG_START, is_pre_vote=True)), group.now)
    group.poll(first)
    group.run_for(campaign_s)
    node.receive(second, encode_message(Probe(0, node.last_position, is_pre_vote=True)), group.now)
    answers = [decode_message(item.payload) for item in node.take_messages(group.now, lambda *_: 0)]
    assert [item.would_vote for item in answers if isinstance(item, Status)] == [would_vote]


@pytest.mark.parametrize(("elapsed_s", "would_vote"), [(1, False), (3, True)])
def test_a_vote_withholds_pre_votes_until_its_candidate_has_had_time_to_win(elapsed_s, would_vote):
    group, leader, (voter, rival) = start_group()
    node = group.nodes[voter]
    request = VoteRequest(node.term + 3, node.last_position)
    for now in (group.now, group.now + elapsed_s):
        node.receive(leader, encode_message(request), now)
    node.receive(rival, encode_message(Probe(0, node.last_position, is_pre_vote=True)), now)
    answers = [decode_message(item.payload) for item in node.take_messages(now, lambda *_: 0)]
    assert [item.would_vote for item in answers if isinstance(item, Status)] == [would_vote]


def test_long_entry_causes_no_election():
    group, leader, _ = start_group()
    term = group.nodes[leader].term
    log_index = group.nodes[leader].propose(bytes(2500), group.now)
    group.poll(leader)
    group.run_for(40)
    assert log_index in group.committed
    assert {node.term for node in group.nodes.values()} == {term}


def test_isolated_follower_does_not_disturb_the_leader():
    group, leader, (follower, _) = start_group()
    term = group.nodes[leader].term
    group.isolate(follower)
    group.run_for(30)
    assert group.nodes[leader].get_replica_states(group.now)[follower] is ReplicaState.DOWN
    group.cut_links.clear()
    group.run_for(40)
    assert {node.term for node in group.nodes.values()} == {term}
    assert group.nodes[leader].get_replica_states(group.now)[follower] is ReplicaState.FOLLOWER
    assert group.snapshot_count == 0


def test_isolated_leader_confirms_nothing_and_resigns():
    group, leader, _ = start_group()
    node = group.nodes[leader]
    group.isolate(leader)
    confirmation_round = node.request_confirmation(group.now)
    group.run_for(limits.PEER_TIMEOUT_S + 2)
    assert node.confirmed_round < confirmation_round
    assert not node.is_leader


def test_leader_that_hears_no_peer_is_replaced_before_the_peer_timeout_ends():
    group, leader, followers = start_group()
    group.cut_links = {(follower, leader) for follower in followers}
    assert group.run_until_commit(limits.PEER_TIMEOUT_S)


def test_leader_with_one_peer_left_survives_a_long_burst():
    group, leader, (dead, follower) = start_group()
    group.kill(dead)
    group.run_for(10)
    group.cut_links = {(follower, leader)}
    assert not group.run_until(lambda: not group.nodes[leader].is_leader, 6)


def test_confirmation_completes_without_proposals():
    group, leader, _ = start_group()
    group.entry_bytes = None
    node = group.nodes[leader]
    confirmation_round = node.request_confirmation(group.now)
    assert node.confirmed_round < confirmation_round
    assert group.run_until(lambda: node.confirmed_round >= confirmation_round, 3)


def test_confirmation_needs_a_commit_but_not_that_of_the_newest_entry():
    group, leader, followers = start_group()
    group.rebuild_probabilities = 0, 0, 1
    group.run_for(3)
    node = group.nodes[leader]
    commit_index, confirmation_round = node.log.commit_index, node.request_confirmation(group.now)
    assert not group.run_until(lambda: node.confirmed_round >= confirmation_round, 3)
    results = iter([group._referenced_data[0]])
    group.nodes[followers[0]].receiver._rebuild_entry = lambda *_: next(results, None)
    assert group.run_until(lambda: node.confirmed_round >= confirmation_round, 2)
    assert commit_index < node.log.commit_index < confirmation_round


def test_answers_to_entries_that_left_before_a_request_do_not_confirm_it():
    group, leader, followers = start_group()
    node = group.nodes[leader]
    node.propose(b"entry", group.now)
    group.poll(leader)
    confirmation_round = node.request_confirmation(group.now)
    assert group.run_until(lambda: node.log.commit_index == confirmation_round - 1, 1)
    group.cut_links = {(leader, follower) for follower in followers}
    assert not group.run_until(lambda: node.confirmed_round >= confirmation_round, 10)


def test_a_new_leader_with_one_peer_left_survives_a_long_burst():
    group, dead, followers = start_group()
    group.kill(dead)
    assert group.run_until(group.get_leader, 10)
    node = group.get_leader()
    group.cut_links = {(follower, node.rank) for follower in followers}
    assert not group.run_until(lambda: not node.is_leader, 6)


def test_leader_with_a_stalled_disk_resigns():
    group, leader, _ = start_group()
    group.fsync_s = 1000
    group.nodes[leader].propose(b"entry", group.now)
    group.poll(leader)
    group.fsync_s = 0.01
    group.run_for(limits.WRITE_TIMEOUT_S + 5)
    assert group.get_leader().rank != leader


@pytest.mark.parametrize(("absence_s", "snapshot_count"), [(100, 0), (300, 1), (3600, 1)])
def test_catch_up_uses_the_cheaper_of_log_and_snapshot(absence_s, snapshot_count):
    group, _, (follower, _) = start_group()
    group.kill(follower)
    group.run_for(absence_s)
    group.start(follower)
    assert group.run_until(lambda: group.nodes[follower].is_caught_up, 100)
    assert group.witness.log_index - group.applied[follower].log_index <= 4
    assert group.snapshot_count == snapshot_count


@pytest.mark.parametrize(("absence_s", "is_bulk"), [(4, False), (40, True)])
def test_only_a_follower_that_is_nearly_current_gets_a_short_repair_at_once(absence_s, is_bulk):
    group, leader, (follower, _) = start_group()
    node, last = group.nodes[leader], group.nodes[follower].last_position
    group.kill(follower)
    group.run_for(absence_s)
    reject = Reject(node.term, last, last.log_index + 1, False)
    node.receive(follower, encode_message(reject), group.now)
    deliveries = [item.delivery for item in node.take_messages(group.now, lambda *_: 0)]
    assert deliveries == [Delivery.BULK if is_bulk else Delivery.RELIABLE]


def assert_snapshot_is_sent_under_twice(group):
    chunks = [decode_message(payload) for _, _, payload in group.sent]
    chunk_bytes = sum(len(chunk.data) for chunk in chunks if isinstance(chunk, SnapshotChunk))
    assert chunk_bytes < 2 * group.snapshot_bytes


def test_snapshot_arrives_within_120_s_despite_lost_chunks():
    group, _, (follower, _) = start_group()
    group.run_for(600)
    group.loss_probability = 0.1
    group.start(follower, create_empty_state())
    assert group.run_until(lambda: group.snapshot_count == 1, 120)
    assert_snapshot_is_sent_under_twice(group)


def test_snapshot_resumes_after_lost_chunks():
    durations_s = []
    for seed in range(8):
        group = Group(seed=seed)
        group.run_for(610.9)
        group.loss_probability, start_s = 0.1, group.now
        group.start((group.get_leader().rank + 1) % 3, create_empty_state())
        assert group.run_until(lambda group=group: group.snapshot_count == 1, 150)
        durations_s.append(group.now - start_s)
        assert_snapshot_is_sent_under_twice(group)
    assert sum(durations_s) / len(durations_s) < 115


def test_power_loss_of_all_replicas_recovers_unattended():
    group, _, _ = start_group()
    group.has_witnesses = False
    for rank in group.ranks:
        group.start(rank)
    assert group.run_until_commit(5)


def test_restarted_replica_applies_its_stored_commits_before_it_hears_a_leader():
    group, _, (follower, _) = start_group()
    applied = group.applied[follower]
    group.isolate(follower)
    group.start(follower)
    assert group.applied[follower] == applied > LOG_START
    assert not group.nodes[follower].is_caught_up


def test_restart_beside_a_dead_replica_resumes_only_through_the_witnesses():
    group, leader, (follower, _) = start_group()
    group.kill(leader)
    group.has_witnesses = False
    group.start(follower)
    assert not group.run_until_commit(60)
    assert not group.nodes[follower].is_caught_up
    group.has_witnesses = True
    assert group.run_until_commit(5)


def test_a_restarted_replica_votes_although_the_dead_leader_alone_held_its_last_entries():
    group, leader, (restarted, other) = start_group()
    group.has_witnesses, group.cut_links = False, {(leader, other)}
    group.kill(restarted)
    group.run_for(1.5)
    group.start(restarted)
    assert group.run_until(lambda: group.nodes[restarted].recovery.is_voter, 2)
    assert group.nodes[leader].last_position > group.nodes[other].last_position
    group.cut_links.add((leader, restarted))
    group.kill(leader)
    assert group.run_until_commit(8)


def test_old_disk_does_not_elect_a_replica_that_lacks_committed_entries():
    group, leader, (rolled_back, lagging) = start_group()
    old_disk = group.disks[rolled_back].stored
    group.isolate(lagging)
    group.run_for(10)
    group.kill(leader)
    group.start(rolled_back, old_disk)
    group.cut_links.clear()
    assert not group.run_until(group.get_leader, 60)
    group.start(leader)
    assert group.run_until_commit(20)


def test_restarted_replica_of_five_rejoins_beside_a_dead_one_without_witnesses():
    group, _, (dead, restarted, *_) = start_group(5)
    group.has_witnesses = False
    group.kill(dead)
    group.start(restarted, create_empty_state())
    assert group.run_until(lambda: group.nodes[restarted].is_caught_up, 15)


def test_replica_whose_unwitnessed_entries_were_lost_is_replaced_by_a_snapshot():
    group, leader, (rolled_back, lagging) = start_group()
    old_disk, old_witness = group.disks[rolled_back].stored, group.applied[lagging]
    group.isolate(lagging)
    group.run_for(5.5)
    group.cut_links.clear()
    group.isolate(leader)
    group.run_for(0.4)
    group.witness = old_witness
    group.committed = {i: e for i, e in group.committed.items() if i <= old_witness.log_index}
    group.start(rolled_back, old_disk)
    group.run_for(30)
    group.cut_links.clear()
    group.run_for(120)
    assert group.snapshot_count == 1
    assert group.applied[leader] >= group.witness._replace(log_index=group.witness.log_index - 2)


def start_with_conflicting_logs(later_commit_index: int) -> Group:
    """Rank 1 holds the witnessed (1, 3). Ranks 0 and 2 hold a later term at that index."""
    group = Group()
    shared = [Entry(1, 1, b"")]
    witnessed = [*shared, Entry(2, 1, b"a"), Entry(3, 1, b"b")]
    later = [*shared, Entry(2, 4098, b""), Entry(3, 4098, b"c")]
    group.witness = LogPosition(1, 3)
    group.start(0, StoredState(4098, LOG_START, later, later_commit_index))
    group.start(1, StoredState(1, LOG_START, witnessed, 1))
    group.start(2, StoredState(4098, LOG_START, later, 1))
    return group


def test_uncommitted_entries_of_a_later_term_do_not_block_the_log_with_the_witnessed_commit():
    group = start_with_conflicting_logs(later_commit_index=1)
    assert group.run_until_commit(30)
    assert group.committed[3] == (1, b"b")


def test_entries_of_a_later_term_stand_while_a_peer_that_may_know_their_commit_is_silent():
    group = start_with_conflicting_logs(later_commit_index=3)
    group.kill(0)
    group.witness, group.committed = LogPosition(1, 3), {}
    group.start(1)
    group.start(2)
    assert not group.run_until(group.get_leader, 120)
    group.start(0)
    assert group.run_until_commit(30)
    assert group.committed[3] == (4098, b"c")


def inject_fault(group: Group, old_disks: dict, rolled_back: set[int]) -> None:
    """Apply one random fault, keeping the rolled-back disks a minority."""
    rank, peer = group.random.sample(group.ranks, 2)
    rolled_back -= {other for other, node in group.nodes.items() if node.is_caught_up}
    match group.random.randrange(8):
        case 0:
            group.kill(rank)
        case 1:
            group.start(rank)
        case 2 if len(rolled_back | {rank}) <= len(group.ranks) // 2:
            rolled_back.add(rank)
            group.start(rank, old_disks.pop(rank, create_empty_state()))
        case 3:
            old_disks[rank] = group.disks[rank].stored
        case 4:
            group.cut_links.add((rank, peer))
        case 5:
            group.isolate(leader.rank if (leader := group.get_leader()) else rank)
        case _:
            group.cut_links.clear()
            for missing in set(group.ranks) - set(group.nodes):
                group.start(missing)


def run_random_faults(replica_count: int, seed: int, has_references: bool = False) -> None:
    group = Group(replica_count, seed, SMALL_LIMITS)
    group.entry_bytes, group.snapshot_bytes = 10, 150
    group.has_witnesses = False
    group.rebuild_probabilities = (0.6, 0.1, 0.3) if has_references else None
    group.loss_probability = group.random.choice([0, 0.1, 0.3])
    group.max_extra_delay_s = group.random.choice([0, 1, 10])
    group.fsync_s = group.random.choice([0.01, 0.5])
    old_disks, rolled_back = {}, set()
    for _ in range(40):
        group.run_for(group.random.expovariate(1 / 5))
        inject_fault(group, old_disks, rolled_back)
    group.loss_probability = group.max_extra_delay_s = 0
    group.cut_links.clear()
    for rank in set(group.ranks) - set(group.nodes):
        group.start(rank)
    group.run_for(10)
    assert group.run_until_commit(30)
    target = group.witness
    assert target > LOG_START
    assert group.run_until(lambda: min(group.applied) >= target, 30)


@pytest.mark.parametrize(("replica_count", "seed"), list(itertools.product([3, 5], range(20))))
def test_random_faults_lose_no_committed_entry(replica_count, seed):
    run_random_faults(replica_count, seed)


@pytest.mark.parametrize(("replica_count", "seed"), list(itertools.product([3, 5], range(10))))
def test_random_faults_and_wrong_rebuilds_lose_no_committed_entry(replica_count, seed):
    run_random_faults(replica_count, seed, has_references=True)
