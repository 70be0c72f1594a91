"""How often an acknowledged incident sounds again, on the engine's own estimates.

An operator acknowledges each alarm 10 s after it sounds. Half an hour after the sources appear,
the case's event happens at each. Usage: python experiments/incident_revisions.py SEED
"""

import itertools
import math
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path

import msgspec
import numpy as np

from gammamesh.desk.incidents.known_sources import Match
from gammamesh.desk.incidents.transitions import Evidence
from gammamesh.desk.types.histories import ReceivedDecision, update_histories
from gammamesh.desk.types.history_index import HistoryIndex, select_best_history
from gammamesh.desk.types.revisions import build_revision
from gammamesh.model.decision import Decision

START_S, EVENT_S, END_S = 1900, 3700, 4300
RESPONSE_S = 10
MATCH_DISTANCE_M = 150
CASES = {
    "4 cps, then 5 cps at 10 m": (4, {"strength_cps": 5}, 10),
    "4 cps, then 4 cps at 40 m": (4, {"strength_cps": 4}, 40),
    "4 cps, then 2,000 cps": (4, {"strength_cps": 2000}, 0),
    "20 cps, then 20 cps at 40 m": (20, {"strength_cps": 20}, 40),
    "20 cps, removed, back at 18 m": (20, {"strength_cps": 20, "start_s": EVENT_S + 180}, 18),
    "500 cps, then 500 cps at 10 m": (500, {"strength_cps": 500}, 10),
}


def replay_case(case: str, seed: int) -> tuple[list[tuple[float, float]], list[Decision]]:
    strength_cps, later, offset_m = CASES[case]
    jitters_m = np.random.default_rng(seed).uniform(-100, 100, (25, 2))
    lattice_m = itertools.product(range(300, 2800, 600), repeat=2)
    points = [tuple(point) for point in (np.array(list(lattice_m)) + jitters_m).tolist()]
    first = {"strength_cps": strength_cps, "start_s": START_S}
    first |= {"end_s": EVENT_S} if "start_s" in later else {}
    sources = [{"x_m": x, "y_m": y, **first} for x, y in points]
    sources += [{"x_m": x + offset_m, "y_m": y, "start_s": EVENT_S, **later} for x, y in points]
    scenario = {"seed": seed, "detector_count": 6084, "duration_s": END_S, "sources": sources}
    return points, replay_scenario(scenario)


def replay_scenario(scenario: dict) -> list[Decision]:
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "scenario.json").write_bytes(msgspec.json.encode(scenario))
        for command in (
            "generate scenario.json .",
            "replay site.csv counts.npy --calibration-s 1800",
        ):
            arguments = [sys.executable, "-m", "gammamesh", *command.split()]
            output = subprocess.run(
                arguments, cwd=directory, check=True, capture_output=True
            ).stdout
    records = (msgspec.json.decode(line) | {"batches": []} for line in output.splitlines())
    return [msgspec.convert(record, Decision) for record in records]


def list_alarms(decisions: list[Decision]) -> list[tuple[int, float, float, bool]]:
    """Return (time_s, x_m, y_m, is a repeat) for each time that an incident starts to sound."""
    index, by_region = HistoryIndex(), defaultdict(dict)
    revisions, response_times_s, alarms = defaultdict(list), {}, []
    for decision in decisions:
        for incident, time_s in list(response_times_s.items()):
            if time_s < decision.time_s:
                revisions[incident].append(build_revision(index.list_histories(incident)))
                del response_times_s[incident]
        changed = list(
            update_histories(by_region[decision.region], ReceivedDecision(decision, 0, 0))
        )
        for history in changed:
            by_region[decision.region][history.source.incident] = history
            index.add_history(history)
        for incident in {history.source.incident for history in changed}:
            members, histories = index.list_members(incident), index.list_histories(incident)
            seen = [revision for member in members for revision in revisions[member]]
            is_uncovered = not seen or Evidence(histories, Match(None, {})).list_unseen(seen)
            if is_uncovered and response_times_s.keys().isdisjoint(members):
                response_times_s[members[0]] = decision.time_s + RESPONSE_S
                source = select_best_history(histories).source
                alarms.append((decision.time_s, source.x_m, source.y_m, bool(seen)))
    return alarms


def report_case(case: str, seed: int) -> None:
    points, decisions = replay_case(case, seed)
    alarms, event_s = list_alarms(decisions), CASES[case][1].get("start_s", EVENT_S)
    repeat_count, delays_s = 0, []
    for point in points:
        nearby = [item for item in alarms if math.dist(point, item[1:3]) < MATCH_DISTANCE_M]
        repeat_count += any(time_s < EVENT_S and is_repeat for time_s, *_, is_repeat in nearby)
        delays_s.append(min((t - event_s for t, *_ in nearby if t >= event_s), default=math.inf))
    print(
        f"{case:32} sounded again while unchanged: {repeat_count}/{len(points)}; after the event: "
        f"{np.isfinite(delays_s).sum()}/{len(points)}, median {np.median(delays_s):.0f} s",
        flush=True,
    )


def report_moving_sources(strength_cps: float, speed_m_s: float, seed: int) -> None:
    """Five sources each travel 1 km east."""
    end_s = START_S + int(1000 / speed_m_s)
    fields = {"strength_cps": strength_cps, "start_s": START_S, "end_s": end_s}
    sources = [
        {"x_m": 500, "y_m": y_m, "velocity_m_s": (speed_m_s, 0), **fields}
        for y_m in range(210, 2300, 450)
    ]
    scenario = {"seed": seed, "detector_count": 3600, "duration_s": end_s, "sources": sources}
    alarms = list_alarms(replay_scenario(scenario))
    repeat_count = sum(is_repeat for *_, is_repeat in alarms)
    print(
        f"{strength_cps} cps at {speed_m_s} m/s, 5 km in all: "
        f"{len(alarms) - repeat_count} incidents, {repeat_count} further sounds",
        flush=True,
    )


if __name__ == "__main__":
    for case_index, case_name in enumerate(CASES):
        report_case(case_name, int(sys.argv[1]) + case_index)
    for strength, speed in itertools.product((20, 500), (1.4, 8)):
        report_moving_sources(strength, speed, int(sys.argv[1]))
