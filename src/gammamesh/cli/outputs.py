"""Saves the files that a desk has sent."""

from pathlib import Path
from typing import Annotated

import typer

from gammamesh.model.errors import InputError

ForceOption = Annotated[bool, typer.Option("--force", help="Replace existing files.")]


def check_output_path(path: Path, may_replace: bool) -> None:
    """The desk's state moves on, so a file that exists cannot be written again as it is."""
    try:
        if path.is_dir() or not path.parent.is_dir():
            raise InputError(f"{path}: expected a file's name, in a directory that exists")
        if path.exists() and not may_replace:
            raise InputError(f"{path}: exists; give another --output, or --force")
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from None


def write_output(path: Path, content: bytes) -> None:
    """A failure leaves any earlier file whole, and no partial one."""
    temporary_path = path.with_name(f".{path.name[:50]}.tmp")
    try:
        temporary_path.write_bytes(content)
        temporary_path.replace(path)
    except OSError as error:
        if temporary_path.is_file():
            temporary_path.unlink()
        raise InputError(f"{path}: {error.strerror}") from None
    typer.echo(path)
