"""Every incident can be seen and reached, at the map's edges and on a small phone."""

import itertools

import pytest
from playwright.sync_api import expect
from shapely import box

from gammamesh.desk.site_map import Outline
from tests.desk.console.screen import REGION_CENTERS_M, Screen, build_alarm_source

pytestmark = pytest.mark.browser


def get_rectangle(locator):
    x, y, width, height = (locator.bounding_box()[key] for key in ("x", "y", "width", "height"))
    return box(x, y, x + width, y + height)


def test_off_view_markers_do_not_cover_each_other(screen):
    page = screen.page
    screen.publish(*(build_alarm_source(f"0-{n}", x_m=10.0 * n, y_m=20.0) for n in range(2, 6)))
    screen.publish(build_alarm_source("3-2", x_m=700.0, y_m=700.0), region=3)
    expect(screen.get_card("3-2")).to_be_visible()
    screen.open_view("incident/3-2")
    labels = page.locator(".marker.outside span")
    expect(labels).to_have_count(4)
    rectangles = [get_rectangle(label) for label in labels.all()]
    assert all(get_rectangle(page.locator("#viewport")).contains(rectangles))
    assert not any(a.intersects(b) for a, b in itertools.combinations(rectangles, 2))


def test_a_label_at_the_northern_edge_is_whole(screen):
    north_m = max(layout.bounds_m[3] for layout in screen.desk.plan.layouts)
    screen.publish(build_alarm_source("1-2", y_m=north_m - 1), region=1)
    screen.acknowledge()
    label, viewport = map(screen.page.locator, (".marker span", "#viewport"))
    assert get_rectangle(viewport).contains(get_rectangle(label))


def test_a_small_phone_can_scroll_past_the_map_under_three_strips(screen):
    page, desk = screen.page, screen.desk
    page.set_viewport_size({"width": 360, "height": 600})
    screen.publish(*(build_alarm_source(f"0-{n}", x_m=60.0 * n) for n in range(2, 5)))
    desk.post_action("/api/incidents/0-3/disposition", disposition="threat")
    desk.desk.incidents.mark_escalated("0-2")
    desk.link.lost_regions.add(3)
    expect(screen.banner.locator(".strip")).to_have_count(3)
    main_px, map_px = (page.locator(name).bounding_box()["height"] for name in ("main", "canvas"))
    assert main_px >= map_px + 48, "a touch on the map pans it, so a finger needs room beside it"


def test_labels_of_nearby_incidents_cover_neither_each_other_nor_a_marker(screen):
    screen.page.set_viewport_size({"width": 1024, "height": 768})
    positions_m = (200.0, 200.0), (240.0, 230.0), (170.0, 215.0)
    screen.publish(
        *(build_alarm_source(f"0-{n}", x_m=x, y_m=y) for n, (x, y) in enumerate(positions_m, 2))
    )
    expect(screen.page.locator(".marker")).to_have_count(3)
    screen.page.wait_for_timeout(500)
    rectangles = list(map(get_rectangle, screen.page.locator(".marker, .marker span").all()))
    assert not any(a.intersects(b) for a, b in itertools.combinations(rectangles, 2))


def test_a_place_name_gives_way_to_a_marker(page, start_clear_desk):
    ring = [(0, 0), (400, 0), (400, 400), (0, 400), (0, 0)]
    page.add_init_script(
        """const fillText = CanvasRenderingContext2D.prototype.fillText;
        CanvasRenderingContext2D.prototype.fillText = function (text, x, y, ...rest) {
          const overscan = (this.canvas.width - document.querySelector("canvas").width) / 2;
          if (text === "Terminal") window.namePosition = [x - overscan, y - overscan];
          fillText.call(this, text, x, y, ...rest);
        };"""
    )
    screen = Screen(page, start_clear_desk(outlines=[Outline("yard", "Terminal", True, [ring])]))
    screen.publish(build_alarm_source(x_m=200.0, y_m=200.0))
    expect(page.locator(".marker")).to_have_count(1)
    page.wait_for_timeout(500)
    origin = page.locator("canvas").bounding_box()
    x, y = page.evaluate("namePosition")
    name = box(origin["x"] + x - 25, origin["y"] + y - 10, origin["x"] + x + 25, origin["y"] + y)
    assert not any(
        name.intersects(list(map(get_rectangle, page.locator(".marker, .marker span").all())))
    )


def test_a_click_on_a_zoomed_map_selects_the_position_under_the_pointer(screen):
    page = screen.page
    page.set_viewport_size({"width": 3840, "height": 2160})
    screen.publish(build_alarm_source(x_m=100.0, y_m=120.0))
    screen.open_view("register")
    marker = page.locator(".marker")
    marker.evaluate("(element) => element.parentElement.inert = true")
    page.wait_for_timeout(1500)
    page.mouse.click(*get_rectangle(marker).centroid.coords[0])
    position_m = [float(page.get_by_label(f"{axis} (m)").input_value()) for axis in "xy"]
    assert position_m == pytest.approx([100.0, 120.0], abs=1.5)


def test_a_long_queue_is_paged_and_every_incident_keeps_a_marker(screen):
    page = screen.page
    for region, (x_m, y_m) in enumerate(REGION_CENTERS_M):
        sources = [
            build_alarm_source(f"{region}-{n + 2}", 4.0 + n, x_m=x_m + 40 * n - 150, y_m=y_m)
            for n in range(8)
        ]
        screen.publish(*sources, region=region)
    cards, labels = screen.panel.locator(".card.incident"), page.locator(".marker span")
    expect(screen.panel).to_contain_text("Not listed: 2 incidents, 2 of them not acknowledged.")
    expect(page.locator(".marker")).to_have_count(32)
    for button, count in ("Show more", 32), ("Show fewer", 30):
        screen.get_button(button).click()
        expect(cards).to_have_count(count)
        expect(labels).to_have_count(count)
    page.get_by_role("link", name="3-2", exact=True).click()
    expect(page.locator(".marker:not(.outside) span", has_text="3-2")).to_be_visible()
    expect(page).to_have_url(f"{screen.desk.url}/#/incident/3-2")
