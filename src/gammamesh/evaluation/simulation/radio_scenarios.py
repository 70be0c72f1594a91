"""Scenarios that measure the radio's load, on a site whose middle region has eight neighbors.

Such a site is costly to warm up, so its faults and sources go to forked copies of one cluster.
"""

import itertools
import multiprocessing
from collections import Counter, defaultdict
from collections.abc import Callable
from random import Random

from gammamesh.evaluation.simulation import measurements as measure
from gammamesh.evaluation.simulation.cluster import Cluster
from gammamesh.evaluation.simulation.measurements import Samples, start_cluster
from gammamesh.evaluation.simulation.node_scenarios import compare_alarm_delays

DETECTOR_COUNT = 900
SETTLING_S, STARTUP_DURATION_S = 30, 120
"""The nodes are still opening their sessions with the neighbors during the startup."""
ROUND_COUNT, ROUND_DURATION_S = 4, 20.25
OUTAGE_S = 35
ALARM_TIMEOUT_S, COMMIT_TIMEOUT_S, BACKFILL_TIMEOUT_S = 150, 60, 900


def run_radio_load(seed: int) -> Samples:
    """Each round has a source in every region, with and without the death of every leader."""

    def measure_round(cluster: Cluster, round_seed: str) -> Samples:
        healthy = run_forked(lambda: measure_alarms(cluster, Random(round_seed), has_fault=False))
        faulty = run_forked(lambda: measure_alarms(cluster, Random(round_seed), has_fault=True))
        return {
            "first_alarm_transport_s": healthy["transport_s"],
            "commits_resume_s": faulty["commits_resume_s"],
            **compare_alarm_delays(healthy["alarm_s"], faulty["alarm_s"]),
        }

    return measure_load(start_cluster(seed, DETECTOR_COUNT), seed, measure_round)


def run_lossy_radio_load(seed: int) -> Samples:
    """At 10% loss, every leader dies in each round. An outage follows the last."""

    def measure_round(cluster: Cluster, round_seed: str) -> Samples:
        return run_forked(lambda: measure_failovers(cluster, Random(round_seed)))

    cluster = start_cluster(seed, DETECTOR_COUNT, loss_fraction=0.1)
    return measure_load(cluster, seed, measure_round) | measure_backfill(cluster)


def run_outage_backfill(seed: int) -> Samples:
    return measure_backfill(start_cluster(seed, DETECTOR_COUNT, loss_fraction=0.1))


def run_forked(run: Callable[[], Samples]) -> Samples:
    """Return the result of `run` in a copy of this process. Raise `EOFError` if it fails."""
    receiver, sender = multiprocessing.Pipe(duplex=False)
    process = multiprocessing.get_context("fork").Process(target=lambda: sender.send(run()))
    process.start()
    sender.close()
    samples: Samples = receiver.recv()
    process.join()
    return samples


def measure_load(
    cluster: Cluster, seed: int, measure_round: Callable[[Cluster, str], Samples]
) -> Samples:
    """Measure the quiet site's bytes. `measure_round` must leave `cluster` unchanged."""
    cluster.run_for(SETTLING_S)
    earlier_bytes = Counter(cluster.sent_bytes)
    cluster.run_for(STARTUP_DURATION_S)
    startup_rates = compute_byte_rates(cluster, earlier_bytes, STARTUP_DURATION_S)
    earlier_bytes, start_s = Counter(cluster.sent_bytes), cluster.time_s
    samples: Samples = defaultdict(list)
    for round_index in range(ROUND_COUNT):
        for name, values in measure_round(cluster, f"{seed} {round_index}").items():
            samples[name] += values
        cluster.run_for(ROUND_DURATION_S)
    return {
        **{f"startup_{name}": values for name, values in startup_rates.items()},
        **compute_byte_rates(cluster, earlier_bytes, cluster.time_s - start_s),
        **samples,
    }


def compute_byte_rates(cluster: Cluster, earlier_bytes: Counter[int], duration_s: float) -> Samples:
    sent_bytes = cluster.sent_bytes - earlier_bytes
    node_bytes = [sent_bytes[node.address] for node in itertools.chain(*cluster.nodes)]
    detector_bytes = [sent_bytes[address] for address in cluster.detectors.plans]
    return {
        "busiest_node_bytes_per_s": [max(node_bytes) / duration_s],
        "busiest_detector_bytes_per_s": [max(detector_bytes) / duration_s],
        "bytes_per_reading": [sent_bytes.total() / duration_s / len(detector_bytes)],
    }


def measure_alarms(cluster: Cluster, random: Random, *, has_fault: bool) -> Samples:
    sources = [
        measure.plant_source(cluster, random, region) for region in range(len(cluster.nodes))
    ]
    samples = measure_failovers(cluster, random) if has_fault else {}
    samples["alarm_s"] = measure.measure_alarm_delays_s(cluster, sources, ALARM_TIMEOUT_S)
    first_alarms = {item.region: (at, item) for at, item in measure.list_alarms(cluster)[::-1]}
    return samples | {"transport_s": [at - item.time_s - 1 for at, item in first_alarms.values()]}


def measure_failovers(cluster: Cluster, random: Random) -> Samples:
    """Kill or pause every leader. A region that has none at that moment gives no sample."""
    fault_s, terms = cluster.time_s, {}
    for region in range(len(cluster.nodes)):
        if (leader := cluster.find_leader(region)) is not None and leader.replica is not None:
            terms[region] = leader.replica.raft.term
            random.choice([leader.kill, leader.pause])()

    def list_delays_s() -> list[float]:
        return [measure.find_commit_delay_s(cluster, key, fault_s, terms[key]) for key in terms]

    cluster.run_until(lambda: max(list_delays_s()) < COMMIT_TIMEOUT_S, COMMIT_TIMEOUT_S, 1)
    return {"commits_resume_s": list_delays_s()}


def measure_backfill(cluster: Cluster) -> Samples:
    """All nodes of the region with the most neighbors are down for `OUTAGE_S`."""
    nodes = max(cluster.nodes, key=lambda nodes: len(nodes[0].plan.halo_exports))
    record = cluster.checker.regions[nodes[0].region]
    for node in nodes:
        node.kill()
    cluster.run_for(OUTAGE_S)
    for node in nodes:
        node.start()
    stamped_keys = set(record.stamped)
    backfilled_s = measure.measure_time_until(
        cluster, lambda: stamped_keys <= record.readings.keys(), BACKFILL_TIMEOUT_S
    )
    return {"backfilled_s": [backfilled_s]}
