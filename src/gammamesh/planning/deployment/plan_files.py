"""The plan directory: one private, checksummed file per process and per region's calibration."""

import os
import struct
import zlib
from pathlib import Path
from tempfile import NamedTemporaryFile
from typing import TYPE_CHECKING, TypeVar

import msgspec

from gammamesh.model.errors import InputError
from gammamesh.model.plan import DeskPlan, ProcessPlan

if TYPE_CHECKING:
    # Node processes import this module and must not load the planner's SciPy.
    from gammamesh.planning.deployment.processes import Deployment

MASTER_FILE_NAME = "deployment.master"
MAGIC = b"GMPL"
FORMAT_VERSION = 1
HEADER = struct.Struct("<4sHI")
"""Magic, format version, CRC-32 of the MessagePack payload."""
RETIRED_KEY = "shared_transmitter"
"""A `[radio]` key in the files of development versions of 0.5.0."""

Record = TypeVar("Record")


def get_plan_path(directory: Path, name: str) -> Path:
    return directory / f"{name}.plan"


def get_calibration_path(directory: Path, region: int) -> Path:
    return directory / f"region-{region}.calibration"


def write_deployment(directory: Path, deployment: "Deployment") -> list[str]:
    """Write each process's plan over any earlier one. Return the names whose plan changed."""
    return write_plans(directory, list_changed_plans(directory, deployment))


def list_changed_plans(directory: Path, deployment: "Deployment") -> list[ProcessPlan]:
    return [process for process in deployment.processes if not _is_stored(directory, process)]


def write_plans(directory: Path, plans: list[ProcessPlan]) -> list[str]:
    """Return the names whose file changed."""
    return [plan.name for plan in plans if write_record(get_plan_path(directory, plan.name), plan)]


def _is_stored(directory: Path, plan: ProcessPlan) -> bool:
    """Compare decoded plans, so that a new field with its default value restarts no process."""
    try:
        return read_process_plan(directory, plan.name) == plan
    except InputError:
        return False


def read_process_plan(directory: Path, name: str) -> ProcessPlan:
    return read_record(get_plan_path(directory, name), ProcessPlan)


def read_desk_plan(directory: Path) -> tuple[ProcessPlan, DeskPlan]:
    """Return the plan of any desk in `directory`, since each describes the whole site."""
    for path in sorted(directory.glob("*.plan"), key=lambda path: ("desk" not in path.name, path)):
        plan = read_record(path, ProcessPlan)
        if plan.desk is not None:
            return plan, plan.desk
    raise InputError(f"{directory}: holds no desk's .plan file; pass --plan")


def write_calibration(directory: Path, region: int, state: bytes) -> None:
    write_record(get_calibration_path(directory, region), state)


def read_calibration(directory: Path, region: int) -> bytes | None:
    """Return the region's engine state, or None if the plan has no calibration."""
    path = get_calibration_path(directory, region)
    return read_record(path, bytes) if path.exists() else None


def encode_record(record: object) -> bytes:
    payload = msgspec.msgpack.encode(record)
    return HEADER.pack(MAGIC, FORMAT_VERSION, zlib.crc32(payload)) + payload


def write_record(path: Path, record: object, *, durable: bool = False) -> bool:
    """Replace `path` atomically with a file that only its owner can read.

    Return whether its content changed. With `durable`, it is on disk when this returns.
    """
    data = encode_record(record)
    try:
        if path.exists() and path.read_bytes() == data:
            return False
        path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        with NamedTemporaryFile(dir=path.parent, prefix=".", delete=False) as file:
            file.write(data)
            file.flush()
            if durable:
                os.fsync(file.fileno())
        os.replace(file.name, path)
        if durable:
            descriptor = os.open(path.parent, os.O_RDONLY)
            os.fsync(descriptor)
            os.close(descriptor)
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from None
    return True


def read_record(path: Path, record_type: type[Record]) -> Record:
    try:
        data = path.read_bytes()
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from None
    if len(data) < HEADER.size or not data.startswith(MAGIC):
        raise InputError(f"{path}: not a gammamesh plan file")
    _, version, checksum = HEADER.unpack_from(data)
    if version != FORMAT_VERSION:
        raise InputError(f"{path}: format version {version}; this release reads {FORMAT_VERSION}")
    payload = memoryview(data)[HEADER.size :]
    if zlib.crc32(payload) != checksum:
        raise InputError(f"{path}: checksum mismatch; copy the file again")
    try:
        if RETIRED_KEY.encode() in data:
            content = _remove_retired_key(msgspec.msgpack.decode(payload))
            payload = memoryview(msgspec.msgpack.encode(content))
        return msgspec.msgpack.decode(payload, type=record_type)
    except msgspec.DecodeError as error:
        raise InputError(f"{path}: {error}") from None


def _remove_retired_key(content: object) -> object:
    if not isinstance(content, dict):
        return content
    return {key: _remove_retired_key(item) for key, item in content.items() if key != RETIRED_KEY}
