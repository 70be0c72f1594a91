"""Gives each standing track a source in the scene, and takes it from those that have ended."""

import math

import numpy as np
from msgspec.structs import replace

from gammamesh.engine.arrays import Span
from gammamesh.engine.background.changes import ChangeKind
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.incidents.evidence import convert_to_estimate
from gammamesh.engine.incidents.identity import SAME_SOURCE_REACH
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.scene.components import Anchor, Component, build_source
from gammamesh.engine.scene.priors import ABSENT, Kind
from gammamesh.engine.scene.search import MAX_COMPONENT_COUNT
from gammamesh.engine.state.structures import EngineState
from gammamesh.engine.tracking.track import Track, TrackState
from gammamesh.engine.tracking.tracker import SIMULTANEOUS_S, is_past
from gammamesh.model.decision import Source

REMAINDER = 0.3
"""[tuned] The share of its level from which the fit of an ended track's source starts."""

MAX_MATCH_SPACINGS = 2.0
"""[tuned] A track continues no source that is farther away, however wide its radius."""


def get_key(track: Track) -> int:
    """Return the `key` of the component of a standing `track`. It changes with the track's stay."""
    return track.change_id + 1


def get_span(change: Span) -> Span:
    """Return the seconds within which a component's `change` lies."""
    return change[0] - 1, change[1] + 1


def list_tracks(state: EngineState) -> dict[int, Track]:
    """Return the standing tracks that have arrived since the verified time, by their keys.

    An older source is a part of the window's background. A stay that began after its track's last
    readings is only assumed, and could take the counts of a source beside it.
    """
    tracks, first_s = {}, int(state.edges_s[0])
    for track in state.tracks:
        if track.state is not TrackState.STANDING or is_past(track):
            continue
        is_assumed = track.last_s < state.changes[track.change_id].start[0]
        if not (is_assumed and track.citation):
            ids = state.changes.keys() & {track.change_id, *track.earlier_change_ids}
            if track.first_s >= first_s or min(state.changes[i].start[0] for i in ids) > first_s:
                tracks[get_key(track)] = track
    state.scene.declined_keys = [key for key in state.scene.declined_keys if key in tracks]
    return {key: track for key, track in tracks.items() if key not in state.scene.declined_keys}


def seed_components(
    state: EngineState, tracks: dict[int, Track], geometry: Geometry, scatter_sd: float
) -> list[Component]:
    """Return the stored components, with one for each of `tracks`, and with no other keys."""
    first_s, spacing_m = int(state.edges_s[0]), geometry.spacing_m
    folded = (_fold_component(c, first_s, state.time_s) for c in state.scene.components)
    scene = [c if not c.key or c.key in tracks else _release_key(state, c) for c in folded if c]
    for key in sorted(tracks.keys() - {component.key for component in scene}):
        track = tracks[key]
        estimate, start = track.estimate, state.changes[track.change_id].start
        reach = np.clip(estimate.radius_m / spacing_m, SAME_SOURCE_REACH, MAX_MATCH_SPACINGS)
        free = [c for c in scene if c.is_active_source and c.has_arrived and not c.key]
        free = [c for c in free if math.dist(c.point, estimate.point) < reach * spacing_m]
        if free:  # a track that has changed continues its oldest source
            component = min(free, key=lambda c: c.changes[0])
            scene[scene.index(component)] = replace(component, key=key)
            continue
        onset_s = track.first_s if start[0] <= track.first_s <= start[1] else start[1] - 1
        onset_s = min(max(onset_s, first_s), state.time_s)
        has_mode = estimate.mode is not None and estimate.mode[1] > 0
        point, strength_cps = (has_mode and estimate.mode) or (
            estimate.point,
            estimate.strength_cps,
        )
        scene.append(replace(build_source(point, strength_cps, onset_s, scatter_sd), key=key))
    scene += _seed_ended_stays(state, scene, geometry, scatter_sd)
    reported = {i.track: i.report for i in state.incidents if i.report and not i.record}
    for index, component in enumerate(scene):
        report = reported.get(tracks[component.key]) if component.key else None
        scene[index] = replace(component, anchor=_build_anchor(report) if report else None)
    return scene


def _seed_ended_stays(
    state: EngineState, scene: list[Component], geometry: Geometry, scatter_sd: float
) -> list[Component]:
    """Return a source for each stay that began and ended since the last review, unknown to `scene`.

    Births would fit it as a source that stays, under a shadow that cancels it.
    """
    first_id, state.scene.next_change_id = state.scene.next_change_id, state.next_change_id
    sources = [component for component in scene if component.kind is Kind.SOURCE]
    known_count = len(sources)
    for key, change in state.changes.items():
        if key < first_id or change.kind is not ChangeKind.SOURCE or change.end is None:
            continue
        onset_s, end_s = (sum(span) // 2 for span in (change.start, change.end))
        is_known = any(math.dist(c.point, change.point) < geometry.spacing_m for c in sources)
        responses = geometry.compute_responses(np.array([change.point]))[0]
        strength_cps = change.excess @ responses / (responses @ responses + 1e-300)
        if (
            state.edges_s[0] <= onset_s < end_s <= state.time_s
            and strength_cps > 0
            and not is_known
        ):
            source = build_source(change.point, strength_cps, onset_s, scatter_sd)
            changes, log_levels = (*source.changes, (end_s, end_s)), [*source.log_levels, ABSENT]
            sources.append(replace(source, changes=changes, log_levels=np.array(log_levels)))
    return sources[known_count:][: max(MAX_COMPONENT_COUNT - len(scene), 0)]


def restore_keys(
    scene: list[Component], tracks: dict[int, Track], spacing_m: float
) -> list[Component]:
    """Return `scene` with each key on the source at its track, if a fit has moved it to another."""
    scene = list(scene)
    for index in range(len(scene)):
        if not ((source := scene[index]).key and source.is_active_source) or source.anchor:
            continue
        point = tracks[source.key].estimate.point
        free = [
            c
            for c in scene
            if c.is_active_source and c.has_arrived and not c.anchor
            if not c.key or math.dist(c.point, tracks[c.key].estimate.point) > spacing_m
        ]
        own = min(free, key=lambda c: math.dist(c.point, point), default=source)
        is_moved = math.dist(source.point, point) > spacing_m
        if is_moved and math.dist(own.point, point) < SAME_SOURCE_REACH * spacing_m:
            scene[index] = replace(source, key=own.key, due_s=0)
            scene[scene.index(own)] = replace(own, key=source.key)
    return scene


def _build_anchor(report: Source) -> Anchor:
    """The reporting region may have seen only one side of the source, so its errors are doubled."""
    estimate = convert_to_estimate(report, 0.0)
    log_sd = math.hypot(2 * estimate.log_sd, PARAMETERS.source_scatter_sd)
    return Anchor(
        estimate.point, max(estimate.radius_m, 0.01), math.log(estimate.strength_cps), log_sd
    )


def _release_key(state: EngineState, component: Component) -> Component:
    """Take the key of a track that has ended or changed, and let the level change at that time."""
    change, component = state.changes.get(component.key - 1), replace(component, key=0, due_s=0)
    if change is None or change.end is None or not component.is_active_source:
        return component
    if component.changed_s >= min(change.end[0] - SIMULTANEOUS_S, state.time_s):
        return component
    time_s = min(change.end[1] - 1, state.time_s)
    return replace(
        component,
        changes=(*component.changes, (time_s, time_s)),
        log_levels=np.append(component.log_levels, component.log_levels[-1] + math.log(REMAINDER)),
    )


def _fold_component(component: Component, first_s: int, last_s: int) -> Component | None:
    """Return `component` with only its changes from `first_s` to `last_s`.

    The background holds the earlier ones. A compact state goes back to before the later ones.
    """
    count = sum(start_s < first_s for start_s, _ in component.changes)
    end = sum(start_s <= last_s for start_s, _ in component.changes)
    if count == 0 and end == len(component.changes):
        return component
    if count >= end or (count and component.log_levels[count] == ABSENT):
        return None
    changes, log_levels = component.changes[count:end], component.log_levels[count : end + 1]
    return replace(
        component, changes=changes, log_levels=log_levels, key=0 if count else component.key
    )
