"""The printed incident report."""

import re

import pytest
from playwright.sync_api import expect

from gammamesh.desk.site_map import Outline
from tests.desk.console.screen import Screen, build_alarm_source

pytestmark = pytest.mark.browser

PLACE = Outline("yard", "Reefer Yard", True, [[(0, 0), (300, 0), (300, 300), (0, 300), (0, 0)]])


def test_long_incident_names_its_place_and_prints_on_one_page(page, start_clear_desk):
    screen = Screen(page, start_clear_desk(outlines=[PLACE]))
    path = "/api/incidents/0-2"
    for index in range(40):
        screen.publish(build_alarm_source(x_m=100.0 + 3 * index, last_s=3731 + index))
        text = f"Note {index}\n" + "Team A walks the fence.\n" * 160
        screen.desk.post_action(f"{path}/notes", "Operator 1 " * 7, text=text)
        if index == 10:
            screen.desk.post_action(f"{path}/disposition", disposition="threat")
    screen.publish(build_alarm_source(strength_cps=2000, x_m=30.0, last_s=3790))
    screen.publish()
    expect(screen.headline).to_contain_text("Reefer Yard")
    screen.open_view("report/0-2")
    report = page.locator(".report")
    expect(report.locator("svg.chart")).to_have_count(3)
    for text in ("Reefer Yard", "recorded: Threat", "Note 0", "Note 39", "41 records", "log index"):
        expect(report).to_contain_text(text)
    for paper in ("A4", "Letter"):
        assert len(re.findall(rb"/Type /Page\b", page.pdf(format=paper))) == 1
