"""Known issues: records and reports that mislead."""

import pytest
from playwright.sync_api import expect

from tests.desk.console.screen import build_alarm_source
from tests.desk.scripted_desk import build_decision, wait_until
from tests.desk.test_inspections import set_health
from tests.desk.test_known_sources import build_limits

pytestmark = [pytest.mark.browser, pytest.mark.xfail(reason="see the README's known issues")]

SOURCE = build_alarm_source()
INCIDENT = "/api/incidents/0-2"
TIMEOUT = {"timeout": 3000}


def test_an_acknowledged_alarm_sounds_when_it_loses_its_signal(screen):
    screen.publish(SOURCE)
    screen.acknowledge()
    screen.publish()
    assert screen.desk.get_json(INCIDENT)["needs_attention"]


def test_a_live_alarm_leads_the_banner_before_lost_signals(screen):
    lost = [build_alarm_source(f"0-{n}", 40.0, x_m=50.0 * n) for n in (3, 4)]
    screen.publish(SOURCE, *lost)
    screen.publish(SOURCE)
    for incident in ("0-2", "0-3", "0-4"):
        screen.desk.post_action(f"/api/incidents/{incident}/acknowledge")
    expect(screen.banner.get_by_role("button", name="Acknowledge")).to_have_count(0)
    expect(screen.banner).to_contain_text("0-2", **TIMEOUT)


def test_the_question_about_a_colleagues_edit_names_what_he_changed(screen):
    limits = build_limits()
    known_id = screen.desk.post_action("/api/known-sources", limits=limits)["id"]
    screen.open_view(f"edit/{known_id}")
    screen.page.get_by_label("Strength limit").fill("77")
    screen.desk.post_action(f"/api/known-sources/{known_id}", "B", limits=limits | {"x_m": 137})
    expect(screen.panel).to_contain_text("B set it to")
    screen.get_button("Save").click()
    expect(screen.page.locator("dialog[open]")).to_contain_text("137", **TIMEOUT)


def test_a_blank_finding_does_not_overrule_a_real_one(screen):
    desk = screen.desk
    set_health(desk, quarantined_slots=(7,))
    (item,) = wait_until(lambda: desk.get_json("/api/inspections"))
    for operator, text in (("A", " "), ("B", "Loose cable")):
        body = {"operator": operator, "text": text}
        desk.http.post(f"/api/inspections/{item['id']}/close", json=body)
    assert desk.get_json("/api/inspections", all=True)[0]["finding"] == "Loose cable"


def test_the_handover_keeps_a_note_from_before_a_threat(screen):
    screen.publish(SOURCE)
    screen.desk.post_action(f"{INCIDENT}/notes", text="Team 12 is on site")
    screen.desk.post_action(f"{INCIDENT}/disposition", disposition="threat")
    screen.open_view("handover")
    expect(screen.page.locator("#page")).to_contain_text("Team 12 is on site", **TIMEOUT)


def test_the_finding_of_a_threat_stands_once_it_is_resolved(screen):
    screen.publish(SOURCE)
    path = f"{INCIDENT}/disposition"
    threat = screen.desk.post_action(path, disposition="threat", text="Orphan source")
    screen.desk.post_action(path, disposition="resolved")
    assert threat["id"] not in screen.desk.get_json(INCIDENT)["void_records"]


def test_a_conflict_stays_until_its_author_dismisses_it(isolated_pair):
    first, second = isolated_pair.desks
    for desk, name, disposition in ((first, "A", "innocent"), (second, "B", "threat")):
        desk.publish(build_decision(0, 1, SOURCE))
        desk.post_action(f"{INCIDENT}/disposition", name, disposition=disposition)
    isolated_pair.exchange_records()
    second.post_action(f"{INCIDENT}/disposition", "B", disposition="resolved")
    assert second.get_json("/api/conflicts")


def test_the_report_names_an_escalation(screen):
    screen.publish(SOURCE)
    screen.desk.desk.incidents.mark_escalated("0-2")
    expect(screen.headline).to_contain_text("Escalated")
    screen.acknowledge()
    screen.open_view("report/0-2")
    expect(screen.page.locator(".report")).to_contain_text("scalated", **TIMEOUT)


def test_a_search_does_not_match_the_ids_of_records(screen):
    screen.publish(SOURCE)
    headers = {"Idempotency-Key": "request-0-8"}
    screen.desk.http.post(f"{INCIDENT}/notes", json={"operator": "A", "text": "x"}, headers=headers)
    assert screen.desk.get_json("/api/incidents", q="0-8") == []
