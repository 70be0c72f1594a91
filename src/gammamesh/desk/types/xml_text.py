"""What all of the desk's XML formats share."""

import re
from datetime import UTC, datetime
from decimal import Decimal
from xml.etree import ElementTree

NON_XML_CHARACTER = re.compile("[^\t\n\r\x20-\ud7ff\ue000-\ufffd\U00010000-\U0010ffff]")


def format_decimal(value: float) -> str:
    """xs:decimal has no exponents, which `str` uses near the equator and the Greenwich meridian."""
    return format(Decimal(repr(value)), "f")


def format_date_time(unix_time: float) -> str:
    """Return an xs:dateTime in UTC, with milliseconds."""
    text = datetime.fromtimestamp(unix_time, UTC).isoformat(timespec="milliseconds")
    return text.replace("+00:00", "Z")


def add_children(parent: ElementTree.Element, **texts: str) -> None:
    """Add one element for each non-empty text, in argument order."""
    for tag, text in texts.items():
        if text:
            ElementTree.SubElement(parent, tag).text = text


def replace_non_xml_characters(text: str) -> str:
    """ElementTree writes them unchanged, although XML 1.0 has no form for them."""
    return NON_XML_CHARACTER.sub("\N{REPLACEMENT CHARACTER}", text)


def serialize_document(root: ElementTree.Element) -> str:
    ElementTree.indent(root)
    text = replace_non_xml_characters(ElementTree.tostring(root, "unicode"))
    return '<?xml version="1.0" encoding="UTF-8"?>\n' + text
