"""`gammamesh backup`."""

from pathlib import Path
from typing import Annotated

import typer
from prometheus_client import CollectorRegistry, Gauge, Info, write_to_textfile

from gammamesh.desk.credentials import CREDENTIALS_FILE_NAME, reconcile_credentials
from gammamesh.desk.store import database as desk_database
from gammamesh.desk.store import owner_file
from gammamesh.desk.store.attachment_files import reconcile_attachment
from gammamesh.desk.store.reserve import reconcile_reserve
from gammamesh.model.errors import InputError
from gammamesh.model.version import PROTOCOL_VERSION
from gammamesh.storage import database as node_database
from gammamesh.storage.backup import DataLayout, Manifest, create_backup

LAYOUTS = (
    DataLayout(
        node_database.FILE_FORMAT, (node_database.FILE_NAME, f"copy-*/{node_database.FILE_NAME}")
    ),
    DataLayout(
        desk_database.FILE_FORMAT,
        (desk_database.FILE_NAME,),
        {
            owner_file.FILE_NAME: owner_file.reconcile_owner,
            CREDENTIALS_FILE_NAME: reconcile_credentials,
            f"{desk_database.FILE_NAME}-reserve": reconcile_reserve,
            "attachments/" + "[0-9a-f]" * 64: reconcile_attachment,
        },
    ),
)

DataOption = Annotated[Path, typer.Option("--data", help="The node's or desk's data directory.")]


def run_command(
    destination: Annotated[Path, typer.Argument(metavar="BACKUP", help="A new directory.")],
    data_directory: DataOption,
    metrics_path: Annotated[
        Path | None,
        typer.Option("--metrics-file", help="Then write this file for Prometheus's node exporter."),
    ] = None,
) -> None:
    """Back up a node or desk, which may be running. A desk's backup holds its tokens."""
    manifest = create_backup(data_directory, destination, LAYOUTS)
    typer.echo(f"Backed up {manifest.identity} to {destination}.")
    if metrics_path is not None:
        _write_metrics(metrics_path, manifest)


def _write_metrics(path: Path, manifest: Manifest) -> None:
    registry, process = CollectorRegistry(), manifest.identity.rpartition("/")[2]
    Gauge(
        "gammamesh_last_backup_timestamp_seconds",
        "When the newest backup began, or 0.",
        ["process"],
        registry=registry,
    ).labels(process).set(manifest.created_at)
    Info("gammamesh_build", "The installed release.", ["process"], registry=registry).labels(
        process
    ).info({"version": manifest.release, "protocol_version": str(PROTOCOL_VERSION)})
    try:
        write_to_textfile(str(path), registry)
    except OSError as error:
        raise InputError(f"--metrics-file {path}: {error.strerror}") from None
