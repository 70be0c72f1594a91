"""The reader commands, credentials, TLS and outline files."""

import json
import stat
import subprocess
import sys
from contextlib import closing

import pytest

from gammamesh.cli.desk_access import connect_desk
from gammamesh.desk.client import check_url
from gammamesh.desk.credentials import CREDENTIALS_FILE_NAME, load_credentials
from gammamesh.desk.geography import Geography
from gammamesh.desk.http.server import open_listener
from gammamesh.desk.site_map import read_outlines
from gammamesh.model.decision import Reason
from gammamesh.model.errors import InputError
from tests.desk.scripted_desk import (
    CREDENTIALS,
    CRS,
    build_decision,
    build_plan,
    build_source,
)


def build_command(desk, *arguments, token=CREDENTIALS.viewer_token):
    return [sys.executable, "-m", "gammamesh", *arguments, "--url", desk.url, "--token", token]


def run_command(desk, *arguments, timeout=None, **options):
    return subprocess.run(
        build_command(desk, *arguments, **options), capture_output=True, text=True, timeout=timeout
    )


def test_status_and_decisions_print_text_and_json(desk):
    desk.publish(build_decision(0, 1), build_decision(0, 2, build_source("0-2")))
    text = run_command(desk, "status").stdout
    assert text.startswith("1 alarm, 3 undecided, 0 clear\nincident 0-2 (active, NOT ACKNOWLEDGED)")
    assert json.loads(run_command(desk, "status", "0", "--json").stdout)["verdict"] == "alarm"
    assert "region 0 #2  ALARM" in run_command(desk, "decisions", "0", "--after", "1").stdout
    lines = run_command(desk, "decisions", "0", "--json").stdout.splitlines()
    assert list(map(json.loads, lines)) == desk.get_json("/api/regions/0/decisions")


@pytest.mark.parametrize("arguments", [["status"], ["watch"], ["login", "add", "Operator 1"]])
def test_a_desk_of_an_earlier_release_is_refused_before_any_action(start_server, arguments):
    server = start_server(body=b"[]")
    result = run_command(server, *arguments, timeout=60)
    assert (result.returncode, result.stdout, server.methods) == (2, "", ["GET"])
    assert result.stderr.endswith(f"0.4.0 or earlier. Upgrade the desk at {server.url}.\n")


def test_watch_prints_decisions_and_reports_outages(desk):
    desk.publish(build_decision(0, 1))
    command = build_command(desk, "watch", "--json")
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    ) as process:
        try:
            assert json.loads(process.stdout.readline())["sequence"] == 1
            desk.link.lost_regions.add(0)
            assert "region 0 is now UNDECIDED: A majority" in process.stderr.readline()
            desk.stop()
            assert "NO CONNECTION" in process.stderr.readline()
            desk.start().publish(build_decision(0, 2))
            assert json.loads(process.stdout.readline())["sequence"] == 2
        finally:
            process.terminate()


def test_watch_prints_an_alarm_that_replaces_a_lost_decision(desk):
    desk.publish(build_decision(0, 1))
    command = build_command(desk, "watch", "--json")
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert "is_replacement" not in json.loads(process.stdout.readline())
            desk.replace_decisions(build_decision(0, 1, build_source("0-1"), epoch=1))
            desk.publish(build_decision(0, 2, epoch=1))
            record = json.loads(process.stdout.readline())
            assert (record["verdict"], record.get("is_replacement")) == ("alarm", True)
        finally:
            process.terminate()


def test_resume_needs_an_operator_and_a_waiting_region_and_is_recorded(desk):
    arguments = ("resume", "1", "--operator", "Operator 1", "--text", "node-3 burnt")
    refused = run_command(desk, *arguments, token=CREDENTIALS.operator_token)
    assert (refused.returncode, "does not wait at a log gap" in refused.stderr) == (2, True)
    desk.link.status_changes[1] = {"reason": Reason.LOG_GAP, "leader_rank": None}
    assert "HTTP 403" in run_command(desk, *arguments).stderr
    assert desk.get_json("/api/regions")[1]["reason"] == "log_gap"
    result = run_command(desk, *arguments, token=CREDENTIALS.operator_token)
    assert (result.returncode, "region 1 has resumed" in result.stdout) == (0, True)
    (record,) = desk.desk.log.by_kind["resume"]
    assert (record.operator, record.text, record.regions) == ("Operator 1", "node-3 burnt", (1,))


def test_wrong_token_and_stopped_desk_exit_with_one_message(desk):
    refused = run_command(desk, "watch", token="wrong")
    desk.stop()
    for result, cause in ((refused, "HTTP 401"), (run_command(desk, "status"), "no answer")):
        assert (result.returncode, result.stderr.count("\n")) == (2, 1)
        assert cause in result.stderr


def test_credentials_are_private_stable_and_unique(tmp_path):
    credentials = load_credentials(tmp_path / "a")
    path = tmp_path / "a" / CREDENTIALS_FILE_NAME
    assert stat.S_IMODE(path.stat().st_mode) == 0o600
    assert load_credentials(tmp_path / "a") == credentials != load_credentials(tmp_path / "b")
    path.write_text(path.read_text().replace(credentials.viewer_token, ""))
    with pytest.raises(InputError, match="viewer_token"):
        load_credentials(tmp_path / "a")


def test_plain_http_is_refused_off_loopback(monkeypatch):
    monkeypatch.setattr("socket.create_server", lambda *_, **__: pytest.fail("a socket was bound"))
    with pytest.raises(InputError, match="needs --tls-certificate"):
        open_listener("desk.invalid", 0)
    with pytest.raises(InputError, match="use https"):
        check_url("http://desk.invalid:8600", "--peer")


def test_outlines_in_degrees_are_projected_and_those_in_metres_are_kept(tmp_path):
    path = tmp_path / "outlines.geojson"
    geography = Geography(build_plan().layouts, CRS)
    path.write_text(json.dumps({"type": "LineString", "coordinates": [[4.1, 51.9], [4.1, 51.901]]}))
    (outline,) = read_outlines(path, geography)
    assert outline.paths[0][1] == pytest.approx((0, 111.3), abs=0.1)
    ring = [[0, 0], [400, 0], [0, 400], [0, 0]]
    path.write_text(json.dumps({"type": "MultiPolygon", "coordinates": [[ring], [ring]]}))
    assert [outline.paths[0][1] for outline in read_outlines(path, geography)] == [(400, 0)] * 2
    path.write_text(json.dumps({"type": "Polygon", "coordinates": [1, 2]}))
    with pytest.raises(InputError, match="not valid GeoJSON"):
        read_outlines(path, geography)
    path.write_text(json.dumps({"type": "featurecollection", "features": []}))
    with pytest.raises(InputError, match="unknown type 'featurecollection'"):
        read_outlines(path, geography)


def test_status_that_waits_in_vain_names_the_cause(desk):
    desk.link.lost_regions.add(0)
    result = run_command(desk, "status", "0", "--wait-s", "0")
    assert (result.returncode, result.stdout) == (1, "")
    assert "not ready after 0 s: region 0 has no leader" in result.stderr


def test_a_url_option_overrides_the_data_directory_but_the_variable_does_not(tmp_path, monkeypatch):
    stored_url, variable_url, option_url = (f"https://127.0.0.{n}:8600" for n in (1, 2, 3))
    (tmp_path / "desk.json").write_text(json.dumps({"url": stored_url, "viewer_token": "v" * 40}))
    monkeypatch.setenv("GAMMAMESH_URL", variable_url)
    for url, expected in (None, stored_url), (variable_url, stored_url), (option_url, option_url):
        with closing(connect_desk(tmp_path, url, None)) as client:
            assert client.url == expected
