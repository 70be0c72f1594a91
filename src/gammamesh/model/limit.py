"""The published precision of upper limits."""

import math
from decimal import ROUND_CEILING, Context


def round_limit(limit: float | None) -> float | None:
    """Return `limit` rounded up to three significant digits, or None unless it is finite."""
    if limit is None or not math.isfinite(limit):
        return None
    return float(Context(3, ROUND_CEILING).create_decimal(repr(float(limit))))
