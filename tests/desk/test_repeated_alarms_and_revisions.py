"""Repeated alarms of an incident, and the desk after a plan revision."""

import pytest
from msgspec.structs import replace

from gammamesh.desk.geocoder import ReverseGeocoder
from gammamesh.desk.geography import Geography
from gammamesh.desk.incidents.inspections import RETIREMENT_FINDING, InspectionProjection
from gammamesh.model.decision import BatchReference
from gammamesh.model.status import EngineHealth
from tests.desk.scripted_desk import build_decision, build_plan, build_source
from tests.desk.test_known_sources import CLINIC
from tests.desk.test_notifications import deliver_all
from tests.desk.virtual_desk import CONFIG, GEOCODER, VirtualDesk, run_coroutine

PAGER_CONFIG = replace(CONFIG, webhook_events=("opened", "escalated"))


def deliver_until_escalated(receiver, desk):
    """Return the events of the alarm that has just begun."""
    notification_count = len(receiver)
    deliver_all(receiver, desk)
    desk.clock.time_s += 70
    assert desk["a"].escalated
    return deliver_all(receiver, desk)[notification_count:]


def test_alarm_under_a_restored_limit_is_sent_and_escalated(clock):
    desk, receiver = VirtualDesk(clock, config=PAGER_CONFIG), {}
    known = desk.append_record("known_source", limits=CLINIC, covers=())
    desk.report(strength_cps=20.0)
    assert deliver_until_escalated(receiver, desk) == ["opened", "escalated"]
    raised_limits = replace(CLINIC, max_strength_cps=50)
    desk.append_record("known_source", known.id, limits=raised_limits, covers=("a",))
    assert desk["a"].attention == "explained"
    clock.time_s += 600
    desk.append_record("known_source", known.id, limits=CLINIC, covers=("a",))
    assert deliver_until_escalated(receiver, desk) == ["updated", "escalated"]


def test_step_up_after_a_delayed_handover_is_sent_and_escalated(clock):
    desk, receiver = VirtualDesk(clock, config=PAGER_CONFIG), {}
    desk.report()
    desk.respond()
    desk.drop_all()
    handover_s = clock.time_s
    deliver_until_escalated(receiver, desk)
    desk.publish(1, replace(desk.histories[0]["a"].source, last_s=handover_s), time_s=handover_s)
    assert desk["a"].attention == "acknowledged"
    deliver_all(receiver, desk)
    desk.report(region=1, after_s=600, strength_cps=400.0)
    assert deliver_until_escalated(receiver, desk) == ["updated", "escalated"]


def build_revised_plan(slot, is_moved):
    """Return a plan in which `slot` of region 0 is retired, with a new slot if `is_moved`."""
    plan = build_plan()
    detectors = list(plan.layouts[0].detectors)
    detectors += [replace(detectors[slot], index=400, height_m=9.0)] * is_moved
    detectors[slot] = replace(detectors[slot], retired=True)
    layout = replace(plan.layouts[0], detectors=tuple(detectors))
    return replace(plan, layouts=(layout, *plan.layouts[1:]))


def test_retired_detector_is_not_recorded_as_recovered(virtual_desk):
    projection = InspectionProjection(GEOCODER, virtual_desk.log)
    for now in (0, 60):
        run_coroutine(projection.observe_health(0, EngineHealth(silent_slots=(7,)), now))
    geocoder = ReverseGeocoder(Geography(build_revised_plan(7, is_moved=False).layouts, None), [])
    projection = InspectionProjection(geocoder, virtual_desk.log)
    run_coroutine(projection.observe_health(0, EngineHealth(), 120))
    (item,) = projection.list_items(include_closed=True)
    assert item.finding == RETIREMENT_FINDING


@pytest.mark.parametrize("is_cited", [True, False])
def test_incident_counts_are_read_from_the_slot_before_a_move(create_desk, is_cited):
    source = build_source("0-1")
    (nearest,) = GEOCODER.geography.find_nearest_detectors(0, source.x_m, source.y_m, 1)
    slot = build_plan().layouts[0].detectors.index(nearest)
    desk = create_desk(plan=build_revised_plan(slot, is_moved=True)).start()
    batches = (BatchReference(slot, source.first_s, source.last_s),) if is_cited else ()
    desk.publish(build_decision(0, 1, source, batches=batches))

    def request_readings(region, slots, first_s, last_s, now, callback, time_mapping):
        callback([(slot, source.first_s, 31)])

    desk.link.request_readings = request_readings
    series = desk.get_json("/api/incidents/0-1/counts")
    assert [31 in item["counts"] for item in series if item["detector"] == nearest.id] == [True]


@pytest.mark.parametrize("is_moved", [True, False])
@pytest.mark.parametrize("is_before_revision", [True, False])
def test_incident_counts_are_of_the_detectors_of_their_time(
    create_desk, is_moved, is_before_revision
):
    source = build_source("0-1")
    (nearest,) = GEOCODER.geography.find_nearest_detectors(0, source.x_m, source.y_m, 1)
    detectors = build_plan().layouts[0].detectors
    retired_slot = detectors.index(nearest)
    empty_slot = len(detectors) if is_before_revision else retired_slot
    desk = create_desk(plan=build_revised_plan(retired_slot, is_moved)).start()
    desk.publish(build_decision(0, 1, source, batches=()))

    def request_readings(region, slots, first_s, last_s, now, callback, time_mapping):
        callback([(slot, source.first_s, 31) for slot in slots if slot != empty_slot])

    desk.link.request_readings = request_readings
    series = desk.get_json("/api/incidents/0-1/counts")
    assert [31 in item["counts"] for item in series] == [True] * 4
    assert (series[0]["detector"] == nearest.id) == (is_moved or is_before_revision)
