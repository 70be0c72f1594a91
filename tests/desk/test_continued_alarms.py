"""An alarm that continues is sent once."""

import msgspec
from msgspec.structs import replace

from gammamesh.desk.incidents.sightings import Sighting
from gammamesh.desk.outputs.notices import _compute_digest
from tests.desk.test_notices import deliver_all
from tests.desk.virtual_desk import VirtualDesk


def escalate_signal_loss(clock, receiver):
    desk = VirtualDesk(clock)
    desk.report()
    desk.respond()
    desk.drop_all()
    for _ in range(2):
        clock.time_s += 70
        deliver_all(receiver, desk)
    assert deliver_all(receiver, desk)[-1] == "escalated"
    return desk


def test_restart_does_not_repeat_the_alarm_of_a_signal_loss(clock):
    desk = escalate_signal_loss(clock, receiver := {})
    expected = deliver_all(receiver, desk)
    stored = msgspec.msgpack.encode(desk.sightings[0]["a"])
    desk.sightings[0]["a"] = msgspec.msgpack.decode(stored, type=Sighting)
    assert deliver_all(receiver, desk.build_restarted()) == expected


def test_upgrade_does_not_repeat_the_alarm_of_a_signal_loss(clock):
    desk = escalate_signal_loss(clock, receiver := {})
    expected = deliver_all(receiver, desk)
    released_id = _compute_digest([desk.log.records[0].id], ())
    notices = desk.outbox.notices
    notices.update({key: replace(item, alarm_id=released_id) for key, item in notices.items()})
    assert deliver_all(receiver, desk.build_restarted()) == expected


def test_long_track_escalates_once(clock):
    desk, receiver = VirtualDesk(clock), {}
    desk.report(x_m=100.0)
    desk.respond()
    for index in range(1, 400):
        desk.report(x_m=100.0 + 5 * index, is_moving=True)
        events = deliver_all(receiver, desk)
    assert events.count("escalated") == 1
