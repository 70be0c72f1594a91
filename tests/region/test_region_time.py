"""Clock faults in whole simulated clusters."""

import math
import time
from random import Random

import pytest

from gammamesh.audit.evidence import Evidence
from gammamesh.audit.verification import verify_readings
from gammamesh.evaluation.simulation.clock_faults import ramp_clocks
from gammamesh.evaluation.simulation.cluster import Cluster
from gammamesh.evaluation.simulation.measurements import plant_source
from gammamesh.evaluation.simulation.site import START_S, SiteSpec
from gammamesh.model.config.radio import RadioConfig
from gammamesh.model.decision import Verdict
from gammamesh.protocol.codec.packed import unpack_readings
from gammamesh.protocol.link.host import TICKS_PER_S
from gammamesh.protocol.mesh.gateway import BAD_CLOCK_TIMEOUT_S
from gammamesh.region.clock import log_clock as clock
from gammamesh.region.log.archive import list_stored_spans, read_stored_readings
from gammamesh.runtime.clock import SiteClock

ONE_REGION = SiteSpec(9, 9, node_link_count=1)
TWO_REGIONS = SiteSpec(16, 8, 3, node_link_count=1, seed=3)


def start_cluster(spec=ONE_REGION):
    cluster = Cluster(spec, 0, RadioConfig(loss_fraction=0.02))
    cluster.run_for(20)
    return cluster


def set_clock_errors(cluster, nodes, error_s):
    """The cluster fails at once if a node's time is over 2 s off, unless that is allowed."""
    cluster.environment.clock_errors_s.update({node.address: error_s for node in nodes})


def allow_wrong_time(cluster):
    cluster.checker.regions[0].may_have_wrong_time = True


def restart_nodes(cluster, downtime_s=5):
    for node in cluster.nodes[0]:
        node.kill()
    cluster.run_for(downtime_s)
    for node in cluster.nodes[0]:
        node.start()


def get_health(cluster, region=0):
    return cluster.desks[0].read_status(region).health


def assert_time_is_right(cluster):
    assert all(abs(node.get_time_error_s()) < 1.5 for node in cluster.nodes[0])
    for record in cluster.detectors.records.values():
        assert (record.stamp_error_s, record.stamped_at_s > cluster.time_s - 2) == (0, True)
    assert (get_health(cluster).bad_clock_ranks, get_health(cluster).bad_clock_slots) == ((), ())


def list_misdated_readings(cluster, readings):
    counts = cluster.world.draw_counts(START_S, int(cluster.time_s) - START_S)
    specs = cluster.layouts[0].detectors
    return [
        (slot, time_s)
        for slot, time_s, count in readings
        if not 0 <= time_s - START_S < len(counts)
        or count not in (-1, counts[time_s - START_S, specs[slot].index])
    ]


@pytest.mark.parametrize("step_s", [0.5, -0.5])
@pytest.mark.parametrize("is_leader", [True, False])
def test_one_ramping_clock_moves_nothing_and_is_the_one_reported(is_leader, step_s):
    cluster = start_cluster()
    bad = next(node for node in cluster.nodes[0] if (node is cluster.find_leader(0)) == is_leader)
    ramp_clocks(cluster, {bad.address: step_s}, 5)
    cluster.run_for(130)
    assert get_health(cluster).bad_clock_ranks == (bad.plan.rank,)
    restart_nodes(cluster)
    cluster.run_for(40)
    assert all(abs(node.get_time_error_s()) < 0.5 for node in cluster.nodes[0])
    assert not list_misdated_readings(cluster, bad.replica.read_readings(0, 2**31))


@pytest.mark.parametrize(("node_count", "duration_s"), [(2, 30), (2, 200), (3, 30)])
def test_a_passing_jump_of_most_clocks_has_no_effect(node_count, duration_s):
    cluster = start_cluster()
    set_clock_errors(cluster, cluster.nodes[0][:node_count], 3600)
    cluster.run_for(duration_s)
    assert get_health(cluster).bad_clock_ranks == tuple(range(node_count))
    set_clock_errors(cluster, cluster.nodes[0], 0)
    cluster.run_for(90)
    restart_nodes(cluster)
    cluster.run_for(40)
    assert_time_is_right(cluster)
    assert cluster.checker.regions[0].corrections_s == {0}


@pytest.mark.parametrize("error_s", [3600, -3000, 10**9])
@pytest.mark.parametrize("cause", ["lasting majority", "all clocks", "restart"])
def test_a_wrong_time_ends_after_the_clocks_are_corrected(cause, error_s, monkeypatch):
    monkeypatch.setattr(clock, "MAJORITY_STEP_DELAY_S", 70)
    cluster = start_cluster()
    allow_wrong_time(cluster)
    nodes = cluster.nodes[0]
    set_clock_errors(cluster, nodes[: 2 if cause == "lasting majority" else 3], error_s)
    if cause == "restart":
        restart_nodes(cluster)
    cluster.run_for(110)
    assert all(abs(node.get_time_error_s() - error_s) < 2 for node in nodes)
    set_clock_errors(cluster, nodes, 0)
    cluster.run_for(85)
    assert all(abs(node.get_time_error_s()) < 1.5 for node in nodes)
    cluster.run_for(BAD_CLOCK_TIMEOUT_S)
    assert_time_is_right(cluster)
    restart_nodes(cluster)
    cluster.run_for(30)
    assert_time_is_right(cluster)

    source = plant_source(cluster, Random(0), 0, 100.0)
    assert cluster.run_until(lambda: cluster.desks[0].read_status(0).verdict is Verdict.ALARM, 60)
    received_s, alarm = cluster.desks[0].decisions[0][-1]
    assert source.start_s <= alarm.time_s <= received_s
    cluster.run_for(3)
    readings = nodes[0].replica.read_readings(0, 2**31)
    evidence = Evidence(alarm, cluster.layouts[0], cluster.environment.config.detection, readings)
    assert not verify_readings(evidence).mismatches

    store = nodes[0].database.get_store(0)
    assert set(readings) <= {
        reading
        for span_s in list_stored_spans(store)
        for reading in unpack_readings(read_stored_readings(store, *span_s))
    }
    earlier = [reading for reading in readings if reading[1] < source.start_s]
    assert len(earlier) > 0.9 * 9 * (source.start_s - START_S)
    misdated_times_s = [time_s for _, time_s in list_misdated_readings(cluster, earlier)]
    assert not misdated_times_s


def test_stamps_are_right_throughout_a_restart_of_all_nodes_behind_full_queues():
    cluster = start_cluster()
    restart_nodes(cluster)
    for _ in range(6):
        for node in cluster.nodes[0]:
            cluster.run_for(0.7)
            node.pause()
            cluster.schedule(3.2, node.resume)
    cluster.run_for(60)
    readings = cluster.nodes[0][0].replica.read_readings(0, 2**31)
    assert len(readings) > 9 * 85
    assert not list_misdated_readings(cluster, readings)


def test_a_busy_process_reads_the_wall_clock_as_of_its_monotonic_time():
    site_clock = SiteClock(speed=2.0)
    stale_now = site_clock.get_now() - 300
    lag_s = site_clock.read_site_time() - site_clock.convert_monotonic_time(stale_now)
    assert lag_s == pytest.approx(300, abs=20)


@pytest.mark.parametrize("fault", [10, -100, "silence"])
def test_a_dropped_halo_is_reported_and_lowers_coverage_until_it_returns(fault):
    cluster = start_cluster(TWO_REGIONS)
    allow_wrong_time(cluster)
    cluster.run_for(60)
    before = get_health(cluster, 1)
    assert before.dropped_halo_regions == ()
    if fault == "silence":
        cluster.cut_links(*([node.address for node in nodes] for nodes in cluster.nodes))
    else:
        set_clock_errors(cluster, cluster.nodes[0], fault)
    cluster.run_for(200)
    health = get_health(cluster, 1)
    assert health.dropped_halo_regions == (0,)
    assert health.engine.covered_fraction < before.engine.covered_fraction
    cluster.environment.cut_links.clear()
    set_clock_errors(cluster, cluster.nodes[0], 0)
    cluster.run_for(200)
    assert [get_health(cluster, region).dropped_halo_regions for region in (0, 1)] == [(), ()]
    assert get_health(cluster, 1).engine.covered_fraction > health.engine.covered_fraction


def lose_power_with_clocks_behind(cluster, wrong_count, error_s, are_detectors_restarted=False):
    allow_wrong_time(cluster)
    for node in cluster.nodes[0]:
        node.kill()
    cluster.run_for(112)
    set_clock_errors(cluster, cluster.nodes[0][:wrong_count], error_s)
    for node in cluster.nodes[0]:
        node.start()
    for address in cluster.detectors.plans if are_detectors_restarted else ():
        cluster.detectors.start_detector(address)


@pytest.mark.parametrize(
    ("wrong_count", "error_s", "are_detectors_restarted"),
    [(2, -834, False), (3, -112, False), (3, -834, True), (2, -110, True)],
)
def test_a_restart_with_clocks_behind_does_not_hide_the_downtime(
    wrong_count, error_s, are_detectors_restarted
):
    cluster = start_cluster()
    desk = cluster.desks[0]
    assert cluster.run_until(lambda: desk.read_status(0).verdict is Verdict.CLEAR, 300)
    plant_source(cluster, Random(0), 0, 30.0)
    lose_power_with_clocks_behind(cluster, wrong_count, error_s, are_detectors_restarted)
    assert not cluster.run_until(lambda: desk.read_status(0).verdict is Verdict.CLEAR, 40)
    first_s, last_s = [decision.gap_s for _, decision in desk.decisions[0] if decision.gap_s][-1]
    assert last_s - first_s > 110
    assert all(abs(node.get_time_error_s()) < 2 for node in cluster.nodes[0])
    stations = cluster.detectors.stations.values()
    assert are_detectors_restarted or not any(item.recorder.discarded_count for item in stations)


def test_a_desk_clock_alone_does_not_set_the_time_at_a_start():
    cluster = start_cluster()
    set_clock_errors(cluster, cluster.desks, 3600)
    lose_power_with_clocks_behind(cluster, 0, 0, are_detectors_restarted=True)
    cluster.run_for(40)
    assert_time_is_right(cluster)


def test_a_resume_keeps_a_time_correction_that_only_the_lost_log_held():
    cluster = start_cluster()
    allow_wrong_time(cluster)
    set_clock_errors(cluster, cluster.nodes[0], 3600)
    cluster.run_for(90)
    set_clock_errors(cluster, cluster.nodes[0], 0)
    cluster.run_for(100)
    assert cluster.checker.regions[0].get_correction_s() == pytest.approx(3600, abs=2)
    for node in cluster.nodes[0]:
        node.replace_disk(None)
    restart_nodes(cluster)
    cluster.run_for(40)
    assert cluster.desks[0].resume_region(0)
    cluster.run_for(40)
    for record in cluster.detectors.records.values():
        assert record.stamped_at_s > cluster.time_s - 2
    assert all(abs(node.get_time_error_s()) < 2 for node in cluster.nodes[0])
    assert cluster.desks[0].read_status(0).evidence_age_s < 10
    assert all(item.time_s <= cluster.time_s for item in cluster.checker.regions[0].decisions)


@pytest.mark.parametrize("rate", [0.02, -0.02, 0.05, 0.2])
@pytest.mark.parametrize("is_leader", [True, False])
def test_one_fast_drifting_oscillator_moves_no_stamp_and_is_the_one_reported(is_leader, rate):
    cluster = start_cluster()
    bad = next(node for node in cluster.nodes[0] if (node is cluster.find_leader(0)) == is_leader)
    step_s = math.copysign(1 / TICKS_PER_S, rate)
    ramp_clocks(cluster, {bad.address: step_s}, step_s / rate, is_drift=True)
    cluster.run_for(400)
    assert get_health(cluster).bad_clock_ranks == (bad.plan.rank,)
    assert all(abs(node.get_time_error_s()) < 2 for node in cluster.nodes[0])
    assert not list_misdated_readings(cluster, bad.replica.read_readings(0, 2**31))


@pytest.mark.parametrize("rate", [0.2, -0.15])
@pytest.mark.parametrize("is_leader", [True, False])
def test_an_oscillator_that_fails_between_rare_samples_is_followed_from_the_next(is_leader, rate):
    cluster = start_cluster()
    allow_wrong_time(cluster)
    cluster.run_for(75)
    bad = next(node for node in cluster.nodes[0] if (node is cluster.find_leader(0)) == is_leader)
    step_s = math.copysign(1 / TICKS_PER_S, rate)
    ramp_clocks(cluster, {bad.address: step_s}, step_s / rate, is_drift=True)
    cluster.run_for(30)
    for _ in range(150):
        cluster.run_for(1)
        assert all(abs(node.get_time_error_s()) < 2 for node in cluster.nodes[0])


def test_monotonic_time_includes_a_suspend_of_the_machine(monkeypatch):
    site_clock, read_clock = SiteClock(), time.clock_gettime
    before = site_clock.get_now()
    monkeypatch.setattr(
        time, "clock_gettime", lambda key: read_clock(key) + 3600 * (key == time.CLOCK_BOOTTIME)
    )
    assert site_clock.get_now() - before >= 3600


@pytest.mark.parametrize(
    "restarted_desk_indexes",
    [
        (),
        (0,),
        (1,),
        pytest.param((0, 1), marks=pytest.mark.xfail(reason="nothing kept the time")),
    ],
    ids=str,
)
def test_a_restart_of_nodes_and_detectors_with_plausible_clocks_does_not_hide_the_downtime(
    restarted_desk_indexes,
):
    cluster = start_cluster()
    lose_power_with_clocks_behind(cluster, 3, -110, are_detectors_restarted=True)
    for index in restarted_desk_indexes:
        cluster.desks[index].start()
    cluster.run_for(40)
    gaps_s = [decision.gap_s for _, decision in cluster.desks[0].decisions[0] if decision.gap_s]
    assert any(last_s - first_s > 110 for first_s, last_s in gaps_s)
    assert all(abs(node.get_time_error_s()) < 2 for node in cluster.nodes[0])


def test_a_report_that_waits_in_a_paused_desk_does_not_hide_the_downtime():
    cluster = start_cluster()
    desk = cluster.desks[0]
    cluster.run_for(20)
    cluster.desks[1].kill()
    desk.request_confirmation(0)
    cluster.run_for(0.7)
    desk.pause()
    cluster.run_for(3)
    cluster.schedule(90, desk.resume)
    lose_power_with_clocks_behind(cluster, 3, -110, are_detectors_restarted=True)
    cluster.run_for(55)
    gaps_s = [decision.gap_s for _, decision in desk.decisions[0] if decision.gap_s]
    assert any(last_s - first_s > 110 for first_s, last_s in gaps_s)
    assert all(abs(node.get_time_error_s()) < 2 for node in cluster.nodes[0])


def test_a_source_beside_a_border_has_one_incident_after_all_clocks_were_ahead():
    cluster = start_cluster(TWO_REGIONS)
    for record in cluster.checker.regions:
        record.may_have_wrong_time = True
    for error_s in 3600, 0:
        set_clock_errors(cluster, [*cluster.nodes[0], *cluster.nodes[1]], error_s)
        cluster.run_for(120)
    plant_source(cluster, Random(0), 0, 30.0)
    cluster.run_for(40)
    assert sum(len(record.decisions[-1].sources) for record in cluster.checker.regions) == 1
