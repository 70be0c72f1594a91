"""The isotope class in the console."""

import re

import pytest
from playwright.sync_api import expect

from tests.desk.console.screen import Screen
from tests.desk.spectrometers import CAESIUM, SpectrometerSite

pytestmark = pytest.mark.browser


def test_class_is_shown_with_its_plot_and_can_be_required(page, create_desk):
    site = SpectrometerSite(create_desk)
    site.publish_alarm(site.plant_source(CAESIUM, 60))
    site.wait_for_class(lambda found: found["class"] == "industrial")
    screen = Screen(page, site.desk)
    expect(screen.get_card("0-1")).to_contain_text("Class: Industrial: Cs-137")
    expect(screen.get_card("0-1")).to_contain_text("µSv/h at detector")
    expect(screen.get_card("0-1")).to_contain_text(re.compile("; as of .+ ago"))
    for view in "incident/0-1", "report/0-1":
        screen.open_view(view)
        expect(page.get_by_role("img", name="Counts above the background")).to_be_visible()
    screen.open_view("register/0-1")
    page.get_by_label("Name").first.fill("Fertilizer lane")
    page.get_by_label("Isotope class").select_option("norm")
    screen.get_button("Register").click()
    expect(page.get_by_text("not NORM, as registered for Fertilizer lane").first).to_be_visible()
