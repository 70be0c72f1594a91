"""Known issue: "Not seen since" gives the time of the decision, not of the last evidence."""

import time

import pytest
from playwright.sync_api import expect

from tests.desk.console.screen import build_alarm_source

pytestmark = pytest.mark.browser

XFAIL = pytest.mark.xfail(reason="the notice shows `updated_at`", raises=AssertionError)


@pytest.mark.parametrize("delay_s", [0, pytest.param(62, marks=XFAIL)])
def test_not_seen_since_is_the_time_of_the_last_evidence(screen, delay_s):
    clock = screen.desk.clock
    now_s = int(clock.read_site_time())
    screen.publish(build_alarm_source(first_s=now_s - 100, last_s=now_s - delay_s))
    screen.publish(time_s=now_s)
    screen.open_view("incident/0-2")
    notice = screen.panel.get_by_text("Not seen since")
    expect(notice).to_be_visible()
    last_seen_at = clock.convert_site_time(now_s - delay_s)
    expected = [time.strftime("%H:%M:%S", time.localtime(last_seen_at + s)) for s in range(-1, 50)]
    text = notice.inner_text()
    assert any(item in text for item in expected), text
