"""The learned background in stored form."""

import struct
import zlib
from typing import NamedTuple

import numpy as np

from gammamesh.engine.arrays import Singles
from gammamesh.engine.background import DRIFT_VARIANCE_PER_S, ERROR_VARIANCE
from gammamesh.engine.history import (
    ACTIVITY,
    DISPERSION,
    LEVEL,
    P_EE,
    P_LL,
    P_LR,
    P_RR,
    RESPONSE,
    ROW_COUNT,
    SCALAR_COUNT,
    SLOPE,
)
from gammamesh.model.errors import ProtocolError

FORMAT_VERSION = 1
MAX_AGE_S = 86_400
"""A level's uncertainty stops growing at this age, because real drift is bounded."""

_HEADER = struct.Struct(f"<BqH{SCALAR_COUNT}f")
_CHECKSUM = struct.Struct("<I")
_SLOT = np.dtype([("level", "<f4"), ("ratios", "<f2", 5), ("quarantine", "i1")])


class BackgroundState(NamedTuple):
    """The filter's `rows` (of a block) and `scalars` just before `time_s`.

    `quarantine` is +1 for a slot that is quarantined for reading high, and -1 for low.
    """

    time_s: int
    rows: Singles
    scalars: Singles
    quarantine: np.ndarray[tuple[int], np.dtype[np.int8]]


def build_empty_state(slot_count: int, time_s: int = 0) -> BackgroundState:
    rows, scalars = (
        np.zeros((ROW_COUNT, slot_count), np.float32),
        np.zeros(SCALAR_COUNT, np.float32),
    )
    rows[P_EE] = ERROR_VARIANCE
    scalars[DISPERSION] = 1
    return BackgroundState(time_s, rows, scalars, np.zeros(slot_count, np.int8))


def age_state(state: BackgroundState, time_s: int) -> BackgroundState:
    """Return `state` at `time_s`, with the uncertainty that a gap in the readings adds."""
    gap_s = min(abs(time_s - state.time_s), MAX_AGE_S)
    rows, scalars = state.rows.copy(), state.scalars.copy()
    rows[P_LL] += DRIFT_VARIANCE_PER_S * gap_s * rows[LEVEL] ** 2
    if gap_s > 60:
        rows[SLOPE] = 0
        scalars[ACTIVITY] = max(scalars[ACTIVITY], min(gap_s / 300, 1))
    return BackgroundState(time_s, rows, scalars, state.quarantine)


def select_slots(state: BackgroundState, old_slots: list[int]) -> BackgroundState:
    """Return the state whose slot i is slot `old_slots[i]` of `state`, or unlearned for -1."""
    empty = build_empty_state(1)
    return state._replace(
        rows=np.append(state.rows, empty.rows, axis=1)[:, old_slots],
        quarantine=np.append(state.quarantine, empty.quarantine)[old_slots],
    )


def encode_state(state: BackgroundState) -> bytes:
    """Return 15 bytes a slot. Values other than the level are stored relative to it."""
    rows = state.rows
    scale = np.maximum(rows[LEVEL], 1e-3)
    level_sd, response_sd = np.sqrt(np.maximum(rows[[P_LL, P_RR]], 1e-12))
    correlation = np.clip(rows[P_LR] / (level_sd * response_sd), -0.999, 0.999)
    ratios = [
        rows[RESPONSE] / scale,
        level_sd / scale,
        response_sd / scale,
        correlation,
        rows[SLOPE],
    ]
    slots = np.empty(len(scale), _SLOT)
    slots["level"], slots["quarantine"] = rows[LEVEL], state.quarantine
    slots["ratios"] = np.clip(ratios, -60_000, 60_000).T
    body = _HEADER.pack(FORMAT_VERSION, state.time_s, len(scale), *state.scalars) + slots.tobytes()
    return body + _CHECKSUM.pack(zlib.crc32(body))


def decode_state(data: bytes, slot_count: int) -> BackgroundState:
    """Slots that `data` lacks, because a later plan revision added them, are unlearned."""
    body, checksum = data[: -_CHECKSUM.size], data[-_CHECKSUM.size :]
    if len(body) < _HEADER.size or checksum != _CHECKSUM.pack(zlib.crc32(body)):
        raise ProtocolError(f"engine state of {len(data)} bytes fails its checksum")
    version, time_s, stored_count, *scalars = _HEADER.unpack_from(body)
    if version != FORMAT_VERSION or len(body) != _HEADER.size + stored_count * _SLOT.itemsize:
        raise ProtocolError(f"engine state has format version {version}, not {FORMAT_VERSION}")
    slots = np.frombuffer(body, _SLOT, offset=_HEADER.size)[:slot_count]
    state = build_empty_state(slot_count, time_s)
    response, level_sd, response_sd, correlation, slope = slots["ratios"].T.astype(np.float32)
    level, rows = slots["level"], state.rows[:, : len(slots)]
    rows[LEVEL], rows[RESPONSE], rows[SLOPE] = level, response * level, slope
    rows[P_LL], rows[P_RR] = (level_sd * level) ** 2, (response_sd * level) ** 2
    rows[P_LR] = correlation * level_sd * response_sd * level**2
    state.scalars[:], state.quarantine[: len(slots)] = scalars, slots["quarantine"]
    return state
