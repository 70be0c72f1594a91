"""What the desk's clients share: finding the desk, and printing decisions."""

import os
from datetime import datetime
from pathlib import Path
from typing import Annotated, Any

import typer

from gammamesh.desk.client import DeskClient, check_url
from gammamesh.desk.credentials import CONTACT_FILE_NAME, read_json
from gammamesh.desk.types.wording import REASON_TEXTS, describe_decision
from gammamesh.model.errors import InputError

CLUSTER_FILE_NAME = "cluster.json"
URL_VARIABLE, TOKEN_VARIABLE = "GAMMAMESH_URL", "GAMMAMESH_TOKEN"

DeskDataOption = Annotated[
    Path | None,
    typer.Option("--data", help="The data directory of `up`, `demo` or a desk on this machine."),
]
UrlOption = Annotated[str | None, typer.Option(envvar=URL_VARIABLE, help="The desk's URL.")]
TokenOption = Annotated[
    str | None, typer.Option(envvar=TOKEN_VARIABLE, help="A shared token or a personal login's.")
]
JsonOption = Annotated[bool, typer.Option("--json", help="Print JSON.")]


def connect_desk(
    data_directory: Path | None,
    url: str | None,
    token: str | None,
    token_name: str = "viewer_token",
) -> DeskClient:
    """`data_directory` replaces a `url` or `token` that is absent, or is the environment's."""
    if data_directory is not None:
        stored_url, stored_token = read_contact(data_directory, token_name)
        url = stored_url if url in (None, os.environ.get(URL_VARIABLE)) else url
        token = stored_token if token in (None, os.environ.get(TOKEN_VARIABLE)) else token
    if url is None or token is None:
        raise InputError("give --data DIR, or --url and --token (GAMMAMESH_URL, GAMMAMESH_TOKEN)")
    check_url(url, "--url")
    if not (token.isascii() and token.isprintable() and token.strip()):
        raise InputError("--token: expected a token from the desk's credentials.json")
    return DeskClient(url, token.strip())


def read_contact(data_directory: Path, token_name: str) -> tuple[str, str]:
    for file_name, url_key, token_key in (
        (CLUSTER_FILE_NAME, "desk_url", "token"),
        (CONTACT_FILE_NAME, "url", token_name),
    ):
        if (path := data_directory / file_name).exists():
            document = read_json(path, dict[str, Any])
            if url_key not in document or token_key not in document:
                raise InputError(f"{path}: expected the fields {url_key} and {token_key}")
            return str(document[url_key]), str(document[token_key])
    raise InputError(f"{data_directory}: has neither {CLUSTER_FILE_NAME} nor {CONTACT_FILE_NAME}")


def describe_reason(reason: str) -> str:
    return next((text for key, text in REASON_TEXTS.items() if key == reason), reason)


def format_decision(record: dict[str, Any], speed: float) -> str:
    """Date it by its own time, not its arrival. `speed` is site seconds per Unix second."""
    delay_s = max(0, record["received_s"] - record["time_s"] - 1) / speed
    decided = datetime.fromtimestamp(record["received_at"] - delay_s)
    lines = [
        f"{decided:%Y-%m-%d %H:%M:%S}  region {record['region']} #{record['sequence']}  "
        f"{record['verdict'].upper()}  {describe_decision(record['reason'], record['cause'])}"
    ]
    for source in record["sources"]:
        merge = f", merged into {source['merged_into']}" if source["merged_into"] else ""
        lines.append(f"    incident {source['incident']}: {format_source(source)}{merge}")
    return "\n".join(lines)


def format_source(source: dict[str, Any]) -> str:
    """Describe a decision's source or an incident; both have these fields."""
    position = f"x {source['x_m']:.1f} m, y {source['y_m']:.1f} m"
    if source.get("latitude") is not None:
        position = f"{source['latitude']:.5f}, {source['longitude']:.5f}"
    bound = "at least " if source["saturated"] else ""
    return (
        f"{position} (within {source['radius_m']:.0f} m), {bound}{source['strength_cps']:.1f} cps"
    )
