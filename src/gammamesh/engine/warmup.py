"""Fills Numba's disk cache with the engine's kernels."""

import numpy as np

from gammamesh.engine.counters.signatures import compute_repeat_nats
from gammamesh.engine.detection.contrast import Contrast
from gammamesh.engine.detection.pairs import _integrate_pairs
from gammamesh.engine.detection.pulse_search import _decode_pulses, _score_blocks
from gammamesh.engine.monitor import RegionMonitor, calibrate_region
from gammamesh.engine.scene.mixtures import _find_best_pair
from gammamesh.engine.scene.path import MOVING_SPREADS, build_moving_path
from gammamesh.engine.scene.path_fit import PathFit, PathScene
from gammamesh.engine.scene.path_window import PathWindow
from gammamesh.engine.scene.priors import Kind
from gammamesh.engine.scene.signatures import _evaluate_patch
from gammamesh.engine.second_review import SecondReview
from gammamesh.engine.tracking.course import Course
from gammamesh.engine.tracking.passages import _add_passage
from gammamesh.model.config.detection import DetectionConfig
from gammamesh.model.site import DetectorSpec, RegionLayout


def compile_kernels() -> None:
    """Score a source on a small synthetic region."""
    detectors = tuple(
        DetectorSpec(slot, str(slot), 20.0 * (slot % 4), 20.0 * (slot // 4), 4.0, 0)
        for slot in range(16)
    )
    layout, config = RegionLayout(0, (0, 0, 60, 60), detectors, (), 20.0, 1.0), DetectionConfig()
    counts = np.random.default_rng(0).poisson(30, (330, len(detectors))).astype(np.int32)
    counts[140:170, [0, 1, 4, 5]] += 15  # a group of counters
    counts[300:] += [20_000 // round((d.x_m - 30) ** 2 + (d.y_m - 30) ** 2) for d in detectors]
    counts[200:] += np.arange(130, dtype=np.int32)[:, None] // 15  # rain
    monitor = RegionMonitor(layout, config, calibrate_region(layout, config, counts[:100]))
    monitor.add_counts(100, counts[100:])
    monitor.add_readings(*np.array([[0], [100], [30]]))
    monitor.catch_up(len(counts) - 1)  # with few reviews, because each start runs this
    monitor.advance(len(counts) - 1)
    _integrate_pairs(np.eye(1), np.ones(1))  # only a faint rise in dry weather reaches it
    _find_best_pair(np.ones(1), np.eye(1), np.ones((0, 1)), np.ones(1))  # only a revision does
    _evaluate_patch(np.ones((2, 1)), np.ones(1), 1.0, np.zeros(5))
    _score_blocks(np.zeros((1, 1)))  # only the long-term comparison reaches these
    _decode_pulses(np.zeros(1))
    compute_repeat_nats(30.0, 1)  # a cached kernel holds its callees, but Python also calls these
    _compile_projection_kernel(monitor.review)
    _compile_path_kernels(monitor.review)


def _compile_projection_kernel(review: SecondReview) -> None:
    contrast = Contrast(review.tables.field, review.history.fit(review.time_s + 1, is_fine=True), 0)
    review.tables.cells.measure_excesses(contrast.marginalize_likeliest())


def _compile_path_kernels(review: SecondReview) -> None:
    """Only a moving source reaches these."""
    geometry, history, end_s = review.geometry, review.history, review.time_s + 1
    fit, edges_s = history.fit(end_s, is_fine=True), np.array([end_s - 4, end_s])
    window = PathWindow(geometry, history, fit, edges_s, (), MOVING_SPREADS.flicker)
    course = Course((30.0, 30.0), 5.0, (1.0, 0.0), 1.0, end_s, end_s - 4)
    path = build_moving_path(course, {}, end_s - 4, geometry.slot_count)
    PathFit(PathScene(window, review.tables.priors[Kind.SOURCE], [path]))
    _add_passage(np.ones((4, 1, 1)), edges_s, 0, 1, np.ones((2, 1)), np.ones(1), np.ones((0, 0, 0)))
