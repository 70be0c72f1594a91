"""Records that meet only after their incident has closed, or whose main limits are equal."""

import pytest
from msgspec.structs import replace

from gammamesh.model.decision import Acceptance
from tests.desk.test_known_sources import CLINIC
from tests.desk.virtual_desk import VirtualDesk, build_estimate

ACCEPTANCE = Acceptance(key=7, x_m=100, y_m=120, radius_m=15, time_s=10_000)


@pytest.fixture
def desks(clock):
    desks = VirtualDesk(clock, 0), VirtualDesk(clock, 1)
    for desk in desks:
        desk.report(after_s=0)
    return desks


def quiet_source(desk, action="registration", limits=CLINIC):
    desk.clock.time_s += 1
    seen = desk.projection.find_entry("a").revision if action != "covers" else None
    if action == "acceptance":
        return desk.append_record(action, "a", seen=seen, acceptance=ACCEPTANCE, regions=(0,))
    fields = {"limits": limits, "seen": seen, "covers": ("a",), "sequences": dict(desk.sequences)}
    return desk.append_record("known_source", **fields)


def exchange_records(desks):
    """Return each desk's revocations."""
    for desk, other in (desks, desks[::-1]):
        desk.copy_records(other)
    for desk in desks:
        desk.update()
    return [desk.log.by_kind["revocation"] for desk in desks]


@pytest.mark.parametrize("action", ["registration", "covers", "acceptance"])
@pytest.mark.parametrize("is_closed", [False, True])
@pytest.mark.parametrize("is_concurrent", [False, True])
def test_a_resolved_threat_overrules_what_did_not_see_it(desks, action, is_closed, is_concurrent):
    first, second = desks
    threat = first.respond("a", "threat")
    if is_concurrent:
        quiet_source(second, action)
    first.clock.time_s += 1
    first.respond("a", "resolved")
    if not is_concurrent:
        exchange_records(desks)
        quiet_source(second, action)
    for desk in desks:
        if is_closed:
            desk.drop_all()
        desk.update()
    for revocations in exchange_records(desks):
        assert [item.overruled_by for item in revocations] == [threat.id] * is_concurrent


@pytest.mark.parametrize("expires_at", [CLINIC.expires_at - 60, CLINIC.expires_at])
@pytest.mark.parametrize("is_closed", [False, True])
def test_one_of_two_equally_strong_registrations_stands(desks, expires_at, is_closed):
    earlier = quiet_source(desks[0])
    later = quiet_source(desks[1], limits=replace(CLINIC, expires_at=expires_at))
    for desk in desks if is_closed else ():
        desk.drop_all()
        desk.respond("a", "innocent")
        assert desk["a"].state == "closed"
    overruled = earlier if expires_at < CLINIC.expires_at else later
    for revocations in exchange_records(desks):
        assert [item.subject for item in revocations] == [overruled.id]


@pytest.mark.parametrize("is_upgrade", [False, True])
def test_an_overruled_registration_explains_past_visits_only_at_an_upgrade(desks, is_upgrade):
    first, second = desks
    quiet_source(second, limits=replace(CLINIC, is_recurring=True))
    for disposition in ("threat", "resolved"):
        first.respond("a", disposition)
    for incident_id in "bc":
        second.drop_all()
        second.report(incident_id, after_s=100)
    second.copy_records(first)
    desk = second.build_restarted() if is_upgrade else second
    assert (desk["b"].needs_attention, desk["c"].needs_attention) == (not is_upgrade, True)


@pytest.mark.parametrize("is_concurrent", [False, True])
def test_an_expired_registration_overrules_a_concurrent_one(desks, clock, is_concurrent):
    quiet_source(desks[0], limits=replace(CLINIC, expires_at=clock.time_s + 60))
    quiet_source(desks[is_concurrent], limits=replace(CLINIC, max_strength_cps=150))
    clock.time_s += 100
    exchange_records(desks)
    assert [desk["a"].needs_attention for desk in desks] == [is_concurrent] * 2


@pytest.mark.parametrize("duration_s", [10, 3600])
def test_a_registration_for_another_incident_is_not_overruled_through_covers(desks, duration_s):
    desk, clock = desks[0], desks[0].clock
    quiet_source(desk, limits=replace(CLINIC, expires_at=clock.time_s + duration_s))
    clock.time_s += 60
    desk.publish(0, build_estimate("a", clock.time_s), build_estimate("b", clock.time_s, x_m=200.0))
    fields = {"seen": desk.projection.find_entry("b").revision, "sequences": dict(desk.sequences)}
    limits = replace(CLINIC, radius_m=150, source_count=2)
    desk.append_record("known_source", limits=limits, covers=("a", "b"), **fields)
    assert [desk[name].attention for name in "ab"] == ["explained"] * 2
    assert desk.log.by_kind["revocation"] == []


@pytest.mark.parametrize("region", [0, 1])
@pytest.mark.parametrize(("duration_s", "is_revoked"), [(1000, False), (9000, False), (9000, True)])
def test_an_overruled_registration_explains_no_visit_since_the_threat(
    desks, region, duration_s, is_revoked
):
    """The threat stands in region 0 while `b`, before it was recorded, and `c` visit."""
    first, second = desks
    clock = first.clock

    def publish_visit(incident_id):
        for visitors in ([incident_id], []):
            clock.time_s += 100
            sources = [build_estimate("a", clock.time_s)] * (region == 0)
            sources += [build_estimate(item, clock.time_s, x_m=130.0) for item in visitors]
            for desk in desks:
                desk.publish(region, *sources)
        clock.time_s += 100

    expires_at = clock.time_s + duration_s
    limits = replace(CLINIC, is_recurring=True, source_count=2, expires_at=expires_at)
    known = quiet_source(second, limits=limits)
    publish_visit("b")
    first.respond("a", "threat")
    publish_visit("c")
    for desk in desks:
        desk.drop_all()
    first.respond("a", "resolved")
    if is_revoked:
        fields = {"supersedes": (known.id,), "sequences": dict(second.sequences)}
        second.append_record("revocation", known.id, **fields)
    clock.time_s += 1000
    exchange_records(desks)
    for desk in (*desks, first.build_restarted()):
        assert [desk[name].needs_attention for name in "abc"] == [False, False, True]


def test_a_threat_revokes_no_registration_that_had_expired(desks, clock):
    quiet_source(desks[0], limits=replace(CLINIC, expires_at=clock.time_s + 60))
    clock.time_s += 100
    desks[1].respond("a", "threat")
    assert exchange_records(desks) == [[], []]


def test_desks_that_each_revoked_a_registration_keep_the_earlier_record(desks, clock):
    quiet_source(desks[0])
    exchange_records(desks)
    threats = []
    for desk in desks:
        clock.time_s += 100
        threats.append(desk.respond("a", "threat"))
        desk.update()
    first, second = exchange_records(desks)
    assert first == second
    assert [item.overruled_by for item in first] == [threats[0].id]
