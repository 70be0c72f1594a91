"""Options and loaders of the commands that read site and count files."""

from collections.abc import Sequence
from functools import partial
from pathlib import Path
from typing import Annotated

import typer

from gammamesh.importers import site_columns
from gammamesh.importers.count_file import open_counts
from gammamesh.importers.counts import format as count_format
from gammamesh.importers.counts.count_log import CountLog
from gammamesh.importers.counts.format import MAX_INTERVAL_S, CountFormat, CountUnit, DateOrder
from gammamesh.importers.site_file import read_site
from gammamesh.model.errors import InputError
from gammamesh.model.site import Site

FIELDS = (*site_columns.COLUMN_NAMES, *count_format.COLUMN_NAMES)
PANEL = "Input files"

CrsOption = Annotated[
    str | None,
    typer.Option(
        help="The site file's coordinate system, such as EPSG:32631.", rich_help_panel=PANEL
    ),
]
ColumnsOption = Annotated[
    list[str] | None,
    typer.Option(
        "--column",
        metavar="FIELD=NAME",
        help=f"Read FIELD from column NAME. Fields: {', '.join(FIELDS)}.",
        rich_help_panel=PANEL,
    ),
]
IntervalOption = Annotated[
    int | None,
    typer.Option(
        min=1,
        max=MAX_INTERVAL_S,
        help="The seconds that a logged value covers. Default: from the timestamps.",
        rich_help_panel=PANEL,
    ),
]
UnitOption = Annotated[
    CountUnit | None,
    typer.Option(
        help="What a logged value is. Default: from the values' dispersion.", rich_help_panel=PANEL
    ),
]
TimeZoneOption = Annotated[
    str | None,
    typer.Option(
        metavar="ZONE",
        help="The zone of timestamps that state none, such as Europe/Amsterdam, UTC or +01:00.",
        rich_help_panel=PANEL,
    ),
]
DateOrderOption = Annotated[
    DateOrder | None,
    typer.Option(
        help="The order in dates such as 01/02/2026. Default: the only one that fits all dates.",
        rich_help_panel=PANEL,
    ),
]

print_note = partial(typer.echo, err=True)


def load_site(
    path: Path, crs: str | None, columns: Sequence[str] | None, target_crs: str | None = None
) -> Site:
    """Read a site file, and print where it is on stderr."""
    mapping = _parse_columns(columns)
    return read_site(path, crs, mapping, target_crs=target_crs, report_note=print_note)


def load_counts(
    paths: Sequence[Path],
    site: Site,
    columns: Sequence[str] | None,
    interval_s: int | None,
    unit: CountUnit | None,
    time_zone: str | None = None,
    date_order: DateOrder | None = None,
    head_s: int | None = None,
    *,
    is_partial: bool = False,
) -> CountLog:
    """Open count files, and print how they were read on stderr."""
    options = CountFormat(
        _parse_columns(columns), interval_s, unit, time_zone, date_order, head_s, is_partial
    )
    log = open_counts(paths, site, options)
    for note in log.notes:
        print_note(note)
    return log


def find_start_time(log: CountLog, paths: Sequence[Path], calibration_s: int, verb: str) -> int:
    """Return the first second after the calibration, which must leave some to `verb`."""
    if log.first_s + calibration_s >= log.end_s:
        raise InputError(
            f"{paths[-1]}: the counts have {log.end_s - log.first_s} seconds, so --calibration-s "
            f"{calibration_s} leaves none to {verb}"
        )
    return log.first_s + calibration_s


def _parse_columns(columns: Sequence[str] | None) -> dict[str, str]:
    mapping = {}
    for text in columns or ():
        field, separator, name = text.partition("=")
        if not separator or field not in FIELDS:
            raise InputError(
                f"--column {text}: expected FIELD=NAME with a FIELD of {', '.join(FIELDS)}"
            )
        mapping[field] = name
    return mapping
