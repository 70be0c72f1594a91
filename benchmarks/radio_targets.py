"""Prints the radio's targets beside what simulated sites of 900 detectors achieve.

    python benchmarks/radio_targets.py

A trial gives 36 samples of each delay, so 9 trials give 300. A miss counts as infinite.
"""

import random
from typing import Annotated

import typer

from gammamesh.cli.simulate import map_seeds
from gammamesh.evaluation.simulation.scenarios import SCENARIOS, summarize_trials

TARGETS = [
    ("Busiest node, B/s", "radio-load", "busiest_node_bytes_per_s", "max", 150),
    ("The same at 10% loss", "radio-load-lossy", "busiest_node_bytes_per_s", "max", 180),
    ("Bytes a reading, all hops", "radio-load", "bytes_per_reading", "mean", 30),
    ("Busiest node at startup, B/s", "radio-load", "startup_busiest_node_bytes_per_s", "max", 150),
    ("The same at 10% loss", "radio-load-lossy", "startup_busiest_node_bytes_per_s", "max", 180),
    ("Bytes a reading at startup", "radio-load", "startup_bytes_per_reading", "mean", 30),
    ("Transport of first alarms, p50, s", "radio-load", "first_alarm_transport_s", "p50", 2),
    ("Transport of first alarms, p99, s", "radio-load", "first_alarm_transport_s", "p99", 4),
    ("Alarm delayed by a leader's death, p99, s", "radio-load", "alarm_later_by_s", "p99", 9),
    ("Commits resume at 10% loss, p99, s", "radio-load-lossy", "commits_resume_s", "p99", 12),
    ("Backfill of a 35 s outage at 10% loss, s", "radio-load-lossy", "backfilled_s", "max", 150),
]
"""(label, scenario, measurement, statistic, target)."""


def run_benchmark(
    trials: Annotated[int, typer.Option(min=1)] = 4,
    first_seed: Annotated[int | None, typer.Option(help="Default: a fresh seed.")] = None,
    workers: int | None = None,
) -> None:
    first_seed = random.randrange(10**9) if first_seed is None else first_seed
    seeds, summaries = range(first_seed, first_seed + trials), {}
    print(f"| Seeds {seeds[0]} to {seeds[-1]} | Measured | Target | Samples |\n|---|---|---|---|")
    for label, name, measurement, statistic, target in TARGETS:
        if name not in summaries:
            summaries[name] = summarize_trials(map_seeds(SCENARIOS[name], seeds, workers))
        row = summaries[name][measurement]
        verdict = "" if row[statistic] <= target else ", missed"
        print(
            f"| {label} | {row[statistic]:.1f}{verdict} | {target} | {row['count']} |", flush=True
        )


if __name__ == "__main__":
    typer.run(run_benchmark)
