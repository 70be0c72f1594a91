"""On the working port, the misfit of a strong source's path can stand as a source."""

import dataclasses

from gammamesh.evaluation.composed.campaigns import GROUND_TRUTHS, compose_scenario
from gammamesh.evaluation.composed.crowded_sites import Mistake, measure_crowded_site
from gammamesh.evaluation.composed.results import Findings
from gammamesh.evaluation.composed.runner import run_scenario
from gammamesh.evaluation.composed.timeline import Timeline
from gammamesh.simulator.composed.sites import SiteLayout


def test_a_patient_who_stops_beside_cargo_leaves_no_wrong_incident():
    """From 2,064 s on, 13 cps fit the counts 50 m from a patient of 89 cps and cargo of 33 cps."""
    scenario = compose_scenario("working-port", SiteLayout("harbor"), 5_060_019)
    scenario, findings = dataclasses.replace(scenario, end_s=2100), Findings()
    trace = run_scenario(scenario, GROUND_TRUTHS["fixed"])
    measure_crowded_site("port", Timeline(scenario, trace), findings)
    metrics = {violation.metric for violation in findings.violations}
    assert metrics.isdisjoint(f"{mistake}: port" for mistake in Mistake)
