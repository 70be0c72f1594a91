"""A late reading withholds `clear` only while its page lacks readings that can hide a source."""

import numpy as np
import pytest
from msgspec.structs import replace

from gammamesh.model.decision import Cause, Verdict
from gammamesh.model.reading import NO_READING
from tests.engine.synthetic import START_S, SyntheticSite, build_layout, get_standing_decision

FIRST_S, END_S = START_S + 252, START_S + 284
"""One page."""
LATE_TIMES_S = END_S + 30, END_S + 40


def replay_with_late_readings(site, counts):
    """Return the decisions. One reading of the page arrives at each of LATE_TIMES_S."""
    monitor, decisions = site.create_monitor(counts), []
    late_slots = np.flatnonzero(counts[FIRST_S] >= 0)[: len(LATE_TIMES_S)]
    timely = counts.copy()
    timely[FIRST_S, late_slots] = NO_READING
    monitor.add_counts(START_S, timely[START_S:])
    for slot, time_s in zip(late_slots, LATE_TIMES_S, strict=True):
        decisions += monitor.advance(time_s)
        monitor.add_readings(np.array([slot]), np.array([FIRST_S]), counts[FIRST_S, [slot]])
    return decisions + monitor.advance(site.end_s - 1)


def assert_stays_clear(decisions):
    assert get_standing_decision(decisions, FIRST_S).verdict is Verdict.CLEAR
    assert {item.verdict for item in decisions if item.time_s >= FIRST_S} <= {Verdict.CLEAR}


@pytest.mark.parametrize("missing_fraction", [0.005, 0.1])
def test_scattered_losses_do_not_withhold_clear(missing_fraction):
    site = SyntheticSite(400)
    counts = site.draw_counts()
    counts[site.generator.random(counts.shape) < missing_fraction] = NO_READING
    assert_stays_clear(replay_with_late_readings(site, counts))


def test_one_detector_that_lacks_a_run_does_not_withhold_clear():
    site = SyntheticSite(400)
    counts = site.draw_counts()
    counts[FIRST_S + 4 : FIRST_S + 18, 44] = NO_READING
    assert_stays_clear(replay_with_late_readings(site, counts))


def test_lost_seconds_of_the_halo_do_not_withhold_clear():
    layout = build_layout()
    specs = [replace(spec, region=int(slot >= 80)) for slot, spec in enumerate(layout.detectors)]
    layout = replace(layout, detectors=tuple(specs), bounds_m=(0.0, 0.0, 312.0, 390.0))
    site = SyntheticSite(400, layout=layout)
    counts = site.draw_counts()
    counts[FIRST_S + 4 : FIRST_S + 8, 80:] = NO_READING
    assert_stays_clear(replay_with_late_readings(site, counts))


@pytest.mark.parametrize(
    ("slots", "length_s"), [([44, 45], 12), ([44, 45, 54], 12), ([44, 45, 54], 5), (slice(None), 2)]
)
def test_adjacent_detectors_that_lack_the_same_seconds_withhold_clear(slots, length_s):
    """They lack only a small part of the page."""
    site = SyntheticSite(400)
    counts = site.draw_counts()
    counts[FIRST_S + 4 : FIRST_S + 4 + length_s, slots] = NO_READING
    decisions = replay_with_late_readings(site, counts)
    assert get_standing_decision(decisions, LATE_TIMES_S[0]).verdict is Verdict.CLEAR
    assert get_standing_decision(decisions, LATE_TIMES_S[0] + 1).cause is Cause.OUTAGE
    assert decisions[-1].verdict is Verdict.CLEAR
