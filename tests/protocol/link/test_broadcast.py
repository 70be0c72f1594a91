"""A node with one transmitter: shared frames, audiences, suppliers and idle air time."""

from itertools import pairwise

import pytest

from gammamesh.model.address import get_desk_address, get_replica_address
from gammamesh.model.config.radio import RadioConfig
from gammamesh.model.errors import ProtocolError
from gammamesh.protocol.codec.frame import (
    BROADCAST_ADDRESS,
    MAX_COUNTER,
    MESSAGE,
    address_copy,
    split_sections,
)
from gammamesh.protocol.link.contents import FrameContents
from gammamesh.protocol.link.port import Priority
from tests.protocol.link.network import Network
from tests.protocol.link.test_radio import assert_within_budget

LEADER, *FOLLOWERS = (get_replica_address(0, rank) for rank in range(3))
DESKS = [get_desk_address(index) for index in range(2)]
HEADS = list(range(8))
NEIGHBORS = [get_replica_address(region, rank) for region in range(1, 9) for rank in range(3)]
SHARED = RadioConfig(loss_fraction=0)
HARSH = RadioConfig(loss_fraction=0.1, duplicate_fraction=0.05, reorder_fraction=0.05)


def connect_star(peers, config=SHARED, seed=0):
    """Return the network, the leader, and its peers by address, after their handshakes."""
    network = Network(config, seed)
    leader = network.start_station(LEADER, *peers)
    stations = {peer: network.start_station(peer, LEADER) for peer in peers}
    for _ in range(4):
        for peer in peers:
            leader.radio.open_session(peer, network.now)
        network.host.wake(leader, network.now)
        network.run_for(15)
    network.frames.clear()
    return network, leader, stations


def multicast(network, leader, peers, payload, priority=Priority.FRESH, **options):
    network.host.wake(leader, network.now)
    return leader.radio.multicast(peers, payload, priority, network.now, **options)


def measure_sent_bytes(network):
    return sum(len(frame) for _, frame in network.list_transmissions(LEADER))


def test_one_frame_serves_several_audiences():
    network, leader, stations = connect_star(HEADS + FOLLOWERS + DESKS + NEIGHBORS)
    payloads = {b"beacon": HEADS, b"entry": FOLLOWERS, b"status": DESKS}
    for payload, peers in payloads.items():
        multicast(network, leader, peers, payload)
    network.run_for(3)
    for payload, peers in payloads.items():
        assert all(stations[peer].messages == [payload] for peer in peers)
    ((_, frame),) = network.list_transmissions(LEADER)
    assert len(frame) == 51 + 17
    assert not any(payload in frame for payload in payloads)
    multicast(network, leader, NEIGHBORS, bytes(60))
    network.run_for(3)
    assert all(stations[peer].messages == [bytes(60)] for peer in NEIGHBORS)
    assert measure_sent_bytes(network) == len(frame) + 32 + 60


def test_a_member_that_is_not_addressed_ignores_the_frame():
    network, leader, stations = connect_star(HEADS)
    multicast(network, leader, HEADS[:2], b"beacon")
    network.run_for(1)
    frame, radio = address_copy(network.frames[0][1], BROADCAST_ADDRESS), stations[HEADS[2]].radio
    assert radio.receive_frame(LEADER, frame, network.now) == (False, [])
    assert radio.rejected_frame_count == 0


def test_each_addressee_has_its_own_loss():
    config = RadioConfig(loss_fraction=0.1)
    network, leader, stations = connect_star(FOLLOWERS, config)
    for index in range(3000):
        multicast(network, leader, FOLLOWERS, index.to_bytes(2))
        network.run_for(1)
    first, second = (set(station.messages) for station in stations.values())
    assert len(first) / 3000 == pytest.approx(0.9, abs=0.025)
    assert len(first | second) / 3000 == pytest.approx(0.99, abs=0.008)


@pytest.mark.parametrize("seed", range(12))
def test_mixed_traffic_is_exact_ordered_and_within_the_budget(seed):
    peers = HEADS[:3] + FOLLOWERS + DESKS + NEIGHBORS[:3]
    network, leader, stations = connect_star(peers, HARSH, seed)
    random, sent, unreliable = network.random, {peer: [] for peer in peers}, set()
    for index in range(300):
        priority, reliable = Priority(random.randrange(4)), random.random() < 0.5
        chosen = random.sample(peers, random.choice([1, 2, 5]))
        payload = bytes([priority, reliable]) + index.to_bytes(2)
        payload += random.randbytes(random.choice([0, 5, 60, 225, 500]))
        multicast(network, leader, chosen, payload, priority, reliable=reliable)
        network.send(stations[chosen[0]], LEADER, payload[:1], priority, reliable=reliable)
        for peer in chosen:
            sent[peer].append(payload) if reliable else unreliable.add((peer, payload))
        network.run_for(random.uniform(0, 6))
    network.run_for(300)
    complete_count = 0
    for peer, station in stations.items():
        assert len(set(station.messages)) == len(station.messages)
        assert all((peer, item) in unreliable for item in station.messages if not item[1])
        for priority in Priority:
            expected = [item for item in sent[peer] if item[0] == priority]
            received = [item for item in station.messages if item[:2] == bytes([priority, 1])]
            assert received == [item for item in expected if item in received]
            assert received == expected or len(station.sessions) > 1
            complete_count += received == expected
    assert complete_count >= 24
    assert_within_budget(network.list_transmissions(LEADER))


def test_a_reliable_multicast_is_sent_once_and_a_dead_peer_costs_little():
    network, leader, stations = connect_star(FOLLOWERS)
    sizes = []
    for _ in range(3):
        network.frames.clear()
        for _ in range(10):
            multicast(network, leader, FOLLOWERS, bytes(80), Priority.CONTROL, reliable=True)
            network.run_for(1)
        sizes.append(measure_sent_bytes(network))
        network.host.remove_station(FOLLOWERS[1])
    assert sizes[0] == 10 * (80 + 27)
    assert max(sizes) < 1450
    arrival_times = stations[FOLLOWERS[0]].arrival_times
    assert len(arrival_times) == 30
    assert max(later - earlier for earlier, later in pairwise(arrival_times)) < 1.6


def test_handshakes_with_dead_neighbors_share_a_small_budget():
    network = Network(SHARED)
    leader = network.start_station(LEADER, *NEIGHBORS)
    for second in range(120):
        if second == 20:
            network.frames.clear()
        multicast(network, leader, NEIGHBORS, b"halo")
        network.run_for(1)
    assert measure_sent_bytes(network) <= 100 * 11
    returned = network.start_station(NEIGHBORS[5], LEADER)
    network.send(returned, LEADER, b"halo", Priority.FRESH)
    network.run_for(2)
    multicast(network, leader, NEIGHBORS, b"halo")
    network.run_for(1)
    assert returned.messages == [b"halo"]


def test_a_long_message_is_fragmented_and_needs_every_fragment():
    network, leader, stations = connect_star(DESKS)
    decision = network.random.randbytes(600)
    network.host.is_link_cut = lambda _, peer: peer == DESKS[1] and len(network.frames) == 4
    for payload in (decision, decision[::-1]):
        multicast(network, leader, DESKS, payload)
    network.run_for(10)
    assert stations[DESKS[0]].messages == [decision, decision[::-1]]
    assert stations[DESKS[1]].messages == [decision[::-1]]


def test_a_supplier_is_called_once_when_its_frame_starts():
    network, leader, stations = connect_star(HEADS + FOLLOWERS)
    calls, start_s = [], network.now

    def supply_beacon(frame, now):
        calls.append(now - start_s)
        assert not frame.add(HEADS, bytes(frame.get_free_bytes(HEADS) + 1))
        assert frame.add(HEADS, bytes(frame.get_free_bytes(HEADS)))

    for due_s in (0.5, 5):
        leader.radio.request_frame(0, supply_beacon, Priority.FRESH, start_s + due_s, start_s + 2)
    for _ in range(2):
        multicast(network, leader, FOLLOWERS, b"entry", Priority.CONTROL)
        network.run_for(3)
    assert calls == [pytest.approx(3, abs=0.03)]
    assert [len(frame) for _, frame in network.list_transmissions(LEADER)] == [28, 253]
    assert all(len(stations[head].messages) == 1 for head in HEADS)


def test_a_delayed_message_rides_in_the_next_frame_or_goes_alone():
    network, leader, stations = connect_star(FOLLOWERS + DESKS)
    multicast(network, leader, DESKS, b"first", delay_s=2)
    network.run_for(1)
    multicast(network, leader, FOLLOWERS, b"entry")
    network.run_for(1)
    multicast(network, leader, DESKS, b"second", delay_s=2)
    network.run_for(1.9)
    assert stations[DESKS[0]].messages == [b"first"]
    network.run_for(0.4)
    assert stations[DESKS[0]].messages == [b"first", b"second"]
    assert len(network.list_transmissions(LEADER)) == 2


def test_bulk_data_fills_the_gaps_and_links_take_turns():
    network, leader, stations = connect_star(FOLLOWERS + DESKS)
    for desk in DESKS:
        network.send(leader, desk, bytes(2000), Priority.REPAIR, reliable=True)
    delays_s = []
    for _ in range(70):
        multicast(network, leader, FOLLOWERS, bytes(79))
        start_s = network.now
        leader.radio.reserve(FOLLOWERS[0], start_s + 1)
        network.run_for(1)
        delays_s.append(stations[FOLLOWERS[0]].arrival_times[-1] - start_s)
    assert 0.5 < min(delays_s) <= max(delays_s) < 0.58
    first_s, second_s = (stations[desk].arrival_times[0] for desk in DESKS)
    assert abs(first_s - second_s) < 2


@pytest.mark.parametrize(("backfill_bytes", "min_urgent_count"), [(290, 50), (1500, 44)])
def test_backfill_keeps_a_share_of_a_transmitter_that_urgent_data_fills(
    backfill_bytes, min_urgent_count
):
    network, leader, stations = connect_star(FOLLOWERS + DESKS)
    network.send(leader, FOLLOWERS[0], bytes(backfill_bytes), Priority.BACKFILL, reliable=True)
    network.send(leader, DESKS[0], bytes(100), Priority.REPAIR, reliable=True)
    for _ in range(60):
        multicast(network, leader, FOLLOWERS, bytes(200), Priority.CONTROL)
        network.run_for(1)
    assert bytes(backfill_bytes) in stations[FOLLOWERS[0]].messages
    assert len(stations[FOLLOWERS[1]].messages) >= min_urgent_count
    assert stations[DESKS[0]].messages == []


def test_a_long_message_keeps_its_own_peers_order_and_silences_no_other_peer():
    network, leader, stations = connect_star(FOLLOWERS + DESKS)
    multicast(network, leader, DESKS, bytes(2000), Priority.CONTROL, reliable=True)
    multicast(network, leader, DESKS[:1], b"later", Priority.CONTROL, reliable=True)
    for _ in range(20):
        network.run_for(1)
        multicast(network, leader, FOLLOWERS, bytes(30), Priority.FRESH)
    assert stations[DESKS[0]].messages == [bytes(2000), b"later"]
    arrival_times = stations[FOLLOWERS[0]].arrival_times
    assert arrival_times[0] < network.now - 17
    assert max(later - earlier for earlier, later in pairwise(arrival_times)) < 1.4


def test_kept_alive_peers_hear_each_long_frame_for_others():
    network, leader, stations = connect_star(FOLLOWERS + DESKS)
    leader.radio.keep_alive(FOLLOWERS)
    for _ in range(5):
        multicast(network, leader, DESKS[:1], bytes(215), Priority.CONTROL, reliable=True)
        network.run_for(2)
        for follower in FOLLOWERS:
            assert stations[follower].radio.get_last_heard(LEADER) > network.now - 1
    assert all(stations[peer].messages == [] for peer in FOLLOWERS)


def test_a_session_takes_four_frames_and_acknowledgements_share_theirs():
    network = Network(SHARED)
    leader = network.start_station(LEADER, *range(16))
    heads = [network.start_station(head, LEADER) for head in range(16)]
    for head in heads:
        network.send(head, LEADER, b"count", Priority.FRESH)
    network.run_for(10)
    assert measure_sent_bytes(network) <= 16 * 64
    multicast(network, leader, range(16), b"beacon")
    network.run_for(1)
    assert all(head.messages == [b"beacon"] for head in heads)


def test_tags_of_the_session_before_a_restart_are_not_taken_for_a_guess():
    network, leader, _ = connect_star(FOLLOWERS)
    restarted = network.start_station(FOLLOWERS[0], LEADER)
    network.host.is_link_cut = lambda source, _: restarted.sessions and source == FOLLOWERS[0]
    for index in range(20):
        if index == 6:
            assert restarted.sessions
            network.host.is_link_cut = None
        multicast(network, leader, FOLLOWERS, b"entry")
        network.run_for(0.5)
    assert restarted.messages
    assert not leader.radio._links[FOLLOWERS[0]].needs_long_tags


def forge_section(leader, peers, payload, guess):
    """Return what a member can build: the audience key, and guessed keys of the other members."""
    links = tuple(leader.radio._links[peer] for peer in peers)
    true_keys = [(link.keys, link.neighbor_tag) for link in links]
    for link in links:
        link.keys = link.keys._replace(member_key=guess.to_bytes(16))
        link.neighbor_tag = link.neighbor_tag[0], guess.to_bytes(12)
    contents, transmitter = FrameContents(), leader.radio._get_transmitter(peers[0])
    contents.add_chunk(links, MESSAGE, payload)
    frame = contents.seal_frame(LEADER, 10_000 + guess, transmitter._audience_ciphers)
    for link, keys in zip(links, true_keys, strict=True):
        link.keys, link.neighbor_tag = keys
    return frame


@pytest.mark.parametrize("peers", [HEADS, DESKS, FOLLOWERS, NEIGHBORS[2:7]])
def test_a_member_cannot_speak_for_the_sender_by_guessing_short_tags(peers):
    network, leader, stations = connect_star(peers)
    victim = stations[peers[1]]
    for frame in [forge_section(leader, peers, b"forged", guess) for guess in range(2000)]:
        network.host.receive_frame(address_copy(frame, peers[1]), network.now)
    assert (victim.messages, victim.radio.rejected_frame_count) == ([], 2000)
    network.run_for(2)
    multicast(network, leader, peers, b"genuine")
    network.run_for(2)
    assert all(station.messages == [b"genuine"] for station in stations.values())


def test_a_neighbor_cannot_tag_a_message_for_another():
    _, leader, stations = connect_star(NEIGHBORS[:9:3])
    first, second, third = (station.radio for station in stations.values())
    message = leader.radio.append_tags(NEIGHBORS[:6:3], b"incident")
    assert first.remove_tags(LEADER, message) == second.remove_tags(LEADER, message) == b"incident"
    forged = first.append_tags([LEADER], b"incident")
    for radio, item in [(third, message), (second, forged), (first, forged), (first, b"\xff")]:
        with pytest.raises(ProtocolError):
            radio.remove_tags(LEADER, item)
    with pytest.raises(ProtocolError):
        second.remove_tags(LEADER, b"I" + message[1:])


def test_no_change_to_a_shared_frame_is_accepted_or_taken_for_a_guess():
    network, leader, stations = connect_star(FOLLOWERS + DESKS)
    network.host.is_link_cut = lambda *_: True
    network.send(leader, FOLLOWERS[0], b"vote", Priority.CONTROL)
    multicast(network, leader, FOLLOWERS, b"entry")
    network.run_for(1)
    network.host.is_link_cut = None
    frame = network.frames[0][1]
    last_section = split_sections(frame)[0][-1][1]
    altered = [frame[: -len(last_section) - 1], frame + b"\0"]
    for offset in range(8, len(frame)):
        for bit in range(8):
            altered.append(frame[:offset] + bytes([frame[offset] ^ 1 << bit]) + frame[offset + 1 :])
    for item in (*altered, frame, frame):
        network.host.receive_frame(item, network.now)
    assert stations[FOLLOWERS[0]].messages == [b"vote", b"entry"]


def test_a_replaced_peer_cannot_read_later_frames():
    network, leader, stations = connect_star(NEIGHBORS[:3])
    replaced = stations.pop(NEIGHBORS[0])
    leader.radio.replace_keys({NEIGHBORS[0]: bytes(16)})
    successor = stations[NEIGHBORS[0]] = network.start_station(NEIGHBORS[0], LEADER)
    successor.radio.link_keys[LEADER] = bytes(16)
    for payload in (b"early", b"halo"):
        network.frames.clear()
        multicast(network, leader, NEIGHBORS[:3], payload)
        network.run_for(5)
    assert all(station.messages[-1] == b"halo" for station in stations.values())
    assert replaced.radio.receive_frame(LEADER, network.frames[0][1], network.now) == (False, [])


def test_a_restart_or_an_exhausted_counter_never_repeats_a_key_stream():
    network, leader, stations = connect_star(FOLLOWERS)
    ciphertexts = []
    for round_index in range(4):
        if round_index == 2:
            leader.radio._get_transmitter(FOLLOWERS[0])._counter = MAX_COUNTER - 1
        else:
            leader = network.start_station(LEADER, *FOLLOWERS)
        for _ in range(20):
            multicast(network, leader, FOLLOWERS, bytes(40))
            network.run_for(1)
            ciphertexts += [frame[13:53] for _, frame in network.list_transmissions(LEADER)[-1:]]
        assert network.now - stations[FOLLOWERS[0]].arrival_times[-1] < 1
    assert len(set(ciphertexts)) == len(ciphertexts)
