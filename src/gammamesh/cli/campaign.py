"""`gammamesh campaign`: the engine's promises on composed scenarios."""

import math
import os
import re
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Annotated

import typer
from rich.console import Console
from rich.progress import Progress

from gammamesh.cli.shards import parse_shard
from gammamesh.evaluation.composed.campaigns import (
    CAMPAIGNS,
    COMPARISONS,
    GROUND_TRUTHS,
)
from gammamesh.evaluation.composed.engines import (
    PACKAGE_DIRECTORY,
    locate_engine,
    start_engine_workers,
)
from gammamesh.evaluation.composed.explanation import explain_job
from gammamesh.evaluation.composed.report import (
    format_regressions,
    format_report,
    format_violations,
)
from gammamesh.evaluation.composed.results import (
    Job,
    Observer,
    SeedResult,
    read_results,
    store_results,
)
from gammamesh.evaluation.composed.scorecard import (
    STRATA,
    allocate_seeds,
    list_observed_jobs,
    plan_jobs,
    run_jobs,
    run_oracle_job,
    run_scorecard,
    select_shard,
)
from gammamesh.model.errors import InputError
from gammamesh.simulator.composed.sites import SiteLayout

MERGE = "merge"
SCORECARD = "scorecard"
COMPARE = "compare"
NO_REFERENCE = "none"
FULL_SIZE = "full"
RELEASE_COMMIT = "fbafdb3"
ONE_KIND = "One kind"
SCORECARD_OPTIONS = "Scorecard and compare"
QUICK_SIZE = "quick"
QUICK_FRACTION = 1 / 8


def run_command(
    kind: Annotated[
        str, typer.Argument(help=f"{SCORECARD}, {COMPARE}, {MERGE}, {', '.join(CAMPAIGNS)}.")
    ],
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
        str | None,
        typer.Option(
            help=f"CPU-minutes for each engine, {FULL_SIZE} for the trials that the gates need, or "
            f"{QUICK_SIZE} for an eighth of those. Default: 5, or {QUICK_SIZE} for {COMPARE}.",
            rich_help_panel=SCORECARD_OPTIONS,
        ),
    ] = None,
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
    candidate: Annotated[
        str | None,
        typer.Option(help="The commit or checkout whose engine is judged. Default: this tree."),
    ] = None,
    shard: Annotated[
        str, typer.Option(help="I/N: shard I of N, from 0.", rich_help_panel=SCORECARD_OPTIONS)
    ] = "0/1",
    cache_directory: Annotated[
        Path,
        typer.Option(
            help="For the reference's and the oracle's results.", rich_help_panel=SCORECARD_OPTIONS
        ),
    ] = Path("~/.cache/gammamesh/scorecard"),
) -> None:
    """Check the engine's promises on random scenarios, or merge the results of such runs.

    `scorecard` runs every kind on both ground truths and both layouts, beside a reference engine.
    `compare` does so for the kinds in which sources meet, and lists only the regressions.
    Exits with status 1 if a gate fails.
    """
    kinds = (SCORECARD, COMPARE, MERGE, *CAMPAIGNS)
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
        cache_directory = cache_directory.expanduser()
        if kind in (SCORECARD, COMPARE):
            jobs = plan_jobs(count_seeds(kind, parts, size), first_seed)
            jobs = select_shard(jobs, *parse_shard(shard))
            other = None if reference == NO_REFERENCE else reference
            stream = run_scorecard(jobs, other, worker_count, output, cache_directory, candidate)
            stream = show_progress(stream, len(list_observed_jobs(jobs, bool(other))))
        elif files:
            stream = store_results(read_results(files), output)
        else:
            jobs = [Job(kind, seed, ground_truth, layout.value) for seed in parse_seeds(seeds)]
            engine = PACKAGE_DIRECTORY
            if candidate:
                engine = locate_engine(candidate, cache_directory, "--candidate")
            if verbose:
                stream = store_results(explain_jobs(jobs, engine), output)
            else:
                stream = run_jobs(jobs, {Observer.CANDIDATE: engine}, worker_count)
                stream = show_progress(store_results(stream, output), len(jobs))
        results = []
        for result in stream:
            results.append(result)
            is_listed = result.job.observer is Observer.CANDIDATE and kind != COMPARE
            for line in format_violations(result) if is_listed else ():
                print(line, flush=True)
    except OSError as error:
        raise InputError(f"{error.filename}: {error.strerror}") from error
    if not results:
        raise InputError("the files hold no results" if files else "no seed is selected")
    results.sort(key=lambda result: result.job)
    if kind == COMPARE:
        print(*format_regressions(results), sep="\n")
    text, has_failure = format_report(results)
    print(f"\n{text}")
    if has_failure:
        raise typer.Exit(1)


def parse_seeds(text: str) -> range:
    match = re.fullmatch(r"([0-9]+)(?::([0-9]+))?", text)
    seeds = match and range(int(match[1]), int(match[2] or int(match[1]) + 1))
    if not seeds:
        raise InputError(f"--seeds: {text!r} is neither a seed nor A:B with 0 <= A < B")
    return seeds


def count_seeds(kind: str, parts: str | None, size: str | None) -> dict[str, int]:
    """Return the seed count of each part of a scorecard or a comparison."""
    default_kinds = COMPARISONS if kind == COMPARE else CAMPAIGNS
    seed_counts = parse_parts(parts)
    size = size or (QUICK_SIZE if kind == COMPARE else "5")
    if size == QUICK_SIZE:
        seed_counts = {
            name: seed_counts.get(name) or round(QUICK_FRACTION * CAMPAIGNS[name].seed_count)
            for name in seed_counts or default_kinds
        }
        return allocate_seeds(seed_counts, 0)
    if kind == COMPARE and not seed_counts:
        seed_counts = dict.fromkeys(default_kinds)
    return allocate_seeds(seed_counts, parse_size(size))


def parse_size(text: str) -> float:
    """Return the CPU time in seconds."""
    if not re.fullmatch(rf"{FULL_SIZE}|[0-9]+(\.[0-9]+)?", text):
        raise InputError(
            f"--size: {text!r} is not {FULL_SIZE}, {QUICK_SIZE} or a number of CPU-minutes"
        )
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


def explain_jobs(jobs: list[Job], engine: Path) -> Iterator[SeedResult]:
    """Print each job's events and decisions. This tree's engine runs in this process."""
    with ExitStack() as stack:
        is_own = engine == PACKAGE_DIRECTORY
        mapper = map if is_own else stack.enter_context(start_engine_workers(engine, 1)).map
        for job, (result, text) in zip(jobs, mapper(explain_job, jobs), strict=True):
            print(text)
            metric = f"delay (s): {CAMPAIGNS[job.kind].group}"
            if CAMPAIGNS[job.kind].group and metric in result.findings.samples:
                oracle = run_oracle_job(job.select_observer(Observer.ORACLE))
                for name, findings in (("engine", result.findings), ("oracle", oracle.findings)):
                    print(f"{name}'s delay (s) of each threat:", *findings.samples[metric])
            yield result
