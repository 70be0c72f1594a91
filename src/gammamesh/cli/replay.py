"""`gammamesh replay`: the detection engine on a count file, without a cluster."""

import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Annotated

import msgspec
import numpy as np
import typer

from gammamesh.engine.offline import CHUNK_S, OfflineNetwork, calibrate_regions
from gammamesh.model.errors import InputError
from gammamesh.model.record import build_decision_record
from gammamesh.planning.files.config_file import read_config
from gammamesh.planning.files.count_file import read_counts
from gammamesh.planning.files.site_file import read_site
from gammamesh.planning.topology.regions import list_unreachable_ids, plan_regions


def run_command(
    site_path: Annotated[Path, typer.Argument(metavar="SITE", help="The site file.")],
    counts_path: Annotated[
        Path, typer.Argument(metavar="COUNTS", help="The count file, .npy or CSV.")
    ],
    calibration_s: Annotated[
        int, typer.Option(min=0, help="So many first seconds are source-free and are not tested.")
    ] = 0,
    config_path: Annotated[
        Path | None, typer.Option("--config", help="A TOML configuration file.")
    ] = None,
    workers: Annotated[int, typer.Option(min=1, help="Threads that score regions.")] = 4,
) -> None:
    """Run the detection engine offline on a count file. Decisions go to stdout."""
    config, site = read_config(config_path), read_site(site_path)
    first_s, mapped_counts = read_counts(counts_path, site)
    counts = np.asarray(mapped_counts)
    if calibration_s >= len(counts):
        raise InputError(
            f"{counts_path}: has {len(counts)} seconds, so --calibration-s {calibration_s} "
            "leaves none to test"
        )
    layouts = plan_regions(site, config.planner)
    if unreachable_ids := list_unreachable_ids(site, layouts):
        print(f"Out of radio range, not scored: {', '.join(unreachable_ids)}", file=sys.stderr)
    with ThreadPoolExecutor(workers) as executor:
        states: list[bytes | None] = [None] * len(layouts)
        if calibration_s:
            calibration = counts[:calibration_s]
            states[:] = calibrate_regions(
                layouts, config.detection, calibration, first_s, executor.map
            )
        network = OfflineNetwork(layouts, config.detection, states, executor.map)
        for row in range(calibration_s, len(counts), CHUNK_S):
            for decision in network.process_counts(first_s + row, counts[row : row + CHUNK_S]):
                record = build_decision_record(decision, layouts[decision.region])
                sys.stdout.write(msgspec.json.encode(record).decode() + "\n")
            sys.stdout.flush()
