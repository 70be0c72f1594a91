"""Compares the results of several runs of `benchmarks.multi_machine`, as Markdown tables.

    python -m benchmarks.compare_runs RESULTS RESULTS...

The first table has each run's delay and its cost for each region, so it compares sites of different
sizes. Each run with the same counts as the first is then compared with it threat by threat, because
one missed threat makes a p99 infinite.
"""

import math
from pathlib import Path

import numpy as np
import typer

from benchmarks.multi_machine import read_json
from benchmarks.time_table import (
    LEVEL_NAMES,
    format_levels,
    format_number,
    print_table,
    read_decisions,
)
from benchmarks.traces import Traces
from benchmarks.workload import DEADLINE_S, Load, match_sources

TOLERANCE_S = 10.0


class Results:
    """The costs and `transports_s` are those after the first threat has appeared."""

    def __init__(self, directory: Path) -> None:
        self.directory, self.load = directory, read_json(directory / "load.json", Load)
        sources, decisions = self.load.scenario.sources, read_decisions(directory)
        self.first_s = min(source.start_s for source in sources)
        matches = match_sources(decisions, sources, self.load.traffic)[0]
        arrivals_s = [pairs[0][0]["delivered_s"] if pairs else math.inf for pairs in matches]
        self.delays_s = np.subtract(arrivals_s, [source.start_s for source in sources])
        self.transports_s = [
            decision["delivered_s"] - decision["time_s"] - 1
            for decision in decisions
            if self.first_s <= decision["time_s"] < self.load.scenario.duration_s
        ]

    def summarize_run(self) -> dict[str, str]:
        traces, end_s = Traces(self.directory), self.load.scenario.duration_s
        steps = traces.steps[(traces.steps.time_s > self.first_s) & (traces.steps.time_s < end_s)]
        region_s = len(traces.regions) * (end_s - self.first_s)
        transport_p50, transport_p90, transport_p99, _ = format_levels(self.transports_s)
        return {
            "Detectors": f"{self.load.scenario.detector_count:,}",
            "Threats": str(len(self.delays_s)),
            "Found": str(np.isfinite(self.delays_s).sum()),
            "Within 90 s": str((self.delays_s <= DEADLINE_S).sum()),
            "Time to alarm, p50 (s)": format_levels(self.delays_s)[0],
            "Transport of all decisions, p50 (s)": transport_p50,
            "The same, p90": transport_p90,
            "The same, p99": transport_p99,
            "Decisions for each region-minute": format_number(
                60 * len(self.transports_s) / region_s
            ),
            "Bytes that a region's nodes send (B/s)": format_number(
                steps.sent_bytes.sum() / region_s
            ),
            "Node CPU for each region-second (ms)": format_number(
                1000 * steps.cpu_s.sum() / region_s
            ),
        }


def print_differences(reference: Results, other: Results) -> None:
    is_found, is_found_too = np.isfinite(reference.delays_s), np.isfinite(other.delays_s)
    differences_s = (
        other.delays_s[is_found & is_found_too] - reference.delays_s[is_found & is_found_too]
    )
    title = (
        f"Seconds by which an alarm of {other.directory} is later, for the {len(differences_s)} "
        f"threats that both runs found. Only it found {(is_found_too & ~is_found).sum()}, and only "
        f"the first run {(is_found & ~is_found_too).sum()}."
    )
    counts = (differences_s > TOLERANCE_S).sum(), (differences_s < -TOLERANCE_S).sum()
    header = [*LEVEL_NAMES, f"Over {TOLERANCE_S:g} s later", f"Over {TOLERANCE_S:g} s earlier"]
    print_table(title, header, [[*format_levels(differences_s), *counts]])


def print_comparison(directories: list[Path]) -> None:
    reference, *others = runs = [Results(directory) for directory in directories]
    summaries = [run.summarize_run() for run in runs]
    rows = [[name, *(summary[name] for summary in summaries)] for name in summaries[0]]
    print_table("Delay and cost.", ["", *map(str, directories)], rows)
    for other in others:
        if other.load == reference.load:
            print_differences(reference, other)


if __name__ == "__main__":
    typer.run(print_comparison)
