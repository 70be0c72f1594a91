"""`gammamesh detector`."""

import os
import stat
import sys
from collections.abc import Iterator
from enum import StrEnum
from functools import partial
from typing import Annotated

import typer

from gammamesh.cli.calibration import CalibrationOption, parse_calibration
from gammamesh.cli.node import ControlOption, NameOption, PlanOption, read_role_plan, select_runner
from gammamesh.model.errors import InputError
from gammamesh.planning.deployment.exercise import require_exercise
from gammamesh.runtime.instrument import drivers
from gammamesh.runtime.instrument.lines import parse_counts
from gammamesh.runtime.instrument.port import (
    open_serial_port,
    read_chunks,
    read_descriptor,
    read_serial_port,
)
from gammamesh.runtime.logs import log_event
from gammamesh.runtime.real_detector import run_real_detector


class CounterFormat(StrEnum):
    LINES = "lines"
    RADIACODE = "radiacode"
    OPEN_GAMMA = "opengamma"
    RAD_PRO = "radpro"
    GQ_GMC = "gmc"


def run_command(
    plan_directory: PlanOption,
    name: NameOption,
    counter_format: Annotated[
        CounterFormat, typer.Option("--format", help="The counter's protocol.")
    ] = CounterFormat.LINES,
    serial_path: Annotated[
        str | None, typer.Option("--serial", help="Read this serial port (8N1) instead of stdin.")
    ] = None,
    baud_rate: Annotated[
        int | None,
        typer.Option("--baud", min=1, help="The port's rate: 9600 for lines, otherwise 115200."),
    ] = None,
    device: Annotated[
        str | None,
        typer.Option(help="A RadiaCode's USB serial number or its Bluetooth address."),
    ] = None,
    calibration: CalibrationOption = None,
    is_paced: Annotated[
        bool,
        typer.Option("--pace", help="Play recorded lines, one a second. Implied by a plain file."),
    ] = False,
    control_directory: ControlOption = None,
) -> None:
    """Run one real detector that reads a counter or spectrometer.

    With the format `lines`, each line holds the count of the second that has just ended, or -1 for
    no reading. At the end of stdin it waits up to 60 s for the region's acknowledgement, and exits
    with status 1 without.
    """
    plan = read_role_plan(plan_directory, name, "detectors")
    if len(plan.detectors) != 1:
        raise InputError(
            f"--name {name} hosts {len(plan.detectors)} detectors; a real detector needs a "
            "process of its own in the plan's hosts file"
        )
    coefficients = parse_calibration(calibration)
    _check_options(counter_format, serial_path, device, coefficients)
    is_plain = counter_format is CounterFormat.LINES
    if counter_format is CounterFormat.RADIACODE:
        batches = drivers.read_radiacode(drivers.build_radiacode_connector(device), coefficients)
    elif serial_path is not None:
        baud_rate = baud_rate or (9600 if is_plain else 115_200)
        batches = _read_port(counter_format, serial_path, baud_rate, coefficients)
    else:
        is_paced |= stat.S_ISREG(os.fstat(sys.stdin.fileno()).st_mode)
        chunks = read_descriptor(sys.stdin.fileno())
        batches = (
            parse_counts(chunks) if is_plain else drivers.parse_open_gamma(chunks, coefficients)
        )
    if is_paced:
        require_exercise(plan_directory, plan)
    create_runner = select_runner(control_directory)
    if lost_count := run_real_detector(plan, batches, create_runner, is_paced, not is_plain):
        print(f"gammamesh: {lost_count} readings were not acknowledged", file=sys.stderr)
        raise typer.Exit(1)


def _check_options(
    counter_format: CounterFormat,
    serial_path: str | None,
    device: str | None,
    coefficients: drivers.Calibration,
) -> None:
    is_radiacode = counter_format is CounterFormat.RADIACODE
    is_open_gamma = counter_format is CounterFormat.OPEN_GAMMA
    if counter_format in (CounterFormat.RAD_PRO, CounterFormat.GQ_GMC) and serial_path is None:
        raise InputError(f"--format {counter_format} needs --serial: the counter must be asked")
    if is_radiacode and serial_path is not None:
        raise InputError("a RadiaCode has no serial port; omit --serial, or use --device")
    if device is not None and not is_radiacode:
        raise InputError("--device needs --format radiacode; use --serial for other counters")
    if coefficients and not (is_radiacode or is_open_gamma):
        raise InputError(f"--energy-calibration: --format {counter_format} gives no spectra")
    if is_open_gamma and not coefficients:
        log_event("spectra_are_not_kept", cause="an Open Gamma detector needs --energy-calibration")


def _read_port(
    counter_format: CounterFormat, path: str, baud_rate: int, coefficients: drivers.Calibration
) -> Iterator[list[int]]:
    port = open_serial_port(path, baud_rate)
    if counter_format is CounterFormat.OPEN_GAMMA:
        return read_serial_port(port, partial(drivers.read_open_gamma, coefficients=coefficients))
    if counter_format is CounterFormat.RAD_PRO:
        return read_serial_port(port, drivers.read_rad_pro)
    if counter_format is CounterFormat.GQ_GMC:
        return read_serial_port(port, drivers.read_gq_gmc)
    return parse_counts(read_serial_port(port, read_chunks))
