"""Whether a notification waits, for every status of the desk's replication."""

import itertools

import pytest
from msgspec.structs import replace

from gammamesh.desk.incidents.replication import ReplicationStatus
from gammamesh.desk.notifications.deferral import (
    DeferralReason,
    DeferralStatus,
    find_deferral_reason,
)

NOW = 10_000
ALL_REPLICATION_STATUSES = [
    ReplicationStatus(*flags)
    for flags in itertools.product((False, True), repeat=len(ReplicationStatus._fields))
]
LOSS = {"is_active": False, "is_announced": True, "due_events": ["signal_lost"]}


@pytest.fixture
def status(virtual_desk):
    """The status of a new alarm, 30 s after the start of a desk that lacks nothing."""
    virtual_desk.report(after_s=0)
    return DeferralStatus(
        incident=virtual_desk["a"],
        is_active=True,
        evidence_at=NOW,
        is_announced=False,
        is_receiver_new=False,
        due_events=["opened"],
        replication=ReplicationStatus(),
        involved_replication=ReplicationStatus(),
        desk_index=0,
        handover_s=5,
        started_at=NOW - 30,
        now=NOW,
    )


def find_reason(status, replication):
    return find_deferral_reason(
        status._replace(replication=replication, involved_replication=replication)
    )


@pytest.mark.parametrize(("is_announced", "event"), [(False, "opened"), (True, "updated")])
def test_an_alarm_on_new_evidence_never_waits(status, is_announced, event):
    status = status._replace(is_announced=is_announced, due_events=[event])
    assert {find_reason(status, item) for item in ALL_REPLICATION_STATUSES} == {None}


@pytest.mark.parametrize(
    ("reason", "fields", "incident_fields", "replication_fields"),
    [
        ("LOG_REPLAY", {"evidence_at": NOW - 400}, {}, {"is_catching_up": True}),
        (
            "CHANGED_WHILE_STOPPED",
            {"evidence_at": NOW - 60, "is_announced": True},
            {},
            {"is_awaiting_first_fetch": True},
        ),
        ("UNREAD_PEER_RECORDS", {"due_events": ["escalated"]}, {}, {"are_peers_checked": False}),
        ("POSSIBLY_OUTDATED", {}, {"attention": "explained"}, {"is_current": False}),
        ("REFETCH", LOSS, {"updated_at": NOW - 60}, {"is_refetching": True}),
    ],
)
def test_a_notification_waits_only_until_the_desk_lacks_nothing(
    status, reason, fields, incident_fields, replication_fields
):
    status = status._replace(incident=replace(status.incident, **incident_fields), **fields)
    assert find_reason(status, ReplicationStatus(**replication_fields)) is DeferralReason[reason]
    assert find_deferral_reason(status) is None


def test_a_lost_signal_waits_for_the_next_region(status):
    reasons = [find_deferral_reason(status._replace(now=NOW + s, **LOSS)) for s in (4, 5)]
    assert reasons == [DeferralReason.REGION_HANDOVER, None]
