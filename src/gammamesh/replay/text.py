"""A replay's summary in words, for stderr and for the page."""

from collections.abc import Iterator, Sequence
from datetime import UTC, datetime, tzinfo

from gammamesh.desk.geocoder import ReverseGeocoder
from gammamesh.model.decision import Verdict
from gammamesh.model.limit import round_limit
from gammamesh.model.status import FAULT_DESCRIPTIONS
from gammamesh.replay.conditions import DetectorCondition, group_findings
from gammamesh.replay.spans import Span, count_seconds
from gammamesh.replay.summary import UNWATCHED, Incident, ReplaySummary

UNIX_TIMES_S = range(10**8, 10**11)
"""Site times in this range (from 1973 on) are shown as dates."""

MAX_LINE_COUNT = 10
"""Further incidents, and further detectors with one condition, are counted."""

SITE_STATES = {
    UNWATCHED: "some region unwatched",
    Verdict.ALARM: "an alarm in some region",
    Verdict.UNDECIDED: "undecided in some region",
    Verdict.CLEAR: "clear in every region",
}
MAX_GROUP_ID_COUNT = 20
MAX_SPAN_COUNT = 3
CONDITION_DESCRIPTIONS: dict[DetectorCondition, str] = {
    **dict(FAULT_DESCRIPTIONS.items()),
    "silent": "sends no readings",
    "hot_spot": "has a learned background well above its neighbors'",
}


def format_time(time_s: int, zone: tzinfo | None) -> str:
    """Without `zone`, return the wall-clock time that the files had, and name no zone."""
    if time_s not in UNIX_TIMES_S:
        return f"{time_s:,} s"
    time = datetime.fromtimestamp(time_s, zone or UTC)
    return f"{time:%Y-%m-%d %H:%M:%S}" + (f" {time:%Z}" if zone else "")


def format_span(first_s: int, last_s: int, zone: tzinfo | None) -> str:
    if first_s == last_s:
        return f"at {format_time(first_s, zone)}"
    return f"from {format_time(first_s, zone)} to {format_time(last_s, zone)}"


def format_spans(spans: Sequence[Span], zone: tzinfo | None) -> str:
    """Return the longest of `spans` in time order, and how long the others are in all."""
    ranked = sorted(spans, key=lambda span: span.first_s - span.last_s)
    text = ", ".join(format_span(*span, zone) for span in sorted(ranked[:MAX_SPAN_COUNT]))
    if others := ranked[MAX_SPAN_COUNT:]:
        total_s = count_seconds(others)
        text += (
            f", and for {format_duration(total_s)} in {format_count(len(others), 'other period')}"
        )
    return text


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


def describe_outcome(incident: Incident, summary: ReplaySummary) -> str:
    if incident.source.merged_into is not None:
        return f"merged into {incident.source.merged_into}"
    if incident.end_s is not None:
        return f"signal lost at {format_time(incident.end_s, summary.zone)}"
    outages = summary.conditions.outages
    if outages and outages[-1].last_s == summary.end_s - 1:
        return f"in alarm until the outage from {format_time(outages[-1].first_s, summary.zone)}"
    return "still in alarm at the end"


def describe_path(places: ReverseGeocoder, incident: Incident, zone: tzinfo | None) -> str:
    """Return the last position, and before it that of the alarm if the source has moved."""
    (_, first), (time_s, last) = incident.points[0], incident.points[-1]
    text = places.describe_position(incident.region, last.x_m, last.y_m)
    if not incident.has_moved:
        return text
    origin = places.describe_position(incident.first_region, first.x_m, first.y_m)
    return f"{origin}, and at {format_time(time_s, zone)} {text}"


def describe_shares(summary: ReplaySummary) -> str:
    seconds = summary.count_site_seconds()
    return ", ".join(
        f"{SITE_STATES[name]} {format_share(duration_s, summary.end_s - summary.start_s)}"
        for name, duration_s in seconds.items()
    )


def list_summary_lines(summary: ReplaySummary, places: ReverseGeocoder) -> Iterator[str]:
    yield (
        f"Scored {format_duration(summary.end_s - summary.start_s)} in "
        f"{format_count(len(summary.layouts), 'region')}: {describe_shares(summary)} of the time; "
        f"{summary.measure_blind_share():.0%} of the area is blind at the end; "
        f"{format_count(len(summary.incidents), 'incident')}."
    )
    for name, incident in list(summary.incidents.items())[:MAX_LINE_COUNT]:
        source = incident.best
        yield (
            f"Incident {name} at {format_time(incident.alarm_s, summary.zone)}: "
            f"{'at least ' if source.saturated else ''}{source.strength_cps:,.1f} cps, "
            f"{describe_path(places, incident, summary.zone)}; "
            f"{describe_outcome(incident, summary)}."
        )
    if (omitted_count := len(summary.incidents) - MAX_LINE_COUNT) > 0:
        yield f"{format_count(omitted_count, 'further incident')}: --report lists all."
    suspects = summary.list_suspects()
    for region, x_m, y_m, span in suspects[:MAX_LINE_COUNT]:
        position = places.describe_position(region, x_m, y_m)
        yield f"Possible source {position}, not confirmed {format_span(*span, summary.zone)}."
    if (omitted_count := len(suspects) - MAX_LINE_COUNT) > 0:
        yield f"{format_count(omitted_count, 'further possible source')}: --report lists all."
    if items := summary.list_unverified_items():
        yield f"{format_count(len(items), 'position')} unverified at the end: --report lists all."
    yield from _list_unwatched_lines(summary)
    yield from _list_condition_lines(summary)


def _list_unwatched_lines(summary: ReplaySummary) -> Iterator[str]:
    """Omit the regions that were unwatched only in site outages, which have their own line."""
    outages, tolerance_s = summary.conditions.outages, summary.conditions.tolerance_s
    own_spans = {
        region: spans
        for region, spans in summary.unwatched_spans.items()
        if count_seconds(spans + outages) - count_seconds(outages) > tolerance_s * len(outages)
    }
    for region, spans in list(own_spans.items())[:MAX_LINE_COUNT]:
        yield (
            f"Region {region} is unwatched {format_spans(spans, summary.zone)}: "
            "at least half of its detectors are silent or faulty."
        )
    if (omitted_count := len(own_spans) - MAX_LINE_COUNT) > 0:
        yield f"{format_count(omitted_count, 'further region')} unwatched: --report lists all."


def _list_condition_lines(summary: ReplaySummary) -> Iterator[str]:
    conditions = summary.conditions
    if conditions.outages:
        yield f"Site outage: no detector works {format_spans(conditions.outages, summary.zone)}."
    for condition, findings in conditions.findings.items():
        description = CONDITION_DESCRIPTIONS[condition]
        groups = group_findings(findings, conditions.tolerance_s)
        for group in groups[:MAX_LINE_COUNT]:
            seen = format_spans(group[0].spans, summary.zone)
            if len(group) == 1:
                yield f"Detector {group[0].detector.id} {description} (seen {seen})."
                continue
            if len(group) == conditions.detector_count:
                yield f"The whole site {description} (seen {seen})."
                continue
            specs = sorted((finding.detector for finding in group), key=lambda spec: spec.index)
            ids = ", ".join(spec.id for spec in specs[:MAX_GROUP_ID_COUNT])
            if (omitted_count := len(group) - MAX_GROUP_ID_COUNT) > 0:
                ids += f" and {omitted_count:,} more (--report lists all)"
            yield f"Each of {len(group):,} detectors {description} (seen {seen}): {ids}."
        if omitted_count := sum(map(len, groups[MAX_LINE_COUNT:])):
            further = format_count(omitted_count, "further detector")
            yield f"{further} with that fault: --report lists all."
