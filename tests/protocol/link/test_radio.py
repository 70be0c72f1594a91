import math
from itertools import pairwise

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from gammamesh.model.address import get_replica_address
from gammamesh.model.config.radio import RadioConfig
from gammamesh.protocol.codec.frame import HANDSHAKE_KINDS, HELLO
from gammamesh.protocol.link.port import MAX_FRAME_PAYLOAD_BYTES, Priority
from tests.protocol.link.network import Network

A, B, C = (get_replica_address(0, rank) for rank in range(3))
HARSH = RadioConfig(loss_fraction=0.1, duplicate_fraction=0.05, reorder_fraction=0.05)


def connect_pair(network):
    first, second = network.start_station(A, B), network.start_station(B, A)
    while not second.messages:
        network.send(first, B, b"first", Priority.CONTROL, reliable=True)
        network.run_for(20)
    second.messages.clear()
    second.arrival_times.clear()
    return first, second


def assert_within_budget(frames):
    """A frame arrives at least its serialization time, less 30 ms of jitter, after the last."""
    assert max(len(frame) for _, frame in frames) <= 255
    for (previous_time, _), (time, frame) in pairwise(frames):
        assert time - previous_time >= len(frame) / 200 - 0.0301
    assert sum(len(frame) for _, frame in frames[1:]) <= 200 * (frames[-1][0] - frames[0][0] + 0.03)


def test_frame_arrives_after_serialization_and_20_to_50_ms():
    network = Network()
    first, second = connect_pair(network)
    for _ in range(100):
        sent_at = network.now
        network.send(first, B, bytes(81), Priority.FRESH)
        network.run_for(1.003)
        assert len(network.frames[-1][1]) == 100
        assert 0.52 - 1e-9 <= second.arrival_times[-1] - sent_at <= 0.55 + 1e-9


@pytest.mark.parametrize("sender", [A, 7])
def test_saturated_station_uses_but_never_exceeds_its_budget(sender):
    network = Network(HARSH)
    station = network.start_station(sender, B, C)
    for peer in (B, C):
        network.start_station(peer, sender)
    for index in range(1000):
        for peer in (B, C):
            payload = bytes(network.random.randint(1, MAX_FRAME_PAYLOAD_BYTES))
            network.send(station, peer, payload, Priority(index % 4), reliable=index % 3 == 0)
        network.run_for(0.2)
    sent = network.list_transmissions(sender)
    assert_within_budget(sent)
    assert sum(len(frame) for _, frame in sent) > 0.95 * 200 * 200


def test_queue_is_bounded_per_priority():
    network = Network()
    first, _ = connect_pair(network)
    accepted = [network.send(first, B, bytes(200), Priority.BACKFILL) for _ in range(100)]
    assert accepted.count(True) == 10
    assert network.send(first, B, b"urgent", Priority.CONTROL)
    assert first.radio.get_backlog_bytes(B, Priority.FRESH) == 6
    assert first.radio.get_backlog_bytes(B) == 2006


def test_urgent_message_overtakes_a_bulk_transfer():
    network = Network()
    first, second = connect_pair(network)
    network.send(first, B, bytes(8000), Priority.REPAIR, reliable=True)
    network.run_for(3)
    network.send(first, B, b"urgent", Priority.CONTROL, reliable=True)
    network.run_for(1.5)
    assert second.messages == [b"urgent"]
    network.run_for(45)
    assert second.messages == [b"urgent", bytes(8000)]


def test_messages_of_one_poll_share_a_frame():
    network = Network()
    first, second = connect_pair(network)
    network.frames.clear()
    for payload in (b"one", b"two"):
        network.send(first, B, payload, Priority.FRESH)
    network.run_for(5)
    assert second.messages == [b"one", b"two"]
    assert [len(frame) for _, frame in network.frames] == [19 + 3 + 6]


def test_acknowledgements_ride_on_reverse_traffic():
    network = Network()
    first, second = connect_pair(network)
    network.frames.clear()
    for _ in range(50):
        network.send(first, B, bytes(80), Priority.CONTROL, reliable=True)
        network.send(second, A, bytes(30), Priority.CONTROL, reliable=True)
        network.run_for(1)
    assert len(network.frames) == 100


@pytest.mark.parametrize("seed", range(20))
def test_delivery_is_ordered_and_exact_within_a_session(seed):
    network = Network(HARSH, seed)
    first, second = connect_pair(network)
    sent = {priority: [] for priority in Priority}
    for index in range(150):
        priority = Priority(network.random.randrange(4))
        padding = bytes(network.random.choice([0, 5, 60, 400]))
        sent[priority].append(bytes([priority, index]) + padding)
        assert network.send(first, B, sent[priority][-1], priority, reliable=True)
        network.send(second, A, bytes([index]), Priority.FRESH)
        network.run_for(1)
        if len(first.sessions) > 1:
            break
    network.run_for(100)
    assert len(set(first.messages)) == len(first.messages)
    for priority, expected in sent.items():
        received = [message for message in second.messages if message[0] == priority]
        assert received == expected[: len(received)]
        assert received == expected or len(second.sessions) > 1


def test_sequences_and_counters_wrap():
    network = Network(RadioConfig(loss_fraction=0.01))
    first, second = connect_pair(network)
    expected = [index.to_bytes(4) for index in range(70_000)]
    for payload in expected:
        network.send(first, B, payload, Priority.FRESH, reliable=payload[-1] % 8 == 0)
        network.run_for(0.2)
    network.run_for(20)
    assert [message for message in second.messages if message[-1] % 8 == 0] == expected[::8]
    assert len(second.messages) > 68_000
    assert first.sessions == [B]


def test_simultaneous_handshakes_make_one_session():
    network = Network()
    first, second = network.start_station(A, B), network.start_station(B, A)
    network.send(first, B, b"a", Priority.FRESH)
    network.send(second, A, b"b", Priority.FRESH)
    network.run_for(1)
    assert (first.messages, second.messages) == ([b"b"], [b"a"])
    network.run_for(30)
    assert (first.sessions, second.sessions) == ([B], [A])
    assert first.radio.rejected_frame_count == second.radio.rejected_frame_count == 0


def test_restarted_peer_gets_a_new_session_and_nothing_queued_for_the_old_one():
    network = Network()
    first, _ = connect_pair(network)
    restarted = network.start_station(B, A)
    network.send(first, B, b"for the old incarnation", Priority.CONTROL, reliable=True)
    network.run_for(1.5)
    assert first.sessions == [B, B]
    network.send(first, B, b"new", Priority.CONTROL, reliable=True)
    network.run_for(20)
    assert restarted.messages == [b"new"]


@pytest.mark.parametrize("cut_sources", [{A}, {B}, {A, B}])
def test_outage_drops_the_backlog_and_both_ends_learn_of_it(cut_sources):
    network = Network()
    first, second = connect_pair(network)
    network.host.is_link_cut = lambda source, _: source in cut_sources
    network.send(first, B, bytes(9000), Priority.CONTROL, reliable=True)
    network.run_for(15)
    assert first.radio.get_backlog_bytes(B) == 0
    network.host.is_link_cut = None
    network.run_for(4)
    assert (first.sessions, second.sessions) == ([B, B], [A, A])
    network.send(first, B, b"after", Priority.CONTROL, reliable=True)
    network.run_for(1)
    assert second.messages == [b"after"]


@pytest.mark.parametrize("restarts", [False, True])
def test_replayed_traffic_is_rejected_and_counted(restarts):
    network = Network()
    first, second = connect_pair(network)
    for _ in range(50):
        network.send(first, B, b"reading", Priority.FRESH)
        network.run_for(1)
    if restarts:
        network.host.remove_station(A)
        second = network.start_station(B, A)
    second.messages.clear()
    second.sessions.clear()
    for _, frame in list(network.frames):
        network.host.receive_frame(frame, network.now)
        network.run_for(1)
    assert second.messages == second.sessions == []
    assert second.radio.rejected_frame_count >= 50


def test_a_replay_of_the_current_sessions_handshake_is_counted_and_not_answered():
    network = Network()
    stations = connect_pair(network)
    frames, network.frames = network.frames, []
    for _, frame in frames:
        network.host.receive_frame(frame, network.now)
        network.run_for(2)
    assert sum(station.radio.rejected_frame_count for station in stations) == len(frames)
    assert network.frames == []


@settings(max_examples=300, derandomize=True, deadline=None)
@given(st.data())
def test_altered_frames_have_no_effect(data):
    network = Network()
    first, second = connect_pair(network)
    network.host.is_link_cut = lambda *_: True
    network.send(first, B, b"genuine", Priority.FRESH)
    network.run_for(1)
    network.host.is_link_cut = None
    genuine = network.frames[-1][1]
    original = data.draw(st.sampled_from([frame for _, frame in network.frames]))
    start = data.draw(st.integers(0, len(original)))
    end = data.draw(st.integers(start, len(original)))
    altered = original[:start] + data.draw(st.binary(max_size=300)) + original[end:]
    for frame in (altered, genuine):
        network.host.receive_frame(frame, network.now)
        network.run_for(5)
    assert second.messages == [b"genuine"]
    assert (first.sessions, second.sessions) == ([B], [A])


def test_loss_has_the_configured_rate_and_burst_length():
    network = Network(RadioConfig(loss_fraction=0.1, mean_burst_s=0.5))
    first, second = connect_pair(network)
    for index in range(8000):
        network.send(first, B, index.to_bytes(2), Priority.FRESH)
        network.run_for(0.2)
    indexes = map(int.from_bytes, second.messages)
    bursts = [later - earlier - 1 for earlier, later in pairwise(indexes) if later > earlier + 1]
    assert sum(bursts) / 8000 == pytest.approx(0.1, abs=0.025)
    expected_frames = 1 / (0.9 * (1 - math.exp(-0.2 / (0.5 * 0.9))))
    assert sum(bursts) / len(bursts) == pytest.approx(expected_frames, abs=0.5)


def test_invalid_use_is_refused():
    network = Network()
    station = network.start_station(A, B)
    with pytest.raises(ValueError, match="no link"):
        network.send(station, C, b"x", Priority.FRESH)
    with pytest.raises(ValueError, match="2049 bytes"):
        network.send(station, B, bytes(2049), Priority.FRESH)
    with pytest.raises(ValueError, match="17 detector links"):
        network.start_station(C, *range(17))


@pytest.mark.parametrize("replayed_count", [1, 5, 20, 300])
def test_replayed_hellos_do_not_keep_a_restarted_station_from_a_session(replayed_count):
    network = Network()
    for _ in range(replayed_count):
        first, second = network.start_station(A, B), network.start_station(B, A)
        network.send(first, B, b"old", Priority.CONTROL)
        network.send(second, A, b"old", Priority.CONTROL)
        network.run_for(5)
    hellos = {frame for _, frame in network.frames if HANDSHAKE_KINDS.get(frame[10:16]) == HELLO}
    assert len(hellos) == 2 * replayed_count
    first = network.start_station(A, B)
    for index in range(1000):
        for frame in sorted(hellos):
            network.host.receive_frame(frame, network.now)
        if index % 100 == 10:
            network.send(first, B, b"new", Priority.CONTROL, reliable=True)
        network.run_for(0.02)
    assert b"new" in second.messages
    assert second.radio.rejected_frame_count > 900


def test_a_saturated_link_is_reported_at_its_rate():
    network = Network()
    first, _ = connect_pair(network)
    first.radio.get_busiest_link_bytes_per_s(network.now)
    for _ in range(15):
        network.send(first, B, bytes(1000), Priority.BACKFILL, reliable=True)
    for _ in range(5):
        network.run_for(10.5)
        assert 195 <= round(first.radio.get_busiest_link_bytes_per_s(network.now)) <= 200


def test_a_lost_acknowledgement_does_not_repeat_a_long_message():
    network = Network()
    first, second = connect_pair(network)
    sent_bytes = first.radio.get_sent_bytes(B)
    network.host.is_link_cut = lambda source, _: source == B
    network.send(first, B, bytes(200), Priority.CONTROL, reliable=True)
    network.run_for(1.5)
    network.host.is_link_cut = None
    network.send(second, A, b"answer", Priority.CONTROL)
    network.run_for(10)
    assert second.messages == [bytes(200)]
    assert first.radio.get_sent_bytes(B) - sent_bytes < 255


@pytest.mark.parametrize(("load_bytes", "min_count", "max_count"), [(10, 23, 25), (130, 5, 8)])
def test_a_busy_transmitter_rarely_calls_a_dead_replica(load_bytes, min_count, max_count):
    network = Network()
    first = network.start_station(A, B, C)
    network.start_station(B, A)
    for _ in range(90):
        first.radio.open_session(C, network.now)
        network.send(first, B, bytes(load_bytes), Priority.FRESH)
        network.run_for(1)
    frames = [frame for time_s, frame in network.frames if time_s > 30]
    hello_count = sum(HANDSHAKE_KINDS.get(frame[10:16]) == HELLO for frame in frames)
    assert min_count <= hello_count <= max_count
