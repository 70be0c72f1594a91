"""Reads an alarm's evidence from fusion nodes' data directories, without changing them."""

import asyncio
from collections import defaultdict
from collections.abc import Iterable
from functools import cache, partial
from pathlib import Path

from gammamesh.audit.collection import collect_log_context, collect_readings
from gammamesh.audit.evidence import Evidence, ReadingRange
from gammamesh.model.citations import resolve_citations
from gammamesh.model.decision import Decision
from gammamesh.model.errors import InputError
from gammamesh.model.plan import ProcessPlan
from gammamesh.model.reading import Reading
from gammamesh.protocol.codec.packed import unpack_readings
from gammamesh.region.clock.timeline import TimeMapping
from gammamesh.region.log.archive import map_owner_slots, read_stored_readings
from gammamesh.storage.node_directories import NodeDirectories


class NodeFiles:
    """`mismatches` lists the copies that are damaged or that disagree."""

    def __init__(self, desk_plan: ProcessPlan, directories: Iterable[Path]) -> None:
        if desk_plan.desk is None:
            raise InputError(f"plan {desk_plan.name}: expected a desk's plan")
        self.mismatches: list[str] = []
        self._plan, self._desk = desk_plan, desk_plan.desk
        self._read_decision = cache(self._load_decision)
        self._nodes = NodeDirectories(desk_plan.deployment_id, self._desk.node_names, directories)

    def close(self) -> None:
        self._nodes.close()

    def list_notes(self) -> list[str]:
        return self._nodes.list_outdated_copies()

    def read_evidence(self, region: int, sequence: int, lead_s: int) -> Evidence:
        if region >= len(self._desk.layouts):
            raise InputError(f"no region {region}: regions are 0 to {len(self._desk.layouts) - 1}")
        decision = self._read_decision(region, sequence)
        slot_count = len(self._desk.layouts[region].detectors)
        if any(batch.slot >= slot_count for batch in decision.batches):
            raise InputError(
                f"--plan lacks detectors that decision {sequence} cites; pass the current revision"
            )
        evidence = Evidence(decision, self._desk.layouts[region], self._plan.config.detection, [])

        async def read_range(
            reading_range: ReadingRange, time_mapping: TimeMapping
        ) -> list[Reading]:
            return self.read_range(region, reading_range, time_mapping)

        async def read_decision(earlier_sequence: int) -> Decision:
            return self._read_decision(region, earlier_sequence)

        asyncio.run(collect_log_context(evidence, self._read_log))
        evidence = asyncio.run(collect_readings(evidence, lead_s, read_range, read_decision))
        self.mismatches = list(dict.fromkeys(self.mismatches + self._nodes.list_errors()))
        return evidence

    async def _read_log(self, region: int, sequence: int) -> Decision | None:
        stores = self._nodes.open_stores(region)
        copies = (item for store in stores for item in store.read_decisions(sequence - 1, 1))
        return next(copies, None)

    def _load_decision(self, region: int, sequence: int) -> Decision:
        """Return the decision as most nodes hold it."""
        stores = self._nodes.open_stores(region)
        copies = [item for store in stores for item in store.read_decisions(sequence - 1, 1)]
        if not copies:
            causes = "".join(f"; {text}" for text in self._nodes.list_errors() + self.list_notes())
            raise InputError(
                f"none of {len(stores)} nodes found for region {region} holds decision "
                f"{sequence}{causes}"
            )
        if len(set(copies)) > 1:
            self.mismatches.append(f"the nodes hold different versions of decision {sequence}")
        return resolve_citations(
            max(copies, key=copies.count), partial(self._read_decision, region)
        )

    def read_range(
        self, region: int, reading_range: ReadingRange, time_mapping: TimeMapping
    ) -> list[Reading]:
        """Return the readings, the earlier passes of a second first."""
        passes: list[list[Reading]] = []
        while readings := self._read_pass(
            region, reading_range, time_mapping._replace(pass_index=len(passes))
        ):
            passes.append(readings)
        return [reading for readings in reversed(passes) for reading in readings]

    def _read_pass(
        self, region: int, reading_range: ReadingRange, time_mapping: TimeMapping
    ) -> list[Reading]:
        """Return each reading as most nodes hold it."""
        slots, first_s, last_s = reading_range
        copies: defaultdict[tuple[int, int], list[int]] = defaultdict(list)
        for owner, owner_slots in map_owner_slots(self._desk.layouts, region, slots).items():
            owner_time_mapping = (
                time_mapping if owner == region else time_mapping.get_halo_time_mapping()
            )
            for store in self._nodes.open_stores(owner):
                readings = read_stored_readings(store, first_s, last_s, owner_time_mapping)
                for slot, time_s, count in unpack_readings(readings):
                    if slot in owner_slots:
                        copies[owner_slots[slot], time_s].append(count)
        if conflicts := sorted(key for key, counts in copies.items() if len(set(counts)) > 1):
            slot, time_s = conflicts[0]
            self.mismatches.append(
                f"the nodes disagree on {len(conflicts)} readings, the first of detector "
                f"{self._desk.layouts[region].detectors[slot].id} at {time_s} s"
            )
        return [(*key, max(counts, key=counts.count)) for key, counts in copies.items()]
