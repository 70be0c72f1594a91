"""Searches for the best scene of one window.

There are two moves. A birth adds the component or change that best explains a residual peak. A
revision removes some of the scene and repeats births there, or places a mixture of sources. That
covers death, change of kind, split and merge.
Both end in a joint fit of all components, and are accepted on `SceneFit.nats`.
"""

import itertools
import math
from collections.abc import Collection, Iterator

import numpy as np
from msgspec.structs import replace

from gammamesh.engine.arrays import Point
from gammamesh.engine.pacing import is_behind
from gammamesh.engine.scene.components import UNEVEN_SCATTER_SD, Component
from gammamesh.engine.scene.fit import SceneFit, fit_scene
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

ITERATION_COUNT, PEAK_COUNT, MAX_BIRTH_COUNT, MAX_REVISION_COUNT = 10, 3, 8, 2
"""[tuned] The steps of a fit, the peaks tried for a birth, and the moves of a review. New ones,
and sources without a key, are revised beyond that count."""

MAX_COMPONENT_COUNT = 24
"""[spec] Bounds the cost of a fit, and the size of a checkpoint."""

MAX_REBUILT_COUNT, MAX_SPLIT_COUNT = 3, 3
"""[tuned] The most neighbors that a revision rebuilds, and the most parts of a split source."""

MIN_GAIN_NATS, HYSTERESIS_NATS = 0.3, 7.0
"""[tuned] A revision must gain the first, and the second for each source that loses its key."""

MARGIN_LIMIT_NATS, UNEVEN_MARGIN_NATS = 15.0, 12.0
"""[tuned] A rival that must trail by more is not fitted. An uneven source never leads by more."""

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


class Search:
    """One review of `window`. Sources with `fixed_keys` cannot be removed.

    No revision starts after `max_fit_count` fits. An engine that is behind tries only the highest
    peak, and revises only one component that is new or lacks a track.
    Afterwards, `rises_s` are the onsets of the rises with URGENT_SIGMAS that are unexplained, and
    `is_complete` is whether the births came to an end, so that the scene describes the counts.
    """

    def __init__(
        self,
        window: Window,
        proposer: Proposer,
        rejections: list[Rejection],
        fixed_keys: Collection[int],
        max_fit_count: float = MAX_FIT_COUNT,
    ) -> None:
        self._max_fit_count = max_fit_count
        self._window, self._proposer, self._fixed_keys = window, proposer, fixed_keys
        self._time_s, self._spacing_m = window.axis.end_s, window.detectors.spacing_m
        self.rejections = [item for item in rejections if item.until_s > self._time_s]
        self.rises_s: list[int] = []
        self.is_complete = False

    def improve_scene(self, scene: list[Component], iteration_count: int) -> SceneFit:
        """Return the best fit, after `iteration_count` steps from `scene` and the due moves."""
        fit = fit_scene(self._window, scene, iteration_count)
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
            if (
                not (new or (due and count < MAX_REVISION_COUNT))
                or self._window.work.fit_count > self._max_fit_count
                or (is_behind() and (count or not new))
            ):
                break
            fit = self._revise(fit, min(new or due, key=lambda c: c.due_s))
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
        for peak in itertools.islice(self._proposer.list_peaks(fit, None), peak_count):
            if peak.sigmas > URGENT_SIGMAS:
                self.rises_s.append(self._window.axis.edges_s.item(peak.bin_index))
            if self._is_rejected(peak):
                continue
            if abs(peak.sigmas) < SUSPECT_SIGMAS and not self._is_onset(fit, peak):
                self._store_rejection(peak, SUSPECT_SIGMAS, None)  # as most peaks of noise are
                continue
            local = fit.localize_fit(peak.point)
            best, source = self._fit_births(local, peak, None, 0.0, is_new=True)
            if best and best.nats > local.nats and (grown := self._accept_move(fit, local, best)):
                return grown
            self._reject_peak(peak, local, best, source)
        return None

    def _add_best_birth(
        self, fit: SceneFit, center: Point, excluded_kind: Kind | None, min_gain: float
    ) -> SceneFit | None:
        """Return the best fitted birth near `center` that may gain `min_gain`."""
        best = None
        for peak in itertools.islice(self._proposer.list_peaks(fit, center), PEAK_COUNT):
            grown = self._fit_births(fit, peak, excluded_kind, min_gain, is_new=False)[0]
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
        *,
        is_new: bool,
    ) -> tuple[SceneFit | None, SceneFit | None]:
        """Return the best fit that explains `peak`, and the one with a further source there.

        At a peak that `is_new`, that source is fitted even if it trails by SUSPECT_NATS.
        """
        best, source, best_nats = None, None, fit.nats + min_gain
        for gain, scene in self._proposer.list_proposals(fit, peak, excluded_kind):
            is_source = len(scene) > len(fit.scene) and scene[-1].is_active_source
            target_nats = best_nats - SUSPECT_NATS * (is_new and is_source)
            has_room = len(scene) + len(fit.window.frozen) <= MAX_COMPONENT_COUNT
            if fit.nats + gain > target_nats and has_room:
                fitted = fit_scene(fit.window, scene, ITERATION_COUNT, target_nats)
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
        best, gain, margin = fit, MIN_GAIN_NATS, math.inf
        for scene, excluded_kind, is_absent in self._list_starts(fit, component):
            rivals, bound = self._rebuild(fit, scene, component.point, excluded_kind)
            for rival in rivals:
                if (rival_gain := self._measure_gain(fit, rival)) > gain:
                    best, gain = rival, rival_gain
                bound = min(bound, fit.nats - rival.nats)
                if self._lacks_source(rival, component):
                    margin = min(margin, fit.nats - rival.nats)
            margin = min(margin, bound) if is_absent else margin
        for rival in self._fit_mixtures(fit, component):
            if (rival_gain := self._measure_gain(fit, rival)) > gain + MIN_GAIN_NATS:
                best, gain = rival, rival_gain
        lead = margin + HYSTERESIS_NATS * bool(component.key)
        lead = max(lead, MIN_MARGIN_NATS if component.is_active_source else RIVAL_MARGIN_NATS)
        lead = min(lead, UNEVEN_MARGIN_NATS if component.is_uneven else AGE_MARGIN_NATS)
        is_settled = margin >= MARGIN_LIMIT_NATS and not component.is_uneven
        age_ratio = SETTLED_AGE_RATIO if is_settled else lead / AGE_MARGIN_NATS
        delay_s = (self._time_s - component.changed_s) * age_ratio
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

    def _lacks_source(self, fit: SceneFit, source: Component) -> bool:
        """Return whether `source` is an active one, and `fit` has none in its stead."""
        reach_m = NEIGHBOR_SPACINGS * self._spacing_m
        return source.is_active_source and not any(
            c.is_active_source and math.dist(c.point, source.point) < reach_m for c in fit.scene
        )

    def _list_starts(
        self, fit: SceneFit, component: Component
    ) -> Iterator[tuple[list[Component], Kind | None, bool]]:
        """Yield the scene without `component`, its neighbors too, each change, or its last level.

        With each come the kind that may not be born again, and whether its presence differs.
        """
        others, reach_m = (
            [c for c in fit.scene if c is not component],
            NEIGHBOR_SPACINGS * self._spacing_m,
        )
        if component.key not in self._fixed_keys:
            yield others, component.kind, True
        group = [] if component.key else self._list_coincident(fit, component)
        kept = [c for c in fit.scene if c.anchor or math.dist(c.point, component.point) > reach_m]
        kept = [c for c in kept if c.key or c not in group]
        if 1 < len(fit.scene) - len(kept) + bool(component.anchor) <= MAX_REBUILT_COUNT + 1:
            yield kept, None, False
        changes, log_levels = component.changes, component.log_levels
        for index in range(1, len(changes)):
            fewer = changes[:index] + changes[index + 1 :]
            joined = replace(component, changes=fewer, log_levels=np.delete(log_levels, index + 1))
            is_end = index + 1 == len(changes) and log_levels[-1] == ABSENT
            yield [*others, replace(joined, due_s=0)], None, is_end
        if len(changes) > 1 and log_levels[-1] > ABSENT:
            ended = replace(component, log_levels=np.append(log_levels[:-1], ABSENT), due_s=0)
            yield [*others, ended], component.kind, True

    def _rebuild(
        self, fit: SceneFit, scene: list[Component], center: Point, excluded_kind: Kind | None
    ) -> tuple[list[SceneFit], float]:
        """Return the fits of `scene` after each birth, and how far the untried ones trail `fit`.

        It gets one more birth than it has fewer changes than `fit`.
        """
        rivals = [fit_scene(fit.window, scene, ITERATION_COUNT // 2)]
        removed_count = sum(len(c.changes) for c in fit.scene) - sum(len(c.changes) for c in scene)
        for remaining_count in range(removed_count + 1, 0, -1):
            min_gain = max(fit.nats - rivals[-1].nats - MARGIN_LIMIT_NATS, 0) / remaining_count
            grown = self._add_best_birth(rivals[-1], center, excluded_kind, min_gain)
            if grown is None:
                return rivals, max(MARGIN_LIMIT_NATS, min_gain / 4)
            rivals.append(grown)
        return rivals, math.inf

    def _fit_mixtures(self, fit: SceneFit, component: Component) -> Iterator[SceneFit]:
        """Yield the fits in which other sources replace `component`, and what arrived with it."""
        if not (replaced := self._list_coincident(fit, component)):
            return
        others = [c for c in fit.scene if c not in replaced]
        mixtures = self._proposer.list_mixtures(fit, replaced)
        max_count = min(
            len(replaced) + MAX_SPLIT_COUNT - 1,
            MAX_COMPONENT_COUNT - len(others) - len(fit.window.frozen),
        )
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
        changed = [c.point for c in rival.scene if c.due_s == 0]
        reach_m = NEIGHBOR_SPACINGS * self._spacing_m
        rival.scene = [
            replace(c, due_s=min(c.due_s, max(self._time_s, c.changed_s + MIN_AGE_S)))
            if any(math.dist(c.point, point) < reach_m for point in changed)
            else c
            for c in self._inherit_keys(fit.scene, rival.scene)
        ]
        return rival
