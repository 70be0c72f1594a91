"""Log layouts that lost to the shared journal. See journal/storage-layout.md.

Usage: python -m experiments.storage_layouts
"""

import tempfile
import zlib
from contextlib import closing
from functools import partial
from pathlib import Path
from unittest.mock import patch

from benchmarks.storage import CONFIG, generate_writes, measure_commits
from gammamesh.region.log.store import RegionWrite
from gammamesh.storage import sqlite_file
from gammamesh.storage.database import NodeDatabase
from gammamesh.storage.sqlite_file import FileFormat, SqliteFile

KEYED_FORMAT = FileFormat(
    1,
    "CREATE TABLE log (region, log_index, term, checksum, data, PRIMARY KEY (region, log_index)) "
    "WITHOUT ROWID;",
)


def commit_keyed_rows(file: SqliteFile, writes: list[RegionWrite]) -> None:
    """One row per entry, clustered by region. The rows are the archive; no checkpoint is stored."""
    rows = [
        (write.region, index, term, zlib.crc32(data), data)
        for write in writes
        for index, term, data in write.raft.entries
    ]
    with file.writer as connection:
        connection.execute("BEGIN")
        connection.executemany("REPLACE INTO log VALUES (?, ?, ?, ?, ?)", rows)


def main() -> None:
    writes = generate_writes(512, seed=2)
    for region_count, group_size in ((1, 1), (50, 10)):
        for page_size in (4096, 1024):
            pragmas = sqlite_file.PRAGMAS.replace("page_size = 1024", f"page_size = {page_size}")
            with (
                patch.object(sqlite_file, "PRAGMAS", pragmas),
                tempfile.TemporaryDirectory() as root,
                closing(SqliteFile.open(Path(root, "keyed.sqlite"), KEYED_FORMAT, "")) as file,
                closing(NodeDatabase.open(Path(root), "", CONFIG)) as database,
            ):
                commits = {"keyed": partial(commit_keyed_rows, file), "journal": database.commit}
                for name, commit in commits.items():
                    result = measure_commits(commit, writes, region_count, group_size)
                    print(f"{name}, {page_size} B pages, {result}")


if __name__ == "__main__":
    main()
