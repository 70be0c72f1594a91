"""Separates the records of different requests that cut-off desks stored under one key.

A record's id is its request's Idempotency-Key. Once a key is known to be reused, "<key>.desk-<n>"
replaces it in every record that desk n made, as an id and as a reference: until then, that desk
held only its own record under the key. The result does not depend on the order of arrival.

A desk that lost its disk can store a key twice. "<key>.desk-<n>" is then a reused key too, and each
of its records appends its own time. A reference names none of them, like that of a third desk.
"""

from collections.abc import Iterable, Mapping, Sequence, Set

from msgspec import structs

from gammamesh.desk.incidents.records import (
    SYSTEM_OPERATOR,
    Record,
    format_conflict_id,
)

DESK_SEPARATOR = ".desk-"
REQUEST_FIELDS = ("kind", "subject", "operator", "text", "disposition", "limits")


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
    """Return `record` with its desk appended to each of `reused_keys` that it names."""
    if not reused_keys:
        return record

    def qualify_ids(ids: Iterable[str]) -> tuple[str, ...]:
        return tuple(qualify_id(item, record.desk, reused_keys) for item in ids)

    seen, subjects = record.seen, {*reused_keys, *map(format_conflict_id, reused_keys)}
    if (record_id := qualify_id(record.id, record.desk, reused_keys)) in reused_keys:
        record_id += f".{record.created_at * 1e6:.0f}"
    return structs.replace(
        record,
        id=record_id,
        subject=qualify_id(record.subject, record.desk, subjects),
        supersedes=qualify_ids(record.supersedes),
        overruled_by=record.overruled_by and qualify_ids([record.overruled_by])[0],
        seen=seen
        and structs.replace(
            seen,
            dispositions=qualify_ids(seen.dispositions),
            known_sources=qualify_ids(seen.known_sources),
        ),
    )


def spread_references(
    records: Iterable[Record], versions: Sequence[Record], stored: Mapping[str, Record]
) -> list[Record]:
    """Apply each of `records` that a third desk made about a reused key to all its registrations.

    Nothing shows which one that desk held. `versions` are all records of known sources.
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
