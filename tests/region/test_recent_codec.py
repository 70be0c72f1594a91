"""The codecs of recent readings, of references, and of requests for counts."""

import contextlib

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from gammamesh.model.errors import ProtocolError
from gammamesh.model.reading import MAX_COUNT
from gammamesh.protocol.codec import count_requests, parity
from gammamesh.protocol.codec.count_requests import CountReply, CountRequest
from gammamesh.protocol.codec.packed import pack_floors, pack_readings, unpack_readings
from gammamesh.protocol.codec.parity import Prediction
from gammamesh.region.ingest.recent_codec import RecentBlock, decode_recent, encode_recent
from gammamesh.region.log.received_ranges import ReceivedRangeIndex
from gammamesh.region.warmup import compile_log_kernels

TIME_S = 1_800_000_000
counts = st.integers(-1, 60) | st.integers(0, MAX_COUNT)
keys = st.tuples(st.integers(0, 300), st.integers(TIME_S - 40, TIME_S + 3))
readings = st.dictionaries(keys, counts).map(lambda item: [(*k, v) for k, v in item.items()])


@pytest.fixture(scope="module", autouse=True)
def compile_kernels():
    compile_log_kernels()


@given(readings, st.dictionaries(st.integers(0, 300), st.integers(0, TIME_S), max_size=3))
def test_a_block_survives_a_round_trip(expected, floors):
    block = RecentBlock(TIME_S, pack_readings(expected), pack_floors(list(floors.items())))
    actual = decode_recent(encode_recent(block))
    assert (actual.time_s, unpack_readings(actual.readings)) == (TIME_S, sorted(expected))
    assert actual.floors.tolist() == block.floors.tolist()


def test_a_whole_second_takes_under_10_bytes_besides_its_counts():
    second = pack_readings([(slot, TIME_S - 2, 30) for slot in range(64)])
    assert len(encode_recent(RecentBlock(TIME_S, second))) < 10 + 64 * 3 / 8


@given(st.lists(readings, min_size=1, max_size=4))
def test_the_start_of_each_entry_yields_its_keys(entries):
    ledger, key_ledger = ReceivedRangeIndex(), ReceivedRangeIndex()
    long_run = [(301, time_s, 30) for time_s in range(TIME_S - 1500, TIME_S - 20)]
    for index, items in enumerate([*entries, long_run]):
        packed = ledger.select_awaited(pack_readings(items))
        data = ledger.append_packed(TIME_S + index, packed, [])
        actual = key_ledger.apply_keys(data[: ledger.last_key_bytes])
        assert (actual.time_s, actual.keys.tolist()) == (TIME_S + index, sorted(packed[0]))


def test_a_copy_of_a_ledger_is_independent():
    ledger = ReceivedRangeIndex()
    ledger.append_packed(TIME_S, pack_readings([(0, TIME_S, 30), (1, TIME_S - 2, 30)]), [])
    state = ledger.export_state()
    ledger.copy().append_packed(TIME_S + 9, pack_readings([(1, TIME_S + 9, 99)]), [(0, TIME_S)])
    assert ledger.export_state() == state


@given(st.integers(0, 4095), st.lists(st.tuples(st.integers(0, 1), counts), max_size=200))
def test_requests_and_replies_survive_a_round_trip(index_tag, rows):
    flags, values = np.array(rows, np.int64).reshape(-1, 2).T.copy()
    data = count_requests.encode_request(CountRequest(index_tag, flags))
    request = count_requests.decode_request(data)
    assert (request.index_tag, request.flags.tolist()) == (index_tag, flags.tolist())
    reply = count_requests.decode_reply(
        count_requests.encode_reply(CountReply(index_tag, 6, values))
    )
    assert (*reply[:2], reply.counts.tolist()) == (index_tag, 6, values.tolist())


@given(st.lists(counts, min_size=1, max_size=400), st.data())
def test_parity_recovers_counts_of_any_size_and_any_prediction(values, data):
    missing = data.draw(st.dictionaries(st.integers(0, len(values) - 1), counts, max_size=12))
    heard = [
        Prediction(missing[index], 10) if index in missing else count
        for index, count in enumerate(values)
    ]
    code = parity.compute_parity(values, parity.MAX_PARITY_BYTES)
    assert parity.recover_counts(heard, code) == values


@pytest.mark.parametrize(("rate_cps", "max_bits"), [(30, 7), (3000, 10.5)])
def test_a_missing_count_takes_little_more_parity_than_its_noise(rate_cps, max_bits):
    generator, missing_count = np.random.default_rng(0), 24
    for _ in range(20):
        rates = rate_cps * generator.uniform(0.8, 1.2, 100)
        values = generator.poisson(rates).tolist()
        predictions = [Prediction(round(rate), rate**0.5) for rate in rates[:missing_count]]
        heard = predictions + values[missing_count:]
        code = parity.compute_parity(values, int(max_bits * missing_count / 8))
        assert parity.recover_counts(heard, code) == values
        assert parity.recover_counts(heard, code[: missing_count // 4]) is None


@given(st.binary(max_size=60))
def test_arbitrary_bytes_raise_only_protocol_errors(data):
    decoders = decode_recent, count_requests.decode_request, count_requests.decode_reply
    for decode in (*decoders, ReceivedRangeIndex().apply_keys):
        with contextlib.suppress(ProtocolError):
            decode(data)
