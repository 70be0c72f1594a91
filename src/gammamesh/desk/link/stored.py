"""The link of a desk whose cluster has ended: no radio, and readings from the nodes' disks."""

from collections.abc import Iterable
from typing import Any

from gammamesh.audit.evidence import ReadingRange
from gammamesh.audit.files import NodeFiles
from gammamesh.desk.link.readings import ReadingCallback
from gammamesh.desk.link.station import DeskLink
from gammamesh.region.clock.timeline import CURRENT_TIME_MAPPING, TimeMapping


class StoredLink(DeskLink):
    """No region confirms a status, so all are undecided."""

    def __init__(self, files: NodeFiles, *link_arguments: Any) -> None:
        super().__init__(*link_arguments)
        self._files = files

    def request_readings(
        self,
        region: int,
        slots: Iterable[int],
        first_s: int,
        last_s: int,
        now: float,
        callback: ReadingCallback,
        time_mapping: TimeMapping = CURRENT_TIME_MAPPING,
    ) -> None:
        reading_range = ReadingRange(list(slots), first_s, last_s)
        readings = self._files.read_range(region, reading_range, time_mapping)
        callback(sorted(readings, key=lambda reading: reading[:2]))
