"""Writes a file that test_engine_states.py reads. Run it from the root with a release's sources:

    PYTHONPATH=RELEASE/src:. python tests/compatibility/record_engine_state.py OUTPUT_FILE

The region has an open incident, a neighbor's, and, if the release can accept one, an accepted one.
Release 0.1.0 needs aliases for its modules `decisions.monitor` and `wire.decision_codec`.
"""

import sys
from pathlib import Path

import msgspec

from gammamesh.model import decision as model
from gammamesh.protocol.codec.decision_codec import encode_decision
from tests.engine.synthetic import START_S, SyntheticSite

OPEN_M, ACCEPTED_M, REMOTE_M = (80.0, 90.0), (100.0, 300.0), (430.0, 200.0)
ONSET_S, ACCEPTED_S, RECORDED_S = START_S + 100, START_S + 400, START_S + 500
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


def build_site():
    site = SyntheticSite(1100)
    site.add_source(OPEN_M, 10, ONSET_S + 60)
    site.add_source(ACCEPTED_M, 10, ONSET_S + 160)
    site.add_source(REMOTE_M, REPORT.strength_cps, ONSET_S)
    return site


def record_state():
    site = build_site()
    counts = site.draw_counts()
    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, counts[START_S : RECORDED_S + 1])
    decisions = monitor.advance(REPORT.last_s)
    monitor.observe_neighbor(1, (REPORT,))
    decisions += monitor.advance(ACCEPTED_S)
    if hasattr(model, "Acceptance"):
        x_m, y_m = ACCEPTED_M
        acceptance = model.Acceptance(key=7, x_m=x_m, y_m=y_m, radius_m=25, time_s=ACCEPTED_S)
        decisions.append(monitor.accept_background(acceptance))
    decisions += monitor.advance(RECORDED_S)
    exports = ["export_state", "export_compact_state"]
    return {
        "states": [getattr(monitor, name)() for name in exports if hasattr(monitor, name)],
        "decisions": [encode_decision(decision) for decision in decisions],
    }


if __name__ == "__main__":
    Path(sys.argv[1]).write_bytes(msgspec.msgpack.encode(record_state()))
