"""Reads count tables as batches of readings, and says what it could not read."""

from collections import deque
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from datetime import tzinfo
from functools import cached_property
from pathlib import Path

import numpy as np
import pyarrow as pa

from gammamesh.importers.counts.block_parser import BlockParser
from gammamesh.importers.counts.blocks import Block, read_blocks
from gammamesh.importers.counts.cells import CellError
from gammamesh.importers.counts.clock_wraps import ClockUsage
from gammamesh.importers.counts.column_conflicts import IdUsage
from gammamesh.importers.counts.detector_ids import DetectorIds
from gammamesh.importers.counts.duration_doubts import Doubt, DoubtTally
from gammamesh.importers.counts.format import CountFormat
from gammamesh.importers.counts.head import HeadFilter, is_sorted_by_detector
from gammamesh.importers.counts.layout import Vocabulary
from gammamesh.importers.counts.repeated_hour import RepeatedHours
from gammamesh.importers.counts.schema import Batch
from gammamesh.importers.counts.skipped_rows import SkippedRowCounter
from gammamesh.importers.counts.time_columns import parse_instants
from gammamesh.importers.counts.timestamps import AmbiguousDateError, Instants, TimeParser
from gammamesh.model.errors import InputError
from gammamesh.model.site import Site

ROW_NUMBERS_PER_FILE = 1 << 40


class CountReader:
    """`notes` and `get_zone` hold once `read_batches` has come to its end.

    The files are read once more if their first dates leave the order of day and month open, and
    if they have local times in the hour that repeats when daylight saving time ends.
    """

    def __init__(self, paths: Sequence[Path], site: Site, count_format: CountFormat) -> None:
        self.ids = DetectorIds(site)
        self.notes: list[str] = []
        self.unread_columns: dict[str, None] = {}
        self.time_names: dict[str, None] = {}
        self._paths, self._detector_count, self._head_s = paths, len(site.ids), count_format.head_s
        self._vocabulary = Vocabulary(count_format.columns, self.ids)
        self._time_parser, self._clock_usage = TimeParser(count_format), ClockUsage()
        self._id_usage = IdUsage()
        self._tallies: dict[Doubt, DoubtTally] = {}

    def get_zone(self) -> tzinfo | None:
        """Return the zone in which to show the times, or None if the timestamps have none."""
        return self._time_parser.get_zone()

    def read_batches(self) -> Iterator[Batch]:
        if not self._head_s:
            return self._read_files(None)
        # The earliest row may be in any file, so a first pass finds its time.
        head = HeadFilter(self._head_s, self._detector_count)
        deque(self._read_files(head) if len(self._paths) > 1 else (), 0)
        return self._read_files(HeadFilter(self._head_s, self._detector_count, head.first_s))

    def _read_files(self, head: HeadFilter | None) -> Iterator[Batch]:
        skipped_rows, is_empty, self._tallies = SkippedRowCounter(), True, {}
        for index in range(len(self._paths)):
            skipped_rows.start_file()
            for first_number, block in self._number_blocks(index):
                self.unread_columns |= dict.fromkeys(block.layout.list_unread_names())
                self.time_names[block.layout.time_name] = None
                batches = self._parse_block(first_number, block, skipped_rows)
                for batch in batches:
                    skipped_rows.add_batch(batch)
                skipped_rows.check_file(is_complete=False)
                kept = [head.select_rows(batch) for batch in batches] if head else batches
                kept = [batch for batch in kept if len(batch.times_s)]
                yield from kept
                is_empty &= not kept
                has_ids = "detector_id" in block.layout.positions
                if batches and not kept and not (has_ids and is_sorted_by_detector(batches[0])):
                    break
            skipped_rows.check_file(is_complete=True)
            for tally in self._tallies.values():
                tally.check_file()
        skipped_rows.check_log(is_empty)
        self._id_usage.check_conflicts()
        self._time_parser.zone_usage.check_displacement()
        self._clock_usage.check_wraps()
        self.notes = skipped_rows.list_notes() + self._time_parser.zone_usage.list_notes()
        self.notes += self._clock_usage.list_notes()

    def _number_blocks(self, file_index: int) -> Iterator[tuple[int, Block]]:
        """Yield each block of a file with its first row's number among all files."""
        first_number = file_index * ROW_NUMBERS_PER_FILE
        for block in read_blocks(self._paths[file_index], self._vocabulary):
            yield first_number, block
            first_number += block.row_count

    def _read_all_blocks(self) -> Iterator[tuple[int, Block]]:
        for index in range(len(self._paths)):
            yield from self._number_blocks(index)

    def _parse_block(
        self, first_number: int, block: Block, skipped_rows: SkippedRowCounter
    ) -> list[Batch]:
        instants = self._parse_instants(block)
        times_s = instants[0]
        if np.any(instants[0] < instants[1]):
            times_s = self._repeated_hours.choose_times(first_number, instants)
        with _locate_errors(block):
            self._clock_usage.add_block(block, times_s)
            parser = BlockParser(
                block, self._time_parser, instants, times_s, skipped_rows, self._get_tally
            )
            return list(parser.build_batches(self._id_usage))

    def _get_tally(self, doubt: Doubt) -> DoubtTally:
        if doubt not in self._tallies:
            self._tallies[doubt] = DoubtTally(doubt, self._detector_count)
        return self._tallies[doubt]

    def _parse_instants(self, block: Block) -> Instants:
        with _locate_errors(block):
            with suppress(AmbiguousDateError):
                return parse_instants(block, self._time_parser)
            self._find_date_order()
            return parse_instants(block, self._time_parser)

    def _find_date_order(self) -> None:
        """Read on until some date is valid in only one order."""
        for _, block in self._read_all_blocks():
            with _locate_errors(block), suppress(AmbiguousDateError):
                parse_instants(block, self._time_parser)
            if len(self._time_parser.date_orders) == 1:
                return

    @cached_property
    def _repeated_hours(self) -> RepeatedHours:
        blocks = self._read_all_blocks()
        return RepeatedHours((number, self._parse_instants(block)) for number, block in blocks)


@contextmanager
def _locate_errors(block: Block) -> Iterator[None]:
    try:
        yield
    except CellError as error:
        raise InputError(f"{block.locate_row(error.index)}: {error}") from None
    except pa.ArrowException as error:
        raise InputError(f"{block.layout.header.path}: not a table of counts: {error}") from None
