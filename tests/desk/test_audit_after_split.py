"""`audit` of an alarm that a split passed to a new region."""

import numpy as np
import pytest

from gammamesh.audit.evidence import Evidence
from gammamesh.audit.verification import compare_sources, verify_readings
from tests.engine.synthetic import CONFIG, START_S, SyntheticSite

ONSET_S = START_S + 20


@pytest.mark.parametrize("is_split", [False, True])
def test_an_intact_alarm_has_no_mismatch(is_split):
    site = SyntheticSite(200)
    site.add_source((300, 200), 20, ONSET_S)
    counts = site.draw_counts()
    alarm = site.replay(counts)[1][-1]
    (source,) = alarm.sources
    cited_slots = np.unique([batch.slot for batch in alarm.batches])
    distances_m = np.hypot(*(site.points[cited_slots] - (source.x_m, source.y_m)).T)
    # The transferred detectors' earlier readings are archived in the parent region's slots.
    halo_slots = cited_slots[np.argsort(distances_m)[-4:]]
    readings = [
        (slot, time_s, int(counts[time_s, slot]))
        for slot in cited_slots.tolist()
        for time_s in range(site.end_s)
        if not is_split or slot in halo_slots or time_s >= min(source.first_s, ONSET_S)
    ]
    evidence = Evidence(alarm, site.layout, CONFIG, readings)
    report = verify_readings(evidence)
    if report.mismatches:
        pytest.fail(f"the cited readings are not intact: {report.mismatches}")
    compare_sources(report, evidence, None)
    assert report.mismatches == []
