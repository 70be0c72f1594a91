"""The time by which a visit must have shown the class that its known source requires.

The deadline depends only on histories and records, and not on a measurement being attempted. So it
also passes if no spectrometer is in reach or answers, and all desks compute the same one.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

from gammamesh.desk.types.estimates import is_stronger
from gammamesh.desk.types.histories import RegionIncidentHistory
from gammamesh.desk.types.history_index import select_best_history
from gammamesh.desk.types.identification import IncidentIdentification
from gammamesh.desk.types.revisions import REGION_HANDOVER_S
from gammamesh.spectra.result import SourceClass

CLASS_TIMEOUT_S = 300
"""After a source arrives or changes. A longer measurement identifies few further sources."""
DEPARTURE_TIMEOUT_S = 30
"""After a visit ends, for the last queries and their answers."""
CLASS_LIFETIME_S = 3600
"""After the last second of spectra that showed the class. That is four measurements."""
MIN_CHANGE_DELAY_S = 20
"""A measurement that began at most this long before a change still speaks for the source."""


class Event(NamedTuple):
    """At `known_s`: spectra from `onset_s` to `last_s` have shown the class, or the source changed.

    A change at `last_s` voids the spectra that began before `onset_s`.
    """

    known_s: float
    is_change: bool
    onset_s: float
    last_s: float


class Span(NamedTuple):
    """A period of presence. Spectra that end before `evidence_s` are of an earlier period."""

    start_s: float
    end_s: float
    evidence_s: float


class ClassDeadline(NamedTuple):
    """`time_s` is infinite if the visit has ended with its class. `is_shown`: only age ends it."""

    time_s: float
    is_shown: bool


def find_class_deadline(
    required: SourceClass,
    histories: Sequence[RegionIncidentHistory],
    identifications: Sequence[tuple[float, IncidentIdentification]],
    required_since_s: float,
    exempt_until_s: float,
) -> ClassDeadline:
    """`identifications` have the site times at which they were stored.

    One that was stored after the deadline does not move it, so a class never silences an alarm.
    Periods that ended before `exempt_until_s` have no deadline.
    """
    *earlier, last = _list_spans(histories, DEPARTURE_TIMEOUT_S)
    spans = [*(span for span in earlier if span.end_s >= required_since_s), last]
    min_timeout_s = max(required_since_s, exempt_until_s) + CLASS_TIMEOUT_S
    # No desk stores a change whose spectra have expired, so the histories' changes count as well.
    events = [
        Event(time_s, True, time_s - MIN_CHANGE_DELAY_S, time_s)
        for time_s in list_change_times_s(histories)
    ]
    events += (
        Event(stored_s, found.is_change, found.onset_s, found.last_s)
        for stored_s, found in identifications
        if found.is_change or found.result.source_class is required
    )
    events.sort()
    deadlines = (
        _find_span_deadline(span, events, min_timeout_s)
        for span in spans
        if span.end_s >= exempt_until_s
    )
    return min(deadlines, default=ClassDeadline(math.inf, True))


def list_change_times_s(histories: Sequence[RegionIncidentHistory]) -> list[int]:
    """Return when the source returned or got stronger. Desks measure it anew from the last."""
    times_s = [int(span.evidence_s) for span in _list_spans(histories, REGION_HANDOVER_S)[1:]]
    best = select_best_history(histories)
    rest = best.motion.rest or best.intervals[-1].first
    before = best.estimates[0]
    for item in best.estimates:
        # Before its last rest, the source may have moved, which makes its estimates vary.
        if is_stronger(before, item, best.source.is_moving or item.sequence <= rest.sequence):
            times_s.append(item.time_s)
            before = item
        elif item.sequence == rest.sequence:
            before = item
    return times_s


def _list_spans(histories: Sequence[RegionIncidentHistory], max_gap_s: float) -> list[Span]:
    """Join the intervals that overlap, or that are at most `max_gap_s` apart."""
    intervals = (interval for history in histories for interval in history.intervals)
    first, *later = sorted(Span(item.start_s, item.end_s, item.first.time_s) for item in intervals)
    spans = [first._replace(evidence_s=-math.inf)]
    for span in later:
        if span.start_s > spans[-1].end_s + max_gap_s:
            spans.append(span)
        else:
            spans[-1] = spans[-1]._replace(end_s=max(spans[-1].end_s, span.end_s))
    return spans


def _find_span_deadline(span: Span, events: Sequence[Event], min_timeout_s: float) -> ClassDeadline:
    def build_deadline(timeout_s: float, is_shown: bool) -> ClassDeadline:
        timeout_s = max(timeout_s, min_timeout_s)
        if is_shown:
            return ClassDeadline(math.inf if span.end_s < timeout_s else timeout_s, True)
        return ClassDeadline(min(timeout_s, span.end_s + DEPARTURE_TIMEOUT_S), False)

    deadline = build_deadline(span.start_s + CLASS_TIMEOUT_S, False)
    onset_s = shown_s = -math.inf
    for event in events:
        if event.known_s >= deadline.time_s:
            break
        if event.last_s < span.evidence_s or not onset_s <= event.onset_s <= span.end_s:
            continue
        if not event.is_change:
            onset_s, shown_s = event.onset_s, max(shown_s, event.last_s)
            deadline = build_deadline(shown_s + CLASS_LIFETIME_S, True)
        elif event.onset_s > onset_s and event.last_s <= span.end_s:
            onset_s = event.onset_s
            deadline = build_deadline(min(deadline.time_s, event.last_s + CLASS_TIMEOUT_S), False)
    return deadline
