"""Nothing that an operator has entered is dropped or overwritten without a question."""

import csv
import io
from datetime import datetime

import pytest
from playwright.sync_api import expect

from tests.desk.chromium import enter_operator_name, open_console
from tests.desk.console.screen import build_alarm_source
from tests.desk.console.test_sessions import (
    get_message,
    get_token,
    open_handover,
    open_other_desk,
    sign_in,
    sign_out,
)
from tests.desk.scripted_desk import CREDENTIALS
from tests.desk.test_logins import create_login

pytestmark = pytest.mark.browser

INCIDENT = "/api/incidents/0-2"
FINDING = {"cause": "medical", "nuclide": "I-131", "dose_rate_usv_h": 0.35, "container": "AB 12"}


@pytest.fixture
def incident_screen(screen):
    screen.publish(build_alarm_source())
    screen.open_view("incident/0-2")
    return screen


def build_file(name, content):
    return {"name": name, "mimeType": "application/octet-stream", "buffer": content}


def list_file_names(screen):
    return [record["attachment"]["name"] for record in screen.list_records("attachment")]


@pytest.mark.parametrize(
    ("view", "label", "expected_text"),
    [
        ("incident/0-2", "Container or plate", "The finding of incident 0-2: 77"),
        ("dispatch/0-2", "Call sign", "77"),
        ("register/0-2", "Sources at once", "A known source without a name"),
    ],
)
def test_handover_and_sign_out_name_each_unsent_form(incident_screen, view, label, expected_text):
    page = incident_screen.page
    incident_screen.open_view(view)
    page.get_by_label(label).fill("77")
    open_handover(page)
    page.get_by_role("link", name=expected_text, exact=True).click()
    expect(page.get_by_label(label)).to_have_value("77")
    page.get_by_role("button", name="Sign out").click()
    expect(page.locator("dialog[open]")).to_contain_text(expected_text)


def test_closing_a_tab_with_unsent_text_asks(screen):
    open_handover(screen.page).press_sequentially("Crane")
    with screen.page.expect_event("dialog") as event:
        screen.page.close(run_before_unload=True)
    assert event.value.type == "beforeunload"
    event.value.dismiss()


def test_a_note_outlasts_the_first_login_and_passes_to_it(incident_screen):
    page = incident_screen.page
    page.get_by_label("Note").fill("A red van")
    _, headers = create_login(incident_screen.desk, "A", "operator")
    expect(page.locator("#top-bar .operator")).to_contain_text("use your own login")
    assert page.get_by_label("Note").input_value() == "A red van"
    page.goto(f"{incident_screen.desk.url}/#token={get_token(headers)}")
    incident_screen.get_button("Keep the unsent text").click()
    incident_screen.open_view("incident/0-2")
    expect(page.get_by_label("Note")).to_have_value("A red van")


def test_a_draft_outlasts_the_replacement_of_its_authors_token(page, start_clear_desk):
    desk = start_clear_desk()
    login_id, headers = create_login(desk, "A", "operator")
    open_console(page, desk.url, get_token(headers))
    open_handover(page).fill("Crane is blocked")
    desk.http.post(f"/api/logins/{login_id}/revoke", json={}).raise_for_status()
    sign_in(page, get_token(create_login(desk, "A", "operator")[1]))
    expect(get_message(page)).to_have_value("Crane is blocked")


def test_a_sign_out_in_another_tab_keeps_a_draft_for_its_author(paired_screen):
    screen, _ = paired_screen
    other = open_other_desk(screen.page)
    open_handover(other).fill("Crane is blocked")
    sign_out(screen.page)
    sign_in(other, CREDENTIALS.operator_token)
    other.get_by_role("button", name="Enter your name").click()
    enter_operator_name(other, "Operator 1")
    expect(get_message(other)).to_have_value("Crane is blocked")


def test_a_merge_keeps_both_typed_findings(incident_screen):
    screen, nuclide = incident_screen, incident_screen.page.get_by_label("Nuclide")
    nuclide.fill("I-131")
    screen.publish(build_alarm_source(), build_alarm_source("0-3", x_m=300.0))
    screen.open_view("incident/0-3")
    expect(nuclide).to_have_value("")
    nuclide.fill("Cs-137")
    screen.publish(build_alarm_source(), build_alarm_source("0-3", merged_into="0-2"))
    expect(screen.page.get_by_label("Note")).to_have_value("Typed for 0-3: Cs-137")
    expect(nuclide).to_have_value("I-131")


def test_a_refused_file_stops_no_other_and_stays_listed(incident_screen):
    screen = incident_screen
    files = [build_file("a.bin", b"a"), build_file("b.bin", b""), build_file("c.bin", b"c")]
    files.insert(0, build_file("film.mp4", bytes(20_000_001)))
    screen.panel.get_by_label("Attach a file").set_input_files(files)
    expect(screen.panel.locator(".attachment")).to_have_count(2)
    assert list_file_names(screen) == ["a.bin", "c.bin"]
    expect(screen.panel.locator(".unsent")).to_contain_text(["film.mp4 exceeds", "b.bin is empty"])
    screen.page.get_by_role("button", name="Sign out").click()
    expect(screen.page.locator("dialog[open]")).to_contain_text("The file b.bin")


def test_an_unconfirmed_file_or_note_is_stored_once_however_late_its_retry(incident_screen):
    screen, page = incident_screen, incident_screen.page
    for path in "**/attachments?*", "**/notes":
        page.route(path, lambda route: (route.fetch(), route.abort()), times=1)
    screen.panel.get_by_label("Attach a file").set_input_files(build_file("a.bin", b"a"))
    expect(screen.panel.locator(".unsent")).to_contain_text("may not be saved")
    page.get_by_label("Note").fill("A red van")
    screen.get_button("Add note").click()
    expect(screen.toast).to_have_text(
        "The desk did not answer, so this may not be saved. Try again."
    )
    page.evaluate("() => { const { now } = Date; Date.now = () => now() + 3600_000; }")
    screen.get_button("Add note").click()
    expect(page.get_by_label("Note")).to_have_value("")
    screen.get_button("Send again").click()
    expect(screen.panel.locator(".unsent")).to_have_count(0)
    assert (list_file_names(screen), len(screen.list_records("note"))) == (["a.bin"], 1)


def test_a_corrected_finding_changes_only_the_edited_fields(incident_screen):
    screen, desk = incident_screen, incident_screen.desk
    desk.post_action(f"{INCIDENT}/disposition", disposition="false", **FINDING)
    screen.publish()
    expect(screen.panel.get_by_label("Nuclide")).to_have_value("I-131")
    expect(screen.panel.locator(".card header")).to_contain_text("Closed")
    screen.panel.get_by_label("Cause").select_option("norm")
    screen.panel.get_by_label("Container").fill("")
    screen.page.wait_for_timeout(1050)
    screen.record_disposition("0-2", "Innocent")
    incident = desk.get_json(INCIDENT)
    assert [incident[name] for name in FINDING] == ["norm", "I-131", 0.35, None]
    (row,) = csv.DictReader(io.StringIO(desk.http.get("/api/incidents.csv?all=true").text))
    screen.open_view("report/0-2")
    closed = datetime.fromisoformat(row["closed_utc"]).astimezone()
    expect(screen.page.locator("dt:text-is('Closed') + dd")).to_contain_text(f"{closed:%H:%M:%S}")
