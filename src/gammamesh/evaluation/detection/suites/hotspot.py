"""Strong sources, and sources near other sources."""

import math

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from gammamesh.evaluation.detection.city import (
    City,
    Position,
    get_city,
    surround_position,
)
from gammamesh.evaluation.detection.history import measure_error
from gammamesh.evaluation.detection.placement import draw_calibration
from gammamesh.evaluation.detection.replay import Replay
from gammamesh.evaluation.detection.report import Check, Report, Table
from gammamesh.evaluation.detection.statistics import (
    compute_quantile,
    format_quantiles,
    measure_share,
    measure_share_within,
)
from gammamesh.evaluation.detection.suite import Options, Suite, Task
from gammamesh.evaluation.detection.trial import DEADLINE_S, find_later_source
from gammamesh.simulator.ground_truth import events

_MATCH_DISTANCE_M = 45.0


class Group(Struct, frozen=True):
    """A source and, optionally, a second one `distance_m` away that appears `offset_s` later."""

    strength_cps: float
    second_strength_cps: float | None = None
    distance_m: float = 0.0
    offset_s: int = 0


class Outcome(Struct, kw_only=True):
    """Delay and estimate concern the last source. Merged incidents are not counted."""

    delay_s: int | None
    incident_count: int
    opened_count: int
    error_m: float | None
    strength_ratio: float | None
    is_strength_bounded: bool


def _draw_neighbor(
    generator: np.random.Generator, city: City, position_m: Position, distance_m: float
) -> Position:
    """Return a position at `distance_m`, on land and inside the site if there is one."""
    angles = generator.uniform(0, 2 * math.pi, 64)
    x_m, y_m = np.array(position_m)[:, None] + distance_m * np.array(
        [np.cos(angles), np.sin(angles)]
    )
    index = city.layout.is_on_land(x_m, y_m).argmax()
    return float(x_m[index]), float(y_m[index])


def _run_group(task: Task, group: Group) -> list[Outcome]:
    generator = task.create_generator()
    city = get_city(task.options)
    tile_m = city.draw_tile(generator)
    calibration = draw_calibration(task, generator, tile_m[:2])
    # Out to where the excess is under about 0.3 cps.
    reach_m = max(110 * group.strength_cps**0.2, group.distance_m + 60)
    outcomes = []
    for noise_seed in range(task.trial_count):
        position_m = city.draw_position(generator, tile_m)
        start_s = calibration.end_s + int(generator.integers(200, 300))
        sources = [events.draw_source(generator, position_m, group.strength_cps, start_s)]
        if group.second_strength_cps:
            second_m = _draw_neighbor(generator, city, position_m, group.distance_m)
            start_s += group.offset_s
            sources.append(
                events.draw_source(generator, second_m, group.second_strength_cps, start_s)
            )
        scenario = replace(calibration.scenario, sources=tuple(sources), noise_seed=noise_seed)
        regions = city.find_regions(surround_position(position_m, reach_m))
        replay = Replay(calibration, regions, scenario)
        replay.advance(start_s + (task.options.duration_s or 600))
        history, truth = replay.history, sources[-1]
        last = find_later_source(history, truth, replay.end_s)
        outcomes.append(
            Outcome(
                delay_s=history.measure_delay(truth, _MATCH_DISTANCE_M),
                incident_count=len(history.list_incidents()),
                opened_count=len({source.incident for _, source in history.iterate_sources()}),
                error_m=measure_error(last, truth, start_s) if last else None,
                strength_ratio=last.strength_cps / truth.strength_cps if last else None,
                is_strength_bounded=last is not None
                and last.strength_low_cps <= truth.strength_cps
                and (last.saturated or truth.strength_cps <= last.strength_high_cps),
            )
        )
    return outcomes


def _summarize(cases: dict[str, list[Outcome]], options: Options) -> Report:
    rows, checks = [], []
    for case, outcomes in cases.items():
        group = HOTSPOT.cases[case]
        source_count = 2 if group.second_strength_cps else 1
        delays_s = [outcome.delay_s for outcome in outcomes]
        exact = measure_share(
            outcome.incident_count == source_count and outcome.delay_s for outcome in outcomes
        )
        ratio = compute_quantile((outcome.strength_ratio for outcome in outcomes), 0.5)
        bounded = measure_share(outcome.is_strength_bounded for outcome in outcomes)
        rows.append(
            {
                "Case": case,
                "Trials": len(outcomes),
                "Delay p50 / max (s)": format_quantiles(delays_s, 0.5, 1),
                "Within 90 s": f"{measure_share_within(delays_s, DEADLINE_S).value:.1%}",
                "One incident a source": str(exact),
                "Ghosts": sum(max(o.incident_count - source_count, 0) for o in outcomes),
                "Merged": sum(o.opened_count - o.incident_count for o in outcomes),
                "Error p50 / p95 (m)": format_quantiles((o.error_m for o in outcomes), 0.5, 0.95),
                "Strength / truth": f"{ratio:.2f}",
                "Its bounds hold": f"{bounded.value:.0%}",
            }
        )
        measured = f"{exact.success_count} of {exact.trial_count}"
        checks.append(Check(f"{case}: one incident a source", measured, exact.value == 1))
        if source_count == 1 and group.strength_cps >= 100:
            slowest_s = compute_quantile(delays_s, 1)
            checks.append(Check(f"{case}: within 5 s", f"at most {slowest_s} s", slowest_s <= 5))
    return Report([Table("Ten minutes after the last source appeared", rows)], checks)


HOTSPOT = Suite(
    description="Strengths up to 100,000, a target source beside a hotspot, and pairs of sources.",
    cases={
        f"strength {strength:,}": Group(strength) for strength in (20, 200, 2000, 20_000, 100_000)
    }
    | {
        "3.5 at 400 m from 2,000, 5 min later": Group(2000, 3.5, 400, 300),
        "3.5 at 400 m from 2,000, together": Group(2000, 3.5, 400),
        "3.5 and 3.5 at 100 m": Group(3.5, 3.5, 100),
        "20 and 20 at 100 m": Group(20, 20, 100),
        "5 at 100 m from 20, 5 min later": Group(20, 5, 100, 300),
        "2,000 and 2,000 at 100 m": Group(2000, 2000, 100),
    },
    row_type=Outcome,
    run_task=_run_group,
    summarize=_summarize,
    default_trial_count=100,
    trials_per_task=5,
)
