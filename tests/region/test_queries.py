"""A desk's queries to detectors, in whole simulated clusters."""

import pytest

from gammamesh.evaluation.simulation.cluster import Cluster
from gammamesh.evaluation.simulation.site import SiteSpec
from gammamesh.model.config.radio import RadioConfig

SLOTS = range(0, 36, 5)


def ask_slots(cluster, attempt_count):
    """Return each slot's answer, and repeat a query as a desk does until it has one."""
    desk, answers = cluster.desks[0], {}
    desk.link.handle_detector_answer = lambda _, slot, data: answers.setdefault(slot, data)
    for _ in range(attempt_count):
        for slot in sorted(set(SLOTS) - answers.keys()):
            desk.link.query_detector(0, slot, bytes([slot]), desk.now)
            desk.host.wake(desk.link, desk.now)
            desk.wake()
            cluster.run_for(1)
        cluster.run_for(12)
    return answers


@pytest.mark.parametrize(
    "spec",
    [SiteSpec(36, 36), SiteSpec(36, 36, node_link_count=1, spread_nodes=True)],
    ids=["shared", "own"],
)
def test_each_detector_answers_through_any_heads_also_after_a_node_has_died(spec):
    cluster = Cluster(spec, 0, RadioConfig(loss_fraction=0))
    cluster.detectors.answer_query = lambda data: 60 * data
    other_answers = []
    cluster.desks[1].link.handle_detector_answer = lambda *answer: other_answers.append(answer)
    cluster.run_for(30)
    expected = {slot: 60 * bytes([slot]) for slot in SLOTS}
    assert ask_slots(cluster, 2) == expected
    leader = cluster.find_leader(0)
    cluster.nodes[0][(leader.plan.rank + 1) % 3].kill()
    cluster.run_for(30)
    assert ask_slots(cluster, 2) == expected
    assert other_answers == []
