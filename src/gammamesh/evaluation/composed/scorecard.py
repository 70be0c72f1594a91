"""Plans and runs the same seeds on this tree's engine and on a reference engine."""

import heapq
import math
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import ExitStack
from itertools import product
from pathlib import Path

from msgspec.structs import replace

from gammamesh.evaluation.composed.campaigns import CAMPAIGNS, GROUND_TRUTHS, run_seed
from gammamesh.evaluation.composed.engines import (
    PACKAGE_DIRECTORY,
    compute_revision,
    locate_engine,
    start_workers,
)
from gammamesh.evaluation.composed.results import Job, SeedResult, resume_results, store_results
from gammamesh.model.errors import InputError
from gammamesh.simulator.composed.sites import SiteLayout

STRATA = tuple(product(GROUND_TRUTHS, (layout.value for layout in SiteLayout)))
"""Each (ground truth, layout). A block is this many seeds, from a multiple of that number."""


def allocate_seeds(parts: Mapping[str, int | None], budget_cpu_s: float) -> dict[str, int]:
    """Return the seed count of each of `parts`, in whole blocks. Empty `parts` selects every kind.

    The parts without a count share `budget_cpu_s` equally, up to their campaign's `seed_count`.
    A part that was named gets at least one block.
    """
    size = len(STRATA)
    seed_counts = {kind: size * math.ceil((count or 1) / size) for kind, count in parts.items()}
    blocks = sorted(
        (seed_count * campaign.cpu_s, kind, seed_count)
        for kind, campaign in CAMPAIGNS.items()
        if not parts or (kind in parts and parts[kind] is None)
        for seed_count in range(size, campaign.seed_count + 1, size)
    )
    for _, kind, seed_count in blocks:
        budget_cpu_s -= size * CAMPAIGNS[kind].cpu_s
        if budget_cpu_s >= 0:
            seed_counts[kind] = seed_count
    return seed_counts


def plan_jobs(seed_counts: Mapping[str, int], first_seed: int) -> list[Job]:
    """Return the jobs of each kind in `seed_counts`, longest first.

    Each block has one seed in each stratum. The order rotates from block to block, so that a
    condition that cycles with the seed meets every stratum.
    """
    if first_seed % len(STRATA):
        raise InputError(f"--first-seed: {first_seed} is not a multiple of {len(STRATA)}")
    jobs = [
        Job(kind, seed, *STRATA[(seed + seed // len(STRATA)) % len(STRATA)])
        for kind, seed_count in seed_counts.items()
        for seed in range(first_seed, first_seed + seed_count)
    ]
    return sorted(jobs, key=lambda job: (-CAMPAIGNS[job.kind].cpu_s, job))


def select_shard(jobs: Sequence[Job], shard_index: int, shard_count: int) -> list[Job]:
    """Return the jobs of one shard, if each of `jobs` in turn goes to the least loaded shard."""
    loads = [(0.0, index) for index in range(min(shard_count, len(jobs)))]
    selected = []
    for job in jobs:
        cpu_s, index = loads[0]
        heapq.heapreplace(loads, (cpu_s + CAMPAIGNS[job.kind].cpu_s, index))
        if index == shard_index:
            selected.append(job)
    return selected


def run_scorecard(
    jobs: Sequence[Job],
    reference: str | None,
    worker_count: int,
    output: Path | None,
    cache_directory: Path,
) -> Iterator[SeedResult]:
    """Yield each job's result on both engines: from `output`, from the cache, or from a run."""
    engines = {False: PACKAGE_DIRECTORY}
    if reference:
        cache_directory.mkdir(parents=True, exist_ok=True)
        engines[True] = locate_engine(reference, cache_directory)
    revisions = {is_reference: compute_revision(path) for is_reference, path in engines.items()}
    jobs = [replace(job, is_reference=is_reference) for job in jobs for is_reference in engines]
    stored = {result.job: result for result in resume_results(output)} if output else {}
    for result in stored.values():
        if result.revision != revisions.get(result.is_reference, result.revision):
            raise InputError(f"--output: {output} has results of another revision; use a new file")
    yield from (stored[job] for job in jobs if job in stored)
    jobs = [job for job in jobs if job not in stored]
    cache_path = cache_directory / f"{revisions[True]}.jsonl" if reference else None
    cached = {result.job: result for result in resume_results(cache_path)} if cache_path else {}
    yield from store_results((cached[job] for job in jobs if job in cached), output)
    for result in run_jobs([job for job in jobs if job not in cached], engines, worker_count):
        results = [replace(result, revision=revisions[result.is_reference])]
        shared_path = cache_path if result.is_reference else None
        yield from store_results(store_results(results, shared_path), output)


def run_jobs(
    jobs: Sequence[Job], engines: Mapping[bool, Path], worker_count: int
) -> Iterator[SeedResult]:
    """Yield each result as it completes. `engines[job.is_reference]` is its package directory."""
    with ExitStack() as stack:
        pools = {
            is_reference: stack.enter_context(start_workers(package_directory, worker_count))
            for is_reference, package_directory in engines.items()
        }
        # Each thread waits for one job, which limits the busy workers of all pools together.
        threads = ThreadPoolExecutor(worker_count)
        stack.callback(threads.shutdown, cancel_futures=True)

        def wait_for_job(job: Job) -> SeedResult:
            return pools[job.is_reference].submit(run_job, job).result()

        for future in as_completed([threads.submit(wait_for_job, job) for job in jobs]):
            yield future.result()


def run_job(job: Job) -> SeedResult:
    result, _ = run_seed(job.kind, job.ground_truth, SiteLayout(job.layout), job.seed)
    return replace(result, is_reference=job.is_reference)
