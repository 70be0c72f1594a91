"""Known issue: an operator record whose only disk is lost."""

import shutil

import pytest

XFAIL = pytest.mark.xfail(reason="no other disk was reachable", raises=AssertionError)


@pytest.mark.parametrize("is_disk_lost", [False, pytest.param(True, marks=XFAIL)])
def test_a_record_that_was_answered_202_survives_its_disk(desk, is_disk_lost):
    desk.post_action("/api/handover")
    desk.stop()
    if is_disk_lost:
        shutil.rmtree(desk.directory)
    assert len(desk.start().get_json("/api/handovers")) == 1
