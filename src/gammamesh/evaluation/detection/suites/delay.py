"""Delay, location and strength of one source: dry, by strength, faint, and arriving in rain."""

import itertools
from collections.abc import Callable, Sequence

from gammamesh.engine import CellClass
from gammamesh.evaluation.detection.placement import Conditions
from gammamesh.evaluation.detection.report import Check, Report, Table, build_delay_plot
from gammamesh.evaluation.detection.statistics import (
    Share,
    compute_quantile,
    format_quantile,
    format_quantiles,
    measure_share,
    measure_share_within,
)
from gammamesh.evaluation.detection.suite import Options, Suite
from gammamesh.evaluation.detection.trial import DEADLINE_S, HORIZON_S, Trial, run_trials

Trials = dict[str, list[Trial]]


def measure_timely_share(trials: list[Trial], limit_s: int = DEADLINE_S) -> Share:
    return measure_share_within((trial.delay_s for trial in trials), limit_s)


def measure_oracle_share(trials: list[Trial]) -> Share:
    return measure_share_within((trial.corroborated_delay_s for trial in trials), DEADLINE_S)


def select_class(trials: list[Trial], cell_class: CellClass) -> list[Trial]:
    return [trial for trial in trials if trial.cell_class == cell_class]


def check_share(target: str, share: Share, least: float, most: float = 1.0) -> Check:
    return Check(target, str(share), least <= share.value <= most)


def build_case_table(cases: Trials) -> Table:
    rows = [
        {
            "Case": case,
            "Trials": len(trials),
            "Delay p50 / p95 / p99 (s)": format_quantiles(
                (trial.delay_s for trial in trials), 0.5, 0.95, 0.99
            ),
            "Within 90 s": str(measure_timely_share(trials)),
            "Within 15 min": f"{measure_timely_share(trials, HORIZON_S).value:.1%}",
            "Corroborated oracle": format_quantiles(
                (trial.corroborated_delay_s for trial in trials), 0.5, 0.95, 0.99
            ),
            "Its share within 90 s": str(measure_oracle_share(trials)),
            "Extra incidents": sum(t.incident_count - (t.delay_s is not None) for t in trials),
        }
        for case, trials in cases.items()
    ]
    return Table("Detection", rows)


def build_class_table(cases: Trials) -> Table:
    rows = [
        {
            "Case": case,
            "Class": cell_class.name.lower(),
            "Placements": f"{len(selected)} ({len(selected) / len(trials):.0%})",
            "Within 80 s": str(measure_timely_share(selected, 80)),
            "Within 90 s": str(measure_timely_share(selected)),
            "Within 15 min": str(measure_timely_share(selected, HORIZON_S)),
            "False clear": measure_share(t.is_false_clear for t in selected).format_count(),
        }
        for case, trials in cases.items()
        for cell_class in reversed(CellClass)
        if (selected := select_class(trials, cell_class))
    ]
    return Table("By the class of the source's cell when it appeared", rows)


def check_classes(cases: Trials) -> list[Check]:
    trials = [trial for trials in cases.values() for trial in trials]
    covered = measure_timely_share(select_class(trials, CellClass.COVERED))
    false_clear = measure_share(t.is_false_clear for t in trials if t.cell_class != CellClass.BLIND)
    return [
        check_share("Covered cells: 99% within 90 s", covered, 0.99),
        Check("False clear: at most 0.1%", false_clear.format_count(), false_clear.value <= 0.001),
    ]


def summarize_cases(cases: Trials, options: Options) -> Report:
    plot = build_delay_plot({case: [t.delay_s for t in trials] for case, trials in cases.items()})
    return Report([build_case_table(cases)], [], plot)


def _check_estimates(trials: list[Trial]) -> list[Check]:
    found = [trial for trial in trials if trial.first]
    first = [trial.first for trial in found if trial.first]
    later = [trial.later for trial in found if trial.later]
    errors_m = [estimate.error_m for estimate in first]
    later_errors_m = [trial.later.error_m if trial.later else None for trial in found]
    strength_errors = [100 * abs(t.later.strength_error) if t.later else None for t in found]
    quantiles: list[tuple[str, Sequence[float | None], float, float]] = [
        ("Location: median at most 8 m", errors_m, 0.5, 8),
        ("Strength error a minute later: median at most 20%", strength_errors, 0.5, 20),
        ("Strength error a minute later: p90 at most 45%", strength_errors, 0.9, 45),
    ]
    first_holds = measure_share(estimate.error_m <= estimate.radius_m for estimate in first)
    later_holds = measure_share(estimate.error_m <= estimate.radius_m for estimate in later)
    interval_holds = measure_share(estimate.is_strength_in_interval for estimate in later)
    return [
        *(
            Check(name, format_quantile(values, level, 1), compute_quantile(values, level) <= limit)
            for name, values, level, limit in quantiles
        ),
        check_share("Within 25 m at the alarm: 98%", measure_share_within(errors_m, 25), 0.98),
        check_share(
            "Within 25 m a minute later: 99.5%", measure_share_within(later_errors_m, 25), 0.995
        ),
        check_share("The radius holds at the alarm: 93 to 98%", first_holds, 0.93, 0.98),
        check_share("The radius holds a minute later: 93 to 98%", later_holds, 0.93, 0.98),
        check_share("The strength interval holds: 93 to 98%", interval_holds, 0.93, 0.98),
    ]


def _summarize_dry(cases: Trials, options: Options) -> Report:
    (trials,) = cases.values()
    delays = {
        "Oracle": [trial.oracle_delay_s for trial in trials],
        "Corroborated oracle": [trial.corroborated_delay_s for trial in trials],
        "Engine": [trial.delay_s for trial in trials],
    }
    is_faint = [2 <= trial.nearest_cps <= 5 for trial in trials]
    rows = [
        {
            "Method": method,
            **{
                f"p{100 * level:.0f} (s)": format_quantile(values, level)
                for level in (0.5, 0.95, 0.99)
            },
            "Within 90 s": str(measure_share_within(values, DEADLINE_S)),
            f"Faint {sum(is_faint)}, within 90 s": str(
                measure_share_within(itertools.compress(values, is_faint), DEADLINE_S)
            ),
        }
        for method, values in delays.items()
    ]
    checks = []
    for level in (0.5, 0.95):
        ratio = compute_quantile(delays["Engine"], level) / compute_quantile(
            delays["Corroborated oracle"], level
        )
        target = f"p{100 * level:.0f} delay: at most 1.15x the corroborated oracle's"
        checks.append(Check(target, f"{ratio:.2f}x", ratio <= 1.15))
    checks.append(
        check_share("All placements: 98% within 90 s", measure_timely_share(trials), 0.98)
    )
    single = measure_share(trial.incident_count == 1 for trial in trials if trial.first)
    checks.append(check_share("One source is one incident", single, 1))
    return Report(
        [Table(f"Delay, {len(trials)} trials", rows), build_class_table(cases)],
        checks + check_classes(cases) + _check_estimates(trials),
        build_delay_plot(delays),
    )


def _summarize_faint(cases: Trials, options: Options) -> Report:
    report = summarize_cases(cases, options)
    for case, trials in cases.items():
        gap = 100 * (measure_timely_share(trials).value - measure_oracle_share(trials).value)
        target = f"{case}: at most 3 points below the corroborated oracle"
        report.checks.append(Check(target, f"{gap:+.1f} points", gap >= -3))
    return report


def _summarize_rain(cases: Trials, options: Options) -> Report:
    report = summarize_cases(cases, options)
    report.tables.append(build_class_table(cases))
    for case, trials in cases.items():
        least = 0.95 if RAIN.cases[case].is_learned else 0.85
        target = f"{case}: {least:.0%} within 90 s"
        report.checks.append(check_share(target, measure_timely_share(trials), least))
    all_trials = [trial for trials in cases.values() for trial in trials]
    found = measure_timely_share(all_trials, HORIZON_S)
    report.checks += [check_share("The rest found within 15 min", found, 1), *check_classes(cases)]
    return report


def define_trial_suite(
    description: str,
    cases: dict[str, Conditions],
    summarize: Callable[[Trials, Options], Report] = summarize_cases,
    trials_per_task: int = 10,
) -> Suite[Conditions, Trial]:
    return Suite(
        description=description,
        cases=cases,
        row_type=Trial,
        run_task=run_trials,
        summarize=summarize,
        default_trial_count=2000,
        trials_per_task=trials_per_task,
    )


DRY = define_trial_suite(
    "Delay, location and strength of a target source in dry weather.",
    {"dry": Conditions()},
    _summarize_dry,
)
STRENGTHS = define_trial_suite(
    "Delay at strengths 2 to 5.",
    {f"strength {strength}": Conditions(strength_cps=strength) for strength in (2, 3, 4, 5)},
)
FAINT = define_trial_suite(
    "Sources scaled so that their nearest detector sees 2 to 5 cps.",
    {f"{excess} cps": Conditions(nearest_cps=excess) for excess in (2, 3, 4, 5)},
    _summarize_faint,
)
RAIN = define_trial_suite(
    "A target source that arrives during a shower's rise, or in the hour after it.",
    {
        "first shower, rise": Conditions(weather="rise"),
        "first shower, after": Conditions(weather="after"),
        "learned, rise": Conditions(weather="rise", is_learned=True),
        "learned, after": Conditions(weather="after", is_learned=True),
    },
    _summarize_rain,
    trials_per_task=20,
)
