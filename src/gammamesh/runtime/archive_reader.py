"""A period's readings and decisions from the disks of fusion nodes, as dense blocks."""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gammamesh.model.citations import resolve_citations
from gammamesh.model.decision import Decision
from gammamesh.model.errors import InputError
from gammamesh.model.intervals import Interval
from gammamesh.model.reading import NO_READING
from gammamesh.model.site import DetectorSpec, RegionLayout
from gammamesh.protocol.codec.packed import MAX_SLOT, TIME_BITS, TIME_MASK, map_slots
from gammamesh.region.clock.timeline import TimeMapping
from gammamesh.region.log.archive import (
    has_expired_since,
    list_stored_spans,
    read_stored_readings,
    read_timeline,
)
from gammamesh.storage.node_directories import NodeDirectories
from gammamesh.storage.region_store import SqliteRegionStore

BLOCK_CELL_COUNT = 1 << 25
MAX_BLOCK_S = 7200
MAX_SEQUENCE = 1 << 60

Block = tuple[NDArray[np.int64], NDArray[np.int32]]
"""(times_s, counts [times_s, columns])."""


class DatedDecision(NamedTuple):
    """`corrected` has the times of its readings, which a later clock correction may have moved."""

    published: Decision
    corrected: Decision


class ArchiveReader:
    """Reads every detector that `regions` score, as far as `nodes` hold it.

    `specs` has one detector a column. One that a split gave a new index keeps its column, and one
    that moved or was resized has a column for each position and efficiency. `stores` lists each
    region's copies, newest first.
    """

    def __init__(
        self, layouts: Sequence[RegionLayout], nodes: NodeDirectories, regions: Sequence[int]
    ) -> None:
        scored = {spec.index: spec for region in regions for spec in layouts[region].detectors}
        # The lowest index orders a column, and the highest has its current attributes.
        latest = {_get_identity(spec): spec for _, spec in sorted(scored.items())}
        columns = {identity: column for column, identity in enumerate(latest)}
        self.specs = list(latest.values())
        self.stores: dict[int, list[SqliteRegionStore]] = {}
        self._columns: dict[int, NDArray[np.int64]] = {}
        self._slot_counts = [len(layout.detectors) for layout in layouts]
        for layout in layouts:
            slot_columns = np.full(MAX_SLOT, -1)
            for slot in layout.list_owned_slots(layout.region):
                slot_columns[slot] = columns.get(_get_identity(layout.detectors[slot]), -1)
            if slot_columns.max() >= 0:
                self._columns[layout.region] = slot_columns
                self.stores[layout.region] = sorted(
                    nodes.open_stores(layout.region),
                    key=lambda store: store.log.get_last_position(),
                    reverse=True,
                )

    def read_blocks(self, period_s: Interval, pass_index: int) -> Iterator[Block]:
        """Yield the seconds of `period_s` that have a reading, in order.

        `pass_index` selects among the counts of a second that passed twice, as in `TimeMapping`.
        """
        block_s = min(BLOCK_CELL_COUNT // len(self.specs), MAX_BLOCK_S)
        block_numbers = {
            number
            for stores in self.stores.values()
            for store in stores
            if pass_index < len(read_timeline(store).corrections)
            for first_s, last_s in list_stored_spans(store)
            for number in range(
                max(first_s, period_s[0]) // block_s, min(last_s, period_s[1]) // block_s + 1
            )
        }
        for number in sorted(block_numbers):
            first_s = max(number * block_s, period_s[0])
            last_s = min((number + 1) * block_s - 1, period_s[1])
            counts = self._read_counts(first_s, last_s, TimeMapping(pass_index))
            rows = np.flatnonzero(counts.max(axis=1) >= 0)
            if len(rows):
                yield first_s + rows, counts[rows]

    def read_decisions(self, region: int) -> list[DatedDecision]:
        """Return all the decisions that the copies of `region` hold in sequence."""
        decisions: list[Decision] = []
        for store in self.stores[region] * 2:
            for decision in store.read_decisions(len(decisions), MAX_SEQUENCE):
                decisions.append(resolve_citations(decision, lambda _: decisions[-1]))
        timeline = read_timeline(self.stores[region][0])
        corrections_s = (
            timeline.get_correction_s(item.time_s + item.time_correction_s) for item in decisions
        )
        return [
            DatedDecision(decision, timeline.date_decision(decision, correction_s))
            for decision, correction_s in zip(decisions, corrections_s, strict=True)
        ]

    def list_incomplete_regions(self) -> list[int]:
        """Return the regions of which every copy lacks a part of its archive."""
        return [
            region
            for region, stores in self.stores.items()
            if stores and all(store.get_gaps().log_indexes for store in stores)
        ]

    def list_expired_regions(self, first_s: int) -> list[int]:
        """Return the regions of which every copy has expired some counts from `first_s` on."""
        return [
            region
            for region, stores in self.stores.items()
            if stores and all(has_expired_since(store, first_s) for store in stores)
        ]

    def _read_counts(
        self, first_s: int, last_s: int, time_mapping: TimeMapping
    ) -> NDArray[np.int32]:
        counts = np.full((last_s + 1 - first_s, len(self.specs)), NO_READING, np.int32)
        for region, stores in self.stores.items():
            for store in stores:
                readings = read_stored_readings(store, first_s, last_s, time_mapping)
                if (readings[0] >> TIME_BITS >= self._slot_counts[region]).any():
                    raise InputError(
                        f"--plan lacks detectors that region {region} has archived in that "
                        "period; pass the current revision"
                    )
                keys, values = map_slots(readings, self._columns[region], TIME_MASK)
                has_count = values >= 0
                keys = keys[has_count]
                counts[(keys & TIME_MASK) - first_s, keys >> TIME_BITS] = values[has_count]
                # Further copies have no more, unless this one has a gap or has expired some.
                is_expired = has_expired_since(store, first_s)
                if not (is_expired or store.get_gaps().log_indexes or store.has_failed):
                    break
        return counts


def _get_identity(spec: DetectorSpec) -> tuple[str, float, float, float, float]:
    return spec.id, spec.x_m, spec.y_m, spec.height_m, spec.efficiency
