"""Scores past seconds again, in a second engine that gets all their readings on time."""

import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import Protocol

import numpy as np
from msgspec.structs import replace

from gammamesh.engine.arrays import Counts, Floats
from gammamesh.engine.background.changes import Change, ChangeKind
from gammamesh.engine.background.history import FINE_PAGE_COUNT
from gammamesh.engine.background.readings import PAGE_S, ReadingStore
from gammamesh.engine.background.smoother import EXCESS, P_EE
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.incidents.association import BORDER_MARGIN
from gammamesh.engine.incidents.events import CONFIRMATION_DELAY_S
from gammamesh.engine.incidents.lifecycle import LISTED_STATES, Incident, State
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.scene.state import SceneState
from gammamesh.engine.second_review import SecondReview
from gammamesh.engine.state.codec import encode_state
from gammamesh.engine.state.structures import EngineState
from gammamesh.engine.tracking.track import Track, TrackState
from gammamesh.engine.tracking.track_changes import assume_estimate

SCENE_FIT_SHARE = 0.25
"""[spec] The CPU time of a fit of the scene, over that of a fit of the history with its tests."""


class Engine(Protocol):
    @property
    def review(self) -> SecondReview: ...

    def add_counts(self, first_s: int, counts: Counts) -> None: ...

    def find_next_review_s(self, last_s: int) -> int: ...

    def advance(self, time_s: int) -> object: ...


EngineFactory = Callable[[bytes], Engine]


@dataclass(eq=False)
class Finding:
    """One source of a rerun. `origin` is its incident in the region, if it stood at the start.

    `best` is its track as of the estimate to publish, and `changes` are those of all its tracks.
    It `has_moved` once a path has followed it.
    `adopted` is the copy that the region has. It `is_complete` once the region has its end.
    """

    incident: Incident
    found_s: int
    origin: Incident | None = None
    best: Track | None = None
    changes: dict[int, Change] = field(default_factory=dict)
    adopted: Track | None = None
    is_complete: bool = False
    has_moved: bool = False


class Rerun:
    """Starts at the page boundary `first_s`, from what the region's `state` knows of that time."""

    def __init__(
        self, geometry: Geometry, state: EngineState, first_s: int, create_engine: EngineFactory
    ) -> None:
        self._geometry, self.first_s = geometry, first_s
        rewound, origins = _rewind_state(geometry, state, first_s)
        self._engine = create_engine(encode_state(rewound))
        self._review = self._engine.review
        self.state = self._review.history.state
        pairs = zip(self.state.incidents, origins, strict=True)
        self._findings = {item: Finding(item, first_s, origin) for item, origin in pairs}

    @property
    def fit_count(self) -> float:
        return self._review.history.fit_count + SCENE_FIT_SHARE * self._review.scene.fit_count

    @property
    def has_suspicion(self) -> bool:
        """Whether the counts so far leave a recent rise undecided."""
        suspicion = self._review.suspicions.get_newest()
        return suspicion is not None and self.state.time_s < suspicion.last_s + PAGE_S

    def add_counts(self, store: ReadingStore, end_s: int) -> None:
        """Copy the counts that the reviews before `end_s` need."""
        first_s = self.state.time_s + 1
        self._engine.add_counts(first_s, store.read(first_s + 1, end_s - 1, end_s))

    def review_next(self, end_s: int) -> None:
        """Run the next review that is due before `end_s`, or reach that time if none is."""
        self._engine.advance(min(self._engine.find_next_review_s(end_s - 1), end_s - 1))
        for incident in self.state.incidents:
            is_unnamed = incident.state is State.ENDED and incident.id is None
            if incident.track and (incident.live_track or not is_unnamed):
                self._observe(
                    self._findings.setdefault(incident, Finding(incident, self.state.time_s))
                )

    def list_findings(self) -> list[Finding]:
        """Return the sources so far, without those that have been merged or explained."""
        return [
            finding
            for incident, finding in self._findings.items()
            if incident.state is not State.MERGED and (incident.track or finding.is_complete)
        ]

    def has_ended(self, finding: Finding) -> bool:
        incident = finding.incident
        if incident.live_track or incident.state in LISTED_STATES or incident.track is None:
            return False
        return self.is_confirmed(finding)

    def is_confirmed(self, finding: Finding) -> bool:
        """Return whether the source of `finding` has had the time to be listed, or merged."""
        incident = finding.incident
        return (
            incident.id is not None or self.state.time_s >= finding.found_s + CONFIRMATION_DELAY_S
        )

    def list_changes(self, finding: Finding) -> Iterator[Change]:
        """Yield copies of the changes of `finding` that no later review has withdrawn."""
        for key, change in finding.changes.items():
            if key in self.state.changes or (change.end and change.end[1] <= self.state.edges_s[0]):
                yield replace(change)

    def _observe(self, finding: Finding) -> None:
        """Keep the newest position inside the bounds, with the best estimate that it had there."""
        track, best, geometry = finding.incident.track, finding.best, self._geometry
        assert track is not None
        finding.is_complete &= track.state is TrackState.ENDED
        finding.has_moved |= track.path is not None
        for key in self.state.changes.keys() & {track.change_id, *track.earlier_change_ids}:
            finding.changes[key] = self.state.changes[key]
        if track.citation is None:
            return
        if best is not None:
            new_m, old_m = (
                max(geometry.get_distance_outside_m(item.estimate.point), 0)
                for item in (track, best)
            )
            has_moved = track.state is TrackState.MOVING or best.state is TrackState.MOVING
            has_moved |= math.dist(track.estimate.point, best.estimate.point) > geometry.spacing_m
            is_weaker = not has_moved and track.estimate.statistic < best.estimate.statistic
            if is_weaker or new_m > max(old_m, BORDER_MARGIN * geometry.spacing_m):
                return
        finding.best = replace(track, first_s=min(track.first_s, (best or track).first_s))


def _rewind_state(
    geometry: Geometry, state: EngineState, first_s: int
) -> tuple[EngineState, list[Incident]]:
    """Return `state` as of `first_s`, and the incident of `state` behind each of its own.

    It shares its arrays with `state`. A source that was moving is left to be found again.
    """
    changes = {
        key: replace(change, end=None) if change.end and change.end[1] > first_s else change
        for key, change in state.changes.items()
        if change.start[1] <= first_s
    }
    origins, incidents = [], []
    for incident in state.incidents:
        keys = [track.change_id, *track.earlier_change_ids] if (track := incident.track) else []
        key = next((key for key in keys if key in changes and changes[key].end is None), None)
        if track and key is not None:
            origins.append(incident)
            standing = _build_standing_track(geometry, track, key, changes[key], first_s)
            incidents.append(Incident(since_s=first_s, track=standing))
    count = int(state.edges_s.searchsorted(first_s, "right")) - 1
    edges_s, prior, count = state.edges_s[: count + 1], state.prior, max(count, 0)
    if not len(edges_s):  # before the verified time: drift is the same in both directions
        edges_s, prior = 2 * first_s - state.edges_s[:1], _rewind_prior(state, changes)
    numbers = range(first_s // PAGE_S - FINE_PAGE_COUNT - 1, first_s // PAGE_S)
    pages = {number: state.pages[number] for number in numbers if number in state.pages}
    return replace(
        state,
        prior=prior,
        edges_s=edges_s,
        sums=state.sums[:, :count],
        limits=state.limits[:count],
        time_s=first_s - 1,
        raw_first_s=min(pages, default=first_s // PAGE_S) * PAGE_S,
        changes=changes,
        tracks=[],
        incidents=incidents,
        open_cells=[],
        baselines=[item for item in state.baselines if item.time_s < first_s],
        long_term_rates=None,
        acceptances={},
        pages=pages,
        late_pages=[],
        scene=SceneState(),
    ), origins


def _rewind_prior(state: EngineState, kept: dict[int, Change]) -> Floats:
    """Return the prior of `state` without the changes that have begun since those in `kept`."""
    prior = state.prior.copy()
    for key, change in state.changes.items():
        if key not in kept and change.is_standing(int(state.edges_s[0])):
            prior[EXCESS] -= change.excess
            prior[P_EE] += change.variance + (PARAMETERS.source_scatter_sd * change.excess) ** 2
    return prior


def _build_standing_track(
    geometry: Geometry, track: Track, key: int, change: Change, first_s: int
) -> Track:
    """Return `track` at `first_s`, when it stood with `change`. It has cited nothing yet."""
    assert change.kind is ChangeKind.SOURCE
    estimate = track.estimate
    if math.dist(estimate.point, change.point) > estimate.radius_m:
        estimate = assume_estimate(geometry, change.point, estimate.strength_cps)
    return Track(
        state=TrackState.STANDING,
        estimate=estimate,
        signal=np.maximum(change.excess, 0),
        first_s=change.start[0],
        last_s=first_s - 1,
        found_s=change.start[1],
        changed_s=change.start[0],
        change_id=key,
        is_external=True,
    )
