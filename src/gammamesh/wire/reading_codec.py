"""Self-contained blocks of readings, for forwarding, halo exchange and archive queries.

A block is a list of runs (one slot's consecutive seconds), padded to a byte, then the counts.
"""

from collections.abc import Iterable

import numpy as np

from gammamesh.model.errors import ProtocolError
from gammamesh.model.reading import Floor, Reading
from gammamesh.wire.bits import BitReader, BitWriter
from gammamesh.wire.count_codec import (
    Integers,
    create_count_models,
    decode_counts,
    encode_counts,
)

Run = tuple[int, int, int]
"""(slot, first_s, second_count)."""

MAX_SLOT = 2**14
MAX_TIME_S = 2**40
MAX_READINGS_PER_BYTE = 8
TIME_ORDER = 16


def list_runs(readings: Iterable[Reading]) -> list[Run]:
    """Return the runs of `readings`, which are sorted and distinct."""
    runs: list[Run] = []
    run_slot = first_s = next_s = -1
    for slot, time_s, _ in readings:
        if slot != run_slot or time_s != next_s:
            runs.append((run_slot, first_s, next_s - first_s))
            run_slot, first_s = slot, time_s
        next_s = time_s + 1
    runs.append((run_slot, first_s, next_s - first_s))
    return runs[1:]


def encode_run_counts(readings: list[Reading], models: Integers) -> bytes:
    slots = np.array([reading[0] for reading in readings], np.int64)
    counts = np.array([reading[2] for reading in readings], np.int64)
    return encode_counts(slots, counts, models)


def decode_run_counts(runs: list[Run], reader: BitReader, models: Integers) -> list[Reading]:
    """Return the readings of `runs`, whose counts are the remaining bytes of `reader`."""
    data = reader.read_remaining_bytes()
    slots: list[int] = []
    times_s: list[int] = []
    for slot, first_s, second_count in runs:
        if second_count == 1:
            slots.append(slot)
            times_s.append(first_s)
        elif len(slots) + second_count <= MAX_READINGS_PER_BYTE * len(data):
            slots += [slot] * second_count
            times_s += range(first_s, first_s + second_count)
        else:
            raise ProtocolError(f"a run of {second_count} seconds exceeds {len(data)} bytes")
    counts = decode_counts(np.array(slots, np.int64), data, models)
    return list(zip(slots, times_s, counts.tolist(), strict=True))


def write_floors(writer: BitWriter, floors: list[Floor], origin_s: int) -> None:
    writer.write_unsigned(len(floors))
    last_slot, last_floor_s = 0, origin_s
    for slot, floor_s in sorted(floors):
        writer.write_unsigned(slot - last_slot, 1)
        writer.write_signed(floor_s - last_floor_s)
        last_slot, last_floor_s = slot, floor_s


def read_floors(reader: BitReader, origin_s: int) -> list[Floor]:
    floors: list[Floor] = []
    slot, floor_s = 0, origin_s
    for _ in range(reader.read_unsigned()):
        slot += reader.read_unsigned(1)
        floor_s += reader.read_signed()
        floors.append((slot, floor_s))
    if slot > MAX_SLOT:
        raise ProtocolError(f"floor slot {slot} exceeds {MAX_SLOT}")
    return floors


def write_runs(writer: BitWriter, runs: list[Run], origin_s: int) -> None:
    """Write `runs`, which are sorted. It is shortest if the first starts near `origin_s`."""
    writer.write_unsigned(len(runs))
    last_slot, last_first_s, last_second_count = 0, origin_s, 1
    for slot, first_s, second_count in runs:
        # A run that has the previous run's seconds is one code, most often of 2 to 4 bits.
        if first_s == last_first_s and second_count == last_second_count and slot > last_slot:
            writer.write_unsigned(slot - last_slot, 1)
        else:
            writer.write_unsigned(0, 1)
            writer.write_unsigned(slot - last_slot)
            writer.write_signed(first_s - last_first_s)
            writer.write_unsigned(second_count - 1)
        last_slot, last_first_s, last_second_count = slot, first_s, second_count


def read_runs(reader: BitReader, origin_s: int) -> list[Run]:
    runs: list[Run] = []
    slot, first_s, second_count = 0, origin_s, 1
    read_unsigned = reader.read_unsigned
    for _ in range(read_unsigned()):
        slot_step = read_unsigned(1)
        if not slot_step:
            slot_step = read_unsigned()
            first_s += reader.read_signed()
            second_count = read_unsigned() + 1
        slot += slot_step
        if slot > MAX_SLOT or not 0 <= first_s <= MAX_TIME_S:
            raise ProtocolError(f"slot {slot} or first_s {first_s} is out of range")
        runs.append((slot, first_s, second_count))
    return runs


def encode_readings(readings: Iterable[Reading]) -> bytes:
    """Return a block of `readings`, which are distinct and in any order."""
    ordered = sorted(readings)
    origin_s, slot_count = (ordered[0][1], ordered[-1][0] + 1) if ordered else (0, 0)
    writer = BitWriter()
    writer.write_unsigned(origin_s, TIME_ORDER)
    write_runs(writer, list_runs(ordered), origin_s)
    return writer.to_bytes() + encode_run_counts(ordered, create_count_models(slot_count))


def decode_readings(data: bytes) -> list[Reading]:
    """Return the readings of a block, sorted by slot and time."""
    reader = BitReader(data)
    runs = read_runs(reader, reader.read_unsigned(TIME_ORDER))
    return decode_run_counts(runs, reader, create_count_models(runs[-1][0] + 1 if runs else 0))
