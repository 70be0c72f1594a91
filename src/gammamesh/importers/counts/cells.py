"""Arrow columns of counts and durations as NumPy arrays. Text is parsed once per distinct value."""

from collections.abc import Callable
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from gammamesh.importers.counts.quantities import SECONDS_BY_UNIT, parse_duration
from gammamesh.importers.numbers import AMBIGUOUS_PATTERN, GROUPED_PATTERN
from gammamesh.importers.table import MISSING_MARKERS
from gammamesh.model.reading import MAX_COUNT, NO_READING

UNREADABLE = -2
"""In place of a count or a duration: its cell is neither empty nor valid."""
NUMBER_PATTERN = r"^[+-]?(\d{1,19}([.,]\d{0,30})?|[.,]\d{1,30})([eE][+-]?\d{1,2})?$"
MAX_PLAIN_TEXT_COUNT = 1000
"""So many distinct whole numbers parse sooner in Python than Arrow compiles its patterns."""

Times = NDArray[np.float64]
Values = NDArray[Any]
"""Of any signed or floating type. NO_READING marks an empty cell."""


class CellError(Exception):
    """The cell at `index` of a column makes its file unusable."""

    def __init__(self, index: int, cause: str) -> None:
        super().__init__(cause)
        self.index = index


def narrow_type(values: Values) -> Values:
    """Return `values`, which are at least UNREADABLE, in the smallest exact type."""
    if values.dtype.kind == "f" and (values != np.rint(values)).any():
        return values
    return np.asarray(values, np.min_scalar_type(-int(values.max(initial=0)) - 1))


def is_text(column: pa.Array) -> bool:
    kind = column.type
    return not (pa.types.is_integer(kind) or pa.types.is_floating(kind) or pa.types.is_null(kind))


def map_texts(column: pa.Array, parse: Callable[[pa.Array], Values]) -> Values:
    """Apply `parse` to the distinct trimmed texts of `column`, and expand its last axis."""
    encoded = column.cast(pa.string()).dictionary_encode("encode")
    texts = pc.utf8_trim_whitespace(encoded.dictionary)
    texts = texts.fill_null("") if texts.null_count else texts
    codes = encoded.indices.to_numpy()
    try:
        return np.asarray(parse(texts).take(codes, axis=-1))
    except CellError as error:
        raise type(error)(int(np.argmax(codes == error.index)), str(error)) from None


def quote_cell(column: pa.Array, index: int) -> str:
    """Return a cell's text for a message."""
    return repr(str(column[index : index + 1].cast(pa.string()).fill_null("")[0]).strip()[:40])


def check_cells(is_valid: Any, column: pa.Array, cause: str) -> None:
    """Raise CellError at the first invalid cell, whose text replaces {} in `cause`."""
    if not (is_valid := np.asarray(is_valid)).all():
        index = int(is_valid.argmin())
        raise CellError(index, cause.replace("{}", quote_cell(column, index), 1))


def convert_numbers(column: pa.Array) -> NDArray[np.float64]:
    """Nulls become NaN."""
    if is_text(column):
        column = pc.replace_substring(column, ",", ".")
    return np.asarray(column.cast(pa.float64(), safe=False))


def convert_ticks(column: pa.Array) -> Times:
    """Return the seconds of a column of timestamps or durations."""
    return round_times(convert_numbers(column.cast(pa.int64())) * SECONDS_BY_UNIT[column.type.unit])


def round_times(times_s: Times) -> Times:
    """Round to milliseconds, since float64 cannot hold Unix nanoseconds exactly."""
    return np.rint(times_s * 1e3) / 1e3


def parse_values(column: pa.Array, decimal_separator: str) -> Values:
    """Return counts or rates. `decimal_separator` is the one that is usual for the file."""
    if is_text(column):
        return map_texts(column, lambda texts: _parse_value_texts(texts, decimal_separator))
    return _mark_values(convert_numbers(column))


def parse_durations(column: pa.Array, unit_s: float) -> Times:
    """Return seconds: NaN for an empty cell, and a negative number for an unreadable one."""

    def parse_texts(texts: pa.Array) -> Times:
        is_number = pc.match_substring_regex(texts, NUMBER_PATTERN)
        durations_s = convert_numbers(pc.if_else(is_number, texts, None)) * unit_s
        for index in np.flatnonzero(np.isnan(durations_s) & ~_find_missing(texts)).tolist():
            duration_s = parse_duration(texts[index].as_py(), unit_s)
            durations_s[index] = UNREADABLE if duration_s is None else duration_s
        return durations_s

    if pa.types.is_duration(column.type):
        return convert_ticks(column)
    return map_texts(column, parse_texts) if is_text(column) else convert_numbers(column) * unit_s


def parse_percentages(column: pa.Array) -> NDArray[np.float64]:
    """Return the numbers from 0 to below 100, and 0 for any other cell."""
    numbers = map_texts(column, lambda texts: parse_durations(pc.utf8_rtrim(texts, " %"), 1))
    return np.where((numbers > 0) & (numbers < 100), numbers, 0)


def scale_values(values: Values, factors: float | NDArray[np.float64]) -> Values:
    """Multiply the readings, up to MAX_COUNT. Rounding keeps 0.031 kcps a whole number of cps."""
    scaled = np.minimum(np.round(values * factors, 6), MAX_COUNT)
    return narrow_type(np.where(values == NO_READING, NO_READING, scaled))


def _find_missing(texts: pa.Array) -> NDArray[np.bool_]:
    return np.asarray(pc.is_in(pc.utf8_lower(texts), pa.array(MISSING_MARKERS)))


def _parse_value_texts(texts: pa.Array, decimal_separator: str) -> Values:
    if (
        len(texts) <= MAX_PLAIN_TEXT_COUNT
        and "".join(plain := texts.to_pylist()).encode().isdigit()
    ):
        return _mark_values(np.array([text or NO_READING for text in plain], np.float64))
    texts = pc.replace_substring(texts, "\N{MINUS SIGN}", "-")
    texts = pc.if_else(_find_missing(texts), str(NO_READING), texts)
    is_other = pc.invert(pc.match_substring_regex(texts, NUMBER_PATTERN))
    if others := texts.filter(is_other).to_pylist():
        texts = pc.replace_with_mask(texts, is_other, pa.array(map(_remove_grouping, others)))
    values = _mark_values(convert_numbers(texts))
    is_ambiguous = np.asarray(pc.match_substring_regex(texts, f"^{AMBIGUOUS_PATTERN.pattern}$"))
    for separator in ".," if is_ambiguous.any() else "":
        has_separator = np.asarray(pc.match_substring(texts, separator))
        is_fixed_point = separator == decimal_separator and has_separator[values > 0].all()
        if not is_fixed_point and not (has_separator & ~is_ambiguous).any():
            check_cells(
                ~has_separator,
                texts,
                "count {} is ambiguous; remove thousands separators, or write decimals with "
                f"{decimal_separator!r} and other than 3 digits",
            )
    return values


def _remove_grouping(text: str) -> str:
    """Return a number such as "1 200" in plain digits, and other text as UNREADABLE."""
    grouped = GROUPED_PATTERN.fullmatch(text)
    return text.replace(grouped["group"], "") if grouped else str(UNREADABLE)


def _mark_values(values: NDArray[np.float64]) -> Values:
    values = np.where(np.isnan(values), NO_READING, values)
    is_valid = ((values >= 0) & (values <= MAX_COUNT)) | (values == NO_READING)
    return narrow_type(values if is_valid.all() else np.where(is_valid, values, UNREADABLE))
