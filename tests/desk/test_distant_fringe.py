"""A very strong source is one incident at the desk, whichever regions alarm on its fringe."""

import numpy as np
import pytest
from msgspec.structs import replace

from gammamesh.model.config.planner import PlannerConfig
from gammamesh.model.reading import NO_READING
from gammamesh.model.site import Site
from gammamesh.planning.topology.regions import plan_regions
from gammamesh.replay.network import OfflineNetwork, calibrate_regions
from tests.desk.virtual_desk import VirtualDesk
from tests.engine.builders.companions import compute_excess
from tests.engine.synthetic import CONFIG, START_S, SyntheticSite

ONSET_S = START_S + 200
REGION_SIZE_M = 6 * 39.0


def create_region_row(seed):
    """Return a site and its layouts: regions 0 to 3 in a row, each of 6 by 6 detectors."""
    points = (np.indices((24, 6)).reshape(2, -1).T + 0.5) * 39
    points += np.random.default_rng(seed).uniform(-9, 9, points.shape)
    indexes = range(len(points))
    site = Site(tuple(f"d{index}" for index in indexes), *points.T, np.full(len(points), 4.0))
    layouts = plan_regions(site, PlannerConfig(detectors_per_region=36))
    if [layout.neighbors for layout in layouts] != [(1,), (0, 2), (1, 3), (2,)]:
        pytest.fail("precondition not satisfied: the 4 regions form a row")
    specs = tuple(site.build_spec(index, index, 0) for index in indexes)
    return SyntheticSite(500, seed, replace(layouts[0], detectors=specs)), layouts


def replay_arrival_in_outage(seed, source_region, strength_cps):
    """Return all decisions for a source that arrives while region 2 has no readings for 120 s."""
    site, layouts = create_region_row(seed)
    point = (source_region + 1) * REGION_SIZE_M - 50, REGION_SIZE_M / 2
    site.rates[ONSET_S:] += compute_excess(site, point, strength_cps)
    counts = site.draw_counts()
    silent_indexes = [spec.index for spec in layouts[2].detectors if spec.region == 2]
    counts[ONSET_S - 20 : ONSET_S + 100, silent_indexes] = NO_READING
    network = OfflineNetwork(layouts, CONFIG, calibrate_regions(layouts, CONFIG, counts[:START_S]))
    return network.process_counts(START_S, counts[START_S:])


@pytest.mark.parametrize("source_region", [1, 0], ids=["two borders", "three borders"])
def test_a_fringe_beyond_a_silent_region_is_no_second_incident(clock, source_region):
    states = []
    for seed, strength_cps in (0, 100_000), (2, 100_000), (2, 1_000_000):
        desk = VirtualDesk(clock)
        for decision in replay_arrival_in_outage(seed, source_region, strength_cps):
            clock.time_s = decision.time_s
            desk.receive(decision)
        desk.update()
        states.append(
            sorted(incident.state for incident in desk.projection.open_incidents.values())
        )
    assert states == [["active"]] * 3
