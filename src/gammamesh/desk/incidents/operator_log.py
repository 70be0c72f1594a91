"""The durable set of operator records, indexed by subject and kind."""

import time
import uuid
from collections import defaultdict
from collections.abc import Callable, Iterable
from typing import Any

from gammamesh.desk.change_signal import ChangeSignal
from gammamesh.desk.incidents.records import Record, RecordKind
from gammamesh.desk.mirror.store import DeskStore
from gammamesh.runtime.logs import log_event


class OperatorLog:
    """`listeners` get each new, durable group of records.

    An offset into `records` is valid only with the same `epoch`, which changes at each start.
    """

    def __init__(self, store: DeskStore, desk_index: int) -> None:
        self._store = store
        self._desk_index = desk_index
        self.epoch = uuid.uuid4().hex
        self.records: list[Record] = []
        self.by_id: dict[str, Record] = {}
        self.by_subject: defaultdict[str, list[Record]] = defaultdict(list)
        self.by_kind: defaultdict[RecordKind, list[Record]] = defaultdict(list)
        self.changed = ChangeSignal()
        self.listeners: list[Callable[[list[Record]], None]] = []
        self._index_records(store.initial.records)

    async def append(
        self, kind: RecordKind, subject: str, operator: str, record_id: str | None, **fields: Any
    ) -> Record:
        """Store a record by `operator`. If `record_id` exists, return that record instead."""
        record = Record(
            id=record_id or uuid.uuid4().hex,
            kind=kind,
            subject=subject,
            operator=operator,
            created_at=time.time(),
            desk=self._desk_index,
            **fields,
        )
        await self.merge([record])
        return self.by_id[record.id]

    async def merge(self, records: Iterable[Record]) -> None:
        """Store those of `records` that are new. They become visible after the fsync."""
        new_records = [record for record in records if record.id not in self.by_id]
        if not new_records:
            return
        await self._store.append_records(new_records)
        for record in new_records:
            log_event(
                "record_stored", kind=record.kind, subject=record.subject, operator=record.operator
            )
        self._index_records(new_records)
        for listener in self.listeners:
            listener(new_records)
        self.changed.notify()

    def _index_records(self, records: Iterable[Record]) -> None:
        for record in records:
            if record.id not in self.by_id:
                self.by_id[record.id] = record
                self.records.append(record)
                self.by_subject[record.subject].append(record)
                self.by_kind[record.kind].append(record)
