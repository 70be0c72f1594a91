"""The health view's data, with detector ids and node names in place of slots and ranks."""

import math
from collections.abc import Iterable

from gammamesh.desk.link.status import RegionStatus
from gammamesh.desk.service import Desk
from gammamesh.desk.types.schema import (
    DeskHealth,
    DetectorFaultRecord,
    NodeHealth,
    RegionHealthRecord,
)
from gammamesh.model.plan import DeskPlan
from gammamesh.model.status import FAULT_DESCRIPTIONS, RegionHealth, ReplicaState

IMPAIRED_STATES = (ReplicaState.DOWN, ReplicaState.CATCHING_UP)


def build_desk_health(desk: Desk) -> DeskHealth:
    return DeskHealth(
        problems=desk.list_problems(),
        peers=desk.list_peers(),
        pending_webhook_count=len(desk.outbox.pending_keys),
        unreachable_detectors=desk.plan.unreachable_ids,
        regions=[
            build_region_health(desk.plan, region, status)
            for region, status in enumerate(desk.statuses.list_link_statuses())
        ],
    )


def build_region_health(plan: DeskPlan, region: int, status: RegionStatus) -> RegionHealthRecord:
    health = status.health or RegionHealth()
    detectors = plan.layouts[region].detectors
    backlogs = {
        backlog.rank: backlog.missing_decision_count + backlog.missing_entry_count
        for backlog in status.repair_backlogs
    }

    def list_own_ids(slots: Iterable[int]) -> list[str]:
        specs = (detectors[slot] for slot in slots)
        return [spec.id for spec in specs if spec.region == region and not spec.retired]

    return RegionHealthRecord(
        region=region,
        is_current=status.current_health is not None,
        age_s=None if status.health_age_s is None else math.ceil(status.health_age_s),
        calibration_fraction=health.engine.calibration_fraction,
        background_cps=health.engine.background_cps,
        rain_fraction=health.engine.rain_fraction,
        nodes=[
            NodeHealth(
                name,
                _get_node_state(status, rank),
                rank in health.bad_clock_ranks,
                backlogs.get(rank, 0),
                any(
                    item.rank == rank and item.has_outdated_plan for item in status.repair_backlogs
                ),
            )
            for rank, name in enumerate(plan.node_names[region])
        ],
        silent_detectors=list_own_ids(health.engine.silent_slots),
        quarantined_detectors=list_own_ids(health.engine.quarantined_slots),
        bad_clock_detectors=list_own_ids(health.bad_clock_slots),
        dropped_halo_regions=list(health.dropped_halo_regions),
        detector_faults=[
            DetectorFaultRecord(detector_id, fault, FAULT_DESCRIPTIONS[fault])
            for slot, fault in health.engine.detector_faults
            for detector_id in list_own_ids([slot])
        ],
        scoring_fault=health.scoring_fault,
        busiest_link_bytes_per_s=health.busiest_link_bytes_per_s,
        rejected_frame_count=sum(filter(None, health.rejected_frame_counts)),
        pending_reading_count=health.pending_reading_count,
        longest_turn_s=health.longest_turn_ms / 1000,
    )


def list_impaired_nodes(health: RegionHealthRecord) -> list[str]:
    """Without a leader, a node in the state `unknown` is one that does not answer.

    With a leader, the desk polls no other node, so their silence says nothing.
    """
    has_leader = any(node.state == ReplicaState.LEADER for node in health.nodes)
    return [
        node.name
        for node in health.nodes
        if node.state in IMPAIRED_STATES or (node.state == "unknown" and not has_leader)
    ]


def _get_node_state(status: RegionStatus, rank: int) -> str:
    """Without a leader to ask, a node is down if it is silent while another one answers."""
    if status.leader_rank is None:
        if rank in status.answering_ranks:
            return "no_quorum"
        return ReplicaState.DOWN if status.answering_ranks else "unknown"
    if rank == status.leader_rank:
        return ReplicaState.LEADER
    if (health := status.current_health) is None:
        return ReplicaState.FOLLOWER if rank in status.answering_ranks else "unknown"
    state = dict(enumerate(health.replica_states)).get(rank)
    # A report that names another leader is from before the failover.
    return "unknown" if state is None or state is ReplicaState.LEADER else state
