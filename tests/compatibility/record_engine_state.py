"""Writes a file that test_engine_states.py reads. Run it with a release's sources and tests:

    PYTHONPATH=RELEASE/src:RELEASE python tests/compatibility/record_engine_state.py NAME SCENARIO

In each of `SCENARIOS` the region has an open incident, a neighbor's, and, if the release can accept
one, an accepted one. Release 0.1.0 needs aliases for its modules `decisions.monitor` and
`wire.decision_codec`.
"""

import math
import sys
from pathlib import Path

import msgspec
import numpy as np

from gammamesh.model import decision as model
from gammamesh.protocol.codec.decision_codec import encode_decision
from tests.engine.synthetic import START_S, SyntheticSite

OPEN_M, ACCEPTED_M, REMOTE_M = (80.0, 90.0), (100.0, 300.0), (430.0, 200.0)
ONSET_S, ACCEPTED_S, RECORDED_S = START_S + 100, START_S + 400, START_S + 500
SCENARIOS = ("standing", "moving", "rain")
"""Release 0.5.0 quarantines nothing in the last of these, so it also has the scenario `fault`."""
MOVING_S, MOVING_M, SPEED_M_S = RECORDED_S - 60, (260.0, 20.0), 2.0
"""A source that crosses the region northwards, and is on its way when the state is recorded."""
STACK_M, HOT_SLOTS = (290.0, 330.0), {"rain": 62, "fault": 47}
REPORT = model.Source(
    incident="1-4",
    x_m=REMOTE_M[0],
    y_m=REMOTE_M[1],
    radius_m=8.0,
    strength_cps=30.0,
    strength_low_cps=25.0,
    strength_high_cps=36.0,
    first_s=ONSET_S,
    last_s=ONSET_S + 2,
    statistic=80.0,
)


def build_site(scenario="standing"):
    site = SyntheticSite(1100)
    site.add_source(OPEN_M, 10, ONSET_S + 60)
    site.add_source(ACCEPTED_M, 10, ONSET_S + 160)
    site.add_source(REMOTE_M, REPORT.strength_cps, ONSET_S)
    if scenario == "moving":
        for time_s in range(MOVING_S, MOVING_S + 170):
            site.add_source(get_moving_position(time_s), 25, time_s, time_s + 1)
    if scenario == "rain":
        site.rates[ONSET_S:, np.hypot(*(site.points - STACK_M).T) < 50] *= 0.75
        site.rates[ONSET_S + 100 :, HOT_SLOTS[scenario]] += 40
        site.add_shower(RECORDED_S - 150)
    if scenario == "fault":
        site.rates[ONSET_S + 100 :, HOT_SLOTS[scenario]] += 40
    return site


def get_moving_position(time_s):
    return MOVING_M[0], MOVING_M[1] + SPEED_M_S * (time_s - MOVING_S)


def get_state_path(release, scenario):
    return Path(__file__).with_name(f"engine-state-{release}-{scenario}.msgpack")


def build_acceptance(decision):
    """Return what the release's desk sends for the incident at ACCEPTED_M."""
    x_m, y_m = ACCEPTED_M
    acceptance = model.Acceptance(key=7, x_m=x_m, y_m=y_m, radius_m=25, time_s=ACCEPTED_S)
    if not hasattr(acceptance, "incidents"):
        return acceptance
    source = min(decision.sources, key=lambda item: math.dist((item.x_m, item.y_m), ACCEPTED_M))
    limit_cps = max(source.strength_high_cps, 1.3 * source.strength_cps)
    return msgspec.structs.replace(
        acceptance, incidents=(source.incident,), max_strength_cps=limit_cps
    )


def record_state(scenario):
    site = build_site(scenario)
    counts = site.draw_counts()
    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, counts[START_S : RECORDED_S + 1])
    decisions = monitor.advance(REPORT.last_s)
    monitor.observe_neighbor(1, (REPORT,))
    decisions += monitor.advance(ACCEPTED_S)
    if hasattr(model, "Acceptance"):
        decisions.append(monitor.accept_background(build_acceptance(decisions[-1])))
    decisions += monitor.advance(RECORDED_S)
    exports = ["export_state", "export_compact_state"]
    return {
        "states": [getattr(monitor, name)() for name in exports if hasattr(monitor, name)],
        "decisions": [encode_decision(decision) for decision in decisions],
    }


if __name__ == "__main__":
    get_state_path(*sys.argv[1:]).write_bytes(msgspec.msgpack.encode(record_state(sys.argv[2])))
