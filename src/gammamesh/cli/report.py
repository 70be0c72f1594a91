"""`gammamesh report`."""

import contextlib
import os
import re
from datetime import datetime
from pathlib import Path
from typing import Annotated

import typer

from gammamesh.cli.desk_access import (
    DeskDataOption,
    TokenOption,
    UrlOption,
    connect_desk,
)
from gammamesh.cli.outputs import ForceOption, check_output_path, write_output
from gammamesh.desk.types.schedule import find_portable_zone
from gammamesh.model.errors import InputError

TIMEOUT_S = 300.0


def run_command(
    start: Annotated[
        str | None,
        typer.Option("--from", help="A date or time, such as 2027-03-01. Default: the beginning."),
    ] = None,
    end: Annotated[
        str | None, typer.Option("--to", help="The first date or time to leave out. Default: now.")
    ] = None,
    time_zone: Annotated[
        str | None, typer.Option(help="An IANA name, for all times. Default: this machine's.")
    ] = None,
    output_path: Annotated[
        Path,
        typer.Option("--output", "-o", help="Writes NAME.html, NAME.csv and NAME-incidents.csv."),
    ] = Path("report"),
    may_replace: ForceOption = False,
    data_directory: DeskDataOption = None,
    url: UrlOption = None,
    token: TokenOption = None,
) -> None:
    """Write a period's report as HTML and CSV. The exit status is 1 if it may lack incidents."""
    if output_path.is_dir():
        output_path /= "report"
    stem = str(output_path).removesuffix(".html").removesuffix(".csv")
    paths = [Path(stem + suffix) for suffix in (".html", ".csv", "-incidents.csv")]
    for path in paths:
        check_output_path(path, may_replace)
    machine_zone = os.environ.get("TZ", "").lstrip(":") or "/etc/localtime"
    period = {
        "from": _parse_time("--from", start),
        "to": _parse_time("--to", end),
        "time_zone": time_zone or find_portable_zone(machine_zone),
    }
    parameters = {name: value for name, value in period.items() if value is not None}
    with contextlib.closing(connect_desk(data_directory, url, token)) as client:
        responses = [
            client.fetch_file("/api/report.html", TIMEOUT_S, parameters),
            client.fetch_file("/api/report.csv", TIMEOUT_S, parameters),
            client.fetch_file("/api/incidents.csv", TIMEOUT_S, parameters | {"all": "true"}),
        ]
    for path, response in zip(paths, responses, strict=True):
        write_output(path, response.content)
    if any("X-Incomplete-Regions" in response.headers for response in responses):
        typer.echo(
            "The desk has yet to fetch some decisions, so incidents may be missing.", err=True
        )
        raise typer.Exit(1)


def _parse_time(option_name: str, text: str | None) -> str | None:
    """Return `text` for the API, which would take 2027 or 20270301 for a second of 1970."""
    if text is None or re.fullmatch(r"[0-9]{9,10}(\.[0-9]+)?", text):
        return text
    try:
        return datetime.fromisoformat(text.strip()).isoformat()
    except ValueError:
        expected = "a date such as 2027-03-01, or a time such as 2027-03-01T06:00"
        raise InputError(f"{option_name} {text}: expected {expected}") from None
