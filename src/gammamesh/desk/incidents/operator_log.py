"""The durable set of operator records, indexed by subject and kind."""

import asyncio
import hashlib
import math
import time
import uuid
from collections import defaultdict
from collections.abc import Callable, Iterable
from typing import Any

from msgspec import structs

from gammamesh.desk.change_signal import ChangeSignal
from gammamesh.desk.incidents.reused_keys import (
    add_origins,
    find_reused_keys,
    qualify_id,
    qualify_record,
)
from gammamesh.desk.store.database import DeskStore
from gammamesh.desk.types.records import (
    SYSTEM_OPERATOR,
    Record,
    RecordKind,
    sort_records,
)
from gammamesh.runtime.logs import log_event

READER_TIMEOUT_S = 10.0
DESK_FIELDS = (
    "created_at",
    "desk",
    "seen",
    "acceptance",
    "regions",
    "sequences",
    "supersedes",
    "login",
    "session",
    "covers",
    "origins",
)


class OperatorLog:
    """`listeners` get each new group of records once the store has taken it.

    An offset into `records` is valid only with the same `epoch`, which changes at each start, or
    with the same `get_digest`.
    Another desk has stored the first `replicated_count`. Hold `lock` from a check to its append.
    """

    def __init__(self, store: DeskStore, desk_index: int, records: Iterable[Record]) -> None:
        self._store = store
        self.desk_index = desk_index
        self.epoch = uuid.uuid4().hex
        self.records: list[Record] = []
        self._offsets: dict[str, int] = {}
        self._digests: list[str] = []
        self._confirmed_at = -math.inf
        self.lock = asyncio.Lock()
        self.by_id: dict[str, Record] = {}
        self.by_subject: defaultdict[str, list[Record]] = defaultdict(list)
        self.by_kind: defaultdict[RecordKind, list[Record]] = defaultdict(list)
        self.changed = ChangeSignal()
        self.listeners: list[Callable[[list[Record]], None]] = []
        records = list(records)
        self._reused_keys = find_reused_keys(records, {})
        self._index_records(records)
        self._initial_count = len(self.records)
        self.replicated_count = store.initial.replicated_count

    async def append(
        self, kind: RecordKind, subject: str, operator: str, record_id: str | None, **fields: Any
    ) -> Record:
        """Store a record by `operator`. If `record_id` exists, return that record instead."""
        record = self.build_record(kind, subject, operator, record_id, **fields)
        await self.merge([record])
        return self.by_id[self._resolve_id(record)]

    def _resolve_id(self, record: Record) -> str:
        """Return the current id of `record`, whose key may have been reused since."""
        return qualify_record(record, self._reused_keys).id

    def list_records_with_key(self, key: str) -> list[Record]:
        """Return the records that a request with the Idempotency-Key `key` can repeat here."""
        record_id = qualify_id(key, self.desk_index, self._reused_keys)
        if record_id in self._reused_keys:
            return [item for item in self.records if item.id.startswith(f"{record_id}.")]
        return [self.by_id[record_id]] if record_id in self.by_id else []

    def build_record(
        self, kind: RecordKind, subject: str, operator: str, record_id: str | None, **fields: Any
    ) -> Record:
        record = Record(
            id=record_id or uuid.uuid4().hex,
            kind=kind,
            subject=subject,
            operator=operator,
            created_at=time.time(),
            desk=self.desk_index,
            **fields,
        )
        return add_origins(record, self.by_id)

    def find_record(self, subject: str, kind: RecordKind) -> Record | None:
        """Return the oldest record of `kind` about `subject`."""
        records = sort_records(self.by_subject.get(subject, ()))
        return next((record for record in records if record.kind == kind), None)

    @property
    def is_durable(self) -> bool:
        return self._store.write_error is None

    @property
    def has_recent_reader(self) -> bool:
        """True while another desk is copying the records."""
        return time.monotonic() - self._confirmed_at < READER_TIMEOUT_S

    def get_digest(self, offset: int) -> str:
        """Return a digest of the ids, kinds and subjects of the records before `offset`."""
        return self._digests[offset - 1] if offset else self.epoch

    def was_stored_at_start(self, record_id: str) -> bool:
        return self._offsets.get(record_id, math.inf) < self._initial_count

    def is_replicated(self, record: Record) -> bool:
        return (
            record.desk != self.desk_index
            or self._offsets[self._resolve_id(record)] < self.replicated_count
        )

    def list_unreplicated_ids(self) -> list[str]:
        """Return the operators' records that only this desk holds."""
        return [
            record.id
            for record in self.records[self.replicated_count :]
            if record.operator != SYSTEM_OPERATOR and not self.is_replicated(record)
        ]

    async def confirm_replication(self, count: int) -> None:
        self._confirmed_at = time.monotonic()
        if count > self.replicated_count:
            self.replicated_count = count
            self.changed.notify()
            await self._store.write_replicated_count(count)

    async def wait_for_replication(self, record: Record, timeout_s: float) -> None:
        await self.changed.wait_until(lambda: self.is_replicated(record), timeout_s)

    async def wait_for_records(self, offset: int, timeout_s: float) -> None:
        await self.changed.wait_until(lambda: len(self.records) > offset, timeout_s)

    async def merge(self, records: Iterable[Record]) -> None:
        """Store those of `records` that are new. They become visible after the write.

        If two desks have each stored one request, both keep the earlier copy.
        """
        records = list(records)
        if keys := find_reused_keys(records, self.by_id) - self._reused_keys:
            self._separate_records(keys)
        records = [qualify_record(record, self._reused_keys) for record in records]
        copies = [item for item in records if _is_earlier_copy(item, self.by_id.get(item.id))]
        new_records = [record for record in records if record.id not in self.by_id]
        if not (new_records or copies):
            return
        if copies:
            await self._store.overwrite_records(copies)
            self._replace_copies(copies)
        if new_records:
            await self._store.append_records(new_records)
        for record in new_records:
            log_event(
                "record_stored", kind=record.kind, subject=record.subject, operator=record.operator
            )
        self._index_records(new_records)
        self._notify_listeners(new_records + copies)
        await self.merge(new_records)  # Another merge may have taken an id during the write.

    def _separate_records(self, reused_keys: set[str]) -> None:
        """Index all records anew. They keep their offsets, and their stored form."""
        self._reused_keys |= reused_keys
        records = list(self.records)
        for index in self.records, self._offsets, self.by_id, self.by_subject, self.by_kind:
            index.clear()
        self._digests.clear()
        self._index_records(records)
        pairs = zip(records, self.records, strict=True)
        self._notify_listeners([new for old, new in pairs if new != old])

    def _notify_listeners(self, records: list[Record]) -> None:
        for listener in self.listeners:
            listener(records)
        self.changed.notify()

    def _replace_copies(self, copies: Iterable[Record]) -> None:
        for record in (qualify_record(item, self._reused_keys) for item in copies):
            stored, self.by_id[record.id] = self.by_id[record.id], record
            for records in self.records, self.by_subject[record.subject], self.by_kind[record.kind]:
                records[records.index(stored)] = record

    def _index_records(self, records: Iterable[Record]) -> None:
        for record in (qualify_record(item, self._reused_keys) for item in records):
            if record.id not in self.by_id:
                self.by_id[record.id] = record
                self._offsets[record.id] = len(self.records)
                text = repr((self._digests[-1:], record.id, record.kind, record.subject))
                self._digests.append(hashlib.blake2b(text.encode(), digest_size=8).hexdigest())
                self.records.append(record)
                self.by_subject[record.subject].append(record)
                self.by_kind[record.kind].append(record)


def _is_earlier_copy(record: Record, stored: Record | None) -> bool:
    """Return whether `record` precedes `stored`, and differs only in what its desk filled in.

    Of a record that a desk wrote itself, that is all but its kind and subject.
    """
    if stored is None or (record.created_at, record.desk) >= (stored.created_at, stored.desk):
        return False
    if record.operator == stored.operator == SYSTEM_OPERATOR:
        return (record.kind, record.subject) == (stored.kind, stored.subject)
    return stored == structs.replace(
        record, **{name: getattr(stored, name) for name in DESK_FIELDS}
    )
