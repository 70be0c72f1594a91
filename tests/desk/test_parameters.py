"""No query parameter is ignored, and the history can be limited to a period."""

import csv
import io
from datetime import UTC, datetime, timedelta, timezone

import pytest
from msgspec.structs import replace

from gammamesh.runtime.clock import SiteClock
from tests.desk.scripted_desk import build_decision, build_source

DAY_S = 86_400


@pytest.fixture
def history_desk(create_desk):
    """Its incident 0-1 opened two days before its incident 1-1."""
    desk = create_desk().start()
    old_s = int(desk.clock.read_site_time()) - 2 * DAY_S
    desk.publish(build_decision(0, 1, build_source("0-1"), time_s=old_s))
    desk.publish(build_decision(1, 1, build_source("1-1", y_m=600.0)))
    return desk


def list_exported_ids(desk, **parameters):
    """Return the ids, which the list and both exports must agree on."""
    ids = [item["incident"] for item in desk.get_json("/api/incidents", **parameters)]
    features = desk.get_json("/api/incidents.geojson", **parameters)["features"]
    text = desk.http.get("/api/incidents.csv", params=parameters).content.decode("utf-8-sig")
    assert [item["id"] for item in features] == ids
    assert [row["incident"] for row in csv.DictReader(io.StringIO(text))] == ids
    return ids


def test_from_and_to_limit_the_list_and_the_exports(history_desk):
    yesterday = datetime.now(UTC) - timedelta(days=1)
    shifted = yesterday.astimezone(timezone(timedelta(hours=2)))
    for value in yesterday.date().isoformat(), shifted.isoformat(), yesterday.timestamp():
        assert list_exported_ids(history_desk, **{"from": value}) == ["1-1"]
        assert list_exported_ids(history_desk, to=value) == ["0-1"]
    assert list_exported_ids(history_desk, q="1-1") == ["1-1"]


def test_the_period_applies_to_other_collections(desk):
    created_at = desk.post_action("/api/handover")["created_at"]
    counts = [len(desk.get_json("/api/handovers", to=created_at + step_s)) for step_s in (-1, 1)]
    assert counts == [0, 1]


def test_search_finds_a_position_as_the_console_shows_it(history_desk):
    incident = history_desk.get_json("/api/incidents/1-1")
    position = f"{incident['latitude']:.5f}, {incident['longitude']:.5f}"
    assert list_exported_ids(history_desk, q=position) == ["1-1"]


@pytest.mark.parametrize(
    ("words", "expected_ids"),
    [
        ("9 Sept 2024, 08:05:01 GMT-7", ["0-1"]),
        ("2024-09-19", ["1-1"]),
        ("19 September", ["1-1"]),
        ("8:05", ["0-1", "1-1"]),
        ("9 Sep 2023", []),
        ("15:05", []),
        ("51.9011", ["0-1"]),
        ("van, 23:59", ["1-1"]),
    ],
)
def test_search_finds_a_local_date_or_time_and_a_rounded_latitude(create_desk, words, expected_ids):
    desk = create_desk(clock=SiteClock()).start()
    for region, day in enumerate((9, 19)):
        time_s = int(datetime(2024, 9, day, 15, 5, tzinfo=UTC).timestamp())
        source = build_source(f"{region}-1", y_m=120.0 + 500 * region)
        desk.publish(build_decision(region, 1, source, time_s=time_s))
    note = desk.desk.log.build_record("note", "1-1", "A", None, text="A van, at 23:59")
    desk.merge_records([replace(note, created_at=time_s + 600.0)])
    assert list_exported_ids(desk, q=words, time_zone="America/Los_Angeles") == expected_ids


@pytest.mark.parametrize(
    ("query", "cause"),
    [
        ("from=yesterday", "parameter from is invalid"),
        ("from=2027-02-01&to=2027-01-01", "must be later"),
        ("since=2027-01-01", "since is unknown. This request takes: all, from, q, time_zone, to."),
        ("all=true&all=false", "all may be given only once"),
    ],
)
def test_an_export_refuses_a_parameter_that_it_cannot_apply(desk, query, cause):
    response = desk.http.get(f"/api/incidents.csv?{query}")
    assert (response.status_code, cause in response.json()["detail"]) == (422, True)


def test_every_route_refuses_an_unknown_parameter(desk):
    for template, operations in desk.get_json("/openapi.json")["paths"].items():
        path = "/".join("0" if "{" in part else part for part in template.split("/"))
        for method in operations:
            response = desk.http.request(method, path, params={"lmit": 1})
            assert "lmit is unknown" in response.json()["detail"], (method, template)


def test_the_csv_says_when_an_incident_closed_and_who_decided(history_desk):
    desk = history_desk
    desk.publish(build_decision(0, 2))
    record = desk.post_action("/api/incidents/0-1/disposition", "A", disposition="false")
    closed = datetime.fromtimestamp(record["created_at"], UTC).isoformat(timespec="seconds")
    rows = csv.DictReader(io.StringIO(desk.http.get("/api/incidents.csv?all=true").text))
    assert [(row["closed_utc"], row["closed_by"]) for row in rows] == [(closed, "A"), ("", "")]
