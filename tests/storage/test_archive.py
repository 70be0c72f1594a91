import pytest
from hypothesis import given
from hypothesis import strategies as st

from gammamesh.model.config.storage import StorageConfig
from gammamesh.model.intervals import subtract_intervals
from gammamesh.region.log.archive import read_archived_readings
from gammamesh.region.log.store import ArchiveGaps, Keyframe, RegionWrite
from gammamesh.storage.database import NodeDatabase
from tests.storage.history import History

INTERVALS = st.lists(st.tuples(st.integers(0, 30), st.integers(0, 30)).map(sorted), max_size=5)


def create_history(retention_s=86_400):
    database = NodeDatabase.open_in_memory(StorageConfig(retention_days=retention_s / 86_400))
    return History(database), database, database.get_store(0)


def list_members(intervals):
    return {value for first, last in intervals for value in range(first, last + 1)}


@given(INTERVALS, INTERVALS)
def test_interval_subtraction_matches_set_difference(intervals, removed):
    expected = list_members(intervals) - list_members(removed)
    assert list_members(subtract_intervals(intervals, removed)) == expected


def test_late_readings_are_found_at_their_own_time():
    history, _, store = create_history()
    history.append_seconds(4)
    history.append_seconds(60, slots=[0, 1])
    history.append_entry([(2, time_s, 77) for time_s in range(5, 12)])
    history.append_seconds(31)
    assert (2, 8, 77) in history.list_readings(7, 9)
    assert read_archived_readings(store, 7, 9) == history.list_readings(7, 9)
    assert [segment.last_index for segment in store.read_segments(7, 9)] == [16, 80]


def test_retention_bounds_the_file_and_keeps_decisions_and_cited_readings():
    history, database, store = create_history(retention_s=200)
    history.append_seconds(1100)
    history.append_decision(cited_s=(1050, 1090))
    history.append_seconds(1200)
    database.commit([RegionWrite(0, pins=[(2280, 2290)])])
    history.append_seconds(400)
    size = len(database.export_image())
    history.append_seconds(1300)
    assert len(database.export_image()) <= size + 2048
    for first_s, last_s in [(1000, 1090), (2200, 2290), (3800, 4000)]:
        assert read_archived_readings(store, first_s, last_s) == history.list_readings(
            first_s, last_s
        )
    assert read_archived_readings(store, 1, 140) == read_archived_readings(store, 2310, 3780) == []
    assert store.read_decisions(0, 10) == history.decisions
    assert store.find_segment((3000, 3000))[:2] == (2305, 3792)
    assert store.get_gaps() == ArchiveGaps()


def test_a_clock_that_jumps_ahead_expires_nothing():
    history, _, store = create_history(retention_s=200)
    history.append_seconds(32)
    for time_s in range(10**9, 10**9 + 32):
        history.append_entry([(0, time_s, 30)], time_s)
    assert read_archived_readings(store, 1, 32) == history.list_readings(1, 32)


def test_a_snapshot_leaves_gaps_and_a_partial_segment():
    history, _, _ = create_history()
    history.append_seconds(40)
    for _ in range(3):
        history.append_decision()
    database = NodeDatabase.open_in_memory(StorageConfig())
    store = database.get_store(0)
    assert store.get_gaps() == ArchiveGaps()
    history.install_snapshot(database)
    history.append_seconds(8)
    assert store.get_gaps() == ArchiveGaps(sequences=((1, 2),), log_indexes=((1, 40),))
    assert store.read_decisions(0, 10) == []
    assert store.read_decisions(2, 10) == history.decisions[2:]
    assert read_archived_readings(store, 1, 48) == history.list_readings(41, 48)


def test_a_snapshot_behind_the_archive_removes_the_decisions_of_the_lost_log():
    lost, database, store = create_history()
    for _ in range(3):
        lost.append_seconds(16)
        lost.append_decision()
    history = History()
    history.append_seconds(16)
    history.append_decision()
    history.install_snapshot(database)
    assert store.read_decisions(0, 10) == history.decisions
    assert read_archived_readings(store, 1, 48) == history.list_readings(1, 16)


@pytest.mark.parametrize("snapshot_index", [9, 10, 11])
def test_a_snapshot_keeps_the_shared_part_of_the_lost_logs_open_segment(snapshot_index):
    lost, database, store = create_history()
    lost.append_seconds(10)
    history = History()
    history.append_seconds(snapshot_index)
    keyframe = Keyframe(10, 10, lost.ledger.export_state(), (1, 10))
    history.install_snapshot(database, keyframes=[keyframe], shared_prefix=(6, 0))
    assert read_archived_readings(store, 1, 11) == lost.list_readings(1, 6)
    assert store.get_gaps().log_indexes == ((7, snapshot_index),)


def test_rows_that_fail_their_checksum_become_gaps():
    history, database, store = create_history()
    history.append_seconds(48)
    for _ in range(3):
        history.append_decision()
    database.file.writer.execute(
        "UPDATE segments SET data = zeroblob(length(data)) WHERE last_index = 32"
    )
    database.file.writer.execute("UPDATE decisions SET checksum = 0 WHERE sequence = 2")
    assert read_archived_readings(store, 10, 30) == history.list_readings(10, 16)
    assert store.read_decisions(0, 10) == history.decisions[:1]
    assert store.get_gaps() == ArchiveGaps(sequences=((2, 2),), log_indexes=((17, 32),))


def damage_index(database, segment, config):
    """Change `first_s` of `segment` in `segment_ranges` alone, and open the result."""
    key = bytes([segment.last_index, segment.first_index, segment.first_s, segment.last_s])
    image = database.export_image()
    assert image.count(key) == 1
    return NodeDatabase.open_in_memory(config, image.replace(key, key[:2] + b"\x7f" + key[3:]))


def test_a_damaged_index_hides_no_segment():
    history, database, store = create_history()
    history.append_seconds(48)
    damaged = damage_index(database, store.find_segment((20, 20)), StorageConfig())
    assert read_archived_readings(damaged.get_store(0), 10, 30) == history.list_readings(10, 30)
