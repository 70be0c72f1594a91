"""Plans and runs the same seeds on a candidate engine, a reference engine and the oracle."""

import heapq
import math
import time
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import ExitStack
from itertools import product
from pathlib import Path

from msgspec.structs import asdict, replace

from gammamesh.evaluation.composed.campaigns import (
    CAMPAIGNS,
    GROUND_TRUTHS,
    compose_scenario,
    compute_checksum,
    run_job,
)
from gammamesh.evaluation.composed.engines import (
    PACKAGE_DIRECTORY,
    compute_oracle_revision,
    compute_revision,
    locate_engine,
    start_engine_workers,
)
from gammamesh.evaluation.composed.oracle import measure_oracle
from gammamesh.evaluation.composed.results import (
    Findings,
    Job,
    Observer,
    SeedResult,
    resume_results,
    store_results,
)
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
    candidate: str | None = None,
) -> Iterator[SeedResult]:
    """Yield the result of each of `list_observed_jobs`: from `output`, the cache, or a run.

    `candidate` and `reference` are commits or checkouts. The default candidate is this tree.
    """
    cache_directory.mkdir(parents=True, exist_ok=True)
    engines = {Observer.CANDIDATE: PACKAGE_DIRECTORY}
    for observer, name in ((Observer.CANDIDATE, candidate), (Observer.REFERENCE, reference)):
        if name:
            engines[observer] = locate_engine(name, cache_directory, f"--{observer}")
    revisions = {observer: compute_revision(path) for observer, path in engines.items()}
    revisions[Observer.ORACLE] = compute_oracle_revision()
    jobs = list_observed_jobs(jobs, has_reference=bool(reference))
    stored = {result.job: result for result in resume_results(output)} if output else {}
    for job, result in stored.items():
        if result.revision != revisions.get(job.observer, result.revision):
            raise InputError(f"--output: {output} has results of another revision; use a new file")
    yield from (stored[job] for job in jobs if job in stored)
    jobs = [job for job in jobs if job not in stored]
    cache_paths: dict[Observer, Path] = {
        observer: cache_directory / f"{revision}.jsonl"
        for observer, revision in revisions.items()
        if observer is not Observer.CANDIDATE
    }
    cached = {r.job: r for path in cache_paths.values() for r in resume_results(path)}
    yield from store_results((cached[job] for job in jobs if job in cached), output)
    for result in run_jobs([job for job in jobs if job not in cached], engines, worker_count):
        observer = result.job.observer
        results = [replace(result, revision=revisions[observer])]
        yield from store_results(store_results(results, cache_paths.get(observer)), output)


def list_observed_jobs(jobs: Sequence[Job], has_reference: bool) -> list[Job]:
    """Return each of `jobs` for the candidate, any reference, and any oracle of its kind."""
    return [
        job.select_observer(observer)
        for job in jobs
        for observer, is_included in zip(
            Observer, (True, has_reference, CAMPAIGNS[job.kind].group), strict=True
        )
        if is_included
    ]


def run_jobs(
    jobs: Sequence[Job], engines: Mapping[Observer, Path], worker_count: int
) -> Iterator[SeedResult]:
    """Yield each result as it completes. `engines[job.observer]` is its package directory."""
    package_directories = {Observer.ORACLE: PACKAGE_DIRECTORY, **engines}
    with ExitStack() as stack:
        # Each thread waits for one job, which limits the busy workers of all pools together.
        threads = ThreadPoolExecutor(worker_count)
        stack.callback(threads.shutdown, cancel_futures=True)
        pools = {
            observer: stack.enter_context(start_engine_workers(package_directory, worker_count))
            for observer, package_directory in package_directories.items()
        }

        def wait_for_job(job: Job) -> SeedResult:
            function = run_oracle_job if job.is_oracle else run_job
            return pools[job.observer].submit(function, job).result()

        for future in as_completed([threads.submit(wait_for_job, job) for job in jobs]):
            yield future.result()


def run_oracle_job(job: Job) -> SeedResult:
    findings, start_cpu_s = Findings(), time.process_time()
    scenario, group = (
        compose_scenario(job.kind, SiteLayout(job.layout), job.seed),
        CAMPAIGNS[job.kind].group,
    )
    assert group is not None
    measure_oracle(group, scenario, GROUND_TRUTHS[job.ground_truth], findings)
    return SeedResult(
        **asdict(job),
        findings=findings,
        region_seconds=0,
        engine_cpu_s=0.0,
        cpu_s=time.process_time() - start_cpu_s,
        scenario_checksum=compute_checksum(scenario),
    )
