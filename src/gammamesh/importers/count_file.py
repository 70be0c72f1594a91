"""Count files: .npy arrays, or CSV and Parquet tables in wide or long format."""

import os
import re
from collections.abc import Iterator, Sequence
from pathlib import Path

from gammamesh.importers.counts.count_log import ArrayLog, CountLog, Counts
from gammamesh.importers.counts.format import CountFormat as CountFormat
from gammamesh.model.errors import InputError
from gammamesh.model.site import Site

SUFFIXES = (".npy", ".csv", ".tsv", ".gz", ".parquet", ".pq")
"""Of the files that are read in a directory."""
MAX_LISTED_FILE_COUNT = 5


def open_counts(
    paths: Sequence[Path], site: Site, count_format: CountFormat | None = None
) -> CountLog:
    """Return the counts of `paths`. Tables merge by time; arrays follow one another."""
    count_format = count_format or CountFormat()
    listings = [_list_files(path) for path in paths]
    log = _open_files([file for files, _ in listings for file in files], site, count_format)
    if others := [str(file) for _, files in listings for file in files]:
        names = ", ".join(others[:MAX_LISTED_FILE_COUNT]) + ", ..." * (
            len(others) > MAX_LISTED_FILE_COUNT
        )
        log.notes.append(
            f"Empty, inaccessible or of another type, so not read ({len(others):,}): {names}"
        )
    return log


def _open_files(paths: Sequence[Path], site: Site, count_format: CountFormat) -> CountLog:
    arrays = [path for path in paths if path.suffix.lower() == ".npy"]
    if not arrays:
        # Only a process that reads tables loads their library.
        from gammamesh.importers.counts.importer import Importer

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


def _list_files(path: Path) -> tuple[list[Path], list[Path]]:
    """Return `path` or the count files below it, with day2 before day10, and the other files."""
    if not path.is_dir():
        return [path], []
    count_files: list[Path] = []
    others: list[Path] = []
    for file in sorted(_walk_files(path, set()), key=_pad_numbers):
        # Log rotation leaves empty tables. An empty array would shift those after it.
        is_empty = file.suffix != ".npy" and file.exists() and not file.stat().st_size
        (count_files if file.suffix.lower() in SUFFIXES and not is_empty else others).append(file)
    if not count_files:
        raise InputError(f"{path}: holds no file that ends in {', '.join(SUFFIXES)}")
    return count_files, others


def _walk_files(directory: Path, visited: set[Path]) -> Iterator[Path]:
    """Yield the files and the inaccessible directories, such as lost+found, that are not hidden.

    Follow links, but enter each directory only once.
    """
    if directory.resolve() in visited:
        return
    visited.add(directory.resolve())
    try:
        paths = sorted(directory.iterdir(), key=lambda path: (path.is_symlink(), path))
    except OSError as error:
        raise InputError(f"{directory}: {error.strerror}") from None
    for path in paths:
        if path.is_dir() and os.access(path, os.R_OK | os.X_OK):
            yield from _walk_files(path, visited)
        elif not path.name.startswith("."):
            yield path


def _pad_numbers(path: Path) -> str:
    return re.sub(r"\d+", lambda number: number[0].zfill(20), str(path))
