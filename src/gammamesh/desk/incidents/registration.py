"""One version of a known source, and the part of an incident that it is tested on."""

from collections.abc import Sequence
from typing import NamedTuple

from gammamesh.desk.types.estimates import Estimate
from gammamesh.desk.types.histories import RegionIncidentHistory
from gammamesh.desk.types.limits import KnownSourceLimits
from gammamesh.desk.types.records import (
    Record,
)
from gammamesh.desk.types.revisions import Revision, list_unseen_estimates

MAX_ALARM_DELAY_S = 90
"""A visit starts with its alarm, or this long after its onset if the readings came late."""


class Registration(NamedTuple):
    """One version of a known source. It holds from `record` until it expires, or an ending.

    `endings` are the later versions and the revocation. `limits_id` is the first of the versions
    that differ from this one only in their name and expiry. `first_record` is the first version,
    and `first_s` its site time. `revocation_times_s` has each revoked id, acceptances included.
    `predecessor` is the version that explained the tested incident until this one replaced it.
    """

    known_source_id: str
    record: Record
    first_record: Record
    first_s: float
    revocation_times_s: dict[str, float]
    limits_id: str
    limits: KnownSourceLimits
    seen: Revision | None
    endings: tuple[Record, ...]
    predecessor: "Registration | None" = None

    @property
    def valid_until(self) -> float:
        return min([self.limits.expires_at, *(item.created_at for item in self.endings)])

    @property
    def current_limits(self) -> KnownSourceLimits:
        """The limits of its known source's last version."""
        return [self.limits, *(item.limits for item in self.endings if item.limits)][-1]


def get_arrival_s(history: RegionIncidentHistory) -> float:
    """Return when the alarm opened, or would have opened with timely readings."""
    opening = history.intervals[0]
    return min(opening.start_s, opening.first.time_s, history.first_s + MAX_ALARM_DELAY_S)


def precedes_record(history: RegionIncidentHistory, record: Record) -> bool | None:
    """Return whether `history` had ended at the desk of `record`, or None if it does not say."""
    if (sequence := (record.sequences or {}).get(history.region)) is None:
        return None
    return not history.is_active and history.newest_sequence <= sequence


def _get_start_s(history: RegionIncidentHistory) -> int:
    """Return when it opened, or an earlier time if it was still listed after a step back."""
    times_s = (item.time_s for item in history.estimates if is_backdated(history.opening, item))
    return min([history.intervals[0].start_s, *times_s, *filter(None, [history.present_s])])


def is_backdated(before: Estimate, after: Estimate) -> bool:
    """Return whether `after` follows `before` in their region's log, but not in site time."""
    return before.sequence < after.sequence and after.time_s < before.time_s


def get_interval_s(histories: Sequence[RegionIncidentHistory]) -> tuple[float, float]:
    return min(map(_get_start_s, histories)), max(item.end_s for item in histories)


def was_seen(registration: Registration, histories: Sequence[RegionIncidentHistory]) -> bool:
    seen = registration.seen
    return seen is not None and any(item.key in seen.sequences for item in histories)


def was_applied(registration: Registration, histories: Sequence[RegionIncidentHistory]) -> bool:
    """Return whether its author, or a predecessor's, named the incident of `histories`."""
    if registration.predecessor and was_applied(registration.predecessor, histories):
        return True
    ids = registration.record.covers or ()
    return was_seen(registration, histories) or any(s.source.incident in ids for s in histories)


def list_tested_estimates(
    registration: Registration, histories: Sequence[RegionIncidentHistory]
) -> list[Estimate]:
    seen = registration.seen
    if seen is None or not was_seen(registration, histories):
        return [estimate for item in histories for estimate in item.list_all_estimates()]
    unseen = [estimate for item in histories for estimate in list_unseen_estimates(seen, item)]
    return [seen.estimate, *unseen]


def list_inside_flags(limits: KnownSourceLimits, estimates: Sequence[Estimate]) -> list[bool]:
    return limits.test_positions([(item.x_m, item.y_m) for item in estimates])
