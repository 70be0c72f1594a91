"""An acceptance covers the source that its author saw, as she saw it, and no other."""

import math

import pytest
from msgspec.structs import replace

from gammamesh.model.decision import Verdict
from gammamesh.model.reading import NO_READING
from tests.engine.builders.acceptances import accept_source, start_monitor
from tests.engine.synthetic import START_S, SyntheticSite

POINT, ONSET_S = (195.0, 234.0), START_S + 100


@pytest.mark.parametrize("strength_cps", [5, 20])
def test_an_unchanged_source_is_background_until_the_revocation(strength_cps):
    site = SyntheticSite(1200)
    site.add_source(POINT, strength_cps, ONSET_S)
    monitor = start_monitor(site)
    (source,) = monitor.advance(ONSET_S + 300)[-1].sources
    acceptance = accept_source(source, monitor.time_s)
    decisions = [monitor.accept_background(acceptance), *monitor.advance(site.end_s - 1)]
    verdicts = {decision.verdict for decision in decisions}
    assert verdicts == {Verdict.UNDECIDED, Verdict.CLEAR}
    revocation = monitor.accept_background(replace(acceptance, is_revoked=True))
    assert [item.incident for item in revocation.sources] == [source.incident]


@pytest.mark.parametrize("seed", range(3))
def test_a_source_that_arrived_in_a_gap_alarms_although_its_onset_may_be_earlier(seed):
    site, gap_s = SyntheticSite(500, seed), ONSET_S + 100
    site.add_source(POINT, 8, ONSET_S)
    site.add_source(POINT, 40, gap_s + 45)
    counts = site.draw_counts()
    counts[gap_s : gap_s + 60] = NO_READING
    monitor = start_monitor(site, counts)
    (source,) = monitor.advance(gap_s + 35)[-1].sources
    assert monitor.accept_background(accept_source(source, monitor.time_s)).sources == ()
    assert max(item.strength_cps for item in monitor.advance(gap_s + 120)[-1].sources) > 20


def test_a_source_that_has_outgrown_the_seen_estimate_stays_listed_whatever_the_date():
    site = SyntheticSite(500)
    site.add_source(POINT, 8, ONSET_S)
    site.add_source(POINT, 24, ONSET_S + 100)
    monitor = start_monitor(site)
    (seen,) = monitor.advance(ONSET_S + 90)[-1].sources
    monitor.advance(ONSET_S + 200)
    (source,) = monitor.accept_background(accept_source(seen, monitor.time_s)).sources
    assert (source.incident, source.strength_cps > 20) == (seen.incident, True)


def test_a_further_rise_since_the_acceptances_evidence_keeps_the_incident_listed():
    site = SyntheticSite(500)
    site.add_source(POINT, 100, ONSET_S)
    site.add_source((POINT[0] + 5, POINT[1]), 15, ONSET_S + 220)
    monitor = start_monitor(site)
    acceptance = accept_source(*monitor.advance(ONSET_S + 200)[-1].sources, monitor.time_s)
    monitor.advance(ONSET_S + 280)
    (source,) = monitor.accept_background(acceptance).sources
    assert source.risen_s > acceptance.time_s


def test_the_acceptance_of_an_unverified_circle_ends_no_incident():
    site = SyntheticSite(300)
    site.add_source(POINT, 40, ONSET_S)
    monitor = start_monitor(site)
    (source,) = monitor.advance(ONSET_S + 100)[-1].sources
    acceptance = replace(accept_source(source, monitor.time_s), incidents=(), max_strength_cps=0.0)
    (listed,) = monitor.accept_background(acceptance).sources
    assert listed.incident == source.incident


def test_an_equal_incident_in_the_circle_stays_listed():
    site = SyntheticSite(500)
    site.add_source(POINT, 10, ONSET_S)
    site.add_source((100, 100), 10, ONSET_S + 100)
    monitor = start_monitor(site)
    sources = monitor.advance(ONSET_S + 300)[-1].sources
    first, second = sorted(sources, key=lambda item: math.dist(POINT, (item.x_m, item.y_m)))
    acceptance = replace(accept_source(first, monitor.time_s), radius_m=200.0)
    (listed,) = monitor.accept_background(acceptance).sources
    assert listed.incident == second.incident
