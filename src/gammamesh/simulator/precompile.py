"""Fills the kernel cache for `demo`, in parallel: python -m gammamesh.simulator.precompile."""

from concurrent.futures import ProcessPoolExecutor

from gammamesh.region.warmup import compile_engine_kernels, compile_log_kernels
from gammamesh.runtime.resources import count_cores
from gammamesh.simulator.ground_truth.layouts import generate_site
from gammamesh.simulator.ground_truth.scenario import Scenario
from gammamesh.simulator.ground_truth.world import World


def compile_ground_truth_kernels() -> None:
    World(generate_site("grid", 9, 0), Scenario()).draw_counts(0, 2)


def compile_all_kernels() -> None:
    jobs = {
        "engine": compile_engine_kernels,
        "log": compile_log_kernels,
        "ground truth": compile_ground_truth_kernels,
    }
    with ProcessPoolExecutor(min(len(jobs), count_cores())) as executor:
        futures = {name: executor.submit(job) for name, job in jobs.items()}
        for name, future in reversed(futures.items()):
            future.result()
            print(f"Compiled the {name} kernels.", flush=True)


if __name__ == "__main__":
    compile_all_kernels()
