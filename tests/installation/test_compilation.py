"""Kernels are compiled by worker processes, while the warm-up runs them in Python."""

import os
import subprocess
import sys

KERNELS = """
from gammamesh.model.kernel import compile_cached

@compile_cached
def add_values(*values):
    return values[0] + values[1]

@compile_cached
def scale_value(value, factor=2):
    return add_values(value, 0) * factor

def warm_up():
    assert scale_value(3) == 6 and scale_value(1.5, 4) == 6 and add_values(1.0, 2.0) == 3
"""
DISTRIBUTE = """
from concurrent.futures import ProcessPoolExecutor
import kernels
from gammamesh.runtime.compilation import distribute_compilations

with ProcessPoolExecutor(1) as executor:
    executor.submit(int).result()
    distribute_compilations(kernels.warm_up, executor)
"""
COUNT_MISSES = """
print(sum(sum(k.stats.cache_misses.values()) for k in (kernels.scale_value, kernels.add_values)))
"""


def test_only_the_workers_compile_and_a_later_process_finds_every_kernel(tmp_path):
    (tmp_path / "kernels.py").write_text(KERNELS)
    environment = os.environ | {"NUMBA_CACHE_DIR": str(tmp_path / "cache")}
    for program in (DISTRIBUTE, "import kernels; kernels.warm_up()"):
        command = [sys.executable, "-c", program + COUNT_MISSES]
        assert subprocess.check_output(command, cwd=tmp_path, env=environment).strip() == b"0"
