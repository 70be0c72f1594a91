"""A planned deployment of real processes on loopback ports."""

import shutil
import socket
import subprocess
import time
from contextlib import closing, suppress

import pytest

from gammamesh.cli.desk_access import connect_desk
from gammamesh.model.errors import InputError
from gammamesh.runtime.clock import SiteClock
from gammamesh.runtime.resources import PortAllocator
from gammamesh.simulator.control import ControlDirectory
from gammamesh.simulator.processes import GAMMAMESH_COMMAND

TIMEOUT_S = 120


class Installation:
    """`options` holds further command options by role. A `speed` needs the simulator's clock."""

    def __init__(self, directory, speed=None):
        self.directory = directory
        self.processes = {}
        self.roles = {}
        self.options = {
            "desk": ["--port", "0", "--credentials", "."],
            "node": [],
            "detectors": ["--site", "site.csv"],
        }
        self.clock = SiteClock(speed or 1.0, time.time(), time.time())
        self._ports = PortAllocator()
        (directory / "hosts.csv").write_text("name,role,host,udp_port,failure_domain\n")
        if speed is not None:
            (directory / "control").mkdir()
            ControlDirectory(directory / "control").write_clock(self.clock)
            for options in self.options.values():
                options += ["--control", "control"]

    def close(self):
        for name in self.roles:
            self.stop_process(name)

    def add_hosts(self, roles):
        self.roles |= roles
        with (self.directory / "hosts.csv").open("a") as file:
            for name, role in roles.items():
                port = self._ports.allocate_port(socket.SOCK_DGRAM)
                file.write(f"{name},{role},127.0.0.1,{port},{name}\n")

    def run_gammamesh(self, *arguments, expected_status=0):
        command = [*GAMMAMESH_COMMAND, *map(str, arguments)]
        result = subprocess.run(command, cwd=self.directory, capture_output=True, text=True)
        assert result.returncode == expected_status, result.stdout + result.stderr
        return result.stdout + result.stderr

    def run_plan(self, *options):
        """Return the names of the processes to restart."""
        output = self.run_gammamesh("plan", "site.csv", "plan", "--hosts", "hosts.csv", *options)
        lines = [line for line in output.splitlines() if line.startswith("Copy the plan")]
        return [name for line in lines for name in line.partition(": ")[2].split()]

    def restart_process(self, name, erase_disk=False):
        self.stop_process(name)
        if erase_disk:
            shutil.rmtree(self.directory / name)
        role = self.roles[name]
        options = ["--plan", "plan", "--name", name, "--data", name, *self.options[role]]
        command = [*GAMMAMESH_COMMAND, role, *options]
        self.processes[name] = subprocess.Popen(command, cwd=self.directory)

    def stop_process(self, name):
        if process := self.processes.pop(name, None):
            process.terminate()
            process.wait()

    def connect_desk(self, name="desk"):
        return closing(connect_desk(self.directory / name, None, None))

    def query_desk(self, path, desk_name="desk", **parameters):
        """Retry while the desk is starting or the region has no leader."""

        def request():
            with self.connect_desk(desk_name) as desk:
                return [desk.get_json(path, **parameters)]

        return self.wait_until(request)[0]

    def read_counts(self, first_s, region=0):
        """Return a region's counts of 3 seconds by (id, x_m), without detectors that have none."""
        path = f"/api/regions/{region}/readings"
        return {
            (record["detector"], record["x_m"]): record["counts"]
            for record in self.query_desk(path, first_s=first_s, last_s=first_s + 2)
            if max(record["counts"]) >= 0
        }

    def has_all_replicas(self, region):
        nodes = self.query_desk(f"/api/regions/{region}/health")["nodes"]
        return all(node["state"] in ("leader", "follower") for node in nodes)

    def wait_until(self, condition):
        deadline = time.monotonic() + TIMEOUT_S
        while time.monotonic() < deadline:
            assert all(process.poll() is None for process in self.processes.values())
            with suppress(InputError):
                if result := condition():
                    return result
            time.sleep(0.5 / self.clock.speed)
        pytest.fail(f"the condition is still false after {TIMEOUT_S} s")

    def wait_for_readings(self, detector_count=1, region=0):
        """Return (first_s, counts) of seconds after this call, once all replicas have rejoined."""
        start_s = int(self.clock.read_site_time())

        def read_new_counts():
            first_s = max(start_s, int(self.clock.read_site_time()) - 6)
            counts = self.read_counts(first_s, region)
            return len(counts) >= detector_count and (first_s, counts)

        result = self.wait_until(read_new_counts)
        self.wait_until(lambda: self.has_all_replicas(region))
        return result
