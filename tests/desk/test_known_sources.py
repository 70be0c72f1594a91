"""Known sources: their areas, limits, hours and edits."""

import itertools
import math
import time
from datetime import datetime
from zoneinfo import ZoneInfo

import msgspec
import pytest
from msgspec.structs import replace

from gammamesh.desk.types.limits import KnownSourceLimits
from gammamesh.desk.types.schedule import Schedule
from tests.desk.scripted_desk import build_decision, build_source
from tests.desk.virtual_desk import VirtualDesk, build_estimate

CLINIC = KnownSourceLimits(
    name="Clinic", x_m=100, y_m=120, radius_m=40, max_strength_cps=10, expires_at=20_000
)
LANE = KnownSourceLimits(
    name="Lane",
    route_m=((0, 100), (200, 100), (200, 300)),
    radius_m=20,
    max_strength_cps=10,
    expires_at=1e9,
    is_recurring=True,
)
PATH = "/api/known-sources"
INCIDENT = "/api/incidents/0-1"


@pytest.mark.parametrize("response", ["before", "after", "innocent"])
@pytest.mark.parametrize(
    ("sources", "after_s", "violation"),
    [
        ([{"x_m": 141.0, "radius_m": 60.0}], 5, "outside the area"),
        ([{"strength_cps": 340.0}], 5, "Above the 10 cps"),
        ([{"saturated": True}], 5, "Above the 10 cps"),
        ([{}, {"incident": "b", "y_m": 150.0}], 5, "2 sources"),
        ([{}], 10_000, "has ended"),
    ],
)
def test_exceeded_limit_sounds_whatever_the_earlier_response(
    virtual_desk, clock, response, sources, after_s, violation
):
    desk = virtual_desk
    desk.report()
    if response == "before":
        desk.respond()
    desk.append_record("known_source", limits=CLINIC)
    if response != "before":
        desk.respond("a", None if response == "after" else response)
    assert desk["a"].attention == "explained"
    clock.time_s += after_s
    fields = ({"incident": "a", "time_s": clock.time_s} | item for item in sources)
    desk.publish(0, *(build_estimate(**item) for item in fields))
    assert all(incident.needs_attention for incident in desk.projection.open_incidents.values())
    desk.report()
    assert (desk["a"].needs_attention, violation in desk["a"].violation) == (True, True)
    assert desk.build_restarted()["a"] == desk["a"]
    desk.respond()
    assert desk["a"].attention == "acknowledged"


def test_expiry_sounds_without_a_decision(virtual_desk, clock):
    virtual_desk.append_record("known_source", limits=CLINIC)
    virtual_desk.report()
    virtual_desk.respond()
    clock.time_s = 20_000
    assert virtual_desk["a"].changes == ["The registration of Clinic has ended"]


def test_registration_never_quiets_a_threat_or_an_earlier_visit(virtual_desk):
    virtual_desk.report("a")
    virtual_desk.drop_all()
    virtual_desk.report("b", after_s=60)
    virtual_desk.respond("b", "threat")
    virtual_desk.append_record("known_source", limits=CLINIC)
    assert [virtual_desk[name].attention for name in "ab"] == ["escalated", "threat"]


def test_known_source_covers_successive_visits_but_no_other_position(virtual_desk, clock):
    virtual_desk.append_record("known_source", limits=CLINIC)
    virtual_desk.report("a")
    virtual_desk.drop_all()
    clock.time_s += 5
    sources = build_estimate("b", clock.time_s), build_estimate("c", clock.time_s, x_m=300.0)
    virtual_desk.publish(0, *sources)
    assert [virtual_desk[name].needs_attention for name in "abc"] == [False, False, True]
    assert virtual_desk["a"].state == "signal_lost"


def test_recurring_route_shows_every_truck_and_sounds_only_for_the_exceptions(virtual_desk):
    desk = virtual_desk
    desk.append_record("known_source", limits=LANE)
    for truck in range(25):
        path = [(20.0, 105.0), (190.0, 95.0), (205.0, 280.0) if truck != 23 else (300.0, 100.0)]
        for x_m, y_m in path:
            desk.report(str(truck), 20, x_m=x_m, y_m=y_m, strength_cps=30.0 if truck == 24 else 6.0)
            assert str(truck) in desk.projection.open_incidents
        desk.drop_all()
    desk.update()
    assert list(desk.projection.open_incidents) == ["23", "24"]
    assert all(incident.needs_attention for incident in desk.projection.open_incidents.values())
    assert desk["0"].headline.startswith("Known source Lane has left")


def test_polygon_excludes_its_concavity():
    points = ((0, 0), (100, 0), (100, 40), (40, 40), (40, 100), (0, 100))
    limits = KnownSourceLimits(name="Yard", polygon_m=points, max_strength_cps=9, expires_at=1)
    positions = [(20, 90), (90, 20), (60, 60), (45, 90)]
    assert limits.test_positions(positions) == [True, True, False, False]
    assert replace(limits, radius_m=6).test_positions(positions) == [True, True, False, True]


def get_time(text):
    return datetime.fromisoformat(text).replace(tzinfo=ZoneInfo("Europe/Amsterdam")).timestamp()


@pytest.mark.parametrize(
    ("weekdays", "start", "end", "now", "expected"),
    [
        ((0,), "06:00", "18:00", "2026-03-23 07:00", "2026-03-23 18:00"),
        ((0,), "06:00", "18:00", "2026-03-24 07:00", "2026-03-24 07:00"),
        ((5,), "22:00", "06:00", "2026-03-29 01:00", "2026-03-29 06:00"),
        ((0, 1), "00:00", "00:00", "2026-03-23 07:00", "2026-03-25 00:00"),
        (tuple(range(7)), "00:00", "00:00", "2026-03-23 07:00", None),
    ],
    ids=["inside", "other-day", "night-of-clock-change", "adjacent-days", "always"],
)
def test_schedule_finds_the_end_of_its_hours(weekdays, start, end, now, expected):
    schedule = Schedule(weekdays=weekdays, start=start, end=end, time_zone="Europe/Amsterdam")
    assert schedule.find_end_time(get_time(now)) == (get_time(expected) if expected else math.inf)


@pytest.mark.parametrize(
    ("zone_name", "day"),
    [
        ("Europe/Amsterdam", "2026-03-29"),
        ("Europe/Amsterdam", "2026-10-25"),
        ("Australia/Lord_Howe", "2026-10-04"),
        ("America/Santiago", "2026-04-05"),
        ("America/Santiago", "2026-09-06"),
    ],
)
def test_schedule_follows_the_wall_clock_through_a_change_of_offset(zone_name, day):
    zone = ZoneInfo(zone_name)
    midnight = datetime.fromisoformat(day).replace(tzinfo=zone).timestamp()
    times = [midnight + 900 * step for step in range(-16, 200)]
    walls = [datetime.fromtimestamp(item, zone).strftime("%H:%M") for item in times]
    boundaries = ("22:00", "23:30", "00:30", "02:00", "02:15", "02:30", "03:00", "06:00")
    for start, end in itertools.permutations(boundaries, 2):
        schedule = Schedule(weekdays=tuple(range(7)), start=start, end=end, time_zone=zone_name)
        inside = [start <= w < end if start < end else not end <= w < start for w in walls]
        for index in range(48):
            assert schedule.find_end_time(times[index]) == times[inside.index(False, index)]


@pytest.mark.parametrize(
    ("name", "expected"), [("localtime", "Asia/Tokyo"), ("posixrules", None), ("right/UTC", "UTC")]
)
def test_stored_machine_zone_opens_and_is_replaced_at_its_own_desk(
    clock, tmp_path, monkeypatch, name, expected
):
    for path in (tmp_path / "Asia/Tokyo", tmp_path / "right/UTC"):
        path.parent.mkdir()
        path.touch()
    (tmp_path / "localtime").symlink_to(tmp_path / "Asia/Tokyo")
    monkeypatch.setattr("zoneinfo.TZPATH", (tmp_path,))
    stored = msgspec.to_builtins(LANE) | {"schedule": HOURS | {"time_zone": name}}
    first, second = VirtualDesk(clock, 0), VirtualDesk(clock, 1)
    first.append_record("known_source", limits=msgspec.convert(stored, KnownSourceLimits))
    second.copy_records(first)
    for desk in (second, first, first):
        desk.update()
    second.copy_records(first)
    assert len(second.log.records) == 2
    valid = second.supervisor.known_sources.list_valid(clock.time_s)
    assert [known.limits.schedule.time_zone for known in valid] == [expected] * bool(expected)


def test_visit_sounds_outside_the_hours(virtual_desk, clock):
    schedule = Schedule(weekdays=(3,), start="02:00", end="03:00", time_zone="UTC")
    virtual_desk.append_record("known_source", limits=replace(LANE, schedule=schedule))
    virtual_desk.report(y_m=100.0)
    assert virtual_desk["a"].attention == "explained"
    clock.time_s = 3 * 3600
    assert virtual_desk["a"].changes == ["Seen outside the hours registered for Lane"]


def build_limits(**fields):
    circle = {"x_m": 100, "y_m": 100, "radius_m": 50}
    return {"name": "Clinic", "max_strength_cps": 9, "expires_at": time.time() + 1e4} | (
        circle | fields
    )


def post_limits(desk, limits, path=PATH, **fields):
    return desk.http.post(path, json={"operator": "Operator 1", "limits": limits, **fields})


def test_registration_from_an_incident_tests_the_strength_that_was_shown(desk):
    early = build_source("0-1", x_m=190.0, strength_cps=50.0)
    desk.publish(build_decision(0, 1, early), build_decision(0, 2, build_source("0-1")))
    incident = desk.get_json(INCIDENT)
    limits = build_limits(
        x_m=incident["x_m"],
        y_m=incident["y_m"],
        radius_m=incident["suggested_radius_m"],
        max_strength_cps=incident["suggested_max_strength_cps"],
    )
    fields = {"incident": "0-1", "revision": incident["revision"]}
    for change, cause in (
        ({"x_m": 300}, "outside this area"),
        ({"max_strength_cps": 3}, "3.6 cps"),
    ):
        response = post_limits(desk, limits | change, **fields)
        assert (response.status_code, cause in response.json()["detail"]) == (422, True)
    first = post_limits(desk, limits, **fields).json()
    repeat = post_limits(desk, limits | {"expires_at": limits["expires_at"] + 0.3}, **fields).json()
    assert (first["id"], len(desk.get_json(PATH))) == (repeat["id"], 1)
    assert desk.get_json(INCIDENT)["attention"] == "explained"


def list_covers(desk, limits):
    incidents = desk.http.post(f"{PATH}/preview", json={"limits": limits}).json()
    return {incident["incident"]: incident["revision"] for incident in incidents}


def test_registration_quiets_only_the_open_alarms_that_it_names(desk):
    near, far = build_source("0-1"), build_source("far", x_m=300.0)
    desk.publish(build_decision(0, 1, near, far))
    limits = build_limits(source_count=2, max_strength_cps=100)
    covers = list_covers(desk, limits)
    path = f"{PATH}/{post_limits(desk, limits).json()['id']}"
    assert (list(covers), desk.get_json(INCIDENT)["needs_attention"]) == (["0-1"], True)
    later = build_source("later", y_m=80.0, first_s=9000, last_s=9030)
    desk.publish(build_decision(0, 2, replace(near, strength_cps=40.0), far, later))
    assert desk.get_json("/api/incidents/later")["attention"] == "explained"
    assert post_limits(desk, limits, path, covers=covers).status_code == 409
    post_limits(desk, limits, path, covers=list_covers(desk, limits)).raise_for_status()
    post_limits(desk, limits | {"name": "Renamed"}, path).raise_for_status()
    desk.restart()
    sounding = [item for item in desk.get_json("/api/incidents") if item["needs_attention"]]
    assert [item["incident"] for item in sounding] == ["far"]


def test_registration_at_a_desk_that_lacks_the_alarm_does_not_quiet_it(isolated_pair):
    first, second = isolated_pair.desks
    first.publish(build_decision(0, 1, build_source("0-1")))
    post_limits(second, build_limits()).raise_for_status()
    isolated_pair.exchange_records()
    assert first.get_json(INCIDENT)["needs_attention"]


def test_edit_that_exposes_old_evidence_starts_the_escalation_timeout(virtual_desk, clock):
    known = virtual_desk.append_record("known_source", limits=CLINIC)
    virtual_desk.report()
    clock.time_s += 3000
    edited_at, limits = clock.time_s, replace(CLINIC, max_strength_cps=1)
    virtual_desk.append_record("known_source", known.id, limits=limits, covers=("a",))
    for age_s, expected in ((59, "alarm"), (60, "escalated")):
        clock.time_s = edited_at + age_s
        for desk in (virtual_desk, virtual_desk.build_restarted()):
            assert (desk["a"].attention, desk["a"].attention_at) == (expected, edited_at)


def test_edit_keeps_the_id_and_refuses_a_stale_revision(desk):
    known_id = post_limits(desk, build_limits()).json()["id"]
    desk.publish(build_decision(0, 1, build_source("0-1", strength_cps=20.0)))
    assert desk.get_json(INCIDENT)["needs_attention"]
    path = f"{PATH}/{known_id}"
    limits = build_limits(max_strength_cps=30)
    covers = list_covers(desk, limits)
    post_limits(desk, limits, path, revision=known_id, covers=covers).raise_for_status()
    assert desk.get_json(INCIDENT)["known_source"] == "Clinic"
    assert post_limits(desk, build_limits(), path, revision=known_id).status_code == 409
    post_limits(desk, build_limits(y_m=300), path).raise_for_status()
    desk.restart()
    (known,) = desk.get_json(PATH, all=True)
    assert (known["id"], known["limits"]["y_m"]) == (known_id, 300)
    assert desk.get_json(INCIDENT)["needs_attention"]


def test_revocation_sounds_once_and_stays_searchable(desk):
    desk.publish(build_decision(0, 1, build_source("0-1")))
    known_id = post_limits(desk, build_limits(), text="Permit 7", incident="0-1").json()["id"]
    post_limits(desk, build_limits(name="Scanner", x_m=300))
    assert not desk.get_json(INCIDENT)["needs_attention"]
    assert desk.get_json("/api/regions/0")["verdict"] == "alarm"
    records = [desk.post_action(f"{PATH}/{known_id}/revoke") for _ in range(2)]
    assert records[0] == records[1]
    assert desk.get_json(INCIDENT)["needs_attention"]
    assert [known["limits"]["name"] for known in desk.get_json(PATH)] == ["Scanner"]
    (known,) = desk.get_json(PATH, all=True, q="PERMIT clinic")
    assert known["revoked_by"] == "Operator 1"
    assert post_limits(desk, build_limits(), f"{PATH}/{known_id}").status_code == 409


NO_CIRCLE = {"x_m": None, "y_m": None}
HOURS = {"weekdays": [0], "start": "06:00", "end": "18:00", "time_zone": "UTC"}


def test_invalid_limits_are_refused_in_a_sentence(desk):
    for fields, expected in [
        ({"expires_at": 1}, "is in the past"),
        ({"radius_m": 900}, "The field limits.radius_m must be at most 500."),
        ({"radius_m": 0}, "needs a radius_m above 0"),
        ({"name": " "}, "The field limits.name must be one line of text, and not blank."),
        ({"x_m": 5e6}, "outside the site"),
        ({"route_m": [[0, 0], [9, 9]]}, "exactly one area"),
        (NO_CIRCLE | {"polygon_m": [[0, 0], [9, 9]]}, "at least 3 items"),
        (NO_CIRCLE | {"polygon_m": [[0, 0], [9, 9], [9, 0], [0, 9]]}, "must not cross itself"),
        (NO_CIRCLE | {"polygon_m": [[0, 0], [0, 0], [0, 0]]}, "must enclose an area"),
        (NO_CIRCLE | {"polygon_m": [[0, 0], [9e3, 0], [0, 9e3]]}, "square metres"),
        ({"schedule": HOURS | {"start": "6 am"}}, "a time of day such as 06:30"),
        ({"schedule": HOURS | {"time_zone": "Mars"}}, "such as Europe/Amsterdam"),
        ({"schedule": HOURS | {"time_zone": "localtime"}}, "such as Europe/Amsterdam"),
        ({"schedule": HOURS | {"time_zone": "posix/UTC"}}, "such as Europe/Amsterdam"),
    ]:
        response = post_limits(desk, build_limits(**fields))
        assert response.status_code == 422
        assert expected in response.json()["detail"]
    assert desk.get_json(PATH, all=True) == []


@pytest.mark.parametrize(("x_m", "is_counted"), [(145.0, True), (160.0, False)])
def test_a_source_counts_until_its_whole_circle_is_outside_the_area(
    virtual_desk, clock, x_m, is_counted
):
    virtual_desk.append_record("known_source", limits=CLINIC)
    virtual_desk.report("a")
    virtual_desk.report("a", x_m=x_m)
    outside = virtual_desk.histories[0]["a"].source
    clock.time_s += 100
    virtual_desk.publish(0, outside, build_estimate("b", clock.time_s, x_m=80.0))
    assert virtual_desk["b"].needs_attention == is_counted


@pytest.mark.parametrize("ending", ["rename", "revocation"])
def test_the_end_of_a_version_that_never_explained_an_alarm_keeps_its_acknowledgement(desk, ending):
    desk.publish(build_decision(0, 1, build_source("0-1")))
    desk.post_action(f"{INCIDENT}/acknowledge")
    limits = build_limits()
    path = f"{PATH}/{post_limits(desk, limits).json()['id']}"
    if ending == "rename":
        post_limits(desk, limits | {"name": "Renamed"}, path).raise_for_status()
    else:
        desk.post_action(f"{path}/revoke")
    incident = desk.get_json(INCIDENT)
    assert (incident["attention"], incident["violation"]) == ("acknowledged", None)


def test_an_exceeded_count_is_previewed_and_is_not_quoted_as_current_after_an_edit(desk):
    def list_excess(limits):
        response = desk.http.post(f"{PATH}/preview/excess", json={"limits": limits, **fields})
        return [item["incident"] for item in response.json()]

    desk.publish(build_decision(0, 1, build_source("0-1"), build_source("0-1.1", x_m=130.0)))
    limits, fields = build_limits(), {"incident": "0-1"}
    assert list_excess(limits) == ["0-1", "0-1.1"]
    assert list_excess(limits | {"source_count": 2}) == list_excess(limits | {"radius_m": 25}) == []
    path = f"{PATH}/{post_limits(desk, limits, **fields).json()['id']}"
    assert desk.get_json(INCIDENT)["violation"] == "2 sources where Clinic has 1"
    desk.post_action(f"{INCIDENT}/acknowledge")
    post_limits(desk, limits | {"source_count": 2}, path).raise_for_status()
    incident = desk.get_json(INCIDENT)
    assert incident["violation"] == "2 sources where Clinic had 1 before its edit"
    assert incident["attention"] == "acknowledged"
