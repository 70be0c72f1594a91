"""The audit of an alarm for a standing source that a moving one passed."""

import asyncio
import lzma
import math
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from gammamesh.audit.evidence import Evidence
from gammamesh.audit.paths import UNSEEN_S, find_paths
from gammamesh.audit.verification import compare_sources, verify_readings
from tests.desk.scripted_desk import build_decision, build_source
from tests.desk.test_audit_sources import audit_alarm
from tests.engine.synthetic import CONFIG, START_S, SyntheticSite, build_layout

POINT, ONSET_S = (215.0, 200.0), START_S + 120


def find_standing_source(decision):
    standing = (source for source in decision.sources if not source.is_moving)
    return next((item for item in standing if math.dist((item.x_m, item.y_m), POINT) < 25), None)


@pytest.fixture(scope="module", params=[(60, 1.0, 0), (60, 1.0, -60), (100, 3.0, 20)], ids=str)
def passage(request):
    """(site, counts, decisions) of a source that passes POINT at 55 m, `delay_s` after ONSET_S."""
    strength_cps, speed_m_s, delay_s = request.param
    site = SyntheticSite(240, 4421200)
    site.add_source(POINT, 6, ONSET_S)
    for time_s in range(START_S + 10, site.end_s):
        point = POINT[0] - 55, POINT[1] + speed_m_s * (time_s - ONSET_S - delay_s)
        site.add_source(point, strength_cps, time_s, time_s + 1)
    counts = site.draw_counts()
    return site, counts, site.replay(counts)[1]


def test_a_true_alarm_beside_a_moving_source_is_confirmed(passage):
    site, counts, decisions = passage
    alarms = list(filter(find_standing_source, decisions))
    for alarm in (alarms[0], alarms[len(alarms) // 2], alarms[-1]):
        assert audit_alarm(site, counts, alarm, decisions=decisions) == []


@pytest.mark.parametrize(
    ("changes", "expected_text"),
    [({"x_m": 285.0}, "location"), ({"strength_low_cps": 25.0}, "strength")],
)
def test_a_moving_source_excuses_no_wrong_estimate(passage, changes, expected_text):
    site, counts, decisions = passage
    alarm, source = decisions[-1], find_standing_source(decisions[-1])
    sources = tuple(replace(item, **changes) if item is source else item for item in alarm.sources)
    mismatches = audit_alarm(site, counts, replace(alarm, sources=sources), decisions=decisions)
    assert any(f"{source.incident}: the {expected_text}" in text for text in mismatches)


def test_the_subtraction_error_of_five_other_sources_refutes_no_true_location():
    """Recorded from a simulated working port. Incident 1-32 is within 12 m of its source."""
    recording = lzma.decompress((Path(__file__).parent / "data/crowded-alarm.json.xz").read_bytes())
    evidence, calibration = msgspec.json.decode(recording, type=tuple[Evidence, bytes])
    report = verify_readings(evidence)
    compare_sources(report, evidence, calibration)
    assert all(item.recomputed for item in report.sources)
    assert report.mismatches == []


def test_a_path_of_a_neighbor_lasts_from_one_stop_to_the_next():
    def build_report(sequence, time_s, is_moving):
        source = replace(build_source("1-1"), first_s=time_s, last_s=time_s, is_moving=is_moving)
        return replace(build_decision(1, sequence, source), time_s=time_s)

    async def read_log(region, sequence):
        return log[sequence - 1] if region == 1 and sequence <= len(log) else None

    reports = (1000, False), (1010, True), (1020, True), (1030, False), (1040, True)
    log = [build_report(index + 1, *report) for index, report in enumerate(reports)]
    alarm = build_decision(0, 1, replace(build_source("0-1"), first_s=990, last_s=1100))
    evidence = Evidence(alarm, replace(build_layout(), neighbors=(1,)), CONFIG, [])
    paths = asyncio.run(find_paths(evidence, read_log))
    assert [(path.first_s, path.last_s, len(path.estimates)) for path in paths] == [
        (1011, 1020, 2),
        (1041, 1040 + UNSEEN_S, 1),
    ]
