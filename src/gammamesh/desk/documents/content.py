"""All that an evidence package says, detached from the desk so that a worker thread can use it."""

from dataclasses import dataclass

from gammamesh.desk.documents.attached_spectra import AttachedSpectra
from gammamesh.desk.documents.cited_readings import CitedReadings
from gammamesh.desk.geography import Geography
from gammamesh.desk.types.identification import IncidentIdentification
from gammamesh.desk.types.records import Attachment
from gammamesh.desk.types.schema import HistoryEntry, Incident
from gammamesh.runtime.clock import SiteClock


@dataclass(frozen=True)
class PackagedFile:
    """An attachment, and its `path` in the package."""

    path: str
    attachment: Attachment
    spectra: AttachedSpectra


@dataclass(frozen=True, kw_only=True)
class PackageContent:
    """`decisions_json` has the decisions of `readings`, as the API serves them."""

    site_name: str
    deployment_id: str
    desk_index: int
    created_at: float
    is_exercise: bool
    reference_distance_m: float
    clock: SiteClock
    geography: Geography
    incident: Incident
    identification: IncidentIdentification | None
    history: list[HistoryEntry]
    escalation_times: list[float]
    readings: CitedReadings
    decisions_json: bytes
    files: list[PackagedFile]
    omissions: list[str]
