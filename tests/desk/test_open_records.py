"""Known issue: an operator record that a restart loses."""

import pytest

from tests.desk.test_store import fill_disk

XFAIL = pytest.mark.xfail(reason="a full disk keeps a record in memory only", raises=AssertionError)


@pytest.mark.parametrize("is_disk_full", [False, pytest.param(True, marks=XFAIL)])
def test_a_record_that_was_answered_202_survives_a_restart(desk, is_disk_full):
    page_limit = fill_disk(desk)
    if is_disk_full:
        page_limit.__enter__()  # The limit ends with the connection, which the restart closes.
    response = desk.http.post("/api/handover", json={"operator": "Operator 1", "text": "a" * 4000})
    desk.restart()
    assert len(desk.get_json("/api/handovers")) == int(response.status_code == 202)
