"""Sets of integers as inclusive intervals."""

from collections.abc import Iterable

Interval = tuple[int, int]
"""(first, last), inclusive."""


def count_members(intervals: Iterable[Interval]) -> int:
    return sum(last - first + 1 for first, last in intervals)


def subtract_intervals(
    intervals: Iterable[Interval], removed: Iterable[Interval]
) -> list[Interval]:
    """Return the parts of `intervals` that none of `removed` covers, in the same order."""
    ordered, parts = sorted(removed), []
    for first, last in intervals:
        for removed_first, removed_last in ordered:
            if removed_first > last:
                break
            if removed_first > first:
                parts.append((first, removed_first - 1))
            first = max(first, removed_last + 1)
        if first <= last:
            parts.append((first, last))
    return parts


def merge_intervals(intervals: Iterable[Interval], max_gap: int = 0) -> list[Interval]:
    """Return the union of `intervals`, ascending, with gaps of up to `max_gap` members filled."""
    merged: list[Interval] = []
    for first, last in sorted(intervals):
        if merged and first <= merged[-1][1] + max_gap + 1:
            merged[-1] = merged[-1][0], max(merged[-1][1], last)
        else:
            merged.append((first, last))
    return merged
