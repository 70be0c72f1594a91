"""A desk that returns from an outage gets the newest decision first, and its backlog ends."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from gammamesh.desk.link.decisions import DecisionFetcher
from gammamesh.desk.link.station import PREVIEW_AFTER_S
from gammamesh.model.decision import Reason
from gammamesh.protocol.codec.decision_codec import encode_decision
from gammamesh.protocol.codec.desk_messages import OVERHEARD_PREFIX
from gammamesh.protocol.link.port import Priority
from gammamesh.region.log.store import RegionWrite
from tests.desk.test_link import DESK, SLOT_COUNT, Cluster
from tests.protocol.codec.busy_log import generate_busy_log


def create_backlog(decision_count, loss_fraction=0.0):
    """Return a cluster whose desk lacks that many decisions, the last of which is an alarm."""
    cluster = Cluster(loss_fraction)
    cluster.run_for(15)
    for _ in range(decision_count - 1):
        cluster.history.append_decision()
    cluster.history.append_decision(cited_s=(1, 2))
    return cluster


def run_busy(cluster, duration_s):
    """Run while other urgent traffic takes all the air time that the replicas leave."""
    for _ in range(5 * duration_s):
        for replica in cluster.replicas:
            if not replica.radio.get_transmitter_backlog_bytes(DESK, Priority.FRESH):
                filler = OVERHEARD_PREFIX + bytes(100)
                replica.radio.send(DESK, filler, Priority.FRESH, cluster.network.now)
                cluster.network.host.wake(replica, cluster.network.now)
        cluster.run_for(0.2)


@pytest.mark.parametrize("loss_fraction", [0.0, 0.1])
def test_the_newest_alarm_overtakes_a_backlog_on_busy_radios(loss_fraction):
    cluster = create_backlog(3000, loss_fraction)
    run_busy(cluster, 20)
    assert cluster.previews == cluster.history.decisions[-1:]
    cluster.publish_alarm()
    run_busy(cluster, 10)
    assert cluster.previews == cluster.history.decisions[-2:]
    status = cluster.get_status()
    assert (status.reason, status.alarm_sequence) == (Reason.CATCHING_UP, 3002)
    assert cluster.decisions == cluster.history.decisions[: len(cluster.decisions)]


@pytest.mark.parametrize("loss_fraction", [0.0, 0.1])
def test_a_backlog_ends_on_busy_radios(loss_fraction):
    """A busy region decides at 28 B/s, so a slower fetch would never end."""
    cluster = create_backlog(300, loss_fraction)
    byte_count = sum(len(encode_decision(item)) for item in cluster.history.decisions)
    run_busy(cluster, byte_count // 40)
    assert cluster.decisions == cluster.history.decisions


def commit_decision(cluster, decision, is_pushed=False):
    cluster.history.decisions.append(decision)
    for database in cluster.databases:
        database.commit([RegionWrite(0, decisions=[decision])])
    for replica in cluster.replicas if is_pushed else ():
        replica.reporter.publish(decision, cluster.network.now)
        cluster.network.host.wake(replica, cluster.network.now)


def assert_delivered(cluster):
    """The desk's decisions also have the batches that they cite by reference."""
    assert list(map(encode_decision, cluster.decisions)) == list(
        map(encode_decision, cluster.history.decisions)
    )


@pytest.mark.parametrize("loss_fraction", [0.0, 0.02])
def test_four_minutes_of_a_busy_log_arrive_in_order_within_90_s(loss_fraction):
    cluster = Cluster(loss_fraction)
    cluster.run_for(15)
    for decision in generate_busy_log(48, SLOT_COUNT):
        commit_decision(cluster, decision)
    assert sum(len(encode_decision(item)) for item in cluster.history.decisions) > 10_000
    run_busy(cluster, 90)
    assert_delivered(cluster)


def test_followers_push_only_new_incidents_and_verdicts():
    cluster, log = Cluster(), generate_busy_log(20, SLOT_COUNT)
    cluster.run_for(15)
    commit_decision(cluster, log[0], is_pushed=True)
    cluster.run_for(5)
    radios = [replica.radio for replica in cluster.replicas[1:]]
    earlier_bytes = sum(radio.get_sent_bytes(DESK) for radio in radios)
    for decision in log[1:]:
        commit_decision(cluster, decision, is_pushed=True)
        cluster.run_for(3)
        assert_delivered(cluster)
    assert sum(radio.get_sent_bytes(DESK) for radio in radios) - earlier_bytes < 200


@pytest.mark.parametrize("is_pushed", [False, True])
def test_a_difference_from_another_base_is_not_delivered(is_pushed):
    cluster, log = Cluster(), generate_busy_log(3, SLOT_COUNT)
    cluster.run_for(15)
    commit_decision(cluster, log[0], is_pushed=True)
    cluster.run_for(5)
    fetcher = cluster.link._regions[0]._decisions
    fetcher.newest = fetcher._delivered = replace(log[0], reading_total=log[0].reading_total + 1)
    for decision in log[1:]:
        commit_decision(cluster, decision, is_pushed)
    cluster.run_for(20)
    assert_delivered(cluster)


@pytest.mark.parametrize("loss_fraction", [0.0, 0.1])
def test_evidence_arrives_on_busy_radios_within_a_packages_timeout(loss_fraction):
    cluster, results = Cluster(loss_fraction), []
    cluster.history.append_seconds(256)
    cluster.run_for(15)
    cluster.link.request_readings(0, range(SLOT_COUNT), 1, 170, cluster.network.now, results.append)
    cluster.network.host.wake(cluster.link, cluster.network.now)
    run_busy(cluster, 110)
    assert results == [cluster.history.list_readings(1, 170)]


def test_a_short_gap_is_not_previewed():
    cluster = create_backlog(3)
    cluster.run_for(2 * PREVIEW_AFTER_S)
    assert (cluster.decisions, cluster.previews) == (cluster.history.decisions, [])


def test_two_desks_share_one_copy_of_a_backlog():
    byte_counts = []
    for desk_count in 1, 2:
        cluster, decisions = Cluster(desk_count=desk_count), []
        if desk_count == 2:
            listener = SimpleNamespace(
                handle_decision=lambda decision, *_, held=decisions: held.append(decision),
                handle_preview=lambda *_: None,
                handle_witness=lambda *_: None,
                read_decision=cluster.read_decision,
            )
            cluster.add_link(1, 0, {}, listener)
        cluster.run_for(15)
        for _ in range(1000):
            cluster.history.append_decision()
        while len(cluster.decisions) < 1001 or (desk_count == 2 and len(decisions) < 1001):
            cluster.run_for(1)
            assert cluster.network.now < 300
        byte_counts.append(sum(item.radio.get_sent_bytes(DESK) for item in cluster.replicas))
    assert byte_counts[1] < 1.4 * byte_counts[0]


def test_idle_replicas_divide_the_last_range_of_a_backlog():
    requests = DecisionFetcher(0, 3, is_secondary=False).take_requests(21, [0.0] * 3, 0, 0.0)
    assert [(rank, item.after_sequence) for rank, item in requests] == [
        (0, 20),
        (1, 0),
        (2, 10),
        (0, 5),
    ]


@pytest.mark.xfail(reason="the decisions before the alarm need more air time than 90 s has")
def test_a_reader_of_the_ordered_log_gets_an_alarm_behind_a_backlog_within_90_s():
    cluster = create_backlog(3000)
    run_busy(cluster, 90)
    assert cluster.decisions[-1].sources
