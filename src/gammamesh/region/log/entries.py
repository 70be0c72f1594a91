"""The kinds of log entry. The first byte tells them apart; a leader's no-op is empty."""

from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from gammamesh.model.decision import Decision, Reason
from gammamesh.protocol.codec.decision_differences import DIFFERENCE_PREFIX, WHOLE_PREFIX
from gammamesh.region.clock.timeline import Correction

DECISION_PREFIXES = WHOLE_PREFIX, DIFFERENCE_PREFIX
"""Such an entry is the `encode_successor` of a decision, whose base is the log's previous one."""
CORRECTION_PREFIX = b"\x81"
LAG_PREFIX = b"\x82"
MODELED_READING_BYTE = 0xC0


class ScoringLag(NamedTuple):
    """The ledger's times at the last entry that a leader has scored, while its log runs ahead."""

    time_s: int
    evidence_time_s: int


def is_reading_entry(data: bytes) -> bool:
    return data != b"" and not WHOLE_PREFIX[0] <= data[0] < MODELED_READING_BYTE


def is_decision_entry(data: bytes) -> bool:
    return data.startswith(DECISION_PREFIXES)


def expand_decision(decision: Decision, previous_sequence: int) -> list[Decision]:
    """Return the decisions after `previous_sequence` that the entry of `decision` stands for.

    After a log gap, one entry has the same content for many sequences, and names the last.
    """
    is_range = decision.reason is Reason.LOG_GAP
    sequences = range(previous_sequence + 1, decision.sequence) if is_range else ()
    return [*(replace(decision, sequence=sequence) for sequence in sequences), decision]


def opens_incident(decision: Decision, previous: Decision | None) -> bool:
    incidents = {source.incident for source in previous.sources} if previous else set()
    return any(source.incident not in incidents for source in decision.sources)


def is_correction_entry(data: bytes) -> bool:
    return data.startswith(CORRECTION_PREFIX)


def encode_correction_entry(correction: Correction) -> bytes:
    return CORRECTION_PREFIX + msgspec.msgpack.encode(correction)


def decode_correction_entry(data: bytes) -> Correction:
    return msgspec.msgpack.decode(data[len(CORRECTION_PREFIX) :], type=Correction)


def is_lag_entry(data: bytes) -> bool:
    return data.startswith(LAG_PREFIX)


def encode_lag_entry(lag: ScoringLag | None) -> bytes:
    """None ends the lag."""
    return LAG_PREFIX + msgspec.msgpack.encode(lag)


def decode_lag_entry(data: bytes) -> ScoringLag | None:
    lag: ScoringLag | None = msgspec.msgpack.decode(data[len(LAG_PREFIX) :], type=ScoringLag | None)
    return lag
