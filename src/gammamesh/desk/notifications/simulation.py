"""Keeps the incidents of a simulated site an exercise after its plan has become real."""

from collections.abc import Callable, Iterable, Iterator

from gammamesh.desk.incidents.operator_log import OperatorLog
from gammamesh.desk.incidents.projection import Entry
from gammamesh.desk.incidents.registration import MAX_ALARM_DELAY_S
from gammamesh.desk.types.notification import Notification
from gammamesh.desk.types.records import SYSTEM_OPERATOR, Record
from gammamesh.runtime.clock import SiteClock


def record_simulation_end(
    notifications: Iterable[Notification], log: OperatorLog
) -> Iterator[Record]:
    """Yield a record that `covers` the incidents of simulated `notifications`, unless `log` has it.

    From it, a desk that starts with an empty disk knows them too.
    """
    simulated = [notification for notification in notifications if notification.is_simulated]
    if simulated and (record_id := f"simulation_end.{simulated[-1].key}") not in log.by_id:
        covers = tuple(sorted({notification.incident for notification in simulated}))
        yield log.build_record("simulation_end", "", SYSTEM_OPERATOR, record_id, covers=covers)


def has_only_simulated_evidence(
    entry: Entry, log: OperatorLog, clock: SiteClock, get_evidence_time_s: Callable[[int], float]
) -> bool:
    """Return whether `entry` is of a simulation, and no later reading supports it.

    Some detectors may have been real all along. So it is real once it has a later estimate, or
    once a region still lists it on MAX_ALARM_DELAY_S of later readings.
    """
    for record in log.by_kind["simulation_end"]:
        end_s = clock.convert_unix_time(record.created_at)
        if entry.incident.incident in (record.covers or ()) and all(
            item.source.last_s <= end_s
            and min(item.end_s, get_evidence_time_s(item.region)) < end_s + MAX_ALARM_DELAY_S
            for item in entry.evidence.histories
        ):
            return True
    return False
