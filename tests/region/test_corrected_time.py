"""What the desk, `export` and `audit` return after wrong clocks have been corrected."""

import asyncio
import json
from random import Random
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from gammamesh.audit.collection import collect_readings
from gammamesh.audit.evidence import Evidence
from gammamesh.audit.verification import verify_readings
from gammamesh.desk.types.histories import ReceivedDecision, update_histories
from gammamesh.evaluation.simulation.cluster import Cluster
from gammamesh.evaluation.simulation.measurements import plant_source
from gammamesh.evaluation.simulation.site import START_S
from gammamesh.model.citations import attach_citations
from gammamesh.model.config.radio import RadioConfig
from gammamesh.model.decision import BatchReference, Citation, Decision, Reason, Source, Verdict
from gammamesh.model.record import build_decision_record
from gammamesh.protocol.codec.decision_codec import decode_decision, encode_decision
from gammamesh.protocol.codec.packed import TIME_MASK
from gammamesh.region.clock.timeline import (
    CURRENT_TIME_MAPPING,
    Correction,
    Timeline,
    correct_decision,
)
from gammamesh.runtime.archive_reader import ArchiveReader
from gammamesh.runtime.export import write_export
from tests.region.test_region_time import (
    ONE_REGION,
    TWO_REGIONS,
    allow_wrong_time,
    restart_nodes,
    set_clock_errors,
)

STEPS = {
    "later": (30, 900),
    "from the start": (0, 100),
    "fractional": (30, 40.6),
    "back": (30, -90),
}
"""(delay_s, error_s) of all node clocks."""


@pytest.fixture(scope="module", params=STEPS)
def cluster(request):
    """A source arrives while the time is wrong. All readings are committed when it returns."""
    delay_s, error_s = STEPS[request.param]
    cluster = Cluster(ONE_REGION, 0, RadioConfig(loss_fraction=0))
    cluster.has_stepped = delay_s > 0
    allow_wrong_time(cluster)
    if delay_s:
        cluster.run_for(delay_s)
    set_clock_errors(cluster, cluster.nodes[0], error_s)
    cluster.run_for(130)
    plant_source(cluster, Random(0), 0, 100.0)
    cluster.run_for(20)
    set_clock_errors(cluster, cluster.nodes[0], 0)
    cluster.run_for(200)
    assert abs(cluster.nodes[0][0].get_time_error_s()) < 2
    assert len(cluster.checker.regions[0].corrections_s) == 2
    for address in cluster.detectors.plans:
        cluster.detectors.kill_detector(address)
    cluster.run_for(10)
    return cluster


def list_logged_counts(cluster):
    readings = cluster.checker.regions[0].readings
    return sorted((slot, item.value) for (slot, _), item in readings.items() if item.value >= 0)


def fetch_readings(cluster, slots, first_s, last_s, time_mapping=CURRENT_TIME_MAPPING):
    desk, results = cluster.desks[0], []
    desk.link.request_readings(0, slots, first_s, last_s, desk.now, results.append, time_mapping)
    desk.host.wake(desk.link, desk.now)
    desk.wake()
    assert cluster.run_until(lambda: results, 120)
    return results[0]


def export_period(cluster, directory, period_s):
    nodes = SimpleNamespace(open_stores=lambda _: [cluster.nodes[0][0].database.get_store(0)])
    reader, config = ArchiveReader(cluster.layouts, nodes, [0]), cluster.environment.config
    summary = write_export(directory, reader, cluster.desks[0].plan, [0], config, period_s)
    lines = (directory / "decisions.jsonl").read_text().splitlines()
    return summary, [json.loads(line) for line in lines]


def test_the_desk_returns_every_logged_count(cluster):
    readings = fetch_readings(cluster, range(9), START_S - 200, START_S + 1400)
    counts = sorted((slot, count) for slot, _, count in readings if count >= 0)
    assert counts == list_logged_counts(cluster)


def test_export_writes_every_logged_count_and_decision(cluster, tmp_path):
    summary, records = export_period(cluster, tmp_path, (0, TIME_MASK))
    tables = [
        np.genfromtxt(path, int, delimiter=",", skip_header=1, filling_values=-1, ndmin=2)[:, 1:]
        for path in tmp_path.glob("counts*.csv")
    ]
    slots = np.argsort([spec.index for spec in cluster.layouts[0].detectors])
    counts = [(slots[column], count) for (_, column), count in np.ndenumerate(np.vstack(tables))]
    assert sorted(item for item in counts if item[1] >= 0) == list_logged_counts(cluster)
    assert summary.reading_count == len(list_logged_counts(cluster))
    published = cluster.checker.regions[0].decisions
    assert [record["time_s"] for record in records] == [item.time_s for item in published]
    assert summary.incident_ids


def test_a_period_has_the_alarm_that_was_published_under_the_wrong_time(cluster, tmp_path):
    received_s, alarm = next(item for item in cluster.desks[0].decisions[0] if item[1].sources)
    # No step tells when an error began that was there from the start, so it stays in the archive.
    center_s = int(received_s) if cluster.has_stepped else alarm.time_s
    _, records = export_period(cluster, tmp_path, (center_s - 10, center_s + 10))
    (record,) = (item for item in records if item["sequence"] == alarm.sequence)
    assert record["time_s"] == alarm.time_s
    assert record["time_s"] + record["time_shift_s"] == pytest.approx(center_s, abs=4)


def audit_alarm(cluster, alarm):
    async def read_range(reading_range, time_mapping):
        return fetch_readings(cluster, *reading_range, time_mapping)

    async def read_decision(sequence):
        return cluster.desks[0].read_decision(0, sequence)

    evidence = Evidence(alarm, cluster.layouts[0], cluster.environment.config.detection, [])
    return verify_readings(
        asyncio.run(collect_readings(evidence, 0, read_range, read_decision))
    ).mismatches


def test_an_alarm_that_was_published_under_the_wrong_time_passes_its_audit(cluster):
    alarm = next(decision for _, decision in cluster.desks[0].decisions[0] if decision.sources)
    assert not audit_alarm(cluster, alarm)


@pytest.mark.parametrize("step", STEPS)
def test_an_alarm_passes_its_audit_after_a_neighbor_has_re_dated_the_halo(step):
    delay_s, error_s = STEPS[step]
    cluster = Cluster(TWO_REGIONS, 0, RadioConfig(loss_fraction=0))
    nodes = [node for replicas in cluster.nodes for node in replicas]
    for region in cluster.checker.regions:
        region.may_have_wrong_time = True
    if delay_s:
        cluster.run_for(delay_s)
    set_clock_errors(cluster, nodes, error_s)
    cluster.run_for(150)
    plant_source(cluster, Random(0), 0, 100.0)
    cluster.run_for(20)
    set_clock_errors(cluster, nodes, 0)
    cluster.run_for(200)
    alarm = next(decision for _, decision in cluster.desks[0].decisions[0] if decision.sources)
    assert any(cluster.layouts[0].detectors[batch.slot].region == 1 for batch in alarm.batches)
    assert not audit_alarm(cluster, alarm)
    assert audit_alarm(cluster, replace(alarm, evidence_checksum=alarm.evidence_checksum ^ 1))


@pytest.fixture(scope="module", params=[900, 9000])
def restated_alarm(request):
    """(cluster, first alarm, its restatement after clocks were ahead, corrected and restarted)."""
    cluster = Cluster(TWO_REGIONS, 0, RadioConfig(loss_fraction=0))
    nodes = [node for replicas in cluster.nodes for node in replicas]
    for region in cluster.checker.regions:
        region.may_have_wrong_time = True
    cluster.run_for(60)
    plant_source(cluster, Random(0), 0, 100.0)
    cluster.run_for(100)
    _, original = cluster.desks[0].decisions[0][-1]
    for error_s in (request.param, 0):
        set_clock_errors(cluster, nodes, error_s)
        cluster.run_for(120)
    restart_nodes(cluster, downtime_s=20)
    cluster.run_for(30)
    restated = [item for _, item in cluster.desks[0].decisions[0] if item.gap_s][-1]
    assert restated.time_correction_s > 0
    assert restated.citations[0].sequence <= original.sequence
    return cluster, original, restated


def test_an_alarm_that_is_restated_after_a_correction_passes_its_audit(restated_alarm):
    cluster, _, restated = restated_alarm
    assert any(cluster.layouts[0].detectors[batch.slot].region == 1 for batch in restated.batches)
    assert not audit_alarm(cluster, restated)


def test_an_incident_keeps_its_times_when_its_alarm_is_restated_after_a_correction(restated_alarm):
    cluster, original, _ = restated_alarm
    sightings = {}
    for _, decision in cluster.desks[0].decisions[0]:
        changed = update_histories(sightings, ReceivedDecision(decision, 0, 0))
        sightings |= {item.source.incident: item for item in changed}
    (sighting,), (source,) = sightings.values(), original.sources
    assert (sighting.first_s, sighting.source) == (source.onset_s, source)


def test_an_alarm_that_is_restated_after_a_correction_shows_the_true_seconds(restated_alarm):
    cluster, original, restated = restated_alarm
    assert restated.batches == original.batches
    records = [build_decision_record(item, cluster.layouts[0]) for item in (original, restated)]
    assert records[1]["sources"] == records[0]["sources"]


def test_export_dates_the_batches_of_an_alarm_that_was_restated_under_the_wrong_time(tmp_path):
    cluster = Cluster(ONE_REGION, 0, RadioConfig(loss_fraction=0))
    allow_wrong_time(cluster)
    cluster.run_for(60)
    plant_source(cluster, Random(0), 0, 100.0)
    cluster.run_for(100)
    _, original = cluster.desks[0].decisions[0][-1]
    set_clock_errors(cluster, cluster.nodes[0], 900)
    cluster.run_for(120)
    restart_nodes(cluster, downtime_s=20)
    cluster.run_for(30)
    set_clock_errors(cluster, cluster.nodes[0], 0)
    cluster.run_for(120)
    _, records = export_period(cluster, tmp_path, (0, TIME_MASK))
    restated = next(record for record in records if record["time_shift_s"])
    assert restated["evidence_checksum"] == original.evidence_checksum
    assert restated["corrected_batches"] == records[original.sequence - 1]["batches"]
    assert "corrected_batches" not in records[original.sequence - 1]


@pytest.mark.parametrize(
    ("step_s", "expected_intervals_s"),
    [(900, [(950, 969)]), (1015, [(965, 969), (1000, 1014)]), (2000, [(1000, 1019)])],
)
def test_batches_have_the_site_seconds_of_each_side_of_a_step_back(step_s, expected_intervals_s):
    timeline = Timeline().add_correction(Correction(step_s, 50, 0))
    source = Source(
        incident="0-1",
        first_s=1000,
        last_s=1019,
        **dict.fromkeys(("x_m", "y_m", "radius_m", "statistic"), 5.0),
        **dict.fromkeys(("strength_cps", "strength_low_cps", "strength_high_cps"), 5.0),
    )
    decision = Decision(
        region=0,
        sequence=1,
        time_s=3000,
        verdict=Verdict.ALARM,
        reason=Reason.THRESHOLD_CROSSED,
        covered_fraction=1.0,
        slow_fraction=0.0,
        blind_fraction=0.0,
        sources=(source,),
    )
    logged = attach_citations(decision, [Citation(1, 7, (BatchReference(3, 1000, 1019),))])
    published = decode_decision(encode_decision(timeline.date_decision(logged, 50)), 0)
    assert [(item.first_s, item.last_s) for item in published.batches] == expected_intervals_s
    assert correct_decision(published, 0) == logged
