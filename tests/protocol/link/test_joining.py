import pytest

from gammamesh.model.address import get_replica_address
from gammamesh.protocol.link.joining import (
    CANDIDATE_TIMEOUT_S,
    MAX_CANDIDATE_COUNT,
    JoinFilter,
    derive_joined_key,
)
from gammamesh.protocol.link.port import Priority
from tests.protocol.link.network import Network

RELAY, ADDED, REVOKED = 7, 100, 101
JOIN_KEY = bytes(range(16))


def start_relay(network):
    relay = network.start_station(RELAY)
    relay.radio.join_filter = JoinFilter(RELAY, JOIN_KEY, [REVOKED])
    return relay


def start_sender(network, address, key_address):
    station = network.start_station(address)
    station.radio.link_keys[RELAY] = derive_joined_key(JOIN_KEY, key_address)
    return station


def send_each_second(network, station, duration_s):
    for _ in range(duration_s):
        network.send(station, RELAY, b"round", Priority.FRESH)
        network.run_for(1)


def test_key_matches_the_documented_vector():
    assert derive_joined_key(JOIN_KEY, ADDED).hex() == "1436b017e512a7c8257ff0899852b351"


def test_added_detector_links_again_after_its_relay_restarts():
    network = Network()
    added = start_sender(network, ADDED, ADDED)
    for _ in range(2):
        relay = start_relay(network)
        send_each_second(network, added, 4)
        assert relay.sessions == [ADDED]
        assert b"round" in relay.messages


@pytest.mark.parametrize(
    ("address", "key_address"),
    [(REVOKED, REVOKED), (102, ADDED), (3, 3), (get_replica_address(0, 0),) * 2],
)
def test_revoked_foreign_and_earlier_addresses_get_no_session(address, key_address):
    network = Network()
    relay = start_relay(network)
    send_each_second(network, start_sender(network, address, key_address), 15)
    assert relay.sessions == relay.messages == []


def test_candidates_without_the_key_are_bounded_and_expire():
    network = Network()
    relay = start_relay(network)
    added = start_sender(network, ADDED, ADDED)
    send_each_second(network, added, 2)
    for address in range(200, 240):
        network.send(start_sender(network, address, 0), RELAY, b"round", Priority.FRESH)
    network.run_for(2)
    assert len(relay.radio.link_keys) == 1 + MAX_CANDIDATE_COUNT
    network.run_for(2 * CANDIDATE_TIMEOUT_S)
    send_each_second(network, start_sender(network, 102, 102), 3)
    assert set(relay.radio.link_keys) == {ADDED, 102}
    assert relay.sessions == [ADDED, 102]
