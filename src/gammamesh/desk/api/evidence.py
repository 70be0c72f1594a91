"""The evidence of an alarm, for `gammamesh audit`."""

from typing import Annotated

from fastapi import APIRouter, HTTPException, Path, Query, Response

from gammamesh.audit.collection import collect_log_context, collect_readings
from gammamesh.audit.evidence import Evidence, ReadingRange
from gammamesh.desk.api.access import ViewerDesk
from gammamesh.desk.api.regions import RETRY_HEADERS, check_sequence
from gammamesh.desk.api.support import build_json_response, describe_route
from gammamesh.model.decision import Decision
from gammamesh.model.reading import NO_READING, Reading
from gammamesh.region.clock.timeline import TimeMapping
from gammamesh.region.log.store import CONTEXT_S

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
    (received,) = await desk.mirror.read_decisions([(region, sequence, sequence)])
    evidence = Evidence(received.decision, desk.plan.layouts[region], desk.config.detection, [])
    lost = desk.mirror.list_lost_decisions(region, sequence, sequence)
    evidence.lost_decisions = [item.decision for item in lost]

    async def fetch_range(reading_range: ReadingRange, time_mapping: TimeMapping) -> list[Reading]:
        series = await desk.readings.fetch_readings(
            region, *reading_range, keep_result=False, time_mapping=time_mapping
        )
        if series is None:
            raise HTTPException(
                503, f"region {region} or a neighbor did not send the readings", RETRY_HEADERS
            )
        return [
            (slot, time_s, count)
            for slot, detector in zip(reading_range.slots, series, strict=True)
            for time_s, count in enumerate(detector.counts, reading_range.first_s)
            if count != NO_READING
        ]

    async def read_decision(earlier_sequence: int) -> Decision:
        (earlier,) = await desk.mirror.read_decisions(
            [(region, earlier_sequence, earlier_sequence)]
        )
        return earlier.decision

    async def read_log(log_region: int, log_sequence: int) -> Decision | None:
        received_decisions = await desk.mirror.read_decisions(
            [(log_region, log_sequence, log_sequence)]
        )
        return received_decisions[0].decision if received_decisions else None

    await collect_log_context(evidence, read_log)
    return build_json_response(await collect_readings(evidence, lead_s, fetch_range, read_decision))
