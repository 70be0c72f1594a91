"""The incident state machine. Its one rule: a response covers only the revision that was seen.

Desks receive decisions and records in different orders, so the state is a function of the two
sets, not of a sequence of events. It is one cell of TRANSITIONS. Evidence moves an incident
between the columns, and back to an unanswered row when it exceeds every response. A response or a
registration moves it to that response's row.
"""

from collections.abc import Sequence
from enum import Enum, auto
from typing import NamedTuple

from gammamesh.desk.incidents.known_sources import CLASS_TIMEOUT_SUFFIX, Match
from gammamesh.desk.types.histories import RegionIncidentHistory
from gammamesh.desk.types.history_index import select_best_history
from gammamesh.desk.types.records import Record, find_most_severe, list_current_records
from gammamesh.desk.types.revisions import (
    Change,
    Revision,
    describe_changes,
    list_changes,
    sort_changes,
)
from gammamesh.desk.types.schema import Attention, IncidentState


class Response(Enum):
    """The strongest response that covers all the evidence."""

    NONE = auto()
    ACKNOWLEDGED = auto()
    LOSS_ACKNOWLEDGED = auto()
    THREAT_UNANSWERED = auto()
    THREAT_SEEN_ACTIVE = auto()
    THREAT_SEEN_LOST = auto()
    KNOWN = auto()
    RECURRING = auto()
    CLEARED = auto()
    ACCEPTED = auto()


class Row(NamedTuple):
    """The state and attention while a region reports the source, and once none does."""

    present: tuple[IncidentState, Attention]
    gone: tuple[IncidentState, Attention]


TRANSITIONS = {
    Response.NONE: Row(("active", "alarm"), ("signal_lost", "alarm")),
    Response.ACKNOWLEDGED: Row(("active", "acknowledged"), ("signal_lost", "alarm")),
    Response.LOSS_ACKNOWLEDGED: Row(("active", "acknowledged"), ("signal_lost", "acknowledged")),
    Response.THREAT_UNANSWERED: Row(("active", "alarm"), ("signal_lost", "alarm")),
    Response.THREAT_SEEN_ACTIVE: Row(("active", "threat"), ("signal_lost", "alarm")),
    Response.THREAT_SEEN_LOST: Row(("active", "threat"), ("signal_lost", "threat")),
    Response.KNOWN: Row(("active", "explained"), ("signal_lost", "explained")),
    Response.RECURRING: Row(("active", "explained"), ("closed", "closed")),
    Response.CLEARED: Row(("active", "explained"), ("closed", "closed")),
    Response.ACCEPTED: Row(("active", "acknowledged"), ("closed", "closed")),
}
"""`alarm` sounds, and becomes `escalated` after the escalation timeout."""


class Assessment(NamedTuple):
    """`changes` say why earlier responses do not cover an incident that needs attention.

    `is_accepted`: a logged acceptance covers it, even if an all-clear gives the `response`.
    """

    response: Response
    state: IncidentState
    attention: Attention
    disposition: Record | None
    acknowledgement: Record | None
    changes: list[Change]
    is_accepted: bool = False


class Evidence(NamedTuple):
    """All that an incident's responses have to cover.

    `is_reopening`: the histories have ended, and a region's decision that lists the source is due.
    It has yet to log the revocation of an acceptance, or it owns the id into which they merged.
    """

    histories: Sequence[RegionIncidentHistory]
    match: Match
    is_reopening: bool = False

    @property
    def is_active(self) -> bool:
        return self.is_reopening or any(item.is_active for item in self.histories)

    @property
    def is_listed(self) -> bool:
        """Whether it is active in a region's log, and not only in decisions that a resume lost."""
        return self.is_reopening or any(s.is_active and not s.is_lost for s in self.histories)

    def list_uncovered(self, records: Sequence[Record]) -> list[Change]:
        return self.list_unseen([record.seen for record in records if record.seen is not None])

    def list_unseen(self, revisions: Sequence[Revision]) -> list[Change]:
        """Return what none of `revisions` covers. After a merge, each may cover its own part."""
        changes = [
            change
            for key, change in self.match.violations.items()
            if not any(key in revision.violations for revision in revisions)
        ]
        for history in self.histories:
            candidates = [list_changes(item, history, self.histories) for item in revisions]
            if candidates and all(candidates):
                newest = max(reversed(candidates), key=lambda found: found[0].time_s)
                changes += newest
        return sort_changes(changes)

    def is_covered(self, records: Sequence[Record]) -> bool:
        return any(record.seen for record in records) and not self.list_uncovered(records)

    def omit_class_timeouts(self) -> "Evidence":
        items = self.match.violations.items()
        violations = {key: item for key, item in items if not key.endswith(CLASS_TIMEOUT_SUFFIX)}
        return self._replace(match=self.match._replace(violations=violations))

    def build_loss(self) -> Change:
        last = max(self.histories, key=lambda item: item.end_s)
        return Change(last.end_s, last.updated_at, "The signal has been lost")


def assess_incident(evidence: Evidence, records: Sequence[Record], is_accepted: bool) -> Assessment:
    """`records` are oldest first. `is_accepted`: its last regions have logged an acceptance."""
    dispositions = list_current_records(item for item in records if item.disposition is not None)
    acceptances = [record for record in records if record.acceptance is not None]
    # A class timeout ends an explanation but is no new evidence, so an outcome still covers it.
    reduced = evidence.omit_class_timeouts()
    if reduced.match != evidence.match and reduced.is_covered([*dispositions, *acceptances]):
        evidence = reduced
    is_accepted = is_accepted and (evidence.is_covered(acceptances) or not acceptances)
    response = _select_response(evidence, records, dispositions, is_accepted)
    row = TRANSITIONS[response]
    is_present = evidence.is_listed if response is Response.CLEARED else evidence.is_active
    state, attention = row.present if is_present else row.gone
    disposition = find_most_severe(dispositions)
    if disposition and disposition.disposition != "threat" and response is not Response.CLEARED:
        disposition = None
    if attention != "alarm":
        responses = [record for record in records if record.seen is not None]
        if response in (Response.THREAT_SEEN_LOST, Response.LOSS_ACKNOWLEDGED):
            responses = _list_loss_responses(records, dispositions)
        covering = (record for record in responses if evidence.is_covered([record]))
        acknowledgement = next(covering, responses[-1] if evidence.is_covered(records) else None)
        is_accepted &= response in (Response.ACCEPTED, Response.CLEARED)
        return Assessment(response, state, attention, disposition, acknowledgement, [], is_accepted)
    changes = evidence.list_uncovered(records)
    if not evidence.is_active and any(record.seen for record in records):
        changes.append(evidence.build_loss())
    return Assessment(response, state, attention, disposition, None, changes)


def _list_loss_responses(records: Sequence[Record], dispositions: Sequence[Record]) -> list[Record]:
    """Return the `records` whose authors saw the signal lost, and the current threat if any."""
    threat_ids = {record.id for record in dispositions if record.disposition == "threat"}
    return [
        record
        for record in records
        if record.seen is not None
        and not record.seen.is_active
        and not (threat_ids and threat_ids.isdisjoint((record.id, *record.seen.dispositions)))
    ]


def _select_response(
    evidence: Evidence, records: Sequence[Record], dispositions: Sequence[Record], is_accepted: bool
) -> Response:
    is_loss_covered = evidence.is_covered(_list_loss_responses(records, dispositions))
    if any(record.disposition == "threat" for record in dispositions):
        if is_loss_covered:
            return Response.THREAT_SEEN_LOST
        is_answered = evidence.is_covered(records)
        return Response.THREAT_SEEN_ACTIVE if is_answered else Response.THREAT_UNANSWERED
    if evidence.is_covered(dispositions):
        return Response.CLEARED
    if is_accepted:
        return Response.ACCEPTED
    if (limits := evidence.match.limits) is not None:
        may_close = limits.is_recurring and not evidence.match.is_class_pending
        return Response.RECURRING if may_close else Response.KNOWN
    if is_loss_covered:
        return Response.LOSS_ACKNOWLEDGED
    return Response.ACKNOWLEDGED if evidence.is_covered(records) else Response.NONE


def list_stale_causes(
    revision: Revision, evidence: Evidence, records: Sequence[Record]
) -> list[str]:
    """Return what an operator who acts on `revision` has not seen. Empty means that it holds."""
    shown = select_best_history(evidence.histories).estimates[-1]
    causes = describe_changes(evidence.list_unseen([revision]), shown)
    if revision.is_active and not evidence.is_active:
        causes.append(evidence.build_loss().text)
    causes += [
        f"{record.operator} recorded it as {record.disposition}"
        for record in records
        if record.disposition is not None and record.id not in revision.dispositions
    ]
    return list(dict.fromkeys(causes))
