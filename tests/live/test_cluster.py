"""`up` and `demo` on real processes, sockets and disks. Waits are on conditions, not durations."""

import csv
import json
import math
import re
import resource
import shutil
import signal
import subprocess
import time

import msgspec
import numpy as np
import psutil
import pytest

from gammamesh.desk.client import DeskClient
from gammamesh.model.address import get_replica_address
from gammamesh.runtime.preparation import find_resume_time
from gammamesh.simulator.control import ControlDirectory, Faults
from gammamesh.simulator.ground_truth.scenario import Scenario, SourceTruth
from gammamesh.simulator.launched import LaunchedCluster
from gammamesh.simulator.processes import GAMMAMESH_COMMAND

pytestmark = pytest.mark.live

SPEED = 4
CALIBRATION_S = 600
TIMEOUT_S = 120
SOURCE = SourceTruth(x_m=200, y_m=180, strength_cps=8, start_s=CALIBRATION_S + 40)
SCENARIO = Scenario(
    seed=5, detector_count=100, calibration_s=CALIBRATION_S, duration_s=3600, sources=(SOURCE,)
)


def run_gammamesh(*arguments):
    command = [*GAMMAMESH_COMMAND, *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True)


def wait_until(condition):
    deadline = time.monotonic() + TIMEOUT_S
    while not (result := condition()):
        assert time.monotonic() < deadline, f"condition not met within {TIMEOUT_S} s"
        time.sleep(0.1)
    return result


def wait_for_status(cluster, condition):
    client = DeskClient(cluster.description.desk_url, cluster.description.token)
    return wait_until(lambda: list(filter(condition, client.get_json("/api/regions"))))[0]


def list_running_pids(pids):
    processes = psutil.process_iter(["status"])
    return [p.pid for p in processes if p.pid in pids and p.info["status"] != psutil.STATUS_ZOMBIE]


def read_history(cluster, event):
    with (cluster.directory / "detectors-0" / "history.csv").open() as file:
        return [tuple(map(int, row[1:4])) for row in csv.reader(file) if row[0] == event]


@pytest.fixture(scope="module")
def site_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("site")
    (directory / "scenario.json").write_bytes(msgspec.json.encode(SCENARIO))
    run_gammamesh("generate", directory / "scenario.json", directory).check_returncode()
    return directory


@pytest.fixture
def up_arguments(site_directory):
    files = ["--site", site_directory / "site.csv", "--counts", site_directory / "counts.npy"]
    return [*files, "--calibration-s", CALIBRATION_S, "--speed", SPEED]


def test_killed_leader_loses_no_reading_and_up_agrees_with_replay(
    tmp_path, site_directory, up_arguments
):
    end_s = CALIBRATION_S + 120
    arguments = [*up_arguments, "--duration-s", 120, "--record-history"]
    with LaunchedCluster(tmp_path, arguments) as cluster:
        cluster.sleep_until(SOURCE.start_s)
        cluster.kill_process(wait_for_status(cluster, lambda status: status["leader"])["leader"])
        assert cluster.wait_until_finished() == 0
    assert list_running_pids({record.pid for record in cluster.processes.values()}) == []

    counts = np.load(site_directory / "counts.npy")
    expected = [(d, t, counts[t, d]) for d in range(100) for t in range(CALIBRATION_S, end_s)]
    assert sorted(read_history(cluster, "ack")) == expected
    sequences = [decision["sequence"] for decision in cluster.decisions]
    assert sequences == list(range(1, len(sequences) + 1))

    np.save(tmp_path / "played.npy", counts[:end_s])
    files = (site_directory / "site.csv", tmp_path / "played.npy")
    replay = run_gammamesh("replay", *files, "--calibration-s", CALIBRATION_S)
    for decisions in (cluster.decisions, list(map(json.loads, replay.stdout.splitlines()))):
        sources = [source for decision in decisions for source in decision["sources"]]
        assert len({source["incident"] for source in sources}) == 1
        assert math.dist((sources[-1]["x_m"], sources[-1]["y_m"]), (SOURCE.x_m, SOURCE.y_m)) < 25


def test_region_is_undecided_without_a_majority_and_resumes_after_restarts(tmp_path, up_arguments):
    with LaunchedCluster(tmp_path, up_arguments) as cluster:
        wait_for_status(cluster, lambda status: status["verdict"] == "alarm")
        cluster.kill_process("node-0")
        # With a file size limit of 0, every write fails, as on a full disk.
        node = psutil.Process(cluster.processes["node-1"].pid)
        node.rlimit(resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
        status = wait_for_status(cluster, lambda status: status["evidence_age_s"] > 20)
        assert status["verdict"] == "undecided"
        assert status["open_incidents"]
        node.rlimit(resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY, resource.RLIM_INFINITY))
        cluster.restart_process("node-0")
        wait_for_status(cluster, lambda s: s["verdict"] == "alarm" and s["evidence_age_s"] < 10)
        assert node.status() != psutil.STATUS_ZOMBIE


def test_region_waits_at_a_log_gap_and_its_time_recovers_from_wrong_clocks(tmp_path, up_arguments):
    with LaunchedCluster(tmp_path, [*up_arguments, "--record-history"]) as cluster:
        wait_for_status(cluster, lambda status: status["verdict"] == "alarm")
        for name in ("node-0", "node-1", "node-2"):
            cluster.kill_process(name)
        shutil.rmtree(cluster.processes["node-1"].data_directory)
        control = ControlDirectory(tmp_path / "control")
        offsets_s = {get_replica_address(0, rank): 3600.0 for rank in range(3)}
        control.write_faults(Faults(clock_offsets_s=offsets_s))
        for name in ("node-1", "node-2"):
            cluster.restart_process(name)
        status = wait_for_status(cluster, lambda status: status["reason"] == "log_gap")
        assert (status["verdict"], status["cause"]) == ("undecided", "outage")
        assert status["open_incidents"]

        run_gammamesh("resume", 0, "--data", tmp_path, "--operator", "Test").check_returncode()
        gap = wait_until(lambda: [d for d in cluster.decisions if d["reason"] == "log_gap"])[-1]
        assert gap["gap_s"][1] > cluster.clock.read_site_time() + 3000
        control.write_faults(Faults())
        corrected_s = cluster.clock.read_site_time()

        def list_late_acknowledgements():
            now_s = cluster.clock.read_site_time()
            rows = read_history(cluster, "ack")[-50:]
            return [row for row in rows if corrected_s + 75 < row[1] < now_s]

        address, time_s, count = wait_until(list_late_acknowledgements)[-1]
        counts = np.load(up_arguments[3])
        assert count == counts[time_s, address]


def test_killed_launcher_leaves_no_process_and_its_directory_resumes(tmp_path, up_arguments):
    with LaunchedCluster(tmp_path, up_arguments) as first_run:
        alarm = wait_for_status(first_run, lambda status: status["verdict"] == "alarm")
        refusal = run_gammamesh("up", "--data", tmp_path, *up_arguments)
        assert refusal.returncode == 2
        assert "another launcher" in refusal.stderr
        first_run.signal_process("node-2", signal.SIGSTOP)
        first_run.launcher.kill()
        pids = {record.pid for record in first_run.processes.values()}
        wait_until(lambda: not list_running_pids(pids))
    refusal = run_gammamesh("up", "--data", tmp_path, *up_arguments, "--calibration-s", 60)
    assert refusal.returncode == 2
    assert "another site, --config or --calibration-s" in refusal.stderr
    with LaunchedCluster(tmp_path, up_arguments) as second_run:
        resumed = wait_for_status(second_run, lambda status: status["verdict"] == "alarm")
    assert second_run.clock.site_origin_s > first_run.decisions[-1]["time_s"]
    assert resumed["sequence"] >= alarm["sequence"]


def test_restored_node_and_desk_catch_up_before_they_answer(tmp_path, up_arguments):
    with LaunchedCluster(tmp_path, up_arguments) as cluster:
        wait_for_status(cluster, lambda status: status["leader"])
        names = "node-0", "desk-0"
        options = {name: [tmp_path / "backups" / name, "--data", tmp_path / name] for name in names}
        for name in names:
            run_gammamesh("backup", *options[name]).check_returncode()
            assert "stop it before" in run_gammamesh("restore", *options[name]).stderr
        alarm = wait_for_status(cluster, lambda status: status["verdict"] == "alarm")
        for name in names:
            cluster.kill_process(name)
            run_gammamesh("restore", *options[name]).check_returncode()
            cluster.restart_process(name)
        wait_until(lambda: run_gammamesh("status", 0, "--data", tmp_path).returncode != 2)
        run_gammamesh("status", 0, "--data", tmp_path, "--wait-s", TIMEOUT_S).check_returncode()
        # From here on, every commit needs the restored node.
        cluster.kill_process("node-1")
        cluster.sleep_until(cluster.clock.read_site_time() + 15)
        status = wait_for_status(
            cluster, lambda s: s["verdict"] == "alarm" and s["evidence_age_s"] < 10
        )
        assert status["open_incidents"] == alarm["open_incidents"]
    sequences = [decision["sequence"] for decision in cluster.decisions]
    assert sequences == list(range(1, len(sequences) + 1))


def test_single_node_process_alarms_and_an_emptied_desk_catches_up(tmp_path, up_arguments):
    with LaunchedCluster(tmp_path, [*up_arguments, "--nodes", 1]) as cluster:
        assert [record.role for record in cluster.processes.values()].count("node") == 1
        wait_for_status(cluster, lambda status: status["verdict"] == "alarm")
        cluster.kill_process("desk-0")
        shutil.rmtree(tmp_path / "desk-0")
        cluster.restart_process("desk-0")
        wait_until((tmp_path / "desk-0" / "desk.json").exists)
        wait_for_status(cluster, lambda status: status["verdict"] == "alarm")
    sequences = [decision["sequence"] for decision in cluster.decisions]
    assert sequences == list(range(1, len(sequences) + 1))
    assert len(list((tmp_path / "node-0").rglob("node.sqlite"))) == 3


def test_demo_locates_its_source_and_stops_at_ctrl_c():
    options = ["--detectors", "200", "--seed", "1", "--speed", str(SPEED), "--port", "0"]
    command = [*GAMMAMESH_COMMAND, "demo", *options, "--duration-s", "300"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as demo:
        assert demo.stdout.readline().startswith("Console: http://127.0.0.1:")
        pids = {child.pid for child in psutil.Process(demo.pid).children()}
        alarm = next(line for line in demo.stdout if line.startswith("ALARM"))
        demo.send_signal(signal.SIGINT)
        demo.communicate()
    assert float(re.search(r"error ([\d.]+) m", alarm)[1]) <= 25
    assert demo.returncode == 0
    assert len(pids) == 6 + 1 + 2
    assert list_running_pids(pids) == []


def test_finished_run_opens_in_the_console_and_is_exported_without_changing_it(
    tmp_path, site_directory, up_arguments
):
    directory, end_s = tmp_path / "run", CALIBRATION_S + 90
    with LaunchedCluster(directory, [*up_arguments, "--duration-s", 90]) as cluster:
        assert "another launcher" in run_gammamesh("console", directory, "--port", 0).stderr
        assert cluster.wait_until_finished() == 0
    node_directories = list(directory.glob("node-*"))
    expected_resume_s = find_resume_time(node_directories, cluster.clock)
    counts = np.load(site_directory / "counts.npy")

    command = [*GAMMAMESH_COMMAND, "console", str(directory), "--port", "0"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as console:
        try:
            url, token = console.stdout.readline().split()[1].split("/#token=")
            client = DeskClient(url, token)
            (status,) = client.get_json("/api/regions")
            decisions = client.get_json("/api/regions/0/decisions", after=0)
            incident = client.get_json(f"/api/incidents/{status['open_incidents'][0]}")
            series = client.get_json("/api/regions/0/readings", first_s=end_s - 9, last_s=end_s - 1)
        finally:
            console.terminate()
    assert console.returncode == 0
    assert status["verdict"] == "undecided"
    assert decisions[: len(cluster.decisions)] == cluster.decisions
    assert math.dist((incident["x_m"], incident["y_m"]), (SOURCE.x_m, SOURCE.y_m)) < 25
    assert [record["counts"] for record in series] == counts[end_s - 9 : end_s].T.tolist()

    run_gammamesh("export", tmp_path / "night", "--nodes", directory).check_returncode()
    path = tmp_path / "night/counts.csv"
    exported = np.genfromtxt(path, int, delimiter=",", skip_header=1, filling_values=-1)
    assert np.array_equal(exported[:, 1:], counts[CALIBRATION_S:end_s])
    assert find_resume_time(node_directories, cluster.clock) == expected_resume_s
