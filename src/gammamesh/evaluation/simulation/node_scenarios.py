"""Full-size scenarios in which fusion nodes or desks fail."""

import itertools
import math
from random import Random
from typing import Literal

from gammamesh.evaluation.simulation import measurements as measure
from gammamesh.evaluation.simulation.cluster import Cluster
from gammamesh.evaluation.simulation.faults import corrupt_image
from gammamesh.evaluation.simulation.liveness import check_archives, list_archive_gaps
from gammamesh.evaluation.simulation.measurements import Samples, start_cluster
from gammamesh.evaluation.simulation.node_process import NodeProcess
from gammamesh.model.address import is_detector
from gammamesh.model.decision import Reason, Verdict
from gammamesh.region.log.repair import SCRUB_INTERVAL_S

STRONG_SOURCE_CPS = 20.0
REPAIR_TIMEOUT_S = 7200
SCRUB_PASS_S = 6 * SCRUB_INTERVAL_S
"""Covers every segment of a log of 20 minutes."""


def run_steady_state(seed: int, loss_fraction: float, spread_nodes: bool = False) -> Samples:
    """Ten minutes without faults."""
    cluster = start_cluster(seed, loss_fraction=loss_fraction, spread_nodes=spread_nodes)
    duration_s = 600
    record, start_s = cluster.checker.regions[0], cluster.time_s
    first_index = len(record.entries) - 1
    leader = measure.wait_for_leader(cluster)
    cluster.link_bytes.clear()
    cluster.run_for(duration_s)
    terms = {entry.term for entry in record.entries[first_index:]}
    peers = [node for node in cluster.nodes[0] if node is not leader]
    link_bytes = [cluster.link_bytes[leader.address, peer.address] for peer in peers]
    delays_s = measure.list_reading_delays_s(
        cluster, cluster.detectors.plans, start_s, cluster.time_s - 60
    )
    return {
        "election_count": [len(terms) - 1],
        "replication_bytes_per_s": [count / duration_s for count in link_bytes if len(terms) == 1],
        "reading_commit_s": delays_s,
    }


def run_leader_failure(seed: int, detector_count: int, loss_fraction: float = 0.02) -> Samples:
    """Every leader is killed or paused as a source appears; a twin run has no fault."""
    alarm_delays_s, commit_delays_s = [], []
    for has_fault in (False, True):
        cluster, random = start_cluster(seed, detector_count, loss_fraction), Random(seed)
        regions = range(len(cluster.layouts))
        leaders = [measure.wait_for_leader(cluster, region) for region in regions]
        sources = [measure.plant_source(cluster, random, region) for region in regions]
        if has_fault:
            fault_s = cluster.time_s
            terms = [measure.get_committed_term(cluster, region) for region in regions]
            for leader in leaders:
                random.choice([leader.kill, leader.pause])()
            cluster.run_for(30)
            commit_delays_s = [
                measure.find_commit_delay_s(cluster, region, fault_s, terms[region])
                for region in regions
            ]
        alarm_delays_s.append(measure.measure_alarm_delays_s(cluster, sources))
    return {"commits_resume_s": commit_delays_s, **compare_alarm_delays(*alarm_delays_s)}


def run_node_down(seed: int) -> Samples:
    """One node is dead for the whole run; a twin run has all three."""
    alarm_delays_s = []
    for has_fault in (False, True):
        cluster = start_cluster(seed)
        if has_fault:
            cluster.nodes[0][seed % 3].kill()
        cluster.run_for(40)
        source = measure.plant_source(cluster, Random(seed))
        alarm_delays_s.append(measure.measure_alarm_delays_s(cluster, [source]))
    return compare_alarm_delays(*alarm_delays_s)


def compare_alarm_delays(healthy_s: list[float], faulty_s: list[float]) -> Samples:
    pairs = zip(healthy_s, faulty_s, strict=True)
    return {
        "alarm_without_fault_s": healthy_s,
        "alarm_with_fault_s": faulty_s,
        "alarm_later_by_s": [
            0 if faulty == healthy else faulty - healthy for healthy, faulty in pairs
        ],
    }


def run_lost_quorum(seed: int) -> Samples:
    """Two nodes die or the desk is cut off, while the region is clear or (odd seeds) in alarm."""
    cluster, random = start_cluster(seed), Random(seed)
    desk, verdict = cluster.desks[0], Verdict.ALARM if seed % 2 else Verdict.CLEAR
    if verdict is Verdict.ALARM:
        measure.plant_source(cluster, random, strength_cps=STRONG_SOURCE_CPS)
    verdict_s = measure.measure_time_until(
        cluster, lambda: desk.read_status(0).verdict is verdict, 900
    )
    cluster.run_for(random.uniform(0, 6))
    if random.random() < 0.5:
        cluster.cut_links([desk.address], desk.plan.link_keys)
    else:
        for node in random.sample(cluster.nodes[0], 2):
            node.kill()
    undecided_s = measure.measure_time_until(
        cluster, lambda: desk.read_status(0).verdict is Verdict.UNDECIDED, 60
    )
    has_verdict = cluster.run_until(
        lambda: desk.read_status(0).verdict is not Verdict.UNDECIDED, 30
    )
    is_alarm_hidden = verdict is Verdict.ALARM and not desk.decisions[0][-1][1].sources
    return {
        "verdict_before_fault_s": [verdict_s],
        "undecided_s": [undecided_s],
        "later_verdict_count": [has_verdict],
        "missing_evidence_age_count": [desk.read_status(0).evidence_age_s is None],
        "hidden_alarm_count": [is_alarm_hidden],
    }


def run_node_return(
    seed: int, disk: Literal["intact", "old", "empty", "corrupt", "full"]
) -> Samples:
    """A node returns after an hour (`intact`), or with a bad disk after ten minutes of log."""
    cluster, random = start_cluster(seed), Random(seed)
    node = random.choice(cluster.nodes[0])
    old_image = node.database.export_image()
    if disk == "intact":
        node.kill()
    node.is_disk_full = disk == "full"
    cluster.run_for(3600 if disk == "intact" else 600)
    node.is_disk_full = False
    if disk in ("old", "empty", "corrupt"):
        images = {"old": old_image, "corrupt": corrupt_image(node.database.export_image(), random)}
        node.replace_disk(images.get(disk))
    node.start()
    start_s = cluster.time_s
    caught_up_s = measure.measure_time_until(
        cluster, lambda: node.replica and node.replica.is_caught_up, 900
    )
    others = measure.list_reading_delays_s(
        cluster, cluster.detectors.plans, start_s + 15, cluster.time_s - 15
    )
    repair_s = measure_repair_s(cluster, node, SCRUB_PASS_S * (disk == "corrupt"))
    check_archives(cluster)
    return {
        "caught_up_s": [caught_up_s],
        "archive_repaired_after_s": [repair_s],
        "reading_commit_meanwhile_s": others,
    }


def measure_repair_s(cluster: Cluster, node: NodeProcess, scrub_s: float) -> float:
    """Return the time until the archives are complete, and then stay so for `scrub_s`.

    A node learns of a damaged page only when it reads that page.
    """

    def is_complete() -> bool:
        is_caught_up = node.replica is not None and node.replica.is_caught_up
        return is_caught_up and not any(list_archive_gaps(cluster))

    start_s = cluster.time_s
    while cluster.run_until(is_complete, start_s + REPAIR_TIMEOUT_S - cluster.time_s):
        repair_s = cluster.time_s - start_s
        if not cluster.run_until(lambda: not is_complete(), scrub_s):
            return repair_s
    return math.inf


def run_power_loss(seed: int) -> Samples:
    """All nodes of two regions lose power for up to a minute, with an incident open."""
    cluster, random = start_cluster(seed, detector_count=200), Random(seed)
    source = measure.plant_source(cluster, random, strength_cps=STRONG_SOURCE_CPS)
    measure.measure_alarm_delays_s(cluster, [source])
    cluster.run_for(random.choice([10, 260]))
    record, nodes = cluster.checker.regions[0], list(itertools.chain(*cluster.nodes))
    incidents = {found.incident for found in record.decisions[-1].sources}
    decision_count, term = len(record.decisions), measure.get_committed_term(cluster)
    for node in nodes:
        node.kill()
    cluster.run_for(random.uniform(1, 60))
    start_s = cluster.time_s
    for node in nodes:
        node.start()
    confirmed_s = measure.measure_time_until(
        cluster, lambda: measure.is_confirmed_since(cluster, start_s), 120
    )
    cluster.run_until(lambda: measure.is_acknowledged_through(cluster, start_s), 600)
    backfilled_s = cluster.time_s - start_s
    cluster.run_for(30)
    check_archives(cluster)
    later = record.decisions[decision_count - 1 :]
    return {
        "commits_resume_s": [measure.find_commit_delay_s(cluster, 0, start_s, term)],
        "desk_confirmed_s": [confirmed_s],
        "backfilled_s": [backfilled_s],
        "changed_incident_count": [
            any({found.incident for found in item.sources} != incidents for item in later)
        ],
        "recalibration_count": [any(item.reason is Reason.CALIBRATING for item in later)],
    }


def run_second_restart(seed: int) -> Samples:
    """One node is dead, and a second restarts with its disk intact."""
    cluster = start_cluster(seed)
    dead, restarted = Random(seed).sample(cluster.nodes[0], 2)
    dead.kill()
    cluster.run_for(30)
    term, start_s = measure.get_committed_term(cluster), cluster.time_s
    restarted.start()
    cluster.run_for(60)
    return {"commits_resume_s": [measure.find_commit_delay_s(cluster, 0, start_s, term)]}


def run_desk_restart(seed: int) -> Samples:
    """A desk is down while an alarm is raised. The invariants check the order of its decisions."""
    cluster, random = start_cluster(seed), Random(seed)
    desk = cluster.desks[0]
    desk.kill()
    measure.plant_source(cluster, random, strength_cps=STRONG_SOURCE_CPS)
    cluster.run_for(random.uniform(20, 60))
    desk.start()
    alarm_s = measure.measure_time_until(
        cluster, lambda: desk.read_status(0).verdict is Verdict.ALARM, 120
    )
    return {"alarm_shown_s": [alarm_s]}


def run_hotspot(seed: int) -> Samples:
    """A source lifts 400 detectors, the nearest to saturation, at 10% loss; its leader dies."""
    cluster, random = start_cluster(seed, detector_count=400, loss_fraction=0.1), Random(seed)
    region, duration_s = random.randrange(len(cluster.layouts)), 120
    leader = measure.wait_for_leader(cluster, region)
    source = measure.plant_source(cluster, random, region, strength_cps=100_000)
    cluster.schedule(random.uniform(0, 3), leader.kill)
    cluster.link_bytes.clear()
    pending_counts = []
    for _ in range(duration_s):
        cluster.run_for(1)
        for node in itertools.chain(*cluster.nodes):
            if node.replica is not None:
                pending_counts.append(node.replica.get_health(node.now).pending_reading_count)
    link_bytes = [count for link, count in cluster.link_bytes.items() if not is_detector(link[0])]
    end_s = cluster.time_s
    drained_s = measure.measure_time_until(
        cluster, lambda: measure.is_acknowledged_through(cluster, end_s), 600
    )
    open_incidents = {
        found.merged_into or found.incident
        for mirror in cluster.desks[0].decisions
        for found in mirror[-1][1].sources
    }
    return {
        "alarm_s": [measure.find_alarm_delay_s(cluster, source)],
        "transport_s": [time_s - item.time_s - 1 for time_s, item in measure.list_alarms(cluster)],
        "reading_commit_s": measure.list_reading_delays_s(
            cluster, cluster.detectors.plans, source.start_s, end_s
        ),
        "acknowledged_after_s": [drained_s],
        "most_pending_reading_count": [max(pending_counts)],
        "busiest_node_link_bytes_per_s": [max(link_bytes) / duration_s],
        "open_incident_count": [len(open_incidents)],
    }
