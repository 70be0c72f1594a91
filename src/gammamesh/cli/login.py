"""`gammamesh login`."""

import contextlib
from datetime import datetime
from enum import StrEnum
from typing import Annotated, Any

import typer

from gammamesh.cli.desk_access import DeskDataOption, TokenOption, UrlOption, connect_desk
from gammamesh.desk.client import DeskClient
from gammamesh.model.errors import InputError


class Operation(StrEnum):
    ADD = "add"
    LIST = "list"
    REVOKE = "revoke"


def run_command(
    operation: Operation,
    name: Annotated[str | None, typer.Argument(help="The person, for add and revoke.")] = None,
    role: Annotated[str, typer.Option(help="For add: viewer, operator or admin.")] = "operator",
    data_directory: DeskDataOption = None,
    url: UrlOption = None,
    token: TokenOption = None,
) -> None:
    """Add, list or revoke personal logins. Needs the operator token or an admin's login."""
    if (name is None) != (operation is Operation.LIST):
        raise InputError("expected `login add NAME`, `login list` or `login revoke NAME`")
    with contextlib.closing(connect_desk(data_directory, url, token, "operator_token")) as client:
        if name is None:
            for login in client.get_json("/api/logins"):
                typer.echo(_format_login(login))
        elif operation is Operation.ADD:
            typer.echo(_post_record(client, "/api/logins", name=name, role=role)["token"])
        else:
            _revoke_logins(client, name)


def _revoke_logins(client: DeskClient, name: str) -> None:
    """Desks that were cut off from each other may each have created one for `name`."""
    logins = client.get_json("/api/logins")
    ids = [login["id"] for login in logins if login["name"].casefold() == name.strip().casefold()]
    if not ids:
        raise InputError(f"{client.url}: no login has the name {name}")
    for login_id in ids:
        _post_record(client, f"/api/logins/{login_id}/revoke")


def _post_record(client: DeskClient, path: str, **fields: str) -> Any:
    body, is_replicated = client.post_action(path, **fields)
    if not is_replicated:
        typer.echo("Only this desk holds the change, until another desk copies it.", err=True)
    return body


def _format_login(login: dict[str, Any]) -> str:
    is_revoked = login["revoked_at"] is not None
    changed = datetime.fromtimestamp(login["revoked_at" if is_revoked else "created_at"])
    state = "revoked" if is_revoked else "added"
    return f"{login['role']:<8}  {state:<7}  {changed:%Y-%m-%d %H:%M}  {login['name']}"
