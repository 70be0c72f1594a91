"""What all operator actions share: the author, idempotency, revisions and the peer's copy."""

import hashlib
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from dataclasses import dataclass
from typing import Annotated, Any

import msgspec
from fastapi import Depends, Header, HTTPException, Request, Response
from msgspec import Meta, Struct, structs

from gammamesh.desk.api.access import (
    Authorization,
    BearerToken,
    require_role,
    wait_for_token_records,
)
from gammamesh.desk.api.errors import IDEMPOTENCY_KEY_PATTERN, StaleRevisionError
from gammamesh.desk.api.support import build_json_response, describe_route
from gammamesh.desk.incidents.projection import Entry
from gammamesh.desk.incidents.transitions import list_stale_causes
from gammamesh.desk.logins import Identity
from gammamesh.desk.service import Desk
from gammamesh.desk.sessions import find_session_name
from gammamesh.desk.types.records import SYSTEM_OPERATOR, Record, RecordKind, sort_records
from gammamesh.desk.types.revisions import Revision, decode_revision
from gammamesh.desk.types.schema import ActionRecord
from gammamesh.desk.types.text import MAX_NAME_LENGTH, Name, Text

REPLICATION_TIMEOUT_S = 2.0
SHARED_TOKEN_NAME = "operator token"

IdempotencyKey = Annotated[
    str | None,
    Header(pattern=IDEMPOTENCY_KEY_PATTERN, description="A repeated request stores one record."),
]
RevisionText = Annotated[str, Meta(description="As the operator saw it. Default: the current one.")]
Check = Callable[[], dict[str, Any] | Record]
"""Raises if the action is not allowed now. Returns further fields, or an equivalent record."""


class Action(Struct, kw_only=True, forbid_unknown_fields=True):
    """`operator` is the person's name. A personal login supplies its own."""

    operator: Name | None = None
    text: Text = ""


class IncidentAction(Action, kw_only=True):
    revision: RevisionText | None = None


@dataclass(frozen=True)
class Author:
    """The shared token keeps an `is_administrative` action once logins exist.

    `authorization` is None if another check than that of a login applies.
    """

    desk: Desk
    identity: Identity
    idempotency_key: str | None
    authorization: Authorization = None
    is_administrative: bool = False

    @asynccontextmanager
    async def lock_log(self) -> AsyncIterator[None]:
        """Hold the log's lock, unless the token has ended since the request's headers arrived.

        A revocation at this desk takes that lock too, so no record of the login can follow it.
        """
        await wait_for_token_records(self.desk, self.authorization)
        async with self.desk.log.lock:
            if self.authorization is not None:
                require_role(self.desk, self.authorization, self.identity.role)
            yield

    def get_name(self, action: Action) -> str:
        if self.identity.login is not None:
            return self.identity.login.name
        if self.is_administrative and self.desk.logins.has_operators:
            is_unnamed = action.operator in (None, SHARED_TOKEN_NAME)
            name = SHARED_TOKEN_NAME if is_unnamed else f"{SHARED_TOKEN_NAME}: {action.operator}"
            return name[:MAX_NAME_LENGTH]
        name = self.check_name(action.operator)
        session = self.identity.session
        if session is not None and name != find_session_name(self.desk.log, session):
            raise HTTPException(409, f"This console is no longer under the name {name}.")
        return name

    def check_shared_token(self) -> None:
        """Raise unless the shared token may act."""
        if self.desk.logins.has_operators:
            raise HTTPException(403, "This site has personal logins. Sign in with your own token.")

    def check_name(self, name: str | None) -> str:
        """Return `name` if the shared token may act under it."""
        self.check_shared_token()
        if name is None:
            raise HTTPException(422, "With the shared token, give your name in the field operator.")
        if name.strip().casefold() == SYSTEM_OPERATOR:
            raise HTTPException(422, f"The name {SYSTEM_OPERATOR} is for the desk's own records.")
        if self.desk.logins.has_name(name):
            raise HTTPException(403, f"{name} has a login. Sign in with its token.")
        return name

    async def append_record(
        self, kind: RecordKind, subject: str, action: Action, check: Check = dict, **fields: Any
    ) -> Record:
        """A repeated request skips `check`, which its own first record could now fail."""
        log, key = self.desk.log, self.idempotency_key
        fields["text"] = action.text
        login, session = self.identity.login, self.identity.session
        origin = {"login": login.id if login else None, "session": session.id if session else None}
        repeat_id = f"repeat.{key}"
        reuse = HTTPException(409, f"Idempotency-Key {key} was used for another request.")
        async with self.lock_log():
            name = self.get_name(action)
            expected = {"kind": kind, "subject": subject, "operator": name, **fields}
            digest = hashlib.sha256(msgspec.json.encode(expected)).hexdigest()
            if key is not None and (records := log.list_records_with_key(key)):
                for record in records:
                    if all(getattr(record, field) == value for field, value in expected.items()):
                        return record
                raise reuse
            if (repeat := log.by_id.get(repeat_id)) and repeat.subject in log.by_id:
                if repeat.text != digest:
                    raise reuse
                return log.by_id[repeat.subject]
            if isinstance(result := check(), Record):
                if key is not None:  # By its next retry, `result` may no longer be equivalent.
                    await log.append("repeat", result.id, name, repeat_id, text=digest, **origin)
                return result
            return await log.append(kind, subject, name, key, **origin, **fields, **result)

    async def confirm_record(self, record: Record, body: object = None) -> Response:
        """Answer 200 once another desk has stored `record`, 202 if only this one has, else 503."""
        log = self.desk.log
        if log.has_recent_reader or any(peer.is_reachable for peer in self.desk.list_peers()):
            await log.wait_for_replication(record, REPLICATION_TIMEOUT_S)
        if not (log.is_replicated(record) or self.desk.store.is_record_on_disk(record.id)):
            message = (
                "The action is in force, but no disk has its record yet, so a restart of this desk "
                f"would undo it. Repeat the request. The cause: {self.desk.store.write_error}"
            )
            raise HTTPException(503, message, {"Retry-After": "1"})
        conflicts = (item for item in self.desk.list_conflicts() if item.overruled.id == record.id)
        body = body or ActionRecord(**structs.asdict(record), conflict=next(conflicts, None))
        is_replicated = log.is_replicated(record) and self.desk.attachments.is_replicated(record)
        return build_json_response(body, None, 200 if is_replicated else 202)

    async def submit_record(
        self, kind: RecordKind, subject: str, action: Action, check: Check = dict, **fields: Any
    ) -> Response:
        record = await self.append_record(kind, subject, action, check, **fields)
        return await self.confirm_record(record)

    def find_repeat(self, kind: RecordKind, subject: str, action: Action) -> Record | None:
        """Return an operator's record of `kind`, if `action` has no text or repeats its own."""
        repeats = (
            record
            for record in sort_records(self.desk.log.by_subject.get(subject, ()))
            if record.kind == kind
            and record.operator != SYSTEM_OPERATOR
            and (
                not action.text
                or (record.operator, record.text) == (self.get_name(action), action.text)
            )
        )
        return next(repeats, None)

    async def submit_revocation(
        self, subject: str, action: Action, check: Check = dict
    ) -> Response:
        return await self.submit_record(
            "revocation",
            subject,
            action,
            lambda: self.find_repeat("revocation", subject, action) or check(),
        )


async def authorize_author(
    request: Request, authorization: BearerToken, idempotency_key: IdempotencyKey = None
) -> Author:
    desk: Desk = request.app.state.desk
    return Author(
        desk, require_role(desk, authorization, "operator"), idempotency_key, authorization
    )


Operator = Annotated[Author, Depends(authorize_author)]


def describe_action(body_type: Any, response_type: Any = ActionRecord) -> dict[str, Any]:
    options = describe_route(response_type, body_type)
    responses = options["responses"]
    responses[202] = {**responses[200], "description": "Only this desk holds the record"}
    return options


def parse_revision(text: str) -> Revision:
    try:
        return decode_revision(text)
    except ValueError:
        raise HTTPException(422, "The field revision is not an incident's revision.") from None


def resolve_revision(entry: Entry, text: str | None) -> Revision:
    """Return the revision that `text` names. Raise unless it still covers the incident."""
    if text is None:
        return entry.revision
    incident_id, revision = entry.incident.incident, parse_revision(text)
    sequences = entry.revision.sequences
    if sequences.keys().isdisjoint(revision.sequences):
        raise HTTPException(422, f"The field revision is not a revision of incident {incident_id}.")
    if any(sequence > sequences.get(key, 0) for key, sequence in revision.sequences.items()):
        message = f"This desk is behind that revision of incident {incident_id}. Try again."
        raise HTTPException(503, message, {"Retry-After": "1"})
    if changes := list_stale_causes(revision, entry.evidence, entry.incident.records):
        raise StaleRevisionError(changes, entry.incident)
    return revision
