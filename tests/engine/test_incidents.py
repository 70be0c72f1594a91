"""What the log says about incidents: their ids, their endings, their motion and their readings."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from gammamesh.audit.verification import list_source_mismatches
from gammamesh.engine import recompute_sources
from gammamesh.model.checksum import compute_evidence_checksum
from gammamesh.model.decision import Acceptance, EndReason, Reason, Verdict
from gammamesh.model.reading import NO_READING
from tests.engine.builders.incidents import restart_monitor
from tests.engine.builders.tracking import CORNER_M, build_source, start_replay
from tests.engine.synthetic import CONFIG, START_S, SyntheticSite, find_first_alarm, list_incidents

POINT, ONSET_S = (195.0, 234.0), START_S + 100


def list_endings(decisions):
    return [(item.incident, item.reason) for decision in decisions for item in decision.ended]


def list_cited_readings(alarm, counts):
    """Return the (slot, time_s) of the batches, which must give the alarm's checksum."""
    cited = [(b.slot, t) for b in alarm.batches for t in range(b.first_s, b.last_s + 1)]
    slots, times_s = np.array(cited).T
    checksum = compute_evidence_checksum(slots, times_s, counts[times_s, slots])
    assert checksum == alarm.evidence_checksum
    return set(cited)


@pytest.mark.parametrize("successor", ["leader", "follower", "compact state"])
def test_a_revocation_reopens_the_accepted_incident(successor):
    site = SyntheticSite(1200)
    site.add_source(POINT, 6, ONSET_S)
    counts = site.draw_counts()
    monitor, follower = site.create_monitor(counts), site.create_monitor(counts)
    for replica in (monitor, follower):
        replica.add_counts(START_S, counts[START_S:])
    decisions = monitor.advance(ONSET_S + 300)
    (incident,) = list_incidents(decisions)
    acceptance = Acceptance(key=7, x_m=POINT[0], y_m=POINT[1], radius_m=25, time_s=ONSET_S + 300)
    decisions.append(monitor.accept_background(acceptance))
    assert decisions[-1].ended[0].acceptance_key == acceptance.key
    decisions += monitor.advance(ONSET_S + 700)
    if successor == "follower":
        monitor = follower
        for decision in decisions:
            monitor.advance_as_follower(decision.time_s)
            monitor.apply_decision(decision)
    elif successor == "compact state":
        monitor = restart_monitor(site, monitor.export_compact_state(), decisions[-1], counts)
    monitor.advance_as_follower(ONSET_S + 760)
    decisions.append(revocation := monitor.accept_background(replace(acceptance, is_revoked=True)))
    assert (revocation.verdict, revocation.reason) == (Verdict.ALARM, Reason.ACCEPTANCE_REVOKED)
    decisions += monitor.advance(site.end_s - 1)
    assert (list_incidents(decisions), decisions[-1].verdict) == ([incident], Verdict.ALARM)
    assert list_endings(decisions) == [(incident, EndReason.ACCEPTED)]


def test_the_log_names_the_incident_whose_signal_is_lost_while_another_stays():
    site = SyntheticSite(700)
    site.add_source((80, 90), 10, ONSET_S, ONSET_S + 200)
    site.add_source((300, 300), 10, ONSET_S + 60)
    _, decisions = site.replay()
    lost = find_first_alarm(decisions).sources[0].incident
    assert list_endings(decisions) == [(lost, EndReason.SIGNAL_LOST)]
    assert not any(source.is_moving for d in decisions for source in d.sources)


@pytest.mark.parametrize(
    ("speed_m_s", "max_error_m_s"),
    [(0.5, 0.25), (2, 0.5), (6, 1.5), (12, 3)],
)
def test_a_moving_source_is_handed_over_with_its_id_and_speed(speed_m_s, max_error_m_s):
    lead_m = min(max(25 * speed_m_s, 70), 250)
    source = build_source(CORNER_M[0] - lead_m, 150, 25, velocity_m_s=(speed_m_s, 0))
    replay = start_replay(source)
    replay.advance(source.start_s + int((lead_m + max(lead_m, 100)) / speed_m_s))
    decisions = replay.history.decisions
    (incident,) = list_incidents(decisions)
    assert set(list_endings(decisions)) == {(incident, EndReason.HANDED_OVER)}
    (last,) = replay.history.list_open_sources(replay.end_s)
    assert last.x_m > CORNER_M[0] + 50
    velocities_m_s = [s.velocity_m_s for d in decisions for s in d.sources if s.is_moving]
    assert math.dist(np.median(velocities_m_s, axis=0), (speed_m_s, 0)) < max_error_m_s


@pytest.mark.parametrize("hidden_s", [12, 25, 40])
def test_a_moving_source_that_is_hidden_for_seconds_keeps_its_id(hidden_s):
    site = SyntheticSite(200)
    for age_s in (*range(25), *range(25 + hidden_s, 100)):
        site.add_source((30 + 3.3 * age_s, 200), 25, ONSET_S + age_s, ONSET_S + age_s + 1)
    _, decisions = site.replay()
    assert len(list_incidents(decisions)) == 1
    assert decisions[-1].sources[0].x_m > 300


@pytest.mark.parametrize("outage_s", [200, 600])
def test_every_alarm_after_an_outage_cites_all_readings_of_its_interval(outage_s):
    site = SyntheticSite(outage_s + 500)
    site.add_source(POINT, 3.5, ONSET_S + 20)
    counts, healed_s = site.draw_counts(), ONSET_S + outage_s
    counts[site.generator.random(counts.shape) < 0.01] = NO_READING
    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, counts[START_S:ONSET_S])
    monitor.advance(ONSET_S - 1)
    monitor.declare_gap(ONSET_S, healed_s - 1)
    monitor.add_counts(ONSET_S, counts[ONSET_S:])
    monitor.advance_as_follower(healed_s)
    alarms = [decision for decision in monitor.advance(site.end_s - 1) if decision.sources]
    assert alarms[0].sources[0].first_s < ONSET_S + 60
    readings = [(slot, time_s, count) for (time_s, slot), count in np.ndenumerate(counts)]
    for alarm in alarms:
        (source,) = alarm.sources
        assert source.onset_s == alarms[0].sources[0].first_s
        assert list_cited_readings(alarm, counts) == {
            (slot, time_s)
            for slot in {batch.slot for batch in alarm.batches}
            for time_s in range(source.first_s, source.last_s + 1)
            if counts[time_s, slot] != NO_READING
        }
        (fit,) = recompute_sources(site.layout, CONFIG, alarm, readings, None)
        assert list_source_mismatches(source, fit) == []


def test_an_alarm_keeps_citing_the_readings_of_an_adopted_source_that_it_cannot_see():
    site = SyntheticSite(600)
    site.add_source((60, 60), 10, ONSET_S)
    site.add_source((320, 320), 10, ONSET_S + 300)
    counts, restart_s = site.draw_counts(), ONSET_S + 290
    counts[ONSET_S + 100 :, np.hypot(*(site.points - 60).T) < 220] = NO_READING
    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, counts[START_S:restart_s])
    adopted = monitor.advance(restart_s - 1)[-1]
    monitor = restart_monitor(site, monitor.export_compact_state(), adopted, counts)
    alarm = next(d for d in monitor.advance(site.end_s - 1) if len(d.sources) == 2)
    assert adopted.sources[0] in alarm.sources
    assert list_cited_readings(adopted, counts) < list_cited_readings(alarm, counts)


@pytest.mark.parametrize("gap_s", [300, 1800])
@pytest.mark.parametrize("seen_s", [5, 20])
@pytest.mark.parametrize("is_late", [False, True])
def test_a_source_that_is_seen_only_before_a_gap_is_alarmed_with_its_readings(
    gap_s, seen_s, is_late
):
    site = SyntheticSite(200)
    site.add_source(POINT, 60, ONSET_S)
    counts, cut_s = site.draw_counts(), ONSET_S + seen_s
    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, counts[START_S:ONSET_S])
    monitor.advance(cut_s + gap_s if is_late else ONSET_S - 1)
    monitor.add_counts(ONSET_S, counts[ONSET_S:cut_s])
    monitor.advance_as_follower(cut_s + gap_s)
    alarms = [decision for decision in monitor.advance(cut_s + gap_s + 100) if decision.sources]
    assert len(list_incidents(alarms)) == 1
    for alarm in alarms:
        (source,) = alarm.sources
        times_s = {time_s for _, time_s in list_cited_readings(alarm, counts)}
        assert (min(times_s), max(times_s)) == (source.first_s, source.last_s)
        assert ONSET_S < source.last_s < cut_s
