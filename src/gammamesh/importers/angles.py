"""Latitudes and longitudes with a hemisphere, or in degrees, minutes and seconds."""

import re

NUMBER = r"\d{1,3}(?:[.,]\d+)?"
ANGLE_PATTERN = re.compile(
    rf"(?P<before>[NSEW+-])? ?(?P<degrees>{NUMBER}) ?(?:[\u00b0\u00ba\ufffd: ] ?"
    rf"(?:(?P<minutes>{NUMBER}) ?(?:['\u2032\u2019\ufffd: ] ?"
    rf"(?:(?P<seconds>{NUMBER}) ?(?:[\"\u2033\u201d\ufffd]|'')?)?)?)?)? ?(?P<after>[NSEW])?",
    re.ASCII,
)
HEMISPHERES = {"latitude": ("N", "S"), "longitude": ("E", "W")}


def parse_angle(name: str, text: str) -> float | None:
    """Return the signed degrees of a "latitude" or "longitude" such as 51°57'00.8"N.

    Return None for any other text, and for the hemisphere of the other axis.
    """
    if not (match := ANGLE_PATTERN.fullmatch(text)) or (match["before"] and match["after"]):
        return None
    parts = [
        part.replace(",", ".") for part in match.group("degrees", "minutes", "seconds") if part
    ]
    positive, negative = HEMISPHERES[name]
    sign = {positive: 1, "+": 1, negative: -1, "-": -1}.get(
        match["before"] or match["after"] or "+"
    )
    numbers = list(map(float, parts))
    if sign is None or "." in "".join(parts[:-1]) or max(numbers[1:], default=0) > 60:
        return None
    return sign * sum(number / 60**index for index, number in enumerate(numbers))
