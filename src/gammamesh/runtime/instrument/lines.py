"""The line formats of counters: a bare number, or fields of which one is labelled CPS."""

import re
from collections.abc import Iterable, Iterator

from gammamesh.model.reading import MAX_COUNT, NO_READING
from gammamesh.runtime.instrument.labels import (
    MAX_LABEL_COUNT,
    MAX_UNKNOWN_LINE_COUNT,
    STATUS_LINE,
    LabelledCount,
)
from gammamesh.runtime.logs import log_event

MAX_LINE_BYTES = 256
LOST_BYTES = b"\0"
"""Stands for lost bytes, and so makes the line that holds it invalid."""

LINE_END = re.compile(rb"[\r\n]")
NUMBER = re.compile(rb"[-+]?\d+(?:\.\d*)?(?:e[-+]?\d+)?")
UNIT = re.compile(rb"cp[sm]|\S{0,2}(?:sv|r|gy)/hr?")
ASSIGNMENT = re.compile(rb'(?<![a-z_])cps"?\s*[:=]\s*"?(\S*?)(?:["};\s]|,(?!\d)|$)')
FIELD_UNIT = rb"(?:cpm|m?v|\S{0,2}(?:sv|r|gy)/hr?)(?![a-z])"
LATER_FIELD = rb" \d[\d.]* ?(?:%|(?:(?:\xc2?\xb0|deg ?)?[cf]|hpa)(?![a-z])|" + FIELD_UNIT + rb")"
FURTHER_FIELDS = rb" ?(?:%|" + FIELD_UNIT + rb"(?:" + LATER_FIELD + rb")*(?!\s*[:=]| \d))"
GROUPED_COUNT = re.compile(rb"[1-9]\d{0,2} \d{3}(?:\.0*)?(?![\d.])(?!" + FURTHER_FIELDS + rb")")
"""A second number is a further field if it is fractional, or it and the later ones have units."""
LABELLED_COUNT = re.compile(rb'(?<![a-z_])cps"?\s*[:=]|\d\s*cps')
FIELD_SEPARATOR = re.compile(rb'[\s,;:="{}]+|(?<=\d)(?=cp[sm])')
TIME_OF_DAY = re.compile(rb"\d\d:\d\d:\d\d\S*?(?=[\s,;])")
LABEL = re.compile(rb"(?<!\S)((?:[a-z]+:? +)+)\d[\d.]* ?cps")
ASSIGNMENT_LABEL = re.compile(rb'(?<![a-z_])((?:[a-z]+:?[ .]+)+)cps"?\s*[:=]')
WHOLE_THOUSANDS = re.compile(rb"[1-9]\d{0,2}\.000")
STATUS_WORD = re.compile(
    rb"(?<![a-z])(?:max(?:imum)?|min(?:imum)?|peak|avg|average|mean|limit|threshold)(?![a-z])"
)
"""In a label, it names a statistic of earlier counts or a setting."""


class OtherUnitError(ValueError):
    """The line has only values in other units than counts per second."""


class StatusLineError(ValueError):
    """The line's number is a statistic of earlier counts or a setting."""


class LineParser:
    """Parses one counter's lines, and refuses a count that is written unlike its other counts.

    In `HIGH LIMIT 500 CPS` the words before the number are its label. A message repeats its number,
    so a label is a count's once it has had two numbers, or two consecutive lines.
    """

    def __init__(self) -> None:
        self._first_counts: dict[bytes, int | None] = {}
        """By label. None marks a count's."""
        self._previous_label: bytes | None = None
        self._unknown_count = 0
        self._previous_text = b""
        self._has_decimals = True
        self._has_plain_count = False
        self._status_line_count = 0

    def parse_line(self, line: bytes) -> int:
        """Return the count in `line`, or raise a ValueError that names the cause."""
        text = _find_count(line)
        previous_text, self._previous_text = self._previous_text, text
        count = _parse_count(text)
        match = LABEL.search(line.lower())
        labelled = match or ASSIGNMENT_LABEL.search(line.lower())
        label = labelled[1].strip() if labelled else b""
        self._check_status_words(label)
        self._check_label(label if match else b"", count)
        if WHOLE_THOUSANDS.fullmatch(text):
            self._has_decimals |= text != previous_text and previous_text.endswith(b".000")
            if not self._has_decimals:
                raise ValueError("the dot may separate thousands: earlier counts had no decimals")
        elif count != NO_READING:
            self._has_decimals = b"." in text
        return LabelledCount(count, label)

    def _check_status_words(self, label: bytes) -> None:
        """Such a label is a count's only if the counter prints no other."""
        if not (word := STATUS_WORD.search(label)):
            self._has_plain_count = True
            return
        self._status_line_count += 1
        if self._has_plain_count or self._status_line_count <= MAX_UNKNOWN_LINE_COUNT:
            raise StatusLineError(f"the word {word[0].decode()!r} marks a statistic or a setting")

    def _check_label(self, label: bytes, count: int) -> None:
        first_count = self._first_counts.setdefault(label, count)
        if first_count != count or label == self._previous_label:
            self._first_counts[label] = None
        is_known = not label or self._previous_label is None or self._first_counts[label] is None
        self._previous_label = label
        if len(self._first_counts) > MAX_LABEL_COUNT:
            del self._first_counts[next(iter(self._first_counts))]
        self._unknown_count = 0 if is_known else self._unknown_count + 1
        if 0 < self._unknown_count <= MAX_UNKNOWN_LINE_COUNT:
            raise ValueError("the words before the count may make it a message, such as a limit")


def _find_count(line: bytes) -> bytes:
    if len(line) > MAX_LINE_BYTES:
        raise ValueError(f"the line exceeds {MAX_LINE_BYTES} bytes; check --baud")
    line = line.lower()
    assignment = ASSIGNMENT.search(line)
    if assignment and LABELLED_COUNT.search(ASSIGNMENT.sub(b" ", line, count=1)):
        raise ValueError("more than one number is labelled CPS")
    if assignment and GROUPED_COUNT.match(line, assignment.start(1)):
        raise ValueError("the number after the count may be its group of thousands")
    return assignment[1] if assignment else line if NUMBER.fullmatch(line) else _find_field(line)


def _parse_count(text: bytes) -> int:
    if not NUMBER.fullmatch(text) or not NO_READING <= (value := float(text)) <= MAX_COUNT:
        raise ValueError(f"expected a count from 0 to {MAX_COUNT}, or {NO_READING}")
    if not value.is_integer():
        raise ValueError("the value is fractional, so not counts per second but an average or dose")
    return int(value)


def _find_field(line: bytes) -> bytes:
    """Return the value labelled CPS, in a line whose units all precede or all follow a value."""
    fields = [b"", b"", *filter(None, FIELD_SEPARATOR.split(TIME_OF_DAY.sub(b"", line))), b"", b""]
    is_number = [NUMBER.fullmatch(field) is not None for field in fields]
    unit_indexes = [index for index, field in enumerate(fields) if UNIT.fullmatch(field)]
    if not unit_indexes:
        raise ValueError("expected a number, or a field labelled CPS")
    if b"cps" not in fields:
        unit = fields[unit_indexes[0]].decode("ascii", "replace")
        raise OtherUnitError(f"the value is in {unit}, not counts per second")
    steps = [step for step in (1, -1) if all(is_number[index + step] for index in unit_indexes)]
    index = fields.index(b"cps")
    # A second adjacent number may be a group of thousands or a decimal part.
    if len(steps) != 1 or fields.count(b"cps") > 1 or is_number[index + 2 * steps[0]]:
        raise ValueError("it is ambiguous which number is labelled CPS")
    return fields[index + steps[0]]


def parse_counts(chunks: Iterable[bytes]) -> Iterator[list[int]]:
    """Yield the counts that each chunk completes.

    An invalid line is NO_READING. A line in other units stands for no second, since some counters
    print one beside each count.
    """
    parser, invalid_count, has_seen_count = LineParser(), 0, False
    for lines in split_lines(chunks, MAX_LINE_BYTES):
        counts = []
        for line in lines:
            if LOST_BYTES in line and len(line) <= MAX_LINE_BYTES:
                counts.append(NO_READING)
                continue
            try:
                counts.append(parser.parse_line(line))
                has_seen_count = True
            except ValueError as error:
                if not isinstance(error, OtherUnitError):
                    counts.append(STATUS_LINE if isinstance(error, StatusLineError) else NO_READING)
                elif has_seen_count:
                    continue
                invalid_count += 1
                # Logging the 1st, 2nd, 4th, ... keeps a wrong baud rate from flooding the log.
                if invalid_count.bit_count() == 1:
                    log_event(
                        "line_is_not_a_count",
                        line=line[:MAX_LINE_BYTES].decode("ascii", "backslashreplace"),
                        cause=str(error),
                        invalid_count=invalid_count,
                    )
        if counts:
            yield counts


def split_lines(chunks: Iterable[bytes], max_line_bytes: int) -> Iterator[list[bytes]]:
    """Yield each chunk's complete, non-blank lines. An overlong line comes once, without delay."""
    remainder, is_skipping = b"", False
    for chunk in chunks:
        *lines, remainder = LINE_END.split(remainder + chunk)
        if is_skipping and lines:
            lines, is_skipping = lines[1:], False
        if len(remainder) > max_line_bytes:
            lines += [] if is_skipping else [remainder]
            remainder, is_skipping = b"", True
        stripped = (line if len(line) > max_line_bytes else line.strip() for line in lines)
        yield list(filter(None, stripped))
