"""Records that a desk writes itself. Their ids are deterministic, so each is stored once."""

from collections.abc import Iterable, Iterator, Sequence
from itertools import permutations

from msgspec import structs

from gammamesh.desk.incidents.known_sources import KnownSourceRegistry, Match
from gammamesh.desk.incidents.operator_log import OperatorLog
from gammamesh.desk.incidents.projection import Entry
from gammamesh.desk.incidents.transitions import Assessment, Evidence, Response
from gammamesh.desk.types.estimates import is_compatible
from gammamesh.desk.types.histories import RegionIncidentHistory, replace_open_end
from gammamesh.desk.types.records import SYSTEM_OPERATOR, Record
from gammamesh.desk.types.revisions import describe_changes, list_unseen_estimates
from gammamesh.desk.types.schedule import PORTABLE_ZONES, find_portable_zone
from gammamesh.desk.types.schema import Incident, KnownSource


def revoke_void_acceptances(entries: Iterable[Entry], log: OperatorLog) -> Iterator[Record]:
    """Revoke the acceptance of a threat, or of a source that has gone beyond what was seen."""
    for incident, revision, evidence, assessment in entries:
        if (subject := incident.acceptance) is None:
            continue
        records = [
            record
            for record in incident.records
            if record.acceptance and record.id not in incident.void_records
        ]
        # The limits of a known source do not bind a background.
        changes = evidence._replace(match=Match(None, {})).list_uncovered(records)
        if all(change.kind == "rise" for change in changes) and _is_within_errors(
            evidence, records
        ):
            changes = []  # The incident sounds for them, and its region tests them on the counts.
        if threat := _find_threat(incident, assessment, records, log):
            if not records and assessment.response is not Response.THREAT_SEEN_LOST:
                continue  # The records that this desk lacks may have resolved the threat first.
            text = f"Incident {incident.incident} is a threat."
        elif changes and incident.state != "closed":
            causes = ". ".join(describe_changes(changes, revision.estimate))
            text = f"Incident {incident.incident} is not as it was accepted. {causes}."
        else:
            continue
        record_id = f"revocation.{subject}"
        yield log.build_record(
            "revocation",
            subject,
            SYSTEM_OPERATOR,
            record_id,
            text=text,
            overruled_by=threat and threat.id,
        )


def _find_threat(
    incident: Incident, assessment: Assessment, records: Sequence[Record], log: OperatorLog
) -> Record | None:
    """Return the standing threat, or a replaced one that is concurrent with all of `records`.

    None if `log` replaces the standing one under an id whose merge this desk has yet to receive.
    """
    if (standing := assessment.disposition) is not None and standing.disposition == "threat":
        is_replaced = any(standing.id in item.supersedes for item in log.by_kind["disposition"])
        return None if is_replaced else standing
    threats = (
        threat
        for threat in incident.records
        if threat.disposition == "threat"
        and all(_is_concurrent(record, threat, incident) for record in records)
    )
    return next(threats, None) if records else None


def _is_concurrent(record: Record, threat: Record, incident: Incident) -> bool:
    """Return whether `record` is about the source of `threat`, and did not see it replaced.

    A record that only `covers` the incident stores no revision of it, so its time decides.
    """
    ids = {threat.subject, *(threat.seen.list_incident_ids() if threat.seen else ())}
    if record.seen is not None and not ids.isdisjoint(record.seen.list_incident_ids()):
        return threat.id not in record.seen.dispositions
    successors = (item for item in incident.records if threat.id in item.supersedes)
    is_earlier = all(record.created_at < item.created_at for item in successors)
    return is_earlier and not ids.isdisjoint(record.covers or ())


def _is_within_errors(evidence: Evidence, records: Iterable[Record]) -> bool:
    """Return whether each estimate since one of `records` can be a better fit of what it saw."""
    return any(
        all(
            is_compatible(record.seen.estimate, estimate)
            for history in evidence.histories
            for estimate in list_unseen_estimates(record.seen, history)
        )
        for record in records
        if record.seen is not None
    )


def revoke_overruled_registrations(
    entries: Iterable[Entry], registry: KnownSourceRegistry, unix_time: float, log: OperatorLog
) -> Iterator[Record]:
    """Revoke a known source of an incident that is a threat, or that has a stricter one.

    One that has ended since the overruling record is revoked too, for the visits in between.
    """
    by_id = {
        key: item
        for key, item in registry.known_sources.items()
        if item.revoked_by != SYSTEM_OPERATOR
    }
    for incident, revision, evidence, assessment in entries:
        if not revision.known_sources:
            continue
        keys = {history.key for history in evidence.histories}
        sequences = {item.region: item.newest_sequence for item in evidence.histories}
        sources = [by_id[key] for key in revision.known_sources if key in by_id]
        sources = [known for known in sources if _list_versions_for(known, incident, keys)]
        for known in sources:
            others = (other for other in sources if other.revoked_by is None)
            stricter = (other for other in others if _is_overruled(known, other, keys))
            versions = _list_versions_for(known, incident, keys)
            if threat := _find_threat(incident, assessment, versions, log):
                standing_id, cause = threat.id, "is a threat"
            elif other := next(stricter, None):
                standing_id, cause = (
                    other.revision,
                    f"has the stricter limits of {other.limits.name}",
                )
            else:
                continue
            # An earlier release let it stand. `sequences` would reopen every visit since then.
            was_stored = all(map(log.was_stored_at_start, (known.id, standing_id)))
            is_history = incident.state == "closed" and was_stored
            if (known.valid_until <= unix_time or known.revoked_by) and (
                was_stored or known.valid_until <= log.by_id[standing_id].created_at
            ):
                continue
            yield log.build_record(
                "revocation",
                known.id,
                SYSTEM_OPERATOR,
                f"revocation.{known.id}",
                text=f"Incident {incident.incident} {cause}.",
                overruled_by=standing_id,
                sequences=None if is_history else sequences,
            )


def _list_versions_for(
    known: KnownSource, incident: Incident, history_keys: set[str]
) -> list[Record]:
    """Up to release 0.5.0, an edit's `covers` also has each visitor that was explained."""
    ids = {incident.incident, *incident.merged_incidents}
    return [
        record
        for record in known.records
        if (record.seen and not history_keys.isdisjoint(record.seen.sequences))
        or (not record.subject and not ids.isdisjoint(record.covers or ()))
    ]


def _is_overruled(known: KnownSource, other: KnownSource, history_keys: set[str]) -> bool:
    """Return whether `other` is stricter, and neither's author saw the other's registration.

    Only a revision of `history_keys`, in a record with `sequences`, lists those that were seen.
    """
    for first, second in permutations((known, other)):
        seen = [item.seen for item in first.records if item.seen and item.sequences is not None]
        seen = [item for item in seen if not history_keys.isdisjoint(item.sequences)]
        if not seen or any(second.id in revision.known_sources for revision in seen):
            return False
    return _rank_strictness(other) < _rank_strictness(known)


def _rank_strictness(known: KnownSource) -> tuple[tuple[float, ...], float, float, str]:
    """Return a key without ties, which is lowest for the strictest registration."""
    limits = known.limits
    bounds = limits.max_strength_cps, limits.source_count, limits.radius_m, limits.is_recurring
    return bounds, limits.expires_at, known.created_at, known.id


def record_lost_histories(
    histories: Iterable[RegionIncidentHistory], log: OperatorLog
) -> Iterator[Record]:
    """No region can send these to another desk, which needs them for their ids' records."""
    for item in histories:
        record_id = f"lost_sighting.{item.key}.{item.epoch}" + ".active" * item.is_active
        if record_id not in log.by_id:
            copy = replace_open_end(item, 0.0)
            yield log.build_record("lost_sighting", "", SYSTEM_OPERATOR, record_id, history=copy)


def replace_machine_zones(
    known_sources: Iterable[KnownSource], log: OperatorLog
) -> Iterator[Record]:
    """Edit stored schedules in zones such as `localtime`, at the desk whose zone was meant.

    A registration whose zone has no IANA name on that desk is revoked, so its alarms sound.
    """
    for known in known_sources:
        schedule = known.limits.schedule
        if schedule is None or schedule.time_zone in PORTABLE_ZONES:
            continue
        if log.by_id[known.revision].desk != log.desk_index:
            continue
        identity = known.id, SYSTEM_OPERATOR, f"time_zone.{known.revision}"
        text = f"The time zone {schedule.time_zone} differs between machines."
        supersedes = tuple(record.id for record in known.records)
        if (time_zone := find_portable_zone(schedule.time_zone)) is None:
            yield log.build_record("revocation", *identity, text=text, supersedes=supersedes)
        else:
            schedule = structs.replace(schedule, time_zone=time_zone)
            limits = structs.replace(known.limits, schedule=schedule)
            yield log.build_record(
                "known_source", *identity, text=text, supersedes=supersedes, limits=limits
            )
