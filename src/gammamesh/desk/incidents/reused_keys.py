"""Separates the records of different requests that cut-off desks stored under one key.

A record's id is its request's Idempotency-Key. Once a key is known to be reused, "<key>.desk-<n>"
replaces it in each record that desk n made. A desk that lost its disk can store a key twice.
"<key>.desk-<n>" is then a reused key too, and each of its records appends its own time.

A reference is renamed with its target, whose desk and time are in the record's `origins`. Records
of 0.4.0 and earlier have none, so their references get their own desk, and may then name no record.
The result does not depend on the order of arrival.
"""

from collections.abc import Iterable, Mapping, Sequence, Set

from msgspec import structs

from gammamesh.desk.types.records import (
    CONFLICT_PREFIX,
    FINDING_FIELDS,
    SYSTEM_OPERATOR,
    Record,
)

DESK_SEPARATOR = ".desk-"
REQUEST_FIELDS = (
    "kind",
    "subject",
    "operator",
    "text",
    "disposition",
    "limits",
    "patrol",
    "attachment",
    *FINDING_FIELDS,
)


def find_reused_keys(records: Iterable[Record], stored: Mapping[str, Record]) -> set[str]:
    """Return the keys that `records` show to be reused, by their ids or beside `stored`."""
    keys = set()
    for record in records:
        key, separator, suffix = record.id.partition(DESK_SEPARATOR)
        if record.operator == SYSTEM_OPERATOR or "." in key:
            continue
        desk_key = qualify_id(key, record.desk, {key})
        other = stored.get(key) or stored.get(desk_key, record)
        is_other_request = _is_other_request(record, other)
        if separator or is_other_request:
            keys.add(key)
        if "." in suffix or (is_other_request and record.desk == other.desk):
            keys.add(desk_key)
    return keys


def _is_other_request(first: Record, second: Record) -> bool:
    return (first.desk, first.created_at) != (second.desk, second.created_at) and any(
        getattr(first, name) != getattr(second, name) for name in REQUEST_FIELDS
    )


def qualify_id(record_id: str, desk_index: int, reused_keys: Set[str]) -> str:
    is_bare_key = record_id in reused_keys and DESK_SEPARATOR not in record_id
    return f"{record_id}{DESK_SEPARATOR}{desk_index}" if is_bare_key else record_id


def qualify_record(record: Record, reused_keys: Set[str]) -> Record:
    """Return `record` with a unique id in place of each of `reused_keys` that it names."""
    if not reused_keys:
        return record

    def qualify_reference(record_id: str) -> str:
        if record.origins and (origin := record.origins.get(record_id)):
            return _build_unique_id(record_id, *origin, reused_keys)
        return qualify_id(record_id, record.desk, reused_keys)

    def qualify_references(ids: Iterable[str]) -> tuple[str, ...]:
        return tuple(map(qualify_reference, ids))

    target_id = record.subject.removeprefix(CONFLICT_PREFIX)
    return structs.replace(
        record,
        id=_build_unique_id(record.id, record.desk, record.created_at, reused_keys),
        subject=record.subject.removesuffix(target_id) + qualify_reference(target_id),
        supersedes=qualify_references(record.supersedes),
        overruled_by=record.overruled_by and qualify_reference(record.overruled_by),
        seen=record.seen
        and structs.replace(
            record.seen,
            dispositions=qualify_references(record.seen.dispositions),
            known_sources=qualify_references(record.seen.known_sources),
        ),
        origins=record.origins
        and {qualify_reference(key): origin for key, origin in record.origins.items()},
    )


def _build_unique_id(key: str, desk_index: int, created_at: float, reused_keys: Set[str]) -> str:
    record_id = qualify_id(key, desk_index, reused_keys)
    return f"{record_id}.{created_at * 1e6:.0f}" if record_id in reused_keys else record_id


def add_origins(record: Record, stored: Mapping[str, Record]) -> Record:
    """Return the new `record` with the `origins` of the `stored` records that it refers to."""
    ids = [record.subject.removeprefix(CONFLICT_PREFIX), *record.supersedes, record.overruled_by]
    if record.seen is not None:
        ids += [*record.seen.dispositions, *record.seen.known_sources]
    origins = {
        target.id: (target.desk, target.created_at)
        for target in (stored[key] for key in ids if key is not None and key in stored)
        if target.operator != SYSTEM_OPERATOR
    }
    return structs.replace(record, origins=origins or None)


def spread_references(
    records: Iterable[Record], versions: Sequence[Record], stored: Mapping[str, Record]
) -> list[Record]:
    """Apply each of `records` whose subject is an ambiguous reused key to all its registrations.

    Without `origins`, nothing shows which one was meant.
    `versions` are all records of known sources.
    """
    results = []
    for record in records:
        key, separator, _ = record.subject.partition(DESK_SEPARATOR)
        if not separator or record.subject in stored:
            results.append(record)
            continue
        results += [
            structs.replace(record, subject=item.id, supersedes=(*record.supersedes, item.id))
            for item in versions
            if item.id.startswith(key + separator) and not item.subject
        ]
    return results
