"""A digest of the source code that can affect a module's globals."""

import functools
import hashlib
import importlib.util
import inspect
import re
import sys

IMPORT_PATTERN = re.compile(r"^from (\S+) import (\([^)]*\)|.*)|^import (.*)", re.MULTILINE)


@functools.cache
def compute_source_digest(module_name: str) -> bytes:
    """Cover the module and all of its package that it imports, directly or not, at top level.

    Raise OSError if a source file is missing.
    """
    names, pending = set(), [module_name]
    while pending:
        if (name := pending.pop()) not in names:
            names.add(name)
            pending += _read_module(name)[1]
    return hashlib.sha256(b"".join(_read_module(name)[0] for name in sorted(names))).digest()


@functools.cache
def _read_module(name: str) -> tuple[bytes, list[str]]:
    """Return the digest of a loaded module's source, and its imports from the same package."""
    module = sys.modules[name]
    with open(inspect.getsourcefile(module) or "", encoding="utf-8") as file:
        source = file.read()
    imports = []
    for origin, members, modules in IMPORT_PATTERN.findall(source):
        if origin:
            origin = importlib.util.resolve_name(origin, module.__package__)
            imports += [origin, *(f"{origin}.{member}" for member in re.findall(r"\w+", members))]
        imports += re.findall(r"[\w.]+", modules)
    package = name.partition(".")[0]
    own_imports = [item for item in imports if item.partition(".")[0] == package]
    return hashlib.sha256(source.encode()).digest(), [*filter(sys.modules.get, own_imports)]
