"""Which of a site's desks a data directory belongs to. Their databases have one identity."""

from contextlib import suppress
from pathlib import Path

from gammamesh.desk.credentials import find_document
from gammamesh.model.errors import InputError
from gammamesh.runtime.files import write_json

FILE_NAME = "desk-index"


def _check_owner(path: Path, desk_index: int | None) -> None:
    """Releases up to 0.5.0 wrote no such file."""
    owner = find_document(path, int)
    if None not in (owner, desk_index) and owner != desk_index:
        raise InputError(
            f"{path.parent}: the directory belongs to desk {owner}, not to desk {desk_index}; "
            "each desk needs its own backup, or an empty data directory"
        )


def claim_directory(data_directory: Path, desk_index: int) -> None:
    """Raise InputError if the directory is another desk's."""
    _check_owner(data_directory / FILE_NAME, desk_index)
    with suppress(OSError):  # A desk with a full disk must still show alarms.
        write_json(data_directory / FILE_NAME, desk_index)


def reconcile_owner(restored: Path, present: Path) -> bool:
    _check_owner(present, find_document(restored, int))
    return find_document(present, int) is None
