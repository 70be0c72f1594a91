"""Incidents as GeoJSON and as CSV."""

from collections.abc import Iterable
from datetime import UTC, datetime
from typing import Any

import msgspec

from gammamesh.desk.documents.csv_text import encode_csv
from gammamesh.desk.documents.incident_facts import IncidentFacts
from gammamesh.desk.geography import Geography
from gammamesh.desk.types.records import FINDING_FIELDS
from gammamesh.desk.types.schema import Incident

CSV_FIELDS = (
    *("incident", "state", "disposition", "acknowledged_by", "known_source", "region"),
    *("x_m", "y_m", "latitude", "longitude", "radius_m", "nearest_detector"),
    *("strength_cps", "strength_low_cps", "strength_high_cps", "saturated", "first_s", "last_s"),
)
DELAY_FIELDS = ("acknowledgement_delay_s", "arrival_delay_s", "closing_delay_s")
FACT_FIELDS = ("category", "outcome", "is_escalated")


def build_feature(geography: Geography, incident: Incident) -> dict[str, Any]:
    """Return an RFC 7946 point. Without a site CRS, its geometry is null and x_m, y_m remain."""
    properties, geometry = msgspec.structs.asdict(incident), None
    if incident.latitude is not None:
        geometry = {"type": "Point", "coordinates": [incident.longitude, incident.latitude]}
        properties["track_coordinates"] = [
            geography.convert_to_degrees(point.x_m, point.y_m)[::-1] for point in incident.track
        ]
    return {
        "type": "Feature",
        "id": incident.incident,
        "geometry": geometry,
        "properties": properties,
    }


def build_csv(facts: Iterable[IncidentFacts]) -> bytes:
    header = [
        *(*CSV_FIELDS, "opened_utc", "notes", "place", "closed_utc", "closed_by"),
        *(*FINDING_FIELDS, *FACT_FIELDS, *DELAY_FIELDS),
    ]
    return encode_csv(header, map(_build_row, facts))


def _build_row(facts: IncidentFacts) -> list[object]:
    incident, closing_delay_s = facts.incident, facts.closing_delay_s
    marks = {record_id: f" ({cause})" for record_id, cause in incident.void_records.items()}
    notes = "\n".join(
        f"{item.operator}{marks.get(item.id, '')}: {item.text}"
        for item in incident.records
        if item.text
    )
    delays_s = (getattr(facts, field) for field in DELAY_FIELDS)
    return [
        *(getattr(incident, field) for field in CSV_FIELDS),
        _format_time(incident.opened_at),
        notes,
        incident.place,
        None if closing_delay_s is None else _format_time(incident.opened_at + closing_delay_s),
        facts.closed_by,
        *(getattr(incident, field) for field in FINDING_FIELDS),
        *(getattr(facts, field) for field in FACT_FIELDS),
        *(None if delay_s is None else round(delay_s, 1) for delay_s in delays_s),
    ]


def _format_time(unix_time: float) -> str:
    return datetime.fromtimestamp(unix_time, UTC).isoformat(timespec="seconds")
