"""A receiver that is configured during an incident is told of it."""

import pytest
from msgspec.structs import replace

from gammamesh.desk.incidents.replication import ReplicationStatus
from tests.desk.test_notifications import deliver_all
from tests.desk.test_repeated_alarms_and_revisions import PAGER_CONFIG
from tests.desk.virtual_desk import CONFIG, VirtualDesk

EARLIER_CONFIGS = [
    replace(CONFIG, webhook_url=None),
    replace(CONFIG, webhook_url="http://127.0.0.1/other"),
    replace(CONFIG, webhook_events=("disposition",)),
]


def escalate_alarm(clock, config):
    desks = [VirtualDesk(clock, index, config) for index in range(2)]
    for desk in desks:
        desk.report(after_s=0)
    for _ in range(2):
        deliver_all({}, *desks)
        clock.time_s += 70
    return desks


@pytest.mark.parametrize("earlier_config", EARLIER_CONFIGS)
@pytest.mark.parametrize("config", [CONFIG, PAGER_CONFIG])
def test_a_new_receiver_gets_an_escalated_alarm_once(clock, earlier_config, config):
    desks, receiver = escalate_alarm(clock, earlier_config), {}
    for _ in range(2):
        desks = [desk.build_restarted(config) for desk in desks]
        assert deliver_all(receiver, *desks) == ["updated", "escalated"]


@pytest.mark.parametrize(
    ("disposition", "expected"),
    [(None, ["updated"]), ("threat", ["updated", "disposition"]), ("innocent", [])],
)
def test_a_new_receiver_gets_an_incident_that_has_no_all_clear(clock, disposition, expected):
    desk, _ = escalate_alarm(clock, EARLIER_CONFIGS[0])
    desk.respond("a", disposition)
    desk.update()
    assert deliver_all({}, desk.build_restarted()) == expected


@pytest.mark.parametrize("had_webhook", [False, True])
def test_an_upgrade_repeats_only_an_alarm_that_was_never_sent(clock, had_webhook):
    desk, _ = escalate_alarm(clock, CONFIG if had_webhook else EARLIER_CONFIGS[0])
    notifications = desk.outbox.notifications
    notifications.update(
        {key: replace(item, subscription_id=None) for key, item in notifications.items()}
    )
    expected = [] if had_webhook else ["updated", "escalated"]
    assert deliver_all({}, desk.build_restarted()) == expected


def test_a_new_receiver_is_told_only_after_the_peers_records_are_read(clock):
    desk, peer = escalate_alarm(clock, EARLIER_CONFIGS[1])
    peer.respond("a", "innocent")
    desk = desk.build_restarted()
    desk.replication = ReplicationStatus(are_peers_checked=False)
    assert deliver_all({}, desk) == []
    desk.copy_records(peer)
    desk.replication = ReplicationStatus()
    assert deliver_all({}, desk) == ["disposition"]


def test_nothing_is_pending_once_the_webhook_is_removed(virtual_desk):
    virtual_desk.report()
    virtual_desk.update()
    assert virtual_desk.outbox.pending_keys
    assert not virtual_desk.build_restarted(EARLIER_CONFIGS[0]).outbox.pending_keys
