"""Dispatch in the console, and the patrol's page on an emulated phone."""

import io
import math
import re

import matplotlib.image
import numpy as np
import pytest
import segno
from playwright.sync_api import expect
from pyproj import Geod

from tests.desk.chromium import capture_pixels
from tests.desk.console.screen import PHONE_VIEWPORT, build_alarm_source
from tests.desk.scripted_desk import build_decision, build_plan
from tests.desk.test_attachments import SPECTRUM

pytestmark = pytest.mark.browser

GEOD = Geod(ellps="WGS84")
INCIDENT = "/api/incidents/0-2"
MARKUP = "<img src=x onerror=alert(1)>"


def dispatch_patrol(phone, *desks, **fields):
    """Open the link of the first desk. All desks have the alarm."""
    for desk in desks:
        sequence = desk.link.get_sequence(0) + 1
        desk.publish(build_decision(0, sequence, build_alarm_source(**fields)))
    phone.goto(desks[0].post_action(f"{INCIDENT}/dispatches", patrol="Car 7", text=MARKUP)["url"])
    expect(phone.locator("h1")).to_contain_text("Alarm")


def move_phone(phone, longitude, latitude):
    phone.context.set_geolocation({"latitude": latitude, "longitude": longitude, "accuracy": 4})
    expect(phone.locator("main")).to_contain_text(f"You: {latitude:.5f}, {longitude:.5f}")


def build_png():
    content = io.BytesIO()
    matplotlib.image.imsave(content, np.eye(40), format="png")
    return {"name": "van.png", "mimeType": "image/png", "buffer": content.getvalue()}


def test_one_click_gives_a_link_and_its_qr_code_and_reports_reach_the_console(screen, phone):
    screen.publish(build_alarm_source())
    screen.get_button("Dispatch").click()
    url = screen.panel.get_by_role("link", name="Open").get_attribute("href")
    expected = np.array(list(segno.make_qr(url, "M").matrix_iter()), bool)
    pixels = capture_pixels(screen.panel.locator(".qr-code"))[..., 0]
    centers = ((np.arange(len(expected)) + 0.5) * 280 / len(expected)).astype(int)
    assert (expected == (pixels[np.ix_(centers, centers)] < 128)).all()

    requests = []
    phone.on("request", lambda request: requests.append(request))
    phone.goto(url)
    phone.get_by_role("button", name="On scene").tap()
    phone.get_by_label("Note").fill(MARKUP)
    phone.get_by_role("button", name="Send note").tap()
    phone.get_by_label("Send a file").set_input_files(build_png())
    expect(phone.locator("#reports .record")).to_have_count(3)
    expect(phone.get_by_label("Note")).to_have_value("")
    expect(screen.panel).to_contain_text("Patrol 1 on scene")
    screen.open_view("incident/0-2")
    expect(screen.panel.locator(".record p")).to_have_text([MARKUP])
    expect(screen.panel.get_by_alt_text("van.png")).to_have_js_property("naturalWidth", 40)
    token = url.partition("#")[2]
    for request in requests[1:]:
        assert token not in request.url + request.all_headers().get("referer", "")


@pytest.mark.parametrize("start_bearing_deg", [20, 265])
def test_a_patrol_that_follows_the_bearing_from_300_m_ends_inside_the_circle(
    desk, phone, start_bearing_deg
):
    dispatch_patrol(phone, desk, is_moving=True, velocity_m_s=(0.0, -2.0))
    incident = desk.get_json(INCIDENT)
    center = incident["longitude"], incident["latitude"]
    position = GEOD.fwd(*center, start_bearing_deg, 300)[:2]
    move_phone(phone, *position)
    guidance = phone.locator("#guidance strong")
    expect(guidance).to_contain_text(f"300 m · {(start_bearing_deg + 180) % 360:03}°")
    expect(phone.locator("#source")).to_contain_text("Heading 180° S at 2.0 m/s")
    for _ in range(12):
        if match := re.match(r"(\d+) m · (\d+)°", guidance.inner_text()):
            position = GEOD.fwd(*position, int(match[2]), min(50, int(match[1])))[:2]
            move_phone(phone, *position)
    expect(guidance).to_have_text("Inside the circle")
    assert GEOD.inv(*center, *position)[2] < incident["radius_m"]
    map_url = phone.get_by_role("link", name="Open in a map").get_attribute("href")
    assert math.dist(map(float, map_url[4:].split("?")[0].split(",")), center[::-1]) < 1e-6
    assert phone.evaluate("document.documentElement.scrollWidth") == PHONE_VIEWPORT["width"]


def test_the_page_continues_at_the_other_desk(desk_pair, phone):
    first, second = desk_pair
    dispatch_patrol(phone, first, second)
    first.stop()
    phone.get_by_label("Send a file").set_input_files(build_png())
    expect(phone.locator("#reports")).to_contain_text("van.png")
    assert second.get_json(INCIDENT)["records"][-1]["operator"] == "Car 7 (patrol)"


def test_the_page_leaves_a_desk_that_is_cut_off_from_the_region(desk_pair, phone):
    first, second = desk_pair
    dispatch_patrol(phone, first, second)
    first.link.lost_regions.add(0)
    second.publish(build_decision(0, 2, build_alarm_source(radius_m=33)))
    expect(phone.locator("#source")).to_contain_text("within 33 m")
    expect(phone.locator("#situation")).not_to_contain_text("Not being updated")


def test_a_note_outlasts_a_lost_connection_and_is_stored_once(desk, phone):
    dispatch_patrol(phone, desk)
    desk.stop()
    phone.get_by_label("Note").fill("A red van")
    phone.get_by_role("button", name="Send note").tap()
    expect(phone.locator("#outcome")).to_contain_text("Not confirmed. No desk answers.")
    expect(phone.locator("#situation")).to_contain_text("No connection to a desk")
    desk.start()
    expect(phone.locator("#reports .record p")).to_have_text(["A red van"])
    expect(phone.locator("#outcome")).to_be_empty()


def test_an_ended_link_says_so_hides_the_position_and_keeps_the_unsent_note(screen, phone):
    dispatch_patrol(phone, screen.desk)
    expect(phone.locator("#situation")).to_contain_text(f"From the desk: {MARKUP}")
    phone.get_by_label("Note").fill("Unsent")
    screen.panel.get_by_role("link", name="Patrols").click()
    screen.get_button("End link").click()
    screen.get_button("End the link").click()
    expect(phone.locator("#situation")).to_have_text(re.compile("The desk has ended this link"))
    expect(phone.locator("#source")).to_have_count(0)
    expect(phone.get_by_label("Note")).to_have_value("Unsent")


def test_the_page_says_why_it_has_no_bearing_or_no_current_position(create_desk, phone):
    desk = create_desk(plan=build_plan(crs=None)).start()
    dispatch_patrol(phone, desk)
    desk.link.lost_regions.add(0)
    for text in "no map projection", "x 100.0 m, y 120.0 m", "Not being updated":
        expect(phone.locator("#situation")).to_contain_text(text)
    phone.context.clear_permissions()
    dispatch_patrol(phone, create_desk().start())
    expect(phone.locator("#situation")).to_contain_text("allow this page to use your location")


def test_an_operator_attaches_and_downloads_a_file(screen, tmp_path):
    screen.publish(build_alarm_source())
    screen.open_view("incident/0-2")
    field = screen.panel.get_by_label("Attach a file")
    (tmp_path / "film.mp4").write_bytes(bytes(20_000_001))
    field.set_input_files(tmp_path / "film.mp4")
    expect(screen.toast).to_contain_text("film.mp4 exceeds the limit of 20 MB")
    field.set_input_files(build_png())
    with screen.page.expect_download() as download:
        screen.get_button("Download").click()
    assert download.value.path().read_bytes() == build_png()["buffer"]
    field.set_input_files({"name": "van.spe", "mimeType": "text/plain", "buffer": SPECTRUM})
    expect(screen.panel.get_by_role("img", name="Counts against keV, in 60 s")).to_be_visible()


def test_an_exercise_far_from_the_phone_can_simulate_the_walk(create_desk, phone):
    dispatch_patrol(phone, create_desk(is_drill=True).start())
    move_phone(phone, -74.0, 40.7)
    expect(phone.locator("#situation")).to_contain_text("You are over 100 km away")
    for expected_text in "300 m", "250 m":
        phone.get_by_role("button", name="Simulate").tap()
        expect(phone.locator("#guidance strong")).to_contain_text(expected_text)
