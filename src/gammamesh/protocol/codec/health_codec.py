"""The radio form of a region's health."""

from msgspec.structs import replace

from gammamesh.model.address import MAX_REPLICA_COUNT
from gammamesh.model.status import DetectorFault, EngineHealth, RegionHealth, ReplicaState
from gammamesh.protocol.codec.bits import BitReader, BitWriter
from gammamesh.protocol.codec.decision_codec import CAUSES, get_member, read_slots, write_slots
from gammamesh.protocol.codec.numbers import (
    read_count,
    read_decimal,
    read_fraction,
    read_limit,
    write_decimal,
    write_fraction,
    write_limit,
)

REPLICA_STATES = tuple(ReplicaState)
DETECTOR_FAULTS = tuple(DetectorFault)
MAX_FAULT_TEXT_BYTES = 120


def encode_health(health: RegionHealth) -> bytes:
    writer, engine = BitWriter(), health.engine
    write_fraction(writer, engine.calibration_fraction)
    write_fraction(writer, engine.covered_fraction)
    write_fraction(writer, engine.slow_fraction)
    write_fraction(writer, engine.blind_fraction)
    write_decimal(writer, engine.background_cps)
    write_decimal(writer, engine.rain_fraction)
    write_slots(writer, engine.silent_slots)
    write_slots(writer, engine.quarantined_slots)
    write_slots(writer, engine.hot_spot_slots)
    writer.write_unsigned(len(health.replica_states))
    for state in health.replica_states:
        writer.write_bits(REPLICA_STATES.index(state), 2)
    write_slots(writer, health.bad_clock_slots)
    write_slots(writer, health.bad_clock_ranks)
    writer.write_unsigned(health.busiest_link_bytes_per_s, 7)
    writer.write_unsigned(len(health.rejected_frame_counts))
    for count in health.rejected_frame_counts:
        writer.write_unsigned(0 if count is None else count + 1)
    writer.write_unsigned(health.pending_reading_count, 7)
    writer.write_unsigned(health.longest_turn_ms, 5)
    has_limit = engine.excluded_strength_cps is not None
    has_fault = engine.detector_faults or health.dropped_halo_regions or health.scoring_fault
    if not (has_limit or engine.cause or has_fault):
        return writer.to_bytes()
    writer.write_bits(1, 1)
    write_limit(writer, engine.excluded_strength_cps)
    writer.write_unsigned(CAUSES.index(engine.cause))
    write_slots(writer, [slot for slot, _ in engine.detector_faults])
    for _, fault in engine.detector_faults:
        writer.write_unsigned(DETECTOR_FAULTS.index(fault), 2)
    write_slots(writer, health.dropped_halo_regions)
    return writer.to_bytes() + (health.scoring_fault or "").encode()[:MAX_FAULT_TEXT_BYTES]


def decode_health(data: bytes) -> RegionHealth:
    reader = BitReader(data)
    health = RegionHealth(
        engine=EngineHealth(
            calibration_fraction=read_fraction(reader),
            covered_fraction=read_fraction(reader),
            slow_fraction=read_fraction(reader),
            blind_fraction=read_fraction(reader),
            background_cps=read_decimal(reader),
            rain_fraction=read_decimal(reader),
            silent_slots=read_slots(reader),
            quarantined_slots=read_slots(reader),
            hot_spot_slots=read_slots(reader),
        ),
        replica_states=tuple(
            get_member(REPLICA_STATES, reader.read_bits(2))
            for _ in range(read_count(reader, MAX_REPLICA_COUNT))
        ),
        bad_clock_slots=read_slots(reader),
        bad_clock_ranks=read_slots(reader),
        busiest_link_bytes_per_s=reader.read_unsigned(7),
        rejected_frame_counts=tuple(
            code - 1 if (code := reader.read_unsigned()) else None
            for _ in range(read_count(reader, MAX_REPLICA_COUNT))
        ),
        pending_reading_count=reader.read_unsigned(7),
        longest_turn_ms=reader.read_unsigned(5),
    )
    if not reader.read_extension_flag():
        return health
    engine = replace(
        health.engine,
        excluded_strength_cps=read_limit(reader),
        cause=get_member(CAUSES, reader.read_unsigned()),
        detector_faults=tuple(
            (slot, get_member(DETECTOR_FAULTS, reader.read_unsigned(2)))
            for slot in read_slots(reader)
        ),
    )
    health = replace(health, dropped_halo_regions=read_slots(reader))
    scoring_fault = reader.read_remaining_bytes().decode(errors="ignore") or None
    return replace(health, engine=engine, scoring_fault=scoring_fault)
