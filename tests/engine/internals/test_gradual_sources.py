"""Sources that grow or decay without a step, and the slow changes that are no source."""

import pytest

from gammamesh.engine import RegionMonitor
from gammamesh.engine.state.codec import decode_state, encode_state
from tests.engine.builders.false_clears import assert_located
from tests.engine.builders.gradual_sources import (
    HOUR_S,
    ONSET_S,
    POINT,
    add_course,
    build_site,
    run_until,
)
from tests.engine.builders.verified_history import assert_never_clear
from tests.engine.synthetic import CONFIG


@pytest.mark.parametrize("state", ["running", "compact", "earlier release"])
def test_a_source_that_grows_over_a_day_is_located_and_never_cleared(state):
    site = build_site(24)
    add_course(site, (0, 24), (0, 4.5))
    counts = site.draw_counts()
    monitor = site.create_monitor(counts)
    decisions = run_until(
        monitor, counts, ONSET_S + (2 if state == "earlier release" else 10) * HOUR_S
    )
    if state != "running":
        stored = decode_state(monitor.export_compact_state())
        if state == "earlier release":
            stored.long_term_rates = None
        monitor = RegionMonitor(site.layout, CONFIG, encode_state(stored))
        monitor.apply_decision(decisions[-1])
    decisions += run_until(monitor, counts, site.end_s)
    assert_never_clear(decisions, ONSET_S + round(24 * HOUR_S * 3.5 / 4.5))
    assert_located(decisions[-1], POINT)
