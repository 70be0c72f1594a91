"""Tells an outage from a start or a failover, and names the cause of an undecided status."""

from collections.abc import Iterable
from typing import NamedTuple

from gammamesh.desk.link.status import RegionStatus
from gammamesh.model.decision import Cause, Decision, Reason, Verdict
from gammamesh.model.outages import (
    EVIDENCE_TIMEOUT_S,
    UNCONFIRMED_TIMEOUT_S,
    is_half_unused,
    list_faulty_slots,
)
from gammamesh.model.site import RegionLayout
from gammamesh.model.status import EngineHealth

START_TIMEOUT_S = 60.0
"""For the first contact ever with a region, and for catching up with its log."""

RECOVERY_TIMEOUT_S = 60.0
"""Detectors that are silent this soon after their region regained its majority are reconnecting."""

MIN_RAIN_FRACTION = 0.05
UNCONFIRMED_REASONS = (Reason.NO_QUORUM, Reason.UNREACHABLE, Reason.AWAITING_NODES)
DEFAULT_CAUSES = {
    Reason.CALIBRATING: Cause.STARTUP,
    Reason.GATHERING_EVIDENCE: Cause.STARTUP,
    Reason.SUSPECT: Cause.POSSIBLE_SOURCE,
    Reason.SIGNAL_LOST: Cause.POSSIBLE_SOURCE,
    Reason.UNVERIFIED: Cause.POSSIBLE_SOURCE,
    Reason.BACKGROUND_ACCEPTED: Cause.STARTUP,
    Reason.ACCEPTANCE_REVOKED: Cause.POSSIBLE_SOURCE,
    Reason.COVERAGE_LOST: Cause.DETECTOR,
    Reason.DETECTORS_SILENT: Cause.DETECTOR,
    Reason.FORGED_READINGS: Cause.DETECTOR,
    Reason.NEIGHBOR_SOURCE: Cause.STRONG_NEIGHBOR,
}
"""For a region that names no cause. All other reasons are outages."""


def select_cause(status: RegionStatus, reason: Reason) -> Cause:
    if reason not in DEFAULT_CAUSES:
        return Cause.OUTAGE
    engine = status.health.engine if status.health else EngineHealth()
    if (reason, status.cause) == (Reason.COVERAGE_LOST, Cause.OUTAGE) and engine.silent_slots:
        return Cause.DETECTOR  # The engine calls many silent detectors an outage.
    if status.cause is not None:
        return status.cause
    is_raining = engine.rain_fraction >= MIN_RAIN_FRACTION
    if is_raining and reason in (Reason.GATHERING_EVIDENCE, Reason.COVERAGE_LOST):
        return Cause.RAIN
    if reason is Reason.COVERAGE_LOST and not (engine.silent_slots or engine.quarantined_slots):
        return Cause.STARTUP
    return DEFAULT_CAUSES[reason]


def is_gap_over(status: RegionStatus, decision: Decision | None, decision_age_s: float) -> bool:
    """Return whether the reason is a logged gap, about an outage that has ended."""
    return (
        decision is not None
        and status.verdict is Verdict.UNDECIDED
        and decision.reason is status.reason in (Reason.EVIDENCE_GAP, Reason.LOG_GAP)
        and decision_age_s > EVIDENCE_TIMEOUT_S
        and status.evidence_age_s is not None
        and status.evidence_age_s <= EVIDENCE_TIMEOUT_S
    )


def is_half_silent(status: RegionStatus, layout: RegionLayout) -> bool | None:
    """Return None if that is unknown. Other reasons take precedence over `detectors_silent`.

    A quarantined detector gives no evidence either, unless a source has overloaded it.
    """
    if status.health is None:
        return status.is_half_silent
    engine = status.health.engine
    if status.is_half_silent or (status.is_half_silent is False and not list_faulty_slots(engine)):
        return status.is_half_silent  # It is newer than the health report.
    if status.current_health is None:
        return None if is_half_unused(engine, layout) else status.is_half_silent
    return is_half_unused(engine, layout)


class QuorumLoss(NamedTuple):
    """A region lacked a majority at `observed_at`. `answering_ranks` answered throughout."""

    observed_at: float
    answering_ranks: set[int]


class OutageTracker:
    """Call `observe_status` for each region every few seconds.

    Before this start, the desk had evidence of `known_regions`, and `unwatched_regions` were out.
    """

    def __init__(
        self,
        now: float,
        known_regions: Iterable[int] = (),
        unwatched_regions: Iterable[int] = (),
    ) -> None:
        self._started_at = now
        self._known_regions = set(known_regions)
        self._silence_times: dict[int, float] = {}
        self._lag_times: dict[int, float] = {}
        self._quorum_losses: dict[int, QuorumLoss] = {}
        self.unwatched_regions = set(unwatched_regions)
        self.acknowledged_regions: set[int] = set()

    def observe_status(
        self,
        region: int,
        status: RegionStatus,
        decision: Decision | None,
        now: float,
    ) -> bool:
        """Return whether `region` is unwatched.

        Only a current status ends an outage, and with it its acknowledgement.
        """
        reason = status.reason
        is_logged = decision is not None and decision.reason is reason
        is_unconfirmed = reason in UNCONFIRMED_REASONS or status.leader_rank is None
        is_silent = reason is Reason.DETECTORS_SILENT or status.is_half_silent
        is_lagging = reason is Reason.CATCHING_UP or (None if is_unconfirmed else False)
        has_contact = status.confirmed_age_s is not None
        is_started = now - self._started_at > START_TIMEOUT_S
        unconfirmed_s = status.confirmed_age_s
        if unconfirmed_s is None and region in self._known_regions:
            unconfirmed_s = now - self._started_at

        def is_overdue(age_s: float | None, timeout_s: float) -> bool:
            return is_started if age_s is None else age_s > timeout_s

        silence_s = _measure_duration(self._silence_times, region, is_silent, now)
        lag_s = _measure_duration(self._lag_times, region, is_lagging, now)
        is_unwatched = (
            (is_unconfirmed and is_overdue(unconfirmed_s, UNCONFIRMED_TIMEOUT_S))
            or (has_contact and is_overdue(status.evidence_age_s, EVIDENCE_TIMEOUT_S))
            or reason is Reason.SCORING_FAULT
            or bool(status.forging_slots)
            or (reason is Reason.LOG_GAP and (not is_logged or status.leader_rank is None))
            or (silence_s is not None and silence_s > UNCONFIRMED_TIMEOUT_S)
            or (lag_s is not None and lag_s > START_TIMEOUT_S)
            or (region in self.unwatched_regions and (is_lagging is not False or bool(is_silent)))
        )
        if is_unwatched:
            self.unwatched_regions.add(region)
        else:
            self.unwatched_regions.discard(region)
            self.acknowledged_regions.discard(region)
        loss = self._quorum_losses.get(region)
        if is_unconfirmed and (has_contact or is_unwatched) and (loss or silence_s is None):
            ranks = set(status.answering_ranks)
            self._quorum_losses[region] = QuorumLoss(
                now, ranks & loss.answering_ranks if loss else ranks
            )
        elif loss and now - loss.observed_at > RECOVERY_TIMEOUT_S:
            del self._quorum_losses[region]
        return is_unwatched

    def list_failed_ranks(self, region: int, status: RegionStatus, rank_count: int) -> list[int]:
        """Return the replicas that cost `region` its majority, until RECOVERY_TIMEOUT_S later."""
        if (loss := self._quorum_losses.get(region)) is None:
            return []
        ranks = status.answering_ranks if status.leader_rank is None else loss.answering_ranks
        return [rank for rank in range(rank_count) if rank not in ranks]

    def acknowledge_regions(self, regions: set[int]) -> None:
        self.acknowledged_regions |= regions & self.unwatched_regions


def _measure_duration(
    start_times: dict[int, float], region: int, is_true: bool | None, now: float
) -> float | None:
    """Return how long a condition has held, if it does. An unknown one neither starts nor ends."""
    if is_true:
        start_times.setdefault(region, now)
    elif is_true is not None:
        start_times.pop(region, None)
    return now - start_times[region] if region in start_times else None
