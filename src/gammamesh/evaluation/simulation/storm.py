"""A storm: lossy links, rain and a busy district's traffic, while each region loses one node.

Every region keeps a majority throughout. The times are seconds from the start of the cluster.
"""

import math
from random import Random
from typing import NamedTuple

from gammamesh.evaluation.simulation.cluster import Cluster
from gammamesh.evaluation.simulation.measurements import (
    SITE_COUNT,
    Samples,
    list_reading_delays_s,
    wait_for_leader,
)
from gammamesh.evaluation.simulation.node_process import NodeProcess
from gammamesh.evaluation.simulation.site import START_S, SiteSpec
from gammamesh.model.config.radio import RadioConfig
from gammamesh.model.decision import Reason, Verdict
from gammamesh.simulator.ground_truth.scenario import Shower, SourceTruth

FAULT_START_S, FAULT_END_S = 130, 165
DISTRICT_RADIUS_M, TRAVELER_COUNT, TRAVELER_INTERVAL_S = 260, 12, 22
HOTSPOT_CPS = 2000
SETTLING_S = 15
"""After the start of the fault, for the elections. Readings get as long to commit at the end."""
SCORING_METHODS = "add_halo_readings", "follow_readings", "take_over", "catch_up", "score"
"""Without these methods of `Scorer`, a storm has no decisions and takes a tenth of the time."""


class StormSpec(NamedTuple):
    """With `has_empty_disks`, every fourth region's node returns without its disk."""

    detector_count: int = 900
    loss_fraction: float = 0.1
    has_rain: bool = True
    has_traffic: bool = True
    has_fault: bool = True
    has_empty_disks: bool = False
    spread_nodes: bool = False


def draw_district_traffic(random: Random, center_m: tuple[float, float]) -> list[SourceTruth]:
    """Return a hotspot, and the legs of trucks that park and of patients who walk."""
    x_m, y_m = center_m[0] - 120, center_m[1] - 110
    sources = [SourceTruth(x_m=x_m, y_m=y_m, strength_cps=HOTSPOT_CPS, start_s=START_S + 30)]
    for index in range(TRAVELER_COUNT):
        is_truck = index % 2 == 0
        x_m, y_m = (value + DISTRICT_RADIUS_M * random.uniform(-1, 1) for value in center_m)
        strength_cps = math.exp(random.uniform(math.log(8), math.log(60 if is_truck else 200)))
        speed_m_s = random.uniform(3, 5) if is_truck else random.uniform(0.9, 1.6)
        legs = [(30, speed_m_s), (600, 0)] if is_truck else [(45, speed_m_s)] * 5
        time_s, heading_rad = (
            START_S + 15 + TRAVELER_INTERVAL_S * index,
            random.uniform(0, math.tau),
        )
        for duration_s, leg_m_s in legs:
            heading_rad += random.uniform(-1.5, 1.5)
            source = SourceTruth(
                x_m=x_m,
                y_m=y_m,
                strength_cps=strength_cps,
                start_s=time_s,
                end_s=time_s + duration_s,
                velocity_m_s=(leg_m_s * math.cos(heading_rad), leg_m_s * math.sin(heading_rad)),
            )
            sources.append(source)
            time_s += duration_s
            x_m, y_m = source.get_position(time_s)
    return sources


class Storm:
    """`victims` holds each region's node that fails. The leader fails in every third region."""

    def __init__(self, spec: StormSpec, seed: int) -> None:
        site_spec = SiteSpec(
            spec.detector_count, seed=100 + seed % SITE_COUNT, spread_nodes=spec.spread_nodes
        )
        self.cluster = cluster = Cluster(
            site_spec, seed, RadioConfig(loss_fraction=spec.loss_fraction)
        )
        self.victims: list[NodeProcess] = []
        self._unconfirmed_s = [0] * len(cluster.nodes)
        self._catch_up_s = [math.inf] * len(cluster.nodes)
        if spec.has_rain:
            shower = Shower(
                x_m=0,
                y_m=0,
                start_s=START_S + 10,
                kind="front",
                speed_m_s=20,
                width_m=1e6,
                peak_fraction=0.6,
            )
            cluster.world.add_shower(shower)
        detectors = cluster.world.detectors
        center_m = float(detectors.x_m.mean()), float(detectors.y_m.mean())
        for source in draw_district_traffic(Random(seed), center_m) if spec.has_traffic else ():
            cluster.world.add_source(source)
        cluster.run_for(FAULT_START_S)
        for region, nodes in enumerate(cluster.nodes if spec.has_fault else ()):
            leader = wait_for_leader(cluster, region)
            candidates = [leader, *(node for node in nodes if node is not leader)]
            self.victims.append(candidates[(region + seed) % len(nodes)])
        self._fault_s = cluster.time_s
        self._return_s = self._fault_s + FAULT_END_S - FAULT_START_S
        for node in self.victims:
            if spec.has_empty_disks and node.region % 4 == 0:
                node.replace_disk(None)
            node.kill()
            cluster.schedule(FAULT_END_S - FAULT_START_S, node.start)

    def run_for(self, duration_s: int) -> None:
        """The first call starts with the fault."""
        cluster = self.cluster
        for _ in range(duration_s):
            cluster.run_for(1)
            for region in range(len(cluster.nodes)):
                is_unconfirmed = cluster.desks[0].read_status(region).reason is Reason.NO_QUORUM
                if is_unconfirmed and cluster.time_s > self._fault_s + SETTLING_S:
                    self._unconfirmed_s[region] += 1
            for node in self.victims:
                if node.replica is not None and node.replica.is_caught_up:
                    elapsed_s = cluster.time_s - self._return_s
                    self._catch_up_s[node.region] = min(self._catch_up_s[node.region], elapsed_s)

    def measure_outcome(self) -> Samples:
        """Return the samples since `SETTLING_S` after the start of the fault.

        A backlog counts the readings older than 60 s that are not committed.
        """
        cluster, first_s = self.cluster, self._fault_s + SETTLING_S
        end_s, records = cluster.time_s, cluster.checker.regions
        decisions = [item for mirror in cluster.desks[0].decisions for item in mirror]
        return {
            "unconfirmed_percent": [100 * s / (end_s - first_s) for s in self._unconfirmed_s],
            "reading_commit_s": list_reading_delays_s(
                cluster, cluster.detectors.plans, first_s, end_s - SETTLING_S
            ),
            "backlog_reading_count": [
                sum(key[1] < end_s - 60 for key in record.stamped.keys() - record.readings.keys())
                for record in records
            ],
            "catch_up_s": [self._catch_up_s[node.region] for node in self.victims],
            "alarm_transport_s": [
                arrived_s - decision.time_s - 1
                for arrived_s, decision in decisions
                if decision.verdict is Verdict.ALARM and decision.time_s >= first_s
            ],
        }
