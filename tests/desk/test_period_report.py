"""Causes of dispositions, and the report of a period."""

import csv
import io
import itertools
import subprocess
import time
from datetime import datetime, timedelta
from zoneinfo import ZoneInfo

import pytest
from lxml import html
from msgspec import to_builtins
from msgspec.structs import replace

from gammamesh.desk.site_map import Outline
from gammamesh.runtime.clock import SiteClock
from gammamesh.simulator.processes import GAMMAMESH_COMMAND
from tests.desk.scripted_desk import (
    CREDENTIALS,
    build_decision,
    build_plan,
    build_source,
    wait_until,
)
from tests.desk.test_known_sources import CLINIC

ZONE = ZoneInfo("Europe/Amsterdam")
MARCH = {"from": "2024-03-01", "to": "2024-04-01", "time_zone": ZONE.key}
"""Its last day has 23 hours."""
PLACE = "=<script>Yard</script>"
YARD = Outline("yard", PLACE, True, [[(0, 0), (300, 0), (300, 300), (0, 300), (0, 0)]])
DISPOSITION = "/api/incidents/0-1/disposition"


def add_incident(desks, opened, region=0, delays_s=(), **fields):
    """Its signal lasts 60 s. `delays_s` are those of its acknowledgement and its disposition."""
    time_s, sequence = int(opened.timestamp()) - 1, desks[0].link.get_sequence(region) + 1
    incident_id, y_m = f"{region}-{sequence}", 120.0 + 600 * region
    source = build_source(incident_id, y_m=y_m, first_s=time_s - 30, last_s=time_s)
    ending = build_decision(region, sequence + 1, time_s=time_s + 60)
    for desk in desks:
        desk.publish(build_decision(region, sequence, source), ending)
    log, seen = desks[0].desk.log, desks[0].desk.incidents.entries[incident_id].revision
    records = (
        log.build_record("acknowledgement", incident_id, "A", None, seen=seen),
        log.build_record("disposition", incident_id, "A", None, seen=seen, **fields),
    )
    desks[0].merge_records(
        [
            replace(record, created_at=opened.timestamp() + delay_s)
            for record, delay_s in zip(records, delays_s, strict=False)
        ]
    )
    return incident_id


@pytest.fixture
def month_desks(create_desk):
    """One incident just after each midnight of March, and one on either side of the month."""
    options = {"clock": SiteClock(), "outlines": [YARD]}
    desks = [create_desk(plan=build_plan(desk_index=index), **options) for index in range(2)]
    for desk, peer in itertools.permutations(desks):
        desk.options["peer_urls"] = (peer.url,)
        desk.start().publish(*(build_decision(region, 1) for region in range(4)))
    start = datetime(2024, 3, 1, tzinfo=ZONE)
    add_incident(desks, start - timedelta(seconds=1), 0, (1, 2), disposition="false")
    for day in range(31):
        fields = {"disposition": "innocent", "cause": "medical" if day < 20 else "norm"}
        delays_s = (day + 1, 50 + 10 * day)
        add_incident(desks, start + timedelta(days=day), day % 2, delays_s, **fields)
    last_hour = datetime(2024, 3, 31, 23, tzinfo=ZONE)
    add_incident(desks, last_hour, 0, (5, 9), disposition="innocent", cause="test")
    add_incident(desks, last_hour + timedelta(minutes=10))
    threat_id = add_incident(desks, last_hour + timedelta(seconds=3599), 1, (32,))
    add_incident(desks, last_hour + timedelta(hours=1), 0, (1, 2), disposition="false")
    path = f"/api/incidents/{threat_id}/disposition"
    finding = {"nuclide": "=Cs-137", "dose_rate_usv_h": 12.5, "container": "<b>MSCU 1</b>"}
    desks[0].post_action(path, disposition="threat", cause="illicit", **finding)
    desks[0].post_action(path, disposition="resolved")
    wait_until(lambda: desks[1].desk.log.by_id.keys() == desks[0].desk.log.by_id.keys())
    return desks


def test_a_month_with_a_clock_change_has_exact_counts_on_both_desks(month_desks):
    first, second = (desk.get_json("/api/report", **MARCH) for desk in month_desks)
    assert first["incidents"] == second["incidents"]
    assert first["to_at"] - first["from_at"] == (31 * 24 - 1) * 3600
    summary = first["incidents"]["operations"]
    assert [item["count"] for item in first["incidents"].values()] == [33, 1, 0]
    assert summary["by_cause"] == {"medical": 20, "norm": 11, "illicit": 1, "not_stated": 1}
    assert summary["by_place"] == {
        PLACE: {"medical": 10, "norm": 6, "not_stated": 1},
        "Region 1": {"medical": 10, "norm": 5, "illicit": 1},
    }
    assert list(summary["by_day"].values()) == [1] * 30 + [3]
    assert (summary["open_count"], summary["by_outcome"]["threat"]) == (1, 1)
    (threat,) = summary["threats"]
    assert (threat["is_resolved"], threat["nuclide"]) == (True, "=Cs-137")
    acknowledgement, _, closing = (list(item.values()) for item in summary["delays"].values())
    assert (acknowledgement, closing[:4]) == ([32, 1, 16.5, 31, 32], [32, 1, 205, 350])


def test_the_command_writes_html_and_csv_in_which_text_stays_text(month_desks, tmp_path):
    options = ["--url", month_desks[1].url, "--token", CREDENTIALS.viewer_token]
    command = [*GAMMAMESH_COMMAND, "report", "--from", MARCH["from"], "--to", MARCH["to"], *options]
    subprocess.run(["env", f"TZ={ZONE.key}", *command], cwd=tmp_path, check=True)
    page = html.parse(tmp_path / "report.html").getroot()
    for text in PLACE, "Illicit, =Cs-137, 12.5 µSv/h, <b>MSCU 1</b>", "2024-04-01 00:00:00 CEST":
        assert text in page.text_content()
    assert page.findall(".//script") == []
    summary, incidents = (
        list(csv.reader(io.StringIO((tmp_path / name).read_text("utf-8-sig"))))
        for name in ("report.csv", "report-incidents.csv")
    )
    assert ["operations", "place", f"'{PLACE}", "medical", "10"] in summary
    assert [cell for row in summary + incidents for cell in row if cell.startswith("=")] == []
    last = dict(zip(incidents[0], incidents[-1], strict=True))
    assert (len(incidents), last["cause"], last["acknowledgement_delay_s"]) == (
        35,
        "illicit",
        "32.0",
    )
    for options, cause in (
        ([], "or --force"),
        (["--force", "--time-zone", "Mars"], "IANA name"),
        (["--force", "--from", "2024"], "--from 2024: expected a date"),
        (["-o", "absent/a"], "a directory that exists"),
        (["--force", "--from", "20240402"], "must be later"),
    ):
        result = subprocess.run(command + options, cwd=tmp_path, capture_output=True, text=True)
        assert (result.returncode, cause in result.stderr) == (2, True)
    subprocess.run(
        [*command, "--force", "--from", "2024-03-31 22:00", "--time-zone", ZONE.key],
        cwd=tmp_path,
        check=True,
    )
    assert (tmp_path / "report-incidents.csv").read_text().count("operations") == 2


def test_escalations_and_drills_are_counted_by_a_desk_that_saw_neither(isolated_pair):
    first, second = isolated_pair.desks
    real, drilled = (build_decision(r, 1, build_source(f"{r}-1", y_m=600.0 * r)) for r in range(2))
    first.publish(real)
    first.desk.incidents.mark_escalated("0-1")
    wait_until(lambda: first.desk.log.by_kind["escalation"])
    first.options["is_drill"] = True
    first.restart()
    first.publish(drilled)
    wait_until(lambda: "drill.1-1" in first.desk.log.by_id)
    second.publish(real)
    wait_until(lambda: second.desk.outbox.notifications)
    second.options["is_drill"] = True
    second.restart()
    second.publish(drilled)
    isolated_pair.exchange_records()
    for desk in first, second:
        summaries = desk.get_json("/api/report")["incidents"].values()
        counts = [(item["count"], item["escalated_count"]) for item in summaries]
        assert counts == [(1, 1), (0, 0), (1, 0)]


def test_a_known_sources_visit_is_counted_and_needs_no_response(desk):
    limits = replace(CLINIC, expires_at=time.time() + 3600, is_recurring=True)
    desk.merge_records([desk.desk.log.build_record("known_source", "", "A", None, limits=limits)])
    source = build_source("0-1", first_s=3890, last_s=3900)
    desk.publish(build_decision(0, 1, source), build_decision(0, 2, time_s=3950))
    summary = desk.get_json("/api/report")["incidents"]["operations"]
    assert (summary["by_known_source"], summary["by_cause"]) == ({"Clinic": 1}, {"known_source": 1})
    assert summary["delays"]["acknowledgement"]["pending_count"] == 0


@pytest.mark.parametrize(
    ("fields", "cause"),
    [
        ({"cause": "illicit"}, "An illicit source is a threat"),
        ({"cause": "banana"}, "cause cannot be 'banana'"),
        ({"dose_rate_usv_h": -1}, "dose_rate_usv_h must be at least 0"),
        ({"container": "a\nb"}, "container must be one line"),
    ],
)
def test_an_invalid_finding_is_refused(desk, fields, cause):
    desk.publish(build_decision(0, 1, build_source("0-1")))
    response = desk.http.post(DISPOSITION, json={"operator": "A", "disposition": "false", **fields})
    assert (response.status_code, cause in response.json()["detail"]) == (422, True)


def test_a_later_disposition_replaces_the_finding(desk):
    desk.publish(build_decision(0, 1, build_source("0-1")))
    desk.post_action(DISPOSITION, disposition="threat", cause="illicit", nuclide="Cs-137")
    desk.post_action(DISPOSITION, disposition="innocent", cause="medical", dose_rate_usv_h=0)
    incident = desk.get_json("/api/incidents/0-1")
    assert [incident[name] for name in ("cause", "nuclide", "dose_rate_usv_h")] == [
        "medical",
        None,
        0,
    ]


@pytest.mark.parametrize("query", ["", "from=2900-01-01", "from=0001-01-01&to=9999-12-31"])
def test_any_period_gives_a_page_even_without_incidents(desk, query):
    desk.publish(*(build_decision(region, 1) for region in range(4)))
    response = desk.http.get(f"/api/report.html?{query}&time_zone=Pacific/Auckland")
    assert "There was no incident" in response.raise_for_status().text


def read_incident_row(desk, incident_id):
    rows = csv.DictReader(io.StringIO(desk.http.get("/api/incidents.csv?all=true").text[1:]))
    return next(row for row in rows if row["incident"] == incident_id)


def test_a_correction_keeps_the_closing_and_the_fields_that_it_omits(create_desk):
    desk = create_desk(clock=SiteClock()).start()
    finding = {"cause": "medical", "nuclide": "I-131", "dose_rate_usv_h": 0.35, "container": "A 1"}
    opened = datetime(2024, 3, 1, tzinfo=ZONE)
    incident_id = add_incident([desk], opened, 0, (1, 270), disposition="innocent", **finding)
    path = f"/api/incidents/{incident_id}"
    desk.post_action(
        f"{path}/disposition", "B", disposition="innocent", cause="norm", container=None
    )
    assert [desk.get_json(path)[name] for name in finding] == ["norm", "I-131", 0.35, None]
    desk.post_action(f"{path}/disposition", "B", disposition="false")
    row = read_incident_row(desk, incident_id)
    assert (float(row["closing_delay_s"]), row["closed_by"]) == (270, "A")
    assert desk.get_json(f"{path}/closing")["closed_at"] == opened.timestamp() + 270

    desk.post_action(f"{path}/disposition", "B", disposition="threat")
    assert desk.get_json(f"{path}/closing") is None
    record = desk.post_action(f"{path}/disposition", "C", disposition="resolved")
    expected = {"closed_at": record["created_at"], "closed_by": "C"}
    assert desk.get_json(f"{path}/closing") == expected


@pytest.mark.parametrize("field", ["incident", "covers"])
def test_an_earlier_incidents_registration_is_no_first_response(desk, field):
    limits = to_builtins(replace(CLINIC, expires_at=time.time() + 3600, is_recurring=True))
    desk.publish(build_decision(0, 1, build_source("0-1")))
    known = desk.post_action("/api/known-sources", limits=limits, incident="0-1")
    strong = build_source("0-3", strength_cps=400.0, first_s=4700, last_s=4731)
    desk.publish(build_decision(0, 2), build_decision(0, 3, strong))
    incident = desk.get_json("/api/incidents/0-3")
    assert incident["needs_attention"]
    time.sleep(0.3)
    edit = desk.post_action(
        f"/api/known-sources/{known['id']}",
        limits=limits | {"max_strength_cps": 2000},
        **{field: "0-3" if field == "incident" else {"0-3": incident["revision"]}},
    )
    delay_s = float(read_incident_row(desk, "0-3")["acknowledgement_delay_s"])
    assert delay_s == pytest.approx(edit["created_at"] - incident["opened_at"], abs=0.06)
