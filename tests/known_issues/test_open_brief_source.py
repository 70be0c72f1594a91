"""A brief source among counters that have just restarted is taken for their fault."""

import pytest

from tests.engine.misreporting import find_nearest
from tests.engine.synthetic import SyntheticSite, list_incidents
from tests.engine.test_restarts_and_dips import ONSET_S, replay_restart

POINT = (180, 200)


def list_brief_incidents(restarted_count):
    """Return the incidents of a source of 10 cps that stays for 26 s."""
    site = SyntheticSite(400, seed=5_590_010)
    site.add_source(POINT, 10.0, ONSET_S - 1, ONSET_S + 25)
    return list_incidents(replay_restart(site, find_nearest(site, POINT, restarted_count)))


@pytest.mark.xfail(raises=AssertionError, reason="journal/bug-restarted-counters-alarm.md")
def test_a_brief_source_among_four_restarted_counters_alarms():
    if not list_brief_incidents(restarted_count=0):
        pytest.fail("the control, with the same counts and no restart, does not alarm")
    assert list_brief_incidents(restarted_count=4)
