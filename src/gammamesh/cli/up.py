"""`gammamesh up`."""

import sys
from collections.abc import Iterable
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from gammamesh.cli import inputs
from gammamesh.importers.config_file import read_config
from gammamesh.importers.site_file import write_site
from gammamesh.runtime.preparation import SiteInputs
from gammamesh.simulator.cluster import (
    Cluster,
    ConfigOption,
    DecisionRecord,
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


def run_command(
    site_path: Annotated[Path, typer.Option("--site", help="The site file.")],
    counts_paths: Annotated[
        list[Path], typer.Option("--counts", help="A count file or directory; repeatable.")
    ],
    directory: Annotated[
        Path, typer.Option("--data", help="Plans, databases and logs. An earlier run is resumed.")
    ],
    calibration_s: Annotated[
        int, typer.Option(min=0, help="So many first seconds are source-free and are not played.")
    ] = 0,
    duration_s: DurationOption = None,
    node_count: NodesOption = None,
    speed: SpeedOption = 1.0,
    port: PortOption = None,
    config_path: ConfigOption = None,
    record_history: HistoryOption = False,
    crs: inputs.CrsOption = None,
    columns: inputs.ColumnsOption = None,
    interval_s: inputs.IntervalOption = None,
    count_unit: inputs.UnitOption = None,
    time_zone: inputs.TimeZoneOption = None,
    date_order: inputs.DateOrderOption = None,
) -> None:
    """Run a live cluster that plays a count file, and print decisions as the desk gets them."""
    config, site = read_config(config_path), inputs.load_site(site_path, crs, columns)
    log = inputs.load_counts(
        counts_paths, site, columns, interval_s, count_unit, time_zone, date_order
    )
    start_s = inputs.find_start_time(log, counts_paths, calibration_s, "play")
    site_inputs = SiteInputs(
        site=site,
        config=config,
        first_s=log.first_s,
        start_s=start_s,
        read_calibration_counts=partial(log.read_seconds, log.first_s, start_s),
    )
    # Detector processes get plain files, so that tables are imported once.
    played_site_path = directory.resolve() / "imported/site.csv"
    played_paths = log.list_array_paths() or [played_site_path.with_name("counts.npy")]
    file_arguments = ["--site", str(played_site_path), "--first-s", str(log.first_s)]
    file_arguments += [f"--counts={path.resolve()}" for path in played_paths]
    for field, values in (("mast", site.masts), ("efficiency", site.efficiency)):
        if values is not None:  # load_site has accepted these values.
            file_arguments.append(f"--column={field}={field}")
    options = LaunchOptions(
        directory=directory,
        node_count=node_count,
        speed=speed,
        port=port,
        duration_s=duration_s,
        counts_end_s=log.end_s,
        record_history=record_history,
        detector_arguments=file_arguments,
    )
    with stop_on_signals(), lock_directory(directory):
        cluster = Cluster(site_inputs, options)
        played_site_path.parent.mkdir(exist_ok=True)
        write_site(played_site_path, replace(site, crs=None))  # spares them loading PROJ
        if not log.list_array_paths():
            log.write_array(played_paths[0])
        with cluster.launch():
            report_progress(f"Console: {cluster.console_url}")
            while cluster.clock.read_site_time() < cluster.end_s:
                _print_decisions(cluster.take_decisions())
            _print_decisions(cluster.drain_decisions())


def _print_decisions(records: Iterable[DecisionRecord]) -> None:
    for record in records:
        sys.stdout.buffer.write(msgspec.json.encode(record) + b"\n")
        sys.stdout.buffer.flush()
