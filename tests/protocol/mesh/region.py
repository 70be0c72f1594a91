"""One region's mesh on the real radio and a virtual clock, with a model of the replicated log."""

import math
from collections import Counter, defaultdict
from functools import cache
from heapq import heappop, heappush
from random import Random

import numpy as np
import pytest

from gammamesh.model.address import get_replica_address, is_detector
from gammamesh.model.config import Config
from gammamesh.model.config.planner import PlannerConfig
from gammamesh.model.config.radio import RadioConfig
from gammamesh.model.intervals import subtract_intervals
from gammamesh.model.reading import NO_READING, LogPosition
from gammamesh.planning.deployment.planner import plan_deployment
from gammamesh.protocol.codec.frame import ADDRESSES
from gammamesh.protocol.link.port import Radio
from gammamesh.protocol.mesh.detector import DetectorStation
from gammamesh.protocol.mesh.gateway import MeshGateway
from gammamesh.simulator.channel import EmulatedHost
from tests.planning.sites import build_lattice, build_site

SITE_ORIGIN_S = 1_800_000_000
COMMIT_PHASE_S = 0.9
FRESH_AGE_S = 3
EXTRA_READINGS_PER_ENTRY = 100
LOSSLESS = RadioConfig(loss_fraction=0.0)
DEFAULT = RadioConfig()
HARSH = RadioConfig(loss_fraction=0.1, duplicate_fraction=0.05, reorder_fraction=0.05)

both_placements = pytest.mark.parametrize("is_spread", [False, True], ids=["central", "spread"])


@cache
def plan_region(column_count=10, row_count=10, spacing_m=39.0, seed=0, *, is_spread=False):
    points = build_lattice(column_count, row_count, spacing_m)
    points += np.random.default_rng(seed).uniform(-10, 10, points.shape)
    return plan_points(points, seed, is_spread=is_spread)


def plan_points(points, seed, *, is_spread=False):
    """Return the replica plans and the detector plans of one region with detectors at `points`.

    With `is_spread`, the nodes stand apart and each has heads of its own, as in release 0.4.0.
    """
    planner = PlannerConfig(detectors_per_region=250, max_hop_count=1000, spread_nodes=is_spread)
    deployment = plan_deployment(
        build_site(points),
        Config(planner=planner),
        detector_host_count=1,
        assign_endpoint=lambda name, role: ("127.0.0.1", 1),
        nonce_source=Random(seed).randbytes,
    )
    processes = deployment.processes
    return (
        [plan for process in processes for plan in process.replicas],
        [plan for process in processes for plan in process.detectors],
    )


class LedgerModel:
    """`counts` maps each committed (slot, time_s) to its count."""

    def __init__(self):
        self.counts = {}
        self.position = LogPosition(1, 0)
        self._heads = defaultdict(lambda: -1)
        self._holes = defaultdict(list)

    def get_head(self, slot):
        return self._heads[slot]

    def get_holes(self, slot):
        return self._holes[slot]

    def get_time_correction_s(self):
        return 0

    def is_awaited(self, slot, time_s):
        holes = self._holes[slot]
        return time_s > self._heads[slot] or any(a <= time_s <= b for a, b in holes)

    def add_reading(self, slot, time_s, count):
        if self.is_awaited(slot, time_s):
            self.counts[slot, time_s] = count
            self.close_interval(slot, time_s, time_s)

    def close_interval(self, slot, first_s, last_s):
        head_s = self._heads[slot]
        if first_s > head_s + 1:
            self._holes[slot].append((head_s + 1, first_s - 1))
        elif self._holes[slot]:
            self._holes[slot] = subtract_intervals(self._holes[slot], [(first_s, last_s)])
        self._heads[slot] = max(head_s, last_s)


class ReplicaModel:
    """A `Station` that holds what its gateway receives until the region commits it."""

    def __init__(self, region, plan, radio):
        self.radio = radio
        self.gateway = region.gateway_class(plan, radio, self, region.now)
        self.readings = {}
        self.floors, self.answers = [], []
        self.is_serving, self.is_leader = True, False
        self.get_head, self.get_holes = region.ledger.get_head, region.ledger.get_holes
        self._region = region

    def is_pending(self, slot, time_s):
        return (slot, time_s) in self.readings

    def get_time_correction_s(self):
        return self._region.ledger.get_time_correction_s()

    def receive(self, peer, payload, now):
        region = self._region
        uplink = self.gateway.receive(peer, payload, now, region.get_log_time())
        self.floors += uplink.floors
        self.answers += uplink.answers
        # Each replica that a head sends to gets a copy.
        region.received_count += (
            len(uplink.readings) / uplink.rank_mask.bit_count() if uplink.readings else 0
        )
        for slot, time_s, count in uplink.readings:
            if region.ledger.is_awaited(slot, time_s):
                self.readings[slot, time_s] = count
                region.arrival_times.setdefault((slot, time_s), region.get_log_time())

    def handle_session(self, peer, now):
        self.gateway.handle_session(peer, now)

    def poll(self, now):
        region = self._region
        return self.gateway.poll(
            now,
            region.get_log_time(),
            region.ledger.position,
            self.is_serving,
            len(self.readings),
            is_leader=self.is_leader,
        )


class Observer:
    """Checks at every acknowledgement that the log holds that very reading."""

    def __init__(self, region, slot):
        self._region, self._slot = region, slot

    def handle_stamp(self, time_s, count):
        key = self._slot, time_s
        assert key not in self._region.stamped, f"{key} is stamped twice"
        self._region.stamped[key] = count

    def handle_acknowledgement(self, time_s, count):
        key = self._slot, time_s
        assert self._region.ledger.counts.get(key) == count, f"{key} is not in the log"
        self._region.acknowledged.add(key)


class Region:
    """Each second, the log takes every replica's fresh readings and 100 older ones.

    Detectors are keyed by address, which equals their slot here. `delays_s` holds up the frames
    to an address, as an overloaded receiver does.
    """

    detector_class = DetectorStation
    gateway_class = MeshGateway
    has_forger = False

    def __init__(self, plans, config=DEFAULT, seed=0, *, is_checked=True):
        self.is_checked = is_checked
        self.config = config
        self.random = Random(seed)
        self.host = EmulatedHost(config, self.random)
        self.now = 0.0
        self.site_origin_s = SITE_ORIGIN_S
        self.ledger = LedgerModel()
        self.replica_plans = plans[0]
        self.detector_plans = {plan.address: plan for plan in plans[1]}
        self.replicas, self.detectors = {}, {}
        self.rates_cps = dict.fromkeys(self.detector_plans, 30.0)
        self.clock_errors_s = defaultdict(float)
        self.stamped, self.acknowledged, self.arrival_times = {}, set(), {}
        self.sent_bytes = Counter()
        self.frame_count = self.received_count = self.max_pending_count = 0
        self.is_counting = True
        self.delays_s = defaultdict(float)
        self._delayed_frames = []
        self._last_frame = b""
        self._count_random = np.random.default_rng(seed)
        for rank in range(len(self.replica_plans)):
            self.start_replica(rank)
        for address in self.detector_plans:
            self.start_detector(address, is_first_start=True)

    def get_log_time(self):
        return self.site_origin_s + self.now

    def start_replica(self, rank):
        plan = self.replica_plans[rank]
        radio = Radio(
            get_replica_address(0, rank), plan.link_keys, self.config, self.random.randbytes
        )
        self.replicas[rank] = ReplicaModel(self, plan, radio)
        self.host.add_station(self.replicas[rank], self.now)

    def stop_replica(self, rank):
        self.host.remove_station(self.replicas.pop(rank).radio.address)

    def start_detector(self, address, *, is_first_start=False):
        plan = self.detector_plans[address]
        self.detectors[address] = self.detector_class(
            plan,
            Radio(address, plan.link_keys, self.config, self.random.randbytes),
            lambda _: SITE_ORIGIN_S + self.now + self.clock_errors_s[address],
            self.now,
            Observer(self, plan.slot) if self.is_checked else None,
            is_first_start=is_first_start,
        )
        self.host.add_station(self.detectors[address], self.now)

    def stop_detector(self, address):
        self.host.remove_station(address)
        del self.detectors[address]

    def isolate(self, addresses):
        """Cut every link between `addresses` and the other stations."""
        inside = set(addresses)
        self.host.is_link_cut = lambda source, target: (source in inside) != (target in inside)

    def run_for(self, second_count):
        """Run whole seconds. After each, no route may loop and no honest link be named."""
        for _ in range(second_count):
            start = round(self.now)
            self.run_until(start + COMMIT_PHASE_S)
            self._commit_entry()
            self.run_until(start + 1)
            if self.is_counting:
                self._record_counts()
            if self.is_checked:
                self.list_route_ends()
                assert self.has_forger or not self.list_forging_slots(), f"at {self.now} s"

    def run_until(self, end):
        host = self.host
        delayed = self._delayed_frames
        while (deadline := min(host.get_deadline(), delayed[0][0] if delayed else math.inf)) <= end:
            self.now = max(self.now, deadline)
            while delayed and delayed[0][0] <= self.now:
                host.receive_frame(heappop(delayed)[1], self.now)
            for _, frame in host.advance(self.now):
                # The copies of one broadcast frame differ only in their destination.
                if frame[4:] != self._last_frame[4:]:
                    self.sent_bytes[ADDRESSES.unpack_from(frame)[1]] += len(frame)
                    self.frame_count += 1
                self._last_frame = frame
                if delay_s := self.delays_s[ADDRESSES.unpack_from(frame)[0]]:
                    heappush(delayed, (self.now + delay_s, frame))
                else:
                    host.receive_frame(frame, self.now)
        self.now = end

    def drain(self, timeout_s=120):
        """Stop counting, and run until the live detectors' buffers are empty."""
        self.is_counting = False
        for _ in range(timeout_s):
            self.run_for(1)
            if not any(station.unacknowledged_count for station in self.detectors.values()):
                self.is_counting = True
                return
        raise AssertionError(f"readings are unacknowledged after {timeout_s} s")

    def list_route_ends(self):
        """Return, for each detector, the replica or stopped detector at which its route ends."""
        ends = {}
        for address in self.detectors:
            path = [address]
            while path[-1] in self.detectors:
                router = self.detectors[path[-1]].router
                parent = router.parent if router.is_attached else None
                assert parent not in path, f"routing loop {path} at {self.now} s"
                path.append(parent)
            ends[address] = path[-1]
        return ends

    def list_unrouted(self):
        live = {replica.radio.address for replica in self.replicas.values()}
        return [address for address, end in self.list_route_ends().items() if end not in live]

    def list_rerouted(self):
        return [
            address
            for address, station in self.detectors.items()
            if station.router.parent != self.detector_plans[address].parents[0]
        ]

    def list_relays(self):
        parents = {plan.parents[0] for plan in self.detector_plans.values()}
        return sorted(filter(is_detector, parents))

    def list_forging_slots(self):
        gateways = [replica.gateway for replica in self.replicas.values()]
        slots = (item.authenticator.list_forging_slots(self.now) for item in gateways)
        return sorted(set().union(*slots))

    def list_lost_readings(self):
        return [key for key, count in self.stamped.items() if self.ledger.counts.get(key) != count]

    def measure_delays(self, first_s, end_s, slots=None):
        """Return the seconds from each reading's end to its arrival; inf if it never arrived."""
        return np.array(
            [
                self.arrival_times.get((slot, time_s), math.inf) - time_s - 1
                for slot in (self.detectors if slots is None else slots)
                for time_s in range(SITE_ORIGIN_S + first_s, SITE_ORIGIN_S + end_s)
            ]
        )

    def _record_counts(self):
        counts = self._count_random.poisson([self.rates_cps[key] for key in self.detectors])
        for station, count in zip(self.detectors.values(), counts.tolist(), strict=True):
            station.record_count(NO_READING if self.random.random() < 0.005 else count, self.now)
            self.host.wake(station, self.now)

    def _commit_entry(self):
        ledger = self.ledger
        pending_counts = [len(replica.readings) for replica in self.replicas.values()]
        self.max_pending_count = max([self.max_pending_count, *pending_counts])
        serving = [replica for replica in self.replicas.values() if replica.is_serving]
        held = {key: count for replica in serving for key, count in replica.readings.items()}
        fresh_s = self.site_origin_s + self.now - FRESH_AGE_S
        keys = sorted(held, key=lambda key: (key[1] < fresh_s, key[1] < fresh_s - 90, key[1]))
        for key in keys[: len(self.detectors) + EXTRA_READINGS_PER_ENTRY]:
            ledger.add_reading(*key, held[key])
            for replica in self.replicas.values():
                replica.readings.pop(key, None)
        for replica in serving:
            for slot, floor_s in replica.floors:
                ledger.close_interval(slot, 0, floor_s - 1)
            replica.floors = []
        if serving:
            ledger.position = LogPosition(1, ledger.position.log_index + 1)
