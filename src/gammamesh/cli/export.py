"""`gammamesh export`."""

import re
import shlex
from contextlib import closing
from datetime import UTC, datetime
from pathlib import Path
from typing import Annotated

import typer

from gammamesh.importers.site_file import read_site
from gammamesh.model.errors import InputError
from gammamesh.planning.deployment.plan_files import read_desk_plan
from gammamesh.planning.deployment.summary import format_names
from gammamesh.protocol.codec.packed import TIME_MASK
from gammamesh.runtime.archive_reader import ArchiveReader
from gammamesh.runtime.export import ExportSummary, ReplayPeriod, write_export
from gammamesh.storage.node_directories import NodeDirectories

TIME_HELP = "Site time in seconds, or ISO 8601 (UTC without an offset)."
COMPACT_DATE_PATTERN = re.compile(r"20\d\d(?:0[1-9]|1[0-2])[0-3]\d(?:\d{4}|\d{6})?")


def run_command(
    output_directory: Annotated[
        Path, typer.Argument(metavar="OUTPUT", help="A new or empty directory.")
    ],
    node_directories: Annotated[
        list[Path],
        typer.Option(
            "--nodes",
            "--data",
            exists=True,
            file_okay=False,
            help="A node's data directory, one that holds several, or that of `up`. Repeatable.",
        ),
    ],
    plan_directory: Annotated[
        Path | None, typer.Option("--plan", help="Default: `plan` within --nodes.")
    ] = None,
    first_text: Annotated[
        str | None, typer.Option("--from", metavar="TIME", help=f"The first second. {TIME_HELP}")
    ] = None,
    end_text: Annotated[
        str | None, typer.Option("--to", metavar="TIME", help="The second after the last.")
    ] = None,
    regions: Annotated[
        list[int] | None,
        typer.Option("--region", min=0, help="Repeatable. Default: all that --nodes hold."),
    ] = None,
) -> None:
    """Write archived counts in a form that `replay` reads. The nodes may be running."""
    first_s = 0 if first_text is None else _parse_time("--from", first_text)
    end_s = TIME_MASK if end_text is None else _parse_time("--to", end_text)
    if end_s <= first_s:
        raise InputError(f"--to {end_text} is not after --from")
    if output_directory.is_dir() and any(output_directory.iterdir()):
        raise InputError(f"{output_directory}: is not empty; choose a new directory")
    plan, desk = read_desk_plan(plan_directory or node_directories[0] / "plan")
    with closing(NodeDirectories(plan.deployment_id, desk.node_names, node_directories)) as nodes:
        regions = _select_regions(nodes, sorted(set(regions or ())), len(desk.layouts))
        reader = ArchiveReader(desk.layouts, nodes, regions)
        try:
            summary = write_export(
                output_directory, reader, desk, regions, plan.config, (first_s, end_s - 1)
            )
        except OSError as error:
            raise InputError(f"{output_directory}: {error.strerror}") from None
        missing_regions = [str(region) for region, stores in reader.stores.items() if not stores]
        for line in (
            *nodes.list_errors(),
            *nodes.list_outdated_copies(),
            *format_names(
                "Neighbors without a node, whose detectors are left out", missing_regions
            ),
            *format_names(
                "Regions with a gap in every archive found; add another of their nodes",
                list(map(str, reader.list_incomplete_regions())),
            ),
            *format_names(
                "Regions with expired counts, which replay as an outage; pass a later --from",
                list(map(str, reader.list_expired_regions(first_s))),
            ),
        ):
            typer.echo(line, err=True)
    _print_summary(output_directory, summary)


def _parse_time(option: str, text: str) -> int:
    if COMPACT_DATE_PATTERN.fullmatch(text):
        raise InputError(
            f"{option} {text} may be a date or seconds; write a date as 2026-03-01T22:00, and "
            f"seconds as 0{text}"
        )
    try:
        if text.isascii() and text.isdigit():
            return min(int(text), TIME_MASK)
        timestamp = datetime.fromisoformat(text)
    except ValueError:
        raise InputError(
            f"{option} {text[:40]!r} is neither whole seconds nor an ISO 8601 time such as "
            "2026-03-01T22:00:00+01:00"
        ) from None
    return max(int(timestamp.replace(tzinfo=timestamp.tzinfo or UTC).timestamp()), 0)


def _select_regions(nodes: NodeDirectories, regions: list[int], region_count: int) -> list[int]:
    """Return `regions`, or by default all that `nodes` hold."""
    if not regions and (unplanned := nodes.list_unplanned_regions()):
        raise InputError(
            f"--plan lacks region {unplanned[0]} of --nodes; pass the current revision"
        )
    for region in regions:
        if region >= region_count:
            raise InputError(f"--region {region}: regions are 0 to {region_count - 1}")
    found = [region for region in regions or range(region_count) if nodes.open_stores(region)]
    if len(found) < max(len(regions), 1):
        subject = f"region {min(set(regions) - set(found))}" if regions else "any region"
        causes = "".join(f"; {error}" for error in nodes.list_errors())
        raise InputError(f"--nodes: no node.sqlite there holds {subject}{causes}")
    return found


def _print_summary(directory: Path, summary: ExportSummary) -> None:
    first_s, last_s = summary.span_s
    typer.echo(
        f"Wrote {summary.reading_count:,} readings of {summary.detector_count:,} detectors, "
        f"seconds {first_s} to {last_s}, to {directory}"
    )
    if summary.earlier_count:
        typer.echo(
            f"A clock correction made some seconds pass twice: {summary.earlier_count:,} of these "
            "readings are in counts-earlier-*.csv"
        )
    typer.echo(f"Logged incidents: {' '.join(summary.incident_ids) or 'none'}")
    if len(summary.periods) > 1:
        spans = ", ".join("{} to {}".format(*period.span_s) for period in summary.periods)
        typer.echo(f"Long gaps divide the counts, so each period has its own replay: {spans}")
    for period in summary.periods:
        _print_period(directory, period)


def _list_column_options(site_path: Path) -> list[str]:
    """Return the options that confirm the plan's masts and efficiencies, if `replay` needs them."""
    try:
        read_site(site_path)
    except InputError:
        header = site_path.read_text(encoding="utf-8").splitlines()[0].split(",")
        return [f"--column={name}={name}" for name in ("mast", "efficiency") if name in header]
    return []


def _print_period(directory: Path, period: ReplayPeriod) -> None:
    if period.incident_ids and not period.quiet_s:
        typer.echo("A source was present from the start. To replay it, export from earlier on.")
        return
    site, counts, config = (
        str(directory / name) for name in ("site.csv", period.file_name, "config.toml")
    )
    options = ["--config", config, "--calibration-s", str(period.quiet_s)]
    options += _list_column_options(Path(site))
    typer.echo(f"Replay: {shlex.join(['gammamesh', 'replay', site, counts, *options])}")
