"""Bounds a compact state, which would otherwise grow with every source of the last 30 minutes.

A busy region's snapshot has a shorter history. Its oldest bins are committed early, with their
open cells, and the tracks that ended in them are forgotten, as both are after 30 minutes.
"""

from gammamesh.engine.incidents.lifecycle import State
from gammamesh.engine.state.structures import EngineState

MAX_ENDED_TRACK_COUNT = 16
"""[spec] With their changes they take about 7 kB, or a minute and a half of idle radio time."""


def find_history_start_s(state: EngineState) -> int:
    """Return the time after which at most `MAX_ENDED_TRACK_COUNT` tracks have ended."""
    times_s = sorted((track.ended_s for track in state.tracks if track.ended_s), reverse=True)
    return max(times_s[MAX_ENDED_TRACK_COUNT:], default=-1)


def forget_tracks(state: EngineState, last_s: int) -> None:
    """Remove the tracks of the closed incidents that ended through `last_s`."""
    for incident in state.incidents:
        track, is_closed = incident.track, incident.state in (State.ENDED, State.MERGED)
        if is_closed and not incident.record and track and 0 < (track.ended_s or 0) <= last_s:
            state.tracks.remove(track)
            incident.track = None
