"""Fills the kernel cache for `demo`, in parallel: python -m gammamesh.simulator.precompile."""

from gammamesh.runtime.compilation import fill_kernel_cache
from gammamesh.simulator.ground_truth.layouts import generate_site
from gammamesh.simulator.ground_truth.scenario import Scenario
from gammamesh.simulator.ground_truth.world import World


def compile_ground_truth_kernels() -> None:
    World(generate_site("grid", 9, 0), Scenario()).draw_counts(0, 2)


if __name__ == "__main__":
    fill_kernel_cache([compile_ground_truth_kernels])
    print("Compiled the kernels.")
