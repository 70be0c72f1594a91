"""Messages between adjacent regions. Their times are in site time.

The counts of each second follow a `HALO_HEADER`. The other messages are in MessagePack.
"""

import zlib
from struct import Struct as Layout
from typing import Annotated, NamedTuple

from msgspec import Meta, Struct, msgpack

from gammamesh.protocol.codec.packed import MAX_SLOT, TIME_MASK

Unsigned = Annotated[int, Meta(ge=0, le=TIME_MASK)]
Intervals = list[tuple[Unsigned, Unsigned]]

DIGEST_BYTES = 3
HALO_HEADER = Layout(f"{DIGEST_BYTES}s{DIGEST_BYTES}s")
"""The digest of the sender's `HaloLayout`, and that of its last decision and context."""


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
    intervals: Intervals


class HaloLayout(NamedTuple):
    """A block's slots number all detectors that its sender exports. `slots` lists each region's."""

    digest: bytes
    slots: dict[Unsigned, list[Annotated[int, Meta(ge=0, le=MAX_SLOT)]]]


class EncodedContext(Struct, array_like=True, gc=False):
    """A `NeighborContext` in site time, with its acceptances and tuples of sources encoded."""

    acceptances: list[bytes]
    relayed: list[tuple[Unsigned, bytes]]
    ended: bytes


class HaloRequest(Struct, array_like=True, omit_defaults=True, gc=False):
    """What a replica holds of a neighbor. The answer is a `HaloUpdate` with all that differs.

    It has pinned what the decisions through `pinned` cite. With `missing_s`, it also requests the
    counts that the neighbor has committed in those seconds.
    """

    layout_digest: bytes
    context_digest: bytes
    decision: PinCursor | None
    pinned: PinCursor
    missing_s: tuple[Unsigned, Unsigned] | None = None


class HaloUpdate(Struct, array_like=True, omit_defaults=True, gc=False):
    """The sender's state at `sent_s`, when its log ended with `decision`. None means unchanged.

    `sources` are that decision's encoded open incidents. An update for all neighbors has `cited`:
    a sequence, and the seconds of each region that the later decisions cite. An answer to a
    request has `pins` instead.
    """

    sent_s: Unsigned
    decision: PinCursor
    sources: bytes | None = None
    cited: tuple[Unsigned, dict[Unsigned, Intervals]] | None = None
    context: EncodedContext | None = None
    pins: PinUpdate | None = None
    layout: HaloLayout | None = None


def compute_digest(value: object) -> bytes:
    return zlib.crc32(msgpack.encode(value)).to_bytes(4)[:DIGEST_BYTES]


REQUEST_DECODER = msgpack.Decoder(HaloRequest)
UPDATE_DECODER = msgpack.Decoder(HaloUpdate)
