"""A replay's summary in words, for stderr and for the page."""

from collections.abc import Iterator
from datetime import UTC, datetime

from gammamesh.desk.geography import Geography
from gammamesh.desk.wording import describe_location
from gammamesh.model.decision import Verdict
from gammamesh.model.limit import round_limit
from gammamesh.model.status import FAULT_DESCRIPTIONS
from gammamesh.report.summary import DetectorCondition, Incident, ReplaySummary

UNIX_TIMES_S = range(10**8, 10**11)
"""Site times in this range (from 1973 on) are shown as dates."""

MAX_LINE_COUNT = 10
"""Further incidents are counted, and a larger group of detectors shares one line."""

MAX_GROUP_ID_COUNT = 20
CONDITION_DESCRIPTIONS: dict[DetectorCondition, str] = {
    **dict(FAULT_DESCRIPTIONS.items()),
    "silent": "sends no readings",
    "hot_spot": "has a learned background well above its neighbors'",
}


def format_time(time_s: int) -> str:
    if time_s in UNIX_TIMES_S:
        return f"{datetime.fromtimestamp(time_s, UTC):%Y-%m-%d %H:%M:%S} UTC"
    return f"{time_s:,} s"


def format_span(first_s: int, last_s: int) -> str:
    if first_s == last_s:
        return f"at {format_time(first_s)}"
    return f"from {format_time(first_s)} to {format_time(last_s)}"


def format_duration(duration_s: int) -> str:
    for unit, unit_s in (("days", 86_400), ("h", 3600), ("min", 60)):
        if duration_s >= 2 * unit_s:
            return f"{duration_s / unit_s:,.1f} {unit}"
    return f"{duration_s} s"


def format_count(count: int, noun: str) -> str:
    return f"{count:,} {noun}{'' if count == 1 else 's'}"


def format_share(part: int, total: int) -> str:
    """Return a percentage that reads 0% or 100% only if it is exact."""
    if 0 < part < total:
        return f"{min(max(part / total, 0.001), 0.999):.1%}"
    return f"{part / total:.0%}"


def format_limit(limit_cps: float | None) -> str:
    rounded_cps = round_limit(limit_cps)
    return "not known" if rounded_cps is None else f"{rounded_cps:g} cps"


def describe_position(geography: Geography, region: int, x_m: float, y_m: float) -> str:
    (detector,) = geography.find_nearest_detectors(region, x_m, y_m, 1)
    return describe_location(x_m, y_m, detector)


def describe_outcome(incident: Incident) -> str:
    if incident.source.merged_into is not None:
        return f"merged into {incident.source.merged_into}"
    if incident.end_s is None:
        return "still in alarm at the end"
    return f"signal lost at {format_time(incident.end_s)}"


def list_summary_lines(summary: ReplaySummary, geography: Geography) -> Iterator[str]:
    seconds = summary.verdict_seconds
    shares = (f"{item} {format_share(seconds[item], seconds.total())}" for item in Verdict)
    yield (
        f"Scored {format_duration(summary.end_s - summary.start_s)} in "
        f"{format_count(len(summary.layouts), 'region')}: {', '.join(shares)} of the time; "
        f"{format_count(len(summary.incidents), 'incident')}."
    )
    for name, incident in list(summary.incidents.items())[:MAX_LINE_COUNT]:
        source = incident.source
        yield (
            f"Incident {name} at {format_time(incident.alarm_s)}: "
            f"{'at least ' if source.saturated else ''}{source.strength_cps:,.1f} cps, "
            f"{describe_position(geography, incident.region, source.x_m, source.y_m)}; "
            f"{describe_outcome(incident)}."
        )
    if (omitted_count := len(summary.incidents) - MAX_LINE_COUNT) > 0:
        yield f"{format_count(omitted_count, 'further incident')}: --report lists all."
    if items := summary.list_unverified_items():
        yield f"{format_count(len(items), 'position')} unverified at the end: --report lists all."
    yield from _list_condition_lines(summary)


def _list_condition_lines(summary: ReplaySummary) -> Iterator[str]:
    for condition, spans_by_index in summary.conditions.items():
        description = CONDITION_DESCRIPTIONS[condition]
        spans = [span for _, span in sorted(spans_by_index.items())]
        if len(spans) <= MAX_LINE_COUNT:
            for span in spans:
                seen = format_span(span.first_s, span.last_s)
                yield f"Detector {span.detector.id} {description} (seen {seen})."
            continue
        ids = ", ".join(span.detector.id for span in spans[:MAX_GROUP_ID_COUNT])
        if (omitted_count := len(spans) - MAX_GROUP_ID_COUNT) > 0:
            ids += f" and {omitted_count:,} more (--report lists all)"
        seen = format_span(min(span.first_s for span in spans), max(span.last_s for span in spans))
        yield f"Each of {len(spans):,} detectors {description} (seen {seen}): {ids}."
