"""Creating, listing and revoking personal logins."""

import secrets
from typing import Annotated, Any

from fastapi import APIRouter, Depends, HTTPException, Request, Response
from msgspec import Struct

from gammamesh.desk.api.access import BearerToken, require_role
from gammamesh.desk.api.actions import SHARED_TOKEN_NAME, Action, Author, describe_action
from gammamesh.desk.api.support import build_json_response, describe_route, read_body
from gammamesh.desk.logins import hash_token
from gammamesh.desk.service import Desk
from gammamesh.desk.types.records import SYSTEM_OPERATOR, LoginGrant, Role
from gammamesh.desk.types.schema import Login
from gammamesh.desk.types.text import Name

TOKEN_SIZE = 20

router = APIRouter(prefix="/api/logins", tags=["logins"])


class AdminAction(Action, kw_only=True):
    operator: Name | None = SHARED_TOKEN_NAME


class LoginRequest(AdminAction, kw_only=True):
    name: Name
    role: Role


class NewLogin(Struct):
    """No desk stores `token`, so it is shown only here."""

    login: Login
    token: str


async def authorize_admin(request: Request, authorization: BearerToken) -> Author:
    desk: Desk = request.app.state.desk
    identity = require_role(desk, authorization, "admin")
    return Author(desk, identity, None, authorization, is_administrative=True)


Admin = Annotated[Author, Depends(authorize_admin)]


@router.get("", **describe_route(list[Login]))
async def list_logins(author: Admin) -> Response:
    """Every personal login, revoked ones included."""
    return build_json_response(list(author.desk.logins.logins.values()))


@router.post("", **describe_action(LoginRequest, NewLogin))
async def create_login(author: Admin, request: Request) -> Response:
    """Create a login that is valid on every desk."""
    action, logins = await read_body(request, LoginRequest), author.desk.logins.logins
    name, token = action.name.strip(), secrets.token_hex(TOKEN_SIZE)

    def check_name() -> dict[str, Any]:
        if author.desk.logins.has_name(name) or name.casefold() == SYSTEM_OPERATOR:
            raise HTTPException(409, f"The name {name} is in use.")
        return {}

    grant = LoginGrant(name=name, role=action.role, token_sha256=hash_token(token))
    record = await author.append_record("login", "", action, check_name, grant=grant)
    return await author.confirm_record(record, NewLogin(logins[record.id], token))


@router.post("/{login_id}/revoke", **describe_action(AdminAction))
async def revoke_login(author: Admin, login_id: str, request: Request) -> Response:
    """End a login, and its event streams. After a 202, the other desk still accepts it."""
    if login_id not in author.desk.logins.logins:
        raise HTTPException(404, f"There is no login {login_id}.")
    return await author.submit_revocation(login_id, await read_body(request, AdminAction))
