"""The kinds of log entry. The first bit tells them apart; a leader's no-op is empty."""

DECISION_PREFIX = b"\x80"


def is_reading_entry(data: bytes) -> bool:
    return data != b"" and data[0] < DECISION_PREFIX[0]


def is_decision_entry(data: bytes) -> bool:
    return data.startswith(DECISION_PREFIX)
