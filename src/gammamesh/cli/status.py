"""`gammamesh status`."""

import json
from collections import Counter
from functools import partial
from http import HTTPStatus
from typing import Annotated, Any

import typer
from rich.console import Console
from rich.table import Table
from rich.text import Text

from gammamesh.cli.desk_access import (
    DeskDataOption,
    JsonOption,
    TokenOption,
    UrlOption,
    connect_desk,
    describe_reason,
    format_source,
)
from gammamesh.desk.client import DeskClient, DeskError
from gammamesh.desk.readiness import wait_until_ready
from gammamesh.desk.types.wording import describe_incomplete_regions

VERDICT_STYLES = {"alarm": "bold red", "undecided": "yellow", "clear": "green"}
MAX_ROW_COUNT = 20
PIPE_WIDTH = 160


def run_command(
    region: Annotated[
        int | None, typer.Argument(min=0, help="Ask this region's quorum to confirm its status.")
    ] = None,
    show_all: Annotated[bool, typer.Option("--all", help="List every clear region too.")] = False,
    wait_s: Annotated[
        int | None,
        typer.Option(
            min=0,
            help="First wait up to so long for nodes, archives and readings; else exit with 1.",
        ),
    ] = None,
    data_directory: DeskDataOption = None,
    url: UrlOption = None,
    token: TokenOption = None,
    as_json: JsonOption = False,
) -> None:
    """Print each region's status and the open incidents."""
    connect = partial(connect_desk, data_directory, url, token)
    if wait_s is not None and (cause := wait_until_ready(connect, region, wait_s)):
        raise SystemExit(f"gammamesh: not ready after {wait_s} s: {cause}")
    client = connect()
    statuses = (
        client.get_json("/api/regions") if region is None else [confirm_status(client, region)]
    )
    if as_json:
        print(json.dumps(statuses if region is None else statuses[0]))
        return
    counts = Counter(status["verdict"] for status in statuses)
    print(", ".join(f"{counts[verdict]} {verdict}" for verdict in VERDICT_STYLES))
    print_incidents(client, region)
    if incomplete := [status["region"] for status in statuses if not status["is_complete"]]:
        print(f"INCOMPLETE: {describe_incomplete_regions(incomplete)}")
    if not show_all and len(statuses) > MAX_ROW_COUNT:
        statuses = [status for status in statuses if status["verdict"] != "clear"]
    if statuses:
        console = Console()
        console.width = console.width if console.is_terminal else PIPE_WIDTH
        console.print(build_table(statuses))


def confirm_status(client: DeskClient, region: int) -> Any:
    """A desk that does not know the region's sequence lists its status only, as incomplete."""
    try:
        return client.get_json(f"/api/regions/{region}", confirm=True)
    except DeskError as error:
        if error.status_code != HTTPStatus.SERVICE_UNAVAILABLE:
            raise
        if (status := client.get_json("/api/regions")[region])["is_complete"]:
            return client.get_json(f"/api/regions/{region}", confirm=True)
        return status


def print_incidents(client: DeskClient, region: int | None) -> None:
    """A desk that is still fetching its decisions serves statuses, but may refuse this list."""
    try:
        incidents = client.get_json("/api/incidents")
    except DeskError as error:
        if error.status_code != HTTPStatus.SERVICE_UNAVAILABLE:
            raise
        print(f"incidents UNKNOWN: {error}")
        return
    for incident in incidents:
        if region is None or region in incident["regions"]:
            print(format_incident(incident))


def format_incident(incident: dict[str, Any]) -> str:
    known_source = incident["known_source"] and f"known source {incident['known_source']}"
    handling = incident["disposition"] or known_source or "acknowledged"
    if incident["needs_attention"]:
        handling = "threat, " * (handling == "threat") + "NOT ACKNOWLEDGED"
        handling += ", ESCALATED" * incident["escalated"]
    return (
        f"incident {incident['incident']} ({incident['state']}, "
        f"{handling}): {incident['location_text']}; "
        f"{format_source(incident)}"
    )


def build_table(statuses: list[dict[str, Any]]) -> Table:
    table = Table("Region", "Status", "Reason", "Evidence age", "Covered", "Leader", box=None)
    for status in sorted(statuses, key=lambda item: list(VERDICT_STYLES).index(item["verdict"])):
        age_s = status["evidence_age_s"]
        cause = status["cause"]
        table.add_row(
            str(status["region"]),
            Text(status["verdict"], VERDICT_STYLES[status["verdict"]]),
            describe_reason(status["reason"]) + f" ({cause})" * bool(cause),
            "none" if age_s is None else f"{age_s:.0f} s",
            f"{status['covered_fraction']:.0%}",
            Text(status["leader"] or describe_wait(status.get("awaited_nodes", []))),
        )
    return table


def describe_wait(node_names: list[str]) -> str:
    return (
        f"none: waits for {', '.join(node_names)}, or `gammamesh resume`" if node_names else "none"
    )
