"""Edits, the handover and the search show every record that stands, and mark any other."""

import pytest
from playwright.sync_api import expect

from tests.desk.console.screen import build_alarm_source
from tests.desk.scripted_desk import wait_until
from tests.desk.test_inspections import set_health
from tests.desk.test_known_sources import build_limits

pytestmark = pytest.mark.browser

SOURCE = build_alarm_source()
INCIDENT = "/api/incidents/0-2"


def test_an_edit_shows_and_keeps_a_colleagues_changes_to_other_fields(screen):
    limits = build_limits()
    known_id = screen.desk.post_action("/api/known-sources", limits=limits)["id"]
    screen.open_view(f"edit/{known_id}")
    screen.page.get_by_label("Strength limit").fill("77")
    limits |= {"name": "Berth 4", "x_m": 137, "expires_at": 4_086_000_000}
    screen.desk.post_action(f"/api/known-sources/{known_id}", "B", limits=limits)
    expect(screen.panel).to_contain_text("B set it to")
    screen.get_button("Save").click()
    for text in ("Berth 4", "137", "2099"):
        expect(screen.page.locator("dialog[open]")).to_contain_text(text)
    screen.get_button("Replace that edit").click()
    expect(screen.page.locator(".card.known")).to_contain_text("77 cps")
    (known,) = screen.desk.get_json("/api/known-sources")
    assert {name: known["limits"][name] for name in limits} == limits | {"max_strength_cps": 77}


def test_the_handover_keeps_the_notes_from_before_a_threat(screen):
    screen.publish(SOURCE)
    notes = ["Team 12 is on site", "Gate 3 is closed"]
    for text in notes:
        screen.desk.post_action(f"{INCIDENT}/notes", text=text)
    screen.desk.post_action(f"{INCIDENT}/disposition", disposition="threat")
    screen.open_view("handover")
    expect(screen.page.locator("#page .record p")).to_have_text(notes)


def test_the_handover_keeps_and_marks_dispositions_that_do_not_stand(screen):
    screen.publish(SOURCE)
    texts = {"threat": "Police have closed gate 3", "innocent": "A truck of fertilizer"}
    for disposition, text in texts.items():
        screen.desk.post_action(f"{INCIDENT}/disposition", disposition=disposition, text=text)
    screen.publish(build_alarm_source("0-2", 5000))
    screen.open_view("handover")
    expect(screen.page.locator("#page .record.void p")).to_have_text(list(texts.values()))
    causes = screen.page.locator("#page .void-cause")
    expect(causes).to_have_text(["(Replaced)", "(No longer applies)"])


def test_the_handover_lists_an_inspected_detector_until_it_recovers(screen):
    desk = screen.desk
    set_health(desk, quarantined_slots=(7,))
    (item,) = wait_until(lambda: desk.get_json("/api/inspections"))
    desk.post_action(f"/api/inspections/{item['id']}/close", text="Loose cable")
    screen.open_view("handover")
    expect(screen.page.locator("#page")).to_contain_text("Loose cable")
    set_health(desk, quarantined_slots=())
    expect(screen.page.locator("#page")).not_to_contain_text("Loose cable")


def test_the_finding_of_a_threat_stands_once_it_is_resolved(screen):
    screen.publish(SOURCE)
    path = f"{INCIDENT}/disposition"
    threat = screen.desk.post_action(path, disposition="threat", text="Orphan source")
    screen.desk.post_action(path, disposition="resolved")
    assert threat["id"] not in screen.desk.get_json(INCIDENT)["void_records"]
    screen.open_view("history")
    expect(screen.page.locator("#page .record:not(.void) p")).to_have_text("Orphan source")


def test_a_refused_search_shows_the_cause_and_no_earlier_rows(screen):
    screen.publish(SOURCE)
    screen.open_view("history")
    rows = screen.page.locator("#page tbody tr")
    expect(rows).to_have_count(1)
    screen.page.get_by_label("Search").fill("x" * 201)
    expect(screen.page.locator("#page")).to_contain_text("at most 200 characters")
    expect(rows).to_have_count(0)


@pytest.mark.parametrize("later_notes", [[], ["Gate opened", "Gate closed"]])
def test_only_a_retry_reuses_the_key_of_an_unanswered_note(screen, later_notes):
    screen.publish(SOURCE)
    screen.open_view("incident/0-2")
    note = screen.page.get_by_label("Note")
    screen.page.route("**/notes", lambda route: (route.fetch(), route.abort()), times=1)
    note.fill("Gate closed")
    screen.get_button("Add note").click()
    expect(screen.toast).to_contain_text("may not be saved")
    for text in later_notes or [None]:
        if text is not None:
            note.fill(text)
        screen.get_button("Add note").click()
        expect(note).to_have_value("")
    assert [item["text"] for item in screen.list_records("note")] == ["Gate closed", *later_notes]
