"""Single regions of a working port on slow leaders, without a radio and faster than real time.

    python -m benchmarks.slow_scoring --seed 5350100 --detectors 50000 58 147 177

The load is that of `benchmarks.multi_machine --working-port`. The real `ScoringQueue` runs on a
clock that advances by its CPU time over `--core-share`. Neighbors send no reports. Each region
prints one JSON object.
"""

import json
import math
import time
from dataclasses import dataclass
from typing import Annotated

import numpy as np
import typer
from msgspec.structs import replace

from benchmarks.workload import Load, build_load, select_traffic, summarize_values
from gammamesh.engine import calibrate_region
from gammamesh.evaluation.detection.city import City
from gammamesh.evaluation.matching import MIN_MATCH_DISTANCE_M
from gammamesh.model.config import Config
from gammamesh.model.decision import Decision
from gammamesh.model.site import RegionLayout
from gammamesh.protocol.codec.packed import TIME_BITS, PackedReadings
from gammamesh.region.ingest.appender import MAX_SCORING_LAG_S, SCORING_WAIT_S
from gammamesh.region.log.entries import ScoringLag
from gammamesh.region.scoring.engine_checkpoint import EngineCheckpoint
from gammamesh.region.scoring.jobs import JobQueue, Scheduler
from gammamesh.region.scoring.queue import ScoringQueue
from gammamesh.region.scoring.scorer import LogSegment, Scorer
from gammamesh.runtime.kernels import load_kernels
from gammamesh.simulator.ground_truth.scenario import Scenario
from gammamesh.simulator.ground_truth.world import World

CALIBRATION_S = 1800
MESH_S = 0.8


@dataclass
class Log:
    """Stands in for the leader's ledger and its committed log. `counts` begin at second 0."""

    counts: np.ndarray
    time_s: int = CALIBRATION_S - 1
    reading_total: int = 0
    scoring_lag: ScoringLag | None = None
    last_index: int = 0

    def read_packed_readings(self, first_s: int, last_s: int, _=None) -> PackedReadings:
        first_s = max(first_s, CALIBRATION_S)
        block = self.counts[first_s : min(last_s, self.time_s) + 1]
        rows, slots = np.nonzero(block >= 0)
        return np.array([slots << TIME_BITS | rows + first_s, block[rows, slots]])

    def find_complete_s(self, _=None) -> int:
        return 0

    def read_segment(self, _: int) -> LogSegment:
        return LogSegment(self.read_packed_readings(0, self.time_s), 0, self.time_s, True)


def raise_fault(_: str, error: Exception) -> None:
    raise error


def run_leader(
    layout: RegionLayout, counts: np.ndarray, core_share: float
) -> tuple[list[tuple[float, Decision]], list[float]]:
    """Return each decision with its time, and the age of the scored evidence in each second.

    The rules for appending are those of `Appender`.
    """
    config, log, offset_s = Config().detection, Log(counts), 0.0

    def read_clock() -> float:
        return offset_s + time.thread_time() / core_share

    state = calibrate_region(layout, config, counts[:CALIBRATION_S])
    scheduler = Scheduler(read_clock)
    queue = ScoringQueue(Scorer(layout, config, raise_fault), JobQueue(scheduler), log)
    checkpoint = EngineCheckpoint(state=state, log_index=0, time_s=-1, sequence=0, decisions=())
    queue.restore(checkpoint, 0, log.time_s)
    queue.take_over([], log)
    while scheduler.has_work:
        scheduler.run_slice()
    scheduler.__init__(read_clock)
    offset_s += CALIBRATION_S - read_clock()
    decisions, ages_s, scored_s, behind_since = [], [], log.time_s, math.inf
    while (now := read_clock()) < len(counts):
        scheduler.start_turn()
        decisions += [(now, decision) for decision in queue.take_decisions()]
        ages_s += [now - scored_s - 1] * (int(now) - CALIBRATION_S - len(ages_s))
        if queue.is_current:
            scored_s, behind_since, log.scoring_lag = log.time_s, math.inf, None
        elif now >= (behind_since := min(behind_since, now)) + SCORING_WAIT_S:
            log.scoring_lag = log.scoring_lag or ScoringLag(scored_s, scored_s)
        may_run_ahead = log.scoring_lag and now < behind_since + MAX_SCORING_LAG_S
        due_s = math.floor(now - MESH_S) - 1
        if due_s > log.time_s and (queue.is_current or (may_run_ahead and not queue.is_deciding)):
            first_s, log.time_s = log.time_s + 1, due_s
            readings = log.read_packed_readings(first_s, due_s)
            queue.score([readings], log, has_undelivered_readings=False)
        elif scheduler.has_work:
            offset_s += scheduler.get_rest_s()
            scheduler.start_turn()
            scheduler.run_slice()
        else:
            offset_s += max(log.time_s + 2 + MESH_S - now, 0)
    return decisions, ages_s


def measure_region(city: City, load: Load, region: int, core_share: float) -> dict:
    layout, scenario = city.regions[region], load.scenario
    truth = select_traffic(load.traffic, layout.bounds_m).extend_scenario(scenario)
    world = World(city.site, truth, [spec.index for spec in layout.detectors])
    counts, started_s = world.draw_counts(0, scenario.duration_s), time.thread_time()
    decisions, ages_s = run_leader(layout, counts, core_share)
    delays_s = [
        next(
            (
                round(time_s - source.start_s)
                for time_s, decision in decisions
                for item in decision.sources
                if math.dist((item.x_m, item.y_m), (source.x_m, source.y_m)) < MIN_MATCH_DISTANCE_M
                and decision.time_s >= source.start_s
            ),
            None,
        )
        for source in scenario.sources
        if city.find_region((source.x_m, source.y_m)) is layout
    ]
    return {
        "region": region,
        "cpu_s": round(time.thread_time() - started_s, 1),
        "evidence_age_s": summarize_values(ages_s),
        "decision_count": len(decisions),
        "alarm_delays_s": delays_s,
    }


def run_benchmark(
    regions: list[int],
    seed: Annotated[int, typer.Option()],
    detectors: int = 50_000,
    sources: int = 200,
    duration_s: int = 660,
    core_share: Annotated[float, typer.Option(help="What the protocol leaves of 1/8.")] = 0.11,
) -> None:
    base = Scenario(seed=seed, detector_count=detectors, calibration_s=CALIBRATION_S)
    base = replace(base, duration_s=CALIBRATION_S + duration_s)
    load = build_load(base, sources, 3.5, has_storm=False, is_working_port=True)
    city = City(base.layout, detectors, seed, Config().planner)
    load_kernels()
    for region in regions:
        print(json.dumps(measure_region(city, load, region, core_share)), flush=True)


if __name__ == "__main__":
    typer.run(run_benchmark)
