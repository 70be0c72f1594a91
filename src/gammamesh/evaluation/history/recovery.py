"""The fault table: how soon a region recovers from each kind of fault, as its users see it."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterator
from typing import NamedTuple

import numpy as np

from gammamesh.evaluation.history.events import Fault, Health, Manifest, Recovery
from gammamesh.evaluation.history.files import History
from gammamesh.evaluation.history.outages import has_overlap
from gammamesh.evaluation.history.report import Report
from gammamesh.evaluation.history.tables import Stamps, unpack_keys
from gammamesh.evaluation.history.views import RegionView, list_events
from gammamesh.model.address import is_detector, split_replica_address

FAILOVER_DEADLINE_S = 8.0
DESK_PATH_S = 2.0
"""From a commit to a reader: the desk's next poll, the answer and the reader's next request."""
REROUTE_DEADLINE_S = 15.0
ACK_PATH_S = 10.0
"""From a reading's arrival to its acknowledgement at the detector."""
CATCH_UP_DEADLINE_S = 300.0
REPAIR_ALLOWANCE_S = 600.0
"""An archive repair may take this long, plus the duration of the history that it may lack."""
FRESH_AGE_S = 10.0
SLOW_RECOVERY_DEADLINE_S = 30.0
HEALTH_LAG_S = 10.0
"""The desk's copy of a region's health may be this old."""
GAUGE_LAG_S = 40.0
"""The same for its counters."""
MAX_PENDING_COUNT = 60_000
PERCENTILE = 0.99
LOST_DETECTOR_FRACTION = 0.25
"""Losing this fraction of a region's detectors must show in its status."""


class Case(NamedTuple):
    """One fault in one region. `addresses` are the affected stations of that region."""

    fault: Fault
    view: RegionView
    addresses: list[int]
    report: Report

    def __str__(self) -> str:
        fault = self.fault
        return (
            f"{fault.name} in region {self.view.region} "
            f"from {fault.requested_s:.1f} to {fault.end_s:.1f} s"
        )

    def add_sample(
        self, label: str, value_s: float, limit_s: float = math.inf, probability: float = 1.0
    ) -> None:
        name = f"{self.fault.name}: {label} (s)"
        self.report.add_sample(name, value_s, str(self), limit_s, probability)

    def find_confirmation(self, after_s: float, max_evidence_age_s: float = math.inf) -> float:
        """Return when a reader first saw a status that a majority confirmed after `after_s`."""
        return min(
            (
                read.end_s
                for read, status in self.view.statuses
                if status.confirmed_age_s is not None
                and read.start_s - status.confirmed_age_s > after_s
                and (status.evidence_age_s or 0) <= max_evidence_age_s
            ),
            default=math.inf,
        )

    def iterate_healths(self, after_s: float) -> Iterator[tuple[float, Health]]:
        for read, health in self.view.healths:
            if read.start_s > after_s and health.is_current:
                yield read.end_s, health

    def find_health(self, after_s: float, condition: Callable[[Health], bool]) -> float:
        matches = (time_s for time_s, health in self.iterate_healths(after_s) if condition(health))
        return next(matches, math.inf)

    def select_stamps(self, start_s: float, end_s: float) -> Stamps:
        """Return the affected detectors' readings of that interval."""
        stamps = self.view.stamps
        detectors, times_s = unpack_keys(stamps.keys)
        is_inside = (times_s >= start_s) & (times_s < end_s) & (stamps.counts >= 0)
        return stamps.select_rows(is_inside & np.isin(detectors, self.addresses))


def check_recovery(history: History, views: list[RegionView], report: Report) -> None:
    for fault in list_events(history, Fault):
        report.counts["faults"] += 1
        for region, addresses in _group_addresses(history.manifest, fault.affected).items():
            for recovery in fault.recoveries:
                _CHECKS[recovery](Case(fault, views[region], addresses, report))
    for view in views:
        _check_final_state(view, report)


def _group_addresses(manifest: Manifest, addresses: list[int]) -> dict[int, list[int]]:
    groups = defaultdict(list)
    for address in addresses:
        if is_detector(address):
            groups[manifest.detector_regions[address]].append(address)
        else:
            groups[split_replica_address(address)[0]].append(address)
    return groups


def _check_failover(case: Case) -> None:
    """Applies if the fault took the leader and left a majority."""
    fault, view = case.fault, case.view
    earlier = [status for read, status in view.statuses if read.end_s < fault.requested_s]
    if not earlier or earlier[-1].leader is None:
        return
    ranks = [split_replica_address(address)[1] for address in case.addresses]
    healths = [health for read, health in view.healths if read.end_s < fault.requested_s]
    states = healths[-1].node_states if healths else []
    was_leader = any(states[rank] == "leader" for rank in ranks if states)
    if not was_leader or has_overlap(view.outages.unreachable, fault.start_s, fault.start_s + 20):
        return
    delay_s = case.find_confirmation(fault.start_s) - fault.start_s
    limit_s = FAILOVER_DEADLINE_S + DESK_PATH_S
    case.add_sample("confirmed by a new leader", delay_s, limit_s, PERCENTILE)


def _check_catch_up(case: Case) -> None:
    end_s, first_s = case.fault.end_s, case.view.healths[0][0].start_s
    for rank in (split_replica_address(address)[1] for address in case.addresses):

        def is_serving(health: Health, rank: int = rank) -> bool:
            return health.node_states[rank] in ("leader", "follower")

        def is_repaired(health: Health, rank: int = rank) -> bool:
            return not health.missing_archive_counts[rank]

        serving_s = case.find_health(end_s, is_serving)
        case.add_sample("caught up", serving_s - end_s, CATCH_UP_DEADLINE_S)
        shown_s = case.find_health(end_s, lambda health: not is_repaired(health))
        if shown_s < serving_s + 2 * HEALTH_LAG_S:
            limit_s = REPAIR_ALLOWANCE_S + end_s - first_s
            repaired_s = case.find_health(shown_s, is_repaired)
            if repaired_s < math.inf or case.view.healths[-1][0].start_s > end_s + limit_s:
                case.add_sample("archive repaired", repaired_s - end_s, limit_s)
            else:
                case.report.counts["archive repairs shown, and unfinished at the end"] += 1


def _check_quorum(case: Case) -> None:
    """The region resumes unattended, and does not have to learn its background again."""
    end_s, view = case.fault.end_s, case.view
    resumed_s = case.find_confirmation(end_s, FRESH_AGE_S)
    case.add_sample("confirmed with fresh evidence", resumed_s - end_s, CATCH_UP_DEADLINE_S)
    reasons = {(d.reason, d.time_s > case.fault.start_s) for d in view.decisions.values()}
    if ("calibrating", True) in reasons and ("calibrating", False) not in reasons:
        case.report.add_violation("learned background lost", str(case))


def _check_reroute(case: Case) -> None:
    fault = case.fault
    stamps = case.select_stamps(fault.start_s, math.inf)
    detectors, ack_times_s = unpack_keys(stamps.keys)[0], stamps.compute_ack_times()
    before = [status for read, status in case.view.statuses if read.end_s < fault.start_s]
    for detector in case.addresses:
        delay_s = ack_times_s[detectors == detector].min(initial=math.inf) - fault.start_s
        limit_s = REROUTE_DEADLINE_S + ACK_PATH_S
        case.add_sample("survivor acknowledged again", delay_s, limit_s, PERCENTILE)
    during = [seen for seen in case.view.statuses if seen.read.end_s < fault.end_s]
    is_large = len(fault.stopped) >= LOST_DETECTOR_FRACTION * len(fault.stopped + fault.affected)
    if is_large and before and fault.end_s - fault.start_s > 2 * REROUTE_DEADLINE_S:
        status = during[-1].status
        if status.verdict == "clear" and status.covered_fraction >= before[-1].covered_fraction:
            case.report.add_violation("P4 coverage does not shrink", f"{case}; {during[-1]}")


def _check_restart(case: Case) -> None:
    delay_s = case.find_confirmation(case.fault.end_s, FRESH_AGE_S) - case.fault.end_s
    case.add_sample("fresh evidence", delay_s, REROUTE_DEADLINE_S + DESK_PATH_S, PERCENTILE)


def _check_backfill(case: Case) -> None:
    """`readings.py` checks that every reading arrives once; this measures how soon."""
    fault = case.fault
    _check_restart(case)
    backlog = case.select_stamps(fault.start_s, fault.end_s)
    case.add_sample("all backfilled", backlog.compute_ack_times().max(initial=0) - fault.end_s)


def _check_clock(case: Case) -> None:
    fault, addresses = case.fault, set(case.addresses)
    reported_s = case.find_health(
        fault.requested_s, lambda health: addresses.issubset(health.bad_clock_addresses)
    )
    case.add_sample("all reported", reported_s - fault.start_s, GAUGE_LAG_S)
    stamps = case.select_stamps(fault.start_s, fault.end_s)
    if len(stamps.keys):
        delays_s = stamps.compute_ack_times() - stamps.compute_stamp_times()
        case.add_sample("slowest acknowledgement", delays_s.max())


def _check_rejection(case: Case) -> None:
    counts = [
        health.rejected_frame_count
        for time_s, health in case.iterate_healths(case.fault.start_s - HEALTH_LAG_S)
        if time_s < case.fault.end_s + GAUGE_LAG_S
    ]
    if len(set(counts)) < 2:
        case.report.add_violation("rejected frames are not counted", str(case), is_deadline=True)


def _check_slow(case: Case) -> None:
    """Slow nodes keep their leader, and have fresh evidence soon after they regain their speed."""
    fault = case.fault
    leaders = {
        status.leader
        for read, status in case.view.statuses
        if fault.start_s < read.start_s < fault.end_s and status.leader is not None
    }
    if len(leaders) > 1:
        case.report.add_violation("slow nodes change their leader", str(case), is_deadline=True)
    delay_s = case.find_confirmation(fault.end_s, FRESH_AGE_S) - fault.end_s
    case.add_sample("confirmed with fresh evidence", delay_s, SLOW_RECOVERY_DEADLINE_S)


def _check_final_state(view: RegionView, report: Report) -> None:
    """Queues stay bounded, and after the last fault each desk has a confirmed status."""
    pending_count = max((health.pending_reading_count for _, health in view.healths), default=0)
    name = f"region {view.region}"
    report.add_sample("longest queue (readings)", pending_count, name, MAX_PENDING_COUNT)
    for seen in {seen.read.desk: seen for seen in view.statuses}.values():
        if seen.status.reason in ("no_quorum", "unreachable", "log_gap") and not any(
            other.read.desk == seen.read.desk
            and other.status.leader is not None
            and other.read.start_s > seen.read.start_s - 2 * HEALTH_LAG_S
            for other in view.statuses
        ):
            report.add_violation("region does not recover", str(seen))


_CHECKS: dict[Recovery, Callable[[Case], None]] = {
    "failover": _check_failover,
    "catch_up": _check_catch_up,
    "quorum": _check_quorum,
    "reroute": _check_reroute,
    "restart": _check_restart,
    "backfill": _check_backfill,
    "clock": _check_clock,
    "rejection": _check_rejection,
    "slow": _check_slow,
}
