"""Alarms that cite readings with many missing seconds, and many incidents."""

import math

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from gammamesh.audit.evidence import Evidence
from gammamesh.audit.verification import verify_readings
from gammamesh.engine import Geometry, restate_decision
from gammamesh.engine.incidents.evidence import CitedReadings, build_citation
from gammamesh.evaluation.simulation.measurements import start_cluster
from gammamesh.model.citations import attach_citations, resolve_citations
from gammamesh.model.decision import Reason
from gammamesh.model.reading import NO_READING
from gammamesh.protocol.codec.decision_codec import decode_decision, encode_decision
from gammamesh.region.clock.timeline import correct_decision
from gammamesh.simulator.ground_truth.scenario import SourceTruth
from tests.engine.builders.incidents import restart_monitor
from tests.engine.synthetic import CONFIG, START_S, SyntheticSite
from tests.protocol.codec.test_decision_codec import DECISIONS, VERSION_1_DECISIONS

GEOMETRY = Geometry(SyntheticSite(1).layout, CONFIG)
POINTS = (20, 20), (330, 20), (20, 330), (330, 330), (175, 100), (175, 255)


def transmit_decisions(decisions):
    """Return `decisions` as a desk has them after the radio."""
    received = []
    for decision in decisions:
        decoded = decode_decision(encode_decision(decision), decision.region)
        received.append(resolve_citations(decoded, lambda _: received[-1]))
    return received


def audit_counts(site, decision, counts):
    cited = [(b.slot, s) for b in decision.batches for s in range(b.first_s, b.last_s + 1)]
    readings = [(slot, time_s, int(counts[time_s, slot])) for slot, time_s in cited]
    return verify_readings(Evidence(decision, site.layout, CONFIG, readings)).mismatches


@given(DECISIONS, st.integers(0, 2**32), st.sampled_from([0, 0.1, 0.5, 0.9]))
def test_citations_survive_the_radio_and_a_restatement(decision, seed, missing_fraction):
    generator = np.random.default_rng(seed)
    citations = []
    for source in decision.sources:
        counts = generator.poisson(30, (40, 6))
        counts[generator.random(counts.shape) < missing_fraction] = NO_READING
        readings = CitedReadings(generator.permutation(20)[:6], max(source.last_s - 39, 0), counts)
        citations.append(build_citation(readings, decision.sequence, GEOMETRY))
    sources = tuple(
        replace(source, incident=f"0-{index}", risen_s=seed * index)
        for index, source in enumerate(decision.sources)
    )
    first = attach_citations(replace(decision, sources=sources), citations)
    second = restate_decision(first, first.region, Reason.EVIDENCE_GAP, 0)
    sent = [first, correct_decision(second, first.time_correction_s + 7)]
    for actual, expected in zip(transmit_decisions(sent), sent, strict=True):
        assert (actual.citations, actual.batches) == (expected.citations, expected.batches)
        assert actual.evidence_checksum == expected.evidence_checksum
        assert [s.risen_s for s in actual.sources] == [s.risen_s for s in expected.sources]
        assert encode_decision(actual) == encode_decision(expected)


def test_an_alarm_of_an_earlier_release_is_restated_by_reference():
    stored = decode_decision(bytes.fromhex(VERSION_1_DECISIONS[0]), 0)
    restated = restate_decision(stored, 0, Reason.EVIDENCE_GAP, 0)
    assert stored.batches and not decode_decision(encode_decision(restated), 0).batches
    received = transmit_decisions([stored, restated])[1]
    assert received.batches == stored.batches
    assert received.evidence_checksum == stored.evidence_checksum


@pytest.mark.parametrize("onset_interval_s", [0, 100])
def test_decisions_fit_the_radio_and_cite_exactly_with_a_third_of_the_seconds_missing(
    onset_interval_s,
):
    site = SyntheticSite(900)
    for index, point in enumerate(POINTS):
        site.add_source(point, 15, START_S + 20 + index * onset_interval_s)
    counts = site.draw_counts()
    counts[START_S:][site.generator.random(counts[START_S:].shape) < 0.35] = NO_READING
    decisions = site.replay(counts)[1]
    sizes = [len(encode_decision(decision)) for decision in decisions]
    assert max(sizes) < 2000
    assert sum(sizes) < 40 * 900
    last = transmit_decisions(decisions)[-1]
    assert len(last.sources) == len(POINTS)
    assert last.batches == decisions[-1].batches
    assert len(encode_decision(restate_decision(last, 0, Reason.EVIDENCE_GAP, 0))) < 250
    assert audit_counts(site, last, counts) == []
    for citation in last.citations:
        changed = counts.copy()
        changed[citation.batches[0].first_s, citation.batches[0].slot] += 1
        assert "have changed" in audit_counts(site, last, changed)[0]


def test_the_batches_of_an_ended_incident_leave_the_alarm_after_a_restart():
    site = SyntheticSite(500)
    restart_s = START_S + 200
    site.add_source((60, 60), 20, START_S + 20, restart_s)
    site.add_source((320, 320), 10, START_S + 60)
    counts = site.draw_counts()
    counts[restart_s - 40 :, np.hypot(*(site.points - 320).T) < 220] = NO_READING
    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, counts[START_S:restart_s])
    adopted = monitor.advance(restart_s - 1)[-1]
    assert len(adopted.sources) == 2
    monitor = restart_monitor(site, monitor.export_compact_state(), adopted, counts)
    alarm = next(item for item in monitor.advance(site.end_s - 1) if item.ended)
    (source,) = alarm.sources
    assert min(batch.first_s for batch in alarm.batches) == source.first_s
    assert len({batch.slot for batch in alarm.batches}) <= 48
    assert audit_counts(site, alarm, counts) == []


@pytest.mark.parametrize("change", [1, 65_521, 2**31 - 100])
def test_a_count_that_has_changed_by_any_amount_fails_the_audit(change):
    site = SyntheticSite(100)
    site.add_source((60, 60), 20, START_S + 20)
    counts = site.draw_counts()
    alarm = site.replay(counts)[1][-1]
    counts[alarm.batches[0].first_s, alarm.batches[0].slot] += change
    assert "have changed" in audit_counts(site, alarm, counts)[0]


def test_a_region_with_many_incidents_and_missing_seconds_stays_confirmed():
    cluster = start_cluster(0)
    cluster.missing_fraction, desk = 0.35, cluster.desks[0]
    for index, (x_m, y_m) in enumerate(POINTS):
        start_s = math.ceil(cluster.time_s) + 30 * index
        cluster.world.add_source(SourceTruth(x_m=x_m, y_m=y_m, strength_cps=10, start_s=start_s))
    unconfirmed_count = 0
    for _ in range(210):
        cluster.run_for(1)
        unconfirmed_count += desk.read_status(0).leader_rank is None
    decisions = [decision for _, decision in desk.decisions[0]]
    assert len(decisions[-1].sources) == len(POINTS)
    assert len(decisions[-1].batches) > 2000
    assert Reason.EVIDENCE_GAP not in {decision.reason for decision in decisions}
    assert unconfirmed_count <= 5
