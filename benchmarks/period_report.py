"""Times `gammamesh report` on a port's month, and checks its counts.

    python -m benchmarks.period_report [INCIDENT_COUNT [DETECTOR_COUNT [SEED]]]

The desk is real, and shares this process with the generator. Its regions are scripted.
"""

import asyncio
import csv
import random
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from gammamesh.desk.types.watch_log import CHANGE_TYPE, HOUR_S, STATES, WatchSegment
from gammamesh.runtime.clock import SiteClock
from gammamesh.simulator.processes import GAMMAMESH_COMMAND
from tests.desk.scripted_desk import (
    CREDENTIALS,
    ScriptedDesk,
    build_decision,
    build_plan,
    build_source,
)

HOUR_COUNT = 31 * 24
CHANGES_PER_REGION_HOUR = 2
BATCH_SIZE = 500
CAUSE_WEIGHTS = {"norm": 60, "medical": 25, "declared_shipment": 10, "nothing_found": 5}
RUN_COUNT = 3


def add_incidents(desk: ScriptedDesk, count: int, start_s: int, generator) -> Counter:
    """A few regions get most incidents. Return the counts by cause."""
    layouts, log = desk.plan.layouts, desk.desk.log
    weights = [1 / rank for rank in range(1, len(layouts) + 1)]
    sequences, causes = Counter(dict.fromkeys(range(len(layouts)), 1)), Counter()
    desk.publish(*(build_decision(region, 1, time_s=start_s) for region in sequences))
    for first in range(0, count, BATCH_SIZE):
        decisions = []
        for index in range(first, min(first + BATCH_SIZE, count)):
            (layout,) = generator.choices(layouts, weights)
            region, time_s = layout.region, start_s + index * HOUR_COUNT * HOUR_S // count
            detector, sequence = generator.choice(layout.detectors), sequences[region] + 1
            position = {"x_m": detector.x_m, "y_m": detector.y_m}
            source = build_source(
                f"{region}-{sequence}", first_s=time_s - 30, last_s=time_s, **position
            )
            decisions.append(build_decision(region, sequence, source))
            decisions.append(build_decision(region, sequence + 1, time_s=time_s + 60))
            sequences[region] += 2
        desk.publish(*decisions)
        records = []
        for decision in decisions[::2]:
            incident_id = decision.sources[0].incident
            seen = desk.desk.incidents.entries[incident_id].revision
            (cause,) = generator.choices(list(CAUSE_WEIGHTS), list(CAUSE_WEIGHTS.values()))
            causes[cause] += 1
            for kind, mean_s, fields in (
                ("acknowledgement", 20, {}),
                ("disposition", 600, {"disposition": "innocent", "cause": cause, "text": "Seen"}),
            ):
                record = log.build_record(kind, incident_id, "A", None, seen=seen, **fields)
                delay_s = 1 + generator.expovariate(1 / mean_s)
                records.append(replace(record, created_at=decision.time_s + delay_s))
        desk.merge_records(records)
    return causes


def generate_segments(region_count: int, start_s: int, seed: int):
    generator = np.random.default_rng(seed)
    change_count = CHANGES_PER_REGION_HOUR * region_count
    for start_at in range(start_s, start_s + HOUR_COUNT * HOUR_S, HOUR_S):
        changes = np.zeros(region_count + change_count, CHANGE_TYPE)
        changes["region"] = [
            *range(region_count),
            *generator.integers(0, region_count, change_count),
        ]
        changes["state"] = generator.integers(0, len(STATES), len(changes))
        changes["offset_s"][region_count:] = np.sort(generator.uniform(0, HOUR_S, change_count))
        times = {"start_at": float(start_at), "end_at": float(start_at + HOUR_S)}
        for desk_index in range(2):
            yield WatchSegment(desk=desk_index, states=STATES, changes=changes.tobytes(), **times)


def run_benchmark(incident_count=15_000, detector_count=50_000, seed=1) -> None:
    start_s = (int(time.time()) // HOUR_S - HOUR_COUNT - 24) * HOUR_S
    with tempfile.TemporaryDirectory() as name:
        directory, plan = Path(name), build_plan(detector_count)
        desk = ScriptedDesk(directory / "desk", plan, clock=SiteClock()).start()
        try:
            causes = add_incidents(desk, incident_count, start_s, random.Random(seed))
            segments = generate_segments(len(plan.layouts), start_s, seed)
            write = desk.desk.store.write_watch_segments(segments)
            asyncio.run_coroutine_threadsafe(write, desk._loop).result()
            desk.restart()
            period = ["--from", str(start_s), "--to", str(start_s + HOUR_COUNT * HOUR_S)]
            command = [*GAMMAMESH_COMMAND, "report", *period, "--url", desk.url]
            for index in range(RUN_COUNT):
                options = ["--token", CREDENTIALS.viewer_token, "-o", directory / f"report-{index}"]
                started_at = time.perf_counter()
                subprocess.run(command + options, check=True, stdout=subprocess.DEVNULL)
                elapsed_s = time.perf_counter() - started_at
                with (directory / f"report-{index}.csv").open(encoding="utf-8-sig") as file:
                    rows = [row for row in csv.reader(file) if row[1] == "cause"]
                assert {row[2]: int(row[4]) for row in rows} == causes
                print(
                    f"{incident_count:,} incidents, {len(plan.layouts)} regions: {elapsed_s:.2f} s"
                )
        finally:
            desk.stop()


if __name__ == "__main__":
    run_benchmark(*map(int, sys.argv[1:]))
