"""The incident state machine. `apply_event` is the only writer of an incident's state.

A leader derives the events from its tracks, its neighbors' reports and the acceptances. A follower
also gets them from the log, whose `ended` items name the event that the leader applied.
"""

import math
from enum import Enum, StrEnum, auto
from typing import NamedTuple

from msgspec import Struct

from gammamesh.engine.arrays import Point, Span
from gammamesh.engine.incidents.trails import Segment
from gammamesh.engine.tracking.track import Track, TrackState
from gammamesh.model.decision import Cause, Decision, EndReason, Source

SUFFIXES_PER_EPOCH = 1000
"""[spec] More than the sources of one decision."""


class State(StrEnum):
    SUSPECT = "suspect"
    """There is evidence, and no region lists it."""
    OPEN = "open"
    """This region lists it, from its next decision on."""
    ENDING = "ending"
    """It stays listed with a frozen estimate, because the source may have left."""
    ACCEPTED = "accepted"
    REMOTE = "remote"
    """A neighbor lists it."""
    ENDED = "ended"
    MERGED = "merged"


class Event(Enum):
    CONFIRMED = auto()
    """This region owns the source, or its log lists the incident."""
    FADED = auto()
    RECOVERED = auto()
    """The counts support the source again, in its track or in one that continues it."""
    VANISHED = auto()
    """The source has left, is excluded or explained, or its neighbor no longer lists it."""
    REPORTED = auto()
    RELEASED = auto()
    """A neighbor that lists the incident too is its owner."""
    ACCEPTED = auto()
    REVOKED = auto()
    MERGED = auto()


TRANSITIONS: dict[State, dict[Event, State]] = {
    State.SUSPECT: {
        Event.CONFIRMED: State.OPEN,
        Event.VANISHED: State.ENDED,
        Event.REPORTED: State.REMOTE,
        Event.MERGED: State.MERGED,
    },
    State.OPEN: {
        Event.FADED: State.ENDING,
        Event.VANISHED: State.ENDED,
        Event.RELEASED: State.REMOTE,
        Event.ACCEPTED: State.ACCEPTED,
        Event.MERGED: State.MERGED,
    },
    State.ENDING: {
        Event.RECOVERED: State.OPEN,
        Event.VANISHED: State.ENDED,
        Event.RELEASED: State.REMOTE,
        Event.ACCEPTED: State.ACCEPTED,
        Event.MERGED: State.MERGED,
    },
    State.ACCEPTED: {
        Event.CONFIRMED: State.OPEN,
        Event.VANISHED: State.ENDED,
        Event.REVOKED: State.OPEN,
        Event.MERGED: State.MERGED,
    },
    State.REMOTE: {
        Event.CONFIRMED: State.OPEN,
        Event.VANISHED: State.ENDED,
        Event.MERGED: State.MERGED,
    },
    State.ENDED: {
        Event.CONFIRMED: State.OPEN,
        Event.RECOVERED: State.SUSPECT,
        Event.REPORTED: State.REMOTE,
        Event.ACCEPTED: State.ACCEPTED,
        Event.MERGED: State.MERGED,
    },
    State.MERGED: {Event.CONFIRMED: State.OPEN},
}
"""An event that a row lacks leaves that state as it is. Only the log undoes a follower's merge."""

LISTED_STATES = State.OPEN, State.ENDING

END_REASONS = {
    State.REMOTE: EndReason.HANDED_OVER,
    State.ACCEPTED: EndReason.ACCEPTED,
    State.MERGED: EndReason.MERGED,
}
"""Why a decision omits an incident in each state. In any other, the signal is lost."""

END_EVENTS = {
    EndReason.SIGNAL_LOST: Event.VANISHED,
    EndReason.HANDED_OVER: Event.RELEASED,
    EndReason.ACCEPTED: Event.ACCEPTED,
    EndReason.MERGED: Event.MERGED,
}


class Suspicion(NamedTuple):
    """A rise that began within `onset`, and was last above the suspicion threshold at `last_s`."""

    point: Point
    cause: Cause
    onset: Span
    last_s: int


class Incident(Struct, eq=False, kw_only=True, omit_defaults=True, weakref=True):
    """An incident has been in `state` since `since_s`. A suspect has a `track` or a `suspicion`.

    `record` is its entry in the region's newest decision, and `report` its entry in a neighbor's.
    `source` is the newest of both, and outlasts them, as does `moving_source`, the newest in which
    it moved. `trail` is where its source was seen.
    """

    state: State = State.SUSPECT
    since_s: int
    id: str | None = None
    track: Track | None = None
    suspicion: Suspicion | None = None
    record: Source | None = None
    report: Source | None = None
    source: Source | None = None
    moving_source: Source | None = None
    merged_into: str | None = None
    acceptance_key: int | None = None
    trail: list[Segment] = []

    @property
    def live_track(self) -> Track | None:
        return self.track if self.track and self.track.state is not TrackState.ENDED else None

    def remember_source(self, source: Source, *, is_opening: bool = False) -> None:
        """`source` replaces one from newer readings only if it corrects a standing position.

        A record that `is_opening` the incident always does, or each leader would publish it anew.
        """
        known = self.source or source
        distance_m = math.dist((source.x_m, source.y_m), (known.x_m, known.y_m))
        is_correction = distance_m > source.radius_m
        is_correction &= is_opening or source.statistic > known.statistic
        is_correction &= not (source.is_moving or self.moving_source)
        if is_correction or source.last_s >= known.last_s:
            self.source = source
            self.moving_source = source if source.is_moving else self.moving_source


def apply_event(incident: Incident, event: Event, time_s: int) -> None:
    if (state := TRANSITIONS[incident.state].get(event)) is not None:
        incident.state, incident.since_s = state, time_s


def build_incident_id(decision: Decision, index: int) -> str:
    """Return the id of the new incident number `index` of `decision`.

    A resumed log may use the sequences of a lost one, so the suffix also holds the epoch.
    """
    suffix = SUFFIXES_PER_EPOCH * decision.epoch + index
    return f"{decision.region}-{decision.sequence}" + f".{suffix}" * (suffix > 0)


def get_rank(incident_id: str) -> tuple[int, ...]:
    """Return the key by which both sides of a merge agree on the survivor: the lowest."""
    return tuple(int(part) for part in incident_id.replace(".", "-").split("-"))
