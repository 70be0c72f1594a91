"""The search for a scene: what it finds from nothing, its bounds, and its stored form."""

import contextvars
import math

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from gammamesh.engine import BACKLOG_READER, Geometry
from gammamesh.engine.scene import search
from gammamesh.engine.scene.components import build_source
from gammamesh.engine.scene.estimates import estimate_source
from gammamesh.engine.scene.fit import fit_scene
from gammamesh.engine.scene.priors import Kind
from gammamesh.engine.scene.proposals import Proposer
from gammamesh.engine.scene.seeding import seed_components
from gammamesh.engine.scene.state import SceneState
from gammamesh.engine.scene.time_axis import TimeAxis
from gammamesh.engine.state.codec import decode_state
from tests.engine.builders.companions import DISTANT, compute_excess, create_site
from tests.engine.internals.scene.windows import build_window
from tests.engine.misreporting import find_nearest
from tests.engine.synthetic import CONFIG, START_S, SyntheticSite

ONSET_S = START_S + 60


def search_scene(window):
    proposer = Proposer(window.detectors.geometry)
    return search.Search(window, proposer, [], ()).improve_scene([], 0).scene


def test_a_source_a_shadow_and_a_fault_each_get_their_kind():
    site = SyntheticSite(300)
    site.add_source((100, 100), 10.0, ONSET_S)
    squares_m2 = ((site.points - (290, 110)) ** 2).sum(axis=1)
    site.rates[ONSET_S + 80 :] *= 1 - 0.3 * np.exp(-squares_m2 / 2 / 30**2)
    site.rates[ONSET_S + 150 :, find_nearest(site, (200, 300), 1)] *= 2
    points = {component.kind: component.point for component in search_scene(build_window(site))}
    expected = {Kind.SOURCE: (100, 100), Kind.SHADOW: (290, 110), Kind.FAULT: (200, 300)}
    assert points.keys() == expected.keys()
    assert all(math.dist(points[kind], expected[kind]) < 30 for kind in expected)


@pytest.mark.parametrize("seed", range(5))
def test_quiet_counts_have_no_component(seed):
    assert search_scene(build_window(SyntheticSite(300, seed))) == []


def test_no_move_starts_after_the_limit_of_fits(monkeypatch):
    monkeypatch.setattr(search, "MAX_FIT_COUNT", 1)
    site = SyntheticSite(200)
    for point in (80, 80), (300, 90), (200, 300):
        site.add_source(point, 20.0, ONSET_S)
    assert len(search_scene(build_window(site))) == 1


def test_an_engine_that_is_behind_finds_all_sources_and_revises_only_one():
    site, context = SyntheticSite(200), contextvars.copy_context()
    for point in (80, 80), (300, 90), (200, 300):
        site.add_source(point, 20.0, ONSET_S)
    context.run(BACKLOG_READER.set, lambda: 10.0)
    scene = context.run(search_scene, build_window(site))
    assert sorted(source.due_s > 0 for source in scene) == [False, False, True]
    assert all(source.due_s > 0 for source in search_scene(build_window(site)))


@pytest.mark.parametrize("scatter_sd", [0.1, 0.2, 0.3])
def test_the_level_and_scatter_of_a_fringe_are_recovered_under_another_attenuation(scatter_sd):
    site = create_site(1, duration_s=360)
    levels_cps = compute_excess(site, DISTANT, 100_000, scatter_sd=0, path_m=150)
    steps_cps = compute_excess(site, DISTANT, 100_000, scatter_sd, path_m=150)
    site.rates[ONSET_S:] += steps_cps
    scene = [build_source(DISTANT, 50_000.0, ONSET_S, 0.09)]
    fit = fit_scene(build_window(site, scene), scene, 30)
    (source,) = fit.scene
    signal_cps = estimate_source(fit, source).signal
    model_cps = source.predict_excess(fit.window.detectors, fit.window.axis)[-1]
    assert np.median(np.abs(np.log(model_cps / levels_cps))) < scatter_sd / 3
    assert np.median(np.abs(signal_cps - steps_cps)) < 0.5
    assert source.scatter_sd == pytest.approx(scatter_sd, rel=0.3)


def test_a_checkpoint_holds_the_components():
    site = SyntheticSite(200)
    for point in (80, 80), (300, 90), (200, 300):
        site.add_source(point, 20.0, ONSET_S)
    monitor = site.replay()[0]
    scene, stored = monitor._state.scene, decode_state(monitor.export_state()).scene
    assert (stored.due_s, len(stored.components)) == (scene.due_s, 3)
    for before, after in zip(scene.components, stored.components, strict=True):
        assert (after.key, after.changes, after.due_s) == (before.key, before.changes, before.due_s)
        assert after.shape == pytest.approx(before.shape, abs=1e-4)
        assert after.log_levels == pytest.approx(before.log_levels)


def test_a_compact_state_forgets_the_changes_after_its_time():
    site = SyntheticSite(120)
    site.add_source((80, 80), 40.0, ONSET_S)
    site.add_source((300, 90), 40.0, site.end_s - 10)
    monitor = site.replay()[0]
    state = decode_state(monitor.export_compact_state())
    assert max(component.changed_s for component in state.scene.components) > state.time_s
    scene = seed_components(state, {}, Geometry(site.layout, CONFIG), 0.09)
    assert [component.changed_s for component in scene] == [ONSET_S]


def test_a_state_without_a_scene_seeds_a_stay_that_has_ended_once():
    site = SyntheticSite(300)
    site.add_source((80, 80), 12.0, ONSET_S, ONSET_S + 80)
    state, geometry = decode_state(site.replay()[0].export_state()), Geometry(site.layout, CONFIG)
    state.scene = SceneState()
    (source,) = seed_components(state, {}, geometry, 0.09)
    assert [span[0] for span in source.changes] == pytest.approx([ONSET_S, ONSET_S + 80], abs=8)
    assert np.exp(source.log_levels) == pytest.approx([0, 12, 0], rel=0.3)
    assert seed_components(state, {}, geometry, 0.09) == []


def build_tracked_sources(site, points, strength_cps=20.0, **fields):
    for point in points:
        site.add_source(point, strength_cps, ONSET_S)
    sources = (build_source(point, strength_cps, ONSET_S, 0.09) for point in points)
    return [replace(source, key=key, **fields) for key, source in enumerate(sources, 1)]


def run_search(site, scene, **options):
    window = build_window(site, scene)
    searcher = search.Search(window, Proposer(window.detectors.geometry), [], (), **options)
    return searcher.improve_scene(scene, 1)


def test_a_source_is_found_in_a_region_with_more_components_than_one_move_refits():
    site = SyntheticSite(200)
    *points, last_point = [(30 + 78 * x, 30 + 78 * y) for x in range(5) for y in range(5)]
    scene = build_tracked_sources(site, points, due_s=2 * site.end_s)
    assert len(scene) == search.MAX_COMPONENT_COUNT
    site.add_source(last_point, 20.0, ONSET_S + 80)
    (source,) = (component for component in run_search(site, scene).scene if not component.key)
    assert source.is_active_source and math.dist(source.point, last_point) < 10


def test_a_small_budget_goes_to_the_source_without_a_track():
    site = SyntheticSite(200)
    scene = build_tracked_sources(site, [(80, 80)])
    site.add_source((300, 300), 20.0, ONSET_S + 80)
    scene = run_search(site, scene, spare_fit_count=search.RESERVED_FIT_COUNTS[1]).scene
    assert {source.key: source.due_s > 0 for source in scene} == {1: False, 0: True}


@pytest.mark.parametrize(("margin_nats", "is_rebuilt"), [(2.0, True), (30.0, False)])
def test_a_tracked_source_is_rebuilt_only_while_a_rival_is_close(margin_nats, is_rebuilt):
    site = SyntheticSite(200)
    fit = run_search(
        site, build_tracked_sources(site, [(80, 80)], due_s=1, margin_nats=margin_nats)
    )
    assert fit.scene[0].due_s > site.end_s
    assert (fit.scene[0].margin_nats != margin_nats) == is_rebuilt
    assert is_rebuilt or fit.window.work.fit_count <= 4


def test_a_new_neighbor_makes_the_search_compare_a_tracked_source_with_its_rivals_again():
    site = SyntheticSite(200)
    scene = build_tracked_sources(site, [(150, 150)], due_s=2 * site.end_s, margin_nats=99.0)
    site.add_source((215, 150), 20.0, ONSET_S + 80)
    (tracked,) = (source for source in run_search(site, scene).scene if source.key)
    assert 0 < tracked.margin_nats < 99


@given(st.integers(0, 10**6), st.integers(0, 5000))
def test_a_change_is_due_before_its_age_has_grown_by_a_quarter(changed_s, age_s):
    previous_s = changed_s + age_s
    due_count = sum(
        TimeAxis(np.array([-1, end_s])).has_aged(changed_s, end_s - 1)
        for end_s in range(previous_s + 1, previous_s + max(age_s // 4, 1) + 1)
    )
    axis = TimeAxis(np.array([-1, previous_s + max(age_s // 4, 1)]))
    assert axis.has_aged(changed_s, previous_s) and due_count <= 2
