"""What a region suspects is shown beside its alarm."""

import pytest
from playwright.sync_api import expect

from gammamesh.model.decision import Cause, UnverifiedItem
from tests.desk.console.screen import Screen, build_alarm_source

pytestmark = pytest.mark.browser


def test_a_suspect_and_a_circle_are_shown_beside_an_alarm(page, start_clear_desk):
    page.add_init_script(
        """window.labels = new Set();
        const fillText = CanvasRenderingContext2D.prototype.fillText;
        CanvasRenderingContext2D.prototype.fillText = function (text, ...rest) {
          window.labels.add(text);
          fillText.call(this, text, ...rest);
        };"""
    )
    screen = Screen(page, start_clear_desk())
    item = UnverifiedItem(x_m=80, y_m=300, radius_m=58, since_s=3700, cause=Cause.POSSIBLE_SOURCE)
    source = build_alarm_source(x_m=200.0, y_m=200.0)
    screen.publish(source, suspect_m=(300.0, 80.0), unverified=(item,))
    expect(screen.panel.locator(".card.unverified")).to_have_count(1)
    status = screen.desk.get_json("/api/regions")[0]
    assert (status["verdict"], status["suspect_m"]) == ("alarm", [300, 80])
    page.wait_for_function("labels.has('suspect') && labels.has('unverified')")
