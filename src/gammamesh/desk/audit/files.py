"""Reads an alarm's evidence from fusion nodes' data directories, without changing them."""

from collections import defaultdict
from collections.abc import Iterable
from contextlib import ExitStack, closing
from pathlib import Path

from gammamesh.desk.audit.evidence import Evidence, ReadingRange, list_evidence_ranges
from gammamesh.model.errors import InputError
from gammamesh.model.plan import ProcessPlan
from gammamesh.model.reading import Reading
from gammamesh.region.archive import decode_entries, map_owner_slots, read_archived_readings
from gammamesh.storage.database import FILE_NAME, NodeDatabase
from gammamesh.storage.errors import StorageError
from gammamesh.storage.region_store import SqliteRegionStore


def read_stored_readings(store: SqliteRegionStore, first_s: int, last_s: int) -> list[Reading]:
    """Return the readings in the archive and in the log after it."""
    state, checkpoint = store.load()
    ledger_state = checkpoint.ledger_state if checkpoint else None
    logged = decode_entries(ledger_state, (entry.data for entry in state.entries), first_s, last_s)
    return read_archived_readings(store, first_s, last_s) + logged


class NodeFiles:
    """Each of `directories` is a node's data directory, or holds them under the nodes' names.

    `mismatches` lists the copies that are damaged or that disagree.
    """

    def __init__(self, desk_plan: ProcessPlan, directories: Iterable[Path]) -> None:
        if desk_plan.desk is None:
            raise InputError(f"plan {desk_plan.name}: expected a desk's plan")
        self.mismatches: list[str] = []
        self._plan, self._desk = desk_plan, desk_plan.desk
        self._directories = list(directories)
        self._databases: dict[Path, NodeDatabase | None] = {}
        self._resources = ExitStack()

    def close(self) -> None:
        self._resources.close()

    def read_evidence(self, region: int, sequence: int, lead_s: int) -> Evidence:
        if region >= len(self._desk.layouts):
            raise InputError(f"no region {region}: regions are 0 to {len(self._desk.layouts) - 1}")
        stores = self._open_stores(region)
        copies = [item for store in stores for item in store.read_decisions(sequence - 1, 1)]
        if not copies:
            causes = "".join(f"; {mismatch}" for mismatch in self.mismatches)
            raise InputError(
                f"none of {len(stores)} nodes found for region {region} holds decision "
                f"{sequence}{causes}"
            )
        if len(set(copies)) > 1:
            self.mismatches.append(f"the nodes hold different versions of decision {sequence}")
        layout = self._desk.layouts[region]
        evidence = Evidence(max(copies, key=copies.count), layout, self._plan.config.detection, [])
        for reading_range in list_evidence_ranges(evidence.decision, lead_s):
            evidence.readings += self._read_range(region, reading_range)
        for directory, database in self._databases.items():
            if database is not None and database.file.failure:
                self.mismatches.append(str(database.file.failure))
            elif database is not None and database.has_damaged_rows():
                self.mismatches.append(f"{directory}: an archived row fails its checksum")
        return evidence

    def _read_range(self, region: int, reading_range: ReadingRange) -> list[Reading]:
        """Return each reading as most nodes hold it."""
        slots, first_s, last_s = reading_range
        copies: defaultdict[tuple[int, int], list[int]] = defaultdict(list)
        for owner, owner_slots in map_owner_slots(self._desk.layouts, region, slots).items():
            for store in self._open_stores(owner):
                for slot, time_s, count in read_stored_readings(store, first_s, last_s):
                    if slot in owner_slots:
                        copies[owner_slots[slot], time_s].append(count)
        if conflicts := sorted(key for key, counts in copies.items() if len(set(counts)) > 1):
            slot, time_s = conflicts[0]
            self.mismatches.append(
                f"the nodes disagree on {len(conflicts)} readings, the first of detector "
                f"{self._desk.layouts[region].detectors[slot].id} at {time_s} s"
            )
        return [(*key, max(counts, key=counts.count)) for key, counts in copies.items()]

    def _open_stores(self, region: int) -> list[SqliteRegionStore]:
        stores = []
        for root in self._directories:
            for directory in (root, *(root / name for name in self._desk.node_names[region])):
                if directory not in self._databases:
                    self._databases[directory] = self._open_database(directory)
                if (database := self._databases[directory]) and region in database.list_regions():
                    stores.append(database.get_store(region))
        return stores

    def _open_database(self, directory: Path) -> NodeDatabase | None:
        if not (directory / FILE_NAME).exists():
            return None
        try:
            database = self._resources.enter_context(
                closing(NodeDatabase.open_read_only(directory))
            )
        except StorageError as error:
            self.mismatches.append(str(error))
            return None
        if not database.file.identity.startswith(f"{self._plan.deployment_id}/"):
            raise InputError(f"{directory}: the data belongs to another deployment than the plan")
        return database
