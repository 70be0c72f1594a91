"""Site files: one detector a row, placed in meters east and north on the ground."""

import csv
from collections import Counter
from collections.abc import Callable, Mapping
from contextlib import suppress
from functools import partial
from pathlib import Path

import numpy as np

from gammamesh.importers import projection
from gammamesh.importers.formulas import escape_formula
from gammamesh.importers.projection import WGS84, Coordinates
from gammamesh.importers.site_columns import (
    COLUMN_NAMES,
    DEFAULT_HEIGHT_M,
    SiteColumns,
    is_site_header,
    is_survey_header,
    parse_mast,
    read_columns,
)
from gammamesh.importers.table import Table, apply_mapping, open_table
from gammamesh.model.errors import InputError
from gammamesh.model.site import Site

MAX_SIZE_BYTES = 256 << 20
MAX_PRJ_LENGTH = 1 << 16
MAX_DISTANCE_M = 500_000.0
"""The largest distance of a detector from the site's median position."""
MIN_EXTENT_M = 0.5
"""Coordinates that span less are degrees."""
MAX_ROUNDED_DIGITS, MAX_ROUNDED_SHARE = 3, 0.75
"""Degrees with so few decimals, and so few positions a detector, were rounded."""
MAX_MAST_DETECTOR_COUNT, MAX_MAST_EXTENT_M = 7, 100.0
"""A mast value that exceeds both may be a placeholder, such as 0, or a type of mounting."""
MAX_CHECKED_MAST_COUNT = 10
MIN_PERCENT_MEDIAN, MAX_PERCENT_MEDIAN = 50.0, 150.0
"""Efficiencies with such a median may be percentages without their unit."""
EXPECTED_HEADER = (
    "id and either x_m,y_m or latitude,longitude or X,Y or WKT "
    "(--column FIELD=NAME names another column)"
)


def read_site(
    path: Path,
    crs: str | None = None,
    columns: Mapping[str, str] | None = None,
    *,
    target_crs: str | None = None,
    report_note: Callable[[str], None] | None = None,
) -> Site:
    """Read a site file whose coordinates are in `crs`, if known.

    `columns` maps keys of COLUMN_NAMES to header cells. The result is in `target_crs` if given,
    else in `crs` if that is true to scale at the site, else in the site's UTM zone. `crs` replaces
    a `target_crs` whose datum is unknown.
    `report_note` receives where on earth the site is, and what was assumed.
    """
    names = apply_mapping(COLUMN_NAMES, columns or {})
    with open_table(path, partial(is_site_header, names), EXPECTED_HEADER, MAX_SIZE_BYTES) as table:
        parsed = read_columns(table, names, columns or {})
    if crs and target_crs and not projection.has_known_datum(target_crs):
        target_crs = None
    numbers = {name: np.array(values) for name, values in parsed.numbers.items()}
    x, y = (numbers[axis] for axis in parsed.axes)
    source_crs = _find_source_crs(table, parsed, x, y, crs, target_crs)
    if parsed.nonmetric_axes and (source_crs is None or projection.has_meter_axes(source_crs)):
        raise table.build_error(
            table.header_line,
            f"column {parsed.nonmetric_axes[0]!r} is not in meters; pass its --crs, or convert it "
            "with --column x_m=NAME --column y_m=NAME",
        )
    is_degrees = source_crs is not None and projection.parse_crs(source_crs).is_geographic
    _check_null_positions(table, parsed, x, y, is_degrees)
    if is_degrees:
        _check_precision(table, x, y)
    location = "in meters on the ground; --crs would place them on earth"
    if source_crs is not None:
        if is_degrees and crs and projection.parse_crs(crs).is_projected:
            target_crs = target_crs or crs
        center = projection.find_center(x, y, source_crs)
        target_crs = _choose_target_crs(path, center, source_crs, target_crs)
        if target_crs != source_crs:
            x, y = projection.transform_points(x, y, source_crs, target_crs)
        location = f"at {projection.describe_position(center)}; x_m,y_m are in {target_crs[:40]}"
    texts = {name: tuple(values) for name, values in parsed.texts.items()}
    site = Site(
        ids=tuple(parsed.id_lines),
        x_m=x,
        y_m=y,
        height_m=numbers.get("height_m", np.full(len(x), DEFAULT_HEIGHT_M)),
        crs=target_crs,
        efficiency=numbers.get("efficiency"),
        masts=tuple(map(parse_mast, texts.get("mast", ()))) or None,
        places=texts.get("place"),
        yards=parsed.flags.get("yard"),
        spectrometers=parsed.flags.get("spectrometer"),
        cps_per_usv_h=numbers.get("cps_per_usv_h"),
        has_heights="height_m" in numbers,
        stated_masts=texts.get("mast"),
    )
    _check_extent(table, site, parsed.id_lines)
    if not ("efficiency" in (columns or {}) or is_survey_header(table)):
        _check_efficiency(table, site)
    parsed.notes += _check_masts(table, site, parsed, is_mapped="mast" in (columns or {}))
    if report_note:
        report_note(
            f"Site: {len(x):,} detectors over {np.ptp(x):,.0f} x {np.ptp(y):,.0f} m, {location}"
        )
        if "height_m" not in numbers:
            report_note(
                f"No height column, so {DEFAULT_HEIGHT_M:g} m; --column height_m=NAME names one"
            )
        for note in parsed.notes:
            report_note(note)
    return site


def write_site(path: Path, site: Site) -> None:
    """Write a site file, and beside it a .prj file if the site has a coordinate system."""
    if site.crs:
        _get_prj_path(path).write_text(projection.format_wkt(site.crs), encoding="utf-8")
    else:
        _get_prj_path(path).unlink(missing_ok=True)
    columns = {
        "id": [escape_formula(text) for text in site.ids],
        "x_m": site.x_m.tolist(),
        "y_m": site.y_m.tolist(),
        "height_m": site.height_m.tolist(),
    }
    for name, values in (("efficiency", site.efficiency), ("cps_per_usv_h", site.cps_per_usv_h)):
        if values is not None:
            columns[name] = values.tolist()
    for name, texts in (("mast", site.masts), ("place", site.places)):
        if texts is not None:
            columns[name] = [escape_formula(text) for text in texts]
    for name, flags in (("yard", site.yards), ("spectrometer", site.spectrometers)):
        if flags is not None:
            columns[name] = ["yes" if flag else "no" for flag in flags]
    with path.open("w", encoding="utf-8", newline="") as file:
        writer = csv.writer(file, lineterminator="\n")
        writer.writerow(columns)
        writer.writerows(zip(*columns.values(), strict=True))


def _check_efficiency(table: Table, site: Site) -> None:
    median = 1.0 if site.efficiency is None else float(np.median(site.efficiency))
    if MIN_PERCENT_MEDIAN <= median <= MAX_PERCENT_MEDIAN:
        raise table.build_error(
            0,
            f"the median efficiency is {median:g} times a nominal detector's; name the column "
            "'Efficiency (%)' if it holds percentages, or confirm it with --column efficiency=NAME",
        )


def _check_masts(table: Table, site: Site, parsed: SiteColumns, *, is_mapped: bool) -> list[str]:
    """Return a note on the largest implausible mast.

    Raise InputError if it holds most detectors, unless `is_mapped` confirms the column.
    """
    masts = np.array(site.masts or (), object)
    for mast, count in Counter(filter(None, site.masts or ())).most_common(MAX_CHECKED_MAST_COUNT):
        rows = np.flatnonzero(masts == mast)
        extent_m = np.hypot(np.ptp(site.x_m[rows]), np.ptp(site.y_m[rows]))
        if count <= MAX_MAST_DETECTOR_COUNT or extent_m <= MAX_MAST_EXTENT_M:
            continue
        message = (
            f"{count:,} detectors over {extent_m:,.0f} m share the mast {mast[:40]!r}, so a source "
            "that only they see raises no alarm; --column mast= ignores the column"
        )
        if 2 * count > len(site.ids) and not (is_mapped or is_survey_header(table)):
            line = parsed.id_lines[site.ids[rows[0]]]
            raise table.build_error(line, f"{message}, and --column mast=NAME confirms it")
        return [message]
    return []


def _find_source_crs(
    table: Table,
    parsed: SiteColumns,
    x: Coordinates,
    y: Coordinates,
    crs: str | None,
    target_crs: str | None,
) -> str | None:
    """Return the system of the file's coordinates, or None for meters of an unknown origin."""
    if parsed.axes[0] == "x_m":
        if crs and not projection.has_meter_axes(crs):
            raise InputError(f"crs {crs!r} is not a projection in meters, as x_m,y_m need")
        # A GIS tool's .prj file describes its own columns, if the file has those too.
        has_others = any(table.has_column(*COLUMN_NAMES[name]) for name in ("x", "wkt", "latitude"))
        stated = None if crs or has_others else _read_prj(table.path)
        return crs or (stated if stated and projection.has_meter_axes(stated) else target_crs)
    if len(parsed.srids) > 1:
        raise table.build_error(0, f"its points have the SRIDs {', '.join(sorted(parsed.srids))}")
    if parsed.axes[0] == "x":
        if stated := next(
            (f"EPSG:{srid}" for srid in parsed.srids), None if crs else _read_prj(table.path)
        ):
            crs = stated
        is_in_range = (np.abs(x) <= 180) & (np.abs(y) <= 90)
        offsets = np.hypot(x - np.median(x), y - np.median(y))
        is_degrees = crs is not None and projection.parse_crs(crs).is_geographic
        is_compact = np.median(offsets) < MIN_EXTENT_M / 2 and (x % 1).any()
        if not is_degrees and not (is_compact and is_in_range.mean() >= 0.5):
            return crs or target_crs
        if not is_in_range.all():
            line = list(parsed.id_lines.values())[int(is_in_range.argmin())]
            raise table.build_error(line, "x,y is outside the range of longitude,latitude")
    elif not (crs or any(table.has_column(*COLUMN_NAMES[name]) for name in ("x", "wkt"))):
        with suppress(InputError):  # Only a .prj file in degrees can describe these columns.
            stated = _read_prj(table.path)
            if stated and not projection.is_earth_centered(projection.parse_crs(stated)):
                crs = stated
    return crs if crs and projection.parse_crs(crs).is_geographic else WGS84


def _get_prj_path(path: Path) -> Path:
    return path.with_name(path.name.removesuffix(".gz")).with_suffix(".prj")


def _read_prj(path: Path) -> str | None:
    """Return the system in the .prj file that a GIS tool wrote beside `path`."""
    prj_path = _get_prj_path(path)
    if not prj_path.is_file():
        return None
    try:
        with prj_path.open(encoding="utf-8-sig", errors="replace") as file:
            text = file.read(MAX_PRJ_LENGTH)
        code = projection.parse_crs(text).to_epsg()
    except (OSError, InputError) as error:
        raise InputError(f"{prj_path}: {error}") from None
    # Without a datum, PROJ identifies a system by its ellipsoid, which many datums share.
    return f"EPSG:{code}" if code and projection.has_known_datum(text) else text


def _choose_target_crs(
    path: Path, center: projection.Position, source_crs: str, target_crs: str | None
) -> str:
    for crs in filter(None, (source_crs, target_crs)):
        if not projection.is_in_area(crs, center):
            raise InputError(
                f"{path}: the site would be at {center}, outside the area of crs {crs[:80]!r}; "
                "check that code, and that the two coordinates are not swapped"
            )
    if target_crs is None:
        is_true = projection.has_meter_axes(source_crs) and not projection.find_distortion(
            source_crs, center
        )
        return source_crs if is_true else projection.choose_utm_zone(center)
    if distortion := projection.find_distortion(target_crs, center):
        raise InputError(
            f"{path}: crs {target_crs[:80]!r} does not fit a site at {center}: {distortion}; "
            f"its UTM zone is {projection.choose_utm_zone(center)}"
        )
    return target_crs


def _check_null_positions(
    table: Table, parsed: SiteColumns, x: Coordinates, y: Coordinates, is_degrees: bool
) -> None:
    """Exports write 0,0 for a position that was never surveyed."""
    is_null = (x == 0) & (y == 0)
    if is_null.any() if is_degrees else (is_null.all() and len(x) > 1):
        raise table.build_error(
            list(parsed.id_lines.values())[int(is_null.argmax())],
            f"{is_null.sum()} of {len(x)} detectors are at 0,0; fill in their positions",
        )


def _check_precision(table: Table, longitudes: Coordinates, latitudes: Coordinates) -> None:
    """Refuse degrees that were rounded until many detectors share a position."""
    degrees = np.array([longitudes, latitudes])
    if (np.abs(degrees - degrees.round(MAX_ROUNDED_DIGITS)) < 1e-9).all():
        position_count = np.unique(degrees, axis=1).shape[1]
        if position_count <= MAX_ROUNDED_SHARE * len(longitudes):
            raise table.build_error(
                table.header_line,
                f"the degrees have at most {MAX_ROUNDED_DIGITS} decimals, or steps of 100 m, so "
                f"{len(longitudes)} detectors share {position_count} positions; save 6 decimals",
            )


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
