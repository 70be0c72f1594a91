"""What a region tells its neighbors besides counts, and its wire form as a difference."""

from collections.abc import Callable
from typing import NamedTuple

from msgspec.structs import replace

from gammamesh.model.decision import Source
from gammamesh.model.errors import ProtocolError
from gammamesh.model.neighbor_context import NeighborContext
from gammamesh.protocol.codec.bit_struct import build_codec
from gammamesh.protocol.codec.bits import BitReader, BitWriter
from gammamesh.protocol.codec.decision_codec import (
    decode_acceptance,
    decode_sources,
    encode_acceptance,
    encode_sources,
)
from gammamesh.protocol.codec.numbers import read_count
from gammamesh.protocol.codec.source_differences import SourceCoder
from gammamesh.region.clock.timeline import shift_sources

MAX_RELAYED_REGION_COUNT = 4096
_ACCEPTANCES_CODEC = build_codec(tuple[bytes, ...] | None)


class HaloState(NamedTuple):
    """A region's open incidents and its context."""

    sources: tuple[Source, ...] = ()
    context: NeighborContext = NeighborContext()

    def shift_times(self, shift_s: int) -> "HaloState":
        return self._map_sources(lambda sources: shift_sources(sources, shift_s), shift_s)

    def round_sources(self) -> "HaloState":
        """Return this state at the precision of the radio, which `encode_state` requires."""
        return self._map_sources(lambda sources: decode_sources(encode_sources(sources)), 0)

    def summarize(self) -> object:
        """Return what a neighbor must learn at once, unlike a new estimate of a listed source."""
        groups = self.sources, self.context.ended, *(items for _, items in self.context.relayed)
        incidents = [[(s.incident, s.merged_into, s.is_moving) for s in group] for group in groups]
        return incidents, self.context.acceptances

    def _map_sources(
        self, convert: Callable[[tuple[Source, ...]], tuple[Source, ...]], shift_s: int
    ) -> "HaloState":
        context = NeighborContext(
            tuple(replace(item, time_s=item.time_s + shift_s) for item in self.context.acceptances),
            tuple((region, convert(sources)) for region, sources in self.context.relayed),
            convert(self.context.ended),
        )
        return HaloState(convert(self.sources), context)


def encode_state(state: HaloState, base: HaloState, region: int, sent_s: int) -> bytes:
    """Return the `state` of `region` as a difference from `base`, for an update of `sent_s`."""
    writer, context, coder = BitWriter(), state.context, SourceCoder(region, 0, sent_s)
    coder.write_sources(writer, state.sources, base.sources)
    coder.write_sources(writer, context.ended, (*base.context.ended, *base.sources))
    writer.write_unsigned(len(context.relayed))
    for owner, sources in context.relayed:
        writer.write_signed(owner - region, 2)
        bases = dict(base.context.relayed).get(owner, ())
        SourceCoder(owner, 0, sent_s).write_sources(writer, sources, bases)
    acceptances = tuple(map(encode_acceptance, context.acceptances))
    is_same = context.acceptances == base.context.acceptances
    _ACCEPTANCES_CODEC.write(writer, None if is_same else acceptances)
    return writer.to_bytes()


def decode_state(data: bytes, base: HaloState, region: int, sent_s: int) -> HaloState:
    reader, coder, relayed = BitReader(data), SourceCoder(region, 0, sent_s), []
    sources = coder.read_sources(reader, base.sources)
    ended = coder.read_sources(reader, (*base.context.ended, *base.sources))
    for _ in range(read_count(reader, MAX_RELAYED_REGION_COUNT)):
        owner = region + reader.read_signed(2)
        if owner < 0:
            raise ProtocolError(f"the relayed region {owner} is negative")
        bases = dict(base.context.relayed).get(owner, ())
        relayed.append((owner, SourceCoder(owner, 0, sent_s).read_sources(reader, bases)))
    acceptances = base.context.acceptances
    if (encoded := _ACCEPTANCES_CODEC.read(reader)) is not None:
        acceptances = tuple(map(decode_acceptance, encoded))
    return HaloState(sources, NeighborContext(acceptances, tuple(relayed), ended))
