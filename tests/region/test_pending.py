import pytest
from hypothesis import given
from hypothesis import strategies as st

from gammamesh.protocol.codec.packed import join_readings, pack_readings, unpack_readings
from gammamesh.region.ingest.budget import INITIAL_BYTES_PER_READING, ReadingBudget
from gammamesh.region.ingest.pending import MAX_BACKFILL_COUNT, PendingReadings
from gammamesh.region.log.received_ranges import ReceivedRangeIndex

NOW_S = 1000
keys = st.tuples(st.integers(0, 4), st.integers(NOW_S - 120, NOW_S))


def drain(pending):
    readings = []
    while taken := unpack_readings(
        join_readings([pending.take_fresh(NOW_S, 7), pending.take_backfill(NOW_S, 11)])
    ):
        readings += taken
    return readings


@given(st.lists(keys, max_size=150), st.sets(keys))
def test_each_reading_is_taken_once_until_requeued(received, committed):
    ledger, pending = ReceivedRangeIndex(), PendingReadings()
    pending.add_readings(pack_readings([(*key, 30) for key in received]), ledger, NOW_S)
    assert sorted(drain(pending)) == sorted((*key, 30) for key in set(received))
    committed_readings = sorted((*key, 30) for key in committed)
    ledger.append_packed(NOW_S, pack_readings(committed_readings), [])
    pending.remove_committed(pack_readings(committed_readings))
    pending.requeue(ledger)
    assert {reading[:2] for reading in drain(pending)} == set(received) - committed
    assert pending.held_count == len(set(received) - committed)


def test_future_readings_are_dropped():
    pending = PendingReadings()
    pending.add_readings(pack_readings([(0, NOW_S + 300, 30)]), ReceivedRangeIndex(), NOW_S)
    assert pending.held_count == 0


def test_backfill_leaves_room_for_fresh_readings():
    pending = PendingReadings()
    backfill = [(slot, time_s, 30) for slot in range(100) for time_s in range(900)]
    pending.add_readings(pack_readings(backfill), ReceivedRangeIndex(), NOW_S)
    pending.add_readings(
        pack_readings([(0, NOW_S - 60, 30), (0, NOW_S, 31)]), ReceivedRangeIndex(), NOW_S
    )
    assert pending.held_count == MAX_BACKFILL_COUNT + 1
    assert unpack_readings(pending.take_fresh(NOW_S, 10)) == [(0, NOW_S, 31)]


def test_floor_waits_for_held_readings_below_it():
    ledger, pending = ReceivedRangeIndex(), PendingReadings()
    pending.add_readings(pack_readings([(0, NOW_S - 50, 30)]), ledger, NOW_S)
    pending.add_floors([(0, NOW_S - 5)], ledger, NOW_S)
    assert pending.take_floors(NOW_S) == []
    pending.remove_committed(pack_readings([(0, NOW_S - 50, 30)]))
    assert pending.take_floors(NOW_S) == [(0, NOW_S - 5)]


def test_an_overloaded_link_takes_the_newest_whole_second_and_completes_started_ones():
    pending = PendingReadings()

    def add_second(time_s, slots):
        pending.add_readings(
            pack_readings([(slot, time_s, 30) for slot in slots]), ReceivedRangeIndex(), NOW_S
        )

    def take_keys(time_s):
        readings = unpack_readings(pending.take_fresh(time_s, 4, is_overloaded=True))
        return sorted(reading[:2] for reading in readings)

    for time_s in range(NOW_S - 5, NOW_S - 1):
        add_second(time_s, range(4))
    add_second(NOW_S - 1, range(3))
    assert take_keys(NOW_S - 1) == [(slot, NOW_S - 1) for slot in range(3)]
    add_second(NOW_S - 1, [3])
    add_second(NOW_S, range(4))
    assert take_keys(NOW_S) == sorted([(3, NOW_S - 1), *((slot, NOW_S) for slot in range(4))])
    assert len(drain(pending)) == 16


@pytest.mark.parametrize(("limit", "expected_s"), [(103, NOW_S), (200, NOW_S - 4)])
def test_a_backlog_goes_oldest_first_only_if_the_link_can_clear_it(limit, expected_s):
    pending = PendingReadings()
    readings = [(slot, NOW_S - age_s, 30) for slot in range(100) for age_s in range(5)]
    pending.add_readings(pack_readings(readings), ReceivedRangeIndex(), NOW_S)
    budget = ReadingBudget(pending, limit * INITIAL_BYTES_PER_READING, 100)
    assert unpack_readings(budget.take_fresh(NOW_S, 1.0))[0][1] == expected_s
