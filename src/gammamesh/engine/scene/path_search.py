"""Improves the paths of the moving sources, beside whatever else the window holds.

A path that is fitted alone absorbs a part of any step near it. So the likeliest step is tried as a
standing source and as a faulty detector, with all paths refitted, and the best of those scenes
gives the paths. The step itself is left in the counts, where the tests of standing sources find it.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from gammamesh.engine.arrays import Floats
from gammamesh.engine.detection.screen import MARGIN_SPACINGS
from gammamesh.engine.geometry import Geometry, build_grid
from gammamesh.engine.pacing import is_behind
from gammamesh.engine.scene.path import KNOT_S, Path, build_standing_path
from gammamesh.engine.scene.path_fit import PathFit, PathScene, fit_paths
from gammamesh.engine.scene.path_window import PathWindow
from gammamesh.engine.scene.priors import Kind, Priors
from gammamesh.engine.tracking.course import Course

MAX_TRIAL_COUNT = 2
"""[spec] Of the likely steps in a scene."""

CELL_SPACINGS, TEMPLATE_SPACINGS = 0.4, 0.23
"""[tuned] The grid of a trial source's first position, and the blur of its template."""

PROPOSAL_SHARE = 0.42
"""[tuned] Of the cost of a source's arrival: the z^2 / 2 from which one is tried."""

MIN_OVERLAP_CPS = 0.1
"""[spec] For the CPU: no step is tried at a detector to which the paths add less."""

LIKELY_NATS = 3.0
"""[tuned] A step with this much evidence stays in the scene, so that no path turns towards it."""

RELIEF_NATS = 3.0 + math.log(8)
"""[tuned] Taken off the cost of a step: for the 8 s or so in which it may have begun, and so that
it is left whole in the counts by the time that it can alarm."""

BRANCH_AGES_S = 0, 3 * KNOT_S
"""[tuned] How long before its anchor a path may have turned."""

SPLICE_SPACINGS, SPLICE_LEAD_S = 2.5, 4 * KNOT_S
"""[tuned] A trial this close to a path may be its error, which began this long before the trial."""

MIN_TURN_SPACINGS = 0.2
"""[tuned] The steps of a fit reach a course that is closer to its path."""


def has_turned(geometry: Geometry, path: Path, course: Course) -> bool:
    distance_m = math.dist(path.get_point(course.time_s), course.point)
    return distance_m > MIN_TURN_SPACINGS * geometry.spacing_m + course.sd_m


class Solution(NamedTuple):
    """`paths` are fitted beside every likely step, and `subtracted` only beside the certain ones.

    `trials` are the likely steps, which add `steps_cps` [slots]. `gains` is each path's evidence
    by bin.
    """

    paths: list[Path]
    subtracted: list[Path]
    trials: list[Path]
    steps_cps: Floats
    gains: list[Floats]


class PathSearch:
    def __init__(self, geometry: Geometry, priors: Priors) -> None:
        self._geometry, self._priors = geometry, priors
        spacing_m = geometry.spacing_m
        step_m = max(CELL_SPACINGS * spacing_m, geometry.cell_m)
        self._points_m = build_grid(*geometry.build_axes(step_m, MARGIN_SPACINGS * spacing_m))
        self._templates: Floats | None = None
        self._peak_slots = np.zeros(0, np.int64)

    def improve_paths(
        self,
        window: PathWindow,
        paths: Sequence[Path],
        courses: Sequence[Course],
        trials: Sequence[Path],
    ) -> Solution:
        """Fit `paths` to `window`. Each may have turned to its item of `courses`.

        `trials` are those of the previous solution, as a start.
        """
        trials = [trial for trial in trials if trial.first_s < window.edges_s[-1]]
        scene = PathScene(window, self._priors[Kind.SOURCE], [*paths, *trials])
        for index in range(len(scene.paths)):
            scene = self._retime_onset(scene, index)
        if is_behind():
            fit = fit_paths(self._turn_paths(scene, courses))
            return self._build_solution(fit, fit, len(paths))
        fullest = fewer = fit_paths(scene)
        source = self._propose_source(fewer) if len(trials) < MAX_TRIAL_COUNT else None
        if source is not None:
            added = fewer.scene.replace_paths([*fewer.scene.paths, source])
            fullest = fit_paths(added)
        turned = self._turn_paths(scene, courses)
        if turned is not scene:
            fewer = max(fewer, fit_paths(turned), key=lambda fit: fit.nats)
        if fullest.nats < fewer.nats + LIKELY_NATS:
            fullest = fewer
        spliced = self._splice_trial(fullest.scene, len(paths))
        if spliced is not None and fullest.nats < spliced.nats + LIKELY_NATS:
            fullest = spliced
        certain = fullest
        for index in reversed(range(len(paths), len(fullest.scene.paths))):
            if index < len(scene.paths):
                others = certain.scene.paths[:index] + certain.scene.paths[index + 1 :]
                fewer = fit_paths(certain.scene.replace_paths(others))
            is_unlikely = certain is fullest and fullest.nats < fewer.nats + LIKELY_NATS
            fullest = fewer if is_unlikely else fullest
            certain = self._choose_scene(certain, fewer, index)
        return self._build_solution(fullest, certain, len(paths))

    def _build_solution(self, fullest: PathFit, certain: PathFit, path_count: int) -> Solution:
        steps_cps = np.zeros(self._geometry.slot_count)
        for rates_cps in fullest.scene.rates_cps[path_count:]:
            steps_cps += rates_cps[-1]
        subtracted = summary = fullest.summarize_paths()
        if certain is not fullest:
            # A step that is only likely must not widen the spreads, or they would hide it.
            spreads = [path.spreads for path in summary]
            subtracted = list(map(Path.replace_spreads, certain.summarize_paths(), spreads))
        gains = [fullest.scene.compute_gains(index) for index in range(path_count)]
        return Solution(summary, subtracted, fullest.scene.paths[path_count:], steps_cps, gains)

    def _turn_paths(self, scene: PathScene, courses: Sequence[Course]) -> PathScene:
        """Return `scene` with each path redirected to its course, where that lowers the cost."""
        for index, course in enumerate(courses):
            paths, path = list(scene.paths), scene.paths[index]
            assert path.anchor is not None
            for age_s in BRANCH_AGES_S * has_turned(self._geometry, path, course):
                paths[index] = path.redirect(course, path.anchor.time_s - age_s)
                scene = min(scene, scene.replace_paths(paths), key=lambda item: item.cost)
        return scene

    def _splice_trial(self, scene: PathScene, path_count: int) -> PathFit | None:
        """Return the fit in which the nearest path replaces the newest trial, if one is near.

        A path cannot be stepped across a detector, so one on its wrong side leaves such a trial.
        """
        *paths, trial = scene.paths
        if len(paths) < path_count:
            return None
        end_s = scene.window.edges_s.item(-1)
        offsets_m = trial.points_m[0] - [path.get_point(end_s) for path in paths[:path_count]]
        index = int(np.hypot(*offsets_m.T).argmin())
        if np.hypot(*offsets_m[index]) > SPLICE_SPACINGS * self._geometry.spacing_m:
            return None
        path = paths[index]
        shares = np.interp(path.knot_times_s, (trial.first_s - SPLICE_LEAD_S, end_s), (0, 1 / 2))
        paths[index] = path.replace_points(path.points_m + np.outer(shares, offsets_m[index]))
        return fit_paths(scene.replace_paths(paths))

    def _retime_onset(self, scene: PathScene, index: int) -> PathScene:
        """Return the scene in which path `index` begins at its likeliest edge.

        A first guess fits no second well, so a path is not cut beyond the time of its last fit.
        """
        paths, path, starts_s = list(scene.paths), scene.paths[index], scene.window.edges_s[:-1]
        is_allowed = np.ones(len(starts_s), bool)
        if path.anchor is not None:
            is_allowed = (starts_s >= path.origin_s) & (starts_s < path.anchor.time_s)
            is_allowed &= starts_s <= path.fitted_s
        if path.has_stood or path.first_s < starts_s[0] or not is_allowed.any():
            return scene
        nats = scene.compute_gains(index)[::-1].cumsum()[::-1]
        best = int(np.where(is_allowed, nats, -np.inf).argmax())
        if nats[best] <= nats[min(int(starts_s.searchsorted(path.first_s)), len(nats) - 1)]:
            return scene
        paths[index] = replace(path, first_s=starts_s.item(best))
        return scene.replace_paths(paths)

    def _choose_scene(self, standing: PathFit, fewer: PathFit, index: int) -> PathFit:
        """Return the fit with the standing source `index`, without it, or with a fault instead."""
        nats = standing.nats - self._priors[Kind.SOURCE].arrival_nats
        if nats + RELIEF_NATS < fewer.nats:
            return fewer
        scene, slot_count = standing.scene, self._geometry.slot_count
        rates_cps, first_s = scene.rates_cps[index], scene.paths[index].first_s
        slot = int((rates_cps * scene.weights).sum(axis=0).argmax())
        scene = scene.replace_paths(scene.paths[:index] + scene.paths[index + 1 :])
        fault = fit_paths(scene.add_step(first_s, rates_cps[-1] * (np.arange(slot_count) == slot)))
        fault_nats = fault.nats - self._priors[Kind.FAULT].arrival_nats - math.log(slot_count)
        return fault if fault_nats > nats else standing

    def _propose_source(self, fit: PathFit) -> Path | None:
        """Return the standing source with the highest score test, if it is worth a fit."""
        geometry, window = self._geometry, fit.scene.window
        if self._templates is None:
            squares_m2 = geometry.compute_squared_distances_m2(self._points_m)
            squares_m2 += (TEMPLATE_SPACINGS * geometry.spacing_m) ** 2
            self._templates = window.detectors.compute_flux(np.sqrt(squares_m2))
            self._peak_slots = self._templates.argmax(axis=1)
        rates_cps = np.max([cps.max(axis=0) for cps in fit.scene.rates_cps], axis=0)
        cells = np.flatnonzero(rates_cps[self._peak_slots] > MIN_OVERLAP_CPS)
        if not len(cells):
            return None
        (scores, informations), templates = fit.score_steps(), self._templates[cells].T
        scores, informations = scores @ templates, informations @ templates**2 + 1e-12
        nats = scores.clip(0) ** 2 / (2 * informations)
        onset, cell = divmod(int(nats.argmax()), nats.shape[1])
        if nats[onset, cell] < PROPOSAL_SHARE * self._priors[Kind.SOURCE].arrival_nats:
            return None
        x_m, y_m = self._points_m[cells[cell]].tolist()
        strength_cps = float(scores[onset, cell] / informations[onset, cell])
        first_s = window.edges_s.item(onset)
        return build_standing_path((x_m, y_m), strength_cps, first_s, geometry.slot_count)
