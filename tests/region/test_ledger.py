import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from gammamesh.model.reading import NO_READING
from gammamesh.protocol.codec.packed import pack_readings
from gammamesh.region.log.received_ranges import ReceivedRangeIndex

slots = st.integers(0, 5)
steps = st.tuples(
    st.integers(0, 20),
    st.dictionaries(st.tuples(slots, st.integers(0, 25)), st.integers(NO_READING, 200_000)),
    st.dictionaries(slots, st.integers(0, 30), max_size=2),
)


def is_awaited(ledger, slot, time_s):
    is_in_hole = any(first <= time_s <= last for first, last in ledger.get_holes(slot))
    is_selected = ledger.select_awaited(pack_readings([(slot, time_s, 0)])).size > 0
    assert is_selected == (is_in_hole or time_s > ledger.get_head(slot))
    return is_selected


@given(st.lists(steps, max_size=12))
def test_ledger_matches_a_set_of_readings(step_list):
    leader, follower = ReceivedRangeIndex(), ReceivedRangeIndex()
    held, floors, time_s = {}, {}, 30
    for time_step, offers, floor_ages in step_list:
        time_s += time_step
        readings = sorted(
            (slot, time_s - age_s, count)
            for (slot, age_s), count in offers.items()
            if is_awaited(leader, slot, time_s - age_s)
        )
        new_floors = [(slot, time_s - age_s) for slot, age_s in floor_ages.items()]
        entry = leader.append_packed(time_s, pack_readings(readings), new_floors)
        state = follower.export_state()
        assert (
            ReceivedRangeIndex.from_state(follower.export_compact_state()).export_state() == state
        )
        follower = ReceivedRangeIndex.from_state(state)
        assert follower.apply(entry) == readings
        held |= {(slot, second): count for slot, second, count in readings}
        for slot, floor_s in new_floors:
            floors[slot] = max(floor_s, floors.get(slot, 0))
    assert follower.reading_total == sum(count != NO_READING for count in held.values())
    for slot in range(7):
        for second in range(time_s + 2):
            expected = (slot, second) not in held and second >= floors.get(slot, 0)
            assert is_awaited(follower, slot, second) == expected


@pytest.mark.parametrize(
    ("rate_cps", "silent_count", "max_bits"), [(30, 0, 5.0), (30, 30, 5.1), (100_000, 0, 11.0)]
)
def test_entry_size_is_near_the_entropy(rate_cps, silent_count, max_bits):
    generator = np.random.default_rng(2)
    rates = rate_cps * generator.uniform(0.8, 1.2, 100)
    ledger, sizes = ReceivedRangeIndex(), []
    for time_s in range(300):
        counts = generator.poisson(rates)[: 100 if time_s < 50 else 100 - silent_count]
        readings = [(slot, time_s, int(count)) for slot, count in enumerate(counts)]
        sizes.append(len(ledger.append_packed(time_s, pack_readings(readings), [])))
    assert 8 * np.mean(sizes[100:]) / (100 - silent_count) < max_bits


def test_the_keys_of_a_second_take_under_8_bytes_when_a_tenth_is_late():
    generator, ledger, sizes = np.random.default_rng(3), ReceivedRangeIndex(), []
    is_lost, waiting = np.zeros(100, bool), []
    for time_s in range(300):
        is_lost = generator.random(100) < np.where(is_lost, 0.4, 0.067)
        waiting += [(slot, time_s, 30) for slot in range(100)]
        readings = [reading for reading in waiting if not is_lost[reading[0]]]
        waiting = [reading for reading in waiting if is_lost[reading[0]]]
        ledger.append_packed(time_s, pack_readings(readings), [])
        sizes.append(ledger.last_key_bytes)
    assert np.mean(sizes[100:]) < 8


def test_a_ledger_reads_flags_for_a_minute_and_runs_for_older_seconds():
    generator = np.random.default_rng(4)
    leader, follower = ReceivedRangeIndex(), ReceivedRangeIndex()
    for time_s in range(100, 300, 7):
        keys = np.argwhere(generator.random((20, time_s + 1)) < 0.2).tolist()
        readings = leader.select_awaited(pack_readings([(*key, 30) for key in keys]))
        entry = leader.append_packed(time_s, readings, [])
        assert follower.apply_packed(entry).tolist() == readings.tolist()
