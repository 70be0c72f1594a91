"""Turns the facts that only a desk's notifications hold into records, which every desk gets."""

from collections.abc import Callable, Iterable, Iterator

from gammamesh.desk.incidents.operator_log import OperatorLog
from gammamesh.desk.notifications.outbox import EXERCISE_PREFIX
from gammamesh.desk.types.notification import Notification
from gammamesh.desk.types.records import SYSTEM_OPERATOR, Record, RecordKind

REAL_MARK_PREFIX = "drill.real."


def record_marks(notifications: Iterable[Notification], log: OperatorLog) -> Iterator[Record]:
    """Yield one record for each incident that has escalated, and each that a drill announced."""
    marks: dict[tuple[RecordKind, str], None] = {}
    for notification in notifications:
        if notification.event == "escalated":
            marks["escalation", notification.incident] = None
        if notification.key.startswith(EXERCISE_PREFIX) and not notification.is_simulated:
            marks["drill", notification.incident] = None
    for kind, incident_id in marks:
        if not has_mark(log, kind, [incident_id]):
            record_id = f"{kind}.{incident_id}"
            yield log.build_record(kind, "", SYSTEM_OPERATOR, record_id, covers=(incident_id,))


def record_real_marks(
    log: OperatorLog, is_announced_as_real: Callable[[str], bool]
) -> Iterator[Record]:
    """Yield a second `drill` record for each incident of a drill that was announced as real too."""
    for incident_id in {key: None for item in log.by_kind["drill"] for key in item.covers or ()}:
        if not has_real_mark(log, [incident_id]) and is_announced_as_real(incident_id):
            record_id = REAL_MARK_PREFIX + incident_id
            yield log.build_record("drill", "", SYSTEM_OPERATOR, record_id, covers=(incident_id,))


def has_real_mark(log: OperatorLog, incident_ids: Iterable[str]) -> bool:
    return any(REAL_MARK_PREFIX + incident_id in log.by_id for incident_id in incident_ids)


def has_mark(log: OperatorLog, kind: RecordKind, incident_ids: Iterable[str]) -> bool:
    return any(f"{kind}.{incident_id}" in log.by_id for incident_id in incident_ids)
