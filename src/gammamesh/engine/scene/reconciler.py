"""Keeps the standing tracks and the scene's sources in step.

The classifier finds a lone source sooner than the scene does, and knows more about rain and yards.
So each of its tracks seeds a component. The scene then adds the sources that those hide, merges
the tracks that other sources explain, and estimates them all.
"""

import math

import numpy as np
from msgspec.structs import replace

from gammamesh.engine.arrays import NEVER_S, Span
from gammamesh.engine.background.baselines import MAX_WETNESS
from gammamesh.engine.background.changes import Change, ChangeKind
from gammamesh.engine.background.history import FINE_PAGE_COUNT, Fit, History
from gammamesh.engine.background.readings import PAGE_S, RETENTION_S
from gammamesh.engine.background.smoother import REFERENCE
from gammamesh.engine.detection.alarm_test import DOUBLED_SHARE
from gammamesh.engine.detection.fit import JointEstimate
from gammamesh.engine.detection.quarantine import Quarantines
from gammamesh.engine.detection.yards import Yards
from gammamesh.engine.incidents.identity import (
    RESOLUTION_SPACINGS,
    SAME_SOURCE_REACH,
    IncidentRegistry,
)
from gammamesh.engine.pacing import is_behind, is_far_behind
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.scene import overloads
from gammamesh.engine.scene.binning import build_window
from gammamesh.engine.scene.components import Component, build_source
from gammamesh.engine.scene.confirmation import (
    MASKING_SHARE,
    Confirmation,
    has_coincident_change,
)
from gammamesh.engine.scene.estimates import (
    NORMAL_NATS,
    estimate_source,
    has_same_mode,
    integrate_source,
    join_estimates,
    measure_change,
    measure_end_odds,
    measure_presence,
)
from gammamesh.engine.scene.fit import SceneFit
from gammamesh.engine.scene.priors import ABSENT, Kind
from gammamesh.engine.scene.proposals import GROUP_SIZES, NEIGHBOR_SPACINGS
from gammamesh.engine.scene.search import (
    HYSTERESIS_NATS,
    ITERATION_COUNT,
    MIN_AGE_S,
    SUSPECT_NATS,
    Search,
)
from gammamesh.engine.scene.seeding import (
    get_key,
    get_span,
    list_tracks,
    restore_keys,
    seed_components,
)
from gammamesh.engine.scene.state import SceneState
from gammamesh.engine.scene.suspects import is_overdue, update_items
from gammamesh.engine.scene.timing_priors import NEAR_S
from gammamesh.engine.scene.window import Window
from gammamesh.engine.tables import Tables
from gammamesh.engine.tracking.absence import MIN_ENDING_AGE_S
from gammamesh.engine.tracking.track import Track, TrackState
from gammamesh.engine.tracking.tracker import (
    FRINGE_SHARE,
    MAX_STRENGTH_RATIO,
    SETTLING_S,
    SIMULTANEOUS_S,
    Tracker,
    is_past,
)
from gammamesh.model.status import DetectorFault

MIN_INTERVAL_S, MAX_INTERVAL_S, INTERVAL_SHARE = 2, 32, 1 / 4
"""[spec] Reviews are this share of the newest source's age apart, within these bounds."""

URGENT_INTERVAL_S = 4
"""[tuned] Between the reviews of a young unexplained rise, and of a search that is incomplete."""

FITS_PER_S, BURST_FIT_COUNT = 4, 2000
"""[spec] The reviews make this many fits on average, and get at most this far ahead of that."""

TRACK_FITS_PER_S = 1
"""[spec] The budget is at least this much for each track, so that no number of them exhausts it."""

SEARCH_FIT_COUNT = 6
"""[spec] A search's window, peaks and estimates cost about this many fits. `fit_count` includes
that, because a rerun is paced by it."""

MIN_RISE_RATIO = 1.2
"""[physics] Traffic changes the mean of a source by less."""

MAX_RADIUS_SPACINGS = 1.0
"""[tuned] The locator, whose grid has no bound, estimates a source with a wider posterior."""

VAGUE_RADIUS_SPACINGS = 0.75
"""[tuned] The scene also estimates a faint, lone source if the locator's circle is wider."""

CLASSIFICATION_S = 120
"""[physics] The classifier has found about 99% of the unmasked target sources by this age."""

MIN_SLOT_COUNT = 4
"""[physics] Fewer detectors do not determine a source's position and strength."""


class Reconciler:
    """After a review, `suspects` holds the likely sources of the scene that have no track."""

    def __init__(
        self,
        tables: Tables,
        history: History,
        tracker: Tracker,
        registry: IncidentRegistry,
        quarantines: Quarantines,
    ) -> None:
        self._tables, self._spacing_m = tables, tables.geometry.spacing_m
        self._history, self._state = history, history.state
        self._tracker, self._registry, self._quarantines = tracker, registry, quarantines
        self._confirmation = Confirmation(tables.geometry, tables.thresholds, self._state, tracker)
        self._reviewed: object = None
        self._reviewed_s, self._searched_s = -NEVER_S, 0
        self._integrals: dict[Track, JointEstimate] = {}
        self.suspects: list[Component] = []
        self.fit_count = 0.0

    @property
    def due_s(self) -> int:
        return self._state.scene.due_s or NEVER_S

    def review(self, fit: Fit) -> bool:
        """Improve the scene if that is due. Return whether the tracks have changed.

        An engine that is behind reviews it only every MAX_INTERVAL_S.
        """
        state, changes = self._state, self._list_recent_changes()
        if changes and state.time_s < state.scene.due_s and self._reviewed == self._list_stays():
            return False
        is_deferred = is_behind() and state.time_s < self._reviewed_s + MAX_INTERVAL_S
        if changes and (is_deferred or self._count_spare_fits() <= 0):
            state.scene.due_s = state.time_s + URGENT_INTERVAL_S
            return False
        self._integrals = self._tracker.joint_estimates
        self._tracker.forget_joint_estimates()
        self.suspects = []
        if (
            not changes
            or np.count_nonzero(state.prior[REFERENCE] * self._tables.geometry.active)
            < MIN_SLOT_COUNT
        ):
            state.scene = SceneState(items=state.scene.items)
            update_items(self._tables.geometry, state, None)
            return False
        times_s = [_get_time_s(change) for change in changes if change.kind is ChangeKind.SOURCE]
        is_changed, rises_s = self._review_sources(fit, max(times_s, default=0))
        times_s += [c.changed_s for c in state.scene.components if c.kind is Kind.SOURCE]
        interval_s = INTERVAL_SHARE * (fit.end_s - max(times_s, default=-NEVER_S))
        for rise_s in rises_s if times_s else ():
            rise_interval_s = max(INTERVAL_SHARE * (fit.end_s - rise_s), URGENT_INTERVAL_S)
            interval_s = min(interval_s, rise_interval_s)
        state.scene.due_s = state.time_s + int(np.clip(interval_s, MIN_INTERVAL_S, MAX_INTERVAL_S))
        self._reviewed, self._reviewed_s = self._list_stays(), state.time_s
        return is_changed

    def measure_end_odds(self, track: Track, fit: Fit) -> float | None:
        """Return the odds that the source of `track` has left, or None if the scene cannot tell."""
        tracks, key = list_tracks(self._state), get_key(track)
        if key in self._state.scene.declined_keys and track.is_external:
            return math.inf  # no test of this engine has ever found it
        if key not in tracks or self._count_spare_fits() <= 0:
            return None
        result = self._search_scene(tracks, fit)[1]
        source = next((c for c in result.scene if c.key == key), None)
        if source is None or not source.is_active_source:
            return None if source is None else math.inf
        return measure_end_odds(result, source, fit.end_s - MIN_ENDING_AGE_S)

    def refute_end(self, track: Track, span: Span, fit: Fit) -> bool:
        """Return whether the counts since `span` show the source of `track`, beside all others.

        If so, and it had arrived by then, the background model learns its excess anew.
        """
        tracks, key = list_tracks(self._state), get_key(track)
        if self._count_spare_fits() <= 0:
            return False
        if key not in tracks or fit.end_s - span[1] < MIN_AGE_S or track.estimate.saturated:
            return False
        result = self._search_scene(tracks, fit)[1]
        source = next((c for c in result.scene if c.key == key and c.is_active_source), None)
        if source is None or not self._confirmation.is_present(result, source, span[1]):
            return False
        if not self._confirmation.is_masked(result, source):
            return False
        if span[0] > self._state.changes[track.change_id].start[1]:
            self._tracker.restart_stay(track, estimate_source(result, source), span, fit)
            _set_key(result, source, track)
        return True

    def refute_change(self, track: Track, span: Span, fit: Fit) -> bool:
        """Return whether the source of `track` has not changed within `span`.

        Either the rise is another source's, or the scene's other components explain the counts.
        Rain can explain a removal too, so the latter refutes nothing in rain.
        """
        if (found := self._search_source(track, fit)) is None:
            return False
        result, known = found
        if self._find_further_source(result, known, span) is not None:
            return True
        is_seen = known.is_single_rise and fit.end_s - span[1] >= MIN_AGE_S
        is_seen = is_seen and fit.get_wetness() <= MAX_WETNESS
        return is_seen and measure_change(result, known, span[0]) < PARAMETERS.support_nats

    def add_further_source(self, track: Track, span: Span, fit: Fit) -> bool:
        """Give such a source a track, because its rise has alarmed. Return whether there is one."""
        found = self._search_source(track, fit)
        if found is None or (source := self._find_further_source(*found, span)) is None:
            return False
        self._add_track(found[0], source, fit)
        return True

    def _search_source(self, track: Track, fit: Fit) -> tuple[SceneFit, Component] | None:
        """Return the scene and the source of `track`, if the scene holds it as present."""
        tracks, key = list_tracks(self._state), get_key(track)
        if key not in tracks or self._count_spare_fits() <= 0 or track.estimate.saturated:
            return None
        result = self._search_scene(tracks, fit)[1]
        known = next((c for c in result.scene if c.key == key and c.is_active_source), None)
        if known is None or not overloads.fits_high_counters(result):
            return None
        return result, known

    def _find_further_source(
        self, result: SceneFit, known: Component, span: Span
    ) -> Component | None:
        """It is not `known` on its way: that one is still there, or unlike it.

        A source that drives in from beyond the detectors fits as one that stays there, and another.
        """
        is_new = known.changed_s > span[0] - SETTLING_S
        is_entering = is_new and not self._confirmation.is_among_detectors(result, known)
        if known.changed_s >= (first_s := span[0] - SIMULTANEOUS_S) or is_entering:
            return None
        is_present = measure_presence(result, known, span[1]) >= PARAMETERS.exclusion_nats
        for source in result.scene:
            if source.key or not source.is_active_source or source.changes[0][0] < first_s:
                continue
            is_unlike = source.log_levels[-1] - known.log_levels[-1] > math.log(MAX_STRENGTH_RATIO)
            is_near = math.dist(source.point, known.point) < NEIGHBOR_SPACINGS * self._spacing_m
            if (is_present or is_unlike) and is_near and not self._find_host(result, source, []):
                return source
        return None

    def has_left(self, track: Track) -> bool:
        """Return whether the source of `track` has ended in the scene, and none stands near it."""
        scene, reach_m = self._state.scene.components, NEIGHBOR_SPACINGS * self._spacing_m
        source = next((c for c in scene if c.key == get_key(track)), None)
        if source is None or source.is_active_source or source.due_s == 0:
            return False
        return all(math.dist(c.point, source.point) >= reach_m for c in scene if c.is_active_source)

    def _count_spare_fits(self) -> float:
        if is_far_behind():
            return 0.0
        return BURST_FIT_COUNT - FITS_PER_S * max(self._state.scene.busy_s - self._state.time_s, 0)

    def _list_recent_changes(self) -> list[Change]:
        """Return the accepted changes that can still hide a source from the classifier."""
        state = self._state
        first_s = max(int(state.edges_s[0]), state.time_s - PARAMETERS.history_s)
        return [
            change
            for change in state.changes.values()
            if _get_time_s(change) > first_s
            and self._may_hold_source(change)
            and (change.end != change.start or change.correction is not None)
        ]

    def _may_hold_source(self, change: Change) -> bool:
        """In a region that is mostly a yard, disturbances are the departures of stacks."""
        if change.kind is ChangeKind.DISTURBANCE:
            return bool(Yards(self._tables.geometry, self._state).find_slots().mean() < 1 / 2)
        return change.kind is ChangeKind.SOURCE

    def _list_stays(self) -> object:
        changes = self._state.changes.items()
        return [(key, change.end) for key, change in changes if change.end != change.start]

    def _review_sources(self, fit: Fit, changed_s: int) -> tuple[bool, list[int]]:
        """Return whether the tracks have changed, and the onsets of what is still unexplained.

        The quarantines as `overloaded` of a young source are put to the test at ages that double.
        """
        history, stored, tracks = self._history, self._state.scene, list_tracks(self._state)
        core, age_s = overloads.list_overloaded_slots(history), fit.end_s - changed_s
        has_core = (
            bool(core) and fit.end_s >= stored.core_due_s and age_s < FINE_PAGE_COUNT * PAGE_S
        )
        has_core = has_core and not overloads.count_misreading_counters(
            history, changed_s, has_core=True
        )
        misread_count = overloads.count_misreading_counters(history, changed_s, has_core=has_core)
        is_overloaded = not has_core and 2 * len(core) > self._tables.geometry.slot_count
        if (
            misread_count > 0
            or is_overloaded
            or any(_is_plateau(track) or self._is_occluded(track) for track in self._state.tracks)
        ):
            return False, []
        earlier = stored.components
        search, result = self._search_scene(tracks, fit, has_core=has_core)
        is_trusted = misread_count == 0 and overloads.fits_high_counters(result)
        source_count = sum(component.is_active_source for component in result.scene)
        if has_core and not search.is_complete:
            return False, [fit.end_s]
        if has_core and not (is_trusted and source_count > 1):
            stored.components, stored.core_due_s = earlier, fit.end_s + age_s
            return False, [fit.end_s]
        if has_core:
            for slot in core:
                self._quarantines.withdraw(slot)
            history.update_bins()
        if not search.is_complete:
            return False, [fit.end_s]
        keys = {component.key for component in result.scene}
        lost = [track for key, track in tracks.items() if key not in keys]
        kept = {key: track for key, track in tracks.items() if key in keys}
        changes = [has_core]
        if is_trusted:
            new = [c for c in result.scene if c.is_active_source and not c.key]
            new.sort(key=lambda source: -source.log_levels[-1])
            changes += [self._add_source(result, source, kept, lost, fit) for source in new]
        changes += [self._merge_track(result, track, kept, is_trusted) for track in lost]
        if is_trusted:
            changes += [self._update_track(result, key, track, fit) for key, track in kept.items()]
            self._list_suspects(result)
            self._mark_refuted_tracks(result)
        self._searched_s = fit.end_s
        return any(changes), search.rises_s

    def _is_occluded(self, track: Track) -> bool:
        """Return whether `track` stands behind walls, which no component can fit.

        An accepted one is background once its arrival has left the history.
        """
        if track.state is not TrackState.STANDING or not track.estimate.sightlines:
            return False
        return track.found_s >= self._state.edges_s.item(0) or not self._is_accepted(track)

    def _search_scene(
        self, tracks: dict[int, Track], fit: Fit, *, has_core: bool = False
    ) -> tuple[Search, SceneFit]:
        """Improve the stored components. They are then the same list as the result's `scene`."""
        stored, tables = self._state.scene, self._tables
        scatter_sd = tables.priors[Kind.SOURCE].scatter_sd
        scene = seed_components(self._state, tracks, tables.geometry, scatter_sd)
        window = build_window(
            tables.geometry, tables.priors, self._history, fit, scene, has_core=has_core
        )
        fixed_keys = self._list_fixed_keys(tracks, scene, window)
        previous_s = (
            self._searched_s if self._reviewed == self._list_stays() and not has_core else 0
        )
        search = Search(
            window,
            tables.proposer,
            stored.rejections,
            fixed_keys,
            self._count_spare_fits(),
            previous_s,
        )
        result = search.improve_scene(scene, ITERATION_COUNT if has_core else 1)
        self._searched_s *= search.previous_s > 0
        if result.nats == ABSENT:
            result.scene, search.is_complete = [], False
        result.scene = restore_keys(result.scene, tracks, self._spacing_m)
        stored.components, stored.rejections = result.scene, search.rejections
        self.fit_count += window.work.fit_count + SEARCH_FIT_COUNT
        fits_per_s = max(FITS_PER_S, TRACK_FITS_PER_S * len(tracks))
        stored.busy_s = max(stored.busy_s, fit.end_s) + window.work.fit_count / fits_per_s
        return search, result

    def _list_fixed_keys(
        self, tracks: dict[int, Track], scene: list[Component], window: Window
    ) -> set[int]:
        """Return the keys of the tracks that rest on evidence which the window lacks."""
        first_s = max(self._state.time_s - RETENTION_S, self._state.raw_first_s)
        undated = {c.key for c in scene if c.changes[0][0] not in window.axis.edge_set_s}
        mergeable = [track for track, _ in self._registry.list_mergeable()]
        return {
            key
            for key, track in tracks.items()
            if track not in mergeable
            or key in undated
            or track.first_s < first_s
            or self._tracker.has_moved_since(track, first_s)
            or self._is_accepted(track)
        }

    def _add_source(
        self,
        result: SceneFit,
        source: Component,
        kept: dict[int, Track],
        lost: list[Track],
        fit: Fit,
    ) -> bool:
        """Give `source` a track in `kept`, or report it as a rise. Return whether either is done.

        One that explains a `lost` track needs no confirmation, because it takes its incident.
        """
        joint, start = estimate_source(result, source), get_span(source.changes[-1])
        is_cause = any(_measure_overlap(result, source, track) >= FRINGE_SHARE for track in lost)
        if not (
            (is_cause and source.has_arrived) or self._confirmation.is_confirmed(result, source)
        ):
            return False
        if not is_cause and (
            self._tracker.is_only_in_backfill(joint.signal, start, fit)
            or self._tracker.has_left(source.point, joint.signal, fit)
        ):
            return False
        if host := self._find_host(result, source, lost):
            return get_key(host) not in kept and self._report_rise(host, joint, start, fit)
        is_hidden = self._is_hidden(result, source, joint, fit)
        if not (is_cause or (is_hidden and not self._confirmation.is_foreign(result, source))):
            return False
        track = self._add_track(result, source, fit)
        kept[get_key(track)] = track
        return True

    def _is_hidden(
        self, result: SceneFit, source: Component, joint: JointEstimate, fit: Fit
    ) -> bool:
        """Return whether other sources have kept the classifier from finding `source`.

        On a busy site, some source soon arrives beside any rise that the classifier has refused,
        and a distant one has changed at about its onset. That one hides no counts, so they must
        show `source`, unless the classifier has taken both for one disturbance. An obstruction
        beside it with the same onset takes those counts too.
        """
        last_s = source.changed_s + CLASSIFICATION_S
        if len(source.changes) > 1 or self._confirmation.is_overlapped(result, source, last_s):
            return True
        max_offset_s = NEAR_S if fit.end_s <= last_s else 2 * SIMULTANEOUS_S
        if not has_coincident_change(result, source, max_offset_s):
            return False
        reach_m = NEIGHBOR_SPACINGS * self._spacing_m
        is_absorbed = any(
            change.kind is ChangeKind.DISTURBANCE
            or (
                change.kind is ChangeKind.OBSTRUCTION
                and math.dist(change.point, source.point) < reach_m
            )
            for change in self._state.changes.values()
            if change.start[0] <= source.changed_s <= change.start[1]
        )
        return is_absorbed or self._tracker.is_shown(joint.signal, source.changed_s, fit)

    def _find_host(self, result: SceneFit, source: Component, lost: list[Track]) -> Track | None:
        """Return the standing track that is too close to `source` for two incidents."""
        points = {component.key: component.point for component in result.scene}
        point = integrate_source(result, source).estimate.point
        for track in self._state.tracks:
            if track.state is not TrackState.STANDING or track in lost or is_past(track):
                continue
            key, own = get_key(track), track.estimate.point
            reach = SAME_SOURCE_REACH if key in points else PARAMETERS.separation_spacings
            distance_m = min(math.dist(points.get(key, own), source.point), math.dist(own, point))
            if distance_m < reach * self._spacing_m:
                return track
        return None

    def _add_track(self, result: SceneFit, source: Component, fit: Fit) -> Track:
        start = get_span(source.changes[-1])
        track = self._tracker.add_joint_track(integrate_source(result, source), start, fit)
        _set_key(result, source, track)
        return track

    def _report_rise(self, track: Track, joint: JointEstimate, start: Span, fit: Fit) -> bool:
        """Locate an old `track` again, if `joint` is a rise since `start` that it lacks."""
        is_large = joint.estimate.strength_cps > (MIN_RISE_RATIO - 1) * track.estimate.strength_cps
        is_new = start[0] > self._state.changes[track.change_id].start[1] + SIMULTANEOUS_S
        is_new = is_new and start[1] > track.found_s  # a growth may have led to that track
        if not (is_large and is_new) or self._registry.is_remote(track) or self._is_accepted(track):
            return False
        if is_changed := self._tracker.change(track, start, track.estimate.point, fit):
            track.risen_s = max(track.risen_s, start[1] - 1)
        return is_changed

    def _merge_track(
        self, result: SceneFit, track: Track, kept: dict[int, Track], is_trusted: bool
    ) -> bool:
        """Merge `track` into the source that adds most of its counts. Return whether one does."""
        overlaps = {
            c: _measure_overlap(result, c, track) for c in result.scene if c.is_active_source
        }
        for source in filter(lambda c: c.key in kept and len(c.changes) > 1, list(overlaps)):
            if self._is_accepted(kept[source.key]):  # an acceptance covers no later rise
                del overlaps[source]
        causes = [source for source in overlaps if source.key in kept]
        if sum(overlaps[source] for source in causes) >= FRINGE_SHARE:
            self._registry.absorb_track(track, kept[max(causes, key=overlaps.__getitem__).key])
            return True
        if not is_trusted or sum(overlaps.values()) >= FRINGE_SHARE:
            return False
        rival = _find_faulty_counters(result, track)
        # Only the step of another source can have given a faulty counter its corroboration.
        coincident = [c for c in causes if rival and abs(c.changed_s - rival.changed_s) <= NEAR_S]
        is_masked = sum(overlaps[source] for source in coincident) >= MASKING_SHARE
        if rival and is_masked and self._quarantine_rival(result, rival, track):
            return True
        self._state.scene.declined_keys.append(get_key(track))
        return False

    def _mark_refuted_tracks(self, result: SceneFit) -> None:
        """Record each declined track that faulty counters explain by a wide margin.

        A fault's prior alone declines a source that only one detector sees well.
        """
        state = self._state
        for track in state.tracks:
            if get_key(track) in state.scene.declined_keys:
                rival = _find_faulty_counters(result, track)
                if rival and rival.margin_nats >= PARAMETERS.change_nats:
                    track.refuted_s = state.time_s

    def _quarantine_rival(self, result: SceneFit, rival: Component, track: Track) -> bool:
        """Replace `track` by the faulty counters `rival`, if it is unlisted. Return whether so."""
        level = math.exp(rival.log_levels[-1])
        if self._registry.get_incident(track).id is not None or level >= DOUBLED_SHARE:
            return False
        if len(rival.members) == GROUP_SIZES.max():  # the step may be wider than any group
            return False
        self._tracker.discard(track)
        for member in rival.members:
            step_cps = level * result.window.detectors.levels_cps[member]
            self._quarantines.add(member, DetectorFault.HIGH, rival.changed_s, step_cps)
        self._history.reopen(get_span(rival.changes[-1]))
        return True

    def _update_track(self, result: SceneFit, key: int, track: Track, fit: Fit) -> bool:
        """Offer `track` its estimate. Return whether the scene has found a change that it lacks."""
        source, confirmation = next(c for c in result.scene if c.key == key), self._confirmation
        if not source.is_active_source:
            reach_m = PARAMETERS.separation_spacings * self._spacing_m
            free = [c for c in result.scene if c.is_active_source and not c.key]
            is_replaced = any(math.dist(c.point, source.point) < reach_m for c in free)
            return not is_replaced and self._end_track(source, track, fit)
        track.is_companion |= source.due_s > fit.end_s
        reach_m = SAME_SOURCE_REACH * self._spacing_m
        others = [c for c in result.scene if c.is_active_source and c is not source]
        parts = [source]
        parts += [c for c in others if not c.key and math.dist(c.point, source.point) < reach_m]
        is_normal = measure_presence(result, source, 0) > NORMAL_NATS
        is_vague = track.estimate.radius_m > VAGUE_RADIUS_SPACINGS * self._spacing_m
        if not (is_normal or is_vague or confirmation.is_masked(result, source)):
            return False  # the locator has the classifier's model of rain
        joint = self._reuse_integral(result, source, track) if len(parts) == 1 else None
        joint = joint or join_estimates([integrate_source(result, part) for part in parts])
        newest = max(parts, key=lambda part: part.changed_s)
        start, known = get_span(newest.changes[-1]), self._state.changes[track.change_id].start
        if len(newest.changes) + len(parts) == 2 or start[0] <= known[1] + SIMULTANEOUS_S:
            return self._offer_estimate(result, parts, track, joint, fit)
        ratio = joint.estimate.strength_cps / track.estimate.strength_cps
        is_risen = newest.log_levels[-1] > newest.log_levels[-2] and ratio > MIN_RISE_RATIO
        is_own = not (self._registry.is_remote(track) or self._is_accepted(track))
        if not (is_risen and is_own and confirmation.is_confirmed(result, newest)):
            return False
        self._tracker.restart_stay(track, joint, start, fit)
        track.risen_s, track.changed_s = max(track.risen_s, start[1] - 1), fit.end_s - 1
        _set_key(result, source, track)
        return True

    def _reuse_integral(
        self, result: SceneFit, source: Component, track: Track
    ) -> JointEstimate | None:
        """Return the last review's estimate of `source`, unless the newer counts can move it."""
        known = self._integrals.get(track)
        if known is None or result.window.axis.has_aged(source.changed_s, self._reviewed_s + 1):
            return None
        joint = estimate_source(result, source)
        return joint._replace(estimate=known.estimate) if has_same_mode(known, joint) else None

    def _offer_estimate(
        self, result: SceneFit, parts: list[Component], track: Track, joint: JointEstimate, fit: Fit
    ) -> bool:
        """Return whether `joint` has replaced an estimate that held other sources' counts."""
        confirmation, source = self._confirmation, parts[0]
        if not all(confirmation.is_present(result, part) for part in parts):
            return False
        self._tracker.assume_joint_signal(track, joint.signal)
        is_alone = sum(c.is_active_source for c in result.scene) == 1
        is_located = joint.estimate.radius_m < MAX_RADIUS_SPACINGS * self._spacing_m
        if not is_located or (track.estimate.saturated and is_alone):
            return False
        self._tracker.joint_estimates[track] = joint
        is_wrong = not self._tracker.is_consistent(track.estimate, joint.estimate)
        is_own = source.anchor is None and not self._is_accepted(track)
        return is_wrong and is_own and self._tracker.correct_estimate(track, fit)

    def _end_track(self, source: Component, track: Track, fit: Fit) -> bool:
        """End `track` once its `source` has been gone for longer than a departure is followed."""
        is_settled = source.due_s > fit.end_s and fit.end_s - source.changed_s > 2 * SETTLING_S
        is_ended = is_settled and source.margin_nats >= HYSTERESIS_NATS
        if is_ended := is_ended and not self._registry.is_remote(track):
            self._tracker.end(track, get_span(source.changes[-1]), fit)
        return is_ended

    def _list_suspects(self, result: SceneFit) -> None:
        """Find the sources that other ones hide, and that lack a track or a little evidence.

        One that shares the circle of another's track is among them, so its item says that.
        Beside a moving source, one may be that source's misfit until its alarm is overdue.
        """
        confirmation, state = self._confirmation, self._state
        unlisted = [c for c in result.scene if c.is_active_source and not c.key]
        unlisted = [
            c
            for c in unlisted
            if confirmation.is_present(result, c) and confirmation.is_located(result, c)
        ]
        unlisted += filter(None, (rejection.suspect for rejection in state.scene.rejections))
        prior = self._tables.priors[Kind.SOURCE]
        unlisted += [
            build_source(rival.point, prior.levels[0][1], rival.changed_s, prior.scatter_sd)
            for rival in result.scene
            if _may_be_source(result, rival)
        ]
        points = {component.key: component.point for component in result.scene}
        live = [
            points.get(get_key(track) or -1, track.estimate.point)
            for track in state.tracks
            if track.state is not TrackState.ENDED
        ]
        reach_m = RESOLUTION_SPACINGS * self._spacing_m
        self.suspects = [
            source
            for source in unlisted
            if confirmation.is_among_detectors(result, source)
            and (len(source.changes) > 1 or confirmation.is_overlapped(result, source))
            and (is_overdue(state, source) or not confirmation.may_be_passing(result, source))
            and all(math.dist(point, source.point) > reach_m for point in live)
        ]
        update_items(self._tables.geometry, state, self.suspects)

    def _is_accepted(self, track: Track) -> bool:
        return self._registry.find_acceptance(self._registry.get_incident(track)) is not None


def _set_key(result: SceneFit, source: Component, track: Track) -> None:
    result.scene[result.scene.index(source)] = replace(source, key=get_key(track))


def _get_time_s(change: Change) -> int:
    return (change.end or change.start)[1]


def _find_faulty_counters(result: SceneFit, track: Track) -> Component | None:
    """Return the fault or group that lifts the counter at which `track` adds most."""
    slot = int(track.signal.argmax())
    for rival in result.scene:
        is_high = rival.sign > 0 and rival.log_levels[-1] > ABSENT
        if rival.kind in (Kind.FAULT, Kind.GROUP) and slot in rival.members and is_high:
            return rival
    return None


def _may_be_source(result: SceneFit, rival: Component) -> bool:
    """Return whether the last change of `rival` is a rise whose counts do not exclude a source."""
    if rival.kind in (Kind.FAULT, Kind.GROUP):
        return rival.has_risen and rival.margin_nats < SUSPECT_NATS
    detectors, is_unseen = result.window.detectors, rival.log_levels[0] > ABSENT
    yard_nats = detectors.get_yard_nats(rival.point)
    return rival.kind is Kind.SHADOW and is_unseen and rival.margin_nats < SUSPECT_NATS + yard_nats


def _is_plateau(track: Track) -> bool:
    """Return whether `track` stands, and has overloaded all the counters that could locate it."""
    estimate = track.estimate
    is_own = track.state is TrackState.STANDING and track.citation is not None
    return is_own and estimate.saturated and not estimate.mode


def _measure_overlap(result: SceneFit, source: Component, track: Track) -> float:
    """Return the share of the squared signal of `track` that `source` can add.

    A wrong estimate can be far above the counts, so the signal is limited to the highest rates.
    """
    totals, exposures_s = result.window.readings[:2]
    signal = np.minimum(track.signal, (totals / exposures_s.clip(1)).max(axis=0))
    added = np.minimum(estimate_source(result, source).signal, signal)
    return float(added @ signal / (signal @ signal + 1e-30))
