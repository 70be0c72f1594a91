"""Source-free time: whole weeks, concentrated showers and faults, and lowered thresholds."""

import math
from typing import get_args

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from gammamesh.evaluation.detection.city import WEEK_S, City, expand_bounds, get_center, get_city
from gammamesh.evaluation.detection.placement import Conditions, draw_calibration, draw_seed
from gammamesh.evaluation.detection.replay import Calibration, Replay
from gammamesh.evaluation.detection.report import Check, Curve, Plot, Report, Table
from gammamesh.evaluation.detection.statistics import format_rate, measure_share
from gammamesh.evaluation.detection.suite import Options, Suite, Task
from gammamesh.model.config.detection import DetectionConfig
from gammamesh.model.decision import Verdict
from gammamesh.model.site import RegionLayout
from gammamesh.simulator.ground_truth import events
from gammamesh.simulator.ground_truth.detectors import DAY_S
from gammamesh.simulator.ground_truth.scenario import Fault, FaultKind, Obstruction, Scenario
from gammamesh.simulator.ground_truth.world import World

RAIN_FRACTION = 0.02
"""A region is in rain while the background at any of its detectors is raised by this much."""

EPISODE_S = 3600
_RAIN_SAMPLE_S = 60


class FalseAlarm(Struct):
    """`fault` is a fault within 60 m that had started. `rain_fraction` is the region's highest."""

    time_s: int
    x_m: float
    y_m: float
    strength_cps: float
    rain_fraction: float
    fault: Fault | None


class SourceFreeRun(Struct, kw_only=True):
    """One region over one source-free interval. `week` identifies the city's scenario."""

    week: int = 0
    region: int
    budget_share: float
    alarms: list[FalseAlarm]
    suspicion_count: int
    dry_s: int
    dry_clear_s: int
    rain_s: int
    rain_clear_s: int

    @property
    def duration_s(self) -> int:
        return self.dry_s + self.rain_s

    @property
    def clear_s(self) -> int:
        return self.dry_clear_s + self.rain_clear_s


def watch_region(
    calibration: Calibration,
    region: RegionLayout,
    scenario: Scenario,
    duration_s: int,
    config: DetectionConfig | None = None,
) -> SourceFreeRun:
    first_s, end_s = calibration.end_s, calibration.end_s + duration_s
    replay = Replay(calibration, [region], scenario, config)
    replay.advance(end_s)
    history, site = replay.history, calibration.city.site
    probes = World(site, scenario, [spec.index for spec in region.detectors[::4]])
    rain = probes.compute_rain(np.arange(first_s, end_s, _RAIN_SAMPLE_S, dtype=float)).max(axis=1)
    is_rain = np.repeat(rain >= RAIN_FRACTION, _RAIN_SAMPLE_S)[:duration_s]
    is_clear = history.mark_verdict(region.region, Verdict.CLEAR, first_s, end_s)
    alarms = []
    for decision, source in history.list_incidents():
        faults = (
            fault
            for fault in scenario.faults
            if fault.start_s <= decision.time_s
            and math.hypot(
                site.x_m[fault.detector] - source.x_m, site.y_m[fault.detector] - source.y_m
            )
            < 60
        )
        rain_fraction = float(rain[(decision.time_s - first_s) // _RAIN_SAMPLE_S])
        position = (decision.time_s, source.x_m, source.y_m)
        alarms.append(FalseAlarm(*position, source.strength_cps, rain_fraction, next(faults, None)))
    return SourceFreeRun(
        region=region.region,
        budget_share=region.budget_share,
        alarms=alarms,
        suspicion_count=history.count_suspicions(),
        dry_s=int((~is_rain).sum()),
        dry_clear_s=int((is_clear & ~is_rain).sum()),
        rain_s=int(is_rain.sum()),
        rain_clear_s=int((is_clear & is_rain).sum()),
    )


def count_alarms(watches: list[SourceFreeRun]) -> int:
    return sum(len(watch.alarms) for watch in watches)


def measure_city_weeks(watches: list[SourceFreeRun]) -> float:
    return sum(w.budget_share * w.duration_s for w in watches) / WEEK_S


def measure_clear_shares(watches: list[SourceFreeRun]) -> tuple[float, float]:
    """Return the shares of dry time and of rain time that were clear."""
    dry_s, rain_s = sum(w.dry_s for w in watches), sum(w.rain_s for w in watches)
    return (
        sum(w.dry_clear_s for w in watches) / dry_s if dry_s else math.nan,
        sum(w.rain_clear_s for w in watches) / rain_s if rain_s else math.nan,
    )


def _list_alarm_rows(cases: dict[str, list[SourceFreeRun]]) -> list[dict[str, object]]:
    return [
        {
            "Case": case,
            "Trial": trial,
            "Time (s)": alarm.time_s,
            "Position (m)": f"{alarm.x_m:.0f}, {alarm.y_m:.0f}",
            "Strength": f"{alarm.strength_cps:.1f}",
            "Rain": f"{alarm.rain_fraction:+.0%}",
            "Fault": f"{f.kind} {f.excess_cps:.0f} cps from {f.start_s} s"
            if (f := alarm.fault)
            else "none",
        }
        for case, watches in cases.items()
        for trial, watch in enumerate(watches)
        for alarm in watch.alarms
    ][:20]


def _watch_week(task: Task, offset_nats: float, default_duration_s: int) -> list[SourceFreeRun]:
    """Task n runs one region of the week n // region count, in which all share the weather."""
    options = task.options
    city = get_city(options)
    week, position = divmod(task.number, len(city.regions))
    generator = np.random.default_rng([options.seed, week, 7])
    region = city.regions[generator.permutation(len(city.regions))[position]]
    first_s, duration_s = options.calibration_s, options.duration_s or default_duration_s
    end_s = first_s + max(duration_s, WEEK_S)
    scenario = Scenario(
        seed=draw_seed(generator),
        showers=events.draw_daily_showers(generator, city.bounds_m, first_s, end_s),
        faults=events.draw_faults(generator, len(city.site.ids), first_s, end_s),
    )
    calibration = Calibration(city, options.config.detection, scenario, first_s)
    offset_nats += calibration.config.threshold_offset_nats
    config = replace(calibration.config, threshold_offset_nats=offset_nats)
    return [replace(watch_region(calibration, region, scenario, duration_s, config), week=week)]


def _run_week(task: Task, offset_nats: float) -> list[SourceFreeRun]:
    return _watch_week(task, offset_nats, WEEK_S)


def _summarize_weeks(cases: dict[str, list[SourceFreeRun]], options: Options) -> Report:
    (watches,) = cases.values()
    week_count, alarm_count = measure_city_weeks(watches), count_alarms(watches)
    weeks = sorted({watch.week for watch in watches})
    counts = [count_alarms([watch for watch in watches if watch.week == week]) for week in weeks]
    dry_share, rain_share = measure_clear_shares(watches)
    suspicion_count = sum(watch.suspicion_count for watch in watches)
    row = {
        "City weeks": f"{week_count:.3g}",
        "False alarms of each week": " ".join(map(str, counts)),
        "Per week": format_rate(alarm_count, week_count),
        "Time in rain": f"{np.mean([w.rain_s / w.duration_s for w in watches]):.1%}",
    }
    checks = [
        Check(
            "At most 5 false alarms in 30 weeks",
            f"{alarm_count} in {week_count:.3g}",
            alarm_count <= week_count / 6 + 1e-9,
        ),
        Check("Clear for 99% of dry time", f"{dry_share:.2%}", dry_share >= 0.99),
        Check("Clear for 80% of rain time", f"{rain_share:.2%}", rain_share >= 0.8),
        Check(
            "At most 2 suspicions an hour",
            format_rate(suspicion_count, week_count * 168),
            suspicion_count <= 2 * week_count * 168,
        ),
    ]
    return Report([Table("Weeks", [row]), Table("False alarms", _list_alarm_rows(cases))], checks)


def _run_lowered(task: Task, offset_nats: float) -> list[SourceFreeRun]:
    return _watch_week(task, offset_nats, DAY_S)


def fit_exponential_rate(
    offsets: list[float], counts: list[int], exposures: list[float]
) -> tuple[float, float, float]:
    """Fit count ~ Poisson(exposure exp(a + b offset)) by IRLS. Return a, its standard error, b."""
    design = np.column_stack([np.ones(len(offsets)), offsets])
    observed = np.array(counts, float)
    expected = observed + 0.5
    for _ in range(25):
        working = np.log(expected / exposures) + observed / expected - 1
        covariance = np.linalg.inv(design.T @ (design * expected[:, None]))
        coefficients = covariance @ design.T @ (expected * working)
        expected = exposures * np.exp(design @ coefficients)
    return coefficients[0], math.sqrt(covariance[0, 0]), coefficients[1]


def _summarize_lowered(cases: dict[str, list[SourceFreeRun]], options: Options) -> Report:
    offsets = [LOWERED.cases[case] for case in cases]
    counts = [count_alarms(watches) for watches in cases.values()]
    exposures = [measure_city_weeks(watches) for watches in cases.values()]
    rows = [
        {
            "Offset": case,
            "City weeks": f"{weeks:.3g}",
            "Alarms": count,
            "Per week": format_rate(count, weeks),
        }
        for case, count, weeks in zip(cases, counts, exposures, strict=True)
    ]
    curves = [Curve("Measured", offsets, np.divide(counts, exposures).tolist())]
    plot = Plot("Threshold offset (nats)", "False alarms a week", curves)
    report = Report([Table("False alarms at lowered thresholds", rows)], [], plot)
    if np.count_nonzero(counts) >= 2:
        intercept, error, slope = fit_exponential_rate(offsets, counts, exposures)
        rate, low, high = np.exp(intercept + np.array([0, -1.96, 1.96]) * error)
        measured = f"{rate:.2g} ({low:.2g} to {high:.2g}); log rate falls {-slope:.2f} per nat"
        budget = options.config.detection.false_alarms_per_week
        report.checks.append(
            Check(f"Extrapolates to {budget} a week", measured, bool(rate <= budget))
        )
        ends = [offsets[0], 0.0]
        curves.append(Curve("Fit", ends, [math.exp(intercept + slope * end) for end in ends]))
    return report


class Episode(Struct, frozen=True):
    """An hour of one region. An obstruction stands for `obstruction_s`, then leaves.

    A grazing shower's side edge passes within 250 m of the region, and may only touch its halo.
    """

    shower_count: int = 0
    is_grazing: bool = False
    obstruction_s: int = 0
    fault_kind: FaultKind | None = None
    conditions: Conditions = Conditions()


def draw_episode(
    generator: np.random.Generator,
    city: City,
    region: RegionLayout,
    scenario: Scenario,
    episode: Episode,
    start_s: int,
) -> Scenario:
    """Return `scenario` with fresh noise and the episode's events, none before `start_s`."""
    scenario = replace(scenario, noise_seed=draw_seed(generator))
    for index in range(episode.shower_count):
        position_m = city.draw_position(generator, region.bounds_m)
        across = generator.choice([-1.0, 1.0]) if episode.is_grazing else None
        if episode.is_grazing:
            x_m, y_m = generator.uniform(*np.reshape(expand_bounds(region.bounds_m, 250), (2, 2)))
            position_m = float(x_m), float(y_m)
        shower = events.draw_shower(generator, position_m, start_s + 200 * (index + 1), across)
        scenario = replace(scenario, showers=(*scenario.showers, shower))
    if episode.obstruction_s:
        x_m, y_m = city.draw_position(generator, region.bounds_m)
        arrival_s = start_s + 200
        obstruction = Obstruction(
            x_m=x_m, y_m=y_m, start_s=arrival_s, end_s=arrival_s + episode.obstruction_s
        )
        scenario = replace(scenario, obstructions=(obstruction,))
    if episode.fault_kind:
        spec = region.detectors[generator.choice(region.list_owned_slots(region.region))]
        fault_start_s = start_s + int(generator.integers(100, 700))
        fault = events.draw_fault(generator, spec.index, episode.fault_kind, fault_start_s)
        # Drifts that take longer than an episode are left to the whole weeks.
        scenario = replace(
            scenario, faults=(replace(fault, period_s=min(fault.period_s, EPISODE_S)),)
        )
    return scenario


def _run_episodes(task: Task, episode: Episode) -> list[SourceFreeRun]:
    generator = task.create_generator()
    city = get_city(task.options)
    region = city.regions[generator.integers(len(city.regions))]
    calibration = draw_calibration(task, generator, get_center(region.bounds_m), episode.conditions)
    scenarios = (
        draw_episode(generator, city, region, calibration.scenario, episode, calibration.end_s)
        for _ in range(task.trial_count)
    )
    duration_s = task.options.duration_s or EPISODE_S
    return [watch_region(calibration, region, scenario, duration_s) for scenario in scenarios]


def summarize_episodes(cases: dict[str, list[SourceFreeRun]], options: Options) -> Report:
    rows = [
        {
            "Case": case,
            "With a false alarm": measure_share(w.alarms for w in watches).format_count(),
            "Suspicions each": f"{sum(w.suspicion_count for w in watches) / len(watches):.2f}",
            "Clear": f"{np.mean([w.clear_s / w.duration_s for w in watches]):.1%}",
        }
        for case, watches in cases.items()
    ]
    return Report([Table("Episodes", rows), Table("First false alarms", _list_alarm_rows(cases))])


def define_episode_suite(
    description: str, cases: dict[str, Episode]
) -> Suite[Episode, SourceFreeRun]:
    return Suite(
        description=description,
        cases=cases,
        row_type=SourceFreeRun,
        run_task=_run_episodes,
        summarize=summarize_episodes,
        default_trial_count=1000,
        trials_per_task=10,
    )


WEEKS = Suite(
    description="False alarms and clear time. A trial is one region's week; 200 are a city's.",
    cases={"weeks": 0.0},
    row_type=SourceFreeRun,
    run_task=_run_week,
    summarize=_summarize_weeks,
    default_trial_count=200,
)
LOWERED = Suite(
    description="False alarms at lowered thresholds, extrapolated. A trial is one region's day.",
    cases={f"{offset} nats": float(offset) for offset in (-13, -11, -9, -7, -5)},
    row_type=SourceFreeRun,
    run_task=_run_lowered,
    summarize=_summarize_lowered,
    default_trial_count=200,
)
SHOWERS = define_episode_suite(
    "False alarms in a region's first hour of a shower.",
    {
        "first shower": Episode(shower_count=1),
        "grazing": Episode(shower_count=1, is_grazing=True),
        "learned": Episode(shower_count=1, conditions=Conditions(is_learned=True)),
    },
)
FAULTS = define_episode_suite(
    "False alarms in the first hour of a detector fault.",
    {kind: Episode(fault_kind=kind) for kind in get_args(FaultKind)}
    | {"hot, in a first shower": Episode(shower_count=1, fault_kind="hot")},
)
