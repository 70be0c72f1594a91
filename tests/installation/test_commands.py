"""Commands of an installed package."""

import os
import shutil
import subprocess
import tomllib
from contextlib import closing
from pathlib import Path

import pytest

import gammamesh
from gammamesh.cli.desk_access import connect_desk
from gammamesh.simulator.processes import GAMMAMESH_COMMAND
from tests.compatibility.release import extract_release
from tests.desk.scripted_desk import wait_until


def test_version_is_the_projects():
    project = tomllib.loads((Path(__file__).parents[2] / "pyproject.toml").read_text())["project"]
    output = subprocess.check_output([*GAMMAMESH_COMMAND, "--version"], text=True)
    assert output == f"gammamesh {project['version']}\n"


@pytest.fixture
def start_command(tmp_path):
    """Runs a copy of the package for which no cache directory can be made, even by root."""
    package, blocker = tmp_path / "installed" / "gammamesh", tmp_path / "not-a-directory"
    ignore = shutil.ignore_patterns("__pycache__")
    shutil.copytree(Path(gammamesh.__file__).parent, package, ignore=ignore)
    for path in [blocker, *(item.with_name("__pycache__") for item in package.rglob("*.py"))]:
        path.touch()
    environment = {"PATH": os.defpath, "HOME": str(blocker), "PYTHONPATH": str(package.parent)}
    directory = extract_release(tmp_path)
    return lambda arguments: subprocess.Popen(
        [*GAMMAMESH_COMMAND, *arguments.split()], cwd=directory, env=environment
    )


@pytest.mark.parametrize(
    "arguments",
    [
        "plan site.csv new --local",
        "generate scenario.json new",
        "audit 0 4 --nodes cluster --no-recompute",
    ],
)
def test_command_needs_no_home_or_writable_installation(start_command, arguments):
    assert start_command(arguments).wait() == 0


def test_desk_needs_no_home_or_writable_installation(start_command, tmp_path):
    with start_command("desk --plan plan --name desk-0 --data desk --port 0") as process:
        try:
            wait_until(lambda: process.poll() or (tmp_path / "desk" / "desk.json").exists())
            with closing(connect_desk(tmp_path / "desk", None, None)) as client:
                assert len(client.get_json("/api/regions")) == 2
        finally:
            process.terminate()
