"""A deadline holds even if the region has not recovered from its previous fault."""

import numpy as np
import pytest

from gammamesh.evaluation.history import recovery
from gammamesh.evaluation.history.events import Fault, Health, HealthRead, Status, StatusRead
from gammamesh.evaluation.history.outages import Outages
from gammamesh.evaluation.history.report import Report
from gammamesh.evaluation.history.tables import Stamps
from gammamesh.evaluation.history.views import RegionView, SeenStatus
from gammamesh.model.address import get_replica_address

FAULT = Fault(name="fault", requested_s=100, start_s=100, end_s=135)


def describe_read(time_s):
    return {"reader": "reader", "desk": 0, "start_s": time_s, "end_s": time_s}


def count_missed_samples(report):
    (samples,) = report.samples.values()
    return sum(sample.value > sample.limit for sample in samples)


def count_late_cases(check, node_states, confirmations_s=(), unreachable=()):
    """Return the number of missed deadlines after a fault of rank 0. `node_states` is by time."""
    view, report = RegionView(0, None, {}, Outages([], list(unreachable), [])), Report()
    for time_s, states in node_states.items():
        health = Health(0, True, states.split(), [0, 0, 0], [], 0, 0)
        view.healths.append((HealthRead([health], **describe_read(time_s)), health))
    for time_s in confirmations_s:
        status = Status(0, "clear", "", 1, 1.0, 0.0, 1.0, [], "node", None, None)
        view.statuses.append(SeenStatus(StatusRead([status], **describe_read(time_s)), status))
    check(recovery.Case(FAULT, view, [get_replica_address(0, 0)], report))
    return count_missed_samples(report)


@pytest.mark.parametrize("peer_state", ["follower", "unknown", "catching_up", "down"])
@pytest.mark.parametrize(("delay_s", "expected_count"), [(9, 0), (11, 1)])
def test_a_failover_has_10_s_beside_any_peer(peer_state, delay_s, expected_count):
    node_states, times_s = {99: f"leader follower {peer_state}"}, [99, 100 + delay_s]
    assert count_late_cases(recovery._check_failover, node_states, times_s) == expected_count


@pytest.mark.parametrize("unreachable", [[], [(200, 235)], [(140, 175)], [(510, 545)]])
@pytest.mark.parametrize(("serving_s", "expected_count"), [(430, 0), (500, 1)])
def test_a_catch_up_is_timed_from_the_end_of_its_fault(unreachable, serving_s, expected_count):
    states = {140: "catching_up leader follower", serving_s: "follower leader follower"}
    assert count_late_cases(recovery._check_catch_up, states, (), unreachable) == expected_count


@pytest.mark.parametrize(("delay_s", "expected_count"), [(24, 0), (40, 1)])
def test_a_reroute_without_a_quorum_is_timed_from_its_fault(delay_s, expected_count):
    stamps = Stamps.from_events(np.array([[0, 0, 101, 30, 102], [1, 0, 101, 30, 100 + delay_s]]))
    view, report = RegionView(0, stamps, {}, Outages([], [], [])), Report()
    for time_s, reason, age_s in (99, "no_quorum", None), (120, "", 0.0):
        status = Status(0, "undecided", reason, 1, 1.0, age_s, 1.0, [], None, "outage", None)
        view.statuses.append(SeenStatus(StatusRead([status], **describe_read(time_s)), status))
    recovery._check_reroute(recovery.Case(FAULT, view, [0], report))
    assert count_missed_samples(report) == expected_count
