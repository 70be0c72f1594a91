"""`gammamesh replay`: the detection engine on a count file, without a cluster."""

import os
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Annotated

import msgspec
import typer
from rich.console import Console
from rich.progress import Progress

from gammamesh.cli import inputs
from gammamesh.desk.geocoder import ReverseGeocoder
from gammamesh.desk.geography import Geography
from gammamesh.desk.site_map import read_outlines
from gammamesh.engine import (
    CHUNK_S,
    calibrate_region,
    find_sources,
    has_local_rise,
    limit_calibration_s,
    remove_explained_faults,
)
from gammamesh.importers.config_file import read_config
from gammamesh.model.decision import Source
from gammamesh.model.errors import InputError
from gammamesh.model.record import build_decision_record
from gammamesh.model.site import RegionLayout
from gammamesh.planning.topology.regions import list_unreachable_ids, plan_regions
from gammamesh.replay.conditions import ConditionLog
from gammamesh.replay.network import OfflineNetwork
from gammamesh.replay.summary import ReplaySummary
from gammamesh.replay.text import list_summary_lines

HEALTH_SAMPLE_COUNT, MIN_CHUNK_S = 128, 32
"""Health is sampled after each chunk, so a short replay takes shorter chunks."""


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
    workers: Annotated[int, typer.Option(min=1, help="Threads that calibrate regions.")] = 4,
    report_path: Annotated[
        Path | None,
        typer.Option("--report", metavar="FILE.html", help="Also write a self-contained report."),
    ] = None,
    outlines_path: Annotated[
        Path | None,
        typer.Option("--outlines", help="GeoJSON that names places, and is drawn in the report."),
    ] = None,
    crs: inputs.CrsOption = None,
    columns: inputs.ColumnsOption = None,
    interval_s: inputs.IntervalOption = None,
    count_unit: inputs.UnitOption = None,
    time_zone: inputs.TimeZoneOption = None,
    date_order: inputs.DateOrderOption = None,
) -> None:
    """Run the detection engine offline on count files. Decisions go to stdout."""
    if report_path is not None:
        _check_report_path(report_path)
    config, site = read_config(config_path), inputs.load_site(site_path, crs, columns)
    log = inputs.load_counts(
        counts_paths, site, columns, interval_s, count_unit, time_zone, date_order
    )
    start_s = inputs.find_start_time(log, counts_paths, calibration_s, "test")
    layouts = plan_regions(site, config.planner)
    geography = Geography(layouts, site.crs)
    outlines = read_outlines(outlines_path, geography) if outlines_path else []
    notes = list(log.notes)
    if unreachable_ids := list_unreachable_ids(site, layouts):
        notes.append(f"Out of radio range, not scored: {', '.join(unreachable_ids)}")
        inputs.print_note(notes[-1])

    skipped_s = calibration_s - limit_calibration_s(layouts, calibration_s)
    if skipped_s:
        notes.append(f"Calibrating on the newest {calibration_s - skipped_s:,} s")
        inputs.print_note(notes[-1])

    def calibrate(layout: RegionLayout) -> tuple[bytes | None, list[Source]]:
        if not calibration_s:
            return None, []
        first_s, detection = log.first_s + skipped_s, config.detection
        counts = log.read_seconds(first_s, start_s, [spec.index for spec in layout.detectors])
        state = calibrate_region(layout, detection, counts, first_s)
        # Scoring the calibration takes several times as long as learning it.
        is_suspect = has_local_rise(layout, detection, counts)
        sources = find_sources(layout, detection, counts) if is_suspect else []
        return remove_explained_faults(layout, detection, state, sources), sources

    conditions = ConditionLog(layouts, log.first_s, log.max_interval_s, log.faults, log.dropped)
    for first_s in range(log.first_s, start_s, CHUNK_S):
        conditions.add_counts(first_s, log.read_seconds(first_s, min(first_s + CHUNK_S, start_s)))
    summary = ReplaySummary(layouts, start_s, log.end_s, conditions, log.zone)
    with ThreadPoolExecutor(workers) as executor, _create_progress_bar() as progress:
        results = list(
            progress.track(
                executor.map(calibrate, layouts), len(layouts), description="Calibrating"
            )
        )
        states = [state for state, _ in results]
        arrivals = [source for _, sources in results for source in sources]
        network = OfflineNetwork(layouts, config.detection, states)
        chunk_s = min(max((log.end_s - start_s) // HEALTH_SAMPLE_COUNT, MIN_CHUNK_S), CHUNK_S)
        for first_s in progress.track(range(start_s, log.end_s, chunk_s), description="Scoring"):
            counts = log.read_seconds(first_s, first_s + chunk_s)
            conditions.add_counts(first_s, counts)
            for scored in network.process_counts(first_s, counts):
                decision = msgspec.structs.replace(
                    scored, time_s=log.get_available_s(scored.time_s)
                )
                summary.add_decision(decision)
                record = build_decision_record(decision, layouts[decision.region])
                sys.stdout.write(msgspec.json.encode(record).decode() + "\n")
            sys.stdout.flush()
            for region, monitor in network.monitors.items():
                summary.add_health(region, first_s + len(counts) - 1, monitor.get_health())
    summary.finish()
    places = ReverseGeocoder(geography, outlines)
    if arrivals:
        from gammamesh.planning.deployment.summary import describe_arrivals  # A slow import.

        for line in describe_arrivals(arrivals, skipped_s):
            notes.append(line)
            inputs.print_note(line)
    for line in list_summary_lines(summary, places):
        inputs.print_note(line)
    if report_path is not None:
        from gammamesh.replay.page import ReplayInput, write_page  # Matplotlib is slow to import.

        file_names = [path.name for path in (site_path, *counts_paths)]
        coverages = [monitor.get_coverage() for monitor in network.monitors.values()]
        replay_input = ReplayInput(
            file_names,
            notes,
            len(site.ids),
            log.first_s,
            log.read_seconds,
            config.detection,
            outlines,
            coverages,
        )
        write_page(report_path, summary, places, replay_input)
        inputs.print_note(f"Wrote {report_path}.")


def _check_report_path(path: Path) -> None:
    """Refuse before the replay a `path` that cannot be written, or that may be an input file."""
    if path.suffix.lower() not in (".html", ".htm"):
        raise InputError(f"--report {path}: expected a name that ends in .html")
    if not path.parent.is_dir() or not os.access(path if path.exists() else path.parent, os.W_OK):
        raise InputError(f"--report {path}: the directory is missing or the path is not writable")


def _create_progress_bar() -> Progress:
    """Return a bar on stderr, which is drawn only on a terminal."""
    return Progress(
        console=Console(stderr=True),
        transient=True,
        redirect_stdout=sys.stdout.isatty(),
        disable=not sys.stderr.isatty(),
    )
