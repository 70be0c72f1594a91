"""Arrow columns of times and counts as NumPy arrays. Text is parsed once per distinct value."""

import re
from collections.abc import Callable
from contextlib import suppress
from datetime import UTC, datetime
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from gammamesh.model.reading import MAX_COUNT, NO_READING
from gammamesh.planning.files.numbers import AMBIGUOUS_PATTERN

MAX_TIME_S = 2**33
"""The year 2242. A larger number is in milliseconds, microseconds or nanoseconds."""
MIN_UNIX_TIME_S = 10**8
MISSING_MARKERS = ("", "-", "na", "n/a", "#n/a", "nan", "null", "none")
NUMBER_PATTERN = r"^[+-]?(\d{1,19}([.,]\d{0,30})?|[.,]\d{1,30})([eE][+-]?\d{1,2})?$"
DOTTED_DATE_PATTERN = re.compile(r"^(\d\d)\.(\d\d)\.(\d{4})")
SERIAL_DAY_RANGE = (36_526, 73_051)
"""The years 2000 to 2099 as spreadsheets number their days."""

Times = NDArray[np.float64]
Values = NDArray[Any]
"""Of any signed or floating type. NO_READING marks an empty cell."""


class CellError(Exception):
    """The cell at `index` of a column is invalid."""

    def __init__(self, index: int, cause: str) -> None:
        super().__init__(cause)
        self.index = index


def narrow_type(values: Values) -> Values:
    """Return `values`, which are at least NO_READING, in the smallest exact type."""
    if values.dtype.kind == "f" and (values != np.rint(values)).any():
        return values
    return np.asarray(values, np.min_scalar_type(-int(values.max(initial=0)) - 1))


def is_text(column: pa.Array) -> bool:
    kind = column.type
    return not (pa.types.is_integer(kind) or pa.types.is_floating(kind) or pa.types.is_null(kind))


def map_texts(column: pa.Array, parse: Callable[[pa.Array], Values]) -> Values:
    """Apply `parse` to the distinct trimmed texts of `column`, and expand its result."""
    encoded = column.cast(pa.string()).fill_null("").dictionary_encode()
    codes = encoded.indices.to_numpy()
    try:
        return np.asarray(parse(pc.utf8_trim_whitespace(encoded.dictionary)).take(codes))
    except CellError as error:
        raise CellError(int(np.argmax(codes == error.index)), str(error)) from None


def parse_times(column: pa.Array, is_milliseconds: bool) -> Times:
    """Return seconds from numbers or timestamps, which are UTC unless they have an offset."""
    if pa.types.is_string(column.type) and str(column[0]).isdecimal():
        with suppress(pa.ArrowInvalid):
            column = column.cast(pa.int64())
    if pa.types.is_timestamp(column.type):
        times_s = _convert_timestamps(column)
    elif is_text(column):
        times_s = map_texts(column, lambda texts: _parse_time_texts(texts, is_milliseconds))
    else:
        times_s = _scale_times(_convert_numbers(column), is_milliseconds)
    _check_cells(
        (times_s > -1) & (times_s < MAX_TIME_S),
        column,
        f"timestamp {{}} is outside the range 0 to {MAX_TIME_S} seconds",
    )
    return times_s


def parse_values(column: pa.Array, decimal_separator: str) -> Values:
    """Return counts or rates. `decimal_separator` is the one that is usual for the file."""
    if is_text(column):
        return map_texts(column, lambda texts: _parse_value_texts(texts, decimal_separator))
    return _check_values(_convert_numbers(column), column)


def _check_cells(is_valid: Any, column: pa.Array, cause: str) -> None:
    """Raise CellError at the first invalid cell, whose text replaces {} in `cause`."""
    if not (is_valid := np.asarray(is_valid)).all():
        index = int(is_valid.argmin())
        raise CellError(index, cause.format(repr(str(column[index])[:40])))


def _convert_numbers(column: pa.Array) -> NDArray[np.float64]:
    """Nulls become NaN."""
    if is_text(column):
        column = pc.replace_substring(column, ",", ".")
    return np.asarray(column.cast(pa.float64(), safe=False))


def _convert_timestamps(column: pa.Array) -> Times:
    ticks_per_s = {"s": 1, "ms": 1e3, "us": 1e6, "ns": 1e9}[column.type.unit]
    return _divide_ticks(_convert_numbers(column.cast(pa.int64())), ticks_per_s)


def _divide_ticks(ticks: Times, ticks_per_s: float | Times) -> Times:
    """Round to milliseconds, since float64 cannot hold Unix nanoseconds exactly."""
    return np.rint(ticks / ticks_per_s * 1e3) / 1e3


def _scale_times(numbers: Times, is_milliseconds: bool) -> Times:
    ticks_per_s = np.full(len(numbers), 1e3 if is_milliseconds else 1.0)
    for factor in (1e3, 1e6, 1e9):
        ticks_per_s[numbers >= max(MIN_UNIX_TIME_S * factor, MAX_TIME_S)] = factor
    return _divide_ticks(numbers, ticks_per_s)


def _parse_time_texts(texts: pa.Array, is_milliseconds: bool) -> Times:
    if pc.all(pc.match_substring_regex(texts, NUMBER_PATTERN)).as_py():
        return _scale_times(_parse_time_numbers(texts), is_milliseconds)
    for zone in ("UTC", None):
        with suppress(pa.ArrowInvalid):
            return _convert_timestamps(texts.cast(pa.timestamp("ns", zone)))
    is_number = np.asarray(pc.match_substring_regex(texts, NUMBER_PATTERN))
    times_s = np.array([_parse_date_time(text) for text in texts.to_pylist()])
    _check_cells(
        is_number | ~np.isnan(times_s),
        texts,
        "timestamp {} is neither seconds, Unix milliseconds nor an ISO 8601 timestamp "
        "such as 2026-03-01T14:05:00Z",
    )
    numbers = _convert_numbers(texts.filter(is_number))
    times_s[is_number] = _scale_times(numbers, is_milliseconds)
    return times_s


def _parse_time_numbers(texts: pa.Array) -> Times:
    """Refuse the numbers that only look like fractional seconds."""
    numbers = _convert_numbers(texts)
    is_grouped = np.asarray(pc.match_substring_regex(texts, f"^{AMBIGUOUS_PATTERN.pattern}$"))
    if is_grouped.any() and not pc.any(pc.match_substring_regex(texts, r"^\d{3}[.,]")).as_py():
        has_hundreds = pc.any(pc.match_substring_regex(texts, r"^[1-9]\d\d$")).as_py()
        _check_cells(~(is_grouped & has_hundreds), texts, "timestamp {} has a thousands separator")
    low, high = SERIAL_DAY_RANGE
    if low < numbers.min() < numbers.max() < min(high, numbers.min() + len(numbers) / 90):
        raise CellError(0, f"timestamp {texts[0]} is a spreadsheet's day number; save it as a date")
    return numbers


def _parse_date_time(text: str) -> float:
    """Return NaN if `text` is not a timestamp, or if its day and month could be swapped."""
    text = DOTTED_DATE_PATTERN.sub(r"\3-\2-\1", text.removesuffix(" UTC").replace("/", "-"))
    try:
        timestamp = datetime.fromisoformat(text)
    except ValueError:
        return np.nan
    return timestamp.replace(tzinfo=timestamp.tzinfo or UTC).timestamp()


def _parse_value_texts(texts: pa.Array, decimal_separator: str) -> Values:
    is_missing = pc.is_in(pc.utf8_lower(texts), pa.array(MISSING_MARKERS))
    texts = pc.if_else(is_missing, str(NO_READING), pc.replace_substring(texts, "\u2212", "-"))
    _check_cells(
        pc.match_substring_regex(texts, NUMBER_PATTERN),
        texts,
        "count {} is not a plain number without units or thousands separators",
    )
    values = _check_values(_convert_numbers(texts), texts)
    is_ambiguous = np.asarray(pc.match_substring_regex(texts, f"^{AMBIGUOUS_PATTERN.pattern}$"))
    for separator in ".," if is_ambiguous.any() else "":
        has_separator = np.asarray(pc.match_substring(texts, separator))
        is_fixed_point = separator == decimal_separator and has_separator[values > 0].all()
        if not is_fixed_point and not (has_separator & ~is_ambiguous).any():
            _check_cells(
                ~has_separator,
                texts,
                "count {} is ambiguous; remove thousands separators, or write decimals with "
                f"{decimal_separator!r} and other than 3 digits",
            )
    return values


def _check_values(values: NDArray[np.float64], column: pa.Array) -> Values:
    values = np.where(np.isnan(values), NO_READING, values)
    is_valid = ((values >= 0) & (values <= MAX_COUNT)) | (values == NO_READING)
    _check_cells(is_valid, column, f"count {{}} is outside the range 0 to {MAX_COUNT}")
    return narrow_type(values)
