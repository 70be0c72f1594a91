"""No `clear` over the excess that a container leaves of a source."""

import numpy as np
import pytest

from gammamesh.model.decision import Verdict
from tests.engine.builders.verified_history import assert_never_clear
from tests.engine.synthetic import START_S, SyntheticSite, get_standing_decision

ONSET_S = START_S + 400
BELOW_THRESHOLD = pytest.mark.xfail(
    reason="journal/bug-container-cancels-nearest-detectors.md", raises=AssertionError
)


@pytest.mark.parametrize(
    "seed",
    [0, 1, 6, 10, pytest.param(5, marks=BELOW_THRESHOLD), pytest.param(11, marks=BELOW_THRESHOLD)],
)
def test_a_source_that_is_cancelled_at_its_nearest_detector_is_never_cleared(seed):
    site = SyntheticSite(1300, seed)
    site.add_source(site.points[44] + (7, 7), 3.5, ONSET_S)
    site.rates[:, 44] = site.background_cps[44]
    _, decisions = site.replay()
    assert get_standing_decision(decisions, ONSET_S).verdict is Verdict.CLEAR
    assert_never_clear(decisions, ONSET_S + 180)


def test_a_tide_along_the_edge_rarely_withholds_clear():
    site = SyntheticSite(5400)
    phases = 2 * np.pi * np.arange(site.end_s)[:, None] / 44_700
    site.rates *= 1 + 0.1 * np.exp((20 - site.points[:, 1]) / 40) * np.sin(phases)
    _, decisions = site.replay()
    times_s = range(ONSET_S, site.end_s, 10)
    verdicts = [get_standing_decision(decisions, time_s).verdict for time_s in times_s]
    assert verdicts.count(Verdict.CLEAR) >= 0.9 * len(verdicts)
