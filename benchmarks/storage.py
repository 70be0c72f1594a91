"""Disk bytes, write cost, start-up and query times of the node database.

Usage: python benchmarks/storage.py [--directory DIR] [--seed N]
"""

import statistics
import tempfile
import time
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

import numpy as np
import psutil
import typer

from gammamesh.consensus.types import Entry, Write
from gammamesh.model.config.storage import StorageConfig
from gammamesh.model.reading import LogPosition
from gammamesh.protocol.codec.packed import pack_readings
from gammamesh.region.log.archive import read_archived_readings
from gammamesh.region.log.received_ranges import ReceivedRangeIndex
from gammamesh.region.log.store import SEGMENT_ENTRY_COUNT, Checkpoint, Keyframe, RegionWrite
from gammamesh.storage.database import FILE_NAME, NodeDatabase

DETECTOR_COUNT = 100
ENGINE_STATE_BYTES = 6000
CONFIG = StorageConfig()


def generate_writes(entry_count: int, seed: int) -> list[RegionWrite]:
    """Return one write a second of Poisson counts, of which 2% arrive a second late."""
    generator, ledger, writes, late = np.random.default_rng(seed), ReceivedRangeIndex(), [], []
    means = generator.uniform(22, 38, DETECTOR_COUNT)
    for index in range(1, entry_count + 1):
        readings, late = late, []
        for slot, count in enumerate(generator.poisson(means).tolist()):
            (late if generator.random() < 0.02 else readings).append((slot, index, count))
        entry = Entry(index, 1, ledger.append_packed(index, pack_readings(sorted(readings)), []))
        write = RegionWrite(0, Write(None, None, [entry]))
        if index % SEGMENT_ENTRY_COUNT == 0:
            state, engine_state = ledger.export_state(), generator.bytes(ENGINE_STATE_BYTES)
            write.checkpoint = Checkpoint(LogPosition(1, index), state, engine_state, None)
            write.keyframes = [Keyframe(index, index, state, (index - SEGMENT_ENTRY_COUNT, index))]
        writes.append(write)
    return writes


def measure_commits(
    commit: Callable[[list[RegionWrite]], None],
    writes: list[RegionWrite],
    region_count: int,
    group_size: int,
) -> str:
    copies = [
        RegionWrite(region, write.raft, write.checkpoint, write.keyframes)
        for write in writes
        for region in range(region_count)
    ]
    io_before, cpu_before = psutil.Process().io_counters(), time.process_time()
    for start in range(0, len(copies), group_size):
        commit(copies[start : start + group_size])
    cpu_s, io = time.process_time() - cpu_before, psutil.Process().io_counters()
    return (
        f"{region_count} regions, {group_size} writes a commit, per entry: "
        f"{1e6 * cpu_s / len(copies):.0f} us CPU, "
        f"{(io.write_chars - io_before.write_chars) / len(copies):.0f} B to the kernel, "
        f"{(io.write_bytes - io_before.write_bytes) / len(copies):.0f} B to the disk"
    )


def print_duration(label: str, action: Callable[[], object]) -> None:
    durations_ms = []
    for _ in range(9):
        start = time.perf_counter()
        action()
        durations_ms.append(1e3 * (time.perf_counter() - start))
    print(
        f"{label}: median {statistics.median(durations_ms):.1f} ms, max {max(durations_ms):.1f} ms"
    )


def measure_full_archive(directory: Path, writes: list[RegionWrite]) -> None:
    """The oldest hour is real. The rest of the 30 days are relabelled copies of one segment."""
    with closing(NodeDatabase.open(directory, "", CONFIG)) as database:
        database.commit(writes)
        store = database.get_store(0)
        template = store.read_segments(1000, 1000)[0]
        segments = [
            template._replace(
                first_index=start + 1,
                last_index=start + SEGMENT_ENTRY_COUNT,
                first_s=start,
                last_s=start + SEGMENT_ENTRY_COUNT,
            )
            for start in range(len(writes), 30 * 86_400, SEGMENT_ENTRY_COUNT)
        ]
        for start in range(0, len(segments), 100):
            database.commit([RegionWrite(0, segments=segments[start : start + 100])])
        print_duration("60 s of readings", lambda: read_archived_readings(store, 900, 959))
        print_duration("1 hour of readings", lambda: read_archived_readings(store, 1, 3600))
        print_duration("segment look-up", lambda: store.find_segment((1, 1000)))
    size = (directory / FILE_NAME).stat().st_size
    print(f"30 days: {size / 1e6:.0f} MB, {8 * size / 30 / 86_400 / DETECTOR_COUNT:.2f} bits each")

    def start_node() -> None:
        with closing(NodeDatabase.open(directory, "", CONFIG)) as database:
            database.get_store(0).load()
            database.get_store(0).get_gaps()

    print_duration("open, load and list gaps", start_node)


def main(directory: Path | None = None, seed: int = 1) -> None:
    writes = generate_writes(15 * SEGMENT_ENTRY_COUNT, seed)
    print(f"entry: {statistics.mean(len(w.raft.entries[0].data) for w in writes):.1f} B")
    with tempfile.TemporaryDirectory(dir=directory) as root:
        for region_count, group_size, entry_count in ((1, 1, 3840), (50, 1, 512), (50, 10, 512)):
            path = Path(root, f"{region_count}-{group_size}")
            with closing(NodeDatabase.open(path, "", CONFIG)) as database:
                print(
                    measure_commits(database.commit, writes[:entry_count], region_count, group_size)
                )
        measure_full_archive(Path(root, "archive"), writes)


if __name__ == "__main__":
    typer.run(main)
