"""Incidents: sightings joined across regions and merges, with the operators' records. No I/O."""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence

from gammamesh.desk.geography import Geography
from gammamesh.desk.known_sources import match_known_source
from gammamesh.desk.records import Record, find_effective_disposition
from gammamesh.desk.schema import Incident, IncidentState, KnownSource
from gammamesh.desk.sightings import Sighting
from gammamesh.desk.wording import describe_location, describe_strength


class IncidentBoard:
    """Call `add_sightings` or `invalidate` for each change, and then `refresh`.

    Only open and changed incidents are rebuilt, so the cost does not grow with the history.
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
        self._stale_ids: set[str] = set()
        self.incidents: dict[str, Incident] = {}
        self.open_incidents: dict[str, Incident] = {}
        self.escalated_ids: set[str] = set()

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
        """Rebuild the open and invalidated incidents, and return those that changed."""
        groups = {}
        for incident_id in self._stale_ids | self.open_incidents.keys():
            survivor_id, *absorbed_ids = self.list_members(incident_id)
            groups[survivor_id] = self.list_sightings(survivor_id)
            for absorbed_id in absorbed_ids:
                self.incidents.pop(absorbed_id, None)
                self.open_incidents.pop(absorbed_id, None)
        self._stale_ids.clear()
        changed_incidents = []
        for incident_id, sightings in groups.items():
            match = match_known_source(known_sources, sightings, groups.values(), unix_time)
            incident = self._build_incident(incident_id, sightings, *match)
            if incident != self.incidents.get(incident_id):
                changed_incidents.append(incident)
            self.incidents[incident_id] = self.open_incidents[incident_id] = incident
            if incident.state == "closed":
                del self.open_incidents[incident_id]
        return changed_incidents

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
        # What an operator recorded about a quiet incident does not cover its later violation.
        responses = [
            record
            for record in records
            if record.kind != "note" and not (record.while_quiet and violation is not None)
        ]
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
            saturated=source.saturated,
            strength_text=describe_strength(source, self._target_strength_cps),
            statistic=source.statistic,
            first_s=min(sighting.first_s for sighting in sightings),
            last_s=source.last_s,
            opened_at=min(sighting.opened_at for sighting in sightings),
            updated_at=max(sighting.updated_at for sighting in sightings),
            track=sorted({point for sighting in sightings for point in sighting.track}),
            known_source=known_source,
            known_source_violation=violation,
            acknowledged_by=responses[0].operator if responses else None,
            escalated=not self.escalated_ids.isdisjoint(members),
            disposition=disposition.disposition if disposition else None,
            records=records,
        )


def _rank_sighting(sighting: Sighting) -> tuple[bool, bool, int]:
    return sighting.is_active, sighting.source.merged_into is None, sighting.source.last_s
