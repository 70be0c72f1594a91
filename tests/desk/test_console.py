"""The console in Chromium, against a desk with scripted regions."""

import http.server
import io
import json
import math
import shutil
import threading

import matplotlib.image
import numpy as np
import pytest
from playwright.sync_api import expect

from gammamesh.model.config import Config
from gammamesh.model.config.desk import DeskConfig
from tests.desk.chromium import count_green_pixels, enter_operator_name, open_console
from tests.desk.scripted_desk import CREDENTIALS, build_decision, build_source, wait_until

pytestmark = pytest.mark.browser

ALARM = build_decision(0, 2, build_source("0-2"))
MARKUP = "<img src=x onerror=alert(1)><b>bold</b>"


@pytest.fixture
def clear_desk(desk):
    desk.publish(*(build_decision(region, 1) for region in range(4)))
    return desk


def test_lost_signal_stays_until_a_confirmed_disposition_and_markup_stays_text(page, clear_desk):
    open_console(page, clear_desk.url, CREDENTIALS.operator_token)
    assert CREDENTIALS.operator_token not in page.url
    clear_desk.publish(ALARM)
    page.get_by_role("link", name="Details").click()
    page.get_by_label("Note").fill(MARKUP)
    clear_desk.publish(build_decision(0, 3))
    expect(page.locator("#banner h1")).to_contain_text("Signal lost")
    expect(page.get_by_label("Note")).to_be_focused()
    page.get_by_role("button", name="Add note").click()
    enter_operator_name(page, MARKUP)
    expect(page.locator(".record p")).to_have_text(MARKUP)
    for view in ("handover", "report/0-2", "history"):
        page.goto(f"{clear_desk.url}/#/{view}")
        expect(page.locator("#page")).to_contain_text(MARKUP)
        assert page.locator("b, img[src=x]").count() == 0
    page.locator("#page").get_by_role("link", name="0-2").click()
    page.get_by_role("button", name="Innocent").click()
    page.get_by_role("button", name="Cancel").click()
    expect(page.locator("#toast")).to_contain_text("cancelled")
    assert clear_desk.get_json("/api/incidents/0-2")["state"] == "signal_lost"
    page.get_by_role("button", name="Innocent").click()
    page.get_by_role("button", name="Issue the all-clear").click()
    expect(page.locator("#banner h1")).to_have_text("All regions clear")


def test_known_source_is_shown_but_quiet_until_it_grows(page, clear_desk):
    clear_desk.publish(ALARM)
    open_console(page, clear_desk.url, CREDENTIALS.operator_token)
    page.get_by_role("link", name="Details").click()
    page.wait_for_function("() => playingCount === 1")
    page.get_by_role("link", name="Register as known").click()
    page.get_by_label("Name", exact=True).fill("Radiography")
    page.get_by_role("button", name="Register").click()
    enter_operator_name(page, "Operator 1")
    expect(page.locator("#banner h1")).to_have_text("Only explained sources")
    expect(page.locator(".marker")).to_have_count(1)
    assert page.evaluate("playingCount") == 0
    clear_desk.publish(build_decision(0, 3, build_source("0-2", strength_cps=40.0)))
    page.get_by_role("link", name="Map").click()
    expect(page.locator(".card.incident")).to_contain_text("Above the 8 cps registered")
    assert page.evaluate("playingCount") == 1


def test_desk_that_returns_with_an_empty_disk_does_not_erase_an_alarm(page, clear_desk):
    clear_desk.publish(ALARM)
    open_console(page, clear_desk.url, CREDENTIALS.operator_token)
    clear_desk.stop()
    expect(page.locator("#banner h1")).to_have_text("No connection to the desk")
    wait_until(lambda: count_green_pixels(page) == 0)
    shutil.rmtree(clear_desk.directory)
    clear_desk.start().publish(*(build_decision(region, 1) for region in range(4)))
    expect(page.locator(".counters .clear strong")).to_have_text("3")
    expect(page.locator(".card.undecided")).to_contain_text("Catching up")
    expect(page.locator("#banner h1")).to_contain_text("Alarm")


def test_console_follows_a_desk_that_restarts_for_a_drill(page, clear_desk):
    open_console(page, clear_desk.url, CREDENTIALS.viewer_token)
    clear_desk.options["is_drill"] = True
    clear_desk.restart()
    expect(page.locator("#top-bar .exercise-mark")).to_be_visible()


def test_viewer_signs_in_and_cannot_act(page, clear_desk):
    clear_desk.publish(ALARM)
    page.goto(clear_desk.url)
    for token in ("wrong", CREDENTIALS.viewer_token):
        page.get_by_label("Token").fill(token)
        with page.expect_navigation():
            page.keyboard.press("Enter")
        if token == "wrong":
            expect(page.get_by_text("The desk refused the token.")).to_be_visible()
    expect(page.locator("#banner").get_by_role("button", name="Acknowledge")).to_be_disabled()
    assert page.get_by_text("Plant source").count() == 0


def test_exercise_click_is_sent_in_site_coordinates(page, create_desk, tmp_path):
    path = tmp_path / "exercise.jsonl"
    desk = create_desk(exercise_path=path).start()
    desk.publish(build_decision(0, 1, build_source(x_m=200.0, y_m=300.0)))
    origins = set()
    page.on("request", lambda request: origins.add("/".join(request.url.split("/")[:3])))
    open_console(page, desk.url, CREDENTIALS.operator_token)
    page.get_by_role("button", name="Plant source").click()
    box = page.locator(".marker").bounding_box()
    page.mouse.click(box["x"] - 4, box["y"] + box["height"] / 2)
    action = json.loads(wait_until(lambda: page.title() and path.exists() and path.read_text()))
    assert (action["x_m"], action["y_m"]) == pytest.approx((188, 300), abs=3)
    assert origins == {desk.url}


def test_tiles_of_the_site_position_are_requested(page, create_desk):
    paths = []

    class TileHandler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            paths.append(self.path)
            image = io.BytesIO()
            matplotlib.image.imsave(image, np.full((8, 8, 3), (0.0, 1.0, 0.0)))
            self.send_response(200)
            self.end_headers()
            self.wfile.write(image.getvalue())

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), TileHandler) as server:
        threading.Thread(target=server.serve_forever, args=(0.05,), daemon=True).start()
        tile_url = f"http://127.0.0.1:{server.server_port}/{{z}}/{{x}}/{{y}}"
        desk = create_desk(config=Config(desk=DeskConfig(tile_url=tile_url))).start()
        open_console(page, desk.url, CREDENTIALS.viewer_token)
        wait_until(lambda: count_green_pixels(page) > 600_000)
        server.shutdown()
    zoom = int(paths[0].split("/")[1])
    column = int((4.1 + 180) / 360 * 2**zoom)
    row = int(
        (1 - math.log(math.tan(math.pi / 4 + math.radians(51.9) / 2)) / math.pi) / 2 * 2**zoom
    )
    assert f"/{zoom}/{column}/{row}" in paths
