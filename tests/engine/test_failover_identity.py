"""Incident identity after a change of leader, and beside a region without a majority."""

import pytest

from tests.engine.border_restart import SITE_LAYOUT, replay_with_stop
from tests.engine.synthetic import START_S, SyntheticSite


@pytest.mark.parametrize("is_neighbor_stopped", [False, True])
def test_a_new_source_does_not_take_the_id_of_a_stopped_neighbor(is_neighbor_stopped):
    site, stop_s = SyntheticSite(120, 0, SITE_LAYOUT), START_S + 28
    site.add_source((90.0, 165.0), 15.0, START_S + 20)
    site.add_source((240.0, 165.0), 15.0, START_S + 54)
    first, sources = replay_with_stop(site, stop_s, is_neighbor_stopped=is_neighbor_stopped)
    (second,) = sources
    assert second.incident != first.incident
