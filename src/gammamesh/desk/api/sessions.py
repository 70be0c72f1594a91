"""Signing a console in and out, and the name under a shared token."""

from typing import Annotated, Literal

from fastapi import APIRouter, HTTPException, Request, Response
from msgspec import Meta, Struct

from gammamesh.desk.api.access import Viewer, wait_for_peers
from gammamesh.desk.api.actions import Author, Operator, describe_action
from gammamesh.desk.api.support import build_json_response, describe_route, read_body
from gammamesh.desk.logins import Identity
from gammamesh.desk.service import Desk
from gammamesh.desk.sessions import find_session_name, list_sign_outs, list_superseded_ids
from gammamesh.desk.types.text import Name

router = APIRouter(prefix="/api/session", tags=["logins"])


class SessionRecord(Struct):
    role: Literal["viewer", "operator"]
    name: str | None
    is_admin: bool


class SignIn(Struct, forbid_unknown_fields=True):
    browser: Annotated[str, Meta(pattern=r"^[0-9a-f-]{36}(?!\n)$", description="A random UUID.")]


class SessionToken(Struct, forbid_unknown_fields=True):
    token: str


class NameEntry(Struct, forbid_unknown_fields=True):
    operator: Name


def find_name(desk: Desk, identity: Identity) -> str | None:
    if identity.login is not None:
        return identity.login.name
    if identity.session is None or desk.logins.has_operators:
        return None
    return find_session_name(desk.log, identity.session)


@router.get("", **describe_route(SessionRecord))
async def get_session(identity: Viewer, request: Request) -> Response:
    """What the presented token may do, and its person's name if the desk knows one."""
    desk: Desk = request.app.state.desk
    is_replaced = identity.login is None and desk.logins.has_operators
    record = SessionRecord(
        role="operator" if identity.has_role("operator") and not is_replaced else "viewer",
        name=find_name(desk, identity),
        is_admin=identity.has_role("admin"),
    )
    return build_json_response(record)


@router.post("", **describe_route(SessionToken, SignIn))
async def sign_in(identity: Viewer, request: Request) -> Response:
    """Exchange a token for a session's, which every desk accepts until it is signed out."""
    desk: Desk = request.app.state.desk
    if identity.session is not None:
        raise HTTPException(403, "Sign in with a login's token or a shared one, not a session's.")
    browser = (await read_body(request, SignIn)).browser
    await wait_for_peers(desk)
    return build_json_response(SessionToken(desk.logins.create_session_token(identity, browser)))


@router.post("/name", **describe_action(NameEntry))
async def enter_name(author: Operator, request: Request) -> Response:
    """Set the name of a shared token's session, in all its tabs and on every desk."""
    name, log = (await read_body(request, NameEntry)).operator.strip(), author.desk.log
    if (session := author.identity.session) is None or author.identity.login is not None:
        raise HTTPException(403, "Only a session of the shared operator token takes a name.")
    async with author.lock_log():
        author.check_name(name)
        supersedes = list_superseded_ids(log, session, name)
        record = await log.append("operator_name", session.id, name, None, supersedes=supersedes)
    # A failed disk must not keep anyone from acting, so the record is not confirmed.
    return build_json_response(record, None, 202)


@router.post("/end", **describe_action(SessionToken))
async def sign_out(request: Request) -> Response:
    """End a session on every desk: that of a login in all browsers, else in its own.

    The token is in the body, so that a page of another desk can send it without a preflight.
    """
    desk: Desk = request.app.state.desk
    token = (await read_body(request, SessionToken)).token
    await wait_for_peers(desk)
    identity = desk.logins.verify_session(token)
    if identity is None or (session := identity.session) is None:
        raise HTTPException(401, "The field token is not a session's token.")
    name = find_name(desk, identity) or f"{session.credential} token"
    async with desk.log.lock:
        record = next(iter(list_sign_outs(desk.log, session)), None) or await desk.log.append(
            "sign_out", session.id, name, None, text=session.browser
        )
    response = await Author(desk, identity, None).confirm_record(record)
    response.headers["Access-Control-Allow-Origin"] = "*"
    return response
