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
ARRAY_KERNEL = """
import numpy as np
from gammamesh.model.kernel import compile_cached

@compile_cached
def allocate_matrix(size):
    return np.empty((size, size))
"""
LOSE_ENTRY = """
from concurrent.futures import Future
from itertools import chain, repeat
from unittest.mock import Mock
from kernels import allocate_matrix
from gammamesh.runtime.compilation import distribute_compilations

(future := Future()).set_result(None)
submit = Mock(side_effect=chain([future], repeat(Future())))
distribute_compilations(lambda: allocate_matrix(2), Mock(submit=submit))
assert allocate_matrix(2).shape == (2, 2)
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


def test_a_kernel_that_its_worker_did_not_cache_is_compiled_here(tmp_path):
    """Two workers that cache the same kernel can overwrite each other's entry in its index."""
    (tmp_path / "kernels.py").write_text(ARRAY_KERNEL)
    environment = os.environ | {"NUMBA_CACHE_DIR": str(tmp_path / "cache")}
    subprocess.run([sys.executable, "-c", LOSE_ENTRY], cwd=tmp_path, env=environment, check=True)
