"""Counts the rows and cells that give no reading, so that none is dropped without a message."""

from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from enum import StrEnum

import numpy as np
from numpy.typing import NDArray

from gammamesh.importers.counts.blocks import Block
from gammamesh.importers.counts.schema import Batch
from gammamesh.model.errors import InputError
from gammamesh.model.reading import NO_READING

MAX_LISTED_LINE_COUNT = 10
MIN_EARLY_ROW_COUNT = 10_000
"""A file is refused before its end if so many first rows are all unreadable."""


class SkipReason(StrEnum):
    ROW = "Unreadable rows, skipped"
    CELL = "Unreadable cells, taken as missing readings"
    OTHER_DETECTOR = "Rows of other detectors, skipped"
    OTHER_UNIT = "Rows that are not counts, skipped"
    REPEATED_HOUR = "Rows without a certain time, skipped"


@dataclass
class Tally:
    """`examples` has the location and cause of the first ones."""

    count: int = 0
    examples: list[tuple[str, str]] = field(default_factory=list)

    def add_examples(
        self, indexes: NDArray[np.intp], describe: Callable[[int], tuple[str, str]]
    ) -> None:
        self.count += len(indexes)
        self.examples += map(
            describe, indexes[: MAX_LISTED_LINE_COUNT - len(self.examples)].tolist()
        )


class SkippedRowCounter:
    """Of all files. A file that is mostly unreadable is refused.

    A dead detector's logger may write only `ERR`, so the cells of files that each hold one
    detector are judged together.
    """

    def __init__(self) -> None:
        self._totals: dict[SkipReason, Tally] = defaultdict(Tally)
        self._single_cells, self._single_reading_count = Tally(), 0
        self.start_file()

    def start_file(self) -> None:
        self.row_count = 0
        """Of the current file, apart from blank rows and those of other detectors."""
        self._file: dict[SkipReason, Tally] = defaultdict(Tally)
        self._reading_count = 0
        self._detectors: set[int] = set()

    def add_batch(self, batch: Batch) -> None:
        """Count the readings that the current file gave."""
        self._reading_count += int(np.count_nonzero(batch.values != NO_READING))
        if len(self._detectors) < 2 and len(batch.detectors):
            self._detectors |= {int(batch.detectors.min()), int(batch.detectors.max())}

    def add_rows(
        self,
        kind: SkipReason,
        block: Block,
        rows: NDArray[np.intp],
        get_cause: Callable[[int], str],
    ) -> None:
        for tally in (self._totals[kind], self._file[kind]) if len(rows) else ():
            tally.add_examples(rows, lambda row: (block.locate_row(row), get_cause(row)))

    def add_cells(
        self, block: Block, position: int, rows: NDArray[np.intp], get_cause: Callable[[int], str]
    ) -> None:
        name = block.layout.header.header[position]
        self.add_rows(
            SkipReason.CELL, block, rows, lambda row: f"{get_cause(row)} (column {name!r})"
        )

    def check_file(self, is_complete: bool) -> None:
        """Raise InputError if most of the file, or before its end all of it, is unreadable."""
        if not is_complete and self.row_count < MIN_EARLY_ROW_COUNT:
            return
        rows, others = self._file[SkipReason.ROW], self._file[SkipReason.OTHER_UNIT]
        row_count = self.row_count - others.count
        limit = row_count // 2 if is_complete else max(row_count - 1, MIN_EARLY_ROW_COUNT)
        if is_complete and others.count and not row_count:
            raise InputError(": ".join(others.examples[0]))
        if rows.count > limit:
            raise _build_error(rows.examples[0], f"{rows.count:,} of {row_count:,} rows are")
        if not is_complete:
            return
        cells = self._file[SkipReason.CELL]
        if len(self._detectors) > 1:
            _check_cells(cells, self._reading_count)
        else:
            self._single_cells.count += cells.count
            self._single_cells.examples += cells.examples[:1]
            self._single_reading_count += self._reading_count

    def check_log(self, is_empty: bool) -> None:
        """Raise InputError if single detectors' files are mostly unreadable or have no time."""
        _check_cells(self._single_cells, self._single_reading_count)
        if is_empty and (tally := self._totals.get(SkipReason.REPEATED_HOUR)):
            raise InputError(": ".join(tally.examples[0]))

    def list_notes(self) -> list[str]:
        notes = []
        for kind, tally in self._totals.items():
            (location, cause), *others = tally.examples
            path = location.rpartition(", ")[0]
            places = [other.removeprefix(f"{path}, ") for other, _ in others]
            places += ["..."] * (tally.count > len(tally.examples))
            also = f"; also {'; '.join(dict.fromkeys(places))}" if places else ""
            notes.append(f"{kind} ({tally.count:,}): {location}: {cause}{also}")
        return notes


def _check_cells(cells: Tally, reading_count: int) -> None:
    if cells.count > reading_count:
        share = f"{cells.count:,} of {cells.count + reading_count:,} readings are"
        raise _build_error(cells.examples[0], share)


def _build_error(example: tuple[str, str], share: str) -> InputError:
    return InputError(f"{example[0]}: {example[1]}; {share} unreadable")
