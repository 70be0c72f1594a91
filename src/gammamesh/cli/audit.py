"""`gammamesh audit`."""

import sys
from contextlib import closing
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from gammamesh.cli.desk_access import (
    DeskDataOption,
    JsonOption,
    TokenOption,
    UrlOption,
    connect_desk,
    format_source,
)
from gammamesh.desk.audit.evidence import Evidence
from gammamesh.desk.audit.files import NodeFiles
from gammamesh.desk.audit.verification import AuditReport, compare_sources, verify_readings
from gammamesh.engine.audit import LEAD_S
from gammamesh.model.errors import InputError
from gammamesh.planning.deployment.plan_files import read_calibration, read_desk_plan

FETCH_TIMEOUT_S = 3600.0

NodesOption = Annotated[
    list[Path] | None,
    typer.Option(
        "--nodes",
        exists=True,
        file_okay=False,
        help="Read files and not the radio: a node's data directory, or that of `up`. Repeatable.",
    ),
]
PlanOption = Annotated[
    Path | None,
    typer.Option("--plan", help="The plan directory. Default: `plan` within --nodes or --data."),
]


def run_command(
    region: Annotated[int, typer.Argument(min=0)],
    sequence: Annotated[int, typer.Argument(min=1, max=2**60)],
    data_directory: DeskDataOption = None,
    url: UrlOption = None,
    token: TokenOption = None,
    node_directories: NodesOption = None,
    plan_directory: PlanOption = None,
    recompute: Annotated[
        bool, typer.Option(help="Without it, only verify the cited readings, which is quicker.")
    ] = True,
    as_json: JsonOption = False,
) -> None:
    """Recompute an alarm from its archived readings. The exit status is 1 on a mismatch."""
    lead_s = LEAD_S if recompute else 0
    if node_directories:
        plan_directory = plan_directory or node_directories[0] / "plan"
        plan, _ = read_desk_plan(plan_directory)
        with closing(NodeFiles(plan, node_directories)) as files:
            evidence = files.read_evidence(region, sequence, lead_s)
        file_mismatches, notes = files.mismatches, files.list_notes()
    else:
        plan_directory = plan_directory or (data_directory and data_directory / "plan")
        client = connect_desk(data_directory, url, token)
        print("Fetching the readings over the radio, which may take minutes.", file=sys.stderr)
        path = f"/api/regions/{region}/decisions/{sequence}/evidence"
        document = client.get_json(path, timeout_s=FETCH_TIMEOUT_S, lead_s=lead_s)
        evidence, file_mismatches = msgspec.convert(document, Evidence), []
        notes = [
            f"this desk had also published a decision {sequence} with the verdict {lost.verdict}, "
            "which a resume lost with its readings"
            for lost in evidence.lost_decisions
        ]
    if not evidence.decision.sources:
        raise InputError(
            f"decision {sequence} of region {region} is {evidence.decision.verdict}, not an alarm"
            + "".join(f"; {note}" for note in notes)
        )
    for note in notes:
        print(f"Note: {note}", file=sys.stderr)
    report = verify_readings(evidence)
    if recompute:
        calibration = read_calibration(plan_directory, region) if plan_directory else None
        compare_sources(report, evidence, calibration)
    report.mismatches += file_mismatches
    print(msgspec.json.encode(report).decode() if as_json else format_report(report))
    if report.mismatches:
        raise typer.Exit(1)


def format_report(report: AuditReport) -> str:
    lines = [
        f"region {report.region} #{report.sequence}: {report.cited_reading_count} cited readings, "
        f"{report.missing_reading_count} missing"
    ]
    for comparison in report.sources:
        lines.append(f"incident {comparison.logged.incident}")
        for label, source in (("logged", comparison.logged), ("recomputed", comparison.recomputed)):
            if source is None:
                lines.append("    not recomputed: no background from before it; try --plan DIR")
            else:
                text = format_source(msgspec.to_builtins(source))
                lines.append(f"    {label:<10}  {text}, statistic {source.statistic:.1f}")
    lines += [f"MISMATCH: {mismatch}" for mismatch in report.mismatches] or ["No mismatch."]
    return "\n".join(lines)
