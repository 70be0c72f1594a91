"""Every incident can be seen and reached, at the map's edges and on a small phone."""

import itertools

import pytest
from playwright.sync_api import expect
from shapely import box

from tests.desk.console.screen import build_alarm_source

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
