"""Small private files that other processes read while this one runs."""

from pathlib import Path

import msgspec


def write_json(path: Path, document: object) -> None:
    """Replace `path` atomically with a file that only its owner can read."""
    temporary_path = path.with_name(f".{path.name}.tmp")
    temporary_path.touch(mode=0o600)
    temporary_path.write_bytes(msgspec.json.format(msgspec.json.encode(document)) + b"\n")
    temporary_path.replace(path)
