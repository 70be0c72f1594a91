"""The stored form of an engine's state: a version byte, the body, and a CRC-32."""

import struct
import zlib
from functools import partial
from typing import Any

import msgspec
import numpy as np
from msgspec.structs import replace

from gammamesh.engine.arrays import Floats, Indexes, Point
from gammamesh.engine.background.smoother import (
    DEPARTURE,
    EXCESS,
    FIELD,
    LEVEL,
    P_EE,
    P_LL,
    REFERENCE,
    RESPONSE,
)
from gammamesh.engine.scene.state import SceneState
from gammamesh.engine.state.migration import (
    lower_inflated_references,
    migrate_version_1,
    migrate_version_2,
)
from gammamesh.engine.state.structures import EngineState
from gammamesh.model.errors import ProtocolError
from gammamesh.model.reading import NO_READING

FORMAT_VERSION = 3
_CHECKSUM = struct.Struct("<I")
_STATE_COUNT = EXCESS + 1
_UPPER = np.triu_indices(_STATE_COUNT)
_COVARIANCES = slice(P_LL, P_EE + 1)
_MIN_PIVOT = 1e-4
_FACTOR_STEP, _LIMIT_BITS, _FIELD_STEP = 0.1, 8, 2.0**-11
"""A standard deviation keeps 5%, a limit 0.4%, and the rain field 0.05% of the background."""
_LIMIT_MARGIN = 1 + 2.0 ** (1 - _LIMIT_BITS)
"""So that a rounded limit is never lower than the exact one."""
_RATE_STEPS = {LEVEL: 2.0**-7, EXCESS: 2.0**-7, RESPONSE: 2.0**-5, REFERENCE: 2.0**-5}
"""The largest rounding step of each rate, over the standard deviation of one count. The level's
rounding error is that of the mean of two days of counts."""
_LONG_TERM_BITS = 8
"""A long-term rate keeps 0.4%, a third of the least drift."""
_DEPARTURE_STEP = 2.0**-5
_LIVE_BITS, _ENDED_BITS, _VARIANCE_BITS = 8, 5, 3
"""In a compact state an excess keeps 0.4%, or 3% once it has ended, and its variance 12%."""
_BASELINE_BITS = 12
"""A baseline's rate keeps 0.02%, and its variance 3%."""
_POSITION_STEP_M = 2.0**-3
"""Of the position of a change, or of an ended track."""
_PASSAGE_STEP, _BOUND_STEP_CPS, _BOUND_BITS = 0.4, 0.5, 2
"""A passage is rounded to this share of the counting error of its seconds, and its variance to that
share of the squared error. Its excess is only a bound."""
_TERM_STEP = 2.0**-5
"""Of the terms of a scene's components, from which the next fit starts."""
_FULL_COMPRESSION, _COMPACT_COMPRESSION = 3, 9


def _encode_array(array: Any) -> object:
    """Bytes of equal significance are stored together, because that compresses well."""
    if isinstance(array, np.generic):
        return array.item()
    stored_type = array.dtype
    if stored_type == np.float64:
        is_count = ((array == np.round(array)) & (array >= 0)).all()
        stored_type = np.uint32 if is_count and array.max(initial=0) < 2**32 else np.float32
    values = np.ascontiguousarray(array, stored_type)
    planes = values.reshape(-1, 1).view(np.uint8).T
    return values.dtype.str, array.dtype.str, array.shape, planes.tobytes()


def _decode_array(_: type, fields: Any) -> object:
    stored_type, dtype, shape, data = fields
    planes = np.frombuffer(data, np.uint8).reshape(np.dtype(stored_type).itemsize, -1)
    return planes.T.copy().view(stored_type).reshape(shape).astype(dtype)


def _round_mantissas(values: Floats, bit_count: int) -> Floats:
    mantissas, exponents = np.frexp(values)
    rounded: Floats = np.ldexp(np.round(mantissas * 2**bit_count), exponents - bit_count)
    return rounded


def _round_to_step(values: Floats, steps: Floats | float) -> Floats:
    """Round to the power of 2 below `steps`, which leaves the low bits of a float 0."""
    steps = 2.0 ** np.floor(np.log2(steps))
    rounded: Floats = np.round(values / steps) * steps + 0.0  # no negative zeros
    return rounded


def _pack_prior(prior: Floats) -> Floats:
    """Round `prior`, with each covariance as its Cholesky factor, which stays valid that way."""
    covariances = np.zeros((prior.shape[1], _STATE_COUNT, _STATE_COUNT))
    covariances[:, *_UPPER] = covariances[:, *_UPPER[::-1]] = prior[_COVARIANCES].T
    factors = np.zeros_like(covariances)
    for row in range(_STATE_COUNT):
        rest = covariances[:, row, row:] - np.einsum(
            "sk,skc->sc", factors[:, :, row], factors[:, :, row:]
        )
        pivots = np.sqrt(np.maximum(rest[:, :1], 0))
        factors[:, row, row:] = np.divide(
            rest, pivots, out=np.zeros_like(rest), where=pivots > _MIN_PIVOT
        )
    packed, count_sds = prior.copy(), np.sqrt(np.maximum(prior[REFERENCE], _MIN_PIVOT))
    for row, step in _RATE_STEPS.items():
        packed[row] = _round_to_step(prior[row], step * count_sds)
    packed[DEPARTURE] = _round_to_step(prior[DEPARTURE], _DEPARTURE_STEP)
    packed[FIELD] = _round_to_step(prior[FIELD], _FIELD_STEP)
    # A pivot is the standard deviation given the earlier states. Where one is a small share of its
    # state's, the terms of a predicted rate cancel, and every column needs a finer step.
    pivots = np.diagonal(factors, axis1=1, axis2=2) + _MIN_PIVOT
    shares = (pivots / (np.linalg.norm(factors, axis=1) + _MIN_PIVOT)).min(axis=1, keepdims=True)
    steps = _FACTOR_STEP * pivots * np.maximum(shares, _FACTOR_STEP)
    packed[_COVARIANCES] = _round_to_step(factors, steps[:, None])[:, *_UPPER].T
    return packed


def _expand_prior(prior: Floats) -> None:
    factors = np.zeros((prior.shape[1], _STATE_COUNT, _STATE_COUNT))
    factors[:, *_UPPER] = prior[_COVARIANCES].T
    prior[_COVARIANCES] = (factors.transpose(0, 2, 1) @ factors)[:, *_UPPER].T


def _round_scalar(value: float) -> float:
    return float(_round_mantissas(np.array(value), _LIVE_BITS))


def _round_point(point: Point) -> Point:
    x_m, y_m = _round_to_step(np.array(point), _POSITION_STEP_M).tolist()
    return x_m, y_m


def round_excesses(state: EngineState) -> None:
    """Round the arrays of the changes, tracks and scene, which leaves 0 at most far slots.

    A path is dropped, because it cannot be fitted again without the raw counts.
    """
    levels_cps = np.maximum(state.prior[REFERENCE], _MIN_PIVOT)
    steps_cps = _RATE_STEPS[EXCESS] * np.sqrt(levels_cps)

    def round_rates(rates_cps: Floats, is_ended: bool) -> Floats:
        bit_count = _ENDED_BITS if is_ended else _LIVE_BITS
        peak_step_cps = np.abs(rates_cps).max(initial=_MIN_PIVOT) / 2**_ENDED_BITS
        rounded = _round_to_step(rates_cps, np.minimum(steps_cps, peak_step_cps))
        return _round_mantissas(rounded, bit_count)

    for change in state.changes.values():
        change.point = _round_point(change.point)
        change.excess = round_rates(change.excess, change.end is not None)
        variance = _round_to_step(change.variance, steps_cps**2)
        change.variance = _round_mantissas(variance, _VARIANCE_BITS)
        if change.passage is not None:
            variances = (change.start[1] - change.start[0]) * levels_cps
            steps = _PASSAGE_STEP * np.array([np.sqrt(variances), variances])
            totals = _round_mantissas(_round_to_step(change.passage, steps), _ENDED_BITS)
            change.passage = np.array([totals[0], _round_mantissas(totals[1], _BOUND_BITS)])
            bounds_cps = _round_to_step(change.excess, _BOUND_STEP_CPS)
            change.excess = _round_mantissas(bounds_cps, _BOUND_BITS)
    for baseline in state.baselines:
        baseline.rows[::2] = _round_mantissas(baseline.rows[::2], _BASELINE_BITS)
        baseline.rows[1::2] = _round_mantissas(baseline.rows[1::2], _ENDED_BITS)
    state.scene.rejections = [item for item in state.scene.rejections if item.suspect]
    state.scene.components = [
        replace(
            component,
            shape=_round_to_step(component.shape, _TERM_STEP),
            scatter_sd=_round_scalar(component.scatter_sd),
            beam_sd=_round_scalar(component.beam_sd),
            margin_nats=_round_scalar(component.margin_nats),
            anchor=None,
        )
        for component in state.scene.components
    ]
    for track in state.tracks:
        track.signal = round_rates(track.signal, track.ended_s is not None)
        track.path = track.steps_cps = None
        if track.ended_s is not None:
            estimate = track.estimate
            track.estimate = estimate._replace(
                point=_round_point(estimate.point),
                radius_m=_round_scalar(estimate.radius_m),
                strength_cps=_round_scalar(estimate.strength_cps),
                log_sd=_round_scalar(estimate.log_sd),
                statistic=_round_scalar(estimate.statistic),
                mode=estimate.mode
                and (_round_point(estimate.mode[0]), _round_scalar(estimate.mode[1])),
            )


def encode_state(state: EngineState, target_cps: float = 0.0) -> bytes:
    """Limits up to `target_cps` are stored as 0. A track is stored within its incident."""
    limits = np.where(
        state.limits > target_cps,
        _round_mantissas(_LIMIT_MARGIN * state.limits.astype(float), _LIMIT_BITS),
        0,
    )
    owned, rates = [incident.track for incident in state.incidents], state.long_term_rates
    stored = replace(
        state,
        prior=_pack_prior(state.prior),
        long_term_rates=rates
        and replace(rates, rates_cps=_round_mantissas(rates.rates_cps, _LONG_TERM_BITS)),
        limits=limits.astype(np.float32),
        sums=np.round(state.sums),
        tracks=[track for track in state.tracks if track not in owned],
    )
    body = msgspec.msgpack.encode(stored, enc_hook=_encode_array)
    data = bytes([FORMAT_VERSION]) + zlib.compress(
        body, _FULL_COMPRESSION if state.pages else _COMPACT_COMPRESSION
    )
    return data + _CHECKSUM.pack(zlib.crc32(data))


def decode_state(data: bytes) -> EngineState:
    body, checksum = data[: -_CHECKSUM.size], data[-_CHECKSUM.size :]
    if not body or checksum != _CHECKSUM.pack(zlib.crc32(body)):
        raise ProtocolError(f"engine state of {len(data)} bytes fails its checksum")
    if body[0] == 1:
        return migrate_version_1(body)
    if body[0] not in (2, FORMAT_VERSION):
        raise ProtocolError(f"engine state has format version {body[0]}, not 1 to {FORMAT_VERSION}")
    fields = zlib.decompress(body[1:])
    state = msgspec.msgpack.decode(fields, type=EngineState, dec_hook=_decode_array)
    state.tracks[:0] = [incident.track for incident in state.incidents if incident.track]
    _expand_prior(state.prior)
    if body[0] == 2:
        migrate_version_2(state, fields)
    if not state.reference_m:
        lower_inflated_references(state)
    return state


def select_slots(state: EngineState, sources: Indexes) -> None:
    """Make slot i of `state` what its slot `sources[i]` was. Where that is -1, it is unlearned."""
    select_backgrounds(state, sources)
    select = partial(_select_columns, sources)
    state.sums = select(state.sums)
    state.pages = {number: select(page, NO_READING) for number, page in state.pages.items()}
    for track in state.tracks:
        track.is_external |= track.citation is not None
        track.citation = None


def _select_columns(sources: Indexes, values: Any, fill: int = 0) -> Any:
    return np.ascontiguousarray(np.where(sources >= 0, values[..., sources], fill))


def _select_items(sources: Indexes, items: dict[int, Any]) -> dict[int, Any]:
    return {slot: items[source] for slot, source in enumerate(sources.tolist()) if source in items}


def select_backgrounds(state: EngineState, sources: Indexes) -> None:
    """Like `select_slots`, but every slot keeps its readings."""
    select = partial(_select_columns, sources)
    state.prior, state.scene = select(state.prior), SceneState(items=state.scene.items)
    state.prior[FIELD, sources < 0] = (
        state.prior[FIELD].mean(where=sources >= 0) if (sources >= 0).any() else 0
    )
    state.quarantines = {
        slot: replace(item) for slot, item in _select_items(sources, state.quarantines).items()
    }
    state.counter_faults = _select_items(sources, state.counter_faults)
    state.pending_exposures_s = _select_items(sources, state.pending_exposures_s)
    state.doubtful_removals = {key: select(rows) for key, rows in state.doubtful_removals.items()}
    for change in state.changes.values():
        change.excess, change.variance = select(change.excess), select(change.variance)
        if change.correction is not None:
            change.correction = select(change.correction)
        if change.passage is not None:
            change.passage = select(change.passage)
    if rates := state.long_term_rates:
        rates.rates_cps, rates.rises_s = select(rates.rates_cps), select(rates.rises_s)
        rates.accepted_cps = {key: select(cps) for key, cps in rates.accepted_cps.items()}
        rates.ceilings_cps = {key: select(cps) for key, cps in rates.ceilings_cps.items()}
    for baseline in state.baselines:
        baseline.rows = select(baseline.rows)
        baseline.rows[1:4:2, sources < 0] = 1e30
    for track in state.tracks:
        track.signal = select(track.signal)
        track.steps_cps = None
        if track.path is not None:
            track.path.scatter = select(track.path.scatter)
        if track.offsets_cps is not None:
            track.offsets_cps = select(track.offsets_cps)
