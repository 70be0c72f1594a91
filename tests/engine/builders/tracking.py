"""Builders and checks that test_tracking.py shares with other modules."""

from msgspec.structs import replace

from gammamesh.evaluation.detection.city import City
from gammamesh.evaluation.detection.replay import Calibration, Replay
from gammamesh.model.config import Config
from gammamesh.simulator.ground_truth.scenario import Scenario, SourceTruth

START_S = 2000
CITY = City("grid", 400, 1, Config().planner)
CALIBRATION = Calibration(CITY, Config().detection, Scenario(seed=1), 1800)
CORNER_M = CITY.regions[0].bounds_m[2:]


def start_replay(*sources: SourceTruth) -> Replay:
    scenario = replace(CALIBRATION.scenario, sources=sources)
    replay = Replay(CALIBRATION, list(CITY.regions), scenario)
    replay.advance(START_S)
    return replay


def build_source(x_m: float, y_m: float, strength_cps: float, **changes: object) -> SourceTruth:
    source = SourceTruth(x_m=x_m, y_m=y_m, strength_cps=strength_cps, start_s=START_S)
    return replace(source, **changes)
