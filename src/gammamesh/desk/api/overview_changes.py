"""What has changed in the overview since a version that a console holds.

A port's overview exceeds 1 MB, and a decision changes little of it (journal/desk-at-scale.md).
"""

import secrets
from typing import Any, Generic, NamedTuple, TypeVar

import msgspec

from gammamesh.desk.api.overview import Overview
from gammamesh.desk.types.schema import Incident

FIRST_VERSION_BITS = 52
"""JavaScript's integers are exact below 2**53."""
MAX_SHARED_ANSWER_COUNT = 8

Value = TypeVar("Value")


class OverviewChanges(msgspec.Struct):
    """`fields` holds each field of the overview that has changed since the requested version.

    `incidents` and `attention` are always present. In them, an incident that has not changed, and
    its condition, are given as the incident's id. Pass `version` back as `since`.
    """

    version: int
    fields: dict[str, Any]


class Versioned(NamedTuple, Generic[Value]):
    """`version` is the first one since which `value` has not changed."""

    value: Value
    version: int


class OverviewVersions:
    """Each start draws its first version, so a version of another process yields every field."""

    def __init__(self) -> None:
        self._first_version = self._version = secrets.randbits(FIRST_VERSION_BITS)
        self._overview: Overview | None = None
        self._fields: dict[str, Versioned[msgspec.Raw]] = {}
        self._incidents: dict[str, Versioned[Incident]] = {}
        self._answers: dict[int, bytes] = {}

    def encode_changes(self, overview: Overview, since: int) -> bytes:
        """`overview` must be the newest one. Consoles that hold one version share the answer."""
        if overview is not self._overview:
            self._add_version(overview)
        if not self._first_version < since <= self._version:
            since = self._first_version
        if (answer := self._answers.get(since)) is None:
            answer = msgspec.json.encode(self._build_changes(overview, since))
            if len(self._answers) < MAX_SHARED_ANSWER_COUNT:
                self._answers[since] = answer
        return answer

    def _build_changes(self, overview: Overview, since: int) -> OverviewChanges:
        fields: dict[str, Any] = {
            name: item.value for name, item in self._fields.items() if item.version > since
        }
        known_ids = {key for key, item in self._incidents.items() if item.version <= since}
        fields["incidents"], conditions = (
            [item.incident if item.incident in known_ids else item for item in items]
            for items in (overview.incidents, overview.attention.conditions)
        )
        fields["attention"] = msgspec.structs.replace(overview.attention, conditions=conditions)
        return OverviewChanges(self._version, fields)

    def _add_version(self, overview: Overview) -> None:
        self._overview, self._answers = overview, {}
        self._version += 1
        self._fields = {
            name: self._track_value(self._fields.get(name), msgspec.Raw(msgspec.json.encode(value)))
            for name, value in msgspec.structs.asdict(overview).items()
            if name not in ("incidents", "attention")
        }
        self._incidents = {
            item.incident: self._track_value(self._incidents.get(item.incident), item)
            for item in overview.incidents
        }

    def _track_value(self, previous: Versioned[Value] | None, value: Value) -> Versioned[Value]:
        if previous is not None and previous.value == value:
            return previous
        return Versioned(value, self._version)
