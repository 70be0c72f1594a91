"""Messages between adjacent regions. Their times are in site time.

The counts of each second follow a `HALO_HEADER`. The other messages are bit-packed.
"""

import zlib
from struct import Struct as Layout
from typing import Annotated, NamedTuple, TypeVar

from msgspec import Meta, Struct, msgpack

from gammamesh.model.errors import ProtocolError
from gammamesh.protocol.codec.bit_struct import BitCodec, build_codec, read_whole_message
from gammamesh.protocol.codec.bits import BitReader, BitWriter
from gammamesh.protocol.codec.decision_codec import read_slots, write_slots
from gammamesh.protocol.codec.packed import MAX_SLOT, TIME_MASK

Unsigned = Annotated[int, Meta(ge=0, le=TIME_MASK)]
Intervals = tuple[tuple[Unsigned, Unsigned], ...]

DIGEST_BYTES = 3
HALO_HEADER = Layout(f"{DIGEST_BYTES}s{DIGEST_BYTES}s")
"""The digest of the sender's `HaloLayout`, and that of the state which it has last broadcast."""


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


class PinNotice(NamedTuple):
    """As a complete `PinUpdate`, with the intervals of each region that has any."""

    after: PinCursor
    sequence: Unsigned
    intervals: tuple[tuple[Unsigned, Intervals], ...]


class HaloLayout(NamedTuple):
    """A block's slots number all detectors that its sender exports.

    `slots` has the result of `encode_slots` for each region's.
    """

    digest: bytes
    slots: tuple[tuple[Unsigned, bytes], ...]


class StateStep(NamedTuple):
    """An encoded `HaloState`: a difference from the one with `base_digest`, or else whole."""

    base_digest: bytes | None
    data: bytes


class HaloRequest(Struct, frozen=True, gc=False):
    """What a replica lacks of a neighbor. `state_digest` is None unless it requests the state.

    The sender's next broadcast answers it, unless it `is_direct`. Any replica then answers, also
    with what the decisions after `pinned` cite, and with the counts committed during `missing_s`.
    """

    state_digest: bytes | None = None
    needs_layout: bool = False
    is_direct: bool = False
    pinned: PinCursor | None = None
    missing_s: tuple[Unsigned, Unsigned] | None = None


class HaloUpdate(Struct, gc=False):
    """Any `steps` lead to the sender's state at `sent_s`, which has `state_digest`.

    A broadcast may have a `notice`. Only one that `is_answer` to a direct request has `pins`.
    It `lacks_history` if the requested counts do not follow.
    """

    sent_s: Unsigned
    steps: tuple[StateStep, ...] = ()
    state_digest: bytes = b""
    layout: HaloLayout | None = None
    notice: PinNotice | None = None
    is_answer: bool = False
    pins: PinUpdate | None = None
    lacks_history: bool = False


Message = TypeVar("Message", HaloRequest, HaloUpdate)
_CODECS: dict[type, BitCodec] = {kind: build_codec(kind) for kind in (HaloRequest, HaloUpdate)}


def compute_digest(value: object) -> bytes:
    return zlib.crc32(msgpack.encode(value)).to_bytes(4)[:DIGEST_BYTES]


def encode_halo_message(message: HaloRequest | HaloUpdate) -> bytes:
    writer = BitWriter()
    _CODECS[type(message)].write(writer, message)
    return writer.to_bytes()


def decode_halo_message(kind: type[Message], data: bytes) -> Message:
    message: Message = read_whole_message(_CODECS[kind], BitReader(data))
    return message


def encode_slots(slots: list[int]) -> bytes:
    writer = BitWriter()
    write_slots(writer, slots)
    return writer.to_bytes()


def decode_slots(data: bytes) -> tuple[int, ...]:
    slots = read_slots(BitReader(data))
    if max(slots, default=0) > MAX_SLOT:
        raise ProtocolError(f"slot {max(slots)} of a layout exceeds {MAX_SLOT}")
    return slots
