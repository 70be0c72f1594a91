"""A kernel that the warmup misses would stall a serving node at its first use."""

import subprocess
import sys

LIST_UNLOADED_KERNELS = """
import gc
from numba.extending import is_jitted
from gammamesh.engine.warmup import compile_kernels

compile_kernels()
kernels = [k for k in gc.get_objects() if is_jitted(k) and k.__module__.startswith("gammamesh.")]
assert kernels
callees = {name for kernel in kernels for name in kernel.py_func.__code__.co_names}
print([k.__name__ for k in kernels if not k.signatures and k.__name__ not in callees])
"""


def test_the_warmup_loads_every_kernel_that_no_other_calls():
    output = subprocess.check_output([sys.executable, "-c", LIST_UNLOADED_KERNELS], text=True)
    assert output.strip() == "[]"
