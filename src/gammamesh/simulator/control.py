"""The control directory, through which a launcher coordinates the processes of a simulated site.

    clock.json      the `SiteClock`; processes wait for it
    faults.json     the `Faults` now in force
    launcher.lock   locked while the launcher lives; processes that saw it locked end with it
    ready/NAME      the process has loaded and waits for the clock
    drained/NAME    the detector host's readings have ended and are all acknowledged

A deployment has no control directory.
"""

import ctypes
import fcntl
import os
import signal
import threading
import time
from pathlib import Path
from typing import BinaryIO

import msgspec

from gammamesh.model.errors import InputError
from gammamesh.runtime.clock import SiteClock
from gammamesh.runtime.files import write_json

CLOCK_POLL_INTERVAL_S = 0.1
LOCK_TIMEOUT_S = 1.0
PR_SET_PDEATHSIG = 1
ORPHAN_GRACE_S = 5.0


class LinkCut(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Frames from `sources` to `destinations` are lost. None stands for every other address."""

    sources: frozenset[int] | None = None
    destinations: frozenset[int] | None = None

    def matches(self, source: int, destination: int) -> bool:
        if self.sources is None:
            inside = self.destinations or frozenset()
            return destination in inside and source not in inside
        if self.destinations is None:
            return source in self.sources and destination not in self.sources
        return source in self.sources and destination in self.destinations


class Faults(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Faults below the protocol, by radio address.

    A detector in `stopped_detectors` has no power, and restarts with empty memory when it leaves
    the set. `clock_offsets_s` is added to the wall clock of a detector or replica.
    """

    cuts: tuple[LinkCut, ...] = ()
    stopped_detectors: frozenset[int] = frozenset()
    clock_offsets_s: dict[int, float] = {}

    def is_link_cut(self, source: int, destination: int) -> bool:
        return any(cut.matches(source, destination) for cut in self.cuts)


class ControlDirectory:
    def __init__(self, path: Path) -> None:
        self.path = path
        self._clock_path = path / "clock.json"
        self._faults_path = path / "faults.json"
        self._lock_path = path / "launcher.lock"
        self._faults_version: tuple[int, int] | None = None

    def acquire_lock(self) -> BinaryIO:
        """Become the launcher until the returned file is closed."""
        self.path.mkdir(parents=True, exist_ok=True)
        lock_file = self._lock_path.open("ab")
        deadline = time.monotonic() + LOCK_TIMEOUT_S
        while not _try_lock(lock_file, fcntl.LOCK_EX):
            if time.monotonic() > deadline:
                lock_file.close()
                raise InputError(f"{self.path.parent}: another launcher is using this directory")
            time.sleep(CLOCK_POLL_INTERVAL_S)
        return lock_file

    def reset(self) -> None:
        """Remove the clock, faults and markers of an earlier run."""
        for path in (self._clock_path, self._faults_path, *self.path.glob("*/*")):
            path.unlink(missing_ok=True)

    def write_clock(self, clock: SiteClock) -> None:
        write_json(self._clock_path, clock)

    def read_clock(self) -> SiteClock | None:
        try:
            return msgspec.json.decode(self._clock_path.read_bytes(), type=SiteClock)
        except FileNotFoundError:
            return None
        except (OSError, msgspec.DecodeError) as error:
            raise InputError(f"{self._clock_path}: {error}") from None

    def write_faults(self, faults: Faults) -> None:
        write_json(self._faults_path, faults)

    def read_changed_faults(self) -> Faults | None:
        """Return the faults if the file has changed since the last call."""
        try:
            status = os.stat(self._faults_path)
            version = (status.st_ino, status.st_mtime_ns)
            if version == self._faults_version:
                return None
            self._faults_version = version
            return msgspec.json.decode(self._faults_path.read_bytes(), type=Faults)
        except FileNotFoundError:
            was_present, self._faults_version = self._faults_version is not None, None
            return Faults() if was_present else None

    def add_marker(self, state: str, name: str) -> None:
        (self.path / state).mkdir(parents=True, exist_ok=True)
        (self.path / state / name).touch()

    def list_markers(self, state: str) -> set[str]:
        return {path.name for path in self.path.glob(f"{state}/*")}

    def join(self, name: str) -> SiteClock:
        """Report the process `name` as ready, and block until the site clock starts."""
        if not self.path.is_dir():
            raise InputError(f"{self.path}: no such control directory")
        self._watch_launcher()
        self.add_marker("ready", name)
        while (clock := self.read_clock()) is None:
            time.sleep(CLOCK_POLL_INTERVAL_S)
        return clock

    def _watch_launcher(self) -> None:
        if not self._lock_path.exists():
            return
        lock_file = self._lock_path.open("rb")
        if not _try_lock(lock_file, fcntl.LOCK_SH):
            # A paused process must run to see that the launcher has ended. The kernel resumes an
            # orphan by itself only if it had finished stopping by then.
            ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGCONT))
            threading.Thread(target=_exit_after_launcher, args=(lock_file,), daemon=True).start()
            return
        lock_file.close()
        if self.read_clock() is None:
            raise InputError(f"{self.path}: the launcher ended before it started the site clock")


def _try_lock(file: BinaryIO, operation: int) -> bool:
    try:
        fcntl.flock(file, operation | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


def _exit_after_launcher(lock_file: BinaryIO) -> None:
    with lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_SH)
    os.kill(os.getpid(), signal.SIGTERM)
    time.sleep(ORPHAN_GRACE_S)
    os._exit(1)
