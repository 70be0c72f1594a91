"""Common Alerting Protocol 1.2 messages, and the Atom feed that lists them."""

from collections.abc import Iterable, Sequence
from datetime import UTC, datetime
from xml.etree import ElementTree

from gammamesh.desk.mirror.store import Notice
from gammamesh.desk.schema import Incident
from gammamesh.desk.wording import STRENGTH_CAVEAT
from gammamesh.model.config.desk import DeskConfig

CAP_NAMESPACE = "urn:oasis:names:tc:emergency:cap:1.2"
ATOM_NAMESPACE = "http://www.w3.org/2005/Atom"
CAP_MEDIA_TYPE = "application/cap+xml"
DISPOSITION_HEADLINES = {
    "false": "All clear: false alarm",
    "innocent": "All clear: innocent source",
    "resolved": "All clear: threat resolved",
    "threat": "Threat confirmed",
}


def format_time(unix_time: float) -> str:
    """Return `unix_time` in UTC, which CAP writes as -00:00."""
    return datetime.fromtimestamp(unix_time, UTC).strftime("%Y-%m-%dT%H:%M:%S-00:00")


def describe_headline(incident: Incident) -> str:
    if incident.disposition is not None:
        headline = DISPOSITION_HEADLINES[incident.disposition]
    elif incident.state == "signal_lost":
        headline = "Signal lost, source not accounted for"
    elif incident.known_source is not None:
        headline = f"Known source {incident.known_source} detected"
    else:
        headline = "Gamma source detected"
    return f"{headline}, {incident.location_text}"


def build_cap_message(
    incident: Incident,
    reference: str,
    superseded_references: Sequence[str],
    config: DeskConfig,
    is_exercise: bool,
) -> str:
    """Return an Alert, or an Update if it supersedes messages. References are "sender,id,sent".

    The response type is AllClear only after an operator's disposition, never on signal loss.
    """
    sender, identifier, sent = reference.split(",")
    alert = ElementTree.Element("alert", xmlns=CAP_NAMESPACE)
    _add_children(
        alert,
        identifier=identifier,
        sender=sender,
        sent=sent,
        status="Exercise" if is_exercise else "Actual",
        msgType="Update" if superseded_references else "Alert",
        scope="Restricted",
        restriction="Site security and radiation response staff",
        references=" ".join(superseded_references),
        incidents=" ".join([incident.incident, *incident.merged_incidents]),
    )
    _add_info(ElementTree.SubElement(alert, "info"), incident, config)
    return _serialize(alert)


def _add_info(info: ElementTree.Element, incident: Incident, config: DeskConfig) -> None:
    response_type, urgency, severity, certainty = "Assess", "Immediate", "Unknown", "Likely"
    if incident.disposition == "threat":
        response_type, severity, certainty = "Execute", "Severe", "Observed"
    elif incident.disposition is not None:
        response_type, urgency, severity, certainty = "AllClear", "Past", "Minor", "Observed"
    elif incident.known_source is not None:
        response_type, urgency, severity = "Monitor", "Expected", "Minor"
    remarks = [
        f"Recorded as {record.disposition} by {record.operator}. {record.text}".rstrip()
        for record in incident.records
        if record.disposition is not None
    ]
    if incident.violation is not None:
        remarks.append(f"{incident.violation}.")
    _add_children(
        info,
        category="CBRNE",
        event="Gamma source",
        responseType=response_type,
        urgency=urgency,
        severity=severity,
        certainty=certainty,
        senderName=config.site_name,
        headline=describe_headline(incident),
        description="\n".join([f"{incident.strength_text}.", STRENGTH_CAVEAT, *remarks]),
        instruction=config.instruction if urgency == "Immediate" else "",
    )
    for name in ("state", "x_m", "y_m", "radius_m", "strength_cps", "first_s", "last_s"):
        parameter = ElementTree.SubElement(info, "parameter")
        _add_children(parameter, valueName=name, value=str(getattr(incident, name)))
    circle = f"{incident.latitude},{incident.longitude} {incident.radius_m / 1000:.4f}"
    _add_children(
        ElementTree.SubElement(info, "area"),
        areaDesc=f"Within {incident.radius_m:.0f} m (95%) of the point {incident.location_text}",
        circle="" if incident.latitude is None else circle,
    )


def build_atom_feed(notices: Iterable[Notice], config: DeskConfig, unix_time: float) -> str:
    feed = ElementTree.Element("feed", xmlns=ATOM_NAMESPACE)
    _add_children(
        feed,
        id=f"urn:gammamesh:{config.sender}",
        title=f"{config.site_name} CAP messages",
        updated=format_time(unix_time),
    )
    _add_children(ElementTree.SubElement(feed, "author"), name=config.site_name)
    for notice in notices:
        entry = ElementTree.SubElement(feed, "entry")
        _add_children(
            entry,
            id=f"urn:gammamesh:{notice.key}",
            title=f"Incident {notice.incident}: {notice.event}",
            updated=format_time(notice.created_at),
        )
        ElementTree.SubElement(entry, "link", type=CAP_MEDIA_TYPE, href=f"/api/cap/{notice.key}")
    return _serialize(feed)


def _add_children(parent: ElementTree.Element, **texts: str) -> None:
    """Add one element for each non-empty text, in argument order."""
    for tag, text in texts.items():
        if text:
            ElementTree.SubElement(parent, tag).text = text


def _serialize(root: ElementTree.Element) -> str:
    ElementTree.indent(root)
    return '<?xml version="1.0" encoding="UTF-8"?>\n' + ElementTree.tostring(root, "unicode")
