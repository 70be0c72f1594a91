"""`gammamesh chaos`."""

import math
import secrets
from pathlib import Path
from typing import Annotated

import typer

from gammamesh.evaluation.chaos.run import ChaosOptions, run_chaos
from gammamesh.evaluation.chaos.schedule import FAULT_NAMES
from gammamesh.evaluation.history.checker import check_history
from gammamesh.evaluation.history.files import read_history
from gammamesh.model.errors import InputError
from gammamesh.simulator.cluster import (
    ConfigOption,
    NodesOption,
    SpeedOption,
    report_progress,
    stop_on_signals,
)


def run_command(
    directory: Annotated[Path, typer.Argument(metavar="DIR", help="A new directory for the run.")],
    check: Annotated[
        bool, typer.Option("--check", help="Only check the history that DIR/history holds.")
    ] = False,
    seed: Annotated[int | None, typer.Option(min=0, help="Default: fresh.")] = None,
    detectors: Annotated[int, typer.Option(min=50, max=200_000)] = 900,
    fault: Annotated[
        list[str] | None, typer.Option(help=f"Repeatable. Default: {', '.join(FAULT_NAMES)}.")
    ] = None,
    rounds: Annotated[int, typer.Option(min=1, max=100, help="Faults per region.")] = 3,
    fault_s: Annotated[int, typer.Option(min=20, max=7200, help="Duration of each fault.")] = 35,
    drain_timeout_s: Annotated[
        int, typer.Option(min=45, max=7200, help="For backfill and archive repair at the end.")
    ] = 900,
    missing_fraction: Annotated[
        float, typer.Option(min=0, max=0.4, help="Of the seconds, at random, that have no count.")
    ] = 0.0,
    standing_sources: Annotated[
        int, typer.Option(min=0, max=9, help="Strong sources that stay in region 0.")
    ] = 0,
    working_port: Annotated[
        bool, typer.Option("--working-port", help="Add cargo, patients, stacks, hotspots and gaps.")
    ] = False,
    node_count: NodesOption = None,
    speed: SpeedOption = 1.0,
    config_path: ConfigOption = None,
) -> None:
    """Inject faults into a live cluster, record its history and check it against the promises.

    Exits with status 1 if a promise is broken or a deadline is missed.
    """
    if not check:
        if unknown_names := set(fault or ()) - set(FAULT_NAMES):
            raise InputError(f"--fault {min(unknown_names)}: not one of {', '.join(FAULT_NAMES)}")
        if math.isnan(speed):
            raise InputError("--speed is not a number")
        if math.isnan(missing_fraction):
            raise InputError("--missing-fraction is not a number")
        _create_directory(directory)
        options = ChaosOptions(
            seed=secrets.randbelow(2**31) if seed is None else seed,
            fault_names=fault or FAULT_NAMES,
            detector_count=detectors,
            round_count=rounds,
            fault_s=fault_s,
            drain_timeout_s=drain_timeout_s,
            missing_fraction=missing_fraction,
            standing_source_count=standing_sources,
            has_traffic=working_port,
            node_count=node_count,
            speed=speed,
            config_path=config_path,
        )
        report_progress(f"Seed {options.seed}")
        with stop_on_signals():
            run_chaos(directory.resolve(), options, report_progress)
    report = check_history(read_history(directory / "history"))
    print(report.format_text())
    if report.violations:
        raise typer.Exit(1)


def _create_directory(directory: Path) -> None:
    try:
        directory.mkdir(parents=True, exist_ok=True)
        if any(directory.iterdir()):
            raise InputError(f"{directory}: is not empty; choose a new directory, or pass --check")
    except OSError as error:
        raise InputError(f"{directory}: {error.strerror}") from None
