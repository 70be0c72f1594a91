"""The engine's CPU time on seeds of a campaign, and a checksum of its decisions.

    python benchmarks/engine_cpu.py working-port 5040000 5040001

Each seed prints one JSON object. A change that is meant to alter no decision must keep the
checksums. They cover each float to DIGIT_COUNT digits, so rounding errors rarely change them.
"""

import dataclasses
import json
import zlib
from typing import Annotated

import msgspec
import typer

from gammamesh.engine import compile_kernels
from gammamesh.evaluation.composed.campaigns import GROUND_TRUTHS, compose_scenario
from gammamesh.evaluation.composed.runner import run_scenario
from gammamesh.model.decision import Decision
from gammamesh.simulator.composed.events import CALIBRATION_S, Emitter
from gammamesh.simulator.composed.sites import SiteLayout

DIGIT_COUNT = 4


def compute_checksum(decisions: list[Decision]) -> int:
    rounded = json.loads(
        msgspec.json.encode(decisions), parse_float=lambda text: f"{float(text):.{DIGIT_COUNT}g}"
    )
    return zlib.crc32(json.dumps(rounded).encode())


def run_benchmark(
    kind: str,
    seeds: list[int],
    layout: SiteLayout = SiteLayout.GRID,
    duration_s: Annotated[int | None, typer.Option(help="Default: the whole scenario.")] = None,
) -> None:
    compile_kernels()
    for seed in seeds:
        scenario = compose_scenario(kind, layout, seed)
        if duration_s is not None:
            scenario = dataclasses.replace(scenario, end_s=CALIBRATION_S + duration_s)
        events = tuple(event for event in scenario.events if not isinstance(event, Emitter))
        trace, sourceless = (
            run_scenario(item, GROUND_TRUTHS["composed"])
            for item in (scenario, dataclasses.replace(scenario, events=events))
        )
        result = {
            "seed": seed,
            "cpu_s": round(trace.engine_cpu_s, 2),
            "sourceless_cpu_s": round(sourceless.engine_cpu_s, 2),
            "decision_count": len(trace.decisions),
            "checksum": compute_checksum(trace.decisions),
        }
        print(json.dumps(result), flush=True)


if __name__ == "__main__":
    typer.run(run_benchmark)
