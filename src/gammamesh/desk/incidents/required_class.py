"""The time by which a visit must have shown the class that its known source requires.

The deadline depends only on histories and records, and not on a measurement being attempted. So it
also passes if no spectrometer is in reach or answers, and all desks compute the same one.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

from gammamesh.desk.types.histories import RegionIncidentHistory
from gammamesh.desk.types.identification import IncidentIdentification
from gammamesh.spectra.result import SourceClass

CLASS_TIMEOUT_S = 300
"""After a source arrives or changes. A longer measurement identifies few further sources."""
DEPARTURE_TIMEOUT_S = 30
"""After a visit ends, for the last queries and their answers."""
CLASS_LIFETIME_S = 3600
"""After the last second of spectra that showed the class. That is four measurements."""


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
    """`identifications` have the site times at which they were stored, and are oldest first.

    One that was stored after the deadline does not move it, so a class never silences an alarm.
    Periods that ended before `exempt_until_s` have no deadline.
    """
    *earlier, last = list_spans(histories, DEPARTURE_TIMEOUT_S)
    spans = [*(span for span in earlier if span.end_s >= required_since_s), last]
    min_timeout_s = max(required_since_s, exempt_until_s) + CLASS_TIMEOUT_S
    deadlines = (
        _find_span_deadline(required, span, identifications, min_timeout_s)
        for span in spans
        if span.end_s >= exempt_until_s
    )
    return min(deadlines, default=ClassDeadline(math.inf, True))


def list_spans(histories: Sequence[RegionIncidentHistory], max_gap_s: float) -> list[Span]:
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


def _find_span_deadline(
    required: SourceClass,
    span: Span,
    identifications: Sequence[tuple[float, IncidentIdentification]],
    min_timeout_s: float,
) -> ClassDeadline:
    def build_deadline(timeout_s: float, is_shown: bool) -> ClassDeadline:
        timeout_s = max(timeout_s, min_timeout_s)
        if is_shown:
            return ClassDeadline(math.inf if span.end_s < timeout_s else timeout_s, True)
        return ClassDeadline(min(timeout_s, span.end_s + DEPARTURE_TIMEOUT_S), False)

    deadline = build_deadline(span.start_s + CLASS_TIMEOUT_S, False)
    onset_s = shown_s = -math.inf
    for stored_s, found in identifications:
        if stored_s >= deadline.time_s:
            break
        if found.last_s < span.evidence_s or not onset_s <= found.onset_s <= span.end_s:
            continue
        if found.result.source_class is required:
            onset_s, shown_s = found.onset_s, max(shown_s, found.last_s)
            deadline = build_deadline(shown_s + CLASS_LIFETIME_S, True)
        elif found.is_change and found.onset_s > onset_s:
            onset_s = found.onset_s
            deadline = build_deadline(min(deadline.time_s, onset_s + CLASS_TIMEOUT_S), False)
    return deadline
