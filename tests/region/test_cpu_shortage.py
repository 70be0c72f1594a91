"""A region restarts beside a hotspot, on nodes whose event loop each fit of the engine blocks."""

from random import Random

import pytest

from gammamesh.engine.history import History
from gammamesh.evaluation.simulation.measurements import (
    is_acknowledged_through,
    plant_source,
    start_cluster,
)
from gammamesh.evaluation.simulation.node_process import NodeProcess

OVERLOAD_MARK = pytest.mark.xfail(
    raises=AssertionError, reason="journal/bug-elections-repeat-in-cpu-shortage.md"
)


def charge_fit_time(cluster, monkeypatch, fit_duration_s):
    """Pause a node after each of its steps, for `fit_duration_s` for each fit in that step."""
    fit, run, fit_count = History.fit, NodeProcess.run, 0

    def count_fit(history, end_s, *, is_fine):
        nonlocal fit_count
        fit_count += 1
        return fit(history, end_s, is_fine=is_fine)

    def run_and_pause(node):
        earlier_count, frames = fit_count, run(node)
        if fit_count > earlier_count:
            node.pause()
            cluster.schedule((fit_count - earlier_count) * fit_duration_s, node.resume)
        return frames

    monkeypatch.setattr(History, "fit", count_fit)
    monkeypatch.setattr(NodeProcess, "run", run_and_pause)


def restart_beside_hotspot(monkeypatch, fit_duration_s):
    cluster = start_cluster(3670601, 49)
    plant_source(cluster, Random(3670601), 0, 300)
    cluster.run_for(350)
    charge_fit_time(cluster, monkeypatch, fit_duration_s)
    for node in cluster.nodes[0]:
        node.kill()
        cluster.schedule(60, node.start)
    cluster.run_for(60)
    return cluster


def wait_for_backlog(cluster):
    return cluster.run_until(lambda: is_acknowledged_through(cluster, cluster.time_s - 20), 300, 1)


@pytest.mark.parametrize("fit_duration_s", [0.06, pytest.param(0.8, marks=OVERLOAD_MARK)])
def test_the_backlog_is_delivered_within_300_s(monkeypatch, fit_duration_s):
    assert wait_for_backlog(restart_beside_hotspot(monkeypatch, fit_duration_s))


def test_the_backlog_is_delivered_once_the_shortage_ends(monkeypatch):
    cluster = restart_beside_hotspot(monkeypatch, 0.8)
    cluster.run_for(150)
    monkeypatch.undo()
    assert wait_for_backlog(cluster)
