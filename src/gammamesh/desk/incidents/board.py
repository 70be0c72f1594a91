"""Incidents: sightings joined across regions and merges, with the operators' records. No I/O."""

import functools
import math
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence

from gammamesh.desk.geography import Geography
from gammamesh.desk.incidents.known_sources import match_known_source
from gammamesh.desk.incidents.records import Record, find_effective_disposition
from gammamesh.desk.incidents.sightings import Sighting
from gammamesh.desk.schema import Incident, IncidentState, KnownSource
from gammamesh.desk.wording import describe_location, describe_strength

RENEWAL_STRENGTH_FACTOR = 3.0


class IncidentBoard:
    """Call `add_sightings` or `invalidate` for each change, and then `refresh`.

    Only changed and quiet incidents are rebuilt, so the cost does not grow with the history.
    """

    def __init__(
        self,
        geography: Geography,
        target_strength_cps: float,
        records_by_subject: Mapping[str, Sequence[Record]],
    ) -> None:
        self._geography = geography
        self._target_strength_cps = target_strength_cps
        self._records_by_subject = records_by_subject
        self._sightings: defaultdict[str, dict[int, Sighting]] = defaultdict(dict)
        self._merge_links: defaultdict[str, set[str]] = defaultdict(set)
        self._absorbed_ids: set[str] = set()
        self._intervals_s: dict[str, tuple[float, float]] = {}
        self._stale_ids: set[str] = set()
        self.incidents: dict[str, Incident] = {}
        self.open_incidents: dict[str, Incident] = {}
        self._escalated_ids: set[str] = set()

    def add_sightings(self, sightings: Iterable[Sighting]) -> None:
        for sighting in sightings:
            incident_id, survivor_id = sighting.source.incident, sighting.source.merged_into
            self._sightings[incident_id][sighting.region] = sighting
            self._stale_ids.add(incident_id)
            if survivor_id is not None and survivor_id != incident_id:
                self._absorbed_ids.add(incident_id)
                self._merge_links[incident_id].add(survivor_id)
                self._merge_links[survivor_id].add(incident_id)

    def invalidate(self, subjects: Iterable[str]) -> None:
        self._stale_ids.update(subject for subject in subjects if subject in self._sightings)

    def mark_escalated(self, incident_ids: Iterable[str]) -> None:
        new_ids = set(incident_ids) - self._escalated_ids
        self._escalated_ids |= new_ids
        self.invalidate(new_ids)

    def list_members(self, incident_id: str) -> list[str]:
        """Return every id that is merged with `incident_id`, the survivor first."""
        members, frontier = {incident_id}, [incident_id]
        while frontier:
            linked = self._merge_links.get(frontier.pop(), set()) - members
            members |= linked
            frontier += linked
        return sorted(members, key=lambda member: (member in self._absorbed_ids, member))

    def list_sightings(self, incident_id: str) -> list[Sighting]:
        return [
            sighting
            for member in self.list_members(incident_id)
            for _, sighting in sorted(self._sightings.get(member, {}).items())
        ]

    def find_incident(self, incident_id: str) -> Incident | None:
        """Return the incident that `incident_id` names or was merged into."""
        return self.incidents.get(self.list_members(incident_id)[0])

    def refresh(self, known_sources: Sequence[KnownSource], unix_time: float) -> list[Incident]:
        """Rebuild the incidents that may have changed, and return those that did."""
        quiet_ids = {
            incident.incident
            for incident in self.open_incidents.values()
            if incident.known_source is not None and incident.state == "active"
        }
        groups = {}
        for incident_id in self._stale_ids | quiet_ids:
            survivor_id, *absorbed_ids = self.list_members(incident_id)
            sightings = groups[survivor_id] = self.list_sightings(survivor_id)
            self._intervals_s[survivor_id] = (
                min(item.first_s for item in sightings),
                max(math.inf if item.ended_s is None else item.ended_s for item in sightings),
            )
            for absorbed_id in absorbed_ids:
                for index in (self.incidents, self.open_incidents, self._intervals_s):
                    index.pop(absorbed_id, None)
        self._stale_ids.clear()
        changed_incidents = []
        for incident_id, sightings in groups.items():
            list_concurrent = functools.partial(self._list_concurrent_sightings, incident_id)
            match = match_known_source(known_sources, sightings, list_concurrent, unix_time)
            incident = self._build_incident(incident_id, sightings, *match)
            if incident != self.incidents.get(incident_id):
                changed_incidents.append(incident)
            self.incidents[incident_id] = self.open_incidents[incident_id] = incident
            if incident.state == "closed":
                del self.open_incidents[incident_id]
        return changed_incidents

    def _list_concurrent_sightings(self, incident_id: str) -> list[list[Sighting]]:
        """Return the sightings of each incident that overlaps this one in time, itself included."""
        first_s, last_s = self._intervals_s[incident_id]
        return [
            self.list_sightings(other_id)
            for other_id, (other_first_s, other_last_s) in self._intervals_s.items()
            if other_first_s <= last_s and first_s <= other_last_s
        ]

    def _build_incident(
        self,
        incident_id: str,
        sightings: Sequence[Sighting],
        known_source: str | None,
        violation: str | None,
    ) -> Incident:
        members = self.list_members(incident_id)
        records = sorted(
            (record for member in members for record in self._records_by_subject.get(member, ())),
            key=lambda record: (record.created_at, record.id),
        )
        peak_strength_cps = max(sighting.peak_strength_cps for sighting in sightings)
        responses, violation = _select_responses(records, peak_strength_cps, violation)
        disposition = find_effective_disposition(responses)
        newest = max(sightings, key=_rank_sighting)
        state: IncidentState = "active" if newest.is_active else "signal_lost"
        if not newest.is_active and disposition is not None and disposition.disposition != "threat":
            state = "closed"
        source = newest.source
        latitude, longitude = self._geography.convert_to_degrees(source.x_m, source.y_m)
        (detector,) = self._geography.find_nearest_detectors(
            newest.region, source.x_m, source.y_m, 1
        )
        return Incident(
            incident=incident_id,
            state=state,
            needs_attention=not responses and known_source is None,
            region=newest.region,
            sequence=newest.last_sequence,
            regions=sorted({sighting.region for sighting in sightings}),
            merged_incidents=members[1:],
            x_m=source.x_m,
            y_m=source.y_m,
            latitude=latitude,
            longitude=longitude,
            radius_m=source.radius_m,
            nearest_detector=detector.id,
            location_text=describe_location(source.x_m, source.y_m, detector),
            strength_cps=source.strength_cps,
            strength_low_cps=source.strength_low_cps,
            strength_high_cps=source.strength_high_cps,
            peak_strength_cps=peak_strength_cps,
            saturated=source.saturated,
            strength_text=describe_strength(source, self._target_strength_cps),
            statistic=source.statistic,
            first_s=min(sighting.first_s for sighting in sightings),
            last_s=source.last_s,
            opened_at=min(sighting.opened_at for sighting in sightings),
            updated_at=max(sighting.updated_at for sighting in sightings),
            track=sorted({point for sighting in sightings for point in sighting.track}),
            known_source=known_source,
            violation=violation,
            acknowledged_by=responses[0].operator if responses else None,
            escalated=not self._escalated_ids.isdisjoint(members),
            disposition=disposition.disposition if disposition else None,
            records=records,
        )


def _select_responses(
    records: Sequence[Record], peak_strength_cps: float, violation: str | None
) -> tuple[list[Record], str | None]:
    """Return the acknowledgements and dispositions that still apply, and the violation.

    A response to a quiet incident lapses with a violation of the known source's limits. An
    all-clear lapses, with the responses that preceded it, if the source grows much stronger.
    """
    responses = [
        record
        for record in records
        if record.kind != "note" and not (record.while_quiet and violation is not None)
    ]
    outgrown = [
        record
        for record in responses
        if peak_strength_cps > RENEWAL_STRENGTH_FACTOR * (record.peak_strength_cps or math.inf)
    ]
    disposition = find_effective_disposition(outgrown)
    if disposition is None or disposition.disposition == "threat":
        return responses, violation
    violation = f"Over {RENEWAL_STRENGTH_FACTOR:g} times as strong as when it was cleared"
    return [record for record in responses if record not in outgrown], violation


def _rank_sighting(sighting: Sighting) -> tuple[bool, bool, int]:
    return sighting.is_active, sighting.source.merged_into is None, sighting.source.last_s
