"""Decides whether an incident's notification has to wait, as a pure function of one status value.

A notification waits while decisions or records that this desk lacks may soon replace it. One that
reassures waits until nothing that the desk lacks can contradict it. An alarm on new evidence never
waits.
"""

from enum import Enum, auto
from typing import NamedTuple

from gammamesh.desk.incidents.replication import ReplicationStatus
from gammamesh.desk.notifications.outbox import HISTORY_AGE_S
from gammamesh.desk.types.schema import Incident
from gammamesh.model.config.desk import NotificationEvent


class DeferralReason(Enum):
    LOG_REPLAY = auto()
    """Its region's log is being fetched, and it is old or already has an all-clear."""
    UNFETCHED_ENDING = auto()
    """A preview omits it, and the decision that says whether its signal was lost is not here."""
    CHANGED_WHILE_STOPPED = auto()
    """It was announced, has no fact since the start, and its regions have yet to be fetched."""
    UNREAD_PEER_RECORDS = auto()
    """An operator at another desk may have answered it."""
    POSSIBLY_OUTDATED = auto()
    """It is quiet here, but may be sounding elsewhere."""
    SUPERSEDED_BY_PEER = auto()
    """It was announced, and a peer that has newer decisions announces it from a newer estimate."""
    REGION_HANDOVER = auto()
    """Its signal has just ended, and the next region may be about to list it."""
    REFETCH = auto()
    """Its signal has ended, but a decision that the restart lost may list it again."""
    PENDING_CLASS = auto()
    """It is a quiet visit that has ended, and its last spectra will close it or make it sound."""


class DeferralStatus(NamedTuple):
    """Times are Unix times. `evidence_at` is that of the incident's newest estimate.

    `replication` is for its regions, and `involved_replication` also for those that its id or a
    record names. `is_receiver_new`: it was announced only under other webhook settings.
    `has_new_estimate`: its last notification was of another estimate.
    """

    incident: Incident
    is_active: bool
    evidence_at: float
    is_announced: bool
    is_receiver_new: bool
    due_events: list[NotificationEvent]
    replication: ReplicationStatus
    involved_replication: ReplicationStatus
    desk_index: int
    handover_s: float
    started_at: float
    now: float
    is_end_provisional: bool = False
    has_new_estimate: bool = True
    is_class_pending: bool = False

    def is_recent(self, unix_time: float) -> bool:
        return self.now - unix_time < HISTORY_AGE_S


def find_deferral_reason(status: DeferralStatus) -> DeferralReason | None:
    """Return why the due notifications must wait, or None if they can be stored now."""
    incident, replication, is_announced = status.incident, status.replication, status.is_announced
    has_earlier_evidence = status.evidence_at < status.started_at
    has_all_clear = any(
        item.acceptance or item.disposition not in (None, "threat") for item in incident.records
    )
    is_present = status.is_active and replication.is_previewed
    is_old = not (is_present or status.is_recent(status.evidence_at))
    is_replayed = is_old or (has_all_clear and not is_announced)
    is_unchanged = has_earlier_evidence and all(
        item.created_at < status.started_at for item in incident.records
    )
    may_have_ended = has_earlier_evidence and (not status.is_active or replication.is_catching_up)
    is_reminder_due = "escalated" in status.due_events or status.is_receiver_new
    is_only_loss_due = not status.is_active and status.due_events == ["signal_lost"]
    conditions = {
        DeferralReason.LOG_REPLAY: is_replayed and replication.is_catching_up,
        DeferralReason.UNFETCHED_ENDING: is_only_loss_due and status.is_end_provisional,
        DeferralReason.CHANGED_WHILE_STOPPED: (
            is_announced and is_unchanged and replication.is_awaiting_first_fetch
        ),
        DeferralReason.UNREAD_PEER_RECORDS: (
            not replication.are_peers_checked
            and (is_reminder_due or (may_have_ended and not is_announced))
        ),
        DeferralReason.POSSIBLY_OUTDATED: (
            incident.attention in ("explained", "closed") and may_be_outdated(status)
        ),
        DeferralReason.SUPERSEDED_BY_PEER: (
            is_announced and replication.is_superseded and not status.has_new_estimate
        ),
        DeferralReason.REGION_HANDOVER: (
            is_only_loss_due and 0 <= status.now - incident.updated_at < status.handover_s
        ),
        DeferralReason.REFETCH: (
            is_only_loss_due
            and incident.updated_at < status.started_at
            and replication.is_refetching
        ),
        DeferralReason.PENDING_CLASS: (
            status.is_class_pending and not status.is_active and incident.attention == "explained"
        ),
    }
    return next((reason for reason, is_met in conditions.items() if is_met), None)


def may_be_outdated(status: DeferralStatus, *, is_queued: bool = False) -> bool:
    """Return whether decisions or records that this desk lacks may make the incident sound.

    False if an operator has just answered it at this desk, since no other may announce that,
    unless a peer has reported a newer decision, which it may have announced. If its notification
    `is_queued`, that also holds across a restart, and later for as long as every peer answers.
    """
    replication = status.involved_replication
    records = [item for item in status.incident.records if item.disposition or item.acceptance]
    own = next((item for item in records[-1:] if item.desk == status.desk_index), None)
    if (
        own
        and status.is_recent(own.created_at)
        and (is_queued or own.created_at >= status.started_at)
        and not replication.is_peer_ahead
    ):
        return False
    is_newest = bool(own and is_queued and not replication.may_peer_be_ahead)
    return not ((is_newest or replication.is_current) and replication.are_peers_checked)
