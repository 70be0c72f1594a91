"""Registered sources, and the test of whether an incident stays within one's limits."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from msgspec import structs

from gammamesh.desk.incidents.conflicts import build_conflict
from gammamesh.desk.incidents.registration import (
    Registration,
    get_arrival_s,
    get_interval_s,
    list_inside_flags,
    list_tested_estimates,
    precedes_record,
    was_applied,
    was_seen,
)
from gammamesh.desk.incidents.required_class import ClassDeadline, find_class_deadline
from gammamesh.desk.incidents.source_count import list_count_violations, split_sources
from gammamesh.desk.incidents.upgrade import REQUIRED_CLASS_SUBJECT
from gammamesh.desk.types.estimates import MOTION_TIMEOUT_S, Estimate
from gammamesh.desk.types.histories import RegionIncidentHistory
from gammamesh.desk.types.history_index import HistoryIndex, compute_bounds_m
from gammamesh.desk.types.identification import CLASS_LABELS, IncidentIdentification
from gammamesh.desk.types.limits import KnownSourceLimits
from gammamesh.desk.types.records import (
    Record,
    list_concurrent_records,
    list_current_records,
    sort_records,
)
from gammamesh.desk.types.revisions import Change
from gammamesh.desk.types.schema import Conflict, KnownSource, VoidCause
from gammamesh.runtime.clock import SiteClock
from gammamesh.spectra.result import SourceClass

CLASS_TIMEOUT_SUFFIX = ".class_timeout"


class Match(NamedTuple):
    """Either `limits` explain the incident, or `violations` says by key which it exceeded.

    `is_class_pending`: it has yet to show the class that `limits` require, and so cannot close.
    Time alone does not change it before the Unix time `review_at`.
    """

    limits: KnownSourceLimits | None
    violations: dict[str, Change]
    is_class_pending: bool = False
    review_at: float = math.inf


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
        first_upgrades = {item.subject: item for item in reversed(sort_records(upgrades))}
        self._upgrade = first_upgrades.get("")
        self._class_upgrade = first_upgrades.get(REQUIRED_CLASS_SUBJECT)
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
        bounds_m = [item.limits.get_bounds_m() for item in self._registrations]
        self._bounds_m = np.array(bounds_m).reshape(-1, 4).T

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

    def find_concerned_ids(self, histories: Sequence[RegionIncidentHistory]) -> set[str]:
        """Return a superset of the known sources that test `histories`, or count them.

        Incidents affect each other's matches only through a known source that concerns both.
        """
        if not self._registrations:
            return set()
        west, south, east, north = compute_bounds_m(histories)
        bounds_m = self._bounds_m
        is_near = (bounds_m[0] <= east) & (bounds_m[1] <= north)
        is_near &= (bounds_m[2] >= west) & (bounds_m[3] >= south)
        ids = {self._registrations[index].known_source_id for index in np.flatnonzero(is_near)}
        return ids.union(self.list_ids(item.source.incident for item in histories))

    def match_incident(
        self, histories: Sequence[RegionIncidentHistory], index: HistoryIndex, unix_time: float
    ) -> Match:
        """Test the incident's whole history, or all since the revision that was registered.

        So once it has exceeded a limit, it never becomes quiet again under that version.
        """
        start_s, end_s = min(map(get_arrival_s, histories)), get_interval_s(histories)[1]
        opened_at, left_at = map(self._clock.convert_site_time, (start_s, end_s))
        violations: dict[str, dict[str, Change]] = {}
        predecessors: dict[str, Registration] = {}
        concerned_ids, review_at = self.find_concerned_ids(histories), math.inf
        for version in (r for r in self._registrations if r.known_source_id in concerned_ids):
            if predecessor := predecessors.pop(version.known_source_id, None):
                version = version._replace(predecessor=predecessor)
            registration = self._backdate_overruling(version, histories)
            ended_at = _find_end_time(registration, histories)
            is_earlier = opened_at < ended_at or _precedes_edit(registration, histories)
            is_in_period = is_earlier and registration.record.created_at < left_at
            if not (is_in_period or was_seen(registration, histories)):
                continue
            estimates = list_tested_estimates(registration, histories)
            if not any(list_inside_flags(registration.limits, estimates)):
                continue
            present_at = min(unix_time, left_at)
            # Older evidence exceeds a version only from its creation on, so escalation starts then.
            created_at = registration.record.created_at
            closed_at = _find_closing_time(registration, opened_at)
            change_times = [item for item in (ended_at, closed_at) if item <= left_at]
            found = {
                f"{registration.limits_id}.{name}": change._replace(
                    received_at=max(change.received_at, created_at)
                )
                for name, change in (
                    *self._test_hours(registration, closed_at, present_at),
                    *_test_estimates(registration, estimates),
                    *list_count_violations(registration, histories, index),
                    *self._test_threats(registration, histories, index),
                    *self._test_class(registration, histories),
                )
            }
            is_included = self._is_included(registration, histories)
            has_ended = ended_at <= present_at or _has_outlasted(registration, histories)
            deadline = ClassDeadline(math.inf, True)
            if is_included and not found:
                deadline = self._find_class_deadline(registration, histories)
                timeout_at = self._clock.convert_site_time(deadline.time_s)
                change_times.append(timeout_at)
                if timeout_at <= (min(ended_at, unix_time) if has_ended else unix_time):
                    text = _describe_class_timeout(registration.limits, deadline)
                    key = registration.limits_id + CLASS_TIMEOUT_SUFFIX
                    found = {key: Change(deadline.time_s, timeout_at, text)}
            review_at = min([review_at, *(item for item in change_times if item > unix_time)])
            if has_ended:
                # An edit changes nothing for an incident that its predecessor no longer explained.
                # The edit's desk may have lacked the evidence, so its date counts as well.
                ended_s = self._clock.convert_unix_time(ended_at)
                has_exceeded = any(
                    item.received_at < ended_at or item.time_s < ended_s for item in found.values()
                )
                if is_included and not has_exceeded:
                    predecessors[version.known_source_id] = version
                if is_included and not (has_exceeded and self._is_edited(registration)):
                    change = self._build_ending(registration, ended_at)
                    found = {f"{registration.record.id}.period": change} | found
            elif not found and is_included:
                return Match(registration.limits, {}, not deadline.is_shown, review_at)
            if found:
                violations[registration.known_source_id] = found
        exceeded = {key: item for one in violations.values() for key, item in one.items()}
        return Match(None, exceeded, review_at=review_at)

    def _backdate_overruling(
        self, registration: Registration, histories: Sequence[RegionIncidentHistory]
    ) -> Registration:
        """For a visitor, end it at the record that overruled it, which may have arrived late."""
        for ending in self.known_sources[registration.known_source_id].records:
            standing = (
                ending.overruled_by and ending.sequences and self._find_record(ending.overruled_by)
            )
            if standing and not was_applied(registration, histories):
                earlier = structs.replace(ending, created_at=standing.created_at, sequences=None)
                return registration._replace(endings=(*registration.endings, earlier))
        return registration

    def _is_included(
        self, registration: Registration, histories: Sequence[RegionIncidentHistory]
    ) -> bool:
        """Return whether each source arrived after it, was named, or was already explained."""
        record = registration.record
        created_s = math.floor(self._clock.convert_unix_time(record.created_at))
        return record.covers is None or all(
            item.source.incident in record.covers
            or registration.predecessor is not None
            or (
                get_arrival_s(item) >= created_s
                and item.opening.sequence > (record.sequences or {}).get(item.region, 0)
            )
            for item in histories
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
        self,
        registration: Registration,
        histories: Sequence[RegionIncidentHistory],
        index: HistoryIndex,
    ) -> Iterator[tuple[str, Change]]:
        """Yield each threat that was lost in the area, and that may have returned as `histories`.

        That holds for a visit that opened before the threat was replaced, unless an operator
        applied `registration` to it.
        """
        if not self._threats or was_applied(registration, histories):
            return
        ids, limits = {item.source.incident for item in histories}, registration.limits
        first = min(histories, key=get_arrival_s)
        times_s = get_arrival_s(first), get_interval_s(histories)[1]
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
                precedes_record(item, threat) is False for item in histories
            )
            if not is_standing or has_left or self._was_closed_before_upgrade(histories, threat):
                continue
            members = index.list_members(threat.subject)
            others = index.list_histories(threat.subject) if ids.isdisjoint(members) else []
            if any(_may_succeed(first, source) for source in split_sources(others)) and any(
                any(list_inside_flags(limits, item.list_all_estimates())) for item in others
            ):
                text = f"It may be the lost threat {members[0]}, and not {limits.name}"
                received_at = max(first.opening.received_at, threat.created_at)
                yield f"threat.{threat.subject}", Change(times_s[0], received_at, text)

    def _was_closed_before_upgrade(
        self, histories: Sequence[RegionIncidentHistory], threat: Record
    ) -> bool:
        """Return whether a release without the test for `threat` saw it end, or saw it answered."""
        if threat.sequences is not None:
            return False
        if (upgrade := self._upgrade) is not None and all(
            item.source.incident in (upgrade.covers or ()) and precedes_record(item, upgrade)
            for item in histories
        ):
            return True
        return any(
            record.disposition is not None
            and record.created_at > threat.created_at
            and record.seen is not None
            and not any(key.endswith(f".threat.{threat.subject}") for key in record.seen.violations)
            for item in histories
            for record in self._records_by_subject.get(item.source.incident, ())
        )

    def _test_class(
        self, registration: Registration, histories: Sequence[RegionIncidentHistory]
    ) -> Iterator[tuple[str, Change]]:
        """A later spectrum never takes a violation back, so a class cannot silence an alarm."""
        if (required := registration.limits.required_class) is None:
            return
        for created_at, found in self._list_identifications(histories):
            if found.excludes_class(SourceClass(required)):
                text = f"Its spectrum is not {CLASS_LABELS[SourceClass(required)]}, "
                text += f"as registered for {registration.limits.name}"
                yield "class", Change(found.last_s, created_at, text)
                return

    def _find_class_deadline(
        self, registration: Registration, histories: Sequence[RegionIncidentHistory]
    ) -> ClassDeadline:
        if (required := registration.limits.required_class) is None:
            return ClassDeadline(math.inf, True)
        while (earlier := registration.predecessor) and earlier.limits.required_class == required:
            registration = earlier  # An edit does not extend the time.
        convert_time, upgrade = self._clock.convert_unix_time, self._class_upgrade
        return find_class_deadline(
            SourceClass(required),
            histories,
            [(convert_time(at), found) for at, found in self._list_identifications(histories)],
            convert_time(registration.record.created_at),
            convert_time(upgrade.created_at) if upgrade else -math.inf,
        )

    def _list_identifications(
        self, histories: Sequence[RegionIncidentHistory]
    ) -> list[tuple[float, IncidentIdentification]]:
        """Return each with the `created_at` of its record, oldest first."""
        ids = {item.source.incident for item in histories}
        records = sort_records(r for key in ids for r in self._records_by_subject.get(key, ()))
        return [(item.created_at, item.identification) for item in records if item.identification]

    def _test_hours(
        self, registration: Registration, closed_at: float, present_at: float
    ) -> Iterator[tuple[str, Change]]:
        if closed_at <= present_at:
            text = f"Seen outside the hours registered for {registration.limits.name}"
            yield "hours", Change(self._clock.convert_unix_time(closed_at), closed_at, text)


def _find_closing_time(registration: Registration, opened_at: float) -> float:
    """Return when the registered hours end for a visit from `opened_at`."""
    if (schedule := registration.limits.schedule) is None:
        return math.inf
    return schedule.find_end_time(max(opened_at, registration.record.created_at))


def _describe_class_timeout(limits: KnownSourceLimits, deadline: ClassDeadline) -> str:
    label = CLASS_LABELS[SourceClass(str(limits.required_class))]
    verb = "recent spectrum shows" if deadline.is_shown else "spectrum showed in time"
    return f"No {verb} that it is {label}, as registered for {limits.name}"


def _list_direct_successors(threat: Record, dispositions: Sequence[Record]) -> list[Record]:
    """Return the `dispositions` that replaced `threat`. Each later one supersedes it too."""
    successors = [item for item in dispositions if threat.id in item.supersedes]
    successor_ids = {item.id for item in successors}
    return [item for item in successors if successor_ids.isdisjoint(item.supersedes)]


def _may_succeed(history: RegionIncidentHistory, source: Sequence[RegionIncidentHistory]) -> bool:
    """Return whether `history` arrived while `source` had departed, which is logged late.

    It has not if it returned, or went on in another region, before that arrival.
    """
    arrival_s, opening_sequence = get_arrival_s(history), history.opening.sequence
    departures = []
    for other in source:
        is_same_log = other.region == history.region
        for item in other.intervals:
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


def _find_end_time(registration: Registration, histories: Sequence[RegionIncidentHistory]) -> float:
    """Return `valid_until`, without the endings that came after all `histories` had ended."""
    endings = (
        record.created_at
        for record in registration.endings
        if not all(precedes_record(item, record) for item in histories)
    )
    return min([registration.limits.expires_at, *endings])


def _precedes_edit(registration: Registration, histories: Sequence[RegionIncidentHistory]) -> bool:
    """Return whether the desk of the next version held a history's opening, whatever its date."""
    return any(
        record.limits and item.opening.sequence <= (record.sequences or {}).get(item.region, 0)
        for record in registration.endings[:1]
        for item in histories
    )


def _has_outlasted(registration: Registration, histories: Sequence[RegionIncidentHistory]) -> bool:
    """Return whether the log goes on about a history after an ending, whatever its date."""
    return any(
        precedes_record(item, record) is False
        for record in registration.endings
        for item in histories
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


def _test_estimates(
    registration: Registration, estimates: Sequence[Estimate]
) -> Iterator[tuple[str, Change]]:
    limits, max_cps = registration.limits, registration.limits.max_strength_cps
    strength_text = f"Above the {max_cps:g} cps registered for {limits.name}"
    strength_text += " before its edit" * (registration.current_limits.max_strength_cps != max_cps)
    is_inside = list_inside_flags(limits, estimates)
    outside = [item for item, inside in zip(estimates, is_inside, strict=True) if not inside]
    too_strong = [item for item in estimates if item.saturated or item.strength_cps > max_cps]
    for name, offending, text in (
        ("area", outside, f"Seen outside the area registered for {limits.name}"),
        ("strength", too_strong, strength_text),
    ):
        if offending:
            first = min(offending, key=lambda item: item.time_s)
            yield name, Change(first.time_s, first.received_at, text)


def find_mismatch(limits: KnownSourceLimits, estimate: Estimate) -> str | None:
    """Return why `limits` would not explain `estimate`."""
    if not list_inside_flags(limits, [estimate])[0]:
        return f"The incident at ({estimate.x_m:.0f}, {estimate.y_m:.0f}) m is outside this area"
    if estimate.saturated:
        return "The detectors are saturated, so no strength limit can be tested"
    if estimate.strength_cps > limits.max_strength_cps:
        return (
            f"The incident's {estimate.strength_cps:g} cps is above "
            f"the limit of {limits.max_strength_cps:g} cps"
        )
    return None
