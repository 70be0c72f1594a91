"""The neighbors' open incidents, dated, so that a replay meets each in the same second."""

from typing import NamedTuple

from gammamesh.model.decision import Source

MAX_REPORT_COUNT = 500
"""Bounds the reports of a replica whose checkpoint does not advance."""


class NeighborReport(NamedTuple):
    """`time_s` is the end of the receiving replica's log when the report arrived."""

    region: int
    sources: tuple[Source, ...]
    time_s: int


def drop_replaced_reports(reports: list[NeighborReport], time_s: int) -> list[NeighborReport]:
    """Return the `reports` from `time_s` on, after each region's newest earlier one."""
    newest = {report.region: report for report in reports if report.time_s < time_s}
    return [*newest.values(), *(report for report in reports if report.time_s >= time_s)]
