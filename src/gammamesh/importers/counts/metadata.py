"""What the lines before a count table's header state, such as "# Integration time: 10 s"."""

import re
from collections.abc import Iterator, Sequence
from itertools import pairwise
from typing import NamedTuple

from gammamesh.importers.counts.cells import CellError
from gammamesh.importers.counts.format import MAX_INTERVAL_S
from gammamesh.importers.counts.labels import DURATION_FIELDS, LabelIndex
from gammamesh.importers.counts.quantities import (
    SECONDS_BY_UNIT,
    TIMESTAMP_PATTERN,
    parse_duration,
)

SEPARATOR_PATTERN = re.compile(r"[;\t|]|(?<!\d),|,(?!\d)| {2,}(?=[^\s:=][^:=]*[:=])| (?=\w+=)")
PAIR_PATTERN = re.compile(r"([^:=]+)[:=]\s*(.+)")
UNIT_PHRASE_PATTERN = re.compile(
    r"(?<![\d.] )(?:(?:\bin |[(\[])(k?cp[sm])\b|(?<![\d.] [(\[])\b(counts per (?:second|minute)))"
    r"(?=[^\d:=\n]*:?$)",
    re.IGNORECASE | re.MULTILINE,
)
"""A unit in a title: "Gamma log (CPM)", but not a setting's: "Threshold (cps): 200"."""
LONG_DURATION_PATTERN = re.compile(r"\d ?(?:[hd]\b|h\d|hr|hour|day|week|month)", re.IGNORECASE)


class Metadata(NamedTuple):
    """`unit` is the text as written."""

    unit: str = ""
    zone_name: str = ""
    detector_id: str = ""
    duration_s: float | None = None
    is_duration_unitless: bool = False


def parse_metadata(lines: Sequence[str], label_index: LabelIndex) -> Metadata:
    """Raise CellError with the index of a line whose duration is unreadable."""
    pairs = [(index, *pair) for index, line in enumerate(lines) for pair in _split_pairs(line)]
    keys = enumerate(key for _, key, _ in pairs)
    labels = label_index.match_labels(keys)
    texts = {field: pairs[found[0].position][2] for field, found in labels.items() if found}
    durations = []
    for field in DURATION_FIELDS:
        for label in labels[field]:
            index, key, text = pairs[label.position]
            if duration_s := parse_duration(text, label.get_unit_s()):
                durations.append((duration_s, text.isdecimal() and not label.qualifier))
            elif _is_measuring_time(key, text):
                cause = f"is not a duration such as '10 s'; --column {field}= ignores it"
                raise CellError(index, f"{key} {text[:40]!r} {cause}")
    # A longer one is that of the whole log.
    duration = next((item for item in durations if item[0] <= MAX_INTERVAL_S), (None, False))
    phrase = UNIT_PHRASE_PATTERN.search("\n".join(lines)) if label_index.names["unit"] else None
    unit = texts.get("unit", (phrase[1] or phrase[2]) if phrase else "")
    return Metadata(unit, texts.get("time_zone", ""), texts.get("detector_id", ""), *duration)


def _is_measuring_time(key: str, text: str) -> bool:
    """Return whether `text` must be a row's duration, unlike "auto", a date or a log's length."""
    has_number = any(map(str.isdigit, text)) and not TIMESTAMP_PATTERN.match(text)
    return has_number and not (key.casefold() == "duration" and LONG_DURATION_PATTERN.search(text))


def _split_pairs(line: str) -> Iterator[tuple[str, str]]:
    """Yield (key, value) of "key: value" and "key=value" cells, and of adjacent cells."""
    cells = list(filter(None, (cell.strip(' "#') for cell in SEPARATOR_PATTERN.split(line))))
    texts: list[str] = []
    for cell in cells:
        if texts and cell.casefold() in SECONDS_BY_UNIT:
            texts[-1] += f" {cell}"
        else:
            texts.append(cell)
    for text, following in pairwise([*texts, ""]):
        if pair := PAIR_PATTERN.fullmatch(text):
            yield pair[1].strip(), pair[2].strip('"')
        elif following and len(texts) <= 2:
            yield text.rstrip(":= "), following
