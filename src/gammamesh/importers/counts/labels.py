"""The field that a header cell or a metadata key names, and the unit or zone that follows it."""

import bisect
import functools
import re
from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from gammamesh.importers.counts.quantities import SECONDS_BY_UNIT, is_dose_unit, parse_unit
from gammamesh.importers.counts.zones import find_zones
from gammamesh.importers.table import ColumnNames, normalize_name

BOUNDARY_PATTERN = re.compile(r"[\s_(\[,:]+|[-./]|(?<=[a-z])(?=[A-Z])")
FULL_WIDTH_BRACKETS = str.maketrans("\uff08\uff09\uff3b\uff3d", "()[]")
MAX_LABEL_LENGTH = 120
TIME_FIELDS = ("timestamp", "date", "end_time")
DURATION_FIELDS = ("live_time", "duration")
VAGUE_NAMES = frozenset({"live", "period", "window", "exposure", "dwell", "integration"})
"""These name a duration only if a unit of time follows."""


class Label(NamedTuple):
    """Label `position` has the field's name number `rank`, and then `qualifier`."""

    rank: int
    qualifier: str
    position: int
    text: str

    def get_unit_s(self) -> float:
        """Return the seconds in the label's unit of time, which is 1 if it has none."""
        units = (qualifier.casefold() for _, qualifier in split_label(self.text))
        return next((SECONDS_BY_UNIT[unit] for unit in units if unit in SECONDS_BY_UNIT), 1.0)

    def get_zone_name(self) -> str:
        """Return the time zone in the label, or ""."""
        names = [qualifier for _, qualifier in split_label(self.text)]
        names += BOUNDARY_PATTERN.split(self.text)[:1]
        return next((name for name in names if _is_zone(name)), "")


def split_label(text: str) -> Iterator[tuple[str, str]]:
    """Yield each (name, qualifier) of a text such as "Time (CET)" or "liveTimeMs", in order."""
    text = text.translate(FULL_WIDTH_BRACKETS)
    for boundary in BOUNDARY_PATTERN.finditer(text, 1, MAX_LABEL_LENGTH):
        yield text[: boundary.start()], text[boundary.end() :].rstrip(" )]")
    yield text, ""


class LabelIndex:
    """Finds the fields of `names` among labels. Files of one log repeat theirs."""

    def __init__(self, names: ColumnNames) -> None:
        self.names = names
        self._fields = defaultdict(list)
        for field, aliases in names.items():
            for rank, name in enumerate(aliases):
                self._fields[normalize_name(name)].append((field, rank))
        self.find_fields = functools.lru_cache(1024)(self._find_fields)

    def match_labels(self, texts: Iterable[tuple[int, str]]) -> dict[str, list[Label]]:
        """Return the labels of each field among the (position, text) of `texts`, best first."""
        labels: dict[str, list[Label]] = {field: [] for field in self.names}
        for position, text in texts:
            for field, (rank, qualifier) in self.find_fields(text).items():
                bisect.insort(labels[field], Label(rank, qualifier, position, text))
        return labels

    def _find_fields(self, text: str) -> dict[str, tuple[int, str]]:
        """Return (rank, qualifier) for each field that `text` names, by its longest name."""
        return {
            field: (rank, qualifier)
            for name, qualifier in split_label(text)
            for field, rank in self._fields.get(normalize_name(name), ())
            if _is_qualifier(field, normalize_name(name), qualifier, text)
        }


def _is_qualifier(field: str, name: str, text: str, label: str) -> bool:
    """Return whether `text` may follow `name`, a name of `field`, in `label`."""
    is_time_unit = text.casefold() in SECONDS_BY_UNIT
    if field in DURATION_FIELDS:
        return is_time_unit or not (text or name in VAGUE_NAMES)
    if not text:
        return True
    if field in TIME_FIELDS:
        is_bracketed = label.endswith((f"({text})", f"[{text}]"))
        return is_time_unit or is_bracketed or text.casefold() in ("local", "iso") or _is_zone(text)
    return field == "count" and bool(parse_unit(text) or parse_unit(label) or is_dose_unit(text))


def _is_zone(text: str) -> bool:
    return bool(find_zones(text))
