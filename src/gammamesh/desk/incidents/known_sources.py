"""Registered sources, and the test of whether an incident stays within one's limits."""

import itertools
import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

from msgspec import structs

from gammamesh.desk.incidents.acceptances import format_acceptance_id
from gammamesh.desk.incidents.conflicts import build_conflict
from gammamesh.desk.incidents.estimates import MOTION_TIMEOUT_S, Estimate, has_risen
from gammamesh.desk.incidents.limits import KnownSourceLimits
from gammamesh.desk.incidents.records import (
    Record,
    list_concurrent_records,
    list_current_records,
    sort_records,
)
from gammamesh.desk.incidents.revisions import Change, Revision, list_unseen_estimates
from gammamesh.desk.incidents.sighting_index import SightingIndex
from gammamesh.desk.incidents.sightings import Sighting, are_distinct
from gammamesh.desk.schema import Conflict, KnownSource, VoidCause
from gammamesh.model.tolerances import is_displaced
from gammamesh.runtime.clock import SiteClock

MAX_ALARM_DELAY_S = 90
"""A visit starts with its alarm, or this long after its onset if the readings came late."""
MIN_REST_S = 10
"""A rise sooner after a source was first seen at its position is a part of its arrival."""


class Registration(NamedTuple):
    """One version of a known source. It holds from `record` until it expires, or an ending.

    `endings` are the later versions and the revocation. `limits_id` is the first of the versions
    that differ from this one only in their name and expiry. `first_record` is the first version,
    and `first_s` its site time. `revocation_times_s` has each revoked id, acceptances included.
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

    @property
    def valid_until(self) -> float:
        return min([self.limits.expires_at, *(item.created_at for item in self.endings)])

    @property
    def current_limits(self) -> KnownSourceLimits:
        """The limits of its known source's last version."""
        return [self.limits, *(item.limits for item in self.endings if item.limits)][-1]


class Match(NamedTuple):
    """Either `limits` explain the incident, or `violations` says by key which it exceeded."""

    limits: KnownSourceLimits | None
    violations: dict[str, Change]


class KnownSourceRegistry:
    """A first version has no subject; an edit has the first version's id as its subject."""

    def __init__(
        self,
        records: Iterable[Record],
        revocations: Iterable[Record],
        clock: SiteClock,
        find_record: Callable[[str], Record | None] = lambda _: None,
        dispositions: Sequence[Record] = (),
        records_by_subject: Mapping[str, Sequence[Record]] | None = None,
        upgrades: Iterable[Record] = (),
    ) -> None:
        # A desk that is upgraded later has closed visits that the first one has already sounded.
        self._upgrade = next(iter(sort_records(upgrades)), None)
        self._records_by_subject = {} if records_by_subject is None else records_by_subject
        self._threats = [
            (threat, _list_direct_successors(threat, dispositions))
            for threat in sort_records(dispositions)
            if threat.disposition == "threat"
        ]
        self._clock = clock
        self._find_record = find_record
        self.known_sources: dict[str, KnownSource] = {}
        self.conflicts: list[Conflict] = []
        self._registrations: list[Registration] = []
        self._ids_by_incident: defaultdict[str, set[str]] = defaultdict(set)
        groups: defaultdict[str, list[Record]] = defaultdict(list)
        self._revocation_times_s: dict[str, float] = {}
        for record in sort_records((*records, *revocations)):
            if record.kind == "revocation":
                time_s = clock.convert_unix_time(record.created_at)
                self._revocation_times_s.setdefault(record.subject, time_s)
            groups[record.subject or record.id].append(record)
        for known_source_id, items in groups.items():
            if versions := [item for item in items if item.kind == "known_source"]:
                self._add_versions(known_source_id, versions, items)

    def _add_versions(
        self, known_source_id: str, versions: list[Record], records: list[Record]
    ) -> None:
        """Of concurrent edits the newest stands. `records` includes the revocations."""
        first = next((item for item in versions if not item.subject), versions[0])
        revocation = next((item for item in records if item.kind == "revocation"), None)
        current = list_current_records(versions)[-1]
        versions = [*(item for item in versions if item is not current), current]
        seen = None
        limits_ids: dict[KnownSourceLimits, str] = {}
        for index, record in enumerate(versions):
            assert record.limits is not None, "a known_source record has limits"
            seen = record.seen or seen
            tested_limits = structs.replace(record.limits, name="", expires_at=0)
            self._registrations.append(
                Registration(
                    known_source_id=known_source_id,
                    record=record,
                    first_record=first,
                    revocation_times_s=self._revocation_times_s,
                    first_s=self._clock.convert_unix_time(first.created_at),
                    limits_id=limits_ids.setdefault(tested_limits, record.id),
                    limits=record.limits,
                    seen=seen,
                    endings=(*versions[index + 1 :], *filter(None, [revocation])),
                )
            )
            seen_ids = seen.list_incident_ids() if seen else ()
            for incident_id in (*seen_ids, *(record.covers or ())):
                self._ids_by_incident[incident_id].add(known_source_id)
        limits = self._registrations[-1].limits
        pairs = list(_list_overruled_edits(versions, revocation))
        if revocation and (standing := self._find_record(revocation.overruled_by or "")):
            pairs = [*(pair for pair in pairs if pair[0] is not current), (current, standing)]
        void_records: dict[str, VoidCause] = {item.id: "replaced" for item in versions[:-1]}
        subject_text = f"Known source {limits.name}"
        conflicts = [build_conflict(subject_text, *pair, void_records) for pair in pairs]
        self.conflicts += conflicts
        self.known_sources[known_source_id] = KnownSource(
            id=known_source_id,
            revision=current.id,
            limits=limits,
            operator=current.operator,
            text=current.text,
            created_at=first.created_at,
            valid_until=self._registrations[-1].valid_until,
            registered_by=first.operator,
            revoked_by=revocation.operator if revocation else None,
            records=records,
            void_records=void_records | {item.overruled.id: "overruled" for item in conflicts},
        )

    def list_incident_ids(self, known_source_ids: set[str]) -> list[str]:
        """Return the incidents to which operators applied any of `known_source_ids`."""
        return [key for key, ids in self._ids_by_incident.items() if ids & known_source_ids]

    def list_ids(self, incident_ids: Iterable[str]) -> tuple[str, ...]:
        """Return the known sources that operators applied to `incident_ids`."""
        ids = {key for item in incident_ids for key in self._ids_by_incident.get(item, ())}
        return tuple(sorted(ids))

    def list_records(self, incident_ids: Iterable[str]) -> list[Record]:
        ids = self.list_ids(incident_ids)
        return [record for key in ids for record in self.known_sources[key].records]

    def list_valid(self, unix_time: float) -> list[KnownSource]:
        """A revocation holds at once, even if the clock of its desk is ahead."""
        return [
            known
            for known in self.known_sources.values()
            if known.valid_until > unix_time and known.revoked_by is None
        ]

    def match_incident(
        self, sightings: Sequence[Sighting], index: SightingIndex, unix_time: float
    ) -> Match:
        """Test the incident's whole history, or all since the revision that was registered.

        So once it has exceeded a limit, it never becomes quiet again under that version.
        """
        start_s, end_s = min(map(_get_arrival_s, sightings)), _get_interval_s(sightings)[1]
        opened_at, left_at = map(self._clock.convert_site_time, (start_s, end_s))
        violations: dict[str, dict[str, Change]] = {}
        for version in self._registrations:
            registration = self._backdate_overruling(version, sightings)
            ended_at = _find_end_time(registration, sightings)
            is_in_period = opened_at < ended_at and registration.record.created_at < left_at
            if not (is_in_period or _was_seen(registration, sightings)):
                continue
            estimates = _list_tested_estimates(registration, sightings)
            if not any(_test_area(registration.limits, estimates)):
                continue
            present_at = min(unix_time, left_at)
            found = {
                f"{registration.limits_id}.{name}": change
                for name, change in (
                    *self._test_hours(registration, opened_at, present_at),
                    *_test_estimates(registration, estimates),
                    *_test_count(registration, sightings, index),
                    *self._test_threats(registration, sightings, index),
                )
            }
            is_included = self._is_included(registration, sightings)
            if ended_at <= present_at or _has_outlasted(registration, sightings):
                # An edit changes nothing for an incident that its predecessor no longer explained.
                has_exceeded = any(item.received_at < ended_at for item in found.values())
                if is_included and not (has_exceeded and self._is_edited(registration)):
                    change = self._build_ending(registration, ended_at)
                    found = {f"{registration.record.id}.period": change} | found
            elif not found and is_included:
                return Match(registration.limits, {})
            if found:
                violations[registration.known_source_id] = found
        return Match(None, {key: item for one in violations.values() for key, item in one.items()})

    def _backdate_overruling(
        self, registration: Registration, sightings: Sequence[Sighting]
    ) -> Registration:
        """For a visitor, end it at the record that overruled it, which may have arrived late."""
        for ending in self.known_sources[registration.known_source_id].records:
            standing = (
                ending.overruled_by and ending.sequences and self._find_record(ending.overruled_by)
            )
            if standing and not _was_applied(registration, sightings):
                earlier = structs.replace(ending, created_at=standing.created_at, sequences=None)
                return registration._replace(endings=(*registration.endings, earlier))
        return registration

    def _is_included(self, registration: Registration, sightings: Sequence[Sighting]) -> bool:
        """Return whether each source arrived after the registration, or its author named it."""
        record = registration.record
        created_s = math.floor(self._clock.convert_unix_time(record.created_at))
        return record.covers is None or all(
            item.source.incident in record.covers
            or (
                _get_arrival_s(item) >= created_s
                and item.opening.sequence > (record.sequences or {}).get(item.region, 0)
            )
            for item in sightings
        )

    def _is_edited(self, registration: Registration) -> bool:
        """Return whether it has ended through an edit that still stands."""
        known = self.known_sources[registration.known_source_id]
        return known.revoked_by is None and known.valid_until > registration.valid_until

    def _build_ending(self, registration: Registration, ended_at: float) -> Change:
        name = registration.limits.name
        text = f"The registration of {name} has ended"
        if self._is_edited(registration):
            text = f"An edit of {name} does not cover this incident"
        return Change(self._clock.convert_unix_time(ended_at), ended_at, text)

    def _test_threats(
        self, registration: Registration, sightings: Sequence[Sighting], index: SightingIndex
    ) -> Iterator[tuple[str, Change]]:
        """Yield each threat that was lost in the area, and that may have returned as `sightings`.

        That holds for a visit that opened before the threat was replaced, unless an operator
        applied `registration` to it.
        """
        if not self._threats or _was_applied(registration, sightings):
            return
        ids, limits = {item.source.incident for item in sightings}, registration.limits
        first = min(sightings, key=_get_arrival_s)
        times_s = _get_arrival_s(first), _get_interval_s(sightings)[1]
        opened_at, left_at = map(self._clock.convert_site_time, times_s)
        for threat, successors in self._threats:
            is_standing = not successors or any(
                opened_at < item.created_at
                or first.opening.sequence <= (item.sequences or {}).get(first.region, 0)
                for item in successors
                # If both precede the upgrade, it must not reopen the visits between them.
                if item.sequences is not None or threat.sequences is not None
            )
            has_left = left_at < threat.created_at and not any(
                _precedes(item, threat) is False for item in sightings
            )
            if not is_standing or has_left or self._was_closed_before_upgrade(sightings, threat):
                continue
            members = index.list_members(threat.subject)
            others = index.list_sightings(threat.subject) if ids.isdisjoint(members) else []
            if any(_may_succeed(first, source) for source in _split_sources(others)) and any(
                any(_test_area(limits, item.estimates)) for item in others
            ):
                text = f"It may be the lost threat {members[0]}, and not {limits.name}"
                received_at = max(first.opening.received_at, threat.created_at)
                yield f"threat.{threat.subject}", Change(times_s[0], received_at, text)

    def _was_closed_before_upgrade(self, sightings: Sequence[Sighting], threat: Record) -> bool:
        """Return whether a release without the test for `threat` saw it end, or saw it answered."""
        if threat.sequences is not None:
            return False
        if (upgrade := self._upgrade) is not None and all(
            item.source.incident in (upgrade.covers or ()) and _precedes(item, upgrade)
            for item in sightings
        ):
            return True
        return any(
            record.disposition is not None
            and record.created_at > threat.created_at
            and record.seen is not None
            and not any(key.endswith(f".threat.{threat.subject}") for key in record.seen.violations)
            for item in sightings
            for record in self._records_by_subject.get(item.source.incident, ())
        )

    def _test_hours(
        self, registration: Registration, opened_at: float, present_at: float
    ) -> Iterator[tuple[str, Change]]:
        if (schedule := registration.limits.schedule) is None:
            return
        closed_at = schedule.find_end_time(max(opened_at, registration.record.created_at))
        if closed_at <= present_at:
            text = f"Seen outside the hours registered for {registration.limits.name}"
            yield "hours", Change(self._clock.convert_unix_time(closed_at), closed_at, text)


def _list_direct_successors(threat: Record, dispositions: Sequence[Record]) -> list[Record]:
    """Return the `dispositions` that replaced `threat`. Each later one supersedes it too."""
    successors = [item for item in dispositions if threat.id in item.supersedes]
    successor_ids = {item.id for item in successors}
    return [item for item in successors if successor_ids.isdisjoint(item.supersedes)]


def _get_arrival_s(sighting: Sighting) -> float:
    """Return when the alarm opened, or would have opened with timely readings."""
    opening = sighting.presences[0]
    return min(opening.start_s, opening.first.time_s, sighting.first_s + MAX_ALARM_DELAY_S)


def _may_succeed(sighting: Sighting, source: Sequence[Sighting]) -> bool:
    """Return whether `sighting` arrived while `source` had departed, which is logged late.

    It has not if it returned, or went on in another region, before that arrival.
    """
    arrival_s, opening_sequence = _get_arrival_s(sighting), sighting.opening.sequence
    departures = []
    for other in source:
        is_same_log = other.region == sighting.region
        for item in other.presences:
            has_departed = item.end_sequence is not None and (
                max(item.start_s, item.end_s - MOTION_TIMEOUT_S) <= arrival_s
                or (is_same_log and item.end_sequence <= opening_sequence)
            )
            is_earlier = item.start_s <= arrival_s and not (
                is_same_log and item.first.sequence > opening_sequence
            )
            if has_departed or is_earlier:
                departures.append(has_departed)
    return bool(departures) and all(departures)


def _precedes(sighting: Sighting, record: Record) -> bool | None:
    """Return whether `sighting` had ended at the desk of `record`, or None if it does not say."""
    if (sequence := (record.sequences or {}).get(sighting.region)) is None:
        return None
    return not sighting.is_active and sighting.newest_sequence <= sequence


def _find_end_time(registration: Registration, sightings: Sequence[Sighting]) -> float:
    """Return `valid_until`, without the endings that came after all `sightings` had ended."""
    endings = (
        record.created_at
        for record in registration.endings
        if not all(_precedes(item, record) for item in sightings)
    )
    return min([registration.limits.expires_at, *endings])


def _has_outlasted(registration: Registration, sightings: Sequence[Sighting]) -> bool:
    """Return whether the log goes on about a sighting after an ending, whatever its date."""
    return any(
        _precedes(item, record) is False for record in registration.endings for item in sightings
    )


def _list_overruled_edits(
    versions: list[Record], revocation: Record | None
) -> Iterator[tuple[Record, Record]]:
    """Yield (overruled, standing). Revocations without `supersedes` are ordered by their time."""
    current_versions = list_current_records(versions)
    for record in versions:
        is_seen = revocation is None or (
            record.id in revocation.supersedes
            if revocation.supersedes
            else record.created_at < revocation.created_at
        )
        if revocation is not None and not is_seen and record.subject and record in current_versions:
            yield record, revocation
        elif record.limits != (newest := list_concurrent_records(record, versions)[-1]).limits:
            yield record, newest


def _get_start_s(sighting: Sighting) -> int:
    """Return when it opened, or an earlier time if it was still listed after a step back."""
    times_s = (item.time_s for item in sighting.estimates if _is_backdated(sighting.opening, item))
    return min([sighting.presences[0].start_s, *times_s, *filter(None, [sighting.present_s])])


def _is_backdated(before: Estimate, after: Estimate) -> bool:
    """Return whether `after` follows `before` in their region's log, but not in site time."""
    return before.sequence < after.sequence and after.time_s < before.time_s


def _get_interval_s(sightings: Sequence[Sighting]) -> tuple[float, float]:
    return min(map(_get_start_s, sightings)), max(item.end_s for item in sightings)


def _was_seen(registration: Registration, sightings: Sequence[Sighting]) -> bool:
    seen = registration.seen
    return seen is not None and any(item.key in seen.sequences for item in sightings)


def _was_applied(registration: Registration, sightings: Sequence[Sighting]) -> bool:
    """Return whether its author named the incident of `sightings`."""
    ids = registration.record.covers or ()
    return _was_seen(registration, sightings) or any(s.source.incident in ids for s in sightings)


def _list_tested_estimates(
    registration: Registration, sightings: Sequence[Sighting]
) -> list[Estimate]:
    seen = registration.seen
    if seen is None or not _was_seen(registration, sightings):
        return [estimate for item in sightings for estimate in item.estimates]
    unseen = [estimate for item in sightings for estimate in list_unseen_estimates(seen, item)]
    return [seen.estimate, *unseen]


def _test_area(limits: KnownSourceLimits, estimates: Sequence[Estimate]) -> list[bool]:
    return limits.test_positions([(item.x_m, item.y_m) for item in estimates])


def _test_estimates(
    registration: Registration, estimates: Sequence[Estimate]
) -> Iterator[tuple[str, Change]]:
    limits, max_cps = registration.limits, registration.limits.max_strength_cps
    strength_text = f"Above the {max_cps:g} cps registered for {limits.name}"
    strength_text += " before its edit" * (registration.current_limits.max_strength_cps != max_cps)
    is_inside = _test_area(limits, estimates)
    outside = [item for item, inside in zip(estimates, is_inside, strict=True) if not inside]
    too_strong = [item for item in estimates if item.saturated or item.strength_cps > max_cps]
    for name, offending, text in (
        ("area", outside, f"Seen outside the area registered for {limits.name}"),
        ("strength", too_strong, strength_text),
    ):
        if offending:
            first = min(offending, key=lambda item: item.time_s)
            yield name, Change(first.time_s, first.received_at, text)


def _find_departure_s(registration: Registration, sightings: Sequence[Sighting]) -> float:
    """Return when a source stops counting. An acceptance ends its incident, but it stays there.

    A background is not the registered source if it precedes the registration, or if that is
    recurring and was not made for it.
    """
    end_s = _get_interval_s(sightings)[1]
    keys = [item.acceptance_key for item in sightings if item.acceptance_key is not None]
    if not keys:
        return end_s
    is_earlier = all(
        end_s <= registration.first_s if precedes is None else precedes
        for precedes in (_precedes(item, registration.first_record) for item in sightings)
    )
    is_other_source = is_earlier or registration.limits.is_recurring
    if is_other_source and not _was_seen(registration, sightings):
        return end_s
    times_s = registration.revocation_times_s
    return max(end_s, *(times_s.get(format_acceptance_id(key), math.inf) for key in keys))


def _find_exit_s(limits: KnownSourceLimits, sightings: Sequence[Sighting]) -> float:
    """Return since when a source has been outside the area with its whole 95% circle, or infinity.

    A sighting that has ended inside it does not count if another has outlasted it.
    """
    last_end_s, exits_s = _get_interval_s(sightings)[1], []
    for sighting in sightings:
        distances_m = limits.measure_distances_m([(i.x_m, i.y_m) for i in sighting.estimates])
        exit_s = sighting.end_s if sighting.end_s < last_end_s else math.inf
        for item, distance_m in zip(sighting.estimates[::-1], distances_m[::-1], strict=True):
            if distance_m <= item.radius_m:
                break
            exit_s = item.time_s
        exits_s.append(exit_s)
    return max(exits_s)


def _list_counted_intervals(
    registration: Registration, sightings: Sequence[Sighting]
) -> Iterator[tuple[float, float]]:
    """Yield when a source counts: also while unlisted, except as a background that does not."""
    acceptance_times_s = {time_s for item in sightings for time_s in item.list_acceptance_times_s()}
    start_s = _get_interval_s(sightings)[0]
    presences = sorted((part.start_s, part.end_s) for item in sightings for part in item.presences)
    end_s = presences[0][1]
    for next_start_s, next_end_s in presences[1:]:
        is_other_source = registration.limits.is_recurring or end_s <= registration.first_s
        is_background = end_s < next_start_s and end_s in acceptance_times_s
        if is_background and is_other_source and not _was_seen(registration, sightings):
            yield start_s, end_s
            start_s = next_start_s
        end_s = max(end_s, next_end_s)
    yield start_s, _find_departure_s(registration, sightings)


def _list_rises(registration: Registration, sightings: Sequence[Sighting]) -> dict[Estimate, float]:
    """Return each further rise at a source that had stood, with the time until which it lasts."""
    rises: dict[Estimate, float] = {}
    for sighting in sightings:
        for before, after in itertools.pairwise(_list_tested_estimates(registration, [sighting])):
            is_new = has_risen(before, after) and all(
                has_risen(item, after) or has_risen(after, item) for item in rises
            )
            if is_new and any(
                (item.time_s + MIN_REST_S <= after.risen_s or _is_backdated(item, after))
                and not is_displaced(item, before)
                for item in sighting.estimates
            ):
                falls_s = (
                    item.time_s
                    for item in sighting.estimates
                    if item.sequence > after.sequence
                    and item.time_s > after.time_s
                    and item.strength_high_cps < after.strength_low_cps
                    and item.strength_low_cps <= before.strength_high_cps
                )
                rises[after] = min(falls_s, default=_find_departure_s(registration, sightings))
    return rises


def _split_sources(sightings: Sequence[Sighting]) -> list[list[Sighting]]:
    """Return the sightings of each source that has merged into one incident."""
    by_id: defaultdict[str, list[Sighting]] = defaultdict(list)
    for item in sightings:
        by_id[item.source.incident].append(item)
    sources: list[list[Sighting]] = []
    for members in by_id.values():
        for source in sources:
            if not any(itertools.starmap(are_distinct, itertools.product(source, members))):
                source += members
                break
        else:
            sources.append(members)
    return sources


def _test_count(
    registration: Registration, sightings: Sequence[Sighting], index: SightingIndex
) -> Iterator[tuple[str, Change]]:
    """Count the incidents in the area at each arrival, then with each further rise as one more."""
    limits = registration.limits
    start_s = _get_interval_s(sightings)[0]
    end_s = min(_get_interval_s(sightings)[1], _find_exit_s(limits, sightings))
    if registration.seen is not None and _was_seen(registration, sightings):
        start_s = max(start_s, registration.seen.estimate.time_s)
    visits, rises, onsets_s = [], dict[Estimate, float](), []
    incident_ids = index.list_nearby_in_time(start_s, end_s) | index.list_accepted_ids()
    concurrent_keys = {key for item in sightings for key in item.concurrent_keys}
    incident_ids |= {index.list_members(key.rpartition("@")[0])[0] for key in concurrent_keys}
    incidents = map(index.list_sightings, incident_ids)
    for other in (part for item in incidents for part in _split_sources(item)):
        stays = list(_list_counted_intervals(registration, other))
        if any(item.key in concurrent_keys for item in other):
            stays = [(start_s, end_s)]
        if stays := [item for item in stays if item[0] < end_s and start_s < item[1]]:
            estimates = _list_tested_estimates(registration, other)
            if any(_test_area(limits, estimates)):
                received_at = min(item.opening.received_at for item in other)
                exit_s = _find_exit_s(limits, other)
                visits += [(max(a, start_s), min(b, exit_s), received_at) for a, b in stays]
                rises |= {
                    rise: min(last_s, exit_s)
                    for rise, last_s in _list_rises(registration, other).items()
                }
                onsets_s.append(min(item.first_s for item in other))
    if excess := _find_excess(visits, limits.source_count):
        count, time_s, received_at = excess
        text = f"{count} sources where {limits.name} has {limits.source_count}"
        if registration.current_limits.source_count != limits.source_count:
            text = f"{count} sources where {limits.name} had {limits.source_count} before its edit"
        yield "count", Change(time_s, received_at, text)
        return
    for rise, last_s in rises.items():
        # One arrival can be a rise at several incidents, and become an incident of its own.
        risen_s = min(rise.risen_s, rise.time_s)  # After a step back, `risen_s` only keeps order.
        if all(abs(risen_s - onset_s) >= MIN_REST_S for onset_s in onsets_s):
            visits.append((max(rise.time_s, start_s), last_s, rise.received_at))
            onsets_s.append(risen_s)
    if excess := _find_excess([item for item in visits if item[0] < end_s], limits.source_count):
        text = f"The counts have risen again, which may be a further source at {limits.name}"
        yield "rise", Change(*excess[1:], text)


def _find_excess(
    visits: Sequence[tuple[float, float, float]], max_count: int
) -> tuple[int, float, float] | None:
    """Return (count, time_s, received_at) of the first arrival that exceeds `max_count`."""
    for time_s, _, received_at in sorted(visits):
        if (count := sum(first_s <= time_s < last_s for first_s, last_s, _ in visits)) > max_count:
            return count, time_s, received_at
    return None


def find_mismatch(limits: KnownSourceLimits, estimate: Estimate) -> str | None:
    """Return why `limits` would not explain `estimate`."""
    if not _test_area(limits, [estimate])[0]:
        return f"The incident at ({estimate.x_m:.0f}, {estimate.y_m:.0f}) m is outside this area"
    if estimate.saturated:
        return "The detectors are saturated, so no strength limit can be tested"
    if estimate.strength_cps > limits.max_strength_cps:
        return (
            f"The incident's {estimate.strength_cps:g} cps is above "
            f"the limit of {limits.max_strength_cps:g} cps"
        )
    return None
