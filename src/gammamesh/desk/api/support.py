"""msgspec types as FastAPI request and response schemas."""

import asyncio
from collections.abc import Callable, Sequence
from types import UnionType
from typing import Annotated, Any, TypeVar

import msgspec
from fastapi import HTTPException, Query, Request, Response
from starlette.requests import ClientDisconnect

from gammamesh.desk.api.errors import describe_body_error
from gammamesh.desk.service import Desk
from gammamesh.desk.types.schema import ErrorBody

MAX_BODY_SIZE = 64 * 1024
BODY_TIMEOUT_S = 60.0
ENCODING_BATCH_SIZE = 200
REFERENCE_TEMPLATE = "#/components/schemas/{name}"

Body = TypeVar("Body")
Item = TypeVar("Item")
IncludeClosed = Annotated[bool, Query(alias="all", description="Include closed ones.")]
schema_components: dict[str, Any] = {}
"""The schemas that `describe_route` has referenced, for the OpenAPI document."""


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


def build_json_response(
    value: object, headers: dict[str, str] | None = None, status_code: int = 200
) -> Response:
    """`value` is encoded unless it is already bytes."""
    data = value if isinstance(value, bytes) else msgspec.json.encode(value)
    return Response(data, status_code, headers, "application/json")


async def encode_long_list(
    items: Sequence[Item], convert: Callable[[Item], object] = lambda item: item
) -> bytes:
    """Return the converted `items` as a JSON array. The event loop runs between their batches."""
    encoder, parts = msgspec.json.Encoder(), [b"["]
    for start in range(0, len(items), ENCODING_BATCH_SIZE):
        if start:
            parts.append(b",")
            await asyncio.sleep(0)
        batch = items[start : start + ENCODING_BATCH_SIZE]
        parts.append(encoder.encode(list(map(convert, batch)))[1:-1])
    return b"".join([*parts, b"]"])


async def read_body(request: Request, body_type: type[Body] | UnionType) -> Body:
    data = b""
    try:
        async with asyncio.timeout(BODY_TIMEOUT_S):
            async for chunk in request.stream():
                data += chunk
                if len(data) > MAX_BODY_SIZE:
                    raise HTTPException(413, f"The body exceeds {MAX_BODY_SIZE} bytes.")
    except (TimeoutError, ClientDisconnect):
        raise HTTPException(408, f"The body did not arrive within {BODY_TIMEOUT_S:g} s.") from None
    try:
        return msgspec.json.decode(data, type=body_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise HTTPException(422, describe_body_error(error)) from error


def check_region(desk: Desk, region: int) -> None:
    region_count = len(desk.plan.layouts)
    if not 0 <= region < region_count:
        raise HTTPException(404, f"no region {region}: regions are 0 to {region_count - 1}")
