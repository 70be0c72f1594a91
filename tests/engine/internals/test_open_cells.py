"""A cell that `clear` does not wait for is waived only while the counts do not favor a source."""

import numpy as np
import pytest

from gammamesh.engine.verdict.excesses import EXCESS_PERIOD_S, ExcessTest
from gammamesh.model.decision import Verdict
from tests.engine.synthetic import SyntheticSite


@pytest.mark.parametrize(("nats", "verdict"), [(-1.0, Verdict.CLEAR), (1.0, Verdict.UNDECIDED)])
def test_evidence_in_a_waived_cell_withholds_clear(monkeypatch, nats, verdict):
    site = SyntheticSite(600)
    monitor, decisions = site.replay()
    assert decisions[-1].verdict is Verdict.CLEAR
    verifier = monitor.review.verifier
    is_waived = verifier.classes.is_observed & ~verifier.classes.is_required
    assert is_waived.any()
    monitor._state.untested_cells = is_waived
    result = np.full((1, len(is_waived)), nats), np.zeros(1, np.int64)
    monkeypatch.setattr(ExcessTest, "compare_cells", lambda *_: result)
    monitor.add_counts(site.end_s, site.draw_counts()[:EXCESS_PERIOD_S])
    decisions += monitor.advance(site.end_s + EXCESS_PERIOD_S - 1)
    assert decisions[-1].verdict is verdict
