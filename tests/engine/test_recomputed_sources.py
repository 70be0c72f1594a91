"""An audit recomputes each source of an intact alarm without a mismatch."""

import math

import numpy as np
from msgspec.structs import replace

from gammamesh.audit.verification import list_source_mismatches
from gammamesh.engine import recompute_sources
from gammamesh.model.citations import attach_citations, find_citation
from tests.engine.synthetic import CONFIG, START_S, SyntheticSite


def test_a_later_source_is_not_subtracted_from_the_readings_before_its_onset():
    site = SyntheticSite(200, 13)
    site.add_source((272, 270), 50.0, START_S + 120)
    site.add_source((266, 345), 125.0, START_S + 186)
    counts = site.draw_counts()
    alarm = site.replay(counts)[1][-1]
    readings = [(slot, time_s, count) for (time_s, slot), count in np.ndenumerate(counts)]
    fits = recompute_sources(site.layout, CONFIG, alarm, readings, None)
    assert len(fits) == 2
    assert list_source_mismatches(alarm.sources[0], fits[0]) == []


def list_mismatches_without_other_sources(*points, shift_m=0.0):
    """Audit the source at the first of `points`, as if its alarm listed no other."""
    site = SyntheticSite(200, 7033)
    for point, strength_cps in zip(points, (12, 25), strict=False):
        site.add_source(point, strength_cps, START_S + 100)
    counts = site.draw_counts()
    alarm = site.replay(counts)[1][-1]
    source = min(alarm.sources, key=lambda item: math.dist((item.x_m, item.y_m), points[0]))
    citation = find_citation(alarm, source.incident)
    unlisted = [item for item in alarm.sources if item is not source]
    source = replace(source, x_m=source.x_m + shift_m)
    alarm = attach_citations(replace(alarm, sources=(source,)), [citation])
    readings = [(slot, time_s, count) for (time_s, slot), count in np.ndenumerate(counts)]
    (fit,) = recompute_sources(site.layout, CONFIG, alarm, readings, None, unlisted)
    return list_source_mismatches(source, fit)


def test_a_source_that_a_neighbor_lists_is_not_taken_for_rain():
    assert list_mismatches_without_other_sources((165, 134), (163, 10)) == []


def test_a_misplaced_source_is_not_excused_by_an_unlisted_one():
    assert "location" in list_mismatches_without_other_sources((165, 134), shift_m=70.0)[0]
