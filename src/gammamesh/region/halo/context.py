"""Converts a `NeighborContext` between a region's log time and its wire form in site time."""

from msgspec.structs import replace

from gammamesh.model.neighbor_context import NeighborContext
from gammamesh.protocol.codec.decision_codec import (
    decode_acceptance,
    decode_sources,
    encode_acceptance,
    encode_sources,
)
from gammamesh.protocol.codec.halo_messages import EncodedContext
from gammamesh.region.clock.timeline import shift_sources

EMPTY_CONTEXT = EncodedContext([], [], encode_sources(()))


def encode_context(context: NeighborContext, correction_s: int) -> EncodedContext:
    context = _shift_context(context, -correction_s)
    return EncodedContext(
        [encode_acceptance(item) for item in context.acceptances],
        [(region, encode_sources(sources)) for region, sources in context.relayed],
        encode_sources(context.ended),
    )


def decode_context(encoded: EncodedContext, correction_s: int) -> NeighborContext:
    context = NeighborContext(
        tuple(map(decode_acceptance, encoded.acceptances)),
        tuple((region, decode_sources(data)) for region, data in encoded.relayed),
        decode_sources(encoded.ended),
    )
    return _shift_context(context, correction_s)


def _shift_context(context: NeighborContext, shift_s: int) -> NeighborContext:
    return NeighborContext(
        tuple(replace(item, time_s=item.time_s + shift_s) for item in context.acceptances),
        tuple((region, shift_sources(sources, shift_s)) for region, sources in context.relayed),
        shift_sources(context.ended, shift_s),
    )
