"""Replication and the halo on nodes that have one transmitter, in whole simulated clusters."""

from random import Random

import pytest

from gammamesh.evaluation.simulation.cluster import Cluster
from gammamesh.evaluation.simulation.measurements import list_reading_delays_s, plant_source
from gammamesh.evaluation.simulation.site import SiteSpec
from gammamesh.model.config.radio import RadioConfig
from gammamesh.model.errors import ProtocolError
from gammamesh.protocol.codec.halo_messages import HaloUpdate, encode_halo_message
from gammamesh.region import messages
from gammamesh.region.halo.journal import HaloJournal

ONE_REGION = SiteSpec(64, seed=100)
TWO_REGIONS = SiteSpec(16, 8, 3, node_link_count=1, seed=3)


def start_cluster(spec):
    cluster = Cluster(spec, 0, RadioConfig(loss_fraction=0))
    cluster.run_for(30)
    return cluster


def split_roles(cluster, region=0):
    leader = cluster.find_leader(region)
    return leader, [node for node in cluster.nodes[region] if node is not leader]


def measure_log_bytes_per_s(cluster, monkeypatch, duration_s):
    """Return the size of the leader's consensus messages and replies, and that of its entries."""
    leader, entries = cluster.find_leader(0), cluster.checker.regions[0].entries
    radio, first_index, sizes = leader.replica.radio, len(entries), []
    multicast = radio.multicast

    def record_size(peers, payload, *arguments, **options):
        if payload[:1] in (messages.RAFT, messages.COUNT_REPLY):
            sizes.append(len(payload))
        return multicast(peers, payload, *arguments, **options)

    monkeypatch.setattr(radio, "multicast", record_size)
    cluster.run_for(duration_s)
    entry_bytes = sum(len(entry.data) for entry in entries[first_index:])
    return sum(sizes) / duration_s, entry_bytes / duration_s


def assert_all_current(cluster, max_delay_s):
    time_s, last_index = cluster.time_s, len(cluster.checker.regions[0].entries)
    delays_s = list_reading_delays_s(cluster, cluster.detectors.plans, time_s - 18, time_s - 8)
    assert 0 < max(delays_s) < max_delay_s
    assert min(node.replica.state.position.log_index for node in cluster.nodes[0]) > last_index - 5


def test_the_leader_sends_less_than_half_of_the_log(monkeypatch):
    cluster = start_cluster(ONE_REGION)
    sent_bytes_per_s, logged_bytes_per_s = measure_log_bytes_per_s(cluster, monkeypatch, 20)
    assert 0 < sent_bytes_per_s < logged_bytes_per_s / 2
    assert_all_current(cluster, 2)


@pytest.mark.parametrize("is_leader", [True, False])
def test_a_node_that_hears_no_detector_delays_nothing_for_long(is_leader):
    cluster = start_cluster(ONE_REGION)
    leader, followers = split_roles(cluster)
    cluster.cut_links([(leader if is_leader else followers[0]).address], cluster.detectors.plans)
    cluster.run_for(40)
    assert_all_current(cluster, 5)


def test_followers_that_heard_other_counts_store_the_leaders(monkeypatch):
    cluster = start_cluster(ONE_REGION)
    leader, followers = split_roles(cluster)
    for node in followers:
        monkeypatch.setattr(
            node.replica._pending, "get_counts", lambda keys: dict.fromkeys(keys, 7)
        )
    first_s = int(cluster.time_s)
    cluster.run_for(10)
    monkeypatch.undo()
    cluster.run_for(30)
    expected = leader.replica.read_readings(first_s, first_s + 9)
    assert len(expected) == 10 * ONE_REGION.detector_count
    assert all(node.replica.read_readings(first_s, first_s + 9) == expected for node in followers)


def find_sender(cluster, region):
    (sender,) = (
        node
        for node in cluster.nodes[region]
        if node.replica and node.replica.is_halo_sender(node.now)
    )
    return sender


@pytest.mark.parametrize("fault", ["sender dies", "sender is cut from the neighbors"])
def test_the_halo_has_no_gap_after_its_sender_fails(monkeypatch, fault):
    cluster, times_s, add_readings = start_cluster(TWO_REGIONS), {}, HaloJournal.add_readings

    def record_times(journal, readings):
        times_s.setdefault(journal, set()).update((readings[0] % 2**40).tolist())
        add_readings(journal, readings)

    monkeypatch.setattr(HaloJournal, "add_readings", record_times)
    sender, first_s = find_sender(cluster, 1), int(cluster.time_s)
    assert sender is not cluster.find_leader(1)
    if fault == "sender dies":
        sender.kill()
    else:
        cluster.cut_links([sender.address], [node.address for node in cluster.nodes[0]])
    cluster.run_for(100)
    for node in cluster.nodes[0]:
        assert times_s[node.replica._halo_journal] >= set(range(first_s, first_s + 60))


def test_a_replica_that_misses_the_broadcast_of_an_incident_requests_it():
    cluster = start_cluster(TWO_REGIONS)
    node, decisions = cluster.nodes[0][0], cluster.checker.regions[1].decisions
    plant_source(cluster, Random(1), region=1, strength_cps=40)
    assert cluster.run_until(lambda: decisions[-1].sources, 60)
    links = cluster.cut_links([item.address for item in cluster.nodes[1]], [node.address])
    cluster.run_for(4)
    cluster.environment.cut_links -= links
    assert not any(report.sources for report in node.replica._scorer.reports)
    cluster.run_for(10)
    assert node.replica._scorer.reports[-1].sources


def test_an_update_without_the_senders_tag_is_refused():
    cluster = start_cluster(TWO_REGIONS)
    sender, (node, thief, _) = find_sender(cluster, 1), cluster.nodes[0]
    update = encode_halo_message(HaloUpdate(int(cluster.time_s)))
    payload = messages.HALO_UPDATE + sender.replica.radio.append_tags([thief.address], update)
    with pytest.raises(ProtocolError, match="tag"):
        node.replica.receive(sender.address, payload, node.now)
