"""`gammamesh campaign`: the engine's promises on composed scenarios."""

import math
import os
import re
from collections.abc import Iterator
from itertools import groupby
from pathlib import Path
from typing import Annotated

import typer
from rich.console import Console
from rich.progress import Progress

from gammamesh.cli.shards import parse_shard
from gammamesh.evaluation.composed.campaigns import (
    CAMPAIGNS,
    GROUND_TRUTHS,
    compose_scenario,
    run_seed,
)
from gammamesh.evaluation.composed.engines import PACKAGE_DIRECTORY
from gammamesh.evaluation.composed.report import format_report, format_violations
from gammamesh.evaluation.composed.results import Job, SeedResult, read_results, store_results
from gammamesh.evaluation.composed.scorecard import (
    STRATA,
    allocate_seeds,
    plan_jobs,
    run_jobs,
    run_scorecard,
    select_shard,
)
from gammamesh.model.decision import Decision
from gammamesh.model.errors import InputError
from gammamesh.simulator.composed.sites import SiteLayout

MERGE = "merge"
SCORECARD = "scorecard"
NO_REFERENCE = "none"
FULL_SIZE = "full"
RELEASE_COMMIT = "fcaf8eb"
ONE_KIND = "One kind"
SCORECARD_OPTIONS = "Scorecard"


def run_command(
    kind: Annotated[str, typer.Argument(help=f"{SCORECARD}, {MERGE}, {', '.join(CAMPAIGNS)}.")],
    files: Annotated[list[Path] | None, typer.Argument(help="Result files to merge.")] = None,
    workers: Annotated[
        int | None, typer.Option(min=1, help="Worker processes. Default: one per CPU.")
    ] = None,
    output: Annotated[
        Path | None,
        typer.Option(help="Append each result to this JSON Lines file. A scorecard resumes it."),
    ] = None,
    seeds: Annotated[
        str, typer.Option(help="A:B for seeds A to B - 1, or one seed.", rich_help_panel=ONE_KIND)
    ] = "0:20",
    layout: Annotated[
        SiteLayout, typer.Option(help="The kind of site.", rich_help_panel=ONE_KIND)
    ] = SiteLayout.GRID,
    ground_truth: Annotated[
        str, typer.Option(help=", ".join(GROUND_TRUTHS), rich_help_panel=ONE_KIND)
    ] = "composed",
    verbose: Annotated[
        bool,
        typer.Option(
            "--verbose", help="Print each seed's events and decisions.", rich_help_panel=ONE_KIND
        ),
    ] = False,
    size: Annotated[
        str,
        typer.Option(
            help=f"CPU-minutes for each engine, or {FULL_SIZE} for the trials that the gates need.",
            rich_help_panel=SCORECARD_OPTIONS,
        ),
    ] = "5",
    parts: Annotated[
        str | None,
        typer.Option(
            help="KIND or KIND=SEED_COUNT, separated by commas. Default: all that --size allows.",
            rich_help_panel=SCORECARD_OPTIONS,
        ),
    ] = None,
    first_seed: Annotated[
        int,
        typer.Option(
            min=0, help=f"A multiple of {len(STRATA)}.", rich_help_panel=SCORECARD_OPTIONS
        ),
    ] = 0,
    reference: Annotated[
        str,
        typer.Option(
            help=f"The commit or checkout to compare with, or {NO_REFERENCE}.",
            rich_help_panel=SCORECARD_OPTIONS,
        ),
    ] = RELEASE_COMMIT,
    shard: Annotated[
        str, typer.Option(help="I/N: shard I of N, from 0.", rich_help_panel=SCORECARD_OPTIONS)
    ] = "0/1",
    cache_directory: Annotated[
        Path,
        typer.Option(help="For the reference's results.", rich_help_panel=SCORECARD_OPTIONS),
    ] = Path("~/.cache/gammamesh/scorecard"),
) -> None:
    """Check the engine's promises on random scenarios, or merge the results of such runs.

    `scorecard` runs every kind on both ground truths and both layouts, beside a reference engine.
    Exits with status 1 if a gate fails.
    """
    kinds = (SCORECARD, MERGE, *CAMPAIGNS)
    if kind not in kinds:
        raise InputError(f"KIND: {kind!r} is not one of {', '.join(kinds)}")
    if ground_truth not in GROUND_TRUTHS:
        raise InputError(
            f"--ground-truth: {ground_truth!r} is not one of {', '.join(GROUND_TRUTHS)}"
        )
    if (kind == MERGE) != bool(files):
        raise InputError(f"{MERGE} needs result files, and no other KIND takes any")
    worker_count = workers or len(os.sched_getaffinity(0))
    try:
        if output:
            output.touch()
        if kind == SCORECARD:
            jobs = plan_jobs(allocate_seeds(parse_parts(parts), parse_size(size)), first_seed)
            jobs = select_shard(jobs, *parse_shard(shard))
            other = None if reference == NO_REFERENCE else reference
            stream = run_scorecard(jobs, other, worker_count, output, cache_directory.expanduser())
            stream = show_progress(stream, len(jobs) * (2 if other else 1))
        elif files:
            stream = store_results(read_results(files), output)
        elif verbose:
            stream = (explain_seed(kind, ground_truth, layout, n) for n in parse_seeds(seeds))
            stream = store_results(stream, output)
        else:
            jobs = [Job(kind, seed, ground_truth, layout.value) for seed in parse_seeds(seeds)]
            stream = run_jobs(jobs, {False: PACKAGE_DIRECTORY}, worker_count)
            stream = show_progress(store_results(stream, output), len(jobs))
        results = []
        for result in stream:
            results.append(result)
            for line in () if result.is_reference else format_violations(result):
                print(line, flush=True)
    except OSError as error:
        raise InputError(f"{error.filename}: {error.strerror}") from error
    if not results:
        raise InputError("the files hold no results" if files else "no seed is selected")
    text, has_failure = format_report(sorted(results, key=lambda result: result.job))
    print(f"\n{text}")
    if has_failure:
        raise typer.Exit(1)


def parse_seeds(text: str) -> range:
    match = re.fullmatch(r"([0-9]+)(?::([0-9]+))?", text)
    seeds = match and range(int(match[1]), int(match[2] or int(match[1]) + 1))
    if not seeds:
        raise InputError(f"--seeds: {text!r} is neither a seed nor A:B with 0 <= A < B")
    return seeds


def parse_size(text: str) -> float:
    """Return the CPU time in seconds."""
    if not re.fullmatch(rf"{FULL_SIZE}|[0-9]+(\.[0-9]+)?", text):
        raise InputError(f"--size: {text!r} is neither {FULL_SIZE} nor a number of CPU-minutes")
    return math.inf if text == FULL_SIZE else 60 * float(text)


def parse_parts(text: str | None) -> dict[str, int | None]:
    """Return the seed count of each kind that `text` names, or None if it gives no count."""
    seed_counts = {}
    for part in () if text is None else text.split(","):
        match = re.fullmatch(r"([a-z-]+)(?:=([1-9][0-9]{0,5}))?", part.strip())
        if not match or match[1] not in CAMPAIGNS:
            raise InputError(
                f"--parts: {part!r} is not KIND or KIND=SEED_COUNT; "
                f"the kinds are {', '.join(CAMPAIGNS)}"
            )
        seed_counts[match[1]] = int(match[2]) if match[2] else None
    return seed_counts


def show_progress(results: Iterator[SeedResult], result_count: int) -> Iterator[SeedResult]:
    with Progress(console=Console(stderr=True), redirect_stdout=False) as progress:
        yield from progress.track(results, result_count, description="seeds")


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
