"""Who sends a returning follower what it has missed, and how often each byte is sent."""

import pytest

from gammamesh.consensus import limits
from gammamesh.consensus.messages import (
    Append,
    FetchReply,
    FetchRequest,
    Probe,
    SnapshotChunk,
    Status,
    decode_message,
    encode_message,
)
from gammamesh.consensus.types import create_empty_state
from tests.consensus.test_node import start_group


def list_transmitted(group, message_type):
    messages = [(sender, decode_message(payload)) for sender, payload in group.transmitted]
    return [item for item in messages if isinstance(item[1], message_type)]


def restart_after(group, ranks, absence_s, has_disks=True):
    """Return the last log index before the restart."""
    for rank in ranks:
        group.kill(rank)
    group.run_for(absence_s)
    group.transmitted.clear()
    for rank in ranks:
        group.start(rank, None if has_disks else create_empty_state())
    return group.get_leader().last_position.log_index


def wait_until_caught_up(group, ranks, timeout_s):
    return group.run_until(lambda: all(group.nodes[rank].is_caught_up for rank in ranks), timeout_s)


def count_chunk_bytes(group):
    return sum(len(chunk.data) for _, chunk in list_transmitted(group, SnapshotChunk))


def test_the_leader_and_a_follower_each_send_a_part_of_the_gap():
    group, _, (returning, server) = start_group()
    last_index = restart_after(group, [returning], 60)
    assert wait_until_caught_up(group, [returning], 30)
    replies = list_transmitted(group, FetchReply)
    fetched_count = sum(len(reply.entries) for _, reply in replies)
    appends = [item for _, item in list_transmitted(group, Append)]
    repaired_count = sum(len(item.entries) for item in appends if item.previous[1] < last_index)
    assert {sender for sender, _ in replies} == {server}
    assert min(fetched_count, repaired_count) >= 15
    assert fetched_count + repaired_count <= 60 + 8


def test_a_follower_goes_on_fetching_while_there_is_no_leader():
    group, leader, (returning, _) = start_group()
    restart_after(group, [returning], 60)
    assert group.run_until(lambda: list_transmitted(group, FetchReply), 10)
    group.kill(leader)
    group.run_for(1.5)
    gaps = group.nodes[returning].receiver.list_gaps()
    group.run_for(1)
    assert group.nodes[returning].receiver.list_gaps()[0][1] < gaps[0][1]


@pytest.mark.parametrize("replica_count", [5, 7])
def test_followers_that_return_together_share_each_entry(replica_count):
    group, leader, followers = start_group(replica_count)
    returning = followers[: replica_count // 2]
    group.cut_links = {(rank, peer) for rank in returning for peer in followers}
    last_index = restart_after(group, returning, 60)
    assert wait_until_caught_up(group, returning, 60)
    appends = [item for sender, item in list_transmitted(group, Append) if sender == leader]
    assert sum(len(item.entries) for item in appends if item.previous[1] < last_index) <= 60 + 8


def test_followers_that_return_together_share_one_snapshot():
    group, _, followers = start_group(5)
    group.run_for(600)
    restart_after(group, followers[:2], 10, has_disks=False)
    assert wait_until_caught_up(group, followers[:2], 120)
    assert group.snapshot_count == 2
    assert count_chunk_bytes(group) < 1.1 * group.snapshot_bytes


def test_missed_entries_are_sent_whole():
    group, _, (returning, _) = start_group()
    group.rebuild_probabilities = 1, 0, 0
    last_index = restart_after(group, [returning], 10)
    assert wait_until_caught_up(group, [returning], 15)
    appends = [item for _, item in list_transmitted(group, Append) if item.previous[1] < last_index]
    assert {payload.digest for item in appends for _, payload in item.entries} == {None}


def start_snapshot_transfer():
    """Return a group in which half of a snapshot has been sent, its leader and its receiver."""
    group, leader, (empty, _) = start_group()
    group.run_for(600)
    restart_after(group, [empty], 1, has_disks=False)
    assert group.run_until(lambda: count_chunk_bytes(group) >= group.snapshot_bytes / 2, 60)
    return group, leader, empty


@pytest.mark.parametrize("is_reelected", [False, True])
def test_a_snapshot_continues_after_an_election(is_reelected):
    group, leader, empty = start_snapshot_transfer()
    node, term = group.nodes[leader], group.nodes[leader].term
    if is_reelected:
        node.propose(b"only in this log", group.now)
        group.cut_links = {(rank, empty) for rank in group.ranks if rank != leader}
    group.run_for(0 if is_reelected else 0.8)
    node.is_preferred = is_reelected
    node.resign(group.now)
    group.poll(leader)
    assert wait_until_caught_up(group, [empty], 60)
    assert node.term > term
    assert node.is_leader == is_reelected
    assert count_chunk_bytes(group) < 1.15 * group.snapshot_bytes


def test_an_entry_that_is_lost_during_a_snapshot_is_fetched_before_its_end():
    group, leader, empty = start_snapshot_transfer()
    group.cut_links, first_index = {(leader, empty)}, group.nodes[leader].last_position.log_index
    group.run_for(2)
    group.cut_links.clear()
    group.run_for(8)
    receiver = group.nodes[empty].receiver
    assert receiver.snapshot_progress is not None
    assert all(receiver.get_payload(first_index + offset) for offset in range(4))


def test_a_new_leader_sends_its_own_snapshot_if_the_former_one_is_dead():
    group, leader, empty = start_snapshot_transfer()
    group.kill(leader)
    assert wait_until_caught_up(group, [empty], 120)


def test_a_leader_answers_pings_with_one_broadcast():
    group, leader, followers = start_group(7)
    node, group.entry_bytes = group.nodes[leader], None
    assert group.run_until(lambda: node.leadership.heartbeat_deadline > group.now + 1.3, 5)
    group.transmitted.clear()
    for rank in followers:
        node.receive(rank, encode_message(Probe(0, node.last_position)), group.now)
    group.poll(leader)
    group.run_for(limits.PROBE_ANSWER_INTERVAL_S + 0.1)
    assert not list_transmitted(group, Status)
    assert [sender for sender, _ in group.transmitted].count(leader) == 1


def test_a_restarted_follower_fetches_a_short_gap_too():
    group, _, (returning, _) = start_group()
    restart_after(group, [returning], 2)
    assert group.run_until(lambda: list_transmitted(group, FetchRequest), 5)
