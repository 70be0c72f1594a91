"""The names that other packages import from the engine."""

import ast
import inspect
import subprocess
import sys

import pytest

from gammamesh import engine


def test_names_for_the_type_checker_are_the_names_that_load():
    imports = {
        (node.module, alias.name)
        for node in ast.walk(ast.parse(inspect.getsource(engine)))
        if isinstance(node, ast.ImportFrom) and node.module.startswith("gammamesh.")
        for alias in node.names
    }
    assert imports == {
        (f"gammamesh.engine.{module}", name)
        for module, names in engine._EXPORTS.items()
        for name in names
    }
    for module, name in imports:
        assert getattr(engine, name) is vars(sys.modules[module])[name]


def test_internal_name_is_not_exported():
    with pytest.raises(ImportError, match="load_state"):
        from gammamesh.engine import load_state  # noqa: F401


@pytest.mark.parametrize("module", ["engine", "cli.main", "cli.detector", "cli.status"])
def test_process_without_an_engine_does_not_load_numba(module):
    program = f"import sys, gammamesh.{module}; sys.exit('numba' in sys.modules)"
    subprocess.run([sys.executable, "-c", program], check=True)
