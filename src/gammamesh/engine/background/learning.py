"""Learns a region's background from counts that are known to be free of sources."""

import numpy as np
from msgspec.structs import replace

from gammamesh.engine.arrays import NEVER_S, Counts
from gammamesh.engine.background import smoother
from gammamesh.engine.background.field import FieldModel
from gammamesh.engine.background.history import History
from gammamesh.engine.background.readings import PAGE_S
from gammamesh.engine.counters.calibration import MIN_PERIOD_COUNT, PERIOD_S, clean_calibration
from gammamesh.engine.detection.quarantine import adopt_findings
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.state.codec import decode_state, encode_state
from gammamesh.engine.state.structures import EngineState, build_empty_state

CALIBRATION_S = 180
"""Of readings that a region without a calibration learns from before it tests any."""

CHUNK_S = 64 * PAGE_S


def learn_bins(state: EngineState, history: History) -> None:
    """Take the history as background, except for passages if `clean_calibration` needs more."""
    if state.learned_s + state.sums[1].max(axis=1).sum() < MIN_PERIOD_COUNT * PERIOD_S:
        history.discard_passages()
    history.initialize_slots(1)
    for _ in range(3):
        fit = history.fit_bins()
        history.learn_variances(fit)
    state.learned_s += float(state.sums[1].max(axis=1).sum())
    history.commit_bins(fit, len(state.limits))


def calibrate_background(geometry: Geometry, counts: Counts, first_s: int) -> EngineState:
    """Return the state after the source-free `counts` [seconds, slots]."""
    # Only whole pages are learned, so the counts are shifted to end with one.
    start_s = -len(counts) % PAGE_S
    state = build_empty_state(geometry.slot_count, start_s)
    history = History(state, FieldModel(geometry), geometry.active)
    counts, state.dispersion, findings = clean_calibration(geometry, counts)
    history.cleaner.is_bypassed = True
    for chunk_s in range(0, start_s + len(counts), CHUNK_S):
        rows = counts[max(chunk_s - start_s, 0) : chunk_s + CHUNK_S - start_s]
        history.store.add_counts(max(chunk_s, start_s), rows, 0)
        state.time_s = max(chunk_s, start_s) + len(rows) - 1
        history.update_bins()
        learn_bins(state, history)
        history.store.expire(state.time_s)
    learned = _keep_background(state, first_s + len(counts))
    learned.learned_s = state.learned_s and max(state.learned_s, CALIBRATION_S)
    adopt_findings(learned, findings)
    # The first counts may have been wet, so the dry level is the lowest that the field has shown.
    dry_cps = (
        state.prior[smoother.LEVEL]
        + state.prior[smoother.RESPONSE] * state.weather[smoother.DRY_FIELD]
    )
    references = state.prior[smoother.REFERENCE]
    references[:] = np.clip(dry_cps, references / 2, 2 * references)
    if state.weather[smoother.DRY_FIELD] < -smoother.DRY_FIELD_MARGIN:  # rain may still decay
        learned.mark_provisional_slots(np.flatnonzero(references))
    return learned


def redate_state(data: bytes, end_s: int) -> bytes:
    """Return the background of the state `data`, as if it had been learned up to `end_s`.

    Accepted changes are dropped with their excess, so the engine tests them again.
    """
    state = decode_state(data)
    redated = _keep_background(state, end_s)
    redated.prior[[smoother.EXCESS, smoother.P_LE, smoother.P_RE, smoother.P_DE, smoother.P_EE]] = 0
    redated.acceptances = state.acceptances
    redated.quarantines = {
        slot: replace(quarantine, first_s=end_s)
        for slot, quarantine in state.quarantines.items()
        if quarantine.end_s == NEVER_S
    }
    return encode_state(redated)


def _keep_background(state: EngineState, end_s: int) -> EngineState:
    """Return a state that has the background of `state`, and has scored nothing from `end_s` on."""
    return replace(
        build_empty_state(state.prior.shape[1], end_s),
        prior=state.prior,
        weather=state.weather,
        moments=state.moments,
        dispersion=state.dispersion,
        learned_s=state.learned_s,
    )
