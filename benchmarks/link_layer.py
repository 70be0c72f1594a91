"""CPU per frame, and delay and overhead of reliable streams under loss, on a virtual clock.

python -m benchmarks.link_layer
"""

import time
from functools import partial
from timeit import timeit

import numpy as np
from cryptography.hazmat.primitives.ciphers.aead import AESCCM

from gammamesh.model.address import get_replica_address
from gammamesh.model.config.radio import RadioConfig
from gammamesh.protocol.link.port import FrameBuilder, Priority
from tests.protocol.link.network import Network


def measure_cpu(*, reliable: bool, pair_count: int = 1000, duration_s: int = 50) -> float:
    """Return microseconds per frame sent or received, with a frame a second each way."""
    network = Network(RadioConfig())
    addresses = [get_replica_address(0, 0) + index for index in range(2 * pair_count)]
    stations = [network.start_station(address, address ^ 1) for address in addresses]
    for second in range(5 + duration_s):
        if second == 5:
            started_at, frame_count = time.process_time(), len(network.frames)
        for station in stations:
            peer = station.radio.address ^ 1
            network.send(station, peer, bytes(60), Priority.FRESH, reliable=reliable)
        network.run_for(1)
    return 1e6 * (time.process_time() - started_at) / (2 * (len(network.frames) - frame_count))


def measure_supplier_cpu(member_count: int, sender_count: int = 300, duration_s: int = 30) -> str:
    """Return the CPU time to send and to receive a supplied message, without the emulator."""
    network, groups = Network(RadioConfig(loss_fraction=0)), []
    for first in range(0, sender_count * (member_count + 1), member_count + 1):
        peers = range(first + 1, first + 1 + member_count)
        sender = network.start_station(first, *peers)
        groups.append((sender.radio, peers, [network.start_station(peer, first) for peer in peers]))
        for peer in peers:
            sender.radio.open_session(peer, 0)
    network.run_for(20)
    sending_s = receiving_s = 0.0
    for now in range(21, 21 + duration_s):
        started_at, frames = time.process_time(), []
        for radio, peers, _ in groups:
            radio.request_frame(peers[0], partial(supply_message, peers), Priority.FRESH, now)
            frames.append(radio.take_frames(now)[0][2])
        sent_at = time.process_time()
        for (radio, _, members), frame in zip(groups, frames, strict=True):
            members[0].radio.receive_frame(radio.address, frame, now)
        sending_s += sent_at - started_at
        receiving_s += time.process_time() - sent_at
    scale = 1e6 / (sender_count * duration_s)
    return f"{sending_s * scale:.1f} us to send, {receiving_s * scale:.1f} us to receive"


def supply_message(peers: range, frame: FrameBuilder, _: float) -> None:
    frame.add(peers, bytes(20))


def measure_recovery(loss_fraction: float, period_s: int, message_count: int = 20_000) -> str:
    """Send 80-byte requests, each answered with 5 bytes, as between a leader and a follower."""
    network = Network(RadioConfig(loss_fraction=loss_fraction), seed=int(time.time()))
    first, second = get_replica_address(0, 0), get_replica_address(0, 1)
    sender, receiver = network.start_station(first, second), network.start_station(second, first)
    record_message = receiver.receive

    def answer_message(peer: int, payload: bytes, now: float) -> None:
        record_message(peer, payload, now)
        receiver.radio.send(peer, bytes(5), Priority.CONTROL, now, reliable=True)

    receiver.receive = answer_message
    for index in range(message_count):
        network.send(sender, second, index.to_bytes(80), Priority.CONTROL, reliable=True)
        network.run_for(period_s)
    network.run_for(20)
    sent_at = [int.from_bytes(message) * period_s for message in receiver.messages]
    p50, p95, p99 = np.percentile(np.subtract(receiver.arrival_times, sent_at), [50, 95, 99])
    sent_bytes = sum(len(frame) for _, frame in network.frames if frame[7] == first & 0xFF)
    return (
        f"loss {loss_fraction:.0%}, period {period_s} s: delay {p50:.2f} / {p95:.2f} / {p99:.2f} s "
        f"(p50 / p95 / p99), {sent_bytes / message_count:.1f} B per 100 B frame, "
        f"{len(sender.sessions) - 1} outages in {message_count} messages"
    )


def run_benchmark() -> None:
    seal = partial(AESCCM(bytes(16), 6).encrypt, bytes(9), bytes(60), bytes(2))
    print(f"encryption alone: {timeit(seal, number=100_000) * 10:.2f} us")
    for member_count in (1, 3, 8):
        print(f"{member_count} addressees: {measure_supplier_cpu(member_count)}")
    for reliable in (False, True):
        times_us = ", ".join(f"{measure_cpu(reliable=reliable):.2f}" for _ in range(3))
        print(f"reliable={reliable}: {times_us} us per frame sent or received")
    for loss_fraction in (0.02, 0.1):
        for period_s in (1, 3):
            print(measure_recovery(loss_fraction, period_s))


if __name__ == "__main__":
    run_benchmark()
