"""`gammamesh watch`."""

import json
import sys
from contextlib import closing
from datetime import datetime
from typing import Annotated

import typer

from gammamesh.cli.desk_access import (
    DeskDataOption,
    JsonOption,
    TokenOption,
    UrlOption,
    connect_desk,
    describe_reason,
    format_decision,
)
from gammamesh.model.decision import Reason

OUTAGE_REASONS = (Reason.NO_QUORUM, Reason.UNREACHABLE, Reason.LOG_GAP, Reason.AWAITING_NODES)


def run_command(
    from_beginning: Annotated[
        bool, typer.Option("--all", help="Start at the first decision, not each region's latest.")
    ] = False,
    data_directory: DeskDataOption = None,
    url: UrlOption = None,
    token: TokenOption = None,
    as_json: JsonOption = False,
) -> None:
    """Print decisions as the desk receives them. Outages of regions or the desk go to stderr."""
    client = connect_desk(data_directory, url, token)
    speed = client.get_json("/api/site")["speed"]

    def find_url() -> str:
        with closing(connect_desk(data_directory, url, token)) as current:
            return current.url

    events = client.follow_events(
        lambda cause: report_status(f"NO CONNECTION to {client.url} ({cause}); retrying"),
        find_url if data_directory is not None else None,
        start="beginning" if from_beginning else "latest",
        statuses=True,
    )
    regions_in_outage: set[int] = set()
    for name, record in events:
        region = record["region"]
        is_outage = record["reason"] in OUTAGE_REASONS or record.get("is_unwatched", False)
        if name == "decision":
            print(json.dumps(record) if as_json else format_decision(record, speed), flush=True)
        elif name == "replacement":
            text = f"replaces a decision that a resume lost: {format_decision(record, speed)}"
            print(json.dumps(record | {"is_replacement": True}) if as_json else text, flush=True)
        elif is_outage or region in regions_in_outage:
            reason = describe_reason(record["reason"])
            note = " (unwatched)" * record.get("is_unwatched", False)
            report_status(f"region {region} is now {record['verdict'].upper()}: {reason}{note}")
            (regions_in_outage.add if is_outage else regions_in_outage.discard)(region)


def report_status(text: str) -> None:
    print(f"{datetime.now():%Y-%m-%d %H:%M:%S}  {text}", file=sys.stderr)
