"""The result of one seed, and files of results."""

import fcntl
from collections.abc import Iterable, Iterator
from enum import StrEnum
from pathlib import Path

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from gammamesh.model.errors import InputError
from gammamesh.simulator.composed.events import Point


class Violation(Struct, frozen=True):
    """`metric` is the rate that it counts in."""

    metric: str
    time_s: int
    position_m: Point
    detail: str


class Findings(Struct, kw_only=True):
    """`tallies` maps a rate to (event count, exposure). A sample of None is infinite."""

    tallies: dict[str, tuple[float, float]] = {}
    samples: dict[str, list[float | None]] = {}
    violations: list[Violation] = []

    def add_tally(self, metric: str, event_count: float, exposure: float = 1) -> None:
        total_count, total_exposure = self.tallies.get(metric, (0, 0))
        self.tallies[metric] = (total_count + float(event_count), total_exposure + float(exposure))

    def add_sample(self, metric: str, value: float | None) -> None:
        self.samples.setdefault(metric, []).append(value)

    def add_trial(self, metric: str, time_s: int | None, position_m: Point, detail: str) -> None:
        """Count a trial of `metric`, which failed at `time_s` unless that is None."""
        self.add_tally(metric, time_s is not None)
        if time_s is not None:
            self.violations.append(Violation(metric, time_s, position_m, detail))


class Observer(StrEnum):
    """What turns a scenario's counts into alarms."""

    CANDIDATE = "candidate"
    REFERENCE = "reference"
    ORACLE = "oracle"


class Job(Struct, frozen=True, order=True):
    kind: str
    seed: int
    ground_truth: str
    layout: str
    is_reference: bool = False
    is_oracle: bool = False

    @property
    def observer(self) -> Observer:
        if self.is_oracle:
            return Observer.ORACLE
        return Observer.REFERENCE if self.is_reference else Observer.CANDIDATE

    def select_observer(self, observer: Observer) -> "Job":
        is_reference, is_oracle = observer is Observer.REFERENCE, observer is Observer.ORACLE
        return replace(self, is_reference=is_reference, is_oracle=is_oracle)


class SeedResult(Struct, frozen=True, kw_only=True):
    """`revision` is the scorecard's digest of the engine, scenarios and checks that ran."""

    kind: str
    ground_truth: str
    layout: str
    seed: int
    findings: Findings
    region_seconds: int
    engine_cpu_s: float
    cpu_s: float = 0.0
    reading_count: int = 0
    scenario_checksum: int = 0
    revision: str = ""
    is_reference: bool = False
    is_oracle: bool = False

    @property
    def job(self) -> Job:
        return Job(*(getattr(self, name) for name in Job.__struct_fields__))


def read_results(paths: Iterable[Path]) -> list[SeedResult]:
    """Return the results in `paths`. A seed that was run twice counts once."""
    results: dict[Job, SeedResult] = {}
    revisions: dict[tuple[str, Observer], str] = {}
    for path in paths:
        try:
            lines = path.read_bytes().splitlines()
        except OSError as error:
            raise InputError(f"{path}: {error.strerror}") from error
        for number, line in enumerate(lines, 1):
            try:
                result = msgspec.json.decode(line, type=SeedResult)
            except msgspec.DecodeError as error:
                raise InputError(f"{path}, line {number}: not a result: {error}") from error
            earlier = results.setdefault(result.job, result)
            revision = revisions.setdefault((result.kind, result.job.observer), result.revision)
            if (earlier.findings, revision) != (result.findings, result.revision):
                raise InputError(
                    f"{path}, line {number}: seed {result.seed} differs from earlier results of "
                    f"{result.kind}; merge only results of one revision"
                )
    return [results[job] for job in sorted(results)]


def store_results(results: Iterable[SeedResult], path: Path | None) -> Iterator[SeedResult]:
    """Yield each result after appending it to `path`, which several processes can share."""
    for result in results:
        if path:
            with path.open("ab") as file:
                fcntl.flock(file, fcntl.LOCK_EX)
                file.write(msgspec.json.encode(result) + b"\n")
        yield result


def resume_results(path: Path) -> list[SeedResult]:
    """Return the results in `path`, which is created if missing. A partial last line is removed."""
    with path.open("ab+") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        file.seek(0)
        complete, separator, partial = file.read().rpartition(b"\n")
        if partial.startswith(b'{"kind":'):
            file.truncate(len(complete + separator))
        return read_results([path])
