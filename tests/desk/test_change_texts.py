"""An incident that sounds again gives the true reason."""

import pytest
from msgspec.structs import replace

from gammamesh.model.decision import Acceptance, EndedIncident, EndReason

ACCEPTANCE = Acceptance(
    key=7, x_m=100, y_m=120, radius_m=15, time_s=9000, incidents=("a",), max_strength_cps=99
)


def accept_incident(desk):
    seen = desk.projection.find_entry("a").revision
    desk.append_record("acceptance", "a", acceptance=ACCEPTANCE, regions=(0,), seen=seen)
    ending = EndedIncident(incident="a", reason=EndReason.ACCEPTED, acceptance_key=7)
    desk.drop_all(acceptance=ACCEPTANCE, ended=(ending,))


@pytest.mark.parametrize("is_revoked", [True, False])
def test_the_end_of_an_acceptance_is_not_called_a_return(virtual_desk, is_revoked):
    desk, expected = virtual_desk, "Its acceptance as background no longer applies"
    desk.report()
    source = desk.histories[0]["a"].source
    accept_incident(desk)
    if is_revoked:
        desk.append_record("revocation", "acceptance-7")
        expected = "Operator 1 revoked its acceptance as background"
    desk.publish(0, source, acceptance=replace(ACCEPTANCE, is_revoked=True) if is_revoked else None)
    assert desk["a"].changes == [expected]


def test_a_swap_for_an_equal_source_is_not_called_a_rise(virtual_desk):
    virtual_desk.report(strength_cps=21.0)
    virtual_desk.respond("a", "innocent")
    virtual_desk.report(strength_cps=4.4)
    virtual_desk.report(strength_cps=20.0)
    assert virtual_desk["a"].changes == [
        "The strength fell to 4.4 and came back to 20 cps, so it may be a new source"
    ]


def test_a_closed_incident_warns_of_no_earlier_rise(virtual_desk):
    virtual_desk.report()
    virtual_desk.respond("a", "innocent")
    virtual_desk.report(strength_cps=20.0)
    assert "rose" in virtual_desk["a"].violation
    accept_incident(virtual_desk)
    assert (virtual_desk["a"].state, virtual_desk["a"].violation) == ("closed", None)
