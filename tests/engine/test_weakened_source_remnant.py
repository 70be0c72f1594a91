"""What is left of a source that weakens beside one detector is no fault of that detector."""

import pytest

from gammamesh.evaluation.composed.campaigns import run_seed
from gammamesh.simulator.composed.sites import SiteLayout
from tests.engine.builders.companions import compute_excess
from tests.engine.synthetic import START_S, SyntheticSite, build_layout

ARRIVAL_S, CHANGE_S = START_S + 20, START_S + 220


@pytest.mark.parametrize(
    ("ground_truth", "layout", "seed"),
    [("composed", "grid", 5_020_205), ("fixed", "harbor", 5_020_185)],
)
def test_a_source_that_weakens_beside_one_detector_stays_listed(ground_truth, layout, seed):
    findings = run_seed("interacting", ground_truth, SiteLayout(layout), seed)[0].findings
    assert findings.tallies["missed: interacting"][0] == 0


def test_a_healthy_detector_beside_a_weakened_source_is_not_named_faulty():
    """The source falls from 80 to 4.5 cps, within 15 m of the central detector."""
    seed = 5_590_100
    site = SyntheticSite(500, seed, build_layout(7, seed=seed))
    point = site.points[24] + site.generator.uniform(-10, 10, 2)
    unit_excess = compute_excess(site, point, 1, 0.1)
    site.rates[ARRIVAL_S:CHANGE_S] += 80 * unit_excess
    site.rates[CHANGE_S:] += 4.5 * unit_excess
    monitor, decisions = site.replay()
    assert len(decisions[-1].sources) == 1
    assert monitor.get_health().detector_faults == ()
