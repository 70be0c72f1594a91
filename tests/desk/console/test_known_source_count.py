"""Registering one of two alarms with an area that holds both."""

import pytest
from playwright.sync_api import expect

from tests.desk.console.screen import build_alarm_source

pytestmark = pytest.mark.browser


def test_a_count_that_the_area_exceeds_is_questioned_with_the_other_alarm(screen):
    page, dialog = screen.page, screen.page.locator("dialog[open]")
    screen.publish(build_alarm_source("0-2"), build_alarm_source("0-2.1", x_m=120.0))
    screen.open_view("register/0-2")
    page.get_by_label("Name", exact=True).fill("Crane")
    screen.get_button("Register").click()
    expect(dialog).to_contain_text("Crane allows 1 source at once")
    expect(dialog).to_contain_text("Incident 0-2.1")
    screen.get_button("Cancel").click()
    assert screen.list_records("known_source") == []
    page.get_by_label("Sources at once").fill("2")
    screen.get_button("Register").click()
    screen.get_button("Quiet 1 open alarm").click()
    expect(screen.toast).to_contain_text("Crane registered")
    assert [item["attention"] for item in screen.desk.get_json("/api/incidents")] == [
        "explained"
    ] * 2
