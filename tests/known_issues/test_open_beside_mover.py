"""Open issues with a target source that arrives beside a moving one."""

import pytest

from gammamesh.evaluation.composed.campaigns import run_seed
from gammamesh.simulator.composed.sites import SiteLayout

pytestmark = pytest.mark.xfail(raises=AssertionError, reason="journal/moving-sources.md")


def get_event_count(seed, metric):
    """Return the event count of `metric`. A seed that does not measure it raises KeyError."""
    findings = run_seed("beside-mover", "composed", SiteLayout.GRID, seed)[0].findings
    return findings.tallies[f"{metric}: mover"][0]


def test_a_target_source_beside_a_walking_patient_of_200_cps_alarms_within_90_s():
    """She passes at 70 m. The oracle alarms after 18 s."""
    assert get_event_count(5_590_114, "alarm in 90 s and 25 m") == 1


def test_a_target_source_beside_faint_cargo_has_its_own_id():
    """The cargo has 4 cps, and parks 40 m away."""
    assert get_event_count(5_590_092, "id shared with another source") == 0
