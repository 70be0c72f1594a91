"""Each mesh mechanism against its alternatives, on the scenarios of `benchmarks.mesh`.

python -m experiments.mesh_options TRIAL_COUNT FIRST_SEED WORKER_COUNT [OPTION...]
"""

import math
import sys
from contextlib import ExitStack
from functools import partial
from multiprocessing import Pool
from unittest import mock

from benchmarks.mesh import SCENARIOS, print_summary
from gammamesh.protocol.codec.mesh_uplink import KIND_MASK, RECORDS, ROUND, SEQUENCE_MASK
from gammamesh.protocol.link.port import Radio
from gammamesh.protocol.mesh import downlink
from gammamesh.protocol.mesh.child import ChildLink
from gammamesh.protocol.mesh.detector import DetectorStation
from gammamesh.protocol.mesh.gateway import MeshGateway, Uplink
from gammamesh.protocol.mesh.merger import RoundMerger
from gammamesh.protocol.mesh.transmitter import Transmitter

REPEAT = 0xE0
"""An unused message kind: a round that is sent again without having been asked for."""

send = Radio.send
receive_at_detector = DetectorStation.receive
receive_at_gateway = MeshGateway.receive


def disable_nacks():
    return [mock.patch.object(ChildLink, "take_nack", lambda link, now: b"")]


def use_hop_acks():
    """Send readings on the radio's reliable stream, which acknowledges each hop."""

    def send_reliably(radio, peer, payload, priority, now):
        is_reliable = payload[0] & KIND_MASK in (ROUND, RECORDS)
        return send(radio, peer, payload, priority, now, reliable=is_reliable)

    return [*disable_nacks(), mock.patch.object(Radio, "send", send_reliably)]


def repeat_rounds(repeat_count):
    """Append the last rounds to each round's frame. A receiver decodes only those it missed."""
    sent_rounds = {}

    def send_with_repeats(radio, peer, payload, priority, now):
        is_sent = send(radio, peer, payload, priority, now)
        if payload[0] & KIND_MASK == ROUND:
            rounds = sent_rounds.get(radio, [])
            for old in rounds:
                send(radio, peer, bytes([old[0] | REPEAT]) + old[1:], priority, now)
            sent_rounds[radio] = [*rounds, payload][-repeat_count:]
        return is_sent

    def unwrap_repeat(link, payload):
        if payload[0] & KIND_MASK != REPEAT:
            return payload
        if link is not None and link.missing_mask >> (link._sequence - 1 - payload[0]) % 32 & 1:
            return bytes([payload[0] & SEQUENCE_MASK]) + payload[1:]
        return None

    def receive_detector(station, peer, payload, now):
        if payload := unwrap_repeat(station._downlink.children.get(peer), payload):
            receive_at_detector(station, peer, payload, now)

    def receive_gateway(gateway, peer, payload, now, site_time):
        if payload := unwrap_repeat(gateway._links[peer], payload):
            return receive_at_gateway(gateway, peer, payload, now, site_time)
        return Uplink([], [])

    return [
        *disable_nacks(),
        mock.patch.object(Radio, "send", send_with_repeats),
        mock.patch.object(DetectorStation, "receive", receive_detector),
        mock.patch.object(MeshGateway, "receive", receive_gateway),
    ]


def disable_waiting():
    """Relays send their own reading at once, and their children's as they come."""
    return [mock.patch.object(RoundMerger, "_update_deadline", set_deadline_to_past)]


def set_deadline_to_past(merger):
    merger.deadline = -math.inf


def disable_gaps():
    """Other traffic starts whenever the transmitter is idle, as with the radio's priorities."""
    return [mock.patch.object(RoundMerger, "get_free_s", lambda merger, now: math.inf)]


def disable_resend_after_reroute():
    return [mock.patch.object(Transmitter, "resend_rounds", lambda transmitter, since: None)]


def disable_busy_routes():
    return [mock.patch.multiple(downlink, BUSY_CHILD_COUNT=math.inf, BUSY_SLOT_COUNT=math.inf)]


STEADY = ["steady/grid/2%", "steady/grid/10%"]
OPTIONS = {
    "default": (list, [*STEADY, "replica/grid/2%", "relays/grid/10%", "outage/grid/2%"]),
    "end-to-end": (disable_nacks, STEADY),
    "repeat-1": (partial(repeat_rounds, 1), STEADY),
    "repeat-3": (partial(repeat_rounds, 3), STEADY),
    "hop-acks": (use_hop_acks, [*STEADY, "relays/grid/10%"]),
    "no-waiting": (disable_waiting, STEADY[:1]),
    "no-resend": (disable_resend_after_reroute, ["replica/grid/2%"]),
    "no-busy": (disable_busy_routes, ["relays/grid/10%"]),
    "no-gaps": (disable_gaps, ["outage/grid/2%"]),
}


def run_trial(option, scenario, seed):
    with ExitStack() as stack:
        for patch in OPTIONS[option][0]():
            stack.enter_context(patch)
        return SCENARIOS[scenario](seed)


def main(trial_count, first_seed, worker_count, options):
    seeds = range(first_seed, first_seed + trial_count)
    with Pool(worker_count) as pool:
        for option in options or OPTIONS:
            for scenario in OPTIONS[option][1]:
                trials = pool.map(partial(run_trial, option, scenario), seeds, chunksize=1)
                print_summary(f"{option}: {scenario}", trials)


if __name__ == "__main__":
    main(*map(int, sys.argv[1:4]), sys.argv[4:])
