"""A kernel that the warmup misses would stall a serving node at its first use."""

import subprocess
import sys

LIST_UNLOADED_KERNELS = """
import gc, inspect
from numba.extending import is_jitted
from gammamesh.engine.warmup import compile_kernels

compile_kernels()
kernels = [k for k in gc.get_objects() if is_jitted(k) and k.__module__.startswith("gammamesh.")]
assert kernels
compiled, called = {kernel.py_func for kernel in kernels}, set()
for function in set(filter(inspect.isfunction, gc.get_objects())) - compiled:
    for code in (codes := [function.__code__]):
        codes += filter(inspect.iscode, code.co_consts)
        called |= {id(function.__globals__.get(name)) for name in code.co_names}
print([k.__name__ for k in kernels if not k.signatures and id(k) in called])
"""


def test_the_warmup_loads_every_kernel_that_python_calls():
    output = subprocess.check_output([sys.executable, "-c", LIST_UNLOADED_KERNELS], text=True)
    assert output.strip() == "[]"
