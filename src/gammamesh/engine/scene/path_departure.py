"""Tests whether a source that is taken to stand has been moving.

A slow source makes no step: it fades at one detector as it rises at the next. Its path must beat
the standing source, alone and with one step of any detectors. That step is whatever else can
happen beside a source: its end or growth, a second source, a fault, or an obstruction.
"""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from gammamesh.engine.arrays import Flags
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.scene.path import KNOT_S, VELOCITY_S, Path
from gammamesh.engine.scene.path_fit import PathFit, PathScene, fit_paths
from gammamesh.engine.scene.path_window import PathWindow
from gammamesh.engine.scene.priors import Prior

STEP_SIGMAS, STEP_SPACINGS = 2.0, 2.5
"""[tuned] A detector with a smaller z, or farther from the path, takes no part in the step."""

STEP_NATS = 4.0
"""[tuned] The cost of choosing that step's time and detectors from the counts."""

REST_SPACINGS = 0.25
"""[tuned] A source that stays within this distance, and its errors, is at one position."""

MAX_SPEED_FACTOR = 1.5
"""[tuned] By how much noise can make one segment of a path exceed `max_speed_m_s`."""


def find_departure(
    window: PathWindow, prior: Prior, starts: Sequence[Path], others: Sequence[Path]
) -> Path | None:
    """Return the path that is fitted from the best of `starts`, if it beats all that stands.

    The moving sources `others` are fitted together with it.
    """
    scenes = (PathScene(window, prior, [path, *others]) for path in starts)
    moving = fit_paths(min(scenes, key=lambda scene: scene.cost))
    path = moving.summarize_paths()[0]
    first = int(path.knot_times_s.searchsorted(path.first_s))
    distances_m = np.hypot(*(path.points_m[first:] - path.points_m[first]).T)
    errors_m = np.hypot(path.sds_m[first:], path.sds_m[first])
    if (distances_m - errors_m).max() < REST_SPACINGS * window.detectors.spacing_m:
        return None
    is_recent = window.times_s > window.edges_s[-1] - 2 * VELOCITY_S
    is_visible = moving.scene.compute_gains(0)[is_recent].sum() >= PARAMETERS.support_nats / 2
    speed_m_s = np.hypot(*np.diff(path.points_m, axis=0).T).max() / KNOT_S
    if not is_visible or speed_m_s > MAX_SPEED_FACTOR * PARAMETERS.max_speed_m_s:
        return None  # a path that leaves the detectors only imitates an end or a weakening
    points_m = starts[0].points_m[first : first + 1]
    resting = replace(starts[0], points_m=points_m, sds_m=np.zeros(1), accelerations_m=np.zeros(0))
    standing = fit_paths(PathScene(window, prior, [resting, *others]))
    if moving.nats < standing.nats + PARAMETERS.support_nats:
        return None
    geometry = window.detectors.geometry
    squares_m2 = geometry.compute_squared_distances_m2(path.points_m[first:]).min(axis=0)
    is_near = squares_m2 < (STEP_SPACINGS * geometry.spacing_m) ** 2
    return path if moving.nats > _fit_step(standing, is_near).nats - STEP_NATS else None


def _fit_step(fit: PathFit, is_near: Flags) -> PathFit:
    """Return `fit` with the likeliest step of the slots `is_near`, each of its measured size."""
    scene, (scores, informations) = fit.scene, fit.score_steps()
    squares = (scores**2 / (informations + 1e-12) - STEP_SIGMAS**2).clip(0) * is_near
    onset = int(squares.sum(axis=1).argmax())
    steps_cps = scores[onset] / (informations[onset] + 1e-12) * (squares[onset] > 0)
    return fit_paths(scene.add_step(scene.window.edges_s.item(onset), steps_cps))
