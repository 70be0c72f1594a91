"""Two operators at two desks: conflicts, typed text, names, signing out and the banner."""

import time

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from gammamesh.model.config import Config
from gammamesh.model.config.desk import DeskConfig
from gammamesh.model.decision import Cause, Reason, UnverifiedItem, Verdict
from tests.desk.chromium import enter_operator_name, expect_silence, expect_sound, open_console
from tests.desk.console.screen import Screen, build_alarm_source
from tests.desk.scripted_desk import (
    CREDENTIALS,
    HEALTHY,
    build_decision,
    wait_until,
)
from tests.desk.test_known_sources import build_limits

pytestmark = pytest.mark.browser

SOURCE = build_alarm_source()
INCIDENT = "/api/incidents/0-2"


@pytest.fixture(autouse=True)
def shorten_timeouts(monkeypatch):
    monkeypatch.setattr("gammamesh.desk.service.INSPECTION_INTERVAL_S", 0.02)
    monkeypatch.setattr("gammamesh.desk.incidents.inspections.SILENCE_TIMEOUT_S", 0.0)


def set_health(desk, **fields):
    desk.link.health[1] = replace(HEALTHY, engine=replace(HEALTHY.engine, **fields))


def hold_posts(page, pattern):
    """Return the list that collects the requests to `pattern`, which wait until continued."""
    routes = []
    page.route(pattern, lambda route: routes.append(route), times=1)
    return routes


def wait_for_route(page, routes):
    return wait_until(lambda: page.wait_for_timeout(20) or routes)[0]


def test_overruled_operator_is_told_and_handover_omits_her_text_beside_the_threat(
    page, isolated_pair
):
    first, second = isolated_pair.desks
    for desk in isolated_pair.desks:
        desk.publish(build_decision(0, 1, SOURCE))
    screen = Screen(page, first)
    second.post_action(f"{INCIDENT}/disposition", "Operator 2", disposition="threat")
    screen.open_view("incident/0-2")
    page.get_by_label("Note").fill("Harmless")
    screen.record_disposition("0-2", "Innocent")
    isolated_pair.exchange_records()
    expect(screen.toast).to_contain_text('"Innocent source" by Operator 1 was overruled')
    expect(screen.panel.locator(".record.void p")).to_have_text("Harmless")
    screen.open_view("handover")
    row = page.locator("#page tbody tr").first
    expect(row).to_contain_text("Threat: recorded by Operator 2")
    expect(row).not_to_contain_text("Harmless")
    expect(page.locator("#page .conflict .void")).to_contain_text("Harmless")
    (conflict,) = first.get_json("/api/conflicts")
    first.post_action(f"/api/conflicts/{conflict['id']}/acknowledge", "Operator 2")
    page.reload()
    screen.banner.get_by_role("button", name="Dismiss").click()
    expect(screen.banner).not_to_contain_text("overruled")


def test_both_findings_are_kept_and_the_second_operator_is_told(screen):
    set_health(screen.desk, quarantined_slots=(7,))
    screen.page.get_by_label("Finding").fill("Hot pallet")
    (item,) = screen.desk.get_json("/api/inspections")
    screen.desk.post_action(f"/api/inspections/{item['id']}/close", "Operator 2", text="Cable")
    screen.get_button("Save").click()
    expect(screen.toast).to_contain_text("The finding by Operator 2 stands")
    screen.open_view("history")
    row = screen.page.locator("section[data-key=Inspections] tbody tr")
    for text in ("CableOperator 2", "Operator 1 found", "Hot pallet"):
        expect(row).to_contain_text(text)


@pytest.mark.parametrize("view", ["map", "health"])
def test_finding_outlasts_the_recovery_of_its_detector(screen, view):
    set_health(screen.desk, silent_slots=(7,))
    screen.open_view(view)
    screen.page.get_by_label("Finding").press_sequentially("Fuse ")
    set_health(screen.desk)
    expect(screen.page.locator("main")).to_contain_text("Your finding is not saved yet")
    screen.page.keyboard.type("replaced")
    screen.get_button("Save").click()
    expect(screen.page.get_by_label("Finding")).to_have_count(0)
    (item,) = screen.desk.get_json("/api/inspections", all=True)
    assert (item["finding"], item["closed_by"]) == ("Fuse replaced", "Operator 1")


def test_finding_outlasts_its_unverified_item(screen):
    item = UnverifiedItem(x_m=150, y_m=150, radius_m=30, since_s=3700, cause=Cause.OBSTRUCTION)
    screen.publish(verdict=Verdict.UNDECIDED, reason=Reason.UNVERIFIED, unverified=(item,))
    screen.page.get_by_label("Finding").fill("Granite")
    screen.publish()
    expect(screen.panel).to_contain_text("Your finding is not saved")
    expect(screen.page.get_by_label("Finding")).to_have_value("Granite")
    screen.get_button("Discard").click()
    expect(screen.page.get_by_label("Finding")).to_have_count(0)


@pytest.mark.parametrize(
    ("sent", "typed", "expected"),
    [
        ("Patrol sent.", "Patrol sent. Gate closed", "Gate closed"),
        ("Team 1", "Team 12 is on site", "Team 12 is on site"),
    ],
)
def test_text_typed_during_a_save_stays(screen, sent, typed, expected):
    screen.publish(SOURCE)
    screen.open_view("incident/0-2")
    note, routes = screen.page.get_by_label("Note"), hold_posts(screen.page, "**/notes")
    note.fill(sent)
    screen.get_button("Add note").click()
    route = wait_for_route(screen.page, routes)
    note.fill(typed)
    route.continue_()
    expect(screen.panel.locator(".record p")).to_have_text(sent)
    expect(note).to_have_value(expected)


def test_limits_changed_during_a_save_stay_as_an_edit(screen):
    page = screen.page
    screen.publish(SOURCE)
    screen.open_view("register/0-2")
    routes = hold_posts(page, "**/api/known-sources")
    page.get_by_label("Name", exact=True).fill("Radiography")
    screen.get_button("Register").click()
    route = wait_for_route(page, routes)
    page.get_by_label("Strength limit").fill("77")
    route.continue_()
    screen.get_button("Save").click()
    expect(page.locator(".card.known > p").first).to_contain_text("up to 77 cps")
    assert len(screen.desk.get_json("/api/known-sources")) == 1


@pytest.mark.parametrize("event", ["merge", "close"])
def test_note_and_focus_outlast_a_change_of_the_incident(screen, event):
    screen.publish(SOURCE)
    screen.open_view("incident/0-2")
    screen.page.get_by_label("Note").press_sequentially("Team ")
    if event == "merge":
        screen.publish(build_alarm_source("0-1"), build_alarm_source(merged_into="0-1"))
    else:
        screen.publish()
        screen.desk.post_action(f"{INCIDENT}/disposition", "Operator 2", disposition="false")
    expect(screen.panel).to_contain_text("Merged" if event == "merge" else "Closed")
    screen.page.keyboard.type("A")
    expect(screen.page.get_by_label("Note")).to_have_value("Team A")


def test_handover_leads_to_the_unsent_note_of_a_closed_incident(screen):
    screen.publish(SOURCE)
    screen.open_view("incident/0-2")
    screen.page.get_by_label("Note").fill("Check the gate")
    screen.open_view("handover")
    screen.publish()
    screen.desk.post_action(f"{INCIDENT}/disposition", "Operator 2", disposition="false")
    screen.page.get_by_role("link", name="Check the gate").click()
    expect(screen.page.get_by_label("Note")).to_have_value("Check the gate")


def test_overlong_text_is_refused_and_not_cut(screen):
    screen.open_view("handover")
    screen.page.get_by_label("Message for the next shift").focus()
    screen.page.keyboard.insert_text("x" * 4001)
    screen.get_button("Sign the handover").click()
    expect(screen.toast).to_contain_text("at most 4000 characters")


@pytest.mark.parametrize("event", ["edit", "revoke"])
def test_edit_outlasts_a_colleagues_change(screen, event):
    page, limits = screen.page, build_limits()
    known_id = screen.desk.post_action("/api/known-sources", "Owner", limits=limits)["id"]
    screen.open_view(f"edit/{known_id}")
    page.get_by_label("Strength limit").fill("77")
    path = f"/api/known-sources/{known_id}"
    if event == "edit":
        limits |= {"radius_m": 31}
        screen.desk.post_action(path, "Operator 2", limits=limits)
        expect(screen.panel).to_contain_text("Operator 2 set it to")
        screen.get_button("Save").click()
        screen.get_button("Replace that edit").click()
    else:
        screen.desk.post_action(f"{path}/revoke", "Operator 2")
        screen.get_button("Register").click()
    author = "Owner, edited by Operator 1" if event == "edit" else "Operator 1"
    expect(page.locator(".card.known")).to_contain_text(f"Registered by {author}.")
    (known,) = screen.desk.get_json("/api/known-sources")
    assert {name: known["limits"][name] for name in limits} == limits | {"max_strength_cps": 77}


def test_registration_asks_before_it_quiets_an_open_alarm(screen):
    page = screen.page
    screen.publish(SOURCE)
    screen.open_view("register")
    for label, value in (("Name", "Job"), ("x (m)", "90"), ("y (m)", "110")):
        page.get_by_label(label, exact=True).fill(value)
    page.get_by_label("Strength limit").fill("9")
    screen.get_button("Register").click()
    expect(page.locator("dialog[open]")).to_contain_text("Incident 0-2")
    screen.get_button("Cancel").click()
    expect_sound(page, "alarm")
    assert screen.desk.get_json("/api/known-sources") == []
    screen.get_button("Register").click()
    screen.get_button("Save without that").click()
    page.get_by_role("link", name="Edit").click()
    assert screen.desk.get_json(INCIDENT)["needs_attention"]
    screen.get_button("Save").click()
    screen.get_button("Quiet 1 open alarm").click()
    expect_silence(page)
    screen.open_view("report/0-2")
    expect(page.locator(".report .record")).to_contain_text(["registered Job", "edited Job"])


def test_name_does_not_pass_to_the_next_shift_or_to_another_token(paired_screen):
    screen, peer = paired_screen
    name = screen.page.locator("#top-bar .operator")
    peer.post_action("/api/handover", "Operator 2")
    screen.open_view("handover")
    expect(screen.page.locator("#page .record")).to_have_count(1)
    expect(name).to_have_text("Operator 1")
    peer.post_action("/api/handover", "Operator 1")
    expect(name).to_have_text("Enter your name")
    name.click()
    enter_operator_name(screen.page, "Operator 3")
    expect(name).to_have_text("Operator 3")
    for token, expected in (
        (CREDENTIALS.viewer_token, "View only"),
        (CREDENTIALS.operator_token, "Enter your name"),
    ):
        screen.page.goto(f"{screen.desk.url}/#token={token}")
        expect(name).to_have_text(expected)


@pytest.mark.parametrize("origin", ["link", "address", "link-from-dead-desk"])
def test_signing_out_reaches_the_other_desks_tab(paired_screen, origin):
    screen, peer = paired_screen
    leaving, context = screen.page, screen.page.context
    viewer = context.new_page()
    open_console(viewer, peer.url, CREDENTIALS.viewer_token)
    if origin == "address":
        other = context.new_page()
        open_console(other, peer.url, CREDENTIALS.operator_token)
    else:
        with context.expect_page() as opened:
            leaving.get_by_role("link", name="Other desk").click()
        other = opened.value
        other.wait_for_selector("canvas[data-drawn]")
    if origin == "link-from-dead-desk":
        screen.desk.stop()
        leaving, other = other, leaving
    leaving.get_by_role("button", name="Sign out").click()
    expect(leaving.locator("#sign-in")).to_be_visible()
    if origin == "link-from-dead-desk":
        # The tab would reload itself once its desk refuses it, and so abort the navigation below.
        other.goto("about:blank")
        screen.desk.start()
        other.goto(screen.desk.url, wait_until="commit")
    expect(other.locator("#sign-in")).to_be_visible()
    peer.publish(build_decision(1, 2, build_alarm_source("1-2", y_m=600.0)))
    expect(viewer.locator("#banner h1")).to_contain_text("Alarm")
    expect(viewer.locator("#sign-in")).to_be_hidden()


def test_signing_out_asks_about_unsent_text(screen):
    screen.open_view("handover")
    screen.page.get_by_label("Message for the next shift").fill("Crane is blocked")
    screen.page.get_by_role("button", name="Sign out").click()
    expect(screen.page.locator("dialog[open]")).to_contain_text("Crane is blocked")
    screen.get_button("Discard and sign out").click()
    expect(screen.page.locator("#sign-in")).to_be_visible()


def test_neither_a_stronger_alarm_nor_a_disconnection_hides_an_escalation(page, start_clear_desk):
    desk = start_clear_desk(config=Config(desk=DeskConfig(escalation_s=600)))
    screen = Screen(page, desk)
    screen.publish(SOURCE)
    desk.desk.incidents.mark_escalated("0-2")
    screen.publish(SOURCE, build_alarm_source("0-3", 400, x_m=300.0))
    expect(screen.banner.locator(".headline")).to_contain_text("400 cps")
    expect(screen.banner.locator(".strip")).to_contain_text("Escalated")
    desk.stop()
    expect(screen.banner).to_contain_text("At the last update: Escalated")


def test_countdown_starts_when_an_edit_makes_old_evidence_sound(
    page, start_clear_desk, monkeypatch
):
    desk = start_clear_desk(config=Config(desk=DeskConfig(escalation_s=6000)))
    read_time = time.time
    with monkeypatch.context() as patch:
        patch.setattr(time, "time", lambda: read_time() - 3000)
        known_id = desk.post_action("/api/known-sources", limits=build_limits())["id"]
        desk.publish(build_decision(0, 2, SOURCE))
    screen = Screen(page, desk)
    desk.post_action(f"/api/known-sources/{known_id}", limits=build_limits(max_strength_cps=1))
    expect(screen.get_card("0-2")).to_contain_text("Escalates in 99 min")


def test_health_with_every_node_dead_counts_them_and_claims_nothing_else(screen):
    screen.desk.link.lost_regions.update(range(4))
    screen.open_view("health")
    totals = screen.page.locator(".totals .card")
    expect(totals.filter(has_text="Nodes impaired").locator("strong")).to_have_text("12")
    expect(totals.filter(has_text="Silent detectors").locator("strong")).to_have_text("?")
    expect(screen.page.locator("#page tbody tr").first).not_to_contain_text("none")


def test_history_does_not_repeat_a_detection_for_another_incidents_alarm(screen):
    screen.publish(SOURCE)
    screen.publish(SOURCE, build_alarm_source("0-3", x_m=300.0))
    screen.open_view("incident/0-2")
    rows = screen.panel.locator("section[data-key=Decisions] tbody tr")
    expect(rows).to_contain_text(["Still present", "Source detected"])


def test_top_bar_of_an_exercise_with_a_dead_peer_has_one_row_at_1280_px(page, desk_pair):
    desk_pair[0].options["is_drill"] = True
    desk_pair[0].restart()
    desk_pair[1].stop()
    page.set_viewport_size({"width": 1280, "height": 720})
    Screen(page, desk_pair[0])
    bar = page.locator("#top-bar")
    expect(bar).to_contain_text("Other desk is down")
    assert bar.bounding_box()["height"] == bar.locator("nav").bounding_box()["height"]
