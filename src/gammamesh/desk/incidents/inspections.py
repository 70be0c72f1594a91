"""Inspection items. A flagged detector stays listed until an operator closes its item."""

import itertools
import time
from collections.abc import Iterator
from typing import cast

from gammamesh.desk.geocoder import ReverseGeocoder
from gammamesh.desk.incidents.conflicts import build_conflict
from gammamesh.desk.incidents.operator_log import OperatorLog
from gammamesh.desk.types.records import SYSTEM_OPERATOR, Record, RecordKind, sort_records
from gammamesh.desk.types.schema import Conflict, InspectionCause, InspectionItem
from gammamesh.model.status import FAULT_DESCRIPTIONS, DetectorFault, EngineHealth

SILENCE_TIMEOUT_S = 60.0
"""A detector that is silent for less may only be changing its route."""

FAULT_LISTING_S = 660.0
"""A region lists a fault for 10 minutes after its quarantine. One that is listed longer goes on."""

CAUSE_DESCRIPTIONS: dict[InspectionCause, str] = {
    "quarantined": "disagrees with its neighbors: a fault, or a collimated source",
    "hot_spot": "has read high since calibration, so a source may have been there all along",
    "silent": "sends no readings",
    "fault": "is faulty",
}
RECOVERY_FINDING = "It sends readings again."
RETIREMENT_FINDING = "A plan revision has retired, moved or replaced it."
LEVEL_FAULTS = (
    DetectorFault.LOW,
    DetectorFault.HIGH,
    DetectorFault.BURSTING,
    DetectorFault.OVERLOADED,
)
"""These end with their quarantine, although they stay listed."""


class InspectionProjection:
    """An item's id is "<cause>.<region>.<slot>.<episode>", so all desks open the same item.

    A closed item is rearmed once its detector is no longer flagged; the next flag then opens the
    next episode. So does another fault than the one that it names. The item of a silent detector
    closes by itself when that detector returns.
    """

    def __init__(self, geocoder: ReverseGeocoder, log: OperatorLog) -> None:
        self._geocoder = geocoder
        self._log = log
        self._items: dict[str, InspectionItem] = {}
        self.conflicts: dict[str, list[Conflict]] = {}
        self._rearmable_ids: dict[int, set[str]] = {}
        self._silence_times: dict[int, dict[str, float]] = {}
        self._handle_records(log.records)
        log.listeners.append(self._handle_records)

    def find_item(self, item_id: str) -> InspectionItem | None:
        return self._items.get(item_id)

    def list_items(self, include_closed: bool = False) -> list[InspectionItem]:
        return [item for item in self._items.values() if include_closed or item.closed_by is None]

    def list_closed_flagged_items(self) -> list[InspectionItem]:
        """Return the closed items whose detectors have not recovered since."""
        ids = sorted(item_id for ids in self._rearmable_ids.values() for item_id in ids)
        return [self._items[key] for key in ids if self._items[key].closed_by is not None]

    async def observe_health(self, region: int, health: EngineHealth, now: float) -> None:
        flags = dict(self._list_flags(region, health))
        previous_times = self._silence_times.get(region, {})
        silence_times = self._silence_times[region] = {
            item_id: previous_times.get(item_id, now)
            for item_id in flags
            if item_id.startswith("silent.")
        }
        records = [
            self._build_record("inspection_opened", item_id, flags[item_id])
            for item_id in sorted(flags.keys() - self._items.keys())
            if item_id not in silence_times or now - silence_times[item_id] >= SILENCE_TIMEOUT_S
        ]
        for item_id in sorted(self._rearmable_ids.get(region, ())):
            if item_id in flags and not self._has_other_fault(item_id, flags[item_id]):
                continue
            if self._items[item_id].closed_by is None:
                slot = int(item_id.split(".")[2])
                is_retired = self._geocoder.geography.layouts[region].detectors[slot].retired
                finding = RETIREMENT_FINDING if is_retired else RECOVERY_FINDING
                records.append(self._build_record("inspection_closed", item_id, finding))
            records.append(self._build_record("inspection_rearmed", item_id, ""))
        await self._log.merge(records)

    def _has_other_fault(self, item_id: str, description: str) -> bool:
        opening = self._log.find_record(item_id, "inspection_opened")
        return bool(description and opening and opening.text not in ("", description))

    def _build_record(self, kind: RecordKind, item_id: str, text: str) -> Record:
        record_id = f"{kind}.{item_id}"
        return self._log.build_record(kind, item_id, SYSTEM_OPERATOR, record_id, text=text)

    def _list_flags(self, region: int, health: EngineHealth) -> Iterator[tuple[str, str]]:
        """Yield the item id and the fault's description, which is empty if none is known."""
        detectors = self._geocoder.geography.layouts[region].detectors
        faults = {slot: FAULT_DESCRIPTIONS[fault] for slot, fault in health.detector_faults}
        recovered_slots = {
            slot
            for slot, fault in health.detector_faults
            if (fault in LEVEL_FAULTS and f"quarantined.{region}.{slot}.1" in self._items)
            or self._was_quarantined_for(region, slot, faults[slot])
        }
        for cause, slots in (
            ("quarantined", health.quarantined_slots),
            ("hot_spot", health.hot_spot_slots),
            ("silent", health.silent_slots),
            ("fault", faults.keys() - set(health.quarantined_slots) - recovered_slots),
        ):
            for slot in slots:
                if detectors[slot].region == region and not detectors[slot].retired:
                    episode = 1
                    while self._is_rearmed(item_id := f"{cause}.{region}.{slot}.{episode}"):
                        episode += 1
                    yield item_id, faults.get(slot, "") * (cause in ("quarantined", "fault"))

    def _was_quarantined_for(self, region: int, slot: int, description: str) -> bool:
        """Return whether the last quarantine's item names this fault, and explains its listing."""
        ids = (f"quarantined.{region}.{slot}.{episode}" for episode in itertools.count(1))
        if not (item_ids := list(itertools.takewhile(self._items.__contains__, ids))):
            return False
        opening = self._log.find_record(item_ids[-1], "inspection_opened")
        rearming = self._log.find_record(item_ids[-1], "inspection_rearmed")
        is_recent = rearming is None or time.time() < rearming.created_at + FAULT_LISTING_S
        return is_recent and opening is not None and opening.text == description

    def _is_rearmed(self, item_id: str) -> bool:
        return f"inspection_rearmed.{item_id}" in self._log.by_id

    def _handle_records(self, records: list[Record]) -> None:
        for record in records:
            is_relevant = record.kind.startswith("inspection_") or record.subject in self._items
            if is_relevant and (item := self._build_item(record.subject)):
                self._items[item.id] = item
                if len(item.findings) > 1:
                    self.conflicts[item.id] = _list_conflicts(item.detector, *item.findings)
                rearmable_ids = self._rearmable_ids.setdefault(int(item.id.split(".")[1]), set())
                if self._is_rearmed(item.id):
                    rearmable_ids.discard(item.id)
                elif item.closed_by is not None or item.cause == "silent":
                    rearmable_ids.add(item.id)

    def _build_item(self, item_id: str) -> InspectionItem | None:
        """Return None for a peer's item that names a slot of a newer plan revision."""
        cause_name, region, slot, _ = item_id.split(".")
        cause, geography = cast(InspectionCause, cause_name), self._geocoder.geography
        try:
            detector = geography.layouts[int(region)].detectors[int(slot)]
        except IndexError:
            return None
        records = self._log.by_subject[item_id]
        opening = self._log.find_record(item_id, "inspection_opened")
        closings = sorted(
            (record for record in sort_records(records) if record.kind == "inspection_closed"),
            key=lambda record: (record.operator == SYSTEM_OPERATOR, not record.text.strip()),
        )
        closing = next(iter(closings), None)
        latitude, longitude = geography.convert_to_degrees(detector.x_m, detector.y_m)
        place = self._geocoder.find_place(int(region), detector.x_m, detector.y_m)
        description = (opening and opening.text) or CAUSE_DESCRIPTIONS[cause]
        return InspectionItem(
            id=item_id,
            cause=cause,
            detector=detector.id,
            region=detector.region,
            x_m=detector.x_m,
            y_m=detector.y_m,
            latitude=latitude,
            longitude=longitude,
            location_text=place or f"({detector.x_m:.0f}, {detector.y_m:.0f}) m",
            description=f"Detector {detector.id} {description}.",
            opened_at=min(record.created_at for record in records),
            closed_by=closing.operator if closing else None,
            closed_at=closing.created_at if closing else None,
            finding=closing.text if closing else None,
            findings=[record for record in closings if record.operator != SYSTEM_OPERATOR],
            notes=[record for record in sort_records(records) if record.kind == "note"],
        )


def _list_conflicts(detector_id: str, standing: Record, *others: Record) -> list[Conflict]:
    return [
        build_conflict(f"Detector {detector_id}", record, standing)
        for record in others
        if record.operator != standing.operator
        and record.text.strip() not in ("", standing.text.strip())
    ]
