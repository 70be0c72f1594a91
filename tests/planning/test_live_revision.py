"""Running deployments of real processes go through rolling revisions."""

import math
import shutil
import signal
from contextlib import closing

import httpx
import msgspec
import numpy as np
import pytest

from gammamesh.desk.client import parse_events
from gammamesh.desk.credentials import load_credentials
from gammamesh.importers.site_file import write_site
from gammamesh.planning.deployment.master import read_master
from gammamesh.simulator.ground_truth.scenario import Scenario, SourceTruth
from gammamesh.simulator.ground_truth.world import World
from tests.planning.installation import Installation
from tests.planning.sites import build_lattice, build_site, edit_site

pytestmark = pytest.mark.live

ROLES = {"desk": "desk", "n0": "node", "n1": "node", "n2": "node", "simulator": "detectors"}
SPEED = 4


@pytest.fixture
def installation(tmp_path):
    with closing(Installation(tmp_path, SPEED)) as installation:
        yield installation


def read_events(installation, desk_name, cursor, expected_decisions):
    """Return the decisions after `cursor` until all expected ones have come, and the last id."""
    token = load_credentials(installation.directory).viewer_token
    headers = {"Authorization": f"Bearer {token}"} | ({"Last-Event-ID": cursor} if cursor else {})
    decisions = []
    with (
        installation.connect_desk(desk_name) as desk,
        httpx.Client(headers=headers, trust_env=False) as client,
        client.stream("GET", f"{desk.url}/api/events?start=beginning") as response,
    ):
        for fields in parse_events(response.raise_for_status().iter_bytes()):
            decisions += [msgspec.json.decode(fields["data"])] if "data" in fields else []
            if all(decision in decisions for decision in expected_decisions):
                return decisions, fields["id"]


def test_history_survives_a_revision_and_a_node_replacement(installation, tmp_path):
    installation.add_hosts(ROLES)
    (tmp_path / "config.toml").write_text("planner.detectors_per_region = 9")
    write_site(tmp_path / "site.csv", build_site(build_lattice(6, 3)))
    installation.run_plan("--config", "config.toml")
    for name in ROLES:
        installation.restart_process(name)
    first_s, history = installation.wait_for_readings(9)

    rows = (tmp_path / "site.csv").read_text().splitlines()
    rows[1:3] = ["d1,50,10,4", "gate,90,20,4"]  # Retire d0, move d1 and add gate.
    (tmp_path / "site.csv").write_text("\n".join(rows))
    installation.run_plan("--revise")
    for name in ROLES:
        installation.restart_process(name)
        installation.wait_for_readings()
        installation.wait_until(lambda: installation.has_all_replicas(1))
    expected_keys = history.keys() - {("d0", 0), ("d1", 39)} | {("d1", 50), ("gate", 90)}
    assert installation.wait_for_readings(9)[1].keys() == expected_keys

    installation.run_plan("--revise", "--replace", "n0")
    for name in ROLES:
        installation.restart_process(name, erase_disk=name == "n0")
    installation.wait_for_readings(9)
    archived = installation.wait_until(lambda: installation.read_counts(first_s))
    assert archived.keys() == history.keys()
    for key, counts in history.items():
        assert all(count in (-1, kept) for count, kept in zip(counts, archived[key], strict=True))


def test_running_nodes_admit_a_successor_after_a_reload(installation, tmp_path, capfd):
    installation.add_hosts(ROLES)
    write_site(tmp_path / "site.csv", build_site(build_lattice(3, 3)))
    installation.run_plan()
    for name in ROLES:
        installation.restart_process(name)
    installation.wait_for_readings(9)

    installation.stop_process("n0")
    installation.run_plan("--revise", "--replace", "n0")
    for name in ("n1", "n2"):
        installation.processes[name].send_signal(signal.SIGHUP)
    for name in ("desk", "n0", "simulator"):
        installation.restart_process(name, erase_disk=name == "n0")
    installation.wait_for_readings(9)
    assert capfd.readouterr().err.count('"event":"reloaded"') == 2

    write_site(tmp_path / "site.csv", build_site(build_lattice(3, 4)))
    installation.run_plan("--revise")
    installation.processes["n1"].send_signal(signal.SIGHUP)
    installation.wait_until(lambda: "restart the node" in capfd.readouterr().err)


def test_added_detector_joins_through_relays_that_keep_running(installation, tmp_path):
    installation.add_hosts(ROLES)
    site = build_site(build_lattice(8, 4))
    write_site(tmp_path / "site.csv", site)
    installation.run_plan()
    for name in ROLES:
        installation.restart_process(name)
    installation.wait_for_readings(32)

    write_site(tmp_path / "site.csv", edit_site(site, gate=(20, 20)))
    installation.add_hosts({"gate": "detectors"})
    restarted_names = installation.run_plan("--revise")
    assert restarted_names == ["desk", "n0", "n1", "n2", "gate"]
    assert min(read_master(tmp_path / "plan").network.topologies[0].parents[-1]) >= 0
    for name in restarted_names:
        installation.restart_process(name)
    assert ("gate", 20) in installation.wait_for_readings(33)[1]
    installation.restart_process("simulator")
    assert ("gate", 20) in installation.wait_for_readings(33)[1]


def test_split_keeps_history_cursors_and_an_incident_that_opens_during_it(installation, tmp_path):
    installation.add_hosts(ROLES | {"backup": "desk"})
    site = build_site(build_lattice(10, 5))
    write_site(tmp_path / "site.csv", site)
    first_s = int(installation.clock.read_site_time()) - 1800
    np.save(tmp_path / "quiet.npy", World(site, Scenario()).draw_counts(first_s, 1800))
    (tmp_path / "truth.json").write_bytes(msgspec.json.encode(Scenario()))
    installation.options["detectors"] += ["--scenario", "truth.json"]
    installation.run_plan("--counts", "quiet.npy")
    for name in installation.roles:
        installation.restart_process(name)
    archived_s, archived_counts = installation.wait_for_readings(48)

    shutil.copytree(tmp_path / "plan", tmp_path / "old-plan")
    restarted_names = installation.run_plan("--revise", "--split", 0, "--nodes", "n1")
    parent, child = read_master(tmp_path / "plan").network.layouts
    position_m = tuple(np.mean([child.bounds_m[:2], child.bounds_m[2:]], axis=0).tolist())
    start_s = int(installation.clock.read_site_time())
    source = SourceTruth(x_m=position_m[0], y_m=position_m[1], strength_cps=10, start_s=start_s)
    (tmp_path / "next.json").write_bytes(msgspec.json.encode(Scenario(sources=(source,))))
    (tmp_path / "next.json").replace(tmp_path / "truth.json")
    (incident,) = installation.wait_until(lambda: installation.query_desk("/api/incidents"))
    options = ["old-plan", "--revise", "--split", 0, "--nodes", "."]
    refusal = installation.run_gammamesh("plan", "site.csv", *options, expected_status=2)
    assert f"has the open incident {incident['incident']}" in refusal
    earlier = installation.query_desk("/api/regions/0/decisions", after=0)
    _, cursor = read_events(installation, "desk", None, earlier)

    for name in restarted_names:
        if name != "backup":  # It keeps the plan in which region 0 has the whole rectangle.
            installation.restart_process(name)
            installation.wait_for_readings()
    installation.wait_until(lambda: installation.query_desk("/api/regions/1")["open_incidents"])
    logs = [installation.query_desk(f"/api/regions/{index}/decisions", after=0) for index in (0, 1)]
    assert logs[0][: len(earlier)] == earlier
    assert logs[0][-1]["bounds_m"] == list(parent.bounds_m) != earlier[0]["bounds_m"]
    assert "clear" not in {decision["verdict"] for decision in logs[1]}
    assert installation.query_desk("/api/regions/1/health")["calibration_fraction"] == 1
    found = logs[1][-1]["sources"][0]
    assert math.dist((found["x_m"], found["y_m"]), position_m) < 25
    open_incidents = installation.query_desk("/api/incidents")
    assert incident["incident"] in {
        name for item in open_incidents for name in (item["incident"], *item["merged_incidents"])
    }
    resized = next(item for item in logs[0] if item["bounds_m"] == list(parent.bounds_m))
    stale_status = installation.query_desk("/api/regions/0", "backup", confirm="true")
    assert stale_status["verdict"] == "undecided"
    assert stale_status["sequence"] < resized["sequence"]

    resumed, _ = read_events(installation, "desk", cursor, logs[0][len(earlier) :] + logs[1])
    for region, first_sequence in ((0, len(earlier) + 1), (1, 1)):
        sequences = [item["sequence"] for item in resumed if item["region"] == region]
        assert sequences == list(range(first_sequence, first_sequence + len(sequences)))
    kept_counts = installation.read_counts(archived_s)
    for key, counts in archived_counts.items():
        assert all(
            count in (-1, kept) for count, kept in zip(counts, kept_counts[key], strict=True)
        )
    alarm = next(decision for decision in earlier if decision["sources"])
    installation.run_gammamesh("audit", 0, alarm["sequence"], "--nodes", ".", "--no-recompute")
