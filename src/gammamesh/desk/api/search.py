"""The parameters `q`, `from` and `to`, which select items of the history."""

import asyncio
import math
import re
import time
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from datetime import UTC, datetime, tzinfo
from typing import Annotated, NamedTuple, TypeVar
from zoneinfo import ZoneInfo

import msgspec
from fastapi import Depends, HTTPException, Query

from gammamesh.desk.types.records import Record
from gammamesh.desk.types.schedule import PORTABLE_ZONES, load_zone
from gammamesh.desk.types.schema import AcceptedBackground, Incident, InspectionItem, KnownSource
from gammamesh.desk.types.wording import INCIDENT_CAUSE_LABELS

UNSEARCHED_FIELDS = {"revision", "seen", "covers", "supersedes", "overruled_by", "login", "session"}
ID_FIELDS = {"id", "subject", "acceptance"}
DEGREE_FIELDS = {"latitude", "longitude"}
NUMBER_FIELDS = {"position", "dose_rate"}
TIME_FIELDS = {"opened_at", "created_at", "closed_at"}
MONTHS = ("jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec")
MOMENT_PATTERN = re.compile(
    rf"(?P<day>\d\d?) (?P<month>{'|'.join(MONTHS)})[a-z]*(?: (?P<year>\d{{4}}))?"
    r"|(?P<date>\d{4}-\d\d-\d\d)"
    r"|(?P<time>\d?\d:\d\d(?::\d\d)?)(?: (?:utc|gmt(?:[+-][\d:]+)?|[a-z]{1,2}[esd]t))?"
)
"""A date or a time of day, as ISO 8601 or the console writes it, in lower case."""
WORD_PATTERN = re.compile(rf"(?:{MOMENT_PATTERN.pattern})(?=,?(?:\s|$))|[^\s,]\S*")
INCIDENT_ID_PATTERN = re.compile(r"\d+-\d+(\.\d+)*")
LITERAL_PATTERN = re.compile(r"\w+(-\w+)?")
"""A word that can match only as it is written: no date, time or degrees, and no JSON escape."""
DERIVED_WORDS = " ".join([*INCIDENT_CAUSE_LABELS.values(), "µSv/h"]).casefold()
"""What the console shows of an item, although its JSON does not contain it."""
TIME_DESCRIPTION = "Unix time, or an ISO 8601 date or time, in time_zone unless it has an offset."
MAX_UNIX_TIME = 1e11
"""Later times would overflow a date in some time zones."""
MAX_BLOCKING_S = 0.005
"""A search shares the event loop with the radio link and the alarms."""

Item = TypeVar("Item", bound=AcceptedBackground | Incident | InspectionItem | KnownSource | Record)


@dataclass(frozen=True)
class HistoryFilter:
    """`words` are case-folded. `from_at` is inclusive and `to_at` exclusive.

    A word that is a date or a time of day also matches an item's times in `zone`.
    """

    words: Sequence[str] = ()
    from_at: float = -math.inf
    to_at: float = math.inf
    zone: tzinfo = UTC

    async def select_items(self, items: Iterable[Item], limit: int | None = None) -> list[Item]:
        """Return the first `limit` of the `items` that began in the period and have every word.

        A word matches an id, or anything in the form of an incident's id, only as a whole.
        """
        selected: list[Item] = []
        resumed_at = time.monotonic()
        for item in list(items):
            if self.from_at <= _get_start_time(item) < self.to_at and self._has_words(item):
                selected.append(item)
            if len(selected) == limit:
                break
            if self.words and time.monotonic() - resumed_at > MAX_BLOCKING_S:
                await asyncio.sleep(0)
                resumed_at = time.monotonic()
        return selected

    def _has_words(self, item: object) -> bool:
        if not self.words:
            return True
        # Walking an item's fields takes much longer than this, which rules out most items.
        encoded = msgspec.json.encode(item).decode().casefold()
        encoded += DERIVED_WORDS
        if any(word not in encoded and LITERAL_PATTERN.fullmatch(word) for word in self.words):
            return False
        fields = list(_list_texts(msgspec.to_builtins(item), self.zone))
        return all(any(_has_word(*field, word) for field in fields) for word in self.words)


class LocalPeriod(NamedTuple):
    from_at: float
    to_at: float
    zone: ZoneInfo


async def parse_period(
    start: Annotated[datetime | None, Query(alias="from", description=TIME_DESCRIPTION)] = None,
    end: Annotated[datetime | None, Query(alias="to", description="Exclusive; as from.")] = None,
    time_zone: Annotated[str, Query(description="An IANA name.")] = "UTC",
) -> LocalPeriod:
    if time_zone not in PORTABLE_ZONES or (zone := load_zone(time_zone)) is None:
        message = "The parameter time_zone must be an IANA name, such as Europe/Amsterdam."
        raise HTTPException(422, message)
    from_at, to_at = _convert_time(start, zone, -math.inf), _convert_time(end, zone, math.inf)
    if from_at >= to_at:
        raise HTTPException(422, "The parameter to must be later than the parameter from.")
    return LocalPeriod(from_at, to_at, zone)


Period = Annotated[LocalPeriod, Depends(parse_period)]


async def parse_history_filter(
    period: Period,
    text: Annotated[
        str, Query(alias="q", max_length=200, description="Words that must all occur, in any case.")
    ] = "",
) -> HistoryFilter:
    words = WORD_PATTERN.finditer(" ".join(text.casefold().split()))
    return HistoryFilter([match[0] for match in words], *period)


Search = Annotated[HistoryFilter, Depends(parse_history_filter)]


def _convert_time(value: datetime | None, zone: ZoneInfo, default: float) -> float:
    if value is None:
        return default
    return min(max(value.replace(tzinfo=value.tzinfo or zone).timestamp(), 0.0), MAX_UNIX_TIME)


def _get_start_time(item: Item) -> float:
    return item.opened_at if isinstance(item, Incident | InspectionItem) else item.created_at


def _has_word(field_name: str, text: str, word: str) -> bool:
    if field_name in TIME_FIELDS:
        return _is_moment(text, word)
    if field_name in DEGREE_FIELDS:
        return "." in word and text.startswith(word.rstrip(","))
    if field_name in NUMBER_FIELDS:
        return not {word, f"{word}.0"}.isdisjoint(text.split())
    if field_name in ID_FIELDS or word not in text:
        return word == text
    pattern = rf"(?<!\d){re.escape(word)}(?!\.?\d)"
    return not INCIDENT_ID_PATTERN.fullmatch(word) or bool(re.search(pattern, text))


def _is_moment(iso_time: str, word: str) -> bool:
    """Return whether `word` is the date of `iso_time`, or its time to the minute or second."""
    if (match := MOMENT_PATTERN.fullmatch(word)) is None:
        return False
    date, time_of_day = iso_time.split()
    if match["time"]:
        return time_of_day.startswith(match["time"].zfill(len(match["time"]) // 3 * 3 + 2))
    if match["date"]:
        return date == match["date"]
    month = MONTHS.index(match["month"]) + 1
    return date.endswith(f"{match['year'] or ''}-{month:02}-{match['day'].zfill(2)}")


def _list_texts(value: object, zone: tzinfo, field_name: str = "") -> Iterator[tuple[str, str]]:
    """Yield (field name, case-folded text). Degrees come with each rounding.

    A position, a cause and a dose rate also come as the console writes them.
    """
    if isinstance(value, dict):
        if value.get("x_m") is not None:
            yield "position", f"x {value['x_m']:.1f} m, y {value['y_m']:.1f} m"
        if label := INCIDENT_CAUSE_LABELS.get(value.get("cause", "")):
            yield "cause", label.casefold()
        if (dose_rate := value.get("dose_rate_usv_h")) is not None:
            yield "dose_rate", f"{dose_rate:.10g} µSv/h".casefold()
        for name in value.keys() - UNSEARCHED_FIELDS:
            yield from _list_texts(value[name], zone, name)
    elif isinstance(value, list | tuple):
        for item in value:
            yield from _list_texts(item, zone, field_name)
    elif isinstance(value, str):
        yield field_name, value.casefold()
    elif isinstance(value, float) and field_name in DEGREE_FIELDS:
        yield from ((field_name, f"{value:.{digit_count}f}") for digit_count in range(2, 8))
    elif isinstance(value, float) and field_name in TIME_FIELDS:
        yield field_name, f"{datetime.fromtimestamp(value, zone):%Y-%m-%d %H:%M:%S}"
