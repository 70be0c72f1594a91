"""msgspec types as FastAPI request and response schemas."""

import re
from collections.abc import Iterable, Iterator
from types import UnionType
from typing import Annotated, Any, TypeVar

import msgspec
from fastapi import HTTPException, Query, Request, Response

from gammamesh.desk.api.errors import describe_body_error
from gammamesh.desk.schema import ErrorBody
from gammamesh.desk.service import Desk

MAX_BODY_SIZE = 64 * 1024
REFERENCE_TEMPLATE = "#/components/schemas/{name}"
UNSEARCHED_FIELDS = {"revision", "seen", "covers", "supersedes", "overruled_by", "login"}
ID_FIELDS = {"id", "subject", "acceptance"}
INCIDENT_ID_PATTERN = re.compile(r"\d+-\d+(\.\d+)*")

Body = TypeVar("Body")
Item = TypeVar("Item")
IncludeClosed = Annotated[bool, Query(alias="all", description="Include closed ones.")]
SearchText = Annotated[
    str, Query(alias="q", max_length=200, description="Words that must all occur, in any case.")
]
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


async def read_body(request: Request, body_type: type[Body] | UnionType) -> Body:
    data = b""
    async for chunk in request.stream():
        data += chunk
        if len(data) > MAX_BODY_SIZE:
            raise HTTPException(413, f"The body exceeds {MAX_BODY_SIZE} bytes.")
    try:
        return msgspec.json.decode(data, type=body_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise HTTPException(422, describe_body_error(error)) from error


def check_region(desk: Desk, region: int) -> None:
    region_count = len(desk.plan.layouts)
    if not 0 <= region < region_count:
        raise HTTPException(404, f"no region {region}: regions are 0 to {region_count - 1}")


def filter_by_words(items: Iterable[Item], search_text: str) -> list[Item]:
    """Return the `items` in whose texts, nested ones included, every word occurs.

    A word matches an id, or anything in the form of an incident's id, only as a whole.
    """
    if not (words := search_text.casefold().split()):
        return list(items)
    texts = ((item, list(_list_texts(msgspec.to_builtins(item)))) for item in items)
    return [
        item
        for item, fields in texts
        if all(any(_has_word(name, text, word) for name, text in fields) for word in words)
    ]


def _has_word(field_name: str, text: str, word: str) -> bool:
    if field_name in ID_FIELDS or word not in text:
        return word == text
    pattern = rf"(?<!\d){re.escape(word)}(?!\.?\d)"
    return not INCIDENT_ID_PATTERN.fullmatch(word) or bool(re.search(pattern, text))


def _list_texts(value: object, field_name: str = "") -> Iterator[tuple[str, str]]:
    """Yield (field name, case-folded text)."""
    if isinstance(value, dict):
        for name in value.keys() - UNSEARCHED_FIELDS:
            yield from _list_texts(value[name], name)
    elif isinstance(value, list | tuple):
        for item in value:
            yield from _list_texts(item, field_name)
    elif isinstance(value, str):
        yield field_name, value.casefold()
