"""Messages between adjacent regions, in MessagePack."""

from typing import Annotated, NamedTuple

from msgspec import Meta, Struct, msgpack

from gammamesh.protocol.codec.packed import TIME_MASK

Unsigned = Annotated[int, Meta(ge=0, le=TIME_MASK)]


class PinCursor(NamedTuple):
    """A decision of the log of `epoch`."""

    epoch: Unsigned = 0
    sequence: Unsigned = 0


class PinUpdate(NamedTuple):
    """The site seconds that the decisions from `after` through `sequence` cite.

    With `is_complete`, the log has no later decision.
    """

    after: PinCursor
    sequence: Unsigned
    is_complete: bool
    intervals: list[tuple[Unsigned, Unsigned]]


class Subscription(Struct, array_like=True, gc=False):
    """Requests the halo after log index `after_index`, every `period_s`. Period 0 cancels.

    The subscriber has pinned what the decisions through `pinned` cite.
    """

    period_s: Annotated[int, Meta(ge=0, le=600)]
    after_index: Unsigned
    pinned: PinCursor = PinCursor()


class EncodedContext(Struct, array_like=True, gc=False):
    """A `NeighborContext` in site time, with its acceptances and tuples of sources encoded."""

    acceptances: list[bytes]
    relayed: list[tuple[Unsigned, bytes]]
    ended: bytes


class HaloData(Struct, array_like=True, omit_defaults=True, gc=False):
    """Committed readings through `log_index`, as a block whose slots are export positions.

    `sent_s` is the sender's site time. `sources` are its encoded open incidents, or None if
    unchanged. `pins` cover its citations of the receiver's readings.
    `context` is None if unchanged.
    """

    log_index: Unsigned
    sent_s: Unsigned
    leader_rank: Unsigned | None
    block: bytes
    sources: bytes | None = None
    context: EncodedContext | None = None
    pins: PinUpdate | None = None


SUBSCRIPTION_DECODER = msgpack.Decoder(Subscription)
HALO_DECODER = msgpack.Decoder(HaloData)
