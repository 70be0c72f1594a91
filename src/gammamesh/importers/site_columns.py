"""The columns of a site file, as GIS tools and people name them, and their values."""

import re
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field

from gammamesh.importers.angles import HEMISPHERES, parse_angle
from gammamesh.importers.formulas import unescape_formula
from gammamesh.importers.numbers import PLAIN_PATTERN, NumberParser
from gammamesh.importers.table import (
    MISSING_MARKERS,
    ColumnNames,
    Header,
    Table,
    clean_id,
    normalize_name,
)

MAX_DETECTOR_COUNT = 2_000_000
MAX_ID_LENGTH = 64
MAX_TEXT_LENGTH = 200
DEFAULT_HEIGHT_M = 4.0

UNIT_FACTORS = {
    **dict.fromkeys(("height_ft", "height_feet"), 0.3048),
    "height_cm": 0.01,
    "height_mm": 0.001,
    "efficiency_percent": 0.01,
}
LENGTH_UNITS = (("cm", 0.01), ("mm", 0.001), ("m", 1.0), ("ft", 0.3048), ("inch", 0.0254))
CELL_UNITS = {
    **dict.fromkeys(("x_m", "y_m"), (*LENGTH_UNITS, ("km", 1000.0))),
    **dict.fromkeys(HEMISPHERES, (("deg", 1.0), ("degrees", 1.0), ("\N{DEGREE SIGN}", 1.0))),
    "height_m": LENGTH_UNITS,
    "efficiency": (("%", 0.01),),
}
"""The units that may follow a field's number, and replace its column's."""
UNIT_ALIASES = {
    **dict.fromkeys(("feet", "ftus", "usft"), "ft"),
    "inches": "inch",
    **dict.fromkeys(("kilometers", "kilometres"), "km"),
    **dict.fromkeys(("meters", "metres"), "m"),
    **dict.fromkeys(("centimeters", "centimetres"), "cm"),
    **dict.fromkeys(("millimeters", "millimetres"), "mm"),
    **dict.fromkeys(("percent", "pct"), "%"),
}
BRACKETED_ALIASES = {"in": "inch", "foot": "ft"}
"""These are units only as the sole word in brackets."""
CASE_BOUNDARY_PATTERN = re.compile(r"(?<=[a-z]{2})(?=[A-Z])")
WORD_PATTERN = re.compile(r"[a-z]+|%")
BRACKETS_PATTERN = re.compile(r"[(\[][^)\]]*")
UNIT_SUFFIX_PATTERN = re.compile(r"\b(?:agl|us|intl|of\b.*|above\b.*|from\b.*)")
"""What may follow a unit in a header."""
QUANTITY_PATTERN = re.compile(r"\b\d+ ?(?:[a-z]+|%)")
DEGREE_SUFFIXES = ("", "_deg", "_degrees", "_dd", "_decimal", "_dms", "_wgs84")
COLUMN_NAMES = {
    "id": ("id", "detector_id", "detector", "sensor_id", "device_id", "name"),
    "x_m": ("x_m", "easting_m"),
    "y_m": ("y_m", "northing_m"),
    "latitude": tuple(name + unit for name in ("latitude", "lat") for unit in DEGREE_SUFFIXES),
    "longitude": tuple(
        name + unit for name in ("longitude", "lon", "lng", "long") for unit in DEGREE_SUFFIXES
    ),
    "x": ("x", "point_x", "easting", "x_coord", "x_coordinate"),
    "y": ("y", "point_y", "northing", "y_coord", "y_coordinate"),
    "wkt": ("wkt", "geometry", "geom", "the_geom", "wkt_geom"),
    "height_m": (
        *("height_m", "height", "height_meters", "height_metres", "height_agl", "height_agl_m"),
        *("height_m_agl", "height_above_ground", "height_above_ground_m", "detector_height"),
        "detector_height_m",
        *("mount_height", "mount_height_m", "mounting_height", "mounting_height_m"),
        *(name for name in UNIT_FACTORS if name.startswith("height")),
    ),
    "efficiency": ("efficiency", "efficiency_percent"),
    "mast": ("mast", "mast_id"),
    "place": ("place",),
    "yard": ("yard", "is_yard", "in_yard", "container_yard", "yard_y_n", "yard_yes_no"),
    "spectrometer": ("spectrometer", "is_spectrometer", "spectrometer_y_n", "spectrometer_yes_no"),
    "cps_per_usv_h": ("cps_per_usv_h", "cps_per_µsv_h", "cps_usv_h", "cps_µsv_h"),
}
FLAG_MEANINGS = {"yard": "the detectors in container yards", "spectrometer": "those with spectra"}
QUALIFIER_PATTERNS = {
    **dict.fromkeys(
        ("x", "y", "x_m", "y_m"), re.compile(r"(?:length|xy|x|y|coord\w*)?(?:units?|uom)")
    ),
    "height_m": re.compile(r"(?:length|\w*height)?(?:units?|uom)"),
    "latitude": re.compile(r"ns|hemisphere|lat\w*(?:ns|hem\w*|dir\w*|ref)"),
    "longitude": re.compile(r"ew|hemisphere|l(?:on|ng)\w*(?:ew|hem\w*|dir\w*|ref)"),
}
"""The normalized names of columns that can hold a field's unit or hemisphere."""
NEGATIVE_HEMISPHERES = {"latitude": ("s", "south"), "longitude": ("w", "west")}
POSITION_FIELDS = (("x_m", "y_m"), ("longitude", "latitude"), ("x", "y"), ("wkt",))
"""In order of preference."""
VALUE_RANGES = {
    **dict.fromkeys(("x_m", "y_m", "x", "y"), (-1e8, 1e8)),
    "latitude": (-90.0, 90.0),
    "longitude": (-180.0, 180.0),
    "height_m": (0.0, 1000.0),
    "efficiency": (0.001, 1000.0),
    "cps_per_usv_h": (0.0, 1e6),
}
DEFAULT_VALUES = {"height_m": DEFAULT_HEIGHT_M, "efficiency": 1.0, "cps_per_usv_h": 0.0}
NULL_MARKERS = (*MISSING_MARKERS, "<null>", "(null)", "<na>", "--")
BOOLEAN_BY_TEXT = {
    **dict.fromkeys(("yes", "y", "true", "t", "on", "x", "\N{CHECK MARK}"), True),
    **dict.fromkeys(("1", "1.0", "1,0", "-1"), True),
    **dict.fromkeys(("ja", "j", "waar", "wahr", "oui", "vrai", "si", "sí", "verdadero"), True),
    **dict.fromkeys(("no", "n", "false", "f", "off", "0", "0.0", "0,0"), False),
    **dict.fromkeys(NULL_MARKERS, False),
    **dict.fromkeys(("nee", "nein", "onwaar", "falsch", "non", "faux", "falso"), False),
}
"""Spreadsheets translate TRUE and FALSE, and Access exports true as -1."""
MISSING_MASTS = frozenset({*NULL_MARKERS, "?", "unknown"})
SURVEY_HEADER = "id,x_m,y_m,height_m,region,name,efficiency,mast,place,yard"
"""Of a plan's survey/detectors.csv, whose `name` is that of a process."""
SUMMARY_PATTERN = re.compile(r"(?:(?:grand|sub)[ -]?)?totals?:?|(?:sum|average|mean):?", re.I)
CONTROL_PATTERN = re.compile(r"[\x00-\x1f\x7f-\x9f]")
ROUNDED_PATTERN = re.compile(r"-?\d[.,]\d\d?E\+0[4-7]")
"""How a spreadsheet saves a coordinate in its scientific format, or from a narrow column."""
POINT_PATTERN = re.compile(
    r"(?:SRID=(\d{1,6});)?(?:MULTI)?POINT ?Z?M? ?"
    r"\(+ ?([^ (),]+) +([^ (),]+)(?: +[^ (),]+){0,2} ?\)+",
    re.IGNORECASE,
)


@dataclass
class SiteColumns:
    """`numbers`, `texts` and `flags` are keyed by field. `axes` are the fields of the position.

    `nonmetric_axes` are the headers of `x` and `y` that state another length unit than meters.
    """

    axes: tuple[str, str]
    numbers: dict[str, list[float]]
    texts: dict[str, list[str]]
    flags: dict[str, tuple[bool, ...]] = field(default_factory=dict)
    id_lines: dict[str, int] = field(default_factory=dict)
    srids: set[str] = field(default_factory=set)
    notes: list[str] = field(default_factory=list)
    nonmetric_axes: list[str] = field(default_factory=list)


def is_site_header(names: ColumnNames, header: Header) -> bool:
    present = {name for name, aliases in names.items() if header.has_column(*aliases)}
    return "id" in present and any(map(present.issuperset, POSITION_FIELDS))


def is_survey_header(header: Header) -> bool:
    return header.normalized_names == list(map(normalize_name, SURVEY_HEADER.split(",")))


def read_columns(table: Table, names: ColumnNames, mapping: Mapping[str, str]) -> SiteColumns:
    """Read the rows of `table`. A position that `mapping` names has priority over others."""
    present = [name for name, aliases in names.items() if table.has_column(*aliases)]
    for name in sorted(names.keys() - set(present)):
        if mapping.get(name):
            raise table.build_mapping_error(name, mapping[name])
    complete = [fields for fields in POSITION_FIELDS if set(present).issuperset(fields)]
    position = min(complete, key=mapping.keys().isdisjoint)
    axes = ("x", "y") if position == ("wkt",) else (position[0], position[-1])
    optional = [name for name in present if name in DEFAULT_VALUES]
    texts = [name for name in present if name in ("mast", "place")]
    columns = table.find_columns(
        {name: names[name] for name in ("id", *position, *optional, *texts, *FLAG_MEANINGS)}
    )
    unit_factors = {normalize_name(name): factor for name, factor in UNIT_FACTORS.items()}
    factors = {
        name: unit_factors.get(table.normalized_names[columns[name]])
        or _read_stated_factor(table, name, table.header[columns[name]])
        for name in (*optional, *(axis for axis in axes if axis in ("x_m", "y_m")))
    }
    result = SiteColumns(axes, {name: [] for name in (*axes, *optional)}, {n: [] for n in texts})
    if position == ("x", "y"):
        headers = (table.header[columns[axis]] for axis in axes)
        result.nonmetric_axes = [text for text in headers if _read_header_factor("x_m", text) != 1]
    parser, has_unit_row = NumberParser(table), False
    flag_cells: dict[str, dict[int, str]] = {name: {} for name in FLAG_MEANINGS if name in columns}
    alternative_ids: dict[int, list[str]] = {
        column: [] for column in _list_id_columns(table, names) if column != columns["id"]
    }
    qualifier_columns = _find_qualifier_columns(table, columns)
    for line, row in table.read_rows():
        cells = {name: row[column] for name, column in columns.items()}
        if not (result.id_lines or has_unit_row) and (
            units := _read_unit_row(cells, result.numbers)
        ):
            factors, has_unit_row = factors | units, True
            qualifier_columns = [item for item in qualifier_columns if item[0] not in units]
            continue
        _add_id(table, line, clean_id(cells["id"]), result.id_lines)
        for column, ids in alternative_ids.items():
            ids.append(clean_id(row[column]))
        if "wkt" in cells:
            if not (point := POINT_PATTERN.fullmatch(cells["wkt"])):
                raise table.build_error(line, f"wkt {cells['wkt'][:40]!r} is not one POINT (x y)")
            result.srids.update([point[1]] if point[1] else [])
            cells["x"], cells["y"] = point[2], point[3]
        for name, values in result.numbers.items():
            if name in optional and not cells[name]:
                values.append(DEFAULT_VALUES[name])
                continue
            value = _parse_quantity(parser, line, name, cells[name], factors.get(name, 1))
            minimum, maximum = VALUE_RANGES[name]
            if not minimum <= value <= maximum:
                cause = f"{name} {cells[name][:40]} is outside the range {minimum:g} to {maximum:g}"
                raise table.build_error(line, cause)
            values.append(value)
        for name, column in qualifier_columns:
            _check_qualifier(table, line, name, cells[name], column, row[column], result)
        for name, column_texts in result.texts.items():
            column_texts.append(_parse_text(table, line, name, cells[name]))
        for name, column_cells in flag_cells.items():
            column_cells[line] = cells[name]
    result.notes += [
        f"Column {table.header[columns[name]]!r} is multiplied by {factor:g} for its unit"
        for name, factor in factors.items()
        if factor != 1
    ]
    if not result.id_lines:
        raise table.build_error(table.header_line, "no detectors follow the header")
    for column, ids in alternative_ids.items():
        _check_alternative_ids(table, columns["id"], result.id_lines, column, ids)
    if position in (("x_m", "y_m"), ("x", "y")):
        parser.check_unambiguous()
    for name, column_cells in flag_cells.items():
        if name not in mapping and _has_mostly_names(column_cells.values()):
            result.notes.append(
                f"Column {table.header[columns[name]]!r} holds names, so it is ignored; "
                f"a {name} column of yes or no marks {FLAG_MEANINGS[name]}"
            )
        else:
            flags = (_parse_boolean(table, n, name, cell) for n, cell in column_cells.items())
            result.flags[name] = tuple(flags)
    return result


def parse_mast(text: str) -> str:
    """Return the empty string if `text` marks a missing value."""
    return "" if text.casefold() in MISSING_MASTS else text


def _find_qualifier_columns(table: Table, columns: Mapping[str, int]) -> list[tuple[str, int]]:
    """Return (field, column) for each unread column that may hold a unit or a hemisphere.

    A length whose header has a unit needs none.
    """
    return [
        (name, column)
        for name, pattern in QUALIFIER_PATTERNS.items()
        if name in columns
        if name in HEMISPHERES
        or not _read_header_factor("x_m", table.header[columns[name]], default=0)
        for column, text in enumerate(table.normalized_names)
        if pattern.fullmatch(text) and column not in columns.values()
    ]


def _check_qualifier(
    table: Table, line: int, name: str, cell: str, column: int, text: str, result: SiteColumns
) -> None:
    """Raise InputError if `text`, the cell of `column`, would change `cell` of field `name`.

    `x` and `y` are only added to `result.nonmetric_axes`, since their system may be in feet.
    """
    word, header = normalize_name(text), table.header[column]
    if name in HEMISPHERES:
        if word not in NEGATIVE_HEMISPHERES[name] or result.numbers[name][-1] <= 0:
            return
        advice = "write the angle with a minus sign, or remove that column"
    else:
        unit = (UNIT_ALIASES | BRACKETED_ALIASES).get(word, word)
        if dict(CELL_UNITS["x_m"]).get(unit, 1) == 1 or not cell[-1:].isdecimal():
            return
        if name in ("x", "y"):
            result.nonmetric_axes = result.nonmetric_axes or [header]
            return
        advice = "state the unit in the number's header, as in 'Height (ft)' or 'Easting (m)'"
    cause = f"column {header!r} is not read, and has {text[:40]!r} for {name} {cell[:40]}"
    raise table.build_error(line, f"{cause}; {advice}")


def _read_stated_factor(table: Table, name: str, header: str) -> float:
    """Like `_read_header_factor`, but refuse a unit amid other words, as in "KM post easting"."""
    factor = _read_header_factor(name, header)
    text = CASE_BOUNDARY_PATTERN.sub(" ", header).replace("_", " ").casefold()
    words = WORD_PATTERN.findall(UNIT_SUFFIX_PATTERN.sub("", BRACKETS_PATTERN.sub("", text)))
    stated = " ".join([*words[-1:], *(f"{part})" for part in BRACKETS_PATTERN.findall(text))])
    if factor not in (1, _read_header_factor(name, stated)):
        raise table.build_error(
            table.header_line,
            f"column {header!r} has a word that may be the unit of {name}, or a part of its name; "
            "end the name with its unit in brackets, such as (m) or (ft)",
        )
    return factor


def _read_header_factor(name: str, header: str, default: float = 1.0) -> float:
    """Return the factor of the unit of field `name` in `header`, or `default`.

    That is the first unit in brackets, or else the last. One after a number does not count.
    """
    factors = dict(CELL_UNITS.get(name, ()))
    text = QUANTITY_PATTERN.sub(" ", CASE_BOUNDARY_PATTERN.sub(" ", header).casefold())
    parts = [BRACKETED_ALIASES.get(part[1:], part) for part in BRACKETS_PATTERN.findall(text)]
    bracketed = WORD_PATTERN.findall(" ".join(parts))
    words = [UNIT_ALIASES.get(word, word) for word in bracketed + WORD_PATTERN.findall(text)[::-1]]
    return next((factors[word] for word in words if word in factors), default)


def _list_id_columns(table: Table, names: ColumnNames) -> list[int]:
    aliases = set(map(normalize_name, names["id"][:1] if is_survey_header(table) else names["id"]))
    return [column for column, name in enumerate(table.normalized_names) if name in aliases]


def _check_alternative_ids(
    table: Table, id_column: int, id_lines: Mapping[str, int], column: int, ids: list[str]
) -> None:
    """Raise InputError if counts keyed by `ids`, the cells of `column`, would match other rows.

    A column whose values mostly repeat, such as a shared logger's number, holds no ids.
    """
    stated_ids = [text for text in ids if text.casefold() not in MISSING_MARKERS]
    if 2 * len(set(stated_ids)) <= len(stated_ids):
        return
    for line, text in zip(id_lines.values(), ids, strict=True):
        if id_lines.get(text, line) != line:
            raise table.build_error(
                line,
                f"{text!r} is this detector in column {table.header[column]!r}, and that of line "
                f"{id_lines[text]} in column {table.header[id_column]!r}; pass --column id=NAME "
                "with the column whose ids the counts use",
            )


def _has_mostly_names(cells: Iterable[str]) -> bool:
    """Return whether at least half of the cells that have a value are neither yes nor no."""
    is_name = [
        cell.casefold() not in BOOLEAN_BY_TEXT
        for cell in cells
        if cell.casefold() not in NULL_MARKERS
    ]
    return any(is_name) and 2 * sum(is_name) >= len(is_name)


def _read_unit_row(cells: Mapping[str, str], fields: Iterable[str]) -> dict[str, float]:
    """Return the factors of a row with known units in place of numbers, and else nothing."""
    units = {name: cells.get(name, "").strip("()[]-").casefold() for name in fields}
    factors = {
        name: dict(CELL_UNITS.get(name, ())).get(unit) for name, unit in units.items() if unit
    }
    known = {name: factor for name, factor in factors.items() if factor}
    return known if known == factors else {}


def _parse_quantity(parser: NumberParser, line: int, name: str, cell: str, factor: float) -> float:
    """Return a number in the unit of field `name`. `factor` converts that of its column."""
    if not cell.replace(".", "", 1).isdecimal():
        if ROUNDED_PATTERN.fullmatch(cell):
            cause = f"{name} {cell} was rounded by a spreadsheet; save it with all its digits"
            raise parser.table.build_error(line, cause)
        is_angle = name in HEMISPHERES and not PLAIN_PATTERN.fullmatch(cell)
        if is_angle and (degrees := parse_angle(name, cell)) is not None:
            return degrees
        for unit, unit_factor in CELL_UNITS.get(name, ()):
            if cell.endswith(unit) and cell[: -len(unit)].rstrip()[-1:].isdecimal():
                return parser.parse_number(line, name, cell[: -len(unit)].rstrip()) * unit_factor
    return parser.parse_number(line, name, cell) * factor


def _parse_boolean(table: Table, line: int, name: str, cell: str) -> bool:
    if (value := BOOLEAN_BY_TEXT.get(cell.casefold())) is None:
        cause = f"{name} {cell[:40]!r} is neither yes nor no; --column {name}= ignores the column"
        raise table.build_error(line, cause)
    return value


def _parse_text(table: Table, line: int, name: str, cell: str) -> str:
    text = unescape_formula(" ".join(cell.split()))
    if len(text) > MAX_TEXT_LENGTH:
        raise table.build_error(line, f"{name} is longer than {MAX_TEXT_LENGTH} characters")
    if "\N{REPLACEMENT CHARACTER}" in text:
        raise table.build_error(line, f"{name} {text!r} is not UTF-8; save the file as CSV UTF-8")
    if CONTROL_PATTERN.search(text):
        raise table.build_error(line, f"{name} {text!r} contains a control character")
    return text


def _add_id(table: Table, line: int, detector_id: str, id_lines: dict[str, int]) -> None:
    if not detector_id:
        cause = "id is empty"
    elif len(detector_id) > MAX_ID_LENGTH:
        cause = f"id is longer than {MAX_ID_LENGTH} characters"
    elif "\N{REPLACEMENT CHARACTER}" in detector_id:
        cause = f"id {detector_id!r} is not UTF-8; save the file as CSV UTF-8"
    elif not detector_id.isprintable():
        cause = f"id {detector_id!r} contains a non-printing character"
    elif SUMMARY_PATTERN.fullmatch(detector_id):
        cause = f"{detector_id!r} is a summary row, not a detector; remove it"
    elif detector_id in id_lines:
        cause = f"duplicate id {detector_id!r}, first on line {id_lines[detector_id]}"
    elif len(id_lines) == MAX_DETECTOR_COUNT:
        cause = f"more than {MAX_DETECTOR_COUNT:,} detectors"
    else:
        id_lines[detector_id] = line
        return
    raise table.build_error(line, cause)
