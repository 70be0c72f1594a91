"""Bearer tokens and roles, as FastAPI dependencies."""

import asyncio
from collections.abc import AsyncIterator
from typing import Annotated

from fastapi import Depends, HTTPException, Request
from fastapi.requests import HTTPConnection
from fastapi.security import HTTPAuthorizationCredentials, HTTPBearer

from gammamesh.desk.logins import Identity
from gammamesh.desk.service import Desk
from gammamesh.desk.sessions import list_sign_outs
from gammamesh.desk.types.records import Role

Authorization = HTTPAuthorizationCredentials | None


async def wait_for_peers(desk: Desk) -> None:
    await asyncio.gather(*(peer.wait_until_checked() for peer in desk.peers))


async def wait_for_token_records(desk: Desk, authorization: Authorization) -> None:
    """Any but a shared token waits for the peers' records, which may start or end its validity."""
    if authorization is not None and not desk.logins.is_shared_token(authorization.credentials):
        await wait_for_peers(desk)


class TokenReader(HTTPBearer):
    """It extends the scheme, because each level of dependencies adds to every request's cost."""

    async def __call__(self, request: HTTPConnection) -> Authorization:
        authorization = await super().__call__(request)
        await wait_for_token_records(request.app.state.desk, authorization)
        return authorization


BearerToken = Annotated[
    Authorization, Depends(TokenReader(scheme_name="HTTPBearer", auto_error=False))
]


def build_refusal(desk: Desk, token: str) -> HTTPException:
    """`X-Sign-Out: own` tells a console that its own browser has ended the session."""
    message, headers = "The token is missing, wrong or revoked.", {"WWW-Authenticate": "Bearer"}
    identity = desk.logins.verify_session(token)
    if (
        identity
        and (session := identity.session)
        and (records := list_sign_outs(desk.log, session))
    ):
        message = f"{records[0].operator} has signed out at desk {records[0].desk}."
        is_own = any(item.text == session.browser for item in records)
        headers["X-Sign-Out"] = "own" if is_own else "other"
    return HTTPException(401, message, headers)


def require_role(desk: Desk, authorization: BearerToken, role: Role) -> Identity:
    token = authorization.credentials if authorization else ""
    if (identity := desk.logins.find_identity(token)) is None:
        raise build_refusal(desk, token)
    if not identity.has_role(role):
        raise HTTPException(403, f"This request needs the operator token or an {role} login.")
    return identity


async def identify_viewer(request: Request, authorization: BearerToken) -> Identity:
    return require_role(request.app.state.desk, authorization, "viewer")


async def authorize_viewer(request: Request, authorization: BearerToken) -> Desk:
    desk: Desk = request.app.state.desk
    require_role(desk, authorization, "viewer")
    return desk


async def authorize_operator(request: Request, authorization: BearerToken) -> Desk:
    desk: Desk = request.app.state.desk
    require_role(desk, authorization, "operator")
    return desk


async def stop_at_revocation(
    desk: Desk, authorization: BearerToken, chunks: AsyncIterator[bytes]
) -> AsyncIterator[bytes]:
    async for chunk in chunks:
        if authorization is None or desk.logins.find_identity(authorization.credentials) is None:
            return
        yield chunk


Viewer = Annotated[Identity, Depends(identify_viewer)]
ViewerDesk = Annotated[Desk, Depends(authorize_viewer)]
OperatorDesk = Annotated[Desk, Depends(authorize_operator)]
