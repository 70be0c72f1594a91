"""Scenarios that measure the radio's load, on a site whose middle region has eight neighbors."""

import itertools
from random import Random

from gammamesh.evaluation.simulation import measurements as measure
from gammamesh.evaluation.simulation.measurements import Samples, start_cluster

DETECTOR_COUNT = 900
SETTLING_S = 30
LOAD_DURATION_S = 120
OUTAGE_S = 35
BACKFILL_TIMEOUT_S = 900


def run_radio_load(seed: int, loss_fraction: float) -> Samples:
    """Two quiet minutes, and then a source in every region."""
    cluster, random = start_cluster(seed, DETECTOR_COUNT, loss_fraction), Random(seed)
    cluster.run_for(SETTLING_S)
    cluster.sent_bytes.clear()
    cluster.run_for(LOAD_DURATION_S)
    rates = {address: size / LOAD_DURATION_S for address, size in cluster.sent_bytes.items()}
    regions = range(len(cluster.layouts))
    sources = [measure.plant_source(cluster, random, region) for region in regions]
    measure.measure_alarm_delays_s(cluster, sources)
    first_alarms = {item.region: (at, item) for at, item in measure.list_alarms(cluster)[::-1]}
    return {
        "busiest_node_bytes_per_s": [
            max(rates.get(node.address, 0) for node in itertools.chain(*cluster.nodes))
        ],
        "busiest_detector_bytes_per_s": [
            max(rates.get(address, 0) for address in cluster.detectors.plans)
        ],
        "bytes_per_reading": [sum(rates.values()) / len(cluster.detectors.plans)],
        "first_alarm_transport_s": [at - item.time_s - 1 for at, item in first_alarms.values()],
    }


def run_outage_backfill(seed: int) -> Samples:
    """At 10% loss, all nodes of the region with the most neighbors are down for 35 s."""
    cluster = start_cluster(seed, DETECTOR_COUNT, loss_fraction=0.1)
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
