"""Worker processes that run this tree's scenarios and checks on the engine of any checkout.

This module imports nothing from the engine, because a worker loads it before `select_engine`.
"""

import hashlib
import importlib
import io
import subprocess
import sys
import tarfile
import tempfile
from collections.abc import Iterable
from concurrent.futures import ProcessPoolExecutor
from contextlib import AbstractContextManager, suppress
from functools import partial
from pathlib import Path

import gammamesh
import gammamesh.simulator
from gammamesh.evaluation.workers import start_workers
from gammamesh.model import tolerances
from gammamesh.model.errors import InputError

PACKAGE_DIRECTORY = Path(gammamesh.__file__).parent
HARNESS_PACKAGES = ("gammamesh.evaluation", "gammamesh.simulator")
HARNESS_PATHS = (
    "evaluation/composed",
    "evaluation/detection/methods",
    "evaluation/matching.py",
    "simulator/composed",
    "simulator/ground_truth",
)
ENGINE_DIRECTORIES = ("engine", "model", "planning/topology", "protocol", "region", "replay")
REPORTING_FILES = ("explanation.py", "gates.py", "report.py", "scorecard.py", "summary.py")
"""The harness's files that cannot change a seed's result."""
ORACLE_FILES = ("nuisances.py", "oracle.py")
"""Those that can change only the oracle's."""
RELEASED_MODULES = {
    "gammamesh.replay.network": "gammamesh.engine.offline",
    "gammamesh.region.scoring.engine_checkpoint": "gammamesh.region.engine_checkpoint",
    "gammamesh.region.scoring.scorer": "gammamesh.region.scoring",
}
"""The name in 0.4.0 and earlier of each module that the harness imports and that has moved."""


def locate_engine(reference: str, cache_directory: Path, option: str = "--reference") -> Path:
    """Return the package directory of `reference`: a checkout, or a commit of this repository."""
    if (Path(reference) / "src/gammamesh").is_dir():
        return Path(reference).resolve() / "src/gammamesh"
    try:
        commit = _run_git("rev-parse", "--verify", "--end-of-options", f"{reference}^0")
    except (OSError, subprocess.CalledProcessError) as error:
        raise InputError(
            f"{option}: {reference!r} is neither a directory with src/gammamesh nor a commit "
            f"of a repository at {PACKAGE_DIRECTORY.parents[1]}"
        ) from error
    checkout = cache_directory / commit.decode().strip()
    if not checkout.exists():
        cache_directory.mkdir(parents=True, exist_ok=True)
        archive = _run_git("archive", checkout.name, "src/gammamesh")
        with tempfile.TemporaryDirectory(dir=cache_directory) as directory:
            with tarfile.open(fileobj=io.BytesIO(archive)) as tar:
                tar.extractall(Path(directory, "checkout"), filter="data")
            with suppress(OSError):  # Another process has extracted the same commit.
                Path(directory, "checkout").rename(checkout)
    return checkout / "src/gammamesh"


def compute_revision(package_directory: Path) -> str:
    """Return a digest of the engine in `package_directory`, and of this tree's harness."""
    engine_paths = _list_sources(package_directory, ENGINE_DIRECTORIES)
    return _compute_digest(engine_paths, REPORTING_FILES + ORACLE_FILES)


def compute_oracle_revision() -> str:
    return _compute_digest([], REPORTING_FILES)


def _compute_digest(paths: list[Path], excluded_names: tuple[str, ...]) -> str:
    """Return a digest of `paths`, and of the harness without this package's `excluded_names`."""
    digest = hashlib.sha256()
    for path in (*paths, *_list_sources(PACKAGE_DIRECTORY, HARNESS_PATHS)):
        if path.parent != Path(__file__).parent or path.name not in excluded_names:
            digest.update(path.read_bytes())
    return digest.hexdigest()[:12]


def start_engine_workers(
    package_directory: Path, worker_count: int
) -> AbstractContextManager[ProcessPoolExecutor]:
    return start_workers(worker_count, partial(select_engine, package_directory))


def select_engine(package_directory: Path) -> None:
    """Make later imports take all but `HARNESS_PACKAGES` from `package_directory`."""
    for name in list(sys.modules):
        if name.startswith("gammamesh.") and name not in HARNESS_PACKAGES:
            del sys.modules[name]
    gammamesh.__path__[:] = [str(package_directory)]
    if not (package_directory / "model/tolerances.py").exists():
        sys.modules[tolerances.__name__] = tolerances
    if not (package_directory / "replay").is_dir():
        _alias_released_modules()


def _alias_released_modules() -> None:
    """Give an engine of 0.4.0 or earlier the import paths that the harness uses."""
    interface = vars(importlib.import_module("gammamesh.engine"))
    for name in ("coverage", "monitor"):
        module = importlib.import_module(f"gammamesh.engine.{name}")
        interface.update(item for item in vars(module).items() if not item[0].startswith("_"))
    for name, released_name in RELEASED_MODULES.items():
        sys.modules[name] = importlib.import_module(released_name)


def _list_sources(package_directory: Path, names: Iterable[str]) -> list[Path]:
    """Return the files among `names`, and the sources in the directories among them."""
    paths = (package_directory / name for name in names)
    return [
        file
        for path in paths
        for file in sorted(path.rglob("*.py") if path.is_dir() else path.parent.glob(path.name))
    ]


def _run_git(*arguments: str) -> bytes:
    command = ["git", "-C", str(PACKAGE_DIRECTORY.parents[1]), *arguments]
    return subprocess.run(command, capture_output=True, check=True).stdout
