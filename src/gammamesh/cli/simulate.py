"""`gammamesh simulate`: seeded fault simulations of whole clusters."""

import os
from collections.abc import Callable, Iterator
from itertools import chain
from typing import Annotated, TypeVar

import typer
from rich.console import Console
from rich.progress import Progress

from gammamesh.evaluation.simulation.campaign import SeedResult, run_placements
from gammamesh.evaluation.simulation.measurements import Samples
from gammamesh.evaluation.simulation.scenarios import SCENARIOS, summarize_trials
from gammamesh.evaluation.workers import start_workers
from gammamesh.model.errors import InputError
from gammamesh.region.warmup import compile_kernels

T = TypeVar("T")


def run_command(
    seeds: Annotated[
        int | None, typer.Option(min=1, help="Number of seeds. Default: 500, or 20 of a scenario.")
    ] = None,
    first_seed: Annotated[int, typer.Option(min=0, help="The first of those seeds.")] = 0,
    seed: Annotated[
        int | None, typer.Option(min=0, help="Replay only this seed, and print its faults.")
    ] = None,
    scenario: Annotated[
        str | None,
        typer.Option(help=f"Measure one fault at full size instead: {', '.join(SCENARIOS)}."),
    ] = None,
    workers: Annotated[
        int | None, typer.Option(min=1, help="Worker processes. Default: one per CPU.")
    ] = None,
) -> None:
    """Run seeded fault simulations of whole clusters on a virtual clock.

    Exits with status 1 if any seed breaks an invariant or fails to recover.
    """
    if scenario is not None and scenario not in SCENARIOS:
        raise InputError(f"--scenario: {scenario!r} is not one of {', '.join(SCENARIOS)}")
    count = seeds or (500 if scenario is None else 20)
    seed_range = range(first_seed, first_seed + count) if seed is None else range(seed, seed + 1)
    if scenario is not None:
        print_table(scenario, list(map_seeds(SCENARIOS[scenario], seed_range, workers)))
        return
    results = []
    for result in chain.from_iterable(map_seeds(run_placements, seed_range, workers)):
        if seed is not None:
            print(*result.events, f"frame digest {result.digest:08x}", sep="\n")
        print_failure(result)
        results.append(result._replace(events=()))
    print_summary(results)
    if any(result.failure for result in results):
        raise typer.Exit(1)


def map_seeds(run: Callable[[int], T], seeds: range, worker_count: int | None) -> Iterator[T]:
    """Yield `run(seed)` for each seed in order. An exception gets a note that names its seed."""
    compile_kernels()
    worker_count = min(worker_count or len(os.sched_getaffinity(0)), len(seeds))
    console = Console(stderr=True)
    with (
        start_workers(worker_count) as pool,
        Progress(console=console, redirect_stdout=False) as progress,
    ):
        results = pool.map(run, seeds)
        for seed in progress.track(seeds, description="Simulating"):
            try:
                yield next(results)
            except Exception as error:
                error.add_note(f"in seed {seed}")
                raise


def print_table(scenario: str, trials: list[Samples]) -> None:
    summary = summarize_trials(trials)
    columns = list(next(iter(summary.values())))
    print(f"{f'{scenario}, {len(trials)} trials':38}", *(f"{name:>9}" for name in columns))
    for name, row in summary.items():
        print(f"{name:38} {row['count']:9}", *(f"{row[column]:9.2f}" for column in columns[1:]))


def print_failure(result: SeedResult) -> None:
    if result.failure:
        print(f"seed {result.seed} failed after {result.simulated_s:.2f} s: {result.failure}")
        print(f"  replay: gammamesh simulate --seed {result.seed}", flush=True)


def print_summary(results: list[SeedResult]) -> None:
    recovery_times_s = sorted(r.recovery_s for r in results if r.recovery_s is not None)
    simulated_h = sum(result.simulated_s for result in results) / 3600
    print(f"{len(recovery_times_s)} of {len(results)} runs passed in {simulated_h:.1f} simulated h")
    if recovery_times_s:
        median_s = recovery_times_s[len(recovery_times_s) // 2]
        print(f"recovery: median {median_s:.0f} s, maximum {recovery_times_s[-1]:.0f} s")
    discarding_count = sum(result.discarded_entry_count > 0 for result in results)
    print(f"{discarding_count} seeds lost entries to an accepted log gap or a hidden rollback")
