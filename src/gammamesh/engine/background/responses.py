"""Keeps the rain responses from being learned where the counts do not identify them.

The smoother regresses each detector on the fitted field as if that were exact. In dry weather the
field is the common drift, which says nothing about rain. At the side of a shower the field is
wrong, and the responses take its error. Both make a response's variance small and its mean wrong.
"""

from collections.abc import Iterable

import numpy as np

from gammamesh.engine.arrays import NEVER_S, Flags, Floats, Indexes
from gammamesh.engine.background import smoother
from gammamesh.engine.background.changes import Change, ChangeKind
from gammamesh.engine.background.smoother import FIELD, LEVEL, P_LL, P_LR, P_RR, REFERENCE, RESPONSE
from gammamesh.engine.parameters import PARAMETERS

MAX_LEARNING_MASK = 0.5
"""A slot whose mask exceeds this has more excess from a source than a dry field can explain."""


def build_source_masks(changes: Iterable[Change], edges_s: Indexes, state: Floats) -> Floats:
    """Return the share [bins, slots] of each slot's weight in the field that sources remove.

    A source may leave or grow at any time, so a slot keeps the share 1 / (1 + (e / d)^2), for an
    excess e and a dry field of d cps. Shares are relative to their mean, so that the field is still
    fitted where a hotspot reaches every slot.
    """
    sources = [change for change in changes if change.kind is ChangeKind.SOURCE]
    starts_s = [change.start[0] for change in sources]
    ends_s = [NEVER_S if change.end is None else change.end[1] for change in sources]
    is_present = (edges_s[1:, None] > starts_s) & (edges_s[:-1, None] < ends_s)
    excesses = np.array([change.excess for change in sources]).reshape(-1, state.shape[1])
    squares = is_present.astype(float) @ excesses**2
    shares = 1 / (1 + squares / (PARAMETERS.dry_field * state[REFERENCE] + 1e-9) ** 2)
    masks: Floats = np.maximum(1 - shares / shares.mean(axis=1, keepdims=True), 0)
    return masks


def hold_responses(
    states: Floats, weathers: Floats, elapsed_s: float, weights: Floats, masks: Floats
) -> Floats:
    """Return the last of `states` with the responses of the first, where rain was not uniform.

    Slots with high source `masks` keep theirs too. In dry weather every slot does, and returns to
    the initial prior if the mean response of its neighborhood, by `weights` [slots, slots], is
    implausible. Predicted rates do not change.
    """
    state: Floats = states[-1].copy()
    references, is_learned = state[REFERENCE], state[REFERENCE] > 0
    responses = states[0, RESPONSE]
    variances = states[0, P_RR] + smoother.RESPONSE_VARIANCE_PER_S * elapsed_s * references**2
    wettest = int(weathers[:, smoother.PEAK].argmax())
    if weathers[wettest, smoother.PEAK] < smoother.FIELD_NOISE:
        ratios = np.divide(responses, references, out=np.zeros(len(weights)), where=is_learned)
        is_implausible = ~_is_similar(weights @ ratios, weights @ is_learned)
        responses = np.where(is_implausible, references, responses)
        variances[is_implausible] = (PARAMETERS.response_sd * references[is_implausible]) ** 2
        is_held = is_learned
    else:
        rises = states[wettest, FIELD] - weathers[wettest, smoother.DRY_FIELD]
        is_held = is_learned & (~_is_similar(rises, np.median(rises)) | (masks > MAX_LEARNING_MASK))
    replace_responses(state, responses, variances, is_held)
    return state


def replace_responses(state: Floats, responses: Floats, variances: Floats, is_held: Flags) -> None:
    """Set the `responses` and `variances` of the slots `is_held`, and keep all predicted rates."""
    held, field = state.copy(), state[FIELD]
    held[LEVEL] += field * (state[RESPONSE] - responses)
    held[P_LL] += 2 * field * state[P_LR] + field**2 * (state[P_RR] + variances)
    held[[smoother.P_LD, smoother.P_LE]] += field * state[[smoother.P_RD, smoother.P_RE]]
    held[[smoother.P_RD, smoother.P_RE]] = 0
    held[RESPONSE], held[P_RR], held[P_LR] = responses, variances, -field * variances
    state[:, is_held] = held[:, is_held]


def _is_similar(values: Floats, expected: Floats) -> Flags:
    ratio = PARAMETERS.max_response_ratio
    return (values < ratio * expected) & (expected < ratio * values)
