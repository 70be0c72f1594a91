"""Codes sources as differences from an earlier list, at the precision of `decision_codec`."""

from collections.abc import Sequence

from gammamesh.model.decision import Source
from gammamesh.model.errors import ProtocolError
from gammamesh.protocol.codec.bits import BitReader, BitWriter
from gammamesh.protocol.codec.decision_codec import (
    VELOCITY_STEPS_PER_M_S,
    format_incident,
    get_steps_per_m,
    parse_incident,
)
from gammamesh.protocol.codec.numbers import decode_decimal, encode_decimal
from gammamesh.protocol.codec.record_differences import (
    Record,
    RecordFormat,
    Vector,
    read_records,
    write_records,
)

SOURCE_ORDERS = (0, 0, 0), (7, 6, 6, 4, 7, 0, 8, 4, 4), (2, 2), (0, 1, 0, 0), (0, 0, 4, 0)
"""The incident; the estimate and its seconds; the velocity; what rarely changes; `merged_into`."""
DEFAULT_RADIUS_M, DEFAULT_STRENGTH_CPS, DEFAULT_STATISTIC = 20.0, 10.0, 20.0


class SourceCoder:
    """The default source is one that decision `sequence` of `region` opens at `time_s`."""

    def __init__(self, region: int, sequence: int, time_s: int) -> None:
        radius, strength, statistic = map(
            encode_decimal, (DEFAULT_RADIUS_M, DEFAULT_STRENGTH_CPS, DEFAULT_STATISTIC)
        )
        estimate = radius, 0, 0, strength, 0, 0, statistic, time_s, time_s
        default = (region, sequence, 0), estimate, (0, 0), (0, time_s, 0, 0), (0, 0, 0, 0)
        self._format = RecordFormat(SOURCE_ORDERS, default)

    def write_sources(
        self, writer: BitWriter, sources: Sequence[Source], bases: Sequence[Source]
    ) -> None:
        """Both lists are results of a decoder, which has rounded them."""
        records, base_records = (list(map(_build_record, items)) for items in (sources, bases))
        write_records(writer, records, base_records, self._format)

    def read_sources(self, reader: BitReader, bases: Sequence[Source]) -> tuple[Source, ...]:
        records = read_records(reader, list(map(_build_record, bases)), self._format)
        return tuple(map(_build_source, records))


def encode_circle(x_m: float, y_m: float, radius_m: float) -> Vector:
    steps_per_m = get_steps_per_m(radius_m)
    return encode_decimal(radius_m), round(x_m * steps_per_m), round(y_m * steps_per_m)


def decode_circle(radius: int, x: int, y: int) -> tuple[float, float, float]:
    steps_per_m = get_steps_per_m(radius_m := decode_decimal(radius))
    return x / steps_per_m, y / steps_per_m, radius_m


def decode_incident(vector: Sequence[int]) -> str:
    if min(vector) < 0:
        raise ProtocolError(f"the incident {vector} has a negative part")
    return format_incident(*vector)


def _predict_high_code(strength_cps: float, low_cps: float) -> int:
    """The interval is symmetric in the logarithm."""
    return encode_decimal(strength_cps * strength_cps / low_cps if low_cps else 0.0)


def _build_record(source: Source) -> Record:
    strength, low, high = map(
        encode_decimal, (source.strength_cps, source.strength_low_cps, source.strength_high_cps)
    )
    estimate = (
        *encode_circle(source.x_m, source.y_m, source.radius_m),
        strength,
        strength - low,
        high - _predict_high_code(source.strength_cps, source.strength_low_cps),
        encode_decimal(source.statistic),
        source.first_s,
        source.last_s,
    )
    flags = source.saturated | source.may_be_fault << 1
    return (
        parse_incident(source.incident),
        estimate,
        tuple(round(speed_m_s * VELOCITY_STEPS_PER_M_S) for speed_m_s in source.velocity_m_s),
        (source.is_moving, source.onset_s, source.risen_s, flags),
        (1, *parse_incident(source.merged_into)) if source.merged_into else (0, 0, 0, 0),
    )


def _build_source(record: Record) -> Source:
    incident, estimate, (x_speed, y_speed), (is_moving, onset_s, risen_s, flags), merger = record
    *circle, strength, low_distance, high_error, statistic, first_s, last_s = estimate
    if onset_s > first_s:
        raise ProtocolError(f"the onset {onset_s} is after the first cited second {first_s}")
    x_m, y_m, radius_m = decode_circle(*circle)
    strength_cps, low_cps = decode_decimal(strength), decode_decimal(strength - low_distance)
    return Source(
        incident=decode_incident(incident),
        x_m=x_m,
        y_m=y_m,
        radius_m=radius_m,
        strength_cps=strength_cps,
        strength_low_cps=low_cps,
        strength_high_cps=decode_decimal(_predict_high_code(strength_cps, low_cps) + high_error),
        first_s=first_s,
        last_s=last_s,
        statistic=decode_decimal(statistic),
        saturated=bool(flags & 1),
        merged_into=decode_incident(merger[1:]) if merger[0] else None,
        is_moving=bool(is_moving),
        velocity_m_s=(x_speed / VELOCITY_STEPS_PER_M_S, y_speed / VELOCITY_STEPS_PER_M_S),
        prior_duration_s=first_s - onset_s,
        risen_s=risen_s,
        may_be_fault=bool(flags & 2),
    )
