"""Decimal commas and thousands separators in the text files that SandiaSpecUtils reads.

The library takes every comma for the end of a number, so `3,600` would become 3 or 600, and
`1,234` two channels.
"""

import re
from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np

from gammamesh.importers.numbers import AMBIGUOUS_PATTERN
from gammamesh.model.errors import InputError

FIELD_NAME = r"(?:live|real|measurement)[ _]?time|coeff|calib|channeldata|datapoint|energybound"
XML_FIELD_PATTERN = re.compile(rf"<[\w:]{{0,40}}?(?:{FIELD_NAME})[^<>]{{0,500}}>([^<]*)", re.I)
SPE_FIELD_PATTERN = re.compile(r"\$(?:DATA|MEAS_TIM|ENER_FIT|MCA_CAL):([^$]*)")
TEXT_FIELD_PATTERN = re.compile(
    rf"^(?:[\w ]{{0,40}}?(?:{FIELD_NAME})[^\d\n]{{0,40}}(\d.*)|([-+.\d][-+.,;'\de \t\r]*+)$)",
    re.I | re.M,
)
"""The values after a field's name, or a line of numbers."""
SEPARATED_PATTERN = re.compile(
    r"(?<![\d.,'])(?:(\d++,\d++)(?:e[-+]?\d++)?|\d{1,3}(?:[,']\d{3}){1,2}(?:\.\d++)?)(?![\d.,'])",
    re.I,
)
"""One number with a comma or an apostrophe, and not a list. The group may be a decimal."""
MIN_PLAIN_LINE_COUNT = 8


def normalize_separators(path: Path, data: bytes) -> bytes:
    """Return `data` with points for its decimal commas, or raise InputError if one is in doubt."""
    if b"\0" in data:
        return data
    text = data.decode("latin-1")
    matches = [
        match
        for start, end in _list_field_spans(text)
        for match in SEPARATED_PATTERN.finditer(text, start, end)
    ]
    doubtful = [match for match in matches if not match[1] or AMBIGUOUS_PATTERN.fullmatch(match[0])]
    if doubtful and (len(doubtful) == len(matches) or not all(match[1] for match in doubtful)):
        line = text.count("\n", 0, doubtful[0].start()) + 1
        raise InputError(
            f"{path}, line {line}: {doubtful[0][0][:40]!r} is ambiguous; remove thousands "
            "separators, or write decimals with '.'"
        )
    normalized = bytearray(data)
    for match in matches:
        normalized[text.index(",", match.start())] = ord(".")
    return bytes(normalized)


def _list_field_spans(text: str) -> Iterator[tuple[int, int]]:
    """Yield where the counts, times and calibrations are. Remarks may hold any number."""
    start = text.lstrip("\xef\xbb\xbf \t\r\n")[:2]
    if start.startswith(("<", "$")) and start != "<<":
        pattern = XML_FIELD_PATTERN if start[0] == "<" else SPE_FIELD_PATTERN
        yield from (match.span(1) for match in pattern.finditer(text))
        return
    matches = list(TEXT_FIELD_PATTERN.finditer(text))
    # `5,123` is a channel and its count, unless other lines hold their numbers without a comma.
    plain_count = sum("," not in match[2] for match in matches if match[2])
    has_single_numbers = plain_count >= MIN_PLAIN_LINE_COUNT or start == "<<"
    for match in matches:
        if match[1]:
            yield match.span(1)
        elif has_single_numbers or re.search(r"\d[ \t;]+[-+\d]", match[2]):
            yield match.span(2)


def check_count_separators(path: Path, counts: Sequence[float]) -> None:
    """Raise InputError if the decimals of `counts` look like groups of thousands.

    Each such count is from 1.000 to 999.999, and all others are whole numbers under 1,000.
    """
    values = np.array(counts)
    if not np.all((values >= 0) & (values < 1000)):
        return
    fractional = values[values % 1 != 0]
    # The library's single precision is good to 0.03 of the third decimal.
    is_rounded = np.allclose(1000 * fractional, np.round(1000 * fractional), rtol=0, atol=0.04)
    if is_rounded and np.any(np.round(1000 * fractional) % 10) and fractional.min() > 1:
        raise InputError(
            f"{path}: the count {fractional[0]:.3f} is ambiguous; remove thousands separators"
        )
