"""Open incidents have one order, by danger."""

from msgspec.structs import replace

from gammamesh.desk.types.identification import ClassSummary
from gammamesh.spectra.result import SourceClass
from tests.desk.scripted_desk import build_decision, build_source

EXPECTED = (
    (SourceClass.SPECIAL, 12),
    (None, 2100),
    (SourceClass.INDUSTRIAL, 30),
    (SourceClass.UNKNOWN, 5),
    (SourceClass.NORM, 400),
    (SourceClass.MEDICAL, 21),
)


def test_the_class_orders_incidents_before_their_strength(desk):
    ids = [f"0-{index + 1}" for index in range(len(EXPECTED))]
    sources = [
        build_source(incident_id, x_m=60.0 * index, strength_cps=strength_cps)
        for index, (incident_id, (_, strength_cps)) in enumerate(zip(ids, EXPECTED, strict=True))
    ]
    desk.publish(build_decision(0, 1, *sources))
    desk.stop()
    incidents = desk.desk.incidents
    fields = {"reason": "", "message": "", "nuclides": [], "dose_rate": None, "text": ""}
    for incident_id, (source_class, _) in zip(ids, EXPECTED, strict=True):
        summary = source_class and ClassSummary(
            source_class=source_class, last_s=0, is_final=True, **fields
        )
        incident = incidents.open_incidents[incident_id]
        incidents.open_incidents[incident_id] = replace(incident, identification=summary)
    assert [item.incident for item in incidents.list_by_severity()] == ids
