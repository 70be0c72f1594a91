"""`gammamesh up`."""

import sys
from collections.abc import Iterable
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from gammamesh.model.errors import InputError
from gammamesh.planning.files.config_file import read_config
from gammamesh.planning.files.count_file import read_counts
from gammamesh.planning.files.site_file import read_site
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
    counts_path: Annotated[Path, typer.Option("--counts", help="The count file, .npy or CSV.")],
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
) -> None:
    """Run a live cluster that plays a count file, and print decisions as the desk gets them."""
    config, site = read_config(config_path), read_site(site_path)
    first_s, counts = read_counts(counts_path, site)
    if calibration_s >= len(counts):
        raise InputError(
            f"{counts_path}: has {len(counts)} seconds, so --calibration-s {calibration_s} "
            "leaves none to play"
        )
    inputs = SiteInputs(
        site=site,
        config=config,
        first_s=first_s,
        start_s=first_s + calibration_s,
        read_calibration_counts=lambda rows: counts[:calibration_s].take(rows, axis=1),
    )
    file_arguments = ["--site", str(site_path.resolve()), "--counts", str(counts_path.resolve())]
    options = LaunchOptions(
        directory=directory,
        node_count=node_count,
        speed=speed,
        port=port,
        duration_s=duration_s,
        counts_end_s=first_s + len(counts),
        record_history=record_history,
        detector_arguments=file_arguments,
    )
    with stop_on_signals(), lock_directory(directory):
        cluster = Cluster(inputs, options)
        with cluster.launch():
            report_progress(f"Console: {cluster.console_url}")
            while cluster.clock.read_site_time() < cluster.end_s:
                _print_decisions(cluster.take_decisions())
            _print_decisions(cluster.drain_decisions())


def _print_decisions(records: Iterable[DecisionRecord]) -> None:
    for record in records:
        sys.stdout.buffer.write(msgspec.json.encode(record) + b"\n")
        sys.stdout.buffer.flush()
