"""An old position is shown with its age, on the phone, in the console and on a TAK server."""

import re

import pytest
from playwright.sync_api import expect

from gammamesh.desk.notifications.cot import build_marker
from tests.desk.console.test_patrol import INCIDENT, dispatch_patrol
from tests.desk.scripted_desk import build_decision

pytestmark = pytest.mark.browser

MOTION = {"is_moving": True, "velocity_m_s": (0.0, -5.0)}


def test_a_moving_source_without_a_new_estimate_is_not_shown_as_live(screen, phone):
    desk = screen.desk
    last_s = int(desk.clock.read_site_time()) - 300
    dispatch_patrol(phone, desk, first_s=last_s - 30, last_s=last_s, **MOTION)
    warning = re.compile(r"No new position for [5-9] min. It was moving, and may now be [12],\d+ m")
    for view in phone.locator("#situation"), screen.get_card("0-2"):
        expect(view).to_contain_text(warning)
    expect(phone.locator("#source")).to_contain_text(re.compile("as located [5-9] min ago"))
    expect(phone.locator(".sketch .reach")).to_be_visible()
    marker = build_marker(
        desk.desk.incidents.open_incidents["0-2"], "test", False, True, desk.clock
    )
    assert "the position is as of 20" in marker.remarks


def test_an_outage_has_its_own_duration_and_a_closing_is_no_broken_link(desk, phone):
    dispatch_patrol(phone, desk, first_s=170, last_s=200)
    expect(phone.locator("#source")).to_contain_text(re.compile(r"as located 6\d min ago"))
    desk.link.status_changes[0] = {"leader_rank": None, "evidence_age_s": 45.0}
    expect(phone.locator("#situation")).to_contain_text("its last readings are 45 s old")
    expect(phone.locator("#situation")).not_to_contain_text("No new position")
    del desk.link.status_changes[0]
    desk.publish(build_decision(0, 2))
    desk.post_action(f"{INCIDENT}/disposition", disposition="false")
    expect(phone.locator("h1")).to_have_text("This dispatch has ended")
