"""Stations on one `StationHost` and a virtual clock."""

import math
from random import Random

from gammamesh.model.config.radio import RadioConfig
from gammamesh.protocol.codec.frame import ADDRESSES
from gammamesh.protocol.link.port import Radio
from gammamesh.simulator.channel import EmulatedHost

LOSSLESS = RadioConfig(loss_fraction=0.0)


class RecordingStation:
    def __init__(self, radio):
        self.radio = radio
        self.messages = []
        self.arrival_times = []
        self.sessions = []

    def receive(self, peer, payload, now):
        self.messages.append(payload)
        self.arrival_times.append(now)

    def handle_session(self, peer, now):
        self.sessions.append(peer)

    def poll(self, now):
        return math.inf


class Network:
    """`frames` records (arrival time, frame) for every transmitted frame."""

    def __init__(self, config=LOSSLESS, seed=0):
        self.config = config
        self.random = Random(seed)
        self.host = EmulatedHost(config, self.random)
        self.now = 0.0
        self.frames = []

    def start_station(self, address, *peers):
        keys = {peer: (address ^ peer).to_bytes(16) for peer in peers}
        station = RecordingStation(Radio(address, keys, self.config, self.random.randbytes))
        self.host.add_station(station, self.now)
        return station

    def send(self, station, peer, payload, priority, *, reliable=False):
        self.host.wake(station, self.now)
        return station.radio.send(peer, payload, priority, self.now, reliable=reliable)

    def list_transmissions(self, source):
        """Return (arrival time, frame) once for each frame of `source`."""
        sent = [item for item in self.frames if ADDRESSES.unpack_from(item[1])[1] == source]
        return list({(time_s, frame[4:]): (time_s, frame) for time_s, frame in sent}.values())

    def run_for(self, duration_s):
        end = self.now + duration_s
        while (deadline := self.host.get_deadline()) <= end:
            self.now = max(self.now, deadline)
            for _, frame in self.host.advance(self.now):
                self.frames.append((self.now, frame))
                self.host.receive_frame(frame, self.now)
        self.now = end
