"""An alarm together with everything that is needed to recompute it."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from msgspec import Struct, structs

from gammamesh.engine import LoggedPath, find_group_onset_s
from gammamesh.model.citations import list_citations, list_cited_intervals
from gammamesh.model.config.detection import DetectionConfig
from gammamesh.model.decision import Decision, Source
from gammamesh.model.intervals import Interval, merge_intervals
from gammamesh.model.reading import Reading
from gammamesh.model.site import RegionLayout

MAX_GAP_S = 60
"""Cited seconds that are closer together are fetched in one range."""


class Evidence(Struct):
    """`readings` are (slot, time_s, count), with slots as in `layout.detectors`.

    `lost_decisions` had the sequence of `decision` at this desk, until a resume lost them.
    `unlisted_sources` are the other logged sources, which add to `readings` until their `last_s`.
    An accepted one has a `strength_low_cps` of 0, since it may have left.
    `onset_delays_s` has, by incident, how much earlier a source may have arrived in an outage.
    `paths` are those of the logged moving sources, which also add to `readings`.
    """

    decision: Decision
    layout: RegionLayout
    config: DetectionConfig
    readings: list[Reading]
    lost_decisions: list[Decision] = []
    unlisted_sources: list[Source] = []
    onset_delays_s: dict[str, int] = {}
    paths: list[LoggedPath] = []


class ReadingRange(NamedTuple):
    slots: list[int]
    first_s: int
    last_s: int


def backdate_onsets(decision: Decision, delays_s: Mapping[str, int]) -> Decision:
    """Return `decision` with the onset of each incident earlier by its item of `delays_s`."""
    sources = (
        structs.replace(item, prior_duration_s=item.prior_duration_s + delays_s[item.incident])
        if item.incident in delays_s
        else item
        for item in decision.sources
    )
    return structs.replace(decision, sources=tuple(sources))


def list_evidence_ranges(
    decision: Decision,
    lead_s: int,
    unlisted_sources: Sequence[Source] = (),
    onset_delays_s: Mapping[str, int] | None = None,
) -> list[ReadingRange]:
    """Return disjoint ranges that hold each source's batches, and `lead_s` before its onset.

    With `onset_delays_s`, they also hold `lead_s` before each backdated onset.
    """
    spans: defaultdict[int, list[Interval]] = defaultdict(list)
    variants = decision.sources, backdate_onsets(decision, onset_delays_s or {}).sources
    for index, citation in enumerate(list_citations(decision)):
        # An alarm of an earlier release has the batches of all its sources in each citation.
        cited = list_cited_intervals(citation.batches, MAX_GAP_S)
        onsets_s = {find_group_onset_s(item[index], item, unlisted_sources) for item in variants}
        lead = [(max(at_s - lead_s, 0), at_s - 1) for at_s in onsets_s if lead_s and at_s > 0]
        for slot in {batch.slot for batch in citation.batches}:
            spans[slot] += cited + lead
    slots_by_span: defaultdict[Interval, list[int]] = defaultdict(list)
    for slot in sorted(spans):
        for span_s in merge_intervals(spans[slot]):
            slots_by_span[span_s].append(slot)
    return [ReadingRange(slots, *span_s) for span_s, slots in slots_by_span.items()]
