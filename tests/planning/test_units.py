"""What systemd does with the units that `plan` writes."""

import os
import shutil
import socket
import subprocess

import pytest

from gammamesh.importers.site_file import write_site
from gammamesh.planning.deployment.plan_files import read_process_plan
from gammamesh.planning.deployment.units import ROLE_OPTIONS, write_units
from gammamesh.simulator.processes import GAMMAMESH_COMMAND
from tests.planning.sites import build_lattice, build_site
from tests.planning.test_plan_command import run_plan


@pytest.fixture
def settings(tmp_path, monkeypatch):
    """The (key, value) of each line of a unit of a plan in the working directory."""
    monkeypatch.chdir(tmp_path)
    write_site(tmp_path / "site.csv", build_site(build_lattice(1, 1)))
    run_plan("plan --local")
    lines = (tmp_path / "plan/systemd/gammamesh-detectors@.service").read_text().splitlines()
    return [tuple(line.split("=", 1)) for line in lines if "=" in line]


def is_restarted(settings, expected_message, *options):
    """Run a detector with the unit's exit statuses. Return whether systemd would start it again."""
    variables = [value.split("=") for key, value in settings if key == "Environment"]
    environment = os.environ | {name: value for name, value in variables if "%" not in value}
    command = [*GAMMAMESH_COMMAND, "detector", "--plan", "plan", "--name", "detectors-0", *options]
    result = subprocess.run(command, env=environment, input="", capture_output=True, text=True)
    assert result.returncode
    assert expected_message in result.stderr
    return ("RestartPreventExitStatus", str(result.returncode)) not in settings


def test_a_start_waits_for_the_executable(settings):
    assert ("Type", "exec") in settings


def test_a_damaged_plan_is_not_restarted(settings, tmp_path):
    (tmp_path / "plan/detectors-0.plan").write_bytes(b"truncated")
    assert not is_restarted(settings, "not a gammamesh plan file")


def test_a_busy_port_is_restarted(settings, tmp_path):
    with socket.socket(type=socket.SOCK_DGRAM) as blocker:
        blocker.bind(("127.0.0.1", read_process_plan(tmp_path / "plan", "detectors-0").udp_port))
        assert is_restarted(settings, "cannot bind UDP")


def test_a_missing_serial_device_is_restarted(settings):
    assert is_restarted(settings, "--serial absent", "--serial", "absent")


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="needs systemd")
def test_systemd_accepts_every_unit(tmp_path):
    write_units(tmp_path, set(ROLE_OPTIONS))
    paths = list(tmp_path.glob("*.service"))
    for path in paths:
        path.write_text(path.read_text().replace("/opt/gammamesh/bin/gammamesh", "/bin/true"))
    result = subprocess.run(["systemd-analyze", "verify", *paths], capture_output=True, text=True)
    assert result.returncode == 0
    assert "gammamesh" not in result.stderr
