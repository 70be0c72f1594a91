"""The kinds of log entry. The first bit tells them apart; a leader's no-op is empty."""

from gammamesh.model.decision import Decision
from gammamesh.protocol.codec.decision_codec import decode_decision, encode_decision

DECISION_PREFIX = b"\x80"


def is_reading_entry(data: bytes) -> bool:
    return data != b"" and data[0] < DECISION_PREFIX[0]


def is_decision_entry(data: bytes) -> bool:
    return data.startswith(DECISION_PREFIX)


def encode_decision_entry(decision: Decision) -> bytes:
    return DECISION_PREFIX + encode_decision(decision)


def decode_decision_entry(data: bytes, region: int) -> Decision:
    return decode_decision(data[len(DECISION_PREFIX) :], region)
