"""The kinds of log entry. The first byte tells them apart; a leader's no-op is empty."""

import msgspec
from msgspec.structs import replace

from gammamesh.model.decision import Decision, Reason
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


def expand_decision(decision: Decision, previous_sequence: int) -> list[Decision]:
    """Return the decisions after `previous_sequence` that the entry of `decision` stands for.

    After a log gap, one entry has the same content for many sequences, and names the last.
    """
    is_range = decision.reason is Reason.LOG_GAP
    sequences = range(previous_sequence + 1, decision.sequence) if is_range else ()
    return [*(replace(decision, sequence=sequence) for sequence in sequences), decision]


def is_correction_entry(data: bytes) -> bool:
    return data.startswith(CORRECTION_PREFIX)


def encode_correction_entry(correction: Correction) -> bytes:
    return CORRECTION_PREFIX + msgspec.msgpack.encode(correction)


def decode_correction_entry(data: bytes) -> Correction:
    return msgspec.msgpack.decode(data[len(CORRECTION_PREFIX) :], type=Correction)
