"""The meaning of a count table's columns, from its header, its row of units and its metadata."""

import re
from collections.abc import Mapping, Sequence
from contextlib import suppress
from typing import NamedTuple

from gammamesh.importers.counts.detector_ids import UNKNOWN_DETECTOR, DetectorIds
from gammamesh.importers.counts.format import COLUMN_NAMES, PULSE_ADVICE, START_NAMES, CountUnit
from gammamesh.importers.counts.labels import Label, LabelIndex, split_label
from gammamesh.importers.counts.metadata import Metadata
from gammamesh.importers.counts.quantities import (
    SECONDS_BY_UNIT,
    UNSTATED,
    StatedUnit,
    is_dose_unit,
    parse_unit,
)
from gammamesh.importers.counts.timestamps import TimeFormat
from gammamesh.importers.counts.zones import is_informal_zone_name
from gammamesh.importers.table import Header, apply_mapping, normalize_name
from gammamesh.model.errors import InputError

EXPECTED_HEADER = (
    "time_s and one column per detector id, or timestamp,detector_id,count "
    "(--column FIELD=NAME names another column)"
)
START_LABELS = LabelIndex({"timestamp": START_NAMES})
INDEX_NAMES = ("", "Unnamed: 0", "__index_level_0__")
"""Of a data frame's index, which serves as the time column if it holds timestamps."""
UNITLESS_NAMES = ("count", "counts", "pulses")
"""As a column's name these state no unit, since loggers put rates under them too."""
DOSE_CAUSE = "a dose or an activity, which has no counting statistics; export the counts"
MAX_SYMBOL_LENGTH = 4
UNIT_WORD_PATTERN = re.compile(
    r"/|\bper\b|count|cp[sm]|sievert|gray|ntgen|becquerel|volt|micro|milli|nano", re.IGNORECASE
)
COMPLETE_TIME_PATTERN = re.compile(r"^\d{9}|^\d+[-/. ]\w+[-/. ]\d+[ T,]+\d\d?[:.]\d\d")
"""A Unix time, or a date with a time."""
MIDNIGHT_PATTERN = r"[ T]0?0:00(?::00(?:\.0+)?)?$"
"""A spreadsheet adds this to a date."""
SECONDS_QUALIFIER_PATTERN = re.compile(r"local|iso|elapsed|relative|s(?:ecs?|econds)?\b.*", re.I)
DATED_NAME_PATTERN = re.compile(r"[ _.-]+\d{4}-?\d\d-?\d\d.*")
"""The end of a file name such as "gate-7_2026-03-01"."""


class DurationColumn(NamedTuple):
    """`may_be_fraction` marks a live time that neither a unit nor `--column` makes seconds."""

    position: int
    unit_s: float
    has_unit: bool
    may_be_fraction: bool


class ValueColumn(NamedTuple):
    """`detector` is UNKNOWN_DETECTOR if each row has its own id."""

    position: int
    detector: int
    unit: StatedUnit
    duration: DurationColumn | None = None


class Vocabulary:
    """The names of the fields and of the site's detectors."""

    def __init__(self, mapping: Mapping[str, str], ids: DetectorIds) -> None:
        self.mapping, self.ids = mapping, ids
        self.labels = LabelIndex(apply_mapping(COLUMN_NAMES, mapping))

    def has_timestamp(self, header: Header) -> bool:
        return any("timestamp" in self.labels.find_fields(cell) for cell in header.header)

    def is_header(self, header: Header) -> bool:
        """Return whether `header` names a time and counts, unlike the metadata "Time,10:00"."""
        has_time = self.has_timestamp(header) or not set(INDEX_NAMES).isdisjoint(header.header[:1])
        return has_time and any(
            "count" in self.labels.find_fields(cell)
            or any(self.ids.find_row(name) != UNKNOWN_DETECTOR for name, _ in split_label(cell))
            for cell in header.header
        )


def is_unit_row(cells: Sequence[str]) -> bool:
    """Return whether `cells`, which follow the header, hold its units."""
    return not any(re.match(r"\d(?!/)|.*\d{4}", cell) for cell in cells) and any(
        parse_unit(cell) or is_dose_unit(cell) or cell.strip("()[]") in SECONDS_BY_UNIT
        for cell in cells
    )


class Layout:
    """`positions` has the column of each field that is read, and `columns` all that are needed.

    `alternatives` has a field's further columns, which `loaded_columns` includes for comparison.
    Where statements differ, a cell overrides its column's name, which overrides the metadata.
    `first_cells` are those of the first row.
    """

    def __init__(
        self,
        header: Header,
        vocabulary: Vocabulary,
        metadata: Metadata,
        first_cells: Sequence[str],
        unit_cells: Sequence[str] = (),
    ) -> None:
        self.header, self.vocabulary, self.metadata = header, vocabulary, metadata
        self._first_cells = dict(enumerate(first_cells))
        self._unit_cells = {i: cell.strip("()[]") for i, cell in enumerate(unit_cells) if cell}
        detectors = list(map(vocabulary.ids.find_row, header.header))
        self._others = [
            (position, header.header[position])
            for position, detector in enumerate(detectors)
            if detector == UNKNOWN_DETECTOR
        ]
        self._labels = vocabulary.labels.match_labels(self._others)
        self.positions: dict[str, int] = {}
        self.time_format = self._find_time_columns(len(self._others) < len(detectors))
        self.values = self._find_detector_columns(detectors)
        self.is_wide = bool(self.values)
        self.values = self.values or [self._find_count_column()]
        self.duration = self._find_duration_column()
        durations = [self.duration, *(column.duration for column in self.values)]
        self.columns = sorted(
            {*self.positions.values(), *(c.position for c in [*self.values, *durations] if c)}
        )
        self.alternatives = self._find_alternatives()
        self.loaded_columns = sorted(set(self.columns).union(*self.alternatives.values()))

    def _find_alternatives(self) -> dict[str, list[int]]:
        """Return the unread columns that could be a field which `--column` does not name."""
        if self.is_wide:
            positions = [column.position for column in self.values]
            span = range(min(positions), max(positions))
            times = [i for i, text in self._others if i in span and self._is_time_column(i, text)]
            found = {"timestamp": times}
        else:
            counts = [label for label in self._labels["count"] if not is_dose_unit(label.qualifier)]
            found = {
                "detector_id": [label.position for label in self._labels["detector_id"]],
                "count": [label.position for label in counts],
            }
        columns = set(self.columns)
        return {
            field: [position for position in positions if position not in columns]
            for field, positions in found.items()
            if field not in self.vocabulary.mapping
        }

    def _is_time_column(self, position: int, text: str) -> bool:
        """Return whether `text` names one logger's times, as "Time.1" and "gate-7 time" do."""
        is_complete = COMPLETE_TIME_PATTERN.search(self._first_cells.get(position, ""))
        find_fields = self.vocabulary.labels.find_fields
        return any(
            "timestamp" in find_fields(name) or (is_complete and "timestamp" in find_fields(suffix))
            for name, suffix in split_label(text)
        )

    def find_count_unit(self, position: int) -> StatedUnit:
        """Return the unit of an alternative count column. A dose has none."""
        with suppress(InputError):
            return self._find_unit(position, self.header.header[position], has_alternative=True)
        return UNSTATED

    def list_unread_names(self) -> list[str]:
        columns = set(self.columns)
        return [name for position, name in self._others if name and position not in columns]

    def _build_error(self, cause: str) -> InputError:
        return self.header.build_error(self.header.header_line, cause)

    def _choose_label(self, field: str) -> Label | None:
        labels, name = self._labels[field], self.vocabulary.mapping.get(field)
        if name and not labels:
            raise self.header.build_mapping_error(field, name)
        if len(labels) > 1 and labels[0][:2] == labels[1][:2]:
            raise self._build_error(f"column {labels[0].text} appears twice")
        return labels[0] if labels else None

    def _add_position(self, field: str) -> None:
        if label := self._choose_label(field):
            self.positions[field] = label.position

    def _qualify_label(self, label: Label) -> Label:
        """Return `label` with its cell of the row of units."""
        unit = self._unit_cells.get(label.position)
        return label._replace(text=f"{label.text} ({unit})") if unit else label

    def _find_time_columns(self, is_wide: bool) -> TimeFormat:
        date_positions = {label.position for label in self._labels["date"]}

        def rank_label(label: Label) -> tuple[bool, bool, bool, int, bool]:
            """Seconds from a logger's start do not align it with others, unlike dates with times.

            The rows of a wide table's `time_s` are aligned already. Of a local and a UTC column,
            only the second is unambiguous.
            """
            cell = self._first_cells.get(label.position, "")
            is_date = label.position in date_positions
            is_complete = bool(COMPLETE_TIME_PATTERN.search(cell))
            is_complete &= not (is_date and re.search(MIDNIGHT_PATTERN, cell))
            is_complete |= is_wide and label.text == "time_s"
            is_complete |= ":" in cell and bool(date_positions) and not is_date
            has_zone = bool(label.get_zone_name())
            is_qualified = bool(label.qualifier) and not has_zone
            return not is_complete, is_date, is_qualified, label.rank, not has_zone

        self._labels["timestamp"].sort(key=rank_label)
        indexes = [Label(0, "", i, "") for i, cell in self._others if cell in INDEX_NAMES]
        self.is_index_time = not self._labels["timestamp"]
        if not (time := self._choose_label("timestamp") or next(iter(indexes), None)):
            raise self._build_error(f"expected {EXPECTED_HEADER}")
        self.positions["timestamp"] = time.position
        self.time_name = time.text
        self._add_position("time_zone")
        if time.position not in date_positions and time.text != "time_s":
            self._add_position("date")
        if START_LABELS.find_fields(time.text) or self.vocabulary.mapping.get("end_time"):
            self._add_position("end_time")
        time = self._qualify_label(time)
        zone_names = [label.get_zone_name() for label in (time, *self._labels["date"][:1])]
        self._check_meridiem_column()
        has_unit = any(text.casefold() in SECONDS_BY_UNIT for _, text in split_label(time.text))
        is_known = has_unit or zone_names[0] or SECONDS_QUALIFIER_PATTERN.fullmatch(time.qualifier)
        is_informal = not is_known and is_informal_zone_name(time.qualifier)
        return TimeFormat(
            time.get_unit_s(),
            next(filter(None, zone_names), self.metadata.zone_name or time.qualifier * is_informal),
            has_unit or normalize_name(time.text).startswith("elapsed"),
            "" if is_known else time.qualifier,
        )

    def _check_meridiem_column(self) -> None:
        position = self.positions["timestamp"] + 1
        if self._first_cells.get(position, "").replace(".", "").upper() in ("AM", "PM"):
            raise self._build_error(
                f"column {position + 1} holds AM or PM; join it to the time, as in 2:05:00 PM"
            )

    def _find_duration_column(self) -> DurationColumn | None:
        if not (label := self._choose_label("live_time")):
            self._add_position("dead_time_percent")
            label = self._choose_label("duration")
        return label and self._build_duration_column(label, label in self._labels["live_time"])

    def _build_duration_column(self, label: Label, is_live_time: bool) -> DurationColumn:
        has_unit = bool(label.qualifier) or label.position in self._unit_cells
        is_confirmed = has_unit or "live_time" in self.vocabulary.mapping
        unit_s = self._qualify_label(label).get_unit_s()
        return DurationColumn(label.position, unit_s, has_unit, is_live_time and not is_confirmed)

    def _find_detector_columns(self, detectors: list[int]) -> list[ValueColumn]:
        """Return the columns "ID" or else "ID (UNIT)", each with its "ID live time" if any."""
        texts: dict[int, tuple[int, str]] = {}
        for position, detector in enumerate(detectors):
            if detector in texts:
                raise self._build_error(f"column {self.header.header[position]!r} appears twice")
            if detector != UNKNOWN_DETECTOR:
                texts[detector] = position, ""
        suffixes = [
            (position, detector, suffix)
            for position, cell in self._others
            for name, suffix in split_label(cell)
            if suffix and (detector := self.vocabulary.ids.find_row(name)) != UNKNOWN_DETECTOR
        ]
        labels = self.vocabulary.labels.match_labels(enumerate(item[2] for item in suffixes))
        named = [suffixes[label.position] for label in labels["count"]]
        units = [item for item in suffixes if parse_unit(item[2])]
        doses = [item for item in suffixes if is_dose_unit(item[2])]
        for position, detector, suffix in named + units + doses:
            texts.setdefault(detector, (position, suffix))
        durations: dict[int, DurationColumn] = {}
        for field in ("live_time", "duration"):
            for label in labels[field]:
                position, detector, _ = suffixes[label.position]
                label = label._replace(position=position)
                durations.setdefault(
                    detector, self._build_duration_column(label, field == "live_time")
                )
        if texts:
            self._add_unit_column(has_alternative=False, value_position=None)
        return [
            ValueColumn(
                position, detector, self._find_unit(position, text), durations.get(detector)
            )
            for detector, (position, text) in texts.items()
        ]

    def _find_count_column(self) -> ValueColumn:
        self._labels["count"].sort(key=lambda label: is_dose_unit(label.qualifier))
        doses = [
            cell
            for cell in self.header.header
            if any(map(is_dose_unit, [cell, *(text for _, text in split_label(cell))]))
        ]
        if not (label := self._choose_label("count")):
            found = ",".join(self.header.header[:8])[:80]
            if doses:
                cause = f"column {doses[0]!r} is {DOSE_CAUSE}"
            elif self._labels["detector_id"] or self._find_file_detector() != UNKNOWN_DETECTOR:
                cause = (
                    f"no column of counts in {found!r}; --column count=NAME names one. If each "
                    f"row is one pulse, {PULSE_ADVICE}"
                )
            else:
                cause = (
                    "no column is named after a detector of the site; "
                    f"expected {EXPECTED_HEADER}; found {found!r}"
                )
            raise self._build_error(cause)
        has_alternative = len(self._labels["count"]) + len(doses) > 1
        unit = self._find_unit(label.position, label.text, has_alternative)
        if self._find_unit(label.position, label.text, True) == UNSTATED:
            self._add_unit_column(has_alternative, label.position)
        detector = self._find_file_detector()
        if detector == UNKNOWN_DETECTOR or self._labels["detector_id"]:
            self._add_position("detector_id")
        if detector == UNKNOWN_DETECTOR and "detector_id" not in self.positions:
            raise self._build_error(
                "no detector_id column, and the file is not named after a detector of the site; "
                f"expected {EXPECTED_HEADER}"
            )
        return ValueColumn(label.position, detector, unit)

    def _add_unit_column(self, has_alternative: bool, value_position: int | None) -> None:
        """With another measured column, a unit column belongs to the one that it follows."""
        positions = [label.position for label in self._labels["unit"]]
        if value_position is not None and value_position + 1 in positions:
            self.positions["unit"] = value_position + 1
        elif not has_alternative or self.vocabulary.mapping.get("unit"):
            self._add_position("unit")

    def _find_file_detector(self) -> int:
        path = self.header.path
        stem = path.name.removesuffix(".gz").rpartition(".")[0]
        find_row = self.vocabulary.ids.find_row
        if (stated := find_row(self.metadata.detector_id)) != UNKNOWN_DETECTOR:
            return stated
        # A serial number can match the pattern too, so the longest prefix that is an id is used.
        prefixes = [stem[:end] for end in range(len(stem)) if DATED_NAME_PATTERN.match(stem, end)]
        known_names = [item for item in (*prefixes, stem) if find_row(item) != UNKNOWN_DETECTOR]
        name = max(known_names, key=len, default=stem)
        rows = {find_row(name), find_row(path.parent.name)} - {UNKNOWN_DETECTOR}
        if len(rows) > 1 and not self._labels["detector_id"]:
            raise self._build_error(
                f"the file's name {name!r} and its directory's {path.parent.name!r} are different "
                "detectors; add a detector_id column, or a line 'Detector: ID' above the header"
            )
        return min(rows, default=UNKNOWN_DETECTOR)

    def _find_unit(self, position: int, label: str, has_alternative: bool = False) -> StatedUnit:
        """Return the unit that a column's `label`, the row of units or the metadata states."""
        default = "" if has_alternative else self.metadata.unit
        if not (label or self._unit_cells or default):
            return UNSTATED
        parts = [label, *(part for pair in split_label(label) for part in reversed(pair))]
        texts = [part for part in parts if normalize_name(part) not in UNITLESS_NAMES]
        texts.append(self._unit_cells.get(position, ""))
        if not any(parse_unit(text) or is_dose_unit(text) for text in texts):
            texts = [default]
            is_name = is_device_name(default) or is_proper_name(default)
            if default and not (parse_unit(default) or is_dose_unit(default) or is_name):
                raise self.header.build_error(0, describe_unknown_unit(repr(default[:40])))
        if not (units := list(filter(None, map(parse_unit, texts)))):
            if dose := next(filter(is_dose_unit, texts), None):
                name = self.header.header[position]
                raise self._build_error(f"column {name!r} is in {dose[:40]}, {DOSE_CAUSE}")
            return UNSTATED
        rate = next((unit for unit in units if unit.unit != CountUnit.SUM), units[0])
        return rate._replace(duration_s=next(filter(None, (u.duration_s for u in units)), None))


def is_device_name(text: str) -> bool:
    """Return whether the "unit" `text` numbers a device, as "RPM-7" does."""
    return text[-1:].isdigit()


def is_proper_name(text: str) -> bool:
    """Return whether the "unit" `text` looks like a name, such as "North", and not a symbol."""
    is_word = len(text) > MAX_SYMBOL_LENGTH and not UNIT_WORD_PATTERN.search(text)
    return is_word and not (parse_unit(text) or is_dose_unit(text))


def describe_unknown_unit(quoted_text: str) -> str:
    return f"unit {quoted_text} is not counts, cps or cpm; --column unit= ignores it"
