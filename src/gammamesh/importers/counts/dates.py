"""Dates with a time of day, as loggers and spreadsheets write them."""

import functools
import re
from contextlib import suppress
from datetime import UTC, datetime
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from gammamesh.importers.counts.cells import convert_numbers
from gammamesh.importers.counts.format import DateOrder
from gammamesh.importers.counts.zones import EPOCH, Times, find_zones

COMPACT_PATTERN = r"^(\d{8}|[\d-]{10}[T_])[T_ -]?(\d\d)-?(\d\d)-?(\d\d)"
"""A time without colons, as in file names."""
DATE_TIME_PATTERN = (
    r"^(?P<date>.+?)(?:[ T_,-]*[ T_,](?P<hour>\d\d?)[:.](?P<minute>\d\d)"
    r"(?:[:.](?P<second>\d\d(?:[.,]\d+|:\d{3})?))?(?P<suffix>.*))?$"
)
SUFFIX_PATTERN = re.compile(
    r"\s*+(?:(?P<half>[ap])\.?m\b\.?)?\s*+(?P<zone>\S*?)"
    r"(?:\s*[\[(](?P<bracketed>[^\])]*).*| [a-z]{3,5})?"
    r"(?: ?(?<!\S)(?P<year>\d{4}))?",
    re.IGNORECASE,
)
"""What follows the time, such as "PM", "+01:00[Europe/Paris]", "+0100 CET" or "CET 2026"."""
WEEKDAY_PATTERN = re.compile(r"^(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*\W+", re.IGNORECASE)
DOTTED_PATTERN = re.compile(r"\d\d?\. ?\d\d?\. ?\d+\.?")
CERTAIN_FORMATS = (
    *("%Y %m %d", "%d %b %Y", "%d %b %y", "%d %B %Y", "%b %d %Y", "%B %d %Y", "%Y %b %d"),
)
ORDERED_FORMATS = {
    DateOrder.DMY: ("%d %m %Y", "%d %m %y"),
    DateOrder.MDY: ("%m %d %Y", "%m %d %y"),
    DateOrder.YMD: ("%y %m %d",),
}
MAX_TEXT_LENGTH = 100


class Day(NamedTuple):
    """`starts_s` has the wall-clock time of its midnight in each order in which it is a date.

    `remark` is a lower-case word that may name a zone, or mean "estimated" as "est" does.
    """

    starts_s: dict[DateOrder, float]
    zone_name: str
    remark: str = ""


class DateTimes(NamedTuple):
    """Text `i` is `clock_s[i]` into `days[codes[i]]`. `clock_s` is NaN for an invalid time."""

    days: list[Day]
    codes: NDArray[np.int32]
    clock_s: Times


def split_date_times(texts: pa.Array, given_order: DateOrder | None) -> DateTimes:
    """Split `texts` in Arrow, and parse each distinct date in Python.

    Without `given_order`, a date with dots has its day first.
    """
    texts = pc.replace_substring_regex(texts, COMPACT_PATTERN, r"\1T\2:\3:\4")
    date, *clock, suffix = pc.extract_regex(texts, DATE_TIME_PATTERN).flatten()
    keys = pc.binary_join_element_wise(date, suffix, "\n").fill_null("\n").dictionary_encode()
    codes = keys.indices.to_numpy()
    days, halves = zip(
        *(_parse_day(key[:MAX_TEXT_LENGTH], given_order) for key in keys.dictionary.to_pylist()),
        strict=True,
    )
    hours, minutes, seconds = (
        convert_numbers(pc.utf8_lpad(pc.replace_substring(part, ":", "."), 1, "0"))
        for part in clock
    )
    half_days = np.array(halves)[codes]
    hours = np.where((half_days >= 0) & (hours <= 12), hours % 12 + 12 * half_days, hours)
    clock_s = 3600 * hours + 60 * minutes + seconds
    is_valid = (minutes < 60) & (seconds < 60) & (clock_s <= 86_400)
    return DateTimes(list(days), codes, np.where(is_valid, clock_s, np.nan))


@functools.lru_cache(4096)
def _parse_day(key: str, given_order: DateOrder | None) -> tuple[Day, int]:
    """Return the day of "date\\nsuffix", and 0 for AM, 1 for PM or -1 for a 24-hour clock."""
    date, _, suffix = key.partition("\n")
    if not (match := SUFFIX_PATTERN.fullmatch(suffix)):
        return Day({}, ""), -1
    date = re.sub(r"^(\d{4})(\d\d)(\d\d)$", r"\1-\2-\3", WEEKDAY_PATTERN.sub("", date))
    words = " ".join([*re.findall(r"[^\s,./-]+", date), match["year"] or ""]).strip()
    is_dotted = not given_order and DOTTED_PATTERN.fullmatch(date)
    formats = CERTAIN_FORMATS + (ORDERED_FORMATS[DateOrder.DMY] if is_dotted else ())
    starts_s = {}
    if (certain_s := _parse_date(words, formats)) is not None:
        starts_s = dict.fromkeys(DateOrder, certain_s)
    elif not is_dotted:
        for order, formats in ORDERED_FORMATS.items():
            if (start_s := _parse_date(words, formats)) is not None:
                starts_s[order] = start_s
    bracketed = match["bracketed"] or ""
    zones = find_zones(bracketed)
    name = bracketed if zones and not match["zone"] else ""
    is_remark = name.isalpha() and name.islower() and zones != (UTC,)
    day = Day(starts_s, "", name) if is_remark else Day(starts_s, match["zone"] or name)
    return day, "ap".find((match["half"] or "-").lower())


def _parse_date(words: str, formats: tuple[str, ...]) -> float | None:
    for date_format in formats if words.count(" ") == 2 else ():
        with suppress(ValueError):
            return (datetime.strptime(words, date_format) - EPOCH).total_seconds()
    return None
