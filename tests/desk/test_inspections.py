"""Inspection items for quarantined, faulty and silent detectors."""

import pytest
from msgspec.structs import replace

from gammamesh.desk.incidents.inspections import InspectionProjection
from gammamesh.model.status import DetectorFault, EngineHealth
from tests.desk.scripted_desk import HEALTHY, build_decision, wait_until
from tests.desk.virtual_desk import GEOCODER, run_coroutine

PATH = "/api/inspections"


def set_health(desk, **fields):
    desk.link.health[1] = replace(HEALTHY, engine=replace(HEALTHY.engine, **fields))


@pytest.fixture(autouse=True)
def shorten_interval(monkeypatch):
    monkeypatch.setattr("gammamesh.desk.service.INSPECTION_INTERVAL_S", 0.02)


def test_quarantine_opens_one_item_per_episode_and_its_finding_stays_searchable(desk):
    set_health(desk, quarantined_slots=(7,))
    (item,) = wait_until(lambda: desk.get_json(PATH))
    detector = desk.plan.layouts[1].detectors[7]
    assert (item["detector"], item["x_m"]) == (detector.id, detector.x_m)
    desk.restart()
    assert desk.get_json("/api/handover")["inspections"] == [item]
    for text in ("Loose cable", ""):
        desk.post_action(f"{PATH}/{item['id']}/close", text=text)
    assert desk.get_json(PATH) == []
    wait_until(lambda: desk.desk.log.by_kind["inspection_rearmed"])
    assert len(desk.get_json("/api/records")["records"]) == 3
    set_health(desk, quarantined_slots=(7,))
    (next_item,) = wait_until(lambda: desk.get_json(PATH))
    assert next_item["id"] != item["id"]
    (closed,) = desk.get_json(PATH, all=True, q="cable")
    assert (closed["finding"], closed["closed_by"]) == ("Loose cable", "Operator 1")


def test_items_and_health_name_each_fault(desk):
    faults = ((7, DetectorFault.RUNNING_TOTAL), (8, DetectorFault.CORRUPT_READINGS))
    set_health(desk, quarantined_slots=(7,), detector_faults=faults)
    items = {item["cause"]: item for item in wait_until(lambda: desk.get_json(PATH))}
    assert "running total" in items["quarantined"]["description"]
    assert "impossible readings" in items["fault"]["description"]
    listed = desk.get_json("/api/regions/1/health")["detector_faults"]
    assert [item["fault"] for item in listed] == ["running_total", "corrupt_readings"]


def test_a_recovered_detector_gets_no_second_item(desk):
    faults = ((7, DetectorFault.LOW),)
    set_health(desk, quarantined_slots=(7,), detector_faults=faults)
    wait_until(lambda: desk.get_json(PATH))
    set_health(desk, detector_faults=(*faults, (8, DetectorFault.CORRUPT_READINGS)))
    wait_until(lambda: len(desk.get_json(PATH)) > 1)
    assert {item["id"] for item in desk.get_json(PATH)} == {"quarantined.1.7.1", "fault.1.8.1"}


def test_silent_detector_is_a_located_item_from_a_minute_on_until_it_returns(virtual_desk):
    def list_items(now, *slots):
        run_coroutine(projection.observe_health(1, EngineHealth(silent_slots=slots), now))
        return [(item.cause, item.x_m, item.y_m) for item in projection.list_items()]

    projection = InspectionProjection(GEOCODER, virtual_desk.log)
    detector = GEOCODER.geography.layouts[1].detectors[7]
    assert list_items(0, 7, 8) == list_items(59, 7) == []
    assert list_items(60, 7, 8) == [("silent", detector.x_m, detector.y_m)]
    projection = InspectionProjection(GEOCODER, virtual_desk.log)
    assert len(list_items(61, 7)) == 1
    assert list_items(70) == list_items(80, 7) == []
    assert projection.list_items(include_closed=True)[0].finding == "It sends readings again."
    assert len(list_items(140, 7)) == 1


def test_equal_finding_of_another_operator_is_recorded_under_her_name(desk):
    set_health(desk, quarantined_slots=(7,))
    (item,) = wait_until(lambda: desk.get_json(PATH))
    for name in "ABB":
        assert desk.post_action(f"{PATH}/{item['id']}/close", name, text="OK")["operator"] == name
    (item,) = desk.get_json(PATH, all=True)
    assert [record["operator"] for record in item["findings"]] == ["A", "B"]
    assert desk.get_json("/api/conflicts") == []


def test_a_blank_finding_is_refused_and_a_stored_one_overrules_nothing(desk):
    desk.publish(build_decision(0, 1))
    set_health(desk, quarantined_slots=(7,))
    (item,) = wait_until(lambda: desk.get_json("/api/inspections"))
    path = f"/api/inspections/{item['id']}/close"
    assert desk.http.post(path, json={"operator": "A", "text": " "}).status_code == 422
    blank = desk.desk.log.build_record("inspection_closed", item["id"], "A", None, text=" ")
    desk.merge_records([blank])
    desk.post_action(path, "B", text="Loose cable")
    assert desk.get_json("/api/inspections", all=True)[0]["finding"] == "Loose cable"
    assert desk.get_json("/api/conflicts") == []


def test_a_closed_item_is_followed_by_one_for_each_further_fault(virtual_desk):
    def list_open_items(fault, is_quarantined=True):
        health = EngineHealth(
            quarantined_slots=(7,) * is_quarantined, detector_faults=((7, fault),)
        )
        for _ in range(2):
            run_coroutine(projection.observe_health(1, health, 0))
        return projection.list_items()

    projection = InspectionProjection(GEOCODER, virtual_desk.log)
    (item,) = list_open_items(DetectorFault.LOW)
    virtual_desk.append_record("inspection_closed", item.id, text="Loose cable")
    assert list_open_items(DetectorFault.LOW) == list_open_items(DetectorFault.LOW, False) == []
    (item,) = list_open_items(DetectorFault.LOW)
    virtual_desk.append_record("inspection_closed", item.id, text="New tube")
    (item,) = list_open_items(DetectorFault.STUCK)
    assert (item.id, "repeats one count" in item.description) == ("quarantined.1.7.3", True)
    assert list_open_items(DetectorFault.NOISY) == [item]


def test_the_listing_after_a_quarantine_opens_an_item_only_if_it_lasts(virtual_desk, clock):
    def list_open_ids(*quarantined_slots):
        faults = ((7, DetectorFault.STUCK),)
        health = EngineHealth(quarantined_slots=quarantined_slots, detector_faults=faults)
        for _ in range(2):
            run_coroutine(projection.observe_health(1, health, 0))
        return [item.id for item in projection.list_items()]

    projection = InspectionProjection(GEOCODER, virtual_desk.log)
    (item_id,) = list_open_ids(7)
    virtual_desk.append_record("inspection_closed", item_id, text="New cable")
    assert list_open_ids() == []
    clock.time_s += 700
    assert list_open_ids() == ["fault.1.7.1"]
