"""`gammamesh decisions`."""

import json
from typing import Annotated

import typer

from gammamesh.cli.desk_access import (
    DeskDataOption,
    JsonOption,
    TokenOption,
    UrlOption,
    connect_desk,
    format_decision,
)

PAGE_SIZE = 2000


def run_command(
    region: Annotated[int, typer.Argument(min=0)],
    after: Annotated[int, typer.Option(min=0, help="Start after this sequence.")] = 0,
    data_directory: DeskDataOption = None,
    url: UrlOption = None,
    token: TokenOption = None,
    as_json: JsonOption = False,
) -> None:
    """Print a region's decision log."""
    client = connect_desk(data_directory, url, token)
    speed = client.get_json("/api/site")["speed"]
    path = f"/api/regions/{region}/decisions"
    while records := client.get_json(path, after=after, limit=PAGE_SIZE):
        for record in records:
            print(json.dumps(record) if as_json else format_decision(record, speed))
        after = records[-1]["sequence"]
