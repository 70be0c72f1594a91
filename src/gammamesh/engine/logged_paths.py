"""What the moving sources of a log add to readings, from the positions that it has of them."""

from collections.abc import Sequence

import numpy as np
from msgspec import Struct

from gammamesh.engine.arrays import Floats, Indexes
from gammamesh.engine.geometry import Geometry
from gammamesh.model.decision import Source


class LoggedPath(Struct, frozen=True):
    """A source moved from `first_s` through `last_s`. `estimates` ascend by their own `last_s`."""

    first_s: int
    last_s: int
    estimates: tuple[Source, ...]


def predict_path_excess(geometry: Geometry, paths: Sequence[LoggedPath], rows: Indexes) -> Floats:
    """Return the excess cps of `paths` in each of `rows` [readings, 3].

    It is the highest of theirs and not their sum, since two regions may log one source.
    """
    excess_cps = np.zeros(len(rows))
    for path in paths:
        is_moving = (path.first_s <= rows[:, 1]) & (rows[:, 1] <= path.last_s)
        times_s, indexes = np.unique(rows[is_moving, 1], return_inverse=True)
        x_m, y_m, strengths_cps = _interpolate_estimates(path.estimates, times_s)
        responses = geometry.compute_responses(np.column_stack([x_m, y_m]))
        path_cps = strengths_cps[indexes] * responses[indexes, rows[is_moving, 0]]
        excess_cps[is_moving] = np.maximum(excess_cps[is_moving], path_cps)
    return excess_cps


def _interpolate_estimates(estimates: Sequence[Source], times_s: Indexes) -> Floats:
    """Return x_m, y_m and strength_cps [3, times]. Beyond either end, its velocity continues."""
    known_s = [item.last_s for item in estimates]
    columns = np.array([(item.x_m, item.y_m, item.strength_cps) for item in estimates]).T
    values = np.array([np.interp(times_s, known_s, column) for column in columns])
    velocities = [item.velocity_m_s for item in estimates if any(item.velocity_m_s)] or [(0, 0)]
    values[:2] += np.outer(velocities[0], np.minimum(times_s - known_s[0], 0))
    values[:2] += np.outer(velocities[-1], np.maximum(times_s - known_s[-1], 0))
    return values
