"""`gammamesh campaign`: the engine's promises on composed scenarios."""

import os
import re
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import groupby
from pathlib import Path
from typing import Annotated

import msgspec
import typer
from rich.console import Console
from rich.progress import Progress

from gammamesh.evaluation.composed.campaigns import (
    CAMPAIGNS,
    GROUND_TRUTHS,
    compose_scenario,
    run_seed,
)
from gammamesh.evaluation.composed.results import SeedResult, read_results
from gammamesh.evaluation.composed.summary import Row, summarize_results
from gammamesh.model.decision import Decision
from gammamesh.model.errors import InputError
from gammamesh.simulator.composed.sites import SiteLayout

MERGE = "merge"


def run_command(
    kind: Annotated[str, typer.Argument(help=f"{', '.join(CAMPAIGNS)}, or {MERGE}.")],
    files: Annotated[list[Path] | None, typer.Argument(help="Result files to merge.")] = None,
    seeds: Annotated[str, typer.Option(help="A:B for seeds A to B - 1, or one seed.")] = "0:20",
    layout: Annotated[SiteLayout, typer.Option(help="The kind of site.")] = SiteLayout.GRID,
    ground_truth: Annotated[str, typer.Option(help=", ".join(GROUND_TRUTHS))] = "composed",
    workers: Annotated[
        int | None, typer.Option(min=1, help="Worker processes. Default: one per CPU.")
    ] = None,
    output: Annotated[
        Path | None, typer.Option(help="Append each seed's result to this JSON Lines file.")
    ] = None,
    verbose: Annotated[
        bool, typer.Option("--verbose", help="Print each seed's events and decisions.")
    ] = False,
) -> None:
    """Check the engine's promises on random scenarios, or merge the results of such runs.

    Exits with status 1 if a gate fails.
    """
    if kind not in (*CAMPAIGNS, MERGE):
        raise InputError(f"KIND: {kind!r} is not one of {', '.join(CAMPAIGNS)}, {MERGE}")
    if ground_truth not in GROUND_TRUTHS:
        raise InputError(
            f"--ground-truth: {ground_truth!r} is not one of {', '.join(GROUND_TRUTHS)}"
        )
    if (kind == MERGE) != bool(files):
        raise InputError(f"{MERGE} needs result files, and no other KIND takes any")
    if files:
        stream = iter(read_results(files))
    elif verbose:
        stream = (explain_seed(kind, ground_truth, layout, seed) for seed in parse_seeds(seeds))
    else:
        stream = run_seeds(kind, ground_truth, layout, parse_seeds(seeds), workers)
    try:
        output_file = open(output or os.devnull, "ab", buffering=0)  # noqa: SIM115
    except OSError as error:
        raise InputError(f"--output: {output}: {error.strerror}") from error
    results = []
    with output_file:
        for result in stream:
            output_file.write(msgspec.json.encode(result) + b"\n")
            print_violations(result)
            results.append(result)
    if not results:
        raise InputError("the files hold no results")
    groups = groupby(results, lambda result: (result.kind, result.ground_truth, result.layout))
    rows = [row for _, group in groups for row in print_summary(list(group))]
    if any(row.status == "FAIL" for row in rows):
        raise typer.Exit(1)


def parse_seeds(text: str) -> range:
    match = re.fullmatch(r"([0-9]+)(?::([0-9]+))?", text)
    seeds = match and range(int(match[1]), int(match[2] or int(match[1]) + 1))
    if not seeds:
        raise InputError(f"--seeds: {text!r} is neither a seed nor A:B with 0 <= A < B")
    return seeds


def compute_result(kind: str, ground_truth: str, layout: SiteLayout, seed: int) -> SeedResult:
    return run_seed(kind, ground_truth, layout, seed)[0]


def run_seeds(
    kind: str, ground_truth: str, layout: SiteLayout, seeds: range, worker_count: int | None
) -> Iterator[SeedResult]:
    worker_count = min(worker_count or len(os.sched_getaffinity(0)), len(seeds))
    with ProcessPoolExecutor(worker_count) as executor:
        results = executor.map(partial(compute_result, kind, ground_truth, layout), seeds)
        with Progress(console=Console(stderr=True), redirect_stdout=False) as progress:
            yield from progress.track(results, len(seeds), description=kind)


def explain_seed(kind: str, ground_truth: str, layout: SiteLayout, seed: int) -> SeedResult:
    """Run `seed`, and print its regions, events and decisions."""
    scenario = compose_scenario(kind, layout, seed)
    sizes = "one size" if scenario.site.efficiency is None else "mixed sizes"
    print(f"seed {seed}: {len(scenario.site.ids)} detectors of {sizes}, {scenario.end_s} s")
    for region in scenario.layouts:
        print(f"region {region.region}: {tuple(map(round, region.bounds_m))}")
    for event in scenario.events:
        text = re.sub(r"(\.\d\d)\d+", r"\1", repr(event))
        print(re.sub(r"\((\d+, ){8,}\d+\)", lambda m: f"<{m[0].count(',') + 1} values>", text))
    result, traces = run_seed(kind, ground_truth, layout, seed)
    for title, trace in zip(("decisions:", "decisions without failovers:"), traces, strict=False):
        print(title, *map(format_decision, trace.decisions), sep="\n")
        for emitter, samples in trace.cell_classes.items():
            changes = [next(run) for _, run in groupby(samples, lambda sample: sample[1])]
            classes = ", ".join(f"{value.name.lower()} at {time_s} s" for time_s, value in changes)
            print(f"cell of {tuple(map(round, emitter.position_m))}: {classes}")
    return result


def format_decision(decision: Decision) -> str:
    parts = [
        f"{decision.time_s:7} s region {decision.region} #{decision.sequence} {decision.verdict} "
        f"{decision.reason} covered {decision.covered_fraction:.2f} "
        f"blind {decision.blind_fraction:.2f} {decision.cause or ''}".rstrip()
    ]
    parts += [
        f"{source.incident} ({source.x_m:.0f}, {source.y_m:.0f}) +-{source.radius_m:.0f} m "
        f"{source.strength_cps:.1f} cps"
        + (f" into {source.merged_into}" if source.merged_into else "")
        for source in decision.sources
    ]
    parts += [f"unverified ({u.x_m:.0f}, {u.y_m:.0f}) {u.cause}" for u in decision.unverified]
    return " | ".join(parts)


def print_violations(result: SeedResult) -> None:
    for violation in result.findings.violations:
        x_m, y_m = violation.position_m
        print(
            f"{result.kind} {result.layout} seed {result.seed}, {violation.time_s} s, "
            f"({x_m:.0f}, {y_m:.0f}): {violation.metric}: {violation.detail}",
            flush=True,
        )


def print_summary(results: list[SeedResult]) -> list[Row]:
    first = results[0]
    region_seconds = sum(result.region_seconds for result in results)
    cpu_ms = 1000 * sum(result.engine_cpu_s for result in results) / max(region_seconds, 1)
    print(
        f"\n{first.kind} on {first.ground_truth} {first.layout}: {len(results)} seeds, "
        f"{cpu_ms:.3f} ms of engine CPU a region-second"
    )
    rows = summarize_results(results)
    table = [Row("metric", "trials", "value", "95% bounds", "limit", "gate"), *rows]
    widths = [max(map(len, column)) for column in zip(*table, strict=True)]
    for row in table:
        print("  ".join(map(str.ljust, row, widths)).rstrip())
    return rows
