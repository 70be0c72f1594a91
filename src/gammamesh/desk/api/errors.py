"""Error bodies, in sentences that an operator can act on."""

import re
from collections.abc import Callable, Coroutine
from typing import Any

import msgspec
from fastapi import Request, Response
from fastapi.exceptions import RequestValidationError
from fastapi.responses import JSONResponse

from gammamesh.desk.types.schedule import TIME_OF_DAY_PATTERN
from gammamesh.desk.types.schema import Incident, StaleRevisionBody
from gammamesh.desk.types.text import NAME_PATTERN, TEXT_PATTERN
from gammamesh.storage.errors import StorageError

IDEMPOTENCY_KEY_PATTERN = r"^[A-Za-z0-9_-]{8,64}$"
PATTERN_REQUIREMENTS = {
    NAME_PATTERN: "must be one line of text, and not blank",
    TEXT_PATTERN: "must not contain control characters",
    TIME_OF_DAY_PATTERN: "must be a time of day such as 06:30",
    IDEMPOTENCY_KEY_PATTERN: "must be 8 to 64 letters, digits, hyphens or underscores",
}
MSGSPEC_REQUIREMENTS = {
    r"Expected `str` of length <= (\d+)": r"must have at most \1 characters",
    r"Expected `array` of length <= (\d+)": r"must have at most \1 items",
    r"Expected `array` of length >= (\d+)": r"must have at least \1 items",
    r"Expected `\w+` <= (\S+?)(\.0)?": r"must be at most \1",
    r"Expected `\w+` >= (\S+?)(\.0)?": r"must be at least \1",
    r"Expected `\w+` > (\S+?)(\.0)?": r"must be above \1",
    r"Expected `(float|int)( \| null)?`, got `\w+`": "must be a number of the right type",
    r"Expected `str( \| null)?`, got `\w+`": "must be text",
    r"Object missing required field `(.+)`": r"lacks the field \1",
    r"Object contains unknown field `(.+)`": r"has the unknown field \1",
    r"Invalid (enum )?value (.+)": r"cannot be \2",
}


class StaleRevisionError(Exception):
    def __init__(self, changes: list[str], incident: Incident) -> None:
        detail = (
            f"Incident {incident.incident} has changed since you saw it, so nothing was recorded. "
            + " ".join(f"{change}." for change in changes)
        )
        self.body = StaleRevisionBody(detail, changes, incident)


def describe_body_error(error: Exception) -> str:
    if not isinstance(error, msgspec.ValidationError):
        return f"The body is not valid JSON: {error}."
    message, _, path = str(error).partition(" - at `$.")
    subject = f"The field {path.rstrip('`')}" if path else "The body"
    for pattern, requirement in PATTERN_REQUIREMENTS.items():
        if message.endswith(repr(pattern)):
            return f"{subject} {requirement}."
    for pattern, template in MSGSPEC_REQUIREMENTS.items():
        if match := re.fullmatch(pattern, message):
            return f"{subject} {match.expand(template)}."
    return f"{subject} is invalid. {message}."


async def handle_validation_error(request: Request, error: RequestValidationError) -> Response:
    causes = []
    for item in error.errors():
        name, pattern = item["loc"][-1], item.get("ctx", {}).get("pattern")
        requirement = PATTERN_REQUIREMENTS.get(pattern, f"is invalid. {item['msg']}")
        causes.append(f"The parameter {name} {requirement}.")
    return JSONResponse({"detail": " ".join(causes)}, 422)


async def handle_storage_error(request: Request, error: StorageError) -> Response:
    return JSONResponse({"detail": f"This desk's storage failed: {error}"}, 503)


async def handle_stale_revision(request: Request, error: StaleRevisionError) -> Response:
    return Response(msgspec.json.encode(error.body), 409, media_type="application/json")


EXCEPTION_HANDLERS: dict[
    int | type[Exception], Callable[[Request, Any], Coroutine[Any, Any, Response]]
] = {
    RequestValidationError: handle_validation_error,
    StorageError: handle_storage_error,
    StaleRevisionError: handle_stale_revision,
}
