"""Messages between adjacent regions."""

from typing import NamedTuple

from gammamesh.model.decision import Source
from gammamesh.model.reading import Reading
from gammamesh.wire.bits import BitReader, BitWriter
from gammamesh.wire.decision_codec import decode_sources, encode_sources
from gammamesh.wire.numbers import read_count
from gammamesh.wire.reading_codec import TIME_ORDER, decode_readings, encode_readings

MAX_PERIOD_S = 600
SECOND_MODULUS = 2**13


class Subscription(NamedTuple):
    """Requests the halo after log index `after_index`, every `period_s`. Period 0 cancels."""

    period_s: int
    after_index: int


class HaloData(NamedTuple):
    """Committed readings through `log_index`, each with its position in the export list as slot.

    `sent_s` is the sender's region time modulo `SECOND_MODULUS`. `sources` are its open incidents,
    or None if unchanged. `cited_s` is the interval in which its decisions cite the receiver's
    readings.
    """

    log_index: int
    sent_s: int
    leader_rank: int | None
    sources: tuple[Source, ...] | None
    cited_s: tuple[int, int] | None
    readings: list[Reading]


def encode_subscription(subscription: Subscription) -> bytes:
    writer = BitWriter()
    writer.write_unsigned(subscription.period_s)
    writer.write_unsigned(subscription.after_index, TIME_ORDER)
    return writer.to_bytes()


def decode_subscription(data: bytes) -> Subscription:
    reader = BitReader(data)
    return Subscription(read_count(reader, MAX_PERIOD_S), reader.read_unsigned(TIME_ORDER))


def encode_halo_data(halo: HaloData) -> bytes:
    writer = BitWriter()
    writer.write_unsigned(halo.log_index, TIME_ORDER)
    writer.write_bits(halo.sent_s % SECOND_MODULUS, 13)
    writer.write_unsigned(0 if halo.leader_rank is None else halo.leader_rank + 1, 2)
    sources = b"" if halo.sources is None else encode_sources(halo.sources)
    writer.write_unsigned(len(sources))
    writer.write_bits(halo.cited_s is not None, 1)
    if halo.cited_s is not None:
        writer.write_unsigned(halo.cited_s[0], TIME_ORDER)
        writer.write_unsigned(halo.cited_s[1] - halo.cited_s[0], 6)
    return writer.to_bytes() + sources + encode_readings(halo.readings)


def decode_halo_data(data: bytes) -> HaloData:
    reader = BitReader(data)
    log_index, sent_s = reader.read_unsigned(TIME_ORDER), reader.read_bits(13)
    leader_code, source_byte_count = reader.read_unsigned(2), reader.read_unsigned()
    cited_s = None
    if reader.read_bits(1):
        first_s = reader.read_unsigned(TIME_ORDER)
        cited_s = (first_s, first_s + reader.read_unsigned(6))
    body = reader.read_remaining_bytes()
    return HaloData(
        log_index,
        sent_s,
        leader_code - 1 if leader_code else None,
        decode_sources(body[:source_byte_count]) if source_byte_count else None,
        cited_s,
        decode_readings(body[source_byte_count:]),
    )
