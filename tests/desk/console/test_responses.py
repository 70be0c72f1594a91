"""A response covers only what the operator saw: anything beyond it is shown and sounds."""

import time

import pytest
from playwright.sync_api import expect

from gammamesh.model.config import Config
from gammamesh.model.config.desk import DeskConfig
from tests.desk.chromium import expect_silence, expect_sound
from tests.desk.console.screen import Screen, build_alarm_source
from tests.desk.scripted_desk import build_decision, wait_until

pytestmark = pytest.mark.browser

SOURCE = build_alarm_source()
LATER = {"first_s": 3900, "last_s": 3910}


def expect_alarm(screen, text):
    expect(screen.banner.get_by_role("button", name="Acknowledge")).to_be_visible()
    expect(screen.banner).to_contain_text(text)
    expect_sound(screen.page, "alarm")


def publish_three_alarms(screen):
    sources = [
        build_alarm_source(incident, strength_cps, x_m=x_m)
        for incident, strength_cps, x_m in (("0-2", 4, 50), ("0-2.1", 40, 170), ("0-2.2", 400, 290))
    ]
    screen.publish(*sources)
    expect(screen.panel.locator(".card.incident")).to_have_count(3)


def list_acknowledged(screen):
    """Return the acknowledged incidents, after a note that follows every earlier click."""
    screen.open_view("incident/0-2")
    screen.page.get_by_label("Note").fill("barrier")
    screen.get_button("Add note").click()
    expect(screen.panel.locator(".record p")).to_have_text("barrier")
    return [record["subject"] for record in screen.list_records("acknowledgement")]


@pytest.mark.parametrize("labels", [["False"], ["Threat", "Resolved"]])
def test_source_that_returns_after_an_all_clear_sounds(screen, labels):
    screen.publish(SOURCE)
    for label in labels:
        screen.record_disposition("0-2", label)
    screen.publish()
    expect(screen.headline).to_have_text("All regions clear")
    screen.publish(build_alarm_source(strength_cps=3100, x_m=118.0, **LATER))
    expect_alarm(screen, "3,100")


@pytest.mark.parametrize(
    ("response", "change", "expected_text"),
    [
        ("False", {"strength_cps": 9}, "strength rose"),
        ("Innocent", {"x_m": 140.0}, "moved by 40 m"),
        ("Acknowledge", {"strength_cps": 2000}, "strength rose"),
    ],
)
def test_stronger_or_displaced_source_sounds_again(screen, response, change, expected_text):
    screen.publish(SOURCE)
    if response == "Acknowledge":
        screen.acknowledge()
    else:
        screen.record_disposition("0-2", response)
    screen.publish(build_alarm_source(last_s=3790, **change))
    expect(screen.panel).to_contain_text(expected_text)
    expect_alarm(screen, "0-2")


@pytest.mark.parametrize("violation", ["strength", "expiry"])
def test_acknowledged_known_source_sounds_outside_its_limits(screen, violation):
    screen.publish(SOURCE)
    screen.acknowledge()
    screen.get_card("0-2").get_by_role("link", name="Register as known").click()
    screen.page.get_by_label("Name", exact=True).fill("Radiography")
    screen.get_button("Register").click()
    expect(screen.headline).to_have_text("Explained sources")
    expect(screen.get_counter("alarm")).to_have_text("0")
    expect(screen.get_counter("explained")).to_have_text("1")
    expect(screen.page.locator(".marker")).to_have_count(1)
    (known,) = screen.desk.get_json("/api/known-sources")
    if violation == "strength":
        strength_cps = 34 * known["limits"]["max_strength_cps"]
        screen.publish(build_alarm_source(strength_cps=strength_cps, last_s=3790))
    else:
        limits = known["limits"] | {"expires_at": time.time() + 2}
        screen.desk.post_action(f"/api/known-sources/{known['id']}", limits=limits)
    expect_alarm(screen, "0-2")
    screen.open_view("handover")
    expect(screen.page.locator("#page .notice").first).to_contain_text("Radiography")


@pytest.mark.parametrize("event", ["threat", "stronger"])
def test_open_all_clear_dialog_does_not_clear_what_happened_since(paired_screen, event):
    screen, peer = paired_screen
    screen.publish(SOURCE)
    peer.publish(build_decision(0, 2, SOURCE))
    screen.open_view("incident/0-2")
    screen.page.get_by_label("Note").fill("Nothing found")
    screen.get_button("False").click()
    if event == "threat":
        peer.post_action("/api/incidents/0-2/disposition", "Operator 2", disposition="threat")
        expect(screen.headline).to_contain_text("Threat")
    else:
        screen.publish(build_alarm_source(strength_cps=2100, last_s=3790))
        expect(screen.banner).to_contain_text("2,100")
    screen.page.wait_for_timeout(1500)  # Longer than the console's reaction time.
    screen.get_button("Issue the all-clear").click()
    expect(screen.toast).to_contain_text("Operator 2" if event == "threat" else "2,100")
    assert all(item["disposition"] == "threat" for item in screen.list_records("disposition"))
    expect(screen.page.get_by_label("Note")).to_have_value("Nothing found")


def test_click_does_not_acknowledge_a_change_that_has_only_just_appeared(screen):
    screen.publish(SOURCE)
    screen.wait_for_center(screen.banner.get_by_role("button", name="Acknowledge"))
    screen.page.evaluate("""new MutationObserver((_, observer) => {
      if (!banner.textContent.includes("2,000")) return;
      observer.disconnect();
      banner.querySelector("button").click();
      window.hasClicked = true;
    }).observe(banner, { subtree: true, characterData: true, childList: true })""")
    screen.publish(build_alarm_source(strength_cps=2000, last_s=3790))
    screen.page.wait_for_function("() => window.hasClicked")
    assert list_acknowledged(screen) == []
    expect_sound(screen.page, "alarm")


@pytest.mark.parametrize("container", ["#banner", "#panel"])
@pytest.mark.parametrize("first_actor", ["operator", "colleague"])
def test_click_right_after_an_acknowledgement_does_not_reach_the_next_alarm(
    screen, container, first_actor
):
    publish_three_alarms(screen)
    button = screen.page.locator(container).get_by_role("button", name="Acknowledge").first
    center = screen.wait_for_center(button)
    screen.page.evaluate(
        """([x, y]) => new MutationObserver((_, observer) => {
          const control = document.elementFromPoint(x, y).closest("[data-id]");
          if (control?.dataset.id === "0-2.2") return;
          observer.disconnect();
          control?.click();
          window.hasClicked = true;
        }).observe(document.body, { subtree: true, childList: true })""",
        center,
    )
    if first_actor == "operator":
        screen.page.mouse.dblclick(*center, delay=100)
    else:
        screen.desk.post_action("/api/incidents/0-2.2/acknowledge", "Operator 2")
    if container == "#panel":  # An acknowledged card keeps its position until a stronger alarm.
        wait_until(lambda: screen.list_records("acknowledgement"))
        stronger = build_alarm_source("0-3", 900.0, x_m=100.0, y_m=300.0)
        screen.publish(*screen.desk.link.latest[0].sources, stronger)
    screen.page.wait_for_function("() => window.hasClicked")
    assert list_acknowledged(screen) == ["0-2.2"]


def test_double_click_revokes_one_registration_and_signs_once(screen):
    for index in range(3):
        limits = {"name": f"Job {index}", "x_m": 100 * index + 50, "y_m": 50, "radius_m": 20}
        limits |= {"max_strength_cps": 9, "expires_at": time.time() + 3600}
        screen.desk.post_action("/api/known-sources", limits=limits)
    screen.open_view("known")
    expect(screen.panel.locator(".card.known")).to_have_count(3)
    center = screen.wait_for_center(screen.get_button("Revoke").first)
    screen.page.mouse.click(*center)
    screen.get_button("Revoke the registration").click()
    expect(screen.panel.locator(".card.known")).to_have_count(2)
    screen.wait_for_center(screen.get_button("Revoke").first)
    screen.page.mouse.down(click_count=2)
    screen.page.mouse.up(click_count=2)
    screen.open_view("handover")
    screen.page.get_by_label("Message for the next shift").fill("Quiet night")
    screen.get_button("Sign the handover").dblclick(delay=100)
    expect(screen.page.locator("#page .record p")).to_have_text(["Quiet night"])
    expect(screen.get_button("Sign the handover")).to_be_enabled()
    assert [record.get("text") for record in screen.list_records("handover")] == ["Quiet night"]
    assert len(screen.list_records("revocation")) == 1


def test_queue_and_report_show_the_better_estimate_at_a_border(screen):
    brief = build_alarm_source("1-2", 81, x_m=100.0, y_m=440.0, radius_m=60, statistic=30)
    screen.publish(brief, region=1)
    expect(screen.banner).to_contain_text("1-2")
    settled = build_alarm_source("0-2", 2000, x_m=100.0, y_m=364.0, radius_m=2, statistic=9000)
    screen.publish(settled, build_alarm_source("1-2", merged_into="0-2"))
    expect(screen.panel.locator(".card.incident")).to_contain_text(["2,000 cps"])
    expect(screen.panel.locator(".card.incident")).to_have_count(1)
    screen.open_view("report/1-2")
    expect(screen.page.locator(".report .facts")).to_contain_text("y 364.0 m")
    expect(screen.page.locator(".report .facts")).to_contain_text("2,000 cps")


def test_record_without_a_second_copy_is_marked_until_the_peer_has_it(paired_screen):
    screen, peer = paired_screen
    screen.publish(SOURCE)
    screen.acknowledge()
    expect(screen.toast).to_have_text("Incident 0-2 acknowledged")
    peer.stop()
    screen.open_view("incident/0-2")
    screen.page.get_by_label("Note").fill("Patrol sent")
    screen.get_button("Add note").click()
    expect(screen.toast).to_contain_text("Only this desk holds the record")
    expect(screen.panel.locator(".record:has(.mark)")).to_contain_text("Patrol sent")
    peer.start()
    expect(screen.panel.locator(".mark")).to_have_count(0)


def test_queue_is_ordered_by_danger_and_a_threat_stays_in_the_banner(screen):
    publish_three_alarms(screen)
    cards = screen.panel.locator(".card.incident")
    expect(cards).to_contain_text(["400 cps", "40 cps", "4 cps"])
    for text in ("0-2.2", "400", "5 m"):
        expect(screen.banner.locator(".headline")).to_contain_text(text)
    screen.desk.post_action("/api/incidents/0-2/disposition", disposition="threat")
    expect(screen.banner).to_contain_text("Threat")
    expect(screen.banner.get_by_role("button", name="Acknowledge 1 of 2")).to_be_visible()
    for incident in ("0-2.1", "0-2.2"):
        screen.desk.post_action(f"/api/incidents/{incident}/acknowledge")
    expect(screen.headline).to_contain_text("Threat")
    expect(cards).to_contain_text(["Threat", "400 cps", "40 cps"])


def test_threat_that_loses_its_signal_sounds(screen):
    screen.publish(SOURCE)
    screen.record_disposition("0-2", "Threat")
    screen.publish()
    expect_alarm(screen, "Threat")
    screen.acknowledge()
    screen.open_view("handover")
    expect(screen.page.locator("#page")).to_contain_text("This is the last known position")


def test_escalation_is_visible_and_audible_without_a_webhook(page, start_clear_desk):
    screen = Screen(page, start_clear_desk(config=Config(desk=DeskConfig(escalation_s=1))))
    screen.publish(SOURCE)
    expect(screen.banner).to_contain_text("Escalated")
    expect(screen.get_card("0-2")).to_contain_text("Escalated: no response for")
    expect_sound(page, "escalated")
    screen.acknowledge()
    expect(screen.banner).not_to_contain_text("Escalated")


def test_audio_output_stops_at_the_acknowledgement(screen):
    assert screen.page.evaluate("tonesHz") == []
    screen.publish(SOURCE)
    expect_sound(screen.page, "alarm")
    screen.acknowledge()

    def is_inaudible_for_one_period():
        screen.page.evaluate("tonesHz.length = 0")
        screen.page.wait_for_timeout(1700)
        return screen.page.evaluate("tonesHz") == []

    wait_until(is_inaudible_for_one_period)
    expect_silence(screen.page)


def test_a_late_question_does_not_replace_an_open_one(screen):
    """One click would answer both, and could issue an all-clear that was no longer shown."""
    screen.page.evaluate(
        """async () => {
          const { requireConfirmation } = await import(
            new URL("dialogs.js", document.querySelector("script[type=module]").src));
          window.answers = Promise.allSettled([
            requireConfirmation("Issue the all-clear", ""),
            requireConfirmation("Quiet 1 open alarm", "", "Save without that"),
          ]);
        }"""
    )
    assert screen.page.locator("dialog[open] h1").inner_text() == "Issue the all-clear?"
    screen.get_button("Issue the all-clear").click()
    assert [item["status"] for item in screen.page.evaluate("answers")] == ["fulfilled", "rejected"]
