"""Files that each release wrote open whole, and a cluster continues from them."""

import itertools
import json
import math
import shutil
import subprocess
from contextlib import closing
from unittest import mock

import httpx
import msgspec
import numpy as np
import pytest

from gammamesh.cli.node import select_runner
from gammamesh.desk.client import DeskClient, DeskError, parse_events
from gammamesh.desk.store.database import open_store
from gammamesh.engine import RegionMonitor
from gammamesh.model.address import get_desk_address
from gammamesh.planning.deployment.plan_files import read_calibration, read_process_plan
from gammamesh.protocol.codec.frame import ADDRESSES
from gammamesh.protocol.mesh.tags import derive_detector_key
from gammamesh.simulator.launched import LaunchedCluster
from gammamesh.simulator.processes import GAMMAMESH_COMMAND
from tests.compatibility.record_release import (
    ACCEPTED,
    ATTACHMENTS,
    BACKED_UP_NAMES,
    EXTENDED_STOP_S,
    SCENARIO,
)
from tests.compatibility.release import RELEASES, extract_release
from tests.desk.scripted_desk import wait_until
from tests.protocol.link.network import RecordingStation

TIMEOUT_S = 180
CALIBRATION_S = SCENARIO["calibration_s"]
FIRST_SOURCE = SCENARIO["sources"][0]
COMMITTED_S = EXTENDED_STOP_S - 10
"""A follower may have stopped before it learned that a later decision was committed."""
RECEIPT_FIELDS = ("received_s", "received_at")
INCIDENT_FIELDS = ("incident", "opened_at", "first_s", "disposition", "acknowledged_by", "records")


@pytest.fixture(params=RELEASES)
def release(request, tmp_path):
    return extract_release(tmp_path, request.param)


@pytest.fixture
def responses(release):
    """What the release's desk returned just before it stopped."""
    return json.loads((release / "responses.json").read_text())


def select_like(actual, expected):
    """Return `actual` without the fields, at any depth, that `expected` does not have."""
    if isinstance(actual, dict) and isinstance(expected, dict):
        return {key: select_like(actual[key], expected[key]) for key in expected if key in actual}
    if isinstance(actual, list) and isinstance(expected, list):
        return [*map(select_like, actual, expected), *actual[len(expected) :]]
    return actual


def assert_starts_with(actual, expected):
    assert expected
    assert select_like(actual[: len(expected)], expected) == expected


def is_near(source, truth):
    return math.dist((source["x_m"], source["y_m"]), (truth["x_m"], truth["y_m"])) < 25


def run_gammamesh(directory, *arguments):
    command = [*GAMMAMESH_COMMAND, *map(str, arguments)]
    result = subprocess.run(command, cwd=directory, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def test_master_file_writes_the_same_stations_and_keys_again(release):
    def read_identities():
        plans = [read_process_plan(path.parent, path.stem) for path in paths]
        return [
            (plan.deployment_id, plan.config, station.link_keys, getattr(station, "layouts", None))
            for plan in plans
            for station in filter(None, (*plan.replicas, *plan.detectors, plan.desk))
        ]

    paths = list((release / "plan").glob("*.plan"))
    expected = read_identities()
    assert len(expected) == 6 + 49 + 1
    for path in paths:
        path.unlink()
    run_gammamesh(release, "plan", "site.csv", "plan", "--revise")
    assert read_identities() == expected


def test_one_revision_gives_every_detector_its_end_to_end_key(release):
    run_gammamesh(release, "plan", "site.csv", "plan", "--revise")
    plans = [read_process_plan(path.parent, path.stem) for path in release.glob("plan/*.plan")]
    keys = {item.layout.region: item.region_key for plan in plans for item in plan.replicas}
    detectors = [detector for plan in plans for detector in plan.detectors]
    assert len(set(keys.values()) - {b""}) == 2
    assert len(detectors) == 49
    for detector in detectors:
        assert detector.tag_key == derive_detector_key(keys[detector.region], detector.slot, 0)


def test_released_deployment_plan_drops_no_frame(release):
    plan = read_process_plan(release / "plan", "desk-0")
    assert plan.config.radio.loss_fraction == 0.02
    runner = select_runner(None)(plan)
    radio = runner.create_radio(get_desk_address(0), plan.desk.link_keys)
    radio.receive_frame = mock.Mock(return_value=(False, []))
    runner.add_station(RecordingStation(radio))
    frame = ADDRESSES.pack(radio.address, min(radio.link_keys)).ljust(40, b"\0")
    for time_s in range(5000):
        runner.host.receive_frame(frame, time_s)
    assert radio.receive_frame.call_count == 5000


def test_calibration_finds_a_source_that_appears_after_40_s(release):
    plan = read_process_plan(release / "cluster" / "plan", "desk-0")
    layout = plan.desk.layouts[0]
    state = read_calibration(release / "cluster" / "plan", 0)
    monitor = RegionMonitor(layout, plan.config.detection, state)
    counts = np.load(release / "counts.npy")[:, [spec.index for spec in layout.detectors]]
    decisions = []
    for time_s in range(CALIBRATION_S, FIRST_SOURCE["end_s"]):
        (slots,) = np.nonzero(counts[time_s] >= 0)
        times_s = np.full_like(slots, time_s)
        monitor.add_readings(slots, times_s, counts[time_s, slots].astype(np.int64))
        decisions += monitor.advance(time_s)
    assert "calibrating" not in {decision.reason for decision in decisions}
    alarm = next(decision for decision in decisions if decision.sources)
    assert alarm.time_s >= FIRST_SOURCE["start_s"]
    assert is_near({"x_m": alarm.sources[0].x_m, "y_m": alarm.sources[0].y_m}, FIRST_SOURCE)


@pytest.mark.parametrize("node_name", ["node-0", "node-1", "node-2"])
def test_each_node_database_holds_the_readings_that_alarms_cite(release, responses, node_name):
    for decisions in responses["decisions"]:
        alarm = [item for item in decisions if item["sources"] and item["time_s"] < COMMITTED_S][-1]
        options = ["--plan", "cluster/plan", "--nodes", f"cluster/{node_name}", "--no-recompute"]
        report = run_gammamesh(release, "audit", alarm["region"], alarm["sequence"], *options)
        cited_count = sum(batch["last_s"] - batch["first_s"] + 1 for batch in alarm["batches"])
        assert f"{cited_count} cited readings, 0 missing" in report


def test_export_returns_the_counts_that_the_detectors_sent(release, responses):
    counts = np.load(release / "counts.npy")
    end_s = max(decisions[-1]["time_s"] for decisions in responses["decisions"]) - 30
    for name in ("node-0", "node-1", "node-2"):
        options = ["--plan", "cluster/plan", "--from", CALIBRATION_S + 30, "--to", end_s]
        run_gammamesh(release, "export", name, "--nodes", f"cluster/{name}", *options)
        exported = np.genfromtxt(release / name / "counts.csv", int, delimiter=",", skip_header=1)
        assert np.array_equal(exported[:, 1:], counts[CALIBRATION_S + 30 : end_s])


def test_backups_are_restored_whole(tmp_path):
    release = extract_release(tmp_path, "0.5.0")
    responses = json.loads((release / "responses.json").read_text())
    for name in BACKED_UP_NAMES:
        shutil.rmtree(release / "cluster" / name)
        run_gammamesh(release, "restore", f"backups/{name}", "--data", f"cluster/{name}")
    test_each_node_database_holds_the_readings_that_alarms_cite(release, responses, "node-0")
    directory = release / "cluster" / "desk-0"
    contents = {path.read_bytes() for path in directory.glob("attachments/*")}
    assert contents == set(ATTACHMENTS.values())
    plan = read_process_plan(release / "cluster" / "plan", "desk-0")
    with closing(open_store(directory, f"{plan.deployment_id}/desk", 2)) as store:
        records = json.loads(msgspec.json.encode(store.initial.records))
    assert_starts_with(records, responses["records"])


def check_stored_desk(client, responses):
    for region, decisions in enumerate(responses["decisions"]):
        assert_starts_with(client.get_json(f"/api/regions/{region}/decisions"), decisions)
    assert_starts_with(client.get_json("/api/records")["records"], responses["records"])
    assert_starts_with(client.get_json("/api/known-sources"), responses["known_sources"])
    inspections = client.get_json("/api/inspections", all="true")
    assert {item["id"] for item in inspections} >= {i["id"] for i in responses["inspections"]}
    for incident in responses["incidents"]:
        expected = {key: incident[key] for key in INCIDENT_FIELDS}
        if incident["state"] == "signal_lost":
            # Since 0.4.0 the loss needs an acknowledgement of its own.
            del expected["acknowledged_by"]
        actual = client.get_json(f"/api/incidents/{incident['incident']}")
        assert select_like(actual, expected) == expected
        assert (actual["state"] == "closed") == (incident["state"] == "closed")
    report = client.get_json("/api/report")
    assert sum(item["count"] for item in report["incidents"].values()) >= len(
        responses["incidents"]
    )
    if "handovers" in responses:
        assert_starts_with(client.get_json("/api/handovers"), responses["handovers"])
        check_acceptances(client, responses["acceptances"])


def check_acceptances(client, recorded):
    """A revocation is sent to each region that can see its circle, so `regions` may grow."""

    def list_settled_acceptances():
        acceptances = client.get_json("/api/acceptances", all="true")
        return all(item["state"] != "revoking" for item in acceptances) and acceptances

    for actual, expected in zip(wait_until(list_settled_acceptances), recorded, strict=True):
        assert set(actual["regions"]) >= set(expected["regions"])
        # Before 0.4.0 the list read the clock a few milliseconds before the record did.
        created_at = pytest.approx(expected["created_at"], abs=0.05)
        expected = expected | {"regions": actual["regions"], "created_at": created_at}
        assert select_like(actual, expected) == expected


def check_logins_and_messages(url, operator_token, responses):
    def request(path, token):
        headers = {"Authorization": f"Bearer {token}"}
        return httpx.get(f"{url}/api/{path}", headers=headers, trust_env=False, timeout=TIMEOUT_S)

    for key, message in responses.get("cap_messages", {}).items():
        assert request(f"cap/{key}", operator_token).text == message
    for record in responses["records"]:
        if attachment := record.get("attachment"):
            content = request(f"attachments/{attachment['sha256']}", operator_token).content
            assert content == ATTACHMENTS[attachment["name"]]
    if "logins" in responses:
        assert_starts_with(request("logins", operator_token).json(), responses["logins"])
        statuses = [request("session", token).status_code for token in responses["login_tokens"]]
        assert statuses == [200, 401]


def check_cursor(cluster, responses):
    expected = [
        (region, decision["sequence"])
        for region, decisions in enumerate(responses["decisions"])
        for decision in decisions[responses["cursor_sequences"][region] :]
    ]
    headers = {
        "Authorization": f"Bearer {cluster.description.token}",
        "Last-Event-ID": responses["cursor"],
    }
    url = f"{cluster.description.desk_url}/api/events"
    with httpx.stream("GET", url, headers=headers, trust_env=False, timeout=TIMEOUT_S) as response:
        events = parse_events(response.raise_for_status().iter_bytes())
        decisions = (json.loads(event["data"]) for event in events if "data" in event)
        keys = ((decision["region"], decision["sequence"]) for decision in decisions)
        stored_keys = (key for key in keys if key[1] <= len(responses["decisions"][key[0]]))
        assert sorted(itertools.islice(stored_keys, len(expected))) == expected != []


def count_decisions(client, path):
    """A desk answers 503 until it has fetched the decisions that its peer has published."""
    try:
        return len(client.get_json(path))
    except DeskError as error:
        if error.status_code != 503:
            raise
        return 0


def check_refilled_desk(client, responses):
    """A desk without a disk has the decisions from the nodes, and the records from its peer."""
    for region, decisions in enumerate(responses["decisions"]):
        path = f"/api/regions/{region}/decisions"
        wait_until(lambda: count_decisions(client, path) >= len(decisions), TIMEOUT_S)  # noqa: B023
        expected = [
            {k: v for k, v in item.items() if k not in RECEIPT_FIELDS} for item in decisions
        ]
        assert_starts_with(client.get_json(path), expected)
    expected_ids = {record["id"] for record in responses["records"]}
    wait_until(
        lambda: expected_ids <= {r["id"] for r in client.get_json("/api/records")["records"]}
    )


@pytest.mark.live
def test_cluster_continues_from_the_released_directory(release, responses):
    def find_later_alarm():
        incidents = client.get_json("/api/incidents")
        return next((item for item in incidents if is_near(item, later_source)), None)

    later_source = json.loads((release / "scenario.json").read_text())["sources"][-1]
    shutil.rmtree(release / "cluster" / "desk-1")
    token = json.loads((release / "cluster" / "credentials.json").read_text())["viewer_token"]
    files = ["--site", release / "site.csv", "--counts", release / "counts.npy"]
    options = ["--config", release / "config.toml", "--calibration-s", CALIBRATION_S, "--speed", 6]
    with LaunchedCluster(release / "cluster", [*files, *options]) as cluster:
        assert 960 <= cluster.clock.site_origin_s < later_source["start_s"]
        desk_url, operator_token = cluster.description.desk_url, cluster.description.token
        client = DeskClient(desk_url, token)
        check_stored_desk(DeskClient(desk_url, operator_token), responses)
        check_logins_and_messages(desk_url, operator_token, responses)
        check_cursor(cluster, responses)
        check_refilled_desk(DeskClient(cluster.processes["desk-1"].url, operator_token), responses)
        incident = wait_until(find_later_alarm, TIMEOUT_S)
        assert incident["needs_attention"]
        assert incident["incident"] not in {item["incident"] for item in responses["incidents"]}
        (threat,) = (item for item in responses["incidents"] if item["disposition"] == "threat")
        threat = client.get_json(f"/api/incidents/{threat['incident']}")
        assert (threat["state"], threat["disposition"]) == ("active", "threat")
        active = [item for item in client.get_json("/api/incidents") if item["state"] == "active"]
        assert not any(is_near(item, ACCEPTED) for item in active)
        records = client.get_json("/api/regions/0/readings", first_s=850, last_s=860)
    counts = np.load(release / "counts.npy")
    archived = {int(record["detector"][1:]): record["counts"] for record in records}
    assert len(archived) >= 24
    assert archived == {index: counts[850:861, index].tolist() for index in archived}
    assert "calibrating" not in {decision["reason"] for decision in cluster.decisions}
    assert list(release.rglob("*.corrupt-*")) == []


def test_one_revision_gives_the_desks_a_signing_key(release):
    assert read_process_plan(release / "plan", "desk-0").desk.signing_key == b""
    run_gammamesh(release, "plan", "site.csv", "plan", "--revise")
    key = read_process_plan(release / "plan", "desk-0").desk.signing_key
    assert len(key) == 16
    assert [path.stem for path in release.glob("plan/*.plan") if key in path.read_bytes()] == [
        "desk-0"
    ]
