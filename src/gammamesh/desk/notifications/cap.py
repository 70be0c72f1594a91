"""Common Alerting Protocol 1.2 messages, and the Atom feed that lists them."""

from collections.abc import Iterable, Sequence
from datetime import UTC, datetime
from xml.etree import ElementTree

from gammamesh.desk.types.notification import Notification
from gammamesh.desk.types.schema import Incident
from gammamesh.desk.types.wording import FAULT_CAVEAT, STRENGTH_CAVEAT, format_radius
from gammamesh.desk.types.xml_text import add_children, format_decimal, serialize_document
from gammamesh.model.config.desk import DeskConfig

CAP_NAMESPACE = "urn:oasis:names:tc:emergency:cap:1.2"
ATOM_NAMESPACE = "http://www.w3.org/2005/Atom"
CAP_MEDIA_TYPE = "application/cap+xml"
RENEWAL_INTERVAL_S = 12 * 3600
LIFETIME_S = 2 * RENEWAL_INTERVAL_S
MAX_HEADLINE_LENGTH = 160
EXERCISE_NOTE = "gammamesh exercise: this message is not about a real incident."
MONITOR_INSTRUCTION = (
    "The source is within its registered limits. No response is needed unless an update follows."
)


def format_time(unix_time: float) -> str:
    """Return `unix_time` in UTC, which CAP writes as -00:00."""
    return datetime.fromtimestamp(unix_time, UTC).strftime("%Y-%m-%dT%H:%M:%S-00:00")


def build_cap_message(
    incident: Incident,
    notification: Notification,
    superseded_references: Sequence[str],
    config: DeskConfig,
    is_exercise: bool,
) -> str:
    """Return an Alert, or an Update if it supersedes messages. References are "sender,id,sent".

    The response type is AllClear only after a disposition or an acceptance, never on signal loss.
    """
    sender, identifier, sent = notification.cap_reference.split(",")
    alert = ElementTree.Element("alert", xmlns=CAP_NAMESPACE)
    add_children(
        alert,
        identifier=identifier,
        sender=sender,
        sent=sent,
        status="Exercise" if is_exercise else "Actual",
        msgType="Update" if superseded_references else "Alert",
        scope="Restricted",
        restriction="Site security and radiation response staff",
        note=EXERCISE_NOTE if is_exercise else "",
        references=" ".join(superseded_references),
        incidents=" ".join([incident.incident, *incident.merged_incidents]),
    )
    _add_info(ElementTree.SubElement(alert, "info"), incident, notification, config)
    return serialize_document(alert)


def _add_info(
    info: ElementTree.Element, incident: Incident, notification: Notification, config: DeskConfig
) -> None:
    response_type, urgency, severity, certainty = "Assess", "Immediate", "Unknown", "Likely"
    instruction = config.instruction.strip() or DeskConfig().instruction
    if incident.disposition == "threat":
        response_type, severity, certainty = "Execute", "Severe", "Observed"
    elif notification.is_all_clear:
        response_type, urgency, severity, certainty = "AllClear", "Past", "Minor", "Observed"
        instruction = ""
    elif incident.known_source is not None:
        response_type, urgency, severity = "Monitor", "Expected", "Minor"
        instruction = MONITOR_INSTRUCTION
    remarks = [
        f"Recorded as {record.disposition} by {record.operator}. {record.text}".rstrip()
        for record in incident.records
        if record.disposition is not None and record.id not in incident.void_records
    ]
    caveats = [FAULT_CAVEAT] * incident.may_be_fault
    causes = dict.fromkeys([*caveats, incident.violation, *incident.changes])
    remarks += [f"{cause}." for cause in causes if cause is not None]
    add_children(
        info,
        category="CBRNE",
        event="Gamma source",
        responseType=response_type,
        urgency=urgency,
        severity=severity,
        certainty=certainty,
        expires=format_time(max(notification.sent_at, notification.created_at) + LIFETIME_S),
        senderName=config.site_name,
        headline=incident.headline[:MAX_HEADLINE_LENGTH],
        description="\n".join([f"{incident.strength_text}.", STRENGTH_CAVEAT, *remarks]),
        instruction=instruction,
    )
    for name in ("state", "x_m", "y_m", "radius_m", "strength_cps", "first_s", "last_s"):
        parameter = ElementTree.SubElement(info, "parameter")
        add_children(parameter, valueName=name, value=str(getattr(incident, name)))
    circle = ""
    if incident.latitude is not None and incident.longitude is not None:
        center = f"{format_decimal(incident.latitude)},{format_decimal(incident.longitude)}"
        circle = f"{center} {incident.radius_m / 1000:.4f}"
    add_children(
        ElementTree.SubElement(info, "area"),
        areaDesc=f"Within {format_radius(incident.radius_m)} (95%) of: {incident.location_text}",
        circle=circle,
    )


def build_atom_feed(
    notifications: Iterable[Notification], config: DeskConfig, unix_time: float
) -> str:
    feed = ElementTree.Element("feed", xmlns=ATOM_NAMESPACE)
    add_children(
        feed,
        id=f"urn:gammamesh:{config.sender}",
        title=f"{config.site_name} CAP messages",
        updated=format_time(unix_time),
    )
    add_children(ElementTree.SubElement(feed, "author"), name=config.site_name or config.sender)
    for notification in notifications:
        entry = ElementTree.SubElement(feed, "entry")
        add_children(
            entry,
            id=f"urn:gammamesh:{notification.key}",
            title=f"Incident {notification.incident}: {notification.event}",
            updated=format_time(notification.created_at),
        )
        # It is relative to the feed, which a proxy may serve under any prefix.
        href = f"../api/cap/{notification.key}"
        ElementTree.SubElement(entry, "link", type=CAP_MEDIA_TYPE, href=href)
    return serialize_document(feed)
