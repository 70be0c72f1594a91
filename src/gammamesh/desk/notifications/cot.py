"""Cursor-on-Target 2.0 events, which a TAK client draws as markers."""

import math
from typing import NamedTuple
from xml.etree import ElementTree

from gammamesh.desk.types.schema import Incident
from gammamesh.desk.types.wording import format_radius
from gammamesh.desk.types.xml_text import (
    add_children,
    format_date_time,
    format_decimal,
    serialize_document,
)
from gammamesh.runtime.clock import SiteClock

RADIUS_SIGMAS = math.sqrt(-2 * math.log(0.05))
"""The radius that holds 95% of a circular normal distribution. `ce` is one sigma."""
UNKNOWN_M = "9999999"
LIFETIME_S = 60.0
"""A marker that no desk renews goes stale after this time."""
END_LIFETIME_S = 1.0
"""A server does not let an event that is already stale replace the one that it has stored."""


class Marker(NamedTuple):
    """All that an event says, except its times. `heading_deg` is from true north."""

    uid: str
    type: str
    callsign: str
    remarks: str
    latitude: float
    longitude: float
    radius_m: float
    heading_deg: float | None
    speed_m_s: float
    is_exercise: bool


def build_marker(
    incident: Incident, deployment_id: str, is_exercise: bool, is_current: bool, clock: SiteClock
) -> Marker:
    """Every desk gives an incident the same `uid`. `is_current`: its region is being watched."""
    assert incident.latitude is not None and incident.longitude is not None, "the site has a CRS"
    affiliation = "u"
    if incident.disposition == "threat":
        affiliation = "h"
    elif incident.attention in ("explained", "closed"):
        affiliation = "n"
    prefix = "EXERCISE: " * is_exercise
    remarks = [
        prefix + incident.headline,
        f"Within {format_radius(incident.radius_m)} (95%)",
        incident.strength_text,
    ]
    if (found := incident.identification) is not None:
        time_text = format_date_time(clock.convert_site_time(found.last_s))
        remarks += f"Class: {found.text}", f"The class is as of {time_text}"
    if incident.is_moving:
        time_text = format_date_time(clock.convert_site_time(incident.last_s))
        remarks.append(f"It was moving, and the position is as of {time_text}")
    if incident.state != "active" or not is_current:
        remarks.append("This is the last known position")
    return Marker(
        uid=f"gammamesh.{deployment_id}.{incident.incident}",
        type=f"a-{affiliation}-G",
        callsign=f"{prefix}Gamma {incident.incident}",
        remarks=". ".join(remarks) + ".",
        latitude=incident.latitude,
        longitude=incident.longitude,
        radius_m=incident.radius_m,
        heading_deg=incident.heading_deg,
        speed_m_s=incident.speed_m_s,
        is_exercise=is_exercise,
    )


def encode_marker(marker: Marker, unix_time: float, lifetime_s: float = LIFETIME_S) -> bytes:
    event = _build_event(marker.uid, marker.type, unix_time, lifetime_s)
    event.set("opex", "e" if marker.is_exercise else "o")
    sigma_m = f"{marker.radius_m / RADIUS_SIGMAS:.2f}"
    _add_point(event, marker.latitude, marker.longitude, sigma_m)
    detail = ElementTree.SubElement(event, "detail")
    ElementTree.SubElement(detail, "contact", callsign=marker.callsign)
    if marker.heading_deg is not None:
        course, speed = f"{marker.heading_deg:.1f}", f"{marker.speed_m_s:.2f}"
        ElementTree.SubElement(detail, "track", course=course, speed=speed)
    add_children(detail, remarks=marker.remarks)
    return serialize_document(event).encode()


def encode_ping(sender_uid: str, unix_time: float) -> bytes:
    """A TAK server answers this, and does not forward it."""
    event = _build_event(f"{sender_uid}-ping", "t-x-c-t", unix_time, LIFETIME_S)
    _add_point(event, 0.0, 0.0, UNKNOWN_M)
    return serialize_document(event).encode()


def _build_event(
    uid: str, event_type: str, unix_time: float, lifetime_s: float
) -> ElementTree.Element:
    start, stale = format_date_time(unix_time), format_date_time(unix_time + lifetime_s)
    times = {"time": start, "start": start, "stale": stale}
    return ElementTree.Element("event", times, version="2.0", uid=uid, type=event_type, how="m-f")


def _add_point(event: ElementTree.Element, latitude: float, longitude: float, sigma_m: str) -> None:
    degrees = {"lat": format_decimal(latitude), "lon": format_decimal(longitude)}
    ElementTree.SubElement(event, "point", degrees, hae=UNKNOWN_M, ce=sigma_m, le=UNKNOWN_M)
