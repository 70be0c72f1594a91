"""No state of Numba's disk cache stops a process or changes a result."""

import importlib.util
import itertools
import sys

import numba
import pytest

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


def test_cache_entry_follows_imported_constants(import_kernel, tmp_path, monkeypatch):
    (tmp_path / "kernels.py").write_text(
        SOURCE.replace("FACTORS = (2,)", "from sys import FACTORS")
    )
    for factor in (2, 3):
        monkeypatch.setattr(sys, "FACTORS", (factor,), raising=False)
        assert import_kernel()(7) == 7 * factor


def test_cache_that_becomes_unwritable_is_ignored(import_kernel, tmp_path):
    kernel = import_kernel()
    (tmp_path / "cache").rename(tmp_path / "moved")
    (tmp_path / "cache").touch()
    assert kernel(21) == 42
