"""A track is tested again against the sources, known or not, whose fringe it may be."""

import math

import pytest
from msgspec.structs import replace

from gammamesh.engine import Geometry
from gammamesh.engine.detection.fit import Estimate
from gammamesh.engine.incidents.evidence import convert_to_source
from gammamesh.engine.incidents.neighbors import Neighbors
from gammamesh.engine.state.structures import build_empty_state
from gammamesh.model.decision import Decision, Reason, Verdict
from gammamesh.model.neighbor_context import NeighborContext
from tests.engine.builders.companions import (
    DISTANT,
    ONSET_S,
    add_target,
    compute_excess,
    create_site,
)
from tests.engine.synthetic import CONFIG, START_S, build_layout


def build_source(incident, point, strength_cps, first_s, last_s):
    estimate = Estimate(point, 8.0, strength_cps, 0.1, 50.0, 0.005)
    return convert_to_source(estimate, incident, first_s, last_s)


def list_open_sources(site, counts, logged, reports):
    """Return the sources 50 s after a leader change, whose log lists `logged` at 40 s of age."""
    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, counts[START_S:])
    monitor.advance_as_follower(ONSET_S - 1)
    decision = Decision(
        region=0,
        sequence=1,
        time_s=ONSET_S + 40,
        verdict=Verdict.ALARM,
        reason=Reason.THRESHOLD_CROSSED,
        covered_fraction=1.0,
        slow_fraction=0.0,
        blind_fraction=0.0,
        sources=(logged,),
    )
    monitor.apply_decision(decision)
    monitor.observe_neighbor(1, reports, ONSET_S + 40)
    monitor.advance_as_follower(ONSET_S + 40)
    last = [decision, *monitor.advance(ONSET_S + 90)][-1]
    return last.sources


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("is_real", [False, True])
@pytest.mark.parametrize(
    ("x_m", "strength_cps", "is_reported"), [(60, 10_000, True), (140, 4000, False)]
)
def test_an_incident_in_a_fringe_is_kept_only_if_its_counts_rose_earlier(
    seed, is_real, x_m, strength_cps, is_reported
):
    site = create_site(seed)
    site.layout = replace(site.layout, neighbors=(1,))
    site.rates[ONSET_S:] += compute_excess(site, DISTANT, strength_cps)
    point = tuple(add_target(site, (x_m, 220), ONSET_S - 100 if is_real else site.end_s))
    logged = build_source("0-1", point, 3.5, ONSET_S - 100, ONSET_S + 40)
    reports = (build_source("1-1", DISTANT, strength_cps, ONSET_S, ONSET_S + 30),) * is_reported
    sources = list_open_sources(site, site.draw_counts(), logged, reports)
    assert [
        source.incident
        for source in sources
        if is_reported or math.dist((source.x_m, source.y_m), point) < 100
    ] == ["0-1"] * is_real


def test_strong_and_nearby_sources_are_relayed_one_border_further_and_withdrawn():
    layout = build_layout()
    middle, far = (
        Neighbors(
            replace(layout, region=region, neighbors=neighbors),
            Geometry(layout, CONFIG),
            build_empty_state(100, 60),
        )
        for region, neighbors in ((1, (0, 2)), (2, (1,)))
    )
    strong, weak = (build_source(f"0-{cps}", (-200.0, 9.0), cps, 10, 50) for cps in (5000, 5))
    near = build_source("0-1", (-20.0, 9.0), 5, 10, 50)
    for sources, expected in (((strong, weak, near), (strong, near)), ((), ())):
        middle.queue_report(0, sources, 0)
        middle.queue_report(2, (build_source("2-1", (900.0, 9.0), 5000, 10, 50),), 0)
        assert far.queue_context(1, middle.build_context(), 0)
        far.dequeue_due_reports()
        assert far.reports == {0: expected}
        assert far.build_context() == NeighborContext()
