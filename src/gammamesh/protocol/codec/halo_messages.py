"""Messages between adjacent regions, in MessagePack."""

from typing import Annotated

from msgspec import Meta, Struct, msgpack

from gammamesh.protocol.codec.packed import TIME_MASK

Unsigned = Annotated[int, Meta(ge=0, le=TIME_MASK)]


class Subscription(Struct, array_like=True, gc=False):
    """Requests the halo after log index `after_index`, every `period_s`. Period 0 cancels."""

    period_s: Annotated[int, Meta(ge=0, le=600)]
    after_index: Unsigned


class EncodedContext(Struct, array_like=True, gc=False):
    """A `NeighborContext` in site time, with its acceptances and tuples of sources encoded."""

    acceptances: list[bytes]
    relayed: list[tuple[Unsigned, bytes]]
    ended: bytes


class HaloData(Struct, array_like=True, omit_defaults=True, gc=False):
    """Committed readings through `log_index`, as a block whose slots are export positions.

    `sent_s` is the sender's site time. `sources` are its encoded open incidents, or None if
    unchanged. `cited_s` is the interval in which its decisions cite the receiver's readings.
    `context` is None if unchanged, and from a sender of an earlier release.
    """

    log_index: Unsigned
    sent_s: Unsigned
    leader_rank: Unsigned | None
    block: bytes
    sources: bytes | None = None
    cited_s: tuple[Unsigned, Unsigned] | None = None
    context: EncodedContext | None = None


SUBSCRIPTION_DECODER = msgpack.Decoder(Subscription)
HALO_DECODER = msgpack.Decoder(HaloData)
