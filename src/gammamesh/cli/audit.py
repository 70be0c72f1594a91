"""`gammamesh audit`."""

import sys
from contextlib import closing
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from gammamesh.audit.evidence import Evidence
from gammamesh.audit.files import NodeFiles
from gammamesh.audit.verification import AuditReport, compare_sources, verify_readings
from gammamesh.cli.desk_access import (
    DeskDataOption,
    JsonOption,
    TokenOption,
    UrlOption,
    connect_desk,
    format_source,
)
from gammamesh.engine import LEAD_S
from gammamesh.model.citations import list_uniform_batches
from gammamesh.model.errors import InputError
from gammamesh.planning.deployment.plan_files import read_calibration, read_desk_plan
from gammamesh.region.log.archive import read_last_time_s
from gammamesh.storage.node_directories import NodeDirectories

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
        plan, desk = read_desk_plan(plan_directory)
        with closing(NodeFiles(plan, node_directories)) as files:
            evidence = files.read_evidence(region, sequence, lead_s)
        file_mismatches, notes = files.mismatches, files.list_notes()
        if not file_mismatches:
            nodes = NodeDirectories(plan.deployment_id, desk.node_names, node_directories)
            with closing(nodes):
                _check_cited_regions(evidence, nodes)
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


def _check_cited_regions(evidence: Evidence, nodes: NodeDirectories) -> None:
    """Raise InputError if batches are incomplete only for lack of a neighbor's current copy."""
    batches = list_uniform_batches(evidence.decision)
    keys = {(slot, time_s) for slot, time_s, _ in evidence.readings}
    lacking_regions = {
        evidence.layout.detectors[batch.slot].region
        for batch in batches
        if any((batch.slot, at_s) not in keys for at_s in range(batch.first_s, batch.last_s + 1))
    }
    copies = [nodes.open_stores(region) for region in lacking_regions]
    if copies and all(items and all(s.get_gaps().log_indexes for s in items) for items in copies):
        raise InputError(
            f"--nodes: cited readings are missing, and every copy of region {min(lacking_regions)} "
            "has a gap in its archive; add another of its nodes"
        )
    missing_s = {
        evidence.layout.detectors[batch.slot].region: batch.last_s
        for batch in sorted(batches, key=lambda batch: batch.last_s)
        if (batch.slot, batch.last_s) not in keys
    }
    if not missing_s or evidence.decision.region in missing_s:
        return
    for region, time_s in missing_s.items():
        if any(read_last_time_s(store) >= time_s for store in nodes.open_stores(region)):
            return
    region, time_s = min(missing_s.items())
    notes = "".join(f"; {text}" for text in nodes.list_errors() + nodes.list_outdated_copies())
    raise InputError(
        f"--nodes: no copy of region {region} reaches second {time_s}, which the alarm cites; "
        f"add one of its nodes{notes}"
    )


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
