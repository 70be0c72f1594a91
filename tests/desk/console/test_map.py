"""The map: cell classes, keyboard, markers, tiles, exercise tools and the phone layout."""

import http.server
import io
import json
import math
import threading

import matplotlib.image
import msgspec
import numpy as np
import pytest
from playwright.sync_api import expect

from gammamesh.desk.exercise import ExerciseState, PlantedSource, get_state_path
from gammamesh.model.config import Config
from gammamesh.model.config.desk import DeskConfig
from tests.desk.chromium import capture_pixels
from tests.desk.console.screen import PHONE_VIEWPORT, REGION_CENTERS_M, Screen, build_alarm_source
from tests.desk.scripted_desk import build_plan, wait_until

pytestmark = pytest.mark.browser

BLIND, SLOW, COVERED = "012"
FIT_MARGIN_PX = 12


def locate_pixel(screen, x_m, y_m):
    """Return the (column, row) of a site position in the fitted map."""
    bounds_m = np.array([layout.bounds_m for layout in screen.desk.plan.layouts])
    low_m, high_m = bounds_m[:, :2].min(axis=0), bounds_m[:, 2:].max(axis=0)
    box = screen.page.locator("canvas").bounding_box()
    size_px = np.array([box["width"], box["height"]])
    scale = ((size_px - 2 * FIT_MARGIN_PX) / (high_m - low_m)).min()
    offset_px = (np.array([x_m, y_m]) - (low_m + high_m) / 2) * scale * (1, -1)
    return np.round(size_px / 2 + offset_px).astype(int)


def capture_patches(screen, positions_m, radius_px=12):
    pixels = capture_pixels(screen.page.locator("canvas"))
    return [
        pixels[row - radius_px : row + radius_px, column - radius_px : column + radius_px]
        for column, row in (locate_pixel(screen, *position_m) for position_m in positions_m)
    ]


def compute_luminance(patch):
    """Return the WCAG relative luminance of each pixel."""
    channels = patch / 255
    linear = np.where(channels <= 0.04045, channels / 12.92, ((channels + 0.055) / 1.055) ** 2.4)
    return linear @ (0.2126, 0.7152, 0.0722)


def serve_cell_classes(page, classes):
    """Answer each region's coverage request with one class, or with 503 for None."""

    def answer(route):
        cell_class = classes[int(route.request.url.split("/")[-2])]
        if cell_class is None:
            route.fulfill(status=503, json={"detail": "The region does not answer."})
        else:
            route.fulfill(json={"rows": [cell_class * 8] * 8})

    page.route("**/coverage", answer)


@pytest.mark.parametrize("is_phone", [False, True])
def test_cell_classes_have_a_contrast_of_three_to_one(page, start_clear_desk, is_phone):
    if is_phone:
        page.set_viewport_size(PHONE_VIEWPORT)
    serve_cell_classes(page, [COVERED, SLOW, BLIND, COVERED])
    screen = Screen(page, start_clear_desk())

    def has_contrast():
        patches = capture_patches(screen, REGION_CENTERS_M[:3])
        covered, slow, blind = (np.median(compute_luminance(patch)) + 0.05 for patch in patches)
        return slow / covered >= 3 and blind / slow >= 3

    wait_until(has_contrast)


def test_failed_coverage_request_is_drawn_as_unknown_and_retried(page, start_clear_desk):
    classes = [COVERED, COVERED, None, COVERED]
    serve_cell_classes(page, classes)
    screen = Screen(page, start_clear_desk())
    screen.page.get_by_role("button", name="Detector").click()

    def measure_regions():
        return [compute_luminance(patch) for patch in capture_patches(screen, REGION_CENTERS_M)]

    wait_until(lambda: measure_regions()[3].max() < 0.02)
    assert measure_regions()[2].max() > 0.1
    classes[2] = BLIND
    wait_until(lambda: measure_regions()[2].min() > 0.4)


def test_phone_keeps_the_counters_legend_and_acknowledgement_in_view(screen):
    screen.page.set_viewport_size(PHONE_VIEWPORT)
    screen.publish(build_alarm_source())
    controls = [screen.get_counter(name) for name in ("alarm", "unwatched", "clear", "covered")]
    controls += [screen.page.locator(".legend .swatch.blind"), screen.page.locator(".marker")]
    for control in (*controls, screen.banner.get_by_role("button", name="Acknowledge")):
        expect(control).to_be_in_viewport(ratio=1)
    for view in ("map", "incident/0-2", "register/0-2", "health", "history", "handover"):
        screen.open_view(view)
        expect(screen.page.get_by_text("Loading…")).to_have_count(0)
        script = "[...document.querySelectorAll('html, main')].map((item) => item.scrollWidth)"
        assert screen.page.evaluate(script) == [PHONE_VIEWPORT["width"]] * 2, view


def test_keyboard_pans_selects_a_region_and_reaches_an_incident(screen):
    screen.publish(build_alarm_source())
    expect(screen.page.locator(".marker")).to_be_visible()
    screen.page.locator("#banner a").focus()
    for key in ("Tab", "ArrowRight", "ArrowUp", "+", "Enter"):
        screen.page.keyboard.press(key)
    expect(screen.page.locator("#crosshair")).to_be_visible()
    expect(screen.panel.locator(".card header")).to_contain_text("Region 3")
    for key in ("Home", "ArrowLeft", "ArrowUp", "Enter"):
        screen.page.keyboard.press(key)
    expect(screen.panel.locator(".card header")).to_contain_text("Region 1")
    screen.page.keyboard.press("Tab")
    screen.page.keyboard.press("Enter")
    expect(screen.panel.locator(".card header")).to_contain_text("0-2")


def test_off_view_marker_pans_to_the_incident_that_is_already_open(screen):
    screen.publish(build_alarm_source())
    screen.open_view("incident/0-2")
    expect(screen.panel.locator(".card.incident")).to_be_visible()
    for _ in range(10):
        screen.page.locator("canvas").press("ArrowRight")
    marker = screen.page.locator(".marker")
    expect(marker).to_have_text("0-2 (off view)")
    marker.locator("span").click()
    expect(marker).to_have_text("0-2")


def test_exercise_tools_send_site_coordinates_and_show_only_the_outcome(
    page, start_clear_desk, tmp_path
):
    path = tmp_path / "exercise.jsonl"
    path.touch()
    origins = set()
    page.on("request", lambda request: origins.add("/".join(request.url.split("/")[:3])))
    screen = Screen(page, start_clear_desk(exercise_path=path))
    column, row = locate_pixel(screen, 200, 300).tolist()
    for tool in ("Plant source", "Remove source"):
        screen.get_button(tool).click()
        with page.expect_response(lambda response: response.request.method == "POST"):
            page.locator("canvas").click(position={"x": column, "y": row})
    status = page.locator(".exercise-tools [role=status]")
    expect(status).to_be_empty()
    expect(screen.toast).to_be_empty()
    expect(screen.get_button("Stop shower")).to_have_count(0)
    state = ExerciseState(sources=(PlantedSource(9, 9, 4),), is_raining=True, last_event="Planted.")
    get_state_path(path).write_bytes(msgspec.json.encode(state))
    expect(status).to_have_text("Planted.")
    with page.expect_response(lambda response: response.request.method == "POST"):
        screen.get_button("Stop shower").click()
    actions = [json.loads(line) for line in path.read_text().splitlines()]
    assert [item["action"] for item in actions] == ["plant_source", "remove_source", "stop_shower"]
    for action in actions[:2]:
        assert (action["x_m"], action["y_m"]) == pytest.approx((200, 300), abs=2)
    assert origins == {screen.desk.url}


def convert_to_tile_position(latitude, longitude, zoom):
    northing = math.log(math.tan(math.pi / 4 + math.radians(latitude) / 2))
    return np.array([(longitude + 180) / 360, (1 - northing / math.pi) / 2]) * 2**zoom


@pytest.mark.parametrize(("latitude", "longitude"), [(51.9, 4.1), (51.48, -0.004), (-33.9, 151.2)])
def test_landmark_on_the_tiles_is_drawn_at_its_site_position(
    page, start_clear_desk, latitude, longitude
):
    """The tiles are black, but for a green dot at the degrees of the site's (100, 120)."""

    class TileHandler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            zoom, *tile = map(int, self.path.split("/")[1:])
            column, row = 256 * (convert_to_tile_position(*landmark, zoom) - tile)
            rows, columns = np.mgrid[:256, :256] + 0.5
            is_dot = np.hypot(columns - column, rows - row) < 8
            image = io.BytesIO()
            matplotlib.image.imsave(image, is_dot[..., None] * np.array([0.0, 1.0, 0.0]))
            self.send_response(200)
            self.end_headers()
            self.wfile.write(image.getvalue())

    def list_green_pixels():
        red, green, _ = np.moveaxis(capture_pixels(page.locator("canvas")), -1, 0)
        return np.argwhere((green > 60) & (red < 25))[:, ::-1].tolist()

    plan = build_plan(crs=f"+proj=tmerc +lat_0={latitude} +lon_0={longitude} +datum=WGS84 +units=m")
    meters_per_degree = 111_250 * np.array([1, math.cos(math.radians(latitude))])
    landmark = (latitude, longitude) + np.array([120, 100]) / meters_per_degree
    serve_cell_classes(page, [COVERED] * 4)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), TileHandler) as server:
        threading.Thread(target=server.serve_forever, args=(0.05,), daemon=True).start()
        tile_url = f"http://127.0.0.1:{server.server_port}/{{z}}/{{x}}/{{y}}"
        config = Config(desk=DeskConfig(tile_url=tile_url, tile_attribution="Mock tiles"))
        screen = Screen(page, start_clear_desk(plan=plan, config=config))
        page.get_by_role("button", name="Slow").click()
        expected_pixel = locate_pixel(screen, 100, 120)
        wait_until(
            lambda: (
                len(pixels := list_green_pixels()) > 50
                and math.dist(np.mean(pixels, axis=0), expected_pixel) < 2.5
            )
        )
        server.shutdown()
    expect(page.locator(".attribution")).to_have_text("Mock tiles")
