"""The radio and log form of decisions.

Integers and batches are exact; batches are sorted by slot and time. Fractions keep 0.001, other
floats three significant digits, and positions 2% of their radius or better, from 0.1 m to 1 mm.
The excluded strength is rounded up. Encoding a decoded decision gives the same bytes.

The excluded strength, cause, unverified items, acceptance, split count and time correction are in a
trailing extension. A decision without them ends before it, so it keeps the bytes of release 0.1.0.
The epoch, the ended incidents, the sources' motion and prior duration, and the acceptance's scope
each follow a flag after that extension, and a message that ends earlier reads as having none. So do
the citations, which replace the batches. One that an earlier decision encodes is only a reference.
The sources' `risen_s`, the ended incidents' `unseen_s`, the earlier corrections and the sources'
`may_be_fault` come last, each after another flag.
"""

import re
from collections.abc import Sequence
from itertools import groupby, islice, pairwise
from typing import TypeVar

from msgspec.structs import replace

from gammamesh.model.citations import attach_citations
from gammamesh.model.decision import (
    Acceptance,
    BatchReference,
    Cause,
    Citation,
    Decision,
    EndedIncident,
    EndReason,
    Reason,
    Source,
    UnverifiedItem,
    Verdict,
)
from gammamesh.model.errors import ProtocolError
from gammamesh.protocol.codec.bits import BitReader, BitWriter
from gammamesh.protocol.codec.numbers import (
    clamp_finite,
    encode_limit,
    read_column,
    read_count,
    read_decimal,
    read_fraction,
    read_integer,
    read_limit,
    round_decimal,
    write_column,
    write_decimal,
    write_fraction,
    write_integer,
    write_limit,
)

Member = TypeVar("Member")

VERDICTS = tuple(Verdict)
REASONS = tuple(Reason)
CAUSES = (None, *Cause)
END_REASONS = tuple(EndReason)
MAX_SOURCE_COUNT = 255
MAX_BATCH_COUNT = 65_535
MAX_UNVERIFIED_COUNT = 255
SUSPECT_STEPS_PER_M = ACCEPTANCE_STEPS_PER_M = 100
VELOCITY_STEPS_PER_M_S = 10
INCIDENT_PATTERN = re.compile(r"(\d+)-(\d+)(?:\.(\d+))?")
INCIDENT_ORDERS = 7, 6, 0


def encode_decision(decision: Decision) -> bytes:
    """Return `decision` without its region, which the link or the log implies."""
    writer = BitWriter()
    writer.write_unsigned(decision.sequence, 6)
    writer.write_bits(VERDICTS.index(decision.verdict), 2)
    writer.write_unsigned(REASONS.index(decision.reason), 3)
    for value in (decision.time_s, decision.log_index, decision.reading_total):
        write_integer(writer, value)
    for fraction in (decision.covered_fraction, decision.slow_fraction, decision.blind_fraction):
        write_fraction(writer, fraction)
    _write_sources(writer, decision.sources, decision.time_s)
    batches = () if decision.citations else decision.batches
    _write_batches(writer, batches, decision.time_s)
    if batches:
        writer.write_bits(decision.evidence_checksum, 16)
    writer.write_bits(decision.suspect_m is not None, 1)
    for coordinate_m in decision.suspect_m or ():
        _write_coordinate(writer, coordinate_m, SUSPECT_STEPS_PER_M)
    writer.write_bits(decision.gap_s is not None, 1)
    for time_s in decision.gap_s or ():
        write_integer(writer, decision.time_s - time_s)
    _write_extension(writer, decision)
    return writer.to_bytes()


def decode_decision(data: bytes, region: int) -> Decision:
    reader = BitReader(data)
    sequence = reader.read_unsigned(6)
    verdict = get_member(VERDICTS, reader.read_bits(2))
    reason = get_member(REASONS, reader.read_unsigned(3))
    time_s, log_index, reading_total = (read_integer(reader) for _ in range(3))
    covered, slow, blind = (read_fraction(reader) for _ in range(3))
    sources = _read_sources(reader, time_s)
    batches = _read_batches(reader, time_s)
    evidence_checksum = reader.read_bits(16) if batches else 0
    suspect_m = gap_s = None
    if reader.read_bits(1):
        x_m, y_m = (read_integer(reader) / SUSPECT_STEPS_PER_M for _ in range(2))
        suspect_m = x_m, y_m
    if reader.read_bits(1):
        gap_s = time_s - read_integer(reader), time_s - read_integer(reader)
    decision = Decision(
        region=region,
        sequence=sequence,
        time_s=time_s,
        verdict=verdict,
        reason=reason,
        covered_fraction=covered,
        slow_fraction=slow,
        blind_fraction=blind,
        sources=sources,
        batches=batches,
        suspect_m=suspect_m,
        gap_s=gap_s,
        evidence_checksum=evidence_checksum,
        log_index=log_index,
        reading_total=reading_total,
    )
    return _read_extension(reader, decision) if reader.read_extension_flag() else decision


def encode_acceptance(acceptance: Acceptance) -> bytes:
    writer = BitWriter()
    _write_acceptance(writer, acceptance, 0)
    _write_scope(writer, acceptance)
    return writer.to_bytes()


def decode_acceptance(data: bytes) -> Acceptance:
    reader = BitReader(data)
    return _read_scope(reader, _read_acceptance(reader, 0))


def encode_sources(sources: Sequence[Source]) -> bytes:
    writer = BitWriter()
    time_s = max((source.last_s for source in sources), default=0)
    write_integer(writer, time_s)
    _write_sources(writer, sources, time_s)
    _write_source_details(writer, sources)
    return writer.to_bytes()


def decode_sources(data: bytes) -> tuple[Source, ...]:
    reader = BitReader(data)
    return _read_source_details(reader, _read_sources(reader, read_integer(reader)))


def get_member(members: Sequence[Member], code: int) -> Member:
    """Return the enumeration member whose wire form is `code`."""
    if not 0 <= code < len(members):
        raise ProtocolError(f"code {code} is not one of {len(members)} known values")
    return members[code]


def get_steps_per_m(radius_m: float) -> int:
    return 10 if radius_m >= 5 else 100 if radius_m >= 0.5 else 1000


def _write_coordinate(writer: BitWriter, coordinate_m: float, steps_per_m: int) -> None:
    write_integer(writer, round(clamp_finite(coordinate_m) * steps_per_m))


def _write_extension(writer: BitWriter, decision: Decision) -> None:
    limit, acceptance = decision.excluded_strength_cps, decision.acceptance
    fields = decision.cause, decision.unverified, acceptance, decision.split_count, decision.epoch
    has_incident_details = (
        decision.ended or decision.citations or _has_source_details(decision.sources)
    )
    if not (
        encode_limit(limit) or any(fields) or decision.time_correction_s or has_incident_details
    ):
        return
    writer.write_bits(1, 1)
    write_limit(writer, limit)
    writer.write_unsigned(CAUSES.index(decision.cause))
    writer.write_unsigned(len(decision.unverified))
    for item in decision.unverified:
        write_decimal(writer, item.radius_m)
        steps_per_m = get_steps_per_m(round_decimal(item.radius_m))
        _write_coordinate(writer, item.x_m, steps_per_m)
        _write_coordinate(writer, item.y_m, steps_per_m)
        write_integer(writer, decision.time_s - item.since_s)
        writer.write_unsigned(CAUSES.index(item.cause) - 1, 2)
    writer.write_bits(acceptance is not None, 1)
    if acceptance is not None:
        _write_acceptance(writer, acceptance, decision.time_s)
    writer.write_unsigned(decision.split_count)
    writer.write_unsigned(decision.time_correction_s)
    writer.write_bits(decision.epoch > 0, 1)
    if decision.epoch:
        writer.write_unsigned(decision.epoch)
    has_scope = acceptance is not None and acceptance.max_strength_cps is not None
    if has_incident_details or has_scope:
        _write_ended_incidents(writer, decision.ended)
        _write_source_details(writer, decision.sources)
    has_unseen_times = any(item.unseen_s for item in decision.ended)
    has_tail = decision.citations or has_unseen_times
    if (has_scope or has_tail) and not _has_source_details(decision.sources):
        writer.write_bits(0, 1)
    if acceptance is not None and has_scope:
        _write_scope(writer, acceptance)
    elif acceptance is not None and has_tail:
        writer.write_bits(0, 1)
    if decision.citations:
        writer.write_bits(1, 1)
        for source, citation in zip(decision.sources, decision.citations, strict=True):
            _write_citation(writer, citation, decision.sequence, source.last_s)
        _write_rise_times(writer, decision.sources)
    corrections = decision.earlier_corrections if decision.citations else ()
    has_faults = decision.citations and any(source.may_be_fault for source in decision.sources)
    if has_unseen_times or corrections or has_faults:
        if not (decision.citations and any(source.risen_s for source in decision.sources)):
            writer.write_bits(0, 1)  # The flag of the citations, or else that of the rises.
        writer.write_bits(has_unseen_times, 1)
        for ended in decision.ended if has_unseen_times else ():
            writer.write_unsigned(ended.unseen_s)
    for end_log_s, correction_s in corrections:
        writer.write_bits(1, 1)
        write_integer(writer, decision.time_s - end_log_s)
        writer.write_unsigned(correction_s)
    if has_faults:
        writer.write_bits(0, 1)  # The end of the corrections.
        writer.write_bits(1, 1)
        for source in decision.sources:
            writer.write_bits(source.may_be_fault, 1)


def _read_extension(reader: BitReader, decision: Decision) -> Decision:
    decision = replace(
        decision,
        excluded_strength_cps=read_limit(reader),
        cause=get_member(CAUSES, reader.read_unsigned()),
        unverified=tuple(
            _read_unverified_item(reader, decision.time_s)
            for _ in range(read_count(reader, MAX_UNVERIFIED_COUNT))
        ),
        acceptance=_read_acceptance(reader, decision.time_s) if reader.read_bits(1) else None,
        split_count=reader.read_unsigned(),
        time_correction_s=reader.read_unsigned(),
        epoch=reader.read_unsigned() if reader.read_extension_flag() else 0,
        ended=_read_ended_incidents(reader),
        sources=_read_source_details(reader, decision.sources),
    )
    acceptance = decision.acceptance
    decision = replace(decision, acceptance=acceptance and _read_scope(reader, acceptance))
    decision = _read_citations(reader, decision)
    if reader.read_extension_flag():
        ended = tuple(replace(item, unseen_s=reader.read_unsigned()) for item in decision.ended)
        decision = replace(decision, ended=ended)
    corrections = tuple(
        (decision.time_s - read_integer(reader), reader.read_unsigned())
        for _ in iter(reader.read_extension_flag, False)
    )
    if reader.read_extension_flag():
        sources = (replace(s, may_be_fault=bool(reader.read_bits(1))) for s in decision.sources)
        decision = replace(decision, sources=tuple(sources))
    if not (corrections and decision.citations):
        return decision
    return attach_citations(replace(decision, earlier_corrections=corrections), decision.citations)


def _read_citations(reader: BitReader, decision: Decision) -> Decision:
    if not reader.read_extension_flag():
        return decision
    citations = [
        _read_citation(reader, decision.sequence, item.last_s) for item in decision.sources
    ]
    sources = _read_rise_times(reader, decision.sources)
    return attach_citations(replace(decision, sources=sources), citations)


def _write_rise_times(writer: BitWriter, sources: Sequence[Source]) -> None:
    if any(source.risen_s for source in sources):
        writer.write_bits(1, 1)
        for source in sources:
            write_integer(writer, source.risen_s)


def _read_rise_times(reader: BitReader, sources: tuple[Source, ...]) -> tuple[Source, ...]:
    if not reader.read_extension_flag():
        return sources
    return tuple(replace(source, risen_s=read_integer(reader)) for source in sources)


def _write_citation(writer: BitWriter, citation: Citation, sequence: int, last_s: int) -> None:
    """Write the lengths of the batches and of the gaps between them: about a bit a second at most.

    The batches are sorted, and a gap of at least one second separates those of a slot.
    """
    writer.write_unsigned(sequence - citation.sequence)
    if citation.sequence == sequence:
        writer.write_bits(citation.checksum, 32)
        writer.write_bits(citation.strength_model_m is not None, 1)
        for length_m in citation.strength_model_m or ():
            write_decimal(writer, length_m)
        groups = [list(group) for _, group in groupby(citation.batches, lambda batch: batch.slot)]
        pairs = [pair for group in groups for pair in pairwise(group)]
        _write_slot_spans(writer, groups, last_s)
        write_column(writer, [batch.last_s - batch.first_s for batch, _ in pairs])
        write_column(writer, [following.first_s - batch.last_s - 2 for batch, following in pairs])


def _read_citation(reader: BitReader, sequence: int, last_s: int) -> Citation:
    if age := read_count(reader, max(sequence - 1, 0)):
        return Citation(sequence - age)
    checksum = reader.read_bits(32)
    model_m = (read_decimal(reader), read_decimal(reader)) if reader.read_bits(1) else None
    spans = _read_slot_spans(reader, last_s)
    gap_total = sum(gap_count for *_, gap_count in spans)
    lengths = zip(read_column(reader, gap_total), read_column(reader, gap_total), strict=True)
    batches = []
    for slot, first_s, slot_last_s, gap_count in spans:
        for batch_length, gap_length in islice(lengths, gap_count):
            if min(batch_length, gap_length) < 0:
                raise ProtocolError(f"a batch or gap of slot {slot} has a negative length")
            batches.append(BatchReference(slot, first_s, first_s + batch_length))
            first_s += batch_length + gap_length + 2
        batches.append(BatchReference(slot, first_s, slot_last_s))
    return Citation(sequence, checksum, tuple(batches), model_m)


def _write_ended_incidents(writer: BitWriter, ended: Sequence[EndedIncident]) -> None:
    """Write a 1 bit before each item, and a 0 bit after the last."""
    for item in ended:
        writer.write_bits(1, 1)
        _write_incident(writer, item.incident)
        writer.write_unsigned(END_REASONS.index(item.reason), 2)
        writer.write_bits(item.acceptance_key is not None, 1)
        if item.acceptance_key is not None:
            writer.write_bits(item.acceptance_key, 32)
    writer.write_bits(0, 1)


def _read_ended_incidents(reader: BitReader) -> tuple[EndedIncident, ...]:
    return tuple(
        EndedIncident(
            incident=_read_incident(reader),
            reason=get_member(END_REASONS, reader.read_unsigned(2)),
            acceptance_key=reader.read_bits(32) if reader.read_bits(1) else None,
        )
        for _ in iter(reader.read_extension_flag, False)
    )


def _has_source_details(sources: Sequence[Source]) -> bool:
    return any(source.is_moving or source.prior_duration_s for source in sources)


def _write_source_details(writer: BitWriter, sources: Sequence[Source]) -> None:
    if not _has_source_details(sources):
        return
    writer.write_bits(1, 1)
    for source in sources:
        writer.write_bits(source.is_moving, 1)
        for speed_m_s in source.velocity_m_s if source.is_moving else ():
            writer.write_signed(round(clamp_finite(speed_m_s) * VELOCITY_STEPS_PER_M_S), 5)
        writer.write_unsigned(source.prior_duration_s)


def _read_velocity(reader: BitReader) -> tuple[float, float]:
    x_m_s, y_m_s = (clamp_finite(reader.read_signed(5) / VELOCITY_STEPS_PER_M_S) for _ in range(2))
    return x_m_s, y_m_s


def _read_source_details(reader: BitReader, sources: tuple[Source, ...]) -> tuple[Source, ...]:
    if not reader.read_extension_flag():
        return sources
    return tuple(
        replace(
            source,
            is_moving=(is_moving := bool(reader.read_bits(1))),
            velocity_m_s=_read_velocity(reader) if is_moving else (0.0, 0.0),
            prior_duration_s=reader.read_unsigned(),
        )
        for source in sources
    )


def _read_unverified_item(reader: BitReader, time_s: int) -> UnverifiedItem:
    radius_m = read_decimal(reader)
    steps_per_m = get_steps_per_m(radius_m)
    return UnverifiedItem(
        x_m=read_integer(reader) / steps_per_m,
        y_m=read_integer(reader) / steps_per_m,
        radius_m=radius_m,
        since_s=time_s - read_integer(reader),
        cause=get_member(tuple(Cause), reader.read_unsigned(2)),
    )


def _write_acceptance(writer: BitWriter, acceptance: Acceptance, time_s: int) -> None:
    writer.write_bits(acceptance.key, 32)
    _write_coordinate(writer, acceptance.x_m, ACCEPTANCE_STEPS_PER_M)
    _write_coordinate(writer, acceptance.y_m, ACCEPTANCE_STEPS_PER_M)
    write_decimal(writer, acceptance.radius_m)
    write_integer(writer, time_s - acceptance.time_s)
    writer.write_bits(acceptance.is_revoked, 1)


def _read_acceptance(reader: BitReader, time_s: int) -> Acceptance:
    return Acceptance(
        key=reader.read_bits(32),
        x_m=read_integer(reader) / ACCEPTANCE_STEPS_PER_M,
        y_m=read_integer(reader) / ACCEPTANCE_STEPS_PER_M,
        radius_m=read_decimal(reader),
        time_s=time_s - read_integer(reader),
        is_revoked=bool(reader.read_bits(1)),
    )


def _write_scope(writer: BitWriter, acceptance: Acceptance) -> None:
    """Write the `incidents` and `max_strength_cps` of `acceptance`, if it has that limit."""
    if acceptance.max_strength_cps is None:
        return
    writer.write_bits(1, 1)
    write_decimal(writer, acceptance.max_strength_cps)
    writer.write_unsigned(len(acceptance.incidents))
    for incident in acceptance.incidents:
        _write_incident(writer, incident)


def _read_scope(reader: BitReader, acceptance: Acceptance) -> Acceptance:
    if not reader.read_extension_flag():
        return acceptance
    return replace(
        acceptance,
        max_strength_cps=read_decimal(reader),
        incidents=tuple(
            _read_incident(reader) for _ in range(read_count(reader, MAX_SOURCE_COUNT))
        ),
    )


def parse_incident(incident: str) -> tuple[int, int, int]:
    """Return the region, the sequence, and the suffix plus 1 or else 0."""
    match = INCIDENT_PATTERN.fullmatch(incident)
    if match is None:
        raise ValueError(f"incident {incident!r} is not <region>-<sequence>[.<n>]")
    return int(match[1]), int(match[2]), 0 if match[3] is None else int(match[3]) + 1


def format_incident(region: int, sequence: int, suffix: int) -> str:
    return f"{region}-{sequence}.{suffix - 1}" if suffix else f"{region}-{sequence}"


def _write_incident(writer: BitWriter, incident: str) -> None:
    for value, order in zip(parse_incident(incident), INCIDENT_ORDERS, strict=True):
        writer.write_unsigned(value, order)


def _read_incident(reader: BitReader) -> str:
    return format_incident(*map(reader.read_unsigned, INCIDENT_ORDERS))


def _write_sources(writer: BitWriter, sources: Sequence[Source], time_s: int) -> None:
    writer.write_unsigned(len(sources))
    for source in sources:
        write_decimal(writer, source.radius_m)
        steps_per_m = get_steps_per_m(round_decimal(source.radius_m))
        writer.write_signed(time_s - source.last_s)
        _write_incident(writer, source.incident)
        _write_coordinate(writer, source.x_m, steps_per_m)
        _write_coordinate(writer, source.y_m, steps_per_m)
        write_decimal(writer, source.strength_cps)
        write_decimal(writer, source.strength_low_cps)
        write_decimal(writer, source.strength_high_cps)
        writer.write_signed(source.last_s - source.first_s, 6)
        write_decimal(writer, source.statistic)
        writer.write_bits(bool(source.saturated), 1)
        writer.write_bits(source.merged_into is not None, 1)
        if source.merged_into is not None:
            _write_incident(writer, source.merged_into)


def _read_sources(reader: BitReader, time_s: int) -> tuple[Source, ...]:
    return tuple(_read_source(reader, time_s) for _ in range(read_count(reader, MAX_SOURCE_COUNT)))


def _read_source(reader: BitReader, time_s: int) -> Source:
    radius_m = read_decimal(reader)
    steps_per_m = get_steps_per_m(radius_m)
    last_s = time_s - reader.read_signed()
    return Source(
        incident=_read_incident(reader),
        x_m=read_integer(reader) / steps_per_m,
        y_m=read_integer(reader) / steps_per_m,
        radius_m=radius_m,
        strength_cps=read_decimal(reader),
        strength_low_cps=read_decimal(reader),
        strength_high_cps=read_decimal(reader),
        first_s=last_s - reader.read_signed(6),
        last_s=last_s,
        statistic=read_decimal(reader),
        saturated=bool(reader.read_bits(1)),
        merged_into=_read_incident(reader) if reader.read_bits(1) else None,
    )


def write_slots(writer: BitWriter, slots: Sequence[int]) -> None:
    """Write `slots` as a column of steps, which is short if they ascend."""
    writer.write_unsigned(len(slots))
    write_column(writer, [slot - previous - 1 for previous, slot in pairwise([-1, *slots])])


def read_slots(reader: BitReader) -> tuple[int, ...]:
    slots, slot = [], -1
    for step in read_column(reader, read_count(reader, MAX_BATCH_COUNT)):
        slot += step + 1
        if slot < 0:
            raise ProtocolError(f"slot {slot} is negative")
        slots.append(slot)
    return tuple(slots)


def _write_slot_spans(
    writer: BitWriter, groups: Sequence[Sequence[BatchReference]], time_s: int
) -> None:
    """Write the slot, gap count, and first and last second of each group of one slot's batches."""
    write_slots(writer, [group[0].slot for group in groups])
    write_column(writer, [len(group) - 1 for group in groups])
    write_column(writer, [time_s - group[0].first_s for group in groups])
    write_column(writer, [time_s - group[-1].last_s for group in groups])


def _read_slot_spans(reader: BitReader, time_s: int) -> list[tuple[int, int, int, int]]:
    """Return (slot, first_s, last_s, gap_count) for each slot."""
    slots = read_slots(reader)
    gap_counts = read_column(reader, len(slots))
    if min(gap_counts, default=0) < 0 or sum(gap_counts) > MAX_BATCH_COUNT:
        raise ProtocolError(f"gap counts are negative or exceed {MAX_BATCH_COUNT}")
    firsts_s = [time_s - age_s for age_s in read_column(reader, len(slots))]
    lasts_s = [time_s - age_s for age_s in read_column(reader, len(slots))]
    return list(zip(slots, firsts_s, lasts_s, gap_counts, strict=True))


def _write_batches(writer: BitWriter, batches: Sequence[BatchReference], time_s: int) -> None:
    """Write the batches of a decision without citations, as stored by an earlier release."""
    ordered = sorted(batches, key=lambda batch: (batch.slot, batch.first_s, batch.last_s))
    groups = [list(group) for _, group in groupby(ordered, lambda batch: batch.slot)]
    pairs = [pair for group in groups for pair in pairwise(group)]
    _write_slot_spans(writer, groups, time_s)
    write_column(writer, [time_s - following.first_s for _, following in pairs])
    write_column(writer, [following.first_s - batch.last_s - 2 for batch, following in pairs])


def _read_batches(reader: BitReader, time_s: int) -> tuple[BatchReference, ...]:
    spans = _read_slot_spans(reader, time_s)
    gap_total = sum(gap_count for *_, gap_count in spans)
    gaps = zip(read_column(reader, gap_total), read_column(reader, gap_total), strict=True)
    batches = []
    for slot, first_s, last_s, gap_count in spans:
        for resume_age_s, gap_length in islice(gaps, gap_count):
            batches.append(BatchReference(slot, first_s, time_s - resume_age_s - gap_length - 2))
            first_s = time_s - resume_age_s
        batches.append(BatchReference(slot, first_s, last_s))
    return tuple(batches)
