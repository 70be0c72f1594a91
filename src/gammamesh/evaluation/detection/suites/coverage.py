"""The engine's coverage classes against measured detection, and against the oracle's area."""

from msgspec import Struct
from msgspec.structs import replace

from gammamesh.engine import CellClass
from gammamesh.evaluation.detection.methods.oracle import LocalOracle
from gammamesh.evaluation.detection.placement import Conditions, draw_trials
from gammamesh.evaluation.detection.report import Check, Report, Table
from gammamesh.evaluation.detection.statistics import measure_share
from gammamesh.evaluation.detection.suite import Options, Suite, Task
from gammamesh.evaluation.detection.suites import delay
from gammamesh.evaluation.detection.trial import COVERED_DEADLINE_S, get_cell_class, start_replay
from gammamesh.simulator.ground_truth import events

_REPEAT_COUNT = 300


class Cell(Struct):
    """`oracle_miss_count` is out of _REPEAT_COUNT sources at one position."""

    cell_class: CellClass
    oracle_miss_count: int


def _run_cells(task: Task, conditions: Conditions) -> list[Cell]:
    generator = task.create_generator()
    cells = []
    for calibration, scenario in draw_trials(task, conditions):
        truth = scenario.sources[0]
        position_m = (truth.x_m, truth.y_m)
        region = calibration.city.find_region(position_m).region
        oracle = LocalOracle(calibration.city, calibration.config, scenario)
        miss_count = 0
        for noise_seed in range(_REPEAT_COUNT):
            source = events.draw_source(generator, position_m, truth.strength_cps, truth.start_s)
            repeat = replace(
                scenario, sources=(source,), noise_seed=scenario.noise_seed + noise_seed
            )
            miss_count += oracle.measure_delays(repeat, COVERED_DEADLINE_S).corroborated_s is None
        cells.append(
            Cell(get_cell_class(start_replay(calibration, scenario), region, truth), miss_count)
        )
    return cells


def _summarize_area(cases: dict[str, list[Cell]], options: Options) -> Report:
    (cells,) = cases.values()
    engine = measure_share(cell.cell_class == CellClass.COVERED for cell in cells)
    oracle = measure_share(cell.oracle_miss_count <= 0.01 * _REPEAT_COUNT for cell in cells)
    row = {"Positions": len(cells), "Engine": str(engine), "Corroborated oracle": str(oracle)}
    check = Check(
        "Covered area: 90% of the corroborated oracle's",
        f"{engine.success_count / max(oracle.success_count, 1):.0%}",
        engine.value >= 0.9 * oracle.value,
    )
    return Report([Table("Covered area (99% within 80 s)", [row])], [check])


def _summarize_classes(cases: delay.Trials, options: Options) -> Report:
    return Report([delay.build_class_table(cases)], delay.check_classes(cases))


AREA = Suite(
    description="The covered area against the corroborated oracle's. A trial is one position.",
    cases={"dry": Conditions()},
    row_type=Cell,
    run_task=_run_cells,
    summarize=_summarize_area,
    default_trial_count=500,
    trials_per_task=5,
)
CLASSES = delay.define_trial_suite(
    "Detection and false clear by coverage class, when detectors have died.",
    {f"{share:.0%} dead": Conditions(dead_fraction=share) for share in (0.1, 0.3)},
    _summarize_classes,
)
