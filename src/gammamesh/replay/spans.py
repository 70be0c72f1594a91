"""Periods of whole seconds."""

from collections.abc import Iterable
from typing import NamedTuple


class Span(NamedTuple):
    first_s: int
    last_s: int


def merge_spans(spans: Iterable[Span]) -> list[Span]:
    """Return the union of `spans`, in time order."""
    merged: list[Span] = []
    for span in sorted(spans):
        if merged and span.first_s <= merged[-1].last_s + 1:
            span = Span(merged[-1].first_s, max(merged.pop().last_s, span.last_s))
        merged.append(span)
    return merged


def count_seconds(spans: Iterable[Span]) -> int:
    """Return the seconds in the union of `spans`."""
    return sum(last_s - first_s + 1 for first_s, last_s in merge_spans(spans))


def clip_spans(spans: Iterable[Span], first_s: int) -> list[Span]:
    """Return the parts of `spans` from `first_s` on."""
    return [
        Span(max(span.first_s, first_s), span.last_s) for span in spans if span.last_s >= first_s
    ]
