"""Searches for the best scene of one window.

There are two moves. A birth adds the component or change that best explains a residual peak. A
revision removes some of the scene and repeats births there, or places a mixture of sources. That
covers death, change of kind, split and merge.
Both end in a joint fit of all components, and are accepted on `SceneFit.nats`.
"""

import itertools
import math
from collections.abc import Collection, Iterator
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from gammamesh.engine.arrays import Point
from gammamesh.engine.pacing import is_behind
from gammamesh.engine.scene.components import UNEVEN_SCATTER_SD, Component
from gammamesh.engine.scene.fit import SceneFit, fit_scene, fit_seeded_scene, refine_fit
from gammamesh.engine.scene.priors import ABSENT, Kind
from gammamesh.engine.scene.proposals import (
    MASKED_PEAK_SIGMAS,
    NEIGHBOR_SPACINGS,
    PEAK_SPACINGS,
    SCREEN_SPACINGS,
    Peak,
    Proposer,
    bisect_source,
)
from gammamesh.engine.scene.state import Rejection
from gammamesh.engine.scene.time_axis import MIN_RAMP_S
from gammamesh.engine.scene.window import Window

MAX_FIT_COUNT = 400
"""[spec] A review starts no further move after this many fits."""

RESERVED_FIT_COUNTS = 200, 1000
"""[spec] Revisions leave the first to the births and the estimates, which cannot wait. Those that
can give no rise its track leave the second, so that known sources never delay a new one."""

ITERATION_COUNT, PEAK_COUNT, MAX_BIRTH_COUNT, MAX_REVISION_COUNT = 10, 3, 8, 2
"""[tuned] The steps of a fit, the peaks tried for a birth, and the moves of a review. New ones,
and sources without a key, are revised beyond that count."""

MAX_COMPONENT_COUNT = 24
"""[spec] Of the components that one move refits. The detectors there cannot resolve more."""

MAX_REBUILT_COUNT, MAX_SPLIT_COUNT = 3, 3
"""[tuned] The most neighbors that a revision rebuilds, and the most parts of a split source."""

MIN_GAIN_NATS, HYSTERESIS_NATS = 0.3, 7.0
"""[tuned] A revision must gain the first, and the second for each source that loses its key."""

MARGIN_LIMIT_NATS, UNEVEN_MARGIN_NATS = 15.0, 12.0
"""[tuned] A rival that must trail by more is not fitted. An uneven source never leads by more."""

DECISIVE_NATS = 3.0
"""[tuned] A rival with this gain replaces a component, so the other ones need only be compared
with that rival."""

MAX_GAIN_RATIO = 3.0
"""[tuned] A birth gains at most this multiple of the z^2 / 2 of its peak."""

AGE_MARGIN_NATS, MIN_MARGIN_NATS, RIVAL_MARGIN_NATS = 30.0, 2.0, 20.0
"""[tuned] A component is revised again after its age, times its margin over the first. That margin
counts as at least the second for a source, and the third for anything else."""

MIN_AGE_S = 8
"""[tuned] A younger source may be a burst, or the start of a passage. It is revised only once."""

SETTLED_AGE_RATIO = 2.0
"""[tuned] An even component that no rival comes near is revised after this multiple of its age."""

IDENTITY_SPACINGS = 1.0
"""[tuned] A rebuilt source inherits a key from within this distance, or farther in a split."""

SUSPECT_NATS = 6.0
"""[spec] A source that lacks less than this is a suspect."""

SUSPECT_SIGMAS = 4.6
"""[tuned] A suspect needs this z, for the search over time or the skew of an uneven source's
scatter, unless it arrived with an even source. No other birth with less can pay for its prior."""

URGENT_SIGMAS = 4.5
"""[tuned] An unexplained rise with this z is reviewed as often as a source of its age."""

RETRY_S, RETRY_SHARE, MAX_RETRY_NATS = 32, 0.2, 20.0
"""[tuned] A rejected peak waits this long, and unless it is a suspect this share of its age, or
until its z^2 grows by the nats that it lacked."""


class Start(NamedTuple):
    """A `scene` from which a revision repeats births, if it `has_births`, but not of that kind.

    If it `is_absent`, the revised component's presence differs.
    """

    scene: list[Component]
    excluded_kind: Kind | None
    is_absent: bool
    has_births: bool = True


class Search:
    """One review of `window`. Sources with `fixed_keys` cannot be removed.

    Revisions leave RESERVED_FIT_COUNTS of `spare_fit_count`. An engine that is behind tries only
    the highest peak, and revises only one component that is new or lacks a track.
    `previous_s` is the end of the last window in which this scene was searched, and becomes 0 once
    the scene changes.
    Afterwards, `rises_s` are the onsets of the rises with URGENT_SIGMAS that are unexplained, and
    `is_complete` is whether the births came to an end, so that the scene describes the counts.
    """

    def __init__(
        self,
        window: Window,
        proposer: Proposer,
        rejections: list[Rejection],
        fixed_keys: Collection[int],
        spare_fit_count: float = math.inf,
        previous_s: int = 0,
    ) -> None:
        self._spare_fit_count, self.previous_s = spare_fit_count, previous_s
        self._window, self._proposer, self._fixed_keys = window, proposer, fixed_keys
        self._time_s, self._spacing_m = window.axis.end_s, window.detectors.spacing_m
        self.rejections = [item for item in rejections if item.until_s > self._time_s]
        self._has_expired_rise = any(
            item.sigmas > 0 and item.until_s <= self._time_s for item in rejections
        )
        self.rises_s: list[int] = []
        self.is_complete = False

    def improve_scene(self, scene: list[Component], iteration_count: int) -> SceneFit:
        """Return the best fit, after `iteration_count` steps from `scene` and the due moves."""
        fit = fit_seeded_scene(self._window, scene, iteration_count, ITERATION_COUNT)
        if any(component.due_s == 0 for component in scene):
            self.previous_s = 0
        for _ in range(MAX_BIRTH_COUNT):
            self.rises_s = []
            grown = self._explain_peak(fit)
            if grown is None:
                self.is_complete = True
                break
            fit = grown
            if self._window.work.fit_count > MAX_FIT_COUNT:
                break
        for count in range(2 * MAX_BIRTH_COUNT if self.is_complete else 0):
            due = [c for c in fit.scene if c.due_s <= self._time_s and self._is_relevant(fit, c)]
            new = [c for c in due if c.due_s == 0 or (c.is_active_source and not c.key)]
            untracked = [c for c in new if c.has_risen and not c.key]
            fit_count = self._window.work.fit_count
            is_spare = self._spare_fit_count - fit_count > RESERVED_FIT_COUNTS[1]
            if (
                not (new or (due and count < MAX_REVISION_COUNT))
                or not (is_spare or untracked)
                or fit_count > min(self._spare_fit_count - RESERVED_FIT_COUNTS[0], MAX_FIT_COUNT)
                or (is_behind() and (count or not new))
            ):
                break
            candidates = (new or due) if is_spare else untracked
            fit = self._revise(fit, min(candidates, key=lambda c: c.due_s))
        return fit

    def _is_relevant(self, fit: SceneFit, component: Component) -> bool:
        """Return whether `component` is a source, could be one, or could take one's counts."""
        reach_m = NEIGHBOR_SPACINGS * self._spacing_m
        return component.has_risen or any(
            c.kind is Kind.SOURCE and math.dist(c.point, component.point) < reach_m
            for c in fit.scene
        )

    def _accept_move(self, fit: SceneFit, local: SceneFit, rival: SceneFit) -> SceneFit | None:
        """Return `fit` with the scene of `rival` in place of that of `local`, if that gains."""
        if local is not fit:
            rival = SceneFit(self._window, [*local.window.frozen, *rival.scene])
        return self._accept_fit(fit, rival) if self._measure_gain(fit, rival) > 0 else None

    def _explain_peak(self, fit: SceneFit) -> SceneFit | None:
        """Return `fit` after the birth at the highest peak that has one which gains."""
        peak_count = 1 if is_behind() else PEAK_COUNT
        peaks = self._proposer.list_peaks(
            fit, None, 0 if self._has_expired_rise else self.previous_s
        )
        for peak in itertools.islice(peaks, peak_count):
            if peak.sigmas > URGENT_SIGMAS:
                self.rises_s.append(self._window.axis.edges_s.item(peak.bin_index))
            if self._is_rejected(peak):
                continue
            if abs(peak.sigmas) < SUSPECT_SIGMAS and not self._is_onset(fit, peak):
                self._store_rejection(peak, SUSPECT_SIGMAS, None)  # as most peaks of noise are
                continue
            local = fit.localize_fit(peak.point)
            best, source = self._fit_births(local, peak, None, 0.0, ABSENT, is_new=True)
            if best and best.nats > local.nats and (grown := self._accept_move(fit, local, best)):
                return grown
            self._reject_peak(peak, local, best, source)
        return None

    def _add_best_birth(
        self,
        fit: SceneFit,
        center: Point,
        excluded_kind: Kind | None,
        min_gain: float,
        floor_nats: float,
    ) -> SceneFit | None:
        """Return the best fitted birth near `center` that may gain `min_gain`."""
        best = None
        for peak in itertools.islice(self._proposer.list_peaks(fit, center), PEAK_COUNT):
            if MAX_GAIN_RATIO * peak.sigmas**2 / 2 + fit.pending_nats < min_gain:
                break
            if abs(peak.sigmas) < SUSPECT_SIGMAS and not self._is_onset(fit, peak):
                continue
            grown, _ = self._fit_births(fit, peak, excluded_kind, min_gain, floor_nats)
            if grown is not None and (best is None or grown.nats > best.nats):
                best = grown
            if grown is not None and grown.nats > fit.nats:
                break
        return best

    def _reject_peak(
        self, peak: Peak, fit: SceneFit, best: SceneFit | None, source: SceneFit | None
    ) -> None:
        """Record that `best` was the best fit of `peak`, and `source` that with a source."""
        lacking_nats = abs(fit.nats - best.nats) if best else SUSPECT_NATS
        squares = peak.sigmas**2 + min(lacking_nats, MAX_RETRY_NATS)
        is_close = source is not None and source.nats > fit.nats - SUSPECT_NATS
        sources = [c for c in (*fit.window.frozen, *fit.scene) if c.is_active_source]
        is_even = all(c.scatter_sd <= UNEVEN_SCATTER_SD for c in sources)
        min_sigmas = MASKED_PEAK_SIGMAS if self._is_onset(fit, peak) and is_even else SUSPECT_SIGMAS
        suspect = source.scene[-1] if source and is_close and peak.sigmas > min_sigmas else None
        self._store_rejection(peak, math.sqrt(squares), suspect)

    def _store_rejection(self, peak: Peak, sigmas: float, suspect: Component | None) -> None:
        age_s = self._time_s - self._window.axis.edges_s.item(peak.bin_index)
        is_tried = sigmas > SUSPECT_SIGMAS and not suspect
        until_s = self._time_s + max(RETRY_S, int(RETRY_SHARE * age_s) * is_tried)
        self.rejections = [item for item in self.rejections if not self._is_same(peak, item)]
        sigmas = math.copysign(sigmas, peak.sigmas)
        self.rejections.append(Rejection(peak.point, sigmas, until_s, suspect))

    def _is_onset(self, fit: SceneFit, peak: Peak) -> bool:
        """Return whether `peak` is a rise in the second of a source's change."""
        time_s, scene = self._window.axis.edges_s[peak.bin_index], (*fit.window.frozen, *fit.scene)
        return peak.sigmas > 0 and any(c.is_active_source and c.changed_s == time_s for c in scene)

    def _fit_births(
        self,
        fit: SceneFit,
        peak: Peak,
        excluded_kind: Kind | None,
        min_gain: float,
        floor_nats: float,
        *,
        is_new: bool = False,
    ) -> tuple[SceneFit | None, SceneFit | None]:
        """Return the best fit that explains `peak`, and the one with a further source there.

        At a peak that `is_new`, that source is fitted even if it trails by SUSPECT_NATS. A fit that
        cannot reach `floor_nats` is only the start of a further birth, so it need not converge.
        """
        best, source, best_nats = None, None, fit.nats + min_gain
        pending_nats = 0.0 if is_new else fit.pending_nats  # the gains are those after that step
        for gain, scene in self._proposer.list_proposals(fit, peak, excluded_kind):
            is_source = len(scene) > len(fit.scene) and scene[-1].is_active_source
            target_nats = best_nats - SUSPECT_NATS * (is_new and is_source)
            has_room = len(scene) <= MAX_COMPONENT_COUNT
            if fit.nats + pending_nats + gain > target_nats and has_room:
                fitted = fit_scene(fit.window, scene, ITERATION_COUNT, max(target_nats, floor_nats))
                best = fitted if best is None or fitted.nats > best.nats else best
                source, best_nats = fitted if is_source else source, max(best_nats, best.nats)
        return best, source

    def _is_same(self, peak: Peak, rejection: Rejection) -> bool:
        is_near = math.dist(peak.point, rejection.point) < PEAK_SPACINGS * self._spacing_m
        return is_near and peak.sigmas * rejection.sigmas > 0

    def _is_rejected(self, peak: Peak) -> bool:
        return any(
            self._is_same(peak, item) and abs(peak.sigmas) < abs(item.sigmas)
            for item in self.rejections
        )

    def _revise(self, whole: SceneFit, component: Component) -> SceneFit:
        """Return the best of `whole` and the rivals of `component`, and set when that is due."""
        fit = whole.localize_fit(component.point)
        best, gain, margin = fit, MIN_GAIN_NATS, component.margin_nats
        if not (component.key and component.due_s and _is_unrivalled(component, margin)):
            best, gain, margin = self._compare_rivals(fit, component)
        for rival in self._fit_mixtures(fit, component):
            if (rival_gain := self._measure_gain(fit, rival)) > gain + MIN_GAIN_NATS:
                best, gain = rival, rival_gain
        delay_s = (self._time_s - component.changed_s) * _compute_age_ratio(component, margin)
        due_s = max(self._time_s + max(math.ceil(delay_s), 1), component.changed_s + MIN_AGE_S)
        revised = replace(component, due_s=due_s, margin_nats=min(margin, AGE_MARGIN_NATS))
        whole.scene = [revised if c is component else c for c in whole.scene]
        if best is fit:
            return whole
        if matches := self._match_components(fit.scene, best.scene):  # only a better optimum
            for index, match in enumerate(matches):
                old = revised if match is component else match
                best.scene[index] = replace(
                    best.scene[index], due_s=old.due_s, margin_nats=old.margin_nats
                )
        return self._accept_move(whole, fit, best) or whole

    def _compare_rivals(self, fit: SceneFit, component: Component) -> tuple[SceneFit, float, float]:
        """Return the best rival of `component` or else `fit`, its gain, and the margin.

        Only the best rival, and the best one that lacks `component`, can change the result. So each
        fit raises the floor below which the later ones are not pursued (branch and bound).
        """
        best, gain, margin, floor_nats = fit, MIN_GAIN_NATS, math.inf, ABSENT
        limit_nats = MARGIN_LIMIT_NATS - _get_hysteresis_nats(component)

        def record_rival(rival: SceneFit, is_absent: bool) -> None:
            nonlocal best, gain, margin, floor_nats
            if (rival_gain := self._measure_gain(fit, rival)) > gain:
                best, gain = rival, rival_gain
                if gain > DECISIVE_NATS and not self._match_components(fit.scene, rival.scene):
                    floor_nats = fit.nats + gain
            if is_absent or self._lacks_source(rival, component):
                margin = min(margin, fit.nats - rival.nats)

        def get_floor_nats(start: Start) -> float:
            has_margin = start.is_absent or (component.is_active_source and not component.key)
            return max(floor_nats, fit.nats - has_margin * min(max(margin, 0), limit_nats))

        starts, bases = list(self._list_starts(fit, component)), []
        for start in starts:
            first = SceneFit(fit.window, start.scene)
            is_ending = component.key and not component.is_active_source  # its track may follow
            target_nats = ABSENT if is_ending else get_floor_nats(start)
            refined = refine_fit(first, ITERATION_COUNT // 2, target_nats)
            record_rival(refined, start.is_absent)
            # Neighbors that cannot stand in for `component` are only distorted by that attempt.
            bases.append(refined if refined.nats > (first.nats + target_nats) / 2 else first)
        if floor_nats > ABSENT:
            return best, gain, margin  # the next review tries the peaks that it leaves
        for start, rival in zip(starts, bases, strict=True):
            # A start gets one more birth than it has fewer changes than `fit`.
            birth_count = _count_changes(fit.scene) - _count_changes(start.scene) + 1
            for remaining_count in range(birth_count * start.has_births, 0, -1):
                own_floor_nats = get_floor_nats(start)
                min_gain = max(own_floor_nats - rival.nats, 0) / remaining_count
                grown = self._add_best_birth(
                    rival, component.point, start.excluded_kind, min_gain, own_floor_nats
                )
                if grown is None:
                    if start.is_absent:
                        margin = min(margin, max(limit_nats, min_gain / 4))
                    break
                record_rival(rival := grown, start.is_absent)
                if self._match_components(fit.scene, rival.scene):
                    break  # the births of this review have tried the peaks of `fit`
        return best, gain, margin

    def _lacks_source(self, fit: SceneFit, source: Component) -> bool:
        """Return whether `source` is an active one, and `fit` has none in its stead."""
        reach_m = NEIGHBOR_SPACINGS * self._spacing_m
        return source.is_active_source and not any(
            c.is_active_source and math.dist(c.point, source.point) < reach_m for c in fit.scene
        )

    def _list_starts(self, fit: SceneFit, component: Component) -> Iterator[Start]:
        """Yield the scene without `component`, its neighbors too, each change, or its last level.

        No decision depends on the kind of a visit that has ended, so no births replace one. A
        source that has risen again may be two, whose misfit its untracked neighbors then are.
        """
        has_births = not _is_past_visit(component)
        others, reach_m = (
            [c for c in fit.scene if c is not component],
            NEIGHBOR_SPACINGS * self._spacing_m,
        )
        if component.key not in self._fixed_keys:
            yield Start(others, component.kind, True, has_births)
        group = [] if component.key else self._list_coincident(fit, component)
        kept = [c for c in fit.scene if c.anchor or math.dist(c.point, component.point) > reach_m]
        kept = [c for c in kept if c.key or c not in group]
        if 1 < len(fit.scene) - len(kept) + bool(component.anchor) <= MAX_REBUILT_COUNT + 1:
            yield Start(kept, None, False, has_births)
        changes, log_levels = component.changes, component.log_levels
        for index in range(1, len(changes)):
            fewer = changes[:index] + changes[index + 1 :]
            joined = replace(component, changes=fewer, log_levels=np.delete(log_levels, index + 1))
            is_end = index + 1 == len(changes) and log_levels[-1] == ABSENT
            yield Start([*others, replace(joined, due_s=0)], None, is_end)
        if len(changes) > 1 and log_levels[-1] > ABSENT:
            ended = replace(component, log_levels=np.append(log_levels[:-1], ABSENT), due_s=0)
            yield Start([*others, ended], component.kind, True)
        if len(changes) > 2 and component.is_active_source and component.has_risen:
            kept = [c for c in others if c.key or math.dist(c.point, component.point) > reach_m]
            yield Start([*kept, *_split_stays(component)], None, False)

    def _fit_mixtures(self, fit: SceneFit, component: Component) -> Iterator[SceneFit]:
        """Yield the fits in which other sources replace `component`, and what arrived with it."""
        if not (replaced := self._list_coincident(fit, component)):
            return
        others = [c for c in fit.scene if c not in replaced]
        mixtures = self._proposer.list_mixtures(fit, replaced)
        max_count = min(len(replaced) + MAX_SPLIT_COUNT - 1, MAX_COMPONENT_COUNT - len(others))
        for sources in list(itertools.islice(mixtures, max(max_count, 0)))[-MAX_SPLIT_COUNT:]:
            if component.is_uneven or not self._match_components(replaced, sources):
                yield fit_scene(fit.window, others + sources, 2 * ITERATION_COUNT, fit.nats)
        if component.is_uneven and max_count > len(replaced):
            scene = [c for c in fit.scene if c is not component]
            scene += bisect_source(fit.window, component)
            yield fit_scene(fit.window, scene, 2 * ITERATION_COUNT, fit.nats)

    def _list_coincident(self, fit: SceneFit, component: Component) -> list[Component]:
        """Return `component` and the nearest rises at its time, if sources could replace it."""
        if component.anchor or not component.is_single_rise:
            return []
        edges_s = self._window.axis.edges_s

        def is_coincident(other: Component) -> bool:
            first, last = edges_s.searchsorted([other.changed_s, component.changed_s], "right")
            return abs(other.changed_s - component.changed_s) <= MIN_RAMP_S or abs(first - last) < 2

        rises = [c for c in fit.scene if c.is_single_rise and is_coincident(c) and not c.anchor]
        rises.sort(key=lambda c: math.dist(c.point, component.point))
        return rises[: MAX_REBUILT_COUNT + 1]

    def _match_components(self, old: list[Component], new: list[Component]) -> list[Component]:
        """Return the item of `old` for each of `new`, or none if they differ in more than a fit."""
        reach_m = SCREEN_SPACINGS * self._spacing_m
        matches = [
            one
            for other in new
            for one in old
            if (one.kind, one.changes, one.members) == (other.kind, other.changes, other.members)
            and one.is_active_source == other.is_active_source
            and math.dist(one.point, other.point) < reach_m
        ]
        return matches if len(set(matches)) == len(matches) == len(old) == len(new) else []

    def _inherit_keys(self, old: list[Component], new: list[Component]) -> list[Component]:
        """Give each key that `new` lacks to the nearest source without one."""
        new, keys = list(new), {c.key for c in new}
        is_split = sum(c.is_active_source for c in new) > sum(c.is_active_source for c in old)
        reach = NEIGHBOR_SPACINGS if is_split else IDENTITY_SPACINGS
        pairs = sorted(
            (math.dist(lost.point, other.point), lost.key, index)
            for lost in old
            if lost.key and lost.key not in keys
            for index, other in enumerate(new)
            if other.kind is Kind.SOURCE
            and other.has_arrived
            and (
                other.is_active_source == lost.is_active_source
                or other.changes[0] == lost.changes[0]
            )
        )
        for distance_m, key, index in pairs:
            is_free = not new[index].key and key not in keys
            if is_free and distance_m < reach * self._spacing_m:
                new[index] = replace(new[index], key=key)
                keys.add(key)
        return new

    def _measure_gain(self, fit: SceneFit, rival: SceneFit) -> float:
        """No birth can date an arrival within a bin, so a tracked source keeps such a time."""
        kept = {c.key: c.changes[0] for c in self._inherit_keys(fit.scene, rival.scene)}
        for c in fit.scene:
            is_dated = not c.key or c.changes[0][0] in self._window.axis.edge_set_s
            if not is_dated and kept.get(c.key, c.changes[0]) != c.changes[0]:
                return ABSENT
        lost = [c.key for c in fit.scene if c.key and c.key not in kept and c.is_active_source]
        if any(key in self._fixed_keys for key in lost):
            return ABSENT
        return rival.nats - fit.nats - HYSTERESIS_NATS * len(lost)

    def _accept_fit(self, fit: SceneFit, rival: SceneFit) -> SceneFit:
        """Return `rival` with inherited keys. The neighbors of what has changed become due."""
        self.previous_s, changed = 0, [c.point for c in rival.scene if c.due_s == 0]
        reach_m = NEIGHBOR_SPACINGS * self._spacing_m
        rival.scene = [
            replace(
                c,
                due_s=min(c.due_s, max(self._time_s, c.changed_s + MIN_AGE_S)),
                margin_nats=min(c.margin_nats, 0.0) if c.key else c.margin_nats,
            )
            if any(math.dist(c.point, point) < reach_m for point in changed)
            else c
            for c in self._inherit_keys(fit.scene, rival.scene)
        ]
        return rival


def _count_changes(scene: list[Component]) -> int:
    return sum(len(component.changes) for component in scene)


def _split_stays(source: Component) -> list[Component]:
    """Return a source that ends at the last but one change of `source`, and one that follows it.

    A birth would prefer a further change of the first, because that has not ended yet.
    """
    changes, log_levels = source.changes, source.log_levels
    first = replace(source, changes=changes[:-1], log_levels=np.append(log_levels[:-2], ABSENT))
    second = replace(source, changes=changes[-1:], log_levels=np.array([ABSENT, log_levels[-1]]))
    return [replace(first, due_s=0), replace(second, key=0, anchor=None, due_s=0)]


def _is_past_visit(component: Component) -> bool:
    """Return whether `component` is a source that has come and gone, and has no track."""
    is_source = component.kind is Kind.SOURCE and component.has_arrived
    return is_source and not (component.is_active_source or component.key)


def _get_hysteresis_nats(component: Component) -> float:
    """Return what a rival must gain to replace `component`. A changed source keeps its key."""
    return HYSTERESIS_NATS * (bool(component.key) and len(component.changes) == 1)


def _is_unrivalled(component: Component, margin_nats: float) -> bool:
    return margin_nats + _get_hysteresis_nats(component) >= MARGIN_LIMIT_NATS


def _compute_age_ratio(component: Component, margin_nats: float) -> float:
    """Return the time to the next revision of `component`, relative to its age."""
    lead = margin_nats + _get_hysteresis_nats(component)
    lead = max(lead, MIN_MARGIN_NATS if component.is_active_source else RIVAL_MARGIN_NATS)
    if _is_past_visit(component):
        return SETTLED_AGE_RATIO
    if component.is_uneven:
        return min(lead, UNEVEN_MARGIN_NATS) / AGE_MARGIN_NATS
    if _is_unrivalled(component, margin_nats):
        return SETTLED_AGE_RATIO
    return lead / (
        MARGIN_LIMIT_NATS if component.key and component.is_active_source else AGE_MARGIN_NATS
    )
