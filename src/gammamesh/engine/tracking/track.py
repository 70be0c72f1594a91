"""A source as the counts show it. Its incident is in `lifecycle`."""

from enum import StrEnum

from msgspec import Struct, field

from gammamesh.engine.arrays import Floats, Span
from gammamesh.engine.background.changes import Change
from gammamesh.engine.detection.fit import Estimate
from gammamesh.engine.incidents.evidence import CitedReadings
from gammamesh.engine.scene.path import Path
from gammamesh.engine.tracking.course import Course

SUPPORT_S = 8
"""[tuned] A path is reliable for this long after its last evidence."""


class TrackState(StrEnum):
    STANDING = "standing"
    MOVING = "moving"
    ENDED = "ended"


class Track(Struct, eq=False, kw_only=True):
    """One source. `change_id` is its change while it stands, and `signal` [slots] its excess.

    The counts support it from `first_s` through `last_s`. It was found at `found_s`, last grew or
    moved at `changed_s`, and was found to have left at `ended_s`.
    At `risen_s`, unless that is 0, its counts rose again by enough for the alarm of a new source.
    At `refuted_s`, unless that is 0, the scene found that faulty counters explain it better.
    The counts exclude that it left before `present_s`.
    `course` is set while it moves, and `path` from its next review on, at `followed_s`.
    `earlier_change_ids` are its past positions and passages, and `passage_ids` those that `path`
    still revises, by page.
    `steps_cps` [slots] is the excess beside its path that no accepted change explains yet.
    `reported_course` is a neighbor's, while the source moves outside this region.
    `is_doubtful`: it may be the fringe of a larger source whose own readings are late.
    `is_companion`: the scene has found it to be a source of its own, beside all others.
    `is_external`: it was taken from a neighbor's report or the log, not found in these counts.
    `offsets_cps` [slots] is how far its detectors were from their long-term rates as it arrived.
    The long-term comparison located it in the counts from `compared_s` on, after any earlier drop.
    """

    state: TrackState
    estimate: Estimate
    signal: Floats
    first_s: int
    last_s: int
    found_s: int
    changed_s: int
    change_id: int = -1
    present_s: int = 0
    ended_s: int | None = None
    velocity_m_s: tuple[float, float] = (0.0, 0.0)
    course: Course | None = None
    earlier_change_ids: list[int] = field(default_factory=list)
    is_external: bool = False
    is_companion: bool = False
    is_doubtful: bool = False
    citation: CitedReadings | None = None
    offsets_cps: Floats | None = None
    risen_s: int = 0
    refuted_s: int = 0
    compared_s: int = 0
    followed_s: int = 0
    path: Path | None = None
    steps_cps: Floats | None = None
    reported_course: Course | None = None
    passage_ids: dict[int, int] = field(default_factory=dict)

    @property
    def is_followed(self) -> bool:
        """Whether the newest counts are net of it, on a path that they support."""
        path, course = self.path, self.course
        return bool(path and course and path.end_s <= course.time_s + SUPPORT_S)

    @property
    def started_s(self) -> int:
        """When it was found, or last found to move."""
        return max(self.found_s, self.followed_s)

    def list_changes(self, changes: dict[int, Change]) -> list[Change]:
        """Return those of `changes` that are its own, with the standing one last."""
        return [
            changes[key] for key in (*self.earlier_change_ids, self.change_id) if key in changes
        ]

    def get_possible_stay(self, changes: dict[int, Change]) -> Span:
        """Return the earliest second in which it may have arrived, and the latest it may have left.

        `first_s` and `last_s` bound only the cited readings, which may be a part of a backlog.
        """
        own = self.list_changes(changes)
        first_s = min([self.first_s, *(change.start[0] for change in own)])
        return first_s, max([self.last_s, *(change.end[1] for change in own if change.end)])
