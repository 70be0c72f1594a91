"""`gammamesh chaos` on real processes. Deadlines depend on the machine, and are not asserted."""

import subprocess

import pytest

from gammamesh.evaluation.history.checker import check_history
from gammamesh.evaluation.history.files import read_history
from gammamesh.simulator.processes import GAMMAMESH_COMMAND


def run_chaos(*arguments):
    command = [*GAMMAMESH_COMMAND, "chaos", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True)


@pytest.mark.live
def test_seeded_run_gives_no_wrong_answer_and_can_be_checked_again(tmp_path):
    faults = ["leader-kill", "stale-majority", "desk-kill"]
    options = ["--seed", 1, "--detectors", 100, "--rounds", 2, "--fault-s", 30, "--speed", 4]
    run = run_chaos(tmp_path, *options, *(f"--fault={name}" for name in faults))
    report = check_history(read_history(tmp_path / "history"))
    assert report.list_wrong_answers() == [], run.stdout
    assert run.stdout == report.format_text() + "\n"
    assert run.returncode == bool(report.violations)
    assert report.counts["faults"] == 6
    assert report.counts["acknowledged readings"] > 30_000
    for name in ("confirmed verdicts", "changes of desk by a reader", "readings cited by alarms"):
        assert report.counts[name] > 0


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        (["--fault", "flood"], "--fault flood: not one of"),
        (["--check"], "not a history's manifest"),
        ([], "is not empty"),
    ],
)
def test_bad_input_is_refused(tmp_path, arguments, expected_message):
    (tmp_path / "notes.txt").touch()
    run = run_chaos(tmp_path, *arguments)
    assert run.returncode == 2
    assert expected_message in run.stderr
