"""`gammamesh detector --serial` on a port that says nothing."""

import json
import os
import subprocess

from gammamesh.importers.site_file import write_site
from gammamesh.simulator.processes import GAMMAMESH_COMMAND
from tests.planning.sites import build_lattice, build_site
from tests.planning.test_plan_command import run_plan


def test_a_silent_serial_port_is_logged_until_it_sends_a_count(tmp_path, monkeypatch):
    def read_event(name):
        events = map(json.loads, process.stderr)
        return next(event for event in events if event["event"] == name)

    monkeypatch.chdir(tmp_path)
    write_site(tmp_path / "site.csv", build_site(build_lattice(1, 1)))
    run_plan("plan --local")
    controller, device = os.openpty()
    options = ["--plan", "plan", "--name", "detectors-0", "--serial", os.ttyname(device)]
    command = ["timeout", "120", *GAMMAMESH_COMMAND, "detector", *options]
    with subprocess.Popen(command, stderr=subprocess.PIPE) as process:
        try:
            assert "--baud" in read_event("counter_is_silent")["message"]
            os.write(controller, b"30\n31\n")
            read_event("counter_resumed")
        finally:
            process.terminate()
            os.close(controller)
            os.close(device)
