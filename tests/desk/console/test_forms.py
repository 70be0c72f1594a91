"""Signing in, drafts, known sources, accepted backgrounds and the search."""

import time

import pytest
from playwright.sync_api import expect

from gammamesh.model.decision import Cause, Reason, UnverifiedItem, Verdict
from tests.desk.chromium import expect_silence, expect_sound, open_console
from tests.desk.console.screen import build_alarm_source
from tests.desk.scripted_desk import CREDENTIALS

pytestmark = pytest.mark.browser

SOURCE = build_alarm_source()
MARKUP = "<img src=x onerror=alert(1)><b>bold</b>"


def sign_in(page, token):
    page.get_by_label("Token").fill(token)
    with page.expect_navigation():
        page.keyboard.press("Enter")


def test_bad_tokens_are_refused_and_a_viewer_cannot_act(page, start_clear_desk):
    desk = start_clear_desk()
    page.goto(desk.url)
    for token, expected_text in (("wrong", "refused the token"), ("ab\u2013c\u00e9", "unaccented")):
        sign_in(page, token)
        expect(page.locator("#sign-in .error")).to_contain_text(expected_text)
    sign_in(page, f" {CREDENTIALS.viewer_token} ")
    page.get_by_role("link", name="Handover").click()
    expect(page.get_by_role("button", name="Sign the handover")).to_have_attribute("disabled", "")
    assert page.get_by_text("Plant source").count() == 0


def test_personal_login_signs_its_records_until_it_is_revoked(page, start_clear_desk):
    desk = start_clear_desk()
    created = desk.post_action("/api/logins", name="Operator 7", role="operator")
    open_console(page, desk.url, created["token"])
    assert created["token"] not in page.url
    expect(page.locator("#top-bar span.operator")).to_have_text("Operator 7")
    page.get_by_role("link", name="Handover").click()
    page.get_by_role("button", name="Sign the handover").click()
    expect(page.locator("#page .record strong")).to_have_text("Operator 7")
    desk.post_action(f"/api/logins/{created['login']['id']}/revoke")
    expect(page.locator("#sign-in .error")).to_have_text("The desk refused the token.")
    expect(page.locator("#banner h1")).to_have_text("No connection to the desk")
    expect_sound(page, "disconnected")


def test_lost_signal_stays_until_a_confirmed_disposition_and_markup_stays_text(screen):
    page = screen.page
    screen.publish(SOURCE)
    page.get_by_role("link", name="Details").click()
    page.get_by_label("Note").fill(MARKUP)
    screen.publish()
    expect(screen.headline).to_contain_text("Signal lost")
    expect(page.get_by_label("Note")).to_be_focused()
    screen.get_button("Add note").click()
    expect(page.locator(".record p")).to_have_text(MARKUP)
    for view in ("handover", "report/0-2", "history"):
        screen.open_view(view)
        expect(page.locator("#page")).to_contain_text(MARKUP)
        assert page.locator("b, img[src=x]").count() == 0
    page.locator("#page").get_by_role("link", name="0-2").click()
    screen.get_button("Innocent").click()
    screen.get_button("Cancel").click()
    expect(screen.toast).to_contain_text("cancelled")
    assert screen.desk.get_json("/api/incidents/0-2")["state"] == "signal_lost"
    screen.record_disposition("0-2", "Innocent")
    expect(screen.headline).to_have_text("All regions clear")


def test_drafts_survive_navigation_and_a_reload_and_stay_with_their_subject(screen):
    screen.publish(SOURCE, build_alarm_source("0-2.1", x_m=300.0))
    labels = {
        "incident/0-2": "Note",
        "incident/0-2.1": "Note",
        "register/0-2": "Name",
        "handover": "Message for the next shift",
    }
    for view, label in labels.items():
        screen.open_view(view)
        expect(screen.page.get_by_label(label, exact=True)).to_have_value("")
        screen.page.get_by_label(label, exact=True).press_sequentially(view)
    screen.page.reload()
    for view, label in labels.items():
        screen.open_view(view)
        expect(screen.page.get_by_label(label, exact=True)).to_have_value(view)
    screen.get_button("Sign the handover").click()
    expect(screen.page.get_by_label(labels["handover"])).to_have_value("")


def test_registration_checks_the_position_and_can_be_edited(screen):
    page = screen.page
    screen.publish(SOURCE)
    screen.get_card("0-2").get_by_role("link", name="Register as known").click()
    page.get_by_label("Name", exact=True).fill("  ")
    screen.get_button("Register").click()
    expect(screen.toast).to_contain_text("Not done")
    assert not set("^$\\[") & set(screen.toast.text_content())
    page.get_by_label("Name", exact=True).fill("Radiography")
    page.get_by_label("x (m)").fill("500")
    screen.get_button("Register").click()
    expect(screen.toast).to_contain_text("outside")
    page.get_by_label("x (m)").fill("100")
    screen.get_button("Register").click()
    expect_silence(page)
    page.get_by_role("link", name="Edit").click()
    page.get_by_label("Strength limit").fill("1.5")
    screen.get_button("Save").click()
    expect(page.locator(".card.known")).to_contain_text(["up to 1.5 cps"])
    expect_sound(page, "alarm")
    assert len(screen.desk.get_json("/api/known-sources", all="true")) == 1


def test_prefilled_limit_does_not_follow_a_source_that_grows(screen):
    screen.publish(SOURCE)
    screen.open_view("register/0-2")
    limit = screen.page.get_by_label("Strength limit").input_value()
    screen.publish(build_alarm_source(strength_cps=2000, last_s=3790))
    expect(screen.panel).to_contain_text("now 2,000 cps")
    screen.page.get_by_label("Name", exact=True).fill("Radiography")
    expect(screen.page.get_by_label("Strength limit")).to_have_value(limit)
    screen.get_button("Register").click()
    expect(screen.toast).to_contain_text("Not done")
    assert screen.desk.get_json("/api/known-sources") == []


def test_recurring_route_shows_each_visit_quietly_and_sounds_off_the_route(screen):
    page = screen.page
    screen.open_view("register")
    page.get_by_label("Name", exact=True).fill("Fertilizer lane")
    page.get_by_label("Area").select_option("route")
    page.get_by_label("Points").fill("0, 120\nnorth")
    page.get_by_label("Half width").fill("15")
    page.get_by_label("Strength limit").fill("10")
    page.get_by_label("Recurring").check()
    screen.get_button("Register").click()
    expect(screen.toast).to_contain_text("Point 2 must be x and y")
    page.get_by_label("Points").fill("0, 120\n380 120")
    screen.get_button("Register").click()
    expect(page.locator(".card.known")).to_contain_text("within 15 m of a route, recurring")
    screen.publish(build_alarm_source(first_s=4000, last_s=4020))
    expect(screen.headline).to_have_text("Explained sources")
    screen.publish(time_s=4040)
    expect(screen.headline).to_have_text("All regions clear")
    assert page.evaluate("tonesHz") == []
    screen.publish(build_alarm_source("0-4", y_m=200.0, first_s=4100, last_s=4120))
    expect_sound(page, "alarm")


def test_polygon_is_drawn_by_clicks_and_takes_a_schedule(screen):
    page = screen.page
    screen.open_view("register")
    page.get_by_label("Name", exact=True).fill("Scanner")
    page.get_by_label("Area").select_option("polygon")
    for x, y in ((400, 300), (500, 300), (450, 400)):
        page.locator("canvas").click(position={"x": x, "y": y})
    page.get_by_label("Strength limit").fill("10")
    page.get_by_label("Only at certain times").check()
    page.get_by_label("Mon").uncheck()
    page.get_by_label("Time zone").fill("Europe/Amsterdam")
    screen.get_button("Register").click()
    expected_text = "inside a polygon, Tue Wed Thu Fri from 06:00 to 18:00 (Europe/Amsterdam)"
    expect(page.locator(".card.known")).to_contain_text(expected_text)
    (known,) = screen.desk.get_json("/api/known-sources")
    assert len(known["limits"]["polygon_m"]) == 3
    page.get_by_role("link", name="Edit").click()
    screen.get_button("Save").click()
    expect(screen.toast).to_contain_text("Scanner updated")
    assert screen.desk.get_json("/api/known-sources")[0]["limits"] == known["limits"]


def test_unverified_item_is_accepted_as_background_and_revoked(screen):
    item = UnverifiedItem(x_m=150, y_m=150, radius_m=30, since_s=3700, cause=Cause.OBSTRUCTION)
    screen.publish(verdict=Verdict.UNDECIDED, reason=Reason.UNVERIFIED, unverified=(item,))
    card = screen.panel.locator(".card.unverified")
    expect(card).to_contain_text("of detector")
    card.get_by_label("Finding").fill("New granite paving")
    screen.get_button("Accept as background").click()
    screen.page.locator("dialog[open] .primary").click()
    expect(card).to_contain_text("waiting for the region")
    screen.open_view("known")
    expect(screen.panel.locator(".card.acceptance")).to_contain_text("New granite paving")
    screen.get_button("Revoke").click()
    screen.get_button("Cancel").click()
    assert screen.list_records("revocation") == []
    screen.get_button("Revoke").click()
    screen.get_button("Revoke the acceptance").click()
    expect(screen.toast).to_contain_text("Revocation recorded")
    (acceptance,) = screen.desk.get_json("/api/acceptances", all="true")
    assert acceptance["state"] in ("revoking", "revoked")


def test_acceptance_is_offered_for_a_standing_source_but_not_for_a_threat(screen):
    screen.publish(SOURCE, build_alarm_source("0-2.1", x_m=300.0))
    screen.desk.post_action("/api/incidents/0-2.1/disposition", disposition="threat")
    screen.open_view("incident/0-2.1")
    expect(screen.get_button("Resolved")).to_be_visible()
    expect(screen.get_button("Accept as background")).to_have_count(0)
    screen.open_view("incident/0-2")
    screen.page.get_by_label("Note").fill("Granite")
    screen.get_button("Accept as background").click()
    screen.page.locator("dialog[open] .primary").click()
    expect(screen.panel.locator(".record")).to_contain_text("accepted it as background")
    (acceptance,) = screen.desk.get_json("/api/acceptances")
    assert (acceptance["subject"], acceptance["text"]) == ("0-2", "Granite")


def test_history_finds_ended_registrations_and_old_handovers(screen):
    limits = {"name": "Crane survey", "x_m": 50, "y_m": 50, "radius_m": 20, "max_strength_cps": 9}
    limits["expires_at"] = time.time() + 3600
    known = screen.desk.post_action("/api/known-sources", limits=limits)
    screen.desk.post_action(f"/api/known-sources/{known['id']}/revoke", "Operator 2")
    for text in ("Crane is blocked", *(f"Night {index}" for index in range(5))):
        screen.desk.post_action("/api/handover", text=text)
    screen.open_view("history")
    expect(screen.page.locator("#page .record")).to_have_count(6)
    screen.page.get_by_label("Search").press_sequentially("crane")
    expect(screen.page.locator("#page .record p")).to_have_text(["Crane is blocked"])
    expect(screen.page.locator("#page tbody tr")).to_contain_text(["Revoked by Operator 2"])


@pytest.mark.parametrize("is_swapped", [False, True])
def test_degrees_in_the_fields_for_metres_are_refused_with_their_position(screen, is_swapped):
    degrees = screen.desk.desk.geography.convert_to_degrees(300.0, 400.0)
    values = "Job", *map(str, degrees[::-1] if is_swapped else degrees)
    screen.open_view("register")
    for label, value in zip(("Name", "x (m)", "y (m)"), values, strict=True):
        screen.page.get_by_label(label, exact=True).fill(value)
    screen.page.get_by_label("Strength limit").fill("9")
    screen.get_button("Register").click()
    expect(screen.toast).to_contain_text("that position is x 300.0, y 400.0")
    assert screen.desk.get_json("/api/known-sources") == []
