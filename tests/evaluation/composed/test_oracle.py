"""The oracle finds a plain threat, and gains nothing from what no engine can know."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from gammamesh.evaluation.composed.campaigns import GROUND_TRUTHS, compose_scenario
from gammamesh.evaluation.composed.oracle import measure_oracle
from gammamesh.evaluation.composed.results import Findings
from gammamesh.simulator.composed.composer import FOREVER_S, Composer
from gammamesh.simulator.composed.events import Emitter, FaultKind
from gammamesh.simulator.composed.sites import SiteLayout, draw_single_region_site

CENTER_M, ONSET_S = (234.0, 234.0), 2000


def measure_delays(scenarios, ground_truth="composed"):
    findings = Findings()
    for scenario in scenarios:
        measure_oracle("test", scenario, GROUND_TRUTHS[ground_truth], findings)
    return np.array([delay_s or np.inf for delay_s in findings.samples["delay (s): test"]])


def compose_sites(strength_cps, add_events=lambda composer: None):
    for seed in range(10):
        generator = np.random.default_rng(seed)
        composer = Composer(generator, draw_single_region_site(generator))
        composer.add_emitter("threat", CENTER_M, strength_cps, ONSET_S)
        add_events(composer)
        yield composer.build_scenario(ONSET_S + 200)


@pytest.mark.parametrize("ground_truth", GROUND_TRUTHS)
def test_lone_target_takes_as_long_as_counting_statistics_need(ground_truth):
    assert 20 <= np.median(measure_delays(compose_sites(3.5), ground_truth)) <= 70


@pytest.mark.parametrize("ground_truth", GROUND_TRUTHS)
@pytest.mark.parametrize("kind", ["interacting", "beside-mover"])
def test_neighbors_alone_raise_no_alarm(kind, ground_truth):
    def remove_threats(scenario):
        events = [
            replace(e, strength_cps=1e-6) if isinstance(e, Emitter) and not e.is_neighbor else e
            for e in scenario.events
        ]
        return dataclasses.replace(scenario, events=tuple(events))

    scenarios = [compose_scenario(kind, SiteLayout.GRID, seed) for seed in (0, 1, 5, 7, 9, 21)]
    assert np.isinf(measure_delays(map(remove_threats, scenarios), ground_truth)).all()


def test_one_counter_that_steps_is_not_corroborated():
    def add_step(composer):
        composer.add_fault(FaultKind.STEP_UP, CENTER_M, ONSET_S, FOREVER_S)

    assert np.isinf(measure_delays(compose_sites(1e-6, add_step))).all()


def test_strong_neighbor_masks_a_threat_only_until_its_scatter_is_learned():
    def measure_beside_hotspot(first_s):
        def add_hotspot(composer):
            composer.add_emitter("hotspot", (334.0, 234.0), 500, first_s, is_neighbor=True)

        return measure_delays(compose_sites(7, add_hotspot))

    assert np.isfinite(measure_beside_hotspot(ONSET_S)).sum() <= 3
    assert np.isfinite(measure_beside_hotspot(ONSET_S - 190)).sum() >= 8
