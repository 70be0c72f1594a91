"""`gammamesh report`."""

import contextlib
import os
from pathlib import Path
from typing import Annotated

import typer

from gammamesh.cli.desk_access import (
    DeskDataOption,
    TokenOption,
    UrlOption,
    check_new_path,
    connect_desk,
    write_new_file,
)
from gammamesh.desk.types.schedule import find_portable_zone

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
        check_new_path(path)
    machine_zone = os.environ.get("TZ", "").lstrip(":") or "/etc/localtime"
    period = {"from": start, "to": end, "time_zone": time_zone or find_portable_zone(machine_zone)}
    parameters = {name: value for name, value in period.items() if value is not None}
    with contextlib.closing(connect_desk(data_directory, url, token)) as client:
        responses = [
            client.fetch_file("/api/report.html", TIMEOUT_S, parameters),
            client.fetch_file("/api/report.csv", TIMEOUT_S, parameters),
            client.fetch_file("/api/incidents.csv", TIMEOUT_S, parameters | {"all": "true"}),
        ]
    for path, response in zip(paths, responses, strict=True):
        write_new_file(path, response.content)
        typer.echo(path)
    if any("X-Incomplete-Regions" in response.headers for response in responses):
        typer.echo(
            "The desk has yet to fetch some decisions, so incidents may be missing.", err=True
        )
        raise typer.Exit(1)
