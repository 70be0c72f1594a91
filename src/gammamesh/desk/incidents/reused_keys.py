"""Separates the records of different requests that cut-off desks stored under one key.

A record's id is its request's Idempotency-Key. Once a key is known to be reused, "<key>.desk-<n>"
replaces it in every record that desk n made, as an id and as a reference: until then, that desk
held only its own record under the key. The result does not depend on the order of arrival.
"""

from collections.abc import Iterable, Mapping, Sequence, Set

from msgspec import structs

from gammamesh.desk.incidents.records import (
    SYSTEM_OPERATOR,
    Record,
    format_conflict_id,
    is_projection,
)

DESK_SEPARATOR = ".desk-"
REQUEST_FIELDS = ("kind", "subject", "operator", "text", "disposition")


def find_reused_keys(records: Iterable[Record], stored: Mapping[str, Record]) -> set[str]:
    """Return the keys that `records` show to be reused, by their ids or beside `stored`."""
    keys = set()
    for record in records:
        key, separator, _ = record.id.partition(DESK_SEPARATOR)
        is_key = record.operator != SYSTEM_OPERATOR and "." not in key
        if is_key and (separator or _is_other_request(record, stored.get(key, record))):
            keys.add(key)
    return keys


def _is_other_request(first: Record, second: Record) -> bool:
    return first.desk != second.desk and not (
        all(getattr(first, name) == getattr(second, name) for name in REQUEST_FIELDS)
        and (
            is_projection(first.limits, second.limits) or is_projection(second.limits, first.limits)
        )
    )


def qualify_id(record_id: str, desk_index: int, reused_keys: Set[str]) -> str:
    return f"{record_id}{DESK_SEPARATOR}{desk_index}" if record_id in reused_keys else record_id


def qualify_record(record: Record, reused_keys: Set[str]) -> Record:
    """Return `record` with its desk appended to each of `reused_keys` that it names."""
    if not reused_keys:
        return record

    def qualify_ids(ids: Iterable[str]) -> tuple[str, ...]:
        return tuple(qualify_id(item, record.desk, reused_keys) for item in ids)

    seen, subjects = record.seen, {*reused_keys, *map(format_conflict_id, reused_keys)}
    return structs.replace(
        record,
        id=qualify_id(record.id, record.desk, reused_keys),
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
