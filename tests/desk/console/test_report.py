"""The printed incident report."""

import math
import re

import pytest
from playwright.sync_api import expect

from gammamesh.desk.site_map import Outline
from tests.desk.console.screen import Screen, build_alarm_source

pytestmark = pytest.mark.browser

INCIDENT = "/api/incidents/0-2"
PLACE = Outline("yard", "Reefer Yard", True, [[(0, 0), (300, 0), (300, 300), (0, 300), (0, 0)]])


def count_pages(page, paper):
    return len(re.findall(rb"/Type /Page\b", page.pdf(format=paper)))


def test_long_incident_names_its_place_and_prints_on_one_page(page, start_clear_desk):
    screen = Screen(page, start_clear_desk(outlines=[PLACE]))
    for index in range(40):
        screen.publish(build_alarm_source(x_m=100.0 + 3 * index, last_s=3731 + index))
        if index % 8 == 0:
            text = f"Note {index}\n" + "Team A walks the fence. " * 6
            screen.desk.post_action(f"{INCIDENT}/notes", "Operator 1 " * 7, text=text)
    screen.desk.post_action(f"{INCIDENT}/disposition", disposition="threat")
    screen.publish(build_alarm_source(strength_cps=2000, x_m=30.0, last_s=3790))
    screen.publish()
    expect(screen.headline).to_contain_text("Reefer Yard")
    screen.open_view("report/0-2")
    report = page.locator(".report")
    expect(report.locator("svg.chart")).to_have_count(4)
    for text in ("Reefer Yard", "recorded: Threat", "Note 0", "Note 32", "log index"):
        expect(report).to_contain_text(text)
    assert [count_pages(page, paper) for paper in ("A4", "Letter")] == [1, 1]


def test_report_prints_every_record_in_full(screen):
    screen.publish(build_alarm_source())
    screen.desk.post_action(f"{INCIDENT}/acknowledge")
    screen.desk.post_action(f"{INCIDENT}/disposition", disposition="threat", text="Cesium")
    notes = [f"Note {index}. " + "Team A walks the fence. " * 160 + "End" for index in range(8)]
    for text in notes:
        screen.desk.post_action(f"{INCIDENT}/notes", text=text)
    screen.desk.post_action(f"{INCIDENT}/disposition", disposition="resolved", text="Removed")
    screen.open_view("report/0-2")
    screen.page.emulate_media(media="print")
    expect(screen.page.locator(".report .record p")).to_have_text(["Cesium", *notes, "Removed"])
    assert count_pages(screen.page, "A4") > 1


def test_report_names_the_escalation_and_the_closing(screen):
    screen.publish(build_alarm_source())
    screen.desk.desk.incidents.mark_escalated("0-2")
    expect(screen.headline).to_contain_text("Escalated")
    screen.record_disposition("0-2", "False")
    screen.publish()
    screen.open_view("report/0-2")
    expect(screen.page.locator(".report dt")).to_contain_text(["Escalated", "Closed"])


def test_report_of_a_source_that_moved_and_grew_is_consistent(screen):
    screen.publish(build_alarm_source(radius_m=16, first_s=1000, last_s=1030))
    screen.desk.post_action(f"{INCIDENT}/acknowledge")
    screen.publish(build_alarm_source(strength_cps=40, radius_m=16, x_m=129.0))
    screen.open_view("report/0-2")
    report = screen.page.locator(".report")
    for text in ("The position moved by 29 m", "Moved 29 m", "shaded from the last change"):
        expect(report).to_contain_text(text)
    for item in screen.desk.get_json(f"{INCIDENT}/counts", around="change"):
        assert item["first_s"] < 3700 < 3731 < item["first_s"] + len(item["counts"])
    item = screen.desk.get_json(f"{INCIDENT}/counts")[0]
    distance_m = math.dist((item["x_m"], item["y_m"]), (129, 120))
    legend = report.locator(".chart-legend").first
    expect(legend).to_contain_text(f"{item['detector']} · {distance_m:.0f} m")


@pytest.mark.parametrize("view", ["report/0-2", "handover"])
def test_no_control_opens_a_print_dialog_that_blocks_the_page(screen, view):
    screen.publish(build_alarm_source())
    screen.open_view(view)
    expect(screen.page.locator("#page")).to_contain_text("Ctrl+P")
    expect(screen.page.get_by_role("button", name="Print")).to_have_count(0)


def download_file(screen, label):
    with screen.page.expect_download() as download:
        screen.get_button(label).click()
    return download.value.suggested_filename, download.value.path().read_bytes()


def test_a_finding_outlasts_a_note_and_reaches_the_period_report(screen):
    screen.publish(build_alarm_source())
    screen.open_view("incident/0-2")
    screen.panel.get_by_label("Cause").select_option("medical")
    screen.panel.get_by_label("Nuclide").fill(" I-131 ")
    screen.panel.get_by_label("Dose rate").fill("1,500")
    screen.panel.get_by_label("Note").fill("A taxi")
    screen.get_button("Add note").click()
    expect(screen.panel.locator(".record")).to_have_count(1)
    screen.get_button("Innocent").click()
    expect(screen.toast).to_contain_text('"Dose rate" must be a number')
    screen.panel.get_by_label("Dose rate").fill("0,35")
    screen.record_disposition("0-2", "Innocent")
    expect(screen.panel.locator(".record").last).to_contain_text("(Medical, I-131, 0.35 µSv/h)")
    screen.open_view("history")
    assert b'<td class="text">Medical</td>' in download_file(screen, "Period report (HTML)")[1]
    assert b'"cause","medical","count",1' in download_file(screen, "Period report (CSV)")[1]


def test_an_incomplete_evidence_package_is_saved_and_marked(screen):
    screen.publish(build_alarm_source())
    screen.desk.link.lost_regions.add(0)
    screen.open_view("incident/0-2")
    name, content = download_file(screen, "Evidence package")
    assert (name, content[:2]) == ("incomplete-incident-0-2.zip", b"PK")
    expect(screen.toast).to_contain_text("The package is incomplete")
