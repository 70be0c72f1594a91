"""A planned deployment of real processes goes through a rolling revision and a node replacement."""

import shutil
import socket
import subprocess
import time
from contextlib import closing, suppress

import pytest

from gammamesh.cli.desk_access import connect_desk
from gammamesh.model.errors import InputError
from gammamesh.planning.files.site_file import write_site
from gammamesh.runtime.resources import PortAllocator
from gammamesh.simulator.processes import GAMMAMESH_COMMAND
from tests.planning.sites import build_lattice, build_site

pytestmark = pytest.mark.live

ROLES = {"desk": "desk", "n0": "node", "n1": "node", "n2": "node", "simulator": "detectors"}
ROLE_OPTIONS = {"desk": ["--port", "0"], "node": [], "detectors": ["--site", "site.csv"]}
TIMEOUT_S = 120


class Installation:
    def __init__(self, directory):
        self.directory = directory
        self.processes = {}

    def run_plan(self, *options):
        command = [*GAMMAMESH_COMMAND, "plan", "site.csv", "plan", *options]
        subprocess.run(command, cwd=self.directory, check=True)

    def restart_process(self, name, erase_disk=False):
        self.stop_process(name)
        if erase_disk:
            shutil.rmtree(self.directory / name)
        options = ["--plan", "plan", "--name", name, "--data", name, *ROLE_OPTIONS[ROLES[name]]]
        command = [*GAMMAMESH_COMMAND, ROLES[name], *options]
        self.processes[name] = subprocess.Popen(command, cwd=self.directory)

    def stop_process(self, name):
        if process := self.processes.pop(name, None):
            process.terminate()
            process.wait()

    def query_desk(self, path, **parameters):
        desk = connect_desk(self.directory / "desk", None, None)
        with closing(desk):
            return desk.get_json(path, **parameters)

    def read_counts(self, first_s):
        """Return region 0's counts of 3 seconds by (id, x_m), without detectors that have none."""
        records = self.query_desk("/api/regions/0/readings", first_s=first_s, last_s=first_s + 2)
        return {
            (record["detector"], record["x_m"]): record["counts"]
            for record in records
            if max(record["counts"]) >= 0
        }

    def has_all_replicas(self, region):
        nodes = self.query_desk(f"/api/regions/{region}/health")["nodes"]
        return all(node["state"] in ("leader", "follower") for node in nodes)

    def wait_until(self, condition):
        deadline = time.monotonic() + TIMEOUT_S
        while time.monotonic() < deadline:
            assert all(process.poll() is None for process in self.processes.values())
            with suppress(InputError):  # The desk is starting, or the region has no leader.
                if result := condition():
                    return result
            time.sleep(0.5)
        pytest.fail(f"the condition is still false after {TIMEOUT_S} s")

    def wait_for_readings(self, detector_count=1):
        """Return (first_s, counts) of seconds after this call, once all replicas have rejoined."""
        start_s = int(time.time())

        def read_new_counts():
            first_s = max(start_s, int(time.time()) - 6)
            counts = self.read_counts(first_s)
            return len(counts) >= detector_count and (first_s, counts)

        result = self.wait_until(read_new_counts)
        self.wait_until(lambda: self.has_all_replicas(0) and self.has_all_replicas(1))
        return result


@pytest.fixture
def installation(tmp_path):
    ports = PortAllocator()
    rows = [
        f"{name},{role},127.0.0.1,{ports.allocate_port(socket.SOCK_DGRAM)},{name}\n"
        for name, role in ROLES.items()
    ]
    (tmp_path / "hosts.csv").write_text("name,role,host,udp_port,failure_domain\n" + "".join(rows))
    (tmp_path / "config.toml").write_text("planner.detectors_per_region = 9")
    write_site(tmp_path / "site.csv", build_site(build_lattice(6, 3)))
    installation = Installation(tmp_path)
    yield installation
    for name in ROLES:
        installation.stop_process(name)


def test_history_survives_a_revision_and_a_node_replacement(installation, tmp_path):
    installation.run_plan("--hosts", "hosts.csv", "--config", "config.toml")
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
