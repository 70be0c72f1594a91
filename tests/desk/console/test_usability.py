"""Controls can be reached, and texts say what an operator needs, on every size of screen."""

import itertools

import pytest
from playwright.sync_api import expect

from gammamesh.model.decision import Cause, Reason, Verdict
from gammamesh.model.status import DetectorFault
from tests.desk.chromium import open_console
from tests.desk.console.screen import PHONE_VIEWPORT, Screen, build_alarm_source
from tests.desk.scripted_desk import CREDENTIALS, wait_until

pytestmark = pytest.mark.browser

COVERED_CONTROLS_SCRIPT = """() =>
  [...document.querySelectorAll("#top-bar :is(a, button), #banner :is(a, button)")]
    .filter((control) => control.checkVisibility())
    .filter((control) => {
      control.scrollIntoView({ block: "nearest", inline: "nearest" });
      const { x, y, width, height } = control.getBoundingClientRect();
      return !control.contains(document.elementFromPoint(x + width / 2, y + height / 2));
    })
    .map((control) => control.textContent)
"""
CONTENT_EXTENTS_SCRIPT = """(elements) => elements.map((element) => {
  const range = new Range();
  range.selectNodeContents(element);
  return [range.getBoundingClientRect().left, range.getBoundingClientRect().right];
})"""


def test_no_banner_line_covers_a_control_on_a_low_screen(screen):
    screen.publish(build_alarm_source())
    screen.publish(build_alarm_source("1-2", y_m=600.0), region=1)
    screen.desk.link.lost_regions.add(3)
    expect(screen.banner.locator(".strip")).to_have_count(2)
    for width in 375, 667, 911:
        for height in 340, 375, 417, 553, 600, 670:
            screen.page.set_viewport_size({"width": width, "height": height})
            assert screen.page.evaluate(COVERED_CONTROLS_SCRIPT) == [], (width, height)


@pytest.mark.parametrize(("width", "height"), [(911, 580), (667, 340)])
def test_a_tall_banner_leaves_room_for_the_page_that_is_opened(screen, width, height):
    screen.publish(build_alarm_source())
    screen.publish(build_alarm_source("1-2", y_m=600.0), region=1)
    screen.desk.link.lost_regions.add(3)
    screen.page.set_viewport_size({"width": width, "height": height})
    expect(screen.banner.locator(".strip")).to_have_count(2)
    screen.page.get_by_role("link", name="History").click()
    expect(screen.page.get_by_label("Search")).to_be_in_viewport(ratio=1)
    assert screen.page.locator("main").bounding_box()["height"] >= height / 2


@pytest.mark.parametrize("width", [375, 1280, 1440])
def test_six_counters_stand_apart_and_fit_the_screen(screen, width):
    screen.publish(build_alarm_source())
    screen.publish(build_alarm_source("1-2", y_m=600.0), region=1)
    screen.desk.post_action("/api/incidents/1-2/disposition", disposition="innocent")
    screen.page.set_viewport_size({"width": width, "height": 800})
    labels = screen.banner.locator(".counters span")
    expect(labels).to_have_count(6)
    extents = labels.evaluate_all(CONTENT_EXTENTS_SCRIPT)
    assert min(after[0] - before[1] for before, after in itertools.pairwise(extents)) >= 6
    assert extents[0][0] >= 0 and extents[-1][1] <= width
    assert screen.page.evaluate(COVERED_CONTROLS_SCRIPT) == []


def test_a_dispatch_to_a_detector_is_recorded_and_leaves_its_item_open(screen):
    slot = screen.desk.plan.layouts[0].list_owned_slots(0)[0]
    screen.set_engine_health(0, detector_faults=((slot, DetectorFault.STUCK),))
    card = screen.panel.locator(".card.inspection")
    card.get_by_label("Finding").fill("Team 2 sent")
    card.get_by_role("button", name="Add note").click()
    expect(card.locator(".record")).to_contain_text("Team 2 sent")
    (item,) = screen.desk.get_json("/api/inspections", q="team")
    assert item["closed_by"] is None


def test_the_banner_keeps_the_limits_and_shares_in_a_shower(screen):
    rain = {"verdict": Verdict.UNDECIDED, "reason": Reason.GATHERING_EVIDENCE, "cause": Cause.RAIN}
    for region, limit_cps in (1, 6.0), (2, None):
        screen.set_engine_health(
            region, covered_fraction=0.3, slow_fraction=0.5, blind_fraction=0.2
        )
        screen.publish(region=region, excluded_strength_cps=limit_cps, **rain)
    expect(screen.banner).to_contain_text("6 cps or more are excluded in 1 of them")
    expect(screen.banner).to_contain_text("50% of that area is slow, and 20% blind")


def test_the_banner_and_the_card_tell_a_faint_source_from_a_very_strong_one(screen):
    screen.publish(build_alarm_source(strength_cps=3))
    expect(screen.banner).to_contain_text("3 cps (faint), located with 95% confidence")
    screen.publish(build_alarm_source("1-2", 2100, y_m=600.0), region=1)
    expect(screen.banner.locator(".headline")).to_contain_text("2,100 cps (very strong)")
    expect(screen.panel.locator(".prominent")).to_contain_text(["Very strong"])


def test_errors_use_the_forms_labels_and_a_cancellation_is_none(screen):
    page = screen.page
    screen.publish(build_alarm_source())
    screen.open_view("register/0-2")
    page.get_by_label("Name", exact=True).fill("x" * 81)
    screen.get_button("Register").click()
    expect(screen.toast).to_contain_text('"Name" must have at most 80 characters')
    page.get_by_label("Name", exact=True).fill("Job")
    page.get_by_label("Valid until").fill("2020-01-02T03:04")
    screen.get_button("Register").click()
    expect(screen.toast).to_contain_text('"Valid until", 2 Jan 2020, 03:04')
    screen.open_view("incident/0-2")
    screen.get_button("Innocent").click()
    screen.get_button("Cancel").click()
    expect(screen.toast).to_have_class("info")


def test_a_lost_signals_card_asks_for_a_disposition(screen):
    screen.publish(build_alarm_source())
    screen.publish()
    expect(screen.get_card("0-2")).to_contain_text("stays open until someone records what it was")


def test_a_viewer_can_search_but_type_into_no_other_form(page, start_clear_desk):
    desk = start_clear_desk()
    open_console(page, desk.url, CREDENTIALS.viewer_token)
    page.goto(f"{desk.url}/#/handover")
    expect(page.get_by_label("Message for the next shift")).to_be_disabled()
    page.goto(f"{desk.url}/#/history")
    expect(page.get_by_label("Search")).to_be_enabled()
    page.goto(f"{desk.url}/#/known")
    expect(page.locator("#panel a")).to_have_text(["Ended ones are in History"])


def test_a_threat_on_ones_own_acceptance_is_not_overruled(screen):
    screen.publish(build_alarm_source())
    path = "/api/incidents/0-2"
    record = screen.desk.post_action(f"{path}/accept", text="Granite")
    screen.desk.post_action(f"{path}/disposition", disposition="threat")
    void_records = wait_until(lambda: screen.desk.get_json(path)["void_records"])
    assert (void_records, screen.desk.get_json("/api/conflicts")) == (
        {record["id"]: "replaced"},
        [],
    )


def test_the_overview_returns_to_the_operators_own_zoom(screen):
    screen.publish(build_alarm_source(x_m=380.0, y_m=380.0))
    marker = screen.page.locator(".marker")
    fitted_style = marker.get_attribute("style")
    screen.page.get_by_role("button", name="Zoom in").click()
    expect(marker).not_to_have_attribute("style", fitted_style)
    zoomed_style = marker.get_attribute("style")
    screen.open_view("incident/0-2")
    expect(marker).not_to_have_attribute("style", zoomed_style)
    screen.page.get_by_role("link", name="Overview").click()
    expect(marker).to_have_attribute("style", zoomed_style)


def test_a_regions_details_open_in_view_on_a_phone(page, start_clear_desk):
    page.set_viewport_size(PHONE_VIEWPORT)
    screen = Screen(page, start_clear_desk())
    screen.publish(build_alarm_source())
    expect(screen.headline).to_contain_text("Alarm")
    screen.open_view("region/1")
    expect(screen.panel.locator(".card").first).to_be_in_viewport(ratio=1)


def test_text_grows_on_a_large_screen(screen):
    height = screen.headline.bounding_box()["height"]
    screen.page.set_viewport_size({"width": 3840, "height": 2160})
    assert screen.headline.bounding_box()["height"] > 1.5 * height
