"""Set-up steps and measurements that the fault scenarios share. A timeout counts as infinite."""

import math
from collections.abc import Callable, Iterable
from random import Random

from gammamesh.evaluation.matching import compute_match_distance
from gammamesh.evaluation.simulation.cluster import Cluster
from gammamesh.evaluation.simulation.node_process import NodeProcess
from gammamesh.evaluation.simulation.records import InvariantError
from gammamesh.evaluation.simulation.site import SiteSpec
from gammamesh.model.config.radio import RadioConfig
from gammamesh.model.decision import Decision, Verdict
from gammamesh.region.log.entries import is_reading_entry
from gammamesh.simulator.ground_truth.scenario import SourceTruth

Samples = dict[str, list[float]]
"""The values that one trial measured, by name. Names end in their unit."""

TARGET_STRENGTH_CPS = 3.5
SITE_COUNT = 4
WARM_UP_S = 30


def start_cluster(
    seed: int, detector_count: int = 100, loss_fraction: float = 0.02, *, spread_nodes: bool = False
) -> Cluster:
    """Return a warmed-up cluster of full-size regions, at a random phase of the second."""
    spec = SiteSpec(detector_count, seed=100 + seed % SITE_COUNT, spread_nodes=spread_nodes)
    cluster = Cluster(spec, seed, RadioConfig(loss_fraction=loss_fraction))
    cluster.run_for(WARM_UP_S + 3 * Random(f"phase {seed}").random())
    return cluster


def wait_for_leader(cluster: Cluster, region: int = 0) -> NodeProcess:
    cluster.run_until(lambda: cluster.find_leader(region), 60)
    if (leader := cluster.find_leader(region)) is None:
        raise InvariantError(f"liveness: region {region} has had no leader for 60 s")
    return leader


def draw_source(cluster: Cluster, random: Random, region: int, strength_cps: float) -> SourceTruth:
    """Return a source from the next second on, in the central 60% of each axis of `region`."""
    min_x_m, min_y_m, max_x_m, max_y_m = cluster.layouts[region].bounds_m
    return SourceTruth(
        x_m=min_x_m + (max_x_m - min_x_m) * random.uniform(0.2, 0.8),
        y_m=min_y_m + (max_y_m - min_y_m) * random.uniform(0.2, 0.8),
        strength_cps=strength_cps,
        start_s=math.ceil(cluster.time_s),
    )


def plant_source(
    cluster: Cluster, random: Random, region: int = 0, strength_cps: float = TARGET_STRENGTH_CPS
) -> SourceTruth:
    source = draw_source(cluster, random, region, strength_cps)
    cluster.world.add_source(source)
    return source


def measure_time_until(
    cluster: Cluster, condition: Callable[[], object], timeout_s: float
) -> float:
    start_s = cluster.time_s
    return cluster.time_s - start_s if cluster.run_until(condition, timeout_s) else math.inf


def list_alarms(cluster: Cluster) -> list[tuple[float, Decision]]:
    """Return (time of arrival, decision) for the first desk's alarms, in order of arrival."""
    arrivals = [item for mirror in cluster.desks[0].decisions for item in mirror]
    return sorted((a for a in arrivals if a[1].verdict is Verdict.ALARM), key=lambda a: a[0])


def find_alarm_delay_s(cluster: Cluster, source: SourceTruth) -> float:
    for time_s, decision in list_alarms(cluster):
        for found in decision.sources:
            error_m = math.dist((found.x_m, found.y_m), (source.x_m, source.y_m))
            if error_m <= compute_match_distance(found.radius_m):
                return time_s - source.start_s
    return math.inf


def measure_alarm_delays_s(
    cluster: Cluster, sources: list[SourceTruth], timeout_s: float = 300
) -> list[float]:
    def list_delays_s() -> list[float]:
        return [find_alarm_delay_s(cluster, source) for source in sources]

    cluster.run_until(lambda: max(list_delays_s()) < math.inf, timeout_s, interval_s=1)
    return list_delays_s()


def find_commit_delay_s(cluster: Cluster, region: int, fault_s: float, after_term: int) -> float:
    """Return the time from `fault_s` until a later term than `after_term` committed readings."""
    record = cluster.checker.regions[region]
    for entry, time_s in zip(record.entries, record.commit_times_s, strict=True):
        if entry.term > after_term and is_reading_entry(entry.data):
            return time_s - fault_s
    return math.inf


def get_committed_term(cluster: Cluster, region: int = 0) -> int:
    return cluster.checker.regions[region].entries[-1].term


def list_reading_delays_s(
    cluster: Cluster, addresses: Iterable[int], first_s: float, last_s: float
) -> list[float]:
    """Return the time from the end of each stamped second in that interval to its commit."""
    delays_s = []
    for address in addresses:
        plan = cluster.detectors.plans[address]
        record = cluster.checker.regions[plan.region]
        for second in range(int(first_s), int(last_s) + 1):
            if (reading := record.readings.get((plan.slot, second))) is not None:
                delays_s.append(record.commit_times_s[reading.log_index - 1] - second - 1)
            elif (plan.slot, second) in record.stamped:
                delays_s.append(math.inf)
    return delays_s


def is_acknowledged_through(cluster: Cluster, time_s: float) -> bool:
    records = cluster.detectors.records.values()
    return all(min(record.unacknowledged, default=math.inf) > time_s for record in records)


def is_confirmed_since(cluster: Cluster, time_s: float, region: int = 0) -> bool:
    age_s = cluster.desks[0].read_status(region).confirmed_age_s
    return age_s is not None and cluster.time_s - age_s >= time_s
