"""No state of Numba's disk cache stops a process or changes a result."""

import importlib.util
import itertools
import os
import subprocess
import sys

import numba
import pytest

from gammamesh.model.kernel import compile_cached

SOURCE = """
from gammamesh.model.kernel import compile_cached

FACTORS = (2,)

@compile_cached
def double_value(value):
    return [factor * value for factor in FACTORS][0]
"""


@pytest.fixture
def import_kernel(tmp_path, monkeypatch):
    """Return a function that loads the kernel anew, as a new process would."""
    monkeypatch.setattr(numba.config, "CACHE_DIR", str(tmp_path / "cache"))
    (tmp_path / "kernels.py").write_text(SOURCE)

    def import_kernel():
        spec = importlib.util.spec_from_file_location("kernels", tmp_path / "kernels.py")
        monkeypatch.setitem(sys.modules, "kernels", importlib.util.module_from_spec(spec))
        spec.loader.exec_module(sys.modules["kernels"])
        return sys.modules["kernels"].double_value

    return import_kernel


DAMAGES = {
    "empty": lambda data: b"",
    "truncated": lambda data: data[: len(data) // 2],
    "zeroed": lambda data: bytes(len(data)),
    "hole": lambda data: (
        data[: len(data) // 4].ljust(len(data) // 2, b"\0") + data[len(data) // 2 :]
    ),
}


@pytest.mark.parametrize(("suffix", "damage"), list(itertools.product(["nbi", "nbc"], DAMAGES)))
def test_damaged_file_is_replaced(import_kernel, tmp_path, suffix, damage):
    import_kernel()(1)
    (path,) = tmp_path.rglob(f"*.{suffix}")
    path.write_bytes(DAMAGES[damage](path.read_bytes()))
    for expected_hit_count in (0, 1):
        kernel = import_kernel()
        assert kernel(21) == 42
        assert kernel.stats.cache_hits.total() == expected_hit_count


def test_file_of_another_signature_is_not_used(import_kernel, tmp_path):
    kernel = import_kernel()
    kernel(1), kernel(1.5)
    integer_path, float_path = sorted(tmp_path.rglob("*.nbc"))
    float_path.write_bytes(integer_path.read_bytes())
    assert import_kernel()(1.25) == 2.5


PACKAGE_SOURCES = {
    "__init__.py": "",
    "unrelated.py": "UNUSED = 1",
    "constants.py": "FACTOR = 2",
    "scale.py": "from .constants import FACTOR\n\nSCALE = 10 * FACTOR",
    "callee.py": """
from gammamesh.model.kernel import compile_cached

@compile_cached
def choose_value(a, b):
    return min(a, b)
""",
    "caller.py": """
from gammamesh.model.kernel import compile_cached
from package import (
    scale,
)
from package.callee import choose_value

@compile_cached
def compute_value(a, b):
    return scale.SCALE * choose_value(a, b)
""",
}


@pytest.fixture
def run_package(tmp_path):
    """Return a function that prints an expression in a new process."""
    (tmp_path / "package").mkdir()
    for name, source in PACKAGE_SOURCES.items():
        (tmp_path / "package" / name).write_text(source)

    def run_package(expression, **variables):
        code = f"from package.caller import compute_value; print({expression})"
        environment = os.environ | {"NUMBA_CACHE_DIR": str(tmp_path / "cache")} | variables
        command = [sys.executable, "-B", "-c", code]
        return subprocess.check_output(command, cwd=tmp_path, env=environment, text=True).strip()

    return run_package


def test_cache_follows_exactly_the_imported_sources(run_package, tmp_path):
    expression = "compute_value(3, 4), compute_value.stats.cache_hits.total()"
    assert run_package(expression) == "60 0"
    for name, old, new, expected in [
        ("unrelated.py", "1", "2", "60 1"),
        ("callee.py", "min", "max", "80 0"),
        ("constants.py", "2", "3", "120 0"),
    ]:
        (tmp_path / "package" / name).write_text(PACKAGE_SOURCES[name].replace(old, new))
        assert run_package(expression) == expected


def test_kernels_run_without_the_compiler(run_package):
    expression = "repr(compute_value(*__import__('numpy').array([3, 4])))"
    assert run_package(expression, NUMBA_DISABLE_JIT="1") == "60"


def test_cache_follows_the_options(import_kernel):
    function = import_kernel().py_func
    hit_counts = []
    for options in ({}, {}, {"boundscheck": True}):
        kernel = compile_cached(function, **options)
        kernel(1)
        hit_counts.append(kernel.stats.cache_hits.total())
    assert hit_counts == [0, 1, 0]


def test_cache_that_becomes_unwritable_is_ignored(import_kernel, tmp_path):
    kernel = import_kernel()
    (tmp_path / "cache").rename(tmp_path / "moved")
    (tmp_path / "cache").touch()
    assert kernel(21) == 42


SORT_SOURCE = """
from gammamesh.model.kernel import compile_cached

@compile_cached
def sort_values(values):
    values.sort()
    return values

@compile_cached
def sort_indexes(values):
    return values.argsort()

compute_value = sort_values, sort_indexes
"""


def test_kernels_of_different_processes_share_no_symbol(run_package, tmp_path):
    """Numba's two quicksorts differ only in a serial number."""
    (tmp_path / "package" / "caller.py").write_text(SORT_SOURCE)
    calls = [f"compute_value[{n}](__import__('numpy').array([9.0, 7.0])).tolist()" for n in (0, 1)]
    assert [run_package(call) for call in calls] == ["[7.0, 9.0]", "[1, 0]"]
    assert run_package(", ".join(calls)) == "[7.0, 9.0] [1, 0]"


def test_new_caller_links_a_cached_callee(run_package, tmp_path):
    callee = "__import__('package.callee').callee.choose_value"
    assert run_package(f"{callee}(3, 4)") == "3"
    expression = f"{callee}(3, 4), compute_value(3, 4), {callee}.stats.cache_hits.total()"
    assert run_package(expression) == "3 60 1"
    assert run_package("compute_value(3, 4), compute_value.stats.cache_hits.total()") == "60 1"


def test_loading_a_kernel_imports_no_compiler_module(run_package):
    expression = "compute_value(3, 4), 'numba.np.linalg' in __import__('sys').modules"
    assert [run_package(expression) for _ in range(2)] == ["60 True", "60 False"]
