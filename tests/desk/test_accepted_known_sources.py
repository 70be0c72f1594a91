"""A known source that is accepted as background is still in its area."""

import pytest
from msgspec.structs import replace

from gammamesh.model.decision import Acceptance, EndedIncident, EndReason
from tests.desk.test_known_sources import CLINIC
from tests.desk.virtual_desk import build_estimate

LIMITS = replace(CLINIC, radius_m=200, expires_at=1e6)


def accept_source(desk):
    acceptance = Acceptance(key=7, x_m=100, y_m=120, radius_m=15, time_s=desk.clock.time_s)
    seen = desk.projection.find_entry("a").revision
    desk.append_record("acceptance", "a", seen=seen, acceptance=acceptance, regions=(0,))
    ended = EndedIncident(incident="a", reason=EndReason.ACCEPTED, acceptance_key=7)
    desk.drop_all(acceptance=acceptance, ended=(ended,))


@pytest.mark.parametrize("source_count", [1, 2])
@pytest.mark.parametrize("delay_s", [100, 50_000])
@pytest.mark.parametrize("is_edited", [False, True])
def test_an_accepted_source_still_counts(virtual_desk, source_count, delay_s, is_edited):
    desk, limits = virtual_desk, replace(LIMITS, source_count=source_count)
    known = desk.append_record("known_source", limits=limits, covers=())
    desk.report(after_s=100)
    accept_source(desk)
    if is_edited:
        desk.clock.time_s += 100
        desk.append_record("known_source", known.id, limits=replace(limits, name="B"), covers=())
    desk.report("b", after_s=delay_s, x_m=240.0)
    for item in (desk, desk.build_restarted()):
        assert (item["a"].state, item["b"].needs_attention) == ("closed", source_count == 1)


def test_a_background_from_before_the_registration_does_not_count(virtual_desk):
    virtual_desk.report()
    accept_source(virtual_desk)
    virtual_desk.clock.time_s += 10
    virtual_desk.append_record("known_source", limits=LIMITS, covers=())
    virtual_desk.report("b", after_s=100, x_m=240.0)
    assert virtual_desk["b"].attention == "explained"


@pytest.mark.parametrize("is_named", [False, True])
def test_a_background_counts_as_a_visitor_only_if_it_was_registered(virtual_desk, is_named):
    desk, limits = virtual_desk, replace(LIMITS, is_recurring=True)
    desk.report()
    seen = desk.projection.find_entry("a").revision if is_named else None
    desk.append_record("known_source", limits=limits, seen=seen, covers=("a",))
    accept_source(desk)
    desk.report("b", after_s=100, x_m=240.0)
    assert desk["b"].needs_attention == is_named


def test_a_source_that_has_left_stops_counting_when_its_acceptance_is_revoked(virtual_desk):
    desk = virtual_desk
    desk.append_record("known_source", limits=LIMITS, covers=())
    desk.report(after_s=100)
    accept_source(desk)
    desk.append_record("revocation", "acceptance-7")
    desk.drop_all(acceptance=replace(desk.acceptances[0, 7], is_revoked=True))
    desk.report("b", after_s=100)
    assert desk["b"].attention == "explained"


@pytest.mark.parametrize("is_recurring", [False, True])
@pytest.mark.parametrize("is_registered_first", [False, True])
def test_a_revocation_changes_no_earlier_visit(virtual_desk, is_recurring, is_registered_first):
    desk, limits = virtual_desk, replace(LIMITS, is_recurring=is_recurring)
    if is_registered_first:
        desk.append_record("known_source", limits=limits, covers=())
    desk.report()
    accept_source(desk)
    desk.clock.time_s += 10
    if not is_registered_first:
        desk.append_record("known_source", limits=limits, covers=())
    desk.report("b", after_s=100, x_m=240.0)
    desk.drop_all()
    is_counted = is_registered_first and not is_recurring
    assert desk["b"].needs_attention == is_counted
    desk.clock.time_s += 100
    desk.append_record("revocation", "acceptance-7")
    paving = build_estimate("a", desk.clock.time_s, first_s=10_000)
    desk.publish(0, paving, acceptance=replace(desk.acceptances[0, 7], is_revoked=True))
    assert desk["b"].needs_attention == desk.build_restarted()["b"].needs_attention == is_counted
    desk.clock.time_s += 100
    desk.publish(0, paving, build_estimate("c", desk.clock.time_s, x_m=240.0))
    assert desk["c"].needs_attention


@pytest.mark.parametrize("was_accepted", [False, True])
def test_a_source_that_reopens_its_id_counts_while_it_was_unlisted(virtual_desk, was_accepted):
    desk = virtual_desk
    desk.append_record("known_source", limits=replace(LIMITS, is_recurring=True), covers=())
    desk.report(after_s=100)
    if was_accepted:
        accept_source(desk)
        desk.append_record("revocation", "acceptance-7")
        desk.clock.time_s += 100
        revocation = replace(desk.acceptances[0, 7], is_revoked=True)
        desk.publish(0, build_estimate("a", desk.clock.time_s), acceptance=revocation)
    desk.drop_all()
    desk.report("b", after_s=40, x_m=240.0)
    desk.drop_all()
    assert desk["b"].state == "closed"
    desk.report(after_s=30, first_s=10_070)
    for item in (desk, desk.build_restarted()):
        assert ["2 sources" in (item[name].violation or "") for name in "ab"] == [True, True]
        assert item["b"].needs_attention
