"""A cell that `clear` does not wait for is waived only while the counts do not favor a source."""

import numpy as np
import pytest

from gammamesh.engine.background.history import Fit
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


@pytest.mark.parametrize(
    ("cell_count", "nats", "is_withholding"),
    [(5, 0.5, False), (5, 1.9, True), (10, -0.3, False), (160, -0.3, True), (160, -4.0, False)],
)
def test_in_rain_the_summed_odds_of_the_waived_cells_withhold_clear(
    monkeypatch, cell_count, nats, is_withholding
):
    """The site has 1,600 cells, so their likelihood ratios may sum to 24."""
    monitor, _ = SyntheticSite(600).replay()
    verifier = monitor.review.verifier
    is_waived = verifier.classes.is_observed & (verifier.classes.is_observed.cumsum() <= cell_count)
    verifier.classes.is_required = ~is_waived
    monitor._state.untested_cells = is_waived
    result = np.full((1, len(is_waived)), nats), np.zeros(1, np.int64)
    monkeypatch.setattr(ExcessTest, "compare_cells", lambda *_: result)
    monkeypatch.setattr(Fit, "get_wetness", lambda _: 0.2)
    verifier._open_cells._test_cells(monitor.review.fit, verifier.classes)
    assert verifier._open_cells.is_withholding == is_withholding
