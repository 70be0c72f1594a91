"""Keeps the visits closed that ended before desks applied a test to them.

Releases up to 2287582 had no test against lost threats. Their threats have no `sequences`, and
their intervals no `decided_at`. Releases up to 0.5.0 had no deadline for a required class. Each
result is a record, so that a desk which later refills its database agrees.
"""

import math
from collections.abc import Callable, Iterable, Iterator

from gammamesh.desk.incidents.operator_log import OperatorLog
from gammamesh.desk.types.history_index import HistoryIndex
from gammamesh.desk.types.records import SYSTEM_OPERATOR, Record, list_current_records
from gammamesh.runtime.clock import SiteClock

REQUIRED_CLASS_SUBJECT = "required_class"


def record_class_upgrade(log: OperatorLog, unstored: Iterable[Record]) -> Iterator[Record]:
    """Yield the record from whose time on visits must show their class, once a class is required.

    `unstored` are the upgrade records that `log` has yet to store.
    """
    subjects = {record.subject for record in (*log.by_kind["upgrade"], *unstored)}
    if REQUIRED_CLASS_SUBJECT not in subjects and any(
        record.limits and record.limits.required_class for record in log.by_kind["known_source"]
    ):
        yield log.build_record("upgrade", REQUIRED_CLASS_SUBJECT, SYSTEM_OPERATOR, None)


def record_upgrade(
    index: HistoryIndex, log: OperatorLog, clock: SiteClock, was_quiet: Callable[[str], bool]
) -> Iterator[Record]:
    """Yield a record that `covers` those visits, if such a threat stands and `log` has none yet.

    `was_quiet` is false for an incident that was last announced as unexplained, as is a visit that
    release 0.4.0 has already reopened.
    """
    threat_times = [
        record.created_at
        for record in list_current_records(log.by_kind["disposition"])
        if record.disposition == "threat" and record.sequences is None
        if _was_in_registered_area(record.subject, index, log)
    ]
    if any(not record.subject for record in log.by_kind["upgrade"]) or not threat_times:
        return
    covers, sequences = [], dict[int, int]()
    first_s = clock.convert_unix_time(min(threat_times))
    for incident_id in sorted(index.list_nearby_in_time(first_s, math.inf)):
        histories = index.list_histories(incident_id)
        if was_quiet(incident_id) and not any(
            item.is_active or item.intervals[-1].decided_at for item in histories
        ):
            for item in histories:
                covers.append(item.source.incident)
                sequences[item.region] = max(sequences.get(item.region, 0), item.newest_sequence)
    fields = {"covers": tuple(sorted(set(covers))), "sequences": sequences}
    yield log.build_record("upgrade", "", SYSTEM_OPERATOR, None, **fields)


def _was_in_registered_area(incident_id: str, index: HistoryIndex, log: OperatorLog) -> bool:
    histories = index.list_histories(incident_id)
    positions_m = [(item.x_m, item.y_m) for history in histories for item in history.estimates]
    return bool(positions_m) and any(
        any(record.limits.test_positions(positions_m))
        for record in log.by_kind["known_source"]
        if record.limits is not None
    )
