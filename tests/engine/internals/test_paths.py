"""A path's derivatives, the sums of its passages, and the prior that it leaves on parking."""

import numpy as np
import pytest
from msgspec.structs import replace

from gammamesh.engine import Geometry
from gammamesh.engine.background.changes import build_transient
from gammamesh.engine.scene.detectors import Background, Detectors
from gammamesh.engine.scene.path import build_moving_path
from gammamesh.engine.scene.priors import Prior
from gammamesh.engine.state.structures import build_empty_state
from gammamesh.engine.tracking.course import Course
from gammamesh.engine.tracking.passages import Passages
from gammamesh.engine.tracking.track_changes import TrackChanges
from gammamesh.engine.tracking.track_paths import TrackPaths
from tests.engine.builders.backfill import add_passing_source
from tests.engine.synthetic import CONFIG, START_S, SyntheticSite, build_layout

GEOMETRY = Geometry(build_layout(5), CONFIG)
LEVELS_CPS = np.full(GEOMETRY.slot_count, 30.0)
DETECTORS = Detectors(GEOMETRY, Background(LEVELS_CPS, LEVELS_CPS, LEVELS_CPS / 4, 0.0))
PRIOR = Prior(20.0, 0.1, ((1, 3.5, 1.0),))


@pytest.mark.parametrize("seed", range(3))
def test_the_derivatives_of_a_path_match_finite_differences(seed):
    generator, times_s = np.random.default_rng(seed), np.arange(100.5, 140, 3)
    course = Course((120.0, 90.0), 5.0, (2.0, -1.0), 20.0, 140, 100)
    path = build_moving_path(course, {}, 100, GEOMETRY.slot_count)
    scatter = generator.normal(size=path.scatter.shape)
    path = path.apply_step(generator.normal(0, 0.3, len(path.terms)), scatter)
    step = generator.normal(0, 1e-6, len(path.terms))
    moved = path.apply_step(step, 0 * scatter)

    rates_cps, slopes = path.compute_signature(DETECTORS, times_s)
    shifts = [
        basis @ step[path.terms == term] for term, basis in enumerate(path.build_bases(times_s))
    ]
    changes = np.log(moved.compute_signature(DETECTORS, times_s)[0] / rates_cps)
    assert changes == pytest.approx(np.einsum("tb,tbn->bn", shifts, slopes), abs=1e-10)
    prior = path.compute_prior(DETECTORS, PRIOR)
    cost_change = moved.compute_prior(DETECTORS, PRIOR).cost - prior.cost
    assert cost_change == pytest.approx(prior.gradient @ step, rel=1e-3)


def test_a_passage_is_exact_in_whole_pages_and_masks_a_part_once_its_seconds_are_lost():
    seconds = np.random.default_rng(0).uniform(1, 9, (2, 32, GEOMETRY.slot_count))
    state = build_empty_state(GEOMETRY.slot_count, 100)
    change = build_transient((0.0, 0.0), seconds[0].max(axis=0), (64, 96))
    state.add_change(change)
    passages = Passages(state)
    passages.store_seconds(change, seconds)
    restored = Passages(replace(state, changes={0: replace(change)}))

    def predict(source, edges_s):
        widths_s = np.diff(edges_s)[:, None] * np.ones(GEOMETRY.slot_count)
        return np.array(source.predict(np.array(edges_s), widths_s))

    expected = seconds[:, 6:].sum(axis=1) / [[30], [30**2]]
    assert predict(passages, [60, 70, 100])[:, 1] == pytest.approx(expected)
    assert predict(restored, [32, 128]) == pytest.approx(predict(passages, [32, 128]))
    assert (predict(restored, [60, 70, 100])[1] > change.excess**2).all()


def test_a_parked_source_keeps_the_narrow_prior_that_its_path_has_measured():
    """A refit's prior has 50%, which absorbs a third of the evidence of a source beside it."""
    site = SyntheticSite(150)
    add_passing_source(site, (270, 45), (0, 5), 20, START_S + 10, 30)
    site.add_source((270, 195), 20, START_S + 40)
    state = site.replay()[0].review.history.state
    (track,) = state.tracks
    change = state.changes[track.change_id]
    assert np.median(np.sqrt(change.variance) / change.excess) < 0.3


def test_no_departure_is_fitted_before_the_end_of_a_stored_passage():
    """A compact state resumes at the end of a page, which can precede the end of its passages."""
    site = SyntheticSite(64)
    site.add_source((195, 195), 20, START_S + 10)
    review = site.replay()[0].review
    state, fit, history = review.history.state, review.fit, review.history
    (track,) = state.tracks
    passage = build_transient((195, 195), track.signal, (fit.end_s - 8, fit.end_s + 24))
    passage.passage = np.zeros((2, len(track.signal)))
    track.earlier_change_ids.append(state.add_change(passage))
    changes = TrackChanges(review.geometry, state, history, review.tables.locator)
    paths = TrackPaths(review.geometry, history, changes, review.tables.priors)
    course = Course((200, 195), 5.0, (1.0, 0.0), 20.0, fit.end_s, fit.end_s - 20)
    assert paths.find_departure(track, course, (fit.end_s - 20, fit.end_s - 19), fit) is None
