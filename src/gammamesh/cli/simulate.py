"""`gammamesh simulate`: seeded fault simulations of whole clusters."""

import os
from concurrent.futures import ProcessPoolExecutor
from typing import Annotated

import typer
from rich.console import Console
from rich.progress import track

from gammamesh.decisions.monitor import compile_kernels
from gammamesh.evaluation.simulation.campaign import SeedResult, run_seed


def run_command(
    seeds: Annotated[int, typer.Option(min=1, help="Number of seeds to run.")] = 500,
    first_seed: Annotated[int, typer.Option(min=0, help="The first of those seeds.")] = 0,
    seed: Annotated[
        int | None, typer.Option(min=0, help="Replay only this seed, and print its faults.")
    ] = None,
    workers: Annotated[
        int | None, typer.Option(min=1, help="Worker processes. Default: one per CPU.")
    ] = None,
) -> None:
    """Run seeded fault simulations of whole clusters on a virtual clock.

    Exits with status 1 if any seed breaks an invariant or fails to recover.
    """
    if seed is not None:
        results = [run_seed(seed)]
        print(*results[0].events, f"frame digest {results[0].digest:08x}", sep="\n")
        print_failure(results[0])
    else:
        results = run_seeds(range(first_seed, first_seed + seeds), workers)
    print_summary(results)
    if any(result.failure for result in results):
        raise typer.Exit(1)


def run_seeds(seeds: range, worker_count: int | None) -> list[SeedResult]:
    compile_kernels()
    results = []
    with ProcessPoolExecutor(worker_count or len(os.sched_getaffinity(0))) as pool:
        pending = pool.map(run_seed, seeds)
        for result in track(pending, "Simulating", len(seeds), console=Console(stderr=True)):
            print_failure(result)
            results.append(result._replace(events=()))
    return results


def print_failure(result: SeedResult) -> None:
    if result.failure:
        print(f"seed {result.seed} failed after {result.simulated_s:.2f} s: {result.failure}")
        print(f"  replay: gammamesh simulate --seed {result.seed}", flush=True)


def print_summary(results: list[SeedResult]) -> None:
    recovery_times_s = sorted(r.recovery_s for r in results if r.recovery_s is not None)
    simulated_h = sum(result.simulated_s for result in results) / 3600
    print(
        f"{len(recovery_times_s)} of {len(results)} seeds passed in {simulated_h:.1f} simulated h"
    )
    if recovery_times_s:
        median_s = recovery_times_s[len(recovery_times_s) // 2]
        print(f"recovery: median {median_s:.0f} s, maximum {recovery_times_s[-1]:.0f} s")
    discarding_count = sum(result.discarded_entry_count > 0 for result in results)
    print(f"{discarding_count} seeds lost unacknowledged entries to a double fault")
