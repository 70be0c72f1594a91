"""Each deadline is for one fault, also if the region has not recovered from the previous one."""

import pytest

from gammamesh.evaluation.history import recovery
from gammamesh.evaluation.history.events import Fault, Health, HealthRead, Status, StatusRead
from gammamesh.evaluation.history.outages import Outages
from gammamesh.evaluation.history.report import Report
from gammamesh.evaluation.history.views import RegionView, SeenStatus
from gammamesh.model.address import get_replica_address

FAULT = Fault(name="fault", requested_s=100, start_s=100, end_s=135)


def describe_read(time_s):
    return {"reader": "reader", "desk": 0, "start_s": time_s, "end_s": time_s}


def count_late_cases(check, node_states, confirmations_s=(), unreachable=()):
    """Return the (missed, excused) counts after a fault of rank 0. `node_states` is by time."""
    view, report = RegionView(0, None, {}, Outages([], list(unreachable), [])), Report()
    for time_s, states in node_states.items():
        health = Health(0, True, states.split(), [0, 0, 0], [], 0, 0)
        view.healths.append((HealthRead([health], **describe_read(time_s)), health))
    for time_s in confirmations_s:
        status = Status(0, "clear", "", 1, 1.0, 0.0, 1.0, [], "node", None, None)
        view.statuses.append(SeenStatus(StatusRead([status], **describe_read(time_s)), status))
    check(recovery.Case(FAULT, view, [get_replica_address(0, 0)], report))
    (samples,) = report.samples.values()
    return sum(sample.value > sample.limit for sample in samples), report.counts.total()


@pytest.mark.parametrize(
    ("peer_state", "delay_s", "expected_counts"),
    [
        ("follower", 9, (0, 0)),
        ("follower", 11, (1, 0)),
        ("unknown", 11, (1, 0)),
        ("catching_up", 50, (0, 1)),
        ("catching_up", 301, (1, 0)),
    ],
)
def test_a_failover_waits_only_for_a_peers_catch_up(peer_state, delay_s, expected_counts):
    node_states, times_s = {99: f"leader follower {peer_state}"}, [99, 100 + delay_s]
    assert count_late_cases(recovery._check_failover, node_states, times_s) == expected_counts


@pytest.mark.parametrize(
    ("unreachable", "expected_counts"),
    [([], (1, 0)), ([(200, 235)], (0, 1)), ([(140, 175)], (1, 0)), ([(510, 545)], (1, 0))],
)
def test_a_catch_up_starts_again_after_a_loss_of_the_majority(unreachable, expected_counts):
    states = {140: "catching_up leader follower", 500: "follower leader follower"}
    assert count_late_cases(recovery._check_catch_up, states, (), unreachable) == expected_counts
