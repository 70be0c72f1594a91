"""Site files: one detector a row."""

import csv
from pathlib import Path

import numpy as np

from gammamesh.model.site import Site
from gammamesh.planning.files.numbers import NumberParser
from gammamesh.planning.files.projection import check_crs, choose_crs, project_degrees
from gammamesh.planning.files.table import Table, escape_formula, open_table, unescape_formula

MAX_SIZE_BYTES = 256 << 20
MAX_DETECTOR_COUNT = 2_000_000
MAX_ID_LENGTH = 64
MAX_TEXT_LENGTH = 200
MAX_DISTANCE_M = 500_000.0
"""The largest distance of a detector from the site's median position."""
DEFAULT_HEIGHT_M = 4.0

COLUMN_NAMES = {
    "id": ("id", "detector_id"),
    "x_m": ("x_m", "easting_m"),
    "y_m": ("y_m", "northing_m"),
    "latitude": ("latitude", "lat"),
    "longitude": ("longitude", "lon", "lng", "long"),
    "height_m": ("height_m",),
    "efficiency": ("efficiency",),
    "mast": ("mast",),
    "place": ("place",),
}
VALUE_RANGES = {
    "x_m": (-1e8, 1e8),
    "y_m": (-1e8, 1e8),
    "latitude": (-90.0, 90.0),
    "longitude": (-180.0, 180.0),
    "height_m": (0.0, 1000.0),
    "efficiency": (0.001, 1000.0),
}
SUMMARY_IDS = frozenset({"total", "totals", "sum", "average", "mean"})
MIN_EXTENT_M = 0.5
"""A smaller site has degrees in its metric columns."""


def read_site(path: Path, crs: str | None = None) -> Site:
    """Read a site file. `crs` is the metric projection of its x_m and y_m, if known.

    Latitudes and longitudes are projected to `crs`, by default the site's UTM zone.
    """
    if crs is not None:
        check_crs(crs)
    expected_header = "id and either x_m,y_m or latitude,longitude"
    with open_table(path, _is_header, expected_header, MAX_SIZE_BYTES) as table:
        columns = {
            name: column
            for name, aliases in COLUMN_NAMES.items()
            if (column := table.find_column(*aliases)) is not None
        }
        is_metric = "x_m" in columns and "y_m" in columns
        axes = ("x_m", "y_m") if is_metric else ("longitude", "latitude")
        id_lines, values, texts = _read_detectors(table, columns, axes)
    x_m, y_m, height_m, efficiency = np.array(values).T.copy()
    if not is_metric:
        crs = crs or choose_crs(x_m, y_m)
        x_m, y_m = project_degrees(x_m, y_m, crs)
    site = Site(
        tuple(id_lines),
        x_m,
        y_m,
        height_m,
        crs,
        efficiency if "efficiency" in columns else None,
        tuple(texts["mast"]) if "mast" in texts else None,
        tuple(texts["place"]) if "place" in texts else None,
    )
    _check_extent(table, site, id_lines)
    return site


def write_site(path: Path, site: Site) -> None:
    columns = {
        "id": site.ids,
        "x_m": site.x_m.tolist(),
        "y_m": site.y_m.tolist(),
        "height_m": site.height_m.tolist(),
    }
    if site.efficiency is not None:
        columns["efficiency"] = site.efficiency.tolist()
    for name, texts in (("mast", site.masts), ("place", site.places)):
        if texts is not None:
            columns[name] = [escape_formula(text) for text in texts]
    with path.open("w", encoding="utf-8", newline="") as file:
        writer = csv.writer(file, lineterminator="\n")
        writer.writerow(columns)
        writer.writerows(zip(*columns.values(), strict=True))


def _is_header(cells: set[str]) -> bool:
    present = {name for name, aliases in COLUMN_NAMES.items() if cells.intersection(aliases)}
    return present >= {"id", "x_m", "y_m"} or present >= {"id", "latitude", "longitude"}


def _read_detectors(
    table: Table, columns: dict[str, int], axes: tuple[str, str]
) -> tuple[dict[str, int], list[tuple[float, ...]], dict[str, list[str]]]:
    """Return each id's line number; its coordinates, height and efficiency; and text columns."""
    numbers = NumberParser(table)

    def parse_number(line: int, name: str, text: str) -> float:
        value = numbers.parse_number(line, name, text)
        minimum, maximum = VALUE_RANGES[name]
        if not minimum <= value <= maximum:
            raise table.build_error(
                line, f"{name} {text[:40]} is outside the range {minimum:g} to {maximum:g}"
            )
        return value

    id_lines: dict[str, int] = {}
    values: list[tuple[float, ...]] = []
    texts: dict[str, list[str]] = {name: [] for name in ("mast", "place") if name in columns}
    for line, cells in table.read_rows():
        detector_id = cells[columns["id"]]
        _check_id(table, line, detector_id, id_lines)
        id_lines[detector_id] = line
        height = cells[columns["height_m"]] if "height_m" in columns else ""
        efficiency = cells[columns["efficiency"]] if "efficiency" in columns else ""
        for name, column in texts.items():
            column.append(_parse_text(table, line, name, cells[columns[name]]))
        values.append(
            (
                parse_number(line, axes[0], cells[columns[axes[0]]]),
                parse_number(line, axes[1], cells[columns[axes[1]]]),
                parse_number(line, "height_m", height) if height else DEFAULT_HEIGHT_M,
                parse_number(line, "efficiency", efficiency) if efficiency else 1.0,
            )
        )
    if not values:
        raise table.build_error(table.header_line, "no detectors follow the header")
    if axes[0] == "x_m":
        numbers.check_unambiguous()
    return id_lines, values, texts


def _parse_text(table: Table, line: int, name: str, cell: str) -> str:
    text = unescape_formula(" ".join(cell.split()))
    if len(text) > MAX_TEXT_LENGTH:
        raise table.build_error(line, f"{name} is longer than {MAX_TEXT_LENGTH} characters")
    if "\N{REPLACEMENT CHARACTER}" in text:
        raise table.build_error(line, f"{name} {text!r} is not UTF-8; save the file as CSV UTF-8")
    return text


def _check_id(table: Table, line: int, detector_id: str, id_lines: dict[str, int]) -> None:
    if not detector_id:
        cause = "id is empty"
    elif len(detector_id) > MAX_ID_LENGTH:
        cause = f"id is longer than {MAX_ID_LENGTH} characters"
    elif "\N{REPLACEMENT CHARACTER}" in detector_id:
        cause = f"id {detector_id!r} is not UTF-8; save the file as CSV UTF-8"
    elif not detector_id.isprintable():
        cause = f"id {detector_id!r} contains a non-printing character"
    elif detector_id.casefold() in SUMMARY_IDS:
        cause = f"{detector_id!r} is a summary row, not a detector; remove it"
    elif detector_id in id_lines:
        cause = f"duplicate id {detector_id!r}, first on line {id_lines[detector_id]}"
    elif len(id_lines) == MAX_DETECTOR_COUNT:
        cause = f"more than {MAX_DETECTOR_COUNT:,} detectors"
    else:
        return
    raise table.build_error(line, cause)


def _check_extent(table: Table, site: Site, id_lines: dict[str, int]) -> None:
    center_x_m, center_y_m = np.quantile([site.x_m, site.y_m], 0.5, axis=1, method="lower")
    with np.errstate(invalid="ignore"):
        is_near = np.hypot(site.x_m - center_x_m, site.y_m - center_y_m) <= MAX_DISTANCE_M
    if not is_near.all():
        detector_id = site.ids[int(np.argmin(is_near))]
        raise table.build_error(
            id_lines[detector_id],
            f"detector {detector_id!r} is more than {MAX_DISTANCE_M / 1000:g} km from the rest "
            "of the site; check for swapped or mistyped coordinates",
        )
    extent_m = max(np.ptp(site.x_m), np.ptp(site.y_m))
    if 0 < extent_m < MIN_EXTENT_M:
        raise table.build_error(
            table.header_line,
            f"the site is only {extent_m:.2g} m wide; for degrees, name the columns "
            "latitude and longitude",
        )
