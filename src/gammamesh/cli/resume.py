"""`gammamesh resume`."""

import contextlib
import time
from typing import Annotated

import typer

from gammamesh.cli.desk_access import DeskDataOption, TokenOption, UrlOption, connect_desk

TIMEOUT_S = 120.0
POLL_INTERVAL_S = 0.5


def run_command(
    region: Annotated[
        int, typer.Argument(min=0, help="A region with the reason log_gap or awaiting_nodes.")
    ],
    operator: Annotated[
        str | None, typer.Option(help="Your name. A personal login supplies its own.")
    ] = None,
    text: Annotated[str, typer.Option(help="Why, for the audit trail.")] = "",
    data_directory: DeskDataOption = None,
    url: UrlOption = None,
    token: TokenOption = None,
) -> None:
    """Have a region that waits at a log gap, or at its first start, go on without a node.

    Readings and decisions that only its lost or unreachable disks hold are given up for good.
    If the unreachable node can be brought back, do that instead: nothing is lost then.
    """
    with contextlib.closing(connect_desk(data_directory, url, token, "operator_token")) as client:
        client.post_action(f"/api/regions/{region}/resume", operator=operator, text=text)
        deadline = time.monotonic() + TIMEOUT_S
        while (leader := client.get_json("/api/regions")[region]["leader"]) is None:
            if time.monotonic() > deadline:
                typer.echo(
                    f"region {region} has no leader after {TIMEOUT_S:.0f} s; without all of its "
                    "nodes, it needs a majority of them and every desk",
                    err=True,
                )
                raise typer.Exit(1)
            time.sleep(POLL_INTERVAL_S)
    typer.echo(f"region {region} has resumed under {leader} and logged the gap")
