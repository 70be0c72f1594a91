"""Each threat of a `benchmarks.multi_machine` run, replayed on the same counts without any limit.

    python -m benchmarks.replay_threats RESULTS/load.json > RESULTS/replay-0.jsonl

No reading is late, and the engine has all the CPU time that it needs. So a threat that is missed
here too is missed by the statistics. Only the regions within `MARGIN_M` of a threat run, until its
alarm. `--shard` and `--shard-count` divide the threats among machines.
"""

import functools
from itertools import repeat
from pathlib import Path

import msgspec
import typer

from benchmarks.multi_machine import read_json
from benchmarks.workload import Load, match_sources
from gammamesh.evaluation.detection.city import City, surround_position
from gammamesh.evaluation.workers import start_workers
from gammamesh.model.config import Config
from gammamesh.model.record import build_decision_record
from gammamesh.replay.network import OfflineNetwork, calibrate_regions
from gammamesh.runtime.resources import count_cores

MARGIN_M = 100.0
STEP_S = 16


@functools.cache
def read_run(load_path: Path) -> tuple[Load, City]:
    load = read_json(load_path, Load)
    scenario = load.scenario
    return load, City(scenario.layout, scenario.detector_count, scenario.seed, Config().planner)


def replay_threat(load_path: Path, threat_index: int) -> dict:
    """Return the seconds of counting until the threat's alarm, or None if it has none."""
    (load, city), config = read_run(load_path), Config().detection
    scenario = load.scenario
    threat, start_s = scenario.sources[threat_index], scenario.calibration_s
    regions = city.find_regions(surround_position((threat.x_m, threat.y_m), MARGIN_M))
    world, layouts = city.create_world(regions, load.build_truth())
    counts = world.draw_counts(0, scenario.duration_s)
    network = OfflineNetwork(layouts, config, calibrate_regions(layouts, config, counts[:start_s]))
    result = {"threat": threat_index, "regions": [layout.region for layout in layouts]}
    for first_s in range(start_s, scenario.duration_s, STEP_S):
        records = [
            msgspec.to_builtins(build_decision_record(decision, city.regions[decision.region]))
            for decision in network.process_counts(first_s, counts[first_s : first_s + STEP_S])
        ]
        if pairs := match_sources(records, scenario.sources, load.traffic)[0][threat_index]:
            return result | {"counting_s": pairs[0][0]["time_s"] + 1 - threat.start_s}
    return result | {"counting_s": None}


def print_replays(load_path: Path, shard: int = 0, shard_count: int = 1) -> None:
    indexes = range(shard, len(read_json(load_path, Load).scenario.sources), shard_count)
    with start_workers(count_cores()) as pool:
        for result in pool.map(replay_threat, repeat(load_path), indexes):
            print(msgspec.json.encode(result).decode(), flush=True)


if __name__ == "__main__":
    typer.run(print_replays)
