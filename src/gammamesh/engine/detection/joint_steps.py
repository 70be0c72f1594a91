"""Finds a source behind walls, which lifts a few detectors and leaves their ring quiet.

Only the steps themselves distinguish it from a fault: counters that share one step by similar
amounts, and a source lifts its nearest detector far more than the next
(journal/detectors-that-rise-together.md).
"""

import math

import numpy as np

from gammamesh.engine.background import smoother
from gammamesh.engine.background.history import Fit
from gammamesh.engine.detection.classifier import PEAK_REACH, Candidate
from gammamesh.engine.detection.groups import find_restart
from gammamesh.engine.geometry import Geometry

MAX_STEP_SHARE = 0.5
"""[physics] Of the highest step: the geometric mean of the others. Counters on one cable differ by
a factor of 2 in one fault of 20."""

JOINT_STEP_NATS = 3.4
"""[spec] Odds against such steps in a fault: one fault in ten is shared, and at most a third of
those have them."""

STEP_SIGMAS, ONSET_SQUARES, DROP_SIGMAS = 4.5, 8.0, 3.5
"""[tuned] For a further detector: the minimum z of its step, the maximum gain in squared z at any
other onset, and the maximum z of a later drop."""


def has_lower_steps(geometry: Geometry, candidate: Candidate, fit: Fit, min_sigmas: float) -> bool:
    """Return whether other masts stepped with `candidate.slot`, by `min_sigmas` and by far less."""
    slot, index, steps_cps = candidate.slot, candidate.bin_index, candidate.contrast.steps
    informations = np.abs(fit.outputs[:, smoother.INFORMATION]) + 1e-12
    sigmas = fit.outputs[:, smoother.SCORE] / np.sqrt(informations)
    squares = np.maximum(sigmas, 0) ** 2
    distances_m = geometry.compute_distances_m(geometry.get_point(slot))
    is_stepped = (
        (distances_m < PEAK_REACH * geometry.spacing_m)
        & (geometry.groups != geometry.groups[slot])
        & (steps_cps > 0)
        & (sigmas[index] > min_sigmas)
        & (squares[index] > squares.max(axis=0) - ONSET_SQUARES)
        & (sigmas[index:].min(axis=0) > -DROP_SIGMAS)
    )
    if restart := find_restart(fit, candidate.onset, index, candidate.template):
        is_stepped &= ~restart.is_member  # after a shared outage, each may return with any excess
    if not is_stepped.any():
        return False
    # A larger detector counts more from a source and from a fault alike.
    fluxes = steps_cps / geometry.efficiency
    return bool(np.log(fluxes[is_stepped] / fluxes[slot]).mean() < math.log(MAX_STEP_SHARE))
