"""Quiet summaries that escalate to raw counts on local suspicion, against always streaming.

A quiet detector sends only the sum of each period. Its own CUSUM, or the replica's command after a
neighbor's, makes it send the open period's raw counts and then stream. Every policy runs on the
same counts, planned trees, radio, codecs and detection engine. The engine gets a sum as a
multinomial split, which has the exact Poisson law and keeps all that the sum says.

The set-up favors summaries: no frame is lost, a command crosses regions at once, and
acknowledgements come only once a period, which would be too rare to re-route within 15 s.

    OPENBLAS_NUM_THREADS=1 python -m experiments.quiet_summaries TRIAL_COUNT FIRST_SEED WORKER_COUNT
"""

import math
import sys
from collections import Counter
from multiprocessing import Pool
from random import Random
from typing import NamedTuple

import msgspec
import numpy as np

from gammamesh.engine import RegionMonitor, compile_kernels
from gammamesh.evaluation.detection.statistics import format_quantiles, measure_share_within
from gammamesh.model.address import get_replica_address
from gammamesh.model.config import Config
from gammamesh.model.config.radio import RadioConfig
from gammamesh.model.reading import LogPosition
from gammamesh.planning.deployment.planner import plan_deployment
from gammamesh.protocol.codec import mesh_uplink as uplink
from gammamesh.protocol.codec.frame import ADDRESSES
from gammamesh.protocol.codec.mesh_control import Ack, SlotAck, encode_ack
from gammamesh.protocol.link.port import Priority, Radio
from gammamesh.replay.network import calibrate_regions
from gammamesh.simulator.channel import EmulatedHost
from gammamesh.simulator.ground_truth.events import draw_shower, draw_source, get_site_bounds
from gammamesh.simulator.ground_truth.layouts import generate_site
from gammamesh.simulator.ground_truth.scenario import Scenario
from gammamesh.simulator.ground_truth.world import World

CALIBRATION_S = 1792
WARM_UP_S = 96
CITY_REGION_COUNT = 200
CUSUM_SHIFT_CPS = 5.0
BASELINE_TIME_CONSTANT_S = 300.0
HOLD_S = 32
NEIGHBOR_RADIUS_M = 80.0
HOP_SLOT_S = 0.22
STREAM_ACK_PERIOD_S = 3
LENGTH_RADIX = 33
"""A summary is its sum and the number of seconds in it, in one integer."""
RAW, SUMS, SUSPECTS, COMMAND = b"\x01", b"\x02", b"\x03", b"\x04"
LOSSLESS = RadioConfig(loss_fraction=0.0)


class Policy(NamedTuple):
    period_s: int
    threshold_nats: float = math.inf


POLICIES = {
    "stream": Policy(1),
    "8 s sums": Policy(8),
    "8 s, escalate at 5 nats": Policy(8, 5),
    "8 s, escalate at 8 nats": Policy(8, 8),
    "32 s sums": Policy(32),
    "32 s, escalate at 5 nats": Policy(32, 5),
    "32 s, escalate at 8 nats": Policy(32, 8),
}


class Station:
    """A node of the planned tree. `items` maps a message kind to (slot, time_s, value) triples."""

    def __init__(self, trial, address, link_keys):
        self.trial = trial
        self.radio = Radio(address, link_keys, LOSSLESS, trial.random.randbytes)
        self.subtrees = {}
        self.items = {RAW: [], SUMS: [], SUSPECTS: []}
        self.send_at = math.inf

    def handle_session(self, peer, now):
        pass

    def poll(self, now):
        return math.inf

    def receive(self, peer, payload, now):
        kind, body = payload[:1], payload[1:]
        if kind == COMMAND:
            self.send_command(set(body), now)
        elif kind in self.items:
            self.items[kind] += uplink.decode_batch(body).readings

    def send_command(self, slots, now):
        for child, subtree in self.subtrees.items():
            if addressed := slots & subtree:
                self.radio.send(child, COMMAND + bytes(addressed), Priority.CONTROL, now)

    def send_acks(self, time_s, now):
        for child, subtree in self.subtrees.items():
            slot_acks = [SlotAck(slot, time_s - 2) for slot in sorted(subtree)]
            ack = Ack(16 * time_s, 16 * time_s, 1, True, False, LogPosition(1, time_s), slot_acks)
            self.radio.send(child, encode_ack(ack), Priority.BACKFILL, now)


class Detector(Station):
    def __init__(self, trial, plan, baseline_cps):
        super().__init__(trial, plan.address, plan.link_keys)
        self.plan, self.baseline_cps = plan, baseline_cps
        self.period_counts = []
        self.cusum_nats = 0.0
        self.streams_until_s = self.reported_until_s = self.time_s = 0
        self.is_streaming = trial.policy.period_s == 1

    def send_command(self, slots, now):
        super().send_command(slots, now)
        if self.plan.slot in slots:
            self.streams_until_s = self.time_s + HOLD_S

    def record_count(self, time_s, count, now):
        policy, slot = self.trial.policy, self.plan.slot
        self.time_s, self.send_at = time_s, now + self.plan.height * HOP_SLOT_S
        if count >= 0:
            shift_cps = CUSUM_SHIFT_CPS * math.sqrt(self.baseline_cps / 30)
            step_nats = count * math.log1p(shift_cps / self.baseline_cps) - shift_cps
            self.cusum_nats = min(max(self.cusum_nats + step_nats, 0), policy.threshold_nats + 2)
            self.baseline_cps += (count - self.baseline_cps) / BASELINE_TIME_CONSTANT_S
        if self.cusum_nats > policy.threshold_nats:
            self.streams_until_s = time_s + HOLD_S
            if time_s >= self.reported_until_s:
                self.items[SUSPECTS].append((slot, time_s, 0))
                self.reported_until_s = time_s + HOLD_S - 4
        self.period_counts.append((slot, time_s, count))
        self.is_streaming |= time_s < self.streams_until_s
        is_period_end = (time_s + 1) % policy.period_s == 0
        if self.is_streaming:
            self.items[RAW] += self.period_counts
            self.period_counts = []
            self.is_streaming = not is_period_end or policy.period_s == 1
        elif is_period_end:
            counts = [count for _, _, count in self.period_counts if count >= 0]
            if counts:
                self.items[SUMS].append((slot, time_s, sum(counts) * LENGTH_RADIX + len(counts)))
            self.period_counts = []

    def poll(self, now):
        if now >= self.send_at:
            self.send_at = math.inf
            for kind, items in self.items.items():
                if items:
                    message = uplink.encode_batch(uplink.Batch(0, None, sorted(items)))
                    self.radio.send(self.plan.parents[0], kind + message, Priority.FRESH, now)
                    items.clear()
        return self.send_at


class Trial:
    """Runs one policy. `alarms` lists (site time, sources) of each alarm decision."""

    def __init__(self, policy, deployment, site, states, baselines_cps):
        self.policy, self.random, self.now = policy, Random(0), 0.0
        self.split_random = np.random.default_rng(0)
        self.host = EmulatedHost(LOSSLESS, self.random)
        self.points = np.column_stack([site.x_m, site.y_m])
        self.layouts = deployment.layouts
        self.monitors = [
            RegionMonitor(layout, Config().detection, state)
            for layout, state in zip(list_city_layouts(deployment), states, strict=True)
        ]
        self.detectors, self.replicas = {}, {}
        for process in deployment.processes:
            for plan in process.detectors:
                self.detectors[plan.address] = Detector(self, plan, baselines_cps[plan.address])
            for plan in process.replicas:
                address = get_replica_address(plan.layout.region, plan.rank)
                self.replicas[address] = Station(self, address, plan.link_keys), plan.layout
        self.stations = self.detectors | {key: item[0] for key, item in self.replicas.items()}
        for address, detector in self.detectors.items():
            while address in self.detectors:
                child, address = address, self.detectors[address].plan.parents[0]
                self.stations[address].subtrees.setdefault(child, set()).add(detector.plan.slot)
        for station in self.stations.values():
            self.host.add_station(station, 0.0)
        self.alarms, self.sent_bytes, self.item_counts = [], Counter(), []

    def run_second(self, time_s, counts):
        for address, detector in self.detectors.items():
            detector.record_count(time_s, counts[address], self.now)
            self.host.wake(detector, self.now)
        start = self.now
        self._run_until(start + 0.45)
        ack_period_s = max(self.policy.period_s, STREAM_ACK_PERIOD_S)
        for address, station in self.stations.items():
            if (time_s + address) % ack_period_s == 0:
                station.send_acks(time_s, self.now)
                self.host.wake(station, self.now)
        self._run_until(start + 0.9)
        self._score(time_s)
        self._run_until(start + 1)

    def _run_until(self, end):
        while (deadline := self.host.get_deadline()) <= end:
            self.now = max(self.now, deadline)
            for _, frame in self.host.advance(self.now):
                self.sent_bytes[ADDRESSES.unpack_from(frame)[1]] += len(frame)
                self.host.receive_frame(frame, self.now)
        self.now = end

    def _take_readings(self):
        """Return the (detector index, time_s, count) readings that the replicas have received."""
        readings, suspects, item_counts = [], [], Counter()
        for replica, layout in self.replicas.values():
            indexes = [spec.index for spec in layout.detectors]
            readings += [(indexes[slot], *rest) for slot, *rest in replica.items[RAW]]
            for slot, last_s, value in replica.items[SUMS]:
                total, length = divmod(value, LENGTH_RADIX)
                parts = self.split_random.multinomial(total, [1 / length] * length)
                readings += [(indexes[slot], last_s - age, n) for age, n in enumerate(parts)]
            suspects += [indexes[slot] for slot, _, _ in replica.items[SUSPECTS]]
            item_counts[layout.region] += len(replica.items[RAW]) + len(replica.items[SUMS])
            replica.items = {kind: [] for kind in replica.items}
        self.item_counts.append([item_counts[layout.region] for layout in self.layouts])
        if suspects:
            self._command_neighbors(suspects)
        return np.array(readings, np.int64).reshape(-1, 3)

    def _command_neighbors(self, suspects):
        distances_m = np.linalg.norm(self.points[:, None] - self.points[suspects], axis=2)
        is_near = distances_m.min(axis=1) <= NEIGHBOR_RADIUS_M
        for replica, layout in self.replicas.values():
            own_slots = layout.list_owned_slots(layout.region)
            slots = {slot for slot in own_slots if is_near[layout.detectors[slot].index]}
            replica.send_command(slots, self.now)
            self.host.wake(replica, self.now)

    def _score(self, time_s):
        readings = self._take_readings()
        for layout, monitor in zip(self.layouts, self.monitors, strict=True):
            slots = np.full(len(self.points), -1)
            slots[[spec.index for spec in layout.detectors]] = range(len(layout.detectors))
            own = readings[slots[readings[:, 0]] >= 0]
            monitor.add_readings(slots[own[:, 0]], own[:, 1], own[:, 2])
            # Without escalation, the engine does best to wait for each complete period.
            if self.policy.threshold_nats == math.inf and (time_s + 1) % self.policy.period_s:
                continue
            for decision in monitor.advance(time_s):
                for neighbor in layout.neighbors:
                    self.monitors[neighbor].observe_neighbor(layout.region, decision.sources)
                if decision.sources:
                    self.alarms.append((time_s + 1.9, decision.sources))


def list_city_layouts(deployment):
    share = 1 / CITY_REGION_COUNT
    return [msgspec.structs.replace(layout, budget_share=share) for layout in deployment.layouts]


CASES = {
    "quiet": (100, 320, 0),
    "shower": (100, 320, 0),
    "hotspot": (400, 64, 100_000),
    "source": (100, 180, 3.5),
}
"""Name to (detector count, seconds after the event starts, source strength)."""


def run_case(case, seed):
    """Return each policy's measurements on one draw of `case`."""
    detector_count, duration_s, strength_cps = CASES[case]
    generator = np.random.default_rng(seed)
    site = generate_site("grid", detector_count, seed)
    bounds_m = np.reshape(get_site_bounds(site), (2, 2))
    position_m = tuple(generator.uniform(bounds_m[0] + 70, bounds_m[1] - 70).tolist())
    start_s = CALIBRATION_S + WARM_UP_S + int(generator.integers(32))
    sources = (draw_source(generator, position_m, strength_cps, start_s),) if strength_cps else ()
    showers = (draw_shower(generator, position_m, start_s),) if case == "shower" else ()
    world = World(site, Scenario(seed=seed, sources=sources, showers=showers))
    counts = world.draw_counts(0, start_s + duration_s)
    deployment = plan_deployment(
        site,
        Config(),
        detector_host_count=1,
        assign_endpoint=lambda name, role: ("127.0.0.1", 1),
        nonce_source=Random(seed).randbytes,
    )
    calibration = counts[:CALIBRATION_S]
    states = calibrate_regions(list_city_layouts(deployment), Config().detection, calibration)
    baselines_cps = np.mean(calibration, axis=0, where=calibration >= 0).tolist()
    results = {}
    for name, policy in POLICIES.items():
        trial = Trial(policy, deployment, site, states, baselines_cps)
        for time_s in range(CALIBRATION_S, len(counts)):
            if time_s == start_s:
                trial.sent_bytes, trial.item_counts = Counter(), []
            trial.run_second(time_s, counts[time_s].tolist())
        results[name] = measure_trial(trial, position_m, start_s, duration_s)
    return results


def measure_trial(trial, position_m, start_s, duration_s):
    alarm_times = [
        time
        for time, sources in trial.alarms
        if time > start_s and any(math.dist((s.x_m, s.y_m), position_m) < 60 for s in sources)
    ]
    return {
        "delay_s": min(alarm_times, default=math.inf) - start_s,
        "has_alarm": bool(trial.alarms),
        "bytes_per_s": trial.sent_bytes.total() / duration_s / len(trial.detectors),
        "busiest_bytes_per_s": max(trial.sent_bytes[key] for key in trial.detectors) / duration_s,
        "items_per_s": np.mean(trial.item_counts),
        "peak_items": np.max(trial.item_counts),
    }


def main(trial_count, first_seed, worker_count):
    compile_kernels()
    with Pool(worker_count) as pool:
        for case, (_, _, strength_cps) in CASES.items():
            count = trial_count if case == "source" else max(trial_count // 20, 1)
            tasks = [(case, seed) for seed in range(first_seed, first_seed + count)]
            results = pool.starmap(run_case, tasks, chunksize=1)
            print(f"\n{case}, {count} trials")
            for name in POLICIES:
                values = {key: [r[name][key] for r in results] for key in results[0][name]}
                outcome = f"false alarms {sum(values['has_alarm'])}"
                if strength_cps:
                    delays_s = values["delay_s"]
                    outcome = (
                        f"delay p50/p95 {format_quantiles(delays_s, 0.5, 0.95)}  "
                        f"within 90 s {measure_share_within(delays_s, 90)}"
                    )
                print(
                    f"{name:25} B/s a detector {np.mean(values['bytes_per_s']):5.1f}  "
                    f"busiest {np.max(values['busiest_bytes_per_s']):4.0f}  "
                    f"log items/s {np.mean(values['items_per_s']):4.0f}  "
                    f"peak {np.max(values['peak_items']):4.0f}  {outcome}",
                    flush=True,
                )


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
