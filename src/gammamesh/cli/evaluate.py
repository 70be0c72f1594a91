"""`gammamesh evaluate`."""

import contextlib
import os
import secrets
from pathlib import Path
from typing import Annotated

import msgspec
import typer
from rich.console import Console
from rich.progress import track

from gammamesh.cli.shards import parse_shard
from gammamesh.evaluation.detection import runner
from gammamesh.evaluation.detection.report import format_markdown, save_plot
from gammamesh.evaluation.detection.runner import ResultLine
from gammamesh.evaluation.detection.suite import Options, Task
from gammamesh.evaluation.detection.suites import SUITES
from gammamesh.importers.config_file import read_config
from gammamesh.model.errors import InputError
from gammamesh.simulator.ground_truth.scenario import LayoutName

_SUITE_HELP = "\n\n".join(f"{name}: {suite.description}" for name, suite in SUITES.items())


def run_command(
    names: Annotated[
        list[str] | None,
        typer.Argument(metavar="[SUITE]...", help=f"Default: dry.\n\n{_SUITE_HELP}"),
    ] = None,
    trials: Annotated[int | None, typer.Option(min=1, max=10**7, help="Trials per case.")] = None,
    seed: Annotated[
        int | None, typer.Option(min=0, max=2**62, help="Default: a fresh one.")
    ] = None,
    layout: LayoutName = "grid",
    detectors: Annotated[int, typer.Option(min=100, max=2_000_000)] = 20_000,
    case: Annotated[str, typer.Option(help="Run only the cases whose name contains this.")] = "",
    duration_s: Annotated[
        int | None, typer.Option(min=60, help="A trial's length, where it is fixed.")
    ] = None,
    calibration_s: Annotated[int, typer.Option(min=60, max=86_400)] = 3600,
    config: Annotated[Path | None, typer.Option(help="TOML configuration.")] = None,
    data: Annotated[Path | None, typer.Option(help="Directory with irss/ and showers/.")] = None,
    workers: Annotated[int, typer.Option(min=1)] = len(os.sched_getaffinity(0)),
    shard: Annotated[str, typer.Option(help="I/N: every Nth task, from task I.")] = "0/1",
    output: Annotated[
        Path | None, typer.Option(help="Directory for every trial's result, reports and plots.")
    ] = None,
    merge: Annotated[
        Path | None, typer.Option(help="Run nothing; report the results under this directory.")
    ] = None,
    as_json: Annotated[bool, typer.Option("--json", help="Print JSON, not tables.")] = False,
) -> None:
    """Measure detection by Monte Carlo, against oracles and practical methods."""
    for name in names or ():
        if name not in SUITES:
            raise InputError(f"unknown suite {name!r}; the suites are {', '.join(SUITES)}")
    try:
        if output:
            output.mkdir(parents=True, exist_ok=True)
        if merge:
            lines = _read_directory(merge)
        else:
            shard_index, shard_count = parse_shard(shard)
            if shard_count > 1 and (seed is None or output is None):
                raise InputError("--shard needs --seed and --output")
            options = Options(
                seed=secrets.randbelow(10**9) if seed is None else seed,
                layout=layout,
                detector_count=detectors,
                trial_count=trials,
                duration_s=duration_s,
                calibration_s=calibration_s,
                config=read_config(config),
                data_directory=str(data) if data else None,
            )
            jobs = _list_jobs(names or ["dry"], options, case)[shard_index::shard_count]
            path = output / f"results-{shard_index}.jsonl" if output else None
            lines = _run_jobs(jobs, workers, path)
            if shard_count > 1:
                return
        for name in dict.fromkeys(names or SUITES):
            if selected := [line for line in lines if line.result.suite == name]:
                _print_report(name, selected, output, as_json)
    except OSError as error:
        raise InputError(f"{error.filename}: {error.strerror}") from error


def _read_directory(directory: Path) -> list[ResultLine]:
    paths = sorted(directory.rglob("results-*.jsonl"))
    if not paths:
        raise InputError(f"{directory}: holds no results-*.jsonl")
    return [line for path in paths for line in runner.read_results(path)]


def _list_jobs(names: list[str], options: Options, case: str) -> list[tuple[str, Task]]:
    jobs = []
    for name in dict.fromkeys(names):
        suite = SUITES[name]
        if suite.needs_data and options.data_directory is None:
            raise InputError(f"suite {name} needs --data")
        jobs += [(name, task) for task in suite.list_tasks(options) if case in task.case]
    if not jobs:
        cases = "; ".join(case for name in names for case in SUITES[name].cases)
        raise InputError(f"--case {case!r} matches none of: {cases}")
    return jobs


def _run_jobs(
    jobs: list[tuple[str, Task]], worker_count: int, path: Path | None
) -> list[ResultLine]:
    """Results are written as they finish, so an interrupted run can still be merged."""
    console = Console(stderr=True)
    lines = []
    with path.open("wb", buffering=0) if path else contextlib.nullcontext() as file:
        results = runner.run_tasks(jobs, worker_count)
        is_hidden = not console.is_terminal
        for line in track(results, "Evaluating", len(jobs), console=console, disable=is_hidden):
            if file:
                file.write(line + b"\n")
            lines.append(runner.decode_result(line))
    return lines


def _print_report(name: str, lines: list[ResultLine], output: Path | None, as_json: bool) -> None:
    report = runner.summarize_results(name, lines)
    options, cpu_s = lines[0].options, round(sum(line.result.cpu_s for line in lines))
    record = msgspec.json.encode(
        {"suite": name, "options": options, "cpu_s": cpu_s, "report": report}
    )
    title = f"{name}: {options.layout}, {options.detector_count:,} detectors, seed {options.seed}"
    typer.echo(record if as_json else f"## {title}, {cpu_s} CPU-s\n\n{format_markdown(report)}\n")
    if output:
        (output / f"{name}.json").write_bytes(record)
        if report.plot:
            save_plot(report.plot, title, output / f"{name}.png")
