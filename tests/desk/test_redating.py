"""An incident's times while its region's clocks jump and are corrected."""

import pytest

from tests.desk.scripted_desk import build_decision, build_source


def publish_alarm(desk, first_s, last_s, prior_duration_s=0, **fields):
    """Return the incident's (first_s, last_s) after that decision."""
    source = build_source("0-1", first_s=first_s, last_s=last_s, prior_duration_s=prior_duration_s)
    desk.publish(build_decision(0, desk.link.get_sequence(0) + 1, source, **fields))
    incident = desk.get_json("/api/incidents/0-1")
    return incident["first_s"], incident["last_s"]


def test_times_before_two_jumps_outlast_their_corrections_and_a_restart(desk):
    expected = publish_alarm(desk, 3000, 3030)
    publish_alarm(desk, 3000, 3030, time_s=3999, gap_s=(3100, 3999))
    desk.restart()
    fields = {"time_s": 3999, "gap_s": (3400, 3999), "time_correction_s": 900}
    assert publish_alarm(desk, 2100, 2130, **fields) == expected
    assert publish_alarm(desk, 1500, 1530, time_s=3600, time_correction_s=1500) == expected
    assert publish_alarm(desk, 3700, 3730, 2200, time_correction_s=1500) == (3000, 3730)


def test_an_estimate_from_after_the_jump_is_corrected(desk):
    publish_alarm(desk, 3000, 3030)
    publish_alarm(desk, 3000, 3030, time_s=3999, gap_s=(3100, 3999))
    publish_alarm(desk, 4000, 4030, 1000)
    assert publish_alarm(desk, 3100, 3130, 1000, time_correction_s=900) == (3000, 3130)


def test_an_alarm_from_after_the_jump_is_corrected_despite_a_shorter_gap(desk):
    publish_alarm(desk, 4000, 4030)
    publish_alarm(desk, 4000, 4030, time_s=4080, gap_s=(4050, 4080))
    assert publish_alarm(desk, 3100, 3130, time_s=3300, time_correction_s=900) == (3100, 3130)


@pytest.mark.parametrize("onset_s", [1000, 3000])
def test_the_onset_returns_when_a_jump_back_is_undone(desk, onset_s):
    publish_alarm(desk, onset_s, onset_s + 10)
    expected = publish_alarm(desk, 3000, 3030)
    publish_alarm(desk, 2100, 2130, time_s=2300, time_correction_s=900)
    assert publish_alarm(desk, 3000, 3030, time_s=3400) == expected


def test_an_outage_that_is_longer_than_the_correction_is_no_jump(desk):
    publish_alarm(desk, 260, 311)
    publish_alarm(desk, 260, 311, time_s=500, gap_s=(400, 500))
    assert publish_alarm(desk, 200, 251, time_s=600, time_correction_s=60) == (200, 251)
