"""Stations of different protocol versions get no session, and say why."""

import pytest

from gammamesh.model.address import describe_address, get_desk_address, get_replica_address
from gammamesh.model.config.radio import RadioConfig
from gammamesh.model.version import NODE_PROTOCOL_VERSION
from gammamesh.protocol.codec.frame import (
    HANDSHAKE_HEADER,
    HELLO,
    TAG_BYTES,
    seal_handshake,
)
from gammamesh.protocol.link.port import REFUSAL_LIFETIME_S, Priority, Radio
from tests.protocol.link.network import Network

KEY, REPLICA, DESK = bytes(range(16)), get_replica_address(0, 0), get_desk_address(1)
RELEASED_HELLO = bytes.fromhex("400000000000000700000000000000011111111111111111de4a266f398b")
RELEASED_WELCOME = bytes.fromhex(
    "00000007400000000000000000000002222222222222222211111111111111119071c4944c46"
)
"""What release 0.4.0 sends between detector 7 and REPLICA."""


def create_radio(address, peer):
    return Radio(address, {peer: KEY}, RadioConfig(), lambda size: b"\x11" * size)


def build_hello(destination, source, version, key=KEY, size=8):
    header = HANDSHAKE_HEADER.pack(destination, source, version, 0, 0, HELLO)
    return seal_handshake(key, header + bytes(size))


@pytest.mark.parametrize(
    ("address", "peer", "frame", "outdated_name"),
    [
        (REPLICA, 7, RELEASED_HELLO, "the detector with address 7"),
        (7, REPLICA, RELEASED_WELCOME, "replica 0 of region 0"),
    ],
)
def test_a_station_of_release_0_4_0_is_refused(address, peer, frame, outdated_name):
    radio = create_radio(address, peer)
    radio.send(peer, b"count", Priority.FRESH, 0)
    assert radio.receive_frame(peer, frame, 1) == (False, [])
    (message,) = radio.describe_refusals(2)
    assert message.endswith(f"runs release 0.4.0 or earlier. Upgrade {outdated_name}.")
    assert {HANDSHAKE_HEADER.unpack_from(sent)[-1] for *_, sent in radio.take_frames(2)} == {HELLO}
    assert radio.describe_refusals(1 + REFUSAL_LIFETIME_S) == []


def test_a_station_of_a_later_version_is_refused_and_is_sent_this_one():
    radio = create_radio(DESK, REPLICA)
    radio.receive_frame(REPLICA, build_hello(DESK, REPLICA, NODE_PROTOCOL_VERSION + 1, size=20), 0)
    (message,) = radio.describe_refusals(0)
    assert message.endswith(f"uses protocol version {NODE_PROTOCOL_VERSION + 1}. Upgrade desk 1.")
    ((*_, answer),) = radio.take_frames(0)
    assert HANDSHAKE_HEADER.unpack_from(answer)[2:] == (NODE_PROTOCOL_VERSION, 0, 0, HELLO)


@pytest.mark.parametrize("peer", [DESK, get_replica_address(0, 1), get_replica_address(1, 0)])
def test_a_node_or_desk_of_release_0_5_0_is_refused(peer):
    radio = create_radio(REPLICA, peer)
    radio.receive_frame(peer, build_hello(REPLICA, peer, 2), 0)
    (message,) = radio.describe_refusals(0)
    assert f"uses protocol version {NODE_PROTOCOL_VERSION} and refuses" in message
    assert message.endswith(f"uses protocol version 2. Upgrade {describe_address(peer)}.")


@pytest.mark.parametrize(("address", "peer"), [(REPLICA, 7), (7, REPLICA), (7, 8)])
def test_a_detector_keeps_the_handshake_of_release_0_5_0(address, peer):
    radio = create_radio(address, peer)
    radio.send(peer, b"count", Priority.FRESH, 0)
    ((*_, hello),) = radio.take_frames(0)
    assert HANDSHAKE_HEADER.unpack_from(hello)[2:] == (2, 0, 0, HELLO)
    radio.receive_frame(peer, build_hello(address, peer, 2), 1)
    assert (radio.describe_refusals(1), radio.rejected_frame_count) == ([], 0)


def test_a_version_without_the_link_key_is_not_reported():
    radio = create_radio(REPLICA, 7)
    radio.receive_frame(7, RELEASED_HELLO[:-TAG_BYTES] + bytes(TAG_BYTES), 0)
    assert (radio.describe_refusals(0), radio.rejected_frame_count) == ([], 1)


def test_a_refusal_ends_with_the_upgrade_and_an_old_frame_does_not_renew_it():
    network = Network()
    desk = network.start_station(DESK, REPLICA)
    old_hello = build_hello(DESK, REPLICA, 0, desk.radio.link_keys[REPLICA])
    network.host.receive_frame(old_hello, network.now)
    assert network.host.describe_refusals(network.now)
    replica = network.start_station(REPLICA, DESK)
    for payload in (b"first", b"second"):
        network.send(replica, DESK, payload, Priority.FRESH)
        network.run_for(3)
        network.host.receive_frame(old_hello, network.now)
        assert network.host.describe_refusals(network.now) == []
    assert (desk.messages, desk.sessions) == ([b"first", b"second"], [REPLICA])
