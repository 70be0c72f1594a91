"""Finds the sources whose logged onsets an outage may have made late."""

from gammamesh.audit.unlisted_sources import LogReader, find_first_sequence
from gammamesh.engine import LEAD_S
from gammamesh.model.decision import Cause, Decision, Verdict
from gammamesh.region.clock.timeline import correct_decision

MAX_TOLERATED_DELAY_S = LEAD_S // 2
"""With an onset that is late by at most this, enough of the LEAD_S before it lack the source."""


async def find_onset_delays(alarm: Decision, read_log: LogReader) -> dict[str, int]:
    """Return, by incident, how long before its logged onset a source may have arrived unseen."""
    delays_s = {}
    for source in alarm.sources:
        delay_s = source.onset_s - await _find_outage_start_s(alarm, source.onset_s, read_log)
        if delay_s > MAX_TOLERATED_DELAY_S:
            delays_s[source.incident] = delay_s
    return delays_s


async def _find_outage_start_s(alarm: Decision, onset_s: int, read_log: LogReader) -> int:
    """Return the start of the outages that precede `onset_s`, or `onset_s` if there is none.

    No `clear`, and no interval of over LEAD_S, separates them from each other or from `onset_s`.
    """
    start_s = onset_s
    last_sequence = min(await find_first_sequence(read_log, alarm.region, onset_s), alarm.sequence)
    for sequence in range(last_sequence, 0, -1):
        if (logged := await read_log(alarm.region, sequence)) is None:
            break
        decision = correct_decision(logged, alarm.time_correction_s)
        is_old = decision.time_s < start_s - LEAD_S
        if decision.gap_s is not None and not is_old:
            start_s = min(start_s, decision.gap_s[0])
        elif decision.gap_s is None and decision.cause is Cause.OUTAGE:
            start_s = min(start_s, decision.time_s)  # It lasted until the next decision.
        elif is_old or (decision.verdict is Verdict.CLEAR and decision.time_s < onset_s):
            break
    return start_s
