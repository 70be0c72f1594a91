"""Writes a period of the archive as the site, count and configuration files of `replay`."""

import csv
import heapq
import itertools
from collections.abc import Iterator, Sequence
from pathlib import Path
from tempfile import TemporaryFile
from typing import Any, BinaryIO, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from gammamesh.importers.counts.format import is_too_sparse
from gammamesh.importers.formulas import escape_formula
from gammamesh.importers.site_file import write_site
from gammamesh.model.citations import shift_batches
from gammamesh.model.config import Config
from gammamesh.model.errors import InputError
from gammamesh.model.intervals import Interval
from gammamesh.model.plan import DeskPlan
from gammamesh.model.reading import NO_READING
from gammamesh.model.record import build_decision_record
from gammamesh.model.site import DetectorSpec, RegionLayout, Site
from gammamesh.planning.topology.network import list_active_specs
from gammamesh.runtime.archive_reader import ArchiveReader, Block, DatedDecision

MAX_CALIBRATION_S = 1800
ONSET_MARGIN_S = 15
"""A source's logged onset can be this late."""


class ReplayPeriod(NamedTuple):
    """The counts that one `replay` takes.

    `quiet_s` counts the first seconds before any logged incident, up to MAX_CALIBRATION_S.
    """

    file_name: str
    span_s: Interval
    incident_ids: list[str]
    quiet_s: int


class ExportSummary(NamedTuple):
    """`earlier_count` of the readings are in the files of seconds that passed twice."""

    span_s: Interval
    detector_count: int
    reading_count: int
    earlier_count: int
    periods: list[ReplayPeriod]

    @property
    def incident_ids(self) -> list[str]:
        return list(dict.fromkeys(item for period in self.periods for item in period.incident_ids))


class _SavedBlocks(NamedTuple):
    """Each block's span, and its number of readings [blocks, columns]."""

    spans_s: list[Interval]
    reading_counts: NDArray[np.int64]

    @property
    def span_s(self) -> Interval:
        return self.spans_s[0][0], self.spans_s[-1][1]


def write_export(
    directory: Path,
    reader: ArchiveReader,
    desk: DeskPlan,
    regions: Sequence[int],
    config: Config,
    period_s: Interval,
) -> ExportSummary:
    """Write site.csv, counts.csv, config.toml and the decisions.jsonl of `regions`.

    Where site time passed twice, counts-earlier-N.csv has the counts of the Nth last earlier pass.
    If gaps are too long for one replay, counts-period-N.csv repeats each part of counts.csv.
    """
    directory.mkdir(parents=True, exist_ok=True)
    # The columns depend on all blocks, so the blocks wait in a file.
    with TemporaryFile(dir=directory) as scratch:
        passes: list[_SavedBlocks] = []
        while saved := _save_blocks(scratch, reader.read_blocks(period_s, len(passes))):
            passes.append(saved)
        if not passes:
            raise InputError("the nodes hold no reading of that period")
        columns = _select_columns(reader, passes[0].reading_counts.sum(axis=0).tolist())
        site = _build_site([reader.specs[column] for column in columns], desk.crs)
        files = {
            f"counts-earlier-{pass_index}.csv" if pass_index else "counts.csv": saved
            for pass_index, saved in enumerate(passes)
        }
        _write_count_files(directory, site, columns, scratch, files)
        files = {"counts.csv": passes[0]}
        if len(parts := _split_at_gaps(passes[0], len(columns))) > 1:
            files = {f"counts-period-{number}.csv": part for number, part in enumerate(parts, 1)}
            _write_count_files(directory, site, columns, scratch, files)
    write_site(directory / "site.csv", site)
    planned_count = sum(len(list_active_specs(layout)) for layout in desk.layouts)
    _write_config(directory / "config.toml", config, min(len(columns) / planned_count, 1.0))
    logs = [_select_decisions(reader.read_decisions(region), period_s) for region in regions]
    decisions = list(heapq.merge(*logs, key=lambda item: item.corrected.time_s))
    records = [_build_record(item, desk.layouts[item.published.region]) for item in decisions]
    (directory / "decisions.jsonl").write_bytes(msgspec.json.Encoder().encode_lines(records))
    reading_counts = [int(saved.reading_counts.sum()) for saved in passes]
    return ExportSummary(
        passes[0].span_s,
        len(columns),
        sum(reading_counts),
        sum(reading_counts[1:]),
        [_describe_period(name, saved.span_s, logs) for name, saved in files.items()],
    )


def _describe_period(
    file_name: str, span_s: Interval, logs: list[list[DatedDecision]]
) -> ReplayPeriod:
    counted = itertools.chain(*(_select_decisions(log, span_s) for log in logs))
    sources = [source for item in counted for source in item.corrected.sources]
    onset_s = min((source.onset_s - ONSET_MARGIN_S for source in sources), default=span_s[1])
    quiet_s = onset_s - span_s[0] if sources else (onset_s - span_s[0]) // 2
    incident_ids = list(dict.fromkeys(source.incident for source in sources))
    return ReplayPeriod(file_name, span_s, incident_ids, min(max(quiet_s, 0), MAX_CALIBRATION_S))


def _split_at_gaps(saved: _SavedBlocks, detector_count: int) -> list[_SavedBlocks]:
    """Divide `saved` at its longest gaps, until `replay` accepts each part."""
    (first_s, last_s), (spans_s, reading_counts) = saved.span_s, saved
    filled_s = int(reading_counts.sum(axis=0).max())
    if len(spans_s) == 1 or not is_too_sparse(last_s - first_s, filled_s, detector_count):
        return [saved]
    index = max(range(1, len(spans_s)), key=lambda at: spans_s[at][0] - spans_s[at - 1][1])
    return [
        part
        for rows in (slice(index), slice(index, None))
        for part in _split_at_gaps(
            _SavedBlocks(spans_s[rows], reading_counts[rows]), detector_count
        )
    ]


def _save_blocks(file: BinaryIO, blocks: Iterator[Block]) -> _SavedBlocks | None:
    """Append `blocks` to `file`. Return None if there are none."""
    spans_s, reading_counts = [], []
    for times_s, counts in blocks:
        np.save(file, times_s)
        np.save(file, counts)
        reading_counts.append((counts >= 0).sum(axis=0))
        spans_s.append((int(times_s[0]), int(times_s[-1])))
    return _SavedBlocks(spans_s, np.array(reading_counts)) if spans_s else None


def _select_columns(reader: ArchiveReader, reading_counts: list[int]) -> list[int]:
    """Return the columns with readings, and those of silent detectors that were installed then.

    Columns are in order of installation, so one before a column with readings already existed.
    """
    last_column = max(column for column, count in enumerate(reading_counts) if count)
    return [
        column
        for column, spec in enumerate(reader.specs[: last_column + 1])
        if reading_counts[column] or (not spec.retired and reader.stores[spec.region])
    ]


def _build_site(specs: list[DetectorSpec], crs: str | None) -> Site:
    """A detector that moved during the period has the id `<id>@<index>` at its earlier position."""
    latest = {spec.id: spec for spec in sorted(specs, key=lambda spec: spec.index)}
    ids = tuple(spec.id if latest[spec.id] is spec else f"{spec.id}@{spec.index}" for spec in specs)
    x_m, y_m, height_m, efficiency = np.array(
        [(spec.x_m, spec.y_m, spec.height_m, spec.efficiency) for spec in specs]
    ).T
    masts, places = zip(*((spec.mast, spec.place) for spec in specs), strict=True)
    yards = tuple(spec.is_yard for spec in specs)
    return Site(
        ids, x_m, y_m, height_m, crs, efficiency=efficiency, masts=masts, places=places, yards=yards
    )


def _write_count_files(
    directory: Path,
    site: Site,
    columns: list[int],
    scratch: BinaryIO,
    files: dict[str, _SavedBlocks],
) -> None:
    """`files` are in the order of their blocks, from the start of `scratch` on."""
    scratch.seek(0)
    for name, saved in files.items():
        blocks = ((np.load(scratch), np.load(scratch)) for _ in saved.spans_s)
        _write_counts(directory / name, site, columns, blocks)


def _write_counts(path: Path, site: Site, columns: list[int], blocks: Iterator[Block]) -> None:
    row_format = ",".join(["%d"] * (len(columns) + 1)) + "\n"
    with path.open("w", encoding="utf-8", newline="") as file:
        csv.writer(file, lineterminator="\n").writerow(["time_s", *map(escape_formula, site.ids)])
        for times_s, counts in blocks:
            for time_s, row in zip(times_s.tolist(), counts[:, columns], strict=True):
                file.write((row_format % (time_s, *row.tolist())).replace(str(NO_READING), ""))


def _write_config(path: Path, config: Config, budget_share: float) -> None:
    """A part of the site gets its part of the false-alarm budget, which keeps its thresholds."""
    budget = config.detection.false_alarms_per_week * budget_share
    tables = {
        "detection": msgspec.structs.replace(config.detection, false_alarms_per_week=budget),
        "planner": config.planner,
    }
    path.write_text(
        "".join(
            f"{table}.{key} = {msgspec.json.encode(value).decode()}\n"
            for table, section in tables.items()
            for key, value in msgspec.structs.asdict(section).items()
            if value is not None
        )
    )


def _select_decisions(log: list[DatedDecision], period_s: Interval) -> list[DatedDecision]:
    """Return the part of `log` that spans `period_s`, from the decision that stood at its start.

    A decision is in the period by its published or its corrected time. Neither need ascend.
    """
    first_s, last_s = period_s
    indexes = [
        index
        for index, versions in enumerate(log)
        if any(first_s <= decision.time_s <= last_s for decision in versions)
    ]
    if not indexes:
        return [item for item in log if item.corrected.time_s < first_s][-1:]
    return log[max(indexes[0] - 1, 0) : indexes[-1] + 1]


def _build_record(decision: DatedDecision, layout: RegionLayout) -> dict[str, Any]:
    """Adding `time_shift_s` to the record's times gives the seconds of the exported counts.

    If some of its batches have another shift, `corrected_batches` has the seconds of all of them.
    """
    published, corrected = decision
    if published.split_count > len(layout.earlier_bounds_m):
        raise InputError(
            f"--plan predates a split of region {layout.region}; pass the current revision"
        )
    record = build_decision_record(published, layout)
    shift_s = record["time_shift_s"] = corrected.time_s - published.time_s
    if corrected.batches != shift_batches(published.batches, shift_s):
        record["corrected_batches"] = build_decision_record(corrected, layout)["batches"]
    return record
