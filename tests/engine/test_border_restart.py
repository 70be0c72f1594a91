"""A source is accepted at a border, and all nodes restart before their next checkpoint."""

import pytest

from gammamesh.model.decision import Verdict
from tests.engine.border_restart import RESTART_S, create_site, replay_restart
from tests.engine.synthetic import list_incidents


@pytest.mark.parametrize("seed", [3400000, 3400030, 3400031])
def test_an_accepted_source_raises_no_alarm_and_both_regions_are_clear(seed):
    _, logs = replay_restart(create_site(seed)[0])
    assert [list_incidents(log) for log in logs] == [[], []]
    assert [log[-1].verdict for log in logs] == [Verdict.CLEAR] * 2


def test_a_source_that_arrives_beside_it_after_the_restart_alarms():
    site, (x_m, y_m) = create_site(3400000)
    site.add_source((x_m + 20, y_m - 30), 7.0, RESTART_S)
    _, logs = replay_restart(site)
    assert any(log[-1].sources for log in logs)
