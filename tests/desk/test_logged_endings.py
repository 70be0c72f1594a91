"""The desk takes an incident's motion and the reason for its end from the log."""

import msgspec
import pytest

from gammamesh.desk.types.released_logs import StoredHistory
from gammamesh.model.decision import Acceptance, EndedIncident, EndReason, Reason, Verdict
from tests.desk.test_incidents import get_cell

ACCEPTANCE = Acceptance(key=7, x_m=100.0, y_m=120.0, radius_m=15.0, time_s=0)
LOG_GAP = {"verdict": Verdict.UNDECIDED, "reason": Reason.LOG_GAP, "epoch": 1}


@pytest.fixture
def desk(virtual_desk):
    virtual_desk.report()
    return virtual_desk


def test_displacements_do_not_make_a_source_moving(desk):
    for x_m in (130.0, 160.0, 190.0):
        desk.report(x_m=x_m)
    assert not desk["a"].is_moving


def test_a_source_moves_from_the_first_decision_that_says_so_and_that_needs_attention(desk):
    desk.respond()
    desk.report(x_m=105.0, is_moving=True)
    assert desk["a"].is_moving
    desk.report(x_m=135.0, is_moving=True)
    assert desk["a"].needs_attention


def test_a_source_that_stops_and_starts_again_exceeds_the_response_to_its_motion(desk):
    desk.report(x_m=130.0, is_moving=True)
    desk.respond()
    desk.report(x_m=160.0)
    assert (desk["a"].is_moving, desk["a"].needs_attention) == (False, False)
    desk.report(x_m=165.0, is_moving=True)
    assert desk["a"].needs_attention


def test_a_signal_that_is_lost_within_an_accepted_circle_is_not_accepted(desk):
    ended = EndedIncident(incident="a", reason=EndReason.SIGNAL_LOST)
    desk.drop_all(acceptance=ACCEPTANCE, ended=(ended,))
    assert get_cell(desk["a"]) == ("signal_lost", "alarm")


def test_an_incident_can_be_accepted_after_the_decision_that_logs_the_acceptance(desk):
    desk.publish(0, desk.histories[0]["a"].source, acceptance=ACCEPTANCE)
    desk.drop_all(ended=(EndedIncident(incident="a", reason=EndReason.ACCEPTED, acceptance_key=7),))
    assert get_cell(desk["a"]) == ("closed", "closed")


def test_an_incident_that_a_resume_lost_stays_active_and_joins_its_successor(desk):
    desk.respond()
    desk.drop_all(**LOG_GAP)
    assert get_cell(desk["a"]) == ("active", "acknowledged")
    desk.publish(0, msgspec.structs.replace(desk.histories[0]["a"].source, incident="b"), epoch=1)
    incident = desk["a"]
    assert (incident.incident, incident.merged_incidents) == ("b", ["a"])
    assert get_cell(incident) == ("active", "alarm")


def test_an_incident_that_a_resume_lost_ends_once_the_region_is_clear(desk):
    desk.drop_all(**LOG_GAP)
    desk.drop_all(epoch=1)
    assert get_cell(desk["a"]) == ("signal_lost", "alarm")


@pytest.mark.parametrize(
    ("step_count", "age_s", "expected"), [(2, 0, True), (1, 0, False), (5, 61, False)]
)
def test_a_released_history_keeps_the_motion_that_it_showed(desk, step_count, age_s, expected):
    fields = msgspec.to_builtins(desk.histories[0]["a"])
    fields["motion"]["step_count"] = step_count
    fields["motion"]["anchor"]["time_s"] -= age_s
    assert msgspec.convert(fields, StoredHistory).restore_source().is_moving is expected
