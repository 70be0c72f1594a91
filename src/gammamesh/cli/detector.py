"""`gammamesh detector`."""

import os
import stat
import sys
from typing import Annotated

import typer

from gammamesh.cli.node import ControlOption, NameOption, PlanOption, read_role_plan, select_runner
from gammamesh.model.errors import InputError
from gammamesh.planning.deployment.exercise import require_exercise
from gammamesh.runtime.instrument.lines import parse_counts
from gammamesh.runtime.instrument.port import open_serial_port, read_descriptor, read_serial_port
from gammamesh.runtime.real_detector import run_real_detector


def run_command(
    plan_directory: PlanOption,
    name: NameOption,
    serial_path: Annotated[
        str | None, typer.Option("--serial", help="Read this serial port (8N1) instead of stdin.")
    ] = None,
    baud_rate: Annotated[int, typer.Option("--baud", min=1, help="The port's rate.")] = 9600,
    is_paced: Annotated[
        bool,
        typer.Option("--pace", help="Play recorded lines, one a second. Implied by a plain file."),
    ] = False,
    control_directory: ControlOption = None,
) -> None:
    """Run one real detector that reads counts from stdin or a serial port.

    Each line holds the count of the second that has just ended, or -1 for no reading. At the end
    of stdin it waits up to 60 s for the region's acknowledgement, and exits with status 1 without.
    """
    plan = read_role_plan(plan_directory, name, "detectors")
    if len(plan.detectors) != 1:
        raise InputError(
            f"--name {name} hosts {len(plan.detectors)} detectors; a real detector needs a "
            "process of its own in the plan's hosts file"
        )
    if serial_path is None:
        is_paced |= stat.S_ISREG(os.fstat(sys.stdin.fileno()).st_mode)
        chunks = read_descriptor(sys.stdin.fileno())
    else:
        chunks = read_serial_port(open_serial_port(serial_path, baud_rate))
    if is_paced:
        require_exercise(plan_directory, plan)
    batches = parse_counts(chunks)
    if lost_count := run_real_detector(plan, batches, select_runner(control_directory), is_paced):
        print(f"gammamesh: {lost_count} readings were not acknowledged", file=sys.stderr)
        raise typer.Exit(1)
