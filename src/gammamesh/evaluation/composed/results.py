"""The result of one seed, and files of results."""

from collections.abc import Iterable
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


class SeedResult(Struct, frozen=True, kw_only=True):
    kind: str
    ground_truth: str
    layout: str
    seed: int
    findings: Findings
    region_seconds: int
    engine_cpu_s: float


def read_results(paths: Iterable[Path]) -> list[SeedResult]:
    """Return the results in `paths`. A seed that was run twice counts once."""
    results: dict[tuple[str, str, str, int], SeedResult] = {}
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
            key = (result.kind, result.ground_truth, result.layout, result.seed)
            earlier = results.setdefault(key, result)
            if replace(earlier, engine_cpu_s=result.engine_cpu_s) != result:
                raise InputError(
                    f"{path}, line {number}: seed {result.seed} differs from its earlier result; "
                    "merge only results of one revision"
                )
    return [results[key] for key in sorted(results)]
