"""Known issues: wrong verdicts after a restart, after an outage and with faulty counters."""

import math

import numpy as np
import pytest

from tests.engine.synthetic import (
    START_S,
    SyntheticSite,
    find_first_alarm,
    list_incidents,
)

ONSET_S = START_S + 200


def mark_known_issue(reason):
    return pytest.mark.xfail(reason=reason, raises=AssertionError)


@mark_known_issue("one second of wrapped counts can fit a located source")
def test_the_first_estimate_from_wrapped_counters_holds_the_source():
    site = SyntheticSite(330, seed=3300000)
    point = np.random.default_rng(3300000).uniform(60, 330, 2)
    site.add_source(point, 70_000, ONSET_S)
    (source,) = find_first_alarm(site.replay(site.draw_counts() % 256)[1]).sources
    assert math.dist((source.x_m, source.y_m), point) < source.radius_m


GHOSTS = mark_known_issue("its wrapped readings fit faint sources after it has left")


@pytest.mark.parametrize("seed", [0, 1, 3, pytest.param(5900031, marks=GHOSTS)])
def test_no_second_incident_follows_a_source_that_wrapped_every_counter(seed):
    site = SyntheticSite(500, seed)
    site.add_source((195, 195), 70_000, START_S + 100, START_S + 220)
    assert len(list_incidents(site.replay(site.draw_counts() % 256)[1])) == 1
