"""The mesh of one region on the real radio and a virtual clock: delay, bytes, CPU and faults.

    python -m benchmarks.mesh TRIAL_COUNT FIRST_SEED WORKER_COUNT [SCENARIO...]

A delay runs from the end of a reading's second to its arrival at a replica, and is infinite for a
reading that has not arrived when the trial ends. Every acknowledgement is checked against the log.
"""

import math
import sys
import time
from collections import Counter
from functools import partial
from multiprocessing import Pool
from unittest import mock

import numpy as np

from gammamesh.evaluation.simulation.scenarios import summarize_trials
from gammamesh.model.address import is_detector
from gammamesh.model.config import Config
from gammamesh.planning.topology.regions import plan_regions
from gammamesh.protocol.mesh.detector import DetectorStation
from gammamesh.protocol.mesh.gateway import MeshGateway
from gammamesh.protocol.mesh.gateway_downlink import GatewayDownlink
from gammamesh.protocol.mesh.transmitter import Transmitter
from gammamesh.simulator.ground_truth.layouts import generate_site
from tests.protocol.mesh.region import DEFAULT, HARSH, Region, plan_points, plan_region

WARM_UP_S = 40
SETTLE_S = 240


def plan_harbor_region(seed):
    layouts = plan_regions(generate_site("harbor", 2000, seed), Config().planner)
    layout = layouts[seed % len(layouts)]
    specs = [layout.detectors[slot] for slot in layout.list_owned_slots(layout.region)]
    return plan_points(np.array([(spec.x_m, spec.y_m) for spec in specs]), seed)


LAYOUTS = {
    "grid": lambda seed: plan_region(10, 10, 39.0, seed),
    "harbor": plan_harbor_region,
    "fence": lambda seed: plan_region(44, 1, 39.0, seed),
    "spread": lambda seed: plan_region(10, 10, 39.0, seed, is_spread=True),
}


def start_region(layout, config, seed):
    region = Region(LAYOUTS[layout](seed), config, seed)
    region.run_for(WARM_UP_S + region.random.randrange(6))
    return region


def count_replica_bytes(sent_bytes):
    return sum(size for address, size in sent_bytes.items() if not is_detector(address))


def measure_steady(layout, config, seed, duration_s=120):
    region = start_region(layout, config, seed)
    first_s, sent_bytes, frame_count = (
        round(region.now),
        region.sent_bytes.copy(),
        region.frame_count,
    )
    started_at = time.process_time()
    region.run_for(duration_s)
    reading_count = duration_s * len(region.detectors)
    sent_bytes = region.sent_bytes - sent_bytes
    samples = {
        "bytes_per_reading": [sent_bytes.total() / reading_count],
        "frames_per_reading": [(region.frame_count - frame_count) / reading_count],
        "busiest_detector_bytes_per_s": [max(map(sent_bytes.get, region.detectors)) / duration_s],
        "replica_bytes_per_s": [count_replica_bytes(sent_bytes) / duration_s],
        "simulation_us_per_reading": [1e6 * (time.process_time() - started_at) / reading_count],
    }
    region.run_for(60)
    return samples | {"delay_s": region.measure_delays(first_s, first_s + duration_s)}


def measure_start(layout, config, seed, duration_s=60):
    """All stations start at once."""
    region, started_times_s = Region(LAYOUTS[layout](seed), config, seed), {}
    for elapsed_s in range(1, duration_s + 1):
        region.run_for(1)
        for address, station in region.detectors.items():
            if station.recorder.is_stamping:
                started_times_s.setdefault(address, elapsed_s)
    times_s = [started_times_s.get(address, math.inf) for address in region.detectors]
    return {
        "stamping_s": times_s,
        "all_stamping_s": [max(times_s)],
        "replica_bytes": [count_replica_bytes(region.sent_bytes)],
    }


def list_connected(region):
    """Return the live detectors that still have a chain of links to a live replica."""
    reached = {replica.radio.address for replica in region.replicas.values()}
    plans = [region.detector_plans[address] for address in region.detectors]
    while added := [
        p.address for p in plans if p.address not in reached and reached & {*p.parents}
    ]:
        reached.update(added)
    return reached & region.detectors.keys()


def measure_fault(fault, layout, config, seed):
    """Report the delays of the 15 s after the fault, for detectors that are still connected."""
    region = start_region(layout, config, seed)
    first_s = round(region.now)
    if fault in ("replica", "hotspot"):
        region.stop_replica(seed % 3)
    if fault == "hotspot":
        region.rates_cps.update(dict.fromkeys(region.detectors, 100_000.0))
    candidates = region.list_relays() if fault == "relays" else sorted(region.detectors)
    share = {"relays": 0.5, "detectors": 0.3}.get(fault, 0)
    for address in region.random.sample(candidates, round(share * len(candidates))):
        region.stop_detector(address)
    connected, reroute_s = list_connected(region), math.inf
    for elapsed_s in range(1, SETTLE_S):
        region.run_for(1)
        if reroute_s == math.inf and connected.isdisjoint(region.list_unrouted()):
            reroute_s = elapsed_s
    return {
        "reroute_s": [reroute_s],
        "disconnected_count": [len(region.detectors) - len(connected)],
        "delay_s": region.measure_delays(first_s, first_s + 15, connected),
        "later_delay_s": region.measure_delays(first_s + 60, first_s + 120, connected),
    }


def measure_outage(layout, config, seed, outage_s=600):
    region = start_region(layout, config, seed)
    first_s = round(region.now)
    region.isolate(region.detectors)
    region.run_for(outage_s)
    region.isolate([])
    region.run_for(900)
    healed_s = first_s + outage_s
    arrival_times = [region.measure_delays(s, s + 1).max() + s for s in range(first_s, healed_s)]
    return {
        "backfill_s": [max(arrival_times) + 1 - healed_s],
        "fresh_delay_s": region.measure_delays(healed_s + 30, healed_s + 330),
        "max_pending_count": [region.max_pending_count],
        "received_per_reading": [region.received_count / len(region.stamped)],
    }


def measure_cpu(seed, duration_s=120):
    """Time the calls into the mesh, with their calls of the radio and the timer's own cost."""
    region = Region(LAYOUTS["grid"](seed), DEFAULT, seed, is_checked=False)
    region.run_for(WARM_UP_S)
    elapsed_s, call_counts = Counter(), Counter()

    def time_methods(owner, *names):
        def wrap(name, method):
            def run_timed(*arguments, **options):
                started_at = time.perf_counter()
                result = method(*arguments, **options)
                elapsed_s[owner, name] += time.perf_counter() - started_at
                call_counts[owner, name] += 1
                return result

            return run_timed

        return mock.patch.multiple(owner, **{n: wrap(n, getattr(owner, n)) for n in names})

    with (
        time_methods(DetectorStation, "record_count", "receive", "poll"),
        time_methods(Transmitter, "_fill_frame"),
        time_methods(MeshGateway, "receive", "poll"),
        time_methods(GatewayDownlink, "_fill_frame"),
    ):
        region.run_for(duration_s)
    detector_s = sum(
        value for key, value in elapsed_s.items() if key[0] in (DetectorStation, Transmitter)
    )
    receive = MeshGateway, "receive"
    return {
        "detector_us_per_s": [1e6 * detector_s / duration_s / len(region.detectors)],
        "gateway_us_per_message": [1e6 * elapsed_s[receive] / call_counts[receive]],
        "gateways_us_per_region_s": [1e6 * (elapsed_s.total() - detector_s) / duration_s],
    }


CHANNELS = {"2%": DEFAULT, "10%": HARSH}
SCENARIOS = {
    "cpu": measure_cpu,
    **{
        f"{name}/{layout}/{loss}": partial(measure, layout, config)
        for name, measure in {
            "steady": measure_steady,
            "start": measure_start,
            **{f: partial(measure_fault, f) for f in ("replica", "relays", "detectors", "hotspot")},
            "outage": measure_outage,
        }.items()
        for layout in LAYOUTS
        for loss, config in CHANNELS.items()
    },
}


def run_trial(scenario, seed):
    return SCENARIOS[scenario](seed)


def print_summary(title, trials):
    print(f"{title}, {len(trials)} trials")
    for name, summary in summarize_trials(trials).items():
        print(f"  {name:30}", "  ".join(f"{key} {value:.4g}" for key, value in summary.items()))
    sys.stdout.flush()


def main(trial_count, first_seed, worker_count, patterns):
    seeds = range(first_seed, first_seed + trial_count)
    with Pool(worker_count) as pool:
        for scenario in SCENARIOS:
            if any(pattern in scenario for pattern in patterns or [""]):
                print_summary(scenario, pool.map(partial(run_trial, scenario), seeds, chunksize=1))


if __name__ == "__main__":
    main(*map(int, sys.argv[1:4]), sys.argv[4:])
