"""Structured logs: one JSON object a line on stderr."""

import contextlib
import sys
import time

import msgspec


def log_event(event: str, **fields: object) -> None:
    """Write one line. A log on a full disk or a closed pipe never stops the process."""
    line = msgspec.json.encode({"unix_time_s": round(time.time(), 3), "event": event, **fields})
    with contextlib.suppress(OSError):
        sys.stderr.write(line.decode() + "\n")
