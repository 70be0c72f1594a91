"""A history's directory. Recorders on several machines add files of their own.

    manifest.json               the `Manifest`
    truth.npz                   the true counts [seconds from start_s, detectors]
    events-NAME.jsonl           one `Event` a line
    stamps-NAME.npz             the `Stamps` of a detector host
    log-REGION-RANK.npz         a `ReplicaLog`

The checksums of the .npz files are those of the ZIP format.
"""

import re
import threading
import zipfile
import zlib
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import ArrayLike

from gammamesh.evaluation.history.events import FORMAT_VERSION, AnyEvent, Event, Manifest
from gammamesh.evaluation.history.tables import Integers, ReplicaLog, Stamps
from gammamesh.model.errors import InputError


@dataclass(frozen=True)
class History:
    """`logs[region]` maps each rank whose disk was readable to its content."""

    manifest: Manifest
    true_counts: Integers
    events: list[AnyEvent]
    stamps: Stamps
    logs: dict[int, dict[int, ReplicaLog]]


class EventWriter:
    """Appends the events of many threads to one file."""

    def __init__(self, directory: Path, name: str) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self._file = (directory / f"events-{name}.jsonl").open("ab", buffering=0)
        self._lock = threading.Lock()

    def write_event(self, event: Event) -> None:
        line = msgspec.json.encode(event) + b"\n"
        with self._lock:
            if not self._file.closed:
                self._file.write(line)

    def close(self) -> None:
        """Events of threads that are still running are dropped from now on."""
        with self._lock:
            self._file.close()


def write_truth(directory: Path, manifest: Manifest, true_counts: ArrayLike) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    (directory / "manifest.json").write_bytes(msgspec.json.encode(manifest))
    np.savez_compressed(directory / "truth.npz", counts=np.asarray(true_counts, np.int32))


def write_stamps(directory: Path, name: str, stamps: Stamps) -> None:
    _write_table(directory / f"stamps-{name}.npz", stamps)


def write_log(directory: Path, region: int, rank: int, log: ReplicaLog) -> None:
    _write_table(directory / f"log-{region}-{rank}.npz", log)


def read_history(directory: Path) -> History:
    manifest_path = directory / "manifest.json"
    try:
        document = msgspec.json.decode(manifest_path.read_bytes(), type=dict)
        if (version := document.get("version", FORMAT_VERSION)) != FORMAT_VERSION:
            raise InputError(f"{manifest_path}: version {version}, not {FORMAT_VERSION}")
        manifest = msgspec.convert(document, Manifest, str_keys=True)
    except (OSError, msgspec.DecodeError) as error:
        raise InputError(f"{manifest_path}: not a history's manifest: {error}") from None
    tables = [_read_arrays(path) for path in sorted(directory.glob("stamps-*.npz"))]
    if not tables:
        raise InputError(f"{directory}: holds no stamps-*.npz; the run did not finish")
    stamps = Stamps(*map(np.concatenate, zip(*tables, strict=True)))
    logs: dict[int, dict[int, ReplicaLog]] = defaultdict(dict)
    for path in directory.glob("log-*.npz"):
        region, rank = map(int, re.findall(r"\d+", path.stem))
        logs[region][rank] = ReplicaLog(*_read_arrays(path))
    return History(
        manifest,
        _read_arrays(directory / "truth.npz")[0],
        [event for path in sorted(directory.glob("events-*")) for event in _read_events(path)],
        stamps.select_rows(np.argsort(stamps.keys, kind="stable")),
        dict(logs),
    )


def _write_table(path: Path, table: Stamps | ReplicaLog) -> None:
    """All columns but the counts are stored as differences, which compress several times better."""
    path.parent.mkdir(parents=True, exist_ok=True)
    columns = {}
    for name, column in table._asdict().items():
        differences = column if name == "counts" else np.diff(column, prepend=0)
        columns[name] = differences.astype(np.int64 if name == "keys" else np.int32)
    np.savez_compressed(path, **columns)


def _read_arrays(path: Path) -> list[Integers]:
    try:
        with np.load(path) as file:
            columns = {name: file[name] for name in file.files}
    except (OSError, ValueError, zipfile.BadZipFile, zlib.error) as error:
        raise InputError(f"{path}: {error}") from None
    # A difference may have wrapped around in 32 bits, so its sum must too.
    return [
        (column if name == "counts" else column.cumsum(dtype=column.dtype)).astype(np.int64)
        for name, column in columns.items()
    ]


def _read_events(path: Path) -> list[AnyEvent]:
    decoder, events = msgspec.json.Decoder(AnyEvent), []
    with path.open("rb") as file:
        for line_number, line in enumerate(file, 1):
            try:
                events.append(decoder.decode(line))
            except msgspec.DecodeError as error:
                raise InputError(f"{path}, line {line_number}: {error}") from None
    return events
