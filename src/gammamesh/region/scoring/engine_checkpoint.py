"""The content of `Checkpoint.engine_state`: an engine state, and its log position."""

import msgspec

from gammamesh.model.intervals import Interval
from gammamesh.region.log.store import Checkpoint

FORMAT_PREFIX = b"\xc1\x02"
"""Release 0.1.0 stored the bare engine state, whose first byte is 1."""


class EngineCheckpoint(msgspec.Struct, array_like=True, frozen=True, kw_only=True):
    """`state` includes the readings through `log_index` and the decisions through `sequence`.

    While the engine has a fault, `log_index` stays behind the position of the `Checkpoint`.
    `time_s` is the ledger's at `log_index`. `compact_state` replaces `state` in a snapshot; None
    means that `state` is compact. `decisions` are encoded, and start at `sequence`.
    `acceptances` maps every key in the committed log to whether it is revoked. `previous` has the
    compact state before this one, in case the engine cannot load this one. Snapshots omit it.
    `state` has yet to test the late readings of `held_spans_s`, which await the archive's repair.
    """

    state: bytes
    compact_state: bytes | None = None
    log_index: int
    time_s: int
    sequence: int
    decisions: tuple[bytes, ...]
    acceptances: dict[int, bool] = {}
    previous: "EngineCheckpoint | None" = None
    held_spans_s: tuple[Interval, ...] = ()


def encode_engine_checkpoint(checkpoint: EngineCheckpoint) -> bytes:
    return FORMAT_PREFIX + msgspec.msgpack.encode(checkpoint)


def decode_engine_checkpoint(
    checkpoint: Checkpoint, time_s: int, sequence: int
) -> EngineCheckpoint:
    """`time_s` and `sequence` are those of the ledger and the decision in `checkpoint`."""
    data = checkpoint.engine_state
    if data.startswith(FORMAT_PREFIX):
        return msgspec.msgpack.decode(data[len(FORMAT_PREFIX) :], type=EngineCheckpoint)
    return EngineCheckpoint(
        state=data,
        log_index=checkpoint.position.log_index,
        time_s=time_s,
        sequence=sequence,
        decisions=() if checkpoint.decision is None else (checkpoint.decision,),
    )
