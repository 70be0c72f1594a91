"""A source that stands during the calibration is a located item, and ordinary siting is not."""

import pytest
from msgspec.structs import replace

from gammamesh.engine import RegionMonitor
from gammamesh.engine.state.codec import decode_state
from gammamesh.model.decision import Acceptance, Verdict
from tests.engine.builders.calibration_peaks import POINT, assert_listed
from tests.engine.synthetic import CONFIG, START_S, SyntheticSite


@pytest.mark.parametrize("is_compact", [False, True])
def test_the_item_outlasts_a_restart_and_ends_with_a_survey(is_compact):
    site = SyntheticSite(4000)
    site.add_source(POINT, 35, 0)
    counts, restart_s = site.draw_counts(), START_S + 3000
    monitor = site.create_monitor(counts)
    assert not decode_state(monitor.export_state()).site_memory.calibration_peaks, "as released"
    monitor.add_counts(START_S, counts[START_S:restart_s])
    last = monitor.advance(restart_s - 1)[-1]
    assert_listed(last)
    state = monitor.export_compact_state() if is_compact else monitor.export_state()
    monitor = RegionMonitor(site.layout, CONFIG, state)
    monitor.apply_decision(last)
    monitor.add_counts(monitor.resume_s, counts[monitor.resume_s :])
    decisions = [last, *monitor.advance(restart_s + 300)]
    assert Verdict.CLEAR not in {decision.verdict for decision in decisions}
    assert decisions[-1].unverified == last.unverified

    acceptance = Acceptance(key=1, x_m=POINT[0], y_m=POINT[1], radius_m=25, time_s=monitor.time_s)
    monitor.accept_background(acceptance)
    assert monitor.advance(restart_s + 600)[-1].verdict is Verdict.CLEAR
    monitor.accept_background(replace(acceptance, is_revoked=True))
    assert_listed(monitor.advance(site.end_s - 1)[-1])
