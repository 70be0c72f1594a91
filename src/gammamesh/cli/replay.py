"""`gammamesh replay`: the detection engine on a count file, without a cluster."""

import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from gammamesh.cli import inputs
from gammamesh.engine.monitor import calibrate_region
from gammamesh.engine.offline import CHUNK_S, OfflineNetwork
from gammamesh.model.record import build_decision_record
from gammamesh.model.site import RegionLayout
from gammamesh.planning.files.config_file import read_config
from gammamesh.planning.topology.regions import list_unreachable_ids, plan_regions


def run_command(
    site_path: Annotated[Path, typer.Argument(metavar="SITE", help="The site file.")],
    counts_paths: Annotated[
        list[Path], typer.Argument(metavar="COUNTS...", help="Count files: .npy, CSV or Parquet.")
    ],
    calibration_s: Annotated[
        int, typer.Option(min=0, help="So many first seconds are source-free and are not tested.")
    ] = 0,
    config_path: Annotated[
        Path | None, typer.Option("--config", help="A TOML configuration file.")
    ] = None,
    workers: Annotated[int, typer.Option(min=1, help="Threads that score regions.")] = 4,
    crs: inputs.CrsOption = None,
    columns: inputs.ColumnsOption = None,
    interval_s: inputs.IntervalOption = None,
    count_unit: inputs.UnitOption = None,
) -> None:
    """Run the detection engine offline on count files. Decisions go to stdout."""
    config, site = read_config(config_path), inputs.load_site(site_path, crs, columns)
    log = inputs.load_counts(counts_paths, site, columns, interval_s, count_unit)
    start_s = inputs.find_start_time(log, counts_paths, calibration_s, "test")
    layouts = plan_regions(site, config.planner)
    if unreachable_ids := list_unreachable_ids(site, layouts):
        print(f"Out of radio range, not scored: {', '.join(unreachable_ids)}", file=sys.stderr)

    def calibrate(layout: RegionLayout) -> bytes | None:
        counts = log.read_seconds(log.first_s, start_s, [spec.index for spec in layout.detectors])
        return (
            calibrate_region(layout, config.detection, counts, log.first_s)
            if calibration_s
            else None
        )

    with ThreadPoolExecutor(workers) as executor:
        states = list(executor.map(calibrate, layouts))
        network = OfflineNetwork(layouts, config.detection, states, executor.map)
        for first_s in range(start_s, log.end_s, CHUNK_S):
            for scored in network.process_counts(
                first_s, log.read_seconds(first_s, first_s + CHUNK_S)
            ):
                decision = msgspec.structs.replace(
                    scored, time_s=log.get_available_s(scored.time_s)
                )
                record = build_decision_record(decision, layouts[decision.region])
                sys.stdout.write(msgspec.json.encode(record).decode() + "\n")
            sys.stdout.flush()
