"""Gives the responses of release 0.1.0 the revision that their authors saw."""

from collections.abc import Iterable, Iterator, Sequence

from msgspec import structs

from gammamesh.desk.incidents.known_sources import KnownSourceRegistry
from gammamesh.desk.types.histories import RegionIncidentHistory
from gammamesh.desk.types.history_index import HistoryIndex
from gammamesh.desk.types.records import Record
from gammamesh.desk.types.revisions import Revision, build_revision
from gammamesh.runtime.clock import SiteClock

RELEASED_RENEWAL_FACTOR = 3.0
"""Release 0.1.0 kept an all-clear until the source was this many times as strong."""


def migrate_records(
    records: Sequence[Record], histories: Iterable[RegionIncidentHistory], clock: SiteClock
) -> Iterator[Record]:
    """Yield a replacement for each response that lacks `seen`, if its incident is known.

    An incident that has ended keeps the state that it had. A response to an active one covers
    what the desk had received when it was recorded.
    """
    responses = [
        record
        for record in records
        if record.kind in ("acknowledgement", "disposition") and record.seen is None
    ]
    if not responses:
        return
    index = HistoryIndex(histories)
    registry = KnownSourceRegistry(
        (record for record in records if record.kind == "known_source"),
        (record for record in records if record.kind == "revocation"),
        clock,
    )
    threat_ids = [record.id for record in responses if record.disposition == "threat"]
    for record in responses:
        if not (items := index.list_histories(record.subject)):
            continue
        violations = registry.match_incident(items, index, record.created_at).violations
        max_cps = RELEASED_RENEWAL_FACTOR * (record.peak_strength_cps or 0.0)
        if any(item.is_active or item.peak_strength_cps > max_cps for item in items):
            revision = _build_past_revision(items, record.created_at)
            violations = {
                key: item
                for key, item in violations.items()
                if item.received_at < record.created_at
            }
        else:
            revision = build_revision(items, threat_ids)
        seen_keys = () if record.while_quiet else tuple(sorted(violations))
        yield structs.replace(record, seen=structs.replace(revision, violations=seen_keys))


def _build_past_revision(histories: Sequence[RegionIncidentHistory], unix_time: float) -> Revision:
    received = [
        (history.key, estimate)
        for history in histories
        for estimate in history.estimates
        if estimate.received_at <= unix_time
    ] or [(histories[0].key, histories[0].opening)]
    return Revision(
        sequences={key: estimate.sequence for key, estimate in received},
        estimate=max((estimate for _, estimate in received), key=lambda item: item.time_s),
        is_active=True,
        is_moving=False,
    )
