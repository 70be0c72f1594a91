"""An acceptance covers the source that its author saw, as she saw it, and no other."""

import numpy as np
import pytest
from msgspec.structs import replace

from gammamesh.engine.incidents.evidence import convert_to_source
from gammamesh.engine.state.structures import build_empty_state
from gammamesh.model.neighbor_context import NeighborContext
from tests.engine.builders.acceptances import accept_source
from tests.engine.builders.lifecycle import BORDER_LAYOUT, GEOMETRY, add_cited_track, list_open_ids
from tests.engine.internals.lifecycle_builders import ScriptedReplica, build_estimate, run_reviews

BORDER_POINT = (350.0, 150.0)


def create_neighbor(is_watched=False, is_heard=True):
    """Return a region that has logged the acceptance of region 2's incident on its border."""
    replica = ScriptedReplica(build_empty_state(GEOMETRY.slot_count, 3000), BORDER_LAYOUT)
    source = convert_to_source(build_estimate(BORDER_POINT), "2-9", 1000, 1100)
    acceptance = replica.state.acceptances[7] = accept_source(source, 2000)
    context = NeighborContext((acceptance,) * is_watched)
    if is_heard:
        replica.incidents.neighbors.queue_context(2, context, 0)
    return replica


def test_a_neighbor_covers_one_track_whose_id_it_never_learned():
    replica = create_neighbor()
    add_cited_track(replica, build_estimate(BORDER_POINT), 1000)
    run_reviews(replica, 60)
    assert (list_open_ids(replica), replica.incidents.find_border_source()) == ([], None)
    add_cited_track(replica, build_estimate((340.0, 150.0)), 1990)
    run_reviews(replica, 60)
    assert [source.x_m for source in replica.publisher.last.sources] == [340.0]


@pytest.mark.parametrize(("onset_s", "strength_cps"), [(2001, 10.0), (1000, 30.0)])
def test_a_neighbor_alarms_on_a_later_or_stronger_source_in_the_circle(onset_s, strength_cps):
    replica = create_neighbor()
    estimate = build_estimate(BORDER_POINT)._replace(strength_cps=strength_cps)
    add_cited_track(replica, estimate, onset_s)
    run_reviews(replica, 60)
    assert len(list_open_ids(replica)) == 1
    assert replica.incidents.neighbors.build_context().acceptances == ()


@pytest.mark.parametrize("is_heard", [False, True])
def test_a_neighbor_leaves_the_circle_to_a_silent_owner_only_until_the_timeout(is_heard):
    replica = create_neighbor(is_watched=True, is_heard=is_heard)
    add_cited_track(replica, build_estimate(BORDER_POINT), 2990)
    run_reviews(replica, 40)
    assert list_open_ids(replica) == []
    run_reviews(replica, 10)
    assert len(list_open_ids(replica)) == 1


def test_a_neighbor_leaves_the_circle_to_a_live_owner_until_the_revocation():
    replica = create_neighbor(is_watched=True)
    state = replica.state
    state.edges_s, state.sums = np.array([3000, 3200]), np.ones((2, 1, GEOMETRY.slot_count))
    add_cited_track(replica, build_estimate(BORDER_POINT), 2990)
    run_reviews(replica, 120)
    assert list_open_ids(replica) == []
    state.acceptances[7] = replace(state.acceptances[7], is_revoked=True)
    run_reviews(replica, 2)
    assert len(list_open_ids(replica)) == 1


def test_a_neighbors_incident_is_not_withdrawn_by_its_acceptance():
    """A withdrawn track ends on weak evidence, and would be found again under another id."""
    replica = create_neighbor()
    source = convert_to_source(build_estimate((360.0, 150.0)), "2-9", 1000, 1100)
    for sources in ((source,), ()):
        replica.incidents.neighbors.queue_report(2, sources, 0)
        run_reviews(replica, 2)
    (track,) = replica.state.tracks
    assert not replica.incidents.is_withdrawn(track)
    replica.state.acceptances.clear()
    assert replica.incidents.is_withdrawn(track)


def test_two_regions_with_accepted_sources_at_one_border_leave_nothing_to_each_other():
    replica = create_neighbor(is_watched=True)
    add_cited_track(replica, build_estimate((335.0, 150.0)), 2990)
    run_reviews(replica, 50)
    state = replica.state
    state.edges_s, state.sums = np.array([3000, 3200]), np.ones((2, 1, GEOMETRY.slot_count))
    state.acceptances[8] = accept_source(*replica.publisher.last.sources, state.time_s, key=8)
    run_reviews(replica, 4)
    assert list_open_ids(replica) == []
    add_cited_track(replica, build_estimate((345.0, 150.0)), state.time_s)
    run_reviews(replica, 10)
    assert len(list_open_ids(replica)) == 1
