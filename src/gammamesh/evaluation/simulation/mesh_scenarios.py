"""Full-size scenarios in which detectors, clocks or frames are faulty."""

import itertools
import math
from random import Random

from msgspec import structs

from gammamesh.evaluation.simulation import measurements as measure
from gammamesh.evaluation.simulation.clock_faults import MAX_CLOCK_ERROR_S
from gammamesh.evaluation.simulation.cluster import Cluster
from gammamesh.evaluation.simulation.faults import inject_forged_frames
from gammamesh.evaluation.simulation.liveness import check_archives
from gammamesh.evaluation.simulation.measurements import Samples, start_cluster

OUTAGE_S = 600
TIMELY_S = 5.0
"""A detector has a route again once one of its readings commits within this time."""


def find_reroute_time_s(cluster: Cluster, address: int, fault_s: float) -> float:
    """Return the time from the fault to the first timely commit of a later reading."""
    first_s = math.ceil(fault_s)
    delays_s = measure.list_reading_delays_s(cluster, [address], first_s, cluster.time_s)
    timely = (first_s + row + 1 + delay for row, delay in enumerate(delays_s) if delay < TIMELY_S)
    return next(timely, math.inf) - fault_s


def run_detector_deaths(seed: int, are_relays: bool) -> Samples:
    """Half of the relays die, or a random 30% of all detectors."""
    cluster, random = start_cluster(seed), Random(seed)
    plans, record = cluster.detectors.plans, cluster.checker.regions[0]
    cluster.run_for(90)
    covered_fraction = record.decisions[-1].covered_fraction
    candidates = [address for address, plan in plans.items() if plan.height or not are_relays]
    fault_s = cluster.time_s
    for address in random.sample(candidates, round(len(candidates) * (0.5 if are_relays else 0.3))):
        cluster.detectors.kill_detector(address)
    cluster.run_for(90)
    times_s = [find_reroute_time_s(cluster, a, fault_s) for a in cluster.detectors.stations]
    return {
        "detector_rerouted_s": times_s,
        "region_rerouted_s": [max(times_s)],
        "covered_fraction_lost": [covered_fraction - record.decisions[-1].covered_fraction],
    }


def run_detector_outage(seed: int, cut_fraction: float) -> Samples:
    """The detectors around a target source are cut off for 10 minutes while it comes and goes."""
    cluster, random = start_cluster(seed), Random(seed)
    cluster.run_for(60)
    source = measure.draw_source(cluster, random, 0, measure.TARGET_STRENGTH_CPS)
    specs = sorted(
        cluster.layouts[0].detectors,
        key=lambda spec: math.dist((spec.x_m, spec.y_m), (source.x_m, source.y_m)),
    )
    cut_off = [spec.index for spec in specs[: round(len(specs) * cut_fraction)]]
    cluster.cut_links(cut_off, {*cluster.list_addresses()} - {*cut_off})
    source = structs.replace(source, start_s=source.start_s + 180, end_s=source.start_s + 360)
    cluster.world.add_source(source)
    cluster.run_for(OUTAGE_S)
    cluster.environment.cut_links.clear()
    healed_s = cluster.time_s
    backfill_s = measure.measure_time_until(
        cluster, lambda: measure.is_acknowledged_through(cluster, healed_s), 3600
    )
    last_fresh_s = cluster.time_s
    cluster.run_for(60)
    check_archives(cluster)
    alarm_s = measure.find_alarm_delay_s(cluster, source) + source.start_s
    return {
        "backfilled_s": [backfill_s],
        "fresh_commit_meanwhile_s": measure.list_reading_delays_s(
            cluster, cluster.detectors.plans, healed_s + 15, last_fresh_s
        ),
        "alarm_after_reconnection_s": [alarm_s - healed_s],
    }


def run_bad_clocks(seed: int) -> Samples:
    """Ten detectors restart; half of those, five more and one node get clocks minutes off."""
    cluster, random = start_cluster(seed), Random(seed)
    detectors, node = cluster.detectors, random.choice(cluster.nodes[0])
    addresses = random.sample(list(detectors.plans), 15)
    for address in [*addresses[5:], node.address]:
        error_s = random.choice([-1, 1]) * random.uniform(60, MAX_CLOCK_ERROR_S)
        cluster.environment.clock_errors_s[address] = error_s
    for address in addresses[:10]:
        detectors.start_detector(address)
    fault_s, bad_slots = cluster.time_s, {detectors.plans[a].slot for a in addresses[5:]}

    def is_reported() -> bool:
        health = cluster.desks[0].read_status(0).health
        reported = health and (set(health.bad_clock_slots), health.bad_clock_ranks)
        return reported == (bad_slots, (node.plan.rank,))

    reported_s = measure.measure_time_until(cluster, is_reported, 300)
    cluster.run_for(30)
    end_s = cluster.time_s
    acknowledged_s = measure.measure_time_until(
        cluster, lambda: measure.is_acknowledged_through(cluster, end_s), 300
    )
    return {
        "reporting_again_s": [find_reroute_time_s(cluster, a, fault_s) for a in addresses],
        "bad_clocks_reported_s": [reported_s],
        "acknowledgement_lag_s": [acknowledged_s],
        "stamp_error_s": [abs(detectors.records[a].stamp_error_s) for a in addresses],
        "alarm_count": [len(measure.list_alarms(cluster))],
    }


def count_rejected_frames(cluster: Cluster) -> int:
    stations = [
        *cluster.detectors.stations.values(),
        *(node.replica for node in itertools.chain(*cluster.nodes)),
        *(desk.link for desk in cluster.desks),
    ]
    hosts = [process.host for process in cluster.processes]
    return sum(station.radio.rejected_frame_count for station in stations if station) + sum(
        host.unroutable_frame_count for host in hosts if host
    )


def run_forged_frames(seed: int) -> Samples:
    """A minute of 100 forged frames a second while a source appears; a twin run has none."""
    outcomes, frame_count, duration_s = [], 100, 60
    for injected_count in (0, frame_count):
        cluster, random = start_cluster(seed, loss_fraction=0), Random(seed)
        measure.plant_source(cluster, random, strength_cps=10)
        rejected_count = count_rejected_frames(cluster)
        for _ in range(duration_s):
            cluster.run_for(1)
            inject_forged_frames(cluster, random, injected_count)
        cluster.run_for(1)
        outcomes.append(cluster.checker.regions[0].decisions)
    rejected_count = count_rejected_frames(cluster) - rejected_count
    return {
        "uncounted_frame_count": [frame_count * duration_s - rejected_count],
        "changed_decision_log_count": [outcomes[0] != outcomes[1]],
    }
