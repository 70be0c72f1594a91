"""The kinds of log entry. The first byte tells them apart; a leader's no-op is empty."""

import msgspec

from gammamesh.model.decision import Decision
from gammamesh.protocol.codec.decision_codec import decode_decision, encode_decision
from gammamesh.region.timeline import Correction

DECISION_PREFIX = b"\x80"
CORRECTION_PREFIX = b"\x81"


def is_reading_entry(data: bytes) -> bool:
    return data != b"" and data[0] < DECISION_PREFIX[0]


def is_decision_entry(data: bytes) -> bool:
    return data.startswith(DECISION_PREFIX)


def encode_decision_entry(decision: Decision) -> bytes:
    return DECISION_PREFIX + encode_decision(decision)


def decode_decision_entry(data: bytes, region: int) -> Decision:
    return decode_decision(data[len(DECISION_PREFIX) :], region)


def is_correction_entry(data: bytes) -> bool:
    return data.startswith(CORRECTION_PREFIX)


def encode_correction_entry(correction: Correction) -> bytes:
    return CORRECTION_PREFIX + msgspec.msgpack.encode(correction)


def decode_correction_entry(data: bytes) -> Correction:
    return msgspec.msgpack.decode(data[len(CORRECTION_PREFIX) :], type=Correction)
