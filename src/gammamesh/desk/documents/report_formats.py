"""A period's report as a printable page, and as CSV."""

from collections.abc import Iterator
from datetime import datetime
from zoneinfo import ZoneInfo

from msgspec import structs

from gammamesh.desk.documents.csv_text import encode_csv
from gammamesh.desk.documents.period_report import IncidentSummary, PeriodReport
from gammamesh.desk.documents.templates import render_template
from gammamesh.desk.types.wording import INCIDENT_CAUSE_LABELS

CSV_HEADER = ("category", "table", "row", "column", "value")
LABELS = {
    **INCIDENT_CAUSE_LABELS,
    "operations": "Incidents",
    "tests": "Tests",
    "exercises": "Exercises",
    "threat": "Threat, resolved or not",
    "innocent": "Innocent source",
    "false": "False alarm",
    "accepted": "Accepted as background",
    "known_source": "Known source",
    "no_disposition": "No disposition yet",
    "not_stated": "Not stated",
    "acknowledgement": "First response",
    "arrival": "Patrol on scene",
    "closing": "Closed",
    "unrecorded": "Not recorded",
}


def render_report_page(report: PeriodReport, zone: ZoneInfo) -> str:
    return render_template(
        "period_report.html",
        report=report,
        zone=zone,
        get_label=_get_label,
        format_delay=_format_delay,
        format_share=_format_share,
    )


def _get_label(name: str) -> str:
    text = name.replace("undecided_", "undecided: ").replace("_", " ")
    return LABELS.get(name, text.capitalize())


def _format_delay(delay_s: float | None) -> str:
    if delay_s is None:
        return ""
    if delay_s < 120:
        return f"{delay_s:.0f} s"
    return f"{delay_s / 60:.1f} min" if delay_s < 7200 else f"{delay_s / 3600:,.1f} h"


def _format_share(share: float) -> str:
    """Rounding hides no outage, and shows no 100% beside one."""
    if 0 < share < 0.0001 or 0.9999 < share < 1:
        return "<0.01%" if share < 0.5 else ">99.99%"
    return f"{share:.2%}" if share else "0"


def build_report_csv(report: PeriodReport, zone: ZoneInfo) -> bytes:
    """Return one row for each value, which suits a pivot table."""
    rows: list[tuple[object, ...]] = [
        ("", "report", "", "site", report.site_name),
        ("", "report", "", "from", _format_time(report.from_at, zone)),
        ("", "report", "", "to", _format_time(report.to_at, zone)),
        ("", "report", "", "created", _format_time(report.created_at, zone)),
        ("", "report", "", "incomplete_region_count", len(report.incomplete_regions)),
        ("", "report", "", "unreachable_peer_count", len(report.unreachable_peers)),
    ]
    for category, summary in report.incidents.items():
        rows += ((category, *row) for row in _list_summary_rows(summary, zone))
    for region, shares in (("all", report.site_shares), *enumerate(report.region_shares)):
        rows += (("", "region_share", region, *item) for item in shares.items())
    for fault in report.faults:
        values = list(structs.asdict(fault).items())[1:]
        rows += (("", "detector_fault", fault.detector, *item) for item in values)
    return encode_csv(CSV_HEADER, rows)


def _list_summary_rows(summary: IncidentSummary, zone: ZoneInfo) -> Iterator[tuple[object, ...]]:
    for name in ("count", "open_count", "escalated_count"):
        yield "total", "", name, getattr(summary, name)
    for table in ("outcome", "cause", "class", "day", "known_source"):
        for name, count in getattr(summary, f"by_{table}").items():
            yield table, name, "count", count
    for place, counts in summary.by_place.items():
        yield from (("place", place, *item) for item in counts.items())
    for name, delays in summary.delays.items():
        yield from (("delay", name, *item) for item in structs.asdict(delays).items())
    for threat in summary.threats:
        values = structs.asdict(threat) | {"opened_at": _format_time(threat.opened_at, zone)}
        yield from (("threat", threat.incident, *item) for item in list(values.items())[1:])


def _format_time(unix_time: float, zone: ZoneInfo) -> str:
    return datetime.fromtimestamp(unix_time, zone).isoformat(timespec="seconds")
