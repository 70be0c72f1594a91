"""Builders and checks that test_verified_history.py shares with other modules."""

from gammamesh.model.decision import Verdict
from tests.engine.synthetic import get_standing_decision


def assert_never_clear(decisions, first_s):
    later = [
        get_standing_decision(decisions, first_s),
        *(d for d in decisions if d.time_s > first_s),
    ]
    assert Verdict.CLEAR not in {decision.verdict for decision in later}
