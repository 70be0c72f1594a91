"""Units of counts and lengths of time, as headers, cells and metadata lines spell them."""

import functools
import re
from typing import NamedTuple

from gammamesh.importers.counts.format import CountUnit

SECONDS_BY_UNIT = {
    **dict.fromkeys(("s", "sec", "secs", "second", "seconds"), 1.0),
    **dict.fromkeys(("ms", "msec", "millis", "millisecond", "milliseconds"), 1e-3),
    **dict.fromkeys(("us", "\N{GREEK SMALL LETTER MU}s", "usec", "microseconds"), 1e-6),
    **dict.fromkeys(("ns", "nanoseconds"), 1e-9),
    **dict.fromkeys(("min", "mins", "minute", "minutes"), 60.0),
    **dict.fromkeys(("h", "hr", "hrs", "hour", "hours"), 3600.0),
    **dict.fromkeys(("d", "day", "days"), 86_400.0),
}
NUMBER = r"\d{1,19}(?:[.,]\d{0,30})?"
TIME_UNIT = "|".join(SECONDS_BY_UNIT)
COUNT_WORD = "counts?|cts?|cnts?|imp|impulses?|pulses?"
RATE_PATTERN = re.compile(
    rf"(?:(?:{COUNT_WORD}|c|1)?[ _]*(?:/|per)[ _]*(?P<unit>{TIME_UNIT})"
    rf"|(?:{COUNT_WORD})?[ *.\u00b7]*(?P<inverse>{TIME_UNIT})\^?(?:-1|\u207b\u00b9))"
)
SUM_PATTERN = re.compile(
    rf"(?:{COUNT_WORD}|sum)?[ _]*+(?:/|per|in)?[ _]*(?:interval|({NUMBER})[ _-]*({TIME_UNIT}))?"
)
DOSE_PATTERN = re.compile(
    r"[nu\u03bcm\ufffd]?(?:sv|gy|rem|rad|r(?=.))(?:[ _/]*(?:per[ _])?(?:h|hr|hour|s)(?:\^?-1)?)?"
    r"|[km]?bq.{0,4}|dose.*"
)
TIMESTAMP_PATTERN = re.compile(r"\s*(?:\d{9}|\d+[-/.]\d+[-/.]\d)")
"""The start of a date or a Unix time. A "measurement time" can be that, or a duration."""
DURATION_PATTERN = re.compile(rf"({NUMBER}(?:e[+-]?\d\d?)?) *({TIME_UNIT})?")
CLOCK_DURATION_PATTERNS = (
    re.compile(rf"(?:0 days )?(\d\d?):(\d\d):({NUMBER})"),
    re.compile(rf"pt(?=\d)(?:(\d\d?)h)?(?:(\d{{1,4}})m)?(?:({NUMBER})s)?"),
)


class StatedUnit(NamedTuple):
    """A value times `factor` is in `unit`. `duration_s` is its measuring time, if stated too."""

    unit: CountUnit | None = None
    factor: float = 1.0
    duration_s: float | None = None


UNSTATED = StatedUnit()
ABBREVIATED_RATES = {
    **dict.fromkeys(("cps", "hz"), StatedUnit(CountUnit.CPS)),
    **dict.fromkeys(("kcps", "khz"), StatedUnit(CountUnit.CPS, 1000.0)),
    "cpm": StatedUnit(CountUnit.CPM),
    "kcpm": StatedUnit(CountUnit.CPM, 1000.0),
    "cph": StatedUnit(CountUnit.CPM, 1 / 60),
}


@functools.lru_cache(1024)
def parse_unit(text: str) -> StatedUnit | None:
    """Return the unit of counts that `text` names, such as "cpm" or "counts/10 s", or None."""
    text = text.casefold().strip(" ()[]")
    if text in ABBREVIATED_RATES:
        return ABBREVIATED_RATES[text]
    if rate := RATE_PATTERN.fullmatch(text):
        unit_s = SECONDS_BY_UNIT[rate["unit"] or rate["inverse"]]
        if unit_s < 60:
            return StatedUnit(CountUnit.CPS, 1 / unit_s)
        return StatedUnit(CountUnit.CPM, 60 / unit_s)
    if text.strip(" _/") not in ("", "in", "per") and (total := SUM_PATTERN.fullmatch(text)):
        duration_s = parse_duration(total[1] + total[2]) if total[1] else None
        return StatedUnit(CountUnit.SUM, 1.0, duration_s or None)
    return None


def is_dose_unit(text: str) -> bool:
    """Return whether `text` names a dose, a dose rate or an activity."""
    return DOSE_PATTERN.fullmatch(text.casefold().strip(" ()[]")) is not None


def parse_duration(text: str, unit_s: float = 1.0) -> float | None:
    """Return the seconds of "500 ms", "00:01:00", "PT60S" or a number of `unit_s`, or None."""
    text = text.casefold().replace(",", ".")
    if number := DURATION_PATTERN.fullmatch(text):
        return float(number[1]) * SECONDS_BY_UNIT.get(number[2], unit_s)
    for pattern in CLOCK_DURATION_PATTERNS:
        if clock := pattern.fullmatch(text):
            hours, minutes, seconds = map(float, clock.groups("0"))
            return 3600 * hours + 60 * minutes + seconds
    return None
