"""Time and peak memory of the count import, by format and size.

python benchmarks/count_import.py DIRECTORY --detectors 20000 --seconds 3600 --format wide.csv
"""

import argparse
import multiprocessing
import resource
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np

from gammamesh.importers.count_file import open_counts
from gammamesh.model.site import Site

FORMATS = ("wide.csv", "wide.parquet", "long.csv", "long.csv.gz", "long.parquet")
FIRST_S = 1_772_373_900
BLOCK_READING_COUNT = 1 << 22


def build_site(detector_count: int) -> Site:
    zeros = np.zeros(detector_count)
    return Site(tuple(f"d{row}" for row in range(detector_count)), zeros, zeros, zeros)


def draw_blocks(options: argparse.Namespace) -> Iterator[tuple[np.ndarray, np.ndarray]]:
    """Yield (times_s, sums [rows, detectors])."""
    generator = np.random.default_rng(0)
    times_s = FIRST_S + np.arange(0, options.seconds, options.interval_s)
    step = BLOCK_READING_COUNT // options.detectors
    for block_s in np.split(times_s, range(step, len(times_s), step)):
        yield block_s, generator.poisson(30 * options.interval_s, (len(block_s), options.detectors))


def write_file(path: Path, options: argparse.Namespace) -> None:
    """Long files have Unix milliseconds with 0.2 s of jitter."""
    import pyarrow as pa
    import pyarrow.csv
    import pyarrow.parquet

    ids, generator, writer = build_site(options.detectors).ids, np.random.default_rng(1), None
    with pa.output_stream(path) as stream:
        for times_s, sums in draw_blocks(options):
            columns = {"time_s": times_s, **dict(zip(ids, sums.T, strict=True))}
            if "long" in path.name:
                times_ms = 1000 * times_s[:, None] + generator.integers(-200, 200, sums.shape)
                names = pa.array(ids).take(np.tile(np.arange(len(ids)), len(sums)))
                columns = {
                    "timestamp": times_ms.ravel(),
                    "detector_id": names,
                    "count": sums.ravel(),
                }
            table = pa.table(columns)
            is_parquet = path.suffix == ".parquet"
            writer_type = pyarrow.parquet.ParquetWriter if is_parquet else pyarrow.csv.CSVWriter
            writer = writer or writer_type(stream, table.schema)
            writer.write_table(table)
        writer.close()


def measure_import(path: Path, options: argparse.Namespace) -> None:
    started_s, started_cpu_s = time.perf_counter(), time.process_time()
    log = open_counts([path], build_site(options.detectors))
    total = sum(
        int(log.read_seconds(first_s, first_s + 512).sum())
        for first_s in range(log.first_s, log.end_s, 512)
    )
    wall_s, cpu_s = time.perf_counter() - started_s, time.process_time() - started_cpu_s
    peak_mb = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024
    assert total == sum(int(sums.sum()) for _, sums in draw_blocks(options))
    print(
        f"{path.name}: {path.stat().st_size / 1e6:,.0f} MB, {wall_s:.2f} s, {cpu_s:.2f} CPU s, "
        f"{cpu_s / options.seconds / options.detectors * 1e9:.0f} ns a count, {peak_mb:.0f} MB peak"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="keeps the generated files")
    parser.add_argument("--detectors", type=int, default=20_000)
    parser.add_argument("--seconds", type=int, default=600)
    parser.add_argument("--interval-s", type=int, default=1)
    parser.add_argument("--format", choices=FORMATS, action="append")
    options = parser.parse_args()
    for name in options.format or FORMATS:
        path = (
            options.directory / f"{options.detectors}x{options.seconds}-{options.interval_s}-{name}"
        )
        # Separate processes keep the writer's memory out of the measurement.
        for step in [measure_import] if path.exists() else [write_file, measure_import]:
            process = multiprocessing.Process(target=step, args=(path, options))
            process.start()
            process.join()


if __name__ == "__main__":
    main()
