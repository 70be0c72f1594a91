"""The printable report in an evidence package."""

import math
import threading

from gammamesh.desk.documents.content import PackageContent
from gammamesh.desk.documents.templates import render_template
from gammamesh.desk.types.records import Record, sort_records
from gammamesh.desk.types.wording import DISPOSITION_LABELS, describe_finding

RECORD_VERBS = {
    "acknowledgement": "acknowledged",
    "note": "noted",
    "acceptance": "accepted it as background",
    "known_source": "registered or edited a known source",
    "revocation": "revoked a registration or acceptance",
    "on_scene": "is on scene",
    "dispatch": "dispatched",
    "dispatch_end": "ended the link of",
    "attachment": "attached",
    "disposition": "recorded:",
}

_drawing_lock = threading.Lock()
"""Matplotlib shares its fonts and its text parser between threads."""


def render_incident_report(content: PackageContent) -> str:
    # Matplotlib takes a second to load and tens of MB, which most desks never need.
    from gammamesh.desk.documents import figures

    incident, readings = content.incident, content.readings
    detectors = sorted(
        (math.dist((item.x_m, item.y_m), (incident.x_m, incident.y_m)), item.index, item)
        for item in readings.counts
    )
    with _drawing_lock:
        return render_template(
            "incident_report.html",
            content=content,
            incident=incident,
            readings=readings,
            records=sort_records(incident.records + incident.related_records),
            describe_record=_describe_record,
            detectors=[(item, distance_m) for distance_m, _, item in detectors],
            included_keys={(item.region, item.sequence) for item in readings.decisions},
            figures=figures,
        )


def _describe_record(record: Record) -> str:
    names = (
        RECORD_VERBS.get(record.kind, record.kind),
        record.patrol,
        record.attachment and record.attachment.name,
        record.limits and record.limits.name,
        record.disposition and DISPOSITION_LABELS[record.disposition],
        (finding := describe_finding(record)) and f"({finding})",
    )
    return " ".join(name for name in names if name)
