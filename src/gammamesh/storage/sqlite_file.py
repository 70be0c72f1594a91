"""A locked, versioned, durable SQLite file that is set aside when it is corrupt."""

import errno
import fcntl
import itertools
import logging
import os
import shutil
import sqlite3
import zlib
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import NamedTuple, TextIO

import msgspec

from gammamesh.model.errors import InputError, UnavailableError
from gammamesh.storage.errors import CorruptStorageError, DiskFullError, StorageError

CORRUPTION_CODES = (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB)
STATEMENT_CODES = (sqlite3.SQLITE_ERROR, sqlite3.SQLITE_CONSTRAINT, sqlite3.SQLITE_TOOBIG)
"""A damaged schema, index or row gives these, but so does a statement that this SQLite rejects."""

WRITE_VERSION_OFFSET, MAX_WRITE_VERSION = 18, 2
MIN_FREE_BYTES = 2**26
"""More than any transaction needs. SQLite 3.30 reports one kind of damage as a full disk."""

FORMAT_SCHEMA = "CREATE TABLE format (version, identity, checksum);"
PRAGMAS = """
PRAGMA page_size = 1024;
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
PRAGMA journal_size_limit = 2097152;
PRAGMA temp_store = MEMORY;
"""


class FileFormat(NamedTuple):
    """`schema` is the SQL script that creates an empty file of format `version`.

    `migrations[n - 1]` converts a file of version n to n + 1, inside the caller's transaction.
    """

    version: int
    schema: str
    migrations: tuple[Callable[[sqlite3.Connection], None], ...] = ()


def compute_checksum(*values: object) -> int:
    return zlib.crc32(msgspec.msgpack.encode(values))


def check_identity(path: Path | None, identity: str, expected_identity: str) -> None:
    if identity != expected_identity:
        raise InputError(
            f"{path}: the file belongs to {identity!r}, not to {expected_identity!r}; "
            "use the matching plan or an empty data directory"
        )


def get_error_code(error: Exception) -> int:
    """Return the primary result code. Undecodable text has none, and counts as corruption."""
    is_decoding = isinstance(error, UnicodeDecodeError | sqlite3.OperationalError)
    default_code = sqlite3.SQLITE_CORRUPT if is_decoding else sqlite3.SQLITE_MISUSE
    return int(getattr(error, "sqlite_errorcode", default_code)) & 0xFF


def list_columns(connection: sqlite3.Connection) -> set[tuple[str, str]]:
    """Return every (table, column)."""
    return set(
        connection.execute(
            "SELECT tables.name, columns.name FROM sqlite_master AS tables, "
            "pragma_table_info(tables.name) AS columns WHERE tables.type = 'table'"
        )
    )


class SqliteFile:
    """`writer` and `reader` are autocommit connections, each for one thread at a time.

    In memory and in read-only mode they are the same connection. `failure` is the first error
    that `convert_errors` saw. `is_restored` says that the file was a `VACUUM INTO` backup, at
    every open until `clear_restore_mark`.
    """

    writer: sqlite3.Connection
    reader: sqlite3.Connection
    identity: str

    def __init__(self, path: Path | None) -> None:
        self.path = path
        self.failure: StorageError | None = None
        self.is_restored = False
        self._is_locked = self._has_invalid_write_version = False
        self._uri = None if path is None else _build_read_only_uri(path)
        self._immutable_mtime_ns: int | None = None
        self._expected_schema = FORMAT_SCHEMA
        self._resources = ExitStack()

    @classmethod
    def open(cls, path: Path, file_format: FileFormat, identity: str) -> "SqliteFile":
        """Open or create `path`. Raise `InputError` if it is in use, newer, or not `identity`'s.

        A corrupt file is set aside, and an empty one takes its name.
        """
        try:
            return cls._open_once(path, file_format, identity)
        except CorruptStorageError:
            return cls._open_once(path, file_format, identity)

    @classmethod
    def _open_once(cls, path: Path, file_format: FileFormat, identity: str) -> "SqliteFile":
        file = cls(path)
        with file.close_on_error():
            path.parent.mkdir(parents=True, exist_ok=True)
            file._lock(path)
            file._has_invalid_write_version = _read_write_version(path) > MAX_WRITE_VERSION
            file.writer = file._connect(str(path))
            is_empty = not file.writer.execute("SELECT 1 FROM sqlite_master").fetchall()
            version = file_format.version if is_empty else file._check_format(file_format, identity)
            (journal_mode,) = file.writer.execute("PRAGMA journal_mode").fetchone()
            if not is_empty and journal_mode != "wal":  # PRAGMAS erases this sign of a backup.
                file.writer.execute("PRAGMA user_version = 1")
            file.is_restored = file.writer.execute("PRAGMA user_version").fetchone() != (0,)
            file.writer.executescript(PRAGMAS)
            if version < file_format.version:
                file._migrate(file_format, version)
            if is_empty:
                file._create_schema(file_format, identity)
                sync_directory(path.parent)
                sync_directory(path.absolute().parent.parent)
            file.reader = file._connect(str(path))
        return file

    @classmethod
    def open_read_only(cls, path: Path, file_format: FileFormat) -> "SqliteFile":
        """Open a file of any identity, also while its process runs. It is not migrated.

        Nothing in its directory is created or changed, so that may be read-only.
        """
        file = cls(path)
        with file.close_on_error():
            file._uri = file._prepare_read_only_uri(path)
            file.writer = file.reader = file._connect(file._uri)
            file._check_format(file_format, None)
        return file

    @classmethod
    def open_in_memory(cls, file_format: FileFormat, image: bytes | None) -> "SqliteFile":
        file = cls(None)
        with file.close_on_error():
            file.writer = file.reader = file._connect(":memory:")
            if image is None:
                file.writer.executescript(PRAGMAS)
                file._create_schema(file_format, "")
            else:
                file.writer.deserialize(image)
                file._check_format(file_format, None)
        return file

    def clear_restore_mark(self) -> None:
        """Call in the transaction that stores the consequences of `is_restored`."""
        self.writer.execute("PRAGMA user_version = 0")

    def has_changed_without_lock(self) -> bool:
        """Return whether a process has written the file since it was opened as immutable."""
        if self.path is None or self._immutable_mtime_ns is None:
            return False
        return self.path.stat().st_mtime_ns != self._immutable_mtime_ns

    def record_failure(self, error: Exception) -> StorageError:
        """Return the typed form of `error`, and keep it in `failure` if it is the first."""
        failure = error if isinstance(error, StorageError) else self._convert_error(error)
        self.failure = self.failure or failure
        return failure

    @contextmanager
    def convert_errors(self) -> Iterator[None]:
        try:
            yield
        except sqlite3.ProgrammingError:
            raise
        except (sqlite3.Error, OSError, UnicodeDecodeError) as error:
            raise self.record_failure(error) from error
        except StorageError as error:
            self.record_failure(error)
            raise

    @contextmanager
    def close_on_error(self) -> Iterator[None]:
        try:
            with self.convert_errors():
                yield
        except BaseException:
            self.close()
            raise

    def close(self) -> None:
        """Release the file. If it was found corrupt, rename it to `<name>.corrupt-<n>`."""
        with self._resources, self.convert_errors():
            if self._is_locked and self.path and isinstance(self.failure, CorruptStorageError):
                self._set_aside(self.path)
        self._is_locked = False

    def _convert_error(self, error: Exception) -> StorageError:
        """Return the typed error for a `sqlite3.Error`, `OSError` or `UnicodeDecodeError`."""
        message = f"{self.path or 'in-memory database'}: {error}"
        if isinstance(error, OSError):
            is_full = error.errno in (errno.ENOSPC, errno.EDQUOT)
            return DiskFullError(message) if is_full else StorageError(message)
        code = get_error_code(error)
        if code == sqlite3.SQLITE_FULL:
            is_damaged = self._has_free_space() and self._is_damaged()
            return CorruptStorageError(message) if is_damaged else DiskFullError(message)
        if code == sqlite3.SQLITE_READONLY and self._has_invalid_write_version:
            return CorruptStorageError(f"{message}: its write version is invalid")
        if code in CORRUPTION_CODES or (code in STATEMENT_CODES and self._is_damaged()):
            return CorruptStorageError(message)
        return StorageError(f"{message} (SQLite {sqlite3.sqlite_version})")

    def _has_free_space(self) -> bool:
        """A full disk is retried every few seconds, and `_is_damaged` reads the whole file."""
        with suppress(OSError):
            return self.path is not None and shutil.disk_usage(self.path).free >= MIN_FREE_BYTES
        return False

    def _is_damaged(self) -> bool:
        """Return whether the file lacks a column of its format or fails the integrity check."""
        with ExitStack() as connections:
            template = connections.enter_context(closing(sqlite3.connect(":memory:")))
            template.executescript(self._expected_schema)
            expected_columns = list_columns(template)
            try:
                connection = self.writer
                if self._uri is not None:  # Other threads may be using both connections.
                    connection = sqlite3.connect(self._uri, uri=True)
                    connections.enter_context(closing(connection))
                (result,) = connection.execute("PRAGMA integrity_check(1)").fetchone()
                columns = list_columns(connection)
            except (sqlite3.Error, UnicodeDecodeError) as error:
                # These statements work on the template, so the file is what fails them.
                return get_error_code(error) in CORRUPTION_CODES + STATEMENT_CODES
        return result != "ok" or bool(columns and expected_columns - columns)

    def _prepare_read_only_uri(self, path: Path) -> str:
        """Return a URI with which SQLite need not create the WAL or its index beside `path`."""
        wal_path = Path(f"{path}-wal")
        if not wal_path.exists():  # No process has the file open, and it holds every commit.
            self._immutable_mtime_ns = path.stat().st_mtime_ns
            return _build_read_only_uri(path) + "&immutable=1"
        if Path(f"{path}-shm").exists():
            return _build_read_only_uri(path) + "&readonly_shm=1"
        directory = Path(self._resources.enter_context(TemporaryDirectory()))
        for source in (path, wal_path):
            shutil.copyfile(source, directory / source.name)
        return _build_read_only_uri(directory / path.name)

    def _connect(self, name: str) -> sqlite3.Connection:
        connection = sqlite3.connect(
            name, isolation_level=None, check_same_thread=False, uri=name.startswith("file:")
        )
        self._resources.callback(connection.close)
        return connection

    def _lock(self, path: Path) -> None:
        self._resources.enter_context(lock_database(path))
        self._is_locked = True

    def _create_schema(self, file_format: FileFormat, identity: str) -> None:
        self.writer.executescript(f"BEGIN; {FORMAT_SCHEMA} {file_format.schema}")
        row = file_format.version, identity
        self.writer.execute("INSERT INTO format VALUES (?, ?, ?)", (*row, compute_checksum(*row)))
        self.writer.execute("COMMIT")
        self.identity, self._expected_schema = identity, FORMAT_SCHEMA + file_format.schema

    def _migrate(self, file_format: FileFormat, version: int) -> None:
        row = file_format.version, self.identity
        with self.writer:
            self.writer.execute("BEGIN")
            for migrate in file_format.migrations[version - 1 :]:
                migrate(self.writer)
            self.writer.execute(
                "UPDATE format SET version = ?, checksum = ?", (row[0], compute_checksum(*row))
            )
        self._expected_schema = FORMAT_SCHEMA + file_format.schema

    def _check_format(self, file_format: FileFormat, identity: str | None) -> int:
        """Return the file's version."""
        rows = self.writer.execute("SELECT version, identity, checksum FROM format").fetchall()
        if len(rows) != 1 or compute_checksum(*rows[0][:2]) != rows[0][2]:
            raise CorruptStorageError(f"{self.path}: the format row fails its checksum")
        version, self.identity, _ = rows[0]
        if version != file_format.version and not 1 <= version <= len(file_format.migrations):
            raise InputError(
                f"{self.path}: the file has format version {version}, "
                f"but this release reads version {file_format.version}"
            )
        if identity is not None:
            check_identity(self.path, self.identity, identity)
        if version == file_format.version:
            self._expected_schema = FORMAT_SCHEMA + file_format.schema
        return int(version)

    def _set_aside(self, path: Path) -> None:
        # Renaming precedes closing, which would checkpoint the WAL into the file and delete it.
        target = set_aside(path, "corrupt")
        logging.getLogger(__name__).error("%s; set aside as %s", self.failure, target)


@contextmanager
def lock_database(path: Path) -> Iterator[TextIO]:
    with path.with_suffix(".lock").open("a") as lock_file:
        try:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise UnavailableError(
                f"{path.parent}: another process uses this data directory"
            ) from None
        yield lock_file


def set_aside(path: Path, label: str) -> Path:
    """Rename a file, and its WAL if it has one, to `<name>.<label>-<n>`, and return that path."""
    targets = (Path(f"{path}.{label}-{number}") for number in itertools.count(1))
    suffixes = "", "-wal", "-shm"
    target = next(
        item for item in targets if not any(Path(f"{item}{s}").exists() for s in suffixes)
    )
    for suffix in suffixes:
        if Path(f"{path}{suffix}").exists():
            Path(f"{path}{suffix}").rename(f"{target}{suffix}")
    sync_directory(path.parent)
    return target


def _read_write_version(path: Path) -> int:
    """Return the header byte whose damage SQLite reports just as a read-only file system.

    Call this before connecting: closing any descriptor of a file drops the process's POSIX locks.
    """
    with suppress(FileNotFoundError), path.open("rb") as file:
        file.seek(WRITE_VERSION_OFFSET)
        return int.from_bytes(file.read(1))
    return 0


def _build_read_only_uri(path: Path) -> str:
    return f"{path.absolute().as_uri()}?mode=ro"


def sync_directory(directory: Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
