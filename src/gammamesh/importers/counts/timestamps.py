"""Arrow columns of timestamps as site time."""

import re
from contextlib import suppress
from datetime import UTC, datetime, tzinfo
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from gammamesh.importers.counts import cells
from gammamesh.importers.counts.cells import CellError, Times, check_cells, quote_cell
from gammamesh.importers.counts.dates import Day, split_date_times
from gammamesh.importers.counts.format import MAX_INTERVAL_S, CountFormat, DateOrder
from gammamesh.importers.counts.zone_usage import ZONE_ADVICE, ZONE_EXAMPLES, ZoneUsage
from gammamesh.importers.counts.zones import (
    Zones,
    convert_wall_times,
    find_zones,
    is_repeated_in_any_zone,
)
from gammamesh.importers.numbers import AMBIGUOUS_PATTERN
from gammamesh.importers.table import MISSING_MARKERS
from gammamesh.model.errors import InputError

HOUR_S = 3600
MAX_TIME_S = 2**33
"""The year 2242. A larger number is in milliseconds, microseconds or nanoseconds."""
MIN_UNIX_TIME_S = 10**8
SERIAL_DAY_RANGE = (36_526, 73_051)
"""The years 2000 to 2099 as spreadsheets number their days."""
COMPACT_DATE_RANGE = (2000 * 10**10, 2100 * 10**10)
"""The same years as YYYYMMDDhhmmss. As Unix milliseconds, they are past MAX_TIME_S."""
TICK_EPOCHS_S = {1601: 11_644_473_600, 1: 62_135_596_800}
"""By year, the seconds before 1970 of the epochs from which Windows and .NET count 100 ns."""
TICK_RANGE_S = (946_684_800, 4_102_444_800)
"""The years 2000 to 2099. Their ticks, read as Unix nanoseconds, are in 1973 to 1974 or in 1990."""
NUMERIC_ZONE_PATTERN = re.compile(r"[+-]?(?=.*[1-9])[\d.]{1,8}")
"""An offset from UTC other than 0, in an unknown unit."""

Instants = NDArray[np.float64]
"""[2, rows]: each row's earlier and later site time. They differ only in the hour that repeats
when daylight saving time ends, and are NaN if the cell is unreadable."""


class AmbiguousDateError(CellError):
    """The dates read so far leave the order of day and month open."""


class TimeFormat(NamedTuple):
    """What a file states about a time column: the unit of its numbers, and its zone.

    `is_elapsed` if its name says that its numbers are a length of time, and not a time of day.
    `unknown_unit` is what its name has in brackets, if that is neither a unit nor a zone.
    """

    unit_s: float = 1.0
    zone_name: str = ""
    is_elapsed: bool = False
    unknown_unit: str = ""


class TimeParser:
    """Parses the timestamps of all files, which share one order of day and month.

    Timestamps for which neither the file nor `CountFormat` has a zone count as if they were UTC.
    """

    def __init__(self, count_format: CountFormat) -> None:
        self._given_name, self._given_order = count_format.time_zone, count_format.date_order
        self._given_zones = find_zones(self._given_name) if self._given_name else ()
        if self._given_name and not self._given_zones:
            raise InputError(f"--time-zone {self._given_name}: expected a zone {ZONE_EXAMPLES}")
        self.date_orders = {self._given_order} if self._given_order else set(DateOrder)
        self.zone_usage = ZoneUsage()
        self._has_zone_name = False
        self._zone_remarks: dict[str, bool] = {}
        self._stated_zones: set[tzinfo] = set()

    def get_zone(self) -> tzinfo | None:
        """Return the zone in which to show the times parsed, or None if they have none."""
        if self._given_zones:
            return self._given_zones[0]
        if self.zone_usage.is_zoneless:
            return None
        return next(iter(self._stated_zones)) if len(self._stated_zones) == 1 else UTC

    def parse_times(self, column: pa.Array, time_format: TimeFormat) -> Instants:
        """Raise CellError where a guess could be wrong."""
        if pa.types.is_string(column.type) and str(column[0]).isdecimal():
            with suppress(pa.ArrowInvalid):
                column = column.cast(pa.int64())
        if pa.types.is_duration(column.type):
            instants = _pair_times(cells.convert_ticks(column))
        elif pa.types.is_timestamp(column.type):
            instants = self._convert_timestamps(column, column, time_format)
        elif cells.is_text(column) or _is_compact_date(cells.convert_numbers(column[:1]))[0]:
            instants = cells.map_texts(column, lambda texts: self._parse_texts(texts, time_format))
        else:
            instants = self._scale_numbers(cells.convert_numbers(column), column, time_format)
        return _remove_invalid_times(instants)

    def _parse_texts(self, texts: pa.Array, time_format: TimeFormat) -> Instants:
        for zone in ("UTC", None):
            with suppress(pa.ArrowInvalid):
                # Arrow takes long to reject a whole column.
                texts[:1].cast(pa.timestamp("ns", zone))
                timestamps = texts.cast(pa.timestamp("ns", zone))
                return self._convert_timestamps(timestamps, texts, time_format)
        is_number = np.asarray(pc.match_substring_regex(texts, cells.NUMBER_PATTERN))
        number_texts = pc.if_else(is_number, texts, None)
        numbers = cells.convert_numbers(number_texts)
        is_date = ~is_number | _is_compact_date(numbers)
        numbers = np.where(is_date, np.nan, numbers)
        _check_numbers(numbers, number_texts.fill_null(""))
        instants = self._scale_numbers(numbers, texts, time_format)
        if is_date.any():
            dates = self._parse_dates(pc.if_else(is_date, texts, ""), time_format)
            return np.where(is_date, dates, instants)
        return instants

    def _scale_numbers(self, numbers: Times, texts: pa.Array, time_format: TimeFormat) -> Instants:
        if time_format.unit_s in (1, 1e-3):
            _check_ticks(numbers, texts)
        units_s = np.full(len(numbers), time_format.unit_s)
        for factor in (1e3, 1e6, 1e9) if time_format.unit_s in (1, 1e-3) else ():
            units_s[numbers >= max(MIN_UNIX_TIME_S * factor, MAX_TIME_S)] = 1 / factor
        times_s = cells.round_times(numbers * units_s)
        if time_format.unknown_unit:
            cause = (
                f"timestamp {{}} has the unknown unit {time_format.unknown_unit!r}; write (s), "
                "(min) or (h) in its column's name"
            )
            check_cells(~(times_s < MIN_UNIX_TIME_S), texts, cause)
        self._record_zone(True, np.where(times_s >= MIN_UNIX_TIME_S, times_s, np.nan), texts)
        return _pair_times(times_s)

    def _convert_timestamps(
        self, timestamps: pa.Array, texts: pa.Array, time_format: TimeFormat
    ) -> Instants:
        times_s = cells.convert_ticks(timestamps)
        if timestamps.type.tz is None:
            return self._localize_times(times_s, texts, time_format)
        self._record_zone(True, times_s, texts)
        return _pair_times(times_s)

    def _parse_dates(self, texts: pa.Array, time_format: TimeFormat) -> Instants:
        days, codes, clock_s = split_date_times(texts, self._given_order)
        wall_s = cells.round_times(self._choose_day_starts(days, codes, texts)[codes] + clock_s)
        instants = np.full((2, len(texts)), np.nan)

        def select_times(label: tuple[str, str]) -> Times:
            return np.where(np.array([day[1:] == label for day in days])[codes], wall_s, np.nan)

        labels = dict.fromkeys((day.zone_name, day.remark) for day in days if day.starts_s)
        # Remarks come last, so that the times with a certain zone can show what they are.
        for name, remark in sorted(labels, key=lambda label: bool(label[1])):
            named_s = select_times((name, remark))
            if remark and self._is_zone_remark(remark, named_s):
                name = remark
            if not name:
                instants = np.fmax(instants, self._localize_times(named_s, texts, time_format))
            elif zones := find_zones(name, self._given_zones, is_exact=True):
                converted = _convert_in_zones(named_s, texts, name, zones)
                self._record_zone(True, converted[0], texts)
                instants = np.fmax(instants, converted)
        return instants

    def _is_zone_remark(self, remark: str, wall_s: Times) -> bool:
        """Return whether only the zone `remark` aligns its first rows with those that have a zone.

        The answer holds for all later rows.
        """
        wall_s = wall_s[np.abs(wall_s) < MAX_TIME_S]
        if remark not in self._zone_remarks and len(wall_s):
            zones = find_zones(remark, self._given_zones, is_exact=True)
            is_aligned = self.zone_usage.is_aligned
            self._zone_remarks[remark] = not is_aligned(wall_s) and any(
                is_aligned(convert_wall_times(wall_s, zone)[0]) for zone in zones
            )
        return self._zone_remarks.get(remark, False)

    def _choose_day_starts(
        self, days: list[Day], codes: NDArray[np.int32], texts: pa.Array
    ) -> Times:
        """Narrow `date_orders`, and return the wall-clock start of each day, or NaN."""
        for index, day in enumerate(days):
            if day.starts_s and self.date_orders.isdisjoint(day.starts_s):
                source = "--date-order" if self._given_order else "other dates"
                cause = (
                    f"timestamp {{}} is no date in the order {min(self.date_orders)} of {source}"
                )
                check_cells(codes != index, texts, cause)
            self.date_orders.intersection_update(day.starts_s or DateOrder)
        starts_s = np.full(len(days), np.nan)
        for index, day in enumerate(days):
            choices = {order: day.starts_s[order] for order in self.date_orders & {*day.starts_s}}
            if len(set(choices.values())) > 1:
                first = int(np.argmax(codes == index))
                meanings = " or ".join(
                    f"{datetime.fromtimestamp(start_s, UTC):%d %B %Y} (--date-order {order})"
                    for order, start_s in sorted(choices.items())
                )
                raise AmbiguousDateError(first, f"timestamp '{texts[first]}' can be {meanings}")
            starts_s[index] = next(iter(choices.values()), np.nan)
        return starts_s

    def _localize_times(self, wall_s: Times, texts: pa.Array, time_format: TimeFormat) -> Instants:
        """Convert times that have no zone of their own, in the file's zone or the given one."""
        name = time_format.zone_name
        zones = find_zones(name, self._given_zones)
        self._stated_zones.update(zones[:1])
        self._has_zone_name |= bool(name) and zones != (UTC,)
        if not (zones or self._given_zones) and NUMERIC_ZONE_PATTERN.fullmatch(name):
            cause = (
                f"timestamp {{}} has the time zone {name!r}, which may be hours, minutes or "
                f"seconds; write it as +01:00, or pass --time-zone, {ZONE_EXAMPLES}"
            )
            check_cells(np.isnan(wall_s), texts, cause)
        if not zones:
            self._record_unknown_zone(name, wall_s, texts)
            name, zones = self._given_name or "", self._given_zones
        instants = _convert_in_zones(wall_s, texts, name, zones) if zones else _pair_times(wall_s)
        self._record_zone(bool(zones), instants[0], texts)
        if not zones:
            _check_clock_change(wall_s, texts)
        return instants

    def _record_unknown_zone(self, name: str, wall_s: Times, texts: pa.Array) -> None:
        """Refuse a second `name` that is not recognized, unless a zone is given for all."""
        if not is_zone_name(name) or np.isnan(wall_s).all():
            return
        self.zone_usage.unknown_names.setdefault(name.casefold(), name)
        if len(self.zone_usage.unknown_names) > 1 and not self._given_zones:
            row = int(np.isnan(wall_s).argmin())
            raise CellError(
                row,
                f"the time zones {self.zone_usage.quote_names()} are not recognized, and may "
                f"differ; write names {ZONE_EXAMPLES}, or pass --time-zone if they are one zone",
            )

    def _record_zone(self, has_zone: bool, times_s: Times, texts: pa.Array) -> None:
        """Refuse times without a zone in a log of which another part names one for its clock."""
        times_s = np.where((times_s >= 0) & (times_s < MAX_TIME_S), times_s, np.nan)
        self.zone_usage.add_times(has_zone, times_s)
        if self.zone_usage.is_mixed and self._has_zone_name:
            kind = "a" if has_zone else "no known"
            cause = f"timestamp {{}} has {kind} time zone, unlike others; {ZONE_ADVICE}"
            check_cells(np.isnan(times_s), texts, cause)


def is_zone_name(text: str) -> bool:
    """Return whether `text` can name a zone, unlike a bare number or a missing value."""
    return any(map(str.isalpha, text)) and text.casefold() not in MISSING_MARKERS


def _pair_times(times_s: Times) -> Instants:
    return np.broadcast_to(times_s, (2, len(times_s)))


def _is_compact_date(numbers: Times) -> NDArray[np.bool_]:
    return (numbers >= COMPACT_DATE_RANGE[0]) & (numbers < COMPACT_DATE_RANGE[1])


def _convert_in_zones(wall_s: Times, texts: pa.Array, name: str, zones: Zones) -> Instants:
    wall_s = np.where(np.abs(wall_s) < MAX_TIME_S, wall_s, np.nan)
    instants, *alternatives = (np.array(convert_wall_times(wall_s, zone)) for zone in zones)
    for other in alternatives:
        check_cells(
            np.isnan(wall_s) | (other == instants).all(axis=0),
            texts,
            f"timestamp {{}} is ambiguous: on that date, clocks in zones called {name} differ; "
            "pass --time-zone with the logger's city, such as Europe/Amsterdam, or with its "
            "fixed offset, such as +01:00",
        )
    check_cells(
        ~(instants[0] > instants[1]),
        texts,
        f"timestamp {{}} does not exist in {name}, whose clocks skip that hour; for a logger "
        "without daylight saving time, pass --time-zone with its offset, such as +01:00",
    )
    return instants


def _check_clock_change(wall_s: Times, texts: pa.Array) -> None:
    """Refuse times that go from the end of a repeated hour back to its start.

    Sorting them would put the second pass before the first.
    """
    hours, offsets_s = np.divmod(wall_s, HOUR_S)
    is_step = (np.diff(hours) == 0) & (np.diff(offsets_s) <= MAX_INTERVAL_S - HOUR_S)
    for index in (np.flatnonzero(is_step & (np.abs(wall_s[1:]) < MAX_TIME_S)) + 1).tolist():
        if is_repeated_in_any_zone(int(hours[index]) * HOUR_S):
            cause = (
                f"timestamp {quote_cell(texts, index)} goes back an hour, as clocks do on that "
                f"night when daylight saving time ends; pass --time-zone, {ZONE_EXAMPLES}"
            )
            raise CellError(index, cause)


def _remove_invalid_times(instants: Instants) -> Instants:
    """Among Unix times, a small number is a cut line or a clock that was not set."""
    times_s = instants[0]
    is_valid = (times_s > -1) & (times_s < MAX_TIME_S)
    is_unix = is_valid & (times_s >= MIN_UNIX_TIME_S)
    if 2 * np.count_nonzero(is_unix) > np.count_nonzero(is_valid):
        is_valid = is_unix
    return instants if is_valid.all() else np.where(is_valid, instants, np.nan)


def _check_ticks(numbers: Times, texts: pa.Array) -> None:
    """Refuse ticks of 100 ns. As nanoseconds, their intervals would be 100 times too short."""
    for year, epoch_s in TICK_EPOCHS_S.items():
        low, high = ((epoch_s + time_s) * 1e7 for time_s in TICK_RANGE_S)
        is_tick = (numbers >= low) & (numbers < high)
        if 2 * np.count_nonzero(is_tick) > np.count_nonzero(~np.isnan(numbers)):
            cause = (
                f"timestamp {{}} looks like ticks of 100 ns since the year {year}; save it as a "
                "date or a Unix time, or write (ns) in its column's name if it is nanoseconds"
            )
            check_cells(~is_tick, texts, cause)


def _check_numbers(numbers: Times, texts: pa.Array) -> None:
    """Refuse the numbers that only look like fractional seconds."""
    if np.isnan(numbers).all():
        return
    is_grouped = np.asarray(pc.match_substring_regex(texts, f"^{AMBIGUOUS_PATTERN.pattern}$"))
    if is_grouped.any() and not pc.any(pc.match_substring_regex(texts, r"^\d{3}[.,]")).as_py():
        has_hundreds = pc.any(pc.match_substring_regex(texts, r"^[1-9]\d\d$")).as_py()
        check_cells(~(is_grouped & has_hundreds), texts, "timestamp {} has a thousands separator")
    low, high = SERIAL_DAY_RANGE
    first, last = np.nanmin(numbers), np.nanmax(numbers)
    if low < first < last < min(high, first + len(numbers) / 90):
        cause = "timestamp {} is a spreadsheet's day number; save it as a date"
        check_cells(np.isnan(numbers), texts, cause)
