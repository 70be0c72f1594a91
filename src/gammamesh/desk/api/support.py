"""Authentication, and msgspec types as FastAPI request and response schemas."""

import hmac
from types import UnionType
from typing import Annotated, Any, TypeVar

import msgspec
from fastapi import Depends, Header, HTTPException, Request, Response
from fastapi.security import HTTPAuthorizationCredentials, HTTPBearer

from gammamesh.desk.schema import ErrorBody
from gammamesh.desk.service import Desk

MAX_BODY_SIZE = 64 * 1024
REFERENCE_TEMPLATE = "#/components/schemas/{name}"

Body = TypeVar("Body")
BearerToken = Annotated[HTTPAuthorizationCredentials | None, Depends(HTTPBearer(auto_error=False))]
schema_components: dict[str, Any] = {}
"""The schemas that `describe_route` has referenced, for the OpenAPI document."""


def has_token(authorization: HTTPAuthorizationCredentials | None, token: str) -> bool:
    presented = authorization.credentials if authorization else ""
    return hmac.compare_digest(presented.encode(), token.encode())


async def authorize_viewer(request: Request, authorization: BearerToken) -> Desk:
    desk: Desk = request.app.state.desk
    credentials = desk.options.credentials
    tokens = (credentials.viewer_token, credentials.operator_token)
    if not any(has_token(authorization, token) for token in tokens):
        raise HTTPException(
            401, "the bearer token is missing or wrong", {"WWW-Authenticate": "Bearer"}
        )
    return desk


async def authorize_operator(request: Request, authorization: BearerToken) -> Desk:
    desk = await authorize_viewer(request, authorization)
    if not has_token(authorization, desk.options.credentials.operator_token):
        raise HTTPException(403, "this request needs the operator token")
    return desk


ViewerDesk = Annotated[Desk, Depends(authorize_viewer)]
OperatorDesk = Annotated[Desk, Depends(authorize_operator)]
IdempotencyKey = Annotated[
    str | None,
    Header(pattern=r"^[A-Za-z0-9_-]{8,64}$", description="A repeated request stores one record."),
]


def describe_route(
    response_type: Any, body_type: Any = None, media_type: str = "application/json"
) -> dict[str, Any]:
    """Return the route options that put both types into the OpenAPI document."""
    schemas, components = msgspec.json.schema_components(
        [response_type, ErrorBody, body_type], ref_template=REFERENCE_TEMPLATE
    )
    schema_components.update(components)
    response, error, body = ({"schema": schema} for schema in schemas)
    options: dict[str, Any] = {
        "response_class": Response,
        "responses": {
            200: {"content": {media_type: response}},
            "default": {"description": "Error", "content": {"application/json": error}},
        },
    }
    if body_type is not None:
        request_body = {"required": True, "content": {"application/json": body}}
        options["openapi_extra"] = {"requestBody": request_body}
    return options


def build_json_response(value: object, headers: dict[str, str] | None = None) -> Response:
    """`value` is encoded unless it is already bytes."""
    data = value if isinstance(value, bytes) else msgspec.json.encode(value)
    return Response(data, media_type="application/json", headers=headers)


async def read_body(request: Request, body_type: type[Body] | UnionType) -> Body:
    data = b""
    async for chunk in request.stream():
        data += chunk
        if len(data) > MAX_BODY_SIZE:
            raise HTTPException(413, f"the body exceeds {MAX_BODY_SIZE} bytes")
    try:
        return msgspec.json.decode(data, type=body_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise HTTPException(422, str(error)) from error


def check_region(desk: Desk, region: int) -> None:
    region_count = len(desk.plan.layouts)
    if not 0 <= region < region_count:
        raise HTTPException(404, f"no region {region}: regions are 0 to {region_count - 1}")
