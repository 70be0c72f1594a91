"""A backup is a directory with a process's databases, its other files and a manifest.

Each database is a `VACUUM INTO` copy, which `SqliteFile` recognizes when it is opened. A restored
replica therefore knows that it may lack acknowledged entries.
"""

import hashlib
import os
import shutil
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import ExitStack, closing, contextmanager, suppress
from importlib.metadata import version
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import NamedTuple

import msgspec

from gammamesh.model.errors import InputError, UnavailableError
from gammamesh.storage.errors import StorageError
from gammamesh.storage.sqlite_file import (
    FileFormat,
    SqliteFile,
    check_identity,
    lock_database,
    set_aside,
    sync_directory,
)

COPY_STATEMENT = "VACUUM INTO ?"
"""SQLite's backup API restarts after every write, and so may never finish."""
MANIFEST_NAME = "backup.json"
RECEIPT_NAME = "last-backup"
"""In the data directory. Its modification time is when the newest complete backup began."""

Reconciler = Callable[[Path, Path], bool]
"""Given a staged copy of a backup's file, and the present file, which differs from it.

Returns whether the copy replaces the present file, or raises InputError to refuse the restore.
It may add to the copy, but never changes the present file.
"""


class DataLayout(NamedTuple):
    """Patterns are relative to the data directory. `extra_files` is by pattern."""

    file_format: FileFormat
    database_patterns: tuple[str, ...]
    extra_files: Mapping[str, Reconciler] = {}

    @property
    def patterns(self) -> tuple[str, ...]:
        return *self.database_patterns, *self.extra_files


class Manifest(msgspec.Struct):
    """`created_at` is Unix time. `sha256` is by path, relative to the backup."""

    identity: str
    release: str
    created_at: float
    sha256: dict[str, str]


class Restoration(NamedTuple):
    """`replaced_paths` have been set aside. `kept_paths` stay, and differ from the backup's."""

    manifest: Manifest
    replaced_paths: list[Path]
    kept_paths: list[Path]


def read_backup_time(data_directory: Path) -> float | None:
    try:
        return (data_directory / RECEIPT_NAME).stat().st_mtime
    except OSError:
        return None


def create_backup(
    data_directory: Path, destination: Path, layouts: Sequence[DataLayout]
) -> Manifest:
    """`destination` appears only once it is complete and durable. The process may be running."""
    layout, created_at = _find_layout(data_directory, layouts), time.time()
    if destination.exists():
        raise InputError(f"{destination}: exists already; name a new directory for each backup")
    with _convert_errors():
        destination.parent.mkdir(parents=True, exist_ok=True)
        with TemporaryDirectory(prefix=".partial-", dir=destination.parent) as temporary:
            (directory := Path(temporary) / "backup").mkdir(mode=0o700)
            # A record moves from an extra file into the database, and names an extra file that was
            # stored before it. So extra files are copied both before and after the database.
            _copy_new_files(data_directory, directory, layout)
            for name in _list_names(data_directory, layout.database_patterns):
                identity = _copy_database(data_directory / name, directory / name, layout)
            _copy_new_files(data_directory, directory, layout)
            names = _list_names(directory, layout.patterns)
            digests = {name: _compute_digest(directory / name) for name in names}
            manifest = Manifest(identity, version("gammamesh"), created_at, digests)
            (directory / MANIFEST_NAME).write_bytes(msgspec.json.encode(manifest))
            _sync_tree(directory)
            directory.rename(destination)
        sync_directory(destination.parent)
    with suppress(OSError):  # The data directory may be a read-only copy.
        (data_directory / RECEIPT_NAME).unlink(missing_ok=True)  # Another user may own it.
        (data_directory / RECEIPT_NAME).touch()
        os.utime(data_directory / RECEIPT_NAME, (created_at, created_at))
    return manifest


def restore_backup(
    source: Path, data_directory: Path, layouts: Sequence[DataLayout]
) -> Restoration:
    """The process must be stopped. A file that is replaced is set aside, and never deleted.

    Nothing is replaced until every file has been copied and verified.
    """
    manifest = _read_manifest(source)
    layout = _find_layout(source, layouts)
    names = _list_names(source, layout.patterns)
    if differing := set(names) ^ manifest.sha256.keys():
        raise InputError(f"{source / min(differing)}: is missing, or is not part of the backup")
    databases = _list_names(source, layout.database_patterns)
    with _convert_errors(), ExitStack() as resources:
        data_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        for other in layouts:
            for name in _list_names(data_directory, other.database_patterns):
                resources.enter_context(_lock_stopped_database(data_directory / name))
                _check_owner(data_directory / name, other, manifest.identity)
        staged = Path(resources.enter_context(TemporaryDirectory(prefix=".", dir=data_directory)))
        for name in names:
            _copy_file(source / name, staged / name)
            if _compute_digest(staged / name) != manifest.sha256[name]:
                raise InputError(f"{source / name}: differs from its checksum; use another backup")
        for name in databases:
            SqliteFile.open_read_only(staged / name, layout.file_format).close()
        differing_files = {
            name: reconcile(staged / name, data_directory / name)
            for pattern, reconcile in layout.extra_files.items()
            for name in _list_names(staged, [pattern])
            if (data_directory / name).exists()
            if _compute_digest(data_directory / name) != manifest.sha256[name]
        }
        _sync_tree(staged)
        replaced, owner = [], data_directory.stat()
        for name in sorted(names, key=databases.__contains__):
            target = data_directory / name
            target.parent.mkdir(mode=0o700, exist_ok=True)
            if name in databases or differing_files.get(name):
                replaced.append(set_aside(target, "replaced"))
            if not target.exists():
                for path in staged / name, target.parent:
                    os.chown(path, owner.st_uid, -1)
                (staged / name).rename(target)
                sync_directory(target.parent)
        sync_directory(data_directory)
    kept = [
        data_directory / name for name, is_replaced in differing_files.items() if not is_replaced
    ]
    return Restoration(manifest, [path for path in replaced if path.exists()], kept)


@contextmanager
def _convert_errors() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise UnavailableError(f"{error.filename or 'copying failed'}: {error.strerror}") from None
    except StorageError as error:
        raise UnavailableError(str(error)) from None


@contextmanager
def _lock_stopped_database(path: Path) -> Iterator[None]:
    with ExitStack() as resources:
        try:
            lock_file = resources.enter_context(lock_database(path))
        except UnavailableError as error:
            raise UnavailableError(f"{error}; stop it before a restore") from None
        os.chown(lock_file.name, path.parent.stat().st_uid, -1)
        yield


def _list_names(directory: Path, patterns: Sequence[str]) -> list[str]:
    paths = (path for pattern in patterns for path in directory.glob(pattern))
    return sorted(str(path.relative_to(directory)) for path in paths)


def _find_layout(directory: Path, layouts: Sequence[DataLayout]) -> DataLayout:
    found = [layout for layout in layouts if _list_names(directory, layout.database_patterns)]
    if len(found) != 1:
        names = " or ".join(layout.database_patterns[0] for layout in layouts)
        raise InputError(f"{directory}: expected the files of one process, with {names}")
    return found[0]


def _read_manifest(directory: Path) -> Manifest:
    path = directory / MANIFEST_NAME
    try:
        return msgspec.json.decode(path.read_bytes(), type=Manifest)
    except (OSError, msgspec.DecodeError, UnicodeDecodeError) as error:
        cause = error.strerror if isinstance(error, OSError) else error
        raise InputError(f"{path}: {cause}; expected a result of `gammamesh backup`") from None


def _check_owner(path: Path, layout: DataLayout, identity: str) -> None:
    """A file that is too damaged to tell is replaced."""
    with (
        suppress(StorageError),
        closing(SqliteFile.open_read_only(path, layout.file_format)) as file,
    ):
        check_identity(path, file.identity, identity)


def _copy_database(source: Path, target: Path, layout: DataLayout) -> str:
    """Return the file's identity."""
    target.parent.mkdir(mode=0o700, exist_ok=True)
    target.touch(mode=0o600)
    with closing(SqliteFile.open_read_only(source, layout.file_format)) as file:
        with file.convert_errors():
            file.reader.execute(COPY_STATEMENT, (str(target),))
        if file.has_changed_without_lock():
            raise UnavailableError(f"{source}: its process started during the copy; run this again")
        return file.identity


def _copy_new_files(source: Path, target: Path, layout: DataLayout) -> None:
    """Copy the extra files that the directory `target` lacks."""
    for name in _list_names(source, list(layout.extra_files)):
        if not (target / name).exists():
            _copy_file(source / name, target / name)


def _copy_file(source: Path, target: Path) -> None:
    target.parent.mkdir(mode=0o700, exist_ok=True)
    target.touch(mode=0o600)
    shutil.copyfile(source, target)


def _compute_digest(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


def _sync_tree(directory: Path) -> None:
    for path in (*directory.rglob("*"), directory):
        sync_directory(path)
