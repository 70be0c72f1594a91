"""The evidence of an alarm, for `gammamesh audit`."""

from typing import Annotated

from fastapi import APIRouter, HTTPException, Path, Query, Response

from gammamesh.desk.api.access import ViewerDesk
from gammamesh.desk.api.regions import RETRY_HEADERS, check_sequence
from gammamesh.desk.api.support import build_json_response, describe_route
from gammamesh.desk.audit.evidence import Evidence, list_evidence_ranges
from gammamesh.model.reading import NO_READING
from gammamesh.storage.archive_writer import CONTEXT_S

router = APIRouter(prefix="/api", tags=["regions"])


@router.get("/regions/{region}/decisions/{sequence}/evidence", **describe_route(Evidence))
async def fetch_evidence(
    desk: ViewerDesk,
    region: int,
    sequence: Annotated[int, Path(ge=1)],
    lead_s: Annotated[int, Query(ge=0, le=CONTEXT_S, description="Seconds of background.")] = 0,
) -> Response:
    """A decision and the archived readings that it cites, fetched over the radio."""
    await check_sequence(desk, region, sequence)
    (receipt,) = await desk.mirror.read_receipts([(region, sequence, sequence)])
    evidence = Evidence(receipt.decision, desk.plan.layouts[region], desk.config.detection, [])
    lost = desk.mirror.list_lost_receipts(region, sequence, sequence)
    evidence.lost_decisions = [item.decision for item in lost]
    for slots, first_s, last_s in list_evidence_ranges(evidence.decision, lead_s):
        series = await desk.readings.fetch_readings(
            region,
            slots,
            first_s,
            last_s,
            keep_result=False,
            correction_s=evidence.decision.time_correction_s,
        )
        if series is None:
            raise HTTPException(
                503, f"region {region} or a neighbor did not send the readings", RETRY_HEADERS
            )
        evidence.readings += [
            (slot, time_s, count)
            for slot, detector in zip(slots, series, strict=True)
            for time_s, count in enumerate(detector.counts, first_s)
            if count != NO_READING
        ]
    return build_json_response(evidence)
