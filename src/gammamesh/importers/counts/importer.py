"""Imports count tables in three passes: sort by detector, infer the format, split into seconds.

Rows of over a second pass the cleaning stage before the split.
"""

import re
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from datetime import UTC, datetime
from itertools import islice
from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple

import numpy as np

from gammamesh.importers.counts import exposures, timing, units
from gammamesh.importers.counts.cells import Times
from gammamesh.importers.counts.clock_steps import find_clock_step
from gammamesh.importers.counts.count_log import DroppedReadings, LoggedFault
from gammamesh.importers.counts.exposures import Readings
from gammamesh.importers.counts.format import (
    MAX_INTERVAL_S,
    CountFormat,
    CountUnit,
    is_too_sparse,
)
from gammamesh.importers.counts.layout import START_LABELS
from gammamesh.importers.counts.reader import CountReader
from gammamesh.importers.counts.spool import Series, Spool
from gammamesh.importers.counts.stated_units import StatedUnits
from gammamesh.importers.counts.table_log import TableLog
from gammamesh.importers.counts.timing import ReadingError, SpacingError
from gammamesh.model.errors import InputError
from gammamesh.model.reading import NO_READING
from gammamesh.model.site import Site
from gammamesh.model.status import FAULT_DESCRIPTIONS

if TYPE_CHECKING:
    from gammamesh.importers.counts.row_cleaner import RowCleaner

SURVEY_TIME_COUNT = 128
SAMPLE_DETECTOR_COUNT = 200
"""These bound the seconds without a row, which take as long to score as others."""
MIN_UNIX_TIME_S = 10**8
SITE_WIDE_SHARE = 0.75
MAX_LISTED_ID_COUNT = 10
UPLOAD_PATTERN = re.compile("creat|upload|receiv|insert|ingest|server", re.IGNORECASE)


class DetectorSample(NamedTuple):
    """One detector's first timestamps and interval. Only some detectors' values are sampled."""

    times_s: Times
    interval_s: float | None
    has_fractions: bool
    unit_sample: units.Sample | None
    example_s: float
    stated_s: int | None


class Importer:
    def __init__(self, paths: Sequence[Path], site: Site, count_format: CountFormat) -> None:
        self._site, self._format = site, count_format
        self._label = ", ".join(map(str, paths[:3])) + (", ..." if len(paths) > 3 else "")
        self._reader = CountReader(paths, site, count_format)
        self._ids = self._reader.ids
        self._spool = Spool(len(site.ids))
        self._stated_units = StatedUnits(len(site.ids))
        self._min_s, self._max_s = np.inf, -np.inf
        self._has_long_table = False
        self._overlap_ids: list[str] = []

    def import_tables(self) -> TableLog:
        for batch in self._reader.read_batches():
            self._spool.add_batch(batch)
            self._stated_units.add_batch(batch)
            self._has_long_table |= batch.values.ndim == 1
            if (times_s := batch.times_s).size:
                self._min_s = min(self._min_s, times_s.min())
                self._max_s = max(self._max_s, times_s.max())
        samples = self._sample_detectors()
        silent_ids = self._list_silent_ids(samples)
        groups = self._group_detectors(samples)
        kinds = self._choose_units(samples, groups)
        self._check_span(groups)
        # Alignment moves a reading by up to an interval.
        margin_s = 2 * max(max(group.interval_s, kind.exposure_s) for group, kind in kinds.items())
        log = TableLog(
            int(self._min_s) - margin_s, int(self._max_s) + margin_s, len(self._site.ids)
        )
        formats = self._add_detectors(log, samples, groups, kinds)
        log.notes += [_describe_format(*key, count) for key, count in formats.most_common()]
        log.max_interval_s = max(group.interval_s for group in kinds)
        log.notes += self._describe_faults(log.faults, len(samples))
        if log.dropped:
            log.notes.append(self._describe_dropped(log.dropped))
        for label, ids in (
            ("Without readings", silent_ids),
            ("Not in the site file, so ignored", list(self._ids.unknown_ids)),
            ("Columns that are not read", list(self._reader.unread_columns)),
            ("Some of their readings overlap, and the later ones are used", self._overlap_ids),
        ):
            if ids:
                log.notes.append(f"{label} ({len(ids):,}): {_format_ids(ids)}")
        log.notes += self._reader.notes
        log.notes += _describe_times(list(self._reader.time_names), log.max_interval_s)
        log.zone = self._reader.get_zone()
        return log

    def _sample_detectors(self) -> dict[int, DetectorSample]:
        samples = {}
        sample_counts: Counter[object] = Counter()
        for series in self._spool.read_series():
            with self._locate_errors(detector := series.detector):
                series = exposures.select_readings(series)
            interval_s = self._format.interval_s or timing.estimate_interval(*series[1:3])
            _, times_s, values, durations_s = _remove_filler_rows(series, interval_s or 1)
            stated_s = None if durations_s is None else max(round(np.median(durations_s)), 1)
            has_fractions = values.dtype.kind == "f" and bool((values % 1).any())
            key = (round(interval_s or 0), self._get_named_unit(detector), has_fractions)
            unit_sample, example_s = (
                None,
                times_s[np.argmax(values % 1 != 0) if has_fractions else 0],
            )
            if sample_counts[key] < SAMPLE_DETECTOR_COUNT and values.max() != NO_READING:
                sample_counts[key] += 1
                unit_sample = units.measure_sample(
                    values[values != NO_READING][: units.SAMPLE_VALUE_COUNT]
                )
            first_times_s = times_s[:SURVEY_TIME_COUNT].copy()
            samples[detector] = DetectorSample(
                first_times_s, interval_s, has_fractions, unit_sample, example_s, stated_s
            )
        return samples

    def _get_named_unit(self, detector: int) -> CountUnit | None:
        named = self._stated_units.list_units(detector)
        if len(named) > 1 and not self._format.unit:
            raise self._build_unit_error(detector, named[1], f"in {named[1]} here", named[0])
        return named[0] if named else None

    def _check_unstated_unit(self, detector: int, group: units.Group) -> None:
        unit, interval_s = group.named_unit, group.stated_s or group.interval_s
        if (
            unit
            and not self._format.unit
            and self._stated_units.has_other_unit(detector, unit, interval_s)
        ):
            cause = "of another size here, which state no unit,"
            raise self._build_unit_error(detector, None, cause, unit)

    def _build_unit_error(
        self, detector: int, unit: CountUnit | None, cause: str, other_unit: CountUnit
    ) -> InputError:
        """Locate the error at the first row of `detector` that states `unit`."""
        batch = next(
            batch
            for batch in self._reader.read_batches()
            if batch.unit is unit and detector in batch.detectors
        )
        row = int((batch.detectors == detector).argmax()) if batch.values.ndim == 1 else 0
        return InputError(
            f"{batch.locate_row(row)}: detector {self._site.ids[detector]!r} has counts {cause} "
            f"and in {other_unit} elsewhere; import the different units separately, or convert "
            "them to one unit"
        )

    def _list_silent_ids(self, samples: dict[int, DetectorSample]) -> list[str]:
        """Return the ids without a row. Wide tables must have a column for each."""
        silent_ids = [name for row, name in enumerate(self._site.ids) if row not in samples]
        if not samples and self._ids.unknown_ids:
            raise InputError(
                f"{self._label}: no detector_id is in the site file; the counts have "
                f"{_format_ids(list(self._ids.unknown_ids))} and the site {_format_ids(silent_ids)}"
            )
        if not samples:
            raise InputError(f"{self._label}: no counts follow the header")
        if silent_ids and not (self._has_long_table or self._format.is_partial):
            raise InputError(
                f"{next(self._reader.read_batches()).locate_row(None)}: no column for detector "
                f"{silent_ids[0]!r} ({len(silent_ids)} of the site's {len(self._site.ids)} "
                "detectors have none); add an empty column for a silent detector"
            )
        return silent_ids

    def _group_detectors(self, samples: dict[int, DetectorSample]) -> dict[int, units.Group]:
        votes: Counter[int] = Counter()
        for sample in samples.values():
            if sample.interval_s and sample.interval_s >= 0.5:
                votes[round(sample.interval_s)] += len(sample.times_s)
        common_s = min(votes, key=lambda value: (-votes[value], value), default=None)
        groups = {}
        for detector, sample in samples.items():
            interval_s = self._format.interval_s or self._choose_interval(
                detector, sample, common_s
            )
            stated_s = sample.stated_s
            if stated_s and abs(stated_s - interval_s) <= exposures.OVERLAP_FRACTION * interval_s:
                stated_s = interval_s
            named_unit = self._get_named_unit(detector)
            groups[detector] = units.Group(interval_s, named_unit, sample.has_fractions, stated_s)
            self._check_unstated_unit(detector, groups[detector])
        return groups

    def _choose_interval(self, detector: int, sample: DetectorSample, common_s: int | None) -> int:
        """Rows that state their durations need no regular interval."""
        with self._locate_errors(detector):
            try:
                return timing.choose_interval(sample.times_s, sample.interval_s, common_s)
            except ReadingError:
                if not (sample.stated_s and sample.interval_s and sample.interval_s >= 1):
                    raise
                return min(round(sample.interval_s), MAX_INTERVAL_S)

    def _choose_units(
        self, samples: dict[int, DetectorSample], groups: dict[int, units.Group]
    ) -> dict[units.Group, units.ValueKind]:
        members = defaultdict(list)
        for detector, group in groups.items():
            members[group].append(detector)
        if unit := self._format.unit:
            return {g: units.ValueKind(unit, g.stated_s or g.interval_s) for g in members}
        kinds, rates_cps = {}, list[float]()
        # The largest groups come first, and show the rate of one that has too few values.
        for group in sorted(members, key=lambda g: -self._spool.reading_counts[members[g]].sum()):
            detectors = members[group]
            unit_samples = [item for row in detectors if (item := samples[row].unit_sample)]
            with self._locate_errors(detectors[0]):
                example_s = samples[detectors[0]].example_s
                kinds[group] = kind = units.choose_unit(unit_samples, group, example_s, rates_cps)
            rates_cps += [kind.compute_rate(item.median) for item in unit_samples if item.median]
        return kinds

    def _check_span(self, groups: dict[int, units.Group]) -> None:
        reading_counts = self._spool.reading_counts
        filled_s = max(int(reading_counts[row]) * group.interval_s for row, group in groups.items())
        span_s = int(self._max_s - self._min_s)
        if is_too_sparse(span_s, filled_s, len(self._site.ids)):
            first, last = (next(self._find_lines(time_s)) for time_s in (self._min_s, self._max_s))
            raise InputError(
                f"{last}: this row is {span_s:,} s after {first}, but the rows cover only "
                f"{filled_s:,} s; correct the timestamp, or import each period separately"
            )

    def _add_detectors(
        self,
        log: TableLog,
        samples: dict[int, DetectorSample],
        groups: dict[int, units.Group],
        kinds: dict[units.Group, units.ValueKind],
    ) -> Counter[tuple[int, units.ValueKind]]:
        """Add all readings to `log`. Return the detectors per format."""
        site, medians = self._site, defaultdict(list)
        efficiencies = np.ones(len(site.ids)) if site.efficiency is None else site.efficiency
        for detector, sample in samples.items():
            if sample.unit_sample:
                medians[groups[detector]].append(sample.unit_sample.median / efficiencies[detector])
        typical_values = {group: float(np.median(values)) for group, values in medians.items()}
        formats: Counter[tuple[int, units.ValueKind]] = Counter()
        cleaners: dict[tuple[int, int, int], RowCleaner] = {}
        for series in self._spool.read_series():
            group = groups[detector := series.detector]
            series = _remove_filler_rows(exposures.select_readings(series), group.interval_s)
            kind = kinds[group]
            if not (self._format.unit or group.named_unit):
                typical_sum = typical_values.get(group, 0) * kind.unit.compute_scale(
                    kind.exposure_s
                )
                kind = units.find_own_unit(
                    series.values, kind, typical_sum * efficiencies[detector]
                )
            formats[group.interval_s, kind] += 1
            with self._locate_errors(detector):
                readings = _convert_series(series, group.interval_s, kind)
            if (np.diff(readings.starts_s) <= 0).any():
                self._overlap_ids.append(site.ids[detector])
            if group.interval_s == 1:  # the engine cleans seconds
                log.add_readings(detector, site.ids[detector], readings)
                continue
            key = group.interval_s, kind.exposure_s, units.find_quantum(series.values, kind)
            if key not in cleaners:
                # Only a process that cleans rows loads the compiler.
                from gammamesh.importers.counts import row_cleaner

                cleaners[key] = row_cleaner.RowCleaner(site, *key)
            cleaners[key].add_readings(detector, readings)
        for cleaner in cleaners.values():
            for detector, readings in cleaner.clean_readings():
                log.add_readings(detector, site.ids[detector], readings)
            log.faults += cleaner.faults.values()
            log.dropped += cleaner.dropped
        return formats

    def _describe_dropped(self, dropped: list[DroppedReadings]) -> str:
        """Name the detectors that lost the most rows, with the time of each one's first."""
        zone, parts = self._reader.get_zone(), []
        for item in sorted(dropped, key=lambda item: -len(item.starts_s))[:MAX_LISTED_ID_COUNT]:
            first_s = int(item.starts_s[0])
            first = f"{first_s:,} s"
            if first_s >= MIN_UNIX_TIME_S:
                time = datetime.fromtimestamp(first_s, zone or UTC)
                first = f"{time:%Y-%m-%d %H:%M:%S} {time.tzname() if zone else ''}".rstrip()
            parts.append(f"{self._site.ids[item.detector]!r} {len(item.starts_s):,} from {first}")
        parts += ["..."] * (len(dropped) > MAX_LISTED_ID_COUNT)
        total = sum(len(item.starts_s) for item in dropped)
        return f"Readings left out as misreported or implausible ({total:,}): {'; '.join(parts)}"

    def _describe_faults(self, faults: list[LoggedFault], detector_count: int) -> Iterator[str]:
        """A fault that most detectors begin and end together is the site's, and listed once."""
        for fault, description in FAULT_DESCRIPTIONS.items():
            items = [item for item in faults if item.fault is fault]
            first_counts = Counter(item.first_s for item in items)
            last_counts = Counter(item.last_s for item in items)
            least = max(SITE_WIDE_SHARE * detector_count, 2)
            ids = [
                self._site.ids[item.detector]
                for item in items
                if min(first_counts[item.first_s], last_counts[item.last_s]) < least
            ]
            if len(ids) < len(items):
                yield f"In the logged rows, the whole site {description} at one time"
            if ids:
                label = f"In its logged rows, a detector {description}"
                yield f"{label} ({len(ids):,}): {_format_ids(ids)}"

    @contextmanager
    def _locate_errors(self, detector: int) -> Iterator[None]:
        """Turn a ReadingError into an InputError, reading the files again to find its line."""
        try:
            yield
        except ReadingError as error:
            if isinstance(error, SpacingError):
                self._check_clock_step(detector, error.time_s)
            first, *others = islice(self._find_lines(error.time_s, detector), 2)
            also = "".join(f" (also {other})" for other in others)
            raise InputError(
                f"{first}: detector {self._site.ids[detector]!r} {error}{also}"
            ) from None

    def _check_clock_step(self, detector: int, time_s: float) -> None:
        if step := find_clock_step(self._reader.read_batches(), detector, time_s):
            location, step_s = step
            raise InputError(
                f"{location}: the clock of detector {self._site.ids[detector]!r} steps back "
                f"{step_s:.3g} s here, so its rows overlap; correct the earlier times, or delete "
                "the rows that overlap"
            ) from None

    def _find_lines(self, time_s: float, detector: int | None = None) -> Iterator[str]:
        for batch in self._reader.read_batches():
            is_match = np.abs(batch.times_s - time_s) < 0.00075
            if detector is not None:
                is_detector = batch.detectors == detector
                is_match &= is_detector if batch.values.ndim == 1 else is_detector.any()
            yield from map(batch.locate_row, np.flatnonzero(is_match).tolist())


def _remove_filler_rows(series: Series, interval_s: float) -> Series:
    rows = timing.list_measured_rows(series.times_s, series.values, interval_s)
    return series if rows is None else series.select_rows(rows)


def _convert_series(series: Series, interval_s: int, kind: units.ValueKind) -> Readings:
    _, times_s, values, durations_s = series
    sums = units.convert_to_sums(times_s, values, kind, durations_s)
    if durations_s is None:
        timing.check_constant_interval(times_s, sums, interval_s, kind.unit is not CountUnit.SUM)
        starts_s = timing.align_times(times_s, interval_s)
        return Readings(starts_s, sums, np.full(len(sums), kind.exposure_s))
    try:
        starts_s = timing.align_times(times_s, interval_s)
    except ReadingError:  # the stated durations hold without a regular interval
        starts_s = np.rint(times_s).astype(np.int64)
    return exposures.place_readings(starts_s, sums, durations_s, interval_s)


def _describe_format(interval_s: int, kind: units.ValueKind, detector_count: int) -> str:
    text = f"Logged as {kind.unit} every {interval_s} s by {detector_count:,} detectors"
    if kind.exposure_s != interval_s:
        text += f", each measured over only {kind.exposure_s} s"
    return text


def _describe_times(names: Sequence[str], interval_s: int) -> Iterator[str]:
    """Say what the time columns `names` are taken for, where they do not state that."""
    unstated = [name for name in names if name != "time_s" and not START_LABELS.find_fields(name)]
    if unstated and interval_s > 1:
        yield (
            f"The times in {_format_ids(unstated)} are read as the starts of the readings; if they "
            f"are the ends, everything happened up to {interval_s} s earlier"
        )
    if uploads := list(filter(UPLOAD_PATTERN.search, names)):
        yield (
            f"The times in {_format_ids(uploads)} may be those of an upload, and are read as those "
            "of the readings; --column timestamp=NAME names another column"
        )


def _format_ids(ids: Sequence[str]) -> str:
    text = ", ".join(map(repr, ids[:MAX_LISTED_ID_COUNT]))
    return text + (", ..." if len(ids) > MAX_LISTED_ID_COUNT else "")
