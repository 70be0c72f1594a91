"""The screen's bound skips only cells that cannot trigger."""

import numpy as np
import pytest

from gammamesh.engine import Geometry
from gammamesh.engine.detection import screen
from tests.engine.synthetic import CONFIG, build_layout


def compute_squares(scores, informations, cells):
    """Return each slot's highest squared z, from all of its cells."""
    responses = cells.responses.astype(float)
    sigmas = (responses * scores[cells.slots]).sum(axis=1)
    sigmas /= np.sqrt((responses**2 * informations[cells.slots]).sum(axis=1) + 1e-12)
    own_sigmas = scores / np.sqrt(informations + 1e-12)
    highest = own_sigmas.copy()
    np.maximum.at(highest, cells.slots[:, 0], sigmas)
    return highest**2 * (own_sigmas > cells.slot_sigmas)


@pytest.mark.parametrize("side_count", [2, 10])
def test_every_peak_above_the_floor_is_found(side_count):
    geometry, generator = Geometry(build_layout(side_count), CONFIG), np.random.default_rng(0)
    cells, slot_count = screen.build_screen_cells(geometry, is_dense=False), geometry.slot_count
    peak_count = 0
    for _ in range(200):
        informations = generator.uniform(0.5, 3, slot_count) * (generator.random(slot_count) > 0.1)
        point = generator.uniform(0, 39 * side_count, (1, 2))
        scores = generator.normal(0, np.sqrt(informations))
        scores += informations * geometry.compute_responses(point)[0] * generator.uniform(0, 4)
        expected = compute_squares(scores, informations, cells)
        for floor in (0.0, 12.0, 0.999 * expected.max()):
            scratch, squares = np.zeros((2, slot_count))
            steps = np.array([scores, informations])
            screen._score_cells(steps, 1.0, cells, floor, scratch, squares)
            is_peak = expected > floor
            np.testing.assert_allclose(squares[is_peak], expected[is_peak], 1e-5)
            assert (squares <= expected * (1 + 1e-5)).all()
        peak_count += expected.max() > 12
    assert 20 < peak_count < 180
