"""What the banner and the queue say about lost signals, and where their links lead."""

import time

import pytest
from playwright.sync_api import expect

from gammamesh.model.decision import EndedIncident, EndReason
from tests.desk.chromium import expect_sound
from tests.desk.console.screen import build_alarm_source

pytestmark = pytest.mark.browser

SOURCE = build_alarm_source()
CLICK_AFTER_UPDATE_SCRIPT = """(selector) => {
  const observer = new MutationObserver(() => {
    const link = document.querySelector(selector);
    if (link === null) return;
    observer.disconnect();
    link.click();
    window.hasClicked = true;
  });
  observer.observe(document.body, { subtree: true, childList: true, attributes: true });
}"""


def test_an_acknowledged_alarm_sounds_when_it_loses_its_signal(screen):
    threat = build_alarm_source("0-3", 40.0, x_m=300.0)
    screen.publish(SOURCE, threat)
    screen.desk.post_action("/api/incidents/0-3/disposition", disposition="threat")
    screen.desk.post_action("/api/incidents/0-2/acknowledge")
    screen.publish(threat)
    assert screen.desk.get_json("/api/incidents/0-2")["changes"] == ["The signal has been lost"]
    expect(screen.headline).to_contain_text("Threat")
    expect(screen.banner.locator(".strip")).to_contain_text("Signal lost")
    expect_sound(screen.page, "alarm")
    screen.acknowledge()


def test_a_live_alarm_stays_in_the_banner_below_stronger_lost_signals(screen):
    lost = [build_alarm_source(f"0-{n}", 40.0, x_m=50.0 * n) for n in (3, 4)]
    screen.publish(SOURCE, *lost)
    screen.publish(SOURCE)
    for incident in ("0-2", "0-3", "0-4"):
        screen.desk.post_action(f"/api/incidents/{incident}/acknowledge")
    expect(screen.banner.get_by_role("button", name="Acknowledge")).to_have_count(0)
    expect(screen.banner).to_contain_text("0-2")


@pytest.mark.parametrize("delay_s", [0, 62])
def test_not_seen_since_is_the_time_of_the_last_evidence(screen, delay_s):
    clock = screen.desk.clock
    now_s = int(clock.read_site_time())
    screen.publish(build_alarm_source(first_s=now_s - 1000, last_s=now_s - 900))
    ended = EndedIncident(incident="0-2", reason=EndReason.SIGNAL_LOST, unseen_s=delay_s)
    screen.publish(time_s=now_s, ended=(ended,))
    screen.open_view("incident/0-2")
    notification = screen.panel.get_by_text("Not seen since")
    expect(notification).to_be_visible()
    last_seen_at = clock.convert_site_time(now_s - delay_s)
    expected = [time.strftime("%H:%M:%S", time.localtime(last_seen_at + s)) for s in range(-1, 50)]
    text = notification.inner_text()
    assert any(item in text for item in expected), text


@pytest.mark.parametrize("selector", ["#panel .button", "#panel h3 a", "#banner .button"])
def test_a_click_as_the_queue_reorders_opens_no_other_incident(screen, selector):
    page, selector = screen.page, f"{selector}[href='#/incident/0-3']"
    screen.publish(SOURCE)
    expect(screen.get_card("0-2")).to_be_visible()
    page.evaluate(CLICK_AFTER_UPDATE_SCRIPT, selector)
    screen.publish(SOURCE, build_alarm_source("0-3", 40.0, x_m=300.0))
    page.wait_for_function("() => window.hasClicked")
    assert "0-3" not in page.evaluate("() => location.hash")
    expect(page.locator(selector)).not_to_have_attribute("aria-disabled", "true")
    page.locator(selector).click()
    page.wait_for_url("**/#/incident/0-3")


def test_a_card_counts_down_only_while_its_desk_answers(screen):
    screen.publish(SOURCE)
    expect(screen.get_card("0-2")).to_contain_text("Escalates in")
    screen.desk.stop()
    expect(screen.get_card("0-2")).to_contain_text("Not acknowledged at the last update")


@pytest.mark.parametrize(("strength_cps", "expected"), [(2050.0, "2,100 cps"), (4.35, "4.4 cps")])
def test_the_banner_and_the_card_round_a_strength_alike(screen, strength_cps, expected):
    screen.publish(build_alarm_source(strength_cps=strength_cps))
    expect(screen.get_card("0-2")).to_contain_text(expected)
    expect(screen.banner).to_contain_text(expected)


def test_a_region_that_does_not_exist_is_named(screen):
    screen.open_view("region/length")
    expect(screen.panel).to_contain_text("There is no region length")


def test_an_incident_whose_decision_is_lost_says_so(screen):
    screen.publish(SOURCE)
    screen.page.route("**/api/regions/0/decisions*", lambda route: route.fulfill(json=[]))
    for view in ("incident", "report"):
        screen.open_view(f"{view}/0-2")
        expect(screen.page.locator("main")).to_contain_text("The log has lost decision 0/2")


def test_an_address_without_its_id_shows_the_queue(screen):
    screen.publish(SOURCE)
    for view in ("region", "incident", "edit", "report"):
        screen.open_view("region/9")
        expect(screen.panel).to_contain_text("There is no region 9.")
        screen.open_view(view)
        expect(screen.panel.locator(".back")).to_have_count(0)
        expect(screen.get_card(SOURCE.incident)).to_be_visible()


@pytest.mark.parametrize("is_lost", [False, True])
def test_the_strongest_source_leads_before_35_that_sound(screen, is_lost):
    weak = [
        build_alarm_source(f"0-{n}", 12.0, x_m=60.0 * (n % 6), y_m=60.0 * (n // 6))
        for n in range(3, 38)
    ]
    screen.publish(*weak, build_alarm_source("0-2", 2100.0, x_m=390.0, y_m=390.0))
    if is_lost:
        screen.publish(*weak)
    screen.desk.post_action("/api/incidents/0-2/acknowledge")
    expect(
        screen.banner.locator(".summary").get_by_role("button", name="Acknowledge")
    ).to_have_count(0)
    expect(screen.banner.locator(".headline")).to_contain_text("Incident 0-2,")
    expect(screen.panel.locator(".card").first).to_have_attribute("data-key", "0-2")
    expect(screen.banner.locator(".strip")).to_contain_text("(and 34 more)")
    expect_sound(screen.page, "alarm")
