"""Outages, "not yet" and the health page: nothing broken is hidden, and nothing else is faulted."""

import asyncio
import shutil

import numpy as np
import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from gammamesh.desk.incidents import inspections
from gammamesh.model.config import Config
from gammamesh.model.config.desk import DeskConfig
from gammamesh.model.decision import Cause, Reason, Verdict
from gammamesh.model.status import DetectorFault, ReplicaState
from tests.desk.chromium import (
    capture_pixels,
    count_green_pixels,
    expect_silence,
    expect_sound,
    open_console,
)
from tests.desk.console.screen import PHONE_VIEWPORT, Screen, build_alarm_source
from tests.desk.scripted_desk import CREDENTIALS, HEALTHY, build_decision, wait_until
from tests.desk.test_commands import run_command
from tests.desk.test_store import fill_disk

pytestmark = pytest.mark.browser

GATHERING = {"verdict": Verdict.UNDECIDED, "reason": Reason.GATHERING_EVIDENCE}


def count_unwatched_pixels(screen):
    red, green, blue = np.moveaxis(capture_pixels(screen.page.locator("canvas")), -1, 0)
    return int(((red > green + 30) & (blue > green + 30)).sum())


@pytest.mark.parametrize("is_phone", [False, True])
def test_outage_under_an_open_alarm_is_in_the_banner_and_sounds(screen, is_phone):
    if is_phone:
        screen.page.set_viewport_size(PHONE_VIEWPORT)
    screen.publish(build_alarm_source())
    screen.acknowledge()
    screen.desk.link.lost_regions.add(3)
    strip = screen.banner.locator(".strip", has_text="Region 3 unwatched")
    expect(strip).to_be_in_viewport(ratio=1)
    expect(screen.headline).to_contain_text("Alarm")
    expect_sound(screen.page, "outage")
    strip.get_by_role("button", name="Silence outage").click()
    expect_silence(screen.page)
    expect(strip).to_be_visible()
    screen.desk.link.lost_regions.add(2)
    expect(screen.banner).to_contain_text("2 regions unwatched")
    expect_sound(screen.page, "outage")


def test_unwatched_region_has_its_own_look_and_claims_no_coverage(screen):
    screen.publish(region=3, **GATHERING)
    expect(screen.get_counter("undecided")).to_have_text("1")
    expect(screen.get_counter("covered")).to_have_text("93%")
    assert count_unwatched_pixels(screen) < 200
    screen.desk.link.lost_regions.add(3)
    expect(screen.get_counter("unwatched")).to_have_text("1")
    expect(screen.get_counter("undecided")).to_have_text("0")
    assert 65 <= int(screen.get_counter("covered").text_content().rstrip("%")) <= 75
    wait_until(lambda: count_unwatched_pixels(screen) > 10_000)
    expect(screen.banner).to_contain_text("Call maintenance")
    screen.open_view("region/3")
    expect(screen.panel).to_contain_text("0% covered, 0% slow, 100% blind")


def test_explained_source_does_not_hide_undecided_regions_or_their_cause(screen):
    screen.publish(build_alarm_source())
    screen.record_disposition("0-2", "Innocent")
    for region, strength_cps in ((1, 4.5), (2, 6.3), (3, 5.0)):
        screen.publish(
            region=region, cause=Cause.RAIN, excluded_strength_cps=strength_cps, **GATHERING
        )
    expect(screen.headline).to_have_text("3 regions not yet decided: rain")
    expect(screen.banner).to_contain_text("6.3 cps or more are excluded")
    expect(screen.get_counter("undecided")).to_have_text("3")
    screen.open_view("region/1")
    expect(screen.panel.locator(".card").first).to_contain_text("Rain")
    expect(screen.panel.locator(".card").first).to_contain_text("4.5 cps and stronger")


def test_start_and_failover_call_no_maintenance_and_make_no_sound(page, desk):
    unheard = {"reason": Reason.UNREACHABLE, "confirmed_age_s": None, "evidence_age_s": None}
    failover = {"reason": Reason.NO_QUORUM, "confirmed_age_s": 12.0}
    desk.link.status_changes.update({0: unheard, 1: failover})
    one_down = (ReplicaState.LEADER, ReplicaState.DOWN, ReplicaState.FOLLOWER)
    desk.link.health[2] = replace(HEALTHY, replica_states=one_down)
    desk.publish(build_decision(3, 1, verdict=Verdict.UNDECIDED, reason=Reason.COVERAGE_LOST))
    screen = Screen(page, desk)
    expect(screen.get_counter("undecided")).to_have_text("4")
    expect(screen.panel).to_contain_text("1 of 12 down")
    assert "maintenance" not in page.locator("body").inner_text().lower()
    assert page.evaluate("playingCount") == 0


def test_health_names_the_two_dead_nodes_and_keeps_its_row_order(screen):
    screen.open_view("health")
    names = screen.page.locator("[data-key=Regions] tbody td:first-child")
    expected_names = [f"Region {region}" for region in range(4)]
    expect(names).to_have_text(expected_names)
    screen.desk.link.status_changes[2] = {"answering_ranks": (1,)}
    screen.desk.link.lost_regions.add(2)
    row = screen.page.locator("[data-key=Regions] tbody tr", has_text="Region 2")
    expect(row.locator("td > div", has_text="node-")).to_have_text(["node-6: down", "node-8: down"])
    expect(screen.page.locator("#page .facts dd").first).to_have_text("node-6, node-8")
    expect(names).to_have_text(expected_names)


def test_faulty_and_silent_detectors_become_located_items_whose_findings_stay(screen, monkeypatch):
    monkeypatch.setattr(inspections, "SILENCE_TIMEOUT_S", 0.0)
    layout = screen.desk.plan.layouts[0]
    silent_slot, stuck_slot = layout.list_owned_slots(0)[:2]
    faults = ((stuck_slot, DetectorFault.STUCK),)
    screen.set_engine_health(0, silent_slots=(silent_slot,), detector_faults=faults)
    screen.open_view("health")
    fault_row = screen.page.locator("[data-key='Detector faults'] tbody td")
    expect(fault_row).to_have_text(
        [layout.detectors[stuck_slot].id, "Region 0", "repeats one count"]
    )
    card = screen.page.locator(".card.inspection", has_text="sends no readings")
    expect(card).to_contain_text("51.90")
    card.get_by_label("Finding").fill("Cable cut by a forklift")
    card.get_by_role("button", name="Locate").click()
    expect(screen.page.locator("#page")).to_be_hidden()
    card.get_by_role("button", name="Close").click()
    expect(card).to_have_count(0)
    screen.open_view("history")
    screen.page.get_by_label("Search").fill("forklift")
    expect(screen.page.locator("#page tbody tr")).to_have_count(1)
    expect(screen.page.locator("#page tbody tr")).to_contain_text("Cable cut by a forklift")


def test_each_desk_links_to_the_other_and_reports_its_death(paired_screen):
    screen, peer = paired_screen
    with screen.page.context.expect_page() as opened:
        screen.page.get_by_role("link", name="Other desk").click()
    other_page = opened.value
    expect(other_page.locator(".brand")).to_contain_text("desk 1")
    expect(other_page.locator(".peer")).to_have_attribute("href", screen.desk.url)
    screen.publish(build_alarm_source())
    peer.stop()
    expect(screen.page.locator(".peer")).to_have_text("Other desk is down")
    expect(screen.banner.locator(".strip")).to_contain_text("Desk fault")
    link = other_page.locator("#banner").get_by_role("link", name="Open the other desk")
    expect(link).to_have_attribute("href", screen.desk.url)


def test_desk_that_returns_with_an_empty_disk_does_not_erase_an_alarm(screen):
    desk = screen.desk
    screen.publish(build_alarm_source())
    expect_sound(screen.page, "alarm")
    desk.stop()
    expect(screen.headline).to_have_text("No connection to the desk")
    expect_sound(screen.page, "disconnected")
    wait_until(lambda: count_green_pixels(screen.page) == 0)
    shutil.rmtree(desk.directory)
    desk.start().publish(*(build_decision(region, 1) for region in range(4)))
    expect(screen.get_counter("clear")).to_have_text("3")
    expect(screen.panel.locator(".card.undecided")).to_contain_text("Catching up")
    expect(screen.headline).to_contain_text("Alarm")
    expect_sound(screen.page, "alarm")


def test_desk_that_returns_with_only_its_published_position_does_not_erase_an_alarm(screen):
    desk = screen.desk
    screen.publish(build_alarm_source())
    expect_sound(screen.page, "alarm")
    desk.stop()
    expect(screen.headline).to_have_text("No connection to the desk")
    for path in desk.directory.glob("desk.sqlite*"):
        path.unlink()
    desk.start().link.lost_regions.add(0)
    desk.publish(*(build_decision(region, 1) for region in range(1, 4)))
    expect(screen.get_counter("clear")).to_have_text("3")
    expect(screen.get_counter("alarm")).to_have_text("1")


def restart_without_update(screen, source):
    """Show a decision with `source`, which the desk then loses and cannot fetch."""
    desk = screen.desk
    desk.stop()
    backup = {path: path.read_bytes() for path in desk.directory.glob("desk.sqlite*")}
    desk.start()
    screen.publish(source)
    expect(screen.get_card("0-2")).to_contain_text(f"{source.strength_cps:g} cps")
    desk.stop()
    expect(screen.headline).to_have_text("No connection to the desk")
    for path, content in backup.items():
        path.write_bytes(content)
    desk.start().link.lost_regions.add(0)
    expect(screen.headline).not_to_have_text("No connection to the desk")


def test_a_lagging_desk_still_shows_a_threat_and_an_outage(screen, monkeypatch):
    screen.publish(build_alarm_source(strength_cps=20))
    screen.desk.post_action("/api/incidents/0-2/acknowledge")
    restart_without_update(screen, build_alarm_source(strength_cps=21))
    screen.desk.post_action("/api/incidents/0-2/disposition", disposition="threat", text="Cesium")
    expect(screen.banner).to_contain_text("Threat")
    expect(screen.get_card("0-2")).to_contain_text("21 cps")
    monkeypatch.setattr("gammamesh.desk.mirror.outages.START_TIMEOUT_S", 0)
    expect(screen.get_counter("unwatched")).to_have_text("1")


def test_a_lagging_desk_does_not_silence_the_rise_that_it_lacks(screen):
    screen.publish(build_alarm_source(strength_cps=20))
    screen.desk.post_action("/api/incidents/0-2/acknowledge")
    restart_without_update(screen, build_alarm_source(strength_cps=90))
    expect_sound(screen.page, "alarm")


def test_a_lagging_desk_keeps_the_banner_until_it_has_a_threat(screen):
    screen.publish(build_alarm_source(strength_cps=60))
    restart_without_update(screen, build_alarm_source(strength_cps=21))
    expect(screen.banner).to_contain_text("21 cps")
    screen.desk.post_action("/api/incidents/0-2/disposition", disposition="threat", text="Cesium")
    expect(screen.banner).to_contain_text("Threat")


def test_plots_that_wait_for_a_region_leave_the_overview_a_connection(screen, monkeypatch):
    async def wait_for_region(*_, **__):
        await asyncio.sleep(3600)

    monkeypatch.setattr(screen.desk.desk.readings, "fetch_readings", wait_for_region)
    sources = [build_alarm_source(f"0-2.{index}", x_m=60.0 * index) for index in range(1, 8)]
    screen.publish(*sources)
    for source in sources:
        with screen.page.expect_request(f"**/api/incidents/{source.incident}/counts*"):
            screen.open_view(f"incident/{source.incident}")
    for region in (1, 2):  # The first may answer a poll that already has its connection.
        screen.publish(build_alarm_source(f"{region}-2", x_m=900.0 * region), region=region)
        expect(screen.get_counter("alarm")).to_have_text(str(region + 1), timeout=60_000)


def test_desk_with_a_full_disk_shows_and_sounds_a_new_alarm(screen):
    with fill_disk(screen.desk):
        screen.desk.publish(*(build_decision(1, sequence) for sequence in range(2, 300)))
        expect(screen.banner).to_contain_text("disk is full")
        screen.publish(build_alarm_source())
        expect(screen.headline).to_contain_text("Alarm")
        expect(screen.banner.locator(".strip")).to_contain_text("disk is full")
        expect_sound(screen.page, "alarm")


def test_console_follows_a_desk_that_restarts_for_a_drill(page, desk):
    open_console(page, desk.url, CREDENTIALS.viewer_token)
    desk.options["is_drill"] = True
    desk.restart()
    expect(page.locator("#top-bar .exercise-mark")).to_be_visible()


def test_alarm_without_readings_is_marked_and_still_counted(screen):
    screen.publish(build_alarm_source())
    screen.desk.link.status_changes[0] = {"evidence_age_s": 42.0}
    expect(screen.get_card("0-2")).to_contain_text("Not being updated. Readings are missing")
    expect(screen.get_counter("unwatched")).to_have_text("1")
    expect(screen.get_counter("alarm")).to_have_text("1")
    expect(screen.page.locator("#top-bar .count")).to_have_text("1")


def test_health_that_cannot_be_reloaded_says_so(screen):
    screen.open_view("health")
    expect(screen.page.locator("#page")).to_contain_text("Silent detectors")
    screen.page.route("**/api/health", lambda route: route.abort())
    expect(screen.page.locator("#page")).to_contain_text("may be out of date")


def test_desk_without_contact_since_its_start_claims_no_report(page, desk):
    unheard = dict.fromkeys(("confirmed_age_s", "evidence_age_s", "health", "health_age_s"))
    desk.link.status_changes.update(dict.fromkeys(range(4), unheard))
    desk.link.lost_regions.update(range(4))
    screen = Screen(page, desk)
    expect(screen.headline).to_have_text("4 regions not yet decided: no contact")
    expect(screen.panel).to_contain_text("unknown; no report from 4 regions")
    screen.open_view("region/0")
    expect(screen.panel).to_contain_text("No leader has reported since this desk started")


def test_plots_in_several_tabs_leave_the_overview_a_connection(screen, monkeypatch):
    requests, is_answered = [], []

    async def wait_for_region(*arguments, **_):
        requests.append(arguments)
        while not is_answered:
            await asyncio.sleep(0.1)

    monkeypatch.setattr(screen.desk.desk.readings, "fetch_readings", wait_for_region)
    sources = [build_alarm_source(f"0-2.{index}", x_m=60.0 * index) for index in range(1, 5)]
    screen.publish(*sources)
    for source in sources:
        page = screen.page.context.new_page()
        open_console(page, screen.desk.url, CREDENTIALS.viewer_token)
        with page.expect_response(f"**/api/incidents/{source.incident}/history"):
            page.goto(f"{screen.desk.url}/#/incident/{source.incident}")
    wait_until(lambda: len(requests) >= 3)
    page.wait_for_timeout(1000)
    assert len(requests) == 3
    with page.expect_request(f"**/api/incidents/{sources[-1].incident}/counts*"):
        is_answered.append(True)


def test_a_refilling_desk_does_not_say_that_no_incident_is_open(page, desk, monkeypatch):
    monkeypatch.setattr("gammamesh.desk.mirror.statuses.START_WAIT_S", 0.0)
    desk.stop()
    screen = Screen(page, desk.start(lost_regions=[0]))
    for view in "handover", "history", "map":
        screen.open_view(view)
        expect(page.locator("main")).to_contain_text("Incidents may be missing")
    assert "No open incidents" not in screen.panel.inner_text()
    expect(screen.banner).to_contain_text("yet to fetch the decisions of region 0")
    desk.link.lost_regions.clear()
    expect(screen.panel).to_contain_text("No open incidents")


def test_a_decision_in_rain_says_so(screen):
    screen.publish(region=1, cause=Cause.RAIN, **GATHERING)
    screen.open_view("region/1")
    expect(screen.panel.locator("[data-key='Recent decisions']")).to_contain_text("Not yet: Rain")
    assert "Rain has raised" in run_command(screen.desk, "decisions", "1").stdout


def test_a_disconnected_console_keeps_the_outage_and_offers_only_a_live_desk(paired_screen):
    screen, peer = paired_screen
    screen.desk.link.lost_regions.add(3)
    expect(screen.headline).to_have_text("Region 3 unwatched")
    screen.desk.stop()
    link = screen.banner.get_by_role("link", name="Open the other desk")
    expect(link).to_be_visible()
    expect(screen.banner).to_contain_text("At the last update: Region 3 unwatched")
    peer.stop()
    expect(screen.banner).to_contain_text("The other desk does not answer either")
    expect(link).to_have_count(0)
    expect(screen.page.locator(".peer")).to_have_text("Other desk is down")
    peer.start()
    expect(link).to_be_visible()


@pytest.mark.parametrize("escalation_s", [1e6, 0.1])
def test_two_alarms_with_one_sound_each_have_a_banner_line(page, start_clear_desk, escalation_s):
    screen = Screen(
        page, start_clear_desk(config=Config(desk=DeskConfig(escalation_s=escalation_s)))
    )
    screen.publish(build_alarm_source(strength_cps=40))
    screen.desk.post_action("/api/incidents/0-2/disposition", disposition="threat")
    screen.publish()
    screen.publish(build_alarm_source("1-2", y_m=600.0), region=1)
    expect(screen.headline).to_contain_text("Escalated" if escalation_s < 1 else "Threat")
    expect(screen.banner.locator(".headline")).to_contain_text("Incident 0-2")
    expect(screen.banner.locator(".strip")).to_contain_text("Incident 1-2")
