"""Only a plan of real detectors sends `Actual` messages, and it takes no played counts."""

import contextlib
import json
import signal
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import httpx
import pytest
from msgspec import structs

from gammamesh.cli.desk_access import read_contact
from gammamesh.model.errors import InputError
from gammamesh.planning.deployment.exercise import is_exercise_plan, require_exercise
from gammamesh.planning.deployment.plan_files import (
    MASTER_FILE_NAME,
    encode_record,
    get_plan_path,
    read_desk_plan,
    read_process_plan,
    write_deployment,
)
from gammamesh.planning.deployment.processes import Deployment
from gammamesh.runtime.files import write_json
from gammamesh.runtime.resources import PortAllocator
from gammamesh.simulator.control import ControlDirectory
from gammamesh.simulator.processes import GAMMAMESH_COMMAND, ClusterFile, build_process_record
from tests.compatibility.release import extract_release
from tests.desk.scripted_desk import wait_until

TIMEOUT_S = 120
DETECTOR_IDS = ("a", "b", "c", "d")


def run_gammamesh(directory, *arguments, **options):
    command = [*GAMMAMESH_COMMAND, *arguments]
    options |= {"capture_output": True, "text": True, "timeout": TIMEOUT_S}
    return subprocess.run(command, cwd=directory, **options)


def write_plan(directory, real_ids, *options):
    """Plan four detectors on loopback, and keep only the files that hosts get."""
    sites = [f"{name},{40 * (i % 2)},{40 * (i // 2)}" for i, name in enumerate(DETECTOR_IDS)]
    (directory / "site.csv").write_text("\n".join(["id,x_m,y_m", *sites]))
    allocate_port = partial(PortAllocator().allocate_port, socket.SOCK_DGRAM)
    roles = {f"node-{rank}": "node" for rank in range(3)}
    roles |= {"desk-0": "desk", "simulator": "detectors"} | dict.fromkeys(real_ids, "detector")
    rows = [f"{name},{role},127.0.0.1,{allocate_port()},{name}" for name, role in roles.items()]
    header = "name,role,host,udp_port,failure_domain"
    (directory / "hosts.csv").write_text("\n".join([header, *rows]))
    (directory / "exercise.toml").write_text("[desk]\nexercise = true\n")
    result = run_gammamesh(directory, "plan", "site.csv", "plan", *options)
    assert result.returncode == 0, result.stderr
    (directory / "plan" / MASTER_FILE_NAME).unlink()


@contextlib.contextmanager
def run_desk(directory, contact_path, *arguments):
    """Yield the process and a client of its API."""
    contact_path.unlink(missing_ok=True)
    command = [*GAMMAMESH_COMMAND, *arguments, "--port", "0"]
    with subprocess.Popen(command, cwd=directory) as process:
        try:
            wait_until(lambda: contact_path.exists() or process.poll() is not None, TIMEOUT_S)
            contact = json.loads(contact_path.read_text())
            headers = {"Authorization": f"Bearer {contact['viewer_token']}"}
            options = {"headers": headers, "trust_env": False, "timeout": TIMEOUT_S}
            with httpx.Client(base_url=contact["url"], **options) as client:
                yield process, client
        finally:
            process.terminate()


def run_planned_desk(directory):
    arguments = ("desk", "--plan", "plan", "--name", "desk-0", "--data", "data")
    return run_desk(directory, directory / "data/desk.json", *arguments)


@pytest.mark.parametrize(
    ("real_ids", "options", "expected"),
    [
        ((), ["--local"], True),
        (DETECTOR_IDS[:3], ["--hosts", "hosts.csv"], True),
        (DETECTOR_IDS, ["--hosts", "hosts.csv", "--config", "exercise.toml"], True),
        (DETECTOR_IDS, ["--hosts", "hosts.csv"], False),
    ],
    ids=["local", "one-simulated", "configured", "all-real"],
)
def test_desk_marks_an_exercise_from_its_plan_alone(tmp_path, real_ids, options, expected):
    write_plan(tmp_path, real_ids, *options)
    with run_planned_desk(tmp_path) as (_, client):
        assert client.get("/api/site").json()["is_exercise"] is expected


@pytest.mark.parametrize("options", [[], ["--control", "control"]])
@pytest.mark.parametrize("command", [["detectors", "--site", "site.csv"], ["detector"]])
def test_plan_of_real_detectors_takes_no_played_counts(tmp_path, command, options):
    command = [*command, *options]
    write_plan(tmp_path, DETECTOR_IDS, "--hosts", "hosts.csv")
    (tmp_path / "counts.txt").write_text("30\n" * 10)
    with (tmp_path / "counts.txt").open() as file:
        result = run_gammamesh(tmp_path, *command, "--plan", "plan", "--name", "a", stdin=file)
    assert (result.returncode, "not an exercise" in result.stderr) == (2, True)


@pytest.mark.parametrize("has_master", [True, False])
def test_released_trial_plan_is_an_exercise(tmp_path, has_master):
    release = extract_release(tmp_path)
    if not has_master:
        (release / "plan" / MASTER_FILE_NAME).unlink()
    with run_planned_desk(release) as (_, client):
        assert client.get("/api/site").json()["is_exercise"]


def test_released_plan_on_several_machines_takes_no_played_counts(tmp_path):
    directory = extract_release(tmp_path) / "plan"
    plan = structs.replace(read_process_plan(directory, "detectors-0"), host="detectors.example")
    with pytest.raises(InputError, match="not an exercise"):
        require_exercise(directory, plan)
    (directory / MASTER_FILE_NAME).unlink()
    assert not is_exercise_plan(directory, plan)


def test_console_of_a_finished_run_is_an_exercise(tmp_path):
    release = extract_release(tmp_path)
    record = build_process_record(read_desk_plan(release / "cluster/plan")[0], release / "cluster")
    clock = ControlDirectory(release / "cluster/control").read_clock()
    write_json(release / "cluster/cluster.json", ClusterFile("", "", "", "", clock, [record]))
    with run_desk(release, release / "cluster/desk-0/desk.json", "console", "cluster") as (_, api):
        assert api.get("/api/site").json()["is_exercise"]
        assert read_contact(release / "cluster", "viewer_token")[0] == str(api.base_url).rstrip("/")


def test_stopping_desk_answers_a_waiting_request_with_503(tmp_path):
    write_plan(tmp_path, (), "--local")
    with run_planned_desk(tmp_path) as (process, client), ThreadPoolExecutor() as executor:
        parameters = {"epoch": client.get("/api/records").json()["epoch"], "wait_s": 30}
        waiting = executor.submit(client.get, "/api/records", params=parameters)
        client.get("/api/overview", params={"revision": 0})  # This waits a second for a change.
        process.send_signal(signal.SIGTERM)
        response = waiting.result()
    assert (response.status_code, response.headers["Retry-After"]) == (503, "1")
    assert "stopping" in response.json()["detail"]


def test_new_default_fields_change_no_released_plan_of_a_node(tmp_path):
    directory = extract_release(tmp_path) / "plan"
    plan = read_process_plan(directory, "node-0")
    assert encode_record(plan) != get_plan_path(directory, "node-0").read_bytes()
    assert write_deployment(directory, Deployment((), (plan,), ())) == []
