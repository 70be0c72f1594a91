"""Sources that move in a straight line across region borders."""

import math
from typing import NamedTuple

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from gammamesh.evaluation.detection.city import get_city, surround_position
from gammamesh.evaluation.detection.history import measure_error
from gammamesh.evaluation.detection.placement import draw_calibration
from gammamesh.evaluation.detection.replay import Replay
from gammamesh.evaluation.detection.report import Check, Report, Table
from gammamesh.evaluation.detection.statistics import format_quantiles, measure_share
from gammamesh.evaluation.detection.suite import Options, Suite, Task
from gammamesh.evaluation.detection.trial import DEADLINE_S
from gammamesh.simulator.ground_truth import events

SPEEDS_M_S = (1, 2, 4, 8)
STRENGTHS_CPS = (3.5, 5, 7, 10, 20)
_PATH_M = 800.0
_FOUND_SHARE = 0.9


class Motion(NamedTuple):
    speed_m_s: float
    strength_cps: float


class Track(Struct):
    """`error_m` is the median over time of the distance to the nearest standing report."""

    delay_s: int | None
    incident_count: int
    error_m: float | None


def _run_track(task: Task, motion: Motion) -> list[Track]:
    generator = task.create_generator()
    city = get_city(task.options)
    start_m = city.draw_position(generator)
    calibration = draw_calibration(task, generator, start_m)
    # Heading for a random position keeps the path inside the site.
    offset_m = np.subtract(city.draw_position(generator), start_m)
    duration_s = math.ceil(min(_PATH_M, math.hypot(*offset_m)) / motion.speed_m_s)
    east_m_s, north_m_s = (offset_m * motion.speed_m_s / math.hypot(*offset_m)).tolist()
    start_s = calibration.end_s + 200
    truth = replace(
        events.draw_source(generator, start_m, motion.strength_cps, start_s),
        velocity_m_s=(east_m_s, north_m_s),
    )
    times_s = range(start_s, start_s + duration_s, 5)
    regions = {
        region.region: region
        for time_s in times_s
        for region in city.find_regions(surround_position(truth.get_position(time_s), 90))
    }
    scenario = replace(calibration.scenario, sources=(truth,))
    replay = Replay(calibration, list(regions.values()), scenario)
    replay.advance(start_s + duration_s)
    history = replay.history
    delay_s = history.measure_delay(truth)
    errors_m = [
        min((measure_error(s, truth, t) for s in history.list_open_sources(t)), default=math.inf)
        for t in times_s
        if delay_s is not None and t >= start_s + delay_s
    ]
    error_m = float(np.median(errors_m)) if errors_m else math.inf
    return [Track(delay_s, len(history.list_incidents()), error_m if error_m < math.inf else None)]


def _summarize(cases: dict[str, list[Track]], options: Options) -> Report:
    rows, checks = [], []
    weakest: dict[float, float] = {}
    for case, tracks in cases.items():
        speed_m_s, strength_cps = MOVING.cases[case]
        found = measure_share(track.delay_s and track.delay_s <= DEADLINE_S for track in tracks)
        detected = [track for track in tracks if track.delay_s]
        single = measure_share(track.incident_count == 1 for track in detected)
        if found.value >= _FOUND_SHARE:
            weakest.setdefault(speed_m_s, strength_cps)
        rows.append(
            {
                "Case": case,
                "Within 90 s": str(found),
                "Delay p50 / p95 (s)": format_quantiles((t.delay_s for t in tracks), 0.5, 0.95),
                "One incident, if found": str(single),
                "Track error p50 (m)": format_quantiles((t.error_m for t in detected), 0.5),
            }
        )
        if strength_cps == 20:
            measured = f"{single.success_count} of {len(tracks)}"
            checks.append(
                Check(f"{case}: one incident", measured, single.success_count == len(tracks))
            )
    weakest_row = {f"{speed} m/s": weakest.get(speed, "none") for speed in SPEEDS_M_S}
    title = f"Weakest tested strength that is found within 90 s in {_FOUND_SHARE:.0%} of trials"
    return Report([Table("Paths of up to 800 m", rows), Table(title, [weakest_row])], checks)


MOVING = Suite(
    description="Moving sources: one incident across regions, and the weakest found at each speed.",
    cases={
        f"{speed} m/s, strength {strength}": Motion(speed, strength)
        for speed in SPEEDS_M_S
        for strength in STRENGTHS_CPS
    },
    row_type=Track,
    run_task=_run_track,
    summarize=_summarize,
    default_trial_count=100,
)
