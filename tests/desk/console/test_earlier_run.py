"""The dates of a run that ended before this desk's clock started."""

import time

import pytest

from gammamesh.runtime.clock import SiteClock
from tests.desk.chromium import open_console
from tests.desk.scripted_desk import CREDENTIALS

pytestmark = pytest.mark.browser


def test_the_browser_dates_an_earlier_run_by_its_own_clock(page, create_desk):
    clock = SiteClock(1.0, 3800.0, time.time(), SiteClock(2.0, 3000.0, 1_700_000_000.0))
    open_console(page, create_desk(clock=clock).start().url, CREDENTIALS.operator_token)
    script = """async (timesS) => {
      const { convertSiteTime } = await import(
        new URL("state.js", document.querySelector("script[type=module]").src));
      return timesS.map((timeS) => convertSiteTime(timeS));
    }"""
    expected = [1_700_000_350, clock.unix_origin_s + 100]
    assert page.evaluate(script, [3700, 3900]) == pytest.approx(expected, abs=1)
