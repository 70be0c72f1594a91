import contextlib
from types import SimpleNamespace

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from gammamesh.evaluation.simulation.liveness import check_archives
from gammamesh.evaluation.simulation.measurements import list_reading_delays_s, start_cluster
from gammamesh.model.address import get_replica_address
from gammamesh.model.config import Config
from gammamesh.model.config.radio import RadioConfig
from gammamesh.model.config.storage import StorageConfig
from gammamesh.model.errors import ProtocolError
from gammamesh.protocol.codec.repair_messages import REPAIR_DECODER
from gammamesh.protocol.link.port import Radio
from gammamesh.region.log.archive import read_archived_readings
from gammamesh.region.log.repair import ArchiveRepair
from gammamesh.region.log.store import SEGMENT_ENTRY_COUNT, ArchiveGaps, RegionWrite
from gammamesh.region.messages import REPAIR
from gammamesh.region.scoring.log_prefix import LogPrefix
from gammamesh.storage.database import NodeDatabase
from tests.protocol.link.network import Network
from tests.storage.history import History

ADDRESSES = [get_replica_address(0, rank) for rank in range(3)]


class RepairStation:
    """A replica that only repairs. Rank 0 leads."""

    def __init__(self, network, rank, database):
        address = ADDRESSES[rank]
        keys = {peer: (address ^ peer).to_bytes(16) for peer in ADDRESSES if peer != address}
        self.radio = Radio(address, keys, network.config, network.random.randbytes)
        plan = SimpleNamespace(layout=SimpleNamespace(region=0), rank=rank, replica_count=3)
        store = database.get_store(0)
        self.repair = ArchiveRepair(plan, Config(), self.radio, store, LogPrefix(store))
        self.started_indexes = []
        """The last index of each segment, in the order in which their first chunks arrive."""
        self.database = database
        self.writes = []
        network.host.add_station(self, network.now)

    def receive(self, peer, payload, now):
        self.repair.receive(peer, payload, now)
        header = getattr(REPAIR_DECODER.decode(payload[len(REPAIR) :]), "header", None)
        if header and header.last_index not in self.started_indexes:
            self.started_indexes.append(header.last_index)

    def handle_session(self, peer, now):
        self.repair.handle_session(peer)

    def poll(self, now):
        deadline = self.repair.poll(now, True, 0)
        if self.repair.has_write:
            self.writes.append(RegionWrite(0))
            self.repair.fill_write(self.writes[-1])
            self.database.commit(self.writes[-1:])
        return deadline


def create_databases(retention_s=86_400):
    config = StorageConfig(retention_days=retention_s / 86_400)
    return [NodeDatabase.open_in_memory(config) for _ in range(3)]


def start_stations(databases, ranks=(0, 1, 2), loss_fraction=0.0):
    network = Network(RadioConfig(loss_fraction=loss_fraction))
    return network, {rank: RepairStation(network, rank, databases[rank]) for rank in ranks}


def count_bytes_from(network, rank):
    return sum(
        len(frame) for _, frame in network.frames if frame[4:8] == ADDRESSES[rank].to_bytes(4)
    )


def repair_empty_replica(loss_fraction):
    """Return the network, the history and the repaired station, 300 s into the repair."""
    databases = create_databases()
    history = History(*databases[:2], slot_count=40, segment_entry_count=64)
    history.append_seconds(128)
    history.append_decision(cited_s=(70, 100))
    for _ in range(70):
        history.append_decision()
    history.append_seconds(150)
    history.install_snapshot(databases[2])
    history.append_seconds(42)
    network, stations = start_stations(databases, loss_fraction=loss_fraction)
    network.run_for(300)
    return network, history, stations[2]


@pytest.mark.parametrize("loss_fraction", [0.0, 0.1])
def test_an_empty_replica_gets_decisions_then_cited_then_newest_segments(loss_fraction):
    _, history, station = repair_empty_replica(loss_fraction)
    store = station.database.get_store(0)
    assert store.get_gaps() == ArchiveGaps()
    assert store.read_decisions(0, 100) == history.decisions
    assert read_archived_readings(store, 1, 320) == history.list_readings(1, 320)
    writes = station.writes
    assert writes[0].decisions[0].sequence == 70
    assert station.started_indexes == [128, 64, 278, 256, 192]
    # Two peers send at once, so under loss either may finish first.
    last_indexes = [write.segments[0].last_index for write in writes[-5:]]
    assert {64, 128} <= set(last_indexes[:3])
    if not loss_fraction:
        assert (sorted(last_indexes[:2]), last_indexes[2:]) == ([64, 128], [278, 256, 192])


UNLIMITED_LEADER = pytest.mark.xfail(
    raises=AssertionError, reason="a leader repairs with all of its idle air time"
)


@UNLIMITED_LEADER
@pytest.mark.parametrize("loss_fraction", [0.0, 0.1])
def test_the_leader_sends_a_tenth_of_a_repair_beside_a_follower(loss_fraction):
    network, _, _ = repair_empty_replica(loss_fraction)
    assert count_bytes_from(network, 0) < 0.1 * count_bytes_from(network, 1)


def test_a_segment_ends_with_the_last_missing_entry():
    databases = create_databases()
    history = History(*databases[:2], slot_count=4, segment_entry_count=64)
    history.append_seconds(40)
    history.install_snapshot(databases[2])
    history.append_seconds(30)
    network, stations = start_stations(databases)
    network.run_for(100)
    assert [item[:2] for write in stations[2].writes for item in write.segments] == [(1, 40)]
    assert read_archived_readings(databases[2].get_store(0), 1, 40) == history.list_readings(1, 40)


def repair_from_leader():
    databases = create_databases()
    history = History(databases[0], slot_count=40)
    history.append_seconds(64)
    history.install_snapshot(databases[2])
    network, _ = start_stations(databases, ranks=(0, 2))
    network.run_for(200)
    return network, history, databases[2].get_store(0)


def test_repair_uses_the_leader_while_the_other_follower_is_down():
    _, history, store = repair_from_leader()
    assert read_archived_readings(store, 1, 64) == history.list_readings(1, 64)


@UNLIMITED_LEADER
def test_repair_takes_under_100_bytes_a_second_from_the_leader():
    network, _, _ = repair_from_leader()
    times = [time for time, frame in network.frames if len(frame) > 150]
    assert count_bytes_from(network, 0) / (times[-1] - times[0]) < 100


def test_both_peers_send_at_once_and_no_segment_twice():
    databases = create_databases()
    history = History(*databases[:2], slot_count=40, segment_entry_count=64)
    history.append_seconds(640)
    history.install_snapshot(databases[2])
    byte_count = sum(len(item.data) for item in databases[0].get_store(0).read_segments(1, 640))
    network, _ = start_stations(databases)
    network.run_for(byte_count / RadioConfig().bytes_per_s)
    assert databases[2].get_store(0).get_gaps() == ArchiveGaps()
    assert count_bytes_from(network, 0) + count_bytes_from(network, 1) < 1.25 * byte_count


def test_another_peer_continues_an_interrupted_segment():
    databases = create_databases()
    history = History(*databases[:2], slot_count=40, segment_entry_count=256)
    history.append_seconds(256)
    history.install_snapshot(databases[2])
    (segment,) = databases[0].get_store(0).read_segments(1, 256)
    network, _ = start_stations(databases)
    while count_bytes_from(network, 1) < 0.8 * len(segment.data):
        network.run_for(1)
    network.host.is_link_cut = lambda *link: ADDRESSES[1] in link
    network.run_for(100)
    assert databases[2].get_store(0).get_gaps() == ArchiveGaps()
    assert count_bytes_from(network, 0) < 0.7 * len(segment.data)


def replace_followers_disk(cluster, timeout_s):
    """Return the follower once it has installed a snapshot, and so lacks the archive."""
    follower = next(node for node in cluster.nodes[0] if node is not cluster.find_leader(0))
    for node in cluster.nodes[0]:
        node.replica.raft.log.compact(node.replica.applied_position.log_index, tail_bytes=0)
    follower.replace_disk(None)
    follower.start()
    assert cluster.run_until(lambda: follower.get_archive_gaps().log_indexes, timeout_s)
    return follower


def test_a_short_history_is_repaired_before_its_segment_closes():
    cluster = start_cluster(seed=0, detector_count=25)
    cluster.run_for(60)
    follower = replace_followers_disk(cluster, 60)
    assert cluster.run_until(lambda: not any(follower.get_archive_gaps()), 60)
    assert follower.replica.applied_position.log_index < SEGMENT_ENTRY_COUNT
    check_archives(cluster)


def test_a_repair_from_the_leader_hardly_delays_commits_at_10_percent_loss():
    cluster = start_cluster(seed=0, loss_fraction=0.1)
    cluster.run_for(120)
    quiet_s, leader = cluster.time_s - 70, cluster.find_leader(0)
    follower = replace_followers_disk(cluster, 90)
    (other,) = set(cluster.nodes[0]) - {leader, follower}
    cluster.cut_links([follower.address], [other.address])
    assert cluster.run_until(lambda: follower.replica.is_caught_up, 90)
    cluster.run_for(20)
    repair_s, backlogs = cluster.time_s, []
    for _ in range(70):
        cluster.run_for(1)
        backlogs.append(leader.replica.radio.get_backlog_bytes(follower.address))
    assert np.median(backlogs) > 200 and -np.diff(backlogs).clip(max=0).sum() > 500
    quiet, repairing = (
        np.percentile(
            list_reading_delays_s(cluster, cluster.detectors.plans, start_s, start_s + 60), [50, 90]
        )
        for start_s in (quiet_s, repair_s)
    )
    assert (repairing <= quiet + np.array([0.8, 2.0])).all()


def test_cited_segments_come_from_a_follower_once_it_has_applied_the_current_term():
    databases = create_databases()
    history = History(*databases[:2], slot_count=40, segment_entry_count=64)
    history.append_seconds(640)
    history.append_decision(cited_s=(1, 640))
    history.install_snapshot(databases[2])
    network, stations = start_stations(databases)
    stations[0].repair.applied_term = stations[2].repair.applied_term = 1
    network.run_for(30)
    stations[1].repair.applied_term = 1
    network.run_for(290)
    assert databases[2].get_store(0).get_gaps() == ArchiveGaps()


def test_expired_ranges_are_not_missing_and_a_neighbors_pins_are_copied():
    databases = create_databases(retention_s=100)
    history = History(*databases[:2])
    history.append_seconds(32)
    databases[1].commit([RegionWrite(0, pins=[(20, 25)])])
    history.append_seconds(288)
    history.install_snapshot(databases[2])
    network, _ = start_stations(databases)
    network.run_for(120)
    history.append_seconds(320)
    store = databases[2].get_store(0)
    assert store.get_gaps() == ArchiveGaps()
    assert read_archived_readings(store, 1, 500) == history.list_readings(1, 32)


def test_scrubbing_finds_and_replaces_damaged_rows():
    databases = create_databases()
    history = History(*databases)
    history.append_seconds(64)
    for _ in range(9):
        history.append_decision()
    for rank in (0, 1):
        writer = databases[rank].file.writer
        writer.execute("UPDATE segments SET data = x'00' WHERE last_index = 32")
        writer.execute("UPDATE decisions SET data = x'00' WHERE sequence = 7")
    network, stations = start_stations(databases)
    network.run_for(240)
    for rank in (0, 1):
        assert len(stations[rank].writes) == 2
        store = databases[rank].get_store(0)
        assert store.read_decisions(0, 100) == history.decisions
        assert read_archived_readings(store, 1, 64) == history.list_readings(1, 64)


@given(st.binary(max_size=40))
def test_random_messages_write_nothing(data):
    _, stations = start_stations(create_databases(), ranks=(1,))
    with contextlib.suppress(ProtocolError):
        stations[1].receive(ADDRESSES[0], REPAIR + data, 0.0)
    assert not stations[1].repair.has_write
