"""The public JSON form of a decision, shared by `replay`, `up` and the HTTP API."""

from typing import Any

import msgspec

from gammamesh.model.citations import convert_to_site_s
from gammamesh.model.decision import Decision, Source
from gammamesh.model.limit import round_limit
from gammamesh.model.site import RegionLayout


def build_decision_record(decision: Decision, layout: RegionLayout) -> dict[str, Any]:
    """Return `decision` as JSON-compatible values, with detector ids in place of slots."""
    sources = tuple(_convert_source(decision, source) for source in decision.sources)
    record: dict[str, Any] = msgspec.to_builtins(
        msgspec.structs.replace(decision, sources=sources, batches=(), citations=())
    )
    del record["citations"], record["earlier_corrections"]
    rectangles = (*layout.earlier_bounds_m, layout.bounds_m)
    record["bounds_m"] = list(rectangles[record.pop("split_count")])
    record["excluded_strength_cps"] = round_limit(decision.excluded_strength_cps)
    record["batches"] = [
        {
            "detector": layout.detectors[batch.slot].id,
            "first_s": batch.first_s,
            "last_s": batch.last_s,
        }
        for batch in decision.batches
    ]
    return record


def _convert_source(decision: Decision, source: Source) -> Source:
    """Return `source` in the site seconds of its batches, which a step back can reorder."""
    onset_s, *cited_s = (
        convert_to_site_s(decision, time_s)
        for time_s in (source.onset_s, source.first_s, source.last_s)
    )
    return msgspec.structs.replace(
        source,
        first_s=min(cited_s),
        last_s=max(cited_s),
        prior_duration_s=max(min(cited_s) - onset_s, 0),
    )
