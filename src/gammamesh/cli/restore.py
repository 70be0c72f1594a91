"""`gammamesh restore`."""

from datetime import UTC, datetime
from pathlib import Path
from typing import Annotated

import typer

from gammamesh.cli.backup import LAYOUTS, DataOption
from gammamesh.storage.backup import restore_backup


def run_command(
    source: Annotated[Path, typer.Argument(metavar="BACKUP", help="What `backup` wrote.")],
    data_directory: DataOption,
) -> None:
    """Restore a stopped node or desk from a backup. The files that it replaces are kept."""
    manifest, replaced_paths, kept_paths = restore_backup(source, data_directory, LAYOUTS)
    created_at = datetime.fromtimestamp(manifest.created_at, UTC)
    typer.echo(f"Restored {manifest.identity} as of {created_at:%Y-%m-%d %H:%M:%S} UTC.")
    for path in replaced_paths:
        typer.echo(f"The previous {path.stem} is now {path}.")
    for path in kept_paths:
        typer.echo(f"{path} is kept, because the backup's copy is outdated or damaged.")
    typer.echo("Start the process. It fetches what is newer from its peers.")
