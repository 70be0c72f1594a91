"""The form of a decision in the log and on the radio: whole, or a difference from the one before.

Both forms decode to the same `Decision`. Logs store them, so neither may change its meaning.
"""

from hashlib import blake2s

import msgspec
from msgspec.structs import replace

from gammamesh.model.citations import attach_citations
from gammamesh.model.decision import Cause, Decision, EndedIncident, UnverifiedItem
from gammamesh.model.errors import ProtocolError
from gammamesh.protocol.codec.bits import BitReader, BitWriter
from gammamesh.protocol.codec.citation_differences import CitationCoder, can_code_citations
from gammamesh.protocol.codec.decision_codec import (
    CAUSES,
    END_REASONS,
    REASONS,
    SUSPECT_STEPS_PER_M,
    VERDICTS,
    decode_decision,
    encode_decision,
    get_member,
    parse_incident,
)
from gammamesh.protocol.codec.numbers import decode_limit, encode_limit
from gammamesh.protocol.codec.record_differences import (
    Record,
    RecordFormat,
    read_record,
    read_records,
    write_record,
    write_records,
)
from gammamesh.protocol.codec.source_differences import (
    SourceCoder,
    decode_circle,
    decode_incident,
    encode_circle,
)

WHOLE_PREFIX, DIFFERENCE_PREFIX = b"\x80", b"\x83"
HEADER_ORDERS = (4, 1, 10), (0, 2, 0), (5, 0, 1), (5,), (0, 12, 12), (0, 4, 0)
"""The position in the log, verdict, coverage, excluded strength, suspect and gap."""
ITEM_ORDERS, ENDED_ORDERS = ((11, 11), (3, 6, 2)), ((0, 4, 0), (1, 3))
DEFAULT_ITEM_RADIUS_M = 60.0
DIGEST_BYTES = 5


def encode_successor(decision: Decision, base: Decision | None) -> bytes:
    """Return the shorter form of `decision`. `base` is the decoded decision before it, if known.

    A difference has only the usual fields, so any other change makes the decision whole.
    """
    whole = encode_decision(decision)
    rounded = decode_decision(whole, decision.region)
    if base is not None and can_code_citations(rounded):
        data = DIFFERENCE_PREFIX + _encode_difference(rounded, base)
        if len(data) <= len(whole) and _is_exact(data, rounded, base):
            return data
    return WHOLE_PREFIX + whole


def decode_successor(data: bytes, region: int, base: Decision | None) -> Decision:
    if data.startswith(WHOLE_PREFIX):
        return decode_decision(data[len(WHOLE_PREFIX) :], region)
    if not data.startswith(DIFFERENCE_PREFIX) or base is None:
        raise ProtocolError(
            f"a decision with the prefix {data[:1]!r} is not whole, and has no base"
        )
    reader = BitReader(data[len(DIFFERENCE_PREFIX) :])
    decision = _build_decision(read_record(reader, _build_header(base), HEADER_ORDERS), base)
    items = read_records(reader, _list_item_records(base), _get_item_format(decision))
    ended = read_records(reader, [], _get_ended_format(decision))
    sources = _create_source_coder(decision).read_sources(reader, base.sources)
    coder = CitationCoder(base, decision.sequence, decision.time_s)
    citations = [coder.read_citation(reader, source) for source in sources]
    decision = replace(
        decision,
        unverified=tuple(map(_build_item, items)),
        ended=tuple(map(_build_ended_incident, ended)),
        sources=sources,
    )
    return attach_citations(decision, citations)


def compute_decision_digest(decision: Decision) -> bytes:
    """It is that of a decoded `decision`, and shows a receiver that its base was the sender's."""
    return blake2s(msgspec.msgpack.encode(decision), digest_size=DIGEST_BYTES).digest()


def _is_exact(data: bytes, decision: Decision, base: Decision) -> bool:
    try:
        return decode_successor(data, decision.region, base) == decision
    except ProtocolError:
        return False


def _encode_difference(decision: Decision, base: Decision) -> bytes:
    writer = BitWriter()
    write_record(writer, _build_header(decision), _build_header(base), HEADER_ORDERS)
    items = _list_item_records(decision)
    write_records(writer, items, _list_item_records(base), _get_item_format(decision))
    ended = [
        (parse_incident(item.incident), (END_REASONS.index(item.reason), item.unseen_s))
        for item in decision.ended
    ]
    write_records(writer, ended, [], _get_ended_format(decision))
    _create_source_coder(decision).write_sources(writer, decision.sources, base.sources)
    coder = CitationCoder(base, decision.sequence, decision.time_s)
    for source, citation in zip(decision.sources, decision.citations, strict=True):
        coder.write_citation(writer, source, citation)
    return writer.to_bytes()


def _create_source_coder(decision: Decision) -> SourceCoder:
    return SourceCoder(decision.region, decision.sequence, decision.time_s)


def _build_header(decision: Decision) -> Record:
    fractions = decision.covered_fraction, decision.slow_fraction, decision.blind_fraction
    covered, slow, blind = (round(1000 * fraction) for fraction in fractions)
    suspect = [round(value_m * SUSPECT_STEPS_PER_M) for value_m in decision.suspect_m or (0, 0)]
    return (
        (decision.time_s, decision.log_index - decision.time_s, decision.reading_total),
        (
            VERDICTS.index(decision.verdict),
            REASONS.index(decision.reason),
            CAUSES.index(decision.cause),
        ),
        (covered, covered + slow + blind, blind),
        (encode_limit(decision.excluded_strength_cps),),
        (decision.suspect_m is not None, *suspect),
        (1, *(decision.time_s - s for s in decision.gap_s)) if decision.gap_s else (0, 0, 0),
    )


def _build_decision(header: Record, base: Decision) -> Decision:
    position, codes, (covered, total, blind), (limit,), suspect, gap = header
    time_s, log_offset, reading_total = position
    fractions = covered, total - covered - blind, blind
    if min(*codes, *fractions, limit) < 0 or max(fractions) > 1000:
        raise ProtocolError(f"a code of the header {header} is out of range")
    x_m, y_m = (steps / SUSPECT_STEPS_PER_M for steps in suspect[1:])
    return Decision(
        region=base.region,
        sequence=base.sequence + 1,
        time_s=time_s,
        verdict=get_member(VERDICTS, codes[0]),
        reason=get_member(REASONS, codes[1]),
        cause=get_member(CAUSES, codes[2]),
        covered_fraction=fractions[0] / 1000,
        slow_fraction=fractions[1] / 1000,
        blind_fraction=fractions[2] / 1000,
        suspect_m=(x_m, y_m) if suspect[0] else None,
        gap_s=(time_s - gap[1], time_s - gap[2]) if gap[0] else None,
        log_index=log_offset + time_s,
        reading_total=reading_total,
        excluded_strength_cps=decode_limit(limit),
        split_count=base.split_count,
        time_correction_s=base.time_correction_s,
        epoch=base.epoch,
    )


def _get_item_format(decision: Decision) -> RecordFormat:
    radius, *position = encode_circle(0, 0, DEFAULT_ITEM_RADIUS_M)
    return RecordFormat(ITEM_ORDERS, (tuple(position), (radius, decision.time_s, 0)))


def _get_ended_format(decision: Decision) -> RecordFormat:
    return RecordFormat(ENDED_ORDERS, ((decision.region, decision.sequence, 0), (0, 0)))


def _list_item_records(decision: Decision) -> list[Record]:
    records: list[Record] = []
    for item in decision.unverified:
        radius, x, y = encode_circle(item.x_m, item.y_m, item.radius_m)
        records.append(((x, y), (radius, item.since_s, tuple(Cause).index(item.cause))))
    return records


def _build_item(record: Record) -> UnverifiedItem:
    (x, y), (radius, since_s, cause) = record
    x_m, y_m, radius_m = decode_circle(radius, x, y)
    cause_member = get_member(tuple(Cause), cause)
    return UnverifiedItem(x_m=x_m, y_m=y_m, radius_m=radius_m, since_s=since_s, cause=cause_member)


def _build_ended_incident(record: Record) -> EndedIncident:
    incident, (reason, unseen_s) = record
    if unseen_s < 0:
        raise ProtocolError(f"unseen_s {unseen_s} is negative")
    return EndedIncident(
        incident=decode_incident(incident),
        reason=get_member(END_REASONS, reason),
        unseen_s=unseen_s,
    )
