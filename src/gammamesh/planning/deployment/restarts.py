"""What the operator must do with each process after a revision."""

from pathlib import Path

from msgspec import Struct

from gammamesh.planning.deployment.plan_files import read_record, write_record

FILE_NAME = "pending.restarts"
"""It exists from before a revision's first write until its restarts have been printed."""


class Restarts(Struct, frozen=True):
    """`changed_names` are in the order in which to restart them, and include `added_names`."""

    changed_names: list[str] = []
    added_names: list[str] = []
    removed_names: list[str] = []


def record_restarts(directory: Path, restarts: Restarts, ordered_names: list[str]) -> Restarts:
    """Store and return `restarts`, with those of an interrupted revision in `directory`.

    `ordered_names` are all present processes, in the order of their restarts.
    """
    path, names = directory / FILE_NAME, set(ordered_names)
    pending = read_record(path, Restarts) if path.exists() else Restarts()
    changed_names = {*pending.changed_names, *restarts.changed_names}
    added_names = {*pending.added_names, *restarts.added_names}
    # An interrupted revision has the order of its replacements, which its rerun no longer sees.
    if names & changed_names <= set(pending.changed_names):
        ordered_names = [name for name in pending.changed_names if name in names]
    merged = Restarts(
        [name for name in ordered_names if name in changed_names],
        [name for name in ordered_names if name in added_names],
        sorted({*pending.removed_names, *restarts.removed_names} - names),
    )
    write_record(path, merged, durable=True)
    return merged


def clear_restarts(directory: Path) -> None:
    (directory / FILE_NAME).unlink(missing_ok=True)
