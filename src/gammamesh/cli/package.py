"""`gammamesh package`."""

import contextlib
import io
import zipfile
from pathlib import Path
from typing import Annotated
from urllib.parse import quote

import typer

from gammamesh.cli.desk_access import (
    DeskDataOption,
    TokenOption,
    UrlOption,
    connect_desk,
)
from gammamesh.cli.outputs import ForceOption, check_output_path, write_output
from gammamesh.model.errors import InputError

OMISSIONS_NAME = "INCOMPLETE.txt"
BUILD_TIMEOUT_S = 300.0
"""What the desk may need besides the radio's time."""


def run_command(
    incident: Annotated[str, typer.Argument(help="The incident's id, such as 0-3.")],
    output_path: Annotated[
        Path | None, typer.Option("--output", "-o", help="Default: incident-INCIDENT.zip.")
    ] = None,
    timeout_s: Annotated[
        float, typer.Option(min=1, max=3600, help="How long the desk waits for the radio.")
    ] = 110,
    may_replace: ForceOption = False,
    data_directory: DeskDataOption = None,
    url: UrlOption = None,
    token: TokenOption = None,
) -> None:
    """Write an incident's evidence as a zip file. The exit status is 1 if it is incomplete."""
    if not incident.replace("-", "").replace(".", "").isalnum():
        raise InputError(f"{incident}: expected an incident's id, such as 0-3")
    output_path = output_path or Path(f"incident-{incident}.zip")
    check_output_path(output_path, may_replace)
    with contextlib.closing(connect_desk(data_directory, url, token)) as client:
        path = f"/api/incidents/{quote(incident)}"
        client.get_json(path)
        typer.echo(f"Fetching the readings over the radio, for up to {timeout_s:g} s.", err=True)
        content = client.fetch_file(
            f"{path}/package", timeout_s + BUILD_TIMEOUT_S, {"timeout_s": timeout_s}
        ).content
    write_output(output_path, content)
    with zipfile.ZipFile(io.BytesIO(content)) as archive:
        if OMISSIONS_NAME in archive.namelist():
            omissions = archive.read(OMISSIONS_NAME).decode()
            typer.echo(f"The package is incomplete.\n{omissions}", err=True, nl=False)
            raise typer.Exit(1)
