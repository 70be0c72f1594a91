"""A source is accepted at a border, and all nodes restart before their next checkpoint."""

import pytest
from msgspec.structs import replace

from gammamesh.model.decision import Verdict
from tests.engine.border_restart import RESTART_S, advance_regions, create_site, replay_restart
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


def test_a_revocation_after_the_restart_reopens_only_the_same_id():
    site, _ = create_site(3400000)
    monitors, _ = replay_restart(site)
    (acceptance,) = monitors[1].build_context().acceptances
    logs = [[item.accept_background(replace(acceptance, is_revoked=True))] for item in monitors]
    counts = site.generator.poisson(site.rates[-1], (site.end_s + 60, len(site.points)))
    advance_regions(monitors, logs, counts.astype("int32"), site.end_s, site.end_s + 60)
    assert list_incidents(logs[0] + logs[1]) == list(acceptance.incidents)
    assert logs[0][-1].sources or logs[1][-1].sources


def test_a_replay_that_takes_the_source_for_one_that_has_left_raises_no_alarm():
    _, logs = replay_restart(create_site(3400026)[0])
    assert [list_incidents(log) for log in logs] == [[], []]
