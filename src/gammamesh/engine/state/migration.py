"""Reads the engine states of earlier releases: versions 1 and 2, and early ones of version 3."""

import struct

import msgspec
import numpy as np

from gammamesh.engine.arrays import NEVER_S
from gammamesh.engine.background import smoother
from gammamesh.engine.background.changes import ChangeKind
from gammamesh.engine.background.smoother import FIELD, LEVEL, P_LL, REFERENCE, RESPONSE
from gammamesh.engine.incidents.lifecycle import Incident, State
from gammamesh.engine.state.structures import EngineState, Quarantine, build_empty_state
from gammamesh.engine.tracking.track import TrackState
from gammamesh.model.decision import Source
from gammamesh.model.status import DetectorFault

_MAX_REFERENCE_RATIO, _DEFICIT_SITE_LIFETIME_S = 1.036, 86_400
"""Of release 2287582: the least rise of a REFERENCE, and the longest margin for a deficit."""

_MIN_DRY_SHARE = 0.25
"""[physics] No shower raises a rate more than fourfold."""
_V1_HEADER = struct.Struct("<BqH6f")
_V1_SLOT = np.dtype([("level", "<f4"), ("ratios", "<f2", 5), ("quarantine", "i1")])


class _TrackFlags(msgspec.Struct):
    incident: str | None
    published: Source | None
    reported: Source | None
    was_published: bool
    is_withdrawn: bool


class _Version2(msgspec.Struct):
    tracks: list[_TrackFlags]


def migrate_version_1(body: bytes) -> EngineState:
    """Version 1 held a filter's state in which the level included the rain of that moment."""
    _, time_s, _, _, _, _, dispersion, rain, learned_s = _V1_HEADER.unpack_from(body)
    slots = np.frombuffer(body, _V1_SLOT, offset=_V1_HEADER.size)
    state, rates_cps = build_empty_state(len(slots), time_s), slots["level"].astype(float)
    responses, level_sds, response_sds = slots["ratios"].T[:3] * rates_cps
    covariances, prior = slots["ratios"].T[3] * level_sds * response_sds, state.prior
    prior[FIELD], prior[RESPONSE] = rain, responses
    prior[LEVEL] = prior[REFERENCE] = np.maximum(
        rates_cps - rain * responses, _MIN_DRY_SHARE * rates_cps
    )
    prior[P_LL] = level_sds**2 - 2 * rain * covariances + (rain * response_sds) ** 2
    prior[smoother.P_LR], prior[smoother.P_RR] = (
        covariances - rain * response_sds**2,
        response_sds**2,
    )
    state.weather[smoother.PEAK] = max(rain, 0)
    state.dispersion, state.learned_s = max(dispersion, 1.0), learned_s
    for slot in np.flatnonzero(slots["quarantine"]).tolist():
        fault = DetectorFault.HIGH if slots["quarantine"][slot] > 0 else DetectorFault.LOW
        state.quarantines[slot] = Quarantine(fault=fault, first_s=time_s, end_s=NEVER_S)
    return state


def migrate_version_2(state: EngineState, fields: bytes) -> None:
    """Give `state` its incidents, which version 2 held as flags of the tracks in `fields`.

    An ended track had its `ended_s` in `found_s`. An accepted incident was a live track that had
    been published, and it becomes open here: the first review applies its acceptance again.
    """
    state.weather = np.pad(state.weather, (0, smoother.WEATHER_COUNT - len(state.weather)))
    stored = msgspec.msgpack.decode(fields, type=_Version2)
    for track, flags in zip(state.tracks, stored.tracks, strict=True):
        is_ended = track.state is TrackState.ENDED
        track.ended_s = track.found_s if is_ended else None
        if flags.published:
            incident_state = State.OPEN
        elif flags.reported:
            incident_state = State.REMOTE
        elif flags.is_withdrawn or (flags.incident and (is_ended or not flags.was_published)):
            incident_state = State.ENDED
        else:
            incident_state = State.OPEN if flags.incident else State.SUSPECT
        state.incidents.append(
            Incident(
                state=incident_state,
                since_s=track.found_s,
                id=flags.incident,
                track=track,
                record=flags.published,
                report=flags.reported,
                source=flags.published or flags.reported,
            )
        )


def lower_inflated_references(state: EngineState) -> None:
    """Drop the obstruction sites of a state without an obstruction, and learn REFERENCE again.

    In the releases without `reference_m`, the error of a first level gave such sites.
    """
    memory, prior = state.site_memory, state.prior
    is_obstructed = any(change.kind is ChangeKind.OBSTRUCTION for change in state.changes.values())
    levels_cps = prior[LEVEL] + prior[RESPONSE] * state.weather[smoother.DRY_FIELD]
    slots = np.flatnonzero((prior[REFERENCE] > 0) & (levels_cps > 0))
    if is_obstructed or not memory.obstruction_sites or not len(slots):
        return
    ratios = prior[REFERENCE, slots] / levels_cps[slots]
    ratios /= np.median(ratios)
    prior[REFERENCE, slots] /= np.where(ratios > _MAX_REFERENCE_RATIO, ratios, 1)
    # A first level whose bins are still open equals its REFERENCE, so it was not lowered.
    state.mark_provisional_slots(slots)
    end_s = state.time_s + _DEFICIT_SITE_LIFETIME_S
    memory.obstruction_sites = [site for site in memory.obstruction_sites if site.until_s > end_s]
