"""The bytes of a region's updates to its neighbors do not grow with their losses or restarts."""

import contextlib
from random import Random

import pytest
from hypothesis import given
from hypothesis import strategies as st

from gammamesh.evaluation.simulation.measurements import plant_source
from gammamesh.model.errors import ProtocolError
from gammamesh.model.neighbor_context import NeighborContext
from gammamesh.protocol.codec.halo_messages import (
    HaloLayout,
    HaloRequest,
    HaloUpdate,
    decode_halo_message,
    encode_halo_message,
)
from gammamesh.protocol.link.port import Priority, Radio
from gammamesh.region import messages
from gammamesh.region.halo.journal import HaloJournal
from gammamesh.region.halo.state import HaloState, decode_state, encode_state
from gammamesh.region.halo.updates import BYTES_PER_S, PinNotices, UpdateScheduler
from tests.protocol.codec.busy_log import START_S, generate_busy_log
from tests.protocol.codec.test_decision_codec import ACCEPTANCES, SOURCES
from tests.region.test_shared_transmitter import TWO_REGIONS, find_sender, start_cluster

SOURCE_LISTS = st.lists(SOURCES, max_size=3).map(tuple)
STATES = st.builds(
    HaloState,
    SOURCE_LISTS,
    st.builds(
        NeighborContext,
        st.lists(ACCEPTANCES, max_size=1).map(tuple),
        st.lists(st.tuples(st.integers(0, 9), SOURCE_LISTS), max_size=2).map(tuple),
        SOURCE_LISTS,
    ),
).map(HaloState.round_sources)


@given(STATES, STATES)
def test_a_state_is_exact_after_any_base(state, base):
    decoded = decode_state(encode_state(state, base, 4, START_S), base, 4, START_S)
    assert decoded.sources == state.sources
    assert (decoded.context.relayed, decoded.context.ended) == (
        state.context.relayed,
        state.context.ended,
    )
    assert [item.key for item in decoded.context.acceptances] == [
        item.key for item in state.context.acceptances
    ]


@given(st.binary(max_size=60))
def test_random_bytes_are_refused_or_decoded(data):
    for decode in (
        lambda: decode_state(data, HaloState(), 4, START_S),
        lambda: decode_halo_message(HaloUpdate, data),
        lambda: decode_halo_message(HaloRequest, data),
    ):
        with contextlib.suppress(ProtocolError):
            assert decode() is not None


@pytest.mark.parametrize("loss_fraction", [0.0, 0.1, 0.5])
def test_updates_keep_to_their_budget_and_reach_every_replica(loss_fraction):
    scheduler = UpdateScheduler(0, HaloLayout(b"", ()), PinNotices({}, None, 0.0))
    states = [HaloState(item.sources) for item in generate_busy_log(60)]
    random, held_digests, byte_count = Random(0), [b""] * 24, 0
    for time_s in range(500):
        if update := scheduler.take_update(states[min(time_s // 5, 59)], START_S, time_s):
            size = len(encode_halo_message(update))
            scheduler.charge_bytes(size, time_s)
            byte_count += size * (time_s < 300)
            bases = {step.base_digest for step in update.steps}
            for index, digest in enumerate(held_digests):
                if bases & {None, digest} and random.random() >= loss_fraction:
                    held_digests[index] = update.state_digest
        for digest in held_digests:
            scheduler.receive_request(HaloRequest(digest), time_s)
    assert byte_count < 300 * BYTES_PER_S
    assert (set(held_digests), scheduler.state) == ({scheduler.state_digest}, states[-1])


def record_unicasts(monkeypatch):
    """Return the list that collects (sender, payload) of each halo message to one replica."""
    sent, send = [], Radio.send

    def record_message(radio, peer, payload, *arguments, **options):
        if payload[:1] in messages.HALO_KINDS and peer in radio.link_keys:
            sent.append((radio.address, payload))
        return send(radio, peer, payload, *arguments, **options)

    monkeypatch.setattr(Radio, "send", record_message)
    return sent


def test_one_broadcast_answers_all_replicas_that_missed_an_incident(monkeypatch):
    cluster = start_cluster(TWO_REGIONS)
    decisions = cluster.checker.regions[1].decisions
    plant_source(cluster, Random(1), region=1, strength_cps=40)
    assert cluster.run_until(lambda: decisions[-1].sources, 60)
    links = cluster.cut_links(*([node.address for node in nodes] for nodes in cluster.nodes))
    cluster.run_for(4)
    cluster.environment.cut_links -= links
    sent = record_unicasts(monkeypatch)
    cluster.run_for(10)
    assert all(node.replica._scorer.reports[-1].sources for node in cluster.nodes[0])
    assert {payload[:1] for _, payload in sent} == {messages.HALO_REQUEST}


def test_a_restarted_sender_takes_its_role_back_only_once_it_has_its_sessions():
    cluster = start_cluster(TWO_REGIONS)
    restarted = find_sender(cluster, 1)
    restarted.kill()
    cluster.run_for(20)
    substitute = find_sender(cluster, 1)
    restarted.start()
    cluster.run_for(60)
    assert restarted.replica.is_caught_up
    assert find_sender(cluster, 1) is substitute
    cluster.run_for(100)
    assert find_sender(cluster, 1) is restarted
    assert all(restarted.replica.radio.has_session(node.address) for node in cluster.nodes[0])


def test_a_sender_that_was_briefly_unheard_takes_its_role_back_at_once():
    cluster = start_cluster(TWO_REGIONS)
    sender, leader = find_sender(cluster, 1), cluster.find_leader(1)
    links = cluster.cut_links([sender.address], [leader.address], is_one_way=True)
    assert cluster.run_until(lambda: not sender.replica.is_halo_sender(sender.now), 10)
    cluster.environment.cut_links -= links
    cluster.run_for(10)
    assert find_sender(cluster, 1) is sender


def test_a_replica_requests_no_direct_answer_before_it_has_caught_up(monkeypatch):
    cluster = start_cluster(TWO_REGIONS)
    node = next(item for item in cluster.nodes[0] if item is not cluster.find_leader(0))
    node.kill()
    cluster.run_for(20)
    node.start()
    monkeypatch.setattr(node.replica.raft.receiver, "_read_data", lambda *_: None)
    sent = record_unicasts(monkeypatch)
    cluster.run_for(60)
    assert not node.replica.is_caught_up
    assert node.replica._halo_subscriber._neighbors[1].layout_digest
    assert not any(
        decode_halo_message(HaloRequest, payload[1:]).is_direct
        for address, payload in sent
        if address == node.address
    )


def test_a_loaded_sender_needs_fewer_messages_for_the_same_counts(monkeypatch):
    cluster, blocks, add_readings = start_cluster(TWO_REGIONS), [], HaloJournal.add_readings
    sender, receiver = find_sender(cluster, 1), cluster.nodes[0][0].replica

    def record_block(journal, readings):
        if journal is receiver._halo_journal:
            blocks.append(set((readings[0] % 2**40).tolist()))
        add_readings(journal, readings)

    desk = cluster.desks[0].address
    sender.replica.radio.send(desk, b"\xc1" * 12_000, Priority.REPAIR, sender.now, reliable=True)
    cluster.run_for(25)
    monkeypatch.setattr(HaloJournal, "add_readings", record_block)
    cluster.run_for(30)
    times_s = set().union(*blocks)
    assert times_s == set(range(min(times_s), max(times_s) + 1))
    assert len(blocks) <= 16 < 28 <= len(times_s)
