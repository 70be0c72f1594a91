"""The CAP status of an incident of a drill or a simulation, at a desk that is no exercise."""

import re

import pytest
from msgspec.structs import replace

from gammamesh.model.decision import BatchReference
from tests.desk.scripted_desk import build_decision, build_source, wait_until

ALARM = build_decision(0, 1, build_source("0-1"))


def read_cap_status(desk):
    wait_until(lambda: desk.desk.outbox.notifications)
    response = desk.http.get("/api/incidents/0-1/cap").raise_for_status()
    return re.search(r"<status>(\w+)<", response.text)[1]


def start_exercise(desk, **options):
    desk.options.update(options)
    desk.restart()
    desk.publish(ALARM)
    if read_cap_status(desk) != "Exercise":
        pytest.fail(f"{options} start no exercise")


def test_a_closed_drill_is_an_exercise_at_a_desk_that_missed_it(isolated_pair):
    first, second = isolated_pair.desks
    start_exercise(first, is_drill=True)
    first.post_action("/api/incidents/0-1/disposition", disposition="false")
    wait_until(lambda: "drill.0-1" in first.desk.log.by_id)
    isolated_pair.exchange_records()
    second.publish(ALARM)
    assert read_cap_status(second) == "Exercise"


def test_an_incident_that_outlasted_a_drill_is_real_at_a_desk_that_missed_it(isolated_pair):
    first, second = isolated_pair.desks
    start_exercise(first, is_drill=True)
    first.options["is_drill"] = False
    first.restart()
    wait_until(lambda: read_cap_status(first) == "Actual")
    first.post_action("/api/incidents/0-1/disposition", disposition="false")
    wait_until(lambda: "drill.real.0-1" in first.desk.log.by_id)
    isolated_pair.exchange_records()
    second.publish(ALARM)
    assert read_cap_status(second) == "Actual"


def test_an_estimate_from_simulated_detectors_keeps_an_exercise(isolated_pair):
    desk = isolated_pair.desks[0]
    start_exercise(desk, has_simulated_detectors=True)
    layouts = tuple(
        replace(item, detectors=tuple(replace(spec, is_simulated=True) for spec in item.detectors))
        for item in desk.plan.layouts
    )
    desk.plan, desk.options["has_simulated_detectors"] = replace(desk.plan, layouts=layouts), False
    desk.restart()
    wait_until(lambda: desk.desk.log.by_kind["simulation_end"])
    time_s = int(desk.clock.read_site_time()) + 2
    source = build_source("0-1", last_s=time_s, strength_cps=30.0, strength_low_cps=25.0)
    desk.publish(build_decision(0, 2, source, time_s=time_s))
    wait_until(lambda: len(desk.desk.outbox.notifications) > 1)
    assert read_cap_status(desk) == "Exercise"


@pytest.mark.parametrize(("slots", "status"), [((0,), "Exercise"), ((0, 1), "Actual")])
def test_a_new_incident_is_an_exercise_if_it_cites_no_real_detector(desk, slots, status):
    layout, *others = desk.plan.layouts
    specs = replace(layout.detectors[0], is_simulated=True), *layout.detectors[1:]
    desk.plan = replace(desk.plan, layouts=(replace(layout, detectors=specs), *others))
    desk.restart()
    desk.publish(replace(ALARM, batches=tuple(BatchReference(slot, 3700, 3731) for slot in slots)))
    assert read_cap_status(desk) == status
