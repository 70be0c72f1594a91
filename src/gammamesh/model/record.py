"""The public JSON form of a decision, shared by `replay`, `up` and the HTTP API."""

from typing import Any

import msgspec

from gammamesh.model.decision import Decision
from gammamesh.model.limit import round_limit
from gammamesh.model.site import RegionLayout


def build_decision_record(decision: Decision, layout: RegionLayout) -> dict[str, Any]:
    """Return `decision` as JSON-compatible values, with detector ids in place of slots."""
    record: dict[str, Any] = msgspec.to_builtins(
        msgspec.structs.replace(decision, batches=(), citations=())
    )
    del record["citations"]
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
