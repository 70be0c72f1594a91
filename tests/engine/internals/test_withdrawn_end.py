"""An end that later counts refute is withdrawn."""

import math
from functools import partial
from unittest.mock import Mock

import numpy as np
import pytest

from gammamesh.engine.background.history import Fit
from gammamesh.engine.tracking import track_reviewer
from gammamesh.engine.tracking.source_changes import ChangeTest
from gammamesh.model.decision import Reason, Verdict
from tests.engine.builders.absence import POINT, REMOVAL_S, build_site
from tests.engine.synthetic import list_incidents


@pytest.mark.parametrize("seed", [36, 38])
def test_a_source_whose_end_rain_feigns_is_undecided_and_regains_its_incident(seed, monkeypatch):
    """On these seeds the odds favor an end for some minutes. The scene's veto is disabled."""
    monkeypatch.setattr(track_reviewer, "SCENE_ODDS", -math.inf)
    _, decisions = build_site(seed, None, duration_s=2400).replay()
    later = [d for d in decisions if d.time_s > REMOVAL_S and not d.sources]
    assert later[0].reason is Reason.SIGNAL_LOST
    for decision in later[1:]:
        assert decision.verdict is Verdict.UNDECIDED
        points = [(item.x_m, item.y_m) for item in decision.unverified]
        points += filter(None, [decision.suspect_m])
        assert min(math.dist(point, POINT) for point in points) < 30
    assert decisions[-1].verdict is Verdict.ALARM
    assert len(list_incidents(decisions)) == 1


def test_an_end_after_the_last_scored_second_is_not_refuted():
    """A follower can hold the log's end of a source before it has scored that second."""
    fit = Mock(edges_s=np.array([0, 32, 64]), end_s=64, outputs=np.zeros((2, 8, 4)))
    fit.find_bin = partial(Fit.find_bin, fit)
    assert not ChangeTest.is_present(Mock(), Mock(), Mock(start=(0, 1), end=(60, 65)), fit)
