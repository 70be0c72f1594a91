"""A faint source is found in another one's counts, and nothing else there passes for a source."""

import pytest

from gammamesh.evaluation.composed.campaigns import run_seed
from gammamesh.simulator.composed.sites import SiteLayout

SEEDS = {
    "after_a_removal_that_first_fits_a_stack": ("composed", "grid", 5_001_207),
    "after_a_removal_from_high_counters": ("composed", "harbor", 5_001_227),
    "one_of_a_pair_that_fits_a_shielded_source": ("fixed", "grid", 5_001_103),
    "before_a_strong_one_until_its_counts_expire": ("composed", "grid", 5_001_031),
    "in_a_gap_until_its_counts_have_expired": ("fixed", "grid", 5_001_234),
    "beside_a_strong_one_that_a_vehicle_shades": ("fixed", "harbor", 5_001_321),
}


@pytest.mark.parametrize("name", SEEDS)
def test_a_masked_source_is_listed_without_a_wrong_incident(name):
    ground_truth, layout, seed = SEEDS[name]
    findings = run_seed("interacting", ground_truth, SiteLayout(layout), seed)[0].findings
    assert findings.tallies["missed: interacting"][0] == 0
    assert findings.tallies["trials with a wrong incident: interacting"][0] == 0
