"""Random traffic among stations that all share frames, under restarts, cuts and key changes."""

import itertools
from collections import defaultdict

import pytest

from gammamesh.model.address import get_desk_address, get_replica_address
from gammamesh.protocol.link.port import Priority
from tests.protocol.link.network import Network
from tests.protocol.link.test_broadcast import HARSH

ADDRESSES = [1, 2, get_desk_address(0), get_desk_address(1)] + [
    get_replica_address(region, rank) for region in range(2) for rank in range(2)
]


class Run:
    """A message names its sender's and each addressee's session, as the sender knows them."""

    def __init__(self, seed):
        self.network = Network(HARSH, seed)
        self.random = self.network.random
        self.stations, self.sent, self.received, self.cuts = {}, {}, set(), set()
        self.key_numbers = defaultdict(int)
        self.streams = defaultdict(list)
        self.network.host.is_link_cut = lambda *link: link in self.cuts
        for address in ADDRESSES:
            self.start_station(address)

    def get_key(self, address, peer):
        pair = min(address, peer), max(address, peer)
        return b"%16d" % (hash((pair, self.key_numbers[pair])) % 10**16)

    def start_station(self, address):
        station = self.stations[address] = self.network.start_station(address)
        station.radio.link_keys = {
            peer: self.get_key(address, peer) for peer in ADDRESSES if peer != address
        }
        station.receive = lambda peer, payload, _: self.check_message(peer, address, payload)

    def get_stream(self, sender, peer, priority):
        """Return the undelivered messages of the sender's present session."""
        station = self.stations[sender]
        link = station.radio._links.get(peer)
        return self.streams[link, max(link.session_count, 1), priority]

    def send_message(self, *, is_reliable):
        random, sender = self.random, self.random.choice(ADDRESSES)
        station, priority = self.stations[sender], Priority(random.randrange(4))
        peers = random.sample(sorted(station.radio.link_keys), random.choice([1, 3, 7]))
        payload = len(self.sent).to_bytes(3) + bytes(random.choice([0, 20, 20, 60, 300]))
        peers = [peer for peer in peers if station.radio.get_backlog_bytes(peer) < 1000]
        if is_reliable:
            for peer in peers:
                station.radio.open_session(peer, self.network.now)
            peers = [peer for peer in peers if station.radio.has_session(peer)]
        station.radio.multicast(peers, payload, priority, self.network.now, reliable=is_reliable)
        self.network.host.wake(station, self.network.now)
        self.sent[payload] = {
            (sender, peer): self.get_stream(sender, peer, priority) if is_reliable else None
            for peer in peers
        }
        for stream in self.sent[payload].values() if is_reliable else ():
            stream.append(payload)
        return payload

    def check_message(self, sender, receiver, payload):
        assert (receiver, payload) not in self.received
        self.received.add((receiver, payload))
        if (stream := self.sent[payload][sender, receiver]) is not None:
            assert stream.pop(0) == payload

    def inject_fault(self):
        address, peer = self.random.sample(ADDRESSES, 2)
        match self.random.randrange(4):
            case 0:
                self.start_station(address)
            case 1:
                self.cuts |= {(address, peer), (peer, self.random.choice([address, peer]))}
            case 2:
                self.cuts.clear()
            case 3:
                self.key_numbers[min(address, peer), max(address, peer)] += 1
                for own, other in ((address, peer), (peer, address)):
                    self.stations[own].radio.replace_keys({other: self.get_key(own, other)})
                    self.network.host.wake(self.stations[own], self.network.now)


@pytest.mark.parametrize("seed", range(10))
def test_messages_stay_exact_and_ordered_and_every_link_recovers(seed):
    run = Run(seed)
    for _ in range(600):
        run.send_message(is_reliable=run.random.random() < 0.5)
        if run.random.random() < 0.06:
            run.inject_fault()
        run.network.run_for(run.random.uniform(0, 0.6))
    run.cuts.clear()
    run.network.host._channel.draw_loss = lambda *_: False
    run.network.run_for(120)
    for payload in (b"probe", b"final"):
        for station in run.stations.values():
            station.receive = lambda peer, data, _, own=station: own.messages.append((peer, data))
            peers, now = list(station.radio.link_keys), run.network.now
            station.radio.multicast(peers, payload, Priority.FRESH, now, reliable=True)
            run.network.host.wake(station, now)
        run.network.run_for(40)
    assert len(run.received) > 500
    for address, peer in itertools.permutations(ADDRESSES, 2):
        station = run.stations[address]
        assert (peer, b"final") in station.messages
        assert not station.radio._links[peer].needs_long_tags
        assert station.radio.get_backlog_bytes(peer) == 0
