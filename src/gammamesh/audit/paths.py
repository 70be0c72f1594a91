"""Finds the logged paths of the sources that moved while an alarm's readings were taken."""

from collections.abc import AsyncIterator

from gammamesh.audit.evidence import Evidence
from gammamesh.audit.unlisted_sources import LogReader, read_decisions
from gammamesh.engine import LEAD_S, LoggedPath, find_group_onset_s
from gammamesh.model.decision import Source
from gammamesh.model.intervals import merge_intervals

UNSEEN_S = 60
"""A source is taken to keep its course for this long before it is found, and after it is lost."""


async def find_paths(evidence: Evidence, read_log: LogReader) -> list[LoggedPath]:
    """Return the paths in the logs of the alarm's region and its neighbors.

    They span the cited readings and the backgrounds, so `evidence` needs its `unlisted_sources`.
    """
    alarm, paths = evidence.decision, []
    spans_s = [
        (first_s - UNSEEN_S, last_s + UNSEEN_S)
        for source in alarm.sources
        for onset_s in [find_group_onset_s(source, alarm.sources, evidence.unlisted_sources)]
        for first_s, last_s in [(onset_s - LEAD_S, onset_s), (source.first_s, source.last_s)]
    ]
    for region in (alarm.region, *evidence.layout.neighbors):
        for first_s, last_s in merge_intervals(spans_s):
            paths += [path async for path in _read_paths(read_log, region, first_s, last_s)]
    return paths


async def _read_paths(
    read_log: LogReader, region: int, first_s: int, end_s: int
) -> AsyncIterator[LoggedPath]:
    """A path begins where its source stood, if it did, and ends where it stands again."""
    estimates: dict[str, dict[int, Source]] = {}
    starts_s: dict[str, int] = {}
    standing_ids: set[str] = set()

    def end_path(incident: str, unseen_s: int) -> LoggedPath:
        ordered = tuple(item for _, item in sorted(estimates.pop(incident).items()))
        last_s = min(ordered[-1].last_s + unseen_s, end_s)
        return LoggedPath(starts_s.pop(incident), last_s, ordered)

    async for decision in read_decisions(read_log, region, first_s, end_s):
        for source in decision.sources:
            if source.is_moving:
                has_stood = source.incident in standing_ids
                start_s = decision.time_s + 1 if has_stood else source.onset_s - UNSEEN_S
                starts_s.setdefault(source.incident, max(start_s, first_s))
                estimates.setdefault(source.incident, {})[source.last_s] = source
            elif source.incident in estimates:
                yield end_path(source.incident, 0)
        standing_ids = {source.incident for source in decision.sources if not source.is_moving}
    for incident in list(estimates):
        yield end_path(incident, UNSEEN_S)
