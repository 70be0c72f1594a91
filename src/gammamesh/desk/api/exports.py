"""Incidents as GeoJSON and as CSV."""

import csv
import io
from collections.abc import Iterable
from datetime import UTC, datetime
from typing import Any

import msgspec

from gammamesh.desk.geography import Geography
from gammamesh.desk.types.schema import Incident
from gammamesh.importers.formulas import escape_cell

CSV_FIELDS = (
    *("incident", "state", "disposition", "acknowledged_by", "known_source", "region"),
    *("x_m", "y_m", "latitude", "longitude", "radius_m", "nearest_detector"),
    *("strength_cps", "strength_low_cps", "strength_high_cps", "saturated", "first_s", "last_s"),
)


def build_geojson(incidents: Iterable[Incident], geography: Geography) -> dict[str, Any]:
    """Return RFC 7946 points. Without a site CRS, geometries are null and x_m, y_m remain."""
    features = []
    for incident in incidents:
        properties = msgspec.structs.asdict(incident)
        geometry = None
        if incident.latitude is not None:
            geometry = {"type": "Point", "coordinates": [incident.longitude, incident.latitude]}
            properties["track_coordinates"] = [
                geography.convert_to_degrees(point.x_m, point.y_m)[::-1] for point in incident.track
            ]
        features.append(
            {
                "type": "Feature",
                "id": incident.incident,
                "geometry": geometry,
                "properties": properties,
            }
        )
    return {"type": "FeatureCollection", "features": features}


def build_csv(incidents: Iterable[Incident]) -> bytes:
    """Return UTF-8 with a byte order mark, which spreadsheets need to detect the encoding."""
    output = io.StringIO()
    writer = csv.writer(output, quoting=csv.QUOTE_NONNUMERIC)
    writer.writerow([*CSV_FIELDS, "opened_utc", "notes", "place", "closed_utc", "closed_by"])
    for incident in incidents:
        marks = {record_id: f" ({cause})" for record_id, cause in incident.void_records.items()}
        notes = "\n".join(
            f"{item.operator}{marks.get(item.id, '')}: {item.text}"
            for item in incident.records
            if item.text
        )
        values = [
            *(getattr(incident, field) for field in CSV_FIELDS),
            _format_time(incident.opened_at),
            notes,
            incident.place,
            *_describe_closing(incident),
        ]
        writer.writerow([escape_cell(value) for value in values])
    return output.getvalue().encode("utf-8-sig")


def _format_time(unix_time: float) -> str:
    return datetime.fromtimestamp(unix_time, UTC).isoformat(timespec="seconds")


def _describe_closing(incident: Incident) -> tuple[str | None, str | None]:
    """Return when it closed, and who decided that. A recurring visit closes by itself."""
    if incident.state != "closed":
        return None, None
    decisions = [
        item
        for item in incident.records
        if (item.disposition or item.acceptance) and item.id not in incident.void_records
    ]
    closed_at = max([incident.updated_at, *(item.created_at for item in decisions)])
    return _format_time(closed_at), decisions[-1].operator if decisions else None
