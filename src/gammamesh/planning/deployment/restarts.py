"""What the operator must do with each process after a revision."""

from pathlib import Path

from msgspec import Struct, structs

from gammamesh.planning.deployment.plan_files import read_record, write_record

FILE_NAME = "pending.restarts"
"""It exists from before a revision's first write until its restarts have been printed."""


class Restarts(Struct, frozen=True):
    """`changed_names` are in the order in which to restart them, and include `added_names`.

    `split_regions` have been divided once the master has `region_count` regions.
    """

    changed_names: list[str] = []
    added_names: list[str] = []
    removed_names: list[str] = []
    split_regions: list[int] = []
    region_count: int = 0


def _read_pending(directory: Path) -> Restarts:
    path = directory / FILE_NAME
    return read_record(path, Restarts) if path.exists() else Restarts()


def record_splits(directory: Path, split_regions: list[int], region_count: int) -> None:
    pending = structs.replace(
        _read_pending(directory), split_regions=split_regions, region_count=region_count
    )
    write_record(directory / FILE_NAME, pending, durable=True)


def list_stored_splits(directory: Path, region_count: int) -> list[int]:
    """Return the regions that an interrupted revision divided in a master of `region_count`."""
    pending = _read_pending(directory)
    return pending.split_regions if region_count >= pending.region_count else []


def list_pending_restarts(directory: Path) -> list[str]:
    """Return the processes whose plans an interrupted revision changed."""
    return _read_pending(directory).changed_names


def record_restarts(directory: Path, restarts: Restarts, ordered_names: list[str]) -> Restarts:
    """Store and return `restarts`, with those of an interrupted revision in `directory`.

    `ordered_names` are all present processes, in the order of their restarts.
    """
    pending, names = _read_pending(directory), set(ordered_names)
    changed_names = {*pending.changed_names, *restarts.changed_names}
    added_names = {*pending.added_names, *restarts.added_names}
    # An interrupted revision has the order of its replacements, which its rerun no longer sees.
    if names & changed_names <= set(pending.changed_names):
        ordered_names = [name for name in pending.changed_names if name in names]
    merged = Restarts(
        [name for name in ordered_names if name in changed_names],
        [name for name in ordered_names if name in added_names],
        sorted({*pending.removed_names, *restarts.removed_names} - names),
        pending.split_regions,
        pending.region_count,
    )
    write_record(directory / FILE_NAME, merged, durable=True)
    return merged


def clear_restarts(directory: Path) -> None:
    (directory / FILE_NAME).unlink(missing_ok=True)
