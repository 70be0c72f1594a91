"""Count files: .npy arrays, or CSV and Parquet tables in wide or long format."""

import re
from collections.abc import Sequence
from pathlib import Path

from gammamesh.model.errors import InputError
from gammamesh.model.site import Site
from gammamesh.planning.files.counts.count_log import ArrayLog, CountLog, Counts
from gammamesh.planning.files.counts.format import CountFormat as CountFormat

SUFFIXES = (".npy", ".csv", ".tsv", ".gz", ".parquet", ".pq")
"""Of the files that are read in a directory."""


def open_counts(
    paths: Sequence[Path], site: Site, count_format: CountFormat | None = None
) -> CountLog:
    """Return the counts of `paths`. Tables merge by time; arrays follow one another."""
    count_format = count_format or CountFormat()
    paths = [file for path in paths for file in _list_files(path)]
    arrays = [path for path in paths if path.suffix.lower() == ".npy"]
    if not arrays:
        # Only a process that reads tables loads their library.
        from gammamesh.planning.files.counts.importer import Importer

        return Importer(paths, site, count_format).import_tables()
    if len(arrays) < len(paths):
        raise InputError(f"{arrays[0]}: has no timestamps, so it cannot be merged with tables")
    if (count_format.interval_s or 1) > 1 or count_format.unit == "cpm":
        raise InputError(f"{arrays[0]}: holds one count a second; the options are for tables")
    return ArrayLog(arrays, len(site.ids))


def read_counts(path: Path, site: Site) -> tuple[int, Counts]:
    """Return (first_s, counts [seconds, detectors] in site order) of a file that fits in memory."""
    log = open_counts([path], site)
    return log.first_s, log.read_seconds(log.first_s, log.end_s)


def _list_files(path: Path) -> list[Path]:
    """Return `path`, or the count files below it in name order, with day2 before day10."""
    if not path.is_dir():
        return [path]
    files = [file for file in path.rglob("[!.]*") if file.suffix.lower() in SUFFIXES]
    if not files:
        raise InputError(f"{path}: holds no file that ends in {', '.join(SUFFIXES)}")
    return sorted(
        (file for file in files if not file.is_dir()),
        key=lambda file: re.sub(r"\d+", lambda number: number[0].zfill(20), str(file)),
    )
