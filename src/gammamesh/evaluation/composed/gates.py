"""The limits that the engine must hold, and the figures that it aims at."""

from enum import StrEnum
from typing import NamedTuple

from gammamesh.evaluation.composed.summary import Estimate
from gammamesh.simulator.composed.conditions import Condition

ROUNDING_ERROR = 1e-12


class Status(StrEnum):
    PASS = "pass"
    FAIL = "FAIL"
    TOO_FEW = "too few"


class Gate(NamedTuple):
    """A rate passes at `limit` or below. The pass is conclusive from `required_exposure`."""

    limit: float
    required_exposure: float = 0

    def judge_rate(self, rate: Estimate) -> Status:
        if rate.value > self.limit + ROUNDING_ERROR:
            return Status.FAIL
        return Status.PASS if rate.exposure >= self.required_exposure else Status.TOO_FEW

    def judge_ratio(self, ratio: Estimate) -> Status:
        """A ratio passes at `limit` or above."""
        return Gate(-self.limit, self.required_exposure).judge_rate(
            ratio._replace(value=-ratio.value)
        )

    def judge_difference(self, difference: Estimate) -> Status:
        """Fail if the upper bound is below 0, or if the value of enough trials is below `limit`."""
        if difference.high < -ROUNDING_ERROR:
            return Status.FAIL
        if difference.exposure < self.required_exposure:
            return Status.TOO_FEW
        return Status.FAIL if difference.value < self.limit - ROUNDING_ERROR else Status.PASS


GATES = {
    "false alarms a city-week": Gate(6 / 30, 30),
    "false clear": Gate(0.001, 10_000),
    "false clear in the open": Gate(0.001, 4000),
    "false clear in a container": Gate(0.005, 1000),
    **{f"false clear: {condition}": Gate(0.005, 200) for condition in Condition},
    "plain source not in alarm": Gate(0.01, 1000),
    "hotspot not in alarm": Gate(0, 400),
    "ghost or duplicate for 60 s": Gate(0, 400),
    "ghost incident": Gate(0, 100),
    "duplicate incident": Gate(0, 100),
    "stale alarm": Gate(0),
    "alarm after 30 dry minutes": Gate(0, 400),
    "clear over a standing source": Gate(0, 200),
    "standing source lost": Gate(0, 200),
    "clear over a gradual source": Gate(2 / 200, 200),
    "gradual source not in alarm": Gate(0.01, 50),
    "gradual source misestimated": Gate(0.01, 100),
    "decayed source in alarm": Gate(0, 50),
    "alarms a departure: seen, declared yard": Gate(0.001, 3000),
    "alarms a departure: unseen, declared yard": Gate(0.02, 1000),
    "alarms a departure: seen, undeclared yard": Gate(0.001, 3000),
    "alarms a departure: unseen beside a seen stack, undeclared yard": Gate(0.02),
    "alarms a departure: any, undeclared yard": Gate(0.01, 100),
    "dry time not clear": Gate(0.02),
    "dry time not clear: after a day": Gate(0.02),
    "missed: interacting": Gate(0.055, 1000),
    "trials with a wrong incident: interacting": Gate(0.015, 600),
    **{f"false clear: {group}": Gate(0.005, 200) for group in ("port", "interacting", "lone")},
}

PAIRED_GATES = {
    f"alarm within 90 s: {condition}": Gate(-0.015, 2000)
    for condition in ("dry", "rain", "beside_hotspot", "moving")
}
"""Limits on the engine's share minus the reference's."""

ORACLE_GATES = {"alarm in 90 s and 25 m: port": Gate(0.93, 1000)}
"""Lower limits on the engine's share divided by the oracle's."""

INVARIANTS = {
    "exception": Gate(0),
    "invalid log": Gate(0),
    "clear over lost coverage": Gate(0),
    "clear over unscored readings": Gate(0),
    "clear after a suspicion": Gate(0.001),
    "extra clear after a failover": Gate(0),
    "incident lost in a failover": Gate(0),
    "incident takeover": Gate(0.001, 1000),
    "second id of a standing source": Gate(0),
    "last_s long after a removal": Gate(0),
    "alarm after an acceptance": Gate(0),
    "clear over a source beside an accepted one": Gate(0),
    "no alarm after a revocation": Gate(0),
    "second id after a revocation": Gate(0),
}

TARGET_LAYOUT = "grid"
TARGETS = {
    "false alarms a city-week": "0.1",
    "alarms a departure: seen, declared yard": "0.0001",
    "alarms a departure: seen, undeclared yard": "0.0001",
    "delay (s): dry, p50": "27",
    "delay (s): dry, p95": "78",
    "delay (s): dry, p99": "110",
    "alarm within 90 s: any_weather": "95%",
    "alarm within 90 s: learned_shower": "88%",
    "alarm within 90 s: first_shower": "63%",
    "alarm within 4 hours: first_shower": "99%",
    "delay (s): strong_standing, p50": "5",
    "delay (s): strong_in_vehicle, p50": "5",
    "second id of a moving source": "2%",
    "time clear: learned_shower": "80%",
    "time clear: first_shower": "28%",
}
"""The aim of each metric on `TARGET_LAYOUT`. A missed aim does not fail a run."""
