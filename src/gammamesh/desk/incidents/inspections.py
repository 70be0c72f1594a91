"""Inspection items. A flagged detector stays listed until an operator closes its item."""

from collections.abc import Iterator

from gammamesh.desk.geography import Geography
from gammamesh.desk.incidents.operator_log import OperatorLog
from gammamesh.desk.incidents.records import Record, RecordKind
from gammamesh.desk.schema import InspectionCause, InspectionItem
from gammamesh.model.status import EngineHealth

SYSTEM_OPERATOR = "system"


class InspectionBoard:
    """An item's id is "<cause>.<region>.<slot>.<episode>", so all desks open the same item.

    A closed item is rearmed once its detector is no longer flagged; the next flag then opens the
    next episode.
    """

    def __init__(self, geography: Geography, log: OperatorLog) -> None:
        self._geography = geography
        self._log = log
        self._items: dict[str, InspectionItem] = {}
        self._closed_ids: dict[int, set[str]] = {}
        self._handle_records(log.records)
        log.listeners.append(self._handle_records)

    def find_item(self, item_id: str) -> InspectionItem | None:
        return self._items.get(item_id)

    def list_items(self, include_closed: bool = False) -> list[InspectionItem]:
        return [item for item in self._items.values() if include_closed or item.closed_by is None]

    async def observe_health(self, region: int, health: EngineHealth) -> None:
        flagged_ids = set(self._list_flagged_ids(region, health))
        for item_id in sorted(flagged_ids - self._items.keys()):
            await self._append("inspection_opened", item_id)
        for item_id in sorted(self._closed_ids.get(region, set()) - flagged_ids):
            await self._append("inspection_rearmed", item_id)

    async def _append(self, kind: RecordKind, item_id: str) -> None:
        await self._log.append(kind, item_id, SYSTEM_OPERATOR, f"{kind}.{item_id}")

    def _list_flagged_ids(self, region: int, health: EngineHealth) -> Iterator[str]:
        detectors = self._geography.layouts[region].detectors
        flags = (("quarantined", health.quarantined_slots), ("hot_spot", health.hot_spot_slots))
        for cause, slots in flags:
            for slot in slots:
                if detectors[slot].region == region:
                    episode = 1
                    while self._is_rearmed(item_id := f"{cause}.{region}.{slot}.{episode}"):
                        episode += 1
                    yield item_id

    def _is_rearmed(self, item_id: str) -> bool:
        return f"inspection_rearmed.{item_id}" in self._log.by_id

    def _handle_records(self, records: list[Record]) -> None:
        for record in records:
            if record.kind.startswith("inspection_") and (item := self._build_item(record.subject)):
                self._items[item.id] = item
                closed_ids = self._closed_ids.setdefault(item.region, set())
                if self._is_rearmed(item.id):
                    closed_ids.discard(item.id)
                elif item.closed_by is not None:
                    closed_ids.add(item.id)

    def _build_item(self, item_id: str) -> InspectionItem | None:
        """Return None for a peer's item that names a slot of a newer plan revision."""
        cause_name, region, slot, _ = item_id.split(".")
        try:
            detector = self._geography.layouts[int(region)].detectors[int(slot)]
        except IndexError:
            return None
        cause: InspectionCause = "hot_spot" if cause_name == "hot_spot" else "quarantined"
        records = self._log.by_subject[item_id]
        latitude, longitude = self._geography.convert_to_degrees(detector.x_m, detector.y_m)
        return InspectionItem(
            id=item_id,
            cause=cause,
            detector=detector.id,
            region=detector.region,
            x_m=detector.x_m,
            y_m=detector.y_m,
            latitude=latitude,
            longitude=longitude,
            opened_at=min(record.created_at for record in records),
            closed_by=next(
                (record.operator for record in records if record.kind == "inspection_closed"), None
            ),
        )
