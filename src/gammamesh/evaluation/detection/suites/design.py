"""Design choices on paired trials: the screened scan, region size and halo width."""

import math

from msgspec import Struct
from msgspec.structs import replace

from gammamesh.evaluation.detection.placement import Conditions, draw_trials
from gammamesh.evaluation.detection.report import Check, Report, Table
from gammamesh.evaluation.detection.statistics import measure_share
from gammamesh.evaluation.detection.suite import Options, Suite, Task
from gammamesh.evaluation.detection.suites import delay
from gammamesh.evaluation.detection.trial import Trial, run_trials, score_trial


class Partition(Struct, frozen=True):
    detectors_per_region: int
    halo_m: float
    conditions: Conditions


def _run_partition(task: Task, partition: Partition) -> list[Trial]:
    config = task.options.config
    planner = replace(
        config.planner,
        detectors_per_region=partition.detectors_per_region,
        halo_m=partition.halo_m,
        max_halo_count=500,
        max_link_halo_count=250,
    )
    options = replace(task.options, config=replace(config, planner=planner))
    return run_trials(task._replace(options=options), partition.conditions)


class Pair(Struct):
    screened: Trial
    dense: Trial

    def is_same(self) -> bool:
        screened, dense = self.screened, self.dense
        if screened.first is None or dense.first is None:
            return screened.first is dense.first
        return (
            screened.incident_count == dense.incident_count
            and abs((screened.delay_s or 0) - (dense.delay_s or 0)) <= 1
            and math.dist(
                (screened.first.x_m, screened.first.y_m), (dense.first.x_m, dense.first.y_m)
            )
            <= 5
        )


def _run_pairs(task: Task, conditions: Conditions) -> list[Pair]:
    return [
        Pair(
            score_trial(calibration, scenario, replace(calibration.config, dense_scan=False)),
            score_trial(calibration, scenario, replace(calibration.config, dense_scan=True)),
        )
        for calibration, scenario in draw_trials(task, conditions)
    ]


def _summarize_pairs(cases: dict[str, list[Pair]], options: Options) -> Report:
    shares = {
        case: measure_share(pair.is_same() for pair in pairs) for case, pairs in cases.items()
    }
    rows = [{"Case": case, "Trials": s.trial_count, "Same": str(s)} for case, s in shares.items()]
    total = measure_share(pair.is_same() for pairs in cases.values() for pair in pairs)
    measured = f"{total.success_count} of {total.trial_count}"
    check = Check("The same incidents within 1 s and 5 m", measured, total.value == 1)
    return Report([Table("Screened against dense scan", rows)], [check])


SCREENING = Suite(
    description="The screened scan against the dense scan.",
    cases={
        "dry": Conditions(),
        "strength 2": Conditions(strength_cps=2),
        "first shower": Conditions(weather="rise"),
    },
    row_type=Pair,
    run_task=_run_pairs,
    summarize=_summarize_pairs,
    default_trial_count=500,
    trials_per_task=10,
)
REGIONS = Suite(
    description="Delay by region size and halo width, dry and in a first shower's rise.",
    cases={
        f"{name}, {size} detectors, halo {halo_m} m": Partition(size, halo_m, conditions)
        for name, conditions in (("dry", Conditions()), ("rain", Conditions(weather="rise")))
        for size, halo_m in ((50, 70), (100, 70), (150, 70), (100, 0), (100, 35), (100, 110))
    },
    row_type=Trial,
    run_task=_run_partition,
    summarize=delay.summarize_cases,
    default_trial_count=2000,
    trials_per_task=10,
)
