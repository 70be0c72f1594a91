"""A patrol's reports reach the desk once, with their own time, or stay on the phone."""

import itertools
import time

import pytest
from playwright.sync_api import expect

from tests.desk.console.test_patrol import INCIDENT, build_png, dispatch_patrol, move_phone

pytestmark = pytest.mark.browser


def send_note(phone, text):
    phone.get_by_label("Note").fill(text)
    phone.get_by_role("button", name="Send note").tap()


def list_reports(desk):
    return [item for item in desk.get_json(INCIDENT)["records"] if item["kind"] != "dispatch"]


def drop_first_answer(phone, path):
    """The route stays installed: removing a page's last one releases the requests that it holds."""

    def handle_route(route):
        if next(request_indexes):
            return route.continue_()
        route.fetch()
        return route.abort()

    request_indexes = itertools.count()
    phone.route(path, handle_route)


def wait_for_unsent_count(phone, count):
    """A report that has failed once, or waits for one that has, is in the phone's storage."""
    expect(phone.locator("#outcome .notice")).to_have_count(count)
    script = """async (count) => {
      const { loadReports } = await import(
        new URL("report-store.js", document.querySelector("script[type=module]").src));
      while ((await loadReports()).length !== count);
    }"""
    phone.evaluate(script, count)


@pytest.mark.parametrize("is_tab_closed", [False, True])
def test_offline_reports_reach_the_desk_without_a_tap(desk, phone, is_tab_closed):
    dispatch_patrol(phone, desk)
    context, url = phone.context, phone.url
    context.set_offline(True)
    phone.get_by_role("button", name="On scene").tap()
    for text in "A red van", "It has left":
        send_note(phone, text)
    phone.get_by_label("Send a file").set_input_files(build_png())
    phone.get_by_label("Note").fill("Half a sent")
    wait_for_unsent_count(phone, 4)
    if is_tab_closed:
        phone.close()
    context.set_offline(False)
    if is_tab_closed:
        phone = context.new_page()
        phone.goto(url)
    expect(phone.locator("#reports .record")).to_have_count(4)
    wait_for_unsent_count(phone, 0)
    expect(phone.get_by_label("Note")).to_have_value("Half a sent")
    reports = list_reports(desk)
    assert [item["text"] for item in reports if item["kind"] == "note"] == [
        "A red van",
        "It has left",
    ]
    assert [item["attachment"]["size"] for item in reports if "attachment" in item] == [
        len(build_png()["buffer"])
    ]


def test_reports_of_an_ended_link_stay_readable_and_go_with_the_next_link(desk, phone):
    dispatch_patrol(phone, desk)
    phone.context.set_offline(True)
    send_note(phone, "A red van")
    wait_for_unsent_count(phone, 1)
    dispatch_id = desk.get_json(INCIDENT)["records"][0]["dispatch"]
    desk.post_action(f"{INCIDENT}/dispatches/{dispatch_id}/end")
    phone.context.set_offline(False)
    phone.reload()
    expect(phone.locator("#situation")).to_contain_text("The desk has ended this link")
    expect(phone.locator("#outcome")).to_contain_text("A red van")
    phone.get_by_role("button", name="Discard").tap()  # The question is dismissed.
    phone.goto(desk.post_action(f"{INCIDENT}/dispatches", patrol="Car 8")["url"])
    phone.get_by_role("button", name="Send again").tap()
    expect(phone.locator("#reports .record p")).to_have_text(["A red van"])


def test_repeated_taps_and_lost_answers_store_each_report_once(desk, phone):
    dispatch_patrol(phone, desk)
    on_scene = phone.get_by_role("button", name="On scene")
    on_scene.tap()
    expect(on_scene).to_contain_text("On scene since")
    phone.wait_for_timeout(600)
    on_scene.tap()
    for path in "**/notes?*", "**/attachments?*":
        drop_first_answer(phone, path)
    send_note(phone, "A red van")
    expect(phone.get_by_label("Note")).to_have_value("")
    for _ in range(2):
        phone.get_by_label("Send a file").set_input_files(build_png())
        expect(phone.locator("#reports")).to_contain_text("van.png")
        wait_for_unsent_count(phone, 0)
    assert sorted(item["kind"] for item in list_reports(desk)) == ["attachment", "note", "on_scene"]


def test_on_scene_states_the_age_of_its_position_and_its_own_time(desk, phone):
    dispatch_patrol(phone, desk)
    move_phone(phone, 4.0, 52.0)
    phone.context.set_offline(True)
    advance_clock = "(delayMs) => { const { now } = Date; Date.now = () => now() + delayMs; }"
    phone.evaluate(advance_clock, 1_200_000)
    phone.get_by_role("button", name="On scene").tap()
    expect(phone.locator("#outcome")).to_contain_text("Not confirmed")
    phone.evaluate(advance_clock, 600_000)
    online_at = time.time()
    phone.context.set_offline(False)
    expect(phone.locator("#reports .record")).to_have_count(1)
    (record,) = list_reports(desk)
    assert record["text"].startswith("No current position. The last one was 2")
    assert record["reported_at"] < online_at < record["created_at"]


def test_a_file_moves_from_a_paused_desk_to_the_other(desk_pair, phone):
    first, second = desk_pair
    dispatch_patrol(phone, first, second)
    phone.route(f"{first.url}/api/patrol**", lambda route: None)
    phone.route(f"{first.url}/api/patrol/**", lambda route: None)
    phone.get_by_label("Send a file").set_input_files(build_png())
    expect(phone.locator("#reports")).to_contain_text("van.png")
    assert [item["desk"] for item in list_reports(second)] == [1]
