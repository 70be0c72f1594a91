"""Read-only access to the databases of several fusion nodes, which may be running."""

from collections.abc import Iterable, Sequence
from contextlib import ExitStack, closing, suppress
from pathlib import Path

from gammamesh.model.errors import InputError
from gammamesh.region.log.forks import get_epoch
from gammamesh.storage.database import FILE_NAME, NodeDatabase
from gammamesh.storage.errors import StorageError
from gammamesh.storage.region_store import SqliteRegionStore


class NodeDirectories:
    """Each of `directories` is a node's data directory, or holds them under the nodes' names.

    `node_names` is indexed by region.
    """

    def __init__(
        self, deployment_id: str, node_names: Sequence[Sequence[str]], directories: Iterable[Path]
    ) -> None:
        self._deployment_id = deployment_id
        self._node_names = node_names
        self._directories = list(directories)
        self._databases: dict[Path, NodeDatabase | None] = {}
        self._open_errors: list[str] = []
        self._outdated: set[tuple[int, Path]] = set()
        self._resources = ExitStack()

    def close(self) -> None:
        self._resources.close()

    def open_stores(self, region: int) -> list[SqliteRegionStore]:
        """Return the copies of `region` that were found, unless they predate a resume."""
        stores: dict[Path, SqliteRegionStore] = {}
        for root in self._directories:
            for directory in (root, *(root / name for name in self._node_names[region])):
                if directory not in self._databases:
                    self._databases[directory] = self._open_database(directory)
                if (database := self._databases[directory]) and region in database.list_regions():
                    stores[directory] = database.get_store(region)
        epochs = {
            path: get_epoch(store.log.get_last_position().term) for path, store in stores.items()
        }
        newest_epoch = max(epochs.values(), default=0)
        self._outdated |= {(region, path) for path in stores if epochs[path] < newest_epoch}
        return [store for path, store in stores.items() if epochs[path] == newest_epoch]

    def list_unplanned_regions(self) -> list[int]:
        """Return the regions that only a later revision has, on nodes of any name."""
        regions: set[int] = set()
        for root in self._directories:
            for path in (*root.glob(FILE_NAME), *root.glob(f"*/{FILE_NAME}")):
                with (
                    suppress(StorageError),
                    closing(NodeDatabase.open_read_only(path.parent)) as database,
                ):
                    if self._is_of_deployment(database):
                        regions.update(database.list_regions())
        return sorted(region for region in regions if region >= len(self._node_names))

    def list_outdated_copies(self) -> list[str]:
        """Describe the copies that `open_stores` has left out."""
        return [
            f"{directory}: left out for region {region}, which was resumed without it; name it "
            "alone to read what the resume lost"
            for region, directory in sorted(self._outdated)
        ]

    def list_errors(self) -> list[str]:
        """Describe the files that could not be opened, and the damage that reads have met."""
        errors = list(self._open_errors)
        for directory, database in self._databases.items():
            if database is not None and database.file.has_changed_without_lock():
                errors.append(f"{directory}: its node started during the read; run this again")
            elif database is not None and database.file.failure:
                errors.append(str(database.file.failure))
            elif database is not None and database.has_damaged_rows():
                errors.append(f"{directory}: an archived row fails its checksum")
        return errors

    def _is_of_deployment(self, database: NodeDatabase) -> bool:
        return database.file.identity.startswith(f"{self._deployment_id}/")

    def _open_database(self, directory: Path) -> NodeDatabase | None:
        if not (directory / FILE_NAME).exists():
            return None
        try:
            database = self._resources.enter_context(
                closing(NodeDatabase.open_read_only(directory))
            )
        except StorageError as error:
            self._open_errors.append(str(error))
            return None
        if not self._is_of_deployment(database):
            raise InputError(f"{directory}: the data belongs to another deployment than the plan")
        return database
