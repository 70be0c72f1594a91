"""Ids that a merge has absorbed or a resume has lost, and the notifications of a drill."""

import pytest
from msgspec.structs import replace

from gammamesh.model.decision import Reason, Verdict
from tests.desk.scripted_desk import build_decision, build_source, wait_until
from tests.desk.test_incidents import get_cell
from tests.desk.test_notifications import deliver_all
from tests.desk.virtual_desk import CONFIG, VirtualDesk, build_estimate

LOG_GAP = {"verdict": Verdict.UNDECIDED, "reason": Reason.LOG_GAP, "epoch": 1}


def test_an_incident_that_merged_into_an_unheard_regions_id_escalates_and_takes_actions(
    virtual_desk,
):
    desk = virtual_desk
    desk.report("b", region=1)
    desk.report("b", region=1, merged_into="a")
    desk.drop_all(region=1)
    assert get_cell(desk["a"]) == ("active", "alarm")
    desk.clock.time_s += CONFIG.escalation_s
    assert get_cell(desk["a"]) == ("active", "escalated")
    desk.respond("a")
    assert get_cell(desk["a"]) == ("active", "acknowledged")


def test_the_all_clear_of_a_merged_id_is_withdrawn_once(clock):
    desk, receiver = VirtualDesk(clock, 0, replace(CONFIG, webhook_events=("disposition",))), {}
    desk.report("b")
    desk.respond("b", "innocent")
    assert deliver_all(receiver, desk) == ["disposition"]
    desk.report("b", merged_into="a")
    desk.report("a", strength_cps=80.0)
    deliver_all(receiver, desk)
    desk.report("a", strength_cps=200.0)
    deliver_all(receiver, desk)
    assert ["AllClear" in payload["cap"] for payload in receiver.values()] == [True, False]


@pytest.mark.parametrize("is_found_again", [False, True])
def test_a_desk_that_missed_the_lost_decisions_lists_their_threat(isolated_pair, is_found_again):
    first, second = isolated_pair.desks
    first.publish(build_decision(0, 1, build_source("0-1")))
    first.post_action("/api/incidents/0-1/disposition", disposition="threat")
    gap = build_decision(0, 1, **LOG_GAP)
    first.replace_decisions(gap)
    second.publish(gap)
    sources = [build_source("0-2", first_s=3900, last_s=3910)] * is_found_again
    for desk in isolated_pair.desks:
        desk.publish(build_decision(0, 2, *sources, epoch=1))
    records = first.desk.log.by_kind["lost_sighting"]
    wait_until(lambda: sum(not record.history.is_active for record in records) == 1)
    isolated_pair.exchange_records()
    for _ in range(2):
        incidents = [desk.get_json("/api/incidents") for desk in isolated_pair.desks]
        assert [[item["disposition"] for item in items] for items in incidents] == [["threat"]] * 2
        assert incidents[0][0]["revision"] == incidents[1][0]["revision"]
        second.restart()


def test_an_alarm_that_outlasts_a_drill_is_announced_as_actual(create_desk):
    desk = create_desk(is_drill=True).start()
    desk.publish(
        build_decision(0, 1, build_source("0-1")), build_decision(1, 1, build_source("1-1"))
    )
    desk.publish(build_decision(1, 2))
    desk.post_action("/api/incidents/1-1/disposition", disposition="false")

    def list_statuses():
        messages = (desk.http.get(f"/api/incidents/{name}/cap").text for name in ("0-1", "1-1"))
        return [text.partition("<status>")[2].partition("<")[0] for text in messages]

    assert list_statuses() == ["Exercise", "Exercise"]
    desk.options["is_drill"] = False
    desk.restart()
    assert list_statuses() == ["Actual", "Exercise"]
    assert "<references" not in desk.http.get("/api/incidents/0-1/cap").text


@pytest.mark.parametrize("delay_s", [20, 600])
def test_a_lagging_desks_notification_of_a_merged_id_is_not_the_last_one(clock, delay_s):
    first, second, receiver = VirtualDesk(clock, 0), VirtualDesk(clock, 1), {}
    start_s = clock.time_s
    for desk in first, second:
        desk.report("b", after_s=0)
    deliver_all(receiver, first, second)
    clock.time_s += 10
    first.respond("b", "threat")
    second.copy_records(first)
    sources = build_estimate("a", start_s + 20), build_estimate("b", start_s + 20, merged_into="a")
    decisions = build_decision(0, 2, *sources), build_decision(0, 3, time_s=start_s + 30)
    for decision in decisions:
        clock.time_s += 10
        first.receive(decision)
        deliver_all(receiver, first)
    first.respond("a", "resolved")
    deliver_all(receiver, first)
    assert "AllClear" in list(receiver.values())[-1]["cap"]
    clock.time_s += delay_s
    deliver_all(receiver, second)
    second.copy_records(first)
    for decision in decisions:
        second.receive(decision)
    deliver_all(receiver, second)
    assert "AllClear" in list(receiver.values())[-1]["cap"]
