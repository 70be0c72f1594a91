"""An acceptance without a limit, as earlier releases stored it, beside a border."""

import pytest
from msgspec.structs import replace

from gammamesh.model.decision import Acceptance
from gammamesh.protocol.codec.decision_codec import decode_acceptance, encode_acceptance
from tests.desk.virtual_desk import GEOCODER

ACCEPTANCE = Acceptance(key=7, x_m=100, y_m=390, radius_m=30, time_s=9000)


@pytest.mark.parametrize("has_record", [True, False])
def test_a_neighbor_gets_only_the_revocation(virtual_desk, has_record):
    desk, regions = virtual_desk, GEOCODER.geography.find_observing_regions(100, 390, 30)
    assert regions == [0, 1]
    if has_record:
        desk.append_record("acceptance", "circle", acceptance=ACCEPTANCE, regions=(1,))
        assert desk.supervisor.acceptances.requests == [(1, ACCEPTANCE)]
    desk.publish(1, acceptance=ACCEPTANCE)
    assert desk.supervisor.acceptances.requests == []
    desk.append_record("revocation", "acceptance-7")
    revocation = replace(ACCEPTANCE, is_revoked=True)
    assert desk.supervisor.acceptances.requests == [(region, revocation) for region in regions]


def test_a_revocation_names_the_incident_that_its_acceptance_did_not(virtual_desk):
    desk = virtual_desk
    desk.report("0-1", y_m=380.0)
    seen = desk.projection.find_entry("0-1").revision
    desk.append_record("acceptance", "0-1", acceptance=ACCEPTANCE, regions=(0,), seen=seen)
    desk.drop_all(acceptance=ACCEPTANCE)
    desk.append_record("revocation", "acceptance-7")
    requests = desk.supervisor.acceptances.requests
    received = [decode_acceptance(encode_acceptance(item)) for _, item in requests]
    assert [(item.is_revoked, item.incidents) for item in received] == [(True, ("0-1",))] * 2
