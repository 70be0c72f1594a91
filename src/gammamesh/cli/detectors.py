"""`gammamesh detectors`."""

import functools
import math
from contextlib import ExitStack
from pathlib import Path
from typing import Annotated

import typer

from gammamesh.cli import inputs
from gammamesh.cli.node import ControlOption, NameOption, PlanOption, read_role_plan
from gammamesh.importers.counts.count_log import CountLog, Counts
from gammamesh.model.errors import InputError
from gammamesh.model.plan import ProcessPlan
from gammamesh.model.reading import NO_READING
from gammamesh.model.site import Site
from gammamesh.planning.deployment.exercise import require_exercise
from gammamesh.simulator.detectors import CountSource, QueryHandler, run_detectors

HISTORY_FILE_NAME = "history.csv"
BLOCK_S = 64


def run_command(
    plan_directory: PlanOption,
    name: NameOption,
    site_path: Annotated[Path, typer.Option("--site", help="The site file of the plan.")],
    data_directory: Annotated[
        Path | None, typer.Option("--data", help="Needed only with --record-history.")
    ] = None,
    counts_paths: Annotated[
        list[Path] | None, typer.Option("--counts", help="Play these count files, by site time.")
    ] = None,
    first_s: Annotated[
        int | None, typer.Option(help="Shift the counts to begin at this site time.")
    ] = None,
    scenario_path: Annotated[
        Path | None,
        typer.Option("--scenario", help="Draw counts from this scenario; edits apply at once."),
    ] = None,
    end_s: Annotated[
        int | None, typer.Option(help="The site time of the last reading + 1.")
    ] = None,
    record_history: Annotated[
        bool, typer.Option(help="Append every stamp and acknowledgement to DATA/history.csv.")
    ] = False,
    control_directory: ControlOption = None,
    crs: inputs.CrsOption = None,
    columns: inputs.ColumnsOption = None,
    interval_s: inputs.IntervalOption = None,
    count_unit: inputs.UnitOption = None,
    time_zone: inputs.TimeZoneOption = None,
    date_order: inputs.DateOrderOption = None,
) -> None:
    """Run one host of simulated detectors. Without --counts or --scenario the site is quiet."""
    if counts_paths and scenario_path:
        raise InputError("--counts and --scenario exclude each other")
    if record_history and data_directory is None:
        raise InputError("--record-history needs --data")
    plan = read_role_plan(plan_directory, name, "detectors")
    require_exercise(plan_directory, plan)
    site = inputs.load_site(site_path, crs, columns)
    rows = _list_site_rows(plan, site, site_path)
    answer_query = None
    if counts_paths:
        log = inputs.load_counts(
            counts_paths, site, columns, interval_s, count_unit, time_zone, date_order
        )
        count_source = _create_file_source(log, log.first_s if first_s is None else first_s, rows)
    else:
        count_source, answer_query = _create_scenario_source(scenario_path, site, rows)
    with ExitStack() as stack:
        history = None
        if record_history and data_directory is not None:
            data_directory.mkdir(parents=True, exist_ok=True)
            history = stack.enter_context((data_directory / HISTORY_FILE_NAME).open("a"))
        last_end_s = math.inf if end_s is None else end_s
        run_detectors(
            plan,
            count_source,
            control_directory,
            end_s=last_end_s,
            history=history,
            answer_query=answer_query,
        )


def _list_site_rows(plan: ProcessPlan, site: Site, site_path: Path) -> list[int]:
    rows = {detector_id: row for row, detector_id in enumerate(site.ids)}
    try:
        return [rows[detector.id] for detector in plan.detectors]
    except KeyError as error:
        raise InputError(f"{site_path}: detector {error} of the plan is missing") from None


def _create_file_source(log: CountLog, first_s: int, rows: list[int]) -> CountSource:
    @functools.lru_cache(1)
    def read_block(block: int) -> Counts:
        block_s = log.first_s + block * BLOCK_S
        return log.read_seconds(block_s, block_s + BLOCK_S, rows)

    def read_second(time_s: int) -> list[int]:
        if 0 <= time_s - first_s < log.end_s - log.first_s:
            block, index = divmod(time_s - first_s, BLOCK_S)
            return list(read_block(block)[index].tolist())
        return [NO_READING] * len(rows)

    return read_second


def _create_scenario_source(
    path: Path | None, site: Site, rows: list[int]
) -> tuple[CountSource, QueryHandler]:
    # The ground truth loads Numba, which a host that plays a count file does not need.
    from gammamesh.cli.generate import read_scenario
    from gammamesh.simulator.ground_truth.scenario import Scenario
    from gammamesh.simulator.ground_truth.world import World
    from gammamesh.simulator.spectrometers import SimulatedSpectrometers

    @functools.lru_cache(1)
    def load_version(_: int) -> tuple[Scenario, World]:
        scenario = read_scenario(path) if path else Scenario()
        return scenario, World(site, scenario, rows)

    def load_truth() -> tuple[Scenario, World]:
        return load_version(path.stat().st_mtime_ns if path and path.exists() else 0)

    def draw_second(time_s: int) -> list[int]:
        return list(load_truth()[1].draw_counts(time_s, 1)[0].tolist())

    draw_second(0)
    return draw_second, SimulatedSpectrometers(site, lambda: load_truth()[0]).answer_query
