"""The health view's data, with detector ids and node names in place of slots and ranks."""

from collections.abc import Iterable

from gammamesh.desk.link.status import RegionStatus
from gammamesh.desk.schema import DeskHealth, NodeHealth, RegionHealthRecord
from gammamesh.desk.service import Desk
from gammamesh.model.plan import DeskPlan
from gammamesh.model.status import RegionHealth


def build_desk_health(desk: Desk) -> DeskHealth:
    return DeskHealth(
        problems=desk.list_problems(),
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
    is_current = status.health is not None and status.leader_rank is not None
    backlogs = {
        backlog.rank: backlog.missing_decision_count + backlog.missing_entry_count
        for backlog in status.repair_backlogs
    }
    states = dict(enumerate(health.replica_states)) if is_current else {}

    def list_own_ids(slots: Iterable[int]) -> list[str]:
        specs = (detectors[slot] for slot in slots)
        return [spec.id for spec in specs if spec.region == region and not spec.retired]

    return RegionHealthRecord(
        region=region,
        is_current=is_current,
        calibration_fraction=health.engine.calibration_fraction,
        background_cps=health.engine.background_cps,
        rain_fraction=health.engine.rain_fraction,
        nodes=[
            NodeHealth(
                name,
                states.get(rank, "unknown"),
                rank in health.bad_clock_ranks,
                backlogs.get(rank, 0),
            )
            for rank, name in enumerate(plan.node_names[region])
        ],
        silent_detectors=list_own_ids(health.engine.silent_slots),
        quarantined_detectors=list_own_ids(health.engine.quarantined_slots),
        bad_clock_detectors=list_own_ids(health.bad_clock_slots),
        dropped_halo_regions=list(health.dropped_halo_regions),
        busiest_link_bytes_per_s=health.busiest_link_bytes_per_s,
        rejected_frame_count=health.rejected_frame_count,
        pending_reading_count=health.pending_reading_count,
    )
