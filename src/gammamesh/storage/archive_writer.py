"""Writes to a region's decisions, pins and segments, and their expiry."""

import sqlite3
from collections.abc import Sequence
from typing import Any

from gammamesh.model.citations import list_cited_intervals, list_uniform_batches
from gammamesh.model.decision import Decision
from gammamesh.model.intervals import Interval
from gammamesh.protocol.codec.decision_codec import encode_decision
from gammamesh.region.log.store import (
    CONTEXT_S,
    Segment,
    create_expired_segment,
    decode_segment,
    encode_segment,
)
from gammamesh.storage.errors import CorruptStorageError
from gammamesh.storage.sqlite_file import compute_checksum

MAX_EXPIRY_COUNT = 64

SCHEMA = """
CREATE TABLE decisions (region, sequence, checksum, data, PRIMARY KEY (region, sequence))
    WITHOUT ROWID;
CREATE TABLE pins (region, first_s, last_s, PRIMARY KEY (region, last_s)) WITHOUT ROWID;
CREATE TABLE segments (region, first_index, last_index, first_s, last_s, checksum, data);
CREATE INDEX segment_ranges ON segments (region, last_index, first_index, first_s, last_s);
"""
SPAN_INDEX = "CREATE INDEX IF NOT EXISTS segment_spans ON segments (region, last_s, first_s)"
"""An index has no checksum, so a search by time uses two. A file of any release may lack this."""
IS_VALID_PIN = "typeof(first_s) = 'integer' AND typeof(last_s) = 'integer'"
IS_CITED = f"""EXISTS (SELECT 1 FROM pins WHERE pins.region = segments.region
    AND pins.last_s >= segments.first_s AND pins.first_s - {CONTEXT_S} <= segments.last_s)"""


class ArchiveWriter:
    """Runs within the caller's transaction."""

    def __init__(self, connection: sqlite3.Connection, region: int) -> None:
        self._connection = connection
        self._region = region

    def insert_decision(self, decision: Decision) -> None:
        key = self._region, decision.sequence
        data = encode_decision(decision)
        self._connection.execute(
            "REPLACE INTO decisions VALUES (?, ?, ?, ?)", (*key, compute_checksum(*key, data), data)
        )
        correction_s = decision.time_correction_s
        for first_s, last_s in list_cited_intervals(list_uniform_batches(decision), CONTEXT_S):
            self.insert_pin((first_s + correction_s, last_s + correction_s))

    def insert_pin(self, interval_s: Interval) -> None:
        """Insert `interval_s`, merged with the pins that it overlaps or touches."""
        first_s, last_s = interval_s
        merged = self._delete_rows(
            "first_s, last_s",
            f"pins WHERE region = ? AND last_s >= ? AND first_s <= ? AND {IS_VALID_PIN}",
            first_s - 1,
            last_s + 1,
        )
        firsts_s, lasts_s = zip(interval_s, *merged, strict=True)
        self._connection.execute(
            "REPLACE INTO pins VALUES (?, ?, ?)", (self._region, min(firsts_s), max(lasts_s))
        )

    def insert_segment(self, segment: Segment) -> None:
        """Insert `segment` in place of the segments that it contains."""
        self._connection.execute(
            "DELETE FROM segments WHERE region = ?1 AND last_index BETWEEN ?2 AND ?3 "
            "AND first_index >= ?2",
            (self._region, segment.first_index, segment.last_index),
        )
        self._insert_row(segment)

    def delete_after(self, log_index: int, sequence: int) -> None:
        """Delete the entries and decisions after these, which belong to a lost log."""
        for checksum, *values in self._delete_rows(
            "checksum, first_index, last_index, first_s, last_s, data",
            "segments WHERE region = ?1 AND first_index <= ?2 AND last_index > ?2",
            log_index,
        ):
            segment = Segment(*values)
            if segment.data and checksum == compute_checksum(self._region, *segment):
                ledger_state, entries = decode_segment(segment.data)
                data = encode_segment(ledger_state, entries[: log_index + 1 - segment.first_index])
                self._insert_row(segment._replace(last_index=log_index, data=data))
        for table, key, limit in (
            ("segments", "first_index", log_index),
            ("decisions", "sequence", sequence),
        ):
            self._connection.execute(
                f"DELETE FROM {table} WHERE region = ? AND {key} > ?", (self._region, limit)
            )

    def expire_segments(
        self, before_index: float, before_s: float, pins: Sequence[Interval] = ()
    ) -> None:
        """Drop the data of uncited segments that end before both limits.

        Each run of expired segments leaves one row, which tells repair that nothing is missing.
        The table of pins has no checksum, so any of `pins` that it turns out to lack is put back.
        """
        expired = self._connection.execute(
            "SELECT rowid, first_index, last_index, first_s, last_s "
            "FROM segments INDEXED BY segment_ranges WHERE region = ? "
            f"AND last_index < ? AND last_s >= 0 AND last_s < ? AND NOT {IS_CITED} "
            "ORDER BY last_index LIMIT ?",
            (self._region, before_index, before_s, MAX_EXPIRY_COUNT),
        ).fetchall()
        for row_id, first_index, last_index, first_s, last_s in expired:
            if not self._is_span_stored(row_id, first_s, last_s):
                raise CorruptStorageError(f"the index of segment {last_index} differs from its row")
            if lost := [pin for pin in pins if pin[1] >= first_s and pin[0] - CONTEXT_S <= last_s]:
                self.insert_pin(lost[0])
                continue
            self._connection.execute("DELETE FROM segments WHERE rowid = ?", (row_id,))
            preceding = self._delete_rows(
                "first_index",
                "segments WHERE region = ? AND last_index = ? AND last_s < 0",
                first_index - 1,
            )
            marker = create_expired_segment(min([(first_index,), *preceding])[0], last_index)
            self._insert_row(marker)

    def _is_span_stored(self, row_id: int, first_s: int, last_s: int) -> bool:
        query = "SELECT first_s, last_s FROM segments NOT INDEXED WHERE rowid = ?"
        return self._connection.execute(query, (row_id,)).fetchall() == [(first_s, last_s)]

    def _delete_rows(self, columns: str, selection: str, *parameters: int) -> list[Any]:
        """Delete `selection` and return its `columns`. One statement for both needs SQLite 3.35."""
        values = (self._region, *parameters)
        rows = self._connection.execute(f"SELECT {columns} FROM {selection}", values).fetchall()
        self._connection.execute(f"DELETE FROM {selection}", values)
        return rows

    def _insert_row(self, segment: Segment) -> None:
        self._connection.execute(
            "INSERT INTO segments VALUES (?, ?, ?, ?, ?, ?, ?)",
            (self._region, *segment[:4], compute_checksum(self._region, *segment), segment.data),
        )
