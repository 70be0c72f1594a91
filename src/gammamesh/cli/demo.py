"""`gammamesh demo`."""

import dataclasses
import random
import tempfile
from contextlib import ExitStack
from pathlib import Path
from typing import Annotated, Literal

import numpy as np
import typer

from gammamesh.importers.config_file import read_config
from gammamesh.importers.site_file import write_site
from gammamesh.model.errors import InputError
from gammamesh.runtime.files import write_json
from gammamesh.runtime.preparation import SiteInputs
from gammamesh.simulator.cluster import (
    Cluster,
    ConfigOption,
    DurationOption,
    HistoryOption,
    LaunchOptions,
    NodesOption,
    PortOption,
    SpeedOption,
    lock_directory,
    report_progress,
    stop_on_signals,
)
from gammamesh.simulator.exercise import SOURCE_DELAY_S, Exercise, choose_positions
from gammamesh.simulator.ground_truth.layouts import generate_layout
from gammamesh.simulator.ground_truth.scenario import Scenario
from gammamesh.simulator.ground_truth.world import World

DETECTORS_PER_SOURCE = 4000
DEMO_CPS_PER_USV_H = 400.0
DEMO_CRS = "+proj=tmerc +lat_0=51.95 +lon_0=4.03 +datum=WGS84 +units=m"
"""Puts the generated site's origin in the port of Rotterdam."""


def run_command(
    detector_count: Annotated[int, typer.Option("--detectors", min=9, max=2_000_000)] = 400,
    layout_name: Annotated[Literal["grid", "harbor"], typer.Option("--layout")] = "grid",
    source_count: Annotated[
        int | None,
        typer.Option("--sources", min=0, max=1000, help="Default: one per 4,000 detectors."),
    ] = None,
    seed: Annotated[int | None, typer.Option(min=0, help="Default: a fresh seed.")] = None,
    directory: Annotated[
        Path | None, typer.Option("--data", help="A new directory to keep. Default: temporary.")
    ] = None,
    duration_s: DurationOption = None,
    node_count: NodesOption = None,
    speed: SpeedOption = 1.0,
    port: PortOption = None,
    config_path: ConfigOption = None,
    record_history: HistoryOption = False,
) -> None:
    """Run a live cluster on a generated site, plant sources, and compare alarms with the truth."""
    config = read_config(config_path)
    seed = random.randrange(10**9) if seed is None else seed
    if source_count is None:
        source_count = max(detector_count // DETECTORS_PER_SOURCE, 1)
    scenario = Scenario(seed=seed, layout=layout_name, detector_count=detector_count)
    layout = generate_layout(layout_name, detector_count, seed)
    site = dataclasses.replace(
        layout.site,
        crs=DEMO_CRS,
        spectrometers=(True,) * len(layout.site.ids),
        cps_per_usv_h=np.full(len(layout.site.ids), DEMO_CPS_PER_USV_H),
    )
    calibration_s = scenario.calibration_s
    inputs = SiteInputs(
        site=site,
        config=config,
        first_s=0,
        start_s=calibration_s,
        read_calibration_counts=lambda rows: World(site, scenario, rows).draw_counts(
            0, calibration_s
        ),
    )
    with stop_on_signals(), ExitStack() as stack:
        if directory is None:
            directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="gammamesh-")))
        elif directory.is_dir() and any(directory.iterdir()):
            raise InputError(f"{directory}: is not empty; a demo needs a new --data directory")
        directory = directory.resolve()
        stack.enter_context(lock_directory(directory))
        report_progress(f"Generated a {layout_name} site with --seed {seed}")
        site_path, outline_path = directory / "site.csv", directory / "outlines.geojson"
        scenario_path, action_path = directory / "truth.json", directory / "exercise.jsonl"
        write_site(site_path, site)
        write_json(outline_path, layout.build_outlines())
        options = LaunchOptions(
            directory=directory,
            node_count=node_count,
            speed=speed,
            port=port,
            duration_s=duration_s,
            record_history=record_history,
            detector_arguments=["--site", str(site_path), "--scenario", str(scenario_path)],
            desk_arguments=["--exercise", str(action_path), "--outlines", str(outline_path)],
        )
        cluster = Cluster(inputs, options)
        exercise = Exercise(cluster, site, scenario, scenario_path, action_path)
        stack.enter_context(cluster.launch())
        typer.echo(f"Console: {cluster.console_url}")
        report_progress(
            "After an alarm, try Dispatch in the console, and these commands:\n"
            f"    gammamesh package INCIDENT --data {directory}\n"
            f"    gammamesh report --data {directory}"
        )
        strength_cps = config.detection.target_strength_cps
        for x_m, y_m in choose_positions(layout, cluster.layouts, source_count, seed):
            exercise.plant_source(x_m, y_m, strength_cps, cluster.start_s + SOURCE_DELAY_S)
        stack.callback(exercise.report_summary)
        _run_exercise(cluster, exercise)


def _run_exercise(cluster: Cluster, exercise: Exercise) -> None:
    report_progress("Waiting for alarms. Ctrl-C stops the cluster.")
    while cluster.clock.read_site_time() < cluster.end_s:
        exercise.apply_actions()
        for record in cluster.take_decisions():
            exercise.report_decision(record)
    for record in cluster.drain_decisions():
        exercise.report_decision(record)
