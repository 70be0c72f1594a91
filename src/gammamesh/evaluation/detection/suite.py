"""A suite is a set of cases. Each case's trials are divided into independent, seeded tasks."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import Generic, NamedTuple, TypeVar

import numpy as np
from msgspec import Struct

from gammamesh.evaluation.detection.report import Report
from gammamesh.model.config import Config
from gammamesh.simulator.ground_truth.scenario import LayoutName

CaseT = TypeVar("CaseT")
RowT = TypeVar("RowT")


class Options(Struct, frozen=True, kw_only=True):
    """`trial_count` is per case. It and `duration_s` default to the suite's values."""

    seed: int
    layout: LayoutName = "grid"
    detector_count: int = 20_000
    trial_count: int | None = None
    duration_s: int | None = None
    calibration_s: int = 3600
    config: Config = Config()
    data_directory: str | None = None


class Task(NamedTuple):
    options: Options
    case: str
    number: int
    trial_count: int

    def create_generator(self) -> np.random.Generator:
        """Return the same stream for every case, so that cases are compared on paired trials."""
        return np.random.default_rng([self.options.seed, self.number])


@dataclass(frozen=True, kw_only=True)
class Suite(Generic[CaseT, RowT]):
    """`summarize` receives the rows of each case that was run, in task order."""

    description: str
    cases: Mapping[str, CaseT]
    row_type: type[RowT]
    run_task: Callable[[Task, CaseT], list[RowT]]
    summarize: Callable[[dict[str, list[RowT]], Options], Report]
    default_trial_count: int
    trials_per_task: int = 1
    needs_data: bool = False

    def list_tasks(self, options: Options) -> list[Task]:
        total = options.trial_count or self.default_trial_count
        return [
            Task(options, case, number, min(self.trials_per_task, total - first))
            for case in self.cases
            for number, first in enumerate(range(0, total, self.trials_per_task))
        ]

    def run_serially(self, options: Options, *cases: str) -> dict[str, list[RowT]]:
        """Return the rows of `cases` (default: all), computed in this process."""
        rows: dict[str, list[RowT]] = {case: [] for case in cases or self.cases}
        for task in self.list_tasks(options):
            if task.case in rows:
                rows[task.case] += self.run_task(task, self.cases[task.case])
        return rows
